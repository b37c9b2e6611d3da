//! `shardfold enroll`: turns an invitation token into a profile. The private key never leaves the site.

use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Args;
use serde::{Deserialize, Serialize};
use serde_json::json;
use shardfold_config::{FORMAT_VERSION, Profile, load_versioned, quote_path, save_versioned};
use shardfold_core::error::Result;
use shardfold_core::protocol::control::Request;
use shardfold_pki as pki;
use shardfold_transport::ControlClient;
use shardfold_transport::renewal::build_credentials;

use super::refuse_existing_output;
use super::token::Token;
use crate::Context;

const DEFAULT_LEADER_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Args)]
pub struct EnrollArguments {
    /// The token from `shardfold site invite`
    #[arg(env = "SHARDFOLD_TOKEN", hide_env_values = true)]
    token: String,
    /// The profile to write [default: site-ID.toml]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

/// A token admits one key, so the key is stored before it is sent. An interrupted enrollment repeats with it.
#[derive(Serialize, Deserialize)]
struct PendingKey {
    format_version: u32,
    private_key: String,
    request: String,
}

fn load_or_generate_key(path: &Path) -> Result<PendingKey> {
    if path.exists() {
        return load_versioned(path);
    }
    let key = pki::generate_key_request()?;
    let key = PendingKey { format_version: FORMAT_VERSION, private_key: key.private_key_pem, request: key.request_pem };
    save_versioned(path, &key)?;
    Ok(key)
}

pub async fn run_enroll(arguments: EnrollArguments, context: &Context) -> Result<()> {
    let Token { site, secret, coordinators, ca_certificate_der } = arguments.token.parse()?;
    let profile_path = arguments.output.unwrap_or_else(|| format!("site-{site}.toml").into());
    refuse_existing_output(&profile_path)?;
    let ca_certificate = pki::encode_certificate(&ca_certificate_der);
    let control = ControlClient::new_anonymous(&ca_certificate, coordinators)?;
    let key_path = profile_path.with_added_extension("pending");
    let key = load_or_generate_key(&key_path)?;

    let request = Request::Enroll { site, secret, request_pem: key.request };
    let response = control.call(&request, context.leader_timeout.unwrap_or(DEFAULT_LEADER_TIMEOUT)).await?;
    let profile = Profile::new(control.get_coordinator_addresses(), build_credentials(response, key.private_key)?);
    profile.save(&profile_path)?;
    let _ = std::fs::remove_file(key_path);
    // If this fails, the site's next command repeats it.
    let _ = context.create_client_for(&profile)?.report_certificate().await;

    let path = profile_path.to_string_lossy();
    let text = format!(
        "Enrolled as site {site}. Check the connections with: shardfold doctor --profile {}",
        quote_path(&profile_path)
    );
    context.output.print_result(&json!({"site": site, "profile": path}), text);
    Ok(())
}
