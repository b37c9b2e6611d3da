//! The messages of a download. Blocks are those of `download::tree`.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shardfold_codec::{Codec, Format};

use super::view::{Download, Endpoint};
use crate::download::object::{ResultSecrets, Secret};
use crate::download::order::Priority;
use crate::error::Error;
use crate::sum_name::{SumKey, SumName};

/// A holder with unanswered requests sends a message at least this often.
pub const WAITING_INTERVAL_MS: u64 = 1000;
/// The most unanswered requests on one connection.
pub const MAX_REQUEST_COUNT: usize = 64;
pub const FILLER_BLOCK_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DownloadRequest {
    pub priority: Priority,
}

/// From the reader. The holder answers requests strictly in their order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadCommand {
    /// Applies to the connection's unanswered requests too.
    Prioritize(Priority),
    /// Answered by `Block` and `Object` replies that cover its blocks.
    Read(ReadRequest),
    /// Measures the path: answered by `FILLER_BLOCK_COUNT` blocks of zeros.
    Fill,
    /// Measures the path: a whole block of any bytes follows, and has no answer.
    Discard,
    /// Answered by `Settings`.
    GetSettings,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRequest {
    pub key: SumKey,
    pub blocks: Range<u32>,
    /// The holder chooses each block's codec, which may still be raw.
    pub compression: Option<Compression>,
    /// Otherwise the holder sends raw blocks from its stored copy.
    pub is_object_allowed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compression {
    pub format: Format,
    /// A result that the reader believes it has.
    pub reference: Option<SumName>,
}

/// From the holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadReply {
    /// The block's bytes follow in the TLS session.
    Block(BlockHeader),
    /// The next blocks follow as records that are encrypted with `key` instead of the session's key.
    Object {
        key: Secret,
        block_count: u32,
    },
    Settings(TcpSettings),
    /// Replaces the rest of the replies to one request.
    Refused(Error),
    /// Other readers have priority, or the disk is busy.
    Waiting,
    /// The last message.
    Close(Error),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockHeader {
    pub codec: Codec,
    /// At most `BLOCK_BYTES`.
    pub length: u32,
    /// `compute_reference_checksum` of the reference's block, if the codec has one.
    pub reference: u64,
}

impl BlockHeader {
    pub fn from_raw_length(length: usize) -> Self {
        Self { length: length as u32, ..Self::default() }
    }
}

/// Lets a reader notice a changed reference at once. The slice's digest still decides whether the result is right.
pub fn compute_reference_checksum(block: &[u8]) -> u64 {
    twox_hash::XxHash3_128::oneshot(block) as u64
}

/// The kernel settings that bound one TCP connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TcpSettings {
    pub max_send_bytes: u64,
    pub max_receive_bytes: u64,
    pub congestion_control: String,
}

/// What a reader tells the leader. Rates are in bytes per second, scaled to a reader of the whole result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DownloadReport {
    pub max_rate: Option<u64>,
    pub peak_rate: Option<u64>,
    /// The part of the result that has arrived.
    pub received_fraction: f32,
}

/// The part of a `Download` that can change while a result is read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Locations {
    pub endpoints: Vec<Endpoint>,
    pub secrets: Vec<Option<ResultSecrets>>,
    pub previous: Option<SumName>,
    /// `SliceLocation::holders` of each slice.
    pub holders: Vec<Vec<u32>>,
}

impl Locations {
    /// A reader whose build computes another value only receives locations that it already has.
    pub fn compute_hash(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one(self)
    }
}

impl From<&Download> for Locations {
    fn from(download: &Download) -> Self {
        Self {
            endpoints: download.endpoints.clone(),
            secrets: download.secrets.clone(),
            previous: download.previous,
            holders: download.slices.iter().map(|slice| slice.holders.clone()).collect(),
        }
    }
}
