//! The calls that a leader makes to an aggregator's private address.

use std::time::Duration;

use futures::future::join_all;
use serde::de::DeserializeOwned;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::ids::TimelineId;
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::metadata::{ClusterTime, MetadataPart};
use shardfold_core::settings::NodeRole;
use shardfold_transport::{ExpectedPeer, FrameReader, MAX_CONTROL_MESSAGE_BYTES};
use tokio::time::timeout;

use crate::clock::{ClockReading, ClockSample, get_boot_time};
use crate::consensus::RaftNode;
use crate::record::decode_record;

const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// An aggregator that is down delays a leader by this, once after a reboot of all coordinators.
const CLOCK_TIMEOUT: Duration = Duration::from_secs(1);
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

/// Returns the latest of the aggregators' copies of the cluster clock, which admits no late site.
pub async fn fetch_clock_sample(raft_node: &RaftNode, estimate_count: u64) -> Option<ClockSample> {
    let specs: Vec<_> = {
        let state = raft_node.storage.machine.read_state();
        let is_supported = state.has_feature_version(FeatureVersion::V5);
        state.iterate_nodes().filter(|spec| is_supported && spec.role == NodeRole::Aggregator).cloned().collect()
    };
    let requested_at = get_boot_time();
    let calls = specs.into_iter().map(|spec| async move {
        let request = DataRequest::GetClusterTime { estimate_count };
        let call = call_aggregator(raft_node, &spec.name, &spec.private_address, request);
        let (now_ms, _) = timeout(CLOCK_TIMEOUT, call).await.ok()?.ok()?;
        let reading = ClockReading::from_measured_time(ClusterTime { now_ms, estimate_count });
        Some(ClockSample { reading, requested_at, received_at: get_boot_time() })
    });
    let samples = join_all(calls).await.into_iter().flatten();
    samples.max_by_key(|sample| i128::from(sample.reading.now_ms) - i128::from(sample.received_at))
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
