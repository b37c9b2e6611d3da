//! Divides the memory limit among everything that holds memory, kernel socket buffers included.
//!
//! Files are written with direct I/O, so there are no dirty pages. Downloads read through the page cache, whose clean
//! pages the kernel reclaims.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::ensure;
use shardfold_config::{AggregatorConfig, SpoolPolicy};
use shardfold_core::fold::Limits;
use shardfold_core::slice_memory::{RoundSize, compute_round_memory_bytes, compute_slice_limit};
use shardfold_core::step::StepBuffers;
use shardfold_transport::ADMISSION_BYTES_PER_HANDSHAKE;

use crate::buffer::HUGE_PAGE_BYTES;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

pub const MIN_MEMORY_LIMIT: u64 = 64_000_000;
/// For each runtime. A blocking thread's stack counts toward the memory limit.
pub const BLOCKING_THREAD_LIMIT: usize = 32;
/// One disk operation moves at most this much. It is a multiple of every block size.
pub const DISK_CHUNK_BYTES: usize = 1 << 20;
/// The source of a copy reads this much at a time from its disk.
pub const COPY_CHUNK_BYTES: usize = 512 << 10;
/// The least that a copy may have in its sockets and on the network.
pub const MIN_COPY_WINDOW_BYTES: u64 = 512 * KIB;

/// The upload of an archive's part holds four chunks: one that is read, one that is queued, and two that are sent.
pub const ARCHIVE_CHUNK_BYTES: usize = 128 << 10;
/// The send buffer of such an upload.
pub const ARCHIVE_SEND_BYTES: usize = 400 << 10;

/// The least credit that is worth a message, where the memory allows it. The fold writes four batches as one disk chunk.
pub const BATCH_BYTES: usize = 256 << 10;
/// The lanes of one disk operation of the optimizer's step. It is a multiple of every block's lane count.
pub const STEP_LANE_COUNT: usize = 64 << 10;
/// The memory of one slice's step.
const STEP_BYTES: u64 = (STEP_LANE_COUNT * StepBuffers::MAX_BYTES_PER_LANE) as u64;

/// The heap outside the other terms, and allocator slack. See journal/allocator-arenas.md.
const HEAP_BYTES: u64 = 3 * MIB;
/// The mapped pages of the program and its libraries.
const CODE_BYTES: u64 = 25 * MIB;
/// The part of them that `MIN_MEMORY_LIMIT` can spare. The readers give up the rest once the measured memory requires it.
const MIN_CODE_BYTES: u64 = 13 * MIB;
/// The stacks, TLS buffers and allocator arenas of one worker and one upload thread.
const THREAD_BYTES: u64 = MIB;
/// An upload connection's ciphers, task and socket. A partly received record counts toward its block.
const CONNECTION_BYTES: u64 = 14 * KIB;
/// A stripe with its partly received records.
const STRIPE_BYTES: u64 = 48 * KIB;
/// A copy source's two chunks and the ciphertext that waits for the socket.
const COPY_USER_BYTES: u64 = 2 * COPY_CHUNK_BYTES as u64 + 80 * KIB;
/// Linux's default ceiling for a send buffer.
const MAX_COPY_WINDOW_BYTES: u64 = 4 * MIB;
/// A lower limit cannot spare partly used huge pages.
const MIN_HUGE_PAGE_MEMORY_LIMIT: u64 = 200_000_000;
/// A row of the largest pass: 128 sites, the totals and the upstream block.
pub const MIN_BLOCK_COUNT: u64 = 130;

/// docs/security.md states what a mask reveals.
const MIN_MASKED_SITE_COUNT: u64 = 8;
/// Of every 100 buffers, this many may be requested at once. The others hold blocks that have arrived.
const TRANSIT_PERCENT: u64 = 72;

/// The memory limit divided by this is for metadata, which grows with the rounds that a larger machine takes on.
const METADATA_DIVISOR: u64 = 50;

/// The memory limit divided by this stays free, for what the process allocates between two measurements.
const GROWTH_DIVISOR: u64 = 32;

static HOST_BYTES: AtomicU64 = AtomicU64::new(0);

