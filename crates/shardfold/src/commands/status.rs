//! `status`.

use std::time::Duration;

use clap::{Args, ValueEnum};
use shardfold_client::Client;
use shardfold_config::parse_duration;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::protocol::view::ClusterStatus;
use tokio::time::{Instant, sleep};

use super::node_text::format_nodes;
use super::round_text::{format_schedule, format_stragglers};
use super::settings::format_settings;
use crate::context::Context;
use crate::output::{CommandResult, format_variant, sanitize_text};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, ValueEnum)]
enum Condition {
    Healthy,
}

#[derive(Args)]
pub struct StatusArguments {
    /// Return once the cluster is in this state, or exit with code 5 at the timeout
    #[arg(long, value_name = "STATE")]
    wait: Option<Condition>,
    /// The longest wait
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_duration, requires = "wait")]
    timeout: Duration,
    /// List every aggregator of a large cluster, instead of a summary and the exceptions
    #[arg(long)]
    all_nodes: bool,
}

/// Without a leader, shows what one coordinator knows and fails with `Unavailable`.
pub async fn show_status(arguments: StatusArguments, context: &Context) -> CommandResult {
    let client = context.create_client()?;
    let status = match arguments.wait {
        Some(Condition::Healthy) => wait_until_healthy(&client, arguments.timeout).await?,
        None => client.get_status().await?,
    };
    if status.healthy {
        // The cluster can warn only of certificates that it knows.
        let _ = client.with_timeout(Duration::ZERO).report_certificate().await;
    }
    let message = if status.leader.is_none() {
        Some("the cluster has no leader".to_owned())
    } else {
        let (health, timeout) = (format_variant(&status.health), humantime::format_duration(arguments.timeout));
        (arguments.wait.is_some() && !status.healthy)
            .then(|| format!("the health is {health} after --timeout {timeout}"))
    };
    let error = message.map(|message| Error::new(ErrorCode::Unavailable, message));
    context.output.finish_command(&status, format_status(&status, arguments.all_nodes), error)
}

/// Returns the first healthy status, or the outcome of the last attempt within `timeout`.
async fn wait_until_healthy(client: &Client, timeout: Duration) -> Result<ClusterStatus> {
    let started_at = Instant::now();
    loop {
        let remaining = timeout.saturating_sub(started_at.elapsed());
        let outcome = client.clone().with_timeout(remaining).get_status().await;
        let is_final = outcome.as_ref().map_or_else(|error| !error.code.is_retryable(), |status| status.healthy);
        if is_final || started_at.elapsed() >= timeout {
            return outcome;
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn format_status(status: &ClusterStatus, lists_all_nodes: bool) -> String {
    let health = format_variant(&status.health);
    let mut lines = vec![format!("Cluster: {health}, leader {}", status.leader.as_deref().unwrap_or("none"))];
    if let Some(settings) = &status.settings {
        lines.extend([format_settings(settings), format_schedule(status.schedule.as_ref())]);
    }
    lines.extend(status.latest_committed_round.map(|round| format!("Latest committed round: {round}")));
    lines.extend(status.tolerated_failure_count.map(|count| format!("Lost disks that it survives: {count}")));
    for archive in &status.archives {
        let progress = archive.next_round.map_or("up to date".into(), |round| {
            format!("lacks round {round}, which committed {} ago", crate::output::format_millis(archive.lag_ms))
        });
        lines.push(format!("Archive: {}, {progress}", sanitize_text(&archive.destination.to_string())));
    }
    if let Some(live) = &status.live_round {
        lines.push(format!(
            "Live round: {}, {}, {}, {} offered, {} accepted, {} refused",
            live.summary.round,
            format_variant(&live.summary.state),
            live.done_fraction
                .map_or("progress unknown".into(), |fraction| format!("{}% folded", (fraction * 100.0).floor())),
            live.summary.offered_count,
            live.summary.accepted_count,
            live.summary.refused_count,
        ));
        lines.extend(live.findings.iter().map(|finding| format!("- {}", sanitize_text(finding))));
        if !live.refold_causes.is_empty() {
            lines.push(format!("- Some folding is repeated: {}.", live.refold_causes.join("; ")));
        }
        lines.extend(format_stragglers(&live.stragglers));
    }
    if status.under_replicated_slice_count != Some(0) {
        let count = status.under_replicated_slice_count.map_or("unknown".into(), |count| count.to_string());
        lines.push(format!("Slices without copies in two failure domains: {count}"));
    }
    if let Some(count @ 1..) = status.missing_third_copy_round_count {
        lines.push(format!("Rounds without a third copy: {count}"));
    }
    lines.extend(status.rounds_until_disk_full.map(|count| format!("Rounds until the disks are full: {count}")));
    lines.extend(status.warnings.iter().map(|warning| format!("Warning: {}", sanitize_text(warning))));
    lines.extend([String::new(), format_nodes(&status.nodes, lists_all_nodes)]);
    lines.join("\n")
}
