//! Measures the process's memory, CPU time and disk space, and keeps its memory within the limit.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use procfs::process::{MMPermissions, MMapPath, Process};
use shardfold_core::protocol::report::{FileSystem, Resources};
use shardfold_transport::release_free_heap;

use crate::node::{Node, State, Usage};

const MEMORY_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A trim locks each arena in turn, and its pages are faulted in again on their next use.
const MIN_TRIM_INTERVAL: Duration = Duration::from_secs(1);
/// An allocation of the memory limit divided by this is returned to the kernel when it is freed, as is an arena's free end.
const MMAP_THRESHOLD_DIVISOR: u64 = 512;
/// glibc refuses a higher threshold.
const MAX_MMAP_THRESHOLD_BYTES: u64 = 32 << 20;

/// Takes from the readers what the process holds beyond its budget, such as mapped code and the allocator's free pages.
pub async fn run_memory_checks(node: Arc<Node>) {
    let mut trimmed_at = Instant::now();
    loop {
        tokio::time::sleep(MEMORY_CHECK_INTERVAL).await;
        // `measure_usage` logs the error.
        let Ok(statistics) = Process::myself().and_then(|process| process.statm()) else { continue };
        let block_count = node.state.lock().round.as_ref().map(|round| round.fold.count_max_socket_blocks());
        let unused_bytes = node.budget.compute_unused_bytes(
            node.config.memory_limit,
            statistics.resident * procfs::page_size(),
            block_count.unwrap_or(node.budget.transit_block_count),
        );
        if node.downloads.limit_memory(unused_bytes) && trimmed_at.elapsed() >= MIN_TRIM_INTERVAL {
            let _ = tokio::task::spawn_blocking(release_free_heap).await;
            trimmed_at = Instant::now();
        }
    }
}

pub fn measure_usage(node: &Node) -> io::Result<()> {
    let status = Process::myself().and_then(|process| process.status()).map_err(io::Error::other)?;
    // A kernel without I/O accounting lacks the file.
    let disk_written_bytes = Process::myself().and_then(|process| process.io()).map_or(0, |io| io.write_bytes);
    let cpu_time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let free_bytes = node.directory.measure_free_bytes()?;
    let mut state = node.state.lock();

    let limit_bytes = node.directory.compute_hot_limit_bytes();
    let stored_bytes =
        node.directory.get_work_bytes() + state.index.count_hot_bytes(|_| true) + state.quarantine.count_hot_bytes();

    // Sockets hold at most the outstanding credit, and what downloads have queued.
    let credit_count = state.round.as_ref().map_or(0, |round| round.fold.count_requested_blocks());
    let socket_bytes = (credit_count * node.get_block_bytes()) as u64 + node.downloads.get_socket_bytes();
    let memory_bytes = status.vmrss.unwrap_or(0) * 1024 + socket_bytes;
    let unused_bytes = free_bytes.min(limit_bytes.saturating_sub(stored_bytes));
    let required_bytes = state.round.as_ref().map(|round| round.fold.count_required_disk_bytes());
    state.usage = Usage {
        round_disk_bytes: required_bytes.filter(|&bytes| bytes > 0).unwrap_or(state.usage.round_disk_bytes),
        file_system: Some(FileSystem { id: node.directory.file_system_id, free_bytes, claimed_bytes: unused_bytes }),
        disk_capacity_bytes: limit_bytes.min(free_bytes + stored_bytes),
        memory_bytes,
        peak_memory_bytes: state.usage.peak_memory_bytes.max(memory_bytes).max(status.vmhwm.unwrap_or(0) * 1024),
        cpu_seconds: cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9,
        disk_written_bytes,
    };
    // A slow reader keeps an evicted encoding on the disk, so none may take the space of the next round.
    let spare_bytes = count_granted_disk_bytes(&state).saturating_sub(state.usage.round_disk_bytes);
    let unused_bytes = unused_bytes - count_withheld_bytes(&state).min(unused_bytes);
    node.downloads.evict_encodings(unused_bytes.min(spare_bytes), |key| state.retention.is_kept_result(&key.name));
    Ok(())
}

