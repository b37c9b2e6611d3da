//! The systemd unit of one node.

use serde::Deserialize;
use shardfold_config::write_private_file;
use shardfold_core::error::Result;
use shardfold_core::settings::NodeRole;

use super::directory::{CONFIG_FILE_NAME, ClusterDirectory, NodePlan};
use crate::output::format_variant;

/// The `[service]` table of an inventory.
#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ServiceOptions {
    pub binary: String,
    /// Each machine keeps its node's directory in this one.
    pub directory: String,
    pub user: String,
}

impl Default for ServiceOptions {
    fn default() -> Self {
        Self {
            binary: "/usr/local/bin/shardfold".into(),
            directory: "/var/lib/shardfold".into(),
            user: "shardfold".into(),
        }
    }
}

impl ServiceOptions {
    /// Refuses the values that a unit file would split, expand or read as further settings.
    pub fn validate_values(&self) -> std::result::Result<(), String> {
        for (key, value) in [("binary", &self.binary), ("directory", &self.directory), ("user", &self.user)] {
            if value.is_empty() || !value.chars().all(|c| c.is_ascii_alphanumeric() || "/._-+".contains(c)) {
                return Err(format!("service.{key} {value:?} must consist of ASCII letters, digits and /._-+"));
            }
            if key != "user" && !value.starts_with('/') {
                return Err(format!("service.{key} {value:?} must be an absolute path"));
            }
        }
        Ok(())
    }

    /// Writes `shardfold-NAME.service` into the node's directory.
    pub fn write_unit(&self, cluster_directory: &ClusterDirectory, plan: &NodePlan) -> Result<()> {
        let Self { binary, directory, user } = self;
        let (name, role) = (&plan.spec.name, format_variant(&plan.spec.role));
        let node_directory = format!("{}/{name}", directory.trim_end_matches('/'));
        let memory_settings = match plan.spec.role {
            NodeRole::Aggregator => format!("MemoryMax={}\nMemorySwapMax=0\n", plan.resources.get_memory_limit()),
            NodeRole::Coordinator => String::new(),
        };
        let unit = format!(
            "[Unit]
Description=shardfold {role} {name}
Wants=network-online.target
After=network-online.target
RequiresMountsFor={node_directory}
StartLimitIntervalSec=0

[Service]
User={user}
ExecStart={binary} {role} --config {node_directory}/{CONFIG_FILE_NAME}
Restart=always
RestartSec=1
LimitNOFILE=1048576
{memory_settings}UMask=0077
NoNewPrivileges=yes
PrivateDevices=yes
ProtectSystem=strict
ReadWritePaths={node_directory}

[Install]
WantedBy=multi-user.target
"
        );
        let unit_path = cluster_directory.get_node_path(name).join(format!("shardfold-{name}.service"));
        write_private_file(&unit_path, unit.as_bytes())
    }
}
