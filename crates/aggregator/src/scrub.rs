//! Verifies stored sums against their digests: one at a reader's request, and all of them slowly in the background.
//! All are verified at once after a start, a disk failure or a lost sum, and when the leader asks.
//!
//! A sum that fails leaves the index. The next report lacks it, and the leader orders a new copy. Its file is deleted
//! only if it is proven wrong: one that cannot be read may be the last copy, and the next start tries it again.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use shardfold_core::chain::SumKind;
use shardfold_core::fold::ContentHasher;
use shardfold_core::ids::{RoundId, RoundSet};
use tokio::sync::{mpsc, watch};

use crate::budget::DISK_CHUNK_BYTES;
use crate::disk_probe::probe_disk;
use crate::node::{Node, State};
use crate::store::{StoredSum, SumReader, is_damage, is_read_failure};
use crate::upload::dispatch::update_state;

/// After each sum the scrubber rests this many times as long as it worked.
const REST_FACTOR: u32 = 50;
const READ_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How often a file is read again, at most, to get the same damage twice in a row.
const MAX_REPEATED_READ_COUNT: usize = 3;
/// The disk is failing once the fold has failed this often to read one intact sum.
const MAX_FAILED_READ_COUNT: u32 = 10;
const MAX_LOST_KEY_COUNT: usize = 256;
const CYCLE_PAUSE: Duration = Duration::from_secs(10);
/// A start indexes the newest rounds of `sums/` until both limits are reached, which the leader's hot rounds never do.
const START_FILE_COUNT: usize = 8192;
const START_ROUND_COUNT: usize = 8;

fn record_unreadable_sum(state: &mut State, path: &Path, error: &io::Error) {
    tracing::warn!(?path, %error, "skipping an unreadable sum");
    state.has_unreadable_sum = true;
}

/// Returns whether the file is gone. A disk that refuses may have caused the damage too, so the deletion is not repeated.
fn delete_damaged_file(path: &Path) -> bool {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            tracing::warn!(?path, %error, "cannot delete a file");
            false
        }
        _ => true,
    }
}

/// Repeats `read` while `result` is damage, until two reads in a row report the same. A disk can return wrong bytes of an
/// intact file, which may be the last copy. If the reads keep differing, the file counts as unreadable and is not deleted.
async fn confirm_damage<T, F: Future<Output = io::Result<T>>>(
    mut result: io::Result<T>,
    read: impl Fn() -> F,
) -> io::Result<T> {
    let describe_damage =
        |result: &io::Result<T>| result.as_ref().err().filter(|error| is_damage(error)).map(io::Error::to_string);
    for _ in 0..MAX_REPEATED_READ_COUNT {
        let Some(damage) = describe_damage(&result) else { return result };
        result = read().await;
        if describe_damage(&result).is_none_or(|repeated| repeated == damage) {
            return result;
        }
    }
    Err(rustix::io::Errno::IO.into())
}

