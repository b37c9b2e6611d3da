//! Samples of the links, the cores, the disks and the aggregators' waits during a measured round.

use std::time::{Duration, Instant};

use serde::Serialize;
use serde_json::json;
use shardfold_client::Client;
use shardfold_core::error::Result;
use shardfold_core::ids::RoundId;
use shardfold_core::protocol::report::TimeBreakdown;

use super::pool::WorkerPool;
use super::usage::Counters;
use crate::output::Output;

const HEADER: &str = "seconds egress ingress  wire resent written aggregator_cpu site_cpu accepted \
                      network resend site credit disk idle\n";

/// Totals since the round's opening.
#[derive(Clone, Default, Serialize)]
struct Sample {
    seconds: f64,
    download_bytes: u64,
    sent_bytes: u64,
    sent_wire_bytes: u64,
    resent_bytes: u64,
    aggregator_written_bytes: u64,
    aggregator_cpu_seconds: f64,
    site_cpu_seconds: f64,
    accepted_count: usize,
    /// The sum over the aggregators that `round explain` lists.
    times: TimeBreakdown,
}

impl Sample {
    /// Returns the rates since `previous`, in GB/s, busy cores and fractions of the aggregators' time.
    fn format_rates(&self, previous: &Self) -> String {
        let compute_rate = |get_total: fn(&Self) -> f64| {
            (get_total(self) - get_total(previous)).max(0.0) / (self.seconds - previous.seconds)
        };
        let (times, previous_times) = (list_times(&self.times), list_times(&previous.times));
        let durations: [_; 6] = std::array::from_fn(|index| times[index].saturating_sub(previous_times[index]));
        let total_ms = durations.iter().sum::<u64>().max(1);
        let [network, resend, site, credit, disk, idle] = durations.map(|ms| ms as f64 / total_ms as f64);
        format!(
            "{:7.1} {:6.2} {:7.2} {:5.2} {:6.2} {:7.2} {:14.1} {:8.1} {:8} \
             {network:7.2} {resend:6.2} {site:4.2} {credit:6.2} {disk:4.2} {idle:4.2}",
            self.seconds,
            compute_rate(|sample| sample.download_bytes as f64 / 1e9),
            compute_rate(|sample| sample.sent_bytes as f64 / 1e9),
            compute_rate(|sample| sample.sent_wire_bytes as f64 / 1e9),
            compute_rate(|sample| sample.resent_bytes as f64 / 1e9),
            compute_rate(|sample| sample.aggregator_written_bytes as f64 / 1e9),
            compute_rate(|sample| sample.aggregator_cpu_seconds),
            compute_rate(|sample| sample.site_cpu_seconds),
            self.accepted_count,
        )
    }
}

fn list_times(times: &TimeBreakdown) -> [u64; 6] {
    [times.network_ms, times.resend_ms, times.site_ms, times.credit_ms, times.disk_ms, times.idle_ms]
}

pub struct Timeline<'a> {
    pub operator: &'a Client,
    pub pool: &'a WorkerPool,
    pub round: RoundId,
    pub opened_at: Instant,
    pub start_counters: &'a Counters,
    pub start_site_cpu_seconds: f64,
}

impl Timeline<'_> {
    /// Returns only with an error.
    pub async fn print_samples(&self, interval: Duration, output: Output) -> Result<()> {
        let (mut header, mut previous) = (HEADER, Sample::default());
        let mut counters = self.start_counters.clone();
        loop {
            tokio::time::sleep(interval).await;
            let sample = self.take_sample(&mut counters).await?;
            let mut event = json!(sample);
            event["event"] = json!("sample");
            output.print_event(&event, format!("{}{}", std::mem::take(&mut header), sample.format_rates(&previous)));
            previous = sample;
        }
    }

    async fn take_sample(&self, counters: &mut Counters) -> Result<Sample> {
        counters.update_counters(self.operator, None).await?;
        let usage = counters.compute_usage_since(self.start_counters);
        let measurements = self.operator.explain_round(self.round).await?.measurements;
        let [network_ms, resend_ms, site_ms, credit_ms, disk_ms, idle_ms] = std::array::from_fn(|index| {
            measurements.aggregators.iter().map(|(_, times)| list_times(times)[index]).sum()
        });
        let uploads = self.pool.get_upload_traffic().await?;
        Ok(Sample {
            accepted_count: self.operator.get_round(self.round).await?.accepted.len(),
            download_bytes: self.pool.get_download_bytes().await?,
            sent_bytes: uploads.payload_bytes,
            sent_wire_bytes: uploads.wire_bytes,
            resent_bytes: measurements.resent_bytes,
            aggregator_written_bytes: usage.aggregator_written_bytes.unwrap_or_default(),
            aggregator_cpu_seconds: usage.aggregator_cpu_seconds.unwrap_or_default(),
            site_cpu_seconds: self.pool.read_cpu_seconds() - self.start_site_cpu_seconds,
            times: TimeBreakdown { network_ms, resend_ms, site_ms, credit_ms, disk_ms, idle_ms },
            seconds: self.opened_at.elapsed().as_secs_f64(),
        })
    }
}
