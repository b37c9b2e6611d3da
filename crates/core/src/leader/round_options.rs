//! The checks of a round's options that precede the log. Entries of earlier releases that fail them still apply.

use crate::cluster::{ClusterState, MAX_STALENESS, Round};
use crate::error::{Error, ErrorCode, Result, check_argument};
use crate::layout::TensorSpec;
use crate::protocol::control::{RoundOptions, Schedule};
use crate::sample::Sample;
use crate::step::Optimizer;
use crate::update_kind::UpdateKind;

/// Checks the options of `round open` or `schedule set`. `has_base` covers a schedule's base `latest`.
pub(super) fn check_new_options(state: &ClusterState, options: &RoundOptions, has_base: bool) -> Result<()> {
    state.check_base(options.base)?;
    let mut invited_count = state.list_eligible_sites(options).len();
    if let Some(Sample { site_count, .. }) = options.sample {
        let min_sites = options.min_sites;
        check_argument((min_sites as usize..=invited_count).contains(&(site_count as usize)), || {
            format!(
                "sample is {site_count}, but must be from min_sites, {min_sites}, to the number of sites, {invited_count}"
            )
        })?;
        invited_count = site_count as usize;
    }
    if let Some(quorum) = options.quorum {
        quorum.check_site_count(options.min_sites, invited_count)?;
    }
    options.optimizer.iter().try_for_each(|optimizer| state.check_unstepped_globs(optimizer))?;
    let message = describe_invalid_staleness(options, has_base)
        .or_else(|| describe_invalid_dtype(state, options))
        .or_else(|| describe_invalid_result_dtype(state, options))
        .or_else(|| describe_omission(state, options));
    message.map_or(Ok(()), |message| Err(Error::new(ErrorCode::InvalidArgument, message)))
}

/// For a round that is only checked or predicted. Its stale bases affect neither, and may be cold.
pub(super) fn omit_stale_bases(schedule: &Schedule) -> Schedule {
    let mut schedule = schedule.clone();
    schedule.options.max_staleness = 0;
    schedule
}

/// Returns the schedule's next round, unless a change of the model has invalidated its options, or sites
/// cannot read its base.
pub(super) fn build_checked_round(state: &ClusterState, schedule: &Schedule) -> Result<Round> {
    schedule.options.optimizer.iter().try_for_each(|optimizer| state.check_unstepped_globs(optimizer))?;
    let round = state.build_scheduled_round(&omit_stale_bases(schedule))?;
    if let Some(base) = round.base.filter(|&base| schedule.is_base_latest && state.is_hidden(base)) {
        let message = format!(
            "the schedule's base {base} is hidden from sites; `model publish` commits the weights that they may read"
        );
        return Err(Error::new(ErrorCode::InvalidArgument, message));
    }
    Ok(round)
}

fn describe_invalid_staleness(options: &RoundOptions, has_base: bool) -> Option<String> {
    let requirement = match options.max_staleness {
        0 => return None,
        _ if options.get_update_kind() != UpdateKind::Deltas => "that needs --updates deltas".into(),
        _ if !has_base => "that needs --base".into(),
        1..=MAX_STALENESS => return None,
        _ => format!("must be at most {MAX_STALENESS}"),
    };
    Some(format!("max_staleness is {}, but {requirement}", options.max_staleness))
}

fn describe_invalid_dtype(state: &ClusterState, options: &RoundOptions) -> Option<String> {
    let requirement = match options.get_update_kind() {
        _ if options.update_dtype.is_f32() => return None,
        UpdateKind::Weights => "that needs --updates deltas, because rounding weights would discard the training",
        _ if state.get_model().layout.tensors.iter().any(TensorSpec::is_narrowable) => return None,
        _ => "that rounds only F32 tensors, and the model has none besides copied ones and running statistics",
    };
    Some(format!("update_dtype is {}, but {requirement}", options.update_dtype))
}

fn describe_invalid_result_dtype(state: &ClusterState, options: &RoundOptions) -> Option<String> {
    (!options.result_dtype.is_f32() && !state.get_model().can_round_results()).then(|| {
        format!(
            "result_dtype is {}, but that needs a model with F32 tensors besides copied ones and running statistics, and \
             without 16-bit tensors under --output-dtype f32",
            options.result_dtype
        )
    })
}

/// Sites keep sending what they sent before, so a default must not drop the optimizer or switch deltas to weights.
fn describe_omission(state: &ClusterState, options: &RoundOptions) -> Option<String> {
    let is_optimizer_omitted = options.optimizer.is_none() && !options.is_optimizer_disabled;
    let is_kind_omitted = options.updates.is_none() && options.get_update_kind() == UpdateKind::Weights;
    let describe_difference = |source: String, optimizer: Option<&Optimizer>, kind| match optimizer {
        Some(optimizer) if is_optimizer_omitted => Some(format!(
            "{source} has an optimizer ({optimizer}); repeat its options, or pass --optimizer none to commit the mean"
        )),
        _ if is_kind_omitted && kind == UpdateKind::Deltas => {
            Some(format!("{source} takes deltas; pass --updates deltas, or --updates weights once sites send those"))
        }
        _ => None,
    };
    let scheduled = state.schedule.as_ref().and_then(|Schedule { options, .. }| {
        describe_difference("the schedule".into(), options.optimizer.as_ref(), options.get_update_kind())
    });
    scheduled.or_else(|| {
        let round =
            state.iterate_rounds_with_sites().flat_map(|id| state.load_round(id)).find(|round| round.has_sites())?;
        describe_difference(format!("round {}", round.shape.round), round.get_optimizer(), round.get_update_kind())
    })
}
