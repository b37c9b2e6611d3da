//! The faults of machines, disks and the network.

use rand::Rng;
use rand::seq::IteratorRandom;
use shardfold_core::chain::SumKey;
use shardfold_core::ids::DiskId;

use crate::Simulation;
use crate::config::get_site_id;
use crate::disk::Disk;
use crate::events::{MILLISECOND, Process, SECOND};

pub(crate) const MAX_FAULT_DURATION: u64 = 16 * SECOND;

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

    fn draw_random_fault(&mut self) -> Fault {
        let (aggregator_count, site_count) = (self.aggregators.len(), self.sites.len());
        let (index, site) = (self.random.random_range(0..aggregator_count), self.random.random_range(0..site_count));
        let (duration, is_one_way) = (self.draw_duration(), self.random.random_bool(0.5));
        let (aggregator, leader) = (Process::Aggregator(index), Process::Leader(self.control.term));
        let aggregators = || (0..aggregator_count).map(Process::Aggregator);
        let sites = || (0..site_count).map(Process::Site);
        let build_partition = |process, peers| Fault::Partition { process, peers, is_one_way, duration };
        match self.random.random_range(0..26) {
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
            _ => Fault::DeposeLeader {
                stale_duration: if is_one_way { duration.min(3 * SECOND) } else { 0 },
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
                let domain = self.config.get_failure_domain(index);
                for index in 0..self.aggregators.len() {
                    if self.config.get_failure_domain(index) == domain {
                        self.inject_fault(Fault::CrashAggregator { index, damage, duration });
                    }
                }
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
                self.permit_process_failure(process);
                self.events.pause_process(process, duration);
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
        }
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
    fn can_destroy_copies(&self, index: usize, keys: &[SumKey]) -> bool {
        let has_other_copy = |key| {
            self.aggregators.iter().enumerate().any(|(other, entry)| other != index && entry.disk.has_intact_copy(key))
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
