//! `archive`: writes committed rounds to an S3-compatible store.

use std::time::{Duration, Instant};

use clap::Args;
use serde_json::json;
use shardfold_client::{Client, RoundResult, Sidecar, StoredObject};
use shardfold_config::format_size;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::RoundId;
use shardfold_core::protocol::archive::{ArchiveChange, ArchiveDestination, ArchiveStatus};
use shardfold_core::protocol::control::RoundSelector;
use shardfold_core::protocol::view::RoundState;
use shardfold_core::sum_name::{SumKind, SumName};
use shardfold_transport::Backoff;

use crate::context::Context;
use crate::output::{CommandResult, format_millis, sanitize_text};

const MIN_BACKOFF: Duration = Duration::from_secs(1);
const MAX_BACKOFF: Duration = Duration::from_secs(60);
/// A store that is silent for longer counts as down.
const BUCKET_CHECK_TIMEOUT: Duration = Duration::from_secs(10);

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
    /// Also archive every later round as it commits, unless it is hidden from sites. Retention then waits for this archive until --stop
    #[arg(long)]
    follow: bool,
    /// Replace an object that exists
    #[arg(long)]
    overwrite: bool,
    /// End --follow for this URL, so that retention can delete rounds that are not archived
    #[arg(long, conflicts_with_all = ["round", "follow", "overwrite"])]
    stop: bool,
}

struct Archiver<'a> {
    context: &'a Context,
    client: Client,
    destination: StoredObject,
    should_overwrite: bool,
}

pub async fn archive_rounds(arguments: ArchiveArguments, context: &Context) -> CommandResult {
    let ArchiveArguments { url, round, follow, overwrite, stop } = arguments;
    let (client, destination) = (context.create_client()?, StoredObject::from_url(&url)?);
    if follow && destination.is_file() {
        let message = format!("--follow needs a prefix, and {url} names one file");
        return Err(Error::new(ErrorCode::InvalidArgument, message).into());
    }
    // Only an operator gets the status, so another profile fails before it begins an upload.
    client.get_directory().await?;
    let status = client.get_status().await?;
    let started = status.archives;
    let archiver = Archiver { context, client, destination, should_overwrite: overwrite };
    if stop {
        archiver.stop_archive(started.into_iter().map(|archive| archive.destination).collect()).await?;
    } else if follow {
        archiver.start_archive(round, &started, status.latest_committed_round).await?;
        archiver.follow_rounds(round).await?;
    } else {
        let result =
            archiver.client.find_archived_result(round.map_or(RoundSelector::Latest, RoundSelector::Exactly)).await?;
        if round.is_none() && archiver.client.skip_hidden_result(&result).await? {
            let message = format!(
                "the latest round is hidden from sites, as a mean without its noise is; pass --round {} to archive it \
                 all the same",
                result.round
            );
            return Err(Error::new(ErrorCode::InvalidArgument, message).into());
        }
        if round.is_none() && archiver.client.get_round(result.round).await?.is_state_missing {
            let message = format!(
                "the latest round has the weights of an archive without their optimizer state or rounding; let that `model \
                 publish` finish or repeat it, or pass --round {} to archive the weights all the same",
                result.round
            );
            return Err(Error::new(ErrorCode::InvalidArgument, message).into());
        }
        archiver.archive_result(&result).await?;
    }
    Ok(())
}

