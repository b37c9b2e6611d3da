//! Feeds events to the fold engine and executes its actions.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use shardfold_core::digest::SliceChecksum;
use shardfold_core::fold::{Action, BlockAddress, BlockBuffer, Engine, FoldJob, TICK_INTERVAL, TaskId, UpstreamSource};
use shardfold_core::geometry::{Geometry, get_length};
use shardfold_core::ids::RoundId;
use shardfold_core::protocol::data::UploadCommand;
use tokio::time::MissedTickBehavior;

use crate::buffer::Block;
use crate::copy::TaskWriter;
use crate::node::{LiveRound, Node, State, run_blocking};
use crate::planted_bugs;
use crate::scrub::scrub_sum;
use crate::store::{SumIndex, SumReader, SumWriter, WorkFile};

/// Runs `change` under the lock, then the engine's actions. Additions run on this thread, outside the lock, while
/// the block that just arrived is in its cache.
pub fn update_state<T>(node: &Arc<Node>, change: impl FnOnce(&mut State) -> T) -> T {
    let mut jobs = Vec::new();
    let mut state = node.state.lock();
    let result = change(&mut state);
    loop {
        let State { round, index, .. } = &mut *state;
        if let Some(round) = round {
            for action in round.engine.poll_actions(node.get_time()) {
                start_action(node, round, index, action, &mut jobs);
            }
        }
        if index.has_changes() {
            node.report_signal.notify_one();
        }
        let Some((job, geometry)) = jobs.pop() else { return result };
        drop(state);
        let outcome =
            planted_bugs::corrupt_job(job).execute(&geometry, |length| node.block_pool.take_buffer(length).into());
        state = node.state.lock();
        if let Some(round) = &mut state.round {
            round.engine.handle_folded(outcome);
        }
    }
}

/// Runs `event` on the engine, unless `round` has ended.
pub fn update_engine<T>(node: &Arc<Node>, round: RoundId, event: impl FnOnce(&mut Engine<Block>) -> T) -> Option<T> {
    update_state(node, |state| get_round(state, round).map(|live| event(&mut live.engine)))
}

pub fn get_round(state: &mut State, round: RoundId) -> Option<&mut LiveRound> {
    state.round.as_mut().filter(|live| live.engine.get_round() == round)
}

