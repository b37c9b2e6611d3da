//! Contains the panics whose cause is in the replicated state or in a request. An exit would repeat on every coordinator.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether the coordinator recovers from a panic on this thread, so that a panic hook must not end the process.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

/// Returns the message of a panic in `run`. The caller must then discard everything that `run` can change.
pub(crate) fn contain_panic<T>(run: impl FnOnce() -> T) -> Result<T, String> {
    let was_contained = IS_CONTAINED.replace(true);
    let result = catch_unwind(AssertUnwindSafe(run));
    IS_CONTAINED.set(was_contained);
    result.map_err(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        message.unwrap_or("panic").to_owned()
    })
}
