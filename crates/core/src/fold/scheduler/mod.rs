//! The policy: which sites send, which segments run ahead of their sums, and what the disk keeps.
//!
//! A snapshot goes in, and grants come out. No grant can make a sum wrong or exceed the memory.
//! docs/scheduling.md states the rules, and journal/streams.md and journal/log-shares.md what each gains.

mod rates;
mod spool;
mod suspects;
mod windows;

use std::time::Duration;

pub(super) use self::rates::SiteMeter;
use self::rates::{RateMeter, Rates, Sample};
use self::spool::divide_log;
pub(super) use self::windows::Windows;
use self::windows::{count_blocks_in_flight, size_windows};
use super::snapshot::{PassStatus, SegmentStatus, SiteStatus, Snapshot};
use super::{Context, Limits, Load};
use crate::settings::SpoolPolicy;

/// A pass or a site is urgent once it needs this fraction of the round's remaining time.
const URGENT_TIME_FRACTION: f64 = 0.7;
/// The windows' part of the buffers. The rest is for sum rows and the disk's queues.
const WINDOW_MEMORY_FRACTION: f64 = 0.85;
/// Below this masked fraction, a summary is better than spooled inputs. Above the second, it is worthless.
const CHEAP_MASKED_FRACTION: f64 = 0.1;
const MAX_MASKED_FRACTION: f64 = 0.75;
/// A pass is not rebased while this many drops are expected before it.
const PROVISIONAL_DROP_COUNT: f64 = 0.5;
/// Below this many expected drops in a round, nothing is kept against dropouts.
const MIN_EXPECTED_DROP_COUNT: f64 = 0.15;
/// The drop rate of earlier rounds has the weight of this many updates. It starts at one drop among them.
const DROP_RATE_UPDATE_COUNT: f64 = 100.0;
/// A round for which the ingress needs less than this is not worth keeping on disk.
const LONG_ROUND_SECONDS: f64 = 10.0;
/// Passes wait this long for an offer, a connection or a block before they work around it.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The peak silence falls by this many seconds in each second.
const PEAK_SILENCE_DECAY: f64 = 0.05;
/// A disk that needs longer for a full write queue counts as slow for a multiple of that time, which doubles each time.
const SLOW_WRITE_DURATION: Duration = Duration::from_millis(400);

/// What one round's scheduler leaves to the next.
#[derive(Clone, Copy, Debug)]
pub(super) struct History {
    rates: Rates,
    /// The fraction of the sites that recent rounds dropped.
    drop_rate: f64,
}

