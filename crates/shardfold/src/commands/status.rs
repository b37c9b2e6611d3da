//! `status`.

use shardfold_config::format_size;
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::protocol::view::{ClusterStatus, NodeStatus};

use super::round_text::{format_schedule, format_stragglers};
use super::settings::format_settings;
use crate::context::Context;
use crate::output::{CommandResult, format_table, format_variant, sanitize_text};

/// Without a leader, shows what one coordinator knows and fails with `Unavailable`.
pub async fn show_status(context: &Context) -> CommandResult {
    let status = context.create_client()?.get_status().await?;
    let error = status.leader.is_none().then(|| Error::new(ErrorCode::Unavailable, "the cluster has no leader"));
    context.output.finish_command(&status, format_status(&status), error)
}

fn format_status(status: &ClusterStatus) -> String {
    let health = if status.healthy { "healthy" } else { "degraded" };
    let mut lines = vec![format!("Cluster: {health}, leader {}", status.leader.as_deref().unwrap_or("none"))];
    if let Some(settings) = &status.settings {
        lines.extend([format_settings(settings), format_schedule(status.schedule.as_ref())]);
    }
    lines.extend(status.latest_committed_round.map(|round| format!("Latest committed round: {round}")));
    if let Some(live) = &status.live_round {
        lines.push(format!(
            "Live round: {}, {}, {:.0}% folded, {} offered, {} accepted, {} refused",
            live.summary.round,
            format_variant(&live.summary.state),
            live.done_fraction * 100.0,
            live.summary.offered_count,
            live.summary.accepted_count,
            live.summary.refused_count,
        ));
        lines.extend(format_stragglers(&live.stragglers));
    }
    if status.under_replicated_slice_count > 0 {
        lines.push(format!("Slices with fewer than two copies: {}", status.under_replicated_slice_count));
    }
    lines.extend(status.warnings.iter().map(|warning| format!("Warning: {}", sanitize_text(warning))));
    let headers = ["NODE", "STATE", "ADDRESS", "SLICES", "INGRESS", "MEMORY", "DISK AVAILABLE"];
    lines.extend([String::new(), format_table(headers, status.nodes.iter().map(format_node))]);
    lines.join("\n")
}

fn format_node(node: &NodeStatus) -> [String; 7] {
    let [slices, ingress, memory, disk] = node.resources.as_ref().map_or_else(Default::default, |resources| {
        [
            node.slice_count.to_string(),
            format!("{}/s", format_size(resources.ingress_rate as u64)),
            format!("{} of {}", format_size(resources.memory_bytes), format_size(resources.memory_limit_bytes)),
            format_size(resources.disk_available_bytes),
        ]
    });
    [node.name.clone(), format_variant(&node.state), node.public_address.clone(), slices, ingress, memory, disk]
}
