//! Deletes the third copies that repair leaves when a lost aggregator returns, if no round can open otherwise.
//!
//! The holders of a slice have one order for all leaders: those that its manifest names, and then the others by name.
//! A copy is deleted only if two earlier ones count. Orders from different views therefore never delete the first copies.

use std::collections::BTreeMap;

use super::Leader;
use super::aggregators::{AggregatorIndex, Aggregators};
use super::copies::iterate_digests;
use super::retention::needs_disk_space;
use crate::chain::SumKey;
use crate::cluster::{Acceptance, ClusterState};
use crate::failure_domain::has_independent_pair;

const CHECK_INTERVAL_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct SurplusDeletion {
    /// An opening has lacked disk space since the last check.
    pub is_opening_refused: bool,
    /// A verification was requested, and surplus copies are deleted once it has ended.
    pub is_running: bool,
    next_check_at: u64,
}

pub(super) fn list_surplus_copies(manifest: &Acceptance, aggregators: &Aggregators) -> Vec<(AggregatorIndex, SumKey)> {
    let mut surplus = Vec::new();
    let recorded = manifest
        .iterate_sums()
        .flat_map(|sum| sum.slices.iter().map(|copies| copies.holders.map(|index| &sum.holders[index as usize].node)));
    for ((key, digest), recorded_names) in iterate_digests(manifest).zip(recorded) {
        let holders = aggregators.iterate_readable_holders(key, digest);
        let mut holders = Vec::from_iter(holders.filter(|&index| aggregators[index].are_copies_counted()));
        let get_spec = |index: &AggregatorIndex| &aggregators[*index].spec;
        holders.sort_by_key(|index| (!recorded_names.contains(&&get_spec(index).name), &get_spec(index).name));
        while let Some(last) = holders.pop()
            && has_independent_pair(holders.iter().map(get_spec))
        {
            surplus.push((last, key));
        }
    }
    surplus
}

impl Leader {
    pub(super) fn order_surplus_deletion(&mut self, state: &ClusterState) {
        let (now, mut orders) = (self.clock.get_now(), BTreeMap::<_, Vec<_>>::new());
        if self.live.is_some() || self.aggregators.is_any_unknown() {
            self.surplus.is_running = false;
        } else if self.surplus.is_running || now >= self.surplus.next_check_at {
            self.surplus.next_check_at = now + CHECK_INTERVAL_MS;
            let manifests =
                state.iterate_hot_results().map(|(_, manifest)| manifest).chain(self.cold.get_repair_batch());
            let copies =
                Vec::from_iter(manifests.flat_map(|manifest| list_surplus_copies(manifest, &self.aggregators)));
            let is_opening_refused = std::mem::take(&mut self.surplus.is_opening_refused);
            // The verification makes the cold rounds unchecked.
            let is_checking = self.surplus.is_running && self.cold.count_unchecked_rounds(&self.aggregators) > 0;
            if copies.is_empty() && self.cold.findings.surplus_rounds.is_empty() && !is_checking {
                self.surplus.is_running = false;
            } else if !self.surplus.is_running {
                if self.has_current_reports(state) && (is_opening_refused || self.lacks_space_for_next_round(state)) {
                    self.surplus.is_running = true;
                    self.aggregators.request_verification(None);
                }
            } else if self.aggregators.describe_unverified_copies(None).is_none() {
                copies.into_iter().for_each(|(index, key)| orders.entry(index).or_default().push(key));
            }
        }
        for (index, aggregator) in self.aggregators.iterate_entries_mut() {
            aggregator.set_surplus_sums(orders.remove(&index).unwrap_or_default());
        }
    }

    fn lacks_space_for_next_round(&self, state: &ClusterState) -> bool {
        self.check_capacity(state, &state.predict_round()).is_err_and(|error| needs_disk_space(state, &error))
    }
}
