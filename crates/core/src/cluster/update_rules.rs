//! Which updates a round admits: their kind, the bases that they were trained from, and their statistics.

use std::sync::Arc;

use super::{ClusterState, FeatureVersion, Round};
use crate::chain::Offer;
use crate::constant::Constant;
use crate::error::{Error, ErrorCode, Result};
use crate::geometry::RoundKind;
use crate::identity::Identity;
use crate::ids::{RoundId, SiteId};
use crate::protocol::control::RoundOptions;
use crate::protocol::opening::{RoundLimits, UpdateRules};
use crate::statistics::Statistic;
use crate::step::Optimizer;
use crate::update_kind::{UpdateDtype, UpdateKind};

pub const MAX_STALENESS: u32 = 64;

impl UpdateRules {
    /// Returns about the norm of the weights that the sites train from, if offers are compared with it.
    pub(super) fn get_base_norm(&self) -> Option<f32> {
        self.limits?.max_norm_ratio?;
        Some(self.previous_norm.filter(|_| self.has_model_weights)?.0)
    }
}

/// The limits on one site's offer at the time that it is logged.
#[derive(Clone, Copy, Default)]
pub struct OfferLimits {
    max_weight: Option<u64>,
    max_norm: Option<Constant>,
    max_magnitude: Option<Constant>,
    /// `max_norm`, because no value exceeds the norm. Aggregators check only the magnitude.
    implied_max_magnitude: Option<Constant>,
    is_content_proof_required: bool,
    /// The latest result, if the round has no base and the offer declares an outdated one.
    pub(super) newer_base: Option<RoundId>,
}

impl OfferLimits {
    /// Returns the limits on an update's values, and none on its weight.
    pub fn from_value_limits(max_norm: Option<Constant>, max_magnitude: Option<Constant>) -> Self {
        Self { max_norm, max_magnitude, ..Self::default() }
    }

    pub fn check_offer(&self, site: SiteId, offer: Offer) -> Result<()> {
        if self.is_content_proof_required && !offer.has_content_proof {
            let message = format!(
                "the cluster requires a content proof, and the offer of site {site} has none; submit with release 0.5.0 or later"
            );
            return Err(Error::new(ErrorCode::UpgradeRequired, message));
        }
        if let Some(limit) = self.max_weight.filter(|&limit| offer.weight > limit) {
            let message = format!("weight {} is above max_weight {limit} of site {site}", offer.weight);
            return Err(Error::new(ErrorCode::WeightLimit, message));
        }
        for (statistic, limit) in [
            (Statistic::MaxMagnitude, self.max_magnitude),
            (Statistic::Norm, self.max_norm),
            (Statistic::MaxMagnitude, self.implied_max_magnitude),
        ] {
            let value = offer.statistics.map_or(f32::INFINITY, |statistics| statistics.get_value(statistic));
            if let Some(Constant(limit)) = limit.filter(|limit| value > limit.0) {
                let message = format!("the update's {statistic} is {value:?}, above the cluster's limit of {limit:?}");
                return Err(Error::new(ErrorCode::ValueLimit, message));
            }
        }
        Ok(())
    }
}

impl Round {
    pub fn get_optimizer(&self) -> Option<&Optimizer> {
        self.step.as_ref()?.optimizer.as_ref()
    }

    pub fn is_rollback(&self) -> bool {
        self.step.as_ref().is_some_and(|step| step.is_rollback())
    }

    pub fn get_update_kind(&self) -> UpdateKind {
        self.get_optimizer().map_or(self.update_rules.kind, |optimizer| optimizer.updates)
    }

    /// Returns what the round's result is. An optimizer turns deltas into weights.
    pub(super) fn get_result_kind(&self) -> UpdateKind {
        if self.get_optimizer().is_some() { UpdateKind::Weights } else { self.update_rules.kind }
    }

    /// Returns the round that the member `site` trained from.
    pub fn get_member_base(&self, site: SiteId) -> Option<RoundId> {
        self.update_rules.stale_members.get(&site).copied().or(self.base)
    }

    pub(super) fn record_member_base(&mut self, site: SiteId, base: Option<RoundId>) {
        let UpdateRules { stale_bases, stale_members, .. } = &mut self.update_rules;
        stale_members.extend(base.filter(|base| stale_bases.contains(base)).map(|base| (site, base)));
    }

