//! Rounds, explanations and schedules as text.

use shardfold_config::format_size;
use shardfold_core::constant::Constant;
use shardfold_core::geometry::RoundKind;
use shardfold_core::metrics::MetricValue;
use shardfold_core::protocol::control::Schedule;
use shardfold_core::protocol::view::{Explanation, RoundSummary, RoundView, Straggler};
use shardfold_core::update_kind::UpdateKind;

use crate::output::{format_millis, format_sites, format_table, format_time, format_variant, sanitize_text};

pub fn format_round(view: &RoundView) -> String {
    let format_offset = |time_ms: u64| format_millis(time_ms.saturating_sub(view.opened_at_ms));
    let retention = format_retention(view.is_pinned, view.is_deleted);
    let mut lines = vec![
        format!("Round {}: {} {retention}", view.round, format_variant(&view.state)).trim_end().to_owned(),
        format!("  kind      {}", format_round_kind(view.kind, view.is_rollback)),
        format!("  opened    {}", format_time(view.opened_at_ms)),
    ];
    // The one site of a published round stands for the operator, who chose neither its ID nor the times.
    let has_sites = view.kind == RoundKind::Average && !view.is_rollback;
    if has_sites {
        lines.push(format!("  cutoff    after {}", format_offset(view.cutoff_at_ms)));
        lines.extend(view.quorum.as_ref().map(|quorum| {
            let state = quorum
                .reached_at_ms
                .map_or("not reached".into(), |at_ms| format!("reached after {}", format_offset(at_ms)));
            format!("  quorum    {}; {state}", format_quorum(quorum.site_count, quorum.grace_ms))
        }));
        lines.push(format!("  deadline  after {}", format_offset(view.deadline_at_ms)));
        lines.extend(view.max_overtime_ms.map(|time_ms| format!("  overtime  at most {}", format_millis(time_ms))));
    }
    lines.extend(view.ended_at_ms.map(|time_ms| format!("  ended     after {}", format_offset(time_ms))));
    lines.extend(view.base.map(|base| format!("  base      round {base}")));
    lines.extend(has_sites.then(|| format!("  updates   {}", format_updates(view.updates, view.max_staleness))));
    lines.extend((!view.update_dtype.is_f32()).then(|| format!("  dtype     {}", view.update_dtype)));
    lines.extend((!view.result_dtype.is_f32()).then(|| format!("  result    {}", view.result_dtype)));
    lines.extend(view.optimizer.as_ref().map(|optimizer| format!("  optimizer {optimizer}")));
    let step_count = view.learning_rate_step_count;
    lines.extend((step_count > 0).then(|| format!("  steps     {step_count} of the learning-rate schedule")));
    for (label, sites) in [("invited", &view.invited), ("offered", &view.offered), ("accepted", &view.accepted)] {
        lines.extend(has_sites.then(|| format!("  {label:9} {}", format_sites(sites))));
    }
    for &base in &view.stale_bases {
        let sites: Vec<_> =
            view.offers.iter().filter(|offer| offer.base == Some(base)).map(|offer| offer.site).collect();
        lines.extend((!sites.is_empty()).then(|| format!("  stale     {} (from round {base})", format_sites(&sites))));
    }
    if has_sites {
        lines.extend(format_value_range("norm", view.offers.iter().filter_map(|offer| offer.norm)));
        lines.extend(format_value_range("magnitude", view.offers.iter().filter_map(|offer| offer.max_magnitude)));
    }
    lines.extend(view.metrics.means.iter().map(|(name, &mean)| {
        let site_count = view.metrics.site_counts.get(name).map(|count| format!(" (sites: {count})"));
        format!("  metric    {}{}", format_metric(name, mean), site_count.unwrap_or_default())
    }));
    lines.extend(
        view.metrics.evaluation.iter().map(|(name, &value)| format!("  attached  {}", format_metric(name, value))),
    );
    lines.extend(view.outliers.iter().map(|outlier| format!("  outlier   {outlier}")));
    lines.extend(view.refused.iter().map(|refusal| {
        let (reason, message) = (format_variant(&refusal.reason), sanitize_text(&refusal.message));
        format!("  refused   {} ({reason}): {message}", refusal.site)
    }));
    lines.extend(view.abort_reason.as_deref().map(|reason| format!("  aborted   {}", sanitize_text(reason))));
    lines.join("\n")
}

/// Shows the value with 7 significant digits, which hides the rounding errors of a mean.
fn format_metric(name: &str, MetricValue(value): MetricValue) -> String {
    let rounded: f64 = format!("{value:.6e}").parse().unwrap_or(value);
    format!("{}={rounded:?}", sanitize_text(name))
}

fn format_quorum(site_count: u32, grace_ms: u64) -> String {
    format!("{site_count} with a grace of {}", format_millis(grace_ms))
}

