//! The interface of the fold: events in, actions out.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use super::admission::Admission;
use super::intake::Intake;
use super::job::{Input, Origin};
use super::memory::Quota;
use super::progress::ProgressMeter;
use super::rates::{DROP_RATE_UPDATE_COUNT, Rates, SenderCounts, smooth_sample};
use super::scheduler::CreditScheduler;
use super::sites::{Request, RequestKind};
use super::snapshot::{Snapshot, take_snapshot};
use super::spool::Spool;
use super::sums::{Sums, reject_input};
use super::{Action, Context, FoldOutcome, Limits, RowAddress, SpoolAddress, SpoolFile, TaskId};
use crate::chain::{Members, RoundShape, SumKey, SumName};
use crate::digest::{Digest, SliceChecksum, SliceProof};
use crate::error::{Error, ErrorCode, Result};
use crate::geometry::{Geometry, get_length};
use crate::ids::{RoundId, SiteId, SliceIndex};
use crate::protocol::assignment::RoundAssignment;
use crate::protocol::report::RoundProgress;
use crate::rebase::SUMMARY_LANE_BYTES;
use crate::settings::SpoolPolicy;

/// What one round leaves to the next.
#[derive(Clone, Debug, Default)]
pub struct Carryover {
    rates: Rates,
    /// The reserved blocks. A hung disk keeps those of its writes beyond the end of their round.
    memory: Quota,
}

/// The caller reports an event with a `handle_*` method, then calls `poll_actions` with the current time and executes
/// what it returns. It calls `handle_tick` about every `TICK_INTERVAL`. `B` is a shared handle to one block buffer.
pub struct RoundFold<B> {
    context: Context<B>,
    sums: Sums<B>,
    intake: Intake<B>,
    admission: Admission,
    scheduler: CreditScheduler,
    progress: ProgressMeter,
    /// From the last time that the scheduler ran.
    snapshot: Snapshot,
    /// The last assignment, without its `changed_members`.
    assignment: Option<RoundAssignment>,
    shape: RoundShape,
    members: Members,
    dropped_count: usize,
    /// The lanes of the owned slices.
    lane_count: u64,
    /// The disk space for this round's sums and spool.
    disk_bytes: u64,
    is_schedule_due: bool,
    /// An event may have let a row start.
    is_admission_due: bool,
}

impl<B: Clone> RoundFold<B> {
    /// `sealed` lists the sums in the local store, and `carryover` comes from the previous round.
    pub fn new(
        geometry: Arc<Geometry>,
        shape: RoundShape,
        limits: Limits,
        sealed: impl IntoIterator<Item = (SumKey, Digest)>,
        carryover: Carryover,
        now: Duration,
    ) -> Self {
        let (Carryover { rates, memory }, block_count) = (carryover, limits.memory_block_count);
        let context = Context {
            geometry,
            limits,
            now,
            chain: Default::default(),
            sites: Default::default(),
            memory: memory.with_capacity(block_count),
            transit: Quota::default().with_capacity(block_count),
            spool: Spool::new(limits.memory_block_count.div_ceil(4)),
            sealed: sealed.into_iter().filter(|(key, _)| key.name.round == shape.round).collect(),
            ready_tasks: Default::default(),
            disk_reservations: Default::default(),
            next_attempt: 0,
            share_bytes: 0,
            latency_seconds: 0.0,
            actions: Vec::new(),
        };
        Self {
            context,
            sums: Sums::new(),
            intake: Intake::new(),
            admission: Admission::default(),
            scheduler: CreditScheduler::new(limits.spool_policy, rates, now),
            progress: ProgressMeter::new(now),
            snapshot: Snapshot::default(),
            assignment: None,
            shape,
            members: Members::new(),
            dropped_count: 0,
            lane_count: 0,
            disk_bytes: u64::MAX,
            is_schedule_due: false,
            is_admission_due: false,
        }
    }

    pub fn get_round(&self) -> RoundId {
        self.shape.round
    }

    pub fn get_geometry(&self) -> &Arc<Geometry> {
        &self.context.geometry
    }

    /// Returns the names of this round that may still be read or accepted.
    pub fn get_live_names(&self) -> HashSet<SumName> {
        self.context.chain.get_live_names()
    }

