//! When the sites of a round completed each phase.

use std::collections::BTreeMap;
use std::time::SystemTime;

use serde::Serialize;
use shardfold_config::format_rate;
use shardfold_core::ids::SiteId;
use shardfold_simulator::workload::SitePlan;

use super::site::SiteResult;

type GetTime = fn(&SiteResult) -> Option<SystemTime>;

const PHASES: [(&str, GetTime); 5] = [
    ("download", |site| (site.download.payload_bytes > 0).then_some(site.downloaded_at)),
    ("offer", |site| Some(site.offered_at)),
    ("first_byte", |site| site.upload_times.first_byte_at),
    ("last_byte", |site| site.upload_times.last_byte_at),
    ("acceptance", |site| site.upload_times.accepted_at),
];

/// The seconds from the round's opening until that part of the committed sites had completed `phase`.
#[derive(Clone, Serialize)]
pub struct PhaseReport {
    pub phase: &'static str,
    pub first_seconds: f64,
    pub median_seconds: f64,
    pub p90_seconds: f64,
    pub p99_seconds: f64,
    pub last_seconds: f64,
    pub last_site: SiteId,
    /// In bytes per second.
    pub last_site_uplink: Option<u64>,
    /// Whether the last site stalled or restarted.
    pub has_last_site_fault: bool,
}

/// Leaves out a phase that no site had.
pub fn list_phases(opened_at: SystemTime, sites: &[SiteResult], plans: &[SitePlan]) -> Vec<PhaseReport> {
    let plans: BTreeMap<_, _> = plans.iter().map(|plan| (plan.site, plan)).collect();
    let build_report = |(phase, get_time): (&'static str, GetTime)| {
        let committed_sites = sites.iter().filter(|site| site.error.is_none());
        let mut times: Vec<_> = committed_sites.filter_map(|site| Some((get_time(site)?, site.site))).collect();
        times.sort();
        let last_plan = plans[&times.last()?.1];
        let get_seconds = |percent: usize| {
            let (time, _) = times[(times.len() * percent).div_ceil(100).saturating_sub(1)];
            time.duration_since(opened_at).unwrap_or_default().as_secs_f64()
        };
        Some(PhaseReport {
            phase,
            first_seconds: get_seconds(0),
            median_seconds: get_seconds(50),
            p90_seconds: get_seconds(90),
            p99_seconds: get_seconds(99),
            last_seconds: get_seconds(100),
            last_site: last_plan.site,
            last_site_uplink: last_plan.uplink,
            has_last_site_fault: last_plan.fault.is_some(),
        })
    };
    PHASES.into_iter().filter_map(build_report).collect()
}

pub fn format_phases(phases: &[PhaseReport]) -> String {
    let rows = phases.iter().map(|report| {
        let times =
            [report.first_seconds, report.median_seconds, report.p90_seconds, report.p99_seconds, report.last_seconds];
        format!(
            "\n{:10}{}  {}{}{}",
            report.phase,
            times.map(|seconds| format!(" {seconds:7.1}")).concat(),
            report.last_site,
            report.last_site_uplink.map(|rate| format!(" at {}", format_rate(rate))).unwrap_or_default(),
            if report.has_last_site_fault { ", with a fault" } else { "" },
        )
    });
    format!("phase        first     50%     90%     99%    last  last site{}", rows.collect::<String>())
}
