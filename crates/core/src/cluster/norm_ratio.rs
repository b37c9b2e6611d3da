//! Compares each offered norm with the median of its round and with the norm of the base.
//!
//! An acceptance cannot be undone, and uploads start before all sites have offered. So a member is dropped once it is
//! an outlier for every median that the undecided sites can still cause, and can be accepted once it is one for none.
//! Offers that agree need not wait for that: see `is_median_representative`.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use super::Round;
use crate::chain::Offer;
use crate::constant::Constant;
use crate::error::{Error, ErrorCode, Result};
use crate::feature_version::FeatureVersion;
use crate::ids::{SiteId, Version};
use crate::protocol::opening::SortedNorms;
use crate::statistics::OUTLIER_RATIO;
use crate::update_kind::UpdateKind;

/// The median of this many offers stands for that of the round, unless over one in `MIN_OFFERS_PER_OUTLIER` is an outlier.
/// A default checkpoint has more sites, so it does not wait for an offer of a later one.
const MIN_SAMPLE_COUNT: usize = 50;
const MIN_OFFERS_PER_OUTLIER: usize = 10;

const DELTA_REMEDY: &str =
    "so it looks like a delta; submit the trained weights, or pass --updates weights if it holds them";

fn get_norm(offer: &Offer) -> Option<f32> {
    Some(offer.statistics?.norm.0)
}

impl SortedNorms {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn insert_norm(&mut self, site: SiteId, norm: f32) {
        self.0.insert(self.0.partition_point(|(other, _)| other.0 <= norm), (Constant(norm), site));
    }

    /// A norm of 0 says nothing about the scale of a round.
    fn get_positive_entries(&self) -> &[(Constant, SiteId)] {
        &self.0[self.0.partition_point(|(norm, _)| norm.0 <= 0.0)..]
    }

    /// Returns the sites with a norm below `minimum` or above `maximum`, each once.
    fn iterate_sites_outside(&self, minimum: f32, maximum: f32) -> impl Iterator<Item = SiteId> {
        let (rest, above) = self.0.split_at(self.0.partition_point(|(norm, _)| norm.0 <= maximum));
        rest[..rest.partition_point(|(norm, _)| norm.0 < minimum)].iter().chain(above).map(|&(_, site)| site)
    }
}

struct NormComparison {
    max_ratio: f32,
    /// The round takes weights, and the norm of its base is unknown.
    is_minimum_checked: bool,
    /// Of the offers so far.
    median: f32,
    /// The lowest and the highest median that must be allowed for.
    median_bounds: [f32; 2],
}

impl NormComparison {
    fn from_round(round: &Round) -> Option<Self> {
        let rules = &round.update_rules;
        let max_ratio = rules.limits?.max_norm_ratio.filter(|_| round.is_live())?.0;
        let norms = rules.sorted_norms.get_positive_entries();
        let select_norm = |index: usize| norms.get(index).map(|(norm, _)| norm.0);
        let [lower, upper] =
            [norms.len().saturating_sub(1) / 2, norms.len() / 2].map(|index| select_norm(index).unwrap_or(0.0));
        // An even count has no majority. Without a previous round, a diverged site is likelier than a tiny delta.
        let median = match rules.previous_norm {
            Some(Constant(previous)) => previous.clamp(lower, upper),
            None if upper > lower * max_ratio => lower,
            None => upper,
        };
        let is_minimum_checked = round.get_update_kind() == UpdateKind::Weights && rules.get_base_norm().is_none();
        let mut comparison = Self { max_ratio, is_minimum_checked, median, median_bounds: [median; 2] };
        let undecided_count = round.count_undecided_sites() as usize;
        if undecided_count > 0 && !comparison.is_median_representative(round, norms.len()) {
            let count = norms.len() + undecided_count;
            let lowest_index = ((count - 1) / 2).checked_sub(undecided_count);
            comparison.median_bounds =
                [lowest_index.and_then(select_norm).unwrap_or(0.0), select_norm(count / 2).unwrap_or(f32::INFINITY)];
        }
        Some(comparison)
    }

    /// Returns whether the median of the `norm_count` offers so far stands for that of the round. Below
    /// `MIN_SAMPLE_COUNT`, several offers must agree with each other and with the previous round.
    fn is_median_representative(&self, round: &Round, norm_count: usize) -> bool {
        let count_outliers = |median| {
            let candidates = self.iterate_candidates(round, [median; 2]);
            candidates.filter(|site| self.compare_offer(&round.members[site].offer, median).is_ne()).count()
        };
        if norm_count >= MIN_SAMPLE_COUNT {
            return count_outliers(self.median) * MIN_OFFERS_PER_OUTLIER <= norm_count;
        }
        let previous_norm = round.update_rules.previous_norm.map(|norm| norm.0);
        norm_count >= 2 && previous_norm.into_iter().chain([self.median]).all(|median| count_outliers(median) == 0)
    }

    /// Returns the members whose norm alone makes them an outlier for both `low_median` and `high_median`.
    fn iterate_candidates(&self, round: &Round, [low_median, high_median]: [f32; 2]) -> impl Iterator<Item = SiteId> {
        let minimum = if self.is_minimum_checked { low_median / OUTLIER_RATIO } else { 0.0 };
        round.update_rules.sorted_norms.iterate_sites_outside(minimum, high_median * self.max_ratio)
    }

    /// Returns `Equal` unless `offer` is an outlier for `median`.
    fn compare_offer(&self, offer: &Offer, median: f32) -> Ordering {
        match get_norm(offer) {
            Some(norm) if norm > median * self.max_ratio => Ordering::Greater,
            Some(norm) if self.is_minimum_checked && is_undeclared_delta(offer, norm, median) => Ordering::Less,
            _ => Ordering::Equal,
        }
    }