    /// Returns whether the leader will order a copy of `name` once it is sealed.
    pub fn is_checkpoint(&self, name: &SumName) -> bool {
        self.context.chain.find_pass_by_name(name).is_some_and(|pass| pass.group.is_checkpoint)
    }

    /// Returns how many block buffers are in use or promised to requests.
    pub fn get_reserved_block_count(&self) -> usize {
        self.context.memory.get_used_count()
    }

    /// Returns the credit that connected sites hold for whole blocks. Masked lanes need no buffer.
    pub fn count_requested_blocks(&self) -> usize {
        self.context.sites.count_requested_blocks()
    }

    pub fn get_carryover(&self) -> Carryover {
        let rates = self.scheduler.get_next_rates(&self.snapshot);
        Carryover { rates, memory: self.context.memory.clone() }
    }

    /// Returns the disk space that spooled inputs take.
    pub fn get_spool_bytes(&self) -> u64 {
        self.context.spool.get_input_bytes()
    }

    /// Returns whether the spool can take every input, so that a recomputation needs no resend.
    pub fn is_spooling(&self) -> bool {
        let Context { spool, sites, share_bytes, .. } = &self.context;
        spool.is_keeping_up() && spool.input_byte_limit >= (sites.states.len() as u64 * share_bytes).max(1)
    }

    /// Returns the lowest site whose bytes are still needed.
    pub fn find_first_needed_site(&self) -> Option<SiteId> {
        self.snapshot.target_sites.as_ref().map(|target_sites| *target_sites.start())
    }

    pub fn build_progress(&self) -> RoundProgress {
        let member_count = self.members.len() - self.dropped_count;
        let progress = self.progress.build_progress(&self.context, &self.sums.slices, &self.snapshot, member_count);
        RoundProgress { round: self.shape.round, first_needed_site: self.find_first_needed_site(), ..progress }
    }

    /// Starts what work it can and returns all pending actions.
    pub fn poll_actions(&mut self, now: Duration) -> Vec<Action<B>> {
        self.context.now = self.context.now.max(now);
        self.update_schedule();
        let Self { context, sums, intake, admission, .. } = self;
        if context.now >= sums.resume_at && std::mem::take(&mut self.is_admission_due) {
            (context.memory.is_exhausted, context.transit.is_exhausted) = (false, false);
            sums.resume_blocked_rows(context);
            admission.start_sum_rows(context, sums, intake);
            admission.is_credit_due |= intake.flush_evicted_rows(context);
            admission.grant_credit(context, sums, intake);
            context.memory.is_exhausted |= context.transit.is_exhausted;
            if context.memory.is_exhausted {
                sums.flush_writes(context);
            }
        }
        let mut actions = std::mem::take(&mut context.actions);
        actions.extend(context.sites.commands.drain(..).map(|(site, command)| Action::Send { site, command }));
        actions.append(&mut context.spool.actions);
        actions
    }

    fn update_schedule(&mut self) {
        let Self { context, sums, intake, admission, scheduler, .. } = self;
        if std::mem::take(&mut sums.is_rewind_due) {
            intake.rewind_segments(context, &sums.slices);
        } else if !self.is_schedule_due && !admission.has_segment_finished {
            return;
        }
        let update_count = self.progress.get_uploaded_bytes() as f64 / context.share_bytes.max(1) as f64;
        let member_count = self.members.len();
        let drop_rate =
            self.dropped_count as f64 / update_count.max(DROP_RATE_UPDATE_COUNT.min(member_count.max(1) as f64));
        self.snapshot = Snapshot { drop_rate, member_count, ..take_snapshot(context, &sums.slices, intake, admission) };
        let grants = scheduler.compute_grants(&self.snapshot, context.now);
        admission.apply_grants(context, &sums.slices, intake, &self.snapshot, grants, &scheduler.meter);
        (self.is_schedule_due, self.is_admission_due) = (false, true);
    }

