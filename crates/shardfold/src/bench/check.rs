//! What must hold after every benchmark round. Each function returns the violations, one sentence each.

use shardfold_client::{Client, Update};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::SiteId;
use shardfold_core::protocol::control::RoundSelector;
use shardfold_core::protocol::view::RoundView;
use shardfold_simulator::workload::SitePlan;

use super::usage::Usage;
use crate::output::format_sites;

/// Checks that each healthy site was told of the commit. `plans` has every site, in ID order from 1.
pub fn check_outcomes(plans: &[SitePlan], outcomes: &[(SiteId, Option<Error>)]) -> Vec<String> {
    let healthy_outcomes = outcomes.iter().filter(|(site, _)| plans[site.0 as usize - 1].is_healthy());
    let mut failures: Vec<_> = healthy_outcomes.filter_map(|(site, error)| Some((*site, error.as_ref()?))).collect();
    failures.sort_by_key(|(site, _)| *site);
    let sites: Vec<_> = failures.iter().map(|(site, _)| *site).collect();
    let describe = |(site, error): &(SiteId, &Error)| {
        format!("healthy sites {} failed; site {site} was told: {error}", format_sites(&sites))
    };
    failures.first().map(describe).into_iter().collect()
}

pub fn check_memory(usage: &Usage) -> Option<String> {
    let (peak, limit) = usage.aggregator_peak_memory_bytes.zip(usage.aggregator_memory_limit_bytes)?;
    (peak > limit).then(|| format!("an aggregator used {peak} bytes of memory, above its limit of {limit}"))
}

/// Checks that the manifest has every healthy site with its planned weight, and that the result is bit-identical to
/// the client's sequential reference, which shares no code with the aggregators' fold.
pub async fn check_result(
    operator: &Client,
    view: &RoundView,
    plans: &[SitePlan],
    build_update: impl Fn(SiteId) -> Update,
) -> Result<Vec<String>> {
    let accepted = operator.find_result(RoundSelector::Exactly(view.round)).await?.download.accepted;
    let is_accepted = |plan: &SitePlan| {
        let position = accepted.binary_search_by_key(&plan.site, |(site, _)| *site);
        position.is_ok_and(|index| accepted[index].1.weight == plan.weight)
    };
    let missing: Vec<_> =
        plans.iter().filter(|plan| plan.is_healthy() && !is_accepted(plan)).map(|plan| plan.site).collect();
    let mut problems = Vec::new();
    if !missing.is_empty() {
        problems.push(format!(
            "the manifest lacks healthy sites {}, or has other weights for them",
            format_sites(&missing)
        ));
    }
    let updates = accepted.iter().map(|(site, _)| (*site, build_update(*site))).collect();
    match operator.verify(view.round, updates).await {
        Ok(_) => {}
        Err(error) if error.code.is_retryable() || error.code == ErrorCode::Unauthorized => return Err(error),
        Err(error) => problems.push(error.message),
    }
    Ok(problems)
}
