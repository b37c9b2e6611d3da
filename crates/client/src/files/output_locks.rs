//! Serializes one process's fetches to a path. The blocking writes of a cancelled fetch outlast its call, and hold its `flock`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use tokio::sync::{Mutex, OwnedMutexGuard};

/// The key has the process ID, because a fork inherits locks without the tasks that would release them.
type LockByPath = BTreeMap<(u32, PathBuf), Weak<Mutex<()>>>;

static LOCKS: parking_lot::Mutex<LockByPath> = parking_lot::Mutex::new(BTreeMap::new());

pub(crate) async fn lock_output(path: &Path) -> OwnedMutexGuard<()> {
    let key = (std::process::id(), std::path::absolute(path).unwrap_or_else(|_| path.into()));
    let lock = {
        let mut locks = LOCKS.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(key, Arc::downgrade(&lock));
        lock
    };
    lock.lock_owned().await
}
