//! Verifies stored sums against their digests: at start-up, on a reader's complaint, and in the background.
//!
//! A sum that fails is deleted. The next report lacks it, and the leader orders a new copy.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use shardfold_core::fold::ContentHasher;

use crate::budget::DISK_CHUNK_BYTES;
use crate::dispatch::update_state;
use crate::node::Node;
use crate::store::{StoredSum, SumReader};

/// After each sum the scrubber rests this many times as long as it worked.
const REST_FACTOR: u32 = 50;
const CYCLE_PAUSE: Duration = Duration::from_secs(10);

/// Returns whether `error` shows that the file is missing or damaged, as opposed to a shortage in this process.
fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
        || error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error())
}

/// Indexes `sums/`. The highest round's sums may still be accepted, so they are verified before any report names them.
pub async fn load_sums(node: &Arc<Node>) -> anyhow::Result<()> {
    for path in node.directory.list_sum_files()? {
        let file_path = path.clone();
        match node.run_disk_operation(move |staging| SumReader::open(&file_path, true)?.read_header(staging)).await {
            Ok(sum) => node.state.lock().index.insert_sum(StoredSum::from_file(sum, path)),
            Err(error) if is_damage(&error) => {
                tracing::warn!(?path, %error, "deleting a damaged sum");
                std::fs::remove_file(&path)?;
            }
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
    let Err(error) = verify_sum(node, stored).await else { return };
    let key = stored.sum.key;
    update_state(node, |state| {
        if is_damage(&error) && state.index.get_sum(&key).is_some_and(|current| current.get_path() == stored.get_path())
        {
            tracing::warn!(path = ?stored.get_path(), %error, "deleting a damaged sum");
            state.index.delete_sum(&key);
            if let Some(round) = &mut state.round {
                round.engine.handle_sum_removed(key);
            }
        }
    });
}

async fn verify_sum(node: &Node, stored: &StoredSum) -> io::Result<()> {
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