/// Charges every later budget with the memory of a program that hosts this one, such as the Python interpreter.
pub fn reserve_host_memory(byte_count: u64) {
    HOST_BYTES.store(byte_count, Ordering::Relaxed);
}

#[derive(Clone, Debug)]
pub struct Budget {
    pub block_count: usize,
    pub transit_block_count: usize,
    block_bytes: usize,
    /// The least that the pools of blocks and of disk chunks grow by.
    pub slab_bytes: usize,
    /// What the leader plans with. A few more are admitted, for sites that are about to leave.
    pub upload_connection_limit: usize,
    pub upload_connection_count: usize,
    /// Connections in their handshake. The waiting sockets and the listen backlog are multiples of it.
    pub handshake_count: usize,
    /// What is charged for mapped code.
    pub code_bytes: u64,
    /// What the readers' connections and sockets share.
    pub download_bytes: u64,
    /// Copies in progress, in each direction.
    pub copy_count: usize,
    /// Parts of an archive in progress.
    pub archive_count: usize,
    /// Sums forwarded during their fold, in each direction. Those that arrive share the copies' chunks.
    pub forward_count: usize,
    /// What one copy or forwarded sum may have in its sockets and on the network.
    pub copy_window_bytes: u64,
    /// The further connections of distant sites' uploads.
    pub stripe_count: usize,
    /// Concurrent disk operations on sums, on the spool, and on the reference of uploads.
    pub disk_operation_count: usize,
    pub log_write_count: usize,
    /// Slices whose optimizer step runs at once.
    pub step_count: usize,
}

fn get_min_masked_site_count() -> u64 {
    fail::fail_point!("aggregator-mask-small-sums", |_| 0);
    MIN_MASKED_SITE_COUNT
}

fn validate_memory_limit(memory_limit: u64) -> anyhow::Result<()> {
    ensure!(
        memory_limit >= MIN_MEMORY_LIMIT,
        "memory_limit={memory_limit} is below the minimum of {MIN_MEMORY_LIMIT} bytes"
    );
    Ok(())
}

/// Returns the configured worker count, or one for each core that the memory limit can keep busy.
pub fn choose_thread_count(config: &AggregatorConfig) -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    config.thread_count.unwrap_or(core_count.min((config.memory_limit / 64_000_000).max(2) as usize)).max(1)
}

/// Returns the memory of `block_count` blocks in a socket, with a quarter of packet overhead.
fn compute_socket_bytes(block_count: usize, block_bytes: usize) -> usize {
    block_count * block_bytes * 5 / 4
}

/// Returns `limits` without the memory of a round's sites and of `slice_count` owned and replicated slices. That comes
/// from up to half of the credit, and then from up to half of the buffers.
pub fn reduce_limits(limits: Limits, memory_limit: u64, slice_count: usize, size: RoundSize) -> Limits {
    let Limits { memory_block_count, transit_block_count, heap_bytes_per_block: block_bytes, .. } = limits;
    let round_bytes = compute_round_memory_bytes(slice_count.min(compute_slice_limit(memory_limit, size)), size);
    let missing_bytes = round_bytes.saturating_sub(memory_limit / METADATA_DIVISOR) as usize;
    let credit_count = missing_bytes.div_ceil(compute_socket_bytes(1, block_bytes)).min(transit_block_count / 2);
    let buffer_count =
        missing_bytes.saturating_sub(compute_socket_bytes(credit_count, block_bytes)).div_ceil(block_bytes);
    let min_block_count = memory_block_count.div_ceil(2).max(MIN_BLOCK_COUNT as usize);
    Limits {
        memory_block_count: memory_block_count.saturating_sub(buffer_count).max(min_block_count),
        transit_block_count: transit_block_count - credit_count,
        ..limits
    }
}

impl Budget {
    /// Returns what `memory_limit` leaves beside the resident memory and the sockets of uploads and copies.
    pub fn compute_unused_bytes(&self, memory_limit: u64, resident_bytes: u64, socket_block_count: usize) -> i64 {
        let copy_bytes = 2 * (self.copy_count + self.forward_count) as u64 * self.copy_window_bytes;
        let socket_bytes = compute_socket_bytes(socket_block_count, self.block_bytes) as u64 + copy_bytes;
        memory_limit as i64 - (resident_bytes + socket_bytes + memory_limit / GROWTH_DIVISOR) as i64
    }

