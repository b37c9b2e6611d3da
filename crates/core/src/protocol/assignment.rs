//! What the leader tells an aggregator to do. It is a desired state, never a notice of an event.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::chain::{Member, RoundShape};
use crate::digest::Digest;
use crate::geometry::{Geometry, VectorSpec};
use crate::identity::Revocations;
use crate::ids::{NodeName, RoundId, RoundSet, SiteId, SliceIndex, Version};
use crate::step::StepOrder;
use crate::sum_name::{SumKey, SumName};

/// Identifies the assignment that an aggregator has applied. The default means none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AssignmentCursor {
    pub version: Version,
    /// Changes whenever anything in this aggregator's assignment does, and with each new leader.
    pub serial: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// An aggregator ignores an assignment whose version is below the one that it has applied.
    pub cursor: AssignmentCursor,
    /// The highest round ever opened. Files of higher rounds are never deleted.
    pub last_round: RoundId,
    /// `None` when unchanged since the request's cursor.
    pub kept_results: Option<KeptResults>,
    /// The results of the cold rounds that the leader is checking, repairing or locating for a reader.
    pub cold_results: Vec<SumName>,
    /// `None` when unchanged since the request's cursor.
    pub revocations: Option<Revocations>,
    pub round: Option<RoundAssignment>,
    /// The live round's. `None` when unchanged since the request's cursor.
    pub geometry: Option<(Arc<VectorSpec>, Arc<Geometry>)>,
    pub step: Option<StepOrder>,
    /// The result that the live round's uploads may be coded against.
    pub upload_reference: Option<SumName>,
    /// The sums to copy from other aggregators, most urgent first.
    pub copies: Vec<CopyOrder>,
    /// Where the live round's sums of each owned slice will be ordered to, unless an aggregator fails meanwhile.
    pub replicas: Vec<Replica>,
    /// The disk space for the replicas that this aggregator receives beyond one for each slice that it owns.
    pub surplus_replica_bytes: u64,
    /// The kept rounds that the background scrub reads most often.
    #[serde(default)]
    pub priority_rounds: RoundSet,
    /// Each new value other than 0 makes the aggregator verify all its sums again.
    #[serde(default)]
    pub verification_id: u64,
    /// A listed round whose sums the aggregator reads once, and then reports as `ColdInventory::verified_round`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub round_to_verify: Option<RoundId>,
    /// The slices of kept rounds to delete, because two other failure domains have verified theirs.
    #[serde(default)]
    pub surplus_sums: Vec<SumKey>,
    /// Those of `ColdInventory::quarantined_keys` whose quarantined files to delete.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced_sums: Vec<SumKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptResults {
    /// Every round that is committed and not deleted.
    pub rounds: RoundSet,
    /// The results of the newest of them.
    pub hot_results: Vec<SumName>,
    /// Those that only `Identity::may_read_hidden_rounds` may download.
    #[serde(default, skip_serializing_if = "RoundSet::is_empty")]
    pub hidden_rounds: RoundSet,
    /// For each of those that stores frozen tensors or files, their first slice. Later rounds have these slices too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shared_slices: Vec<(RoundId, SliceIndex)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub slice: SliceIndex,
    pub node: NodeName,
    /// The node's private address.
    pub address: String,
}

/// The live round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundAssignment {
    pub shape: RoundShape,
    /// The members whose `changed_at` is above the request's version.
    pub changed_members: Vec<(SiteId, Member)>,
    /// The slices that this aggregator owns, in ascending order.
    pub slices: Vec<SliceIndex>,
    /// The groups below this index are accepted. The last pass among them is the base of all remaining work.
    pub accepted_group_count: u32,
    /// The content digests of the base for `slices`, in their order. Empty when nothing is accepted.
    pub checkpoint_digests: Vec<Digest>,
    /// The passes of groups below this index may run. Sites of later groups may only be spooled or summarized.
    pub runnable_group_count: u32,
    /// The groups in which sites can still offer, in ascending order, with the count of those sites.
    pub undecided_groups: Vec<(u32, u32)>,
    /// No site is accepted without its `RoundProgress::square_sums`. The owner of a slice therefore adds every value itself: it
    /// neither rebases nor takes over an unaccepted sum.
    #[serde(default)]
    pub is_norm_checked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyOrder {
    pub sum: HeldSum,
    /// Holders and their private addresses.
    pub sources: Vec<(NodeName, String)>,
}

/// A sealed and synced sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HeldSum {
    pub key: SumKey,
    pub digest: Digest,
    pub byte_count: u64,
}
