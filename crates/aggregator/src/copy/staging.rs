//! Stages the sums that their owners forward during the fold.
//!
//! A staged sum is a file in `work/` that is never reported, served or folded. It becomes a copy only through the
//! leader's order, after its digest matches the order's.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::protocol::assignment::CopyOrder;
use shardfold_core::sum_name::SumKey;
use shardfold_transport::{FrameReader, FrameWriter};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::receive::{ReceiveBuffers, ReceiveError};
use super::window::{ContentReceiver, PERMIT_TIMEOUT};
use crate::budget::Budget;
use crate::reply::{build_overload_error, send_reply};
use crate::store::SumWriter;
use crate::sum_sink::SumSink;

/// A fold pauses while it waits for a site. A stream that is silent for longer gives up its permit.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// How long an order waits for the bytes that are still in flight. A source that has hung never ends its stream.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

struct StagedSum {
    cancellation: CancellationToken,
    /// Ends with the stream, and returns the file unless a write failed.
    task: AbortOnDropHandle<Option<Arc<SumWriter>>>,
}

pub struct Staging {
    /// Dropping an entry closes its connection and deletes its file.
    sums: Mutex<HashMap<SumKey, StagedSum>>,
    permits: Arc<Semaphore>,
    buffers: ReceiveBuffers,
    window_bytes: u64,
}

impl Staging {
    pub(super) fn new(budget: &Budget, buffers: ReceiveBuffers) -> Self {
        let permits = Arc::new(Semaphore::new(budget.forward_count));
        Self { sums: Mutex::default(), permits, buffers, window_bytes: budget.copy_window_bytes }
    }

    pub(super) fn has_sum(&self, key: &SumKey) -> bool {
        self.sums.lock().contains_key(key)
    }

    pub(super) fn discard_unneeded_sums(&self, sink: &impl SumSink) {
        self.sums.lock().retain(|key, _| sink.can_stage_sum(*key));
    }

    /// Removes the order's sum, and returns the prefix that has arrived once its stream has ended.
    pub(super) async fn take_prefix(&self, order: &CopyOrder) -> Option<Arc<SumWriter>> {
        let StagedSum { cancellation, mut task } = self.sums.lock().remove(&order.sum.key)?;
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

    /// Answers `DataRequest::Stage`, and receives the sum in the background.
    pub async fn serve_stage(
        &self,
        sink: &impl SumSink,
        identity: Identity,
        key: SumKey,
        reader: FrameReader,
        mut writer: FrameWriter,
    ) -> io::Result<()> {
        let (byte_count, permit) = match self.admit_stream(sink, identity, key).await {
            Ok(admission) => admission,
            Err(error) => return send_reply(&mut writer, Err(error)).await,
        };
        let (file, cancellation) = (sink.create_sum_writer(key, byte_count), CancellationToken::new());
        let (task_sink, task_cancellation) = (sink.clone(), cancellation.clone());
        let (buffers, window_bytes) = (self.buffers.clone(), self.window_bytes);
        let receive = async move {
            let _permit = permit;
            send_reply(&mut writer, Ok(window_bytes)).await.ok()?;
            let mut receiver = ContentReceiver::new(reader, writer);
            let result =
                buffers.receive_content(&task_sink, &mut receiver, &file, IDLE_TIMEOUT, &task_cancellation).await;
            (!matches!(result, Err(ReceiveError::Disk(_)))).then_some(file)
        };
        // The lock keeps `discard_unneeded_sums` from running between the check and the insertion.
        let mut sums = self.sums.lock();
        if sink.can_stage_sum(key) {
            sums.insert(key, StagedSum { cancellation, task: AbortOnDropHandle::new(tokio::spawn(receive)) });
        }
        Ok(())
    }

    async fn admit_stream(
        &self,
        sink: &impl SumSink,
        identity: Identity,
        key: SumKey,
    ) -> Result<(u64, OwnedSemaphorePermit)> {
        if !matches!(identity, Identity::Aggregator(_)) {
            return Err(Error::new(ErrorCode::Unauthorized, format!("{identity} may not stage a sum")));
        }
        let byte_count = sink.admit_staged_sum(key).await?;
        // A restarted task replaces its earlier stream.
        self.sums.lock().remove(&key);
        match timeout(PERMIT_TIMEOUT, self.permits.clone().acquire_owned()).await {
            Ok(Ok(permit)) => Ok((byte_count, permit)),
            _ => Err(build_overload_error("staged sums")),
        }
    }
}
