//! The arithmetic of one row, which the caller runs outside the `RoundFold` and so on any core.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::action::{Location, LogAddress, RowAddress, TaskId};
use super::estimate::{RowEstimate, compute_crossing_fraction, sample_lanes};
use super::log::compute_page_bytes;
use super::memory::Reservation;
use super::passes::Segment;
use super::rows::Row;
use super::sites::{LaneRequest, SiteState};
use super::slice::Contribution;
use crate::arithmetic::{InvalidLane, Weighting, write_mean};
use crate::digest::{Digest, SliceChecksum, hash_block};
use crate::geometry::{Geometry, get_length};
use crate::ids::SiteId;
use crate::input_block::{InputBlock, add_blocks};
use crate::pooled_buffer::PooledBuffer;
use crate::rebase::{MaskedSummary, Rebaser, decode_summary, encode_summary, summarize_inputs};

/// See `summarize_inputs`.
type UpstreamEstimator<'a> = dyn FnMut(usize, &[f32], &[f32], &mut [f32]) + 'a;

/// A shared handle to at most one block of bytes, aligned to 4 bytes or more.
pub trait BlockBuffer: Clone {
    fn get_bytes(&self) -> &[u8];
    /// It is called only on a handle that has no clone.
    fn get_bytes_mut(&mut self) -> &mut [u8];
}

/// The caller replaces `Stored`, which has a length, by `Loaded`. If the read fails, it leaves the source as it is.
#[derive(Clone, Debug)]
pub enum Source<B> {
    Loaded(B),
    Stored(Location, usize),
}

/// The digests of one block of one site.
#[derive(Clone, Copy, Debug, Default)]
pub struct BlockDigests {
    pub checksum: SliceChecksum,
    /// Counts only for an offer that has a content proof.
    pub content_hash: Option<Digest>,
}

/// One block of one site, in the stored form of `InputBlock`.
#[derive(Clone, Debug)]
pub struct Input<B> {
    pub arrived_at: Duration,
    pub(super) site: SiteId,
    weighting: Weighting,
    has_content_proof: bool,
    source: Source<B>,
    /// That of a block that has not been on the disk.
    pub checksum: Option<SliceChecksum>,
}

#[derive(Debug)]
pub(super) enum Totals<B> {
    Zero,
    /// The upstream block, which others may share.
    Upstream(Source<B>),
    /// The result of the row's previous job.
    Running(B),
}

#[derive(Debug)]
pub struct FoldJob<B> {
    /// In fold order.
    pub inputs: Vec<Input<B>>,
    pub(super) estimate: Option<RowEstimate>,
    pub(super) is_norm_checked: bool,
    /// Set if the job summarizes `inputs`.
    pub(super) summarized_segment: Option<Segment>,
    /// Set if it is a step of a task's row.
    pub(super) step: Option<(TaskId, Totals<B>, Operation<B>)>,
    row: Row,
    address: RowAddress,
    /// The job's buffers, and its part of the read queue.
    reservations: [Reservation; 2],
}

