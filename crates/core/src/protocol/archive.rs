//! The messages that follow `DataRequest::Archive`. The operator signs each URL, so no aggregator has S3 credentials.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::assignment::CopyOrder;
use crate::error::Error;

pub const MAX_PART_MESSAGE_BYTES: usize = 512 << 10;

/// One part of a multipart upload: the `header_bytes` payload bytes that follow this message, and then the excerpts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchivePart {
    pub url: String,
    pub header_bytes: u64,
    pub excerpts: Vec<SliceExcerpt>,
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
        self.header_bytes + ranges.map(|range| range.end.saturating_sub(range.start)).sum::<u64>()
    }
}

/// From the aggregator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ArchiveReply {
    /// Sent every `PING_INTERVAL_MS`.
    Ping,
    /// The aggregator has the memory for one more part. The operator sends the `ArchivePart`.
    Ready,
    Stored {
        entity_tag: String,
    },
    Failed(Error),
}
