//! What the leader knows about each aggregator, and which sums they hold.

mod deletions;
mod file_systems;
mod liveness;
mod reports;
mod speed;
mod verification;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::ops::{Index, IndexMut, RangeInclusive};
use std::sync::Arc;

pub(super) use self::liveness::{OVERLOAD_TIMEOUT_MS, PARTITION_TIMEOUT_MS};
pub(super) use self::speed::{Comparison, MIN_MEASUREMENT_MS, NOISE_FRACTION, SpeedMeter};
use super::Topic;
use super::placement::ReplicaPlan;
use crate::cluster::ClusterState;
use crate::digest::Digest;
use crate::download::object::Secret;
use crate::error::{Error, ErrorCode, Result};
use crate::ids::{Holder, NodeName, RoundId, SiteId, SliceIndex, Version};
use crate::protocol::assignment::CopyOrder;
use crate::protocol::report::{ColdInventory, Resources, RoundProgress};
use crate::protocol::view::Endpoint;
use crate::settings::{NodeRole, NodeSpec};
use crate::sum_name::{SumKey, SumName};

/// Stays valid for the leader's lifetime, also after the node is removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct AggregatorIndex(pub usize);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Liveness {
    /// Not timed out, but its sums are unknown: the leader is new, it restarted, or a report was lost.
    #[default]
    Unknown,
    Up,
    Down,
}

#[derive(Default)]
pub(super) struct Aggregator {
    pub spec: NodeSpec,
    /// The name and the public address in `spec`. The sites' views share it, so that building one copies no string.
    pub endpoint: Arc<Endpoint>,
    pub endpoint_hash: u64,
    pub holder: Option<Holder>,
    pub is_draining: bool,
    pub is_removed: bool,
    pub slices: Vec<SliceIndex>,

    pub liveness: Liveness,
    /// Since when this incarnation has reported without a timeout.
    pub responsive_since: u64,
    pub reported_at: u64,
    /// When it last sent a late report.
    late_at: Option<u64>,
    /// When it last reported that it lacks CPU time.
    starved_at: Option<u64>,
    sequence: Option<u64>,
    has_complete_inventory: bool,
    pub sums: BTreeSet<SumKey>,
    pub cold: ColdInventory,
    /// The last verification that this leader has asked of it, or 0.
    pub verification_id: u64,
    /// Until when the other aggregators' verification is recent enough for its removal.
    removal_expires_at: u64,
    pub applied_version: Version,
    pub resources: Option<Resources>,
    /// As in `Response::Reported`.
    pub withheld_fraction: f32,
    pub object_secret: Option<Secret>,
    copied_bytes: u64,
    /// When it last reported further `copied_bytes`, an ordered copy or a sum of the live round.
    pub copied_at: u64,
    /// Since when it has had no connection to this leader, after it had one.
    pub disconnected_at: Option<u64>,
    /// Its rate over the median aggregator's when slices last moved: exactly 1.0 unless it differed by more than noise.
    pub speed: f64,
    /// `speed` after the last round.
    opening_speed: f64,

    // These concern the live round.
    pub progress: Option<RoundProgress>,
    /// When it last reported further payloads of sites.
    pub delivered_at: u64,
    /// The sites that should be connected to it.
    pub site_range: Option<RangeInclusive<SiteId>>,
    pub first_needed_site: SiteId,
    pub is_unreachable_for_most_sites: bool,
    /// Since when it may own no slice, because sites or other aggregators could not reach it.
    pub excluded_at: Option<u64>,
    pub exclusion_count: u32,
    pub speed_meter: SpeedMeter,
    /// How often it has reported again after it lost its slices.
    return_count: u32,
    /// How often it has restarted during the live round.
    restart_count: u32,
    pub restarted_at: u64,
    /// How many slices were taken from it.
    pub moved_slice_count: usize,
    /// For how many slices it is the planned replica.
    pub replica_count: usize,

    pub copies: Vec<CopyOrder>,
    pub deletions: deletions::Deletions,
    /// In ascending order.
    pub replaced_sums: Vec<SumKey>,
    pub serial: u64,
    is_assignment_changed: bool,
    pending_assignment: Option<liveness::PendingAssignment>,
}

