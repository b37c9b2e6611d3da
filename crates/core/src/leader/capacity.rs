//! Whether the aggregators' disks and memory can hold a new round, and how many more.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Leader;
use super::aggregators::{Aggregator, AggregatorIndex, Liveness};
use super::placement::{Shares, SizedPlanner};
use super::round_options::omit_stale_bases;
use super::step::load_step_inputs;
use crate::cluster::{Acceptance, ClusterState, Round};
use crate::error::{Error, ErrorCode, Result};
use crate::failure_domain::has_independent_pair;
use crate::geometry::RoundKind;
use crate::ids::{RoundId, SliceIndex};
use crate::protocol::assignment::HeldSum;
use crate::protocol::control::RoundOptions;
use crate::protocol::report::SUM_FILE_OVERHEAD_BYTES;
use crate::slice_memory::{RoundSize, check_round_size, check_slice_limits, compute_slice_limit, compute_sum_limit};
use crate::sum_name::{SumKey, SumKind, SumName};
use crate::update_kind::ResultDtype;

/// The disk space that one slice takes in one round.
#[derive(Clone)]
pub(super) struct SliceCosts {
    pub slice_count: usize,
    /// The most on its owner: the result, the accepted checkpoint and the passes up to the next checkpoint.
    pub owner_bytes: u64,
    /// The most on its replica: the result, the accepted checkpoint and the next checkpoint.
    pub replica_bytes: u64,
    /// What its replica needs in addition to hold every other checkpoint as well.
    pub lookahead_bytes: u64,
    /// What the average slice keeps on each of the two after the commit.
    result_bytes: u64,
    /// What an owner needs in addition if it has to copy the slice of `step_inputs`.
    pub input_bytes: u64,
    pub round_size: RoundSize,
    pub step_inputs: Option<Arc<Acceptance>>,
    /// In a round that stores only its result: the space of the largest slice, of the two largest, and so on.
    cumulative_bytes: Arc<[u64]>,
    /// In a publish with frozen tensors: the space of each slice on either holder.
    pub uneven_slice_bytes: Option<Arc<[u64]>>,
}

impl SliceCosts {
    pub fn new(state: &ClusterState, round: &Round) -> Self {
        let (shape, step_inputs) = (&round.shape, load_step_inputs(state, round));
        let geometry = state.build_geometry(round);
        let slice_count = u64::from(geometry.slice_count);
        let ranges = geometry.iterate_slices().map(|slice| geometry.get_output_range(geometry.get_slice_lanes(slice)));
        let mut sizes = Vec::from_iter(ranges.map(|range| range.end - range.start + SUM_FILE_OVERHEAD_BYTES));
        let uneven_slice_bytes =
            (geometry.has_frozen_slices() && shape.step_output_count == 0).then(|| sizes[..].into());
        sizes.sort_unstable_by_key(|&bytes| std::cmp::Reverse(bytes));
        let largest_bytes = sizes[0];
        let partial_bytes = 4 * geometry.lane_count.div_ceil(slice_count) + SUM_FILE_OVERHEAD_BYTES;
        let spans = shape.groups.split_inclusive(|group| group.is_checkpoint).map(|span| span.len() as u64);
        let longest_span = spans.clone().max().unwrap_or(1);
        let checkpoint_count = spans.count().max(1) as u64;
        let (owner_count, replica_count) = match (checkpoint_count, shape.step_output_count) {
            (1, 0) => (longest_span - 1, 0),
            (1, _) => (longest_span, 1),
            _ => (longest_span + 1, 2),
        };
        let state_bytes = u64::from(shape.step_output_count.saturating_sub(1)) * partial_bytes;
        // The base's result may be unrounded where this round's is not.
        let base_bytes = if round.get_result_rounding().is_some() { partial_bytes } else { largest_bytes };
        let count_input_bytes = |name: SumName| if name.kind == SumKind::Final { base_bytes } else { partial_bytes };
        let cumulative_bytes = sizes.iter().filter(|_| owner_count == 0).scan(0, |total_bytes, bytes| {
            *total_bytes += bytes;
            Some(*total_bytes)
        });
        Self {
            slice_count: state.shards.len(),
            input_bytes: step_inputs.iter().flat_map(Acceptance::iterate_names).map(count_input_bytes).sum(),
            round_size: RoundSize {
                site_count: round.invited.len(),
                segment_count: geometry.count_runs(),
                step_range_count: round.step.as_ref().map_or(0, |step| step.count_lane_ranges()),
            },
            step_inputs: step_inputs.map(Arc::new),
            cumulative_bytes: cumulative_bytes.collect(),
            uneven_slice_bytes,
            owner_bytes: largest_bytes + state_bytes + owner_count * partial_bytes,
            replica_bytes: largest_bytes + state_bytes + replica_count * partial_bytes,
            lookahead_bytes: (checkpoint_count - 1).saturating_sub(replica_count) * partial_bytes,
            result_bytes: state_bytes
                + geometry.get_output_range(0..geometry.lane_count).end / slice_count
                + SUM_FILE_OVERHEAD_BYTES,
        }
    }

