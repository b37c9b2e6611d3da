//! The policy: which segments send, which run ahead of their sums, and what the disk keeps.
//!
//! A snapshot and rates go in, and grants come out. No grant can make a sum wrong or exceed the memory.
//! docs/scheduling.md states the rules, and journal/scheduler.md what each gains.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::rates::{DROP_RATE_UPDATE_COUNT, RateMeter, Rates};
use super::snapshot::{PassStatus, SegmentStatus, Snapshot};
use crate::settings::SpoolPolicy;

/// A pass is urgent once it needs this fraction of the time that the ingress needs for all remaining rows.
const URGENT_TIME_FRACTION: f64 = 0.7;
/// A row's rebase takes this many round trips for each segment.
const REBASE_ROUND_TRIP_COUNT: f64 = 1.25;
/// Below this masked fraction, a segment's summary is better than its spooled inputs, and better than waiting.
const CHEAP_MASKED_FRACTION: f64 = 0.1;
/// Below this mean masked fraction, the other blocked segments keep their turn too, and run ahead.
const CHEAP_ROUND_FRACTION: f64 = 0.25;
/// A pass is not rebased while this many drops are expected before it.
const PROVISIONAL_DROP_COUNT: f64 = 0.5;
/// The fractions of the transit memory that rebases may take beside a full ingress, and beside an idle one.
const MIN_REBASE_FRACTION: f64 = 0.3;
const MAX_REBASE_FRACTION: f64 = 0.9;
/// The memory has this many blocks for each site that an idle ingress prefetches.
const BLOCKS_PER_PREFETCHED_SITE: f64 = 3.0;
/// Inputs are spooled where at least this fraction of them is expected to be needed again.
const SPOOLED_RESEND_FRACTION: f64 = 0.18;
/// Below this many expected drops in a round, nothing is kept against dropouts.
const MIN_EXPECTED_DROP_COUNT: f64 = 0.5;
/// Fewer sites spool too little to keep a disk busy, so a long queue is only a pause, and not worth a resend.
const MIN_RESENDING_SITE_COUNT: usize = 32;
/// A round is long if the ingress needs more than this for it. A short one is not worth keeping on disk.
const LONG_ROUND_SECONDS: f64 = 10.0;
/// Passes wait this long for a blockage to end before they work around it.
const BLOCKED_DELAY: Duration = Duration::from_millis(200);
/// In a round without drops, a blockage is more likely a late connection, so a rebase waits at least this long.
const CONNECTION_DELAY: Duration = Duration::from_millis(1250);
/// Masked lanes take about this fraction of a block's latency.
const MASKED_LATENCY_FRACTION: f64 = 0.25;
/// Passes wait this long before they send rows of which most will be resent.
const LAST_RESORT_DELAY: Duration = Duration::from_millis(1250);

/// What the disk keeps of a segment's rows.
#[derive(Clone, Copy, Default)]
pub(super) struct Retention {
    pub keeps_inputs: bool,
    /// Its spooled inputs give their space to segments that are still sending.
    pub discards_inputs: bool,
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
    /// Its rows wait for running prefetches. The spooled blocks would otherwise wait in memory for the slowest site's.
    pub is_spool_only: bool,
}

/// Why the sites of a segment that uses no credit send into the spool.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PrefetchKind {
    /// The ingress has room. `Grants::prefetch_site_count` limits these sites.
    Opportunistic,
    /// It is the segment's turn, but its rows could not be used yet.
    Due,
    /// It is the segment's turn, and its slowest sites catch up with what the others have spooled.
    Lagging,
    /// One site is stalled, and the others send what its drop would make them send again.
    Backup,
}

#[derive(Default)]
pub(super) struct Grants {
    /// The segments that may collect rows, in the order in which they get memory.
    pub segments: Vec<SegmentGrant>,
    /// One for each segment.
    pub retentions: Vec<Retention>,
    /// How many leading passes may rebase their summaries, and with what fraction of the transit memory.
    pub rebasing_pass_count: usize,
    pub rebase_fraction: f64,
    /// By the segment's index.
    pub prefetches: Vec<(usize, PrefetchKind)>,
    pub prefetch_site_count: usize,
}

