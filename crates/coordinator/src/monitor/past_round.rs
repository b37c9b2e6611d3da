//! An ended round as the status page shows it: who was left out and why, and where the time went.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use shardfold_config::format_site_list;
use shardfold_core::geometry::RoundKind;
use shardfold_core::ids::{SiteId, UnixMillis};
use shardfold_core::metrics::MetricValues;
use shardfold_core::protocol::view::{Explanation, RoundSummary, RoundView};

/// `round show` has the whole lists.
const LISTED_SITE_COUNT: usize = 40;

#[derive(Serialize)]
struct Exclusion {
    /// A refusal's reason code, or `absent` for a site that did not offer.
    reason: String,
    count: usize,
    sites: String,
}

#[derive(Serialize)]
pub(super) struct RoundDetails {
    invited_count: usize,
    excluded: Vec<Exclusion>,
    abort_reason: Option<String>,
    /// The times between the previous round's end, the opening, the first offer, the cutoff and the end.
    period_ms: [u64; 4],
    findings: Vec<String>,
    /// Sites are text, because JavaScript rounds large numbers.
    last_offer_site: Option<String>,
    outlier_sites: String,
    metrics: MetricValues,
}

#[derive(Serialize)]
pub(super) struct ListedRound {
    #[serde(flatten)]
    pub summary: RoundSummary,
    /// `None` while the round is live.
    #[serde(flatten)]
    pub details: Option<RoundDetails>,
}

fn format_first_sites(sites: &[SiteId]) -> String {
    let (listed, others) = sites.split_at(sites.len().min(LISTED_SITE_COUNT));
    let suffix = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
    format_site_list(listed).replace(',', ", ") + &suffix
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
        sites: format_first_sites(&sites),
    };
    groups.into_iter().map(describe_group).collect()
}

impl RoundDetails {
    pub fn new(view: RoundView, previous_end_ms: Option<UnixMillis>, explanation: Explanation) -> Self {
        let ended_at_ms = view.ended_at_ms.unwrap_or(view.cutoff_at_ms);
        let cutoff_at_ms = view.cutoff_at_ms.min(ended_at_ms);
        let times = [
            previous_end_ms.unwrap_or(view.opened_at_ms),
            view.opened_at_ms,
            view.first_offer_at_ms.unwrap_or(if view.offered.is_empty() { cutoff_at_ms } else { view.opened_at_ms }),
            cutoff_at_ms,
            ended_at_ms,
        ];
        let outlier_sites: BTreeSet<_> = view.outliers.iter().map(|outlier| outlier.site).collect();
        Self {
            invited_count: view.invited.len(),
            excluded: list_exclusions(&view),
            abort_reason: view.abort_reason,
            metrics: view.metrics,
            period_ms: std::array::from_fn(|index| times[index + 1].saturating_sub(times[index])),
            findings: explanation.findings,
            last_offer_site: explanation.last_offer_site.map(|site| site.to_string()),
            outlier_sites: format_first_sites(&Vec::from_iter(outlier_sites)),
        }
    }
}
