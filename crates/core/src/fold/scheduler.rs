//! The policy: which segments send, which run ahead of their sums, and what the disk keeps.
//!
//! A snapshot and rates go in, and grants come out. No grant can make a sum wrong or exceed the memory.
//! docs/scheduling.md states the rules, and journal/scheduler.md what each gains.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use super::rates::{DROP_RATE_UPDATE_COUNT, RateMeter, Rates};
use crate::ids::{SiteId, SliceIndex};
use crate::settings::SpoolPolicy;

/// A pass is urgent once it needs this fraction of the time that all remaining work needs at the sender limit.
const URGENT_TIME_FRACTION: f64 = 0.7;
/// Among urgent passes, the first should lead the last by this fraction of its rows, because all later sums wait for it.
const FIRST_PASS_LEAD: f64 = 0.25;
/// A segment yields to a distant one once it leads by this fraction of the rows.
const YIELDING_LEAD: f64 = 0.05;
/// Below this masked fraction, a summary is better than spooled inputs.
const CHEAP_MASKED_FRACTION: f64 = 0.1;
/// Below this mean masked fraction, a blocked segment keeps its turn and runs ahead.
const CHEAP_ROUND_FRACTION: f64 = 0.25;
/// Inputs are spooled where at least this fraction of them is expected to be needed again.
const SPOOLED_RESEND_FRACTION: f64 = 0.18;
/// Below this many expected drops in a round, nothing is kept against dropouts.
const MIN_EXPECTED_DROP_COUNT: f64 = 0.5;
/// Work that the ingress can repeat within this time is not worth keeping on disk.
const MIN_KEPT_SECONDS: f64 = 10.0;
/// Passes wait this long for a blockage to end before they work around it.
const BLOCKED_DELAY: Duration = Duration::from_millis(200);
/// Masked lanes take about this fraction of a block's latency.
const MASKED_LATENCY_FRACTION: f64 = 0.25;
/// Passes wait this long before they send rows of which most will be resent.
const LAST_RESORT_DELAY: Duration = Duration::from_millis(1250);

#[derive(Default)]
pub(super) struct Snapshot {
    pub passes: Vec<PassStatus>,
    pub segments: Vec<SegmentStatus>,
    /// The rows of the owned slices, and of those among them whose accepted checkpoint has not arrived.
    pub row_count: usize,
    pub missing_checkpoint_row_count: usize,
    /// The input bytes that no row has taken yet.
    pub remaining_bytes: u64,
    /// This round's drops over the updates received in it.
    pub drop_rate: f64,
    pub member_count: usize,
    /// The time from a request to its block.
    pub latency_seconds: f64,
    /// The sites that hold credit and are not stalled. One that sends only masked lanes counts in proportion.
    pub sender_count: f64,
    pub first_undecided_group: Option<u32>,
    pub is_disk_keeping_up: bool,
    /// The spool has space for inputs, and its disk keeps up.
    pub can_spool: bool,
    /// The sites that the leader tells to connect, from the first needed one on.
    pub target_sites: Option<RangeInclusive<SiteId>>,
}

pub(super) struct PassStatus {
    pub group_index: u32,
    /// Indexes into `Snapshot::segments`.
    pub segments: Range<usize>,
    pub unstarted_row_count: usize,
    pub unwritten_row_count: usize,
    pub is_runnable: bool,
    pub is_barrier: bool,
    pub is_rebasing: bool,
    /// All its sites are among those that should be connected.
    pub are_sites_targeted: bool,
}

pub(super) struct SegmentStatus {
    pub site_count: usize,
    /// The sites whose next block is not spooled.
    pub sender_count: usize,
    pub missing_row_count: usize,
    /// The slice of the first missing row.
    pub next_slice: Option<SliceIndex>,
    /// The summarized rows that the sum has yet to take.
    pub lead_row_count: usize,
    /// The longest of its sites.
    pub round_trip: Duration,
    pub has_rows_in_flight: bool,
    /// No other site of its group can offer.
    pub is_decided: bool,
    /// Each site's next block can be had.
    pub is_available: bool,
    /// A site holds credit and has been silent for much longer than usual.
    pub is_stalled: bool,
    pub can_summarize: bool,
    /// What a rebase needs again.
    pub masked_fraction: f64,
}

