//! The faults of machines, disks and the network.

use rand::Rng;
use rand::seq::IteratorRandom;
use shardfold_core::cluster::Acceptance;
use shardfold_core::identity::Identity;
use shardfold_core::ids::{DiskId, RoundId};
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::view::SiteOutcome;
use shardfold_core::sum_name::SumKey;

use crate::Simulation;
use crate::config::{get_site_id, parse_aggregator_index};
use crate::disk::Disk;
use crate::events::{MILLISECOND, Process, SECOND};

pub(crate) const MAX_FAULT_DURATION: u64 = 16 * SECOND;
/// Longer than any seed's round waits for the holders of its accepted sum.
pub(crate) const MAX_OUTAGE_DURATION: u64 = 60 * SECOND;
/// For how long a deposed leader may keep answering.
pub(crate) const MAX_STALE_DURATION: u64 = 3 * SECOND;
/// Twice the least time after which a single silent site is dropped.
const MAX_OVERLOAD_DURATION: u64 = 10 * SECOND;
const MAX_SLOW_UPLINK_DURATION: u64 = 90 * SECOND;
/// Coordinators sync their record of service this often during a round.
const CLOCK_SYNC_INTERVAL_MS: u64 = 1000;
/// An aggregator reports a disk that hangs for this long as failing.
const DISK_HANG_TIMEOUT: u64 = 5 * SECOND;

/// What happens to an aggregator's disk while it is down. Unsynced sums are always lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    None,
    Wipe,
    /// The disk returns to its state at an earlier crash or backup.
    Rollback,
}

#[derive(Clone, Debug)]
pub enum Fault {
    CrashAggregator {
        index: usize,
        damage: Damage,
        duration: u64,
    },
    /// Crashes every aggregator in the failure domain of aggregator `index`.
    CrashHost {
        index: usize,
        damage: Damage,
        duration: u64,
    },
    BackUpDisk {
        index: usize,
    },
    /// Flips a bit in a random stored sum.
    CorruptSum {
        index: usize,
    },
    /// Without a duration the site does not return in this round.
    CrashSite {
        index: usize,
        duration: Option<u64>,
    },
    Pause {
        process: Process,
        duration: u64,
    },
    /// Pauses the sites with these `indexes` at once, as when their region fails.
    SiteOutage {
        indexes: Vec<usize>,
        duration: u64,
    },
    /// The reads of these sites' updates hang for the rest of the round, while their heartbeats continue.
    StorageOutage {
        indexes: Vec<usize>,
    },
    /// These sites reach the leader, but no aggregator.
    SiteIsolation {
        indexes: Vec<usize>,
        duration: u64,
    },
    /// Crashes both holders of the first slice of the live round's accepted sum, if it has one.
    HolderOutage {
        duration: u64,
    },
    /// Erases the disks of the aggregators with these `indexes` at once, as far as other copies remain.
    LostDisks {
        indexes: Vec<usize>,
        duration: u64,
    },
    /// Freezes the leader, and every aggregator in the failure domain of aggregator `index`.
    LostZone {
        index: usize,
        duration: u64,
        election_duration: u64,
    },
    /// The aggregator reports only `available_bytes` of disk space.
    DiskShortage {
        index: usize,
        available_bytes: u64,
        duration: u64,
    },
    /// All coordinators restart with their last synced record of service, which may precede the live round.
    CoordinatorPowerLoss {
        duration: u64,
    },
    /// Blocks the traffic from `process` to `peers`, and back unless `is_one_way`.
    Partition {
        process: Process,
        peers: Vec<Process>,
        is_one_way: bool,
        duration: u64,
    },
    DeposeLeader {
        stale_duration: u64,
        election_duration: u64,
    },
    /// Divides the rate of each process's link by `factor`.
    SlowLinks {
        processes: Vec<Process>,
        factor: u64,
        duration: u64,
    },
    HangDisk {
        index: usize,
        duration: u64,
    },
    /// Pauses all sites, as when they share a starved machine. That permits no drop for silence.
    Overload {
        duration: u64,
    },
    /// Steps the coordinators' wall clocks and replaces the leader.
    StepClock {
        wall_offset_ms: u64,
        election_duration: u64,
    },
    ReplaceAggregator {
        index: usize,
    },
    CloneAggregator {
        index: usize,
    },
    BackUpCoordinators,
    RestoreCoordinators {
        duration: u64,
    },
}