impl Default for History {
    fn default() -> Self {
        Self { rates: Rates::default(), drop_rate: DROP_RATE_UPDATE_COUNT.recip() }
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct SegmentGrant {
    /// Rows that the sum cannot take yet are summarized.
    pub runs_ahead: bool,
    /// Rows that go straight into a sum are summarized too, in case the upstream changes.
    pub keeps_summaries: bool,
    /// Blocks that go straight into a row are logged too.
    pub keeps_inputs: bool,
    /// The blocks that wait in memory move to the log.
    pub spills_inputs: bool,
    /// Its logged inputs give their space to segments that are still sending.
    pub discards_inputs: bool,
    /// Its sites also log the rows that it has already taken, in case a stalled site is dropped.
    pub expects_resend: bool,
}

#[derive(Default)]
pub(super) struct Grants {
    /// One for each pass, each segment and each site.
    pub rebasing_passes: Vec<bool>,
    pub segments: Vec<SegmentGrant>,
    pub windows: Vec<Windows>,
    /// For each site, whether the log takes more of its inputs.
    pub logging_sites: Vec<bool>,
    /// The transit memory for masked lanes.
    pub lane_block_count: usize,
    pub keeps_estimates: bool,
    /// A stalled site that the chain should omit before the leader drops it.
    pub suspect_index: Option<usize>,
}

/// What a segment does once it is its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mode {
    Following,
    Ahead,
    Spooling,
    /// Its sites send into the log only while the ingress has spare capacity.
    Blocked,
    Idle,
}

/// The scheduler's view of one pass.
#[derive(Clone, Copy, Default)]
struct Assessment {
    /// Its sum cannot advance.
    is_blocked: bool,
    /// It or an earlier pass has summaries to rebase.
    follows_rebase: bool,
    /// The most blocks that one of its sites has yet to send.
    unsent_count: usize,
}

/// The time that each site's link needs for the blocks that the log may take, and that the round needs at least.
struct RemainingSeconds {
    sites: Vec<f64>,
    round: f64,
}

impl RemainingSeconds {
    fn is_urgent(&self, site_index: usize) -> bool {
        self.sites[site_index] > URGENT_TIME_FRACTION * self.round
    }
}

pub(super) struct Scheduler {
    pub meter: RateMeter,
    /// The sites that have offered, and those of them that are dropped.
    pub member_count: usize,
    pub dropped_count: usize,
    limits: Limits,
    history: History,
    /// This round's drops over the updates received in it.
    drop_rate: f64,
    is_cpu_busy: bool,
    /// The time that the ingress needs for one site's share.
    share_seconds: f64,
    is_long_round: bool,
    now: Duration,
    first_offer_at: Duration,
    slow_disk_until: Duration,
    slow_disk_factor: u32,
    /// The mean time for which a site leaves its credit unanswered.
    usual_silence: Duration,
    /// The longest such time that a reply has ended. It decays.
    peak_silence_seconds: f64,
    /// From the last grants: the shares per second of the median segment, and whether the limit held any back.
    median_pace: f64,
    is_limited: bool,
    has_been_limited: bool,
    /// The mean window is below a batch, so further senders could not take its memory.
    are_windows_small: bool,
}

impl Scheduler {
    pub fn new(limits: Limits, history: History, now: Duration) -> Self {
        Self {
            meter: RateMeter::new(history.rates),
            member_count: 0,
            dropped_count: 0,
            limits,
            history,
            drop_rate: 0.0,
            is_cpu_busy: false,
            share_seconds: 0.0,
            is_long_round: false,
            now,
            first_offer_at: now,
            slow_disk_until: Duration::ZERO,
            slow_disk_factor: 4,
            usual_silence: Duration::ZERO,
            peak_silence_seconds: 0.0,
            median_pace: 0.0,
            is_limited: false,
            has_been_limited: false,
            are_windows_small: false,
        }
    }

    pub fn build_history(&self) -> History {
        let decay = DROP_RATE_UPDATE_COUNT / (DROP_RATE_UPDATE_COUNT + self.member_count as f64);
        // A round of a few sites, such as a publication, shows neither a typical site nor the capacity.
        let rates = if self.has_been_limited { self.meter.rates } else { self.history.rates };
        History { rates, drop_rate: self.drop_rate.max(decay * self.history.drop_rate) }
    }

    pub fn is_disk_slow(&self) -> bool {
        self.now < self.slow_disk_until
    }

    /// `uploaded_bytes` is the round's total without resends.
    pub fn handle_tick<B>(&mut self, context: &mut Context<B>, load: Load, uploaded_bytes: u64) {
        let seconds = (context.now - std::mem::replace(&mut self.now, context.now)).as_secs_f64();
        let (sites, share_bytes, member_count) =
            (&mut context.sites, context.share_bytes.max(1) as f64, self.member_count as f64);
        sites.states.iter_mut().for_each(|state| state.meter.handle_tick(seconds, state.credit.get_block_count()));
        if let Some(silence) =
            std::mem::take(&mut sites.reply_silence).checked_div(std::mem::take(&mut sites.reply_count))
        {
            self.usual_silence = (7 * self.usual_silence + silence.min(self.get_stall_timeout())) / 8;
        }
        self.peak_silence_seconds = (self.peak_silence_seconds - PEAK_SILENCE_DECAY * seconds)
            .max(std::mem::take(&mut sites.max_reply_silence).as_secs_f64());
        let delay = std::mem::take(&mut context.log.overflow_delay);
        if delay > SLOW_WRITE_DURATION && !self.is_disk_slow() {
            self.slow_disk_factor = self.slow_disk_factor.saturating_mul(2);
            self.slow_disk_until = self.now + delay * self.slow_disk_factor;
        }
        let is_resource_bound = load.is_cpu_saturated
            || context.log.get_queue_fraction() >= 0.5
            || (self.are_windows_small
                && context.memory.count_free_credit(context.chain.max_pass_size) < self.limits.batch_block_count);
        let tick = Sample {
            seconds,
            ingress_bytes: load.ingress_bytes as f64,
            sender_bytes: self.median_pace * share_bytes * seconds,
            saturated_seconds: if load.is_cpu_saturated { seconds } else { 0.0 },
            limited_seconds: if self.is_limited && !is_resource_bound { seconds } else { 0.0 },
        };
        self.meter.assume_capacity(load.link_rate.min(self.limits.max_ingress.unwrap_or(u64::MAX) as f64));
        self.meter.handle_tick(tick, self.usual_silence);
        let update_count = (uploaded_bytes as f64 / share_bytes).max(DROP_RATE_UPDATE_COUNT.min(member_count)).max(1.0);
        self.drop_rate = self.dropped_count as f64 / update_count;
        self.share_seconds = share_bytes / self.meter.rates.capacity.max(1.0);
        self.is_long_round =
            (1.0..member_count * share_bytes / LONG_ROUND_SECONDS).contains(&self.meter.rates.capacity);
        self.is_cpu_busy = (load.is_cpu_busy && self.dropped_count == 0) || self.meter.is_cpu_bound();
        self.first_offer_at = if self.member_count == 0 { self.now } else { self.first_offer_at };
    }

