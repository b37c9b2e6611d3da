//! `status`.

use shardfold_config::format_size;
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::protocol::view::{ClusterStatus, NodeState, NodeStatus};
use shardfold_core::settings::NodeRole;

use super::round_text::{format_schedule, format_stragglers};
use super::settings::format_settings;
use crate::context::Context;
use crate::output::{CommandResult, format_table, format_variant, sanitize_text};

/// Without a leader, shows what one coordinator knows and fails with `Unavailable`.
pub async fn show_status(context: &Context) -> CommandResult {
    let client = context.create_client()?;
    let status = client.get_status().await?;
    if status.healthy {
        // The cluster can warn only of certificates that it knows.
        let _ = client.with_timeout(std::time::Duration::ZERO).report_certificate().await;
    }
    let error = status.leader.is_none().then(|| Error::new(ErrorCode::Unavailable, "the cluster has no leader"));
    context.output.finish_command(&status, format_status(&status), error)
}

fn format_status(status: &ClusterStatus) -> String {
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
    let headers = ["NODE", "STATE", "VERSION", "ADDRESS", "SLICES", "INGRESS", "MEMORY", "DISK AVAILABLE"];
    lines.extend([String::new(), format_table(headers, status.nodes.iter().map(format_node))]);
    lines.join("\n")
}

fn format_node(node: &NodeStatus) -> [String; 8] {
    let resources = node.resources.as_ref().filter(|_| node.state != NodeState::Down);
    let [ingress, memory, disk] = resources.map_or_else(Default::default, |resources| {
        [
            format!("{}/s", format_size(node.site_ingress_rate as u64)),
            format!("{} of {}", format_size(resources.memory_bytes), format_size(resources.memory_limit_bytes)),
            format_size(resources.disk_available_bytes),
        ]
    });
    let slices = if node.role == NodeRole::Aggregator { node.slice_count.to_string() } else { String::new() };
    [
        node.name.clone(),
        format_variant(&node.state),
        node.version.clone().unwrap_or_default(),
        node.public_address.clone(),
        slices,
        ingress,
        memory,
        disk,
    ]
}
