//! The leader's plan for the live round: the cached chain, speculation, acceptance and the deadline.

use std::collections::{BTreeMap, BTreeSet};

use super::Topic;
use super::aggregators::{AggregatorIndex, Aggregators, SumCopy};
use super::clock::Clock;
use super::copies::iterate_digests;
use super::period::SiteTimes;
use super::site_monitor::SiteMonitor;
use super::step::load_step_inputs;
use super::targets::{Admission, update_site_ranges};
use crate::chain::{Pass, build_chain};
use crate::cluster::{Acceptance, ClusterState, Round, SliceCopies};
use crate::failure_domain::find_independent_pair;
use crate::geometry::Geometry;
use crate::ids::{RoundId, SiteId, SliceIndex, UnixMillis, Version};
use crate::protocol::view::RoundState;
use crate::sum_name::{SumKey, SumName};

/// A time without an offer that ends a burst of offers, so that passes run past absent sites. It doubles whenever an
/// offer invalidates those passes, which bounds the resends.
const OFFER_PAUSE_MS: u64 = 250;
/// With a spool, an invalidated pass costs no resend, so passes run after a shorter pause.
const SPOOLED_OFFER_PAUSE_MS: u64 = 50;
/// A copy can be on its way between two reports, so a sum counts as lost only after this long.
const LOSS_CONFIRMATION_MS: u64 = 5000;
/// A round waits this many site timeouts for a holder of its accepted sum or its base.
const HOLDER_TIMEOUT_FACTOR: u64 = 2;

pub(super) struct LiveState {
    pub round: RoundId,
    /// The previous leader ran the round, and this one does not know the aggregators' site ranges yet.
    pub is_inherited: bool,
    pub geometry: Geometry,
    pub sites: SiteMonitor,
    pub site_times: BTreeMap<SiteId, SiteTimes>,
    pub runnable_group_count: u32,
    pub deadline_at_ms: UnixMillis,
    /// The members that are neither accepted nor dropped, in ID order.
    pub uploading_sites: Vec<SiteId>,
    /// The unaccepted checkpoints of the chain, in order.
    pub checkpoints: Vec<Pass>,
    /// How often an offer invalidated speculative work.
    pub invalidation_count: u32,
    /// As in `RoundAssignment`.
    pub undecided_groups: Vec<(u32, u32)>,
    decided_group_count: u32,
    acceptable_group_count: u32,
    /// The counts of member changes, decided sites and accepted groups that the plan reflects.
    plan_inputs: Option<(usize, u32, bool, u32)>,
    synced_version: Version,
    accepted_limit: Option<SiteId>,
    last_offer_at: u64,
    is_first_burst: bool,
    admission: Admission,
    deadline_reviewed_at: u64,
    input_missing_since: Option<u64>,
    /// Since when a slice of an input has had no holder that is up, while two failure domains work.
    holders_down_since: Option<u64>,
    pub step_inputs: Option<Acceptance>,
    /// As in `RoundAssignment`.
    pub is_norm_checked: bool,
    /// From the last `NormCheck`. No checkpoint with this site is accepted, or supersedes an earlier one.
    pub unchecked_site: Option<SiteId>,
}

impl LiveState {
    pub fn new(state: &ClusterState, round: &Round, is_inherited: bool, clock: &Clock) -> Self {
        let now = clock.get_now();
        Self {
            round: round.shape.round,
            is_inherited,
            geometry: state.build_geometry(round),
            sites: SiteMonitor::new(round, now),
            site_times: BTreeMap::new(),
            // A new leader does not know what its predecessor allowed, and must not discard running passes.
            runnable_group_count: if is_inherited && !round.members.is_empty() {
                round.shape.groups.len() as u32
            } else {
                0
            },
            deadline_at_ms: round.deadline_at_ms,
            uploading_sites: Vec::new(),
            checkpoints: Vec::new(),
            invalidation_count: 0,
            undecided_groups: Vec::new(),
            decided_group_count: 0,
            acceptable_group_count: 0,
            plan_inputs: None,
            synced_version: if is_inherited { state.version } else { Version::default() },
            accepted_limit: round.get_accepted_limit(),
            last_offer_at: now,
            is_first_burst: !is_inherited,
            admission: Admission::new(is_inherited, now),
            deadline_reviewed_at: now,
            input_missing_since: None,
            holders_down_since: None,
            step_inputs: load_step_inputs(state, round),
            is_norm_checked: false,
            unchecked_site: None,
        }
    }