pub async fn run_ticks(node: Arc<Node>) {
    let mut interval = tokio::time::interval(TICK_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut first_needed_site = None;
    loop {
        interval.tick().await;
        let ingress_bytes = node.ingress_bytes.swap(0, Ordering::Relaxed);
        let current = update_state(&node, |state| {
            let engine = &mut state.round.as_mut()?.engine;
            engine.handle_tick(node.get_time(), ingress_bytes);
            engine.find_first_needed_site()
        });
        if std::mem::replace(&mut first_needed_site, current) != current {
            node.report_signal.notify_one();
        }
    }
}

fn start_action(
    node: &Arc<Node>,
    round: &mut LiveRound,
    index: &mut SumIndex,
    action: Action<Block>,
    jobs: &mut Vec<(FoldJob<Block>, Arc<Geometry>)>,
) {
    match action {
        Action::Send { site, command } => {
            let is_last = matches!(command, UploadCommand::Close(_));
            if let Some(upload) = round.uploads.get(&site) {
                upload.send_command(command);
            }
            if is_last {
                round.uploads.remove(&site);
            }
        }
        Action::Fold(job) => jobs.push((job, round.engine.get_geometry().clone())),
        Action::ReadUpstream { task, block, source } => {
            start_upstream_read(node.clone(), round, index, task, block, source)
        }
        Action::Write { task, blocks } => start_write(node.clone(), round, task, blocks),
        Action::Seal { task, is_durable } => {
            tokio::spawn(seal_task(node.clone(), round.writers[&task].file.clone(), task, is_durable));
        }
        Action::DiscardTask(task) => drop(round.writers.remove(&task)),
        Action::DiscardSum(key) => {
            tracing::warn!(?key, "discarding a sum that does not match its digest");
            index.delete_sum(&key);
        }
        Action::VerifySum(key) => {
            if let Some(stored) = index.get_sum(&key).cloned() {
                let node = node.clone();
                tokio::spawn(async move { scrub_sum(&node, &stored).await });
            }
        }
        Action::WriteSpool { address, buffer } => start_spool_write(node.clone(), round, address, buffer),
        Action::ReadSpool { address, unwritten } => start_spool_read(node.clone(), round, address, unwritten),
        Action::DiscardSpool(site) => drop(round.spool_files.remove(&site)),
    }
}

fn start_write(node: Arc<Node>, round: &mut LiveRound, task: TaskId, blocks: Vec<Block>) {
    let create_writer =
        || Arc::new(TaskWriter::new(&node, task.key, round.engine.get_geometry().count_sum_bytes(task.key)));
    let writer = round.writers.entry(task).or_insert_with(create_writer).clone();
    tokio::spawn(async move {
        let block_count = blocks.len();
        let result = writer.append_blocks(&node, blocks).await;
        let is_written = result.inspect_err(|error| node.record_disk_failure(error)).is_ok();
        update_engine(&node, task.key.name.round, |engine| engine.handle_written(task, block_count, is_written));
    });
}

async fn seal_task(node: Arc<Node>, writer: Arc<SumWriter>, task: TaskId, is_durable: bool) {
    let result = node.run_disk_operation(move |staging| writer.seal(is_durable, staging)).await;
    let stored = result.inspect_err(|error| node.record_disk_failure(error)).ok();
    update_state(&node, |state| {
        let digest = stored.and_then(|stored| Some(stored.sum.digest).filter(|_| state.register_sum(stored)));
        if let Some(round) = get_round(state, task.key.name.round) {
            round.writers.remove(&task);
            round.engine.handle_sealed(task, digest);
        }
    });
}

fn start_upstream_read(
    node: Arc<Node>,
    round: &LiveRound,
    index: &SumIndex,
    task: TaskId,
    block: u32,
    source: UpstreamSource,
) {
    let (writer, stored) = match source {
        UpstreamSource::Task(upstream) => (round.writers.get(&upstream).map(|writer| writer.file.clone()), None),
        UpstreamSource::Sealed(key) => (None, index.get_sum(&key).cloned()),
    };
    let length = get_length(&round.engine.get_geometry().get_block_lanes(task.key.slice, block)) * 4;
    let (mut buffer, offset) = (node.block_pool.take_buffer(length), u64::from(block) * node.get_block_bytes() as u64);
    tokio::spawn(async move {
        let read = node.run_disk_operation(move |_| {
            match (writer, stored) {
                (Some(writer), _) => writer.read_at(&mut buffer, offset)?,
                (_, Some(stored)) => SumReader::open(stored.get_path(), true)?.read_at(&mut buffer, offset)?,
                _ => return Err(io::ErrorKind::NotFound.into()),
            }
            Ok(buffer.into())
        });
        let buffer =
            read.await.inspect_err(|error| tracing::debug!(?source, %error, "cannot read an upstream block")).ok();
        update_engine(&node, task.key.name.round, |engine| engine.handle_upstream_read(task, block, buffer));
    });
}

/// A site's spool file is sparse, with a fixed position for each block of the vector.
fn get_spool_offset(geometry: &Geometry, address: BlockAddress) -> u64 {
    let blocks_per_slice = u64::from(geometry.get_max_block_count());
    (u64::from(address.slice.0) * blocks_per_slice + u64::from(address.block)) * geometry.get_max_block_bytes() as u64
}

fn start_spool_write(node: Arc<Node>, round: &mut LiveRound, address: BlockAddress, buffer: Block) {
    let create_file = || Arc::new(WorkFile::new(&node.directory, &format!("spool-site-{}", address.site)));
    let file = round.spool_files.entry(address.site).or_insert_with(create_file).clone();
    let (round, offset) = (round.engine.get_round(), get_spool_offset(round.engine.get_geometry(), address));
    tokio::spawn(async move {
        let write = run_blocking(&node.spool_permits, move || {
            file.reserve_bytes(buffer.get_pages().len() as u64)?;
            file.open()?.write_all_at(buffer.get_pages(), offset)
        });
        let is_written =
            write.await.inspect_err(|error| tracing::warn!(?address, %error, "cannot spool a block")).is_ok();
        update_engine(&node, round, |engine| engine.handle_spool_written(address, is_written));
    });
}

fn start_spool_read(node: Arc<Node>, round: &LiveRound, address: BlockAddress, unwritten: Option<Block>) {
    let (file, geometry) = (round.spool_files.get(&address.site).cloned(), round.engine.get_geometry());
    let length = get_length(&geometry.get_input_range(geometry.get_block_lanes(address.slice, address.block)));
    let (round, offset, pool) =
        (round.engine.get_round(), get_spool_offset(geometry, address), node.block_pool.clone());
    tokio::spawn(async move {
        let read_block = move || {
            let mut buffer = pool.take_buffer(length);
            file.ok_or(io::ErrorKind::NotFound)?.open()?.read_exact_at(buffer.get_pages_mut(), offset)?;
            Ok(Block::from(buffer))
        };
        let buffer = match unwritten {
            Some(buffer) => Ok(buffer),
            None => run_blocking(&node.spool_permits, read_block).await,
        };
        let buffer = buffer.inspect_err(|error| tracing::warn!(?address, %error, "cannot read a spooled block")).ok();
        let block = buffer.map(|buffer| (buffer.clone(), SliceChecksum::from_block(address.block, buffer.get_bytes())));
        update_engine(&node, round, |engine| engine.handle_spool_read(address, block));
    });
}
