//! What a round is or was waiting for.

use super::Leader;
use super::copies::iterate_digests;
use super::live::LiveState;
use super::period::measure_period;
use crate::cluster::{ClusterState, Round, RoundMeasurements};
use crate::ids::{NodeName, SiteId, UnixMillis};
use crate::protocol::report::{RoundProgress, TimeBreakdown};
use crate::protocol::view::{Explanation, Measurements, Period, PeriodParts, QuorumView, RoundState};

/// The most sites or aggregators in one list.
pub(super) const LISTED_COUNT: usize = 10;

fn format_seconds(duration_ms: u64) -> String {
    format!("{:.1} s", duration_ms as f64 / 1000.0)
}

/// Returns the first items and the number of the others, or `None` if there is no item.
pub(super) fn format_list<T: ToString>(items: impl IntoIterator<Item = T>) -> Option<String> {
    let mut items = items.into_iter();
    let listed: Vec<_> = items.by_ref().take(LISTED_COUNT).map(|item| item.to_string()).collect();
    match items.count() {
        0 => (!listed.is_empty()).then(|| listed.join(", ")),
        count => Some(format!("{} and {count} more", listed.join(", "))),
    }
}

pub(super) fn format_sites(sites: &[SiteId]) -> String {
    format!("{} {}", if sites.len() == 1 { "site" } else { "sites" }, format_list(sites).unwrap_or_default())
}

fn describe_times((name, times): &(NodeName, TimeBreakdown)) -> String {
    let [network, resend, site, credit, disk] =
        [times.network_ms, times.resend_ms, times.site_ms, times.credit_ms, times.disk_ms].map(format_seconds);
    format!(
        "{name} was busy longest: {network} on the network, {resend} on resends, {site} waiting for sites, {credit} \
         for credit and {disk} for its disk."
    )
}

/// Returns the site that offered last, in a round of several sites that did not wait until its cutoff.
///
/// A drop overwrites the version of a site's offer, so the site is unknown if a drop followed the last other offer.
fn find_last_offer(round: &Round) -> Option<SiteId> {
    let (&site, member) = round.members.iter().max_by_key(|(_, member)| member.changed_at)?;
    let are_all_decided = round.members.len() + round.withdrawn_count as usize == round.invited.len();
    (are_all_decided && round.invited.len() > 1 && !member.is_dropped).then_some(site)
}

fn describe_quorum(round: &Round, undecided_count: usize) -> Option<String> {
    let QuorumView { site_count, grace_ms, reached_at_ms } = round.build_quorum_view()?;
    let (offer_count, grace) = (round.count_quorum_offers(), format_seconds(grace_ms));
    let state = match reached_at_ms.map(|at_ms| format_seconds(at_ms - round.opened_at_ms)) {
        Some(time) if round.find_cutoff_quorum().is_some() => {
            format!("was reached after {time}, which set the cutoff {grace} later")
        }
        Some(time) => format!("was reached after {time}, less than its grace of {grace} before the cutoff"),
        None if undecided_count == 0 => "was not reached".into(),
        None if offer_count as usize + undecided_count < site_count as usize => {
            format!("is out of reach: it has {offer_count}, and only {undecided_count} more can offer")
        }
        None => format!("has {offer_count} so far, and sets the cutoff {grace} after the last"),
    };
    Some(format!("The quorum of {site_count} offers {state}."))
}

