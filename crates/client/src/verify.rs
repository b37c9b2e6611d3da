//! Replays the sequential reference from the sites' updates and compares it with a round's manifest.
//!
//! The arithmetic here is written from docs/files.md, and deliberately shares no code with `core::arithmetic`.

mod base;
mod groups;
mod step;

use std::collections::BTreeMap;
use std::sync::Arc;

use shardfold_core::digest::{Digest, InputDigests, RootHasher};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::{Geometry, RoundKind, get_length};
use shardfold_core::ids::{RoundId, SiteId, SliceIndex};
use shardfold_core::layout::LaneType;
use shardfold_core::protocol::control::RoundSelector;
use shardfold_core::protocol::view::{Download, ResultVersion};

use self::base::{BaseRound, iterate_sums};
use self::groups::{SiteGroup, compute_group_limit, open_updates};
use self::step::StepReplay;
use crate::block_buffer::BlockBuffer;
use crate::client::Client;
use crate::files::format_list;
use crate::narrowed_source::apply_narrowing;
use crate::narrowing::Narrowing;
use crate::parallel::{Worker, map_parallel};
use crate::source::Update;
use crate::values::{decode_values, encode_values};

/// Slices are replayed in batches, whose `InputDigests` take at most this much memory.
const MAX_BATCH_DIGEST_BYTES: usize = 8 << 20;
const MAX_BATCH_SLICE_COUNT: usize = 512;
/// BLAKE3 uses its widest vectors only on input that starts at a multiple of this.
const HASH_ALIGNMENT_BYTES: usize = 16 << 10;

/// A round whose result equals the reference.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Verification {
    pub round: RoundId,
    pub sites: Vec<SiteId>,
    pub slice_count: u32,
    pub result_bytes: u64,
}

struct SliceReplay {
    /// Of the result, the optimizer state and any unrounded result.
    output_digests: Vec<Digest>,
    /// One for each site, in ID order.
    input_digests: Vec<InputDigests>,
}

impl Client {
    /// Fails with `VerificationFailed` if an update is not the offered one, or the result is not their mean.
    /// The updates of sites that were not accepted are ignored.
    pub async fn verify(&self, round: RoundId, updates: BTreeMap<SiteId, Update>) -> Result<Verification> {
        if !self.get_identity().is_operator() {
            return Err(Error::new(ErrorCode::Unauthorized, "verifying a round needs the operator's profile"));
        }
        let download = self.fetch_manifest(round).await?;
        let base = match &download.step {
            Some(step) if step.is_rollback() => {
                let message =
                    format!("round {round} is a rollback without updates; verify round {}", step.inputs[0].round);
                return Err(Error::new(ErrorCode::InvalidArgument, message));
            }
            Some(step) if step.optimizer.is_some() => {
                self.find_result(RoundSelector::Exactly(step.inputs[0].round)).await?
            }
            _ => return Box::pin(self.replay_round(download, None, updates)).await,
        };
        // The base is read last, after retention could have deleted it.
        let replaying = Box::pin(self.replay_round(download, Some(base.download.clone()), updates));
        let outcome = self.run_pinned(&base, replaying).await;
        self.release_download(base.round, base.reader, None).await;
        match outcome {
            Err(error) if error.code.is_transient() && self.get_round(base.round).await?.is_deleted => {
                Err(Error::new(ErrorCode::Expired, format!("base round {} is deleted", base.round)))
            }
            outcome => outcome,
        }
    }