    /// Follows the offers, drops and acceptances since the last call, and lists the sites whose outcome changed.
    pub fn sync_round(&mut self, round: &Round, clock: &Clock, changed_topics: &mut BTreeSet<Topic>) {
        for &(version, site) in round.get_member_changes(self.synced_version) {
            self.synced_version = version;
            changed_topics.insert(Topic::Site(site));
            if round.members[&site].is_dropped {
                continue;
            }
            self.sites.record_offer(site, clock.get_now());
            self.last_offer_at = clock.get_now();
            let group_index = round.get_group_index(site);
            if group_index < self.runnable_group_count {
                self.runnable_group_count = group_index;
                self.invalidation_count += 1;
            }
        }
        let accepted_limit = round.get_accepted_limit();
        if self.accepted_limit != accepted_limit {
            let count_accepted = |limit| round.invited.partition_point(|&site| Some(site) <= limit);
            let accepted = &round.invited[count_accepted(self.accepted_limit)..count_accepted(accepted_limit)];
            changed_topics.extend(accepted.iter().copied().map(Topic::Site));
            self.accepted_limit = accepted_limit;
        }
    }

    /// In the first burst of offers the site ranges are taken from the invited sites: otherwise the earliest to offer would
    /// connect, only to be displaced by lower IDs a moment later.
    pub fn update_site_ranges(
        &mut self,
        round: &Round,
        aggregators: &mut Aggregators,
        now: u64,
        changed_topics: &mut BTreeSet<Topic>,
    ) {
        let sites = if self.is_first_burst { &round.invited[..] } else { &self.uploading_sites[..] };
        if round.members.is_empty() {
            self.admission = Admission::new(self.is_inherited, now);
        }
        let last_admitted_site = self.admission.admit_sites(sites, aggregators, now);
        update_site_ranges(aggregators, sites, last_admitted_site, changed_topics);
    }

    fn get_plan_inputs(round: &Round) -> (usize, u32, bool, u32) {
        let is_open = round.state == RoundState::Open;
        (round.member_changes.len(), round.withdrawn_count, is_open, round.accepted_group_count)
    }

    /// Rebuilds the chain if its inputs changed, and chooses the runnable groups. Returns whether either changed.
    pub fn refresh_plan(&mut self, round: &Round, aggregators: &Aggregators, now: u64) -> bool {
        let inputs = Some(Self::get_plan_inputs(round));
        let is_rebuilt = std::mem::replace(&mut self.plan_inputs, inputs) != inputs;
        if is_rebuilt {
            self.checkpoints = build_chain(&round.shape, &round.members, &[]);
            self.checkpoints.retain(|pass| pass.group.is_checkpoint && pass.group_index >= round.accepted_group_count);
            self.uploading_sites = round.iterate_uploading_sites().collect();
            self.decided_group_count = round.count_decided_groups();
            self.acceptable_group_count = round.count_acceptable_groups();
            let groups: Vec<u32> = round.iterate_undecided_sites().map(|site| round.get_group_index(site)).collect();
            self.undecided_groups = groups.chunk_by(u32::eq).map(|run| (run[0], run.len() as u32)).collect();
        }
        let previous_count = self.runnable_group_count;
        let silent_ms = if self.uploading_sites.is_empty() { 0 } else { now - self.last_offer_at };
        self.is_first_burst &= silent_ms < OFFER_PAUSE_MS && round.state == RoundState::Open;
        let mut owners = aggregators.iterate_entries().filter(|(_, entry)| !entry.slices.is_empty());
        let is_spooling = owners.all(|(_, owner)| owner.resources.as_ref().is_some_and(|r| r.is_spooling));
        let pause_ms = if is_spooling { SPOOLED_OFFER_PAUSE_MS } else { OFFER_PAUSE_MS };
        let has_paused = silent_ms >= pause_ms << self.invalidation_count.min(32);
        self.runnable_group_count =
            if has_paused { round.shape.groups.len() as u32 } else { previous_count.max(self.decided_group_count) };
        is_rebuilt || previous_count != self.runnable_group_count
    }

