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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::SumKind;

    #[test]
    fn collect_only_what_the_applied_assignments_prove_unreachable() {
        let [deleted, kept, live, future] = [1, 2, 3, 4].map(|round| SumName {
            round: RoundId(round),
            kind: SumKind::Final,
            prefix: Default::default(),
        });
        let mut retention = Retention::default();
        assert!(!retention.is_garbage(&deleted));
        for kept_results in [Some(vec![kept]), None] {
            let (cursor, last_round) = (Default::default(), RoundId(3));
            let assignment = Assignment {
                cursor,
                last_round,
                kept_results,
                revocations: None,
                round: None,
                copies: vec![],
                replicas: vec![],
                surplus_replica_bytes: 0,
            };
            retention.apply_assignment(&assignment, [live].into());
            assert_eq!(
                [deleted, kept, live, future].map(|name| retention.is_garbage(&name)),
                [true, false, false, false]
            );
        }
    }
}
