//! `round` and `schedule`.

use std::time::Duration;

use clap::{Args, Subcommand};
use serde_json::json;
use shardfold_config::{parse_duration, parse_site_list};
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::ids::{RoundId, SiteId};
use shardfold_core::metrics::{MetricValue, MetricValues};
use shardfold_core::protocol::control::{Quorum, RoundChange, RoundOptions, Schedule};
use shardfold_core::protocol::view::{RoundState, RoundView};
use shardfold_core::sample::Sample;

use super::optimizer::OptimizerArguments;
use super::round_text::{format_explanation, format_round, format_round_list, format_schedule};
use crate::context::Context;
use crate::output::CommandResult;

const DEFAULT_CUTOFF: Duration = Duration::from_secs(5 * 60);
const DEFAULT_DEADLINE: Duration = Duration::from_secs(20 * 60);
const DEFAULT_GRACE: Duration = Duration::from_secs(30);
const BACK_TO_BACK_INTERVAL: Duration = Duration::from_secs(1);

/// The alias keeps clap from reading a `Vec` as a repeated option.
type SiteList = Vec<SiteId>;

#[derive(Subcommand)]
pub enum RoundCommand {
    /// Open the next round (operator)
    Open {
        #[command(flatten)]
        options: Box<RoundArguments>,
        /// Refuse updates that were not trained from this round
        #[arg(long, value_name = "N")]
        base: Option<RoundId>,
    },
    /// Refuse further offers now (operator)
    Cutoff(RoundNumber),
    /// Wait until a round commits or aborts; exits 4 on an abort
    Wait(RoundNumber),
    /// Show a round's state and sites
    Show(RoundNumber),
    /// Show what a round is or was waiting for (operator)
    Explain(RoundNumber),
    /// Say that this site will not offer, so that the round need not wait for it (site)
    Decline(RoundNumber),
    /// End a round without a result (operator)
    Abort(RoundNumber),
    /// Exempt a committed round from --keep-rounds (operator)
    Pin(RoundNumber),
    /// Undo `round pin` (operator)
    Unpin(RoundNumber),
    /// Delete a committed round's result (operator)
    Delete(RoundNumber),
    /// Attach an evaluator's metrics to a committed round (operator)
    Attach {
        /// The round number
        #[arg(value_name = "N")]
        round: RoundId,
        /// A number such as accuracy=0.83; it replaces an attached value of that name
        #[arg(long = "metric", value_name = "NAME=VALUE", value_parser = parse_metric, required = true)]
        metrics: Vec<MetricArgument>,
    },
    /// List the rounds
    List,
    /// Wait for an open round that invites this site
    Next {
        /// Wait for a round above this one
        #[arg(long, value_name = "N", default_value = "0")]
        after: RoundId,
    },
}

#[derive(Args)]
pub struct RoundNumber {
    /// The round number
    #[arg(value_name = "N")]
    round: RoundId,
}

#[derive(Args)]
pub struct RoundArguments {
    /// The invited sites, such as 1-8,100 [default: every site]
    #[arg(long, value_parser = parse_site_list, value_name = "LIST")]
    sites: Option<SiteList>,
    /// Invite only this many of the sites, drawn at random for each round
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    sample: Option<u32>,
    /// Makes --sample repeatable: equal seeds, round numbers and sites give equal samples [default: random]
    #[arg(long, value_name = "SEED")]
    sample_seed: Option<u64>,
    /// Refuse offers after this time, counted from the opening [default: 5m, or in a schedule 90% of --every if that
    /// is later; never after the deadline]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    cutoff: Option<Duration>,
    /// Drop sites that are much slower than the others and miss this time, counted from the opening [default: 15m
    /// after the cutoff, and at least 20m; in a schedule, 95% of --every if that is after the cutoff]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    deadline: Option<Duration>,
    /// Drop any site whose upload takes this much longer than from its offer to the deadline, whatever the cause
    /// [default: as long as --deadline, and at least 5m; 0s if the cutoff equals the deadline]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    max_overtime: Option<Duration>,
    /// Abort the round if fewer sites are accepted
    #[arg(long, value_name = "COUNT", default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    min_sites: u32,
    /// Do not wait for absent sites: refuse offers --grace after this many sites have offered, unless --cutoff is earlier
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    quorum: Option<u32>,
    /// How long the other sites can still offer once --quorum is reached [default: 30s]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    grace: Option<Duration>,
    /// Sites per pass [default: chosen from the site count]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    pass_size: Option<u32>,
    #[command(flatten)]
    optimizer: OptimizerArguments,
}

