//! `shardfold local start` and `shardfold local stop`.

use std::path::PathBuf;

use clap::{Args, Subcommand};
use serde_json::json;
use shardfold_core::error::Result;

use super::{LocalCluster, LocalClusterOptions};
use crate::Context;
use crate::deploy::build_argument_error;
use crate::deploy::options::{ModelOptions, describe_copied_tensors};

#[derive(Subcommand)]
pub enum LocalCommand {
    /// Create a cluster in DIR, or start its nodes that are not running; returns when they are ready
    Start(Box<StartArguments>),
    /// Stop every node of the cluster in DIR and keep its data
    Stop {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
    },
}

#[derive(Args)]
pub struct StartArguments {
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Start only this node of an existing cluster, such as aggregator-0
    #[arg(long, value_name = "NAME", conflicts_with = "like")]
    node: Option<String>,
    #[command(flatten)]
    model: ModelOptions,
    #[command(flatten)]
    options: LocalClusterOptions,
}

pub async fn run_local_command(command: LocalCommand, context: &Context) -> Result<()> {
    match command {
        LocalCommand::Start(arguments) => start_cluster(*arguments, context).await,
        LocalCommand::Stop { directory } => {
            let stopped = LocalCluster::open(&directory)?.stop()?;
            context.output.print_result(&json!({"stopped": stopped}), format!("Stopped {} nodes.", stopped.len()));
            Ok(())
        }
    }
}

async fn start_cluster(arguments: StartArguments, context: &Context) -> Result<()> {
    let StartArguments { directory, node, model, options } = arguments;
    let (cluster, (copied_tensors, copied_text)) = match &model.like {
        Some(model_path) => {
            let layout = shardfold_client::read_model(model_path, &model.copy_globs, model.rank_count)?;
            let copied = describe_copied_tensors(&layout);
            (LocalCluster::create(&directory, &options, layout, &model.sites.unwrap_or_default())?, copied)
        }
        None => (LocalCluster::open(&directory)?, Default::default()),
    };
    if model.like.is_none() && options != LocalClusterOptions::default() {
        return Err(build_argument_error(format!(
            "these options apply only when a cluster is created; edit {}/nodes/NAME/config.toml instead",
            directory.display()
        )));
    }
    let outcome = cluster.start(node.as_deref()).await?;

    let profile_path = cluster.get_operator_profile_path();
    let monitor_address = outcome.leader.as_ref().map(|leader| cluster.get_monitor_address(leader)).transpose()?;
    let status_page = monitor_address.flatten().map(|address| format!("http://{address}/"));
    let mut text =
        format!("Started {} nodes.\nOperator profile: {}", outcome.started_nodes.len(), profile_path.display());
    if let Some(status_page) = &status_page {
        text += &format!("\nStatus page: {status_page}");
    }
    let result = json!({
        "started": outcome.started_nodes,
        "leader": outcome.leader,
        "operator_profile": profile_path.to_string_lossy(),
        "status_page": status_page,
        "copied_tensors": copied_tensors,
    });
    context.output.print_result(&result, text + &copied_text);
    Ok(())
}
