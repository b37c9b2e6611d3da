//! An aggregator process: registration, reports, assignments, copies and scrubbing.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use rand::Rng;
use rand::seq::IndexedRandom;
use shardfold_core::collect::Retention;
use shardfold_core::fold::Carryover;
use shardfold_core::geometry::{Geometry, VectorSpec};
use shardfold_core::identity::Identity;
use shardfold_core::ids::{DiskId, Holder, RoundId, SiteId};
use shardfold_core::protocol::assignment::{Assignment, AssignmentCursor, CopyOrder, HeldSum};
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::report::{AggregatorReport, ColdInventory, REPORT_INTERVAL_MS, Resources, SumChanges};
use shardfold_core::step::StepOrder;
use shardfold_core::sum_name::SumKey;

use crate::Simulation;
use crate::config::{get_aggregator_name, parse_aggregator_index};
use crate::costs::Load;
use crate::disk::{Disk, StoredSum};
use crate::events::{MILLISECOND, Process, SECOND};
use crate::fold::Fold;
use crate::ingress::{Flow, Ingress};
use crate::upload::Connection;

const COPY_RETRY_DELAY: u64 = 200 * MILLISECOND;
/// Each assignment with a new offer rebuilds the chain, so coarse timers batch the offers.
const COARSE_ASSIGNMENT_INTERVAL: u64 = 100 * MILLISECOND;
/// A copy passes the ingress and the disk in chunks of this many blocks.
const COPY_CHUNK_BLOCK_COUNT: usize = 4;
const SCRUB_INTERVAL: u64 = 5 * SECOND;

pub(crate) struct Aggregator {
    pub disk: Disk,
    /// What a rollback restores.
    pub backup: Disk,
    pub is_running: bool,
    pub is_removed: bool,
    /// The disk space that it reports until this time.
    pub disk_shortage: (u64, u64),
    pub memory: Memory,
}

/// What a crash erases.
#[derive(Default)]
pub(crate) struct Memory {
    pub fold: Option<Fold>,
    /// From the last round that ended.
    pub carryover: Carryover,
    pub waiting_connections: BTreeMap<SiteId, Connection>,
    pub buffer_pool: Rc<()>,
    pub ingress: Ingress,
    /// Since the engine's last tick.
    pub ingress_bytes: u64,
    copied_bytes: u64,
    pub load: Load,
    pub disk_failing_until: u64,
    started_at: u64,
    pub holder: Option<Holder>,
    /// The live round's.
    pub geometry: Option<(Arc<VectorSpec>, Arc<Geometry>)>,
    pub step_order: Option<StepOrder>,
    /// The step's outputs that are being written.
    pub pending_outputs: BTreeSet<SumKey>,
    /// From the start to the first scrub.
    has_unverified_sums: bool,
    pub has_unverified_damage: bool,
    lost_sum_count: u64,
    verification_id: u64,
    verified_round: Option<RoundId>,
    pub cursor: AssignmentCursor,
    pub retention: Retention,
    copy_orders: Vec<CopyOrder>,
    running_copies: BTreeSet<SumKey>,
    sequence: u64,
    /// What the leader has acknowledged. `None` makes the next report complete.
    reported_sums: Option<BTreeMap<SumKey, HeldSum>>,
    is_reporting: bool,
    is_report_due: bool,
}

impl Aggregator {
    pub fn new(index: usize) -> Self {
        let disk = Disk { id: DiskId(index as u64), ..Disk::default() };
        Self {
            backup: disk.clone(),
            disk,
            is_running: false,
            is_removed: false,
            disk_shortage: (0, 0),
            memory: Memory::default(),
        }
    }
}

fn get_identity(index: usize) -> Identity {
    Identity::Aggregator(get_aggregator_name(index))
}

