//! `audit` and `receipt`.

use std::path::{Path, PathBuf};

use clap::Subcommand;
use serde_json::json;
use shardfold_client::{Update, verify_receipt};
use shardfold_config::{Profile, build_file_error, read_limited_text, read_text, write_private_file};
use shardfold_core::error::Result;
use shardfold_core::ids::{RoundId, SiteId, Version};
use shardfold_core::protocol::records::{
    ActionRecord, Inclusion, ReaderRecord, RecordGaps, RoundRecord, SignedReceipt,
};

use super::round_text::format_round_kind;
use crate::context::Context;
use crate::output::{CommandResult, format_sites, format_time, format_variant, sanitize_text};

/// A receipt has the model's list of tensors.
const MAX_RECEIPT_BYTES: u64 = 256 << 20;

#[derive(Subcommand)]
pub enum AuditCommand {
    /// Print every ended round; --json adds each site's weight, digest and outcome (operator)
    Rounds {
        /// Start after this round
        #[arg(long, value_name = "N", default_value = "0")]
        after: RoundId,
    },
    /// Print every operator action, enrollment and deletion by --keep-rounds (operator)
    Actions {
        /// Start after the action with this version
        #[arg(long, value_name = "VERSION", default_value = "0")]
        after: Version,
    },
    /// Print which sites and operators have received the keys of each committed round (operator)
    Readers {
        /// Start after this round
        #[arg(long, value_name = "N", default_value = "0")]
        after: RoundId,
    },
}

#[derive(Subcommand)]
pub enum ReceiptCommand {
    /// Save the signed statement that a committed round includes a site's update
    Get {
        /// The round number
        #[arg(value_name = "N")]
        round: RoundId,
        /// The JSON file to write
        output: PathBuf,
        /// The site, if the profile is an operator's
        #[arg(long, value_name = "ID")]
        site: Option<SiteId>,
    },
    /// Check a receipt without contacting the cluster; exits 1 if it is not genuine
    Verify {
        /// The file from `receipt get`
        receipt: PathBuf,
        /// Also check that this is the included update
        #[arg(long, value_name = "PATH")]
        update: Option<PathBuf>,
        /// The cluster's CA certificate as PEM [default: the profile's]
        #[arg(long, value_name = "FILE")]
        ca_certificate: Option<PathBuf>,
    },
}

fn format_round_record(record: &RoundRecord) -> String {
    let select_sites = |is_included| {
        let sites = record.sites.iter().filter(|site| site.is_included == is_included);
        format_sites(&sites.map(|site| site.site).collect::<Vec<_>>())
    };
    let time = format_time(record.ended_at_ms.unwrap_or(record.opened_at_ms));
    let (round, kind, state) =
        (record.round, format_round_kind(record.kind, record.is_rollback), format_variant(&record.state));
    format!(
        "{time} round {round} ({kind}) {state}; included: {}; left out: {}",
        select_sites(true),
        select_sites(false)
    )
}

fn format_action(ActionRecord { version, time_ms, caller, action, parameters, error, .. }: &ActionRecord) -> String {
    let refusal = error.as_ref().map(|error| format!("; refused: {error}")).unwrap_or_default();
    sanitize_text(&format!("{} version {version}: {action} by {caller}: {parameters}{refusal}", format_time(*time_ms)))
}

fn format_readers(ReaderRecord { round, sites, operators, is_complete }: &ReaderRecord) -> String {
    let operators = if operators.is_empty() { "none".into() } else { operators.join(", ") };
    let note = if *is_complete { "" } else { "; others may be missing" };
    sanitize_text(&format!("round {round}; sites: {}; operators: {operators}{note}", format_sites(sites)))
}

