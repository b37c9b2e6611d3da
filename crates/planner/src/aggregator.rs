//! Drives the fold engine through one round, and answers its actions after the time that the hardware would take.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use shardfold_core::chain::{RoundShape, SumKey};
use shardfold_core::cluster::build_groups;
use shardfold_core::digest::{Digest, DigestTree, SliceChecksum, SliceDigests};
use shardfold_core::fold::{Action, Engine, FoldOutcome, TICK_INTERVAL};
use shardfold_core::geometry::{Geometry, RoundKind, get_length};
use shardfold_core::ids::{RoundId, SiteId, SliceIndex};
use shardfold_core::protocol::data::UploadCommand;
use shardfold_core::protocol::report::{RoundProgress, TimeBreakdown};

use crate::leader::ModelLeader;
use crate::network::{Delivery, Link, advance_links, sample_noise};
use crate::scenario::Scenario;

/// How long the leader takes to notice a lost aggregator.
const LOSS_DETECTION_SECONDS: f64 = 2.0;
/// A time step is at most the time in which the fastest site sends this many blocks.
const BLOCKS_PER_STEP: f64 = 0.5;

#[derive(Clone, Debug, Serialize)]
pub struct Prediction {
    /// `None` if the round does not commit within the scenario's `max_seconds`.
    pub round_seconds: Option<f64>,
    pub sent_bytes_per_accepted_byte: f64,
    pub times: TimeBreakdown,
    /// The fraction of the round for which the disk was busy.
    pub disk_utilization: f64,
}

struct Model<'a> {
    scenario: &'a Scenario,
    ingress_rate: f64,
    /// The aggregator's part of each update, and of each uplink.
    share_fraction: f64,
    geometry: Arc<Geometry>,
    /// Blocks have no content, so the buffer type is empty and every checksum is that of nothing.
    engine: Engine<()>,
    tree: DigestTree,
    /// One for each site, and last the one that receives copies.
    links: Vec<Link>,
    /// When each site's current connection was opened.
    connected_at: Vec<Option<f64>>,
    now: f64,
    disk_queue: VecDeque<(f64, Option<Action<()>>)>,
    disk_busy_seconds: f64,
    /// Since the last tick.
    ingress_bytes: f64,
    /// The sealed checkpoint sums, with the bytes of each that the replica lacks. A peer's replica arrives here meanwhile.
    copies: VecDeque<(SumKey, f64)>,
    replicated: HashSet<SumKey>,
    /// The inputs of a lost aggregator's slices that were accepted before this one took them over.
    inherited_bytes: f64,
}

fn get_empty_digest() -> Digest {
    SliceChecksum::default().to_digest()
}

pub fn predict_round(scenario: &Scenario) -> Prediction {
    let (hardware, site_count) = (&scenario.hardware, scenario.sites.len());
    let geometry = Arc::new(Geometry::new(&scenario.vector, RoundKind::Average));
    let (owned_count, ingress_rate) = hardware.find_critical_share(geometry.slice_count);
    let share_fraction = f64::from(owned_count) / f64::from(geometry.slice_count);
    let update_bytes = get_length(&geometry.get_input_range(0..geometry.lane_count)) as f64;
    let share_bytes = update_bytes * share_fraction;
    let site_ids: Vec<SiteId> = (0..site_count as u64).map(SiteId).collect();
    let shape =
        RoundShape { round: RoundId(1), kind: RoundKind::Average, groups: build_groups(&site_ids, None, |_| false) };
    let tree = DigestTree::new(&vec![
        SliceDigests { checksum: get_empty_digest(), ..Default::default() };
        geometry.slice_count as usize
    ]);
    let mut leader =
        ModelLeader::new(scenario, shape.clone(), (0..owned_count).map(SliceIndex).collect(), tree.get_root());
    let links = scenario.sites.iter().map(|site| Link::from_site(site, share_fraction, share_bytes));
    let mut model = Model {
        scenario,
        ingress_rate,
        share_fraction,
        engine: Engine::new(geometry.clone(), shape, hardware.limits, [], Duration::ZERO),
        geometry,
        tree,
        links: links.chain([Link::new(ingress_rate)]).collect(),
        connected_at: vec![None; site_count],
        now: 0.0,
        disk_queue: VecDeque::new(),
        disk_busy_seconds: 0.0,
        ingress_bytes: 0.0,
        copies: VecDeque::new(),
        replicated: HashSet::new(),
        inherited_bytes: 0.0,
    };
    model.engine.handle_disk_space(hardware.disk_bytes);
    model.run_round(&mut leader);

    let progress = model.engine.build_progress();
    let healthy_count = scenario.sites.iter().filter(|site| site.is_healthy()).count();
    Prediction {
        round_seconds: leader.is_committed().then_some(model.now),
        sent_bytes_per_accepted_byte: (progress.received_bytes as f64 + model.inherited_bytes)
            / (progress.share_bytes as f64 * healthy_count as f64),
        times: progress.times,
        disk_utilization: model.disk_busy_seconds / model.now,
    }
}

