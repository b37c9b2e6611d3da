//! The Ansible inventory of a cluster, and the playbook that installs and upgrades its nodes.

use std::fs;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use serde_json::{Map, Value, json};
use shardfold_config::write_private_file;
use shardfold_core::error::Result;
use shardfold_core::settings::NodeRole;
use url::Host;

use super::directory::{ClusterDirectory, NodePlan, create_private_directory};
use super::inventory::{Inventory, parse_address};
use super::{build_argument_error, build_file_error};

const DIRECTORY_NAME: &str = "ansible";
const INVENTORY_FILE_NAME: &str = "inventory.json";
const PLAYBOOK_FILE_NAME: &str = "rollout.yml";
/// Exists until the playbook or `node add` has seen a leader. No node can have been removed before that.
const MARKER_FILE_NAME: &str = "never-started";
const PLAYBOOK_FILES: [(&str, &str); 5] = [
    ("find-members.yml", include_str!("find-members.yml")),
    ("read-status.yml", include_str!("read-status.yml")),
    (PLAYBOOK_FILE_NAME, include_str!("rollout.yml")),
    ("restart-group.yml", include_str!("restart-group.yml")),
    ("wait-until-healthy.yml", include_str!("wait-until-healthy.yml")),
];

pub struct AnsibleDirectory(PathBuf);

impl AnsibleDirectory {
    pub fn new(cluster_directory: &ClusterDirectory) -> Self {
        Self(cluster_directory.path.join(DIRECTORY_NAME))
    }

    /// Replaces the inventory and the playbook. Other files, such as `group_vars/`, stay.
    pub fn write_files(&self, inventory: &Inventory) -> Result<()> {
        create_private_directory(&self.0)?;
        let text = format!("{:#}\n", build_inventory(inventory)?);
        let mut files = PLAYBOOK_FILES.into_iter().chain([(INVENTORY_FILE_NAME, text.as_str())]);
        files.try_for_each(|(name, text)| write_private_file(&self.0.join(name), text.as_bytes()))
    }

    pub fn mark_never_started(&self) -> Result<()> {
        write_private_file(&self.0.join(MARKER_FILE_NAME), b"")
    }

    pub fn mark_started(&self) -> Result<()> {
        let path = self.0.join(MARKER_FILE_NAME);
        match fs::remove_file(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(build_file_error("remove", &path)(error)),
            _ => Ok(()),
        }
    }

    pub fn format_command(&self) -> String {
        let [inventory, playbook] = [INVENTORY_FILE_NAME, PLAYBOOK_FILE_NAME].map(|name| self.0.join(name));
        format!("ansible-playbook --inventory {} {}", inventory.display(), playbook.display())
    }
}

/// Each node is a host of Ansible, also if it shares a machine.
fn build_inventory(Inventory { service, plans }: &Inventory) -> Result<Value> {
    // Ansible would evaluate a template in the name of a failure domain, so the restart groups are numbers.
    // Each coordinator has its own, and the aggregators of one domain share a later one.
    let find_restart_group = |index: usize| {
        let spec = &plans[index].spec;
        let is_same_domain = |other: &NodePlan| {
            other.spec.role == NodeRole::Aggregator && other.spec.failure_domain == spec.failure_domain
        };
        plans.iter().position(is_same_domain).filter(|_| spec.role == NodeRole::Aggregator).unwrap_or(index)
    };
    let mut hosts = Map::new();
    for (index, plan) in plans.iter().enumerate() {
        let host = match parse_address(&plan.spec.private_address, 0).map_err(build_argument_error)?.0 {
            Host::Ipv6(address) => address.to_string(),
            host => host.to_string(),
        };
        let variables = json!({
            "ansible_host": host,
            "shardfold_restart_group": find_restart_group(index),
            "shardfold_health_url": plan.monitor_listen.map(build_health_url),
        });
        hosts.insert(plan.spec.name.clone(), variables);
    }
    let variables = json!({
        "shardfold_installed_binary": service.binary,
        "shardfold_directory": service.directory,
        "shardfold_user": service.user,
    });
    Ok(json!({"shardfold_nodes": {"hosts": hosts, "vars": variables}}))
}

/// Returns the URL at which the node's own machine reaches its health check.
fn build_health_url(mut address: SocketAddr) -> String {
    if address.ip().is_unspecified() {
        address.set_ip(if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    format!("http://{address}/healthz")
}