/// The scheduler's view of one pass.
struct Assessment<'a> {
    status: &'a PassStatus,
    /// For how long its sum has been unable to advance.
    blocked_time: Option<Duration>,
    /// That time is long enough to justify a rebase.
    is_rebase_justified: bool,
    /// Its missing rows, plus the rows that it could send while its last one is rebased through the later passes.
    due_row_count: usize,
    /// It would otherwise finish after all other work.
    is_urgent: bool,
    /// A resend after its last row would end after all other work.
    has_no_slack: bool,
    /// A drop before it will probably discard its sum.
    is_provisional: bool,
    /// A site other than a segment's own may still drop out.
    is_at_risk: bool,
    /// An unreliable site before it, or in it, is still sending.
    follows_barrier: bool,
    /// It or an earlier pass has summaries to rebase.
    follows_rebase: bool,
    /// It is within the sender limit.
    is_admitted: bool,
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
    is_rebase_cheap: bool,
    /// By group.
    blocked_since: BTreeMap<u32, Duration>,
}

impl CreditScheduler {
    pub fn new(spool_policy: SpoolPolicy, rates: Rates, now: Duration) -> Self {
        let (meter, blocked_since) = (RateMeter::new(rates, now), BTreeMap::new());
        Self { meter, granted_count: 0.0, spool_policy, is_long_round: false, is_rebase_cheap: false, blocked_since }
    }

    /// Returns the rates with which the next round starts.
    pub fn get_next_rates(&self, snapshot: &Snapshot) -> Rates {
        let rates = self.meter.rates;
        let decay = DROP_RATE_UPDATE_COUNT / (DROP_RATE_UPDATE_COUNT + snapshot.member_count as f64);
        Rates { drop_rate: snapshot.drop_rate.max(decay * rates.drop_rate), ..rates }
    }

    pub fn compute_grants(&mut self, snapshot: &Snapshot, now: Duration) -> Grants {
        let capacity = self.meter.rates.capacity;
        self.is_long_round |= capacity > 0.0 && snapshot.remaining_bytes as f64 > LONG_ROUND_SECONDS * capacity;
        let masked_sum: f64 = snapshot.segments.iter().map(|segment| segment.masked_fraction).sum();
        self.is_rebase_cheap = masked_sum < CHEAP_ROUND_FRACTION * snapshot.segments.len() as f64;
        self.meter.guess_sender_count(snapshot.member_count, snapshot.is_disk_keeping_up);

        let (mut passes, mut grants, mut modes) = (self.assess_passes(snapshot, now), Grants::default(), Vec::new());
        for pass in &passes {
            for segment in &snapshot.segments[pass.status.segments.clone()] {
                let mode = self.choose_mode(snapshot, pass, segment);
                modes.push(if segment.is_available && segment.missing_row_count > 0 { mode } else { Mode::Waiting });
                grants.retentions.push(self.choose_retention(snapshot, pass, segment, mode));
            }
        }
        let sender_counts = self.grant_segments(snapshot, &mut passes, &modes, &mut grants);
        let idle_fraction = (1.0 - self.granted_count / self.meter.get_saturating_count()).max(0.0);
        self.grant_prefetches(snapshot, &passes, &sender_counts, idle_fraction, &mut grants);
        let may_rebase = |pass: &&Assessment| pass.status.are_sites_targeted && !pass.is_provisional;
        grants.rebasing_pass_count = passes.iter().take_while(may_rebase).count();
        grants.rebase_fraction = MIN_REBASE_FRACTION + (MAX_REBASE_FRACTION - MIN_REBASE_FRACTION) * idle_fraction;
        grants
    }

