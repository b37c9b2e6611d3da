//! The leader's decisions as they reach one aggregator: offers, speculation, drops and acceptance.

use std::collections::HashSet;

use shardfold_core::chain::{Member, Members, Offer, Pass, RoundShape, SumKey, build_chain};
use shardfold_core::digest::Digest;
use shardfold_core::ids::{SiteId, SliceIndex, Version};
use shardfold_core::leader::{compute_absence_timeout_ms, compute_suspect_ms};
use shardfold_core::protocol::assignment::RoundAssignment;
use shardfold_core::protocol::report::SiteWait;

use crate::scenario::Scenario;

/// The pause in offers after which passes run past absent sites.
const SPECULATION_PAUSE_SECONDS: f64 = 0.5;

pub struct ModelLeader<'a> {
    scenario: &'a Scenario,
    offer_digest: Digest,
    members: Members,
    chain: Vec<Pass>,
    last_offer_seconds: f64,
    pub assignment: RoundAssignment,
}

impl<'a> ModelLeader<'a> {
    pub fn new(scenario: &'a Scenario, shape: RoundShape, slices: Vec<SliceIndex>, offer_digest: Digest) -> Self {
        let assignment = RoundAssignment {
            shape,
            changed_members: Vec::new(),
            slices,
            accepted_group_count: 0,
            base_digests: Vec::new(),
            runnable_group_count: 0,
            suspects: Vec::new(),
        };
        Self { scenario, offer_digest, members: Members::new(), chain: Vec::new(), last_offer_seconds: 0.0, assignment }
    }

    pub fn is_committed(&self) -> bool {
        self.assignment.accepted_group_count as usize == self.assignment.shape.groups.len()
    }

    pub fn find_base(&self) -> Option<&Pass> {
        self.chain.iter().rfind(|pass| pass.group_index < self.assignment.accepted_group_count)
    }

    pub fn count_accepted_sites(&self) -> usize {
        let accepted = self.chain.iter().filter(|pass| pass.group_index < self.assignment.accepted_group_count);
        accepted.map(|pass| pass.sites.len()).sum()
    }

    /// Returns the sites that are told to connect to an aggregator whose first needed site is `first_site`.
    pub fn iterate_targets(&self, first_site: SiteId) -> impl Iterator<Item = SiteId> {
        let members = self.members.range(first_site..).filter(|(_, member)| !member.is_dropped);
        members.map(|(site, _)| *site).take(self.scenario.hardware.limits.upload_connection_limit)
    }

    /// `replicated` has the sums with two copies. Returns whether the assignment changed.
    pub fn update_assignment(
        &mut self,
        now: f64,
        waits: &[SiteWait],
        is_spooling: bool,
        replicated: &HashSet<SumKey>,
    ) -> bool {
        let previous = self.assignment.clone();
        let mut changes = Vec::new();
        let mut first_undecided = None;
        for (site, behavior) in
            (0..).map(SiteId).zip(&self.scenario.sites).filter(|(site, _)| !self.members.contains_key(site))
        {
            if behavior.ready_seconds.is_some_and(|ready| ready <= now) {
                let offer = Offer { weight: 1, digest: self.offer_digest };
                changes.push((site, Member { offer, is_dropped: false, changed_at: Version(0) }));
                self.last_offer_seconds = now;
            } else if now < self.scenario.cutoff_seconds || behavior.ready_seconds.is_some() {
                first_undecided = first_undecided.or(Some(site));
            }
        }
        let list_silent_sites =
            |min_ms: u64| waits.iter().filter(move |wait| wait.silent_ms >= min_ms).map(|wait| wait.site);
        let timeout_ms = (self.scenario.site_timeout_seconds * 1e3) as u64;
        let dropped_sites = list_silent_sites(compute_absence_timeout_ms(timeout_ms));
        changes.extend(dropped_sites.map(|site| (site, Member { is_dropped: true, ..self.members[&site] })));
        self.assignment.suspects = list_silent_sites(compute_suspect_ms(timeout_ms)).collect();
        if !changes.is_empty() {
            self.members.extend(changes.iter().copied());
            self.chain = build_chain(&self.assignment.shape, &self.members, &[]);
        }

        let groups = &self.assignment.shape.groups;
        let decided_count =
            groups.partition_point(|group| first_undecided.is_none_or(|site| group.last_site < site)) as u32;
        let is_speculating = is_spooling || now - self.last_offer_seconds >= SPECULATION_PAUSE_SECONDS;
        self.assignment.runnable_group_count = if is_speculating { groups.len() as u32 } else { decided_count };
        let is_acceptable = |pass: &&Pass| {
            let is_replicated = |&slice| replicated.contains(&SumKey { name: pass.name, slice });
            pass.group_index < decided_count && self.assignment.slices.iter().all(is_replicated)
        };
        let accepted_count = self.chain.iter().rfind(is_acceptable).map_or(0, |pass| pass.group_index + 1);
        self.assignment.accepted_group_count = self.assignment.accepted_group_count.max(accepted_count);
        self.assignment.changed_members = changes;
        self.assignment != previous
    }
}