    /// Fails if the member `site` repeats its offer with another `kind` or `base`. Omitting either is no conflict.
    pub(crate) fn check_repeated_declaration(
        &self,
        site: SiteId,
        kind: Option<UpdateKind>,
        base: Option<RoundId>,
    ) -> Result<()> {
        let (first_kind, first_base) = (self.get_update_kind(), self.get_member_base(site));
        let difference = match (kind, base.zip(first_base)) {
            _ if !self.members.contains_key(&site) => return Ok(()),
            (Some(kind), _) if kind != first_kind => format!("as {first_kind}, but now declares {kind}"),
            (_, Some((base, first))) if base != first => format!("with base {first}, but now declares base {base}"),
            _ => return Ok(()),
        };
        let message =
            format!("site {site} already offered in round {} {difference}; its first offer stands", self.shape.round);
        Err(Error::new(ErrorCode::Conflict, message))
    }

    /// Fails unless the client has rounded its update to the round's dtype. An earlier release ignores that dtype.
    pub(super) fn check_update_dtype(&self, dtype: UpdateDtype) -> Result<()> {
        let (round, expected) = (self.shape.round, self.update_rules.dtype);
        if dtype == expected {
            return Ok(());
        }
        let cause = format!("round {round} takes {expected} updates, but the client offers {dtype}");
        Err(match dtype {
            UpdateDtype::F32 => {
                Error::new(ErrorCode::UpgradeRequired, format!("{cause}; submit with release 0.7.0 or later"))
            }
            _ => Error::new(ErrorCode::UpdateKindMismatch, cause),
        })
    }

    /// Checks the `kind` and the `base` that a site declares. `newer_base` is that of `OfferLimits`.
    pub(super) fn check_declaration(
        &self,
        kind: Option<UpdateKind>,
        base: Option<RoundId>,
        newer_base: Option<RoundId>,
    ) -> Result<()> {
        let (round, expected_kind) = (self.shape.round, self.get_update_kind());
        if let Some(kind) = kind.filter(|&kind| kind != expected_kind) {
            let message = format!("round {round} takes {expected_kind}, but the update declares {kind}");
            return Err(Error::new(ErrorCode::UpdateKindMismatch, message));
        }
        if kind.is_none() && self.update_rules.is_kind_required {
            let message = format!(
                "round {round} takes {expected_kind}, but the update declares no kind; pass --updates \
                 {expected_kind} if it holds {expected_kind}"
            );
            return Err(Error::new(ErrorCode::UpdateKindMismatch, message));
        }
        if let Some((base, latest)) = base.zip(newer_base) {
            let message = format!(
                "the update declares base {base}, but round {round} continues the latest result, round {latest}; fetch \
                 that and train from it, or ask the operator for a round with --base {base}"
            );
            return Err(Error::new(ErrorCode::StaleBase, message));
        }
        let valid_bases = self.base.iter().chain(&self.update_rules.stale_bases);
        if self.base.is_none() || valid_bases.clone().any(|&valid_base| Some(valid_base) == base) {
            return Ok(());
        }
        let expected = valid_bases.map(RoundId::to_string).collect::<Vec<_>>().join(" or ");
        let actual = base.map_or("no base".into(), |base| format!("base {base}"));
        let message = format!("round {round} requires base {expected}, but the update declares {actual}");
        Err(Error::new(ErrorCode::StaleBase, message))
    }
}

impl ClusterState {
    /// A round that opened below feature version 7 follows the current settings, and has no `max_norm_ratio`.
    pub fn get_round_limits(&self, round: &Round) -> RoundLimits {
        round.update_rules.limits.unwrap_or(RoundLimits {
            max_norm: self.settings.max_norm,
            max_norm_ratio: None,
            // A recovery can bring the setting into a log of an earlier feature version.
            is_content_proof_required: self.settings.is_content_proof_required
                && self.has_feature_version(FeatureVersion::V6),
        })
    }

    pub(super) fn get_offer_limits(&self, round: &Round, site: SiteId, base: Option<RoundId>) -> Result<OfferLimits> {
        let RoundLimits { max_norm, is_content_proof_required, .. } = self.get_round_limits(round);
        let is_base_checked = round.base.is_none() && self.has_feature_version(FeatureVersion::V7);
        Ok(OfferLimits {
            max_weight: self.get_site(site)?.max_weight,
            max_norm,
            max_magnitude: self.settings.max_magnitude,
            implied_max_magnitude: max_norm.filter(|_| self.has_feature_version(FeatureVersion::V4)),
            is_content_proof_required,
            newer_base: base.filter(|_| is_base_checked).and_then(|base| self.find_newer_base(base)),
        })
    }

    /// Returns the round that a site's `fetch` selects.
    pub(super) fn find_latest_result(&self) -> Option<RoundId> {
        self.find_latest_readable_round(&Identity::Site { site: SiteId::default(), generation: 0 })
    }

