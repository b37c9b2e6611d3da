//! Feeds events to the fold and executes its actions.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use shardfold_core::digest::SliceChecksum;
use shardfold_core::fold::{
    Action, FoldJob, Reservation, RoundFold, SpoolAddress, TICK_INTERVAL, TaskId, UpstreamSource,
};
use shardfold_core::geometry::{Geometry, get_length};
use shardfold_core::ids::RoundId;
use shardfold_core::protocol::data::UploadCommand;
use tokio::time::MissedTickBehavior;

use super::planted_bugs;
use super::spool::EncryptedFile;
use super::state::LiveRound;
use crate::buffer::Block;
use crate::node::{Node, State, run_blocking};
use crate::store::{SumIndex, SumReader, SumWriter};

/// Runs `change` under the lock, then the fold's actions. Additions run on this thread, outside the lock, while
/// the block that just arrived is in its cache.
pub fn update_state<T>(node: &Arc<Node>, change: impl FnOnce(&mut State) -> T) -> T {
    let mut jobs = Vec::new();
    let mut state = node.state.lock();
    let result = change(&mut state);
    loop {
        let State { round, index, .. } = &mut *state;
        if let Some(round) = round {
            for action in round.fold.poll_actions(node.uploads.get_time()) {
                start_action(node, round, index, action, &mut jobs);
            }
        }
        if index.has_changes() {
            node.report_signal.notify_one();
        }
        let Some((job, geometry)) = jobs.pop() else { return result };
        drop(state);
        let outcome = planted_bugs::corrupt_job(*job)
            .execute(&geometry, |length| node.uploads.block_pool.take_buffer(length).into());
        state = node.state.lock();
        if let Some(round) = &mut state.round {
            round.fold.handle_folded(outcome);
        }
    }
}

/// Runs `event` on the fold, unless `round` has ended.
pub fn update_fold<T>(node: &Arc<Node>, round: RoundId, event: impl FnOnce(&mut RoundFold<Block>) -> T) -> Option<T> {
    update_state(node, |state| get_round(state, round).map(|live| event(&mut live.fold)))
}

pub fn get_round(state: &mut State, round: RoundId) -> Option<&mut LiveRound> {
    state.round.as_mut().filter(|live| live.fold.get_round() == round)
}

pub async fn run_ticks(node: Arc<Node>) {
    let mut interval = tokio::time::interval(TICK_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut first_needed_site = None;
    loop {
        interval.tick().await;
        let ingress_bytes = node.uploads.ingress_bytes.swap(0, Ordering::Relaxed);
        let current = update_state(&node, |state| {
            let fold = &mut state.round.as_mut()?.fold;
            fold.handle_tick(node.uploads.get_time(), ingress_bytes);
            fold.find_first_needed_site()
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
    jobs: &mut Vec<(Box<FoldJob<Block>>, Arc<Geometry>)>,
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
        Action::Fold(job) => jobs.push((job, round.fold.get_geometry().clone())),
        Action::ReadUpstream { task, block, source } => {
            start_upstream_read(node.clone(), round, index, task, block, source)
        }
        Action::Write { task, blocks, reservations } => start_write(node.clone(), round, task, blocks, reservations),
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
                // The receiver ends only with the process.
                let _ = node.scrub_requests.send(stored);
            }
        }
        Action::WriteSpool { address, buffers, reservation } => {
            start_spool_write(node.clone(), round, address, buffers, reservation)
        }
        Action::ReadSpool { address, lengths } => start_spool_read(node.clone(), round, address, lengths),
        Action::DiscardSpool(file) => drop(round.spool_files.remove(&file)),
    }
}

/// The action's result may start additions, so it is handled on the upload threads.
fn spawn_action<F: Future<Output = ()> + Send + 'static>(node: Arc<Node>, create_future: impl FnOnce(Arc<Node>) -> F) {
    node.uploads.threads.spawn_task(create_future(node.clone())).detach();
}

