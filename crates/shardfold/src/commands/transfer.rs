//! The commands that move or read tensors: `submit`, `model publish`, `fetch` and `verify`.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use clap::{Args, Subcommand, ValueEnum};
use serde_json::json;
use shardfold_client::{
    FetchOptions, FileMode, FileReport, ModelChange, Progress, Receipt, SubmitOptions, Until, Update,
};
use shardfold_config::{format_size, parse_duration, parse_rate};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::{RoundId, SiteId};
use shardfold_core::protocol::control::RoundSelector;
use shardfold_core::protocol::view::ResultVersion;
use shardfold_core::update_kind::UpdateKind;

use super::optimizer::build_variant_parser;
use super::round::{MetricArgument, collect_metrics, get_abort_error, parse_metric};
use super::round_text::format_round;
use crate::context::Context;
use crate::deploy::options::parse_weight;
use crate::output::{CommandResult, format_millis, format_sites, sanitize_text};
use crate::progress::{ProgressDisplay, ProgressSample};

#[derive(Args)]
pub struct TransferArguments {
    /// Limit the payload rate, such as 100MB/s
    #[arg(long, value_parser = parse_rate, value_name = "RATE")]
    max_rate: Option<u64>,
    /// The time between progress events with --json
    #[arg(long, value_parser = parse_duration, value_name = "DURATION", default_value = "1s")]
    progress_interval: Duration,
}

#[derive(Args)]
pub struct SubmitArguments {
    /// A safetensors file, a sharded checkpoint directory, or a flat .npy or .f32 vector
    update: PathBuf,
    /// The round to submit to
    #[arg(long, value_name = "N")]
    round: RoundId,
    /// The update's weight in the average, an integer from 1 to 2^40
    #[arg(long, value_name = "W", default_value_t = 1, value_parser = parse_weight, allow_negative_numbers = true)]
    weight: u64,
    /// The round that the update was trained from
    #[arg(long, value_name = "N")]
    base: Option<RoundId>,
    /// What the update is; a round that takes the other kind refuses it [default: not checked]
    #[arg(long, value_parser = build_variant_parser::<UpdateKind>(&["weights", "deltas"]))]
    updates: Option<UpdateKind>,
    /// Submit weights that equal the base, or a delta of zeros, instead of refusing them as untrained
    #[arg(long)]
    allow_unchanged: bool,
    /// Refuse a round whose --min-sites is lower or whose model copies tensors, and let no mask be computed from fewer sites
    #[arg(long, value_name = "COUNT")]
    min_cohort: Option<NonZeroU32>,
    /// With --min-cohort, send the copied tensors that match, although the result has them from one site
    #[arg(long = "allow-copied", value_name = "GLOB", requires = "min_cohort")]
    allowed_copy_globs: Vec<String>,
    /// A number to report with the update, such as loss=2.31; the round shows the sites' weighted mean
    #[arg(long = "metric", value_name = "NAME=VALUE", value_parser = parse_metric)]
    metrics: Vec<MetricArgument>,
    /// When to return; after `accepted`, the round can still abort
    #[arg(long, value_enum, default_value = "committed")]
    until: Milestone,
    /// A copy of the round that the update was trained from, which makes the upload smaller [default: the output of
    /// the last `fetch`, if it is unchanged]
    #[arg(long, value_name = "PATH")]
    reference: Option<PathBuf>,
    /// Send raw bytes even on a slow link
    #[arg(long = "no-compression")]
    is_uncompressed: bool,
    #[command(flatten)]
    transfer: TransferArguments,
}

#[derive(Clone, Copy, ValueEnum)]
enum Milestone {
    Accepted,
    Committed,
}

