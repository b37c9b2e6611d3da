//! The fold's side of each site's connection: credit, proofs and faults.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use super::action::{RowAddress, TaskId};
use super::content_proof::ProvenContent;
use super::drop_history::DropHistory;
use super::log::{Log, LogEntry, LogKey};
use super::memory::{Memory, Reservation};
use super::rows::{Row, RowMap};
use super::scheduler::SiteMeter;
use crate::chain::Offer;
use crate::digest::{Digest, SliceProof};
use crate::error::{Error, ErrorCode};
use crate::ids::{SiteId, SliceIndex};
use crate::protocol::data::UploadCommand;
use crate::rebase::LaneMask;

/// The leading bytes of a slice checksum's digest. They detect accidents, as the checksum does.
type DigestPrefix = [u8; 8];

fn get_prefix(digest: Digest) -> DigestPrefix {
    *digest.0.first_chunk().expect("a digest has 32 bytes")
}

/// What is known of one slice of a site's update. `slice_memory` charges its size, so it has no `Option`.
struct SliceInput {
    slice: SliceIndex,
    /// Zero until the site has proven it to be part of its offer.
    digest: DigestPrefix,
    /// Of the values that a task last added and verified, or NaN.
    norm: f32,
}

/// The offered sites that are neither accepted nor dropped.
#[derive(Default)]
pub(super) struct Sites {
    /// In ID order.
    pub states: Vec<SiteState>,
    /// The stalled sites that the chain omits as if they were dropped, in ID order. They keep their credit.
    pub suspects: Vec<SiteState>,
    /// What is to be sent, in order.
    pub commands: Vec<(SiteId, UploadCommand)>,
    /// The replies since the scheduler last took these values, and the sum and the longest of the silences that they ended.
    pub reply_count: u32,
    pub reply_silence: Duration,
    pub max_reply_silence: Duration,
    /// When a site last connected for the first time.
    pub admitted_at: Duration,
    /// Those of `states`, which is too large to search for each block.
    ids: Vec<SiteId>,
}

pub(super) struct SiteState {
    pub id: SiteId,
    pub offer: Offer,
    /// Since when it has had no connection.
    pub disconnected_at: Option<Duration>,
    /// The credit that the site holds, in the order in which it must answer. It outlives a connection.
    pub requests: VecDeque<(Request, Duration)>,
    /// The buffers of the requested blocks.
    pub credit: Reservation,
    /// The lowest round trip seen.
    pub round_trip: Option<Duration>,
    pub fault: Option<String>,
    /// It is cleared once a spooled block of the site, or of two sites of its pass, was wrong.
    pub can_spool: bool,
    /// No site becomes a suspect twice, so one that is only slow discards little work.
    pub has_been_suspect: bool,
    pub meter: SiteMeter,
    /// Each row before this one is unneeded, requested, in memory or in the log.
    pub unrequested_start: Row,
    /// Each row before this one has been considered for an early resend.
    pub resend_start: Row,
    transit: Reservation,
    replied_at: Duration,
    /// The ends of the highest rows so far.
    requested_end: Row,
    pub received_end: Row,
    /// The blocks that it has delivered, without resends.
    pub received_count: u32,
    /// It claims no row before `received_count` has reached this.
    pub probe_block_count: u32,
    /// For each requested slice, in ascending order.
    digests: Vec<SliceInput>,
    /// Empty unless the offer has a content proof.
    pub content: ProvenContent,
}

#[derive(Clone)]
pub(super) enum Request {
    /// Rows of one slice.
    Blocks(Range<Row>),
    Lanes(Arc<LaneRequest>),
}

/// What all sites of a segment are asked for one rebased row.
#[derive(Debug)]
pub(super) struct LaneRequest {
    pub task: TaskId,
    pub row: RowAddress,
    pub mask: Arc<LaneMask>,
    pub byte_count: usize,
    pub _reservations: [Reservation; 2],
}

impl SiteState {
    pub fn is_connected(&self) -> bool {
        self.disconnected_at.is_none()
    }

    pub fn is_requested(&self, row: Row) -> bool {
        let contains_row =
            |(request, _): &(Request, _)| matches!(request, Request::Blocks(rows) if rows.contains(&row));
        row < self.requested_end && self.requests.iter().any(contains_row)
    }

    pub fn find_logged_block<B>(&self, log: &Log<B>, row: Row) -> Option<LogEntry> {
        (row < self.received_end).then(|| log.find_entry(LogKey::Inputs(self.id), row)).flatten()
    }

    pub fn is_requested_or_logged<B>(&self, log: &Log<B>, row: Row) -> bool {
        self.is_requested(row) || self.find_logged_block(log, row).is_some()
    }

    fn find_digest_index(&self, slice: SliceIndex) -> Result<usize, usize> {
        self.digests.binary_search_by_key(&slice, |input| input.slice)
    }

    pub fn has_proven_digest(&self, slice: SliceIndex, digest: Digest) -> bool {
        self.find_digest_index(slice).is_ok_and(|index| self.digests[index].digest == get_prefix(digest))
    }

