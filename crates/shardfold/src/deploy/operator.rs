//! `shardfold operator`: adds, revokes and lists operators.

use std::path::PathBuf;

use clap::Subcommand;
use serde_json::json;
use shardfold_config::Profile;
use shardfold_core::error::Result;
use shardfold_core::protocol::access::AccessChange;
use shardfold_core::role::OperatorRole;

use super::directory::{list_coordinator_addresses, load_authority};
use super::issued::IssuedCredentials;
use super::refuse_existing_output;
use crate::Context;
use crate::output::{format_table, format_time};

#[derive(Subcommand)]
pub enum OperatorCommand {
    /// Admit an operator and write its profile
    Add {
        /// The name in the audit record
        name: String,
        /// admin may do everything, rounds may run and publish rounds, and reader may read results and records
        #[arg(long, value_name = "admin|rounds|reader", default_value = "admin")]
        role: OperatorRole,
        /// The profile to write [default: operator-NAME.toml]
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
        /// Authenticate with the cluster's authority.toml, and take only the addresses from the profile
        #[arg(long, value_name = "FILE")]
        authority: Option<PathBuf>,
    },
    /// Refuse every certificate that another operator has now
    Revoke { name: String },
    /// List the operators
    List,
}

pub async fn run_operator_command(command: OperatorCommand, context: &Context) -> Result<()> {
    match command {
        OperatorCommand::Add { name, role, output, authority } => {
            let path = output.unwrap_or_else(|| format!("operator-{name}.toml").into());
            refuse_existing_output(&path)?;
            let client = if let Some(authority_path) = authority {
                let mut caller = Profile::load(context.get_profile_path()?)?;
                caller.credentials = load_authority(&authority_path)?.issue_own_credentials(&caller.credentials)?;
                context.create_client_for(&caller)?
            } else {
                context.create_client()?
            };
            let coordinators =
                list_coordinator_addresses(&client.get_directory().await?.0, |node| &node.public_address);
            let profile = Profile::new(coordinators, client.add_operator(name.clone(), role).await?);
            profile.save(&path)?;
            context.create_client_for(&profile)?.report_certificate().await?;
            let text = format!("Added operator {name} with the role {role}. Its profile is {}.", path.display());
            context
                .output
                .print_result(&json!({"operator": name, "role": role, "profile": path.to_string_lossy()}), text);
        }
        OperatorCommand::Revoke { name } => {
            let client = context.create_client()?;
            client.change_access(AccessChange::RevokeOperator { name: name.clone() }).await?;
            let issued = IssuedCredentials::find_by_operator(&client, &name).await?;
            let operators = client.get_access().await?.operators;
            let was_known = !operators.iter().any(|info| info.name == name && info.was_never_added);
            let note = if was_known { "" } else { " The cluster did not know this name; check its spelling." };
            let text = format!("Revoked operator {name}.{note}{}", issued.format_lines());
            context.output.print_result(&json!({"operator": name, "was_known": was_known, "issued": issued}), text);
        }
        OperatorCommand::List => {
            let client = context.create_client()?;
            client.report_certificate().await?;
            let operators = client.get_access().await?.operators;
            let rows = operators.iter().map(|operator| {
                let state = if operator.is_revoked { "revoked" } else { "active" };
                [
                    operator.name.clone(),
                    operator.role.to_string(),
                    state.into(),
                    operator.expires_at_ms.map(format_time).unwrap_or_default(),
                ]
            });
            let table = format_table(["OPERATOR", "ROLE", "STATE", "VALID UNTIL"], rows);
            context.output.print_result(&json!({"operators": operators}), table);
        }
    }
    Ok(())
}
