//! The names of sums. `chain` and `step` derive them from the inputs, so equal keys mean equal bytes.

use serde::{Deserialize, Serialize};

use crate::digest::Digest;
use crate::ids::{RoundId, SliceIndex};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SumKind {
    /// Float32 totals. The content digest is the `SliceChecksum` of its blocks.
    Partial,
    /// The result's bytes. The content digest is their BLAKE3 hash.
    Final,
    // Optimizer state: one float32 for each lane. The content digest is the BLAKE3 hash.
    Velocity,
    FirstMoment,
    SecondMoment,
    /// The result before it is rounded to 16 bits.
    MasterWeights,
    /// In a round whose `Final` is rounded to a `ResultDtype`: the bytes that it would otherwise have. The content digest
    /// is their BLAKE3 hash. Needs feature version 7.
    Unrounded,
}

impl SumKind {
    /// Returns whether sites may read it.
    pub fn is_result(self) -> bool {
        matches!(self, Self::Final | Self::Unrounded)
    }
}

/// Names one pass's output across all slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SumName {
    pub round: RoundId,
    pub kind: SumKind,
    /// The hash of the ordered prefix of (site, weight, digest).
    pub prefix: Digest,
}

/// Names one slice of one pass's output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SumKey {
    pub name: SumName,
    pub slice: SliceIndex,
}
