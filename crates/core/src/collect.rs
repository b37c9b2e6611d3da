//! Decides which of an aggregator's sums the replicated state proves unreachable.

use std::collections::HashSet;

use crate::chain::SumName;
use crate::ids::RoundId;
use crate::protocol::assignment::Assignment;

/// What the applied assignments say must stay. Before the first one, everything does.
#[derive(Clone, Debug, Default)]
pub struct Retention {
    last_round: RoundId,
    kept_results: HashSet<SumName>,
    live_names: HashSet<SumName>,
}

impl Retention {
    /// `live_names` comes from the fold engine that has applied the same `assignment`.
    pub fn apply_assignment(&mut self, assignment: &Assignment, live_names: HashSet<SumName>) {
        self.last_round = assignment.last_round;
        if let Some(kept_results) = &assignment.kept_results {
            self.kept_results = kept_results.iter().copied().collect();
        }
        self.live_names = live_names;
    }

    pub fn is_kept_result(&self, name: &SumName) -> bool {
        self.kept_results.contains(name)
    }

    pub fn is_garbage(&self, name: &SumName) -> bool {
        name.round <= self.last_round && !self.is_kept_result(name) && !self.live_names.contains(name)
    }
}