    pub fn get_norm(&self, slice: SliceIndex) -> Option<f32> {
        Some(self.digests[self.find_digest_index(slice).ok()?].norm).filter(|norm| !norm.is_nan())
    }

    pub fn record_norm(&mut self, slice: SliceIndex, norm: f32) {
        let index = self.find_digest_index(slice).expect("the slice was requested");
        self.digests[index].norm = norm;
    }

    /// Returns for how long it has held credit without answering any.
    pub fn get_silence(&self, now: Duration) -> Duration {
        self.requests.front().map_or(Duration::ZERO, |(_, issued_at)| now - self.replied_at.max(*issued_at))
    }

    pub fn record_proof(&mut self, slice: SliceIndex, slice_count: u32, proof: &SliceProof) {
        let Ok(index) = self.find_digest_index(slice) else { return };
        if proof.is_valid(slice.0, slice_count, self.offer.digest) {
            self.digests[index].digest = get_prefix(proof.digest);
        } else {
            self.fault = Some(format!("the bytes of slice {slice} do not match the offered digest"));
        }
    }

    /// Returns the row of a block that answers the next request, and whether it is a resend. Its buffer stays in `credit`.
    pub fn take_block_request(&mut self, address: RowAddress, map: &RowMap, now: Duration) -> Option<(Row, bool)> {
        let (Request::Blocks(rows), issued_at) = self.requests.front_mut()? else { return None };
        let row = Some(rows.start).filter(|&row| map.locate_row(row).0 == address)?;
        self.meter.record_block(*issued_at + self.round_trip.unwrap_or_default(), now);
        rows.start += 1;
        if rows.start == rows.end {
            self.requests.pop_front();
        }
        self.transit.release_blocks(1);
        let is_resent = row < self.received_end;
        self.received_end = self.received_end.max(row + 1);
        self.received_count += u32::from(!is_resent);
        Some((row, is_resent))
    }

    pub fn take_lane_request(&mut self, row: RowAddress, byte_count: usize) -> Option<TaskId> {
        let (Request::Lanes(request), _) = self.requests.front()? else { return None };
        let task = Some(request.task).filter(|_| (request.row, request.byte_count) == (row, byte_count))?;
        self.requests.pop_front();
        Some(task)
    }

    /// Withdraws the credit of a disconnected site. Returns the tasks that wait for its masked lanes.
    pub fn cancel_requests(&mut self) -> impl Iterator<Item = TaskId> + use<> {
        [&mut self.credit, &mut self.transit]
            .into_iter()
            .for_each(|memory| memory.release_blocks(memory.get_block_count()));
        let requests = std::mem::take(&mut self.requests).into_iter();
        requests
            .filter_map(|(request, _)| if let Request::Lanes(request) = request { Some(request.task) } else { None })
    }
}

fn build_command(request: &Request, offer: &Offer, map: &RowMap) -> (SliceIndex, UploadCommand) {
    match request {
        Request::Blocks(rows) => {
            let (RowAddress { slice, block: first_block }, _) = map.locate_row(rows.start);
            (slice, UploadCommand::Pull { slice, first_block, block_count: rows.end - rows.start })
        }
        Request::Lanes(request) => {
            let RowAddress { slice, block } = request.row;
            let (mask, omits_content_hash) = (request.mask.clone(), !offer.has_content_proof);
            (slice, UploadCommand::PullLanes { slice, block, mask, omits_content_hash })
        }
    }
}

impl Sites {
    pub fn find_index(&self, site: SiteId) -> Option<usize> {
        self.ids.binary_search(&site).ok()
    }

    pub fn find_state(&mut self, site: SiteId) -> Option<&mut SiteState> {
        match self.find_index(site) {
            Some(index) => Some(&mut self.states[index]),
            None => self.suspects.iter_mut().find(|state| state.id == site),
        }
    }

    pub fn list_suspects(&self) -> Vec<SiteId> {
        self.suspects.iter().map(|state| state.id).collect()
    }

    /// Moves the pending sites between `states` and `suspects`.
    pub fn replace_suspects(&mut self, suspects: &[SiteId]) {
        if !self.suspects.is_empty() || !suspects.is_empty() {
            self.states.append(&mut self.suspects);
            self.states.sort_by_cached_key(|state| state.id);
            self.suspects.extend(self.states.extract_if(.., |state| suspects.contains(&state.id)));
            self.suspects.iter_mut().for_each(|state| state.has_been_suspect = true);
            self.ids = self.states.iter().map(|state| state.id).collect();
        }
    }