    /// Returns the fold's limits, with an unlimited adaptive spool and no ingress limit.
    pub fn build_limits(&self) -> Limits {
        Limits {
            memory_block_count: self.block_count,
            transit_block_count: self.transit_block_count,
            batch_block_count: BATCH_BYTES / self.block_bytes,
            heap_bytes_per_block: self.block_bytes,
            min_masked_site_count: get_min_masked_site_count(),
            upload_connection_limit: self.upload_connection_limit,
            spool_limit_bytes: u64::MAX,
            spool_policy: SpoolPolicy::Adaptive,
            max_ingress: None,
        }
    }

    pub fn new(memory_limit: u64, thread_count: usize, block_bytes: usize) -> anyhow::Result<Self> {
        validate_memory_limit(memory_limit)?;
        // Large blocks leave credit for few sites, so their memory is not spent on connections.
        let bytes_per_site = (block_bytes as u64 * 5 / 2).max(100_000);
        let upload_connection_limit = (memory_limit.saturating_sub(56_000_000) / bytes_per_site).clamp(160, 12_000);
        let handshake_count = (memory_limit / 2_200_000).clamp(40, 2048);
        let upload_connection_count = upload_connection_limit + handshake_count;
        let disk_operation_count = (memory_limit / 40_000_000).clamp(2, 12);
        let log_write_count = disk_operation_count.div_ceil(4);
        let step_count = disk_operation_count / 2;
        let copy_count = (memory_limit / 64_000_000).clamp(1, 8);
        let archive_count = (memory_limit / 256_000_000).clamp(1, 8);
        let forward_count = copy_count - 1;
        let copy_window_bytes = (memory_limit / 250).clamp(MIN_COPY_WINDOW_BYTES, MAX_COPY_WINDOW_BYTES);
        // What a limit adds to the readers' share goes to the code first.
        let [shared_bytes, min_download_bytes] = [memory_limit, MIN_MEMORY_LIMIT].map(|bytes| bytes * 14 / 75);
        let code_bytes = CODE_BYTES.min(MIN_CODE_BYTES + shared_bytes - min_download_bytes);
        let download_bytes = shared_bytes + MIN_CODE_BYTES - code_bytes;
        let stripe_count = (memory_limit / 4_000_000).min(2048);
        let slab_bytes = if memory_limit >= MIN_HUGE_PAGE_MEMORY_LIMIT { HUGE_PAGE_BYTES } else { 0 };

        let fixed_bytes = code_bytes
 + HEAP_BYTES
            + HOST_BYTES.load(Ordering::Relaxed)
            + memory_limit / METADATA_DIVISOR
            + thread_count as u64 * (THREAD_BYTES + 4 * block_bytes as u64) // A decoder's scratch, reference and two outputs.
            + upload_connection_count * CONNECTION_BYTES
            + handshake_count * ADMISSION_BYTES_PER_HANDSHAKE as u64
            + stripe_count * STRIPE_BYTES
            + download_bytes
            + 2 * slab_bytes as u64 // Blocks and disk chunks may each have a slab that is mostly unused.
            + copy_count * (COPY_USER_BYTES + 2 * DISK_CHUNK_BYTES as u64)
            + 2 * (copy_count + forward_count) * copy_window_bytes
            + step_count * STEP_BYTES
            + archive_count * ((4 * ARCHIVE_CHUNK_BYTES + ARCHIVE_SEND_BYTES) as u64 + copy_window_bytes)
            + disk_operation_count * (DISK_CHUNK_BYTES + block_bytes) as u64
            + log_write_count * DISK_CHUNK_BYTES as u64;
        // A requested block has a buffer, and may also sit in the socket with a quarter of packet overhead.
        let bytes_per_block = block_bytes as u64 * (400 + 5 * TRANSIT_PERCENT) / 400;
        let block_count = memory_limit.saturating_sub(fixed_bytes) / bytes_per_block;
        ensure!(
            block_count >= MIN_BLOCK_COUNT,
            "memory_limit={memory_limit} is too small for thread_count={thread_count} and this cluster's blocks of \
             {block_bytes} bytes: it needs at least {}",
            fixed_bytes + MIN_BLOCK_COUNT * bytes_per_block
        );
        Ok(Self {
            block_count: block_count as usize,
            transit_block_count: (block_count * TRANSIT_PERCENT / 100) as usize,
            block_bytes,
            log_write_count: log_write_count as usize,
            slab_bytes,
            upload_connection_limit: upload_connection_limit as usize,
            upload_connection_count: upload_connection_count as usize,
            handshake_count: handshake_count as usize,
            code_bytes,
            download_bytes,
            copy_count: copy_count as usize,
            archive_count: archive_count as usize,
            forward_count: forward_count as usize,
            copy_window_bytes,
            stripe_count: stripe_count as usize,
            step_count: step_count as usize,
            disk_operation_count: disk_operation_count as usize,
        })
    }
}

