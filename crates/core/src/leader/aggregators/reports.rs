//! Applies the aggregators' reports.

use super::{Aggregator, AggregatorIndex, Aggregators, Liveness, SumCopy};
use crate::error::Result;
use crate::ids::{RoundId, Version};
use crate::protocol::assignment::HeldSum;
use crate::protocol::report::{AggregatorReport, SumChanges};
use crate::sum_name::SumKey;

impl Aggregator {
    /// Returns all that a report can change about the use of its disk and its copies.
    fn get_condition(&self) -> (Liveness, [bool; 3]) {
        (self.liveness, [self.can_store(), self.are_copies_readable(), self.are_copies_counted()])
    }
}

impl Aggregators {
    pub(super) fn clear_reports(&mut self, index: AggregatorIndex) {
        self.apply_sum_changes(index, &SumChanges { is_complete: true, ..SumChanges::default() });
        let entry = &mut self[index];
        (entry.sequence, entry.has_complete_inventory, entry.progress) = (None, false, None);
        (entry.applied_version, entry.is_assignment_changed) = (Version::default(), true);
        // No assignment of this incarnation reaches the next one.
        entry.deletions = Default::default();
        if entry.is_up() {
            entry.liveness = Liveness::Unknown;
        }
    }

    /// Returns whether the next report must be complete.
    pub fn apply_report(&mut self, report: &AggregatorReport, live_round: Option<RoundId>, now: u64) -> Result<bool> {
        let index = self.find_current(&report.holder)?;
        let entry = &mut self.entries[index.0];
        if entry.sequence >= Some(report.sequence) {
            return Ok(!entry.has_complete_inventory);
        }
        let is_consecutive = entry.has_complete_inventory && entry.sequence == Some(report.sequence.wrapping_sub(1));
        let previous = entry.get_condition();
        if entry.liveness == Liveness::Down {
            entry.responsive_since = now;
            entry.return_count += u32::from(entry.slices.is_empty());
            self.log_messages.push(format!("{} reports again after {} ms", entry.spec.name, now - entry.reported_at));
        }
        if entry.sequence.is_some() && entry.is_report_late(now) {
            entry.late_at = Some(now);
        }
        entry.starved_at = report.is_starved.then_some(now).or(entry.starved_at);
        entry.has_complete_inventory = report.sums.is_complete || is_consecutive;
        entry.liveness = if entry.has_complete_inventory { Liveness::Up } else { Liveness::Unknown };
        (entry.sequence, entry.reported_at) = (Some(report.sequence), now);
        entry.object_secret = Some(report.object_secret);
        entry.resources = Some(report.resources.clone());
        if let Some(progress) = report.progress.as_ref().filter(|progress| Some(progress.round) == live_round) {
            entry.first_needed_site = progress.first_needed_site.unwrap_or(entry.first_needed_site);
            let previous = entry.progress.replace(progress.clone()).unwrap_or_default();
            if previous.received_bytes != progress.received_bytes {
                entry.delivered_at = now;
            }
            entry.speed_meter.record_progress(
                &previous,
                progress,
                report.copied_bytes.saturating_sub(entry.copied_bytes),
            );
            self.is_inventory_changed |= previous.square_sums != progress.square_sums;
        }
        self.is_inventory_changed |= entry.applied_version != report.applied_version;
        entry.applied_version = report.applied_version;
        let is_changed = previous != entry.get_condition();
        if is_changed {
            self.mark_sums_changed(index);
        }
        self.divide_file_systems(is_changed, now);
        let entry = &mut self[index];
        // Copies may wait for a disk that stores other sums. The check of a cold round also adds sums, but stores none.
        let is_stored =
            |key: SumKey| Some(key.name.round) == live_round || entry.copies.iter().any(|order| order.sum.key == key);
        let has_stored = report.sums.added.iter().any(|sum| !entry.sums.contains(&sum.key) && is_stored(sum.key));
        if std::mem::replace(&mut entry.copied_bytes, report.copied_bytes) != report.copied_bytes || has_stored {
            entry.copied_at = now;
        }
        if entry.has_complete_inventory {
            self.apply_sum_changes(index, &report.sums);
            self.confirm_deletions(index, report.applied_serial);
        }
        Ok(!self[index].has_complete_inventory)
    }

    fn apply_sum_changes(&mut self, index: AggregatorIndex, changes: &SumChanges) {
        if self[index].cold != changes.cold {
            self[index].cold.clone_from(&changes.cold);
            self.is_inventory_changed = true;
        }
        let sums = &mut self.entries[index.0].sums;
        let removed = if changes.is_complete { sums.iter().copied().collect() } else { changes.removed.clone() };
        // Removals come first, so a sum that was deleted and written again may appear in both lists.
        for key in removed.into_iter().chain(changes.added.iter().map(|sum| sum.key)) {
            if sums.remove(&key) {
                let copies = self.inventory.get_mut(&key).expect("the inventory has every held sum");
                copies.retain(|copy| copy.holder != index);
                if copies.is_empty() {
                    self.inventory.remove(&key);
                }
                self.changed_keys.insert(key);
                self.is_inventory_changed = true;
            }
        }
        for &HeldSum { key, digest, byte_count } in &changes.added {
            if sums.insert(key) {
                self.inventory.entry(key).or_default().push(SumCopy { holder: index, digest, byte_count });
                self.changed_keys.insert(key);
                self.is_inventory_changed = true;
            }
        }
    }
}
