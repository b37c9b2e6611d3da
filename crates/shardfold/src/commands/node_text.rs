//! The nodes in the text of `status`.

use shardfold_config::format_size;
use shardfold_core::protocol::view::{NodeState, NodeStatus};
use shardfold_core::settings::NodeRole;

use crate::output::{format_table, format_variant};

/// More aggregators than this are summarized.
const MAX_LISTED_AGGREGATOR_COUNT: usize = 16;

pub fn format_nodes(nodes: &[NodeStatus], lists_all: bool) -> String {
    let format_rows = |nodes: Vec<&NodeStatus>| {
        let headers = ["NODE", "STATE", "VERSION", "ADDRESS", "SLICES", "INGRESS", "MEMORY", "DISK AVAILABLE"];
        format_table(headers, nodes.into_iter().map(format_node))
    };
    let aggregators: Vec<_> = nodes.iter().filter(|node| node.role == NodeRole::Aggregator).collect();
    if lists_all || aggregators.len() <= MAX_LISTED_AGGREGATOR_COUNT {
        return format_rows(nodes.iter().collect());
    }
    let count_version =
        |version: &&String| aggregators.iter().filter(|node| node.version.as_ref() == Some(version)).count();
    let usual_version = aggregators.iter().filter_map(|node| node.version.as_ref()).max_by_key(count_version);
    let (summarized, listed): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| {
        node.role == NodeRole::Aggregator && node.state == NodeState::Up && node.version.as_ref() == usual_version
    });
    [format_rows(listed)].into_iter().chain(summarize_aggregators(&summarized)).collect::<Vec<_>>().join("\n\n")
}

/// Describes aggregators that are up and have one version.
fn summarize_aggregators(nodes: &[&NodeStatus]) -> Option<String> {
    let mut lines = vec![format!(
        "{} more aggregators are up with version {}, {} slices and an ingress of {}/s. --all-nodes lists them.",
        nodes.len(),
        nodes.first()?.version.as_deref().unwrap_or("unknown"),
        nodes.iter().map(|node| node.slice_count).sum::<u32>(),
        format_size(nodes.iter().map(|node| node.site_ingress_rate).sum::<f64>() as u64),
    )];
    let reports = nodes.iter().filter_map(|node| Some((&node.name, node.resources.as_ref()?)));
    lines.extend(reports.clone().max_by_key(|(_, resources)| resources.memory_bytes).map(|(name, resources)| {
        let [used, limit] = [resources.memory_bytes, resources.memory_limit_bytes].map(format_size);
        format!("Most memory: {name}, {used} of {limit}")
    }));
    lines.extend(
        reports.min_by_key(|(_, resources)| resources.disk_available_bytes).map(|(name, resources)| {
            format!("Least disk space: {name}, {}", format_size(resources.disk_available_bytes))
        }),
    );
    Some(lines.join("\n"))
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
