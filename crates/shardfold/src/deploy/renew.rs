//! `shardfold renew`: replaces the key and certificate in a profile or a node's configuration file.

use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Args;
use serde_json::json;
use shardfold_config::{IdentityFile, Profile};
use shardfold_core::error::{Error, Result};
use shardfold_core::protocol::access::AccessChange;
use shardfold_pki::{self as pki, CertificateAuthority, CertificateInfo};
use shardfold_transport::renewal::{lock_file, read_authority, renew_with_authority};

use super::directory::{list_coordinator_addresses, load_authority};
use super::identity_file::IdentityFileArguments;
use crate::Context;
use crate::output::format_time;

/// How long a command waits for another that changes the same file.
pub(super) const LOCK_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct RenewArguments {
    #[command(flatten)]
    file: IdentityFileArguments,
    /// Sign with the cluster's authority.toml instead of asking a coordinator; also works after the expiry
    #[arg(long, value_name = "FILE")]
    authority: Option<PathBuf>,
}

pub async fn run_renew(arguments: RenewArguments, context: &Context) -> Result<()> {
    let authority = arguments.authority.as_deref().map(load_authority).transpose()?;
    let CertificateInfo { identity, expires_at } =
        renew_file(arguments.file.get_path(context)?, authority, context).await?;
    let expires_at = format_time(expires_at);
    let note = match (identity.is_operator(), arguments.authority) {
        (true, None) => " Its other profiles are revoked.",
        (true, Some(_)) => " Its other profiles stay valid until `renew` runs without --authority.",
        (false, _) => " `ca status` counts it once another command or the node has used it.",
    };
    let text = format!("The new certificate of {identity} is valid until {expires_at}.{note}");
    context.output.print_result(&json!({"identity": identity.to_string(), "expires_at": expires_at}), text);
    Ok(())
}

pub async fn renew_file(
    path: &Path,
    authority: Option<CertificateAuthority>,
    context: &Context,
) -> Result<CertificateInfo> {
    // Held until the confirmation, which revokes any certificate that a concurrent renewal would have saved.
    let _lock = lock_file(path, LOCK_TIMEOUT).await?;
    let mut file = IdentityFile::load(path)?;
    let create_client = |file: &IdentityFile| {
        context.create_client_for(&Profile::new(file.coordinators.clone(), file.credentials.clone()))
    };
    if let Some(authority) = authority.map_or_else(|| read_authority(&file), |given| Ok(Some(given)))? {
        renew_with_authority(&mut file, &authority)?;
        file.update_file(path)?;
    } else {
        let client = create_client(&file)?;
        let (identity, (nodes, _)) = (client.get_identity(), client.get_directory().await?);
        client.renew_credentials(&mut file).await?;
        let renewed_client = create_client(&file)?;
        file.coordinators = list_coordinator_addresses(&nodes, |node| node.get_address(identity.is_node()));
        file.update_file(path)?;
        // Only now, so that an interruption never leaves an operator without a working profile.
        if identity.is_operator() {
            renewed_client.change_access(AccessChange::ConfirmRenewal).await.map_err(|error| {
                Error::new(
                    error.code,
                    format!("the previous certificate may still be valid; run `renew` again: {error}"),
                )
            })?;
        }
        // A node or site reports the certificate once it uses it. This file may be a copy that is not deployed yet.
        if identity.is_operator() {
            renewed_client.report_certificate().await?;
        }
    }
    pki::read_certificate(&file.credentials.certificate)
}