impl Aggregator {
    fn new(spec: NodeSpec, serial: u64, now: u64) -> Self {
        Self {
            spec,
            responsive_since: now,
            reported_at: now,
            speed: 1.0,
            opening_speed: 1.0,
            serial,
            ..Self::default()
        }
    }

    pub fn is_up(&self) -> bool {
        self.liveness == Liveness::Up
    }

    pub fn is_disk_failing(&self) -> bool {
        self.resources.as_ref().is_some_and(|resources| resources.is_disk_failing)
    }

    pub fn may_have_unreported_sum(&self) -> bool {
        !self.are_copies_readable() || self.resources.as_ref().is_some_and(|resources| resources.has_unreadable_sum)
    }

    /// Returns whether its reports name every readable or unreadable sum that it has of the kept `round`.
    pub fn has_reported_round(&self, round: RoundId) -> bool {
        !self.may_have_unreported_sum() && self.cold.has_indexed(round)
    }

    pub fn may_have_sum(&self, key: SumKey) -> bool {
        self.may_have_unreported_sum() || self.sums.contains(&key) || self.has_quarantined(key)
    }

    pub fn has_quarantined(&self, key: SumKey) -> bool {
        self.cold.quarantined_keys.binary_search(&key).is_ok()
    }

    /// Returns whether its disk fails for another reason than a lack of space.
    pub fn has_disk_failed(&self) -> bool {
        self.resources.as_ref().is_some_and(|resources| resources.is_disk_failing && !resources.is_disk_full)
    }

    pub fn are_copies_readable(&self) -> bool {
        self.is_up() && !self.has_disk_failed()
    }

    /// Returns whether its copies count toward the two that a sum needs.
    pub fn are_copies_counted(&self) -> bool {
        self.are_copies_readable() && !self.is_draining
    }

    /// Returns whether it may receive further sums.
    pub fn can_store(&self) -> bool {
        self.is_up() && !self.is_draining && !self.is_disk_failing()
    }

    pub fn is_excluded(&self) -> bool {
        self.excluded_at.is_some()
    }

    pub fn can_own(&self) -> bool {
        self.can_store() && !self.is_excluded()
    }

    pub fn is_target_of(&self, site: SiteId) -> bool {
        self.site_range.as_ref().is_some_and(|range| range.contains(&site))
    }

    /// Returns the progress of an aggregator that is folding now.
    pub fn get_active_progress(&self) -> Option<&RoundProgress> {
        self.progress.as_ref().filter(|_| self.can_own() && !self.slices.is_empty())
    }

    /// Returns the recent payload bytes per second from sites.
    pub fn get_site_ingress_rate(&self) -> f64 {
        let wait_report = self.progress.as_ref().map(|progress| &progress.wait_report);
        wait_report
            .filter(|wait_report| self.is_up() && wait_report.is_receiving)
            .map_or(0.0, |wait_report| wait_report.total_rate as f64)
    }

    /// An order that the aggregator has carried out needs no new assignment to end it.
    pub fn set_copies(&mut self, copies: Vec<CopyOrder>) {
        let pending = self.copies.iter().filter(|order| copies.is_empty() || !self.sums.contains(&order.sum.key));
        self.is_assignment_changed |= self.copies != copies && pending.ne(&copies);
        self.copies = copies;
    }

