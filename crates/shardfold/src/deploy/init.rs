//! `shardfold init`: the files of a cluster on separate machines.

use std::path::PathBuf;

use clap::Args;
use serde_json::json;
use shardfold_core::error::Result;

use super::ansible::AnsibleDirectory;
use super::build_argument_error;
use super::directory::{ClusterDirectory, plan_genesis};
use super::inventory::Inventory;
use super::options::{AggregatorOptions, ClusterOptions, ModelOptions, describe_copied_tensors};
use crate::Context;
use crate::output::{format_table, format_variant};

#[derive(Args)]
#[command(mut_arg("like", |argument| argument.required(true)))]
pub struct InitArguments {
    /// Receives the CA, the operator's profile, an Ansible playbook and one directory for each node
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The TOML file that lists the coordinators and aggregators
    #[arg(long, value_name = "FILE")]
    inventory: PathBuf,
    #[command(flatten)]
    model: ModelOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    aggregator: AggregatorOptions,
}

pub fn run_init(arguments: InitArguments, context: &Context) -> Result<()> {
    let inventory = Inventory::load(&arguments.inventory, &arguments.aggregator)?;
    let model_path = arguments.model.like.ok_or_else(|| build_argument_error("--like MODEL is required"))?;
    let layout = shardfold_client::read_model(&model_path, &arguments.model.copy_globs, arguments.model.rank_count)?;
    let (copied_tensors, copied_text) = describe_copied_tensors(&layout);
    let genesis =
        plan_genesis(&arguments.cluster, layout, &arguments.model.sites.unwrap_or_default(), &inventory.plans)?;
    let directory = ClusterDirectory::new(&arguments.directory)?;
    let ansible_directory = AnsibleDirectory::new(&directory);
    directory.write_cluster(&genesis, &inventory.plans, || {
        inventory.plans.iter().try_for_each(|plan| inventory.service.write_unit(&directory, plan))?;
        ansible_directory.write_files(&inventory)?;
        ansible_directory.mark_never_started()
    })?;

    let rows = genesis.nodes.iter().cloned().map(|node| {
        [node.name, format_variant(&node.role), node.private_address, node.public_address, node.failure_domain]
    });
    let warnings = inventory.list_warnings();
    let profile_path = directory.get_operator_profile_path();
    let text = format!(
        "{}\n\nInstall the nodes with: {}\nOr copy {} to {}/NAME on each machine, and enable the unit in it.\nOperator profile: {}{copied_text}{}",
        format_table(["NODE", "ROLE", "ADDRESS", "PUBLIC ADDRESS", "FAILURE DOMAIN"], rows),
        ansible_directory.format_command(),
        directory.get_node_path("NAME").display(),
        inventory.service.directory,
        profile_path.display(),
        warnings.iter().map(|warning| format!("\nwarning: {warning}")).collect::<String>(),
    );
    let result = json!({
        "nodes": genesis.nodes,
        "operator_profile": profile_path.to_string_lossy(),
        "copied_tensors": copied_tensors,
        "warnings": warnings,
    });
    context.output.print_result(&result, text);
    Ok(())
}
