//! The arithmetic of one row, which the caller runs outside the `RoundFold` and so on any core.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::action::{RowAddress, TaskId};
use super::estimate::{RowEstimate, compute_crossing_fraction, sample_lanes};
use super::memory::Reservation;
use super::passes::{Segment, SegmentId};
use crate::arithmetic::{InvalidLane, Weighting, add_update, write_mean};
use crate::digest::SliceChecksum;
use crate::geometry::{Geometry, get_length};
use crate::ids::SiteId;
use crate::rebase::{LaneMask, rebase_summary, summarize_inputs};

/// A summary ends with a checksum of its own bytes and of its inputs.
pub const SUMMARY_TAG_BYTES: usize = 16;
/// A summary takes two buffers.
pub(super) const SUMMARY_BLOCK_COUNT: usize = 2;

/// A shared handle to at most one block of bytes, aligned to 4 bytes or more.
pub trait BlockBuffer: Clone {
    fn get_bytes(&self) -> &[u8];
    /// It is called only on a handle that has no clone.
    fn get_bytes_mut(&mut self) -> &mut [u8];
}

/// One block of one site.
#[derive(Clone, Debug)]
pub struct Input<B> {
    pub arrived_at: Duration,
    pub(super) site: SiteId,
    pub(super) weighting: Weighting,
    pub(super) buffer: B,
    pub(super) checksum: SliceChecksum,
    pub(super) origin: Origin,
    pub(super) reservation: Reservation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    FirstUpload,
    Resend,
    Spool,
}

#[derive(Debug)]
pub(super) enum Totals<B> {
    Zero,
    /// The upstream block, which others may share.
    Upstream(B),
    /// The result of the row's previous job.
    Running(B),
}

#[derive(Debug)]
pub struct FoldJob<B> {
    /// In fold order.
    pub inputs: Vec<Input<B>>,
    pub(super) row: RowAddress,
    pub(super) estimate: Option<RowEstimate>,
    /// Set if the job also summarizes `inputs`.
    pub(super) summary: Option<(Segment, Reservation)>,
    pub(super) sum: Option<SumJob<B>>,
}

/// One step of a task's row.
#[derive(Debug)]
pub(super) struct SumJob<B> {
    pub task: TaskId,
    pub totals: Totals<B>,
    pub operation: Operation<B>,
    /// The weight of all sites up to this step's.
    pub total_weight: u64,
    pub reservations: Vec<Reservation>,
}

#[derive(Debug)]
pub(super) enum Operation<B> {
    /// Adds the job's inputs.
    Add,
    /// `checksum` is that of the summary's first buffer.
    Rebase {
        summary: Vec<B>,
        checksum: SliceChecksum,
    },
    AddLanes {
        mask: Arc<LaneMask>,
        inputs: Vec<(Vec<u8>, Weighting)>,
    },
    Divide,
    Copy,
}

/// A summary's buffers, and an estimate of the fraction of the lanes that its rebase will mask.
type SummaryResult<B> = Result<(Vec<B>, Option<f64>), BadInput>;
type SumResult<B> = Result<SumOutcome<B>, BadInput>;

#[derive(Debug)]
pub struct FoldOutcome<B> {
    pub(super) row: RowAddress,
    pub(super) summary: Option<(SegmentId, SummaryResult<B>, Reservation)>,
    pub(super) sum: Option<(TaskId, SumResult<B>, Vec<Reservation>)>,
}

#[derive(Debug)]
pub(super) struct SumOutcome<B> {
    /// The new totals or the mean.
    pub buffer: B,
    /// Of the upstream block, if this job consumed it.
    pub upstream_checksum: SliceChecksum,
    pub detail: Detail,
}

#[derive(Debug)]
pub(super) enum Detail {
    /// `masked_fraction` estimates what a rebase of the inputs would mask.
    Added {
        first_site: SiteId,
        masked_fraction: f64,
    },
    Rebased {
        mask: LaneMask,
        check: SummaryCheck,
    },
    LanesAdded {
        is_valid: bool,
    },
    Finished,
}

