//! openraft's log storage. Readers use a copy in memory, which purging keeps small. One thread writes the changes in
//! order, and commits all that arrived during the previous commit together.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Instant;

use openraft::storage::{IOFlushed, LogState, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use tokio::sync::{mpsc, oneshot, watch};

use super::database::{Change, Database, Header};
use super::exit_on_write_error;
use crate::types::{Entry, LogId, RaftId, StoredMembership, Types, Vote};

struct Write {
    changes: Vec<Change>,
    on_durable: Box<dyn FnOnce() + Send>,
}

struct Log {
    header: Header,
    entries: BTreeMap<u64, Entry>,
    /// Unbounded, because the connection limits bound the proposals in flight.
    writes: Option<mpsc::UnboundedSender<Write>>,
    writer: Option<std::thread::JoinHandle<()>>,
    vote_changes: watch::Sender<()>,
}

impl Log {
    fn submit_write(&self, changes: Vec<Change>, on_durable: impl FnOnce() + Send + 'static) {
        if let Some(writes) = &self.writes {
            // If the writer has panicked, the callback is dropped and nothing is acknowledged.
            let _ = writes.send(Write { changes, on_durable: Box::new(on_durable) });
        }
    }
}

#[derive(Clone)]
pub struct LogStore(Arc<Mutex<Log>>);

impl LogStore {
    /// Starts the writer thread, which records the duration of each commit in `commit_seconds`.
    pub(super) fn start_writer(
        database: Database,
        header: Header,
        entries: BTreeMap<u64, Entry>,
        commit_seconds: Histogram,
    ) -> io::Result<Self> {
        let (writes, receiver) = mpsc::unbounded_channel();
        let builder = std::thread::Builder::new().name("raft-log".into());
        let writer = builder.spawn(move || run_writer(&database, receiver, &commit_seconds))?;
        let log = Log { header, entries, writes: Some(writes), writer: Some(writer), vote_changes: Default::default() };
        Ok(Self(Arc::new(Mutex::new(log))))
    }

    /// Completes the queued writes and releases the file. Later writes fail.
    pub async fn close_file(&self) {
        let writer = {
            let mut log = self.0.lock();
            log.writes = None;
            log.writer.take()
        };
        let _ = tokio::task::spawn_blocking(|| writer.map(|writer| writer.join())).await;
    }

    pub fn get_raft_id(&self) -> RaftId {
        self.0.lock().header.raft_id
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        get_last_log_id(&self.0.lock())
    }

    pub fn get_vote(&self) -> Option<Vote> {
        self.0.lock().header.vote
    }

    /// The receiver is notified when Raft begins to store a vote.
    pub fn watch_vote(&self) -> watch::Receiver<()> {
        self.0.lock().vote_changes.subscribe()
    }

    /// Waits until every change so far is durable.
    pub async fn flush_changes(&self) -> io::Result<()> {
        self.commit_changes(|_| Vec::new()).await
    }

    pub fn count_entries(&self) -> usize {
        self.0.lock().entries.len()
    }

    /// Returns the vote, the last log ID and the last membership entry, once all three are durable.
    pub(super) async fn read_durable_state(&self) -> io::Result<(Option<Vote>, Option<LogId>, StoredMembership)> {
        let mut state = Default::default();
        self.commit_changes(|log| {
            let membership = log.entries.values().rev().find_map(|entry| match &entry.payload {
                EntryPayload::Membership(members) => Some(StoredMembership::new(Some(entry.log_id), members.clone())),
                _ => None,
            });
            state = (log.header.vote, get_last_log_id(log), membership.unwrap_or_default());
            Vec::new()
        })
        .await?;
        Ok(state)
    }

    /// Stores `vote` unless the stored one is at least as high. Raft must not be running.
    pub async fn raise_vote(&self, vote: Vote) -> io::Result<()> {
        self.commit_changes(|log| {
            if log.header.vote >= Some(vote) {
                return Vec::new();
            }
            log.header.vote = Some(vote);
            vec![Change::SetHeader(log.header.clone())]
        })
        .await
    }

    #[cfg(test)]
    pub(super) fn block_writer(&self, wait: impl FnOnce() + Send + 'static) {
        self.0.lock().submit_write(Vec::new(), wait);
    }

    /// Calls `update` on the copy in memory, and waits until the changes that it returns, and all before, are durable.
    async fn commit_changes(&self, update: impl FnOnce(&mut Log) -> Vec<Change>) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut log = self.0.lock();
            let changes = update(&mut log);
            log.submit_write(changes, || _ = sender.send(()));
        }
        receiver.await.map_err(|_| io::Error::other("the Raft log is closed"))
    }
}

fn get_last_log_id(log: &Log) -> Option<LogId> {
    log.entries.values().next_back().map(|entry| entry.log_id).or(log.header.last_purged)
}

fn write_changes(database: &Database, changes: impl Iterator<Item = Change>) -> Result<(), redb::Error> {
    fail::fail_point!("coordinator-before-log-sync", |_| Err(io::Error::other("injected I/O error").into()));
    database.commit_changes(changes)
}

fn run_writer(database: &Database, mut receiver: mpsc::UnboundedReceiver<Write>, commit_seconds: &Histogram) {
    let mut batch = Vec::new();
    while receiver.blocking_recv_many(&mut batch, usize::MAX) > 0 {
        if batch.iter().any(|write| !write.changes.is_empty()) {
            let started_at = Instant::now();
            let changes = batch.iter_mut().flat_map(|write| write.changes.drain(..));
            exit_on_write_error("the Raft log", write_changes(database, changes));
            fail::fail_point!("coordinator-after-log-sync");
            commit_seconds.observe(started_at.elapsed().as_secs_f64());
        }
        batch.drain(..).for_each(|write| (write.on_durable)());
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let log = self.0.lock();
        // `BTreeMap::range` panics on an inverted range, so only the start is given to it.
        let entries = log.entries.range((range.start_bound().cloned(), std::ops::Bound::Unbounded));
        Ok(entries.take_while(|(index, _)| range.contains(index)).map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

/// The commit index is not stored: only a leader answers, and only after it has applied an entry of its own term.
impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let log = self.0.lock();
        Ok(LogState { last_purged_log_id: log.header.last_purged, last_log_id: get_last_log_id(&log) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.commit_changes(|log| {
            log.header.vote = Some(*vote);
            log.vote_changes.send_replace(());
            vec![Change::SetHeader(log.header.clone())]
        })
        .await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries: Vec<Entry> = entries.into_iter().collect();
        let mut log = self.0.lock();
        log.entries.extend(entries.iter().map(|entry| (entry.log_id.index, entry.clone())));
        log.submit_write(vec![Change::Append(entries)], || callback.io_completed(Ok(())));
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.commit_changes(|log| {
            log.entries.split_off(&last_log_id.next_index());
            vec![Change::Truncate(last_log_id.next_index())]
        })
        .await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        fail::fail_point!("coordinator-before-log-purge");
        let mut log = self.0.lock();
        log.entries = log.entries.split_off(&(log_id.index + 1));
        log.header.last_purged = Some(log_id);
        // Nothing depends on a purge being durable, and waiting for it would hold up the leader's heartbeats.
        log.submit_write(vec![Change::SetHeader(log.header.clone()), Change::Purge(log_id.index)], || {});
        Ok(())
    }
}