    async fn replay_round(
        &self,
        mut download: Download,
        base: Option<Download>,
        mut updates: BTreeMap<SiteId, Update>,
    ) -> Result<Verification> {
        let round = download.name.round;
        let model = self.select_model(round).get_model().await?;
        let step = download.step.clone().zip(base).map(|(step, download)| {
            let geometry = Geometry::new(&model.vector, download.kind).round_result(download.rounding.as_ref());
            let runtime = tokio::runtime::Handle::current();
            (step, BaseRound { client: self.clone(), dialer: self.create_dialer(), runtime, download, geometry })
        });
        download.accepted.sort_by_key(|&(site, _)| site);
        let sites: Vec<_> = download.accepted.iter().map(|&(site, _)| site).collect();
        let missing: Vec<_> = sites.iter().filter(|site| !updates.contains_key(site)).map(SiteId::to_string).collect();
        if !missing.is_empty() {
            let message =
                format!("round {round} accepted sites for which no update is given: {}", format_list(&missing));
            return Err(Error::new(ErrorCode::InvalidArgument, message));
        }
        for (site, update) in updates.iter().filter(|(site, _)| sites.binary_search(site).is_err()) {
            if let Update::Path(path) = update
                && !path.exists()
            {
                let message = format!("the update {} of site {site} does not exist", path.display());
                return Err(Error::new(ErrorCode::InvalidFile, message));
            }
        }
        let has_frozen = model.origin == round && model.frozen.is_some();
        let accepted_updates = sites.iter().filter_map(|site| updates.remove(site)).collect();
        let input_model =
            if download.kind.is_publish() { model.clone().apply_result_dtypes(download.kind) } else { model.clone() };
        let is_converted = model.origin == round && model.vector.is_output_f32;
        let mut sources = open_updates(accepted_updates, input_model, has_frozen, is_converted);
        let files =
            if model.origin == round && model.files.is_some() { self.read_stored_files(round).await? } else { None };
        let geometry = if has_frozen || files.is_some() {
            model.build_full_geometry(download.kind)
        } else {
            Geometry::new(&model.vector, download.kind).round_result(download.rounding.as_ref())
        };
        let (slice_count, result_bytes) = (geometry.slice_count, geometry.get_output_range(0..geometry.lane_count).end);
        let slices: Vec<_> = geometry.iterate_slices().collect();
        let is_rounded = download.rounding.is_some();
        let (shared, limit) = (Arc::new((geometry, step)), compute_group_limit(&model));
        let (mut group, mut offer_roots, mut output_digests) = (SiteGroup::default(), Vec::new(), Vec::new());
        let narrowing =
            download.accepted.first().and_then(|(_, offer)| Narrowing::new(&model.layout, offer.update_dtype));
        for (site, offer) in &download.accepted {
            let mut source = sources.recv().await.expect("each site has an update")?;
            if let Some(files) = files.clone() {
                source = files.append_to(source, shared.0.count_input_tensor_bytes());
            }
            group.add_input(apply_narrowing(source, narrowing.clone()), offer.weight);
            group.is_last = Some(site) == sites.last();
            if !group.is_last && !group.has_reached(limit) {
                continue;
            }
            let full_group = Arc::new(group.create_totals_file()?);
            let mut hashers = vec![RootHasher::default(); full_group.inputs.len()];
            let batch_size = MAX_BATCH_DIGEST_BYTES / size_of::<InputDigests>() / hashers.len();
            for batch in slices.chunks(batch_size.clamp(1, MAX_BATCH_SLICE_COUNT)) {
                let (shared, group) = (shared.clone(), full_group.clone());
                let replays = map_parallel(batch.to_vec(), move |&slice, worker| {
                    let (geometry, step) = (&shared.0, shared.1.as_ref().filter(|_| group.is_last));
                    let mut replay = |base: Option<&BaseRound>, attempt| {
                        let step = step.zip(base).map(|((step, _), base)| StepReplay::new(step, base, slice, attempt));
                        replay_slice(geometry, is_rounded, slice, &group, step, worker)
                    };
                    let base = step.map(|(_, base)| base);
                    match replay(base, 0) {
                        // One holder's copy of the base may be damaged, or its copies may have moved.
                        Err(error) if error.code.is_retryable() && group.is_last => {
                            replay(base.map(BaseRound::refresh_holders).transpose()?.as_ref(), 1)
                        }
                        result => result,
                    }
                });
                for replay in replays.await? {
                    for (hasher, digests) in hashers.iter_mut().zip(replay.input_digests) {
                        hasher.append_slice(digests.finish_slice());
                    }
                    output_digests.extend(full_group.is_last.then_some(replay.output_digests));
                }
            }
            offer_roots.extend(hashers.into_iter().map(RootHasher::finish_roots));
            group = full_group.build_next_group();
        }
        compare_with_manifest(&download, &offer_roots, &output_digests)?;
        Ok(Verification { round, sites, slice_count, result_bytes })
    }

    pub(crate) async fn fetch_manifest(&self, round: RoundId) -> Result<Download> {
        let reader = rand::random();
        let download = self.get_download(RoundSelector::Exactly(round), ResultVersion::Served, reader).await?;
        self.release_download(round, reader, None).await;
        Ok(download)
    }
}

/// `offer_roots` has an entry for each accepted site, and `output_digests` for each slice.
fn compare_with_manifest(
    download: &Download,
    offer_roots: &[[Digest; 2]],
    output_digests: &[Vec<Digest>],
) -> Result<()> {
    let wrong_sites: Vec<_> = (download.accepted.iter().zip(offer_roots))
        .filter(|((_, offer), roots)| !roots.contains(&offer.digest))
        .map(|((site, _), _)| format!("site {site}"))
        .collect();
    let wrong_slices: Vec<_> = (output_digests.iter().enumerate())
        .filter(|(index, digests)| iterate_sums(download).map(|(_, slices)| &slices[*index].digest).ne(*digests))
        .map(|(index, _)| index.to_string())
        .collect();
    let round = download.name.round;
    let message = if !wrong_sites.is_empty() {
        format!("the given update is not the one offered in round {round} by {}", format_list(&wrong_sites))
    } else if !wrong_slices.is_empty() {
        format!("the result of round {round} differs from the reference in slices {}", format_list(&wrong_slices))
    } else {
        return Ok(());
    };
    Err(Error::new(ErrorCode::VerificationFailed, message))
}