#[derive(Subcommand)]
pub enum ModelCommand {
    /// Commit a kept round's result and optimizer state again, as the next round (operator)
    Rollback {
        /// The round to return to
        #[arg(value_name = "N")]
        round: RoundId,
    },
    /// Commit a file, bit for bit, as the next round, without optimizer state; it can change the model (operator)
    Publish {
        /// A safetensors file or its s3:// URL, a sharded checkpoint directory, or a flat .npy or .f32 vector
        file: PathBuf,
        /// Publish these files with the model, for `fetch DIR`; a directory stands for its config.json and tokenizer.
        /// Other files than before change the model [default: as before]
        #[arg(long, value_name = "PATH", num_args = 1..)]
        files: Option<Vec<PathBuf>>,
        /// Remove the model's files
        #[arg(long, conflicts_with = "files")]
        no_files: bool,
        /// Keep the model's files, although FILE has other shapes or comes with other files
        #[arg(long, conflicts_with_all = ["files", "no_files"])]
        keep_files: bool,
        /// Make the file's tensors the model from this round on; earlier rounds keep theirs
        #[arg(long)]
        new_layout: bool,
        /// Store the matching tensors once, and leave them out of all updates; implies --new-layout
        #[arg(long, value_name = "GLOB")]
        freeze: Vec<String>,
        /// Copy the matching tensors from the lowest accepted site; implies --new-layout [default: as before]
        #[arg(long, value_name = "GLOB")]
        copy: Vec<String>,
        /// The number of ranks that saved a torch.distributed.checkpoint directory with a new layout
        #[arg(long, value_name = "N")]
        rank_count: Option<u32>,
        /// Change the slice count [default: unchanged, or for a new layout as in `init`]
        #[arg(long, value_name = "M")]
        slices: Option<u32>,
        /// Publish only the tensors of a file whose __metadata__ differs from the model's
        #[arg(long, conflicts_with_all = ["new_layout", "freeze", "copy"])]
        ignore_metadata: bool,
        /// Ignore NAME.optimizer.safetensors, which `archive` writes beside NAME.safetensors
        #[arg(long)]
        no_optimizer_state: bool,
        #[command(flatten)]
        transfer: TransferArguments,
    },
}

#[derive(Args)]
pub struct FetchArguments {
    /// A .safetensors, .npy or .f32 file, or a directory for a sharded checkpoint; it appears only when verified
    output: PathBuf,
    /// The round to download [default: the latest committed round]
    #[arg(long, value_name = "N", conflicts_with = "after")]
    round: Option<RoundId>,
    /// Wait until a round above this one is committed, and download the latest
    #[arg(long, value_name = "N")]
    after: Option<RoundId>,
    /// Download the unrounded result of a round with --result-dtype bf16 [default: what sites train from]
    #[arg(long, value_parser = ["f32"])]
    dtype: Option<String>,
    /// Leave out the tensors that `model publish --freeze` made constant
    #[arg(long)]
    skip_frozen: bool,
    /// What a directory gets of the files of `model publish --files`
    #[arg(long, value_enum, default_value = "update")]
    files: FileOption,
    /// A copy of the previous round, which makes the download smaller [default: OUTPUT, if it exists]
    #[arg(long, value_name = "PATH")]
    reference: Option<PathBuf>,
    /// An HTTP cache to try before the operator's, or `none` for no cache [default: SHARDFOLD_CACHE]
    #[arg(long, value_name = "URL")]
    cache: Option<String>,
    /// Download the bytes as they are
    #[arg(long)]
    no_compression: bool,
    #[command(flatten)]
    transfer: TransferArguments,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum FileOption {
    /// All, but keep any that this site has saved or changed
    Update,
    /// All, also in place of the site's own
    Overwrite,
    /// None
    Skip,
    /// Like `update`, without the tensors
    Only,
}

#[derive(Args)]
pub struct VerifyArguments {
    /// The committed round
    #[arg(value_name = "N")]
    round: RoundId,
    /// One accepted site's update; give one for each
    #[arg(long = "update", value_name = "SITE=PATH", value_parser = parse_site_update, required = true, num_args = 1..)]
    updates: Vec<(SiteId, PathBuf)>,
}

fn parse_site_update(text: &str) -> std::result::Result<(SiteId, PathBuf), &'static str> {
    let pair = text.split_once('=').and_then(|(site, path)| Some((site.parse().ok()?, path.into())));
    pair.ok_or("expected SITE=PATH with a numeric site ID, such as 7=update.safetensors")
}

