//! The sites' side of the modelled aggregator's connections.

use std::collections::VecDeque;

use shardfold_core::digest::Digest;
use shardfold_core::fold::BlockAddress;

use crate::scenario::SiteBehavior;

/// About one epoch of the concurrency controller, which therefore cannot average the noise out.
const NOISE_PERIOD_SECONDS: f64 = 0.5;

struct Transfer {
    /// `None` for a copy of a sum.
    address: Option<BlockAddress>,
    remaining_bytes: f64,
    /// One round trip after the credit was given.
    starts_at: f64,
}

/// One connection's queue of requested bytes.
pub struct Link {
    rate: f64,
    transfers: VecDeque<Transfer>,
    bytes_until_pause: f64,
    pause_seconds: f64,
    resumes_at: f64,
}

impl Link {
    pub fn new(rate: f64) -> Self {
        Self { rate, transfers: VecDeque::new(), bytes_until_pause: f64::INFINITY, pause_seconds: 0.0, resumes_at: 0.0 }
    }

    pub fn from_site(site: &SiteBehavior, share_fraction: f64, share_bytes: f64) -> Self {
        let (fraction, pause_seconds) = site.pause.unwrap_or((f64::INFINITY, 0.0));
        let link = Self::new(site.uplink_rate * share_fraction);
        Self { bytes_until_pause: fraction * share_bytes, pause_seconds, ..link }
    }

    pub fn push_transfer(&mut self, address: Option<BlockAddress>, byte_count: usize, starts_at: f64) {
        self.transfers.push_back(Transfer { address, remaining_bytes: byte_count as f64, starts_at });
    }

    pub fn clear_transfers(&mut self) {
        self.transfers.clear();
    }

    pub fn is_idle(&self) -> bool {
        self.transfers.is_empty()
    }

    fn compute_demand(&self, now: f64, step_seconds: f64) -> f64 {
        if now < self.resumes_at {
            return 0.0;
        }
        let (limit, mut demand) = (self.rate * step_seconds, 0.0);
        for transfer in self.transfers.iter().take_while(|transfer| transfer.starts_at <= now) {
            demand += transfer.remaining_bytes;
            if demand >= limit {
                return limit;
            }
        }
        demand
    }

    fn send_bytes(&mut self, mut byte_count: f64, now: f64, arrivals: &mut Vec<BlockAddress>) {
        self.bytes_until_pause -= byte_count;
        if self.bytes_until_pause <= 0.0 {
            (self.bytes_until_pause, self.resumes_at) = (f64::INFINITY, now + self.pause_seconds);
        }
        while let Some(transfer) = self.transfers.front_mut() {
            if transfer.remaining_bytes > byte_count + 1e-3 {
                return transfer.remaining_bytes -= byte_count;
            }
            byte_count -= transfer.remaining_bytes;
            arrivals.extend(transfer.address);
            self.transfers.pop_front();
        }
    }
}

pub struct Delivery {
    /// The blocks that completed.
    pub arrivals: Vec<BlockAddress>,
    pub total_bytes: f64,
    pub last_link_bytes: f64,
}

/// Shares one step of the ingress among the links, max-min fairly as TCP does.
pub fn advance_links(links: &mut [Link], ingress_rate: f64, now: f64, step_seconds: f64) -> Delivery {
    let demands = links.iter().enumerate().map(|(index, link)| (link.compute_demand(now, step_seconds), index));
    let mut demands: Vec<(f64, usize)> = demands.filter(|(demand, _)| *demand > 0.0).collect();
    demands.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
    let (mut budget, mut arrivals, mut last_link_bytes) = (ingress_rate * step_seconds, Vec::new(), 0.0);
    for (rank, &(demand, index)) in demands.iter().enumerate() {
        let byte_count = demand.min(budget / (demands.len() - rank) as f64);
        budget -= byte_count;
        links[index].send_bytes(byte_count, now, &mut arrivals);
        if index + 1 == links.len() {
            last_link_bytes = byte_count;
        }
    }
    Delivery { arrivals, total_bytes: ingress_rate * step_seconds - budget, last_link_bytes }
}

/// Returns a value that is uniform from -1 to 1, and changes every `NOISE_PERIOD_SECONDS`.
pub fn sample_noise(now: f64) -> f64 {
    let digest = Digest::hash_parts(&[&((now / NOISE_PERIOD_SECONDS) as u64).to_le_bytes()]);
    f64::from(digest.0[0]) / 127.5 - 1.0
}
