//! The unaccepted passes of the round, each cut into segments.

use std::collections::{HashMap, HashSet};
use std::ops::{Bound, Range};
use std::sync::Arc;

use super::Limits;
use crate::chain::{Group, Member, Members, Offer, Pass, RoundShape, build_chain};
use crate::ids::SiteId;
use crate::protocol::assignment::RoundAssignment;
use crate::rebase::SUMMARY_LANE_BYTES;
use crate::statistics::Statistic;
use crate::sum_name::SumName;
use crate::update_kind::{UpdateDtype, UpdateKind};

/// About this many sites form a segment. A dropout makes the others resend, and a summary takes 1.25 inputs' space.
pub(super) const SEGMENT_SITE_COUNT: usize = 16;
/// For deltas, whose summaries cost more than those of weights, and as much if the updates are narrow.
/// journal/summary-space.md and journal/narrow-costs.md have each size's period.
const LONG_SEGMENT_SITE_COUNT: usize = 32;
/// A round has at least this many long segments, because the earliest ones mask most of their lanes.
const MIN_LONG_SEGMENT_COUNT: usize = 16;
/// The memory holds at least this many rows of a long segment.
const MIN_LONG_ROW_COUNT: usize = 32;

/// A site whose norm and largest magnitude are within this many medians counts with its own weight.
const TYPICAL_STATISTIC_RATIO: f64 = 2.0;

/// In a smaller round, a dropout would make too many of the sites resend.
const MIN_MERGED_SITE_COUNT: usize = 128;
/// The memory and the connections suffice for this many merged passes at once.
const MERGED_PASSES_PER_LIMIT: usize = 8;

/// Names one list of sites for as long as it stays a segment. IDs sort in fold order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(test, derive(Default))]
pub(super) struct SegmentId {
    pub first_site: SiteId,
    serial: u64,
}

/// Consecutive sites of one group, whose blocks are added or summarized together.
#[derive(Clone, Debug)]
pub(super) struct Segment {
    pub id: SegmentId,
    /// That of its pass.
    pub group_index: u32,
    pub sites: Arc<[(SiteId, Offer)]>,
    /// Among the pending sites, until the chain is rebuilt.
    pub first_site_index: usize,
    pub weight: u64,
    /// No site dominates a sum of this weight.
    pub anonymous_weight: u64,
    /// No site dominates the sums from which its masks would be computed.
    pub is_maskable: bool,
    /// The weight of all earlier sites.
    pub preceding_weight: u64,
    /// The same once the earlier sites that can still offer have done so, with the mean weight.
    pub expected_weight: u64,
    /// No other site of its group can offer.
    pub is_decided: bool,
}

impl Segment {
    pub fn get_site_indexes(&self) -> Range<usize> {
        self.first_site_index..self.first_site_index + self.sites.len()
    }

    pub fn find_position(&self, site: SiteId) -> Option<usize> {
        self.sites.binary_search_by_key(&site, |(site, _)| *site).ok()
    }
}

#[derive(Default)]
pub(super) struct Chain {
    /// The last accepted pass's sum.
    pub accepted_checkpoint: Option<SumName>,
    pub passes: Vec<Pass>,
    pub segments: Vec<Segment>,
    /// Only the passes of groups below this index may compute their sums.
    pub runnable_group_count: u32,
    /// The first group in which a site can still offer.
    pub first_undecided_group: Option<u32>,
    /// The sites that can still offer.
    pub undecided_count: usize,
    /// The largest site counts in this round so far.
    pub max_pass_size: usize,
    pub max_segment_size: usize,
    /// How many sites' unrounded shares fit in the disk space.
    pub disk_share_count: u64,
    /// It is chosen at the first offer, which shows the round's `UpdateKind` and `UpdateDtype`.
    target_segment_size: Option<usize>,
    group_indexes: HashMap<SumName, u32>,
    /// While there are suspects: the names and segments of the chain that contains them.
    suspended_names: HashSet<SumName>,
    suspended_segments: Vec<Segment>,
    next_serial: u64,
    is_merged: bool,
}

