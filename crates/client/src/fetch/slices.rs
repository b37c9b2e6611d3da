//! Which blocks are still needed, and which holder may send them. No I/O.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use shardfold_core::digest::Digest;
use shardfold_core::download::tree::{BlockHash, count_blocks, merge_hashes};
use shardfold_core::ids::SliceIndex;

/// A holder looks at this many of its slices to choose the next one.
const MAX_CANDIDATE_COUNT: usize = 64;

/// Identifies a holder within one download.
pub(super) type HolderIndex = usize;

/// The blocks of one request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Piece {
    pub slice: SliceIndex,
    pub blocks: Range<u32>,
    /// How often the slice has failed its verification.
    pub attempt: u32,
}

#[derive(Default)]
struct SliceState {
    digest: Digest,
    block_count: u32,
    attempt: u32,
    holders: Vec<HolderIndex>,
    /// A repeated attempt has one source, so that another mismatch shows which copy is wrong.
    sole_holder: Option<HolderIndex>,
    /// The blocks to request, last range first.
    pending: Vec<Range<u32>>,
    /// Of the blocks that have arrived. Empty before the first.
    hashes: Vec<Option<BlockHash>>,
    written_count: u32,
    sources: BTreeSet<HolderIndex>,
    /// The sources of a failed attempt that had several.
    suspects: BTreeSet<HolderIndex>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum SliceVerification {
    Incomplete,
    /// The suspects had a part in an earlier mismatch, and none in this attempt.
    Verified {
        suspects: BTreeSet<HolderIndex>,
    },
    /// The slice is pending again. The source is known if there was only one.
    Mismatch {
        source: Option<HolderIndex>,
    },
}

/// The slices that are not verified yet.
#[derive(Default)]
pub(super) struct Slices {
    states: HashMap<SliceIndex, SliceState>,
    /// The slices with pending blocks that each holder may send.
    available: HashMap<HolderIndex, BTreeSet<SliceIndex>>,
    pending_block_count: u64,
}

impl Slices {
    pub fn add_slice(&mut self, slice: SliceIndex, byte_count: u64, digest: Digest) {
        let block_count = count_blocks(byte_count);
        self.states.insert(slice, SliceState { digest, block_count, ..SliceState::default() });
        self.return_piece(Piece { slice, blocks: 0..block_count, attempt: 0 });
    }

    pub fn is_finished(&self) -> bool {
        self.states.is_empty()
    }

    pub fn list_slices(&self) -> Vec<SliceIndex> {
        self.states.keys().copied().collect()
    }

    pub fn get_pending_block_count(&self) -> u64 {
        self.pending_block_count
    }

    pub fn count_available(&self, holder: HolderIndex) -> usize {
        self.available.get(&holder).map_or(0, BTreeSet::len)
    }

    /// Runs `change` on an unverified slice, and keeps `available` in step.
    fn update_slice<T>(&mut self, slice: SliceIndex, change: impl FnOnce(&mut SliceState) -> T) -> Option<T> {
        let state = self.states.get_mut(&slice)?;
        for &holder in &state.holders {
            self.available.entry(holder).or_default().remove(&slice);
        }
        let output = change(state);
        for &holder in &state.holders {
            if !state.pending.is_empty() && state.sole_holder.is_none_or(|sole_holder| sole_holder == holder) {
                self.available.entry(holder).or_default().insert(slice);
            }
        }
        Some(output)
    }

    pub fn set_holders(&mut self, slice: SliceIndex, holders: Vec<HolderIndex>) {
        self.update_slice(slice, |state| {
            state.sole_holder.take_if(|holder| !holders.contains(holder));
            state.holders = holders;
        });
    }

    /// Takes up to `max_count` blocks for `holder`: of its `current` slice, so that slices finish one after the other,
    /// or else of the slice whose other holders have the most work.
    pub fn take_piece(&mut self, holder: HolderIndex, current: Option<SliceIndex>, max_count: u32) -> Option<Piece> {
        let available = self.available.get(&holder)?;
        let rank_slice = |slice: &SliceIndex| {
            let others = self.states[slice].holders.iter().filter(|&&other| other != holder);
            (others.map(|&other| self.count_available(other)).min().unwrap_or(usize::MAX), rand::random::<u32>())
        };
        let slice = (current.filter(|slice| available.contains(slice)))
            .or_else(|| available.iter().copied().take(MAX_CANDIDATE_COUNT).max_by_key(rank_slice))?;
        self.take_blocks(slice, holder, max_count)
    }

    pub fn has_pending_first_attempt(&self, slice: SliceIndex) -> bool {
        self.states.get(&slice).is_some_and(|state| state.attempt == 0 && !state.pending.is_empty())
    }

    /// `slice` has pending blocks.
    pub fn take_blocks(&mut self, slice: SliceIndex, holder: HolderIndex, max_count: u32) -> Option<Piece> {
        let piece = self.update_slice(slice, |state| {
            let Range { start, end } = state.pending.pop().expect("an available slice has pending blocks");
            // An aligned piece is one extent of its holder's object.
            let middle = end.min((start + 1).next_multiple_of(max_count));
            state.pending.extend((middle < end).then_some(middle..end));
            state.sole_holder = (state.attempt > 0).then_some(holder);
            Piece { slice, blocks: start..middle, attempt: state.attempt }
        })?;
        self.pending_block_count -= piece.blocks.len() as u64;
        Some(piece)
    }

