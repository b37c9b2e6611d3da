//! The engine's side of each site's connection: credit, proofs and arriving blocks.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::pass::smooth_sample;
use super::spool::SiteSpool;
use super::{Action, BlockAddress, Engine};
use crate::chain::Offer;
use crate::digest::{Digest, SliceChecksum, SliceProof};
use crate::error::{Error, ErrorCode, Result};
use crate::ids::{SiteId, SliceIndex};
use crate::protocol::data::UploadCommand;

pub(super) struct SiteState {
    pub offer: Offer,
    pub is_connected: bool,
    /// The credit that the site holds, in the order in which it must answer. It outlives a connection.
    pub requests: VecDeque<Request>,
    pub slices: BTreeMap<SliceIndex, SiteSlice>,
    /// The (pass index, position) pairs at which the site appears.
    pub positions: Vec<(usize, usize)>,
    /// The lowest round trip seen.
    pub round_trip: Option<Duration>,
    pub fault: Option<String>,
    pub spool: SiteSpool,
    pub delivered_bytes: u64,
}

#[derive(Default)]
pub(super) struct SiteSlice {
    /// The digest that the site has proven to be part of its offer.
    pub digest: Option<Digest>,
    /// A block below this index counts as resent.
    pub received_count: u32,
}

pub(super) struct Request {
    pub slice: SliceIndex,
    pub block: u32,
    pub issued_at: Duration,
    /// Whether it counts in `extra_block_count`, because no row has reserved its memory.
    pub is_extra: bool,
}

impl SiteState {
    pub fn new(offer: Offer) -> Self {
        Self {
            offer,
            is_connected: false,
            requests: VecDeque::new(),
            slices: BTreeMap::new(),
            positions: Vec::new(),
            round_trip: None,
            fault: None,
            spool: SiteSpool::default(),
            delivered_bytes: 0,
        }
    }

    pub fn is_requested(&self, slice: SliceIndex, block: u32) -> bool {
        self.requests.iter().any(|request| (request.slice, request.block) == (slice, block))
    }
}

/// Queues a `Pull`, joined to the previous action where that is a `Pull` of the preceding blocks.
fn push_pull<B>(actions: &mut Vec<Action<B>>, BlockAddress { site, slice, block }: BlockAddress) {
    if let Some(Action::Send { site: last_site, command }) = actions.last_mut()
        && let UploadCommand::Pull { slice: last_slice, first_block, block_count } = command
        && (*last_site, *last_slice, *first_block + *block_count) == (site, slice, block)
    {
        *block_count += 1;
    } else {
        actions.push(Action::Send { site, command: UploadCommand::Pull { slice, first_block: block, block_count: 1 } });
    }
}

impl<B: Clone> Engine<B> {
    /// Starts a connection of `site`, which replaces any earlier one and inherits its credit.
    pub fn handle_connected(&mut self, site: SiteId) -> Result<()> {
        let Some(state) = self.sites.get_mut(&site) else {
            let message = format!("site {site} has no pending offer in round {} on this aggregator", self.shape.round);
            return Err(Error::new(ErrorCode::Unavailable, message));
        };
        (state.is_connected, self.is_credit_due) = (true, true);
        for (&slice, _) in state.slices.iter().filter(|(_, slice)| slice.digest.is_none()) {
            self.actions.push(Action::Send { site, command: UploadCommand::Prove { slice } });
        }
        for request in &state.requests {
            push_pull(&mut self.actions, BlockAddress { site, slice: request.slice, block: request.block });
        }
        Ok(())
    }

    pub fn handle_disconnected(&mut self, site: SiteId) {
        if let Some(state) = self.sites.get_mut(&site) {
            state.is_connected = false;
        }
    }

    pub fn handle_round_trip(&mut self, site: SiteId, round_trip: Duration) {
        if let Some(state) = self.sites.get_mut(&site) {
            state.round_trip = Some(state.round_trip.map_or(round_trip, |lowest| lowest.min(round_trip)));
            self.statistics.leases.record_reply(site);
        }
    }

