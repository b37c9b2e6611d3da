//! The commands that create clusters and manage their nodes and sites.

mod directory;
mod local;
mod options;

use std::fmt::Display;
use std::path::Path;

use clap::Subcommand;
use shardfold_core::error::{Error, ErrorCode, Result};

pub use self::local::{LocalCluster, LocalClusterOptions, StartOutcome};
pub use self::options::{AggregatorOptions, ClusterOptions};
use crate::context::Context;

#[derive(Subcommand)]
pub enum DeployCommand {
    /// Run a cluster of processes on this machine
    #[command(subcommand)]
    Local(local::command::LocalCommand),
}

pub async fn run_deploy_command(command: DeployCommand, context: &Context) -> Result<()> {
    match command {
        DeployCommand::Local(command) => local::command::run_local_command(command, context).await,
    }
}

fn build_argument_error(message: impl Into<String>) -> Error {
    Error::new(ErrorCode::InvalidArgument, message)
}

/// Returns a function for `map_err` that names the failed `action` and its `path`.
fn build_file_error<E: Display>(action: &str, path: &Path) -> impl FnOnce(E) -> Error {
    move |cause| shardfold_config::build_file_error(action, path, cause)
}