pub async fn run_audit_command(command: AuditCommand, context: &Context) -> CommandResult {
    let (client, output, mut record_count) = (context.create_client()?, context.output, 0);
    // Unlike other output, an export that cannot be written must fail.
    let mut print_record = |json: serde_json::Result<String>, text: String| {
        record_count += 1;
        let line = if output.is_json { json.expect("records have string keys") } else { text } + "\n";
        std::io::Write::write_all(&mut std::io::stdout(), line.as_bytes())
            .map_err(|error| build_file_error("write", Path::new("standard output"), error))
    };
    let last = match command {
        AuditCommand::Rounds { mut after } => {
            let last_skipped_round = client.get_record_gaps().await?.last_skipped_round;
            // The next export must start before each number that a merge can still fill.
            let mut cursor = after;
            loop {
                let page = client.list_round_records(after).await?;
                for record in &page {
                    print_record(serde_json::to_string(record), format_round_record(record))?;
                    if record.round.0 == cursor.0 + 1 || Some(cursor) >= last_skipped_round {
                        cursor = record.round;
                    }
                }
                let Some(last) = page.last() else { break cursor.0 };
                after = last.round;
            }
        }
        AuditCommand::Actions { mut after } => loop {
            let page = client.list_actions(after).await?;
            page.iter().try_for_each(|record| print_record(serde_json::to_string(record), format_action(record)))?;
            let Some(last) = page.last() else { break after.0 };
            after = last.version;
        },
        AuditCommand::Readers { mut after } => loop {
            let page = client.list_readers(after).await?;
            page.iter().try_for_each(|record| print_record(serde_json::to_string(record), format_readers(record)))?;
            let Some(last) = page.last() else { break after.0 };
            after = last.round;
        },
    };
    let text = format!("Records: {record_count}. Later ones follow --after {last}.");
    finish_with_gaps(
        context,
        json!({"record_count": record_count, "after": last}),
        text,
        client.get_record_gaps().await?,
    )
}

/// Adds to a command's result the records that the cluster has lost.
pub fn finish_with_gaps(
    context: &Context,
    mut result: serde_json::Value,
    mut text: String,
    gaps: RecordGaps,
) -> CommandResult {
    for (first, last) in &gaps.missing_rounds {
        text += &format!("\nThe records of rounds {first} to {last} are lost.");
    }
    for &time_ms in &gaps.action_gaps_at_ms {
        text += &format!("\nActions before the recovery at {} may be lost.", format_time(time_ms));
    }
    result["missing_rounds"] = json!(gaps.missing_rounds);
    result["action_gaps_at_ms"] = json!(gaps.action_gaps_at_ms);
    context.output.finish_command(&result, text, None)
}

fn read_receipt(path: &Path) -> Result<SignedReceipt> {
    serde_json::from_str(&read_limited_text(path, MAX_RECEIPT_BYTES)?)
        .map_err(|error| build_file_error("read", path, format!("it is not a receipt: {error}")))
}

pub async fn run_receipt_command(command: ReceiptCommand, context: &Context) -> CommandResult {
    match command {
        ReceiptCommand::Get { round, output, site } => {
            if output.exists() && read_receipt(&output).is_err() {
                return Err(build_file_error("replace", &output, "it is not a receipt").into());
            }
            let receipt = context.create_client()?.get_receipt(round, site).await?;
            let text = serde_json::to_string(&receipt).expect("a receipt has string keys") + "\n";
            write_private_file(&output, text.as_bytes())?;
            let text = format!("Saved the receipt for round {round} to {}.", output.display());
            context.output.finish_command(&receipt.statement, text, None)
        }
        ReceiptCommand::Verify { receipt: path, update, ca_certificate } => {
            let (ca_certificate, retired_ca_count) = match ca_certificate {
                Some(path) => (read_text(&path)?, 0),
                None => {
                    let credentials = Profile::load(context.get_profile_path()?)?.credentials;
                    (credentials.ca_certificate, credentials.retired_ca_count)
                }
            };
            let receipt = read_receipt(&path)?;
            let subject = if update.is_some() { "this update" } else { "an update" };
            let inclusion =
                verify_receipt(receipt, &ca_certificate, retired_ca_count, update.map(Update::Path)).await?;
            let Inclusion { round, site, weight, .. } = inclusion;
            let mut value = json!(inclusion);
            value["verified"] = true.into();
            let text = format!("Verified: round {round} includes {subject} of site {site}, with weight {weight}.");
            context.output.finish_command(&value, text, None)
        }
    }
}