pub type MetricArgument = (String, f64);

/// The value follows the last `=`, so a name may contain one.
pub fn parse_metric(text: &str) -> Result<MetricArgument, &'static str> {
    let pair = text.rsplit_once('=').and_then(|(name, value)| Some((name.trim().into(), value.trim().parse().ok()?)));
    pair.ok_or("expected NAME=NUMBER, such as loss=2.31")
}

pub fn collect_metrics(arguments: Vec<MetricArgument>) -> Result<MetricValues, Error> {
    let mut metrics = MetricValues::new();
    for (name, value) in arguments {
        if metrics.insert(name.clone(), MetricValue(value)).is_some() {
            return Err(Error::new(ErrorCode::InvalidArgument, format!("--metric names {name:?} twice")));
        }
    }
    Ok(metrics)
}

/// Applies the defaults, and returns the cutoff and the deadline in milliseconds. `every` is a schedule's interval.
pub fn resolve_round_times(
    cutoff: Option<Duration>,
    deadline: Option<Duration>,
    every: Option<Duration>,
) -> (u64, u64) {
    // Sites download one after the other and then train, so their offers arrive over most of a period.
    let latest = deadline.unwrap_or(Duration::MAX);
    let offer_period = every.unwrap_or_default().min(latest) / 10 * 9;
    let cutoff = cutoff.unwrap_or(DEFAULT_CUTOFF.max(offer_period).min(latest));
    // The rest of the period is for computing the sums again without a dropped site.
    let period_deadline = every.map(|every| every / 20 * 19).filter(|&deadline| deadline > cutoff);
    let default_deadline =
        period_deadline.unwrap_or(DEFAULT_DEADLINE.max(cutoff.saturating_add(DEFAULT_DEADLINE - DEFAULT_CUTOFF)));
    (cutoff.as_millis() as u64, deadline.unwrap_or(default_deadline).as_millis() as u64)
}

pub fn resolve_quorum(site_count: Option<u32>, grace: Option<Duration>) -> Result<Option<Quorum>, Error> {
    if site_count.is_none() && grace.is_some() {
        return Err(Error::new(
            ErrorCode::InvalidArgument,
            "grace needs a quorum, the number of offers that starts it",
        ));
    }
    Ok(site_count.map(|site_count| Quorum { site_count, grace_ms: grace.unwrap_or(DEFAULT_GRACE).as_millis() as u64 }))
}

pub fn resolve_sample(site_count: Option<u32>, seed: Option<u64>) -> Result<Option<Sample>, Error> {
    if site_count.is_none() && seed.is_some() {
        return Err(Error::new(
            ErrorCode::InvalidArgument,
            "sample_seed needs a sample, the number of sites to invite",
        ));
    }
    // JSON readers that use float64 keep 53 bits.
    Ok(site_count.map(|site_count| Sample { site_count, seed: seed.unwrap_or_else(|| rand::random::<u64>() >> 11) }))
}

/// Returns a schedule's interval. With a quorum, rounds run back to back by default.
pub fn resolve_interval(every: Option<Duration>, has_quorum: bool) -> Result<Duration, Error> {
    let message = "a schedule needs an interval (--every), or a quorum (--quorum) to run rounds back to back";
    every.or(has_quorum.then_some(BACK_TO_BACK_INTERVAL)).ok_or_else(|| Error::new(ErrorCode::InvalidArgument, message))
}

