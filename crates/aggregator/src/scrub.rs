//! Verifies stored sums against their digests: one at a reader's request, and all of them slowly in the background.
//! All are verified at once after a start, a disk failure or a lost sum, and when the leader asks.
//!
//! A sum that fails moves from the index to the quarantine. The next report lacks it, and the leader orders a new copy.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use shardfold_core::fold::ContentHasher;
use shardfold_core::ids::{RoundId, RoundSet};
use shardfold_core::sum_name::SumKind;
use tokio::sync::{mpsc, watch};

use crate::budget::DISK_CHUNK_BYTES;
use crate::disk_probe::probe_disk;
use crate::dispatch::update_state;
use crate::node::{Node, State};
use crate::quarantine::QuarantinedFile;
use crate::store::{FileLabel, StoredSum, SumReader, UnidentifiedFile, is_damage, is_read_failure};

/// After each sum the scrubber rests this many times as long as it worked.
const REST_FACTOR: u32 = 50;
const READ_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The disk is failing once the fold has failed this often to read one intact sum.
const MAX_FAILED_READ_COUNT: u32 = 10;
const MAX_LOST_KEY_COUNT: usize = 256;
const CYCLE_PAUSE: Duration = Duration::from_secs(10);
/// A start indexes the newest rounds of `sums/` until both limits are reached, which the leader's hot rounds never do.
const START_FILE_COUNT: usize = 8192;
const START_ROUND_COUNT: usize = 8;

/// Returns whether `error` is about the file or its disk, rather than about this process or its release.
fn is_file_error(error: &io::Error) -> bool {
    is_damage(error) || is_read_failure(error)
}

async fn read_header(node: &Node, path: &Path) -> io::Result<StoredSum> {
    let owned_path = path.to_owned();
    let sum = node.run_disk_operation(move |staging| SumReader::open(&owned_path, true)?.read_header(staging)).await?;
    Ok(StoredSum::from_file(&node.directory, sum, path.to_owned()))
}

