//! Third copies, surplus copies and quarantined files. `Config::has_copy_faults` adds the faults that concern them.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::IteratorRandom;
use shardfold_core::cluster::Acceptance;
use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::protocol::assignment::Assignment;
use shardfold_core::protocol::control::Request;
use shardfold_core::protocol::report::SUM_FILE_OVERHEAD_BYTES;
use shardfold_core::settings::SettingValue;
use shardfold_core::sum_name::SumKey;

use crate::Simulation;
use crate::events::{Process, SECOND};
use crate::faults::Fault;

/// Disk shortages leave space for up to this many sums of each slice.
const MAX_SHORTAGE_SUM_COUNT: u64 = 8;

impl Simulation {
    /// Changes `copies` at random until the faults stop.
    pub(crate) fn toggle_copy_count(&mut self) {
        if self.config.has_copy_faults && self.is_faulty {
            let count = if self.random.random_bool(0.8) { 3 } else { 2 };
            self.call_as_operator(Request::ChangeSettings(vec![SettingValue::Copies(count)]));
            self.events.schedule(Process::Operator, 3 * SECOND, Self::toggle_copy_count);
        }
    }

    pub(crate) fn draw_copy_fault(&mut self, duration: u64) -> Fault {
        let indexes = (0..self.aggregators.len()).choose_multiple(&mut self.random, 2);
        let options = &self.config.round_options;
        // A round that lacks space until its deadline aborts.
        let is_deadline_near = options.deadline_ms < options.cutoff_ms + 60_000;
        match self.random.random_range(0..4) {
            0 => Fault::LostZone { index: indexes[0], duration, election_duration: duration.min(2 * SECOND) },
            2.. if !is_deadline_near => {
                let sum_count =
                    self.random.random_range(0..MAX_SHORTAGE_SUM_COUNT * u64::from(self.config.slice_count));
                Fault::DiskShortage {
                    index: indexes[0],
                    available_bytes: sum_count * SUM_FILE_OVERHEAD_BYTES,
                    duration,
                }
            }
            _ => Fault::LostDisks { indexes, duration },
        }
    }

    /// Returns how many failure domains have an intact copy of `key`.
    fn count_copy_domains(&self, key: SumKey) -> usize {
        let holders = (0..self.aggregators.len()).filter(|&index| self.aggregators[index].disk.has_intact_copy(key));
        holders.map(|index| self.config.get_failure_domain(index)).collect::<BTreeSet<_>>().len()
    }

    fn iterate_kept_keys(&self) -> impl Iterator<Item = SumKey> {
        let rounds = self.get_state().collect_kept_rounds().into_iter().map(RoundId);
        rounds.filter_map(|round| self.get_state().load_manifest(round)).flat_map(|manifest| {
            let list_keys = |sum: &Acceptance| {
                let name = sum.name;
                (0..sum.slices.len() as u32).map(move |slice| SumKey { name, slice: SliceIndex(slice) })
            };
            Vec::from_iter(manifest.iterate_sums().flat_map(list_keys))
        })
    }

    /// Carries out the deletions of `assignment`, and checks that each leaves two copies, less the losses that are not repaired.
    pub(crate) fn delete_ordered_files(&mut self, index: usize, assignment: &Assignment) {
        for &key in &assignment.surplus_sums {
            if self.aggregators[index].disk.sums.remove(&key).is_none() {
                continue;
            }
            if self.get_state().collect_kept_rounds().contains(key.name.round.0) {
                let copy_count = self.count_copy_domains(key) + self.history.count_unrepaired_losses(key);
                assert!(copy_count >= 2, "P1: aggregator {index} deleted {key:?}, which was no surplus copy");
            } else {
                self.check_deletion(index, key);
            }
            self.statistics.surplus_deletion_count += 1;
        }
        for key in &assignment.replaced_sums {
            let is_deleted = self.aggregators[index].disk.quarantined_keys.remove(key);
            self.statistics.quarantine_deletion_count += u64::from(is_deleted);
        }
    }

    /// Returns whether each kept slice has as many copies as the setting and the failure domains allow, and no
    /// quarantined file. A round that has lost a slice gets no further copies, and keeps the files of that slice.
    pub fn has_expected_copies(&self) -> bool {
        let running = (0..self.aggregators.len()).filter(|&index| self.aggregators[index].is_running);
        let domains = BTreeSet::from_iter(running.map(|index| self.config.get_failure_domain(index)));
        let expected_count = domains.len().min(self.get_state().get_settings().copies);
        let lost_keys = self.iterate_kept_keys().filter(|&key| self.count_copy_domains(key) == 0);
        let lost_rounds = BTreeSet::from_iter(lost_keys.map(|key| key.name.round));
        let mut quarantined_keys = self.aggregators.iter().flat_map(|aggregator| &aggregator.disk.quarantined_keys);
        let mut keys = self.iterate_kept_keys().filter(|key| !lost_rounds.contains(&key.name.round));
        keys.all(|key| self.count_copy_domains(key) >= expected_count)
            && quarantined_keys.all(|key| lost_rounds.contains(&key.name.round))
    }
}