    /// `ingress_bytes` have arrived since the last tick, unfinished blocks and copies of sums included.
    pub fn handle_tick(&mut self, now: Duration, ingress_bytes: u64) {
        self.context.now = self.context.now.max(now);
        let block_bytes = self.context.share_bytes as f64 / self.snapshot.row_count as f64;
        self.context.spool.measure_speed(self.context.now, self.scheduler.meter.rates.capacity / block_bytes);
        let senders = SenderCounts {
            granted: self.scheduler.granted_count,
            credited: self.snapshot.sender_count,
            prefetched: self.admission.prefetcher.windows.len() as f64,
            is_resource_bound: self.context.memory.is_exhausted || self.context.spool.is_write_queue_full(),
        };
        self.scheduler.meter.handle_tick(self.context.now, ingress_bytes, senders, self.context.latency_seconds);
        self.is_schedule_due = true;
        self.update_schedule();
        let Self { context, sums, intake, snapshot, .. } = self;
        self.progress.handle_tick(context, &sums.slices, intake, snapshot, &self.scheduler.meter, ingress_bytes);
        context.sites.close_surplus_connections(context.limits.upload_connection_limit, snapshot.target_sites.as_ref());
        sums.flush_writes(context);
        self.admission.prefetcher.request_blocks(context, &sums.slices, intake, None);
        self.admission.reclaim_idle_memory(context, sums, intake, snapshot);
    }

    pub fn handle_assignment(&mut self, assignment: &RoundAssignment) {
        let applied = Some(RoundAssignment { changed_members: Vec::new(), ..assignment.clone() });
        // Most assignments change only the copy orders.
        if std::mem::replace(&mut self.assignment, applied) != self.assignment || !assignment.changed_members.is_empty()
        {
            self.members.extend(assignment.changed_members.iter().copied());
            self.dropped_count = self.members.values().filter(|member| member.is_dropped).count();
            let context = &mut self.context;
            context.chain.rebuild(&self.members, assignment, &context.limits);
            context.sealed.retain(|key, _| context.chain.is_live(&key.name));
            let offers: BTreeMap<_, _> =
                context.chain.passes.iter().flat_map(|pass| pass.sites.iter().copied()).collect();
            for site in context.sites.replace_sites(offers) {
                context.spool.discard_file(SpoolFile::Inputs(site));
            }
            self.sums.assign_slices(context, &assignment.slices);
            let lanes = || assignment.slices.iter().map(|&slice| context.geometry.get_slice_lanes(slice));
            self.lane_count = lanes().map(|lanes| get_length(&lanes) as u64).sum();
            context.share_bytes =
                lanes().map(|lanes| get_length(&context.geometry.get_input_range(lanes)) as u64).sum();
            self.divide_disk_space();
            self.sums.is_rewind_due = true;
        }
        for (&slice, expected) in assignment.slices.iter().zip(&assignment.base_digests) {
            if let Some(key) = self
                .context
                .chain
                .accepted_checkpoint
                .map(|name| SumKey { name, slice })
                .filter(|_| self.sums.is_rewind_due)
                && self.context.sealed.get(&key).is_some_and(|digest| digest != expected)
            {
                self.context.sealed.remove(&key);
                self.context.actions.push(Action::DiscardSum(key));
            }
        }
        if self.sums.is_rewind_due {
            self.sums.reconcile_tasks(&mut self.context);
            self.update_schedule();
        }
    }

    /// Sets the disk space that this round's sums and spool may take, what they hold already included.
    pub fn handle_disk_space(&mut self, disk_bytes: u64) {
        let previous_count = self.context.chain.runnable_group_count;
        self.disk_bytes = disk_bytes;
        self.divide_disk_space();
        if self.context.chain.runnable_group_count != previous_count {
            self.sums.reconcile_tasks(&mut self.context);
        }
    }

    /// The sums come first, then the summaries, then the inputs.
    fn divide_disk_space(&mut self) {
        let is_rebasing = self.context.count_spare_blocks().is_some();
        let Context { chain, spool, limits, .. } = &mut self.context;
        let (affordable_count, sum_bytes) = chain.fit_sums(4 * self.lane_count, self.disk_bytes);
        chain.runnable_group_count =
            affordable_count.min(self.assignment.as_ref().map_or(0, |a| a.runnable_group_count));
        let spool_bytes = if self.sums.has_disk_failed { 0 } else { self.disk_bytes.saturating_sub(sum_bytes) };
        self.sums.is_rewind_due |= spool.shrink_files(spool_bytes);
        let summary_count = if is_rebasing { chain.segments.len() } else { 0 };
        let summary_bytes = (summary_count * SUMMARY_LANE_BYTES) as u64 * self.lane_count;
        let input_limit = if limits.spool_policy == SpoolPolicy::None { 0 } else { limits.spool_limit_bytes };
        spool.input_byte_limit = input_limit.min(spool_bytes.saturating_sub(summary_bytes));
    }