    pub fn get_step_base(&self) -> Option<RoundId> {
        self.step_inputs.as_ref().map(|inputs| inputs.name.round)
    }

    /// Returns the most space that all slices and their replicas take together.
    pub fn count_peak_bytes(&self) -> u64 {
        let even_bytes = self.slice_count as u64 * (self.owner_bytes + self.replica_bytes);
        self.uneven_slice_bytes.as_ref().map_or(even_bytes, |sizes| 2 * sizes.iter().sum::<u64>())
    }

    /// Returns the most space that one aggregator can need, which is that of owning every slice.
    pub fn count_max_bytes(&self) -> u64 {
        let even_bytes = self.slice_count as u64 * (self.owner_bytes + self.input_bytes);
        self.uneven_slice_bytes.as_ref().map_or(even_bytes, |sizes| sizes.iter().sum())
    }

    /// Every slice is charged like the largest, but frozen slices can be far larger than the others. Returns the charge
    /// of as many slices as fit in `available_bytes`, whichever they are.
    pub fn compute_charge_limit(&self, available_bytes: u64) -> u64 {
        let slice_count = self.cumulative_bytes.partition_point(|&bytes| bytes <= available_bytes);
        available_bytes.max(slice_count as u64 * self.owner_bytes)
    }

    /// Returns a predicate for the slices that need no `input_bytes` on `aggregator`, or `None` without a step.
    pub fn build_input_check(&self, aggregator: &Aggregator) -> Option<impl Fn(&SliceIndex) -> bool> {
        let inputs = self.step_inputs.as_ref()?;
        // `get_available_bytes` excludes the ordered copies.
        let ordered_keys = BTreeSet::from_iter(aggregator.copies.iter().map(|order| order.sum.key));
        Some(move |slice: &SliceIndex| {
            inputs.iterate_sums().all(|sum| {
                let key = SumKey { name: sum.name, slice: *slice };
                let indexes = sum.slices.get(slice.0 as usize).into_iter().flat_map(|copies| copies.holders);
                let mut recorded = indexes.map(|index| &sum.holders[index as usize]);
                let disk = aggregator.holder.as_ref().map(|holder| (&holder.node, holder.disk));
                aggregator.sums.contains(&key)
                    || ordered_keys.contains(&key)
                    // A cold base is reported only once its round is live.
                    || !aggregator.cold.has_indexed(key.name.round)
                        && recorded.any(|holder| Some((&holder.node, holder.disk)) == disk)
            })
        })
    }

    /// Returns the slices of `aggregator` that need no `input_bytes`, or `None` if no slice would need them there.
    pub fn list_held_inputs(&self, aggregator: &Aggregator) -> Option<BTreeSet<SliceIndex>> {
        let (slice_count, is_held) = (self.step_inputs.as_ref()?.slices.len(), self.build_input_check(aggregator)?);
        let has_all = (0..slice_count as u32).all(|index| is_held(&SliceIndex(index)));
        (!has_all).then(|| aggregator.slices.iter().copied().filter(is_held).collect())
    }
}

impl Aggregator {
    /// Returns how many slices it may own and replicate together. It is unlimited until a report has a memory limit.
    pub(super) fn get_slice_limit(&self, size: RoundSize) -> usize {
        self.get_memory_limit().map_or(usize::MAX, |bytes| compute_slice_limit(bytes, size))
    }

    pub(super) fn get_sum_limit(&self) -> usize {
        self.get_memory_limit().map_or(usize::MAX, compute_sum_limit)
    }

    fn get_memory_limit(&self) -> Option<u64> {
        self.resources.as_ref().map(|resources| resources.memory_limit_bytes).filter(|&bytes| bytes > 0)
    }

    /// Returns the disk space for a round, after the repairs that it is ordered to receive. It is unlimited until a
    /// report says otherwise.
    pub(super) fn get_available_bytes(&self) -> u64 {
        let repair_bytes = self.iterate_ordered_repairs().map(|sum| sum.byte_count + SUM_FILE_OVERHEAD_BYTES).sum();
        self.resources
            .as_ref()
            .map_or(u64::MAX, |resources| resources.disk_available_bytes.saturating_sub(repair_bytes))
    }

    /// Returns its share of `get_available_bytes`, if other aggregators use the same file system.
    pub(super) fn get_granted_bytes(&self) -> u64 {
        self.get_available_bytes().saturating_sub(self.count_withheld_bytes())
    }

