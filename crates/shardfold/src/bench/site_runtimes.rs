//! The runtimes of a process's synthetic sites.
//!
//! Real sites share no scheduler. Where many synthetic ones share a work-stealing runtime, their tasks and buffers move
//! between cores, and each wake-up may wake another thread. Each site therefore stays on one thread.

use std::sync::OnceLock;

use shardfold_core::error::Result;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

use super::site::build_site_error;

/// With fewer sites, some threads would be idle while others have several busy sites.
const MIN_SITES_PER_THREAD: usize = 8;

struct Runtimes {
    shared: Handle,
    single_threaded: Vec<Runtime>,
}

static RUNTIMES: OnceLock<Runtimes> = OnceLock::new();

/// Starts one runtime for each thread of the current one.
pub fn start_runtimes() -> Result<()> {
    let shared = Handle::current();
    let build_runtime = |_| Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let single_threaded = (0..shared.metrics().num_workers()).map(build_runtime).collect::<std::io::Result<_>>();
    let single_threaded = single_threaded.map_err(build_site_error)?;
    RUNTIMES.get_or_init(|| Runtimes { shared, single_threaded });
    Ok(())
}

fn get_runtimes() -> &'static Runtimes {
    RUNTIMES.get().expect("start_runtimes precedes the first site")
}

pub fn count_site_threads() -> usize {
    get_runtimes().single_threaded.len()
}

/// Runs `work` as a task of the site at `site_index`, of the process's `site_count`.
pub async fn run_site_task<T: Send + 'static>(
    site_index: usize,
    site_count: usize,
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let Runtimes { shared, single_threaded } = get_runtimes();
    let has_few_sites = site_count < MIN_SITES_PER_THREAD * single_threaded.len();
    let handle = if has_few_sites { shared } else { single_threaded[site_index % single_threaded.len()].handle() };
    AbortOnDropHandle::new(handle.spawn(work)).await.map_err(build_site_error)?
}
