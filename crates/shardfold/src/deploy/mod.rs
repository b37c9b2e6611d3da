//! The commands that create clusters and manage their nodes and sites.

use clap::Subcommand;
use shardfold_core::error::Result;

use crate::context::Context;

#[derive(Subcommand)]
pub enum DeployCommand {}

pub async fn run_deploy_command(command: DeployCommand, _context: &Context) -> Result<()> {
    match command {}
}