    /// Makes `piece` pending again.
    pub fn return_piece(&mut self, piece: Piece) {
        if self.states.get(&piece.slice).is_some_and(|state| state.attempt == piece.attempt) && !piece.blocks.is_empty()
        {
            self.pending_block_count += piece.blocks.len() as u64;
            self.update_slice(piece.slice, |state| {
                state.pending.push(piece.blocks);
                state.sole_holder = None;
            });
        }
    }

    /// Records the hashes of the first blocks of `piece`, where `None` is a block that did not arrive intact. Returns
    /// the runs of new blocks, which the caller writes and then passes to `finish_blocks`.
    pub fn claim_blocks(
        &mut self,
        piece: &Piece,
        holder: HolderIndex,
        hashes: &[Option<BlockHash>],
    ) -> Vec<Range<u32>> {
        let mut runs: Vec<Range<u32>> = Vec::new();
        let Some(state) = self.states.get_mut(&piece.slice).filter(|state| state.attempt == piece.attempt) else {
            return runs;
        };
        state.hashes.resize(state.block_count as usize, None);
        for (block, hash) in piece.blocks.clone().zip(hashes) {
            let known = &mut state.hashes[block as usize];
            if hash.is_some() && known.is_none() {
                *known = *hash;
                state.sources.insert(holder);
                match runs.last_mut() {
                    Some(run) if run.end == block => run.end += 1,
                    _ => runs.push(block..block + 1),
                }
            }
        }
        runs
    }

    /// Counts claimed blocks as written, and verifies the slice after its last.
    pub fn finish_blocks(&mut self, slice: SliceIndex, block_count: u32) -> SliceVerification {
        let state = self.states.get_mut(&slice).expect("a slice with claimed blocks is unverified");
        state.written_count += block_count;
        if state.written_count < state.block_count {
            return SliceVerification::Incomplete;
        }
        let state = self.update_slice(slice, std::mem::take).expect("the slice was just found");
        let SliceState { digest, block_count, attempt, holders, pending, hashes, sources, suspects, .. } = state;
        self.pending_block_count -= pending.iter().map(|blocks| blocks.len() as u64).sum::<u64>();
        if merge_hashes(&hashes.into_iter().flatten().collect::<Vec<_>>()) == digest {
            self.states.remove(&slice);
            return SliceVerification::Verified { suspects: &suspects - &sources };
        }
        let (attempt, source) = (attempt + 1, sources.first().copied().filter(|_| sources.len() == 1));
        let suspects = if source.is_some() { &suspects - &sources } else { &suspects | &sources };
        self.states
            .insert(slice, SliceState { digest, block_count, attempt, holders, suspects, ..SliceState::default() });
        self.return_piece(Piece { slice, blocks: 0..block_count, attempt });
        SliceVerification::Mismatch { source }
    }
}

#[cfg(test)]
mod tests {
    use shardfold_core::download::tree::BLOCK_BYTES;

    use super::*;

    const SLICE: SliceIndex = SliceIndex(0);
    const HASHES: [BlockHash; 3] = [[1; 32], [2; 32], [3; 32]];

    fn create_slices() -> Slices {
        let mut slices = Slices::default();
        slices.add_slice(SLICE, 3 * BLOCK_BYTES as u64, merge_hashes(&HASHES));
        slices.set_holders(SLICE, vec![0, 1]);
        slices
    }

    #[test]
    fn write_a_block_once_when_two_holders_send_it() {
        let mut slices = create_slices();
        let piece = slices.take_piece(0, None, 8).unwrap();
        slices.return_piece(piece.clone());
        assert_eq!(slices.claim_blocks(&piece, 0, &[Some(HASHES[0]), None, Some(HASHES[2])]), [0..1, 2..3]);
        assert_eq!(slices.finish_blocks(SLICE, 2), SliceVerification::Incomplete);
        let duplicate = slices.take_piece(1, None, 2).unwrap();
        assert_eq!(slices.claim_blocks(&duplicate, 1, &[Some([9; 32]), Some(HASHES[1])]).pop(), Some(1..2));
        assert_eq!(slices.finish_blocks(SLICE, 1), SliceVerification::Verified { suspects: BTreeSet::new() });
        assert!(slices.is_finished() && slices.get_pending_block_count() == 0 && slices.count_available(0) == 0);
    }

    #[test]
    fn repeat_a_wrong_slice_from_one_holder_and_ignore_late_blocks() {
        let mut slices = create_slices();
        let piece = slices.take_piece(0, None, 8).unwrap();
        slices.claim_blocks(&piece, 0, &[Some([9; 32]); 3]);
        assert_eq!(slices.finish_blocks(SLICE, 3), SliceVerification::Mismatch { source: Some(0) });
        assert!(slices.claim_blocks(&piece, 0, &[Some([9; 32])]).is_empty());
        assert_eq!(slices.take_piece(1, None, 1), Some(Piece { slice: SLICE, blocks: 0..1, attempt: 1 }));
        assert_eq!(slices.take_piece(0, None, 1), None);
    }
}