#[derive(Debug)]
pub(super) enum Operation<B> {
    /// Adds the job's inputs.
    Add(Segment),
    /// Each summary has the sources of its `Summary::buffers`.
    Rebase(Vec<(Segment, Vec<Source<B>>)>),
    AddLanes(Segment, MaskedSummary, Vec<(Vec<u8>, Weighting)>, #[expect(dead_code)] Arc<LaneRequest>),
    Divide {
        total_weight: u64,
    },
    Copy,
}

#[derive(Debug)]
pub struct FoldOutcome<B> {
    pub(super) row: Row,
    pub(super) address: RowAddress,
    pub(super) summary: Option<(Segment, Result<Summary<B>, BadInput>)>,
    pub(super) step: Option<(TaskId, Result<StepOutcome<B>, Failure>)>,
    pub(super) memory: Reservation,
}

#[derive(Debug)]
pub(super) struct Summary<B> {
    /// The encoded summary if it fits in one block, or else the words and the exponents. Each has its length.
    pub buffers: Vec<(B, usize)>,
    /// Of the words, the exponents and the inputs.
    pub checksum: SliceChecksum,
    /// Of the inputs whose offers have a content proof.
    pub content_hashes: Vec<(SiteId, Digest)>,
    /// An estimate of the fraction of the lanes that its rebase will mask.
    pub masked_fraction: Option<f64>,
}

#[derive(Debug)]
pub(super) struct StepOutcome<B> {
    /// The new totals or the mean.
    pub buffer: B,
    /// Of the upstream block, if this job consumed it.
    pub upstream_checksum: SliceChecksum,
    pub detail: Detail,
}

#[derive(Debug)]
pub(super) enum Detail {
    /// `masked_fraction` estimates what a rebase would mask.
    Added {
        segment: Segment,
        inputs: Vec<Contribution>,
        masked_fraction: f64,
    },
    /// Each summary has its checksum as it was read.
    Rebased(Vec<(Segment, MaskedSummary, SliceChecksum)>),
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

/// Why a task must start again.
#[derive(Debug)]
pub(super) enum Failure {
    Input(BadInput),
    /// One of the pass's summaries is unreadable, or does not match what its sites resent.
    Summary,
    /// The upstream sum is unreadable or corrupt.
    Upstream,
    /// The output cannot be stored.
    Disk,
}

/// Returns a buffer of `length` bytes with `parts` and then zeros, and `length`.
fn copy_to_buffer<B: BlockBuffer>(parts: &[&[u8]], length: usize, allocate: impl Fn(usize) -> B) -> (B, usize) {
    let mut buffer = allocate(length);
    let mut unfilled = buffer.get_bytes_mut();
    for part in parts {
        unfilled.split_off_mut(..part.len()).expect("length covers the parts").copy_from_slice(part);
    }
    unfilled.fill(0);
    (buffer, length)
}

/// Returns buffers in the core's cache for a summary's words and exponents.
fn allocate_summary(lane_count: usize) -> [PooledBuffer; 2] {
    [4 * lane_count, lane_count].map(PooledBuffer::new)
}

/// Returns the words and the exponents, unless a source is unreadable or malformed.
fn load_summary<'a, B: BlockBuffer>(
    sources: &'a [Source<B>],
    [words, exponents]: &'a mut [PooledBuffer; 2],
) -> Option<[&'a [u8]; 2]> {
    match sources {
        [Source::Loaded(words), Source::Loaded(exponents)] => Some([words.get_bytes(), exponents.get_bytes()]),
        [Source::Loaded(encoded)] => {
            decode_summary(encoded.get_bytes(), bytemuck::cast_slice_mut(words), exponents)?;
            Some([words, exponents])
        }
        _ => None,
    }
}

impl<B: BlockBuffer> Source<B> {
    fn get_bytes(&self) -> Option<&[u8]> {
        if let Self::Loaded(buffer) = self { Some(buffer.get_bytes()) } else { None }
    }
}

impl<B> Input<B> {
    pub(super) fn new(state: &SiteState, source: Source<B>, checksum: Option<SliceChecksum>, now: Duration) -> Self {
        let (weighting, has_content_proof) = (state.offer.get_weighting(), state.offer.has_content_proof);
        Self { arrived_at: now, site: state.id, weighting, has_content_proof, source, checksum }
    }

    pub(super) fn get_log_address(&self) -> Option<LogAddress> {
        if let Source::Stored(Location::Log(address), _) = self.source { Some(address) } else { None }
    }

    pub(super) fn get_buffer(&self) -> Option<&B> {
        if let Source::Loaded(buffer) = &self.source { Some(buffer) } else { None }
    }

    fn reject_lane(&self, InvalidLane(lane): InvalidLane) -> BadInput {
        let cause = format!(
            "element {lane} of the vector is NaN, above the offered largest magnitude, or above 2^100 once weighted"
        );
        BadInput { site: self.site, cause, is_spooled: self.checksum.is_none() }
    }
}

impl<B: BlockBuffer> Input<B> {
    fn open_block(&self, block_bytes: usize) -> Result<(InputBlock<'_>, Weighting), BadInput> {
        let build_error = |cause| BadInput { site: self.site, cause, is_spooled: self.checksum.is_none() };
        let stored = self.source.get_bytes().ok_or_else(|| build_error("the spool is unreadable".into()))?;
        Ok((InputBlock::new(stored, block_bytes).map_err(|error| build_error(error.to_string()))?, self.weighting))
    }

    fn compute_digests(&self, block: u32) -> BlockDigests {
        let bytes = self.source.get_bytes().unwrap_or_default();
        BlockDigests {
            checksum: self.checksum.unwrap_or_else(|| SliceChecksum::from_block(block, bytes)),
            content_hash: self.has_content_proof.then(|| hash_block(bytes)),
        }
    }
}

impl<B: BlockBuffer> Totals<B> {
    fn get_values(&self) -> Option<&[f32]> {
        match self {
            Self::Zero => None,
            Self::Upstream(source) => source.get_bytes().map(bytemuck::cast_slice),
            Self::Running(buffer) => Some(bytemuck::cast_slice(buffer.get_bytes())),
        }
    }
}

impl<B> FoldJob<B> {
    pub(super) fn new(row: Row, address: RowAddress, reservations: [Reservation; 2]) -> Box<Self> {
        let (inputs, estimate, is_norm_checked, summarized_segment, step) = Default::default();
        Box::new(Self { inputs, estimate, is_norm_checked, summarized_segment, step, row, address, reservations })
    }