impl Simulation {
    pub fn schedule_fault(&mut self, delay: u64, fault: Fault) {
        self.events.schedule(Process::Operator, delay, |simulation| simulation.inject_fault(fault));
    }

    pub(crate) fn schedule_random_fault(&mut self) {
        let delay = self.random.random_range(0..2 * self.config.mean_fault_interval);
        self.events.schedule(Process::Operator, delay, |simulation| {
            if simulation.is_faulty {
                let fault = simulation.draw_random_fault();
                simulation.inject_fault(fault);
                simulation.schedule_random_fault();
            }
        });
    }

    fn draw_duration(&mut self) -> u64 {
        let limit =
            [100 * MILLISECOND, SECOND, 4 * SECOND, MAX_FAULT_DURATION - SECOND][self.random.random_range(0..4)];
        self.random.random_range(0..limit)
    }

    fn draw_outage(&mut self) -> Fault {
        match self.random.random_range(0..4) {
            0 => {
                let site_count = self.sites.len();
                let indexes = (0..site_count).choose_multiple(&mut self.random, site_count * 45 / 100);
                match self.draw_duration() {
                    duration if duration % 2 == 0 => Fault::SiteOutage { indexes, duration },
                    duration => Fault::SiteIsolation { indexes, duration },
                }
            }
            1 => Fault::CoordinatorPowerLoss { duration: self.draw_duration() },
            _ => Fault::HolderOutage { duration: self.random.random_range(0..MAX_OUTAGE_DURATION - SECOND) },
        }
    }

    fn draw_random_fault(&mut self) -> Fault {
        if self.config.has_outages && self.random.random_bool(0.3) {
            return self.draw_outage();
        }
        if self.config.has_copy_faults && self.random.random_bool(0.4) {
            let duration = self.draw_duration();
            return self.draw_copy_fault(duration);
        }
        let (aggregator_count, site_count) = (self.aggregators.len(), self.sites.len());
        let (index, site) = (self.random.random_range(0..aggregator_count), self.random.random_range(0..site_count));
        let (duration, is_one_way) = (self.draw_duration(), self.random.random_bool(0.5));
        let (aggregator, leader) = (Process::Aggregator(index), Process::Leader(self.control.term));
        let aggregators = || (0..aggregator_count).map(Process::Aggregator);
        let sites = || (0..site_count).map(Process::Site);
        let build_partition = |process, peers| Fault::Partition { process, peers, is_one_way, duration };
        match self.random.random_range(0..if self.config.has_extended_faults { 42 } else { 26 }) {
            0..3 => Fault::CrashAggregator { index, damage: Damage::None, duration },
            3 => Fault::CrashAggregator { index, damage: Damage::Wipe, duration },
            4 => Fault::CrashAggregator { index, damage: Damage::Rollback, duration },
            5 => Fault::BackUpDisk { index },
            6..9 => Fault::CorruptSum { index },
            9 | 10 => Fault::CrashSite { index: site, duration: Some(duration) },
            11 => Fault::CrashSite { index: site, duration: None },
            12 | 13 => Fault::Pause { process: Process::Site(site), duration },
            14 => Fault::Pause { process: aggregator, duration },
            15 => Fault::Pause { process: leader, duration },
            16 => build_partition(aggregator, aggregators().chain(sites()).chain([leader]).collect()),
            17 => build_partition(
                aggregator,
                if self.random.random() { sites().collect() } else { aggregators().collect() },
            ),
            18 => build_partition(aggregator, vec![leader]),
            19 => build_partition(leader, aggregators().collect()),
            20 => build_partition(Process::Site(site), vec![if self.random.random() { aggregator } else { leader }]),
            24 => Fault::CrashHost { index, damage: Damage::None, duration },
            25 => Fault::CrashHost { index, damage: Damage::Wipe, duration },
            26 | 27 => Fault::SlowLinks { processes: vec![aggregator], factor: 5, duration: MAX_FAULT_DURATION },
            28 => Fault::SlowLinks { processes: aggregators().collect(), factor: 10, duration: MAX_FAULT_DURATION },
            29 | 30 => {
                Fault::SlowLinks { processes: vec![Process::Site(site)], factor: 100, duration: MAX_FAULT_DURATION }
            }
            31 | 32 => Fault::HangDisk { index, duration },
            33 | 34 => Fault::Overload { duration: self.random.random_range(0..MAX_OVERLOAD_DURATION) },
            35 | 36 => {
                Fault::StepClock { wall_offset_ms: self.random.random_range(0..1_200_000), election_duration: duration }
            }
            37 => Fault::ReplaceAggregator { index },
            38 => Fault::CloneAggregator { index },
            39..42 if self.control.backup.is_none() => Fault::BackUpCoordinators,
            39..42 => Fault::RestoreCoordinators { duration },
            _ => Fault::DeposeLeader {
                stale_duration: if is_one_way { duration.min(MAX_STALE_DURATION) } else { 0 },
                election_duration: self.draw_duration(),
            },
        }
    }