/// Segments of deltas are long if `disk_share_count` is below what the round needs with short ones.
fn choose_segment_size(offer: &Offer, site_count: usize, disk_share_count: u64, limits: &Limits) -> usize {
    let needed_shares_per_site = match (offer.update_dtype, offer.updates) {
        // The summaries of short segments. A larger disk would spool inputs in the space that long segments free.
        (UpdateDtype::F32, Some(UpdateKind::Deltas)) => SUMMARY_LANE_BYTES as f64 / (4 * SEGMENT_SITE_COUNT) as f64,
        (UpdateDtype::F32, _) => 0.0,
        // All inputs, which then need few summaries.
        (update_dtype, _) => update_dtype.get_encoded_fraction(),
    };
    let is_long = site_count as f64 * needed_shares_per_site > disk_share_count as f64
        && site_count >= MIN_LONG_SEGMENT_COUNT * LONG_SEGMENT_SITE_COUNT
        && limits.memory_block_count >= MIN_LONG_ROW_COUNT * LONG_SEGMENT_SITE_COUNT;
    if is_long { LONG_SEGMENT_SITE_COUNT } else { SEGMENT_SITE_COUNT }
}

impl Chain {
    /// Returns about how many sites a segment has.
    pub fn get_segment_size(&self) -> usize {
        self.target_segment_size.unwrap_or(SEGMENT_SITE_COUNT)
    }

    /// The passes and segments are those that would remain if the `suspects` were dropped.
    pub fn rebuild(&mut self, members: &Members, suspects: &[SiteId], assignment: &RoundAssignment, limits: &Limits) {
        let mut previous = std::mem::take(&mut self.segments);
        previous.append(&mut self.suspended_segments);
        previous.sort_by_key(|segment| segment.id);
        self.build_passes(members, assignment, limits, &previous);
        self.suspended_names.clear();
        if !suspects.is_empty() {
            self.suspended_names.extend(self.group_indexes.keys());
            self.suspended_segments = std::mem::take(&mut self.segments);
            previous.extend(self.suspended_segments.iter().cloned());
            previous.sort_by_key(|segment| segment.id);
            let mut members = members.clone();
            suspects.iter().for_each(|site| members.get_mut(site).expect("a suspect has offered").is_dropped = true);
            self.build_passes(&members, assignment, limits, &previous);
        }
    }

    /// `previous` is in ID order.
    fn build_passes(&mut self, members: &Members, assignment: &RoundAssignment, limits: &Limits, previous: &[Segment]) {
        let (shape, accepted_group_count) = (&assignment.shape, assignment.accepted_group_count);
        self.first_undecided_group = assignment.undecided_groups.first().map(|(index, _)| *index);
        self.passes = build_chain(shape, members, &[]);
        let accepted_count = self.passes.partition_point(|pass| pass.group_index < accepted_group_count);
        self.accepted_checkpoint = self.passes.drain(..accepted_count).next_back().map(|pass| pass.name);
        self.undecided_count = assignment.undecided_groups.iter().map(|&(_, count)| count as usize).sum();
        let site_count = members.len() + self.undecided_count;
        self.target_segment_size = self.target_segment_size.or_else(|| {
            Some(choose_segment_size(&members.values().next()?.offer, site_count, self.disk_share_count, limits))
        });
        self.is_merged |= site_count >= MIN_MERGED_SITE_COUNT;
        if self.is_merged {
            let first_checkpoint = shape.groups.iter().take_while(|group| !group.is_checkpoint).count() as u32;
            self.merge_passes(
                first_checkpoint,
                limits.memory_block_count.min(limits.upload_connection_limit) / MERGED_PASSES_PER_LIMIT,
            );
        }

        let cohorts = members.values().filter_map(|member| member.offer.min_cohort).map(|count| count.get().into());
        self.cut_segments(members, assignment, cohorts.fold(limits.min_masked_site_count, u64::max), previous);
        self.group_indexes = self.passes.iter().map(|pass| (pass.name, pass.group_index)).collect();
        self.max_pass_size = self.passes.iter().map(|pass| pass.sites.len()).fold(self.max_pass_size, usize::max);
    }