impl TransferArguments {
    async fn show_progress<T>(
        &self,
        context: &Context,
        event_key: &'static str,
        progress: &Progress,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let display = ProgressDisplay { output: context.output, event_interval: self.progress_interval, event_key };
        let take_sample = || ProgressSample {
            label: progress.get_phase().get_label(),
            done_bytes: progress.get_transferred_bytes(),
            total_bytes: progress.get_total_bytes(),
        };
        display.show_during(work, take_sample).await
    }
}

pub async fn submit_update(arguments: SubmitArguments, context: &Context) -> CommandResult {
    let SubmitArguments {
        update,
        round,
        weight,
        base,
        updates,
        allow_unchanged,
        min_cohort,
        allowed_copy_globs,
        metrics,
        until,
        reference,
        is_uncompressed,
        transfer,
    } = arguments;
    let until = match until {
        Milestone::Accepted => Until::Accepted,
        Milestone::Committed => Until::Committed,
    };
    let (max_rate, reference) = (transfer.max_rate, reference.map(Update::Path));
    let options = SubmitOptions {
        weight,
        base,
        updates,
        is_unchanged_allowed: allow_unchanged,
        metrics: collect_metrics(metrics)?,
        min_cohort,
        allowed_copy_globs,
        max_rate,
        until,
        is_uncompressed,
        reference,
        ..Default::default()
    };
    let client = context.create_client()?;
    let upload = client.submit(round, Update::Path(update), &options);
    let receipt = transfer.show_progress(context, "bytes_sent", &options.progress, upload).await?;
    print_receipt(&receipt, options.progress.get_wire_bytes(), &format!("Update with weight {weight}"), context)
}

pub async fn run_model_command(command: ModelCommand, context: &Context) -> CommandResult {
    let client = context.create_client()?;
    let (file, change, transfer) = match command {
        ModelCommand::Publish {
            file,
            files,
            no_files,
            keep_files,
            new_layout,
            freeze,
            copy,
            rank_count,
            slices,
            ignore_metadata,
            no_optimizer_state,
            transfer,
        } => {
            let change = ModelChange {
                is_new_layout: new_layout,
                copy_globs: copy,
                freeze_globs: freeze,
                slice_count: slices,
                rank_count,
                should_ignore_metadata: ignore_metadata,
                should_skip_optimizer_state: no_optimizer_state,
                file_paths: files.or(no_files.then(Vec::new)),
                should_keep_files: keep_files,
                ..Default::default()
            };
            (file, change, transfer)
        }
        ModelCommand::Rollback { round } => {
            let view = client.roll_back(round).await?;
            return context.output.finish_command(&view, format_round(&view), get_abort_error(&view));
        }
    };
    let options = SubmitOptions { max_rate: transfer.max_rate, ..Default::default() };
    let upload = client.publish_model(Update::Path(file), change, &options);
    let receipt = transfer.show_progress(context, "bytes_sent", &options.progress, upload).await?;
    if !receipt.omitted_files.is_empty() {
        let names = sanitize_text(&receipt.omitted_files.join(", "));
        let event = json!({"event": "omitted", "omitted_files": receipt.omitted_files});
        context
            .output
            .print_event(&event, format!("warning: not published: {names}. Add those that sites need to --files."));
    }
    let subject = if receipt.has_optimizer_state { "Model and optimizer state" } else { "Model" };
    print_receipt(&receipt, options.progress.get_wire_bytes(), subject, context)
}

fn print_receipt(receipt: &Receipt, wire_bytes: u64, subject: &str, context: &Context) -> CommandResult {
    let Receipt { round, weight, digest, update_bytes, bytes_sent, .. } = receipt;
    let state = if receipt.is_committed { "committed" } else { "accepted" };
    let value = json!({
        "round": round, "state": state, "weight": weight, "digest": digest,
        "update_bytes": update_bytes, "bytes_sent": bytes_sent, "wire_bytes": wire_bytes,
        "has_optimizer_state": receipt.has_optimizer_state, "omitted_files": receipt.omitted_files,
    });
    let (size, sent) = (format_size(*update_bytes), format_size(wire_bytes));
    let text = format!("{subject} {state} in round {round}: {size}, {sent} sent.");
    context.output.finish_command(&value, text, None)
}

