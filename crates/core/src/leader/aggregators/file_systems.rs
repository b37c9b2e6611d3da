//! Divides the free space of a file system among the aggregators that share it. Each of them claims all that it may use.
//!
//! The shares limit openings, repairs, third copies and spools. The sums of an admitted round may use any of the space.

use std::collections::BTreeMap;

use super::{Aggregator, AggregatorIndex, Aggregators};
use crate::failure_domain::get_failure_domain;
use crate::protocol::report::{FileSystem, REPORT_INTERVAL_MS};

impl Aggregator {
    /// Returns `Resources::disk_available_bytes`, without what other aggregators of its file system may use of that.
    pub fn get_free_bytes(&self) -> Option<u64> {
        Some(self.resources.as_ref()?.disk_available_bytes.saturating_sub(self.count_withheld_bytes()))
    }

    pub fn count_withheld_bytes(&self) -> u64 {
        let file_system = self.resources.as_ref().and_then(|resources| resources.file_system);
        file_system.map_or(0, |own| own.count_withheld_bytes(self.withheld_fraction))
    }

    fn find_used_file_system(&self) -> Option<FileSystem> {
        self.resources.as_ref().filter(|_| self.is_up() && !self.is_draining)?.file_system
    }
}

/// Returns the withheld fraction of each claim on one file system. Claims that exceed an even share get an even share of
/// what the others leave. Each failure domain has the same weight, because it may need a copy of every slice.
fn divide_free_space(domains: &BTreeMap<&str, Vec<(AggregatorIndex, FileSystem)>>) -> Vec<(AggregatorIndex, f32)> {
    let free_bytes = domains.values().flatten().map(|(_, own)| own.free_bytes).min().unwrap_or(0) as f64;
    let mut claims = Vec::new();
    for members in domains.values() {
        let weight = 1.0 / members.len() as f64;
        claims.extend(members.iter().map(|&(index, own)| (index, free_bytes.min(own.claimed_bytes as f64), weight)));
    }
    claims.sort_by(|left, right| (left.1 / left.2).total_cmp(&(right.1 / right.2)));
    let (mut remaining_bytes, mut remaining_weight) = (free_bytes, domains.len() as f64);
    let grant_claim = |(index, claimed_bytes, weight): (_, f64, f64)| {
        let granted_bytes = claimed_bytes.min(remaining_bytes * weight / remaining_weight.max(weight));
        (remaining_bytes, remaining_weight) = (remaining_bytes - granted_bytes, remaining_weight - weight);
        // On a full file system, it gets its share of what becomes free.
        let granted_fraction =
            if free_bytes > 0.0 { granted_bytes / claimed_bytes } else { weight / domains.len() as f64 };
        (index, if granted_fraction < 1.0 { 1.0 - granted_fraction as f32 } else { 0.0 })
    };
    claims.into_iter().map(grant_claim).collect()
}

impl Aggregators {
    pub(super) fn divide_file_systems(&mut self, is_urgent: bool, now: u64) {
        if !is_urgent && now < self.divided_at + REPORT_INTERVAL_MS / 2 {
            return;
        }
        self.divided_at = now;
        let mut users = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for (index, entry) in self.iterate_entries() {
            let Some(own) = entry.find_used_file_system() else { continue };
            users.entry(own.id).or_default().entry(get_failure_domain(&entry.spec)).or_default().push((index, own));
        }
        for (index, fraction) in Vec::from_iter(users.values().flat_map(divide_free_space)) {
            self[index].withheld_fraction = fraction;
        }
    }
}
