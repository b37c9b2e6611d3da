//! Remembers the sites' rates, and issues the tickets of `download::order`.

use std::collections::HashMap;

use super::Leader;
use crate::cluster::ClusterState;
use crate::download::order::{Priority, SiteRates, Ticket, plan_downloads};
use crate::geometry::RoundKind;
use crate::identity::Identity;
use crate::ids::{RoundId, SiteId};
use crate::protocol::download::DownloadReport;

/// About a third of the reader connections of an aggregator with 256 MB.
const WAITING_CONNECTIONS_PER_AGGREGATOR: usize = 256;

#[derive(Default)]
pub(super) struct DownloadOrder {
    sites: HashMap<SiteId, SiteHistory>,
    /// The highest rate of a running download since the latest commit, which stands in until a download has finished.
    running_rate: Option<u64>,
    latest_round: RoundId,
    /// How many results each identity has downloaded since the latest commit.
    received_counts: HashMap<Identity, f32>,
    tickets: HashMap<SiteId, Ticket>,
    /// Planning visits all sites, so `tickets` are reused until the next review.
    pub is_plan_current: bool,
}

#[derive(Default)]
struct SiteHistory {
    rates: SiteRates,
    /// The round, the time and the sent bytes of a heartbeat.
    upload_sample: (RoundId, u64, u64),
    /// The round in which `rates.upload` was measured.
    upload_round: RoundId,
}

impl DownloadOrder {
    pub fn record_report(&mut self, identity: &Identity, report: &DownloadReport, is_final: bool) {
        if is_final {
            *self.received_counts.entry(identity.clone()).or_default() += report.received_fraction.clamp(0.0, 1.0);
        }
        if let Identity::Site { site, .. } = identity {
            self.running_rate = self.running_rate.max(report.peak_rate);
            // A download that still waits for its turn has not shown its rate.
            let rate = report.peak_rate.filter(|_| is_final).map(|rate| rate as f64);
            let known_rate = &mut self.sites.entry(*site).or_default().rates.download;
            let rates = [rate.or(*known_rate), report.max_rate.map(|rate| rate as f64)];
            *known_rate = rates.into_iter().flatten().reduce(f64::min);
        }
    }

    /// Keeps the highest rate between two expired polls of the site's latest upload.
    pub fn record_upload(&mut self, site: SiteId, round: RoundId, sent_bytes: u64, now: u64) {
        let history = self.sites.entry(site).or_default();
        let (sampled_round, sampled_at, sampled_bytes) = history.upload_sample;
        // An interval in which the upload began would understate the rate.
        if sampled_round == round && now > sampled_at && (1..sent_bytes).contains(&sampled_bytes) {
            let rate = (sent_bytes - sampled_bytes) as f64 * 1000.0 / (now - sampled_at) as f64;
            let peak_rate = history.rates.upload.filter(|_| history.upload_round == round).unwrap_or(0.0);
            (history.rates.upload, history.upload_round) = (Some(rate.max(peak_rate)), round);
        }
        history.upload_sample = (round, now, sent_bytes);
    }
}

/// Returns the groups of the live round, or else of the round that the next one most likely resembles.
fn list_groups(state: &ClusterState) -> Vec<Vec<SiteId>> {
    let Some(round) = state.get_round(state.last_round).ok().filter(|round| round.shape.kind == RoundKind::Average)
    else {
        return state.sites.keys().map(|&site| vec![site]).collect();
    };
    let groups = round.invited.chunk_by(|&left, &right| round.get_group_index(left) == round.get_group_index(right));
    groups.map(Vec::from).collect()
}

impl Leader {
    pub(super) fn issue_ticket(&mut self, state: &ClusterState, identity: &Identity) -> Ticket {
        let order = &mut self.download_order;
        let latest_round = state.get_latest_kept_round().unwrap_or_default().max(order.latest_round);
        if std::mem::replace(&mut order.latest_round, latest_round) != latest_round {
            order.received_counts.clear();
            order.running_rate = None;
        }
        if !std::mem::replace(&mut order.is_plan_current, true) {
            let groups = list_groups(state);
            let get_rates = |site| order.sites.get(site).map(|history| history.rates).unwrap_or_default();
            let rates: Vec<_> = groups.iter().map(|group| group.iter().map(get_rates).collect()).collect();
            let aggregators = self.aggregators.iterate_entries().filter(|(_, aggregator)| aggregator.is_up());
            let egress = aggregators.filter_map(|(_, aggregator)| Some(aggregator.resources.as_ref()?.egress_capacity));
            let tickets = plan_downloads(&rates, egress.sum(), order.running_rate.map(|rate| rate as f64));
            order.tickets = groups.into_iter().flatten().zip(tickets).collect();
        }
        let ticket = match identity {
            Identity::Site { site, .. } => order.tickets.get(site).copied().unwrap_or(Ticket::LAST),
            _ => Ticket::FIRST,
        };
        let turn = order.received_counts.get(identity).map_or(0, |&count| count as u32);
        let total_count = self.aggregators.iterate_entries().count() * WAITING_CONNECTIONS_PER_AGGREGATOR;
        let connection_count = (total_count / order.tickets.len().max(1)) as u32;
        Ticket { connection_count, initial: Priority { latest_round, turn, ..ticket.initial }, ..ticket }
    }
}
