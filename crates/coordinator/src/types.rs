//! The types with which openraft is instantiated.

use std::fmt;
use std::sync::Arc;

use openraft::impls::leader_id_adv::LeaderId;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};
use shardfold_core::cluster::{Command, Outcome};
use shardfold_core::gate::{Ballot, LogPosition};
use shardfold_core::identity::Identity;
use shardfold_core::ids::{NodeName, UnixMillis};
use shardfold_core::protocol::control::RequestTag;

/// Names one data directory of one coordinator. An ID is never reused, so a lost disk cannot vote twice.
pub type RaftId = u64;

/// The ID in a fence's ballot and in the entries that `init` writes. No coordinator has it.
pub const NO_RAFT_ID: RaftId = 0;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: NodeName,
    /// The private address.
    pub address: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// The proposer's time, so that every coordinator applies the command with the same one.
    pub now_ms: UnixMillis,
    pub command: Arc<Command>,
    /// Who requested or decided the command. Entries of version 0.1.0 do not say.
    #[serde(default)]
    pub caller: Option<Identity>,
    /// Of the operator's request. It has no effect before feature version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tag: Option<RequestTag>,
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "command proposed at {}", self.now_ms)
    }
}

openraft::declare_raft_types!(
    /// The response is `None` for an entry that carries no command.
    pub Types:
        D = Proposal,
        R = Option<shardfold_core::error::Result<Outcome>>,
        NodeId = RaftId,
        Node = Member,
);

pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Membership = openraft::Membership<RaftId, Member>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
/// The data is the encoded `ClusterState`.
pub type Snapshot = alias::SnapshotOf<Types, Arc<[u8]>>;

pub fn convert_to_ballot(leader_id: LeaderId<u64, RaftId>) -> Ballot {
    Ballot { term: leader_id.term, raft_id: leader_id.node_id }
}

pub fn convert_to_position(log_id: LogId) -> LogPosition {
    LogPosition { ballot: convert_to_ballot(log_id.leader_id), index: log_id.index }
}
