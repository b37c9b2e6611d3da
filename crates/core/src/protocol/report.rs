//! What aggregators and sites tell the leader. None of it is logged.

use serde::{Deserialize, Serialize};

use super::assignment::HeldSum;
use crate::digest::Digest;
use crate::download::object::Secret;
use crate::ids::{Holder, NodeName, RoundId, RoundSet, SiteId, SliceIndex, Version};
use crate::sum_name::SumKey;

/// An aggregator reports at least this often, and at once when its sums or its applied version change.
pub const REPORT_INTERVAL_MS: u64 = 200;
/// A site is listed in a report once it has delayed the aggregator for this long.
pub const MIN_REPORTED_WAIT_MS: u64 = 500;
/// The disk space that is charged for a sum's file besides its content: a header page, and padding to a whole page.
pub const SUM_FILE_OVERHEAD_BYTES: u64 = 8192;
/// The most `ColdInventory::quarantined_keys` in a report. Further ones follow once these are deleted.
pub const MAX_QUARANTINED_KEY_COUNT: usize = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AggregatorReport {
    pub holder: Holder,
    /// Rises by one with each report of this incarnation. The leader ignores a report that is not its newest.
    pub sequence: u64,
    /// The applied assignment's version. No listed sum is deleted by an assignment up to that version.
    pub applied_version: Version,
    /// The applied assignment's serial. Releases before 0.8.0 send none.
    #[serde(default)]
    pub applied_serial: Option<u64>,
    pub sums: SumChanges,
    pub resources: Resources,
    /// The bytes of copies that this process has received. Sent bytes prove nothing, because they may never arrive.
    pub copied_bytes: u64,
    /// Its upload thread spends much of its time waiting for a core.
    pub is_starved: bool,
    pub progress: Option<RoundProgress>,
    /// The root secret of this aggregator's objects.
    pub object_secret: Secret,
}

/// The checkpoint and final sums on an aggregator's disk, except the results of kept rounds that are not listed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SumChanges {
    /// `added` lists every sum. Otherwise these are the changes since report `sequence - 1`.
    pub is_complete: bool,
    pub added: Vec<HeldSum>,
    pub removed: Vec<SumKey>,
    pub cold: ColdInventory,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColdInventory {
    /// The listed rounds of which every stored sum is reported.
    pub indexed_rounds: RoundSet,
    /// How many durable sums this process has found damaged, missing or unreadable, whether reported or not.
    /// Each recovery of a failed disk or of a quarantined file counts as one.
    pub lost_sum_count: u64,
    /// How many rounds have sums, reported or not, that the running verification has yet to read.
    pub unverified_round_count: u64,
    /// The last `Assignment::verification_id` that started a verification, or 0. Release 0.3.0 starts none, and sends `None`.
    #[serde(default)]
    pub verification_id: Option<u64>,
    /// The sums, hot or cold, of which it keeps a file that has failed its verification, in ascending order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub quarantined_keys: Vec<SumKey>,
    /// `Assignment::round_to_verify`, once every reported sum of that round has been read or received since the request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub verified_round: Option<RoundId>,
}