/// Only the last group has an output.
fn replay_slice(
    geometry: &Geometry,
    is_rounded: bool,
    slice: SliceIndex,
    group: &SiteGroup,
    mut step: Option<StepReplay>,
    worker: &mut Worker,
) -> Result<SliceReplay> {
    let (inputs, total_weight) = (&group.inputs, group.total_weight as f32);
    let mut input_digests = vec![InputDigests::default(); inputs.len()];
    let (mut hasher, mut unhashed) = (blake3::Hasher::new(), Vec::new());
    let mut unrounded_hasher = is_rounded.then(blake3::Hasher::new);
    let (mut totals, mut values) = (Vec::new(), Vec::new());
    for block in 0..geometry.get_block_count(slice) {
        worker.check_cancellation()?;
        let lanes = geometry.get_block_lanes(slice, block);
        let input_range = geometry.get_input_range(lanes.clone());
        let (averaged_runs, copied_runs): (Vec<_>, Vec<_>) = geometry
            .iterate_runs(lanes.clone())
            .partition(|run| geometry.kind == RoundKind::Average && run.lane_type != LaneType::Byte);
        totals.clear();
        totals.resize(get_length(&lanes), 0.0f32);
        values.resize(totals.len(), 0.0);
        group.read_totals(lanes.start, &mut totals)?;
        worker.buffer.resize(get_length(&input_range), 0);
        for (site_index, (source, weight)) in inputs.iter().enumerate() {
            let mut buffer = BlockBuffer::read_range(source, input_range.clone())?;
            let input = buffer.round_block(input_range.clone());
            input_digests[site_index].append_block(InputDigests::from_block(block, input.get_stored_bytes()));
            for run in &averaged_runs {
                let values = &mut values[run.lane_offset as usize..][..run.lane_count as usize];
                decode_values(run.lane_type, &input.values[run.input_offset as usize..], values);
            }
            if !copied_runs.is_empty() && group.site_count == 1 {
                worker.buffer.copy_from_slice(input.values);
            }
            let weight = *weight as f32;
            for (total, value) in totals.iter_mut().zip(&values) {
                *total += weight * value;
            }
        }
        if !group.is_last {
            group.write_totals(lanes.start, &totals)?;
            continue;
        }
        let output_start = unhashed.len();
        unhashed.resize(output_start + get_length(&geometry.get_output_range(lanes.clone())), 0);
        let output = &mut unhashed[output_start..];
        if !copied_runs.is_empty() && group.site_count > 1 {
            group.get_lowest_source().read_range(input_range.start, &mut worker.buffer)?;
        }
        for run in &copied_runs {
            let byte_count = (run.lane_count * run.lane_type.get_byte_width()) as usize;
            let bytes = &worker.buffer[run.input_offset as usize..][..byte_count];
            output[run.output_offset as usize..][..byte_count].copy_from_slice(bytes);
        }
        totals.iter_mut().for_each(|total| *total /= total_weight);
        if let Some(step) = &mut step {
            step.replay_block(lanes, &averaged_runs, &mut totals)?;
        }
        for run in &averaged_runs {
            let means = &totals[run.lane_offset as usize..][..run.lane_count as usize];
            encode_values(run.output_type, means, &mut output[run.output_offset as usize..]);
        }
        if let Some(hasher) = &mut unrounded_hasher {
            // It has the dtypes of an update, and the buffer has the copied runs.
            for run in &averaged_runs {
                let means = &totals[run.lane_offset as usize..][..run.lane_count as usize];
                encode_values(run.lane_type, means, &mut worker.buffer[run.input_offset as usize..]);
            }
            hasher.update(&worker.buffer);
        }
        let aligned_bytes = unhashed.len() / HASH_ALIGNMENT_BYTES * HASH_ALIGNMENT_BYTES;
        hasher.update(unhashed.drain(..aligned_bytes).as_slice());
    }
    hasher.update(&unhashed);
    let mut output_digests = vec![hasher.finalize().into()];
    output_digests.extend(step.into_iter().flat_map(StepReplay::finish_state));
    output_digests.extend(unrounded_hasher.map(|hasher| Digest::from(hasher.finalize())));
    Ok(SliceReplay { output_digests, input_digests })
}