    /// Returns the highest checkpoint that is decided and has enough copies of every slice.
    pub fn find_acceptance(&self, round: &Round, aggregators: &Aggregators) -> Option<Acceptance> {
        if self.plan_inputs != Some(Self::get_plan_inputs(round)) {
            return None;
        }
        if let Some((&result, state)) = round.list_due_step_outputs().split_first() {
            let build = |name| self.build_acceptance(name, Version::default(), aggregators);
            return Some(Acceptance {
                state: state.iter().copied().map(build).collect::<Option<_>>()?,
                ..build(result)?
            });
        }
        let is_replicated = |pass: &Pass, key| find_matching_copies(aggregators, key, pass.changed_at).is_some();
        let pass = &self.checkpoints[self.find_last_complete_index(is_replicated)?];
        self.build_acceptance(pass.name, pass.changed_at, aggregators)
    }

    /// Returns the index in `checkpoints` of the last decided one for all of whose slices `is_complete` holds.
    fn find_last_complete_index(&self, is_complete: impl Fn(&Pass, SumKey) -> bool) -> Option<usize> {
        // A slice that lags is missing from many checkpoints, so each search starts where the last one failed.
        let mut start = 0;
        self.checkpoints.iter().rposition(|pass| {
            let mut slices = (start..self.geometry.slice_count).chain(0..start).inspect(|&slice| start = slice);
            pass.group_index < self.acceptable_group_count
                && self.unchecked_site.is_none_or(|site| pass.group.last_site < site)
                && slices.all(|slice| is_complete(pass, SumKey { name: pass.name, slice: SliceIndex(slice) }))
        })
    }

    fn build_acceptance(&self, name: SumName, changed_at: Version, aggregators: &Aggregators) -> Option<Acceptance> {
        let mut holder_indexes: BTreeMap<AggregatorIndex, u32> = BTreeMap::new();
        let (mut holders, mut slices) = (Vec::new(), Vec::new());
        for slice in self.geometry.iterate_slices() {
            let copies = find_matching_copies(aggregators, SumKey { name, slice }, changed_at)?;
            let indexes = copies.map(|copy| {
                *holder_indexes.entry(copy.holder).or_insert_with(|| {
                    holders.push(aggregators[copy.holder].holder.clone().expect("a reporter is registered"));
                    holders.len() as u32 - 1
                })
            });
            slices.push(SliceCopies { digest: copies[0].digest, holders: indexes });
        }
        Some(Acceptance { name, holders, slices, state: Vec::new() })
    }

    /// Returns the index in `checkpoints` of the last decided one whose slices are all sealed, or 0. Its acceptance
    /// would make those before it needless.
    pub fn find_last_sealed_index(&self, aggregators: &Aggregators) -> usize {
        self.find_last_complete_index(|_, key| aggregators.iterate_copies(key).next().is_some()).unwrap_or(0)
    }

    /// Returns the name of the final pass, if the chain has one.
    pub fn get_final_name(&self) -> Option<SumName> {
        self.checkpoints.last().map(|pass| pass.name)
    }