    /// Makes `offers`, which are in ID order, the pending sites. Returns those that no longer are.
    pub fn replace_sites(
        &mut self,
        offers: impl Iterator<Item = (SiteId, Offer)> + Clone,
        drop_history: &DropHistory,
        memory: &Memory,
        now: Duration,
    ) -> Vec<SiteId> {
        let ids: Vec<SiteId> = offers.clone().map(|(site, _)| site).collect();
        let finished: Vec<SiteId> = self.ids.iter().copied().filter(|site| ids.binary_search(site).is_err()).collect();
        finished.iter().for_each(|&site| self.close_connection(site, "the site is accepted or dropped"));
        // The states are changed in place, because a second vector would take megabytes at each offer.
        self.states.retain(|state| finished.binary_search(&state.id).is_err());
        let kept_count = self.states.len();
        self.states.reserve_exact(ids.len() - kept_count);
        for (id, offer) in offers.filter(|(id, _)| self.ids.binary_search(id).is_err()) {
            self.states.push(SiteState {
                id,
                offer,
                disconnected_at: Some(now),
                requests: VecDeque::new(),
                credit: memory.buffers.reserve_blocks(0),
                round_trip: None,
                fault: None,
                can_spool: true,
                has_been_suspect: false,
                meter: SiteMeter::default(),
                unrequested_start: 0,
                resend_start: 0,
                transit: memory.transit.reserve_blocks(0),
                replied_at: now,
                requested_end: 0,
                received_end: 0,
                received_count: 0,
                probe_block_count: drop_history.count_probe_blocks(id),
                digests: Vec::new(),
                content: ProvenContent::default(),
            });
        }
        if self.states.len() > kept_count {
            self.states.sort_by_cached_key(|state| state.id);
        }
        self.ids = ids;
        finished
    }

    /// Keeps sites that are not needed from holding the connections of those that are.
    pub fn close_surplus_connections(&mut self, limit: usize, target_sites: Option<&RangeInclusive<SiteId>>) {
        let connected = || self.states.iter().filter(|state| state.is_connected()).map(|state| state.id);
        if self.states.len() > limit && connected().count() > limit {
            let is_surplus = |site: &SiteId| target_sites.is_none_or(|target_sites| !target_sites.contains(site));
            for site in connected().filter(is_surplus).collect::<Vec<_>>() {
                self.close_connection(site, "the site's bytes are not needed now");
            }
        }
    }

    /// The new connection gets the credit of the previous one.
    pub fn connect_site(&mut self, index: usize, map: &RowMap, now: Duration) {
        let state = &mut self.states[index];
        (state.disconnected_at, state.replied_at) = (None, now);
        self.admitted_at = if state.round_trip.is_none() { now } else { self.admitted_at };
        self.commands.extend(state.content.is_proof_due().then_some((state.id, UploadCommand::ProveContent)));
        let unproven = state.digests.iter().filter(|input| input.digest == DigestPrefix::default());
        self.commands.extend(unproven.map(|&SliceInput { slice, .. }| (state.id, UploadCommand::Prove { slice })));
        self.commands
            .extend(state.requests.iter().map(|(request, _)| (state.id, build_command(request, &state.offer, map).1)));
    }

    fn close_connection(&mut self, site: SiteId, reason: &str) {
        if let Some(state) = self.find_state(site).filter(|state| state.is_connected()) {
            state.disconnected_at = Some(state.replied_at);
            self.commands.push((site, UploadCommand::Close(Error::new(ErrorCode::Unavailable, reason))));
        }
    }

    /// The caller has checked that `memory` has capacity for requested blocks.
    pub fn send_request(&mut self, index: usize, request: Request, map: &RowMap, memory: &Memory, now: Duration) {
        let state = &mut self.states[index];
        let (slice, command) = build_command(&request, &state.offer, map);
        let (site, is_connected) = (state.id, state.is_connected());
        if state.offer.has_content_proof && (state.content.requested_count as usize) < map.count_slices() {
            state.content.requested_count = map.count_slices() as u32;
            self.commands.extend(is_connected.then_some((site, UploadCommand::ProveContent)));
        }
        if let Err(index) = state.find_digest_index(slice) {
            if state.digests.len() == state.digests.capacity() {
                state.digests.reserve_exact(map.count_slices().saturating_sub(state.digests.len()).max(1));
            }
            state.digests.insert(index, SliceInput { slice, digest: DigestPrefix::default(), norm: f32::NAN });
            self.commands.extend(is_connected.then_some((site, UploadCommand::Prove { slice })));
        }
        self.commands.extend(is_connected.then_some((site, command)));
        if let Request::Blocks(rows) = &request {
            state.credit.merge_reservation(memory.buffers.reserve_blocks(rows.len()));
            state.transit.merge_reservation(memory.transit.reserve_blocks(rows.len()));
            state.requested_end = state.requested_end.max(rows.end);
        }
        state.requests.push_back((request, now));
    }

    /// Precedes the removal of the request that the site has just answered.
    pub fn record_reply(&mut self, index: usize, now: Duration) {
        let silence = self.states[index].get_silence(now);
        self.reply_count += u32::from(!silence.is_zero());
        self.reply_silence += silence;
        self.max_reply_silence = self.max_reply_silence.max(silence);
        self.states[index].replied_at = now;
    }
}
