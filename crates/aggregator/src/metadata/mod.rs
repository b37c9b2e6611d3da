//! Keeps this aggregator's copy of the coordinators' metadata current, and serves it to a recovering leader.

mod files;
mod scrub;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use files::{MetadataFiles, append_and_sync};
pub use files::{read_head, read_retired_ca_count};
use scrub::Scrubber;
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::identity::Identity;
use shardfold_core::ids::{RoundId, RoundSet, TimelineId};
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::metadata::{
    MIRRORED_RECORD_COUNT, MetadataChunk, MetadataHead, MetadataPart, Position, PositionReport,
};
use shardfold_transport::FrameWriter;
use tempfile::TempPath;
use tokio::io::AsyncReadExt;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::clock_copy::get_boot_time;
use crate::control::{build_response_error, call_leader};
use crate::node::Node;
use crate::reply::{WRITE_TIMEOUT, send_reply};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A restarted leader refuses reads until this aggregator has polled, so a read must fail within its grace period.
const READ_RETRY_DURATION: Duration = Duration::from_millis(100);
/// A head is stored after this many of its newest records of each kind. Older ones follow at `BACKFILL_INTERVAL`.
const RECENT_RECORD_COUNT: usize = 4;
/// A record of 1,800 sites and 4,096 slices takes about 1% of this much of `disk_limit`.
const DISK_BYTES_PER_RECORD: u64 = 64 << 20;
/// The kinds of numbered parts.
const RECORD_KINDS: [fn(u64) -> MetadataPart; 2] = [|id| MetadataPart::Round(RoundId(id)), MetadataPart::Actions];
const ROUND_KIND: usize = 0;
const PAGE_KIND: usize = 1;
const BACKFILL_INTERVAL: Duration = Duration::from_millis(50);
/// The records beyond `Mirror::list_records` can be many, and must not delay the leader's other reads.
const SURPLUS_BACKFILL_INTERVAL: Duration = Duration::from_millis(250);
const READ_BYTES: usize = 64 << 10;

struct Mirror {
    node: Arc<Node>,
    files: MetadataFiles,
    head: Option<MetadataHead>,
    /// The numbers that have a file, for each of `RECORD_KINDS`.
    records: [RoundSet; 2],
    /// `None` at the start, so that a damaged file is replaced.
    configuration: Option<Position>,
    /// Of the stored configuration. The leader sends the next one as a delta from it.
    configuration_checksum: Option<u64>,
    /// The disk refused a part of the latest head, so `head` is outdated.
    has_store_failed: bool,
    /// The last result of `MetadataFiles::has_spare_budget`.
    has_spare_budget: bool,
    /// The last argument of `DataDirectory::record_feature_version`.
    marked_version: FeatureVersion,
    scrubber: Scrubber,
}

/// Sends to `timelines` each timeline whose leader has checked what this aggregator has seen.
pub async fn mirror_metadata(node: Arc<Node>, timelines: watch::Sender<TimelineId>) -> anyhow::Result<Infallible> {
    let files = MetadataFiles::new(&node.directory);
    let scrubber = Scrubber::new(node.state.lock().verification_signal.subscribe());
    let mut mirror = Mirror {
        node,
        files,
        head: None,
        records: Default::default(),
        configuration: None,
        configuration_checksum: None,
        has_store_failed: false,
        has_spare_budget: true,
        marked_version: FeatureVersion::default(),
        scrubber,
    };
    (mirror.head, mirror.records) =
        mirror.run_blocking(MetadataFiles::open_directory).await.context("cannot read metadata/")?;
    allow_deletions(&mirror.node, &mirror.head.clone().unwrap_or_default());
    loop {
        mirror.scrub_files().await;
        let (node, request) = (mirror.node.clone(), Request::PollMetadata(Box::new(mirror.build_position_report())));
        let requested_at = get_boot_time();
        let response = tokio::select! {
            response = call_leader(&node.control, &request) => response?,
            never = mirror.reconcile_records() => match never {},
        };
        let Response::MetadataHead(mut head) = response else { continue };
        if let Some(time) = head.cluster_time.take() {
            node.state.lock().clock_copy.record_time(time, requested_at);
        }
        node.tls.retire_cas(head.retired_ca_count)?;
        // A registered aggregator without a head has lost its disk, so the first head precedes the registration.
        let (timeline, is_first_head) = (head.position.timeline, mirror.head.is_none());
        if !is_first_head {
            enter_timeline(&node, &timelines, timeline);
        }
        let result = mirror.store_head((*head).clone()).await;
        // A full disk takes the head only after the deletions.
        if result.as_ref().err().is_none_or(|error| error.is::<io::Error>() && head.keeps_confirmed_commit()) {
            allow_deletions(&node, &head);
        }
        enter_timeline(&node, &timelines, timeline);
        if let Err(error) = &result {
            tracing::warn!("cannot store the metadata: {error:#}");
            if !error.downcast_ref::<Error>().is_some_and(|error| error.code.is_retryable()) {
                sleep(RETRY_DELAY).await;
            }
        }
        mirror.has_store_failed = result.is_err_and(|error| mirror.has_store_failed || error.is::<io::Error>());
    }
}