/// Bytes that are not a valid part of the site's offer.
#[derive(Debug)]
pub(super) struct BadInput {
    pub site: SiteId,
    pub cause: String,
    /// The local disk may then be at fault.
    pub is_spooled: bool,
}

#[derive(Debug)]
pub(super) struct SummaryCheck {
    checksum: SliceChecksum,
    tag: [u8; SUMMARY_TAG_BYTES],
}

impl SummaryCheck {
    /// Returns whether the summary was read intact, and was computed from blocks with these checksums.
    pub fn matches_inputs(&self, checksums: impl Iterator<Item = SliceChecksum>) -> bool {
        compute_tag(self.checksum, checksums) == self.tag
    }
}

fn compute_tag(mut checksum: SliceChecksum, others: impl Iterator<Item = SliceChecksum>) -> [u8; SUMMARY_TAG_BYTES] {
    others.for_each(|other| checksum.add(other));
    *checksum.to_digest().0.first_chunk().expect("a digest has 32 bytes")
}

impl<B> Input<B> {
    fn reject_lane(&self, InvalidLane(lane): InvalidLane) -> BadInput {
        let cause = format!(
            "element {lane} of the vector is NaN, above the offered largest magnitude, or above 2^100 once weighted"
        );
        BadInput { site: self.site, cause, is_spooled: self.origin == Origin::Spool }
    }
}

fn get_values(buffer: &impl BlockBuffer) -> &[f32] {
    bytemuck::cast_slice(buffer.get_bytes())
}

impl<B: BlockBuffer> FoldJob<B> {
    /// `allocate` returns a buffer of the given length with any content.
    pub fn execute(mut self, geometry: &Geometry, allocate: impl Fn(usize) -> B) -> FoldOutcome<B> {
        let lanes = geometry.get_block_lanes(self.row.slice, self.row.block);
        let summary = self.summary.take().map(|(segment, reservation)| {
            (segment.id, self.compute_summary(geometry, lanes.clone(), &segment, &allocate), reservation)
        });
        let sum = self.sum.take().map(|mut job| {
            let reservations = std::mem::take(&mut job.reservations);
            (job.task, self.compute_sum(geometry, lanes, job, &allocate), reservations)
        });
        FoldOutcome { row: self.row, summary, sum }
    }

    fn compute_summary(
        &self,
        geometry: &Geometry,
        lanes: Range<u64>,
        segment: &Segment,
        allocate: impl Fn(usize) -> B,
    ) -> SummaryResult<B> {
        let lane_count = get_length(&lanes);
        let [mut word_buffer, mut exponent_buffer] = [4 * lane_count, lane_count + SUMMARY_TAG_BYTES].map(allocate);
        let words = bytemuck::cast_slice_mut(word_buffer.get_bytes_mut());
        let (exponents, tag) = exponent_buffer.get_bytes_mut().split_at_mut(lane_count);
        let inputs: Vec<_> = self.inputs.iter().map(|input| (input.buffer.get_bytes(), input.weighting)).collect();
        let mut masked_fraction = None;
        let result = match self.sum.as_ref().map(|job| &job.totals) {
            Some(Totals::Upstream(totals) | Totals::Running(totals)) => {
                let copy_totals = |offset: usize, sums: &[f32], upstream: &mut [f32]| {
                    upstream.copy_from_slice(&get_values(totals)[offset..][..sums.len()]);
                };
                summarize_inputs(geometry, lanes, &inputs, copy_totals, words, exponents)
            }
            _ => self.estimate.clone().unwrap_or_default().update_mean(lane_count, |mean| {
                let weight = segment.get_weight();
                let merge_sums = |offset: usize, sums: &[f32], upstream: &mut [f32]| {
                    let fraction = mean.merge_sums(offset, sums, weight, segment.expected_weight, upstream);
                    if mean.weight > 0 {
                        *masked_fraction.get_or_insert(0.0) += fraction * sums.len() as f64 / lane_count as f64;
                    }
                };
                let result = summarize_inputs(geometry, lanes, &inputs, merge_sums, words, exponents);
                mean.weight += weight;
                result
            }),
        };
        result.map_err(|(index, lane)| self.inputs[index].reject_lane(lane))?;
        let [checksum, exponent_checksum] =
            [word_buffer.get_bytes(), exponents].map(|bytes| SliceChecksum::from_block(self.row.block, bytes));
        let input_checksums = self.inputs.iter().map(|input| input.checksum);
        tag.copy_from_slice(&compute_tag(checksum, input_checksums.chain([exponent_checksum])));
        Ok((vec![word_buffer, exponent_buffer], masked_fraction))
    }