    pub(super) fn add_memory(&mut self, memory: Reservation) {
        self.reservations[0].merge_reservation(memory);
    }

    pub(super) fn set_inputs(&mut self, (inputs, memory): (Vec<Input<B>>, Reservation)) {
        self.inputs = inputs;
        self.add_memory(memory);
    }

    pub fn is_rebase(&self) -> bool {
        matches!(self.step, Some((_, _, Operation::Rebase(..))))
    }

    pub fn iterate_sources(&mut self) -> impl Iterator<Item = &mut Source<B>> {
        let step_sources = self.step.iter_mut().flat_map(|(_, totals, operation)| {
            let upstream = if let Totals::Upstream(source) = totals { Some(source) } else { None };
            let summary = if let Operation::Rebase(summaries) = operation { &mut summaries[..] } else { &mut [] };
            upstream.into_iter().chain(summary.iter_mut().flat_map(|(_, sources)| sources))
        });
        self.inputs.iter_mut().map(|input| &mut input.source).chain(step_sources)
    }
}

impl<B: BlockBuffer> FoldJob<B> {
    /// `allocate` returns a buffer of the given length with any content.
    pub fn execute(mut self, geometry: &Geometry, allocate: impl Fn(usize) -> B) -> FoldOutcome<B> {
        let lanes = geometry.get_block_lanes(self.address.slice, self.address.block);
        let digests: Vec<_> = self.inputs.iter().map(|input| input.compute_digests(self.address.block)).collect();
        let summary = self.summarized_segment.take().map(|segment| {
            let summary = self.compute_summary(geometry, lanes.clone(), &segment, &digests, &allocate);
            (segment, summary)
        });
        let step = self.step.take().map(|(task, totals, operation)| {
            (task, self.compute_step(geometry, lanes, (totals, operation), &digests, &allocate))
        });
        let [memory, _] = self.reservations;
        FoldOutcome { row: self.row, address: self.address, summary, step, memory }
    }

    fn open_inputs(
        &self,
        geometry: &Geometry,
        lanes: &Range<u64>,
    ) -> Result<Vec<(InputBlock<'_>, Weighting)>, BadInput> {
        let block_bytes = get_length(&geometry.get_input_range(lanes.clone()));
        self.inputs.iter().map(|input| input.open_block(block_bytes)).collect()
    }

    fn compute_summary(
        &self,
        geometry: &Geometry,
        lanes: Range<u64>,
        segment: &Segment,
        input_digests: &[BlockDigests],
        allocate: impl Fn(usize) -> B,
    ) -> Result<Summary<B>, BadInput> {
        let lane_count = get_length(&lanes);
        let mut buffers = allocate_summary(lane_count);
        let [words, exponents] = buffers.each_mut().map(|buffer| &mut **buffer);
        let mut inputs = self.open_inputs(geometry, &lanes)?;
        let mut summarize = |estimate_upstream: &mut UpstreamEstimator| {
            summarize_inputs(
                geometry,
                lanes.clone(),
                &mut inputs,
                estimate_upstream,
                bytemuck::cast_slice_mut(words),
                exponents,
            )
        };
        let mut masked_fraction = None;
        let result = match self.step.as_ref().and_then(|(_, totals, _)| totals.get_values()) {
            Some(totals) => {
                summarize(&mut |offset, _, sums, upstream| upstream.copy_from_slice(&totals[offset..][..sums.len()]))
            }
            None => self.estimate.clone().unwrap_or_default().update_mean(lane_count, |mean| {
                let result = summarize(&mut |offset, terms, sums, upstream| {
                    let fraction = mean.merge_segment(offset, (terms, sums), segment, upstream);
                    if mean.weight > 0 {
                        *masked_fraction.get_or_insert(0.0) += fraction * sums.len() as f64 / lane_count as f64;
                    }
                });
                mean.weight += segment.weight;
                result
            }),
        };
        result.map_err(|(index, lane)| self.inputs[index].reject_lane(lane))?;
        let mut checksum = self.compute_summary_checksum(words, exponents);
        input_digests.iter().for_each(|digests| checksum.add(digests.checksum));
        let content_hashes = (self.inputs.iter().zip(input_digests))
            .filter_map(|(input, digests)| Some((input.site, digests.content_hash?)))
            .collect();
        let buffers = encode_summary(bytemuck::cast_slice(words), exponents, |parts| {
            let length: usize = parts.iter().map(|part| part.len()).sum();
            if length <= words.len() {
                vec![copy_to_buffer(&parts, length.next_multiple_of(compute_page_bytes(geometry)), allocate)]
            } else {
                [&*words, exponents].map(|part| copy_to_buffer(&[part], part.len(), &allocate)).into()
            }
        });
        Ok(Summary { buffers, checksum, content_hashes, masked_fraction })
    }