impl Model<'_> {
    fn run_round(&mut self, leader: &mut ModelLeader) {
        let fastest_uplink = self.scenario.sites.iter().map(|site| site.uplink_rate).fold(0.0, f64::max);
        let site_rate = (fastest_uplink * self.share_fraction).min(self.ingress_rate / 16.0);
        let block_seconds = self.geometry.get_max_block_bytes() as f64 / site_rate;
        let step_count = (TICK_INTERVAL.as_secs_f64() / (block_seconds * BLOCKS_PER_STEP)).ceil().clamp(2.0, 25.0);
        let step_seconds = TICK_INTERVAL.as_secs_f64() / step_count;
        let mut loss_seconds = self.scenario.aggregator_loss_seconds.map(|seconds| seconds + LOSS_DETECTION_SECONDS);
        while !leader.is_committed() && self.now < self.scenario.max_seconds {
            self.engine.handle_tick(Duration::from_secs_f64(self.now), std::mem::take(&mut self.ingress_bytes) as u64);
            let is_loss_due = loss_seconds.take_if(|seconds| *seconds <= self.now).is_some();
            self.apply_decisions(leader, is_loss_due);
            for _ in 0..step_count as usize {
                self.execute_actions();
                self.advance_network(step_seconds);
                self.advance_disk(step_seconds);
            }
        }
    }

    fn apply_decisions(&mut self, leader: &mut ModelLeader, is_loss_due: bool) {
        let RoundProgress { mut waits, first_needed_site, .. } = self.engine.build_progress();
        // A site is judged only on the time since it was told to connect.
        for wait in &mut waits {
            let connected_seconds = self.connected_at[wait.site.0 as usize].map_or(0.0, |seconds| self.now - seconds);
            wait.silent_ms = wait.silent_ms.min((connected_seconds * 1e3) as u64);
        }
        let is_changed = leader.update_assignment(self.now, &waits, self.engine.is_spooling(), &self.replicated);
        let owned_count = leader.assignment.slices.len() as u32;
        if is_loss_due {
            // The lost aggregator's slices spread over the others, and this one gets the largest part.
            let added_count = owned_count.div_ceil((self.scenario.hardware.ingress_rates.len() as u32 - 1).max(1));
            for slice in (owned_count..self.geometry.slice_count.min(owned_count + added_count)).map(SliceIndex) {
                leader.assignment.slices.push(slice);
                let slice_bytes = get_length(&self.geometry.get_input_range(self.geometry.get_slice_lanes(slice)));
                self.inherited_bytes += slice_bytes as f64 * leader.count_accepted_sites() as f64;
                if let Some(base) = leader.find_base() {
                    self.engine.handle_sum_added(SumKey { name: base.name, slice }, get_empty_digest());
                }
            }
        }
        if is_changed || is_loss_due {
            self.engine.handle_assignment(&leader.assignment);
            let live_names = self.engine.get_live_names();
            self.copies.retain(|(key, _)| live_names.contains(&key.name));
        }
        for site in leader.iterate_targets(first_needed_site.unwrap_or_default()) {
            let index = site.0 as usize;
            // An accepted site is refused.
            if self.connected_at[index].is_none() && self.engine.handle_connected(site).is_ok() {
                self.connected_at[index] = Some(self.now);
                let round_trip = Duration::from_secs_f64(self.scenario.sites[index].round_trip_seconds);
                self.engine.handle_round_trip(site, round_trip);
            }
        }
    }

    fn execute_actions(&mut self) {
        let block_bytes = self.geometry.get_max_block_bytes() as f64;
        loop {
            let actions = self.engine.poll_actions(Duration::from_secs_f64(self.now));
            if actions.is_empty() {
                return;
            }
            for action in actions {
                let disk_bytes = match &action {
                    Action::Send { site, command } => {
                        self.handle_command(*site, command);
                        continue;
                    }
                    Action::Fold(job) => {
                        let upstream_checksum = SliceChecksum::default();
                        self.engine.handle_folded(FoldOutcome {
                            task: job.task,
                            block: job.block,
                            upstream_checksum,
                            result: Ok(()),
                        });
                        continue;
                    }
                    Action::Write { blocks, .. } => blocks.len() as f64 * block_bytes,
                    Action::ReadUpstream { .. }
                    | Action::WriteSpool { .. }
                    | Action::ReadSpool { unwritten: None, .. } => block_bytes,
                    _ => 0.0,
                };
                self.disk_queue.push_back((disk_bytes, Some(action)));
            }
        }
    }

    fn handle_command(&mut self, site: SiteId, command: &UploadCommand) {
        let link = &mut self.links[site.0 as usize];
        match *command {
            UploadCommand::Pull { slice, first_block, block_count } => {
                for block in first_block..first_block + block_count {
                    let byte_count =
                        get_length(&self.geometry.get_input_range(self.geometry.get_block_lanes(slice, block)));
                    let address = shardfold_core::fold::BlockAddress { site, slice, block };
                    link.push_transfer(
                        Some(address),
                        byte_count,
                        self.now + self.scenario.sites[site.0 as usize].round_trip_seconds,
                    );
                }
            }
            UploadCommand::Prove { slice } => self.engine.handle_proof(site, slice, &self.tree.build_proof(slice.0)),
            UploadCommand::Close(_) => {
                link.clear_transfers();
                self.connected_at[site.0 as usize] = None;
            }
            UploadCommand::Ping => {}
        }
    }

    fn advance_network(&mut self, step_seconds: f64) {
        let copy_link = self.links.last_mut().expect("there is a link for copies");
        if let Some((_, byte_count)) = self.copies.front().filter(|_| copy_link.is_idle()) {
            copy_link.push_transfer(None, byte_count.ceil() as usize, self.now);
        }
        let ingress_rate = self.ingress_rate * (1.0 + self.scenario.hardware.ingress_jitter * sample_noise(self.now));
        let Delivery { arrivals, total_bytes, last_link_bytes: copied_bytes } =
            advance_links(&mut self.links, ingress_rate, self.now, step_seconds);
        self.now += step_seconds;
        self.ingress_bytes += total_bytes;
        for address in arrivals {
            self.engine.handle_block(address, (), SliceChecksum::default(), Duration::from_secs_f64(self.now));
        }
        if copied_bytes > 0.0 {
            self.disk_queue.push_back((copied_bytes, None));
            if self.links.last().is_some_and(Link::is_idle) {
                self.replicated.extend(self.copies.pop_front().map(|(key, _)| key));
            }
        }
    }

    fn advance_disk(&mut self, step_seconds: f64) {
        if self.scenario.hardware.disk_pause.contains(&self.now) {
            return;
        }
        let step_bytes = self.scenario.hardware.disk_rate * step_seconds;
        let mut budget = step_bytes;
        while let Some((remaining_bytes, _)) = self.disk_queue.front_mut() {
            let byte_count = remaining_bytes.min(budget);
            (*remaining_bytes, budget) = (*remaining_bytes - byte_count, budget - byte_count);
            if *remaining_bytes > 0.0 {
                break;
            }
            if let Some((_, Some(action))) = self.disk_queue.pop_front() {
                self.complete_disk_action(action);
            }
            if self.disk_queue.is_empty() {
                self.execute_actions();
            }
        }
        self.disk_busy_seconds += step_seconds * (1.0 - budget / step_bytes);
    }

    fn complete_disk_action(&mut self, action: Action<()>) {
        match action {
            Action::ReadUpstream { task, block, .. } => self.engine.handle_upstream_read(task, block, Some(())),
            Action::Write { task, blocks } => self.engine.handle_written(task, blocks.len(), true),
            Action::WriteSpool { address, .. } => self.engine.handle_spool_written(address, true),
            Action::ReadSpool { address, .. } => {
                self.engine.handle_spool_read(address, Some(((), SliceChecksum::default())))
            }
            Action::Seal { task, is_durable } => {
                self.engine.handle_sealed(task, Some(get_empty_digest()));
                let byte_count = get_length(&self.geometry.get_slice_lanes(task.key.slice)) as f64 * 4.0;
                self.copies.extend(is_durable.then_some((task.key, byte_count)));
            }
            _ => {}
        }
    }
}