impl Simulation {
    pub(crate) fn start_aggregator(&mut self, index: usize) {
        if self.aggregators[index].is_removed || self.aggregators[index].is_running {
            return;
        }
        self.aggregators[index].is_running = true;
        self.aggregators[index].memory.started_at = self.events.now;
        // Like the real process, it verifies only the newest round's sums before it reports.
        let Aggregator { disk: Disk { sums, .. }, memory, .. } = &mut self.aggregators[index];
        let newest_round = sums.last_key_value().map(|(key, _)| key.name.round);
        sums.retain(|key, sum| !sum.is_corrupt || Some(key.name.round) != newest_round);
        memory.has_unverified_sums = sums.keys().any(|key| Some(key.name.round) != newest_round);
        memory.has_unverified_damage = sums.values().any(|sum| sum.is_corrupt);
        self.register_aggregator(index);
        self.run_report_timer(index);
        self.run_fold_timer(index);
        self.schedule_scrub(index);
    }

    pub(crate) fn crash_aggregator(&mut self, index: usize) {
        self.crash_caller(Process::Aggregator(index));
        let aggregator = &mut self.aggregators[index];
        (aggregator.is_running, aggregator.memory) = (false, Memory::default());
        aggregator.disk.sums.retain(|_, sum| sum.is_durable);
    }

    fn register_aggregator(&mut self, index: usize) {
        self.aggregators[index].memory.holder = None;
        let disk = self.aggregators[index].disk.id;
        let request = Request::Register {
            disk,
            boot_id: self.random.random(),
            timeline: Default::default(),
            memory_limit_bytes: None,
        };
        self.call_until_answered(
            Process::Aggregator(index),
            get_identity(index),
            request,
            move |simulation, response| {
                let Response::Registered(incarnation) = response else { panic!("Register got {response:?}") };
                let holder = Holder { node: get_aggregator_name(index), disk, incarnation };
                let memory = &mut simulation.aggregators[index].memory;
                simulation.history.start_times.insert(incarnation, memory.started_at);
                (memory.holder, memory.reported_sums) = (Some(holder.clone()), None);
                simulation.send_report(index);
                simulation.poll_assignment(index, holder);
            },
        );
    }

    fn poll_assignment(&mut self, index: usize, holder: Holder) {
        let request = Request::PollAssignment { holder: holder.clone(), cursor: self.aggregators[index].memory.cursor };
        self.call_until_answered(
            Process::Aggregator(index),
            get_identity(index),
            request,
            move |simulation, response| {
                let oldest_version = simulation.aggregators[index].memory.cursor.version.0.max(holder.incarnation.0);
                match response {
                    Response::Error(_) => return simulation.register_aggregator(index),
                    Response::Assignment(assignment) if assignment.cursor.version.0 >= oldest_version => {
                        simulation.apply_assignment(index, *assignment);
                    }
                    _ => {}
                }
                let poll_again = move |simulation: &mut Simulation| simulation.poll_assignment(index, holder);
                match simulation.has_coarse_timers() {
                    true => {
                        simulation.events.schedule(Process::Aggregator(index), COARSE_ASSIGNMENT_INTERVAL, poll_again)
                    }
                    false => poll_again(simulation),
                }
            },
        );
    }

    fn apply_assignment(&mut self, index: usize, assignment: Assignment) {
        let memory = &mut self.aggregators[index].memory;
        (memory.geometry, memory.step_order) =
            (assignment.geometry.clone().or(memory.geometry.take()), assignment.step.clone());
        self.assign_fold(index, assignment.round.as_ref());
        self.delete_ordered_files(index, &assignment);
        let memory = &mut self.aggregators[index].memory;
        let live_names = memory.fold.as_ref().map(|fold| fold.engine.get_live_names()).unwrap_or_default();
        memory.retention.apply_assignment(&assignment, live_names);
        (memory.cursor, memory.copy_orders) = (assignment.cursor, assignment.copies);
        self.delete_garbage(index);
        if ![0, self.aggregators[index].memory.verification_id].contains(&assignment.verification_id) {
            self.aggregators[index].memory.verification_id = assignment.verification_id;
            self.scrub_sums(index);
        }
        let previous_round =
            std::mem::replace(&mut self.aggregators[index].memory.verified_round, assignment.round_to_verify);
        if assignment.round_to_verify.is_some_and(|round| Some(round) != previous_round) {
            self.scrub_sums(index);
        }
        self.run_engine(index);
        for connection in self.aggregators[index].memory.waiting_connections.clone().into_values() {
            self.admit_connection(connection);
        }
        self.start_copies(index);
        self.send_report(index);
    }

