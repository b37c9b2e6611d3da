//! Starts a Tokio runtime, or says why it cannot.

use shardfold_core::error::{Error, ErrorCode, Result};
use tokio::runtime::{Builder, Runtime};

/// Tokio panics if it cannot start its first thread, and silently queues the work of any later one that fails. A probe
/// thread before and after turns both cases into an error.
pub fn start_runtime(builder: &mut Builder) -> Result<Runtime> {
    let run_probe_thread = || std::thread::Builder::new().spawn(|| ()).map(|thread| drop(thread.join()));
    let runtime = run_probe_thread().and_then(|()| builder.enable_all().build());
    runtime.and_then(|runtime| run_probe_thread().map(|()| runtime)).map_err(|error| {
        let message = format!(
            "cannot start the worker threads: {error}; raise this process's limits on threads (`ulimit -u`, \
             `pids.max`), memory and open files"
        );
        Error::new(ErrorCode::Overloaded, message)
    })
}