    /// Returns the reason to abort, once no aggregator has a slice of the accepted sum.
    pub fn find_lost_input(&mut self, round: &Round, aggregators: &Aggregators, now: u64) -> Option<String> {
        let inputs = self.iterate_inputs(round).filter(|input| {
            let id = input.name.round;
            // A silence restarts the confirmation, because the report that ends it may predate a copy.
            aggregators.iterate_entries().all(|(_, entry)| {
                entry.is_up() && !entry.is_report_overdue(now) && (id == self.round || entry.cold.has_indexed(id))
            })
        });
        let is_lost = |&(key, digest): &_| aggregators.iterate_valid_copies(key, digest).next().is_none();
        let lost_key = inputs.flat_map(iterate_digests).find(is_lost).map(|(key, _)| key);
        self.input_missing_since = lost_key.map(|_| self.input_missing_since.unwrap_or(now));
        // Under overload a silent aggregator stays up, and may have received a copy since its last report.
        let confirmed_at = aggregators.iterate_entries().map(|(_, entry)| entry.reported_at).min()?;
        let is_confirmed = self.input_missing_since.is_some_and(|at| confirmed_at >= at + LOSS_CONFIRMATION_MS);
        let SumKey { name, slice } = lost_key.filter(|_| is_confirmed)?;
        Some(format!("every copy of slice {slice} of {} is lost", self.describe_input(name)))
    }

    /// Returns the reason to abort, once a slice of the accepted sum or of the step's base has long had no holder that is
    /// up. Accepted sites may have left, so the sum cannot be computed again. The next round would need the same base, so
    /// a round without it keeps its work until the deadline. The lack of a second failure domain extends that.
    pub fn find_holder_timeout(
        &mut self,
        round: &Round,
        aggregators: &Aggregators,
        site_timeout_ms: u64,
        clock: &Clock,
    ) -> Option<String> {
        let is_unavailable = |&(key, digest): &_| aggregators.iterate_valid_copies(key, digest).next().is_none();
        let key = self.step_inputs.iter().chain(&round.acceptance).flat_map(iterate_digests).find(is_unavailable);
        let (key, now) = (key.filter(|_| aggregators.can_replicate()), clock.get_now());
        self.holders_down_since = key.map(|_| self.holders_down_since.unwrap_or(now));
        let (SumKey { name, slice }, waited_ms) = (key?.0, now - self.holders_down_since?);
        let is_due = waited_ms >= HOLDER_TIMEOUT_FACTOR * site_timeout_ms
            && (name.round == self.round || clock.get_wall_time() >= self.deadline_at_ms);
        (is_due && !aggregators.is_any_unknown()).then(|| {
            format!("no holder of slice {slice} of {} has been up for {waited_ms} ms", self.describe_input(name))
        })
    }

    fn describe_input(&self, name: SumName) -> String {
        if name.round == self.round { "the accepted partial sum".into() } else { format!("base round {}", name.round) }
    }

    /// Extends the deadline while a slice has no working owner or replica. Returns the deadline to log, if any:
    /// one for each `step_ms` of extension.
    pub fn review_deadline(
        &mut self,
        round: &Round,
        aggregators: &Aggregators,
        step_ms: u64,
        now: u64,
    ) -> Option<UnixMillis> {
        let elapsed_ms = now - std::mem::replace(&mut self.deadline_reviewed_at, now);
        let lacks_owner = aggregators.owners.iter().any(|owner| {
            owner.is_none_or(|owner| !aggregators[owner].can_own() || aggregators[owner].is_report_overdue(now))
        });
        if lacks_owner || !aggregators.can_replicate() {
            self.deadline_at_ms = self.deadline_at_ms.saturating_add(elapsed_ms);
        }
        let unlogged_ms = self.deadline_at_ms.saturating_sub(round.deadline_at_ms);
        (unlogged_ms >= step_ms).then_some(self.deadline_at_ms)
    }
}

/// Returns copies with equal digests in two failure domains. A report from before `changed_at` does not count: the name
/// may have left the chain in between, and the aggregator then deletes the sum.
fn find_matching_copies(aggregators: &Aggregators, key: SumKey, changed_at: Version) -> Option<[SumCopy; 2]> {
    let copies = aggregators.iterate_copies(key).filter(|copy| {
        let holder = &aggregators[copy.holder];
        holder.are_copies_counted() && holder.applied_version >= changed_at
    });
    copies.clone().find_map(|first| {
        let matching = copies.clone().filter(|copy| copy.digest == first.digest);
        find_independent_pair(matching, |copy| &aggregators[copy.holder].spec)
    })
}