    fn assess_passes<'a>(&mut self, snapshot: &'a Snapshot, now: Duration) -> Vec<Assessment<'a>> {
        // The ingress receives `saturating_count` blocks in the time that a segment needs for one row.
        let saturating_count = self.meter.get_saturating_count();
        let urgent_row_count = URGENT_TIME_FRACTION * count_missing_blocks(&snapshot.segments) / saturating_count;
        let rebase_delay = match () {
            () if snapshot.drop_rate > 0.0 => BLOCKED_DELAY,
            () if self.is_long_round => CONNECTION_DELAY,
            () => CONNECTION_DELAY.max(compute_rebase_latency(snapshot)),
        };
        let previous_times = std::mem::take(&mut self.blocked_since);
        let row_rate =
            self.meter.rates.sender_rate * count_missing_blocks(&snapshot.segments) / snapshot.remaining_bytes as f64;
        // On a slow disk, the lead also spreads the copies of the last checkpoints.
        let needs_lead =
            !snapshot.is_disk_keeping_up || snapshot.segments.iter().any(|segment| segment.lead_row_count > 0);
        let mut later_round_trips = add_round_trips(&snapshot.segments);
        // The rows that the previous pass cannot supply for now.
        let mut withheld_row_count = snapshot.missing_checkpoint_row_count;
        let (mut preceding_update_count, mut follows_barrier, mut follows_rebase) = (0.0, false, false);
        let mut passes = Vec::new();
        for status in &snapshot.passes {
            let segments = &snapshot.segments[status.segments.clone()];
            let is_provisional = snapshot.drop_rate * preceding_update_count >= PROVISIONAL_DROP_COUNT;
            let is_obstacle = |segment: &SegmentStatus| {
                segment.is_stalled
                    || (segment.missing_row_count > 0 && !segment.is_available)
                    || (segment.lead_row_count > 0 && is_provisional)
            };
            let unstarted_count = status.unstarted_row_count;
            let is_blocked = unstarted_count > 0
                && (!status.is_runnable || unstarted_count <= withheld_row_count || segments.iter().any(is_obstacle));
            let blocked_since = is_blocked.then(|| previous_times.get(&status.group_index).copied().unwrap_or(now));
            self.blocked_since
                .extend(blocked_since.filter(|_| status.are_sites_targeted).map(|time| (status.group_index, time)));
            follows_rebase |= segments.iter().any(|segment| segment.lead_row_count > 0);
            follows_barrier |= status.is_barrier && unstarted_count > 0;
            withheld_row_count =
                if follows_barrier { snapshot.row_count } else { usize::from(is_blocked) * unstarted_count };

            later_round_trips -= add_round_trips(segments);
            let missing_row_count = segments.iter().map(|segment| segment.missing_row_count).max().unwrap_or(0);
            let rebase_seconds = f64::from(needs_lead) * REBASE_ROUND_TRIP_COUNT * later_round_trips.as_secs_f64();
            let due_row_count = missing_row_count + (rebase_seconds * row_rate) as usize;
            let blocked_time = blocked_since.map(|time| now - time);
            passes.push(Assessment {
                status,
                blocked_time,
                is_rebase_justified: blocked_time >= Some(rebase_delay),
                due_row_count,
                is_urgent: due_row_count as f64 >= urgent_row_count,
                has_no_slack: (missing_row_count + snapshot.row_count) as f64 >= urgent_row_count,
                is_provisional,
                is_at_risk: preceding_update_count > 0.0 || segments.len() > 2 || snapshot.drop_rate > 0.0,
                follows_barrier,
                follows_rebase,
                is_admitted: false,
            });
            preceding_update_count += count_missing_blocks(segments) / snapshot.row_count as f64;
        }
        // An urgent pass cannot overtake its upstream, which is therefore urgent too until it is a slice ahead.
        let mut urgent_slice = None;
        for pass in passes.iter_mut().rev() {
            let slices =
                snapshot.segments[pass.status.segments.clone()].iter().filter_map(|segment| segment.next_slice);
            pass.is_urgent |= slices.clone().any(|slice| Some(slice) <= urgent_slice);
            urgent_slice = urgent_slice.max(slices.min().filter(|_| pass.is_urgent));
        }
        passes
    }

    fn choose_mode(&self, snapshot: &Snapshot, pass: &Assessment, segment: &SegmentStatus) -> Mode {
        let can_run_ahead = segment.can_summarize
            && (segment.is_decided || pass.status.is_runnable)
            && (is_summary_cheap(segment) || !snapshot.can_spool);
        let is_ahead_better = has_long_lead(segment)
            || (is_summary_cheap(segment)
                && pass.follows_rebase
                && (snapshot.drop_rate > 0.0 || snapshot.is_disk_keeping_up))
            || (self.is_rebase_cheap && (pass.is_provisional || pass.is_rebase_justified));
        match pass.blocked_time {
            _ if can_run_ahead && is_ahead_better => Mode::Ahead,
            None => Mode::Following,
            Some(time)
                if can_run_ahead && pass.is_rebase_justified && !pass.follows_barrier && time >= LAST_RESORT_DELAY =>
            {
                Mode::LastResort
            }
            Some(_) => Mode::Waiting,
        }
    }

    fn expects_drops(&self, snapshot: &Snapshot) -> bool {
        let drop_rate = snapshot.drop_rate.max(self.meter.rates.drop_rate);
        self.is_long_round && drop_rate * snapshot.member_count as f64 >= MIN_EXPECTED_DROP_COUNT
    }

    fn choose_retention(
        &self,
        snapshot: &Snapshot,
        pass: &Assessment,
        segment: &SegmentStatus,
        mode: Mode,
    ) -> Retention {
        let drop_rate = snapshot.drop_rate.max(self.meter.rates.drop_rate);
        let expects_drops = self.expects_drops(snapshot);
        let expects_offers = snapshot.first_undecided_group.is_some_and(|index| index <= pass.status.group_index);
        let keeps_summaries = ((expects_drops && pass.is_at_risk) || (expects_offers && self.is_long_round))
            && segment.masked_fraction < 1.0;
        // A dropout makes the rest of its segment resend half of their updates, on average.
        let resend_fraction = drop_rate * segment.site_count as f64 / 2.0 + segment.masked_fraction;
        let keeps_inputs = ((expects_drops || expects_offers) && resend_fraction >= SPOOLED_RESEND_FRACTION)
            || (expects_drops && pass.has_no_slack)
            // The leader runs passes past absent sites early, because `RoundFold::is_spooling` promises this.
            || (expects_offers && !(keeps_summaries && segment.is_decided));
        let runs_ahead = matches!(mode, Mode::Ahead | Mode::LastResort);
        Retention {
            keeps_inputs: keeps_inputs || self.spool_policy == SpoolPolicy::All,
            discards_inputs: runs_ahead
                && is_summary_cheap(segment)
                && segment.missing_row_count == 0
                && !snapshot.can_spool,
            keeps_summaries,
            prefers_summaries: runs_ahead || is_summary_cheap(segment),
            is_evicting: runs_ahead || (segment.can_summarize && pass.is_rebase_justified),
        }
    }

    /// Admits passes up to the sender limit: the first one, the urgent ones with the most rows due, then the others in
    /// ID order. Returns how many sites of each segment send.
    fn grant_segments(
        &mut self,
        snapshot: &Snapshot,
        passes: &mut [Assessment],
        modes: &[Mode],
        grants: &mut Grants,
    ) -> Vec<usize> {
        let rebasing = snapshot.passes.iter().filter(|pass| pass.is_rebasing);
        let rebasing = rebasing.flat_map(|pass| &snapshot.segments[pass.segments.clone()]);
        self.granted_count = rebasing.map(|segment| segment.site_count as f64 * segment.masked_fraction).sum();
        // All other passes may be waiting for the first one, so it always gets credit, and memory before them.
        let first_index = modes.iter().position(|&mode| mode != Mode::Waiting);
        let is_first = |pass: &Assessment| first_index.is_some_and(|index| pass.status.segments.contains(&index));
        let mut passes: Vec<_> = passes.iter_mut().collect();
        passes.sort_by_key(|pass| Reverse((is_first(pass), pass.is_urgent.then_some(pass.due_row_count))));
        let (sender_limit, mut sender_counts) = (self.meter.get_sender_limit(), vec![0; modes.len()]);
        for tier in [&[Mode::Following, Mode::Ahead][..], &[Mode::LastResort]] {
            for pass in &mut passes {
                // Passes are admitted whole. Rounding their count up would keep the ingress full during a drain.
                let site_count: usize =
                    snapshot.segments[pass.status.segments.clone()].iter().map(|segment| segment.site_count).sum();
                let rounded_count = self.granted_count + f64::from(self.meter.is_draining()) * site_count as f64 / 2.0;
                let is_admitted = (rounded_count < sender_limit && pass.status.are_sites_targeted) || is_first(pass);
                pass.is_admitted |= is_admitted;
                for index in pass.status.segments.clone().filter(|&index| tier.contains(&modes[index])) {
                    let (segment, runs_ahead) = (&snapshot.segments[index], modes[index] != Mode::Following);
                    if !is_admitted && segment.sender_count > 0 {
                        continue;
                    }
                    let may_resend =
                        is_admitted && self.is_long_round && snapshot.member_count >= MIN_RESENDING_SITE_COUNT;
                    let is_spool_only = segment.is_staggered && snapshot.can_spool;
                    grants.segments.push(SegmentGrant { index, runs_ahead, may_resend, is_spool_only });
                    if (runs_ahead || !pass.follows_rebase || segment.has_rows_in_flight)
                        && !segment.is_stalled
                        && !is_spool_only
                    {
                        let is_resending = may_resend && !snapshot.can_spool;
                        sender_counts[index] = if is_resending { segment.site_count } else { segment.sender_count };
                        self.granted_count += sender_counts[index] as f64;
                    }
                }
            }
        }
        sender_counts
    }

    fn grant_prefetches(
        &self,
        snapshot: &Snapshot,
        passes: &[Assessment],
        sender_counts: &[usize],
        idle_fraction: f64,
        grants: &mut Grants,
    ) {
        let is_delayed = self.is_long_round || passes.iter().any(|pass| pass.blocked_time >= Some(BLOCKED_DELAY));
        // Once segments send, their summaries make better use of a slow disk, unless the masks are large.
        let has_disk_time = snapshot.is_disk_keeping_up || self.granted_count == 0.0;
        if (is_delayed && (has_disk_time || !self.is_rebase_cheap)) || self.spool_policy == SpoolPolicy::All {
            let max_count = snapshot.memory_block_count as f64 / BLOCKS_PER_PREFETCHED_SITE;
            let site_count = self.meter.get_sender_limit().max(self.meter.next_prefetch_count).min(max_count);
            grants.prefetch_site_count = (idle_fraction * site_count).ceil() as usize;
        }
        for pass in passes {
            for index in pass.status.segments.clone().filter(|&index| sender_counts[index] == 0) {
                let segment @ &SegmentStatus { is_stalled, is_staggered, missing_row_count, .. } =
                    &snapshot.segments[index];
                if is_staggered && pass.is_admitted && snapshot.can_spool {
                    grants.prefetches.push((index, PrefetchKind::Lagging));
                }
                // A segment with large masks cannot run ahead instead, and all later sums wait for it.
                let is_turn_lost =
                    if is_summary_cheap(segment) { idle_fraction == 0.0 && !is_staggered } else { segment.is_decided };
                let is_due = is_turn_lost && pass.is_admitted && snapshot.can_spool && (pass.is_urgent || !is_stalled);
                let kind = match (self.is_long_round, idle_fraction > 0.0) {
                    (true, true) if is_stalled && pass.has_no_slack && self.expects_drops(snapshot) => {
                        PrefetchKind::Backup
                    }
                    _ if missing_row_count == 0 => continue,
                    (true, _) if is_due => PrefetchKind::Due,
                    _ if grants.prefetch_site_count > 0 => PrefetchKind::Opportunistic,
                    _ => continue,
                };
                grants.prefetches.push((index, kind));
            }
        }
    }
}