    fn get_stall_timeout(&self) -> Duration {
        STALL_TIMEOUT + 4 * self.usual_silence
    }

    /// Returns a positive time for a stalled site. TCP needs several round trips to start, or to recover from a loss.
    fn compute_stall_seconds(&self, site: &SiteStatus) -> f64 {
        site.silence.as_secs_f64() - (self.get_stall_timeout().as_secs_f64() + 4.0 * site.round_trip_seconds)
    }

    fn is_stalled(&self, snapshot: &Snapshot, segment: &SegmentStatus) -> bool {
        snapshot.sites[segment.sites.clone()].iter().any(|site| self.compute_stall_seconds(site) > 0.0)
    }

    pub fn compute_grants(&mut self, snapshot: &Snapshot) -> Grants {
        let mut grants = Grants { windows: vec![Windows::default(); snapshot.sites.len()], ..Grants::default() };
        let stalled: Vec<bool> = snapshot.segments.iter().map(|segment| self.is_stalled(snapshot, segment)).collect();
        let assessments = self.assess_passes(snapshot, &stalled, &mut grants);
        // The ingress receives `saturating_count` blocks in the time that a site needs for one.
        let unsent_count: usize = snapshot.sites.iter().map(|site| site.unsent_count).sum();
        let urgent_count =
            URGENT_TIME_FRACTION * unsent_count as f64 / self.meter.get_saturating_count(self.member_count);
        let mut modes = Vec::new();
        for (pass, assessment) in snapshot.passes.iter().zip(&assessments) {
            // A resend after its last row would end after all other work.
            let has_no_slack = (assessment.unsent_count + snapshot.row_count) as f64 >= urgent_count;
            for index in pass.segments.clone() {
                let segment = &snapshot.segments[index];
                let mode = self.choose_mode(snapshot, (pass, assessment), segment, stalled[index]);
                grants.segments.push(self.choose_retention(snapshot, pass, segment, mode, has_no_slack));
                modes.push(mode);
            }
        }
        grants.keeps_estimates = grants.segments.iter().any(|grant| grant.runs_ahead || grant.keeps_summaries);
        let remaining_seconds = self.select_logging_sites(snapshot, unsent_count, &mut grants);
        let urgency_factor = self.meter.get_urgency_factor();
        let is_urgent = snapshot.passes.iter().zip(&assessments).map(|(pass, assessment)| {
            let mut sites = snapshot.segments[pass.segments.clone()].iter().flat_map(|segment| segment.sites.clone());
            urgency_factor * assessment.unsent_count as f64 > urgent_count
                || (urgency_factor > 0.0 && sites.any(|index| remaining_seconds.is_urgent(index)))
        });
        let (mut senders, block_count) = self.admit_passes(snapshot, &modes, is_urgent, &mut grants);

        // Masked lanes leave a block for each sender, because a segment that cannot send delays all later rebases.
        let transit_count = self.limits.transit_block_count;
        let kept_count = senders.len().min(transit_count / 8);
        grants.lane_block_count = snapshot.lane_block_count.saturating_sub(kept_count).max(transit_count.div_ceil(3));
        let mut used_count: f64 = senders.iter().map(|&index| count_blocks_in_flight(&snapshot.sites[index])).sum();
        for index in self.list_prefetching_sites(snapshot, &modes, &remaining_seconds, &grants) {
            if remaining_seconds.is_urgent(index) || used_count + (senders.len() as f64) < block_count {
                grants.windows[index].prefetch_count = 1;
                used_count += count_blocks_in_flight(&snapshot.sites[index]);
                senders.push(index);
            }
        }
        let block_rate = snapshot.row_count as f64 / self.share_seconds.max(f64::EPSILON);
        size_windows(
            &mut grants.windows,
            &snapshot.sites,
            &senders,
            block_count,
            self.limits.batch_block_count,
            block_rate,
        );
        grants.suspect_index = self.select_suspect(snapshot, unsent_count);
        grants
    }