pub fn format_round_kind(kind: RoundKind, is_rollback: bool) -> String {
    if is_rollback { "rollback".into() } else { format_variant(&kind) }
}

fn format_retention(is_pinned: bool, is_deleted: bool) -> &'static str {
    match (is_pinned, is_deleted) {
        (_, true) => "(deleted)",
        (true, _) => "(pinned)",
        _ => "",
    }
}

fn format_updates(kind: UpdateKind, max_staleness: u32) -> String {
    if max_staleness == 0 { kind.to_string() } else { format!("{kind} with a staleness of at most {max_staleness}") }
}

fn format_value_range(label: &str, values: impl Iterator<Item = Constant>) -> Option<String> {
    let (minimum, maximum) =
        values.map(|value| (value.0, value.0)).reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))?;
    Some(format!("  {label:9} {minimum:.2e} to {maximum:.2e}"))
}

pub fn format_round_list(rounds: &[RoundSummary]) -> String {
    let rows = rounds.iter().map(|summary| {
        let duration_ms = summary.ended_at_ms.map(|time_ms| time_ms.saturating_sub(summary.opened_at_ms));
        [
            summary.round.to_string(),
            format!("{} {}", format_variant(&summary.state), format_retention(summary.is_pinned, summary.is_deleted)),
            format_round_kind(summary.kind, summary.is_rollback),
            format_time(summary.opened_at_ms),
            duration_ms.map(format_millis).unwrap_or_default(),
            summary.offered_count.to_string(),
            summary.accepted_count.to_string(),
            summary.refused_count.to_string(),
        ]
    });
    format_table(["ROUND", "STATE", "KIND", "OPENED", "DURATION", "OFFERED", "ACCEPTED", "REFUSED"], rows)
}

pub fn format_explanation(explanation: &Explanation) -> String {
    let (state, elapsed) = (format_variant(&explanation.state), format_millis(explanation.elapsed_ms));
    let mut summary = format!("Round {}: {state} after {elapsed}", explanation.round);
    let measurements = &explanation.measurements;
    // The counts are 0 also when this leader did not measure the round.
    if measurements.received_bytes > 0 {
        let [received, resent] = [measurements.received_bytes, measurements.resent_bytes].map(format_size);
        summary += &format!("; received {received}, of which {resent} were resent");
    }
    let mut lines = vec![summary];
    lines.extend(measurements.findings.iter().map(|finding| format!("- {}", sanitize_text(finding))));
    lines.extend(format_stragglers(&measurements.stragglers));
    if !measurements.aggregators.is_empty() {
        let rows = measurements.aggregators.iter().map(|(name, times)| {
            let [network, resends, sites, credit, disk, idle] =
                [times.network_ms, times.resend_ms, times.site_ms, times.credit_ms, times.disk_ms, times.idle_ms]
                    .map(format_millis);
            [name.clone(), network, resends, sites, credit, disk, idle]
        });
        lines.push(String::new());
        lines.push(format_table(["AGGREGATOR", "NETWORK", "RESENDS", "SITES", "CREDIT", "DISK", "IDLE"], rows));
    }
    lines.join("\n")
}

pub fn format_stragglers(stragglers: &[Straggler]) -> Option<String> {
    let items: Vec<_> = stragglers
        .iter()
        .map(|straggler| format!("{} ({})", straggler.site, format_millis(straggler.lag_ms)))
        .collect();
    (!items.is_empty()).then(|| format!("Slowest sites: {}", items.join(", ")))
}

pub fn format_schedule(schedule: Option<&Schedule>) -> String {
    let Some(Schedule { every_ms, options, is_base_latest }) = schedule else { return "Schedule: none".to_owned() };
    format!(
        "Schedule: every {}, sites {}{}, cutoff {}{}, deadline {}, overtime {}, at least {} sites, {}{}{}{}{}{}",
        format_millis(*every_ms),
        options.sites.as_deref().map_or_else(|| "all".to_owned(), format_sites),
        options.sample.map(|sample| format!(" (a sample of {})", sample.site_count)).unwrap_or_default(),
        format_millis(options.cutoff_ms),
        options
            .quorum
            .map(|quorum| format!(", quorum {}", format_quorum(quorum.site_count, quorum.grace_ms)))
            .unwrap_or_default(),
        format_millis(options.deadline_ms),
        format_millis(options.get_max_overtime_ms()),
        options.min_sites,
        format_updates(options.get_update_kind(), options.max_staleness),
        if options.update_dtype.is_f32() { String::new() } else { format!(", updates in {}", options.update_dtype) },
        if options.result_dtype.is_f32() { String::new() } else { format!(", results in {}", options.result_dtype) },
        if *is_base_latest { ", based on the latest committed round" } else { "" },
        options.optimizer.as_ref().map(|optimizer| format!("; optimizer {optimizer}")).unwrap_or_default(),
        options.learning_rate_schedule.map(|rates| format!(", with {rates}")).unwrap_or_default(),
    )
}
