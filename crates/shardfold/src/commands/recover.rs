//! `recover`: resumes a cluster whose coordinators were restored from an old copy.

use std::path::PathBuf;

use clap::Args;
use serde_json::json;
use shardfold_config::Profile;
use shardfold_core::protocol::metadata::RecoveryOptions;

use super::records::finish_with_gaps;
use crate::context::Context;
use crate::deploy::load_authority;
use crate::output::CommandResult;

#[derive(Args)]
pub struct RecoverArguments {
    /// Go on without the aggregators that are down or have lost their disks. Round numbers then jump
    #[arg(long)]
    skip_silent: bool,
    /// The coordinators have only restarted, and none runs on a snapshot or a copy of its disk: keep the round numbers and the live round
    #[arg(long, requires = "skip_silent")]
    trust_disks: bool,
    /// Delete the results of the later rounds that have no readable record, or whose numbers were used again. Accept a copy that has discarded changes, or has removed the aggregators of another log
    #[arg(long)]
    discard_unrecoverable: bool,
    /// Authenticate with the cluster's authority.toml, and take only the addresses from the profile
    #[arg(long, value_name = "FILE")]
    authority: Option<PathBuf>,
}

pub async fn recover_cluster(arguments: RecoverArguments, context: &Context) -> CommandResult {
    let RecoverArguments { skip_silent, trust_disks, discard_unrecoverable, authority } = arguments;
    let mut caller = Profile::load(context.get_profile_path()?)?;
    if let Some(path) = authority {
        caller.credentials = load_authority(&path)?.issue_own_credentials(&caller.credentials)?;
    }
    let client = context.create_client_for(&caller)?;
    client.recover_state(RecoveryOptions { skip_silent, discard_unrecoverable, trust_disks }).await?;
    // This returns once the leader answers ordinary requests.
    client.get_directory().await?;
    let latest_round = client.get_status().await?.latest_committed_round;
    let text = format!(
        "The cluster is running. Latest committed round: {}",
        latest_round.map_or("none".into(), |round| round.to_string())
    );
    finish_with_gaps(context, json!({"latest_committed_round": latest_round}), text, client.get_record_gaps().await?)
}