    pub fn set_replaced_sums(&mut self, keys: Vec<SumKey>) {
        self.is_assignment_changed |= self.replaced_sums != keys;
        self.replaced_sums = keys;
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct SumCopy {
    pub holder: AggregatorIndex,
    pub digest: Digest,
    pub byte_count: u64,
}

/// Returns the same value on every coordinator.
pub(super) fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

/// Returns the range that holds every slice of `name`.
pub(super) fn get_key_range(name: SumName) -> RangeInclusive<SumKey> {
    SumKey { name, slice: SliceIndex(0) }..=SumKey { name, slice: SliceIndex(u32::MAX) }
}

#[derive(Default)]
pub(super) struct Aggregators {
    entries: Vec<Aggregator>,
    indexes: BTreeMap<NodeName, AggregatorIndex>,
    /// The owner of each slice. `None` when it is removed.
    pub owners: Vec<Option<AggregatorIndex>>,
    pub replica_plan: ReplicaPlan,
    rate_history: speed::RateHistory,
    inventory: BTreeMap<SumKey, Vec<SumCopy>>,
    /// The sums whose usable copies have changed since the copies were last planned.
    pub changed_keys: BTreeSet<SumKey>,
    /// The usable copies, or the versions at which they were reported, have changed since the last tick.
    pub is_inventory_changed: bool,
    /// The decisions about aggregators since the last tick, with their causes.
    pub log_messages: Vec<String>,
    /// When the free space of shared file systems was last divided.
    divided_at: u64,
    seed: u64,
}

impl Index<AggregatorIndex> for Aggregators {
    type Output = Aggregator;

    fn index(&self, index: AggregatorIndex) -> &Aggregator {
        &self.entries[index.0]
    }
}

impl IndexMut<AggregatorIndex> for Aggregators {
    fn index_mut(&mut self, index: AggregatorIndex) -> &mut Aggregator {
        &mut self.entries[index.0]
    }
}

impl Aggregators {
    pub fn new(seed: u64) -> Self {
        Self { is_inventory_changed: true, seed, ..Self::default() }
    }

    /// Returns the aggregators that are not removed.
    pub fn iterate_entries(&self) -> impl Iterator<Item = (AggregatorIndex, &Aggregator)> + Clone {
        let entries = self.entries.iter().enumerate();
        entries.filter(|(_, entry)| !entry.is_removed).map(|(index, entry)| (AggregatorIndex(index), entry))
    }

    pub fn iterate_entries_mut(&mut self) -> impl Iterator<Item = (AggregatorIndex, &mut Aggregator)> {
        let entries = self.entries.iter_mut().enumerate();
        entries.filter(|(_, entry)| !entry.is_removed).map(|(index, entry)| (AggregatorIndex(index), entry))
    }

    pub fn find_index(&self, name: &str) -> Option<AggregatorIndex> {
        self.indexes.get(name).copied()
    }

    pub fn count_matching(&self, predicate: impl Fn(&Aggregator) -> bool) -> usize {
        self.iterate_entries().filter(|(_, aggregator)| predicate(aggregator)).count()
    }

    pub fn is_any_receiving(&self) -> bool {
        self.count_matching(|entry| {
            entry.is_up() && entry.progress.as_ref().is_some_and(|p| p.wait_report.is_receiving)
        }) > 0
    }

    pub fn is_any_unknown(&self) -> bool {
        self.iterate_entries().any(|(_, aggregator)| aggregator.liveness == Liveness::Unknown)
    }

    /// Returns the copies of a sum on aggregators that are up.
    pub fn iterate_copies(&self, key: SumKey) -> impl Iterator<Item = SumCopy> + Clone {
        self.inventory.get(&key).into_iter().flatten().copied().filter(|copy| self[copy.holder].is_up())
    }

    /// Returns the aggregator that `holder` names, if that is its current incarnation.
    pub fn find_current(&self, holder: &Holder) -> Result<AggregatorIndex> {
        let Holder { node, incarnation, .. } = holder;
        let index = self.find_index(node);
        match index.zip(index.and_then(|index| self[index].holder.as_ref())) {
            Some((index, current)) if current == holder => Ok(index),
            Some((_, current)) if current.incarnation >= *incarnation => {
                let message = format!("incarnation {} of {node} replaced {incarnation}", current.incarnation);
                Err(Error::new(ErrorCode::Conflict, message))
            }
            _ => {
                let message = format!("this coordinator has not applied incarnation {incarnation} of {node}");
                Err(Error::new(ErrorCode::Unavailable, message))
            }
        }
    }

    pub fn sync_nodes(&mut self, state: &ClusterState, now: u64) {
        let mut draining_indexes = Vec::new();
        for node in state.nodes.values().filter(|node| node.spec.role == NodeRole::Aggregator) {
            let index = self.find_index(&node.spec.name).unwrap_or_else(|| {
                self.entries.push(Aggregator::new(node.spec.clone(), self.seed | 1, now));
                self.indexes.insert(node.spec.name.clone(), AggregatorIndex(self.entries.len() - 1));
                AggregatorIndex(self.entries.len() - 1)
            });
            let spec = state.apply_gateway(&node.spec);
            self[index].endpoint_hash = compute_hash((&spec.name, &spec.public_address));
            self[index].endpoint = Arc::new(Endpoint { node: spec.name.clone(), address: spec.public_address.clone() });
            self[index].spec = spec;
            if self[index].is_draining != node.is_draining {
                self[index].is_draining = node.is_draining;
                self.mark_sums_changed(index);
                draining_indexes.extend(node.is_draining.then_some(index));
            }
            let holder = node.get_holder();
            if self[index].holder != holder {
                if state.get_live_round().is_some() {
                    self.count_restart(index, holder.as_ref(), now);
                }
                self.clear_reports(index);
                (self[index].holder, self[index].responsive_since) = (holder, now);
            }
        }
        let removed: Vec<_> =
            self.iterate_entries().filter(|(_, entry)| !state.nodes.contains_key(&entry.spec.name)).collect();
        for index in removed.into_iter().map(|(index, _)| index).collect::<Vec<_>>() {
            self.clear_reports(index);
            self.indexes.remove(&self.entries[index.0].spec.name);
            (self[index].is_removed, self[index].liveness) = (true, Liveness::Down);
        }
        draining_indexes.into_iter().for_each(|index| self.request_verification(Some(index)));
        self.sync_owners(state);
    }

    fn sync_owners(&mut self, state: &ClusterState) {
        let owners: Vec<_> = state.shards.iter().map(|shard| self.find_index(&shard.owner)).collect();
        if owners == self.owners {
            return;
        }
        let mut slices = vec![Vec::new(); self.entries.len()];
        for (slice, owner) in owners.iter().enumerate() {
            if let Some(owner) = owner {
                slices[owner.0].push(SliceIndex(slice as u32));
            }
        }
        for (entry, slices) in self.entries.iter_mut().zip(slices) {
            entry.is_assignment_changed |= entry.slices != slices;
            entry.moved_slice_count += entry.slices.iter().filter(|slice| slices.binary_search(slice).is_err()).count();
            entry.slices = slices;
        }
        (self.owners, self.is_inventory_changed) = (owners, true);
        self.replica_plan.is_outdated = true;
    }

    fn mark_sums_changed(&mut self, index: AggregatorIndex) {
        self.changed_keys.extend(&self.entries[index.0].sums);
        self.is_inventory_changed = true;
    }

    pub fn mark_all_assignments_changed(&mut self) {
        self.entries.iter_mut().for_each(|entry| entry.is_assignment_changed = true);
    }

    /// Gives each changed assignment a new serial, and returns the topics of its polls. Serials are odd, so none
    /// equals that of the default cursor.
    pub fn publish_assignments(&mut self) -> Vec<Topic> {
        let changed = self.entries.iter_mut().filter(|entry| entry.is_assignment_changed);
        changed
            .map(|entry| {
                (entry.serial, entry.is_assignment_changed) = (entry.serial.wrapping_add(2), false);
                Topic::Aggregator(entry.spec.name.clone())
            })
            .collect()
    }

    pub fn clear_round(&mut self) {
        self.update_speeds();
        self.replica_plan = ReplicaPlan::default();
        for entry in &mut self.entries {
            (entry.progress, entry.site_range) = (None, None);
            (entry.first_needed_site, entry.excluded_at, entry.exclusion_count) = (SiteId::default(), None, 0);
            (entry.moved_slice_count, entry.replica_count, entry.return_count) = (0, 0, 0);
            (entry.is_unreachable_for_most_sites, entry.restart_count) = (false, 0);
        }
    }
}