pub async fn fetch_round(arguments: FetchArguments, context: &Context) -> CommandResult {
    let FetchArguments { output, round, after, dtype, skip_frozen, files, reference, cache, no_compression, transfer } =
        arguments;
    let selector = round.map(RoundSelector::Exactly).or(after.map(RoundSelector::After));
    let client = context.create_client()?;
    let reference = reference.map(Update::Path);
    if after.is_some() && files != FileOption::Only {
        client.check_reference(reference.as_ref()).await?;
        client.check_output(&output, skip_frozen).await?;
    }
    let version = if dtype.is_some() { ResultVersion::Unrounded } else { ResultVersion::Served };
    let result = client.find_result_for_output(selector.unwrap_or(RoundSelector::Latest), version, &output).await?;
    let result = if skip_frozen { result.skip_frozen_tensors() } else { result };
    let options = FetchOptions {
        max_rate: transfer.max_rate,
        reference,
        is_uncompressed: no_compression,
        cache,
        file_mode: match files {
            FileOption::Update | FileOption::Only => FileMode::Update,
            FileOption::Overwrite => FileMode::Overwrite,
            FileOption::Skip => FileMode::Skip,
        },
        ..Default::default()
    };
    let path = output.to_string_lossy();
    if files == FileOption::Only {
        let report = client.fetch_files(&result, &output, &options).await?;
        let value =
            json!({"round": result.round, "output": path, "files": report.files, "kept_files": report.kept_files});
        let text = format!("Fetched the files of round {} to {}.", result.round, sanitize_text(&path));
        return context.output.finish_command(&value, text + &format_file_report(&report), None);
    }
    let started_at = Instant::now();
    let download = client.fetch_to_path(&result, &output, &options);
    let report = transfer.show_progress(context, "bytes_received", &options.progress, download).await?;
    let elapsed = started_at.elapsed();
    let value = json!({
        "round": result.round, "output": path, "result_bytes": result.byte_count,
        "bytes_received": options.progress.get_transferred_bytes(), "seconds": elapsed.as_secs_f64(),
        "wire_bytes": options.progress.get_wire_bytes(), "cache_bytes": options.progress.get_cache_bytes(),
        "files": report.files, "kept_files": report.kept_files,
    });
    let (size, duration) = (format_size(result.byte_count), format_millis(elapsed.as_millis() as u64));
    let text = format!("Fetched round {} to {}: {size} in {duration}.", result.round, sanitize_text(&path));
    context.output.finish_command(&value, text + &format_file_report(&report), None)
}

fn format_file_report(FileReport { files, kept_files }: &FileReport) -> String {
    let mut text = if files.is_empty() { String::new() } else { format!("\nFiles: {}", files.join(", ")) };
    if !kept_files.is_empty() {
        let names = kept_files.join(", ");
        text += &format!("\nKept this site's own {names}; `--files overwrite` replaces them by the published ones.");
    }
    text
}

pub async fn verify_round(arguments: VerifyArguments, context: &Context) -> CommandResult {
    let mut updates = BTreeMap::new();
    for (site, path) in arguments.updates {
        if updates.insert(site, Update::Path(path)).is_some() {
            return Err(Error::new(ErrorCode::InvalidArgument, format!("--update names site {site} twice")).into());
        }
    }
    let verification = context.create_client()?.verify(arguments.round, updates).await?;
    let (round, sites, result_bytes) = (verification.round, verification.sites, verification.result_bytes);
    let value = json!({"round": round, "verified": true, "accepted": sites, "result_bytes": result_bytes});
    let text =
        format!("Round {round} is bit-identical to the sequential reference over sites {}.", format_sites(&sites));
    context.output.finish_command(&value, text, None)
}
