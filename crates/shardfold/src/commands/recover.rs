//! `recover`: resumes a cluster whose coordinators were restored from an old copy.

use clap::Args;
use serde_json::json;
use shardfold_core::protocol::metadata::RecoveryOptions;

use super::records::finish_with_gaps;
use crate::context::Context;
use crate::output::CommandResult;

#[derive(Args)]
pub struct RecoverArguments {
    /// Go on without the aggregators that do not answer. One that returns with later rounds suspends the cluster again
    #[arg(long)]
    skip_silent: bool,
    /// Delete the results of the later rounds that have no readable record, or whose numbers were used again
    #[arg(long)]
    discard_unrecoverable: bool,
}

pub async fn recover_cluster(arguments: RecoverArguments, context: &Context) -> CommandResult {
    let RecoverArguments { skip_silent, discard_unrecoverable } = arguments;
    let client = context.create_client()?;
    client.recover_state(RecoveryOptions { skip_silent, discard_unrecoverable }).await?;
    // This returns once the leader answers ordinary requests.
    client.get_directory().await?;
    let latest_round = client.get_status().await?.latest_committed_round;
    let text = format!(
        "The cluster is running. Latest committed round: {}",
        latest_round.map_or("none".into(), |round| round.to_string())
    );
    finish_with_gaps(context, json!({"latest_committed_round": latest_round}), text, client.get_record_gaps().await?)
}
