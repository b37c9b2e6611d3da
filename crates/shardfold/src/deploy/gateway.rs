//! `shardfold gateway`: one address for all nodes, through a TCP proxy that routes on the TLS server name.

use clap::{Subcommand, ValueEnum};
use serde_json::json;
use shardfold_client::Client;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::gateway::{build_label, build_routed_address};
use shardfold_core::protocol::access::AccessChange;
use shardfold_core::protocol::view::NodeState;
use shardfold_core::settings::NodeSpec;
use shardfold_transport::TlsContext;

use super::doctor::probe_addresses;
use super::inventory::parse_address;
use crate::Context;

const DEFAULT_PORT: u16 = 443;
/// nginx allocates about 0.9 kB for each in every worker when it starts.
const DEFAULT_WORKER_CONNECTION_COUNT: u32 = 65_000;
/// The descriptors of an nginx worker for its listeners, logs and channels to the other workers.
const RESERVED_DESCRIPTOR_COUNT: u32 = 1024;

#[derive(Clone, Copy, ValueEnum)]
pub enum GatewayProgram {
    Haproxy,
    Nginx,
}

#[derive(Subcommand)]
pub enum GatewayCommand {
    /// Print the gateway's whole configuration file for the current nodes
    Config {
        program: GatewayProgram,
        /// Where the gateway listens
        #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:443")]
        listen: std::net::SocketAddr,
        /// The connections from sites that one nginx worker can hold; each takes two open files [default: 65000]
        #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=500_000))]
        connections_per_worker: Option<u32>,
    },
    /// Send sites and operators to the gateway, after checking that it reaches every running node
    Set {
        #[arg(value_name = "HOST[:PORT]", value_parser = parse_gateway_address)]
        address: String,
    },
    /// Send sites and operators to each node's own public address
    Clear,
}

fn parse_gateway_address(text: &str) -> std::result::Result<String, String> {
    parse_address(text, DEFAULT_PORT).map(|(host, port)| format!("{host}:{port}"))
}

pub async fn run_gateway_command(command: GatewayCommand, context: &Context) -> Result<()> {
    let client = context.create_client()?;
    // Only an operator may ask for this, and only an operator's directory has the private addresses.
    let states = client.list_nodes().await?;
    let (mut nodes, _) = client.get_directory().await?;
    let address = match command {
        GatewayCommand::Config { program, listen, connections_per_worker } => {
            let text = match (program, connections_per_worker) {
                (GatewayProgram::Haproxy, None) => format_haproxy_config(&nodes, listen),
                (GatewayProgram::Haproxy, Some(_)) => {
                    let message = "--connections-per-worker is for nginx; HAProxy follows its limit on open files";
                    return Err(Error::new(ErrorCode::InvalidArgument, message));
                }
                (GatewayProgram::Nginx, count) => {
                    format_nginx_config(&nodes, listen, count.unwrap_or(DEFAULT_WORKER_CONNECTION_COUNT))
                }
            };
            context.output.print_result(&json!({"configuration": text}), text.clone());
            return Ok(());
        }
        GatewayCommand::Set { address } => {
            nodes.retain(|node| states.iter().any(|other| other.name == node.name && other.state != NodeState::Down));
            check_routes(&client, &nodes, &address).await?;
            Some(address)
        }
        GatewayCommand::Clear => None,
    };
    client.change_access(AccessChange::SetGateway { address: address.clone() }).await?;
    let text = format!(
        "Sites and operators are now sent to {}. `shardfold renew` updates the coordinators in an existing profile.",
        address.as_deref().unwrap_or("each node's own address")
    );
    context.output.print_result(&json!({"gateway": address}), text);
    Ok(())
}

async fn check_routes(client: &Client, nodes: &[NodeSpec], gateway: &str) -> Result<()> {
    let targets = nodes.iter().map(|node| (build_routed_address(&node.name, gateway), Some(node))).collect();
    let probes = probe_addresses(&TlsContext::new(&client.get_credentials())?, targets).await;
    probes.into_iter().zip(nodes).find_map(|(probe, node)| Some((probe.error?, node))).map_or(
        Ok(()),
        |(cause, node)| {
            let message = format!(
                "{gateway} does not lead to {} ({cause}); install the output of `gateway config` first",
                node.name
            );
            Err(Error::new(ErrorCode::Unavailable, message))
        },
    )
}

fn format_routes(nodes: &[NodeSpec], format_route: impl Fn(&str, &str) -> String) -> String {
    nodes.iter().map(|node| format_route(&build_label(&node.name), &node.private_address)).collect()
}

/// The timeouts are long, because an upload connection is idle until its site's pass begins.
///
/// Without `maxconn`, HAProxy takes as many connections as its hard limit on open files allows. With splicing, it
/// would set a fifth of that limit aside for pipes, and 1,800 x 128 connections would not fit under systemd.
fn format_haproxy_config(nodes: &[NodeSpec], listen: std::net::SocketAddr) -> String {
    let backends = format_routes(nodes, |label, address| {
        format!("\nbackend shardfold-node-{label}\n    server node {address} init-addr libc,none\n")
    });
    format!(
        "global
    user haproxy
    group haproxy

defaults shardfold
    mode tcp
    option tcpka
    timeout connect 10s
    timeout client 30s
    timeout server 30s
    timeout client-fin 30s
    timeout server-fin 30s
    timeout tunnel 24h

frontend shardfold
    bind {listen}
    tcp-request inspect-delay 10s
    tcp-request content accept if {{ req.ssl_hello_type 1 }}
    use_backend shardfold-node-%[req.ssl_sni,lower,field(1,.)]
{backends}"
    )
}

/// systemd starts nginx with a soft limit of 1,024 open files. `reuseport` spreads the connections over the workers.
fn format_nginx_config(nodes: &[NodeSpec], listen: std::net::SocketAddr, connections_per_worker: u32) -> String {
    let descriptor_count = 2 * connections_per_worker + RESERVED_DESCRIPTOR_COUNT;
    let upstreams =
        format_routes(nodes, |label, address| format!("    upstream shardfold-node-{label} {{ server {address}; }}\n"));
    format!(
        "include /etc/nginx/modules-enabled/*.conf;
include /usr/share/nginx/modules/*.conf;
worker_processes auto;
worker_rlimit_nofile {descriptor_count};

events {{
    worker_connections {descriptor_count};
}}

stream {{
{upstreams}
    map $ssl_preread_server_name $shardfold_label {{
        ~^([a-z0-9-]+)[.] $1;
    }}
    server {{
        listen {listen} reuseport so_keepalive=on backlog=16384;
        ssl_preread on;
        proxy_pass shardfold-node-$shardfold_label;
        proxy_connect_timeout 10s;
        proxy_timeout 24h;
        proxy_socket_keepalive on;
    }}
}}
"
    )
}