    /// A segment keeps its ID for as long as it has the same sites.
    fn cut_segments(
        &mut self,
        members: &Members,
        assignment: &RoundAssignment,
        min_masked_site_count: u64,
        previous: &[Segment],
    ) {
        let shape = &assignment.shape;
        let weights = compute_effective_weights(members);
        let anonymous_weight =
            min_masked_site_count.saturating_mul(weights.iter().map(|&(_, weight)| weight).max().unwrap_or(0));
        let mean_weight = self.passes.last().map_or(0, |pass| pass.total_weight / members.len() as u64);
        let (mut weights, mut max_weight, mut first_site_index) = (weights.into_iter().peekable(), 0, 0);
        let (mut undecided_groups, mut absent_weight) = (assignment.undecided_groups.iter().peekable(), 0);
        for pass in &self.passes {
            let is_earlier = |group: &Group| pass.sites.first().is_none_or(|(site, _)| group.last_site < *site);
            let mut preceding_weight = pass.total_weight - add_weights(&pass.sites);
            for group_index in shape.groups.partition_point(is_earlier) as u32..=pass.group_index {
                let mut is_decided = true;
                while let Some((index, site_count)) = undecided_groups.next_if(|(index, _)| *index <= group_index) {
                    absent_weight += u64::from(*site_count) * mean_weight;
                    is_decided = *index < group_index;
                }
                for sites in cut_group(shape, members, group_index, self.get_segment_size()) {
                    self.max_segment_size = self.max_segment_size.max(sites.len());
                    let (first_site, site_count, weight) = (sites[0].0, sites.len(), add_weights(&sites));
                    while let Some((_, weight)) = weights.next_if(|(site, _)| *site <= sites[site_count - 1].0) {
                        max_weight = weight.max(max_weight);
                    }
                    let index = previous.partition_point(|segment| segment.id.first_site < first_site);
                    // The round's lowest site supplies the copied lanes, which a summary leaves unchanged.
                    let is_maskable = !assignment.is_norm_checked
                        && site_count as u64 >= min_masked_site_count
                        && preceding_weight >= min_masked_site_count.saturating_mul(max_weight).max(1);
                    let mut candidates = previous[index..].iter().take_while(|old| old.id.first_site == first_site);
                    let unchanged = candidates.find(|old| old.sites == sites && (is_maskable || !old.is_maskable));
                    self.next_serial += 1;
                    self.segments.push(Segment {
                        id: unchanged.map_or(SegmentId { first_site, serial: self.next_serial }, |old| old.id),
                        group_index: pass.group_index,
                        sites,
                        first_site_index,
                        weight,
                        anonymous_weight,
                        is_maskable,
                        preceding_weight,
                        expected_weight: preceding_weight + absent_weight,
                        is_decided,
                    });
                    (preceding_weight, first_site_index) = (preceding_weight + weight, first_site_index + site_count);
                }
            }
        }
    }

    /// Joins each pass that is no checkpoint to the next one, so that its sum is neither written nor read. The passes
    /// before the group `first_checkpoint` stay small, because most of their sites cannot run ahead of a stalled one.
    fn merge_passes(&mut self, first_checkpoint: u32, max_site_count: usize) {
        for mut pass in std::mem::take(&mut self.passes) {
            let is_mergeable = |last: &mut Pass| {
                !last.group.is_checkpoint
                    && last.group_index > first_checkpoint
                    && last.sites.len() + pass.sites.len() <= max_site_count
            };
            if let Some(last) = self.passes.pop_if(is_mergeable) {
                (pass.upstream, pass.sites) = (last.upstream, [last.sites, pass.sites].concat());
            }
            self.passes.push(pass);
        }
    }

