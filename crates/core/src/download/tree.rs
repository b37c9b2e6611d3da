//! A slice's BLAKE3 digest from the hashes of its blocks, so that blocks can arrive in any order or be left out.

use std::ops::Range;

use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};

use crate::digest::Digest;

/// The unit of requests, compression and verification in a download. Each block is a whole BLAKE3 subtree.
pub const BLOCK_BYTES: usize = 64 << 10;
/// A holder builds an object in aligned chunks of this many blocks, and sends up to one chunk with a system call.
pub const CHUNK_BLOCK_COUNT: u32 = 8;
/// A reader requests at most this many blocks with one message, and a holder sends as many in one turn.
pub const MAX_RUN_BLOCK_COUNT: u32 = 32;

/// A subtree's chaining value, or the digest itself if the slice has one block.
pub type BlockHash = [u8; 32];

pub fn count_blocks(slice_bytes: u64) -> u32 {
    slice_bytes.div_ceil(BLOCK_BYTES as u64) as u32
}

/// Returns the bytes of `blocks`, counted from the start of their slice.
pub fn locate_blocks(blocks: Range<u32>, slice_bytes: u64) -> Range<u64> {
    let get_offset = |block: u32| slice_bytes.min(u64::from(block) * BLOCK_BYTES as u64);
    get_offset(blocks.start)..get_offset(blocks.end)
}

pub fn hash_block(block: u32, bytes: &[u8], slice_bytes: u64) -> BlockHash {
    if count_blocks(slice_bytes) == 1 {
        return blake3::hash(bytes).into();
    }
    blake3::Hasher::new().set_input_offset(u64::from(block) * BLOCK_BYTES as u64).update(bytes).finalize_non_root()
}

/// `hashes` has every block of a slice.
pub fn merge_hashes(hashes: &[BlockHash]) -> Digest {
    if let [digest] = hashes {
        return Digest(*digest);
    }
    let [left, right] = merge_halves(hashes);
    merge_subtrees_root(&left, &right, Mode::Hash).into()
}

fn merge_halves(hashes: &[BlockHash]) -> [BlockHash; 2] {
    <[_; 2]>::from(hashes.split_at(hashes.len().next_power_of_two() / 2)).map(|half| {
        if let [hash] = half {
            return *hash;
        }
        let [left, right] = merge_halves(half);
        merge_subtrees_non_root(&left, &right, Mode::Hash)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn match_the_sequential_digest() {
        let content: Vec<u8> = (0..10 * BLOCK_BYTES).map(|index| (index % 251) as u8).collect();
        for length in (1..10).flat_map(|count| [count * BLOCK_BYTES - 1, count * BLOCK_BYTES, count * BLOCK_BYTES + 1])
        {
            let blocks = (0..).zip(content[..length].chunks(BLOCK_BYTES));
            let hashes: Vec<_> = blocks.map(|(block, bytes)| hash_block(block, bytes, length as u64)).collect();
            assert_eq!(merge_hashes(&hashes), Digest::hash_parts(&[&content[..length]]), "length={length}");
        }
    }
}