    fn inject_fault(&mut self, fault: Fault) {
        self.print_trace(|| format!("{fault:?}"));
        self.statistics.fault_count += 1;
        match fault {
            Fault::CrashAggregator { index, damage, duration } if self.aggregators[index].is_running => {
                self.crash_aggregator(index);
                self.damage_disk(index, damage);
                self.events.schedule(Process::Operator, duration, move |simulation| simulation.start_aggregator(index));
            }
            Fault::CrashAggregator { .. } => {}
            Fault::CrashHost { index, damage, duration } => {
                for index in self.list_domain_members(index) {
                    self.inject_fault(Fault::CrashAggregator { index, damage, duration });
                }
            }
            Fault::LostDisks { indexes, duration } => {
                for index in indexes {
                    self.inject_fault(Fault::CrashAggregator { index, damage: Damage::Wipe, duration });
                }
            }
            Fault::LostZone { index, duration, election_duration } => {
                for index in self.list_domain_members(index) {
                    self.events.pause_process(Process::Aggregator(index), duration);
                }
                self.replace_leader(0, election_duration);
            }
            Fault::DiskShortage { index, available_bytes, duration } => {
                self.aggregators[index].disk_shortage = (available_bytes, self.events.now + duration);
            }
            Fault::BackUpDisk { index } => {
                let aggregator = &mut self.aggregators[index];
                aggregator.backup = aggregator.disk.clone();
                aggregator.backup.sums.retain(|_, sum| sum.is_durable);
            }
            Fault::CorruptSum { index } => self.corrupt_sum(index),
            Fault::CrashSite { index, duration } => {
                self.history.permit_site_drop(get_site_id(index));
                match duration {
                    Some(duration) => self.start_site(index, duration),
                    // A publisher that never offers would hold the cluster until its distant cutoff.
                    None if self.is_waiting_for_publisher() => {}
                    None => self.crash_site(index),
                }
            }
            Fault::Pause { process, duration } => {
                if matches!(process, Process::Leader(_)) {
                    self.history.outage_end = self.history.outage_end.max(self.events.now + duration);
                }
                self.permit_process_failure(process);
                self.events.pause_process(process, duration);
            }
            Fault::SiteOutage { indexes, duration } => {
                for process in indexes.into_iter().map(Process::Site) {
                    self.permit_process_failure(process);
                    self.events.pause_process(process, duration);
                }
            }
            Fault::StorageOutage { indexes } => {
                for index in indexes {
                    self.permit_process_failure(Process::Site(index));
                    self.sites[index].is_storage_hung = true;
                }
            }
            Fault::SiteIsolation { indexes, duration } => {
                for process in indexes.into_iter().map(Process::Site) {
                    let peers = (0..self.aggregators.len()).map(Process::Aggregator).collect();
                    self.inject_fault(Fault::Partition { process, peers, is_one_way: false, duration });
                }
            }
            Fault::HolderOutage { duration } => {
                let acceptance = self.get_state().get_live_round().and_then(|round| round.acceptance.clone());
                let Some(Acceptance { holders, slices, .. }) = acceptance else { return };
                for holder_index in slices[0].holders {
                    let index = parse_aggregator_index(&holders[holder_index as usize].node);
                    self.inject_fault(Fault::CrashAggregator { index, damage: Damage::None, duration });
                }
            }
            Fault::CoordinatorPowerLoss { duration } => {
                if let Some(round) = self.get_state().get_live_round() {
                    let opened_at_ms =
                        round.opened_at_ms.saturating_add_signed(-self.get_state().get_clock_offset_ms());
                    let synced_at_ms = self.control.served_until_ms.saturating_sub(CLOCK_SYNC_INTERVAL_MS);
                    self.control.served_until_ms = if synced_at_ms > opened_at_ms { synced_at_ms } else { 0 };
                }
                self.replace_leader(0, duration);
            }
            Fault::Partition { process, peers, is_one_way, duration } => {
                self.permit_process_failure_for(process, duration);
                for peer in peers {
                    self.events.block_link(process, peer, duration);
                    if !is_one_way {
                        self.events.block_link(peer, process, duration);
                    }
                }
            }
            Fault::DeposeLeader { stale_duration, election_duration } => {
                self.replace_leader(stale_duration, election_duration)
            }
            Fault::SlowLinks { processes, factor, duration } => {
                processes.into_iter().for_each(|process| self.slow_link(process, factor, duration));
            }
            Fault::HangDisk { index, duration } => self.hang_disk(index, duration),
            Fault::Overload { duration } => self.overload_sites(duration),
            Fault::StepClock { wall_offset_ms, election_duration } => {
                self.control.wall_offset_ms = wall_offset_ms;
                self.replace_leader(0, election_duration);
            }
            Fault::ReplaceAggregator { index } => self.replace_aggregator(index),
            Fault::CloneAggregator { index } => self.run_clone(index),
            Fault::BackUpCoordinators => self.control.backup = Some(self.control.state.clone()),
            Fault::RestoreCoordinators { duration } => {
                self.control.backup.take().into_iter().for_each(|backup| self.restore_coordinators(backup, duration));
            }
        }
    }