async fn read_sum_file(node: &Arc<Node>, path: PathBuf) -> anyhow::Result<Option<StoredSum>> {
    let read_header = || {
        let path = path.clone();
        node.run_disk_operation(move |staging| SumReader::open(&path, true)?.read_header(staging))
    };
    let result = match read_header().await {
        // A failed disk may return wrong bytes of an intact file, which the next start must find.
        Err(error) if is_damage(&error) && detect_disk_failure(node).await => Err(rustix::io::Errno::IO.into()),
        result => confirm_damage(result, read_header).await,
    };
    match result {
        Ok(sum) => return Ok(Some(StoredSum::from_file(&node.directory, sum, path))),
        Err(error) if is_damage(&error) => {
            tracing::warn!(?path, %error, "deleting a damaged sum");
            delete_damaged_file(&path);
        }
        Err(error) if is_read_failure(&error) => record_unreadable_sum(&mut node.state.lock(), &path, &error),
        Err(error) => return Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
    Ok(None)
}

/// Version 0.1.0 left every kept round in `sums/`. Moves the oldest results to `cold/`, and returns the other files.
async fn evict_oldest_files(node: &Arc<Node>) -> anyhow::Result<Vec<PathBuf>> {
    let parse_round = |path: &Path| path.file_name()?.to_str()?.split('-').nth(1)?.parse::<RoundId>().ok();
    let (mut file_counts, mut file_count, mut last_evicted) = (BTreeMap::new(), 0, None);
    for path in node.directory.list_sum_files()? {
        *file_counts.entry(parse_round(&path?)).or_insert(0) += 1;
        file_count += 1;
        if file_count > START_FILE_COUNT
            && file_counts.len() > START_ROUND_COUNT
            && let Some((round, count)) = file_counts.pop_first()
        {
            (file_count, last_evicted) = (file_count - count, last_evicted.max(Some(round)));
        }
    }
    let (cold, mut moved_rounds, mut paths) = (&node.directory.cold, RoundSet::new(), Vec::new());
    for path in node.directory.list_sum_files()? {
        let path = path?;
        if Some(parse_round(&path)) <= last_evicted {
            let Some(stored) = read_sum_file(node, path.clone()).await? else { continue };
            if stored.sum.key.name.kind != SumKind::Partial && cold.move_sum(&stored).is_ok() {
                cold.add_used_bytes(&stored, 1);
                moved_rounds.insert(stored.sum.key.name.round.0);
                continue;
            }
        }
        paths.push(path);
    }
    moved_rounds.iter().try_for_each(|round| cold.sync_round(RoundId(round)))?;
    Ok(paths)
}

/// Indexes `sums/`. The highest round's sums may still be accepted, so they are verified before any report names them.
pub async fn load_sums(node: &Arc<Node>) -> anyhow::Result<UnverifiedSums> {
    if node.config.disk_limit.is_some() {
        node.directory.cold.measure_used_bytes()?;
    }
    let mut paths = evict_oldest_files(node).await?;
    // A copy that repaired an unreadable file is newer, and replaces it in the index.
    paths.sort_by_cached_key(|path| path.metadata().and_then(|metadata| metadata.modified()).ok());
    for path in paths {
        if let Some(stored) = read_sum_file(node, path).await? {
            node.state.lock().index.insert_sum(stored);
        }
    }
    let mut sums = list_sums(&node.state.lock());
    let newest_count = sums.partition_point(|stored| stored.sum.key.name.round == sums[0].sum.key.name.round);
    let mut unverified = sums.split_off(newest_count);
    for stored in sums {
        if try_scrub_sum(node, &stored).await.is_err() {
            unverified.insert(0, stored);
        }
    }
    let state = &mut *node.state.lock();
    state.has_unreadable_sum |= node.directory.has_unreadable_sums || node.directory.cold.has_unreadable_path();
    state.index.cold.verification_id = Some(0);
    Ok(UnverifiedSums::new(node, state, unverified))
}

/// What one verification has to read.
pub struct UnverifiedSums {
    rounds: RoundSet,
    /// Newest round first.
    hot_sums: Vec<StoredSum>,
    /// Changes when a later verification replaces this one.
    requests: watch::Receiver<()>,
}

impl UnverifiedSums {
    fn new(node: &Node, state: &mut State, hot_sums: Vec<StoredSum>) -> Self {
        let mut rounds = node.directory.cold.get_rounds();
        rounds.extend(hot_sums.iter().map(|stored| stored.sum.key.name.round.0));
        state.index.cold.unverified_round_count = rounds.len();
        Self { rounds, hot_sums, requests: state.verification_signal.subscribe() }
    }
}

async fn verify_stored_rounds(node: &Arc<Node>, UnverifiedSums { rounds, hot_sums, requests }: UnverifiedSums) {
    #[cfg(feature = "failpoints")]
    let _ = tokio::task::spawn_blocking(|| fail::fail_point!("aggregator-before-verification")).await;
    let mut hot_sums = hot_sums.into_iter().peekable();
    for round in rounds.into_iter().rev().map(RoundId) {
        while let Some(stored) = hot_sums.next_if(|stored| stored.sum.key.name.round == round) {
            scrub_until_decided(node, &stored).await;
        }
        // This listing comes second, so it has any file that has moved before its verification.
        for stored in list_cold_sums(node, round).await {
            scrub_until_decided(node, &stored).await;
        }
        let mut state = node.state.lock();
        if requests.has_changed().is_ok_and(|is_replaced| !is_replaced) {
            state.index.cold.unverified_round_count -= 1;
        }
    }
    node.report_signal.notify_one();
}

/// A round whose directory is unreadable is reported as lost, and has no sums. Fails after an error that says nothing
/// about the directory.
pub async fn try_list_cold_sums(node: &Arc<Node>, round: RoundId) -> io::Result<Vec<StoredSum>> {
    let cold = node.directory.cold.clone();
    let error = match node.run_disk_operation(move |_| cold.list_sums(round)).await {
        Err(error) => error,
        sums => return sums,
    };
    tracing::warn!(%round, %error, "cannot list an old round");
    if !is_read_failure(&error) || detect_disk_failure(node).await {
        return Err(error);
    }
    let mut state = node.state.lock();
    state.has_unreadable_sum = true;
    state.index.cold.lost_sum_count += u64::from(node.directory.cold.record_unreadable_round(round));
    Ok(Vec::new())
}

async fn list_cold_sums(node: &Arc<Node>, round: RoundId) -> Vec<StoredSum> {
    loop {
        if !has_disk_failed(node)
            && let Ok(sums) = try_list_cold_sums(node, round).await
        {
            return sums;
        }
        tokio::time::sleep(READ_RETRY_DELAY).await;
    }
}

/// Leaves half of the time to a live round. Reads nothing from a failed disk, whose recovery starts a new verification.
async fn scrub_until_decided(node: &Arc<Node>, stored: &StoredSum) {
    let mut started_at = Instant::now();
    while has_disk_failed(node) || try_scrub_sum(node, stored).await.is_err() {
        tokio::time::sleep(READ_RETRY_DELAY).await;
        started_at = Instant::now();
    }
    if node.state.lock().round.is_some() {
        tokio::time::sleep(started_at.elapsed()).await;
    }
}

fn has_disk_failed(node: &Node) -> bool {
    node.state.lock().has_disk_failed()
}

/// Returns whether the whole disk, rather than one path, explains a bad read.
async fn detect_disk_failure(node: &Arc<Node>) -> bool {
    has_disk_failed(node) || (probe_disk(node).await.is_err() && has_disk_failed(node))
}

/// Returns the durable sums, newest round first.
fn list_sums(state: &State) -> Vec<StoredSum> {
    state.index.iterate_sums().rev().filter(|stored| stored.is_durable()).cloned().collect()
}

pub async fn run_scrubber(node: Arc<Node>, mut unverified: UnverifiedSums) {
    loop {
        let mut requests = unverified.requests.clone();
        let scrub_all = async {
            verify_stored_rounds(&node, unverified).await;
            scrub_in_background(&node).await;
        };
        tokio::select! {
            () = scrub_all => {}
            _ = requests.changed() => {}
        }
        let _guard = node.eviction_lock.lock().await;
        let state = &mut *node.state.lock();
        let hot_sums = list_sums(state);
        unverified = UnverifiedSums::new(&node, state, hot_sums);
    }
}

async fn scrub_in_background(node: &Arc<Node>) {
    loop {
        tokio::time::sleep(CYCLE_PAUSE).await;
        let hot_sums = list_sums(&node.state.lock());
        scrub_kept_results(node, hot_sums).await;
        for round in node.directory.cold.get_rounds().into_iter().rev().map(RoundId) {
            scrub_kept_results(node, list_cold_sums(node, round).await).await;
        }
    }
}

async fn scrub_kept_results(node: &Arc<Node>, sums: Vec<StoredSum>) {
    for stored in sums {
        if !has_disk_failed(node) && node.state.lock().retention.is_kept_result(&stored.sum.key.name) {
            let started_at = Instant::now();
            scrub_sum(node, &stored).await;
            tokio::time::sleep(started_at.elapsed() * REST_FACTOR).await;
        }
    }
}

/// Verifies each requested sum at once, beside the background cycle.
pub async fn serve_scrub_requests(node: Arc<Node>, mut requests: mpsc::UnboundedReceiver<StoredSum>) {
    while let Some(stored) = requests.recv().await {
        let node = node.clone();
        tokio::spawn(async move {
            scrub_sum(&node, &stored).await;
            if count_failed_read(&mut node.state.lock(), &stored) {
                node.record_disk_failure(&io::Error::other("the fold keeps failing to read an intact sum"));
            }
        });
    }
}

/// Returns whether the verifications keep finding no fault in `stored`. The fold would then repeat its read forever.
fn count_failed_read(state: &mut State, stored: &StoredSum) -> bool {
    let key = stored.sum.key;
    let is_intact = !state.has_disk_failed()
        && state.index.get_sum(&key).is_some_and(|current| current.get_path() == stored.get_path());
    let Some(round) = state.round.as_mut().filter(|_| is_intact) else { return false };
    let count = round.failed_read_counts.entry(key).or_default();
    *count += 1;
    *count >= MAX_FAILED_READ_COUNT
}

/// A disk that has lost one sum may have lost others, so they are unverified from the same report on.
pub async fn scrub_sum(node: &Arc<Node>, stored: &StoredSum) {
    if let Ok(Some(error)) = find_sum_error(node, stored).await {
        discard_sum(node, stored, error, State::request_verification);
    }
}

/// Is part of a verification of all sums, so a loss starts no further one.
async fn try_scrub_sum(node: &Arc<Node>, stored: &StoredSum) -> io::Result<()> {
    if let Some(error) = find_sum_error(node, stored).await? {
        discard_sum(node, stored, error, |_| {});
    }
    Ok(())
}

/// Returns why the sum is damaged or unreadable, if it is. Fails after an error that says nothing about the file.
async fn find_sum_error(node: &Arc<Node>, stored: &StoredSum) -> io::Result<Option<io::Error>> {
    let mut result = verify_sum(node, stored).await;
    // No sum of a failed disk counts, and it may return wrong bytes of an intact file. Each sum stays indexed for the
    // verification that follows a recovery.
    let is_suspect = |error: &io::Error| is_read_failure(error) || error.kind() == io::ErrorKind::InvalidData;
    if result.as_ref().is_err_and(is_suspect) && detect_disk_failure(node).await {
        return result.map(|()| None);
    }
    if result.as_ref().is_err_and(is_read_failure) {
        tokio::time::sleep(READ_RETRY_DELAY).await;
        result = verify_sum(node, stored).await;
    }
    let result = confirm_damage(result, || verify_sum(node, stored)).await;
    if result.is_ok() {
        node.state.lock().lost_keys.remove(&stored.sum.key);
    }
    match result {
        Err(error) if !is_damage(&error) && !is_read_failure(&error) => {
            tracing::warn!(path = ?stored.get_path(), %error, "cannot verify a sum");
            Err(error)
        }
        result => Ok(result.err()),
    }
}

fn discard_sum(node: &Arc<Node>, stored: &StoredSum, error: io::Error, handle_loss: impl FnOnce(&mut State)) {
    let (key, path) = (stored.sum.key, stored.get_path());
    let mut is_deletable = true;
    // A cold file must leave the listings before the leader learns of the loss.
    match stored.is_cold() {
        true if is_damage(&error) && node.directory.cold.delete_sum(stored).is_ok() => {}
        true => node.directory.cold.record_unreadable_file(path),
        // It may have left the index, and be about to move to `cold/`.
        false if is_damage(&error) => is_deletable = delete_damaged_file(path),
        false => {}
    }
    let mut is_replacement = false;
    update_state(node, |state| {
        if state.index.get_sum(&key).is_some_and(|current| current.get_path() == path) {
            state.index.remove_sum(&key);
            is_replacement = !state.lost_keys.insert(key);
            if state.lost_keys.len() > MAX_LOST_KEY_COUNT {
                state.lost_keys.pop_first();
            }
        } else if !stored.is_cold() || state.retention.is_garbage(&key.name) {
            return;
        }
        state.index.cold.lost_sum_count += 1;
        handle_loss(state);
        if is_damage(&error) {
            tracing::warn!(?path, %error, "deleting a damaged sum");
            if is_deletable {
                stored.clone().delete();
            }
        } else {
            record_unreadable_sum(state, path, &error);
        }
        if let Some(round) = &mut state.round {
            round.fold.handle_sum_removed(key);
        }
    });
    if is_replacement {
        node.record_disk_failure(&io::Error::other("the replacement of a lost sum is lost too"));
    }
}

async fn verify_sum(node: &Node, stored: &StoredSum) -> io::Result<()> {
    fail::fail_point!("aggregator-scrub-read", |_| Err(rustix::io::Errno::IO.into()));
    let (path, sum) = (stored.get_path().to_owned(), stored.sum);
    let open_reader = move |staging: &mut _| {
        let reader = SumReader::open(&path, true)?;
        // The page cache can keep the result of one wrong read, which a direct read does not see.
        reader.evict_cached_pages();
        reader.read_header(staging)?;
        Ok(reader)
    };
    let mut reader = node.run_disk_operation(open_reader).await?;
    let mut hasher = ContentHasher::new(sum.key.name.kind, node.get_block_bytes());
    for offset in (0..sum.byte_count).step_by(DISK_CHUNK_BYTES) {
        let length = (sum.byte_count - offset).min(DISK_CHUNK_BYTES as u64) as usize;
        let hash_chunk = move |staging: &mut crate::buffer::Buffer| {
            staging.set_length(length);
            reader.read_at(staging, offset)?;
            hasher.update(staging.get_bytes());
            Ok((reader, hasher))
        };
        (reader, hasher) = node.run_disk_operation(hash_chunk).await?;
    }
    match hasher.finalize() {
        digest if digest == sum.digest => Ok(()),
        digest => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("the content has the digest {digest:?}, expected {:?}", sum.digest),
        )),
    }
}
