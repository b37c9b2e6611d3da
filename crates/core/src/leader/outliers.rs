//! The sites whose update is far from the median of a round's offers.

use super::explain::format_list;
use crate::cluster::{ClusterState, Round};
use crate::constant::Constant;
use crate::ids::SiteId;
use crate::protocol::view::{RoundOutliers, RoundState};
use crate::statistics::{OUTLIER_RATIO, Outlier, Statistic};
use crate::update_kind::UpdateKind;

/// Returns one entry for each such member that is not dropped, in ID order.
pub(super) fn find_outliers(round: &Round) -> Vec<Outlier> {
    // A small delta only dilutes the mean, whereas small weights are probably a delta.
    let is_minimum_checked = round.get_update_kind() == UpdateKind::Weights;
    let mut outliers = Vec::new();
    for statistic in Statistic::ALL {
        let mut values: Vec<(f32, SiteId)> = (round.members.iter().filter(|(_, member)| !member.is_dropped))
            .filter_map(|(&site, member)| Some((member.offer.statistics?.get_value(statistic), site)))
            .collect();
        let Some(last_index) = values.len().checked_sub(1) else { break };
        let median = values.select_nth_unstable_by(last_index / 2, |left, right| left.0.total_cmp(&right.0)).1.0;
        values.retain(|&(value, _)| {
            value > median * OUTLIER_RATIO || is_minimum_checked && value < median / OUTLIER_RATIO
        });
        let median = Constant(median);
        outliers.extend(values.into_iter().map(|(value, site)| Outlier {
            site,
            statistic,
            value: Constant(value),
            median,
        }));
    }
    outliers.sort_by_key(|outlier| outlier.site);
    outliers.dedup_by_key(|outlier| outlier.site);
    outliers
}

/// Returns the outliers of the latest commit, which has already affected the model, or else those of the live round.
pub(super) fn find_recent_outliers(state: &ClusterState) -> Option<RoundOutliers> {
    let latest_commit = state.rounds.values().rfind(|round| round.state == RoundState::Committed);
    (latest_commit.map(AsRef::as_ref).into_iter().chain(state.get_live_round()))
        .map(|round| RoundOutliers { round: round.shape.round, sites: find_outliers(round) })
        .find(|outliers| !outliers.sites.is_empty())
}

/// The status page shows this to anyone, so it has no value of an update.
pub(super) fn describe_outliers(RoundOutliers { round, sites }: &RoundOutliers) -> Option<String> {
    Some(format!(
        "round {round} has outliers: {}; `round show {round}` has their values. If such an update is wrong, use `round abort` or `model rollback`, and refuse \
         the next with `settings set --max-norm-ratio`, `--max-norm` or `--max-magnitude`",
        format_list(sites.iter().map(|Outlier { site, statistic, .. }| format!("site {site} ({statistic})")))?
    ))
}