/// What the disk keeps of a segment's rows.
#[derive(Clone, Copy, Default)]
pub(super) struct Retention {
    pub keeps_inputs: bool,
    /// Rows that go straight into a sum are summarized too, in case the upstream changes.
    pub keeps_summaries: bool,
    /// A row is summarized even if all its inputs are spooled.
    pub prefers_summaries: bool,
    /// Its rows leave the memory instead of waiting for the sum.
    pub is_evicting: bool,
}

#[derive(Clone, Copy)]
pub(super) struct SegmentGrant {
    pub index: usize,
    /// It collects rows that the sum cannot take yet.
    pub runs_ahead: bool,
    /// It asks the sites for spooled blocks where they answer sooner than the disk.
    pub may_resend: bool,
    /// It gets only the smallest window.
    pub is_yielding: bool,
}

#[derive(Default)]
pub(super) struct Grants {
    /// The segments that may collect rows, in the order in which they get memory.
    pub segments: Vec<SegmentGrant>,
    /// One for each segment.
    pub retentions: Vec<Retention>,
    /// How many leading passes may rebase their summaries.
    pub rebasing_pass_count: usize,
    /// The idle segments, and how many of their sites may send into the spool.
    pub prefetched_segments: Vec<usize>,
    pub prefetch_site_count: usize,
}

/// The scheduler's view of one pass.
struct Assessment {
    /// For how long its sum has been unable to advance.
    blocked_time: Option<Duration>,
    /// That time is long enough to justify a rebase.
    is_rebase_justified: bool,
    /// It would otherwise finish after all other work.
    is_urgent: bool,
    /// A resend after its last row would end after all other work.
    has_no_slack: bool,
    /// At least one drop is expected before it, which would discard its sum.
    is_provisional: bool,
    /// A site other than a segment's own may still drop out.
    is_at_risk: bool,
    /// An unreliable site before it, or in it, is still sending.
    follows_barrier: bool,
    missing_row_count: usize,
}

/// How a segment gets credit, in order of precedence.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Following,
    Ahead,
    /// Ahead, on bandwidth that nothing else uses, because most of the rows will be resent.
    LastResort,
    Waiting,
}

pub(super) struct CreditScheduler {
    pub meter: RateMeter,
    /// How many sites the last grants let send rows or masked lanes.
    pub granted_count: f64,
    spool_policy: SpoolPolicy,
    is_long_round: bool,
    /// By group.
    blocked_since: BTreeMap<u32, Duration>,
}

impl CreditScheduler {
    pub fn new(spool_policy: SpoolPolicy, rates: Rates, now: Duration) -> Self {
        let meter = RateMeter::new(rates, now);
        Self { meter, granted_count: 0.0, spool_policy, is_long_round: false, blocked_since: BTreeMap::new() }
    }

    /// Returns the rates with which the next round starts.
    pub fn get_next_rates(&self, snapshot: &Snapshot) -> Rates {
        let rates = self.meter.rates;
        let decay = DROP_RATE_UPDATE_COUNT / (DROP_RATE_UPDATE_COUNT + snapshot.member_count as f64);
        Rates { drop_rate: snapshot.drop_rate.max(decay * rates.drop_rate), ..rates }
    }

