//! The messages on a connection to an aggregator. Payload bytes follow their message, outside the frame.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardfold_codec::Codec;

use super::download::DownloadRequest;
use super::metadata::MetadataPart;
use crate::digest::{ContentHashes, Digest, SliceChecksum, SliceProof};
use crate::error::Error;
use crate::ids::{RoundId, SiteId, SliceIndex};
use crate::rebase::LaneMask;
use crate::sum_name::SumKey;

/// The site ID under which an operator uploads in a publish round.
pub const PUBLISHER_SITE: SiteId = SiteId(0);
/// An aggregator sends a message on each upload connection at least this often.
pub const PING_INTERVAL_MS: u64 = 1000;
/// The round trips that open an upload connection: TCP, TLS and the request.
pub const OPENING_ROUND_TRIP_COUNT: u16 = 3;

/// What the dialing side asks for. The reply is a `Result<u64>`. A connection has one request, which `Stripe` may precede.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DataRequest {
    /// After `Ok(0)` the connection carries `UploadCommand` and `UploadReply`. A retryable error asks for a backoff.
    Upload { round: RoundId },
    /// Asks for up to `count` further connections to carry what follows the next request. The reply is how many may `Join`.
    Stripe { stream: u64, count: u32 },
    /// After `Ok(0)` the connection carries segments of that stream.
    Join { stream: u64 },
    /// After `Ok(0)` the connection carries `ReadReply`. A `ReadCommand` need not wait for it.
    Download(DownloadRequest),
    /// The reader's digest check failed, so the holder verifies its copy now. The reply is `Ok(0)`.
    Scrub { key: SumKey },
    /// The reply is `Ok(0)`.
    Probe,
    /// The reply is the `boot_id` with which this process registers, and the connection ends.
    GetBootId,
    /// The reply is the time of the cluster clock with this `ClusterTime::estimate_count`, and the connection ends.
    GetClusterTime { estimate_count: u64 },
    /// For operators. The connection carries the messages of `archive`, for one part.
    Archive,
    /// For operators. The aggregator requests the imported state that it lacks with `ArchiveReply::Missing`.
    ImportState { round: RoundId },
    /// For coordinators. After `Ok(n)` come the part's `n` bytes, and the connection ends.
    ReadMetadata(MetadataPart),
    /// An aggregator forwards a sum that it is still folding. After `Ok(window_bytes)` it sends the content, or a
    /// prefix of it, as for `Copy`.
    Stage { key: SumKey },
    /// After `Ok(n)` come the sum's `n` content bytes from `offset` to its end, and the connection ends. The receiver
    /// acknowledges them with `u32` messages, each the count of bytes since the previous one.
    Copy(CopyRequest),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyRequest {
    pub key: SumKey,
    pub offset: u64,
    /// The most content that may be unacknowledged.
    pub window_bytes: u64,
}

/// From the aggregator. The site answers commands strictly in their order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadCommand {
    /// Credit for consecutive blocks. The site sends them as `Blocks` and `EncodedBlock`.
    Pull { slice: SliceIndex, first_block: u32, block_count: u32 },
    /// Credit for some lanes of a block that the site has sent before. It sends `Lanes`.
    PullLanes {
        slice: SliceIndex,
        block: u32,
        mask: Arc<LaneMask>,
        /// The aggregator would ignore `Lanes::content_hash`. Releases before 0.7.0 neither set nor read it.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        omits_content_hash: bool,
    },
    /// The site sends a `Proof`.
    Prove { slice: SliceIndex },
    /// The site sends the `ContentHashes` of all slices, in order. Only for an offer with `has_content_proof`.
    ProveContent,
    /// Applies to the blocks of later commands, and has no answer.
    SetCompression(UploadCompression),
    /// Encoded blocks of later commands may be differences from this round's result. It has no answer.
    SetReference(Option<RoundId>),
    /// The site sends a `Pong`.
    Ping,
    /// The last message. `Conflict` means that a newer connection of the same site replaced this one.
    Close(Error),
}

/// When an aggregator takes `EncodedBlock` instead of `Blocks`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadCompression {
    /// The aggregator has no CPU time to spare. From feature version 7 on, it takes `Codec::Float28` even then.
    #[default]
    Never,
    OnSlowLink,
    /// The aggregator's own ingress limit is a slow link.
    Always,
}

/// From the site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadReply {
    /// The input bytes of consecutive blocks follow. `Geometry` gives their count.
    Blocks {
        slice: SliceIndex,
        first_block: u32,
        block_count: u32,
    },
    /// `length` encoded bytes follow, fewer than the block has.
    EncodedBlock {
        slice: SliceIndex,
        block: u32,
        codec: Codec,
        length: u32,
        /// `compute_reference_checksum` of the reference's block, if the codec has one.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        reference: Option<u64>,
    },
    /// `LaneMask::pack_lanes` of the block follows. `checksum` is that of the whole block as it was just read.
    Lanes {
        slice: SliceIndex,
        block: u32,
        length: u32,
        checksum: SliceChecksum,
        /// `hash_block` of the same bytes. Clients before 0.5.0 send none.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        content_hash: Option<Digest>,
        /// If set, the `length` bytes are in `Codec::Narrow`, and decode to this many.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        decoded_length: Option<u32>,
    },
    Proof {
        slice: SliceIndex,
        proof: SliceProof,
    },
    ContentHashes(ContentHashes),
    Pong,
}
