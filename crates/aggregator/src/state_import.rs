//! Receives optimizer state from an operator, for the owned slices of a round that imports it.
//!
//! Invariant: a slice is sealed only if it matches the digest that the round's opening logged.

use std::io;
use std::sync::Arc;

use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::identity::Identity;
use shardfold_core::ids::RoundId;
use shardfold_core::protocol::archive::ArchiveReply;
use shardfold_core::protocol::assignment::HeldSum;
use shardfold_core::role::OperatorRole;
use shardfold_core::sum_name::SumKey;
use shardfold_object_store::STALL_TIMEOUT;
use shardfold_transport::{FrameReader, FrameWriter};
use tokio::time::timeout;

use crate::budget::ARCHIVE_CHUNK_BYTES;
use crate::copy::archive::{ping_during, send_reply};
use crate::dispatch::{get_round, update_state};
use crate::node::Node;
use crate::sum_sink::SumSink;

/// An import has the memory of one part of an archive.
const CHUNK_BYTES: usize = 4 * ARCHIVE_CHUNK_BYTES;

/// Answers `DataRequest::ImportState`.
pub async fn serve_import(
    node: &Arc<Node>,
    identity: &Identity,
    round: RoundId,
    mut reader: FrameReader,
    mut writer: FrameWriter,
) -> io::Result<()> {
    if identity.check_role(OperatorRole::Rounds).is_err() {
        let error = Error::new(ErrorCode::Unauthorized, format!("{identity} may not import optimizer state"));
        return send_reply(&mut writer, ArchiveReply::Failed(error)).await;
    }
    let _permit = ping_during(&mut writer, node.copies.archives.permits.acquire()).await?;
    while let Some(sum) = find_missing_sum(node, round) {
        send_reply(&mut writer, ArchiveReply::Missing(sum.key)).await?;
        if !ping_during(&mut writer, receive_sum(node, sum, &mut reader)).await?? {
            let message = format!("slice {} of the optimizer state changed while it was published", sum.key.slice);
            return send_reply(&mut writer, ArchiveReply::Failed(Error::new(ErrorCode::InvalidFile, message))).await;
        }
    }
    send_reply(&mut writer, ArchiveReply::Imported).await
}

fn find_missing_sum(node: &Arc<Node>, round: RoundId) -> Option<HeldSum> {
    let order = node.step_order.borrow().clone().filter(|order| order.outputs[0].round == round)?;
    let geometry = get_round(&mut node.state.lock(), round)?.fold.get_geometry().clone();
    let keys =
        order.slices.iter().flat_map(|&(slice, _)| order.outputs.iter().map(move |&name| SumKey { name, slice }));
    let describe_sum = |key| {
        Some(HeldSum { key, digest: order.step.find_imported_digest(key)?, byte_count: geometry.count_sum_bytes(key) })
    };
    keys.filter_map(describe_sum).find(|sum| node.is_sum_missing(sum))
}

/// Returns whether the bytes matched the digest.
async fn receive_sum(node: &Arc<Node>, sum: HeldSum, reader: &mut FrameReader) -> io::Result<bool> {
    let file = node.create_sum_writer(sum.key, sum.byte_count);
    for offset in (0..sum.byte_count).step_by(CHUNK_BYTES) {
        let (mut bytes, file) = (vec![0; CHUNK_BYTES.min((sum.byte_count - offset) as usize)], file.clone());
        timeout(STALL_TIMEOUT, reader.read_payload(&mut bytes)).await??;
        node.record_ingress(bytes.len()).await;
        node.run_disk_write(move |staging| file.append([&bytes[..]], staging)).await?;
    }
    if file.describe_sum() != sum {
        return Ok(false);
    }
    let node_handle = node.clone();
    // Registering in the same operation leaves no unindexed file if this future is dropped.
    node.run_disk_write(move |staging| {
        let stored = file.seal(true, staging)?;
        update_state(&node_handle, |state| state.register_sum(stored));
        Ok(true)
    })
    .await
}