impl RoundArguments {
    fn build_options(self, base: Option<RoundId>, every: Option<Duration>) -> Result<RoundOptions, Error> {
        let (cutoff_ms, deadline_ms) = resolve_round_times(self.cutoff, self.deadline, every);
        Ok(RoundOptions {
            sites: self.sites,
            sample: resolve_sample(self.sample, self.sample_seed)?,
            cutoff_ms,
            deadline_ms,
            max_overtime_ms: self.max_overtime.map(|overtime| overtime.as_millis() as u64),
            min_sites: self.min_sites,
            quorum: resolve_quorum(self.quorum, self.grace)?,
            base,
            pass_size: self.pass_size,
            ..self.optimizer.build_round_options()?
        })
    }
}

#[derive(Subcommand)]
pub enum ScheduleCommand {
    /// Open rounds at a fixed interval or back to back, replacing any earlier schedule (operator)
    Set {
        /// The least time between two openings; a round never opens before the previous one ends [default with
        /// --quorum: 1s, which runs rounds back to back]
        #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
        every: Option<Duration>,
        #[command(flatten)]
        options: Box<RoundArguments>,
        /// Refuse updates that were not trained from the latest committed round
        #[arg(long, value_name = "latest", value_parser = ["latest"], num_args = 0..=1, default_missing_value = "latest")]
        base: Option<String>,
    },
    /// Stop opening rounds; a live round continues (operator)
    Clear,
}

pub async fn run_round_command(command: RoundCommand, context: &Context) -> CommandResult {
    let (client, output) = (context.create_client()?, context.output);
    let view = match command {
        RoundCommand::Open { options, base } => client.open_round(options.build_options(base, None)?).await?,
        RoundCommand::Cutoff(number) => client.change_round(number.round, RoundChange::Cutoff).await?,
        RoundCommand::Abort(number) => client.change_round(number.round, RoundChange::Abort).await?,
        RoundCommand::Pin(number) => client.change_round(number.round, RoundChange::Pin).await?,
        RoundCommand::Unpin(number) => client.change_round(number.round, RoundChange::Unpin).await?,
        RoundCommand::Delete(number) => client.change_round(number.round, RoundChange::Delete).await?,
        RoundCommand::Attach { round, metrics } => client.attach_metrics(round, collect_metrics(metrics)?).await?,
        RoundCommand::Show(number) => client.get_round(number.round).await?,
        RoundCommand::Next { after } => client.wait_next_round(after).await?,
        RoundCommand::Wait(number) => {
            let view = client.wait_round(number.round).await?;
            return output.finish_command(&view, format_round(&view), get_abort_error(&view));
        }
        RoundCommand::Explain(number) => {
            let explanation = client.explain_round(number.round).await?;
            return output.finish_command(&explanation, format_explanation(&explanation), None);
        }
        RoundCommand::Decline(RoundNumber { round }) => {
            client.decline_round(round).await?;
            let value = json!({"round": round, "state": "declined"});
            return output.finish_command(&value, format!("Declined round {round}."), None);
        }
        RoundCommand::List => {
            let rounds = client.list_rounds().await?;
            let value = json!({"round": rounds.iter().map(|summary| summary.round).max(), "rounds": rounds});
            return output.finish_command(&value, format_round_list(&rounds), None);
        }
    };
    output.finish_command(&view, format_round(&view), None)
}

pub fn get_abort_error(view: &RoundView) -> Option<Error> {
    let reason = view.abort_reason.as_deref().unwrap_or("no reason is recorded");
    (view.state == RoundState::Aborted)
        .then(|| Error::new(ErrorCode::Aborted, format!("round {} aborted: {reason}", view.round)))
}

pub async fn run_schedule_command(command: ScheduleCommand, context: &Context) -> CommandResult {
    let schedule = match command {
        ScheduleCommand::Set { every, options, base } => {
            let every = resolve_interval(every, options.quorum.is_some())?;
            let options = options.build_options(None, Some(every))?;
            Some(Schedule { every_ms: every.as_millis() as u64, options, is_base_latest: base.is_some() })
        }
        ScheduleCommand::Clear => None,
    };
    context.create_client()?.set_schedule(schedule.clone()).await?;
    context.output.finish_command(&json!({"schedule": schedule}), format_schedule(schedule.as_ref()), None)
}