    /// Returns `None` while later offers can change the result.
    fn classify_offer(&self, offer: &Offer) -> Option<Ordering> {
        let [first, last] = self.median_bounds.map(|median| self.compare_offer(offer, median));
        (first == last).then_some(first)
    }

    fn find_refusal(&self, round: &Round, site: SiteId, offer: &Offer) -> Option<Error> {
        let (Self { max_ratio, median, .. }, norm, id) = (self, get_norm(offer)?, round.shape.round);
        let (code, cause) = match self.classify_offer(offer)? {
            Ordering::Equal => return None,
            Ordering::Greater => (
                ErrorCode::ValueLimit,
                format!(
                    "has the norm {norm:.3e}, over {max_ratio} times the round's median of {median:.3e}; if the \
                     training diverged, train again from the next result, and otherwise ask the operator to raise \
                     `settings set --max-norm-ratio`"
                ),
            ),
            Ordering::Less => (
                ErrorCode::UpdateKindMismatch,
                format!(
                    "declares no kind and has the norm {norm:.3e}, under 1/{OUTLIER_RATIO} of the median of \
                     {median:.3e} in a round of weights, {DELTA_REMEDY}"
                ),
            ),
        };
        Some(Error::new(code, format!("site {site} was dropped from round {id}: its update {cause}")))
    }
}

fn is_undeclared_delta(offer: &Offer, norm: f32, weights_norm: f32) -> bool {
    offer.updates.is_none() && norm < weights_norm / OUTLIER_RATIO
}

impl Round {
    /// Refuses an undeclared delta by the norm of the base, which also works if most sites send one.
    pub(super) fn check_base_norm(&self, offer: &Offer) -> Result<()> {
        let (Some(base_norm), Some(norm)) = (self.update_rules.get_base_norm(), get_norm(offer)) else { return Ok(()) };
        if !is_undeclared_delta(offer, norm, base_norm) {
            return Ok(());
        }
        let message = format!(
            "round {} takes weights, but the update declares no kind and has the norm {norm:.3e}, under \
             1/{OUTLIER_RATIO} of the model's {base_norm:.3e}, {DELTA_REMEDY}",
            self.shape.round
        );
        Err(Error::new(ErrorCode::UpdateKindMismatch, message))
    }

    /// Call it once for each new member.
    pub(super) fn record_member_norm(&mut self, site: SiteId, offer: &Offer) {
        let rules = &mut self.update_rules;
        if let Some(norm) = rules.limits.and_then(|limits| limits.max_norm_ratio).and(get_norm(offer)) {
            rules.sorted_norms.insert_norm(site, norm);
        }
    }

    /// A dropped member still counts toward the median, so the order of the offers does not matter.
    pub(super) fn drop_outliers(&mut self, version: Version) {
        let Some(comparison) = NormComparison::from_round(self) else { return };
        let drops: BTreeMap<_, _> = (comparison.iterate_candidates(self, comparison.median_bounds))
            .map(|site| (site, &self.members[&site]))
            .filter(|&(site, member)| !member.is_dropped && !self.is_accepted(site))
            .filter_map(|(site, member)| Some((site, comparison.find_refusal(self, site, &member.offer)?)))
            .collect();
        drops.into_iter().for_each(|(site, reason)| self.drop_site(version, site, reason));
    }

    /// Returns the number of leading groups that are decided, and in which no member can still become an outlier.
    pub fn count_acceptable_groups(&self) -> u32 {
        let unconfirmed = NormComparison::from_round(self).and_then(|comparison| {
            self.iterate_uploading_members()
                .find(|(_, member)| comparison.classify_offer(&member.offer) != Some(Ordering::Equal))
        });
        self.count_decided_groups().min(unconfirmed.map_or(u32::MAX, |(site, _)| self.get_group_index(site)))
    }

    /// Returns the offers that count toward the quorum. One that is an outlier so far does not: its drop at the earlier
    /// cutoff could abort a round that the absent sites can still complete.
    pub fn count_quorum_offers(&self) -> u32 {
        let comparison =
            self.quorum.filter(|quorum| quorum.ignores_outliers).and_then(|_| NormComparison::from_round(self));
        let outlier_count = comparison.map_or(0, |comparison| {
            let members =
                comparison.iterate_candidates(self, [comparison.median; 2]).map(|site| (site, &self.members[&site]));
            members
                .filter(|&(site, member)| !member.is_dropped && !self.is_accepted(site))
                .filter(|(_, member)| comparison.compare_offer(&member.offer, comparison.median).is_ne())
                .count()
        });
        self.count_remaining_offers() - outlier_count as u32
    }

    /// Returns `UpdateRules::previous_norm` for a round that continues this committed one, at `feature_version`.
    pub(super) fn compute_next_norm(&self, feature_version: FeatureVersion) -> Option<Constant> {
        let previous_norm = self.update_rules.previous_norm;
        if self.is_rollback() {
            return previous_norm;
        }
        let accepted = self.members.values().filter(|member| !member.is_dropped);
        let mut norms: Vec<_> =
            accepted.filter_map(|member| get_norm(&member.offer)).filter(|&norm| norm > 0.0).collect();
        norms.sort_by(f32::total_cmp);
        let (lower, upper) = (norms[norms.len().checked_sub(1)? / 2], norms[norms.len() / 2]);
        Some(Constant(match previous_norm {
            // For weights it also stands for the model's norm, and too high a value would refuse sound updates.
            _ if feature_version < FeatureVersion::V8 || self.get_update_kind() == UpdateKind::Weights => lower,
            Some(Constant(previous)) => previous.clamp(lower, upper),
            None => upper,
        }))
    }
}

#[cfg(test)]
mod tests;
