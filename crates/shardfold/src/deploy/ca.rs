//! `shardfold ca`: replaces the cluster's certificate authority.

use std::path::{Path, PathBuf};

use clap::Subcommand;
use serde_json::json;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::protocol::access::{AccessChange, AccessView, MAX_LINK_COUNT, TrustedCas};
use shardfold_core::role::OperatorRole;
use shardfold_core::settings::NodeRole;
use shardfold_pki::ca_chain::{CaChain, is_same_cluster};
use shardfold_transport::renewal::lock_file;

use super::build_argument_error;
use super::directory::{load_authority, save_authority};
use super::renew::{LOCK_TIMEOUT, renew_file};
use crate::Context;

#[derive(Subcommand)]
pub enum CaCommand {
    /// Create the next CA and renew this profile; nodes and active sites then renew by themselves
    Rotate {
        /// The cluster's authority.toml, which receives the new key
        #[arg(long, value_name = "FILE")]
        authority: PathBuf,
    },
    /// List those who still depend on an earlier CA
    Status,
    /// Refuse the certificates of all earlier CAs
    Retire {
        /// Lock out those that `ca status` lists
        #[arg(long)]
        force: bool,
    },
}

pub async fn run_ca_command(command: CaCommand, context: &Context) -> Result<()> {
    let client = context.create_client()?;
    let trusted = client.get_access().await?.trusted_cas;
    client.report_certificate().await?;
    match command {
        CaCommand::Rotate { authority } => rotate_ca(&authority, context).await?,
        CaCommand::Status => {}
        CaCommand::Retire { force } => {
            if CaChain::parse(&client.get_credentials().ca_certificate)?.count_cas() <= trusted.last_index {
                return Err(Error::new(ErrorCode::Conflict, "this profile would be locked out; run `renew` first"));
            }
            client.change_access(AccessChange::RetireCa { retired_count: trusted.last_index, force }).await?;
            // `receipt verify` is offline, and learns of the retirement only from the profile.
            let path = context.get_profile_path()?;
            let _lock = lock_file(path, LOCK_TIMEOUT).await?;
            let mut file = shardfold_config::IdentityFile::load(path)?;
            file.credentials.retired_ca_count = trusted.last_index;
            file.update_file(path)?;
        }
    }
    // A rotation has replaced the profile.
    let AccessView { trusted_cas, outdated, .. } = context.create_client()?.get_access().await?;
    let TrustedCas { first_index, last_index } = trusted_cas;
    let next_step = match (first_index == last_index, outdated.is_empty()) {
        (true, _) => "No other CA is trusted.",
        (false, true) => "Everyone has renewed; run `shardfold ca retire`.",
        (false, false) => "Run `shardfold ca retire` once `shardfold ca status` lists nobody.",
    };
    let list = if outdated.is_empty() { String::new() } else { format!("\nNot renewed: {}", outdated.join(", ")) };
    let result = json!({"signing_ca": last_index, "first_trusted_ca": first_index, "outdated": outdated});
    context.output.print_result(&result, format!("CA {last_index} signs new certificates. {next_step}{list}"));
    Ok(())
}

/// The key is saved before it is sent, and the rotation is logged last, so running it again resumes it.
async fn rotate_ca(authority_path: &Path, context: &Context) -> Result<()> {
    let _lock = lock_file(authority_path, LOCK_TIMEOUT).await?;
    let (client, mut authority) = (context.create_client()?, load_authority(authority_path)?);
    client.get_identity().check_role(OperatorRole::Admin)?;
    let trusted = client.get_access().await?.trusted_cas;
    let mut ca_count = CaChain::parse(authority.get_certificate_pem())?.count_cas();
    if ca_count <= trusted.last_index
        || !is_same_cluster(authority.get_certificate_pem(), &client.get_credentials().ca_certificate)
    {
        return Err(build_argument_error(format!("{} is not this cluster's current CA", authority_path.display())));
    }
    if ca_count == trusted.last_index + 1 {
        if (ca_count - trusted.first_index) as usize > MAX_LINK_COUNT {
            let message = format!("{MAX_LINK_COUNT} earlier CAs are still trusted; run `ca retire` first");
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        (authority, ca_count) = (authority.generate_successor()?, ca_count + 1);
        save_authority(authority_path, &authority)?;
    }
    for node in client.get_directory().await?.0.iter().filter(|node| node.role == NodeRole::Coordinator) {
        client.install_authority(node, &authority).await?;
    }
    client.change_access(AccessChange::RotateCa { ca_count }).await?;
    renew_file(context.get_profile_path()?, None, context).await.map(drop)
}
