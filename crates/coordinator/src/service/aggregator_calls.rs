//! The calls that a leader makes to an aggregator's private address.

use std::time::Duration;

use serde::de::DeserializeOwned;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::TimelineId;
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::metadata::MetadataPart;
use shardfold_transport::{ExpectedPeer, FrameReader, MAX_CONTROL_MESSAGE_BYTES};
use tokio::time::timeout;

use crate::consensus::RaftNode;
use crate::storage::decode_record;

const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
const PART_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_REPLY_BYTES: usize = 4096;

async fn call_aggregator(
    raft_node: &RaftNode,
    name: &str,
    address: &str,
    request: DataRequest,
) -> anyhow::Result<(u64, FrameReader)> {
    let call = async {
        let connection = raft_node.peers.tls.connect(address, ExpectedPeer::Aggregator(name.into())).await?;
        let (mut reader, mut writer) = connection.split();
        writer.send_message(&request).await?;
        Ok((reader.read_message::<Result<u64>>(MAX_REPLY_BYTES).await??, reader))
    };
    // Boxed, so that the tasks of site connections do not reserve the memory of a handshake.
    timeout(REPLY_TIMEOUT, Box::pin(call)).await?
}

/// Only the process at an aggregator's address may register. A duplicate would hold copies that nobody can read.
pub async fn check_registration(raft_node: &RaftNode, name: &str, boot_id: u64, timeline: TimelineId) -> Result<()> {
    let (address, current_timeline) = {
        let state = raft_node.storage.machine.read_state();
        let node = state.iterate_nodes().find(|node| node.name == name);
        (node.map(|node| node.private_address.clone()), state.get_head_position().timeline)
    };
    let Some(address) = address else { return Ok(()) };
    let message = match call_aggregator(raft_node, name, &address, DataRequest::GetBootId).await {
        Err(error) => format!("{} cannot connect to {name} at {address}: {error:#}", raft_node.name),
        Ok((found_id, _)) if found_id != boot_id => {
            format!("another process runs as {name} at its address {address}. Stop the duplicate.")
        }
        Ok(_) if timeline != current_timeline => format!("timeline {timeline} has ended"),
        Ok(_) => return Ok(()),
    };
    Err(Error::new(ErrorCode::Conflict, message))
}

pub async fn is_reachable(raft_node: &RaftNode, name: &str, address: &str) -> bool {
    call_aggregator(raft_node, name, address, DataRequest::GetBootId).await.is_ok()
}

/// Fails with `NotFound` if the aggregator has answered, and its file is missing or damaged.
pub async fn read_part<T: DeserializeOwned>(
    raft_node: &RaftNode,
    name: &str,
    address: &str,
    part: MetadataPart,
) -> Result<T> {
    let read = async {
        let (byte_count, mut reader) =
            call_aggregator(raft_node, name, address, DataRequest::ReadMetadata(part)).await?;
        let mut bytes = vec![0; MAX_CONTROL_MESSAGE_BYTES.min(byte_count as usize)];
        timeout(PART_TIMEOUT, reader.read_payload(&mut bytes)).await??;
        anyhow::Ok(bytes)
    };
    let bytes = read.await.map_err(|error| {
        error.downcast().unwrap_or_else(|error| Error::new(ErrorCode::Unavailable, format!("{error:#}")))
    })?;
    decode_record(&bytes).map_err(|error| Error::new(ErrorCode::NotFound, error.to_string()))
}