    fn list_domain_members(&self, index: usize) -> Vec<usize> {
        let domain = self.config.get_failure_domain(index);
        (0..self.aggregators.len()).filter(|&other| self.config.get_failure_domain(other) == domain).collect()
    }

    fn get_link_rate(&mut self, process: Process) -> &mut u64 {
        match process {
            Process::Aggregator(index) => &mut self.config.ingress_rates[index],
            Process::Site(index) => &mut self.config.uplink_rates[index],
            _ => unreachable!("{process:?} has no link rate"),
        }
    }

    pub(crate) fn is_link_slow(&self, process: Process) -> bool {
        self.history.usual_rates.contains_key(&process)
    }

    pub(crate) fn slow_link(&mut self, process: Process, factor: u64, duration: u64) {
        self.permit_process_failure_for(process, duration);
        // A transfer keeps the rate at which it started, so slowdowns that multiply would outlast the faults.
        if self.is_link_slow(process) {
            return;
        }
        let usual_rate = *self.get_link_rate(process);
        self.history.usual_rates.insert(process, usual_rate);
        *self.get_link_rate(process) = usual_rate.div_ceil(factor);
        let (round, latest_end) = (self.history.get_last_round(), self.events.now + MAX_SLOW_UPLINK_DURATION);
        self.events.schedule(Process::Operator, duration, move |simulation| {
            simulation.restore_link(process, round, latest_end)
        });
    }

    /// An uplink stays slow while its site delays `round` beyond the deadline, so that only a drop ends the round.
    fn restore_link(&mut self, process: Process, round: RoundId, latest_end: u64) {
        let options = &self.config.round_options;
        if let Process::Site(index) = process
            && self.events.now < latest_end
            && options.deadline_ms * MILLISECOND < MAX_FAULT_DURATION
            && self
                .get_state()
                .get_round(round)
                .is_ok_and(|round| round.get_site_outcome(get_site_id(index)) == SiteOutcome::Uploading)
        {
            return self.events.schedule(Process::Operator, 10 * MILLISECOND, move |simulation| {
                simulation.restore_link(process, round, latest_end)
            });
        }
        *self.get_link_rate(process) = self.history.usual_rates.remove(&process).expect("the link is slow");
    }