    pub fn handle_proof(&mut self, site: SiteId, slice: SliceIndex, proof: &SliceProof) {
        let Some(state) = self.sites.get_mut(&site) else { return };
        let Some(site_slice) = state.slices.get_mut(&slice) else { return };
        if proof.is_valid(slice.0, self.geometry.slice_count, state.offer.digest) {
            site_slice.digest = Some(proof.digest);
        } else {
            state.fault = Some(format!("the digest of slice {slice} is not part of the offered digest"));
        }
    }

    /// Returns whether `address` is the block that its site must send next. The caller checks this before it reads
    /// the payload, and closes the connection otherwise.
    pub fn is_block_expected(&self, address: BlockAddress) -> bool {
        self.sites.get(&address.site).is_some_and(|state| {
            state.requests.front().is_some_and(|next| (next.slice, next.block) == (address.slice, address.block))
                && state.slices[&address.slice].digest.is_some()
        })
    }

    /// `checksum` is `SliceChecksum::from_block` of the payload in `buffer`.
    pub fn handle_block(&mut self, address: BlockAddress, buffer: B, checksum: SliceChecksum, now: Duration) {
        if !self.is_block_expected(address) {
            return;
        }
        self.now = self.now.max(now);
        let range = self.geometry.get_input_range(self.geometry.get_block_lanes(address.slice, address.block));
        let byte_count = range.end - range.start;
        let state = self.sites.get_mut(&address.site).expect("the block is expected");
        let request = state.requests.pop_front().expect("the block is expected");
        let site_slice = state.slices.get_mut(&address.slice).expect("the block is expected");
        let is_resent = address.block < site_slice.received_count;
        site_slice.received_count = site_slice.received_count.max(address.block + 1);
        state.delivered_bytes += byte_count;
        self.statistics.leases.record_block(address.site, byte_count);
        self.extra_block_count -= usize::from(request.is_extra);
        smooth_sample(&mut self.statistics.latency_seconds, (self.now - request.issued_at).as_secs_f64());
        self.statistics.record_block(byte_count, is_resent);
        self.spool_block(address, &buffer, request.is_extra);
        self.deliver_input(address, &buffer, checksum, false);
        self.continue_prefetch(address.site);
    }

    /// Gives credit for a block, unless the site holds it already.
    pub(super) fn request_block(&mut self, address: BlockAddress, is_extra: bool) {
        let BlockAddress { site, slice, block } = address;
        let Some(state) = self.sites.get_mut(&site).filter(|state| !state.is_requested(slice, block)) else { return };
        let is_new_slice = !state.slices.contains_key(&slice);
        state.slices.entry(slice).or_default();
        state.requests.push_back(Request { slice, block, issued_at: self.now, is_extra });
        self.extra_block_count += usize::from(is_extra);
        if state.is_connected {
            if is_new_slice {
                self.actions.push(Action::Send { site, command: UploadCommand::Prove { slice } });
            }
            push_pull(&mut self.actions, address);
        }
    }

    /// Moves the reservation of a site's credit in `slice` out of rows that are being discarded. The bytes still come.
    pub(super) fn orphan_requests(&mut self, site: SiteId, slice: SliceIndex) {
        let requests = self.sites.get_mut(&site).into_iter().flat_map(|state| &mut state.requests);
        for request in requests.filter(|request| request.slice == slice && !request.is_extra) {
            request.is_extra = true;
            self.extra_block_count += 1;
        }
    }

    pub(super) fn close_connection(&mut self, site: SiteId, reason: &str) {
        if let Some(state) = self.sites.get_mut(&site).filter(|state| state.is_connected) {
            state.is_connected = false;
            let command = UploadCommand::Close(Error::new(ErrorCode::Unavailable, reason));
            self.actions.push(Action::Send { site, command });
        }
    }

    pub(super) fn remove_site(&mut self, site: SiteId) {
        self.close_connection(site, "the site is accepted or dropped");
        self.discard_spool(site);
        if let Some(state) = self.sites.remove(&site) {
            self.extra_block_count -= state.requests.iter().filter(|request| request.is_extra).count();
        }
    }
}
