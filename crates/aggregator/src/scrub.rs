//! Verifies stored sums against their digests: at start-up, on a reader's complaint, and in the background.
//!
//! A sum that fails leaves the index. The next report lacks it, and the leader orders a new copy. Its file is deleted
//! only if it is proven wrong: one that cannot be read may be the last copy, and the next start tries it again.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use shardfold_core::fold::ContentHasher;

use crate::budget::DISK_CHUNK_BYTES;
use crate::dispatch::update_state;
use crate::node::{Node, State};
use crate::store::{StoredSum, SumReader};

/// After each sum the scrubber rests this many times as long as it worked.
const REST_FACTOR: u32 = 50;
const READ_RETRY_DELAY: Duration = Duration::from_secs(1);
const CYCLE_PAUSE: Duration = Duration::from_secs(10);

/// Returns whether `error` shows that the file is missing or damaged, as opposed to a shortage in this process.
fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
}

fn is_read_failure(error: &io::Error) -> bool {
    error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error())
}

fn record_unreadable_sum(state: &mut State, path: &Path, error: &io::Error) {
    tracing::warn!(?path, %error, "skipping an unreadable sum");
    state.has_unreadable_sum = true;
}

/// Indexes `sums/`. The highest round's sums may still be accepted, so they are verified before any report names them.
pub async fn load_sums(node: &Arc<Node>) -> anyhow::Result<()> {
    let mut paths = node.directory.list_sum_files()?;
    // A copy that repaired an unreadable file is newer, and replaces it in the index.
    paths.sort_by_cached_key(|path| path.metadata().and_then(|metadata| metadata.modified()).ok());
    for path in paths {
        let file_path = path.clone();
        match node.run_disk_operation(move |staging| SumReader::open(&file_path, true)?.read_header(staging)).await {
            Ok(sum) => node.state.lock().index.insert_sum(StoredSum::from_file(sum, path)),
            Err(error) if is_damage(&error) => {
                tracing::warn!(?path, %error, "deleting a damaged sum");
                std::fs::remove_file(&path)?;
            }
            Err(error) if is_read_failure(&error) => record_unreadable_sum(&mut node.state.lock(), &path, &error),
            Err(error) => return Err(error).with_context(|| format!("cannot read {}", path.display())),
        }
    }
    let sums = list_sums(node);
    for stored in sums.iter().take_while(|stored| stored.sum.key.name.round == sums[0].sum.key.name.round) {
        scrub_sum(node, stored).await;
    }
    Ok(())
}

/// Returns the durable sums, newest round first.
fn list_sums(node: &Node) -> Vec<StoredSum> {
    node.state.lock().index.iterate_sums().rev().filter(|stored| stored.is_durable()).cloned().collect()
}

/// The first cycle is fast, because a disk that has just returned is the most likely to be damaged.
pub async fn run_scrubber(node: Arc<Node>) {
    for rest_factor in std::iter::once(1).chain(std::iter::repeat(REST_FACTOR)) {
        for stored in list_sums(&node) {
            if node.state.lock().retention.is_kept_result(&stored.sum.key.name) || rest_factor == 1 {
                let started_at = Instant::now();
                scrub_sum(&node, &stored).await;
                tokio::time::sleep(started_at.elapsed() * rest_factor).await;
            }
        }
        tokio::time::sleep(CYCLE_PAUSE).await;
    }
}

pub async fn scrub_sum(node: &Arc<Node>, stored: &StoredSum) {
    let mut result = verify_sum(node, stored).await;
    if result.as_ref().is_err_and(is_read_failure) {
        tokio::time::sleep(READ_RETRY_DELAY).await;
        result = verify_sum(node, stored).await;
    }
    let Some(error) = result.err().filter(|error| is_damage(error) || is_read_failure(error)) else { return };
    let (key, path) = (stored.sum.key, stored.get_path());
    update_state(node, |state| {
        if state.index.get_sum(&key).is_none_or(|current| current.get_path() != path) {
            return;
        }
        if is_damage(&error) {
            tracing::warn!(?path, %error, "deleting a damaged sum");
            state.index.delete_sum(&key);
        } else {
            record_unreadable_sum(state, path, &error);
            state.index.remove_sum(&key);
        }
        if let Some(round) = &mut state.round {
            round.engine.handle_sum_removed(key);
        }
    });
}

async fn verify_sum(node: &Node, stored: &StoredSum) -> io::Result<()> {
    fail::fail_point!("aggregator-scrub-read", |_| Err(rustix::io::Errno::IO.into()));
    let (path, sum) = (stored.get_path().to_owned(), stored.sum);
    let open_reader = move |staging: &mut _| {
        let reader = SumReader::open(&path, true)?;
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
    match hasher.finalize() == sum.digest {
        true => Ok(()),
        false => Err(io::Error::new(io::ErrorKind::InvalidData, "the content does not match its digest")),
    }
}
