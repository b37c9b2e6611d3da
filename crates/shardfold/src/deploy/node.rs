//! `shardfold node`: adds, drains, removes and lists nodes.

use std::path::PathBuf;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Subcommand};
use serde_json::json;
use shardfold_client::Client;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::failure_domain::check_domain_pair;
use shardfold_core::gateway::split_address;
use shardfold_core::ids::NodeName;
use shardfold_core::protocol::view::{NodeState, NodeStatus};
use shardfold_core::settings::{NodeRole, NodeSpec};
use shardfold_pki::ca_chain::{CaChain, is_same_cluster};

use super::ansible::AnsibleDirectory;
use super::directory::{ClusterDirectory, NodePlan};
use super::inventory::Inventory;
use super::options::AggregatorOptions;
use super::{LocalCluster, build_argument_error};
use crate::Context;
use crate::output::{format_table, format_variant};

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Subcommand)]
pub enum NodeCommand {
    /// Add the inventory's new nodes, or add and start one node of a local cluster
    Add(Box<AddArguments>),
    /// Move an aggregator's slices and copies to the others
    Drain {
        name: NodeName,
        /// Return only when every sum has two copies elsewhere
        #[arg(long)]
        wait: bool,
    },
    /// Remove a node and revoke its certificate; its name cannot be used again
    Remove {
        name: NodeName,
        /// Remove it even if it has the last copy of a sum
        #[arg(long)]
        force: bool,
    },
    /// List the nodes
    List,
}

#[derive(Args)]
pub struct AddArguments {
    /// The directory that `init` or `local start` wrote
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The inventory with the new nodes, for a cluster from `init`
    #[arg(long, value_name = "FILE")]
    inventory: Option<PathBuf>,
    /// The role of the new node of a local cluster
    #[arg(long, default_value = "aggregator", conflicts_with = "inventory", value_parser = build_role_parser())]
    role: NodeRole,
    #[command(flatten)]
    aggregator: AggregatorOptions,
}

fn build_role_parser() -> impl TypedValueParser<Value = NodeRole> {
    PossibleValuesParser::new(["aggregator", "coordinator"]).try_map(|name| serde_json::from_value(name.into()))
}

pub async fn run_node_command(command: NodeCommand, context: &Context) -> Result<()> {
    match command {
        NodeCommand::Add(arguments) => return add_nodes(*arguments, context).await,
        NodeCommand::Drain { name, wait } => {
            let client = context.create_client()?;
            client.drain_node(name.clone()).await?;
            let mut state = fetch_node_state(&client, &name).await?;
            if wait && state != NodeState::Drained && client.get_record_gaps().await?.last_skipped_round.is_some() {
                let warning = "only a skipped aggregator becomes drained until those of `recover --skip-silent` are \
                               started or removed; `status` names them";
                context.output.print_event(&json!({"warning": warning}), format!("warning: {warning}"));
            }
            while wait && state != NodeState::Drained {
                tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
                state = fetch_node_state(&client, &name).await?;
            }
            let text = format!("{name} is {}.", format_variant(&state));
            context.output.print_result(&json!({"node": name, "state": state}), text);
        }
        NodeCommand::Remove { name, force } => {
            context.create_client()?.remove_node(name.clone(), force).await?;
            context.output.print_result(&json!({"node": name}), format!("Removed {name}. Its process can be stopped."));
        }
        NodeCommand::List => {
            let nodes = context.create_client()?.list_nodes().await?;
            let rows = nodes.iter().cloned().map(|node| {
                let (role, state) = (format_variant(&node.role), format_variant(&node.state));
                [node.name, role, state, node.public_address, node.failure_domain, node.slice_count.to_string()]
            });
            let table = format_table(["NODE", "ROLE", "STATE", "PUBLIC ADDRESS", "FAILURE DOMAIN", "SLICES"], rows);
            context.output.print_result(&json!({"nodes": nodes}), table);
        }
    }
    Ok(())
}

