//! The operator's limit on norms, and sites that understate theirs, if `Config::has_norm_limit` is set.

use rand::Rng;
use shardfold_core::cluster::Round;
use shardfold_core::constant::Constant;
use shardfold_core::geometry::{Geometry, RoundKind};
use shardfold_core::protocol::control::Request;
use shardfold_core::statistics::Statistic;

use crate::Simulation;
use crate::checker::build_round_geometry;
use crate::events::{Process, SECOND};
use crate::oracle::Update;

/// Above the norm of every unscaled update, and above every magnitude of one that has `UNDERSTATED_SCALE`.
const NORM_LIMIT: f32 = 33_000.0;
const UNDERSTATED_SCALE: f32 = 16.0;
/// Wider than the leader's tolerance for rounding.
const MAX_ACCEPTED_NORM: f32 = 1.0001 * NORM_LIMIT;

impl Simulation {
    /// Sets and removes the limit at random until the faults stop. The last choice stays for the round without faults.
    pub(crate) fn toggle_norm_limit(&mut self) {
        if self.config.has_norm_limit && self.is_faulty {
            let limit = self.random.random_bool(0.8).then_some(Constant(NORM_LIMIT));
            self.call_as_operator(Request::SetUpdateLimit { statistic: Statistic::Norm, limit });
            self.events.schedule(Process::Operator, 3 * SECOND, Self::toggle_norm_limit);
        }
    }

    /// Also returns whether the offer understates the norm.
    pub(crate) fn draw_update(&mut self, geometry: &Geometry, has_nan: bool) -> (Update, bool) {
        if !(self.config.has_norm_limit && geometry.kind == RoundKind::Average && self.draw_fault(0.1)) {
            let scale = self.draw_update_scale(geometry.kind);
            return (Update::generate_scaled(geometry, &mut self.random, has_nan, scale), false);
        }
        let mut update = Update::generate_scaled(geometry, &mut self.random, has_nan, UNDERSTATED_SCALE);
        let excessive = update.offer.statistics.as_mut().filter(|statistics| statistics.norm.0 > NORM_LIMIT);
        let is_understated = excessive.map(|statistics| statistics.norm = Constant(NORM_LIMIT)).is_some();
        (update, is_understated)
    }

    /// Checks the entry that has followed `previous`: no site is accepted above the limit of the round's opening.
    pub(crate) fn check_norms(&mut self, previous: &Round) {
        let (state, id) = (&self.control.state, previous.shape.round);
        let round = state.get_round(id).expect("the round was live before the entry");
        if state.get_round_limits(previous).max_norm.is_none() || previous.shape.kind != RoundKind::Average {
            return;
        }
        let geometry = build_round_geometry(&self.vector, round);
        for (&site, member) in &round.members {
            let Some(previous_member) = previous.members.get(&site) else { continue };
            if member.is_dropped && !previous_member.is_dropped {
                self.statistics.norm_drop_count += u64::from(round.refusals[&site].message.contains("have a norm of"));
            } else if round.is_accepted(site) && !previous.is_accepted(site) {
                let norm = self.history.get_update(id, site).compute_norm(&geometry);
                assert!(norm <= MAX_ACCEPTED_NORM, "site {site} was accepted in round {id} with the norm {norm}");
            }
        }
    }
}