    pub fn compute_grants(&mut self, snapshot: &Snapshot, now: Duration) -> Grants {
        let capacity = self.meter.rates.capacity;
        self.is_long_round |= capacity > 0.0 && snapshot.remaining_bytes as f64 > MIN_KEPT_SECONDS * capacity;
        let assessments = self.assess_passes(snapshot, now);
        let masked_sum: f64 = snapshot.segments.iter().map(|segment| segment.masked_fraction).sum();
        let is_rebase_cheap = masked_sum < CHEAP_ROUND_FRACTION * snapshot.segments.len() as f64;
        let mut passes: Vec<_> = snapshot.passes.iter().zip(&assessments).collect();
        let may_rebase =
            |(status, pass): &&(&PassStatus, &Assessment)| status.are_sites_targeted && !pass.is_provisional;
        let mut grants =
            Grants { rebasing_pass_count: passes.iter().take_while(may_rebase).count(), ..Grants::default() };
        let mut modes = Vec::new();
        self.granted_count = 0.0;
        for &(status, pass) in &passes {
            for segment in &snapshot.segments[status.segments.clone()] {
                let mode = choose_mode(snapshot, status, pass, segment, is_rebase_cheap);
                modes.push(if segment.is_available && segment.missing_row_count > 0 { mode } else { Mode::Waiting });
                grants.retentions.push(self.choose_retention(snapshot, status, pass, segment, mode));
                self.granted_count +=
                    f64::from(status.is_rebasing) * segment.site_count as f64 * segment.masked_fraction;
            }
        }

        // All other passes may be waiting for this one, so it always gets credit, and memory before them.
        let first_index = modes.iter().position(|&mode| mode != Mode::Waiting);
        let is_first = |status: &PassStatus| first_index.is_some_and(|index| status.segments.contains(&index));
        passes.sort_by_key(|(status, pass)| {
            let later_fraction = 1.0 - status.segments.end as f64 / snapshot.segments.len() as f64;
            let lead_row_count = FIRST_PASS_LEAD * later_fraction * snapshot.row_count as f64;
            Reverse((is_first(status), pass.is_urgent.then_some(pass.missing_row_count + lead_row_count as usize)))
        });
        let sender_limit = self.meter.get_sender_limit();
        let mut is_idle: Vec<bool> = snapshot.segments.iter().map(|segment| segment.missing_row_count > 0).collect();
        for tier in [&[Mode::Following, Mode::Ahead][..], &[Mode::LastResort]] {
            for &(status, pass) in &passes {
                let is_admitted = pass.is_urgent || self.granted_count < sender_limit || is_first(status);
                for index in status.segments.clone().filter(|&index| tier.contains(&modes[index])) {
                    let (segment, runs_ahead) = (&snapshot.segments[index], modes[index] != Mode::Following);
                    if is_admitted || segment.sender_count == 0 {
                        let is_moving = runs_ahead || segment.lead_row_count == 0 || segment.has_rows_in_flight;
                        let may_resend = is_admitted && !snapshot.can_spool;
                        let sender_count = if may_resend { segment.site_count } else { segment.sender_count };
                        let sender_count = if is_moving && !segment.is_stalled { sender_count } else { 0 };
                        self.granted_count += sender_count as f64;
                        is_idle[index] = 2 * sender_count <= segment.site_count;
                        grants.segments.push(SegmentGrant { index, runs_ahead, may_resend, is_yielding: false });
                    }
                }
            }
        }
        yield_to_distant_segment(snapshot, &mut grants.segments);
        // Summaries make better use of a slow disk, unless their masks are large.
        let is_prefetch_useful = (self.is_long_round
            || assessments.iter().any(|pass| pass.blocked_time >= Some(BLOCKED_DELAY)))
            && (snapshot.is_disk_keeping_up || !is_rebase_cheap);
        if is_prefetch_useful || self.spool_policy == SpoolPolicy::All {
            grants.prefetched_segments = (0..is_idle.len()).filter(|&index| is_idle[index]).collect();
            grants.prefetch_site_count = (sender_limit - self.granted_count).ceil() as usize;
        }
        grants
    }

