//! Runs a round's step on each owned slice, once that slice's inputs are on the local disk.
//!
//! Invariant: no output is sealed, and no failure is reported, unless every input matched its digest as it was read.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use shardfold_core::arithmetic::InvalidLane;
use shardfold_core::digest::Digest;
use shardfold_core::fold::ContentHasher;
use shardfold_core::ids::SliceIndex;
use shardfold_core::protocol::control::Request;
use shardfold_core::step::{StepBuffers, StepOrder};
use shardfold_core::sum_name::SumKey;

use crate::budget::STEP_LANE_COUNT;
use crate::buffer::Buffer;
use crate::dispatch::{get_round, update_state};
use crate::node::Node;
use crate::scrub::scrub_sum;
use crate::store::{StoredSum, SumReader, SumWriter};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub async fn run_steps(node: Arc<Node>) {
    let (mut orders, mut assignments) = (node.step_order.subscribe(), node.assignment_signal.subscribe());
    loop {
        let order = orders.borrow_and_update().clone();
        let work = async {
            let Some(order) = &order else { return std::future::pending().await };
            let Some(buffers) = create_buffers(&node, order) else { return std::future::pending().await };
            loop {
                let step_slice = |index| step_slice_if_ready(&node, order, &buffers, index);
                futures::stream::iter(0..order.slices.len())
                    .for_each_concurrent(node.budget.step_count, step_slice)
                    .await;
                // An input's arrival ends its copy order, and so changes the assignment.
                let _ = tokio::time::timeout(RETRY_INTERVAL, assignments.changed()).await;
            }
        };
        tokio::select! {
            () = work => {}
            _ = orders.changed() => {}
        }
    }
}

/// Returns `None` if the order's round has ended.
fn create_buffers(node: &Node, order: &StepOrder) -> Option<StepBuffers> {
    let (vector, geometry) = get_round(&mut node.state.lock(), order.outputs[0].round)
        .map(|live| (live.vector.clone(), live.fold.get_geometry().clone()))?;
    Some(StepBuffers::new(&vector, geometry, &order.step))
}

async fn step_slice_if_ready(node: &Arc<Node>, order: &Arc<StepOrder>, buffers: &StepBuffers, index: usize) {
    let (slice, inputs) = (order.slices[index].0, &order.slices[index].1);
    let (stored_inputs, missing_outputs): (Option<Vec<StoredSum>>, Vec<SumKey>) = {
        let state = node.state.lock();
        let find_input = |(key, digest): &(SumKey, Digest)| {
            state.index.get_sum(key).filter(|stored| stored.sum.digest == *digest).cloned()
        };
        let outputs = order.outputs.iter().map(|&name| SumKey { name, slice });
        let outputs = outputs.filter(|&key| order.step.find_imported_digest(key).is_none());
        (inputs.iter().map(find_input).collect(), outputs.filter(|key| state.index.get_sum(key).is_none()).collect())
    };
    let Some(inputs) = stored_inputs.filter(|_| !missing_outputs.is_empty()) else { return };
    match step_slice(node, order, buffers.clone(), slice, &inputs, &missing_outputs).await {
        Ok(Ok(())) => {}
        Ok(Err(Failure::Input(index))) => scrub_sum(node, &inputs[index]).await,
        Ok(Err(Failure::NotFinite(InvalidLane(lane)))) => {
            if let Err(error) =
                node.control.call(&Request::FailStep { result: order.outputs[0], lane }, RETRY_INTERVAL).await
            {
                tracing::warn!(%error, "cannot report a step that is not finite");
            }
        }
        Err(error) => node.record_disk_failure(&error),
    }
}

enum Failure {
    /// The input at this index is unreadable or does not match its digest.
    Input(usize),
    NotFinite(InvalidLane),
}

/// The outer error is that of a write.
async fn step_slice(
    node: &Arc<Node>,
    order: &Arc<StepOrder>,
    buffers: StepBuffers,
    slice: SliceIndex,
    inputs: &[StoredSum],
    outputs: &[SumKey],
) -> io::Result<Result<(), Failure>> {
    let geometry = buffers.get_geometry();
    let (lanes, block_bytes) = (geometry.get_slice_lanes(slice), geometry.get_max_block_bytes());
    let create_writer =
        |&key: &SumKey| (key, SumWriter::new(&node.directory, key, geometry.count_sum_bytes(key), block_bytes));
    let outputs = outputs.iter().map(create_writer).collect();
    let inputs = inputs.iter().map(|stored| Input::new(stored.clone(), block_bytes)).collect();
    let mut task = SliceStep { order: order.clone(), inputs, outputs, buffers, failure: None };
    for start in lanes.clone().step_by(STEP_LANE_COUNT) {
        let range = start..lanes.end.min(start + STEP_LANE_COUNT as u64);
        task = node.run_disk_operation(move |staging| task.step_range(range, staging).map(|()| task)).await?;
    }
    let damaged_index = task.inputs.iter().position(|input| input.hasher.finalize() != input.stored.sum.digest);
    if let Some(failure) = damaged_index.map(Failure::Input).or(task.failure.map(Failure::NotFinite)) {
        return Ok(Err(failure));
    }
    for (_, writer) in task.outputs {
        let node_handle = node.clone();
        // Registering in the same operation leaves no unindexed file if this future is dropped.
        let seal = move |staging: &mut _| {
            let stored = writer.seal(true, staging)?;
            Ok(update_state(&node_handle, |state| state.register_sum(stored)))
        };
        node.run_disk_operation(seal).await?;
    }
    Ok(Ok(()))
}

struct Input {
    stored: StoredSum,
    reader: Option<SumReader>,
    offset: u64,
    hasher: ContentHasher,
}

impl Input {
    fn new(stored: StoredSum, block_bytes: usize) -> Self {
        Self { hasher: ContentHasher::new(stored.sum.key.name.kind, block_bytes), stored, reader: None, offset: 0 }
    }

    /// Bytes that cannot be read stay out of the hash, which then does not match.
    fn read_next(&mut self, bytes: &mut [u8]) {
        if self.offset == 0 {
            self.reader = SumReader::open(self.stored.get_path(), false).ok();
        }
        self.reader.take_if(|reader| reader.read_bytes_at(bytes, self.offset).is_err());
        if self.reader.is_some() {
            self.hasher.update(bytes);
        }
        self.offset += bytes.len() as u64;
    }
}

struct SliceStep {
    order: Arc<StepOrder>,
    buffers: StepBuffers,
    inputs: Vec<Input>,
    outputs: Vec<(SumKey, SumWriter)>,
    failure: Option<InvalidLane>,
}

impl SliceStep {
    fn step_range(&mut self, lanes: Range<u64>, staging: &mut Buffer) -> io::Result<()> {
        self.buffers.start_range(lanes);
        for input in &mut self.inputs {
            input.read_next(self.buffers.get_input_mut(input.stored.sum.key.name.kind));
        }
        self.failure =
            self.failure.or_else(|| self.buffers.apply_step(&self.order.step, self.order.total_weight).err());
        let mut outputs = self.outputs.iter().filter(|_| self.failure.is_none());
        outputs.try_for_each(|(key, writer)| writer.append([self.buffers.get_output(key.name.kind)], staging))
    }
}