    /// Includes the ordered third copies.
    pub(super) fn iterate_ordered_repairs(&self) -> impl Iterator<Item = HeldSum> {
        let live_round = self.progress.as_ref().map(|progress| progress.round);
        let sums = self.copies.iter().map(|order| order.sum);
        sums.filter(move |sum| sum.key.name.kind != SumKind::Partial && Some(sum.key.name.round) != live_round)
    }
}

impl Leader {
    /// Returns whether every aggregator that is not down has reported since the last commit or deletion.
    pub(super) fn has_current_reports(&self, state: &ClusterState) -> bool {
        self.aggregators.iterate_entries().all(|(_, aggregator)| match aggregator.liveness {
            Liveness::Up => aggregator.applied_version >= state.kept_changed_at,
            Liveness::Unknown => false,
            Liveness::Down => true,
        })
    }

    /// Returns whether some placement fits on the aggregators that are included, if they have this much free space.
    pub(super) fn can_hold_round(
        &self,
        costs: &SliceCosts,
        is_included: impl Fn(&Aggregator) -> bool,
        get_free_bytes: impl Fn(AggregatorIndex) -> u64,
    ) -> bool {
        let mut shares = Shares::new(&self.aggregators, costs.clone(), is_included);
        // The shares of one file system need not be whole slices, as long as they suffice in all.
        let count_borrowed_bytes =
            |index| self.aggregators[index].count_withheld_bytes().min(costs.owner_bytes + costs.input_bytes);
        let total_bytes = shares.entries.iter().map(|share| get_free_bytes(share.index)).fold(0, u64::saturating_add);
        let may_borrow = total_bytes >= costs.count_peak_bytes();
        shares.set_free_bytes(|it| {
            get_free_bytes(it).saturating_add(if may_borrow { count_borrowed_bytes(it) } else { 0 })
        });
        shares.can_hold_slices(costs.slice_count)
            || SizedPlanner::new(&self.aggregators, &shares).is_some_and(|planner| planner.can_hold_slices())
    }

    /// Fails unless some placement of the slices and their replicas fits in memory and on the disks.
    pub(super) fn check_capacity(&self, state: &ClusterState, round: &Round) -> Result<()> {
        state.check_failure_domains(None)?;
        let (costs, slice_count) = (SliceCosts::new(state, round), state.shards.len());
        // Without two working failure domains, the round opens and waits for aggregators to return.
        let can_replicate = self.aggregators.can_replicate();
        let is_included = |entry: &Aggregator| if can_replicate { entry.can_store() } else { !entry.is_draining };
        let iterate_included = || self.aggregators.iterate_entries().filter(|(_, entry)| is_included(entry));
        for (_, entry) in self.aggregators.iterate_entries().filter(|(_, entry)| entry.is_up()) {
            check_round_size(&entry.spec.name, entry.get_memory_limit().unwrap_or(u64::MAX), costs.round_size)?;
        }
        check_slice_limits(
            slice_count,
            iterate_included().map(|(_, entry)| (&entry.spec, entry.get_slice_limit(costs.round_size))),
        )?;
        if self.can_hold_round(&costs, is_included, |index| self.aggregators[index].get_granted_bytes()) {
            return Ok(());
        }
        let [owner_bytes, replica_bytes] =
            [costs.owner_bytes + costs.input_bytes, costs.replica_bytes].map(|bytes| bytes * slice_count as u64);
        let sizes = iterate_included().map(|(_, entry)| entry.get_granted_bytes());
        let slot_count = sizes.map(|bytes| bytes / costs.replica_bytes).fold(0, u64::saturating_add);
        let (shortage, domains) = match slot_count >= slice_count as u64 {
            true => ("one copy only", "a new failure domain"),
            false => ("neither copy", "two failure domains"),
        };
        let retained = super::archives::describe_retained_rounds(state);
        let message = format!(
            "a round needs {owner_bytes} bytes of disk for its slices and {replica_bytes} for their copies in other \
             failure domains, and the working aggregators have space for {shortage}; {retained}delete rounds with \
             `round delete`, lower keep_rounds, or add aggregators in {domains} with `node add`"
        );
        Err(Error::new(ErrorCode::DiskFull, message))
    }

    /// Lists the cold base of a step that fits only if its owners hold it, and returns whether their reports are missing.
    /// Until then the holders of its manifest are assumed to have it, but its copies may have moved.
    pub(super) fn are_base_holders_awaited(&mut self, state: &ClusterState, round: &Round) -> Result<bool> {
        let Some(base) = round.get_step_base().filter(|&base| state.is_cold(base)) else { return Ok(false) };
        let mut costs = SliceCosts::new(state, round);
        costs.owner_bytes += std::mem::take(&mut costs.input_bytes);
        let fits_anywhere =
            self.can_hold_round(&costs, Aggregator::can_store, |it| self.aggregators[it].get_granted_bytes());
        Ok(!fits_anywhere && self.aggregators.can_replicate() && self.prepare_download(state, base, true)?.is_none())
    }

