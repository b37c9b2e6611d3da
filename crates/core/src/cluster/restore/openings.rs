//! What a head stores of the live round, and what a recovery restores of it.
//!
//! The patterns here are exhaustive, so a new field of `Round` does not compile until it is restored or omitted for a reason.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::chain::RoundShape;
use crate::cluster::Round;
use crate::protocol::opening::{RoundDetails, RoundOpening, UpdateRules};

impl RoundOpening {
    pub(in crate::cluster) fn from_round(round: &Round) -> Self {
        let &Round {
            shape: RoundShape { kind, .. },
            base,
            ref step,
            learning_rate_position,
            ref update_rules,
            min_sites,
            quorum,
            opened_at_ms,
            cutoff_at_ms,
            deadline_at_ms,
            planned_deadline_ms,
            max_overtime_ms,
            outage_ms,
            clock_shift_ms,
            is_hidden_from_sites,
            is_state_missing,
            // These grow with the sites, or describe them.
            invited: _,
            members: _,
            member_changes: _,
            refusals: _,
            offer_delays_ms: _,
            site_metrics: _,
            are_metrics_lost: _,
            first_offer_at_ms: _,
            withdrawn_count: _,
            dropped_count: _,
            // The recovery aborts the round, so it has no result.
            request_id: _,
            state: _,
            needs_announcement: _,
            ended_at_ms: _,
            abort_reason: _,
            accepted_group_count: _,
            accepted_count: _,
            acceptance: _,
            metric_means: _,
            model: _,
            new_model: _,
            is_pinned: _,
            is_deleted: _,
            deleted_digest: _,
        } = round;
        let mut step = step.clone();
        if let Some(step) = step.as_mut().map(Arc::make_mut) {
            // These grow with the model, and an aborted round does not need them.
            (step.unstepped_lanes, step.variance_lanes, step.imported_state, step.running_statistics) =
                Default::default();
            step.rounding.iter_mut().chain(&mut step.base_rounding).for_each(|rounding| *rounding = Arc::default());
        }
        Self {
            kind,
            base,
            step,
            update_rules: UpdateRules {
                stale_members: BTreeMap::new(),
                sorted_norms: Default::default(),
                ..update_rules.clone()
            },
            min_sites,
            quorum,
            opened_at_ms,
            cutoff_at_ms,
            deadline_at_ms,
            max_overtime_ms,
            clock_shift_ms,
            details: Some(RoundDetails {
                outage_ms,
                planned_deadline_ms,
                learning_rate_position,
                is_hidden_from_sites,
                is_state_missing,
            }),
        }
    }

    /// Returns `empty`, a new round without sites, with the stored options.
    pub(super) fn restore_round(self, empty: Round) -> Round {
        let Self {
            kind,
            base,
            step,
            update_rules,
            min_sites,
            quorum,
            opened_at_ms,
            cutoff_at_ms,
            deadline_at_ms,
            max_overtime_ms,
            clock_shift_ms,
            details,
        } = self;
        let RoundDetails {
            outage_ms,
            planned_deadline_ms,
            learning_rate_position,
            is_hidden_from_sites,
            is_state_missing,
        } = details.unwrap_or(RoundDetails { planned_deadline_ms: empty.planned_deadline_ms, ..Default::default() });
        Round {
            shape: RoundShape { kind, ..empty.shape },
            base,
            step,
            learning_rate_position,
            update_rules,
            min_sites,
            quorum,
            opened_at_ms,
            cutoff_at_ms,
            deadline_at_ms,
            planned_deadline_ms,
            max_overtime_ms,
            outage_ms,
            clock_shift_ms,
            is_hidden_from_sites,
            is_state_missing,
            ..empty
        }
    }
}
