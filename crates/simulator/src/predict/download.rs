//! The download that starts a period. It shares no link direction with the upload, so it only delays the offers.

use shardfold_core::cluster::build_groups;
use shardfold_core::download::order::{SiteRates, plan_downloads};

use super::Scenario;

/// The number of time steps in the download's lower bound.
const STEP_COUNT: f64 = 2000.0;

/// Returns the seconds after which each site has the previous result. The leader knows the rates from earlier rounds,
/// and the aggregators act as one link that serves the lowest priority first.
pub fn predict_downloads(scenario: &Scenario) -> Vec<f64> {
    let (sites, result_bytes) = (&scenario.sites, scenario.count_update_bytes() as f64);
    // In results per second.
    let total_rate = scenario.hardware.total_egress as f64 / result_bytes;
    let rates: Vec<_> =
        sites.iter().map(|site| total_rate.min(site.uplink.unwrap_or(u64::MAX) as f64 / result_bytes)).collect();
    let site_ids: Vec<_> = sites.iter().map(|site| site.site).collect();
    let groups = build_groups(&site_ids, scenario.pass_size, scenario.update_dtype, true, |_| false);
    let mut group_rates = vec![Vec::new(); groups.len()];
    for (site, &rate) in site_ids.iter().zip(&rates) {
        let group_index = groups.partition_point(|group| group.last_site < *site);
        group_rates[group_index].push(SiteRates { download: Some(rate), upload: None });
    }
    let tickets = plan_downloads(&group_rates, total_rate, None);

    let step_seconds =
        rates.iter().map(|rate| rate.recip()).fold(sites.len() as f64 / total_rate, f64::max) / STEP_COUNT;
    let (mut received_fractions, mut seconds) = (vec![0.0; sites.len()], vec![0.0; sites.len()]);
    let mut readers: Vec<usize> = (0..sites.len()).collect();
    while !readers.is_empty() {
        readers.sort_by_key(|&index| tickets[index].compute_priority(received_fractions[index]));
        let mut spare_rate = total_rate;
        for &index in &readers {
            let rate = rates[index].min(spare_rate);
            spare_rate -= rate.min((1.0 - received_fractions[index]) / step_seconds);
            received_fractions[index] += rate * step_seconds;
            seconds[index] += step_seconds;
        }
        readers.retain(|&index| received_fractions[index] < 1.0);
    }
    seconds
}
