//! The fold's side of each site's connection: credit, proofs and faults.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use super::action::{RowAddress, TaskId};
use super::job::Origin;
use super::memory::Reservation;
use super::passes::Segment;
use crate::chain::Offer;
use crate::digest::{Digest, SliceProof};
use crate::error::{Error, ErrorCode};
use crate::ids::{SiteId, SliceIndex};
use crate::protocol::data::UploadCommand;
use crate::rebase::LaneMask;

/// The offered sites that are neither accepted nor dropped.
#[derive(Default)]
pub(super) struct Sites {
    pub states: BTreeMap<SiteId, SiteState>,
    /// What is to be sent, in order.
    pub commands: Vec<(SiteId, UploadCommand)>,
}

pub(super) struct SiteState {
    pub offer: Offer,
    pub is_connected: bool,
    /// The credit that the site holds, in the order in which it must answer. It outlives a connection.
    pub requests: VecDeque<Request>,
    /// The lowest round trip seen.
    pub round_trip: Option<Duration>,
    pub fault: Option<String>,
    /// Resends left out.
    pub uploaded_bytes: u64,
    /// When it last answered a request.
    pub replied_at: Duration,
    /// No row before this one is worth prefetching.
    pub prefetch_cursor: RowAddress,
    slices: BTreeMap<SliceIndex, SiteSlice>,
}

#[derive(Default)]
struct SiteSlice {
    /// The digest that the site has proven to be part of its offer.
    digest: Option<Digest>,
    /// A block below this index counts as resent.
    received_count: u32,
}

pub(super) struct Request {
    pub row: RowAddress,
    pub kind: RequestKind,
    pub issued_at: Duration,
    pub reservation: Reservation,
}

pub(super) enum RequestKind {
    /// A prefetched block is meant for the spool.
    Block {
        is_prefetched: bool,
    },
    Lanes {
        task: TaskId,
        mask: Arc<LaneMask>,
        byte_count: usize,
    },
}

impl SiteState {
    fn new(offer: Offer) -> Self {
        Self {
            offer,
            is_connected: false,
            requests: VecDeque::new(),
            round_trip: None,
            fault: None,
            uploaded_bytes: 0,
            replied_at: Duration::ZERO,
            prefetch_cursor: RowAddress::default(),
            slices: BTreeMap::new(),
        }
    }

    pub fn is_block_requested(&self, row: RowAddress) -> bool {
        self.requests.iter().any(|request| request.row == row && matches!(request.kind, RequestKind::Block { .. }))
    }

    pub fn get_proven_digest(&self, slice: SliceIndex) -> Option<Digest> {
        self.slices.get(&slice)?.digest
    }

    /// Returns for how long it has held credit without answering any.
    pub fn get_silence(&self, now: Duration) -> Duration {
        self.requests.front().map_or(Duration::ZERO, |request| now - request.issued_at.max(self.replied_at))
    }

    pub fn record_proof(&mut self, slice: SliceIndex, slice_count: u32, proof: &SliceProof) {
        let Some(site_slice) = self.slices.get_mut(&slice) else { return };
        if proof.is_valid(slice.0, slice_count, self.offer.digest) {
            site_slice.digest = Some(proof.digest);
        } else {
            self.fault = Some(format!("the digest of slice {slice} is not part of the offered digest"));
        }
    }

    /// Removes the request that a reply of `byte_count` has just answered.
    pub fn take_request(&mut self, byte_count: u64, now: Duration) -> (Request, Origin) {
        let request = self.requests.pop_front().expect("the reply is expected");
        let RowAddress { slice, block } = request.row;
        self.replied_at = now;
        let received_count = &mut self.slices.get_mut(&slice).expect("the slice was requested").received_count;
        if block < *received_count {
            return (request, Origin::Resend);
        }
        *received_count = block + 1;
        self.uploaded_bytes += byte_count;
        (request, Origin::FirstUpload)
    }
}