    fn assess_passes(&mut self, snapshot: &Snapshot, now: Duration) -> Vec<Assessment> {
        // The ingress receives as many blocks as there are senders in the time that a pass needs for one row.
        let urgent_row_count =
            URGENT_TIME_FRACTION * count_missing_blocks(&snapshot.segments) / self.meter.get_sender_limit();
        // The rows that the previous pass cannot supply for now.
        let mut withheld_row_count = snapshot.missing_checkpoint_row_count;
        let (mut preceding_update_count, mut follows_barrier) = (0.0, false);
        let rebase_delay = compute_rebase_delay(snapshot);
        let previous_times = std::mem::take(&mut self.blocked_since);
        let assess_pass = |pass: &PassStatus| {
            let segments = &snapshot.segments[pass.segments.clone()];
            let is_provisional = snapshot.drop_rate * preceding_update_count >= 1.0;
            let is_obstacle = |segment: &SegmentStatus| {
                segment.is_stalled
                    || (segment.missing_row_count > 0 && !segment.is_available)
                    || (segment.lead_row_count > 0 && is_provisional)
            };
            let is_blocked = pass.unstarted_row_count > 0
                && (!pass.is_runnable
                    || pass.unstarted_row_count <= withheld_row_count
                    || segments.iter().any(is_obstacle));
            let blocked_since = is_blocked.then(|| previous_times.get(&pass.group_index).copied().unwrap_or(now));
            self.blocked_since
                .extend(blocked_since.filter(|_| pass.are_sites_targeted).map(|time| (pass.group_index, time)));
            follows_barrier |= pass.is_barrier && pass.unstarted_row_count > 0;
            withheld_row_count =
                if follows_barrier { snapshot.row_count } else { usize::from(is_blocked) * pass.unstarted_row_count };
            let missing_row_count = segments.iter().map(|segment| segment.missing_row_count).max().unwrap_or(0);
            let is_at_risk = preceding_update_count > 0.0 || segments.len() > 2 || snapshot.drop_rate > 0.0;
            preceding_update_count += count_missing_blocks(segments) / snapshot.row_count as f64;
            let (blocked_time, is_urgent) =
                (blocked_since.map(|time| now - time), missing_row_count as f64 >= urgent_row_count);
            let has_no_slack = (missing_row_count + snapshot.row_count) as f64 >= urgent_row_count;
            Assessment {
                blocked_time,
                is_rebase_justified: blocked_time >= Some(rebase_delay),
                is_urgent,
                has_no_slack,
                is_provisional,
                is_at_risk,
                follows_barrier,
                missing_row_count,
            }
        };
        let mut assessments: Vec<Assessment> = snapshot.passes.iter().map(assess_pass).collect();
        // An urgent pass cannot overtake its upstream, which is therefore urgent too until it is a slice ahead.
        let mut urgent_slice = None;
        for (status, pass) in snapshot.passes.iter().zip(&mut assessments).rev() {
            let slices = || snapshot.segments[status.segments.clone()].iter().filter_map(|segment| segment.next_slice);
            pass.is_urgent |= slices().any(|slice| Some(slice) <= urgent_slice);
            urgent_slice = urgent_slice.max(slices().min().filter(|_| pass.is_urgent));
        }
        assessments
    }

    fn choose_retention(
        &self,
        snapshot: &Snapshot,
        status: &PassStatus,
        pass: &Assessment,
        segment: &SegmentStatus,
        mode: Mode,
    ) -> Retention {
        let drop_rate = snapshot.drop_rate.max(self.meter.rates.drop_rate);
        let expects_drops = self.is_long_round && drop_rate * snapshot.member_count as f64 >= MIN_EXPECTED_DROP_COUNT;
        let expects_offers =
            self.is_long_round && snapshot.first_undecided_group.is_some_and(|index| index <= status.group_index);
        // A dropout makes the rest of its segment resend half of their updates, on average.
        let resend_fraction = drop_rate * segment.site_count as f64 / 2.0 + segment.masked_fraction;
        let is_spool_worthwhile = (expects_drops && pass.has_no_slack)
            || ((expects_drops || expects_offers) && resend_fraction >= SPOOLED_RESEND_FRACTION);
        let runs_ahead = matches!(mode, Mode::Ahead | Mode::LastResort);
        Retention {
            keeps_inputs: is_spool_worthwhile || self.spool_policy == SpoolPolicy::All,
            keeps_summaries: ((expects_drops && pass.is_at_risk) || expects_offers) && segment.masked_fraction < 1.0,
            prefers_summaries: runs_ahead || is_summary_better(segment),
            is_evicting: runs_ahead || (segment.can_summarize && pass.is_rebase_justified),
        }
    }
}

