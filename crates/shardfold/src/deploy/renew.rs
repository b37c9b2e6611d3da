//! `shardfold renew`: replaces the key and certificate in a profile or a node's configuration file.

use std::path::{Path, PathBuf};

use clap::Args;
use serde_json::json;
use shardfold_config::{Credentials, read_text, write_private_file};
use shardfold_core::error::Result;
use shardfold_transport::TlsContext;
use shardfold_transport::pki::{self, CertificateAuthority};
use toml_edit::{Array, DocumentMut, value};

use super::directory::{list_coordinator_addresses, load_authority};
use super::identity_file::{IdentityFile, IdentityFileArguments};
use super::{build_argument_error, build_file_error};
use crate::Context;
use crate::output::format_time;

#[derive(Args)]
pub struct RenewArguments {
    #[command(flatten)]
    file: IdentityFileArguments,
    /// Sign with the cluster's authority.toml instead of asking a coordinator; also works after the expiry
    #[arg(long, value_name = "FILE")]
    authority: Option<PathBuf>,
}

pub async fn run_renew(arguments: RenewArguments, context: &Context) -> Result<()> {
    let path = arguments.file.get_path(context)?;
    let file = IdentityFile::load(path)?;
    let identity = pki::read_certificate(&file.credentials.certificate)?.identity;
    let ca_certificate = file.credentials.ca_certificate.clone();
    let authority = match (&arguments.authority, &file.ca_private_key) {
        (Some(authority_path), _) => Some(load_authority(authority_path)?),
        (None, Some(private_key)) => Some(CertificateAuthority::from_pem(&ca_certificate, private_key)?),
        (None, None) => None,
    };
    let (credentials, coordinators) = match authority {
        Some(authority) if authority.get_certificate_pem() != ca_certificate => {
            return Err(build_argument_error(format!(
                "--authority is the CA of another cluster than {}",
                path.display()
            )));
        }
        Some(authority) => (authority.issue_credentials(&identity)?, file.coordinators),
        None => {
            let client = context.create_client_for(&file.to_profile())?;
            let key = pki::generate_key_request()?;
            let certificate = client.renew_certificate(key.request_pem).await?;
            let (nodes, _) = client.get_directory().await?;
            let credentials = Credentials { ca_certificate, certificate, private_key: key.private_key_pem };
            (credentials, list_coordinator_addresses(&nodes, |node| node.get_address(identity.is_node())))
        }
    };
    // Credentials that do not load must not replace ones that do.
    TlsContext::new(&credentials)?;
    update_file(path, &credentials, coordinators)?;

    let expires_at = format_time(pki::read_certificate(&credentials.certificate)?.expires_at);
    let next_step = if identity.is_node() { " Restart the node to use it." } else { "" };
    let text = format!("The new certificate of {identity} is valid until {expires_at}.{next_step}");
    context.output.print_result(&json!({"identity": identity.to_string(), "expires_at": expires_at}), text);
    Ok(())
}

/// Keeps the file's other settings and its comments.
fn update_file(path: &Path, credentials: &Credentials, coordinators: Vec<String>) -> Result<()> {
    let mut document: DocumentMut =
        read_text(path)?.parse().map_err(|_| build_file_error("parse", path)("it changed"))?;
    document["coordinators"] = value(Array::from_iter(coordinators));
    document["credentials"]["certificate"] = value(&credentials.certificate);
    document["credentials"]["private_key"] = value(&credentials.private_key);
    write_private_file(path, document.to_string().as_bytes())
}