    /// Sets `grants.logging_sites`: the urgent sites, and those below their shares. A slow disk has neither kind.
    fn select_logging_sites(&self, snapshot: &Snapshot, unsent_count: usize, grants: &mut Grants) -> RemainingSeconds {
        let mut backlog_counts: Vec<usize> = snapshot.sites.iter().map(|site| site.unsent_count).collect();
        for (segment, grant) in snapshot.segments.iter().zip(&grants.segments) {
            for index in segment.sites.clone() {
                let unlogged_count = snapshot.row_count.saturating_sub(snapshot.sites[index].logged_count);
                let count = &mut backlog_counts[index];
                *count = if grant.expects_resend { unlogged_count } else { unlogged_count.min(*count) };
            }
        }
        let sites = snapshot.sites.iter().zip(&backlog_counts);
        let sites: Vec<f64> = sites.map(|(site, &count)| count as f64 * site.block_seconds.unwrap_or(0.0)).collect();
        // Shares keep space available for the whole round, so inputs would keep taking a slow disk's time from summaries.
        if !self.slow_disk_until.is_zero() || self.limits.spool_policy == SpoolPolicy::All {
            grants.logging_sites = vec![true; sites.len()];
            return RemainingSeconds { sites, round: f64::INFINITY };
        }
        let share_count = unsent_count as f64 / snapshot.row_count.max(1) as f64 + snapshot.undecided_count as f64;
        let seconds =
            RemainingSeconds { round: sites.iter().copied().fold(share_count * self.share_seconds, f64::max), sites };
        let shares = divide_log(snapshot, &backlog_counts).into_iter().enumerate();
        grants.logging_sites =
            shares.map(|(index, is_below_share)| is_below_share || seconds.is_urgent(index)).collect();
        seconds
    }

    fn assess_passes(&self, snapshot: &Snapshot, stalled: &[bool], grants: &mut Grants) -> Vec<Assessment> {
        // The rows that the previous pass cannot supply for now.
        let mut withheld_count = if snapshot.is_checkpoint_missing { snapshot.row_count } else { 0 };
        let (mut expected_drop_count, mut follows_rebase) = (0.0, false);
        let mut assessments = Vec::new();
        for pass in &snapshot.passes {
            let (segments, unstarted_count) = (&snapshot.segments[pass.segments.clone()], pass.unstarted_row_count);
            let is_stalled = stalled[pass.segments.clone()].contains(&true) && pass.unwritten_row_count > 0;
            let has_lead = segments.iter().any(|segment| segment.lead_row_count > 0);
            expected_drop_count += f64::from(is_stalled);
            let may_rebase = pass.are_sites_targeted && expected_drop_count < PROVISIONAL_DROP_COUNT;
            let is_blocked = unstarted_count > 0
                && (!pass.is_runnable || is_stalled || unstarted_count <= withheld_count || (has_lead && !may_rebase));
            follows_rebase |= has_lead;
            let sites = segments.iter().flat_map(|segment| &snapshot.sites[segment.sites.clone()]);
            // Later passes work around a probe as they do around a stall.
            let has_probe = sites.clone().any(|site| site.is_probing);
            withheld_count = usize::from(is_blocked || has_probe) * unstarted_count;
            expected_drop_count += f64::from(has_probe);
            let unsent_counts = sites.map(|site| site.unsent_count);
            expected_drop_count +=
                self.drop_rate * unsent_counts.clone().sum::<usize>() as f64 / snapshot.row_count.max(1) as f64;
            grants.rebasing_passes.push(may_rebase);
            assessments.push(Assessment { is_blocked, follows_rebase, unsent_count: unsent_counts.max().unwrap_or(0) });
        }
        assessments
    }