    /// Refuses a drain that would leave the live round without disk space. No command undoes a drain.
    pub(super) fn check_drain(&self, state: &ClusterState, node: &str) -> Result<()> {
        let Some(round) = state.get_live_round() else { return Ok(()) };
        let (costs, get_free_bytes) =
            (SliceCosts::new(state, round), |index| self.aggregators[index].get_available_bytes());
        let is_remaining = |entry: &Aggregator| entry.can_store() && entry.spec.name != node;
        let remaining = self.aggregators.iterate_entries().filter(|(_, entry)| is_remaining(entry));
        // A round that lacks a failure domain waits for it without a limit.
        if !has_independent_pair(remaining.map(|(_, entry)| &entry.spec))
            || self.can_hold_round(&costs, is_remaining, get_free_bytes)
            || !self.can_hold_round(&costs, Aggregator::can_store, get_free_bytes)
        {
            return Ok(());
        }
        let message = format!(
            "the live round {} does not fit in the disk space and memory of the aggregators without {node}; first add \
             one with `node add`, or wait for the round's end",
            round.shape.round
        );
        Err(Error::new(ErrorCode::DiskFull, message))
    }

    /// Returns how many more rounds like `round` fit on the disks with two copies if none is deleted, a live one included.
    pub(super) fn count_storable_rounds(&self, state: &ClusterState, round: &Round) -> u64 {
        let (domains, costs) = (self.list_domain_spaces(state), SliceCosts::new(state, round));
        let [owner_bytes, replica_bytes, result_bytes] = [costs.owner_bytes, costs.replica_bytes, costs.result_bytes]
            .map(|bytes| u128::from(bytes) * state.shards.len() as u128);
        let count_rounds = |bytes: u128, peak_bytes, kept_bytes| {
            // A merge before feature version 5 could leave no slices until the next opening.
            bytes.checked_sub(peak_bytes).map_or(0, |spare_bytes: u128| 1 + spare_bytes / u128::max(kept_bytes, 1))
        };
        let total_bytes: u128 = domains.iter().map(|domain| domain.count_free_bytes()).sum();
        // One copy of every slice is outside each domain.
        let other_sizes = domains.iter().map(|it| total_bytes - it.count_free_bytes() + u128::from(it.movable_bytes));
        let other_bytes = other_sizes.min().unwrap_or(0);
        let count: u128 = count_rounds(total_bytes, owner_bytes + replica_bytes, 2 * result_bytes);
        count.min(count_rounds(other_bytes, replica_bytes, result_bytes)).min(u32::MAX.into()) as u64
    }
}

impl ClusterState {
    /// Fails while the live round, whose opening checked only the running aggregators, does not fit in the memory of `node`.
    pub(super) fn check_registration(&self, node: &str, memory_limit_bytes: Option<u64>) -> Result<()> {
        let Some((round, memory_limit_bytes)) = self.get_live_round().zip(memory_limit_bytes) else { return Ok(()) };
        check_round_size(node, memory_limit_bytes, SliceCosts::new(self, round).round_size).map_err(|error| {
            let message = format!("{node} stays down until round {} ends: {}", round.shape.round, error.message);
            Error::new(error.code, message)
        })
    }

    /// Returns the schedule's next round, or else a round of all sites like the last averaging round.
    pub(super) fn predict_round(&self) -> Round {
        let round = match &self.schedule {
            Some(schedule) => self.build_scheduled_round(&omit_stale_bases(schedule)),
            None => self.build_usual_round(),
        };
        round.unwrap_or_else(|_| self.build_publish_round())
    }

    fn build_usual_round(&self) -> Result<Round> {
        let plain = RoundOptions { cutoff_ms: 1, deadline_ms: 1, min_sites: 1, ..RoundOptions::default() };
        let is_averaging = |round: &&Arc<Round>| round.shape.kind == RoundKind::Average && !round.invited.is_empty();
        let Some(last) = self.rounds.values().rfind(is_averaging) else { return self.build_round(&plain) };
        let options = RoundOptions {
            base: last.base.and(self.get_latest_kept_round()).filter(|&base| self.has_current_model(base)),
            optimizer: last.get_optimizer().cloned(),
            update_dtype: last.update_rules.dtype,
            result_dtype: if last.get_result_rounding().is_some() { ResultDtype::BF16 } else { ResultDtype::F32 },
            ..plain.clone()
        };
        // The model may have changed since.
        let mut round = self.build_round(&options).or_else(|_| self.build_round(&plain))?;
        if round.invited == last.invited {
            round.shape.groups.clone_from(&last.shape.groups);
        }
        Ok(round)
    }
}
