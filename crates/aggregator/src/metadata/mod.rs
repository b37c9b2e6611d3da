//! Keeps this aggregator's copy of the coordinators' metadata current, and serves it to a recovering leader.

mod files;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use files::{MetadataFiles, append_and_sync};
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::identity::Identity;
use shardfold_core::ids::{RoundId, RoundSet, TimelineId};
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::metadata::{MetadataHead, MetadataPart, Position, Witness};
use shardfold_transport::FrameWriter;
use tokio::io::AsyncReadExt;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::control::{build_response_error, call_leader};
use crate::node::Node;
use crate::reply::{WRITE_TIMEOUT, send_reply};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A restarted leader refuses reads until this aggregator has polled, so a read must fail within its grace period.
const READ_RETRY_DURATION: Duration = Duration::from_millis(100);
/// A head is stored after the records of this many of its newest rounds. Older ones follow at `BACKFILL_INTERVAL`.
const RECENT_ROUND_COUNT: usize = 4;
const BACKFILL_INTERVAL: Duration = Duration::from_millis(50);
const READ_BYTES: usize = 64 << 10;

struct Mirror {
    node: Arc<Node>,
    files: MetadataFiles,
    head: Option<MetadataHead>,
    /// The rounds that have a file.
    rounds: RoundSet,
    /// `None` at the start, so that a damaged file is replaced.
    configuration: Option<Position>,
}

/// Sends to `timelines` each timeline whose leader has checked what this aggregator has seen.
pub async fn mirror_metadata(node: Arc<Node>, timelines: watch::Sender<TimelineId>) -> anyhow::Result<Infallible> {
    let files = MetadataFiles::new(&node.directory);
    let mut mirror = Mirror { node, files, head: None, rounds: RoundSet::new(), configuration: None };
    (mirror.head, mirror.rounds) =
        mirror.run_blocking(MetadataFiles::open_directory).await.context("cannot read metadata/")?;
    loop {
        let (node, request) = (mirror.node.clone(), Request::PollMetadata(Box::new(mirror.build_witness())));
        let response = tokio::select! {
            response = call_leader(&node.control, &request) => response?,
            never = mirror.reconcile_rounds() => match never {},
        };
        let Response::MetadataHead(head) = response else { continue };
        if *timelines.borrow() != head.position.timeline {
            // The versions of two timelines do not compare, so the next assignment must be a whole one.
            let state = &mut *node.state.lock();
            (state.timeline, state.cursor) = (head.position.timeline, Default::default());
            timelines.send_replace(state.timeline);
        }
        if let Err(error) = mirror.store_head(*head).await {
            tracing::warn!("cannot store the metadata: {error:#}");
            if !error.downcast_ref::<Error>().is_some_and(|error| error.code.is_retryable()) {
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

impl Mirror {
    fn build_witness(&self) -> Witness {
        let state = self.node.state.lock();
        Witness {
            stored: self.head.clone(),
            assigned: Position { timeline: state.timeline, version: state.cursor.version },
        }
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&MetadataFiles) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let files = self.files.clone();
        spawn_blocking(move || operation(&files)).await?
    }

    async fn store_head(&mut self, head: MetadataHead) -> anyhow::Result<()> {
        if self.head.as_ref().map_or(0, |stored| stored.fork_count) != head.fork_count {
            self.delete_rounds(self.rounds.clone()).await?;
        }
        if self.configuration != Some(head.configuration) {
            self.fetch_part(MetadataPart::Configuration, head.position).await?;
            self.configuration = Some(head.configuration);
        }
        for id in head.rounds.kept.iter().rev().take(RECENT_ROUND_COUNT).collect::<RoundSet>() - &self.rounds {
            self.fetch_round(id, head.position).await?;
        }
        if self.head.as_ref() != Some(&head) {
            self.head = Some(self.run_blocking(|files| files.write_head(&head).map(|()| head)).await?);
        }
        Ok(())
    }

    /// Deletes and fetches records until they are those of the head's kept rounds. The next call repeats what fails.
    async fn reconcile_rounds(&mut self) -> Infallible {
        if let Some(MetadataHead { position, rounds, .. }) = self.head.clone() {
            let _ = self.delete_rounds(&self.rounds - &rounds.kept).await;
            for id in (rounds.kept - &self.rounds).into_iter().rev() {
                let _ = self.fetch_round(id, position).await;
                sleep(BACKFILL_INTERVAL).await;
            }
        }
        std::future::pending().await
    }

    async fn delete_rounds(&mut self, rounds: RoundSet) -> io::Result<()> {
        for id in rounds {
            self.rounds.remove(id);
            self.run_blocking(move |files| files.delete_file(&files.get_path(MetadataPart::Round(RoundId(id)))))
                .await?;
        }
        Ok(())
    }

    async fn fetch_round(&mut self, id: u64, position: Position) -> anyhow::Result<()> {
        self.fetch_part(MetadataPart::Round(RoundId(id)), position).await?;
        self.rounds.insert(id);
        Ok(())
    }

    async fn fetch_part(&self, part: MetadataPart, position: Position) -> anyhow::Result<()> {
        let mut file = self.run_blocking(MetadataFiles::create_file).await?;
        let (mut offset, mut checksum, mut is_complete) = (0, None, false);
        while !is_complete {
            let request = Request::ReadMetadata { part, position, offset };
            let chunk = match self.node.control.call(&request, READ_RETRY_DURATION).await? {
                Response::MetadataChunk(chunk) => chunk,
                response => return Err(build_response_error(&response).into()),
            };
            ensure!(*checksum.get_or_insert(chunk.checksum) == chunk.checksum, "{part:?} changed while it was read");
            (offset, is_complete) = (offset + chunk.bytes.len(), chunk.is_last);
            file = self.run_blocking(move |_| append_and_sync(&mut file, &chunk.bytes).map(|()| file)).await?;
        }
        Ok(self.run_blocking(move |files| files.persist_file(file, &files.get_path(part))).await?)
    }
}

pub async fn serve_part(
    node: &Node,
    identity: &Identity,
    part: MetadataPart,
    mut writer: FrameWriter,
) -> io::Result<()> {
    if !matches!(identity, Identity::Coordinator(_)) {
        let error = Error::new(ErrorCode::Unauthorized, format!("{identity} may not read the metadata"));
        return send_reply(&mut writer, Err(error)).await;
    }
    let mut file = match tokio::fs::File::open(MetadataFiles::new(&node.directory).get_path(part)).await {
        Ok(file) => file,
        Err(error) => return send_reply(&mut writer, Err(Error::new(ErrorCode::NotFound, error.to_string()))).await,
    };
    send_reply(&mut writer, Ok(file.metadata().await?.len())).await?;
    let mut buffer = vec![0; READ_BYTES];
    loop {
        match file.read(&mut buffer).await? {
            0 => return Ok(()),
            byte_count => timeout(WRITE_TIMEOUT, writer.write_payload(&buffer[..byte_count])).await??,
        }
    }
}
