//! Stages the sums that their owners forward during the fold.
//!
//! A staged sum is a file in `work/` that is never reported, served or folded. It becomes a copy only through the
//! leader's order, after its digest matches the order's.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::chain::SumKey;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::protocol::assignment::CopyOrder;
use shardfold_transport::{FrameReader, FrameWriter};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::PERMIT_TIMEOUT;
use super::receive::{ReceiveError, receive_content};
use super::window::ContentReceiver;
use crate::node::{Node, State};
use crate::resources::count_available_disk_bytes;
use crate::server::{build_overload_error, send_reply};
use crate::store::SumWriter;

/// A fold pauses while it waits for a site. A stream that is silent for longer gives up its permit.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// How long an order waits for the bytes that are still in flight. A source that has hung never ends its stream.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

struct StagedSum {
    cancellation: CancellationToken,
    /// Ends with the stream, and returns the file unless a write failed.
    task: AbortOnDropHandle<Option<Arc<SumWriter>>>,
}

/// Dropping an entry closes its connection and deletes its file.
#[derive(Default)]
pub(super) struct StagedSums(Mutex<HashMap<SumKey, StagedSum>>);

impl StagedSums {
    pub fn has_sum(&self, key: &SumKey) -> bool {
        self.0.lock().contains_key(key)
    }

    pub fn discard_unneeded(&self, state: &State) {
        self.0.lock().retain(|key, _| find_needed_bytes(state, *key).is_ok());
    }

    /// Removes the order's sum, and returns the prefix that has arrived once its stream has ended.
    pub async fn take_prefix(&self, order: &CopyOrder) -> Option<Arc<SumWriter>> {
        let StagedSum { cancellation, mut task } = self.0.lock().remove(&order.sum.key)?;
        let joined = match timeout(DRAIN_TIMEOUT, &mut task).await {
            Ok(joined) => joined,
            Err(_) => {
                cancellation.cancel();
                task.await
            }
        };
        let file = joined.ok()??;
        (file.get_missing_range().end == order.sum.byte_count).then_some(file)
    }
}

/// Returns the size of a sum of the live round that the leader may still order.
fn find_needed_bytes(state: &State, key: SumKey) -> Result<u64> {
    let round = state.round.as_ref().filter(|round| round.fold.get_round() == key.name.round);
    let geometry = round.map(|round| round.fold.get_geometry()).filter(|geometry| key.slice.0 < geometry.slice_count);
    let is_needed = !state.retention.is_garbage(&key.name) && state.index.get_sum(&key).is_none();
    geometry.filter(|_| is_needed).map(|geometry| geometry.count_sum_bytes(key)).ok_or_else(|| {
        Error::new(ErrorCode::NotFound, format!("slice {} of round {} needs no copy here", key.slice, key.name.round))
    })
}

async fn admit_stream(node: &Node, identity: Identity, key: SumKey) -> Result<(u64, OwnedSemaphorePermit)> {
    if !matches!(identity, Identity::Aggregator(_)) {
        return Err(Error::new(ErrorCode::Unauthorized, format!("{identity} may not stage a sum")));
    }
    let byte_count = node.retry_on_assignment(|| find_needed_bytes(&node.state.lock(), key)).await?;
    // A staged sum may never be ordered, so it does not take the last of the space.
    let free_bytes = node.directory.measure_free_bytes().unwrap_or(0);
    let available_bytes = count_available_disk_bytes(&node.state.lock());
    if free_bytes.min(available_bytes) < 4 * byte_count {
        return Err(build_overload_error("disk space for staged sums"));
    }
    // A restarted task replaces its earlier stream.
    node.copies.staged.0.lock().remove(&key);
    match timeout(PERMIT_TIMEOUT, node.copies.staging_permits.clone().acquire_owned()).await {
        Ok(Ok(permit)) => Ok((byte_count, permit)),
        _ => Err(build_overload_error("staged sums")),
    }
}

/// Answers `DataRequest::Stage`, and receives the sum in the background.
pub async fn serve_stage(
    node: &Arc<Node>,
    identity: Identity,
    key: SumKey,
    reader: FrameReader,
    mut writer: FrameWriter,
) -> io::Result<()> {
    let (byte_count, permit) = match admit_stream(node, identity, key).await {
        Ok(admission) => admission,
        Err(error) => return send_reply(&mut writer, Err(error)).await,
    };
    let file = Arc::new(SumWriter::new(&node.directory, key, byte_count, node.get_block_bytes()));
    let cancellation = CancellationToken::new();
    let (task_node, task_cancellation) = (node.clone(), cancellation.clone());
    let receive = async move {
        let _permit = permit;
        send_reply(&mut writer, Ok(task_node.copies.window_bytes)).await.ok()?;
        let mut receiver = ContentReceiver::new(reader, writer);
        let result = receive_content(&task_node, &mut receiver, &file, IDLE_TIMEOUT, &task_cancellation).await;
        (!matches!(result, Err(ReceiveError::Disk(_)))).then_some(file)
    };
    // The state's lock keeps an assignment from discarding unneeded sums between the check and the insertion.
    let state = node.state.lock();
    if find_needed_bytes(&state, key).is_ok() {
        let mut sums = node.copies.staged.0.lock();
        sums.insert(key, StagedSum { cancellation, task: AbortOnDropHandle::new(tokio::spawn(receive)) });
    }
    Ok(())
}
