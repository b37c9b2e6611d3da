//! Rounds of stale deltas and the operator's limit on magnitudes, if `Config::has_update_rules` is set.

use rand::Rng;
use shardfold_core::cluster::{Command, Round};
use shardfold_core::constant::Constant;
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::geometry::RoundKind;
use shardfold_core::identity::Identity;
use shardfold_core::ids::{RoundId, SiteId};
use shardfold_core::layout::TensorSpec;
use shardfold_core::protocol::control::{Request, RoundOptions};
use shardfold_core::statistics::Statistic;
use shardfold_core::update_kind::{UpdateDtype, UpdateKind};

use crate::Simulation;
use crate::events::{Process, SECOND};
use crate::oracle::Update;

/// Generated values are below 2048, so a minority of the updates exceed this.
const MAGNITUDE_LIMIT: f32 = 2030.0;
const MAX_STALENESS: u32 = 3;

fn build_limit_request(limit: Option<f32>) -> Request {
    Request::SetUpdateLimit { statistic: Statistic::MaxMagnitude, limit: limit.map(Constant) }
}

impl Simulation {
    fn uses_update_rules(&self) -> bool {
        self.config.has_update_rules && self.is_faulty
    }

    /// Sets and removes the limit at random until the faults stop.
    pub(crate) fn toggle_update_limit(&mut self) {
        if self.uses_update_rules() {
            let limit = self.random.random_bool(0.5).then_some(MAGNITUDE_LIMIT);
            self.call_as_operator(build_limit_request(limit));
            self.events.schedule(Process::Operator, 3 * SECOND, Self::toggle_update_limit);
        }
    }

    pub(crate) fn remove_update_limit(&mut self) {
        let is_removed = |simulation: &Self| simulation.get_magnitude_limit().is_none();
        if !is_removed(self) {
            self.call_until_answered(Process::Operator, Identity::FIRST_OPERATOR, build_limit_request(None), |_, _| {});
            self.run_until("the limit is removed", 60 * SECOND, is_removed);
        }
    }

    fn get_magnitude_limit(&self) -> Option<f32> {
        self.get_state().get_settings().max_magnitude.map(|limit| limit.0)
    }

    pub(crate) fn add_staleness(&mut self, mut options: RoundOptions) -> RoundOptions {
        if let Some(latest) = self.get_state().get_latest_kept_round().filter(|_| self.uses_update_rules()) {
            options.base.get_or_insert(latest);
            options.optimizer.iter_mut().for_each(|optimizer| optimizer.updates = UpdateKind::Deltas);
            options.updates = Some(UpdateKind::Deltas);
            options.max_staleness = self.random.random_range(0..=MAX_STALENESS);
            let state = self.get_state();
            if state.has_feature_version(FeatureVersion::V7)
                && state.get_model().layout.tensors.iter().any(TensorSpec::is_narrowable)
            {
                options.update_dtype = UpdateDtype::ALL[latest.0 as usize % UpdateDtype::ALL.len()];
            }
        }
        options
    }

    /// Returns the base of `round` and its ancestors. It does not use the round's `stale_bases`.
    fn list_ancestors(&self, round: &Round) -> Vec<RoundId> {
        let find_parent = |&id: &RoundId| {
            let round = self.get_state().load_round(id).ok()?;
            let mut earlier = (1..id.0).rev().map(RoundId).filter(|_| round.shape.kind == RoundKind::Average);
            round.base.or(earlier.find(|&id| self.get_state().is_committed(id)))
        };
        std::iter::successors(round.base, find_parent).take(MAX_STALENESS as usize + 2).collect()
    }

    /// Declares a kind in `update`, and returns the base that `site` declares. Some are invalid.
    pub(crate) fn draw_declaration(&mut self, round: &Round, site: SiteId, update: &mut Update) -> Option<RoundId> {
        if !self.uses_update_rules() || round.shape.kind.is_publish() {
            update.offer.updates = round.update_rules.is_kind_required.then(|| round.get_update_kind());
            return round.base;
        }
        // A repeated request can be logged without the limit, after the site has learned of its refusal and exited.
        if update.offer.statistics.is_some_and(|statistics| statistics.max_magnitude.0 > MAGNITUDE_LIMIT) {
            self.history.permit_site_drop_in_round(round.shape.round, site);
        }
        update.offer.updates = Some(if self.draw_fault(0.05) { UpdateKind::Weights } else { round.get_update_kind() });
        let max_staleness = round.update_rules.max_staleness + u32::from(self.draw_fault(0.2));
        let staleness = self.random.random_range(0..=max_staleness) as usize;
        self.list_ancestors(round).get(staleness).copied().or(round.base)
    }

    /// Checks the offer in `command` if it has added a member to the round that was `previous`.
    pub(crate) fn check_admitted_offer(&mut self, previous: &Round, command: &Command) {
        let &Command::Offer { site, offer, base, .. } = command else { return };
        let round = self.get_state().get_round(previous.shape.round).expect("the round was live before the offer");
        if round.members.len() == previous.members.len() || round.shape.kind.is_publish() {
            return;
        }
        let valid_count = round.update_rules.max_staleness as usize + 1;
        let is_valid =
            base == round.base || self.list_ancestors(round).iter().take(valid_count).any(|&id| Some(id) == base);
        assert!(is_valid, "site {site} was admitted with the base {base:?}");
        assert_eq!(round.get_member_base(site), base, "the record of site {site} has another base");
        assert!(offer.updates.is_none_or(|kind| kind == round.get_update_kind()), "site {site} has the other kind");
        if let Some((limit, statistics)) = self.get_magnitude_limit().zip(offer.statistics) {
            assert!(statistics.max_magnitude.0 <= limit, "site {site} was admitted above the limit");
        }
        self.statistics.stale_offer_count += u64::from(base != round.base);
    }
}