/// A rebase takes a round trip for each segment in turn. In a round with few rows, nothing hides that time, and a late
/// connection must not cause it.
fn compute_rebase_latency(snapshot: &Snapshot) -> Duration {
    let queue_time = Duration::from_secs_f64(MASKED_LATENCY_FRACTION * snapshot.latency_seconds);
    let latency: Duration = snapshot.segments.iter().map(|segment| segment.round_trip.max(queue_time)).sum();
    let exposed_fraction = (snapshot.segments.len() as f64 / snapshot.row_count as f64).min(1.0);
    latency.mul_f64(exposed_fraction)
}

fn add_round_trips(segments: &[SegmentStatus]) -> Duration {
    segments.iter().map(|segment| segment.round_trip).sum()
}

fn count_missing_blocks(segments: &[SegmentStatus]) -> f64 {
    segments.iter().map(|segment| segment.site_count * segment.missing_row_count).sum::<usize>() as f64
}

fn is_summary_cheap(segment: &SegmentStatus) -> bool {
    segment.masked_fraction < CHEAP_MASKED_FRACTION
}

/// Returns whether waiting for the sum to catch up would lose more time than rebasing the remaining rows.
fn has_long_lead(segment: &SegmentStatus) -> bool {
    let SegmentStatus { lead_row_count, missing_row_count, masked_fraction, .. } = *segment;
    lead_row_count as f64 * (1.0 - masked_fraction) > missing_row_count as f64 * masked_fraction
}
