//! The inventory file, which lists the machines of a cluster.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;

use serde::Deserialize;
use shardfold_config::{parse_toml, read_text};
use shardfold_core::error::Result;
use shardfold_core::failure_domain::check_domain_pair;
use shardfold_core::settings::{NodeRole, NodeSpec};
use url::Host;

use super::build_file_error;
use super::directory::NodePlan;
use super::options::AggregatorOptions;
use super::systemd::ServiceOptions;

const DEFAULT_COORDINATOR_PORT: u16 = 7400;
const DEFAULT_AGGREGATOR_PORT: u16 = 7401;
/// The default monitor port is this far above the listen port.
const MONITOR_PORT_OFFSET: u16 = 100;
const MAX_NAME_LENGTH: usize = 48;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InventoryFile {
    #[serde(default)]
    service: ServiceOptions,
    #[serde(default)]
    aggregator_defaults: Defaults,
    #[serde(default)]
    coordinator: Vec<NodeEntry>,
    #[serde(default)]
    aggregator: Vec<NodeEntry>,
}

/// Wraps the options only to refuse unknown keys, which a flattened type cannot do itself.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Defaults {
    #[serde(flatten)]
    resources: AggregatorOptions,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NodeEntry {
    name: String,
    address: String,
    public_address: Option<String>,
    failure_domain: Option<String>,
    listen: Option<SocketAddr>,
    monitor_listen: Option<SocketAddr>,
    #[serde(flatten)]
    resources: AggregatorOptions,
}

pub struct Inventory {
    pub service: ServiceOptions,
    pub plans: Vec<NodePlan>,
}

impl Inventory {
    /// An aggregator's own values override `flags`, which override the file's `aggregator_defaults`.
    pub fn load(path: &Path, flags: &AggregatorOptions) -> Result<Self> {
        let file: InventoryFile = parse_toml(path, &read_text(path)?)?;
        Self::build_inventory(file, flags).map_err(build_file_error("use", path))
    }

    fn build_inventory(file: InventoryFile, flags: &AggregatorOptions) -> std::result::Result<Self, String> {
        file.service.validate_values()?;
        let defaults = flags.merge_defaults(&file.aggregator_defaults.resources);
        let coordinators = file.coordinator.iter().map(|entry| (NodeRole::Coordinator, entry));
        let entries = coordinators.chain(file.aggregator.iter().map(|entry| (NodeRole::Aggregator, entry)));
        let (mut names, mut addresses, mut plans) = (HashSet::new(), HashSet::new(), Vec::new());
        for (role, entry) in entries {
            let plan = plan_node(role, entry, &defaults).map_err(|cause| format!("node {:?}: {cause}", entry.name))?;
            if !names.insert(entry.name.to_ascii_lowercase()) {
                return Err(format!("two nodes have the name {:?}", entry.name));
            }
            for (kind, address) in
                [("address", &plan.spec.private_address), ("public_address", &plan.spec.public_address)]
            {
                if !addresses.insert((kind, address.clone())) {
                    return Err(format!("two nodes have the {kind} {address}"));
                }
            }
            plans
                .iter()
                .try_for_each(|other: &NodePlan| check_domain_pair(&other.spec, &plan.spec))
                .map_err(|error| error.message)?;
            plans.push(plan);
        }
        Ok(Self { service: file.service, plans })
    }

    /// Describes the placements in which one failure domain takes the cluster down.
    pub fn list_warnings(&self) -> Vec<String> {
        let coordinators = self.plans.iter().filter(|plan| plan.spec.role == NodeRole::Coordinator);
        let domains: Vec<_> = coordinators.map(|plan| &plan.spec.failure_domain).collect();
        let is_critical =
            |domain: &&&String| 2 * domains.iter().filter(|other| other == domain).count() >= domains.len();
        let describe_domain = |domain| {
            format!("failure domain {domain:?} has at least half of the coordinators; its loss stops the cluster")
        };
        domains.iter().find(is_critical).map(describe_domain).into_iter().collect()
    }
}

fn has_name_characters(name: &str) -> bool {
    name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c))
}

fn plan_node(role: NodeRole, entry: &NodeEntry, defaults: &AggregatorOptions) -> std::result::Result<NodePlan, String> {
    let name = &entry.name;
    if name.len() > MAX_NAME_LENGTH || !has_name_characters(name) {
        return Err(format!(
            "a name has 1 to {MAX_NAME_LENGTH} ASCII letters, digits, '.', '_' or '-', and starts with a letter or digit"
        ));
    }
    let default_port = match role {
        NodeRole::Coordinator if entry.resources != AggregatorOptions::default() => {
            return Err("limits, spool_policy and thread_count apply only to aggregators".into());
        }
        NodeRole::Coordinator => DEFAULT_COORDINATOR_PORT,
        NodeRole::Aggregator => DEFAULT_AGGREGATOR_PORT,
    };
    if entry.failure_domain.as_ref().is_some_and(|domain| domain.trim().is_empty()) {
        return Err("failure_domain is empty".into());
    }
    let resources = entry.resources.merge_defaults(defaults);
    resources.validate_values().map_err(|error| error.message)?;
    let (host, port) = parse_address(&entry.address, default_port)?;
    let (public_host, public_port) = parse_address(entry.public_address.as_ref().unwrap_or(&entry.address), port)?;
    let has_ipv6_address = [&host, &public_host].iter().any(|host| matches!(host, Host::Ipv6(_)));
    let any_interface: IpAddr =
        if has_ipv6_address { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
    let listen = entry.listen.unwrap_or(SocketAddr::new(any_interface, port));
    let default_monitor = listen.port().checked_add(MONITOR_PORT_OFFSET).map(|port| (Ipv4Addr::LOCALHOST, port).into());
    Ok(NodePlan {
        spec: NodeSpec {
            name: name.clone(),
            role,
            private_address: format!("{host}:{port}"),
            public_address: format!("{public_host}:{public_port}"),
            failure_domain: entry.failure_domain.clone().unwrap_or_else(|| host.to_string()),
        },
        listen,
        monitor_listen: entry.monitor_listen.or(default_monitor),
        resources,
        core_share: None,
    })
}

/// Parses `host`, `host:port` or `[IPv6]:port`.
pub fn parse_address(address: &str, default_port: u16) -> std::result::Result<(Host, u16), String> {
    let (host, port) = match address.trim().rsplit_once(':') {
        Some((host, port)) if !port.ends_with(']') => (host, port.parse().ok().filter(|port| *port != 0)),
        _ => (address.trim(), Some(default_port)),
    };
    match (Host::parse(host), port) {
        (Ok(Host::Ipv4(Ipv4Addr::UNSPECIFIED) | Host::Ipv6(Ipv6Addr::UNSPECIFIED)), _) => {
            Err(format!("{address:?} cannot be dialed; it is valid only for listen"))
        }
        // A URL's host may be a number in another base, or have fewer than four parts.
        (Ok(Host::Ipv4(parsed)), _) if parsed.to_string() != host => {
            Err(format!("{address:?} is ambiguous; expected four decimal numbers without leading zeros"))
        }
        // Ansible evaluates templates in an address, and SSH takes a leading '-' for an option.
        (Ok(Host::Domain(name)), _) if !has_name_characters(&name) => Err(format!(
            "{address:?} is not an address; a host name has letters, digits, '.', '_' and '-', and starts with a letter or digit"
        )),
        (Ok(host), Some(port)) => Ok((host, port)),
        _ => Err(format!("{address:?} is not an address; expected HOST, HOST:PORT or [IPV6]:PORT")),
    }
}