/// Returns what the replicated state alone tells.
pub(super) fn list_logged_findings(round: &Round) -> Vec<String> {
    let mut findings = Vec::new();
    findings.extend(round.abort_reason.iter().map(|reason| format!("The round was aborted: {reason}.")));
    let undecided: Vec<SiteId> = round.iterate_undecided_sites().collect();
    if round.is_unannounced() {
        findings.push("The round starts once aggregators in two failure domains have stored its opening.".into());
    } else if !undecided.is_empty() {
        findings
            .push(format!("The round is waiting for an offer from {}, or for the cutoff.", format_sites(&undecided)));
    } else if round.state != RoundState::Aborted {
        let cutoff = format_seconds(round.cutoff_at_ms.saturating_sub(round.opened_at_ms));
        let is_absent = |site: &SiteId| !round.members.contains_key(site);
        let absent: Vec<SiteId> = round.invited.iter().copied().filter(is_absent).collect();
        findings.push(match absent.len() {
            0 if let Some(site) = find_last_offer(round) => {
                format!("The last offer came after {cutoff}, from site {site}.")
            }
            0 => format!("The last offer came after {cutoff}."),
            _ => format!("The cutoff came after {cutoff}, without an offer from {}.", format_sites(&absent)),
        });
    }
    findings.extend(describe_quorum(round, undecided.len()));
    let dropped: Vec<SiteId> = round.members.iter().filter(|(_, m)| m.is_dropped).map(|(&site, _)| site).collect();
    if !dropped.is_empty() {
        findings.push(format!("Passes were computed again without the dropped {}.", format_sites(&dropped)));
    }
    findings
}

fn describe_period(period: &Period) -> [String; 2] {
    let training_label = if period.before_opening_ms > 0 { "training and waiting for the opening" } else { "training" };
    let describe_parts = |parts: PeriodParts| {
        let [download, training, hashing, upload] =
            [parts.download_ms, parts.training_ms, parts.hashing_ms, parts.upload_ms].map(format_seconds);
        format!("download {download}, {training_label} {training}, hashing {hashing}, upload {upload}")
    };
    let [duration, before_opening] = [period.period_ms, period.before_opening_ms].map(format_seconds);
    let (count, mean, last) = (period.site_count, describe_parts(period.mean), describe_parts(period.last));
    [
        format!(
            "The period took {duration}, {before_opening} of it before the opening. Mean of {count} sites: {mean}."
        ),
        format!("Site {} offered last of them: {last}.", period.last_site),
    ]
}

fn build_explanation(round: &Round, measurements: Option<&RoundMeasurements>, now_ms: UnixMillis) -> Explanation {
    let mut measurements = measurements.map(|measured| measured.values.clone()).unwrap_or_default();
    let period_findings = measurements.period.iter().flat_map(describe_period).collect();
    measurements.findings = [list_logged_findings(round), period_findings, measurements.findings].concat();
    Explanation {
        round: round.shape.round,
        state: round.state,
        elapsed_ms: round.ended_at_ms.unwrap_or(now_ms).saturating_sub(round.opened_at_ms),
        last_offer_site: find_last_offer(round),
        measurements,
    }
}

/// Returns the explanation that every coordinator can give.
pub fn build_logged_explanation(state: &ClusterState, round: &Round) -> Explanation {
    build_explanation(round, state.observations.find_measurements(round), state.applied_at_ms)
}

impl Leader {
    pub(super) fn explain_round(&self, state: &ClusterState, round: &Round) -> Explanation {
        fail::fail_point!("leader-explain");
        let live = self.live.as_ref().filter(|live| live.round == round.shape.round);
        let current = live.map(|live| self.measure_round(state, live, round));
        let measurements = (current.as_ref())
            .or_else(|| self.observations.local.find_measurements(round))
            .or_else(|| state.observations.find_measurements(round));
        let mut explanation = build_explanation(round, measurements, self.clock.get_wall_time());
        if measurements.is_none() {
            explanation.measurements.findings.push("No measurements of the round are kept.".into());
        }
        explanation
    }