/// A `Pull` is joined to the previous command where that pulls the preceding blocks.
fn push_request(commands: &mut Vec<(SiteId, UploadCommand)>, site: SiteId, request: &Request) {
    let RowAddress { slice, block } = request.row;
    if let RequestKind::Lanes { mask, .. } = &request.kind {
        commands.push((site, UploadCommand::PullLanes { slice, block, mask: mask.clone() }));
    } else if let Some((last_site, UploadCommand::Pull { slice: last_slice, first_block, block_count })) =
        commands.last_mut()
        && (*last_site, *last_slice, *first_block + *block_count) == (site, slice, block)
    {
        *block_count += 1;
    } else {
        commands.push((site, UploadCommand::Pull { slice, first_block: block, block_count: 1 }));
    }
}

impl Sites {
    /// Makes `offers` the pending sites. Returns those that no longer are.
    pub fn replace_sites(&mut self, offers: BTreeMap<SiteId, Offer>) -> Vec<SiteId> {
        let finished: Vec<SiteId> = self.states.keys().copied().filter(|site| !offers.contains_key(site)).collect();
        for site in &finished {
            self.close_connection(*site, "the site is accepted or dropped");
            self.states.remove(site);
        }
        for (site, offer) in offers {
            self.states.entry(site).or_insert_with(|| SiteState::new(offer));
        }
        finished
    }

    /// Keeps sites that are not needed from holding the connections of those that are.
    pub fn close_surplus_connections(
        &mut self,
        connection_limit: usize,
        target_sites: Option<&RangeInclusive<SiteId>>,
    ) {
        let connected = || self.states.iter().filter(|(_, state)| state.is_connected).map(|(site, _)| *site);
        if self.states.len() > connection_limit && connected().count() > connection_limit {
            let is_surplus = |site: &SiteId| target_sites.is_none_or(|target_sites| !target_sites.contains(site));
            for site in connected().filter(is_surplus).collect::<Vec<_>>() {
                self.close_connection(site, "the site's bytes are not needed now");
            }
        }
    }

    fn iterate_credit(&self) -> impl Iterator<Item = &Request> {
        self.states.values().filter(|state| state.is_connected).flat_map(|state| &state.requests)
    }

    pub fn has_credit(&self) -> bool {
        self.iterate_credit().next().is_some()
    }

    pub fn count_requested_blocks(&self) -> usize {
        self.iterate_credit().filter(|request| !matches!(request.kind, RequestKind::Lanes { .. })).count()
    }

    /// The new connection gets the credit of the previous one.
    pub fn connect_site(&mut self, site: SiteId) {
        let state = self.states.get_mut(&site).expect("the site is pending");
        state.is_connected = true;
        for (&slice, _) in state.slices.iter().filter(|(_, slice)| slice.digest.is_none()) {
            self.commands.push((site, UploadCommand::Prove { slice }));
        }
        state.requests.iter().for_each(|request| push_request(&mut self.commands, site, request));
    }

    pub fn close_connection(&mut self, site: SiteId, reason: &str) {
        if let Some(state) = self.states.get_mut(&site).filter(|state| state.is_connected) {
            state.is_connected = false;
            self.commands.push((site, UploadCommand::Close(Error::new(ErrorCode::Unavailable, reason))));
        }
    }

    pub fn send_request(&mut self, site: SiteId, request: Request) {
        let state = self.states.get_mut(&site).expect("only pending sites get credit");
        let slice = request.row.slice;
        state.slices.entry(slice).or_insert_with(|| {
            self.commands.extend(state.is_connected.then_some((site, UploadCommand::Prove { slice })));
            SiteSlice::default()
        });
        if state.is_connected {
            push_request(&mut self.commands, site, &request);
        }
        state.requests.push_back(request);
    }

    pub fn iterate_states(&self, segment: &Segment) -> impl Iterator<Item = (&SiteId, &SiteState)> {
        self.states.range(segment.id.first_site..).take(segment.sites.len())
    }

    /// Returns the longest round trip of the segment's sites.
    pub fn get_round_trip(&self, segment: &Segment) -> Duration {
        self.iterate_states(segment).filter_map(|(_, state)| state.round_trip).max().unwrap_or_default()
    }
}