/// Deletes the results that neither `head` nor the assignments keep.
fn allow_deletions(node: &Node, head: &MetadataHead) {
    let state = &mut *node.state.lock();
    if state.retention.apply_head(head) {
        state.index.delete_garbage(|name| state.retention.is_garbage(name));
        state.quarantine.delete_unneeded_files(&state.retention, &[]);
        node.assignment_signal.send_replace(());
        node.report_signal.notify_one();
    }
}

fn enter_timeline(node: &Node, timelines: &watch::Sender<TimelineId>, timeline: TimelineId) {
    if *timelines.borrow() != timeline {
        // The versions of two timelines do not compare, so the next assignment must be a whole one.
        let state = &mut *node.state.lock();
        (state.timeline, state.cursor) = (timeline, Default::default());
        timelines.send_replace(timeline);
    }
}

fn select_newest(numbers: &RoundSet, count: usize) -> RoundSet {
    numbers.iter().rev().take(count).collect()
}

/// Returns each kind with the records that `head` names, in the order in which they are fetched.
fn list_all_records(head: &MetadataHead) -> [(usize, RoundSet); 2] {
    [(PAGE_KIND, head.actions.indexes.clone()), (ROUND_KIND, head.collect_mirrored_rounds(u64::MAX))]
}

impl Mirror {
    fn build_position_report(&self) -> PositionReport {
        let stored = self
            .head
            .as_ref()
            .map(|head| MetadataHead { surplus_records: self.list_surplus_records(head), ..head.clone() });
        let state = self.node.state.lock();
        PositionReport {
            // `status` reports a failed disk as such.
            lacks_records: self.has_store_failed && !state.has_disk_failed()
                || stored.as_ref().is_none_or(|head| {
                    !head.rounds.kept.is_subset(&self.records[ROUND_KIND])
                        || self.scrubber.has_unverified_round(&head.rounds.kept)
                }),
            lacks_old_records: stored.as_ref().is_none_or(|head| {
                self.has_spare_budget
                    && list_all_records(head).iter().any(|(kind, numbers)| !numbers.is_subset(&self.records[*kind]))
            }),
            stored,
            assigned: Position { timeline: state.timeline, version: state.cursor.version },
        }
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&MetadataFiles) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let files = self.files.clone();
        self.node.monitor_operation(spawn_blocking(move || operation(&files))).await
    }

    /// Returns the records to store with `head`.
    fn list_records(&self, head: &MetadataHead) -> [RoundSet; 2] {
        let count = (self.node.directory.limit_bytes / DISK_BYTES_PER_RECORD).clamp(1, MIRRORED_RECORD_COUNT);
        [head.collect_mirrored_rounds(count), select_newest(&head.actions.indexes, count as usize)]
    }

    fn list_surplus_records(&self, head: &MetadataHead) -> [RoundSet; 2] {
        let listed = self.list_records(head);
        [ROUND_KIND, PAGE_KIND].map(|kind| &self.records[kind] - &listed[kind])
    }

    async fn store_head(&mut self, head: MetadataHead) -> anyhow::Result<()> {
        if self.marked_version < head.feature_version {
            let (directory, version) = (self.node.directory.clone(), head.feature_version);
            self.run_blocking(move |_| directory.record_feature_version(version)).await?;
            self.marked_version = version;
        }
        let stored = self.head.as_ref();
        let is_merged = stored.is_some_and(|stored| stored.fork_count != head.fork_count);
        let grown_page =
            stored.filter(|stored| stored.actions != head.actions).and_then(|stored| stored.actions.indexes.max());
        // A file beyond the stored head may be an incomplete page, or from a log that was lost since.
        let mut invalid = self.records.clone();
        if let Some(stored) = stored {
            invalid[ROUND_KIND] -= stored.collect_mirrored_rounds(u64::MAX);
            invalid[PAGE_KIND].remove_range(..stored.actions.indexes.max().map_or(0, |index| index + 1));
        }
        self.delete_records(invalid).await?;
        let [mut rounds, mut pages] = self.list_records(&head);
        // After a merge of two logs any record can differ, and may exist nowhere else. So each is compared first.
        if !is_merged {
            let recent =
                select_newest(&rounds, RECENT_RECORD_COUNT) | select_newest(&head.rounds.kept, RECENT_RECORD_COUNT);
            rounds = recent - &self.records[ROUND_KIND];
            pages = select_newest(&pages, RECENT_RECORD_COUNT) - &self.records[PAGE_KIND];
            pages.extend(grown_page);
        }
        for number in rounds {
            if !(is_merged && self.is_record_current(ROUND_KIND, number, head.position).await?) {
                self.fetch_record(ROUND_KIND, number, head.position).await?;
            }
        }
        // The stored head stays valid if a read fails, because these parts are renamed only after the last one.
        let (mut fetched, mut configuration_checksum) = (Vec::new(), self.configuration_checksum);
        // Each read gets the leader's current state. In this order the pages have the actions behind the configuration.
        if self.configuration != Some(head.configuration) {
            let part = MetadataPart::Configuration;
            let base_checksum = self.configuration_checksum.filter(|_| self.configuration.is_some());
            let (file, checksum) = self.fetch_part(part, head.position, base_checksum).await?;
            fetched.push((part, file));
            configuration_checksum = Some(checksum);
        }
        for index in &pages {
            if !(is_merged && self.is_record_current(PAGE_KIND, index, head.position).await?) {
                let part = MetadataPart::Actions(index);
                fetched.push((part, self.fetch_part(part, head.position, None).await?.0));
            }
        }
        if is_merged {
            self.delete_records(self.list_surplus_records(&head)).await?;
        }
        for (part, file) in fetched.into_iter().rev() {
            self.persist_part(part, file).await?;
        }
        self.records[PAGE_KIND] |= pages;
        (self.configuration, self.configuration_checksum) = (Some(head.configuration), configuration_checksum);
        if self.head.as_ref() != Some(&head) {
            self.head = Some(self.run_blocking(|files| files.write_head(&head).map(|()| head)).await?);
        }
        Ok(())
    }

    /// Fetches the missing records of the head. The next call repeats what fails.
    async fn reconcile_records(&mut self) -> Infallible {
        if let Some(head) = &self.head {
            let (position, records) = (head.position, self.list_records(head));
            let older = list_all_records(head);
            let _ = self.trim_surplus_records(self.list_surplus_records(head)).await;
            for (kind, numbers) in records.into_iter().enumerate() {
                for number in (numbers - &self.records[kind]).into_iter().rev() {
                    let _ = self.fetch_record(kind, number, position).await;
                    sleep(BACKFILL_INTERVAL).await;
                }
            }
            for (kind, numbers) in older {
                for number in (numbers - &self.records[kind]).into_iter().rev() {
                    self.has_spare_budget = self.run_blocking(MetadataFiles::has_spare_budget).await.unwrap_or(false);
                    if !self.has_spare_budget {
                        break;
                    }
                    let _ = self.fetch_record(kind, number, position).await;
                    sleep(SURPLUS_BACKFILL_INTERVAL).await;
                }
            }
        }
        std::future::pending().await
    }

    /// Deletes the oldest of `surplus` until the rest fit.
    async fn trim_surplus_records(&mut self, mut surplus: [RoundSet; 2]) -> io::Result<()> {
        while surplus.iter().any(|numbers| !numbers.is_empty())
            && self.run_blocking(MetadataFiles::is_over_budget).await?
        {
            let oldest = surplus.each_mut().map(|numbers| numbers.min().filter(|&number| numbers.remove(number)));
            self.delete_records(oldest.map(RoundSet::from_iter)).await?;
        }
        Ok(())
    }

    async fn delete_records(&mut self, records: [RoundSet; 2]) -> io::Result<()> {
        for (kind, numbers) in records.into_iter().enumerate() {
            for number in numbers {
                self.records[kind].remove(number);
                self.run_blocking(move |files| files.delete_file(&files.get_path(RECORD_KINDS[kind](number)))).await?;
            }
        }
        Ok(())
    }

    async fn fetch_record(&mut self, kind: usize, number: u64, position: Position) -> anyhow::Result<()> {
        let part = RECORD_KINDS[kind](number);
        self.persist_part(part, self.fetch_part(part, position, None).await?.0).await?;
        self.records[kind].insert(number);
        Ok(())
    }

    /// Returns whether the stored record is intact and has the checksum of the leader's.
    async fn is_record_current(&self, kind: usize, number: u64, position: Position) -> anyhow::Result<bool> {
        let part = RECORD_KINDS[kind](number);
        if !self.records[kind].contains(number) {
            return Ok(false);
        }
        let Ok(checksum) = self.run_blocking(move |files| files.verify_part(part)).await else { return Ok(false) };
        // An offset beyond the end gets only the checksum.
        Ok(self.read_chunk(part, position, usize::MAX, None).await?.checksum == checksum)
    }

    async fn read_chunk(
        &self,
        part: MetadataPart,
        position: Position,
        offset: usize,
        base_checksum: Option<u64>,
    ) -> anyhow::Result<MetadataChunk> {
        let request = Request::ReadMetadata { part, position, offset, base_checksum };
        match self.node.control.call(&request, READ_RETRY_DURATION).await? {
            Response::MetadataChunk(chunk) => Ok(chunk),
            response => Err(build_response_error(&response).into()),
        }
    }

    /// Returns the synced file and its checksum. `base_checksum` is that of the stored part.
    async fn fetch_part(
        &self,
        part: MetadataPart,
        position: Position,
        mut base_checksum: Option<u64>,
    ) -> anyhow::Result<(TempPath, u64)> {
        let mut file = self.run_blocking(MetadataFiles::create_file).await?;
        let (mut offset, mut checksum, mut is_complete) = (0, None, false);
        while !is_complete {
            let chunk = self.read_chunk(part, position, offset, base_checksum.take()).await?;
            if offset == 0 && !chunk.base_copies.is_empty() {
                let checksum = chunk.checksum;
                match self.run_blocking(move |files| files.apply_delta(part, &chunk)).await {
                    Ok(file) => return Ok((file, checksum)),
                    Err(error) => tracing::warn!(?part, %error, "cannot apply a delta; reading the whole part"),
                }
                continue;
            }
            ensure!(*checksum.get_or_insert(chunk.checksum) == chunk.checksum, "{part:?} changed while it was read");
            (offset, is_complete) = (offset + chunk.bytes.len(), chunk.is_last);
            file = self.run_blocking(move |_| append_and_sync(&mut file, &chunk.bytes).map(|()| file)).await?;
        }
        Ok((file.into_temp_path(), checksum.expect("a part has a chunk")))
    }

    async fn persist_part(&self, part: MetadataPart, file: TempPath) -> io::Result<()> {
        self.run_blocking(move |files| files.persist_file(file, &files.get_path(part))).await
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
    let files = MetadataFiles::new(&node.directory);
    let mut file = match tokio::fs::File::open(spawn_blocking(move || files.get_path(part)).await?).await {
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
