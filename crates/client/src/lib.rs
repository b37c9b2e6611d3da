//! Update files, submit, fetch and operator calls.
#![allow(unused_variables, missing_docs, clippy::new_without_default)]

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use shardfold_config::Profile;
use shardfold_core::digest::Digest;
use shardfold_core::error::Result;
use shardfold_core::geometry::VectorSpec;
use shardfold_core::identity::Identity;
use shardfold_core::ids::{NodeName, RoundId, SiteId};
use shardfold_core::layout::Layout;
use shardfold_core::protocol::control::*;
use shardfold_core::protocol::view::*;
use shardfold_core::settings::{ClusterSettings, NodeSpec};

/// The name of the one tensor of a `.npy` or `.f32` vector.
pub const FLAT_TENSOR_NAME: &str = "vector";

/// An update's bytes in layout order. Every range can be read any number of times, from any thread.
pub trait RangeSource: Send + Sync {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()>;
}

/// Receives a result's bytes in layout order. A range is written again after a failed verification.
pub trait RangeSink: Send + Sync {
    fn write_range(&self, offset: u64, bytes: &[u8]) -> Result<()>;
}

/// Discards the result, which is still verified.
pub struct DiscardSink;
impl RangeSink for DiscardSink {
    fn write_range(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        Ok(())
    }
}

/// Contiguous little-endian bytes that the caller owns. Tied tensors have the same address.
#[derive(Clone)]
pub struct MemoryTensor {
    pub name: String,
    pub dtype: String,
    pub shape: Vec<u64>,
    pub bytes: Arc<dyn AsRef<[u8]> + Send + Sync>,
}

#[derive(Clone)]
pub enum Update {
    Path(PathBuf),
    Tensors(Vec<MemoryTensor>),
    Source(Arc<dyn RangeSource>),
}

/// Reads MODEL. `Layout::tensors` with `LaneType::Byte` are the copied ones.
pub fn read_model(path: &Path, copy_globs: &[String]) -> Result<Layout> {
    unimplemented!()
}
/// The layout of one flat F32 vector.
pub fn build_flat_layout(element_count: u64) -> Layout {
    unimplemented!()
}
/// Writes tensors to a file or directory of the kind that `path` names.
pub fn write_tensors(path: &Path, tensors: Vec<MemoryTensor>, metadata: BTreeMap<String, String>) -> Result<()> {
    unimplemented!()
}