    fn hang_disk(&mut self, index: usize, duration: u64) {
        let end = self.events.now + self.reserve_disk_time(index, duration);
        self.events.schedule(Process::Aggregator(index), DISK_HANG_TIMEOUT, move |simulation| {
            let memory = &mut simulation.aggregators[index].memory;
            memory.disk_failing_until = memory.disk_failing_until.max(end);
        });
    }

    /// The sites recover from one overload before the next starts.
    fn overload_sites(&mut self, duration: u64) {
        if self.events.now < self.history.overloaded_until {
            return;
        }
        self.history.overloaded_until = self.events.now + 2 * duration;
        self.history.record_overload(duration);
        (0..self.sites.len()).for_each(|index| self.events.pause_process(Process::Site(index), duration));
        self.events.schedule(Process::Operator, duration * 9 / 10, |simulation| {
            let request = Request::ExplainRound { round: simulation.history.get_last_round() };
            simulation.call_leader(Process::Operator, Identity::FIRST_OPERATOR, request, |simulation, response| {
                let Some(Response::Explanation(explanation)) = response else { return };
                let is_detected =
                    explanation.measurements.findings.iter().any(|finding| finding.contains("common cause"));
                simulation.statistics.overload_count += u64::from(is_detected);
            });
        });
    }

    fn is_waiting_for_publisher(&self) -> bool {
        self.get_state().get_live_round().is_some_and(|round| round.invited.len() == 1 && round.members.is_empty())
    }

    fn permit_process_failure(&mut self, process: Process) {
        if let Process::Site(index) = process {
            self.history.permit_site_drop(get_site_id(index));
        }
    }

    /// A partition can outlast the round in which it starts.
    fn permit_process_failure_for(&mut self, process: Process, duration: u64) {
        for delay in (0..duration + SECOND).step_by(SECOND as usize) {
            self.events
                .schedule(Process::Operator, delay, move |simulation| simulation.permit_process_failure(process));
        }
    }

    /// Returns whether the cluster promises to survive the loss of these copies, or the run allows more than that.
    pub(crate) fn can_destroy_copies(&self, index: usize, keys: &[SumKey]) -> bool {
        let has_had_shortage = self.aggregators.iter().any(|entry| entry.disk_shortage.1 > 0);
        let has_other_copy = |key| {
            // An order to delete a surplus copy may be on its way.
            let required_count = if has_had_shortage { 2 } else { 1 };
            let others = self.aggregators.iter().enumerate().filter(|&(other, _)| other != index);
            others.filter(|(_, entry)| entry.disk.has_intact_copy(key)).count() >= required_count
        };
        self.config.may_lose_all_copies
            || keys.iter().all(|&key| has_other_copy(key) || !self.history.has_lost_copy(key))
    }

    fn damage_disk(&mut self, index: usize, damage: Damage) {
        let aggregator = &self.aggregators[index];
        let replacement = match damage {
            Damage::None => return,
            Damage::Wipe => Disk { id: DiskId(self.random.random()), ..Disk::default() },
            Damage::Rollback => aggregator.backup.clone(),
        };
        let keys = aggregator.disk.sums.keys().copied();
        let lost_keys: Vec<SumKey> = keys.filter(|&key| !replacement.has_intact_copy(key)).collect();
        if self.can_destroy_copies(index, &lost_keys) {
            lost_keys.into_iter().for_each(|key| self.record_loss(index, key));
            self.aggregators[index].disk = replacement;
        }
    }

    fn corrupt_sum(&mut self, index: usize) {
        let sums = self.aggregators[index].disk.sums.iter().rev().take(6).filter(|(_, sum)| !sum.is_corrupt);
        let Some((&key, sum)) = sums.choose(&mut self.random) else { return };
        let mut sum = sum.clone();
        if self.can_destroy_copies(index, &[key]) {
            self.flip_random_bit(&mut sum.bytes);
            sum.is_corrupt = true;
            self.aggregators[index].disk.sums.insert(key, sum);
            self.record_loss(index, key);
        }
    }
}
