//! The threads that receive and add blocks.
//!
//! Each has its own event loop, and neither connections nor additions are stolen, because a block that one core
//! decrypts and another adds costs both of them cache misses. See journal/fold-threads.md.

use std::cell::Cell;
use std::io;

use tokio::runtime::{Builder, Handle};
use tokio::sync::Notify;

thread_local! {
    static THREAD_INDEX: Cell<Option<usize>> = const { Cell::new(None) };
}

pub struct FoldThread {
    pub runtime: Handle,
    /// Wakes the thread for an addition that another thread has queued.
    pub job_signal: Notify,
}

/// Returns the calling thread's index among the fold threads, if it is one.
pub fn get_thread_index() -> Option<usize> {
    THREAD_INDEX.get()
}

impl FoldThread {
    /// The thread runs until the process exits.
    pub fn start(index: usize) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        std::thread::Builder::new().name(format!("fold-{index}")).spawn(move || {
            THREAD_INDEX.set(Some(index));
            runtime.block_on(std::future::pending::<()>())
        })?;
        Ok(Self { runtime: handle, job_signal: Notify::new() })
    }
}
