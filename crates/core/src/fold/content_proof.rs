//! Ties the bytes that a task adds to the BLAKE3 hash in their site's offer. A site can forge their checksum.
//!
//! A task chains each site's block hashes into the slice's content hash, and the site lists the content hashes of all
//! slices, which chain into the offer's digest.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};

use super::rows::RowMap;
use crate::digest::{ContentHashes, Digest, SliceChecksum, hash_children};
use crate::ids::{SiteId, SliceIndex};

/// A random key for 64-bit tags. No tag leaves the process, so a site can find two equal tags, or equal sums of tags, only by chance.
#[derive(Default)]
pub(super) struct TagKey(RandomState);

impl TagKey {
    fn compute_slice_tag(&self, content_hash: Digest) -> u64 {
        self.0.hash_one(content_hash)
    }

    /// Returns what a block of a summarized site adds to the summaries' checksum.
    pub fn compute_block_tag(&self, site: SiteId, block: u32, content_hash: Digest) -> SliceChecksum {
        SliceChecksum::from_tag(self.0.hash_one((site, block, content_hash)))
    }
}

/// What one site has proven of its slices' content hashes. Tags are indexed by `RowMap::find_slice_position`.
#[derive(Default)]
pub(super) struct ProvenContent {
    /// How many tags the last `UploadCommand::ProveContent` was sent for.
    pub requested_count: u32,
    tags: Box<[u64]>,
    partial: Option<Box<PartialProof>>,
}

struct PartialProof {
    next_slice: u32,
    content_hash: Digest,
    tags: Box<[u64]>,
}

impl ProvenContent {
    pub fn is_proof_due(&self) -> bool {
        self.tags.len() < self.requested_count as usize
    }

    pub fn has_hash(&self, slice: SliceIndex, content_hash: Digest, rows: &RowMap, key: &TagKey) -> bool {
        rows.find_slice_position(slice).and_then(|position| self.tags.get(position))
            == Some(&key.compute_slice_tag(content_hash))
    }

    /// Returns false if `part` is out of order, or ends a list of `slice_count` hashes that does not lead to `root`.
    pub fn record_hashes(
        &mut self,
        part: &ContentHashes,
        (slice_count, root): (u32, Digest),
        rows: &RowMap,
        key: &TagKey,
    ) -> bool {
        if part.first_slice.0 == 0 {
            let tags = vec![0; rows.count_slices()].into();
            self.partial = Some(Box::new(PartialProof { next_slice: 0, content_hash: Digest::default(), tags }));
        }
        let Some(mut proof) = self.partial.take().filter(|proof| proof.next_slice == part.first_slice.0) else {
            return false;
        };
        for hash in part.iterate_hashes() {
            let position = rows.find_slice_position(SliceIndex(proof.next_slice));
            if let Some(tag) = position.and_then(|position| proof.tags.get_mut(position)) {
                *tag = key.compute_slice_tag(hash);
            }
            (proof.next_slice, proof.content_hash) = (proof.next_slice + 1, hash_children(&proof.content_hash, &hash));
        }
        if proof.next_slice < slice_count {
            self.partial = Some(proof);
            return true;
        }
        let is_valid =
            proof.next_slice == slice_count && hash_children(&part.checksum_root, &proof.content_hash) == root;
        if is_valid {
            self.tags = proof.tags;
        }
        is_valid
    }
}

/// The content hash of a slice's leading blocks. Blocks may be inserted in any order.
#[derive(Default)]
pub(super) struct HashChain {
    pub content_hash: Digest,
    next_block: u32,
    /// The hashes that wait for an earlier block. Each belongs to a started row, which bounds their count.
    later_hashes: BTreeMap<u32, Digest>,
}

impl HashChain {
    pub fn insert_block(&mut self, block: u32, hash: Digest) {
        if block != self.next_block {
            self.later_hashes.insert(block, hash);
            return;
        }
        let mut next_hash = Some(hash);
        while let Some(hash) = next_hash {
            (self.content_hash, self.next_block) = (hash_children(&self.content_hash, &hash), self.next_block + 1);
            next_hash = self.later_hashes.remove(&self.next_block);
        }
        if self.later_hashes.is_empty() {
            // An emptied map keeps its node.
            self.later_hashes = BTreeMap::new();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::digest::{DigestTree, InputDigests, SliceDigests, hash_block};

    const SLICE_COUNT: u32 = 100;

    fn build_slices(first_value: u32) -> Vec<SliceDigests> {
        let values = first_value..first_value + SLICE_COUNT;
        values.map(|value| InputDigests::from_block(0, &value.to_le_bytes()).finish_slice()).collect()
    }

    #[test]
    fn chain_blocks_in_any_order() {
        let (mut expected, mut chain) = (InputDigests::default(), HashChain::default());
        (0..5).for_each(|block| expected.append_block(InputDigests::from_block(block, &[block as u8])));
        [2, 1, 4, 0, 3].into_iter().for_each(|block| chain.insert_block(block, hash_block(&[block as u8])));
        assert_eq!(chain.content_hash, expected.finish_slice().content_hash);
    }

    #[test]
    fn prove_only_the_slices_that_were_assigned_before_the_first_part() {
        let (slices, key, mut rows) = (build_slices(0), TagKey::default(), RowMap::default());
        let (tree, mut content) = (DigestTree::new(&slices), ProvenContent::default());
        let list_proven = |content: &ProvenContent, rows: &RowMap| {
            let is_proven =
                |&index: &u32| content.has_hash(SliceIndex(index), slices[index as usize].content_hash, rows, &key);
            Vec::from_iter((0..SLICE_COUNT).filter(is_proven))
        };
        rows.append_slice(SliceIndex(99), 1);
        for (earlier, expected) in [(&[][..], &[99][..]), (&[99], &[3, 99])] {
            for part in tree.iterate_content_hashes() {
                assert_eq!(list_proven(&content, &rows), earlier);
                assert!(content.record_hashes(&part, (SLICE_COUNT, tree.get_root()), &rows, &key));
                rows.append_slice(SliceIndex(3), 1);
            }
            assert_eq!(list_proven(&content, &rows), expected);
        }
    }

    #[test]
    fn refuse_a_list_with_a_part_of_another_update_or_without_a_part() {
        let trees = [0, 1].map(|value| DigestTree::new(&build_slices(value)));
        let [own, other] = trees.each_ref().map(|tree| Vec::from_iter(tree.iterate_content_hashes()));
        let (key, mut rows) = (TagKey::default(), RowMap::default());
        rows.append_slice(SliceIndex(0), 1);
        for parts in [vec![&other[0], &own[1], &own[2]], vec![&own[0], &own[2]], vec![&own[1]]] {
            let (mut content, offer) = (ProvenContent::default(), (SLICE_COUNT, trees[0].get_root()));
            assert!(!parts.into_iter().all(|part| content.record_hashes(part, offer, &rows, &key)));
            assert!(content.tags.is_empty());
        }
    }
}