    fn choose_mode(
        &self,
        snapshot: &Snapshot,
        (pass, assessment): (&PassStatus, &Assessment),
        segment: &SegmentStatus,
        is_stalled: bool,
    ) -> Mode {
        let &SegmentStatus { lead_row_count, missing_row_count, masked_fraction, .. } = segment;
        let (is_cheap, can_spool) =
            (masked_fraction < CHEAP_MASKED_FRACTION, snapshot.has_input_space && !self.is_disk_slow());
        let is_complete = (segment.is_decided || pass.is_runnable) && !is_stalled;
        let can_run_ahead = is_complete && is_summary_useful(segment) && (is_cheap || !can_spool);
        // Waiting for the sum to catch up would lose more time than rebasing the remaining rows.
        let has_long_lead =
            lead_row_count as f64 * (1.0 - masked_fraction) > missing_row_count as f64 * masked_fraction;
        match () {
            () if missing_row_count == 0 || !pass.are_sites_targeted => Mode::Idle,
            () if assessment.is_blocked && self.now < self.first_offer_at + STALL_TIMEOUT => Mode::Idle,
            () if can_run_ahead
                && (assessment.is_blocked || has_long_lead || (is_cheap && assessment.follows_rebase)) =>
            {
                Mode::Ahead
            }
            () if !assessment.is_blocked => Mode::Following,
            () if is_complete && can_spool => Mode::Spooling,
            () => Mode::Blocked,
        }
    }

    fn choose_retention(
        &self,
        snapshot: &Snapshot,
        pass: &PassStatus,
        segment: &SegmentStatus,
        mode: Mode,
        has_no_slack: bool,
    ) -> SegmentGrant {
        let expected_drop_count = self.drop_rate.max(self.history.drop_rate) * self.member_count as f64;
        let expects_drops = self.is_long_round && expected_drop_count >= MIN_EXPECTED_DROP_COUNT;
        let keeps_summaries = (expects_drops || (pass.expects_offers && self.is_long_round))
            && is_summary_useful(segment)
            && (self.dropped_count > 0 || !self.is_cpu_busy);
        let has_cheap_summaries =
            (keeps_summaries || mode == Mode::Ahead) && segment.masked_fraction < CHEAP_MASKED_FRACTION;
        let keeps_inputs = (expects_drops && !self.is_cpu_busy && (has_no_slack || !has_cheap_summaries))
            // The leader runs passes past absent sites early, because `RoundFold::is_spooling` promises this.
            || (pass.expects_offers && !(has_cheap_summaries && segment.is_decided));
        SegmentGrant {
            runs_ahead: mode == Mode::Ahead,
            expects_resend: mode == Mode::Blocked
                && has_no_slack
                && self.is_long_round
                && self.dropped_count > 0
                && self.is_stalled(snapshot, segment),
            keeps_summaries,
            keeps_inputs: (keeps_inputs && !self.is_disk_slow()) || self.limits.spool_policy == SpoolPolicy::All,
            spills_inputs: matches!(mode, Mode::Spooling | Mode::Blocked) && !self.is_disk_slow(),
            discards_inputs: has_cheap_summaries
                && segment.lead_row_count == snapshot.row_count
                && !snapshot.has_input_space,
        }
    }