    /// Returns how many leading groups have sums that fit in `disk_bytes`, and the space that these and the accepted checkpoint take.
    /// The passes up to the first checkpoint always count, because only their acceptance frees any space.
    pub fn fit_sums(&self, sum_bytes: u64, disk_bytes: u64) -> (u32, u64) {
        // A checkpoint counts twice, for the replicas of other aggregators' slices.
        let (mut total_bytes, mut is_required) = (2 * sum_bytes * u64::from(self.accepted_checkpoint.is_some()), true);
        for pass in &self.passes {
            let pass_bytes = sum_bytes * (1 + u64::from(pass.group.is_checkpoint));
            if !is_required && total_bytes + pass_bytes > disk_bytes {
                return (pass.group_index, total_bytes);
            }
            total_bytes += pass_bytes;
            is_required &= !pass.group.is_checkpoint;
        }
        (u32::MAX, total_bytes)
    }

    pub fn get_live_names(&self) -> HashSet<SumName> {
        self.group_indexes.keys().chain(&self.suspended_names).copied().chain(self.accepted_checkpoint).collect()
    }

    pub fn is_live(&self, name: &SumName) -> bool {
        self.group_indexes.contains_key(name)
            || self.suspended_names.contains(name)
            || self.accepted_checkpoint == Some(*name)
    }

    /// Returns whether `name` is only on the chain that contains the suspects.
    pub fn is_suspended(&self, name: &SumName) -> bool {
        self.suspended_names.contains(name) && !self.group_indexes.contains_key(name)
    }

    pub fn is_segment_live(&self, id: SegmentId) -> bool {
        let contains_id = |segments: &[Segment]| segments.binary_search_by_key(&id, |segment| segment.id).is_ok();
        contains_id(&self.segments) || contains_id(&self.suspended_segments)
    }

    pub fn find_pass_by_name(&self, name: &SumName) -> Option<&Pass> {
        self.find_pass(*self.group_indexes.get(name)?)
    }

    pub fn find_pass(&self, group_index: u32) -> Option<&Pass> {
        self.passes.get(self.count_passes_before(group_index)).filter(|pass| pass.group_index == group_index)
    }

    pub fn find_previous_group(&self, group_index: u32) -> Option<u32> {
        Some(self.passes[self.count_passes_before(group_index).checked_sub(1)?].group_index)
    }

    pub fn find_next_group(&self, group_index: u32) -> Option<u32> {
        Some(self.passes.get(self.count_passes_before(group_index + 1))?.group_index)
    }

    pub fn count_passes_before(&self, group_index: u32) -> usize {
        self.passes.partition_point(|pass| pass.group_index < group_index)
    }

    /// Returns the indexes in `segments` of a pass's segments.
    pub fn get_segment_range(&self, group_index: u32) -> Range<usize> {
        let count_before = |index| self.segments.partition_point(|segment| segment.group_index < index);
        count_before(group_index)..count_before(group_index + 1)
    }

    pub fn get_segments(&self, group_index: u32) -> &[Segment] {
        &self.segments[self.get_segment_range(group_index)]
    }

    /// Returns the index in `segments` of a pending site's segment, and the site's position in it.
    pub fn locate_site(&self, site_index: usize) -> (usize, usize) {
        let index = self.segments.partition_point(|segment| segment.first_site_index <= site_index) - 1;
        (index, site_index - self.segments[index].first_site_index)
    }

    pub fn find_segment(&self, site: SiteId) -> Option<&Segment> {
        let index = self.segments.partition_point(|segment| segment.id.first_site <= site).checked_sub(1)?;
        Some(&self.segments[index]).filter(|segment| segment.find_position(site).is_some())
    }
}

