//! An aggregator's side of a probe: keeps the senders supplied with credit, and measures what arrives.
//!
//! The blocks are ordinary ones, so they pass the same disks, codecs, limits and links as the update does.

use std::collections::BTreeMap;
use std::time::Duration;

use super::sites::{Request, RequestKind, SiteState};
use super::{Context, RowAddress, Slices};
use crate::ids::SiteId;
use crate::lease::{REPLY_TIMEOUT, WaitTime};
use crate::protocol::probe::{ProbeReport, ProbeStep, SenderReport};

/// Credit that is this much older than a round trip waits for bandwidth, and not for a scheduler or a delayed packet.
const BACKLOG_DELAY: Duration = Duration::from_millis(250);
const MIN_REQUEST_COUNT: usize = 2;

#[derive(Default)]
struct Sender {
    backlog: WaitTime,
    delivered_bytes: u64,
}

#[derive(Default)]
struct Measurement {
    elapsed: Duration,
    ingress_bytes: u64,
    block_count: u64,
    senders: BTreeMap<SiteId, Sender>,
}

#[derive(Default)]
pub(super) struct Probe {
    step: Option<ProbeStep>,
    measurement: Measurement,
    /// For how long the ingress has been idle.
    idle_time: Duration,
    /// The most credit for one sender.
    max_request_count: usize,
    /// How many blocks all probes have requested from each site.
    request_counts: BTreeMap<SiteId, usize>,
}

fn compute_backlog_age(state: &SiteState) -> Duration {
    state.round_trip.unwrap_or_default() + BACKLOG_DELAY
}

impl Request {
    pub fn is_probe(&self) -> bool {
        matches!(self.kind, RequestKind::Probe)
    }
}

impl Probe {
    pub fn is_running(&self) -> bool {
        self.step.is_some()
    }

    pub fn set_step(&mut self, step: &Option<ProbeStep>) {
        if self.step != *step {
            (self.step, self.measurement) = (step.clone(), Measurement::default());
        }
    }

    /// Counts any payload, whether the fold or a probe requested it.
    pub fn record_payload(&mut self, site: SiteId, byte_count: u64) {
        let Some(step) = &self.step else { return };
        if !step.has_sender(site) {
            return self.measurement = Measurement::default();
        }
        let sender = self.measurement.senders.entry(site).or_default();
        sender.backlog.finish_wait();
        sender.delivered_bytes += byte_count;
        self.measurement.block_count += 1;
    }

    /// Replaces the answered `request`. A sender's credit doubles each round trip until it has a backlog.
    pub fn handle_reply<B>(&mut self, context: &mut Context<B>, slices: &Slices<B>, site: SiteId, request: Request) {
        let state = &context.sites.states[&site];
        let added_count = match (context.now - request.issued_at).div_duration_f64(compute_backlog_age(state)) {
            ..2.0 => 2,
            ..4.0 => 1,
            _ => 0,
        };
        let request_count = (state.requests.len() + added_count).min(self.max_request_count);
        drop(request);
        self.request_blocks(context, slices, site, request_count.max(MIN_REQUEST_COUNT));
    }

    /// A backlog counts only while `are_others_responsive`.
    pub fn handle_tick<B>(
        &mut self,
        context: &mut Context<B>,
        slices: &Slices<B>,
        (elapsed, ingress_bytes): (Duration, u64),
        are_others_responsive: bool,
    ) {
        self.idle_time = if ingress_bytes > 0 { Duration::ZERO } else { self.idle_time + elapsed };
        self.release_abandoned_credit(context);
        let Some(step) = &self.step else { return };
        self.measurement.elapsed += elapsed;
        self.measurement.ingress_bytes += ingress_bytes;
        let mut sites = Vec::new();
        for (&site, state) in
            context.sites.states.iter().filter(|(site, state)| state.is_connected && step.has_sender(**site))
        {
            let sender = self.measurement.senders.entry(site).or_default();
            let has_backlog = state
                .requests
                .front()
                .is_some_and(|request| context.now - request.issued_at > compute_backlog_age(state));
            if has_backlog && are_others_responsive {
                sender.backlog.add_time(elapsed);
            }
            sites.push(site);
        }
        self.max_request_count = context.transit.capacity / (2 * sites.len()).max(1);
        for request_count in 1..=MIN_REQUEST_COUNT {
            sites.iter().for_each(|&site| self.request_blocks(context, slices, site, request_count));
        }
    }

    /// No lease covers a probe's credit, so a site that has stopped would keep its memory for the rest of the round.
    /// While bytes arrive, its blocks may only be queuing.
    fn release_abandoned_credit<B>(&self, context: &mut Context<B>) {
        for site in self.request_counts.keys() {
            let Some(state) = context.sites.states.get_mut(site) else { continue };
            let is_abandoned = !state.is_connected
                || (self.step.is_none()
                    && state.requests.front().is_some_and(Request::is_probe)
                    && state.get_silence(context.now).min(self.idle_time) > REPLY_TIMEOUT);
            if is_abandoned {
                state.requests.retain(|request| !request.is_probe());
                context.sites.close_connection(*site, "the probe has ended");
            }
        }
    }

    /// Raises the site's credit to `request_count` blocks, as far as the memory allows.
    fn request_blocks<B>(&mut self, context: &mut Context<B>, slices: &Slices<B>, site: SiteId, request_count: usize) {
        if !self.step.as_ref().is_some_and(|step| step.has_sender(site)) || context.share_bytes == 0 {
            return;
        }
        while context.sites.states[&site].requests.len() < request_count && context.check_request_capacity(1) {
            // The last blocks come first, because those that the site has just sent are in its page cache.
            let count = self.request_counts.entry(site).or_default();
            let (&slice, fold) = slices.iter().nth_back(*count % slices.len()).expect("the index is below the length");
            if let Some(offset) = ((*count / slices.len()) as u32).checked_rem(fold.block_count) {
                let row = RowAddress { slice, block: fold.block_count - 1 - offset };
                let reservation = context.reserve_requested_block();
                context
                    .sites
                    .send_request(site, Request { row, kind: RequestKind::Probe, issued_at: context.now, reservation });
            }
            *count += 1;
        }
    }

    pub fn build_report(&self, max_block_bytes: usize) -> Option<ProbeReport> {
        let Measurement { elapsed, ingress_bytes, block_count, ref senders } = self.measurement;
        let describe_sender = |(&site, sender): (&SiteId, &Sender)| {
            let Sender { backlog, delivered_bytes } = *sender;
            let time = if delivered_bytes > 0 { backlog.get_total_without_longest() } else { backlog.total };
            // Its next block may be nearly complete.
            let max_rate = ((delivered_bytes + max_block_bytes as u64) as f64 / time.as_secs_f64()).ceil() as u64;
            SenderReport { site, backlog_ms: backlog.total.as_millis() as u64, max_rate }
        };
        Some(ProbeReport {
            step_id: self.step.as_ref()?.id,
            elapsed_ms: elapsed.as_millis() as u64,
            ingress_bytes,
            block_bytes: senders.values().map(|sender| sender.delivered_bytes).sum(),
            block_count,
            senders: senders.iter().map(describe_sender).collect(),
        })
    }
}