/// Counters that a running call updates. Clones share them.
#[derive(Clone, Default)]
pub struct Progress;
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Starting,
    Checking,
    Transferring,
    Accepted,
    Finished,
}
impl Progress {
    /// Payload bytes sent or received by this call, resends included.
    pub fn get_transferred_bytes(&self) -> u64 {
        0
    }
    /// The size of the update or result, or 0 before it is known.
    pub fn get_total_bytes(&self) -> u64 {
        0
    }
    pub fn get_phase(&self) -> Phase {
        Phase::Starting
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Until {
    Accepted,
    #[default]
    Committed,
}

/// Makes a site hang once it has sent `after_bytes`: no payload, pong or heartbeat. `None` never resumes.
#[derive(Clone, Copy, Debug)]
pub struct Pause {
    pub after_bytes: u64,
    pub duration: Option<Duration>,
}

/// `Default` has weight 1.
#[derive(Clone, Default)]
pub struct SubmitOptions {
    pub weight: u64,
    pub base: Option<RoundId>,
    /// Bytes per second.
    pub max_rate: Option<u64>,
    pub until: Until,
    pub progress: Progress,
    /// Benchmarks: answers each upload command this long after its arrival.
    pub added_round_trip: Duration,
    pub pause: Option<Pause>,
    /// Benchmarks: fails with `Unavailable`, closing every connection, after this many payload bytes.
    pub stop_after_bytes: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct Receipt {
    pub round: RoundId,
    pub is_committed: bool,
    pub weight: u64,
    pub digest: Digest,
    pub update_bytes: u64,
    pub bytes_sent: u64,
}

/// A validated and checksummed update. It can be submitted to any number of rounds.
#[derive(Clone)]
pub struct PreparedUpdate;

#[derive(Clone, Default)]
pub struct FetchOptions {
    pub max_rate: Option<u64>,
    pub progress: Progress,
}

/// A committed round. `layout` has the result's dtypes and byte counts.
#[derive(Clone)]
pub struct RoundResult {
    pub round: RoundId,
    pub layout: Arc<Layout>,
    pub byte_count: u64,
    pub download: Download,
}

#[derive(Clone, Debug)]
pub struct Verification {
    pub round: RoundId,
    pub sites: Vec<SiteId>,
    pub slice_count: u32,
    pub result_bytes: u64,
}

/// Cheap to clone. Dropping any call's future cancels it.
#[derive(Clone)]
pub struct Client;

impl Client {
    pub fn new(profile: &Profile) -> Result<Self> {
        unimplemented!()
    }
    /// How long a call waits for a leader before it fails with `Unavailable`. An offered update waits longer.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        self
    }
    pub fn get_identity(&self) -> &Identity {
        unimplemented!()
    }
    pub async fn call(&self, request: Request) -> Result<Response> {
        unimplemented!()
    }
    pub async fn get_vector(&self) -> Result<Arc<VectorSpec>> {
        unimplemented!()
    }
    pub async fn get_layout(&self) -> Result<Arc<Layout>> {
        unimplemented!()
    }

    pub async fn submit(&self, round: RoundId, update: Update, options: &SubmitOptions) -> Result<Receipt> {
        unimplemented!()
    }
    /// `submit` in two steps, so that a benchmark can checksum before the round opens.
    pub async fn prepare_update(&self, update: Update, weight: u64) -> Result<PreparedUpdate> {
        unimplemented!()
    }
    /// Uses the prepared weight.
    pub async fn submit_prepared(
        &self,
        round: RoundId,
        update: &PreparedUpdate,
        options: &SubmitOptions,
    ) -> Result<Receipt> {
        unimplemented!()
    }
    pub async fn publish(&self, update: Update, options: &SubmitOptions) -> Result<Receipt> {
        unimplemented!()
    }
    /// Waits, without a limit, only for `RoundSelector::After`.
    pub async fn find_result(&self, selector: RoundSelector) -> Result<RoundResult> {
        unimplemented!()
    }
    pub async fn fetch_to_path(&self, result: &RoundResult, output: &Path, options: &FetchOptions) -> Result<()> {
        unimplemented!()
    }
    pub async fn fetch_to_sink(
        &self,
        result: &RoundResult,
        sink: Arc<dyn RangeSink>,
        options: &FetchOptions,
    ) -> Result<()> {
        unimplemented!()
    }
    /// Fails with `VerificationFailed` on a difference. Updates of sites that were not accepted are ignored.
    pub async fn verify(&self, round: RoundId, updates: BTreeMap<SiteId, Update>) -> Result<Verification> {
        unimplemented!()
    }

    pub async fn open_round(&self, options: RoundOptions) -> Result<RoundView> {
        unimplemented!()
    }
    pub async fn change_round(&self, round: RoundId, change: RoundChange) -> Result<RoundView> {
        unimplemented!()
    }
    pub async fn get_round(&self, round: RoundId) -> Result<RoundView> {
        unimplemented!()
    }
    /// Returns the view once the round is committed or aborted.
    pub async fn wait_round(&self, round: RoundId) -> Result<RoundView> {
        unimplemented!()
    }
    pub async fn wait_next_round(&self, after: RoundId) -> Result<RoundView> {
        unimplemented!()
    }
    pub async fn list_rounds(&self) -> Result<Vec<RoundSummary>> {
        unimplemented!()
    }
    pub async fn explain_round(&self, round: RoundId) -> Result<Explanation> {
        unimplemented!()
    }
    pub async fn decline_round(&self, round: RoundId) -> Result<()> {
        unimplemented!()
    }
    pub async fn set_schedule(&self, schedule: Option<Schedule>) -> Result<()> {
        unimplemented!()
    }
    pub async fn set_settings(&self, site_timeout_ms: Option<u64>, keep_rounds: Option<Option<u32>>) -> Result<()> {
        unimplemented!()
    }
    pub async fn add_sites(&self, sites: Vec<NewSite>) -> Result<()> {
        unimplemented!()
    }
    pub async fn set_max_weight(&self, site: SiteId, max_weight: Option<u64>) -> Result<()> {
        unimplemented!()
    }
    pub async fn revoke_site(&self, site: SiteId) -> Result<()> {
        unimplemented!()
    }
    pub async fn list_sites(&self) -> Result<Vec<SiteInfo>> {
        unimplemented!()
    }
    pub async fn issue_certificate(&self, identity: Identity, request_pem: String) -> Result<String> {
        unimplemented!()
    }
    pub async fn renew_certificate(&self, request_pem: String) -> Result<String> {
        unimplemented!()
    }
    pub async fn add_node(&self, node: NodeSpec) -> Result<()> {
        unimplemented!()
    }
    pub async fn drain_node(&self, node: NodeName) -> Result<()> {
        unimplemented!()
    }
    pub async fn remove_node(&self, node: NodeName, force: bool) -> Result<()> {
        unimplemented!()
    }
    pub async fn list_nodes(&self) -> Result<Vec<NodeStatus>> {
        unimplemented!()
    }
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        unimplemented!()
    }
    pub async fn get_directory(&self) -> Result<(Vec<NodeSpec>, ClusterSettings)> {
        unimplemented!()
    }
}