    /// Admits the first pass, the urgent ones, and then the others in ID order up to the sender limit.
    /// Returns their sending sites, and the memory for all windows in blocks.
    fn admit_passes(
        &mut self,
        snapshot: &Snapshot,
        modes: &[Mode],
        is_urgent: impl Iterator<Item = bool>,
        grants: &mut Grants,
    ) -> (Vec<usize>, f64) {
        let is_streaming = |index: usize| matches!(modes[index], Mode::Following | Mode::Ahead);
        let waiting = (0..modes.len()).filter(|&index| !is_streaming(index));
        let waiting_count: usize = waiting.map(|index| snapshot.segments[index].buffered_block_count).sum();
        // A block that must be logged is reserved a second time, for the write.
        let copy_count = if self.limits.spool_policy == SpoolPolicy::All { 2 } else { 1 };
        let block_count =
            WINDOW_MEMORY_FRACTION * (self.limits.memory_block_count.saturating_sub(waiting_count) / copy_count) as f64;
        let efficient_count = block_count / (2 * self.limits.batch_block_count) as f64;
        let sender_limit = self.meter.get_sender_limit(self.member_count, efficient_count).min(block_count);

        let has_turn = |pass: &PassStatus| {
            pass.segments.clone().any(|index| is_streaming(index) || modes[index] == Mode::Spooling)
        };
        let mut passes: Vec<_> = snapshot.passes.iter().zip(is_urgent).filter(|(pass, _)| has_turn(pass)).collect();
        if let Some((_, later)) = passes.split_first_mut() {
            later.sort_by_key(|(_, is_urgent)| !is_urgent);
        }
        let (mut senders, mut sender_count, mut rates) = (Vec::new(), 0, Vec::new());
        self.is_limited = false;
        for (pass, is_urgent) in passes {
            let site_count: usize =
                snapshot.segments[pass.segments.clone()].iter().map(|segment| segment.sites.len()).sum();
            let has_spare_capacity = (is_urgent || (sender_count as f64) < sender_limit)
                && (senders.len() + site_count) as f64 <= block_count;
            if !has_spare_capacity && !senders.is_empty() {
                (self.is_limited, self.has_been_limited) = (true, true);
                break;
            }
            for index in pass.segments.clone() {
                let (segment, mode) = (&snapshot.segments[index], modes[index]);
                let (first_sender, is_waiting) = (senders.len(), mode == Mode::Following && segment.lead_row_count > 0);
                for site_index in segment.sites.clone() {
                    let site = &snapshot.sites[site_index];
                    let (is_sender, is_spooling) = (
                        is_streaming(index) && site.is_sender,
                        mode == Mode::Spooling && site.can_prefetch && grants.logging_sites[site_index],
                    );
                    let windows = &mut grants.windows[site_index];
                    (windows.row_count, windows.prefetch_count) = (is_streaming(index).into(), is_spooling.into());
                    senders.extend((is_sender || is_spooling).then_some(site_index));
                    sender_count += usize::from((is_sender && !is_waiting) || is_spooling);
                }
                let site_rates = senders[first_sender..].iter().map(|&index| snapshot.sites[index].rate);
                if is_streaming(index) && segment.is_decided && !is_waiting && site_rates.len() > 0 {
                    rates.push(site_rates.clone().sum::<f64>() / site_rates.len() as f64);
                }
            }
        }
        self.are_windows_small = block_count < (senders.len() * self.limits.batch_block_count) as f64;
        rates.sort_by(f64::total_cmp);
        self.median_pace = rates.get(rates.len() / 2).map_or(0.0, |rate| rate / snapshot.row_count as f64);
        (senders, block_count)
    }

    /// Returns the sites that may send into the log out of turn. Only urgent ones do so without spare capacity.
    fn list_prefetching_sites(
        &self,
        snapshot: &Snapshot,
        modes: &[Mode],
        seconds: &RemainingSeconds,
        grants: &Grants,
    ) -> Vec<usize> {
        let (mut selected_sites, mut leading_sites) = (Vec::new(), Vec::new());
        if !snapshot.has_input_space || self.meter.is_cpu_bound() {
            return selected_sites;
        }
        // Summaries make better use of a slow disk than inputs do.
        let needs_disk = snapshot.segments.iter().any(|segment| segment.masked_fraction < CHEAP_MASKED_FRACTION);
        let has_spare_capacity = !(self.is_limited || (needs_disk && self.is_disk_slow()));
        for ((segment, grant), mode) in snapshot.segments.iter().zip(&grants.segments).zip(modes) {
            for index in segment.sites.clone().filter(|&index| grants.logging_sites[index]) {
                let (site, is_urgent) = (&snapshot.sites[index], seconds.is_urgent(index));
                let has_rows = site.can_prefetch || (grant.expects_resend && site.can_spool);
                match mode {
                    _ if !has_rows || !(has_spare_capacity || is_urgent) => {}
                    Mode::Blocked => selected_sites.push(index),
                    Mode::Following | Mode::Ahead if !site.is_sender && is_urgent => selected_sites.push(index),
                    Mode::Following | Mode::Ahead if !site.is_sender => leading_sites.push(index),
                    _ => {}
                }
            }
        }
        leading_sites.sort_by_key(|&index| seconds.sites[index].to_bits());
        selected_sites.extend(&leading_sites[(self.meter.waiting_fraction * leading_sites.len() as f64) as usize..]);
        selected_sites
    }
}

fn is_summary_useful(segment: &SegmentStatus) -> bool {
    segment.can_summarize && segment.masked_fraction < MAX_MASKED_FRACTION
}
