//! Ties the blocks that a site sends to those that it offered, without any work by the aggregators.
//!
//! The pass before the offer tags each block under a random key, and each later read is compared with that tag before
//! it is sent. Neither the key nor a tag leaves the site, so no change of an update keeps its tags except by chance,
//! unlike its XXH3 checksums.
//!
//! A tag is the GMAC of the NH hashes of the block's chunks. journal/upload-hashing.md has the alternatives.

use std::ops::Range;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use shardfold_core::ids::SliceIndex;

use super::nh::NhKey;
use super::tag_list::TagList;

/// The secret of one update's tags. The site's ranks share it, and the digest cache stores it.
pub(crate) type TagSecret = [u8; 16];

pub(crate) struct TagKey {
    nh_key: Box<NhKey>,
    gmac_key: LessSafeKey,
}

impl TagKey {
    pub fn new(secret: &TagSecret) -> Self {
        let mut stream = blake3::Hasher::new_derive_key("shardfold block tags").update(secret).finalize_xof();
        let (nh_key, mut gmac_key) = (Box::new(NhKey::generate_key(|bytes| stream.fill(bytes))), [0; 16]);
        stream.fill(&mut gmac_key);
        Self {
            nh_key,
            gmac_key: LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &gmac_key).expect("it has the length of a key")),
        }
    }

    /// A nonce is used for each read of its block. That weakens GMAC only against someone who sees the tags.
    pub fn compute_tag(&self, slice: SliceIndex, block: u32, bytes: &[u8]) -> u64 {
        let hashes = self.nh_key.hash_chunks(bytes);
        let (nonce, hashes) =
            (Nonce::from(&[slice.0, block, bytes.len() as u32]), bytemuck::cast_slice::<_, u8>(&hashes));
        let tag = self
            .gmac_key
            .seal_in_place_separate_tag(nonce, Aad::from(hashes), &mut [])
            .expect("a block is short enough");
        u64::from_le_bytes(*tag.as_ref().first_chunk().expect("a tag has 16 bytes"))
    }
}

/// The tags of all blocks of an offered update.
pub(super) struct BlockTags {
    key: TagKey,
    /// In the order of the slices, and then of their blocks.
    tags: TagList,
    /// The indexes of each slice's tags.
    slices: Vec<Range<usize>>,
}

/// Returns the indexes of the tags of consecutive slices with `block_counts`.
pub(super) fn locate_slice_tags(block_counts: impl Iterator<Item = u32>) -> Vec<Range<usize>> {
    let locate_slice = |end: &mut usize, count: u32| Some(std::mem::replace(end, *end + count as usize)..*end);
    block_counts.scan(0, locate_slice).collect()
}

impl BlockTags {
    pub fn new(secret: &TagSecret, tags: TagList, block_counts: impl Iterator<Item = u32>) -> Self {
        Self { key: TagKey::new(secret), tags, slices: locate_slice_tags(block_counts) }
    }

    pub fn is_offered_block(&self, slice: SliceIndex, block: u32, bytes: &[u8]) -> bool {
        #[cfg(feature = "failpoints")]
        fail::fail_point!("client-skip-tag-check", |_| true);
        let offered = self.slices.get(slice.0 as usize).and_then(|indexes| indexes.clone().nth(block as usize));
        offered.and_then(|index| self.tags.get_tag(index)) == Some(self.key.compute_tag(slice, block, bytes))
    }
}

#[cfg(test)]
mod tests {
    use shardfold_core::digest::SliceChecksum;

    use super::*;

    #[test]
    fn change_the_tag_with_any_byte_and_with_the_length() {
        let (key, mut bytes) = (TagKey::new(&[3; 16]), vec![0; 5000]);
        let mut tags: std::collections::HashSet<_> =
            (0..=bytes.len()).map(|length| key.compute_tag(SliceIndex(0), 0, &bytes[..length])).collect();
        for index in 0..bytes.len() {
            bytes[index] = 0x80;
            tags.insert(key.compute_tag(SliceIndex(0), 0, &bytes));
            bytes[index] = 0;
        }
        assert_eq!(tags.len(), 2 * bytes.len() + 1);
    }

    #[test]
    fn refuse_a_block_with_the_offered_checksum_or_at_another_index() {
        // XXH3 multiplies odd words by even words XOR its default secret. Where that is 0, two sign flips cancel.
        let mut words = [1f32.to_bits(); 1024];
        (words[0], words[16]) = (0x396C_FEB8, 0x2C81_017C);
        let offered = words.map(u32::to_le_bytes).concat();
        [1, 17].into_iter().for_each(|index| words[index] ^= 1 << 31);
        let changed = words.map(u32::to_le_bytes).concat();
        assert_eq!(SliceChecksum::from_block(0, &offered), SliceChecksum::from_block(0, &changed));

        let tag = TagKey::new(&[7; 16]).compute_tag(SliceIndex(0), 0, &offered);
        let build_tags = |secret| {
            let mut tags = TagList::default();
            tags.append_tags(&[tag; 4]).unwrap();
            BlockTags::new(secret, tags, [2, 2].into_iter())
        };
        let tags = build_tags(&[7; 16]);
        assert!(tags.is_offered_block(SliceIndex(0), 0, &offered));
        assert!(!tags.is_offered_block(SliceIndex(0), 0, &changed));
        for (slice, block) in [(0, 1), (1, 0), (0, 2), (2, 0)] {
            assert!(!tags.is_offered_block(SliceIndex(slice), block, &offered));
        }
        assert!(!build_tags(&[8; 16]).is_offered_block(SliceIndex(0), 0, &offered));
    }
}