async fn fetch_node_state(client: &Client, name: &str) -> Result<NodeState> {
    let node = client.list_nodes().await?.into_iter().find(|node| node.name == name);
    node.map(|node| node.state)
        .ok_or_else(|| Error::new(ErrorCode::NotFound, format!("the cluster has no node {name}")))
}

async fn add_nodes(arguments: AddArguments, context: &Context) -> Result<()> {
    let directory = ClusterDirectory::new(&arguments.directory)?;
    let _lock = directory.lock_nodes().await?;
    let authority = directory.load_authority()?;
    // SHARDFOLD_PROFILE may name a site, or another cluster than DIR.
    let is_suitable = |client: &Client| {
        client.get_identity().is_operator()
            && is_same_cluster(&client.get_credentials().ca_certificate, authority.get_certificate_pem())
    };
    let client = match context.create_client().ok().filter(is_suitable) {
        Some(client) => client,
        None => context.load_client(&directory.get_operator_profile_path())?,
    };
    let (members, _) = client.get_directory().await?;
    // Unlike `get_access`, this is answered while no aggregator stores changes, as when all must be replaced.
    let trusted = client.report_certificate().await?;
    if CaChain::parse(authority.get_certificate_pem())?.count_cas() <= trusted.last_index {
        return Err(build_argument_error(format!(
            "the authority.toml in {} predates CA {}; replace it with the file that `ca rotate` wrote",
            directory.path.display(),
            trusted.last_index
        )));
    }
    if !client.is_authority_installed(&authority, &members).await? {
        return Err(build_argument_error(format!(
            "no running coordinator has the last CA of the authority.toml in {}; run `ca rotate` again if it failed, \
             or replace the file with the one that a later `ca rotate` wrote",
            directory.path.display()
        )));
    }
    // The files come second, so that a refused node leaves none.
    let add_node = async |plan: &NodePlan| {
        plan.resources.validate_values()?;
        // Adding a member again would end its drain.
        if members.iter().all(|member| member.name != plan.spec.name) {
            client.add_node(plan.spec.clone()).await?;
        }
        directory.write_node(&authority, trusted.first_index, plan, &client.get_directory().await?.0)
    };

    // A member that runs or was drained has had its files, also if they were moved or deleted since.
    let is_installed = |node: &NodeStatus| !matches!(node.state, NodeState::Down | NodeState::Unknown);
    let statuses = client.list_nodes().await?;
    let installed_names: Vec<_> =
        statuses.iter().filter(|node| is_installed(node)).map(|node| node.name.clone()).collect();

    let (names, text) = match (&arguments.inventory, LocalCluster::is_cluster_directory(&directory.path)) {
        (None, true) => {
            let cluster = LocalCluster::open(&directory.path)?;
            let mut plan = cluster.plan_next_node(arguments.role, &members, &installed_names)?;
            plan.resources = arguments.aggregator.merge_defaults(&plan.resources);
            add_node(&plan).await?;
            cluster.start(Some(&plan.spec.name)).await?;
            (vec![plan.spec.name.clone()], format!("Added and started {}.", plan.spec.name))
        }
        (Some(inventory_path), false) => {
            let inventory = Inventory::load(inventory_path, &arguments.aggregator)?;
            check_addresses(&inventory, &members, &statuses)?;
            let mut names = Vec::new();
            let written_names = [installed_names, directory.list_node_names()?].concat();
            for plan in select_new_plans(&inventory, &members, &written_names)? {
                add_node(plan).await?;
                inventory.service.write_unit(&directory, plan)?;
                names.push(plan.spec.name.clone());
            }
            let ansible_directory = AnsibleDirectory::new(&directory);
            ansible_directory.mark_started()?;
            ansible_directory.write_files(&inventory)?;
            let destination = &inventory.service.directory;
            let describe_node = |name: &NodeName| {
                format!(
                    "Added {name}. Copy {} to {destination}/{name} and enable its unit.",
                    directory.get_node_path(name).display()
                )
            };
            let text = names.iter().map(describe_node).reduce(|text, line| text + "\n" + &line);
            let text = text.unwrap_or_else(|| "The inventory has no new node.".to_owned());
            (names, format!("{text}\nThe playbook installs and upgrades nodes: {}", ansible_directory.format_command()))
        }
        (Some(_), true) => return Err(build_argument_error("--inventory does not apply to a local cluster")),
        (None, false) => return Err(build_argument_error("--inventory FILE is required for a cluster from `init`")),
    };
    let has_gateway = !names.is_empty() && client.get_access().await?.gateway.is_some();
    let text =
        if has_gateway { text + "\nFirst reload the gateway with the new output of `gateway config`." } else { text };
    let warning = describe_idle_aggregators(&client.list_nodes().await?, &names);
    let text = warning.iter().fold(text, |text, warning| format!("{text}\nWarning: {warning}."));
    context.output.print_result(&json!({"nodes": names, "warning": warning}), text);
    Ok(())
}

