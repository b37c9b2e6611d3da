//! The permanent records of ended rounds and of operator actions, which live outside the in-memory state.
//!
//! A record is written once, by the log entry of its version, and never changes. Replaying the log writes the same
//! records again, so a store may be ahead of the state that uses it.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Bound, Deref};
use std::sync::{Arc, Mutex, MutexGuard};

use super::{Acceptance, ClusterState, Round};
use crate::ids::{RoundId, Version};
use crate::protocol::records::ActionRecord;
use crate::protocol::view::RoundSummary;

/// No call can fail: the state machine depends on the results, so an implementation exits on a storage error.
pub trait HistoryStore: Send + Sync {
    fn append_round(&self, version: Version, round: Arc<Round>);

    fn append_action(&self, version: Version, action: ActionRecord);

    /// Returns the round as it was when it was appended.
    fn load_round(&self, id: RoundId) -> Option<Arc<Round>>;

    /// Returns the first `limit` actions that the log entries after `after` have appended.
    fn list_actions(&self, after: Version, limit: usize) -> Vec<ActionRecord>;

    /// Returns the actions whose own version is above `after`, if that takes no disk I/O.
    fn find_recent_actions(&self, _after: Version) -> Option<Vec<ActionRecord>> {
        None
    }

    /// Stops this replica, because its store lacks a round that was appended.
    fn fail_on_missing_round(&self, id: RoundId) -> ! {
        panic!("the history has no record of round {id}")
    }

    /// Returns whether the round can be loaded without disk I/O.
    fn is_in_memory(&self, id: RoundId) -> bool {
        self.load_round(id).is_some()
    }

    fn load_manifest(&self, id: RoundId) -> Option<Acceptance> {
        self.load_round(id)?.get_manifest().cloned()
    }

    fn load_summary(&self, id: RoundId) -> Option<RoundSummary> {
        Some(self.load_round(id)?.build_summary())
    }
}

#[derive(Clone, Default)]
pub struct HistoryRecords {
    pub rounds: BTreeMap<RoundId, (Version, Arc<Round>)>,
    pub actions: BTreeMap<Version, ActionRecord>,
}

/// The store of the simulator, and a coordinator's buffer for the records since its last snapshot.
#[derive(Default)]
pub struct MemoryHistory(Mutex<HistoryRecords>);

impl MemoryHistory {
    pub fn lock_records(&self) -> MutexGuard<'_, HistoryRecords> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl HistoryStore for MemoryHistory {
    fn append_round(&self, version: Version, round: Arc<Round>) {
        self.lock_records().rounds.insert(round.shape.round, (version, round));
    }

    fn append_action(&self, version: Version, action: ActionRecord) {
        self.lock_records().actions.insert(version, action);
    }

    fn load_round(&self, id: RoundId) -> Option<Arc<Round>> {
        self.lock_records().rounds.get(&id).map(|(_, round)| round.clone())
    }

    fn list_actions(&self, after: Version, limit: usize) -> Vec<ActionRecord> {
        let records = self.lock_records();
        let actions = records.actions.range((Bound::Excluded(after), Bound::Unbounded));
        actions.take(limit).map(|(_, action)| action.clone()).collect()
    }
}

/// Reads `stored`, and appends only to its own memory.
struct TrialHistory {
    stored: History,
    appended: MemoryHistory,
}

impl HistoryStore for TrialHistory {
    fn append_round(&self, version: Version, round: Arc<Round>) {
        self.appended.append_round(version, round);
    }

    fn append_action(&self, version: Version, action: ActionRecord) {
        self.appended.append_action(version, action);
    }

    fn load_round(&self, id: RoundId) -> Option<Arc<Round>> {
        self.appended.load_round(id).or_else(|| self.stored.load_round(id))
    }

    fn load_manifest(&self, id: RoundId) -> Option<Acceptance> {
        self.appended.load_manifest(id).or_else(|| self.stored.load_manifest(id))
    }

    fn load_summary(&self, id: RoundId) -> Option<RoundSummary> {
        self.appended.load_summary(id).or_else(|| self.stored.load_summary(id))
    }

    fn list_actions(&self, after: Version, limit: usize) -> Vec<ActionRecord> {
        let mut actions = self.stored.list_actions(after, limit);
        actions.extend(self.appended.list_actions(after, limit));
        actions.sort_by_key(|action| action.version);
        actions.dedup_by_key(|action| action.version);
        actions.truncate(limit);
        actions
    }

    fn fail_on_missing_round(&self, id: RoundId) -> ! {
        self.stored.fail_on_missing_round(id)
    }
}

impl ClusterState {
    /// Returns a copy to which entries can be applied without a change of this state's store.
    pub fn build_trial_copy(&self) -> Self {
        let history = TrialHistory { stored: self.history.clone(), appended: MemoryHistory::default() };
        Self { history: History(Arc::new(history)), ..self.clone() }
    }
}

/// A state's handle on its store. Clones share the store, and it is no part of the state's value.
#[derive(Clone)]
pub struct History(pub Arc<dyn HistoryStore>);

impl Default for History {
    fn default() -> Self {
        Self(Arc::new(MemoryHistory::default()))
    }
}

impl Deref for History {
    type Target = dyn HistoryStore;

    fn deref(&self) -> &Self::Target {
        self.0.as_ref()
    }
}

impl PartialEq for History {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl fmt::Debug for History {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("History")
    }
}