    /// A sum has entered the store other than by `Action::Seal`: it was copied from another aggregator.
    pub fn handle_sum_added(&mut self, key: SumKey, digest: Digest) {
        self.sums.add_sum(&mut self.context, key, digest);
        self.is_admission_due = true;
    }

    /// A sum has left the store other than by `Action::DiscardSum` or garbage collection.
    pub fn handle_sum_removed(&mut self, key: SumKey) {
        if self.context.sealed.remove(&key).is_some() {
            self.sums.reconcile_tasks(&mut self.context);
        }
    }

    /// A newer connection replaces the site's current one. Fails unless the site is offered and undecided.
    pub fn handle_connected(&mut self, site: SiteId) -> Result<()> {
        let Context { chain, sites, .. } = &mut self.context;
        let Some(segment) = chain.find_segment(site) else {
            let message = format!("round {} has no pending offer of site {site} on this aggregator", self.shape.round);
            return Err(Error::new(ErrorCode::Unavailable, message));
        };
        sites.connect_site(site);
        let may_send = segment.is_decided || segment.group_index < chain.runnable_group_count;
        self.is_schedule_due |= may_send && sites.iterate_states(segment).all(|(_, state)| state.is_connected);
        Ok(())
    }

    pub fn handle_disconnected(&mut self, site: SiteId) {
        if let Some(state) = self.context.sites.states.get_mut(&site) {
            state.is_connected = false;
        }
    }

    pub fn handle_round_trip(&mut self, site: SiteId, round_trip: Duration) {
        if let Some(state) = self.context.sites.states.get_mut(&site) {
            state.round_trip = Some(state.round_trip.map_or(round_trip, |lowest| lowest.min(round_trip)));
            self.progress.leases.record_pong(site);
        }
    }

    pub fn handle_proof(&mut self, site: SiteId, slice: SliceIndex, proof: &SliceProof) {
        if let Some(state) = self.context.sites.states.get_mut(&site) {
            state.record_proof(slice, self.context.geometry.slice_count, proof);
        }
    }

    /// Returns the payload length of the site's next reply, if that is the block of `row` or, with `is_masked`, its
    /// masked lanes. The caller checks this before it reads a payload, and closes the connection otherwise.
    pub fn get_expected_length(&self, site: SiteId, row: RowAddress, is_masked: bool) -> Option<usize> {
        let (geometry, state) = (&self.context.geometry, self.context.sites.states.get(&site)?);
        let request = state.requests.front().filter(|request| request.row == row)?;
        state.get_proven_digest(row.slice)?;
        match request.kind {
            RequestKind::Lanes { byte_count, .. } => is_masked.then_some(byte_count),
            RequestKind::Block { .. } => (!is_masked)
                .then(|| get_length(&geometry.get_input_range(geometry.get_block_lanes(row.slice, row.block)))),
        }
    }

    fn take_request(
        &mut self,
        site: SiteId,
        row: RowAddress,
        is_masked: bool,
        now: Duration,
    ) -> Option<(Request, Origin)> {
        let byte_count = self.get_expected_length(site, row, is_masked)? as u64;
        self.context.now = self.context.now.max(now);
        let (request, origin) = self.context.sites.states.get_mut(&site)?.take_request(byte_count, self.context.now);
        self.progress.record_payload(site, byte_count, origin);
        self.progress.masked_bytes += if is_masked { byte_count } else { 0 };
        Some((request, origin))
    }

