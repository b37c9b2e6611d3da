//! The arithmetic of one row, which the caller runs outside the engine and so on several cores.

use std::time::Duration;

use super::action::TaskId;
use crate::arithmetic::{InvalidLane, add_update, write_mean};
use crate::digest::SliceChecksum;
use crate::geometry::{Geometry, get_length};

/// A shared handle to at most one block of bytes, aligned to 4 bytes or more.
pub trait BlockBuffer: Clone {
    fn get_bytes(&self) -> &[u8];
    /// The engine calls this only on a handle that has no clone.
    fn get_bytes_mut(&mut self) -> &mut [u8];
}

/// Where a job's totals start.
#[derive(Debug)]
pub enum Totals<B> {
    Zero,
    /// The upstream block, which others may share.
    Upstream(B),
    /// The result of the row's previous job.
    Running(B),
}

#[derive(Debug)]
pub struct Input<B> {
    pub buffer: B,
    /// The site's index in the pass.
    pub position: usize,
    pub weight: u64,
    pub arrived_at: Duration,
}

/// Adds the next inputs of a row, in order.
#[derive(Debug)]
pub struct FoldJob<B> {
    pub task: TaskId,
    pub block: u32,
    /// The thread that has received the inputs.
    pub thread_index: usize,
    pub totals: Totals<B>,
    pub inputs: Vec<Input<B>>,
    /// The pass has no upstream, so its first site is the lowest of the round.
    pub is_first_pass: bool,
    /// Set when this job completes a row of the final pass.
    pub divisor: Option<u64>,
}

#[derive(Debug)]
pub struct FoldOutcome<B> {
    pub task: TaskId,
    pub block: u32,
    /// Of the upstream block, if this job consumed it.
    pub upstream_checksum: SliceChecksum,
    /// The new totals or the mean, or the position of the site with an invalid value.
    pub result: Result<B, (usize, InvalidLane)>,
}

impl<B: BlockBuffer> FoldJob<B> {
    /// `allocate` returns a buffer of the given length with any content.
    pub fn execute(self, geometry: &Geometry, allocate: impl Fn(usize) -> B) -> FoldOutcome<B> {
        let Self { task, block, totals, inputs, is_first_pass, divisor, .. } = self;
        let lanes = geometry.get_block_lanes(task.key.slice, block);
        let mut upstream_checksum = SliceChecksum::default();
        let mut buffer = match totals {
            Totals::Running(buffer) => buffer,
            Totals::Zero => {
                let mut buffer = allocate(get_length(&lanes) * 4);
                buffer.get_bytes_mut().fill(0);
                buffer
            }
            Totals::Upstream(upstream) => {
                let mut buffer = allocate(get_length(&lanes) * 4);
                buffer.get_bytes_mut().copy_from_slice(upstream.get_bytes());
                upstream_checksum = SliceChecksum::from_block(block, buffer.get_bytes());
                buffer
            }
        };
        let totals: &mut [f32] = bytemuck::cast_slice_mut(buffer.get_bytes_mut());
        let added = inputs.into_iter().try_for_each(|input| {
            let is_first = is_first_pass && input.position == 0;
            add_update(geometry, lanes.clone(), totals, input.buffer.get_bytes(), input.weight, is_first)
                .map_err(|lane| (input.position, lane))
        });
        let mean = divisor.map(|total_weight| {
            let mut mean = allocate(get_length(&geometry.get_output_range(lanes.clone())));
            write_mean(geometry, lanes.clone(), totals, total_weight, mean.get_bytes_mut());
            mean
        });
        FoldOutcome { task, block, upstream_checksum, result: added.map(|()| mean.unwrap_or(buffer)) }
    }
}