/// Returns the weights of the contributing sites. A norm or largest magnitude of k times `TYPICAL_STATISTIC_RATIO` medians
/// multiplies a weight by k, because such a site dominates a sum as a heavier one would.
fn compute_effective_weights(members: &Members) -> Vec<(SiteId, u64)> {
    let contributing = || members.iter().filter(|(_, member)| !member.is_dropped);
    let mut weights: Vec<_> = contributing().map(|(&site, member)| (site, member.offer.weight)).collect();
    for statistic in Statistic::ALL {
        let get_value =
            |offer: Offer| offer.statistics.map_or(0.0, |statistics| f64::from(statistics.get_value(statistic)));
        let mut values: Vec<_> = contributing().map(|(_, member)| get_value(member.offer)).collect();
        let Some(last_index) = values.len().checked_sub(1) else { break };
        let max_typical_value =
            TYPICAL_STATISTIC_RATIO * *values.select_nth_unstable_by(last_index / 2, f64::total_cmp).1;
        for ((_, weight), (_, &Member { offer, .. })) in weights.iter_mut().zip(contributing()) {
            if get_value(offer) > max_typical_value {
                *weight = ((offer.weight as f64 * get_value(offer) / max_typical_value) as u64).max(*weight);
            }
        }
    }
    weights
}

fn add_weights(sites: &[(SiteId, Offer)]) -> u64 {
    sites.iter().map(|(_, offer)| offer.weight).sum()
}

/// Dropped sites count toward the segments' sizes, so that a drop changes only its own segment.
fn cut_group(
    shape: &RoundShape,
    members: &Members,
    group_index: u32,
    segment_size: usize,
) -> Vec<Arc<[(SiteId, Offer)]>> {
    let previous_group = group_index.checked_sub(1).map(|index| shape.groups[index as usize]);
    let start = previous_group.map_or(Bound::Unbounded, |group| Bound::Excluded(group.last_site));
    let offered: Vec<_> =
        members.range((start, Bound::Included(shape.groups[group_index as usize].last_site))).collect();
    let segment_count = ((offered.len() + segment_size / 2) / segment_size).max(1);
    let chunks = offered.chunks(offered.len().div_ceil(segment_count).max(1));
    let segments = chunks.map(|chunk| {
        let contributing = chunk.iter().filter(|(_, member)| !member.is_dropped);
        contributing.map(|(site, member)| (**site, member.offer)).collect::<Arc<[_]>>()
    });
    segments.filter(|sites| !sites.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::SpoolPolicy;

    #[test]
    fn lengthen_the_segments_of_large_rounds_of_deltas_that_exceed_the_disk() {
        let (weights, deltas) = (Some(UpdateKind::Weights), Some(UpdateKind::Deltas));
        for (updates, update_dtype, site_count, memory_block_count, disk_share_count, expected) in [
            (None, UpdateDtype::F32, 2048, 20_000, 100, 16),
            (weights, UpdateDtype::F32, 2048, 20_000, 100, 16),
            (deltas, UpdateDtype::F32, 2048, 20_000, 159, 32),
            (deltas, UpdateDtype::F32, 2048, 20_000, 160, 16),
            (None, UpdateDtype::BF16, 2048, 20_000, 600, 32),
            (deltas, UpdateDtype::Mxfp8, 2048, 20_000, 600, 16),
            (deltas, UpdateDtype::Mxfp8, 512, 1024, 100, 32),
            (deltas, UpdateDtype::Mxfp8, 511, 1024, 100, 16),
            (deltas, UpdateDtype::Mxfp8, 512, 1023, 100, 16),
        ] {
            let limits = Limits {
                memory_block_count,
                transit_block_count: memory_block_count,
                batch_block_count: 1,
                heap_bytes_per_block: 1024,
                upload_connection_limit: 2000,
                min_masked_site_count: 8,
                spool_limit_bytes: 0,
                spool_policy: SpoolPolicy::Adaptive,
                max_ingress: None,
            };
            let offer = Offer { updates, update_dtype, ..Offer::default() };
            let size = choose_segment_size(&offer, site_count, disk_share_count, &limits);
            assert_eq!(size, expected, "{updates:?} {update_dtype}: site_count={site_count} {limits:?}");
        }
    }
}