    pub(crate) fn delete_garbage(&mut self, index: usize) {
        let Aggregator { disk, memory, .. } = &mut self.aggregators[index];
        disk.quarantined_keys.retain(|key| !memory.retention.is_garbage(&key.name));
        let garbage: Vec<_> = disk.sums.extract_if(.., |key, _| memory.retention.is_garbage(&key.name)).collect();
        garbage.into_iter().for_each(|(key, _)| self.check_deletion(index, key));
    }

    fn run_report_timer(&mut self, index: usize) {
        self.run_steps(index);
        self.send_report(index);
        let delay = REPORT_INTERVAL_MS * MILLISECOND;
        self.events.schedule(Process::Aggregator(index), delay, move |simulation| simulation.run_report_timer(index));
    }

    /// Reports now, or after the report that is in flight.
    pub(crate) fn send_report(&mut self, index: usize) {
        let Aggregator { disk, memory, disk_shortage: (available_bytes, shortage_end), .. } =
            &mut self.aggregators[index];
        memory.is_report_due = memory.is_reporting;
        let Some(holder) = memory.holder.clone().filter(|_| !memory.is_reporting) else { return };
        memory.is_reporting = true;
        memory.sequence += 1;
        let (mut sums, reported) = (disk.list_durable_sums(), memory.reported_sums.take());
        sums.retain(|key, _| !memory.retention.is_unlisted_result(&key.name));
        let is_new = |sum: &&HeldSum| reported.as_ref().is_none_or(|reported| reported.get(&sum.key) != Some(sum));
        let changes = SumChanges {
            is_complete: reported.is_none(),
            cold: ColdInventory {
                indexed_rounds: memory.retention.get_listed_rounds().clone(),
                lost_sum_count: memory.lost_sum_count,
                quarantined_keys: disk.quarantined_keys.iter().copied().collect(),
                verified_round: memory.verified_round,
                unverified_round_count: memory.has_unverified_sums.into(),
                verification_id: Some(memory.verification_id),
            },
            added: sums.values().filter(is_new).copied().collect(),
            removed: reported.iter().flat_map(BTreeMap::keys).filter(|key| !sums.contains_key(key)).copied().collect(),
        };
        let engine = memory.fold.as_ref().map(|fold| &fold.engine);
        let report = AggregatorReport {
            object_secret: Default::default(),
            holder,
            sequence: memory.sequence,
            applied_version: memory.cursor.version,
            applied_serial: Some(memory.cursor.serial),
            sums: changes,
            is_starved: false,
            copied_bytes: memory.copied_bytes,
            resources: Resources {
                upload_connection_limit: self.config.limits.upload_connection_limit as u32,
                disk_available_bytes: if self.events.now < *shortage_end { *available_bytes } else { u64::MAX },
                is_spooling: engine.is_some_and(|engine| engine.is_spooling()),
                is_disk_failing: self.events.now < memory.disk_failing_until,
                ..Resources::default()
            },
            progress: engine.map(|engine| engine.build_progress()),
        };
        let request = Request::Report(Box::new(report));
        self.call_leader(Process::Aggregator(index), get_identity(index), request, move |simulation, response| {
            let memory = &mut simulation.aggregators[index].memory;
            memory.is_reporting = false;
            memory.reported_sums =
                matches!(response, Some(Response::Reported { is_resync_needed: false, .. })).then_some(sums);
            if memory.is_report_due {
                simulation.send_report(index);
            }
        });
    }

    /// Stores a sum unless it became garbage meanwhile. Returns whether it is kept.
    pub(crate) fn register_sum(&mut self, index: usize, key: SumKey, sum: StoredSum) -> bool {
        let Aggregator { disk, memory, .. } = &mut self.aggregators[index];
        let (is_kept, is_durable) = (!memory.retention.is_garbage(&key.name), sum.is_durable);
        if is_kept {
            disk.sums.insert(key, sum);
        }
        if is_kept && is_durable {
            self.send_report(index);
        }
        is_kept
    }