#[cfg(test)]
mod tests {
    use shardfold_core::geometry::VectorSpec;
    use shardfold_core::layout::{LaneType, Layout, TensorSpec};

    use super::*;

    fn build_layout() -> Layout {
        let (name, dtype, shape) = ("vector".into(), "F32".into(), vec![1 << 30]);
        let tensor = TensorSpec { name, dtype, shape, byte_count: 4 << 30, lane_type: LaneType::F32 };
        Layout { tensors: vec![tensor], metadata: Default::default() }
    }

    #[test]
    fn fit_the_largest_block_that_each_limit_allows() {
        let layout = build_layout();
        let small_limits = (MIN_MEMORY_LIMIT..600_000_000).step_by(250_000);
        for memory_limit in small_limits.chain([64 * MIB, 128 * MIB, 256 * MIB, 8_000_000_000]) {
            let block_bytes = VectorSpec::new(&layout, 1, memory_limit, false).block_lane_count as usize * 4;
            let budget = Budget::new(memory_limit, (memory_limit / 32_000_000).min(64) as usize, block_bytes).unwrap();
            assert!(budget.block_count as u64 * block_bytes as u64 * 2 < memory_limit, "{budget:?}");
        }
    }

    #[test]
    fn let_every_site_hold_credit_at_once() {
        for (memory_limit, site_count) in [(256_000_000, 2000), (8_000_000_000, 10_000)] {
            let block_bytes = VectorSpec::new(&build_layout(), 1, memory_limit, false).block_lane_count as usize * 4;
            let budget = Budget::new(memory_limit, 8, block_bytes).unwrap();
            assert!(
                budget.upload_connection_limit >= site_count && budget.transit_block_count > site_count + 100,
                "{budget:?}"
            );
        }
    }

    #[test]
    fn charge_sites_and_slices_to_the_blocks() {
        let block_bytes = 16 << 10;
        let count_bytes = |limits: Limits| {
            limits.memory_block_count * block_bytes + compute_socket_bytes(limits.transit_block_count, block_bytes)
        };
        for (memory_limit, site_count, slice_count) in
            [(256_000_000, 2, 128), (256_000_000, 2, 4166), (256_000_000, 2000, 749), (64_000_000, 6000, 4)]
        {
            let (limits, size) = (
                Budget::new(memory_limit, 2, block_bytes).unwrap().build_limits(),
                RoundSize { site_count, segment_count: 1, step_range_count: 0 },
            );
            let freed_bytes = count_bytes(limits) - count_bytes(reduce_limits(limits, memory_limit, slice_count, size));
            let expected =
                compute_round_memory_bytes(slice_count, size).saturating_sub(memory_limit / METADATA_DIVISOR);
            assert_eq!(freed_bytes == 0, slice_count == 128);
            assert!(
                (expected..expected + 2 * block_bytes as u64).contains(&(freed_bytes as u64)),
                "freed_bytes={freed_bytes} expected={expected} slice_count={slice_count}"
            );
        }
    }

    #[test]
    fn refuse_blocks_that_do_not_fit() {
        assert!(Budget::new(MIN_MEMORY_LIMIT, 2, 256 << 10).unwrap_err().to_string().contains("memory_limit=64000000"));
    }
}