fn start_write(
    node: Arc<Node>,
    round: &mut LiveRound,
    task: TaskId,
    blocks: Vec<Block>,
    reservations: Vec<Reservation>,
) {
    let create_writer = || {
        let byte_count = round.fold.get_geometry().count_sum_bytes(task.key);
        let is_checkpoint = round.fold.is_checkpoint(&task.key.name);
        Arc::new(node.copies.forwarding.create_task_writer(&node, task.key, byte_count, is_checkpoint))
    };
    let writer = round.writers.entry(task).or_insert_with(create_writer).clone();
    spawn_action(node, |node| async move {
        let is_written = writer.append_blocks(&node, blocks).await.is_ok();
        drop(reservations);
        update_fold(&node, task.key.name.round, |fold| fold.handle_written(task, is_written));
    });
}

async fn seal_task(node: Arc<Node>, writer: Arc<SumWriter>, task: TaskId, is_durable: bool) {
    let result = node.run_disk_operation(move |staging| writer.seal(is_durable, staging)).await;
    let stored = result.inspect_err(|error| node.record_disk_failure(error)).ok();
    update_state(&node, |state| {
        let digest = stored.and_then(|stored| Some(stored.sum.digest).filter(|_| state.register_sum(stored)));
        if let Some(round) = get_round(state, task.key.name.round) {
            round.writers.remove(&task);
            round.fold.handle_sealed(task, digest);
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
    let length = get_length(&round.fold.get_geometry().get_block_lanes(task.key.slice, block)) * 4;
    let (mut buffer, offset) =
        (node.uploads.block_pool.take_buffer(length), u64::from(block) * node.get_block_bytes() as u64);
    spawn_action(node, |node| async move {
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
        update_fold(&node, task.key.name.round, |fold| fold.handle_upstream_read(task, block, buffer));
    });
}

fn start_spool_write(
    node: Arc<Node>,
    round: &mut LiveRound,
    address: SpoolAddress,
    buffers: Vec<Block>,
    reservation: Reservation,
) {
    let create_file = || Arc::new(EncryptedFile::new(&node.directory, round.fold.get_geometry(), address.file));
    let file = round.spool_files.entry(address.file).or_insert_with(create_file).clone();
    let (round, staging_pool) = (round.fold.get_round(), node.uploads.spool_staging_pool.clone());
    spawn_action(node, |node| async move {
        let write =
            run_blocking(&node.uploads.spool_permits, move || file.write_entry(address.row, buffers, &staging_pool));
        let is_written =
            write.await.inspect_err(|error| tracing::warn!(?address, %error, "cannot spool a block")).is_ok();
        drop(reservation);
        update_fold(&node, round, |fold| fold.handle_spool_written(address, is_written));
    });
}

fn start_spool_read(node: Arc<Node>, round: &LiveRound, address: SpoolAddress, lengths: Vec<usize>) {
    let (file, round) = (round.spool_files.get(&address.file).cloned(), round.fold.get_round());
    let (block_pool, staging_pool) = (node.uploads.block_pool.clone(), node.uploads.spool_staging_pool.clone());
    spawn_action(node, |node| async move {
        let read = run_blocking(&node.uploads.spool_permits, move || {
            let mut buffers: Vec<_> = lengths.into_iter().map(|length| block_pool.take_buffer(length)).collect();
            file.ok_or(io::ErrorKind::NotFound)?.read_entry(address.row, &mut buffers, &staging_pool)?;
            let checksum = SliceChecksum::from_block(address.row.block, buffers[0].get_bytes());
            Ok((buffers.into_iter().map(Block::from).collect(), checksum))
        });
        let entry =
            read.await.inspect_err(|error| tracing::warn!(?address, %error, "cannot read a spooled block")).ok();
        update_fold(&node, round, |fold| fold.handle_spool_read(address, entry));
    });
}
