//! The archives that retention waits for, and the messages that follow `DataRequest::Archive` and `ImportState`.
//!
//! The operator signs each URL, so no aggregator has S3 credentials.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::assignment::CopyOrder;
use crate::error::Error;
use crate::ids::RoundId;
use crate::sum_name::{SumKey, SumName};

pub const MAX_PART_MESSAGE_BYTES: usize = 512 << 10;

/// One part of a multipart upload: `header_bytes` that the operator sends, and then the excerpts.
///
/// The signature covers the part's checksum, so the aggregator assembles the part twice. The header's bytes follow this
/// message, and again the signed URL.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchivePart {
    pub header_bytes: u64,
    /// The first batch. Each pass requests the later ones with `ArchiveReply::Batch`.
    pub excerpts: Vec<SliceExcerpt>,
    /// The byte count of each later batch. It is empty for an aggregator below feature version 4.
    #[serde(default)]
    pub later_batch_bytes: Vec<u64>,
}

/// The aggregator reads and verifies the whole slice, from its own disk or else from the order's first source.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SliceExcerpt {
    pub order: CopyOrder,
    /// Disjoint byte ranges of the slice, in ascending order.
    pub ranges: Vec<Range<u64>>,
}

impl ArchivePart {
    pub fn count_bytes(&self) -> u64 {
        let ranges = self.excerpts.iter().flat_map(|excerpt| &excerpt.ranges);
        let first_batch_bytes: u64 = ranges.map(|range| range.end.saturating_sub(range.start)).sum();
        self.header_bytes + first_batch_bytes + self.later_batch_bytes.iter().sum::<u64>()
    }
}

/// From the aggregator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ArchiveReply {
    /// Sent every `PING_INTERVAL_MS`.
    Ping,
    /// The aggregator has the memory for one more part. The operator sends the `ArchivePart`.
    Ready,
    /// The operator sends the `Vec<SliceExcerpt>` of the part's batch with this index, which is above 0.
    Batch(usize),
    /// The value of the part's `Content-MD5` header. The operator sends the signed URL.
    Checksum(String),
    /// During an import. The operator sends the bytes of this slice of the optimizer state.
    Missing(SumKey),
    /// The aggregator lacks no imported state at present.
    Imported,
    Stored {
        entity_tag: String,
    },
    Failed(Error),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArchiveDestination {
    /// `s3://BUCKET/PREFIX`, without a final slash.
    pub url: String,
    /// `None` for Amazon's S3. Two stores can have buckets of one name.
    pub endpoint: Option<String>,
}

impl fmt::Display for ArchiveDestination {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.url)?;
        self.endpoint.iter().try_for_each(|endpoint| write!(formatter, " at {endpoint}"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ArchiveChange {
    /// Without `first_round`, a known archive continues, and a new one starts at the latest kept round.
    Start {
        first_round: Option<RoundId>,
    },
    /// The store has this result. It is named in full, because a restored cluster can use a round's number again.
    Record(SumName),
    Stop,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    pub destination: ArchiveDestination,
    /// The oldest kept round that the archive lacks.
    pub next_round: Option<RoundId>,
    /// The time since that round committed, or 0.
    pub lag_ms: u64,
    pub unarchived_round_count: u64,
    /// Those of the unarchived rounds that `keep_rounds` no longer covers.
    pub retained_round_count: u64,
}
