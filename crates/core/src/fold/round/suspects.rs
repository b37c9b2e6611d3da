//! Starts the work that the drop of a stalled site would cause, before the leader logs that drop.
//!
//! The fold computes the chain without its *suspects*. A sum is named by the sites that it contains, so those sums are
//! either accepted after the drop or never referenced. The sealed sums and the summaries of the logged chain are
//! *suspended*: they stay on disk in case a suspect returns. The leader still drops by its own timers.

use std::collections::HashSet;

use super::RoundFold;
use crate::fold::Context;
use crate::fold::job::BlockBuffer;
use crate::ids::SiteId;
use crate::protocol::assignment::RoundAssignment;
use crate::sum_name::SumName;

impl<B: BlockBuffer> RoundFold<B> {
    /// Returns the live names if they have changed without an assignment. The caller asks before each `poll_actions`,
    /// and applies them to its `Retention`.
    pub fn take_changed_live_names(&mut self) -> Option<HashSet<SumName>> {
        std::mem::take(&mut self.have_live_names_changed).then(|| self.get_live_names())
    }

    /// Adds the suspect that the scheduler has granted, if the sums of both chains fit the disk.
    pub(super) fn add_suspect(&mut self) {
        let Context { chain, sites, .. } = &self.context;
        let Some(index) = self.admission.grants.suspect_index else { return };
        let (_, sum_bytes) = chain.fit_sums(4 * self.lane_count, u64::MAX);
        if sum_bytes + self.count_sealed_bytes(|name| Some(*name) != chain.accepted_checkpoint) <= self.disk_bytes {
            self.replace_suspects(&[sites.list_suspects(), vec![sites.states[index].id]].concat());
        }
    }

    /// Returns the index of a pending site that has connected or sent a payload. A suspect rejoins the chain.
    pub(super) fn activate_site(&mut self, site: SiteId) -> Option<usize> {
        self.context.sites.find_index(site).or_else(|| {
            let mut suspects = self.context.sites.list_suspects();
            suspects.remove(suspects.binary_search(&site).ok()?);
            self.replace_suspects(&suspects);
            self.context.sites.find_index(site)
        })
    }

    /// Returns the suspects that are still needed under `assignment`, whose members have been applied.
    pub(super) fn list_remaining_suspects(
        &self,
        previous: Option<&RoundAssignment>,
        assignment: &RoundAssignment,
    ) -> Vec<SiteId> {
        if assignment.is_norm_checked || previous.is_none_or(|previous| previous.slices != assignment.slices) {
            return Vec::new();
        }
        let last_accepted = self.shape.groups[..assignment.accepted_group_count as usize].last();
        let mut suspects = self.context.sites.list_suspects();
        suspects.retain(|site| !self.members[site].is_dropped && last_accepted.is_none_or(|it| it.last_site < *site));
        suspects
    }

    pub(super) fn count_suspended_bytes(&self) -> u64 {
        let Context { chain, sites, .. } = &self.context;
        if sites.suspects.is_empty() { 0 } else { self.count_sealed_bytes(|name| chain.is_suspended(name)) }
    }

    fn count_sealed_bytes(&self, is_counted: impl Fn(&SumName) -> bool) -> u64 {
        let keys = self.context.sealed.keys().filter(|key| is_counted(&key.name));
        keys.map(|&key| self.context.geometry.count_sum_bytes(key)).sum()
    }

    fn replace_suspects(&mut self, suspects: &[SiteId]) {
        self.rebuild_chain(suspects);
        self.sums.reconcile_tasks(&mut self.context);
        self.update_schedule();
        self.have_live_names_changed = true;
    }
}