impl ColdInventory {
    pub fn has_indexed(&self, round: RoundId) -> bool {
        self.indexed_rounds.contains(round.0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Resources {
    /// How many sites may be connected for upload at once.
    pub upload_connection_limit: u32,
    /// The bytes that a round may use: the free space, and all that is stored other than quarantined files and the
    /// results that are kept at the report's `applied_version`.
    pub disk_available_bytes: u64,
    #[serde(default)]
    pub file_system: Option<FileSystem>,
    pub spool_bytes: u64,
    /// Whether inputs are kept on disk in this round.
    pub is_spooling: bool,
    /// A write or fsync failed, and no probe has succeeded since. The aggregator gets no slices or copies.
    pub is_disk_failing: bool,
    /// Each of those failures was for lack of space, so the stored sums still count.
    pub is_disk_full: bool,
    /// The inventory lacks a file that could not be read, or the files of such a directory.
    pub has_unreadable_sum: bool,
    /// The sources of copy orders that do not answer a dial, and for how many milliseconds.
    pub unreachable_peers: Vec<(NodeName, u64)>,
    pub memory_limit_bytes: u64,
    /// Resident memory and socket buffers. Aggregators write with direct I/O and so have no dirty pages.
    pub memory_bytes: u64,
    pub peak_memory_bytes: u64,
    pub cpu_seconds: f64,
    /// Bytes written to block devices since the process started, as the kernel counts them.
    pub disk_written_bytes: u64,
    /// Payload bytes received from sites since the process started.
    pub received_bytes: u64,
    /// The configured or measured bytes per second to readers, or 0.
    pub egress_capacity: f64,
}

/// The file system of a data directory, which several aggregators of one machine may share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSystem {
    /// The hash of the machine's boot ID and the device number.
    pub id: Digest,
    pub free_bytes: u64,
    /// The part of `free_bytes` that `disk_available_bytes` includes.
    pub claimed_bytes: u64,
}

impl FileSystem {
    /// `withheld_fraction` is from `Response::Reported`.
    pub fn count_withheld_bytes(&self, withheld_fraction: f32) -> u64 {
        (self.claimed_bytes as f64 * f64::from(withheld_fraction)) as u64
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundProgress {
    pub round: RoundId,
    /// The lowest site whose bytes are still needed. Sites from there on should be connected.
    pub first_needed_site: Option<SiteId>,
    /// One site's input bytes for the owned slices.
    pub share_bytes: u64,
    /// The input bytes that are still to be received, over all offered sites, with the expected masked lanes of summaries.
    pub remaining_bytes: u64,
    /// The part of `remaining_bytes` for which connected sites hold credit.
    pub requested_bytes: u64,
    pub passes: Vec<PassProgress>,
    /// The folded fraction of the offered sites' bytes, for each owned slice.
    pub slices: Vec<(SliceIndex, f32)>,
    #[serde(rename = "leases")]
    pub wait_report: WaitReport,
    /// The sites whose bytes are wrong, with the cause. They are repeated until the site is dropped.
    pub faults: Vec<(SiteId, String)>,
    /// For each pending site whose values in all `slices` are added and verified, the sum of their squares.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub square_sums: Vec<(SiteId, f64)>,
    pub times: TimeBreakdown,
    /// The time that `times` lacks because the aggregator did not run. Each pause counts for at most one sample of its
    /// rate, so that a single long one does not make it look slow.
    #[serde(default)]
    pub paused_ms: u64,
    /// The time in which it received at its `max_ingress`.
    #[serde(default)]
    pub throttled_ms: u64,
    /// Payload bytes received in this round.
    pub received_bytes: u64,
    /// The part of `received_bytes` that had been received before.
    pub resent_bytes: u64,
    /// The part of `resent_bytes` that were the masked lanes of rebased rows.
    pub masked_bytes: u64,
}

/// A started pass that is not yet accepted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PassProgress {
    pub group_index: u32,
    /// Its sites have sent rows that its sum has yet to take.
    pub is_ahead: bool,
    pub done_fraction: f32,
}

/// One aggregator's waits for sites.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WaitReport {
    /// The sites that are connected, or whose connection is needed.
    pub expected_count: u32,
    /// Those of them that have recently sent a payload or a pong.
    pub responsive_count: u32,
    /// The first and last site of each run of consecutive members that have sent those or a fragment, in ID order.
    pub responsive_ranges: Vec<(SiteId, SiteId)>,
    /// Those of them whose requested bytes or connection are outstanding.
    pub awaited_count: u32,
    /// The recent payload bytes per second of all sites.
    pub total_rate: u64,
    /// Bytes of sites or copies have recently arrived.
    pub is_receiving: bool,
    /// They complete no payload, or most connected sites do not respond, so a silent site's bytes may be in a queue.
    pub is_congested: bool,
    /// Always set, and read only by leaders before 0.7.0. They then drop no site early by a comparison with `median_ms`.
    #[serde(default)]
    pub is_link_suspect: bool,
    /// How long a new connection may take on the slowest path that this round has had.
    #[serde(default)]
    pub reconnection_ms: u64,
    /// The same without an upper bound, for only the connections whose pong is overdue now.
    #[serde(default)]
    pub current_reconnection_ms: u64,
    /// Of the awaited sites: the silent ones, the slowest, and some others in rotation.
    pub waits: Vec<SiteWait>,
}

/// Durations count only while the aggregator runs and waits for the site's requested bytes or connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteWait {
    pub site: SiteId,
    pub is_connected: bool,
    /// The time since the site's last payload.
    pub silent_ms: u64,
    /// The highest `silent_ms` in this round.
    pub peak_silent_ms: u64,
    /// The time in this round, except while the aggregator's own limit delayed the site.
    pub wait_ms: u64,
    /// The median site's `wait_ms` for as many bytes, plus this site's wait for its first connection.
    pub median_ms: u64,
    /// The delivered bytes, and one payload that may be nearly complete.
    pub sent_bytes: u64,
    pub remaining_bytes: u64,
    /// Bytes per second, while it was connected.
    pub recent_rate: u64,
    /// The bytes that are needed beyond one upload, over those of one upload.
    pub resend_fraction: f32,
}

/// How an aggregator spent the round. Each moment counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeBreakdown {
    /// Receiving new bytes at about its capacity.
    pub network_ms: u64,
    /// Receiving bytes again after a drop, a move or failed speculation.
    pub resend_ms: u64,
    /// Below capacity, waiting for sites that hold credit.
    pub site_ms: u64,
    /// With no memory for more credit, or with too little credit to fill the round trip.
    pub credit_ms: u64,
    pub disk_ms: u64,
    /// With nothing to fold: waiting for offers, the cutoff or other aggregators.
    pub idle_ms: u64,
}

/// A site's heartbeat, which each `PollSite` carries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteReport {
    pub bytes_sent: u64,
    /// The targets that have sent nothing for a few ping intervals, or to which connecting keeps failing.
    pub unreachable: Vec<NodeName>,
    /// Those of them whose pings still arrive, but that acknowledge no full segment.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stalled: Vec<NodeName>,
    /// How many targets answer.
    pub reachable_count: u32,
    /// The time that the update takes at the site's own rate limit, or 0.
    pub min_upload_ms: u64,
    /// No reply waits for the site's own storage or rate limit. Releases before 0.5.0 do not say.
    #[serde(default)]
    pub is_ready_to_send: bool,
    /// For how long its oldest unfinished read of the update has lasted, or 0.
    #[serde(default)]
    pub pending_read_ms: u64,
    /// It still has the view of the poll's `known_serial`, so the leader may answer `Pending` instead of repeating its targets.
    #[serde(default)]
    pub is_view_cached: bool,
    /// For how long it checked and hashed its update before the offer.
    #[serde(default)]
    pub hashing_ms: u64,
}