    /// Returns the latest result, if it follows `base` and is no rollback to it.
    fn find_newer_base(&self, base: RoundId) -> Option<RoundId> {
        let latest = self.find_latest_result().filter(|&latest| latest > base)?;
        let find_target = |id: &RoundId| self.rounds.get(id).filter(|round| round.is_rollback())?.base;
        std::iter::successors(Some(latest), find_target).all(|id| id != base).then_some(latest)
    }

    /// Stores in `round`, which is about to open, the current limits and the norm of the commit that it continues.
    pub(super) fn record_opening_rules(&self, round: &mut Round) {
        if !self.has_feature_version(FeatureVersion::V7) || round.shape.kind.is_publish() && !round.is_rollback() {
            return;
        }
        let kind = round.get_update_kind();
        let previous = (round.base.or_else(|| self.find_latest_result()))
            .filter(|&id| self.has_current_model(id))
            .and_then(|id| self.rounds.get(&id))
            .filter(|previous| previous.get_update_kind() == kind);
        let has_model_ancestor =
            previous.is_some_and(|round| round.shape.kind.is_publish() || round.update_rules.has_model_weights);
        let limits = RoundLimits { max_norm_ratio: self.settings.max_norm_ratio, ..self.get_round_limits(round) };
        let rules = &mut round.update_rules;
        rules.limits = Some(limits);
        rules.previous_norm = previous.and_then(|round| round.compute_next_norm(self.feature_version));
        rules.has_model_weights = kind == UpdateKind::Weights && (round.base.is_some() || has_model_ancestor);
    }

    /// Returns `UpdateRules::stale_bases` for a round with `base`. The list ends where `load_round` finds no ancestor.
    pub(crate) fn list_stale_bases(
        &self,
        base: Option<RoundId>,
        max_staleness: u32,
        mut load_round: impl FnMut(RoundId) -> Option<Arc<Round>>,
    ) -> Vec<RoundId> {
        let mut stale_bases = Vec::new();
        while stale_bases.len() < max_staleness as usize
            && let Some(round) = stale_bases.last().copied().or(base).and_then(&mut load_round)
            && let Some(parent) = self.find_parent_round(&round)
        {
            stale_bases.push(parent);
            stale_bases.extend(&round.update_rules.stale_bases);
        }
        stale_bases.truncate(max_staleness as usize);
        stale_bases
    }

    pub(super) fn build_update_rules(&self, options: &RoundOptions) -> UpdateRules {
        let max_staleness = options.max_staleness;
        let stale_bases = self.list_stale_bases(options.base, max_staleness, |id| self.load_round(id).ok());
        let kind = options.get_update_kind();
        let is_kind_required = self.has_feature_version(FeatureVersion::V4) && options.is_kind_required;
        UpdateRules {
            kind,
            dtype: options.update_dtype,
            is_kind_required,
            max_staleness,
            stale_bases,
            ..UpdateRules::default()
        }
    }

    /// Returns the commit that `round` continues. A rollback continues its target, and a publish none, so that no delta
    /// of the weights that either discards enters a later round.
    fn find_parent_round(&self, round: &Round) -> Option<RoundId> {
        let find_previous_commit = || {
            let mut earlier = self.collect_opened_rounds();
            earlier.remove_range(round.shape.round.0..);
            earlier.iter().map(RoundId).rfind(|&id| self.is_committed(id))
        };
        round.base.or_else(|| (round.shape.kind == RoundKind::Average).then(find_previous_commit)?)
    }

    /// Returns the `max_staleness` of the last round that invited sites. A rollback or a publish has none of its own.
    pub(super) fn get_last_max_staleness(&self) -> u32 {
        let last_round = self.rounds.get(&self.last_round).filter(|round| round.has_sites());
        last_round.map_or(self.previous_max_staleness, |round| round.update_rules.max_staleness)
    }

    /// Updates `previous_max_staleness` after a recovery, whose rounds were not opened here. The lost log's live round,
    /// which had `live_max_staleness`, is recovered without its sites.
    pub(super) fn restore_max_staleness(&mut self, live_max_staleness: Option<u32>) {
        let last_round = self.rounds.values().rfind(|round| round.has_sites());
        let last = last_round.map_or(self.previous_max_staleness, |round| round.update_rules.max_staleness);
        self.previous_max_staleness = last.max(live_max_staleness.unwrap_or(0));
    }

    /// Returns `keep_rounds`, raised so that a site can finish downloading any base that is still valid.
    pub(crate) fn get_kept_round_limit(&self) -> Option<u32> {
        let scheduled_staleness = self.schedule.as_ref().map_or(0, |schedule| schedule.options.max_staleness);
        let last_staleness = self.get_last_max_staleness();
        Some(self.settings.keep_rounds?.max(scheduled_staleness.max(last_staleness).saturating_add(1)))
    }
}