/// Quarantines a file whose header is damaged or unreadable.
async fn read_sum_file(node: &Arc<Node>, path: PathBuf) -> anyhow::Result<Option<StoredSum>> {
    let result = match read_header(node, &path).await {
        Err(error) if is_file_error(&error) && !detect_disk_failure(node).await => read_header(node, &path).await,
        result => result,
    };
    match result {
        Ok(stored) => return Ok(Some(stored)),
        Err(error) if is_file_error(&error) => {
            let file = QuarantinedFile::Unidentified(UnidentifiedFile::new(&node.directory, path));
            node.state.lock().quarantine.insert_file(file, &error);
        }
        Err(error) => return Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
    Ok(None)
}

/// Version 0.1.0 left every kept round in `sums/`. Moves the oldest results to `cold/`, and returns the other files.
async fn evict_oldest_files(node: &Arc<Node>) -> anyhow::Result<Vec<PathBuf>> {
    let parse_round = |path: &Path| FileLabel::parse_path(path).map(|label| label.round);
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
    // A copy that has repaired a file is newer, and replaces it in the index. Either may be the intact one.
    paths.sort_by_cached_key(|path| path.metadata().and_then(|metadata| metadata.modified()).ok());
    for path in paths {
        if let Some(stored) = read_sum_file(node, path).await? {
            let state = &mut *node.state.lock();
            if let Some(older) = state.index.remove_sum(&stored.sum.key) {
                let error = io::Error::other("a repair has written a newer file");
                state.quarantine.insert_file(QuarantinedFile::Identified(older), &error);
            }
            state.index.insert_sum(stored);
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
        let indexed_sums = std::iter::from_fn(|| hot_sums.next_if(|stored| stored.sum.key.name.round == round));
        verify_round_sums(node, round, indexed_sums.collect()).await;
        let mut state = node.state.lock();
        if requests.has_changed().is_ok_and(|is_replaced| !is_replaced) {
            state.index.cold.unverified_round_count -= 1;
        }
    }
    node.report_signal.notify_one();
}

/// Reads the sums of each `Assignment::round_to_verify`. The leader then deletes further copies of them.
pub async fn verify_requested_rounds(node: Arc<Node>) {
    let mut requests = node.state.lock().round_to_verify.subscribe();
    loop {
        let requested_round = *requests.borrow_and_update();
        let verification = async {
            if let Some(round) = requested_round {
                verify_round(&node, round).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            () = verification => {}
            _ = requests.changed() => {}
        }
    }
}

async fn verify_round(node: &Arc<Node>, round: RoundId) {
    let mut indexed_sums = {
        let _guard = node.eviction_lock.lock().await;
        list_sums(&node.state.lock())
    };
    indexed_sums.retain(|stored| stored.sum.key.name.round == round);
    verify_round_sums(node, round, indexed_sums).await;
    let state = &mut *node.state.lock();
    state.index.cold.verified_round = state.round_to_verify.borrow().filter(|&requested| requested == round);
    node.report_signal.notify_one();
}

async fn verify_round_sums(node: &Arc<Node>, round: RoundId, indexed_sums: Vec<StoredSum>) {
    for stored in &indexed_sums {
        scrub_until_decided(node, stored).await;
    }
    let verified_paths = HashSet::<_>::from_iter(indexed_sums.iter().map(StoredSum::get_path));
    // This listing comes second, so it has any file that has moved before its verification.
    for stored in list_cold_sums(node, round).await.iter().filter(|it| !verified_paths.contains(it.get_path())) {
        scrub_until_decided(node, stored).await;
    }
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
            tokio::join!(scrub_in_background(&node), scrub_priority_rounds(&node));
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
        #[cfg(feature = "failpoints")]
        let _ = tokio::task::spawn_blocking(|| fail::fail_point!("aggregator-before-scrub-cycle")).await;
        let hot_sums = list_sums(&node.state.lock());
        scrub_kept_results(node, hot_sums).await;
        for round in node.directory.cold.get_rounds().into_iter().rev().map(RoundId) {
            scrub_kept_results(node, list_cold_sums(node, round).await).await;
        }
    }
}

/// A cycle over a long history takes days, so the latest and the pinned rounds have one of their own. A round that commits
/// meanwhile is read before the next pinned one.
async fn scrub_priority_rounds(node: &Arc<Node>) {
    let find_latest_round = || node.state.lock().priority_rounds.max();
    loop {
        tokio::time::sleep(CYCLE_PAUSE).await;
        let rounds = node.state.lock().priority_rounds.clone();
        let mut latest_round = rounds.max();
        for round in rounds.into_iter().rev() {
            scrub_kept_round(node, RoundId(round)).await;
            if let Some(round) = find_latest_round().filter(|&round| latest_round.replace(round) != Some(round)) {
                scrub_kept_round(node, RoundId(round)).await;
            }
        }
    }
}

async fn scrub_kept_round(node: &Arc<Node>, round: RoundId) {
    let mut sums = list_sums(&node.state.lock());
    sums.retain(|stored| stored.sum.key.name.round == round && !stored.is_cold());
    sums.extend(list_cold_sums(node, round).await);
    scrub_kept_results(node, sums).await;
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
        quarantine_sum(node, stored, error, State::request_verification).await;
    }
}

/// Is part of a verification of all sums, so a loss starts no further one.
async fn try_scrub_sum(node: &Arc<Node>, stored: &StoredSum) -> io::Result<()> {
    if let Some(error) = find_sum_error(node, stored).await? {
        quarantine_sum(node, stored, error, |_| {}).await;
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
    // A loss starts a repair and a verification of all sums, which a single bad read does not justify.
    if let Some(error) = result.as_ref().err().filter(|error| is_file_error(error)) {
        if is_read_failure(error) {
            tokio::time::sleep(READ_RETRY_DELAY).await;
        }
        result = verify_sum(node, stored).await;
    }
    if result.is_ok() {
        node.state.lock().lost_keys.remove(&stored.sum.key);
    }
    match result {
        Err(error) if !is_file_error(&error) => {
            tracing::warn!(path = ?stored.get_path(), %error, "cannot verify a sum");
            Err(error)
        }
        result => Ok(result.err()),
    }
}

async fn quarantine_sum(node: &Arc<Node>, stored: &StoredSum, error: io::Error, handle_loss: impl FnOnce(&mut State)) {
    let (key, path, is_missing) = (stored.sum.key, stored.get_path(), error.kind() == io::ErrorKind::NotFound);
    // A file that has left the index is then in `cold/` or deleted.
    let _guard = node.eviction_lock.lock().await;
    let mut is_replacement = false;
    update_state(node, |state| {
        if state.index.get_sum(&key).is_some_and(|current| current.get_path() == path) {
            state.index.remove_sum(&key);
            is_replacement = !state.lost_keys.insert(key);
            if state.lost_keys.len() > MAX_LOST_KEY_COUNT {
                state.lost_keys.pop_first();
            }
            if let Some(round) = &mut state.round {
                round.fold.handle_sum_removed(key);
            }
        } else if state.retention.is_garbage(&key.name) || state.quarantine.has_file(path) {
            return;
        } else if is_missing {
            // The leader has had it deleted since its listing, or it has moved to `cold/`.
            return;
        } else if !stored.is_cold() {
            // It has moved to `cold/` during the read, where a verification finds it.
            if state.retention.is_unlisted_result(&key.name) {
                handle_loss(state);
            }
            return;
        }
        if is_missing {
            tracing::warn!(?path, "the file of a sum is missing");
            stored.release_charge();
        } else {
            if stored.is_cold() {
                node.directory.cold.record_unreadable_file(path);
            }
            state.quarantine.insert_file(QuarantinedFile::Identified(stored.clone()), &error);
        }
        state.index.cold.lost_sum_count += 1;
        handle_loss(state);
    });
    if is_replacement {
        node.record_disk_failure(&io::Error::other("the replacement of a lost sum is lost too"));
    }
}

/// Reads the quarantined files again, at the pace of the background scrub.
pub async fn run_quarantine_checks(node: Arc<Node>) {
    loop {
        tokio::time::sleep(READ_RETRY_DELAY).await;
        let files = node.state.lock().quarantine.list_files();
        for file in files {
            let started_at = Instant::now();
            if !has_disk_failed(&node) && node.state.lock().quarantine.has_file(file.get_path()) {
                restore_intact_file(&node, file).await;
                tokio::time::sleep(started_at.elapsed() * REST_FACTOR).await;
            }
        }
    }
}

/// Makes `file` a copy again if it reads correctly, and no other file has replaced it here.
async fn restore_intact_file(node: &Arc<Node>, file: QuarantinedFile) {
    let stored = match file {
        QuarantinedFile::Identified(stored) => Ok(stored),
        QuarantinedFile::Unidentified(file) => read_header(node, &file.path).await,
    };
    let Ok(stored) = stored else { return };
    let (key, task_node) = (stored.sum.key, node.clone());
    let is_replaced = node.run_disk_operation(move |_| Ok(task_node.find_durable_sum(key).is_some())).await;
    if is_replaced.unwrap_or(true) || verify_sum(node, &stored).await.is_err() {
        return;
    }
    update_state(node, |state| {
        if state.index.get_sum(&key).is_none() && state.quarantine.release_file(stored.get_path()) {
            tracing::info!(path = ?stored.get_path(), "a quarantined sum reads correctly again");
            node.directory.cold.record_readable_file(stored.get_path());
            state.lost_keys.remove(&key);
            // This makes the leader check the cold rounds again.
            state.index.cold.lost_sum_count += 1;
            state.register_copy(stored);
        }
    });
    // The sum of an unlisted round must leave the index again.
    node.assignment_signal.send_replace(());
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
