//! Diverged updates, undeclared deltas and changes of `max_norm_ratio`, if `Config::has_outliers` is set.

use rand::Rng;
use shardfold_core::cluster::Round;
use shardfold_core::constant::Constant;
use shardfold_core::error::ErrorCode;
use shardfold_core::geometry::RoundKind;
use shardfold_core::identity::Identity;
use shardfold_core::protocol::control::Request;
use shardfold_core::settings::SettingValue;

use crate::Simulation;
use crate::events::{Process, SECOND};

/// A diverged update has the scale 1, at which its values still fit F16.
const ORDINARY_SCALE: f32 = 1e-3;
const DELTA_SCALE: f32 = 1e-5;
/// A larger round can decide by a sample of its offers.
const MAX_EXACT_OFFER_COUNT: usize = 50;

fn build_ratio_request(ratio: Option<f32>) -> Request {
    Request::ChangeSettings(vec![SettingValue::MaxNormRatio(ratio.map(Constant))])
}

impl Simulation {
    /// Changes the ratio at random until the faults stop.
    pub(crate) fn toggle_norm_ratio(&mut self) {
        if self.config.has_outliers && self.is_faulty {
            let ratio = [None, Some(30.0), Some(100.0), Some(100.0)][self.random.random_range(0..4)];
            self.call_as_operator(build_ratio_request(ratio));
            self.events.schedule(Process::Operator, 3 * SECOND, Self::toggle_norm_ratio);
        }
    }

    /// The norms of a few random values differ widely, and the round without faults must accept every site.
    pub(crate) fn remove_norm_ratio(&mut self) {
        let is_removed = |simulation: &Self| simulation.get_state().get_settings().max_norm_ratio.is_none();
        if !is_removed(self) {
            self.call_until_answered(Process::Operator, Identity::FIRST_OPERATOR, build_ratio_request(None), |_, _| {});
            self.run_until("the ratio is removed", 60 * SECOND, is_removed);
        }
    }

    pub(crate) fn draw_update_scale(&mut self, kind: RoundKind) -> f32 {
        let is_average = kind == RoundKind::Average;
        if !self.config.has_outliers || is_average && self.draw_fault(0.15) {
            1.0
        } else if is_average && self.draw_fault(0.1) {
            DELTA_SCALE
        } else {
            ORDINARY_SCALE
        }
    }

    /// Checks the entry that has followed `previous`. The median so far must justify an acceptance, and that of all offers a drop.
    pub(crate) fn check_outliers(&mut self, previous: &Round) {
        let (state, id) = (&self.control.state, previous.shape.round);
        let round = state.get_round(id).expect("the round was live before the entry");
        let Some(Constant(ratio)) = state.get_round_limits(previous).max_norm_ratio else { return };
        let offers: Vec<_> = (round.members.iter())
            .filter_map(|(&site, member)| Some((site, member.offer, member.offer.statistics?.norm.0)))
            .collect();
        let mut norms: Vec<f32> = offers.iter().map(|&(.., norm)| norm).filter(|&norm| norm > 0.0).collect();
        norms.sort_by(f32::total_cmp);
        let Some(last_index) = norms.len().checked_sub(1) else { return };
        let (lower, upper) = (norms[last_index / 2], norms[norms.len() / 2]);
        let is_final = round.get_manifest().is_some() && norms.len() < MAX_EXACT_OFFER_COUNT;
        for (site, offer, norm) in offers {
            let code = round.refusals.get(&site).map(|error| error.code);
            if matches!(code, Some(ErrorCode::ValueLimit | ErrorCode::UpdateKindMismatch)) {
                self.history.permit_site_drop_in_round(id, site);
                self.statistics.outlier_drop_count += u64::from(is_final);
            }
            let is_justified = match code {
                None if round.is_accepted(site) && !previous.is_accepted(site) => {
                    norm <= ratio * upper && (norms.len() > 1 || round.iterate_undecided_sites().next().is_none())
                }
                Some(ErrorCode::ValueLimit) if is_final => norm > ratio * lower,
                Some(ErrorCode::UpdateKindMismatch) if is_final => offer.updates.is_none() && norm < upper / 10.0,
                _ => true,
            };
            assert!(is_justified, "site {site} has the norm {norm} among {norms:?} in round {id}, and got {code:?}");
        }
    }
}