    fn compute_summary_checksum(&self, words: &[u8], exponents: &[u8]) -> SliceChecksum {
        let mut checksum = SliceChecksum::from_block(self.address.block, words);
        checksum.add(SliceChecksum::from_block(self.address.block, exponents));
        checksum
    }

    fn compute_step(
        &self,
        geometry: &Geometry,
        lanes: Range<u64>,
        (totals, operation): (Totals<B>, Operation<B>),
        input_digests: &[BlockDigests],
        allocate: impl Fn(usize) -> B,
    ) -> Result<StepOutcome<B>, Failure> {
        let has_lowest_site = matches!(totals, Totals::Zero);
        let upstream_checksum = match &totals {
            Totals::Upstream(source) => {
                SliceChecksum::from_block(self.address.block, source.get_bytes().ok_or(Failure::Upstream)?)
            }
            _ => SliceChecksum::default(),
        };
        let mut buffer = match (totals, &operation) {
            (totals, &Operation::Divide { total_weight }) => {
                let mut mean = allocate(get_length(&geometry.get_output_range(lanes.clone())));
                let totals = totals.get_values().expect("a final pass without an upstream has sites");
                write_mean(geometry, lanes, totals, total_weight, mean.get_bytes_mut());
                return Ok(StepOutcome { buffer: mean, upstream_checksum, detail: Detail::Finished });
            }
            (Totals::Running(buffer), _) => buffer,
            (totals, _) => {
                let mut buffer = allocate(4 * get_length(&lanes));
                match totals.get_values() {
                    Some(upstream) => buffer.get_bytes_mut().copy_from_slice(bytemuck::cast_slice(upstream)),
                    None => buffer.get_bytes_mut().fill(0),
                }
                buffer
            }
        };
        let totals: &mut [f32] = bytemuck::cast_slice_mut(buffer.get_bytes_mut());
        let record_totals = |totals: &[f32], segment: &Segment| {
            self.estimate.iter().for_each(|estimate| estimate.record_totals(totals, segment));
        };
        let detail = match operation {
            Operation::Add(segment) => {
                let starts = sample_lanes(totals).into_iter();
                let inputs = self.open_inputs(geometry, &lanes).map_err(Failure::Input)?;
                add_blocks(geometry, lanes.clone(), totals, &mut inputs.clone(), has_lowest_site)
                    .map_err(|(index, lane)| Failure::Input(self.inputs[index].reject_lane(lane)))?;
                record_totals(totals, &segment);
                let masked_fraction = compute_crossing_fraction(starts, sample_lanes(totals).into_iter());
                let describe_input =
                    |((input, &digests), (block, _)): ((&Input<B>, _), (InputBlock, _))| Contribution {
                        site: input.site,
                        digests,
                        has_spooled_block: input.checksum.is_none(),
                        square_sum: (self
                            .is_norm_checked
                            .then(|| block.sum_squares(geometry, lanes.clone()))
                            .flatten())
                        .unwrap_or(f64::NAN),
                    };
                let inputs = self.inputs.iter().zip(input_digests).zip(inputs).map(describe_input).collect();
                Detail::Added { segment, inputs, masked_fraction }
            }
            Operation::Rebase(sources) => {
                let (mut buffers, mut rebaser) = (allocate_summary(totals.len()), Rebaser::new(totals));
                let rebase_summary = |(segment, sources): (Segment, Vec<_>)| {
                    let [words, exponents] = load_summary(&sources, &mut buffers)?;
                    let masked = rebaser.rebase_summary(bytemuck::cast_slice(words), exponents, segment.sites.len());
                    Some((segment, masked, self.compute_summary_checksum(words, exponents)))
                };
                Detail::Rebased(sources.into_iter().map(rebase_summary).collect::<Option<_>>().ok_or(Failure::Summary)?)
            }
            Operation::AddLanes(segment, masked, inputs, _) => {
                if !masked.add_packed_lanes(geometry, lanes, totals, &inputs) {
                    return Err(Failure::Summary);
                }
                record_totals(totals, &segment);
                Detail::Finished
            }
            Operation::Copy | Operation::Divide { .. } => Detail::Finished,
        };
        Ok(StepOutcome { buffer, upstream_checksum, detail })
    }
}