    fn compute_sum(
        &self,
        geometry: &Geometry,
        lanes: Range<u64>,
        job: SumJob<B>,
        allocate: impl Fn(usize) -> B,
    ) -> Result<SumOutcome<B>, BadInput> {
        let has_lowest_site = matches!(job.totals, Totals::Zero);
        let upstream_checksum = match &job.totals {
            Totals::Upstream(upstream) => SliceChecksum::from_block(self.row.block, upstream.get_bytes()),
            _ => SliceChecksum::default(),
        };
        let mut buffer = match (job.totals, &job.operation) {
            (Totals::Upstream(totals) | Totals::Running(totals), Operation::Divide) => {
                let mut mean = allocate(get_length(&geometry.get_output_range(lanes.clone())));
                write_mean(geometry, lanes, get_values(&totals), job.total_weight, mean.get_bytes_mut());
                return Ok(SumOutcome { buffer: mean, upstream_checksum, detail: Detail::Finished });
            }
            (Totals::Running(buffer), _) => buffer,
            (totals, _) => {
                let mut buffer = allocate(4 * get_length(&lanes));
                match totals {
                    Totals::Upstream(upstream) => buffer.get_bytes_mut().copy_from_slice(upstream.get_bytes()),
                    _ => buffer.get_bytes_mut().fill(0),
                }
                buffer
            }
        };
        let totals: &mut [f32] = bytemuck::cast_slice_mut(buffer.get_bytes_mut());
        let detail = match job.operation {
            Operation::Add => {
                let starts = sample_lanes(totals).into_iter();
                for (index, input) in self.inputs.iter().enumerate() {
                    let (bytes, is_first) = (input.buffer.get_bytes(), has_lowest_site && index == 0);
                    add_update(geometry, lanes.clone(), totals, bytes, input.weighting, is_first)
                        .map_err(|lane| input.reject_lane(lane))?;
                }
                let masked_fraction = compute_crossing_fraction(starts, sample_lanes(totals).into_iter());
                Detail::Added { first_site: self.inputs[0].site, masked_fraction }
            }
            Operation::Rebase { summary, mut checksum } => {
                let (exponents, tag) = summary[1].get_bytes().split_last_chunk().expect("a summary has a tag");
                checksum.add(SliceChecksum::from_block(self.row.block, exponents));
                let mask = rebase_summary(totals, bytemuck::cast_slice(summary[0].get_bytes()), exponents);
                Detail::Rebased { mask, check: SummaryCheck { checksum, tag: *tag } }
            }
            Operation::AddLanes { mask, inputs } => {
                Detail::LanesAdded { is_valid: mask.add_packed_lanes(geometry, lanes, totals, &inputs) }
            }
            Operation::Copy => return Ok(SumOutcome { buffer, upstream_checksum, detail: Detail::Finished }),
            Operation::Divide => unreachable!("a final pass without an upstream has sites"),
        };
        if let Some(estimate) = self.estimate.as_ref().filter(|_| !matches!(detail, Detail::Rebased { .. })) {
            estimate.record_totals(totals, job.total_weight);
        }
        Ok(SumOutcome { buffer, upstream_checksum, detail })
    }
}
