//! The recent rounds as the status page shows them: who was left out and why, and where the time went.
//!
//! They come from this coordinator's own state. The leader withholds a list until aggregators have stored its changes,
//! which is when an operator needs the page most.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::Serialize;
use shardfold_config::format_site_list;
use shardfold_core::cluster::ClusterState;
use shardfold_core::geometry::RoundKind;
use shardfold_core::identity::Identity;
use shardfold_core::ids::{RoundId, SiteId, UnixMillis};
use shardfold_core::leader::{build_logged_explanation, build_round_view};
use shardfold_core::metrics::MetricValues;
use shardfold_core::protocol::view::{LISTED_ROUND_COUNT, RoundSummary, RoundView};
use shardfold_core::update_kind::UpdateKind;

#[derive(Serialize)]
struct Exclusion {
    /// A refusal's reason code, or `absent` for a site that has not offered.
    reason: String,
    count: usize,
    sites: String,
}

/// Sites are text, because JavaScript rounds large numbers. A list has the form `1-5,8`.
#[derive(Serialize)]
pub(super) struct ListedRound {
    #[serde(flatten)]
    summary: RoundSummary,
    invited_count: usize,
    invited_sites: String,
    excluded: Vec<Exclusion>,
    abort_reason: Option<String>,
    /// The times between the previous round's end, the opening, the first offer, the cutoff and the end.
    /// `None` while the round is live.
    period_ms: Option<[u64; 4]>,
    findings: Vec<String>,
    last_offer_site: Option<String>,
    outlier_sites: String,
    metrics: MetricValues,
    /// The next round is refused unless it names its optimizer and its kind of updates.
    has_step_options: bool,
    /// The record of a cold round never changes, except for the flags in `summary`.
    #[serde(skip)]
    is_cold: bool,
}

fn list_exclusions(view: &RoundView) -> Vec<Exclusion> {
    let mut groups: BTreeMap<String, Vec<SiteId>> = BTreeMap::new();
    let mut present: BTreeSet<_> = view.offered.iter().collect();
    for refusal in &view.refused {
        let reason = serde_json::json!(refusal.reason).as_str().unwrap_or_default().to_owned();
        groups.entry(reason).or_default().push(refusal.site);
        present.insert(&refusal.site);
    }
    for site in view.invited.iter().filter(|site| view.kind == RoundKind::Average && !present.contains(site)) {
        groups.entry("absent".into()).or_default().push(*site);
    }
    let describe_group = |(reason, sites): (String, Vec<SiteId>)| Exclusion {
        reason,
        count: sites.len(),
        sites: format_site_list(&sites),
    };
    groups.into_iter().map(describe_group).collect()
}

fn divide_period(view: &RoundView, previous_end_ms: Option<UnixMillis>) -> Option<[u64; 4]> {
    let ended_at_ms = view.ended_at_ms?;
    let cutoff_at_ms = view.cutoff_at_ms.min(ended_at_ms);
    let times = [
        previous_end_ms.unwrap_or(view.opened_at_ms),
        view.opened_at_ms,
        view.first_offer_at_ms.unwrap_or(if view.offered.is_empty() { cutoff_at_ms } else { view.opened_at_ms }),
        cutoff_at_ms,
        ended_at_ms,
    ];
    Some(std::array::from_fn(|index| times[index + 1].saturating_sub(times[index])))
}

fn describe_round(state: &ClusterState, summary: RoundSummary) -> Option<ListedRound> {
    let round = state.load_round(summary.round).ok()?;
    let view = build_round_view(state, &round, &Identity::AUTHORITY);
    let explanation = build_logged_explanation(state, &round);
    let previous_end_ms = state.load_summary(RoundId(summary.round.0 - 1)).and_then(|previous| previous.ended_at_ms);
    let outlier_sites: Vec<_> = view.outliers.iter().map(|outlier| outlier.site).collect();
    Some(ListedRound {
        is_cold: state.is_cold(summary.round),
        summary,
        invited_count: view.invited.len(),
        invited_sites: format_site_list(if view.kind == RoundKind::Average { &view.invited } else { &[] }),
        excluded: list_exclusions(&view),
        period_ms: divide_period(&view, previous_end_ms),
        findings: explanation.measurements.findings,
        last_offer_site: explanation.last_offer_site.map(|site| site.to_string()),
        outlier_sites: format_site_list(&outlier_sites),
        has_step_options: view.optimizer.is_some() || view.updates == UpdateKind::Deltas,
        abort_reason: view.abort_reason,
        metrics: view.metrics.means,
    })
}

/// Returns the newest rounds, and then older commits until there are as many of those, whose metrics the page draws.
/// It reads the history file for the cold rounds that `known_rounds` lacks.
pub(super) fn list_rounds(state: &ClusterState, known_rounds: &[Arc<ListedRound>]) -> Vec<Arc<ListedRound>> {
    let build_row = |id| {
        let summary = state.load_summary(RoundId(id))?;
        let known = known_rounds.iter().find(|known| known.is_cold && known.summary == summary);
        known.cloned().or_else(|| describe_round(state, summary).map(Arc::new))
    };
    let recorded = state.collect_recorded_rounds();
    let commits = recorded.iter().rev().filter(|&id| state.is_committed(RoundId(id))).take(LISTED_ROUND_COUNT);
    let ids: BTreeSet<_> = recorded.iter().rev().take(LISTED_ROUND_COUNT).chain(commits).collect();
    ids.into_iter().rev().filter_map(build_row).collect()
}
