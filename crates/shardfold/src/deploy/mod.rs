//! The commands that create clusters and manage their nodes and sites.

mod ansible;
mod ca;
pub mod cache;
mod directory;
mod doctor;
mod enroll;
mod gateway;
mod identity_file;
mod init;
mod inventory;
mod issued;
mod local;
mod node;
mod operator;
pub mod options;
mod path_rates;
mod renew;
mod site;
mod site_table;
mod systemd;
mod token;

use std::fmt::Display;
use std::path::Path;

use clap::Subcommand;
use shardfold_core::error::{Error, ErrorCode};

pub use self::directory::load_authority;
pub use self::local::{LocalCluster, LocalClusterOptions, StartOutcome};
pub use self::options::{AggregatorOptions, ClusterOptions};
use crate::context::Context;
use crate::output::CommandResult;

#[derive(Subcommand)]
pub enum DeployCommand {
    /// Run a cluster of processes on this machine
    #[command(subcommand)]
    Local(local::command::LocalCommand),
    /// Write the files of a cluster on separate machines
    Init(Box<init::InitArguments>),
    /// Add, drain, remove and list nodes (operator)
    #[command(subcommand)]
    Node(node::NodeCommand),
    /// Add, invite, limit, revoke and list sites (operator)
    #[command(subcommand)]
    Site(site::SiteCommand),
    /// Add, revoke and list operators (operator)
    #[command(subcommand)]
    Operator(operator::OperatorCommand),
    /// Rotate the certificate authority (operator)
    #[command(subcommand)]
    Ca(ca::CaCommand),
    /// Let sites reach all nodes at one host name and port (operator)
    #[command(subcommand)]
    Gateway(gateway::GatewayCommand),
    /// Let HTTP caches serve the downloads
    #[command(subcommand)]
    Cache(cache::CacheCommand),
    /// Join a cluster with an invitation token, and write the site's profile
    Enroll(enroll::EnrollArguments),
    /// Replace the key and certificate of a profile or a node
    Renew(renew::RenewArguments),
    /// Check the certificate and the connection to every node
    Doctor(identity_file::IdentityFileArguments),
}

pub async fn run_deploy_command(command: DeployCommand, context: &Context) -> CommandResult {
    let result = match command {
        DeployCommand::Local(command) => local::command::run_local_command(command, context).await,
        DeployCommand::Init(arguments) => init::run_init(*arguments, context),
        DeployCommand::Node(command) => node::run_node_command(command, context).await,
        DeployCommand::Site(command) => site::run_site_command(command, context).await,
        DeployCommand::Operator(command) => operator::run_operator_command(command, context).await,
        DeployCommand::Ca(command) => ca::run_ca_command(command, context).await,
        DeployCommand::Gateway(command) => gateway::run_gateway_command(command, context).await,
        DeployCommand::Cache(command) => cache::run_cache_command(command, context).await,
        DeployCommand::Enroll(arguments) => enroll::run_enroll(arguments, context).await,
        DeployCommand::Renew(arguments) => renew::run_renew(arguments, context).await,
        DeployCommand::Doctor(arguments) => return doctor::run_doctor(arguments, context).await,
    };
    Ok(result?)
}

pub(crate) fn build_argument_error(message: impl Into<String>) -> Error {
    Error::new(ErrorCode::InvalidArgument, message)
}

/// Returns a function for `map_err` that names the failed `action` and its `path`.
fn build_file_error<E: Display>(action: &str, path: &Path) -> impl FnOnce(E) -> Error {
    move |cause| shardfold_config::build_file_error(action, path, cause)
}

fn refuse_existing_output(path: &Path) -> Result<(), Error> {
    match path.exists() {
        true => Err(build_argument_error(format!("{} already exists; move it or pass --output", path.display()))),
        false => Ok(()),
    }
}
