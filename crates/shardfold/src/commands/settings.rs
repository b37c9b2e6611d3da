//! `settings`: the cluster options that can change after creation.

use std::num::NonZeroU32;
use std::time::Duration;

use clap::Subcommand;
use shardfold_config::parse_duration;
use shardfold_core::constant::Constant;
use shardfold_core::settings::{ClusterSettings, ReadAccess, SettingValue};

use super::optimizer::build_variant_parser;
use crate::context::Context;
use crate::deploy::options::parse_copy_count;
use crate::output::{CommandResult, format_millis};

#[derive(Subcommand)]
pub enum SettingsCommand {
    /// Show the settings
    Show,
    /// Change the given settings; those of norms and content proofs apply from the next round (operator)
    #[group(required = true, multiple = true)]
    Set {
        /// Drop a site that holds up a round in silence for this long
        #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
        site_timeout: Option<Duration>,
        /// How many committed rounds to keep, besides pinned ones; older ones are deleted
        #[arg(long, value_parser = parse_retention, value_name = "COUNT|all")]
        keep_rounds: Option<Retention>,
        /// In how many failure domains to keep each committed round; a third copy follows the commit
        #[arg(long, value_parser = parse_copy_count, value_name = "2|3")]
        copies: Option<usize>,
        /// Refuse an update whose Euclidean norm is above this
        #[arg(long, value_parser = parse_limit, value_name = "X|none")]
        max_norm: Option<Limit>,
        /// Refuse an update that has an absolute value above this
        #[arg(long, value_parser = parse_limit, value_name = "X|none")]
        max_magnitude: Option<Limit>,
        /// Refuse an update whose norm is above this multiple of the median norm
        #[arg(long, value_parser = parse_ratio, value_name = "X|none")]
        max_norm_ratio: Option<Limit>,
        /// Check every added value against its offer: refuse clients before 0.5.0, and resend only whole blocks
        #[arg(long, value_name = "true|false", hide_possible_values = true)]
        require_content_proof: Option<bool>,
        /// With `contributors`, a site reads only the rounds that include it or that it is invited to train from
        #[arg(long, value_parser = build_variant_parser::<ReadAccess>(&["all", "contributors"]))]
        read_access: Option<ReadAccess>,
    },
}

/// A count of rounds. `None` keeps all.
#[derive(Clone, Copy)]
pub struct Retention(Option<u32>);

fn parse_retention(text: &str) -> Result<Retention, &'static str> {
    if text == "all" {
        return Ok(Retention(None));
    }
    text.parse().map(|count: NonZeroU32| Retention(Some(count.get()))).map_err(|_| "expected a count from 1, or `all`")
}

#[derive(Clone, Copy)]
pub struct Limit(Option<f32>);

fn parse_limit(text: &str) -> Result<Limit, &'static str> {
    match text.parse() {
        Ok(limit @ f32::MIN_POSITIVE..=f32::MAX) => Ok(Limit(Some(limit))),
        _ if text == "none" => Ok(Limit(None)),
        _ => Err("expected a finite float32 above 0, or `none`"),
    }
}

fn parse_ratio(text: &str) -> Result<Limit, &'static str> {
    let limit = parse_limit(text).ok().filter(|Limit(ratio)| ratio.is_none_or(|ratio| ratio > 1.0));
    limit.ok_or("expected a finite float32 above 1, or `none`")
}

pub async fn run_settings_command(command: SettingsCommand, context: &Context) -> CommandResult {
    let client = context.create_client()?;
    if let SettingsCommand::Set {
        site_timeout,
        keep_rounds,
        copies,
        max_norm,
        max_magnitude,
        max_norm_ratio,
        require_content_proof,
        read_access,
    } = command
    {
        let get_constant = |Limit(limit)| limit.map(Constant);
        let values = [
            site_timeout.map(|timeout| SettingValue::SiteTimeoutMs(timeout.as_millis() as u64)),
            keep_rounds.map(|Retention(count)| SettingValue::KeepRounds(count)),
            copies.map(SettingValue::Copies),
            max_norm.map(get_constant).map(SettingValue::MaxNorm),
            max_magnitude.map(get_constant).map(SettingValue::MaxMagnitude),
            max_norm_ratio.map(get_constant).map(SettingValue::MaxNormRatio),
            require_content_proof.map(SettingValue::IsContentProofRequired),
            read_access.map(SettingValue::ReadAccess),
        ];
        client.change_settings(values.into_iter().flatten().collect()).await?;
    }
    let (_, settings) = client.get_directory().await?;
    context.output.finish_command(&settings, format_settings(&settings), None)
}

pub fn format_settings(settings: &ClusterSettings) -> String {
    let kept = settings.keep_rounds.map_or_else(|| "all".to_owned(), |count| count.to_string());
    let limits: String =
        [("norm", settings.max_norm), ("magnitude", settings.max_magnitude), ("norm ratio", settings.max_norm_ratio)]
            .into_iter()
            .filter_map(|(name, limit)| Some(format!(", max {name} {:?}", limit?.0)))
            .collect();
    let access = if settings.read_access == ReadAccess::Contributors { ", read access: contributors" } else { "" };
    let proof = if settings.is_content_proof_required { ", content proof required" } else { "" };
    format!(
        "Settings: site timeout {}, kept rounds: {kept}, copies: {}{limits}{proof}{access}",
        format_millis(settings.site_timeout_ms),
        settings.copies
    )
}
