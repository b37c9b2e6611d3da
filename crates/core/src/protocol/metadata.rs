//! The copy of the replicated state that each aggregator stores.
//!
//! It shows when the coordinators were restored from an old copy, and it holds what they then lack.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::ids::{RoundId, RoundSet, TimelineId, Version};

/// Names one replicated state. A version alone does not, because a restored log uses its indexes again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub timeline: TimelineId,
    pub version: Version,
}

/// An aggregator stores a head after its configuration and the records of its newest kept rounds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MetadataHead {
    pub position: Position,
    /// Of two heads, the one with more timelines is later, whatever their versions.
    pub timeline_count: u64,
    /// When this changes, a round number may have got another record.
    pub fork_count: u64,
    /// The last change of `MetadataPart::Configuration`.
    pub configuration: Position,
    pub last_round: RoundId,
    #[serde(default)]
    pub has_last_round_ended: bool,
    pub rounds: RoundSets,
    /// The aggregator's own private address, which a restored coordinator may not know.
    pub address: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundSets {
    pub committed: RoundSet,
    pub kept: RoundSet,
    pub pinned: RoundSet,
    pub hidden: RoundSet,
    /// Rounds that have ended and have no record. Each of them may have committed.
    #[serde(default)]
    pub unrecorded: RoundSet,
}

/// Aggregators store the parts without decoding them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MetadataPart {
    /// A `cluster::Configuration`.
    Configuration,
    /// The `cluster::Round` of a kept round.
    Round(RoundId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MetadataChunk {
    pub bytes: ByteBuf,
    pub is_last: bool,
    /// Of the whole part, which can change between two chunks.
    pub checksum: u64,
}

/// The latest states that one aggregator has seen.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Witness {
    pub stored: Option<MetadataHead>,
    /// The assignment that this process has applied.
    pub assigned: Position,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryOptions {
    /// Go on without the aggregators that have not reported.
    pub skip_silent: bool,
    /// Give up the rounds that cannot be recovered.
    pub discard_unrecoverable: bool,
}

/// The key of the last history row that a backup has.
pub type BackupCursor = (Version, RoundId);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BackupRecord {
    pub bytes: ByteBuf,
    /// `None` in the last record.
    pub next: Option<BackupCursor>,
}