    pub(super) fn measure_round(&self, state: &ClusterState, live: &LiveState, round: &Round) -> RoundMeasurements {
        let mut measured = Measurements {
            period: measure_period(state, round, &live.site_times),
            stragglers: live.sites.list_stragglers(LISTED_COUNT),
            ..Default::default()
        };
        for (_, aggregator) in self.aggregators.iterate_entries() {
            if let Some(progress) = &aggregator.progress {
                measured.aggregators.push((aggregator.spec.name.clone(), progress.times));
                measured.received_bytes += progress.received_bytes;
                measured.resent_bytes += progress.resent_bytes;
                measured.masked_bytes += progress.masked_bytes;
            }
        }
        measured.aggregators.sort_by_key(|(_, times)| std::cmp::Reverse(times.get_busy_ms()));
        measured.aggregators.truncate(LISTED_COUNT);

        let findings = &mut measured.findings;
        if round.is_live() {
            findings.extend(self.list_current_waits(live, round));
        }
        let is_throttled = |progress: &RoundProgress| 2 * progress.throttled_ms > progress.times.get_busy_ms();
        let throttled = self.aggregators.iterate_entries().filter(|(_, entry)| entry.progress.iter().any(is_throttled));
        findings.extend(format_list(throttled.map(|(_, aggregator)| &aggregator.spec.name)).map(|names| {
            format!("The cluster limited the uploads: {names} received at --max-ingress for most of the time.")
        }));
        findings.extend(measured.stragglers.first().map(|straggler| {
            format!("Site {} delayed the round longest: {}.", straggler.site, format_seconds(straggler.lag_ms))
        }));
        findings.extend(measured.aggregators.first().map(describe_times));
        let mut slow: Vec<_> = self.aggregators.iterate_entries().filter(|(_, entry)| entry.speed < 1.0).collect();
        slow.sort_by(|(_, left), (_, right)| left.speed.total_cmp(&right.speed));
        findings.extend(slow.iter().take(LISTED_COUNT).map(|(_, aggregator)| {
            let (name, percent, count) = (&aggregator.spec.name, aggregator.speed * 100.0, aggregator.slices.len());
            format!("{name} had {percent:.0}% of the median rate, and owns {count} slices.")
        }));
        let sources = self.aggregators.iterate_entries().filter(|(_, aggregator)| aggregator.moved_slice_count > 0);
        findings.extend(sources.take(LISTED_COUNT).map(|(_, aggregator)| {
            format!("{} slices moved away from {}.", aggregator.moved_slice_count, aggregator.spec.name)
        }));
        if live.invalidation_count > 0 {
            findings.push(format!("{} offers invalidated speculative passes.", live.invalidation_count));
        }
        RoundMeasurements { ended_at_ms: round.ended_at_ms, values: measured }
    }

    pub(super) fn list_current_waits(&self, live: &LiveState, round: &Round) -> Vec<String> {
        let mut findings = Vec::new();
        if live.sites.is_delay_common {
            findings
                .push("Most sites are delayed at once, which suggests a common cause, so drops take longer.".into());
        }
        if !live.sites.suspects.is_empty() {
            findings.push(format!("No bytes are arriving from {}.", format_sites(&live.sites.suspects)));
        } else if !live.sites.awaited_sites.is_empty() {
            findings.push(format!("The round is waiting for bytes from {}.", format_sites(&live.sites.awaited_sites)));
        }
        if self.aggregators.is_any_unknown() {
            findings.push("The leader is waiting for the reports of aggregators.".into());
            return findings;
        }
        let failed =
            self.aggregators.iterate_entries().filter(|(_, entry)| !entry.can_own() && !entry.slices.is_empty());
        let slice_count: usize = failed.clone().map(|(_, aggregator)| aggregator.slices.len()).sum();
        findings
            .extend(format_list(failed.map(|(_, aggregator)| &aggregator.spec.name)).map(|names| {
                format!("{slice_count} slices are waiting, because their owner is not working: {names}.")
            }));
        if !self.aggregators.can_replicate() {
            findings.push("The round is waiting for a working aggregator in a second failure domain.".into());
        }
        if self.is_round_waiting_for_space() {
            findings.push(
                "The round is waiting for disk space or memory: no aggregator can take a slice or its copy.".into(),
            );
        }
        if round.step.as_ref().is_some_and(|step| !step.imported_state.is_empty()) {
            findings.push("`model publish` is uploading optimizer state. If it has exited, abort the round.".into());
        } else if !round.list_due_step_outputs().is_empty() {
            findings.push("The aggregators are computing and copying the result and the optimizer state.".into());
        }
        let mut inputs = self.live.iter().flat_map(|live| live.iterate_inputs(round)).flat_map(iterate_digests);
        if let Some((key, _)) =
            inputs.find(|&(key, digest)| self.aggregators.iterate_valid_copies(key, digest).next().is_none())
        {
            findings.push(format!(
                "No holder of slice {} of the accepted partial sum or the base round is up. Start one, or abort the round.",
                key.slice
            ));
        }
        findings
    }
}