/// Says why an added aggregator gets no slices, if there are too few.
fn describe_idle_aggregators(nodes: &[NodeStatus], added_names: &[NodeName]) -> Option<String> {
    let aggregators = nodes.iter().filter(|node| node.role == NodeRole::Aggregator);
    let slice_count: usize = aggregators.clone().map(|node| node.slice_count as usize).sum();
    let mut active = aggregators.filter(|node| !matches!(node.state, NodeState::Draining | NodeState::Drained));
    let active_count = active.clone().count();
    (slice_count < active_count && active.any(|node| added_names.contains(&node.name))).then(|| {
        format!(
            "the model has {slice_count} slices for {active_count} aggregators, so the rest only hold copies; give \
             each one work with `model publish FILE --slices M`"
        )
    })
}

/// Refuses a new node at an address of a running member. The replacement of a stopped one may reuse its addresses.
fn check_addresses(inventory: &Inventory, members: &[NodeSpec], statuses: &[NodeStatus]) -> Result<()> {
    let may_be_stopped = |state| matches!(state, NodeState::Down | NodeState::Draining | NodeState::Drained);
    let is_running =
        |member: &&NodeSpec| statuses.iter().any(|node| node.name == member.name && !may_be_stopped(node.state));
    let specs = inventory.plans.iter().map(|plan| &plan.spec);
    for spec in specs.filter(|spec| members.iter().all(|member| member.name != spec.name)) {
        for member in members.iter().filter(is_running) {
            for (key, address, used_address) in [
                ("address", &spec.private_address, &member.private_address),
                ("public_address", &spec.public_address, &member.public_address),
            ] {
                if address == used_address {
                    let message =
                        format!("{} has the {key} {address} of {}, which is not down", spec.name, member.name);
                    return Err(build_argument_error(message));
                }
            }
        }
    }
    Ok(())
}

/// Returns the plans of the nodes without files. An entry that contradicts a member is an error.
fn select_new_plans<'a>(
    inventory: &'a Inventory,
    members: &[NodeSpec],
    written_names: &[NodeName],
) -> Result<Vec<&'a NodePlan>> {
    for NodePlan { spec, .. } in &inventory.plans {
        // A gateway hides the members' own public addresses.
        let is_unchanged = |member: &NodeSpec| match split_address(&member.public_address) {
            (Some(_), _) => NodeSpec { public_address: spec.public_address.clone(), ..member.clone() } == *spec,
            (None, _) => member == spec,
        };
        if members.iter().any(|member| member.name == spec.name && !is_unchanged(member)) {
            return Err(build_argument_error(format!(
                "the inventory changes the role, an address or the failure domain of {}; \
                 add a node with a new name and remove this one",
                spec.name
            )));
        }
        if members.iter().all(|member| member.name != spec.name) {
            members.iter().try_for_each(|member| check_domain_pair(member, spec))?;
        }
    }
    Ok(inventory.plans.iter().filter(|plan| !written_names.contains(&plan.spec.name)).collect())
}
