//! Ties the blocks that a site sends to those that it offered, without any work by the aggregators.
//!
//! The pass before the offer tags each block with GMAC under a random key, and each later read is compared with that
//! tag before it is sent. Neither the key nor a tag leaves the site, so no change of an update keeps its tags except by
//! chance, unlike its XXH3 checksums. journal/upload-hashing.md has the alternatives.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use shardfold_core::ids::SliceIndex;

/// The secret of one update's tags. The site's ranks share it, and the digest cache stores it.
pub(crate) type TagSecret = [u8; 16];

pub(crate) struct TagKey(LessSafeKey);

impl TagKey {
    pub fn new(secret: &TagSecret) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, secret).expect("the secret has the length of a key")))
    }

    /// A nonce is used for each read of its block. That weakens GMAC only against someone who sees the tags.
    pub fn compute_tag(&self, slice: SliceIndex, block: u32, bytes: &[u8]) -> u64 {
        let nonce = Nonce::from(&[slice.0, block, 0]);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::from(bytes), &mut []).expect("a block is short enough");
        u64::from_le_bytes(*tag.as_ref().first_chunk().expect("a tag has 16 bytes"))
    }
}

/// The tags of all blocks of an offered update.
pub(super) struct BlockTags {
    key: TagKey,
    /// Indexed by slice, and then by block.
    tags: Vec<Vec<u64>>,
}

impl BlockTags {
    pub fn new(secret: &TagSecret, tags: Vec<Vec<u64>>) -> Self {
        Self { key: TagKey::new(secret), tags }
    }

    pub fn is_offered_block(&self, slice: SliceIndex, block: u32, bytes: &[u8]) -> bool {
        #[cfg(feature = "failpoints")]
        fail::fail_point!("client-skip-tag-check", |_| true);
        let offered = self.tags.get(slice.0 as usize).and_then(|tags| tags.get(block as usize));
        offered == Some(&self.key.compute_tag(slice, block, bytes))
    }
}

#[cfg(test)]
mod tests {
    use shardfold_core::digest::SliceChecksum;

    use super::*;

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
        let tags = BlockTags::new(&[7; 16], vec![vec![tag; 2]; 2]);
        assert!(tags.is_offered_block(SliceIndex(0), 0, &offered));
        assert!(!tags.is_offered_block(SliceIndex(0), 0, &changed));
        for (slice, block) in [(0, 1), (1, 0), (0, 2), (2, 0)] {
            assert!(!tags.is_offered_block(SliceIndex(slice), block, &offered));
        }
        assert!(!BlockTags::new(&[8; 16], vec![vec![tag]]).is_offered_block(SliceIndex(0), 0, &offered));
    }
}
