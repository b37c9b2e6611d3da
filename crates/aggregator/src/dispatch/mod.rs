//! Feeds events to the fold and executes its actions.

mod loading;
mod planted_bugs;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use shardfold_core::fold::{
    Action, FoldJob, FoldOutcome, Load, LogAddress, Reservation, RoundFold, TICK_INTERVAL, TaskId,
};
use shardfold_core::geometry::Geometry;
use shardfold_core::ids::RoundId;
use shardfold_core::protocol::data::UploadCommand;
use tokio::time::MissedTickBehavior;

use self::loading::ReadBatch;
use crate::budget::DISK_CHUNK_BYTES;
use crate::buffer::Block;
use crate::node::{Node, State};
use crate::store::{SumIndex, SumWriter};
use crate::upload::state::LiveRound;

/// Runs `change` under the lock, then the fold's actions. Additions run on this thread, outside the lock, while
/// the block that just arrived is in its cache.
pub fn update_state<T>(node: &Arc<Node>, change: impl FnOnce(&mut State) -> T) -> T {
    let mut state = node.state.lock();
    let result = change(&mut state);
    loop {
        let State { round, index, retention, .. } = &mut *state;
        if let Some(live_names) = round.as_mut().and_then(|round| round.fold.take_changed_live_names()) {
            retention.replace_live_names(live_names);
            index.delete_garbage(|name| retention.is_garbage(name));
        }
        let jobs = round.as_mut().map(|round| start_actions(node, round, index)).unwrap_or_default();
        if index.has_changes() {
            node.report_signal.notify_one();
        }
        let Some(live) = round.as_ref().filter(|_| !jobs.is_empty()) else { return result };
        let (round, geometry) = (live.fold.get_round(), live.fold.get_geometry().clone());
        drop(state);
        let outcomes = execute_jobs(node, jobs, &geometry);
        state = node.state.lock();
        if let Some(live) = get_round(&mut state, round) {
            outcomes.into_iter().for_each(|outcome| live.fold.handle_folded(outcome));
        }
    }
}

fn execute_jobs(node: &Node, jobs: Vec<FoldJob<Block>>, geometry: &Geometry) -> Vec<FoldOutcome<Block>> {
    let allocate = |length| node.uploads.block_pool.take_buffer(length).into();
    jobs.into_iter().map(|job| planted_bugs::corrupt_job(job).execute(geometry, allocate)).collect()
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
        node.uploads.threads.delay_next_tick(&mut interval);
        let ingress_bytes = node.uploads.ingress_bytes.swap(0, Ordering::Relaxed);
        let link_rate = node.downloads.estimate_capacity();
        let threads = &node.uploads.threads;
        let (is_cpu_saturated, is_cpu_busy) = (threads.is_saturated(), threads.is_busy());
        let current = update_state(&node, |state| {
            let LiveRound { fold, log_files, disk_filled_at, .. } = state.round.as_mut()?;
            let capacity_bytes = if disk_filled_at.is_some() { 0 } else { state.usage.disk_capacity_bytes };
            // Spares leave twice the headroom that summaries do, so they never make the log refuse one.
            // After the last pass, the optimizer's step may need all of the space.
            let free_bytes = first_needed_site.map_or(u64::MAX, |_| 2 * fold.count_required_disk_bytes());
            let log_capacity_bytes = log_files.fit_capacity(&node.directory, capacity_bytes, free_bytes);
            let load = Load { ingress_bytes, link_rate, is_cpu_saturated, is_cpu_busy, log_capacity_bytes };
            fold.handle_tick(node.uploads.get_time(), load);
            fold.find_first_needed_site()
        });
        if std::mem::replace(&mut first_needed_site, current) != current {
            node.report_signal.notify_one();
        }
    }
}

/// Returns the jobs that need no read.
fn start_actions(node: &Arc<Node>, round: &mut LiveRound, index: &mut SumIndex) -> Vec<FoldJob<Block>> {
    let (mut jobs, mut batch) = (Vec::new(), ReadBatch::default());
    for action in round.fold.poll_actions(node.uploads.get_time()) {
        match action {
            Action::Fold(job) => jobs.extend(batch.add_job(*job, round, index)),
            action => start_action(node, round, index, action),
        }
        if batch.is_full() {
            start_reads(node.clone(), round, std::mem::take(&mut batch));
        }
    }
    if !batch.is_empty() {
        start_reads(node.clone(), round, batch);
    }
    jobs
}

fn start_action(node: &Arc<Node>, round: &mut LiveRound, index: &mut SumIndex, action: Action<Block>) {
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
        Action::Fold(_) => unreachable!("start_actions collects the jobs"),
        Action::Write { task, blocks, reservation } => start_write(node.clone(), round, task, blocks, reservation),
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
        Action::WriteLog { address, buffers, reservation, .. } => {
            start_log_write(node.clone(), round, address, buffers, reservation)
        }
        Action::DiscardLogFile(file) => round.log_files.discard_file(file),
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
    reservation: Arc<Reservation>,
) {
    let create_writer = || {
        let byte_count = round.fold.get_geometry().count_sum_bytes(task.key);
        let is_checkpoint = round.fold.is_checkpoint(&task.key.name);
        Arc::new(node.copies.forwarding.create_task_writer(&node, task.key, byte_count, is_checkpoint))
    };
    let writer = round.writers.entry(task).or_insert_with(create_writer).clone();
    spawn_action(node, |node| async move {
        let is_written = writer.append_blocks(&node, blocks).await.is_ok();
        drop(reservation);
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

fn start_reads(node: Arc<Node>, round: &LiveRound, batch: ReadBatch) {
    let (round, geometry) = (round.fold.get_round(), round.fold.get_geometry().clone());
    let (pool, block_bytes) = (node.uploads.block_pool.clone(), geometry.get_max_block_bytes());
    spawn_action(node, |node| async move {
        let loading =
            node.run_monitored(&node.uploads.read_permits, move || Ok(batch.load_sources(&pool, block_bytes)));
        let outcomes = execute_jobs(&node, loading.await.unwrap_or_default(), &geometry);
        update_fold(&node, round, |fold| outcomes.into_iter().for_each(|outcome| fold.handle_folded(outcome)));
    });
}

fn start_log_write(
    node: Arc<Node>,
    round: &mut LiveRound,
    address: LogAddress,
    buffers: Vec<(usize, Block)>,
    reservation: Reservation,
) {
    let file = round.log_files.open_file(&node.directory, address.file);
    let (round, pool) = (round.fold.get_round(), node.uploads.extent_pool.clone());
    spawn_action(node, |node| async move {
        let write_extent =
            move || file.write_extent(address.offset.into(), buffers, &mut pool.take_buffer(DISK_CHUNK_BYTES));
        let result = node.run_monitored(&node.uploads.write_permits, write_extent).await;
        let is_written =
            result.inspect_err(|error| tracing::warn!(?address, %error, "cannot write to the spool")).is_ok();
        drop(reservation);
        update_fold(&node, round, |fold| fold.handle_log_written(address, is_written));
    });
}
