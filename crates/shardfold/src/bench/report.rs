//! The figures of a benchmark. The field names are the keys of its JSON output.

use std::time::Duration;

use serde::Serialize;
use shardfold_config::{format_duration, format_rate, format_size};
use shardfold_core::ids::{NodeName, RoundId};
use shardfold_core::protocol::view::Explanation;

use super::phases::PhaseReport;
use super::usage::Usage;

/// One round. With several shares, `sent_bytes`, the last byte and the download cover this share's sites.
#[derive(Clone, Default, Serialize)]
pub struct RoundReport {
    pub round: RoundId,
    pub site_count: u64,
    pub update_bytes: u64,
    pub preparation_seconds: f64,
    /// From the request to open the round, or in a period from the first offer, until the commit is known.
    pub round_seconds: f64,
    pub lower_bound_seconds: Option<f64>,
    pub lower_bound_ratio: Option<f64>,
    pub accepted_count: u64,
    pub accepted_bytes: u64,
    pub accepted_bytes_per_second: f64,
    pub accepted_bytes_per_cpu_second: Option<f64>,
    pub sent_bytes: u64,
    pub sent_wire_bytes: u64,
    pub sent_bytes_per_accepted_byte: Option<f64>,
    pub written_bytes_per_accepted_byte: Option<f64>,
    pub last_byte_to_commit_seconds: f64,
    pub site_cpu_seconds: f64,
    pub killed_nodes: Vec<NodeName>,
    #[serde(flatten)]
    pub usage: Usage,
    #[serde(flatten)]
    pub download: Option<DownloadReport>,
    #[serde(flatten)]
    pub period: Option<PeriodReport>,
    pub phases: Vec<PhaseReport>,
    pub explanation: Option<Explanation>,
    pub verification_seconds: Option<f64>,
    /// `None` on a share that does not compare the result with the reference, and found no other problem.
    pub verified: Option<bool>,
    pub problems: Vec<String>,
}

#[derive(Clone, Copy, Serialize)]
pub struct PeriodReport {
    /// From the request to open the round, at which the downloads start, until the commit is known.
    pub period_seconds: f64,
    pub training_seconds: f64,
    pub period_lower_bound_seconds: Option<f64>,
    pub period_lower_bound_ratio: Option<f64>,
    pub production_period_seconds: Option<f64>,
}

#[derive(Clone, Serialize)]
pub struct DownloadReport {
    pub download_round: RoundId,
    pub download_seconds: f64,
    pub download_bytes: u64,
    pub download_wire_bytes: u64,
    pub download_cache_bytes: u64,
    pub download_lower_bound_seconds: Option<f64>,
    pub download_lower_bound_ratio: Option<f64>,
}

/// The round with the median time, except that the memory peaks cover every round.
#[derive(Serialize)]
pub struct Summary {
    #[serde(flatten)]
    pub median: RoundReport,
    pub round_count: usize,
    pub worst_round_seconds: f64,
    pub worst_lower_bound_ratio: Option<f64>,
    pub worst_period_seconds: Option<f64>,
    /// The median time of the rounds with a concurrent download, over that of the first round, which has none.
    pub concurrent_download_slowdown: Option<f64>,
}

impl Summary {
    /// `reports` is not empty. A round with a problem ends the benchmark, and is reported instead of the median.
    pub fn new(reports: &[RoundReport], is_download_concurrent: bool) -> Self {
        let (first, last) = (&reports[0], &reports[reports.len() - 1]);
        let has_baseline = is_download_concurrent && reports.len() > 1;
        let mut timed: Vec<_> = reports[usize::from(has_baseline)..].iter().collect();
        timed.sort_by(|left, right| left.get_total_seconds().total_cmp(&right.get_total_seconds()));
        let mut median = if last.problems.is_empty() { timed[timed.len() / 2] } else { last }.clone();
        reports.iter().for_each(|report| median.usage.raise_peaks(&report.usage));
        Self {
            round_count: reports.len(),
            worst_round_seconds: timed.iter().map(|report| report.round_seconds).fold(0.0, f64::max),
            worst_period_seconds: timed[timed.len() - 1].period.map(|period| period.period_seconds),
            worst_lower_bound_ratio: timed.iter().filter_map(|report| report.lower_bound_ratio).reduce(f64::max),
            concurrent_download_slowdown: has_baseline.then(|| median.round_seconds / first.round_seconds),
            median,
        }
    }

