//! The download that starts a period. It shares no link direction with the upload, so it only delays the offers.

use super::Scenario;

/// Returns the seconds after which each site has the previous result, when all share the egress equally.
pub fn predict_downloads(scenario: &Scenario) -> Vec<f64> {
    let result_bytes = scenario.count_update_bytes() as f64;
    let egress_seconds = scenario.sites.len() as f64 * result_bytes / scenario.hardware.total_egress as f64;
    let own_seconds = scenario.sites.iter().map(|site| result_bytes / site.uplink.unwrap_or(u64::MAX) as f64);
    own_seconds.map(|seconds| seconds.max(egress_seconds)).collect()
}