impl Archiver<'_> {
    /// Without an endpoint, the URL names its only `started` archive, unless it has also had one in Amazon's S3.
    async fn stop_archive(&self, started: Vec<ArchiveDestination>) -> Result<()> {
        let given = self.destination.get_destination();
        let destination = match started.iter().filter(|other| other.url == given.url).collect::<Vec<_>>()[..] {
            _ if started.contains(&given) => &given,
            [only] if given.endpoint.is_none() && !self.client.has_recorded_archive(&given).await? => only,
            _ => {
                let names: Vec<_> = started.iter().map(ToString::to_string).collect();
                let message = format!(
                    "{given} is not among the archives that retention waits for: {names:?}; AWS_ENDPOINT_URL selects the store"
                );
                return Err(Error::new(ErrorCode::InvalidArgument, message));
            }
        };
        self.client.change_archive(destination, ArchiveChange::Stop).await?;
        self.print_stop(destination);
        Ok(())
    }

    fn print_stop(&self, destination: &ArchiveDestination) {
        let text = format!("Archiving to {destination} is stopped, and retention no longer waits for it.");
        self.context.output.print_result(&json!({"url": destination.url, "stopped": true}), sanitize_text(&text));
    }

    /// Retention must not wait for a mistyped bucket. It must wait during the bucket's check, and for a store that is down.
    async fn start_archive(
        &self,
        first_round: Option<RoundId>,
        started: &[ArchiveStatus],
        latest_round: Option<RoundId>,
    ) -> Result<()> {
        let (destination, start) = (self.destination.get_destination(), ArchiveChange::Start { first_round });
        let existing = started.iter().find(|archive| archive.destination == destination);
        // An archive without lag needs the rounds after `latest_round`.
        let upcoming_round = RoundId(latest_round.map_or(1, |round| round.0 + 1));
        let is_skipping =
            existing.is_some_and(|archive| Some(archive.next_round.unwrap_or(upcoming_round)) < first_round);
        if !is_skipping {
            self.client.change_archive(&destination, start).await?;
        }
        match tokio::time::timeout(BUCKET_CHECK_TIMEOUT, self.destination.check_bucket()).await {
            Ok(Err(error)) if !error.code.is_retryable() => {
                if existing.is_some() {
                    return Err(error);
                }
                // A follower with other credentials may have started meanwhile, unless the bucket does not exist.
                if error.code != ErrorCode::NotFound {
                    let message = format!("{error}; retention waits for {destination} until `archive URL --stop`");
                    return Err(Error::new(error.code, message));
                }
                self.client.change_archive(&destination, ArchiveChange::Stop).await.and(Err(error))
            }
            _ if is_skipping => self.client.change_archive(&destination, start).await,
            _ => Ok(()),
        }
    }

    /// Returns once the archive is stopped, or with an error that only other arguments can avoid.
    async fn follow_rounds(&self, first_round: Option<RoundId>) -> Result<()> {
        let destination = self.destination.get_destination();
        let (mut next_id, mut backoff) =
            (first_round.map(|round| round.0.max(1)), Backoff::new(MIN_BACKOFF, MAX_BACKOFF));
        loop {
            let outcome = match self.client.wait_unarchived_round(&destination).await {
                Ok(round) => {
                    self.print_skipped_rounds(next_id.unwrap_or(round.0)..round.0).await;
                    next_id = next_id.max(Some(round.0 + 1));
                    self.follow_round(round, &destination).await
                }
                Err(error) if error.code == ErrorCode::NotFound => {
                    self.print_stop(&destination);
                    return Ok(());
                }
                Err(error) if error.code.is_retryable() => Err(error),
                Err(error) => return Err(error),
            };
            match outcome {
                Ok(()) => backoff.reset(),
                Err(error) if error.code == ErrorCode::Conflict => return Err(error),
                // A store's refusal can end too, as when its quota is raised.
                Err(error) => {
                    let event = json!({"event": "retrying", "reason": error.code, "message": error.message});
                    let delay = backoff.take_delay();
                    let text = format!("Retrying in {:.0} s: {}", delay.as_secs_f64(), sanitize_text(&error.message));
                    self.context.output.print_event(&event, text);
                    tokio::time::sleep(delay).await;
                }
            }
        }
    }

    /// Also records a hidden round, which it does not write, so that retention does not wait for that.
    async fn follow_round(&self, round: RoundId, destination: &ArchiveDestination) -> Result<()> {
        let result = self.client.find_archived_result(RoundSelector::Exactly(round)).await?;
        if self.client.skip_hidden_result(&result).await? {
            self.print_skipped_round(round.0, ErrorCode::Unauthorized, "is hidden from sites");
        } else {
            self.archive_result(&result).await?;
        }
        // The cluster knows a round by its served result, whose name differs from the unrounded one's only in the kind.
        let name = SumName { kind: SumKind::Final, ..result.download.name };
        self.client.change_archive(destination, ArchiveChange::Record(name)).await
    }

    fn print_skipped_round(&self, round: u64, reason: ErrorCode, cause: &str) {
        let event = json!({"event": "skipped", "round": round, "reason": reason});
        self.context.output.print_event(&event, format!("Skipped: round {round} {cause}"));
    }

    async fn print_skipped_rounds(&self, mut ids: std::ops::Range<u64>) {
        while let Some(id) = ids.next() {
            match self.client.get_round(RoundId(id)).await {
                Ok(view) if view.state == RoundState::Aborted => {
                    self.print_skipped_round(id, ErrorCode::Aborted, "was aborted")
                }
                Ok(view) if view.is_deleted => self.print_skipped_round(id, ErrorCode::Expired, "is deleted"),
                // `recover --skip-silent` leaves too many numbers unused to ask for each.
                Err(error) if error.code == ErrorCode::Expired => {
                    let records = self.client.list_round_records(RoundId(id)).await.unwrap_or_default();
                    ids.start = records.first().map_or(ids.end, |record| record.round.0);
                    let gaps = self.client.get_record_gaps().await.into_iter().flat_map(|gaps| gaps.missing_rounds);
                    for missing in gaps.flat_map(|(first, last)| first.0.max(id)..ids.start.min(last.0 + 1)) {
                        self.print_skipped_round(missing, ErrorCode::Expired, "has no record");
                    }
                }
                _ => {}
            }
        }
    }

    async fn archive_result(&self, result: &RoundResult) -> Result<()> {
        let (started_at, round) = (Instant::now(), result.round);
        let object = match self.destination.is_file() {
            true => self.destination.clone(),
            false => self.destination.join_name(&format!("round-{round}.safetensors")),
        };
        let is_written = self.client.archive_result(result, &object, self.should_overwrite).await?;
        let (size, time) = (format_size(result.byte_count), format_millis(started_at.elapsed().as_millis() as u64));
        let state_url = object
            .locate_sidecar(Sidecar::OptimizerState)
            .filter(|_| !result.download.state.is_empty())
            .map(|state| state.to_string());
        let files_url =
            object.locate_sidecar(Sidecar::ModelFiles).filter(|_| result.has_files()).map(|files| files.to_string());
        let state = if state_url.is_some() { " and the optimizer state" } else { "" };
        let text = match is_written {
            true => format!("Archived round {round} to {object}: {size}{state} in {time}."),
            false => format!("Round {round} is already in {object}."),
        };
        let value = json!({
            "round": round, "url": object.to_string(), "optimizer_state_url": state_url, "files_url": files_url,
            "bytes": result.byte_count, "written": is_written,
        });
        self.context.output.print_result(&value, text);
        Ok(())
    }
}