    pub fn format_text(&self) -> String {
        let mut text = self.median.format_text();
        if self.round_count > 1 {
            let worst_seconds = self.worst_period_seconds.unwrap_or(self.worst_round_seconds);
            text += &format!("\nMedian of {} rounds; the worst took {worst_seconds:.3} s.", self.round_count);
        }
        if let Some(slowdown) = self.concurrent_download_slowdown {
            text += &format!("\nThe concurrent download made the round {slowdown:.2}x as long.");
        }
        text
    }
}

fn format_bound(bound_seconds: Option<f64>, ratio: Option<f64>) -> String {
    let text = bound_seconds.zip(ratio).map(|(bound, ratio)| format!(", {ratio:.2}x the lower bound of {bound:.3} s"));
    text.unwrap_or_default()
}

impl RoundReport {
    fn get_total_seconds(&self) -> f64 {
        self.period.map_or(self.round_seconds, |period| period.period_seconds)
    }

    pub fn format_headline(&self) -> String {
        let (prefix, bound) = match self.period {
            Some(period) => {
                ("a period of ", format_bound(period.period_lower_bound_seconds, period.period_lower_bound_ratio))
            }
            None => ("", format_bound(self.lower_bound_seconds, self.lower_bound_ratio)),
        };
        format!(
            "Round {} committed {} of {} updates of {} in {prefix}{:.3} s{bound}",
            self.round,
            self.accepted_count,
            self.site_count,
            format_size(self.update_bytes),
            self.get_total_seconds(),
        )
    }

    fn format_text(&self) -> String {
        let usage = &self.usage;
        let format_sent = |ratio| {
            format!(
                "{} ({} on the wire), {ratio:.3} per accepted byte",
                format_size(self.sent_bytes),
                format_size(self.sent_wire_bytes)
            )
        };
        let cpu = usage.aggregator_cpu_seconds.zip(self.accepted_bytes_per_cpu_second);
        let memory = usage.aggregator_peak_memory_bytes.zip(usage.aggregator_memory_limit_bytes);
        let coordinator = usage.coordinator_cpu_seconds.zip(usage.coordinator_peak_memory_bytes);
        let production_seconds = self.period.and_then(|period| period.production_period_seconds);
        let cache_bytes = self.download.as_ref().map(|download| download.download_cache_bytes);
        let rows = [
            ("period in production", production_seconds.map(Duration::from_secs_f64).map(format_duration)),
            ("throughput", Some(format_rate(self.accepted_bytes_per_second as u64))),
            ("sent", self.sent_bytes_per_accepted_byte.map(format_sent)),
            (
                "written to disk",
                self.written_bytes_per_accepted_byte.map(|ratio| format!("{ratio:.3} per accepted byte")),
            ),
            ("last byte to commit", Some(format!("{:.3} s", self.last_byte_to_commit_seconds))),
            ("killed", (!self.killed_nodes.is_empty()).then(|| self.killed_nodes.join(", "))),
            (
                "aggregator CPU",
                cpu.map(|(seconds, rate)| format!("{seconds:.2} s, {} per CPU-second", format_size(rate as u64))),
            ),
            ("site CPU", Some(format!("{:.2} s", self.site_cpu_seconds))),
            (
                "aggregator peak memory",
                memory.map(|(peak, limit)| format!("{} of {}", format_size(peak), format_size(limit))),
            ),
            ("cgroup peak memory", usage.aggregator_cgroup_peak_bytes.map(format_size)),
            (
                "busiest coordinator",
                coordinator.zip(usage.coordinator_log_bytes).map(|((seconds, peak), log_bytes)| {
                    format!("{seconds:.2} s CPU, {} peak memory, {} log", format_size(peak), format_size(log_bytes))
                }),
            ),
            (
                "download",
                self.download.as_ref().map(|download| {
                    let bound =
                        format_bound(download.download_lower_bound_seconds, download.download_lower_bound_ratio);
                    format!(
                        "{} ({} on the wire) in {:.3} s{bound}",
                        format_size(download.download_bytes),
                        format_size(download.download_wire_bytes),
                        download.download_seconds
                    )
                }),
            ),
            ("from caches", cache_bytes.filter(|byte_count| *byte_count > 0).map(format_size)),
            ("preparation, untimed", Some(format!("{:.3} s", self.preparation_seconds))),
            (
                "verified",
                Some(match self.verified {
                    Some(true) => "yes, bit-identical to the sequential reference".to_owned(),
                    Some(false) => "NO".to_owned(),
                    None => "by share 0".to_owned(),
                }),
            ),
        ];
        let lines = rows.into_iter().filter_map(|(label, value)| Some(format!("\n  {label:23} {}", value?)));
        self.format_headline() + &lines.collect::<String>()
    }
}
