//! The content digest of a sum.

use crate::digest::{Digest, SliceChecksum};
use crate::sum_name::SumKind;

/// Hashes a sum's bytes in order.
pub enum ContentHasher {
    Partial { checksum: SliceChecksum, block_bytes: usize, next_block: u32 },
    Final(Box<blake3::Hasher>),
}

impl ContentHasher {
    pub fn new(kind: SumKind, block_bytes: usize) -> Self {
        match kind {
            SumKind::Partial => Self::Partial { checksum: SliceChecksum::default(), block_bytes, next_block: 0 },
            _ => Self::Final(Box::default()),
        }
    }

    /// For a partial sum, `bytes` is a whole number of blocks unless it ends the sum.
    pub fn update(&mut self, bytes: &[u8]) {
        match self {
            Self::Partial { checksum, block_bytes, next_block } => {
                for block in bytes.chunks(*block_bytes) {
                    checksum.add(SliceChecksum::from_block(*next_block, block));
                    *next_block += 1;
                }
            }
            Self::Final(hasher) => {
                hasher.update(bytes);
            }
        }
    }

    pub fn finalize(&self) -> Digest {
        match self {
            Self::Partial { checksum, .. } => checksum.to_digest(),
            Self::Final(hasher) => hasher.finalize().into(),
        }
    }
}
