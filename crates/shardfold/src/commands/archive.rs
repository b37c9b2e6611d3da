//! `archive`: writes committed rounds to an S3-compatible store.

use std::time::Instant;

use clap::Args;
use serde_json::json;
use shardfold_client::{Client, StoredObject};
use shardfold_config::format_size;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::RoundId;
use shardfold_core::protocol::control::RoundSelector;

use crate::context::Context;
use crate::output::{CommandResult, format_millis};

#[derive(Args)]
#[command(
    after_help = "The store is given by AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_SESSION_TOKEN, AWS_REGION \
                        and AWS_ENDPOINT_URL. The aggregators must reach it, and need no credentials."
)]
pub struct ArchiveArguments {
    /// s3://BUCKET/PREFIX, which receives round-N.safetensors, or s3://BUCKET/NAME.safetensors
    url: String,
    /// The round to archive [default: the latest committed round]
    #[arg(long, value_name = "N")]
    round: Option<RoundId>,
    /// Also archive every later round as it commits, until interrupted
    #[arg(long)]
    follow: bool,
    /// Replace an object that exists
    #[arg(long)]
    overwrite: bool,
}

struct Archiver<'a> {
    context: &'a Context,
    client: Client,
    destination: StoredObject,
    should_overwrite: bool,
}

pub async fn archive_rounds(arguments: ArchiveArguments, context: &Context) -> CommandResult {
    let ArchiveArguments { url, round, follow, overwrite } = arguments;
    let (client, destination) = (context.create_client()?, StoredObject::from_url(&url)?);
    if follow && destination.is_file() {
        let message = format!("--follow needs a prefix, and {url} names one file");
        return Err(Error::new(ErrorCode::InvalidArgument, message).into());
    }
    // Only an operator gets the status, so another profile fails before it begins an upload.
    client.get_directory().await?;
    let latest_round = client.get_status().await?.latest_committed_round;
    let archiver = Archiver { context, client, destination, should_overwrite: overwrite };
    if !follow {
        return Ok(archiver.archive_round(round.map_or(RoundSelector::Latest, RoundSelector::Exactly)).await?);
    }
    for id in (round.or(latest_round).map_or(1, |id| id.0.max(1))..).map(RoundId) {
        archiver.client.wait_for_commit(RoundId(id.0 - 1)).await?;
        match archiver.archive_round(RoundSelector::Exactly(id)).await {
            Err(error) if matches!(error.code, ErrorCode::Aborted | ErrorCode::Expired) => {
                let event = json!({"event": "skipped", "round": id, "reason": error.code});
                context.output.print_event(&event, format!("Skipped: {error}"));
            }
            result => result?,
        }
    }
    Ok(())
}

impl Archiver<'_> {
    async fn archive_round(&self, selector: RoundSelector) -> Result<()> {
        let (started_at, result) = (Instant::now(), self.client.find_result(selector).await?);
        let round = result.round;
        let object = match self.destination.is_file() {
            true => self.destination.clone(),
            false => self.destination.join_name(&format!("round-{round}.safetensors")),
        };
        let is_written = self.client.archive_result(&result, &object, self.should_overwrite).await?;
        let (size, time) = (format_size(result.byte_count), format_millis(started_at.elapsed().as_millis() as u64));
        let text = match is_written {
            true => format!("Archived round {round} to {object}: {size} in {time}."),
            false => format!("Round {round} is already in {object}."),
        };
        let value =
            json!({"round": round, "url": object.to_string(), "bytes": result.byte_count, "written": is_written});
        self.context.output.print_result(&value, text);
        Ok(())
    }
}
