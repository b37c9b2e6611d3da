//! The copy of the replicated state that each aggregator stores.
//!
//! It shows when the coordinators were restored from an old copy, and it holds what they then lack.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::opening::RoundOpening;
use crate::feature_version::FeatureVersion;
use crate::ids::{RoundId, RoundSet, TimelineId, Version};

/// Aggregators fetch this many pages of actions, and the records of this many recent rounds besides the kept ones.
pub const MIRRORED_RECORD_COUNT: u64 = 1024;
/// A page has the actions of this many consecutive versions.
pub const PAGE_VERSION_COUNT: u64 = 256;

/// Names one replicated state. A version alone does not, because a restored log uses its indexes again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub timeline: TimelineId,
    pub version: Version,
}

/// The latest Raft terms of one timeline, by the version of their first command.
pub type Terms = BTreeMap<Version, u64>;

/// An aggregator stores a head after its configuration and its newest records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MetadataHead {
    pub position: Position,
    /// That of the cluster. A release before 0.8.0 names none.
    #[serde(default)]
    pub feature_version: FeatureVersion,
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
    #[serde(default)]
    pub actions: ActionPages,
    #[serde(default)]
    pub retired_ca_count: u32,
    /// `None` if the last round has ended, and in a head of release 0.2.0.
    #[serde(default)]
    pub live_round: Option<Box<RoundOpening>>,
    /// `None` unless `recover --skip-silent` has left a gap in the numbers up to `last_round`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opened_rounds: Option<RoundSet>,
    /// When the schedule last opened a round, on the cluster clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scheduled_at_ms: Option<u64>,
    /// A write quorum has stored the end of this round. A later leader may hear from no such quorum.
    #[serde(default)]
    pub last_confirmed_round: RoundId,
    /// Of the timeline of `position`. Empty before feature version 7.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub terms: Terms,
    /// Only in a report: the rounds and the pages that the aggregator still has, beyond those that it must store.
    #[serde(default, skip_serializing_if = "are_empty")]
    pub surplus_records: [RoundSet; 2],
    /// Only in a response. The aggregator keeps it in memory, for coordinators that have all rebooted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster_time: Option<ClusterTime>,
}

/// A reading of the coordinators' steady clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterTime {
    pub now_ms: u64,
    /// How often a leader has started from an estimate. Readings with different counts may differ.
    pub estimate_count: u64,
}

fn are_empty(sets: &[RoundSet; 2]) -> bool {
    sets.iter().all(RoundSet::is_empty)
}

/// `opened` is `None` if every number up to `last_round` was used.
pub(crate) fn expand_opened_rounds(opened: Option<&RoundSet>, last_round: RoundId) -> RoundSet {
    opened.cloned().unwrap_or_else(|| {
        let mut rounds = RoundSet::new();
        rounds.insert_range(1..=last_round.0);
        rounds
    })
}

impl MetadataHead {
    /// Returns false if an unconfirmed commit has replaced the latest round that a restore would return to. A leader before
    /// release 0.5.0 names no confirmed round.
    pub fn keeps_confirmed_commit(&self) -> bool {
        let RoundSets { committed, kept, .. } = &self.rounds;
        let confirmed = committed.iter().rev().find(|&round| round <= self.last_confirmed_round.0);
        let mut later_rounds = committed.iter().rev().take_while(|&round| Some(round) >= confirmed);
        confirmed.is_none() || confirmed == committed.max() || later_rounds.all(|round| kept.contains(round))
    }

    pub fn get_last_ended_round(&self) -> RoundId {
        RoundId(self.last_round.0.saturating_sub(u64::from(!self.has_last_round_ended)))
    }

    pub fn collect_opened_rounds(&self) -> RoundSet {
        expand_opened_rounds(self.opened_rounds.as_ref(), self.last_round)
    }

    /// Returns the kept rounds, and those of the last `recent_count` ended rounds that have a record.
    pub fn collect_mirrored_rounds(&self, recent_count: u64) -> RoundSet {
        let mut rounds = self.collect_opened_rounds();
        if !self.has_last_round_ended {
            rounds.remove(self.last_round.0);
        }
        if let Some(first) = rounds.select(rounds.len().saturating_sub(recent_count)) {
            rounds.remove_range(..first);
        }
        (rounds - &self.rounds.unrecorded) | &self.rounds.kept
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ActionPages {
    /// The newest pages that have an action.
    pub indexes: roaring::RoaringTreemap,
    /// The pages have every action since the cluster's creation.
    pub is_complete: bool,
    /// No action has a higher version.
    pub last_version: Version,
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
    /// Rounds that `round delete` has removed.
    #[serde(default, skip_serializing_if = "RoundSet::is_empty")]
    pub deleted: RoundSet,
}

/// Aggregators store the parts without decoding them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MetadataPart {
    /// A `cluster::Configuration`.
    Configuration,
    /// The `cluster::Round` of an ended round.
    Round(RoundId),
    /// The `ActionRecord`s of the page with this index.
    Actions(u64),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MetadataChunk {
    pub bytes: ByteBuf,
    pub is_last: bool,
    /// Of the whole part, which can change between two chunks.
    pub checksum: u64,
    /// With any of these, the chunk is a delta: they and `bytes` make up the whole part.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub base_copies: Vec<BaseCopy>,
}

/// `length` bytes at `offset` of the reader's earlier copy, which are inserted at `position` of `MetadataChunk::bytes`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BaseCopy {
    pub position: usize,
    pub offset: u64,
    pub length: u64,
}

pub enum DeltaPiece<'a> {
    Bytes(&'a [u8]),
    Base { offset: u64, length: u64 },
}

impl MetadataChunk {
    /// Returns the content in order, or `None` if the positions of `base_copies` descend or exceed `bytes`.
    pub fn list_pieces(&self) -> Option<Vec<DeltaPiece<'_>>> {
        let (mut pieces, mut start) = (Vec::new(), 0);
        for &BaseCopy { position, offset, length } in &self.base_copies {
            pieces.extend([DeltaPiece::Bytes(self.bytes.get(start..position)?), DeltaPiece::Base { offset, length }]);
            start = position;
        }
        pieces.push(DeltaPiece::Bytes(&self.bytes[start..]));
        Some(pieces)
    }
}

/// The latest states that one aggregator has seen.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PositionReport {
    pub stored: Option<MetadataHead>,
    /// The assignment that this process has applied.
    pub assigned: Position,
    /// It has not yet fetched the record of every kept round of `stored`.
    #[serde(default)]
    pub lacks_records: bool,
    /// It has space for further records of deleted rounds or of actions, and has not yet fetched them.
    #[serde(default)]
    pub lacks_old_records: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryOptions {
    /// Go on without the aggregators that have not reported.
    pub skip_silent: bool,
    /// Give up the rounds that cannot be recovered.
    pub discard_unrecoverable: bool,
    /// The operator asserts that no coordinator runs on an old disk, so `skip_silent` need not skip round numbers.
    #[serde(default)]
    pub trust_disks: bool,
}

/// The key of the last history row that a backup has.
pub type BackupCursor = (Version, RoundId);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BackupRecord {
    pub bytes: ByteBuf,
    /// `None` in the last record.
    pub next: Option<BackupCursor>,
    /// The records of two timelines may be of different logs. `None` from a leader before release 0.6.0.
    #[serde(default)]
    pub timeline: Option<TimelineId>,
}