    fn start_copies(&mut self, index: usize) {
        for order in self.aggregators[index].memory.copy_orders.clone() {
            let Aggregator { disk, memory, .. } = &mut self.aggregators[index];
            let key = order.sum.key;
            if disk.sums.contains_key(&key)
                || memory.retention.is_garbage(&key.name)
                || !memory.running_copies.insert(key)
            {
                continue;
            }
            let source =
                parse_aggregator_index(&order.sources.choose(&mut self.random).expect("an order has a source").0);
            let copy = self.read_remote_sum(index, source, key).filter(|sum| sum.digest == order.sum.digest);
            let delay = if copy.is_some() { self.draw_latency() } else { COPY_RETRY_DELAY };
            self.events.schedule(Process::Aggregator(index), delay, move |simulation| match copy {
                Some(copy) => simulation.receive_copy(index, key, copy, 0),
                None => simulation.finish_copy(index, key, None),
            });
        }
    }

    fn receive_copy(&mut self, index: usize, key: SumKey, copy: StoredSum, offset: usize) {
        let chunk_bytes = COPY_CHUNK_BLOCK_COUNT * self.config.block_lane_count as usize * 4;
        let byte_count = chunk_bytes.min(copy.bytes.len() - offset);
        self.pass_ingress(index, Flow::Copy(key), byte_count, move |simulation| {
            simulation.aggregators[index].memory.copied_bytes += byte_count as u64;
            if offset + byte_count < copy.bytes.len() {
                simulation.schedule_write(index, byte_count, |_| {});
                simulation.receive_copy(index, key, copy, offset + byte_count);
            } else {
                simulation.schedule_write(index, byte_count, move |simulation| {
                    simulation.finish_copy(index, key, Some(copy))
                });
            }
        });
    }

    /// A reader that gets corrupt bytes makes the source scrub.
    fn read_remote_sum(&mut self, reader: usize, source: usize, key: SumKey) -> Option<StoredSum> {
        let [near, far] = [reader, source].map(Process::Aggregator);
        let is_connected = !self.events.is_blocked(near, far) && !self.events.is_blocked(far, near);
        let aggregator = Some(&self.aggregators[source]).filter(|aggregator| aggregator.is_running && is_connected)?;
        let sum = aggregator.disk.sums.get(&key).filter(|sum| sum.is_durable)?.clone();
        if sum.is_corrupt {
            self.events.schedule(far, 0, move |simulation| simulation.scrub_sums(source));
        }
        Some(sum).filter(|sum| !sum.is_corrupt)
    }

    fn finish_copy(&mut self, index: usize, key: SumKey, copy: Option<StoredSum>) {
        self.aggregators[index].memory.running_copies.remove(&key);
        if let Some(sum) = copy {
            let digest = sum.digest;
            self.aggregators[index].memory.ingress_bytes += sum.bytes.len() as u64;
            if !self.draw_disk_error(index) && self.register_sum(index, key, sum) {
                self.history.record_new_copy(key);
                self.update_engine(index, key.name.round, |engine| engine.handle_sum_added(key, digest));
            }
        }
        self.start_copies(index);
    }

    fn schedule_scrub(&mut self, index: usize) {
        self.events.schedule(Process::Aggregator(index), SCRUB_INTERVAL, move |simulation| {
            simulation.scrub_sums(index);
            simulation.schedule_scrub(index);
        });
    }

    pub(crate) fn scrub_sums(&mut self, index: usize) {
        let Aggregator { disk: Disk { sums, .. }, memory, .. } = &mut self.aggregators[index];
        (memory.has_unverified_sums, memory.has_unverified_damage) = (false, false);
        for (key, _) in sums.extract_if(.., |_, sum| sum.is_durable && sum.is_corrupt).collect::<Vec<_>>() {
            self.aggregators[index].memory.lost_sum_count += 1;
            self.aggregators[index].disk.quarantined_keys.insert(key);
            self.update_engine(index, key.name.round, |engine| engine.handle_sum_removed(key));
        }
        self.start_copies(index);
    }
}