/// The kept results are counted at each call, because the leader admits a round by the first report after a commit.
fn count_available_disk_bytes(state: &State) -> u64 {
    let kept_bytes = state.index.count_hot_bytes(|name| state.retention.is_kept_result(name));
    state.usage.disk_capacity_bytes.saturating_sub(kept_bytes + state.quarantine.count_hot_bytes())
}

fn count_withheld_bytes(state: &State) -> u64 {
    state.usage.file_system.map_or(0, |own| own.count_withheld_bytes(state.withheld_fraction))
}

/// Returns the available space, without what other aggregators of the file system may use of it.
pub fn count_granted_disk_bytes(state: &State) -> u64 {
    count_available_disk_bytes(state).saturating_sub(count_withheld_bytes(state))
}

pub fn describe_resources(node: &Node, state: &State) -> Resources {
    let fold = state.round.as_ref().map(|round| &round.fold);
    Resources {
        upload_connection_limit: node.budget.upload_connection_limit as u32,
        disk_available_bytes: count_available_disk_bytes(state),
        file_system: state.usage.file_system,
        spool_bytes: fold.map_or(0, |fold| fold.get_spool_bytes()),
        is_spooling: fold.is_some_and(|fold| fold.is_spooling()),
        is_disk_failing: state.is_disk_failing(),
        is_disk_full: state.disk_failure.is_some_and(|failure| failure.is_full),
        has_unreadable_sum: state.has_unreadable_sum || state.quarantine.has_unreadable_file(),
        unreachable_peers: node.copies.list_unreachable_peers(),
        memory_limit_bytes: node.config.memory_limit,
        memory_bytes: state.usage.memory_bytes,
        peak_memory_bytes: state.usage.peak_memory_bytes,
        cpu_seconds: state.usage.cpu_seconds,
        disk_written_bytes: state.usage.disk_written_bytes,
        received_bytes: node.uploads.received_bytes.load(Ordering::Relaxed),
        egress_capacity: node.downloads.estimate_capacity(),
    }
}

/// Unmaps the pages of this function's executable file, most of which only the command line's parser has used. The kernel
/// maps those again that the aggregator runs.
pub fn release_code_pages() -> io::Result<()> {
    let own_address = release_code_pages as *const () as u64;
    for map in Process::myself().and_then(|process| process.maps()).map_err(io::Error::other)? {
        let (start, end) = map.address;
        let is_file_code = matches!(map.pathname, MMapPath::Path(_)) && !map.perms.contains(MMPermissions::WRITE);
        if is_file_code && (start..end).contains(&own_address) {
            // SAFETY: code is never modified, so the next access reads the same bytes from the file.
            if unsafe { libc::madvise(start as *mut _, (end - start) as usize, libc::MADV_DONTNEED) } != 0 {
                return Err(io::Error::last_os_error());
            }
        }
    }
    Ok(())
}

/// Gives an arena to each worker and upload thread, and two more to the other threads. By default glibc creates one for
/// each blocking thread too, and each keeps its freed memory. It also fixes the thresholds above which glibc
/// unmaps freed memory. Those otherwise rise to twice the largest freed allocation, which each arena then keeps.
///
/// The call must precede the runtime's threads.
#[cfg_attr(not(target_env = "gnu"), expect(unused_variables))]
pub fn limit_allocator_arenas(thread_count: usize, memory_limit: u64) {
    let threshold_bytes = (memory_limit / MMAP_THRESHOLD_DIVISOR).min(MAX_MMAP_THRESHOLD_BYTES) as i32;
    #[cfg(target_env = "gnu")]
    // SAFETY: the calls take no pointer.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 2 * thread_count as i32 + 2);
        libc::mallopt(libc::M_MMAP_THRESHOLD, threshold_bytes);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * threshold_bytes);
    }
}