/// A rebase takes a round trip for each segment in turn. In a round with few rows, nothing hides that time, and a late
/// connection must not cause it.
fn compute_rebase_delay(snapshot: &Snapshot) -> Duration {
    let queue_time = Duration::from_secs_f64(MASKED_LATENCY_FRACTION * snapshot.latency_seconds);
    let latency: Duration = snapshot.segments.iter().map(|segment| segment.round_trip.max(queue_time)).sum();
    let exposed_fraction = (snapshot.segments.len() as f64 / snapshot.row_count as f64).min(1.0);
    if snapshot.drop_rate > 0.0 { BLOCKED_DELAY } else { BLOCKED_DELAY.max(latency.mul_f64(exposed_fraction)) }
}

fn choose_mode(
    snapshot: &Snapshot,
    status: &PassStatus,
    pass: &Assessment,
    segment: &SegmentStatus,
    is_rebase_cheap: bool,
) -> Mode {
    let can_run_ahead = segment.can_summarize
        && (segment.is_decided || status.is_runnable)
        && (is_summary_better(segment) || !snapshot.can_spool);
    let is_following_useless = pass.is_provisional || pass.is_rebase_justified;
    match pass.blocked_time {
        _ if can_run_ahead && (has_long_lead(segment) || (is_rebase_cheap && is_following_useless)) => Mode::Ahead,
        None => Mode::Following,
        Some(time)
            if can_run_ahead && pass.is_rebase_justified && !pass.follows_barrier && time >= LAST_RESORT_DELAY =>
        {
            Mode::LastResort
        }
        Some(_) => Mode::Waiting,
    }
}

/// TCP favors short round trips, which would leave the most distant sites to finish alone, at the rate of their
/// window. Once every segment sends, those that are nearer than the last one and well ahead of it therefore yield.
fn yield_to_distant_segment(snapshot: &Snapshot, grants: &mut [SegmentGrant]) {
    let unfinished = || snapshot.segments.iter().filter(|segment| segment.missing_row_count > 0);
    let Some(last) = unfinished().max_by_key(|segment| segment.missing_row_count) else { return };
    let is_due = unfinished().count() == grants.len() && last.has_rows_in_flight && snapshot.drop_rate == 0.0;
    for grant in grants.iter_mut().filter(|_| is_due) {
        let segment = &snapshot.segments[grant.index];
        let lead_row_count = last.missing_row_count - segment.missing_row_count;
        grant.is_yielding = 2 * segment.round_trip < last.round_trip
            && lead_row_count as f64 > YIELDING_LEAD * snapshot.row_count as f64;
    }
}

fn count_missing_blocks(segments: &[SegmentStatus]) -> f64 {
    segments.iter().map(|segment| segment.site_count * segment.missing_row_count).sum::<usize>() as f64
}

fn is_summary_better(segment: &SegmentStatus) -> bool {
    segment.masked_fraction < CHEAP_MASKED_FRACTION
}

/// Returns whether waiting for the sum to catch up would lose more time than rebasing the remaining rows.
fn has_long_lead(segment: &SegmentStatus) -> bool {
    let SegmentStatus { lead_row_count, missing_row_count, masked_fraction, .. } = *segment;
    lead_row_count as f64 * (1.0 - masked_fraction) > missing_row_count as f64 * masked_fraction
}
