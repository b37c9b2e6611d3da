//! `shardfold cache`: HTTP caches that serve the downloads.

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::{Args, Subcommand, ValueEnum};
use serde_json::json;
use shardfold_config::parse_size;
use shardfold_core::error::Result;
use shardfold_core::gateway::{build_label, split_address};
use shardfold_core::protocol::access::AccessChange;
use shardfold_core::settings::{NodeRole, NodeSpec};
use shardfold_transport::cache_client::parse_cache_url;

use super::{build_argument_error, build_file_error};
use crate::Context;

#[derive(Clone, Copy, ValueEnum)]
pub enum CacheProgram {
    Nginx,
}

#[derive(Args)]
pub struct CacheOptions {
    /// Where the cache listens
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:80")]
    pub listen: SocketAddr,
    /// An existing directory for the cached files
    #[arg(long, value_name = "PATH", default_value = "/var/cache/shardfold")]
    pub directory: PathBuf,
    /// The disk space to use; allow for two results
    #[arg(long, value_name = "SIZE", default_value = "300GB", value_parser = parse_size)]
    pub max_size: u64,
    /// Pull from this cache instead of the aggregators
    #[arg(long, value_name = "URL", value_parser = parse_cache_url)]
    pub parent: Option<String>,
}

#[derive(Subcommand)]
pub enum CacheCommand {
    /// Print a cache's configuration for the current aggregators
    Config {
        program: CacheProgram,
        #[command(flatten)]
        options: CacheOptions,
    },
    /// Offer a cache to all sites (operator)
    Add {
        #[arg(value_parser = parse_cache_url)]
        url: String,
    },
    /// Stop offering a cache (operator)
    Remove {
        #[arg(value_parser = parse_cache_url)]
        url: String,
    },
    /// List the offered caches (operator)
    List,
}

pub async fn run_cache_command(command: CacheCommand, context: &Context) -> Result<()> {
    let client = context.create_client()?;
    match command {
        CacheCommand::Config { program: CacheProgram::Nginx, options } => {
            let text = format_nginx_config(&client.get_directory().await?.0, &options)?;
            context.output.print_result(&json!({"configuration": text}), text.clone());
            return Ok(());
        }
        CacheCommand::Add { url } => client.change_access(AccessChange::AddCache { url }).await?,
        CacheCommand::Remove { url } => {
            if !client.get_access().await?.caches.contains(&url) {
                return Err(build_argument_error(format!("{url} is not in `cache list`")));
            }
            client.change_access(AccessChange::RemoveCache { url }).await?
        }
        CacheCommand::List => {}
    }
    let caches = client.get_access().await?.caches;
    let text = if caches.is_empty() { "No cache is listed.".into() } else { caches.join("\n") };
    context.output.print_result(&json!({"caches": caches}), text);
    Ok(())
}

/// Refuses the characters that nginx interprets inside quotes.
fn check_value<'a>(option: &str, value: &'a str) -> Result<&'a str> {
    match value.contains(|character: char| character.is_control() || "\"\\$".contains(character)) {
        true => Err(build_argument_error(format!("{option} {value:?} must not contain quotes, '\\' or '$'"))),
        false => Ok(value),
    }
}

/// Returns the `upstream` and the `location` block for an aggregator. A gateway routes only TLS, so it is bypassed.
fn format_origin(node: &NodeSpec) -> Result<(String, String)> {
    let addresses = [&node.public_address, &node.private_address];
    let address = addresses.into_iter().find(|address| split_address(address).0.is_none()).ok_or_else(|| {
        build_argument_error("the aggregators are behind a gateway; pass the URL of an operator's cache as --parent")
    })?;
    let label = build_label(&node.name);
    Ok((
        format!("    upstream node-{label} {{ server {address} max_fails=0; keepalive 8; keepalive_timeout 20s; }}\n"),
        format!("        location /{label}/ {{ proxy_pass http://node-{label}; }}\n"),
    ))
}

/// Returns a complete nginx.conf.
pub fn format_nginx_config(nodes: &[NodeSpec], options: &CacheOptions) -> Result<String> {
    let CacheOptions { listen, directory, max_size, parent } = options;
    let directory = std::path::absolute(directory).map_err(build_file_error("resolve", directory))?;
    let directory = check_value("--directory", &directory.to_string_lossy())?.to_owned();
    let (upstreams, locations): (String, String) = match parent {
        Some(url) => {
            (String::new(), format!("        location / {{ proxy_pass \"{}/\"; }}\n", check_value("--parent", url)?))
        }
        None => {
            nodes.iter().filter(|node| node.role == NodeRole::Aggregator).map(format_origin).collect::<Result<_>>()?
        }
    };
    let default_location = if parent.is_some() { "" } else { "        location / { return 404; }\n" };
    let temporary_paths = ["proxy", "client_body", "fastcgi", "scgi", "uwsgi"]
        .map(|module| format!("    {module}_temp_path \"{directory}/temporary\";\n"))
        .concat();
    Ok(format!(
        r#"worker_processes auto;
worker_rlimit_nofile 16384;
pid "{directory}/nginx.pid";
events {{ worker_connections 8192; }}
http {{
    access_log off;
    sendfile on;
    keepalive_requests 1000000;
{temporary_paths}    proxy_cache_path "{directory}/objects" levels=2 keys_zone=shardfold:64m max_size={max_size} inactive=1d use_temp_path=off;
{upstreams}    server {{
        listen {listen} backlog=16384 reuseport;
        proxy_cache shardfold;
        proxy_cache_key $uri;
        # One request fills an entry, and the others wait for it.
        proxy_cache_lock on;
        proxy_cache_lock_age 60s;
        proxy_cache_lock_timeout 60s;
        proxy_http_version 1.1;
        proxy_set_header Connection "";
        proxy_pass_request_headers off;
        proxy_ssl_server_name on;
        proxy_connect_timeout 5s;
        proxy_buffers 8 64k;
        location = /ping {{ expires 1m; return 200; }}
{locations}{default_location}    }}
}}
"#
    ))
}