    /// `checksum` is `SliceChecksum::from_block` of the payload in `buffer`.
    pub fn handle_block(&mut self, site: SiteId, row: RowAddress, buffer: B, checksum: SliceChecksum, now: Duration) {
        let Some((request, origin)) = self.take_request(site, row, false, now) else { return };
        let Self { context, intake, .. } = self;
        let Request { kind, issued_at, reservation, .. } = request;
        smooth_sample(&mut context.latency_seconds, (context.now - issued_at).as_secs_f64());
        let (arrived_at, weighting) = (context.now, context.sites.states[&site].offer.get_weighting());
        let input =
            Input { arrived_at, site, weighting, buffer, checksum, origin, reservation: reservation.release_transit() };
        intake.spool_input(context, row, &input, matches!(kind, RequestKind::Block { is_prefetched: true }));
        self.is_admission_due |= intake.deliver_input(context, row, input);
        self.admission.prefetcher.request_blocks(context, &self.sums.slices, intake, Some(site));
    }

    /// `lanes` answers a `PullLanes`, and `checksum` is the site's checksum of the whole block.
    pub fn handle_lanes(
        &mut self,
        site: SiteId,
        row: RowAddress,
        lanes: Vec<u8>,
        checksum: SliceChecksum,
        now: Duration,
    ) {
        if let Some((Request { kind: RequestKind::Lanes { task, .. }, .. }, _)) =
            self.take_request(site, row, true, now)
        {
            self.sums.handle_lanes(&mut self.context, (task, row.block), site, lanes, checksum);
        }
    }

    pub fn handle_folded(&mut self, FoldOutcome { row, summary, sum }: FoldOutcome<B>) {
        let Self { context, sums, intake, .. } = self;
        self.is_admission_due = true;
        if let Some((id, result, reservation)) = summary.filter(|(id, ..)| intake.segments.contains_key(id)) {
            let address = SpoolAddress { file: SpoolFile::Summaries(id), row };
            sums.is_rewind_due |= result.is_err();
            match result {
                Ok((buffers, masked_fraction)) => {
                    let segment = context.chain.find_segment(id.first_site).expect("the intake's segment is live");
                    masked_fraction.inspect(|&fraction| intake.mask_model.record_sample(segment, fraction));
                    context.spool.write_entry(&context.geometry, address, buffers, reservation, context.now);
                }
                Err(input) => reject_input(context, input),
            }
            if sum.is_none() {
                intake.finish_summary(context, id, row);
                self.admission.is_credit_due = true;
            }
        }
        if let Some((id, result, reservations)) = sum {
            drop(reservations);
            let sample = sums.handle_outcome(context, (id, row.block), result);
            if let Some((segment, fraction)) =
                sample.and_then(|(site, fraction)| Some((context.chain.find_segment(site)?, fraction)))
            {
                intake.mask_model.record_sample(segment, fraction);
            }
        }
    }

    /// `buffer` is `None` if the read failed.
    pub fn handle_upstream_read(&mut self, task: TaskId, block: u32, buffer: Option<B>) {
        self.sums.handle_upstream_read(&mut self.context, task, block, buffer);
    }

    pub fn handle_written(&mut self, task: TaskId, is_written: bool) {
        self.sums.handle_written(&mut self.context, task, is_written);
        self.is_admission_due = true;
    }

    /// `digest` is the `ContentHasher` digest of the written bytes, or `None` if the sync or the rename failed.
    pub fn handle_sealed(&mut self, task: TaskId, digest: Option<Digest>) {
        self.sums.handle_sealed(&mut self.context, task, digest);
        self.is_admission_due = true;
    }

    pub fn handle_spool_written(&mut self, address: SpoolAddress, is_written: bool) {
        self.is_admission_due |= self.context.memory.is_exhausted || self.context.spool.is_write_queue_full();
        self.context.spool.finish_write(address);
        if !is_written {
            self.context.spool.disable_file(address.file);
            self.sums.is_rewind_due = true;
        }
    }

    /// `entry` has the buffers and `SliceChecksum::from_block` of the first, or is `None` if the read failed.
    pub fn handle_spool_read(&mut self, address: SpoolAddress, entry: Option<(Vec<B>, SliceChecksum)>) {
        let (context, row) = (&mut self.context, address.row);
        let read = context.spool.finish_read(address);
        if let Some(task) = read.task {
            return self.sums.handle_summary_read(context, (task, row.block), entry, read.reservation);
        }
        let SpoolFile::Inputs(site) = address.file else { unreachable!("only tasks read summaries") };
        self.is_admission_due |= self.intake.handle_spool_read(context, site, row, entry, read.reservation);
    }
}
