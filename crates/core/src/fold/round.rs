//! The interface of the fold: events in, actions out.

mod suspects;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use super::admission::Admission;
use super::drop_history::DropHistory;
use super::intake::Intake;
use super::job::{BlockBuffer, BlockDigests, Summary};
use super::log::{Log, LogKey, compute_page_bytes};
use super::memory::{Memory, Quota};
use super::progress::ProgressMeter;
use super::scheduler::{History, Scheduler};
use super::sites::SiteState;
use super::snapshot::{Snapshot, take_snapshot};
use super::sums::{Sums, reject_input};
use super::{Action, Context, FoldOutcome, Limits, Load, LogAddress, RowAddress, TaskId};
use crate::chain::{Members, RoundShape};
use crate::digest::{ContentHashes, Digest, SliceChecksum, SliceProof};
use crate::error::{Error, ErrorCode, Result};
use crate::geometry::{Geometry, get_length};
use crate::ids::{RoundId, SiteId, SliceIndex};
use crate::protocol::assignment::RoundAssignment;
use crate::protocol::report::RoundProgress;
use crate::rebase::SUMMARY_LANE_BYTES;
use crate::settings::SpoolPolicy;
use crate::sum_name::{SumKey, SumName};

/// After this many ticks without memory or progress, the later passes give their memory to the first one.
const DEADLOCK_TICK_COUNT: u32 = 20;

/// What follows a site's `UploadReply`. The checksum is `SliceChecksum::from_block` of the whole stored block.
pub enum Payload<B> {
    /// In the stored form of `InputBlock`.
    Block(B, SliceChecksum),
    /// In either form of `InputBlock`, with their decoded length. The site has computed these digests.
    Lanes(Vec<u8>, usize, BlockDigests),
}

/// What one round leaves to the next.
#[derive(Clone, Debug, Default)]
pub struct Carryover {
    history: History,
    drop_history: DropHistory,
    /// The reserved blocks. A hung disk keeps those of its writes beyond the end of their round.
    memory: Quota,
    disk_bytes: Option<u64>,
}

/// The caller reports an event with a `handle_*` method, then calls `poll_actions` with the current time and executes
/// what it returns. It calls `handle_tick` about every `TICK_INTERVAL`. `B` is a shared handle to one block buffer.
pub struct RoundFold<B> {
    context: Context<B>,
    sums: Sums<B>,
    intake: Intake<B>,
    admission: Admission,
    scheduler: Scheduler,
    progress: ProgressMeter,
    drop_history: DropHistory,
    /// From the last time that the scheduler ran.
    snapshot: Snapshot,
    /// The last assignment, without its `changed_members`.
    assignment: Option<RoundAssignment>,
    shape: RoundShape,
    members: Members,
    /// The lanes of the owned slices.
    lane_count: u64,
    /// The disk space for this round's sums and spool.
    disk_bytes: u64,
    /// The last value of `handle_disk_space`, which is the previous round's until its first call.
    last_disk_bytes: Option<u64>,
    /// As in the last `Load`.
    log_capacity_bytes: u64,
    starved_tick_count: u32,
    have_live_names_changed: bool,
}

impl<B: BlockBuffer> RoundFold<B> {
    /// `sealed` lists the sums in the local store, and `carryover` comes from the previous round.
    pub fn new(
        geometry: Arc<Geometry>,
        shape: RoundShape,
        limits: Limits,
        sealed: impl IntoIterator<Item = (SumKey, Digest)>,
        carryover: Carryover,
        now: Duration,
    ) -> Self {
        let memory = Memory::new(&limits, carryover.memory);
        let checkpoint_sites = shape.groups.iter().filter(|group| group.is_checkpoint).map(|group| group.last_site);
        let context = Context {
            log: Log::new(
                (geometry.get_max_block_bytes(), compute_page_bytes(&geometry)),
                limits,
                &memory,
                checkpoint_sites.collect(),
            ),
            geometry,
            limits,
            now,
            memory,
            tag_key: Default::default(),
            rows: Default::default(),
            chain: Default::default(),
            sites: Default::default(),
            sealed: sealed.into_iter().filter(|(key, _)| key.name.round == shape.round).collect(),
            unmeasured: Default::default(),
            ready_groups: Default::default(),
            is_rewind_due: false,
            is_schedule_due: false,
            is_norm_checked: false,
            next_attempt: 0,
            share_bytes: 0,
            actions: Vec::new(),
        };
        Self {
            admission: Admission::new(&context),
            context,
            sums: Sums::new(),
            intake: Intake::new(),
            scheduler: Scheduler::new(limits, carryover.history, now),
            progress: ProgressMeter::new(now),
            drop_history: carryover.drop_history,
            snapshot: Snapshot::default(),
            assignment: None,
            shape,
            members: Members::new(),
            lane_count: 0,
            disk_bytes: u64::MAX,
            last_disk_bytes: carryover.disk_bytes,
            log_capacity_bytes: 0,
            starved_tick_count: 0,
            have_live_names_changed: false,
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
        self.context.memory.buffers.get_used_count()
    }

    /// Returns the credit that connected sites hold for whole blocks. Masked lanes need no buffer.
    pub fn count_requested_blocks(&self) -> usize {
        let sites = &self.context.sites;
        let connected = sites.states.iter().chain(&sites.suspects).filter(|state| state.is_connected());
        connected.map(|state| state.credit.get_block_count()).sum()
    }

    /// Returns how many blocks the sockets can hold once all remaining credit is granted.
    pub fn count_max_socket_blocks(&self) -> usize {
        let transit = &self.context.memory.transit;
        transit.capacity.saturating_sub(transit.get_used_count()) + self.count_requested_blocks()
    }

    /// Returns how many of the site's blocks may wait in its socket for one read. Its window then still has credit.
    pub fn count_deferrable_blocks(&self, site: SiteId) -> usize {
        let Context { sites, memory, .. } = &self.context;
        // Under scarce memory a window covers only the blocks in flight, so every delay would lower the site's rate.
        let has_spare_memory = 2 * memory.count_free_credit(0) >= memory.transit.capacity;
        let windows = sites.find_index(site).and_then(|index| self.admission.grants.windows.get(index));
        windows.filter(|_| has_spare_memory).map_or(0, |windows| windows.grant_count.min(windows.row_count / 2))
    }

    pub fn get_carryover(&self) -> Carryover {
        Carryover {
            history: self.scheduler.build_history(),
            drop_history: self.drop_history.clone().remove_recovered_sites(&self.members),
            memory: self.context.memory.buffers.clone(),
            disk_bytes: self.last_disk_bytes,
        }
    }

    /// Returns the disk space that spooled inputs take.
    pub fn get_spool_bytes(&self) -> u64 {
        self.context.log.get_input_bytes()
    }

    /// Returns the disk space for the sums and replicas up to the next checkpoint, without which the round cannot advance.
    pub fn count_required_disk_bytes(&self) -> u64 {
        self.context.chain.fit_sums(4 * self.lane_count, 0).1
    }

    /// Returns whether the spool can take every input, so that a recomputation needs no resend.
    pub fn is_spooling(&self) -> bool {
        let Context { log, sites, share_bytes, .. } = &self.context;
        let input_bytes = log.predict_stored_bytes(sites.states.len() as u64 * share_bytes);
        !self.scheduler.is_disk_slow() && log.input_byte_limit as f64 >= input_bytes.max(1.0)
    }

    /// Returns the lowest site whose bytes are still needed.
    pub fn find_first_needed_site(&self) -> Option<SiteId> {
        self.snapshot.target_sites.as_ref().map(|target_sites| *target_sites.start())
    }

    pub fn build_progress(&self) -> RoundProgress {
        let member_count = self.scheduler.member_count - self.scheduler.dropped_count;
        let progress =
            self.progress.build_progress(&self.context, (&self.sums, &self.intake), &self.snapshot, member_count);
        let sum_squares = |state: &SiteState| {
            let squares = self.sums.slices.keys().map(|&slice| Some(f64::from(state.get_norm(slice)?).powi(2)));
            Some((state.id, squares.sum::<Option<f64>>()?))
        };
        let is_reported = self.context.is_norm_checked && !self.sums.slices.is_empty();
        let square_sums =
            self.context.sites.states.iter().take_while(|_| is_reported).filter_map(sum_squares).collect();
        RoundProgress {
            round: self.shape.round,
            first_needed_site: self.find_first_needed_site(),
            square_sums,
            ..progress
        }
    }

    /// Starts what work it can and returns all pending actions.
    pub fn poll_actions(&mut self, now: Duration) -> Vec<Action<B>> {
        self.context.now = self.context.now.max(now);
        loop {
            self.update_schedule();
            let Self { context, sums, intake, admission, .. } = self;
            if context.now < sums.resume_at {
                break;
            }
            sums.resume_blocked_rows(context);
            admission.start_rows(context, sums, intake);
            intake.grant_credit(context, &admission.grants);
            if context.ready_groups.is_empty() && !context.is_schedule_due {
                break;
            }
        }
        let context = &mut self.context;
        if context.memory.sum_rows.is_exhausted
            || !context.memory.buffers.has_spare_capacity(context.memory.get_row_headroom())
        {
            self.sums.flush_writes(context);
        }
        let mut actions = std::mem::take(&mut context.actions);
        actions.extend(context.sites.commands.drain(..).map(|(site, command)| Action::Send { site, command }));
        actions.append(&mut context.log.actions);
        actions
    }

    fn update_schedule(&mut self) {
        let Self { context, sums, intake, admission, scheduler, .. } = self;
        if std::mem::take(&mut context.is_rewind_due) {
            intake.rewind_streams(context, &sums.slices);
        } else if !context.is_schedule_due {
            return;
        }
        context.is_schedule_due = false;
        self.snapshot = take_snapshot(context, sums, intake);
        admission.grants = scheduler.compute_grants(&self.snapshot);
        intake.apply_grants(context, &admission.grants);
    }

    pub fn handle_tick(&mut self, now: Duration, load: Load) {
        self.context.now = self.context.now.max(now);
        if std::mem::replace(&mut self.log_capacity_bytes, load.log_capacity_bytes) != load.log_capacity_bytes {
            self.divide_disk_space();
        }
        self.scheduler.handle_tick(&mut self.context, load, self.progress.get_uploaded_bytes());
        self.context.is_schedule_due = true;
        self.update_schedule();
        self.add_suspect();
        let Self { context, sums, snapshot, .. } = self;
        self.progress.handle_tick(context, sums.is_disk_busy(context), snapshot, &self.scheduler, load);
        context.sites.close_surplus_connections(context.limits.upload_connection_limit, snapshot.target_sites.as_ref());
        sums.flush_writes(context);
        context.log.flush_extents(context.now);
        self.starved_tick_count = if context.memory.take_exhaustion() { self.starved_tick_count + 1 } else { 0 };
        if self.starved_tick_count >= DEADLOCK_TICK_COUNT {
            self.starved_tick_count = 0;
            self.intake.reclaim_memory(context, sums, snapshot);
        }
    }

    pub fn handle_assignment(&mut self, assignment: &RoundAssignment) {
        let applied = Some(RoundAssignment { changed_members: Vec::new(), ..assignment.clone() });
        let previous = std::mem::replace(&mut self.assignment, applied);
        // Most assignments change only the copy orders.
        if previous != self.assignment || !assignment.changed_members.is_empty() {
            self.members.extend(assignment.changed_members.iter().copied());
            self.scheduler.member_count = self.members.len();
            self.scheduler.dropped_count = self.members.values().filter(|member| member.is_dropped).count();
            let context = &mut self.context;
            if assignment.is_norm_checked && !context.is_norm_checked {
                self.sums.slices.values_mut().for_each(|fold| _ = fold.discard_tasks(context, |_| true));
            }
            context.is_norm_checked = assignment.is_norm_checked;
            self.sums.assign_slices(context, &assignment.slices);
            let lanes = || assignment.slices.iter().map(|&slice| context.geometry.get_slice_lanes(slice));
            self.lane_count = lanes().map(|lanes| get_length(&lanes) as u64).sum();
            context.share_bytes =
                lanes().map(|lanes| get_length(&context.geometry.get_input_range(lanes)) as u64).sum();
            let suspects = self.list_remaining_suspects(previous.as_ref(), assignment);
            self.rebuild_chain(&suspects);
        }
        for (&slice, expected) in assignment.slices.iter().zip(&assignment.checkpoint_digests) {
            if let Some(key) = self
                .context
                .chain
                .accepted_checkpoint
                .map(|name| SumKey { name, slice })
                .filter(|_| self.context.is_rewind_due)
                && self.context.sealed.get(&key).is_some_and(|digest| digest != expected)
            {
                self.context.sealed.remove(&key);
                self.context.actions.push(Action::DiscardSum(key));
            }
        }
        if self.context.is_rewind_due {
            self.sums.reconcile_tasks(&mut self.context);
            self.update_schedule();
        }
    }

    /// `suspects` are pending sites.
    fn rebuild_chain(&mut self, suspects: &[SiteId]) {
        let (context, assignment) = (&mut self.context, self.assignment.as_ref().expect("an assignment is applied"));
        context.chain.disk_share_count = self.last_disk_bytes.unwrap_or(u64::MAX) / context.share_bytes.max(1);
        context.chain.rebuild(&self.members, suspects, assignment, &context.limits);
        context.sealed.extend(context.unmeasured.drain());
        context.sealed.retain(|key, _| context.chain.is_live(&key.name));
        context.sites.replace_suspects(suspects);
        let offers = context.chain.passes.iter().flat_map(|pass| pass.sites.iter().copied());
        let is_dropped = |site| self.members[&site].is_dropped && !self.shape.kind.is_publish();
        for state in context.sites.states.iter().filter(|state| is_dropped(state.id)) {
            self.drop_history.record_drop(state.id, state.received_count);
        }
        for site in context.sites.replace_sites(offers, &self.drop_history, &context.memory, context.now) {
            context.log.discard_entries(LogKey::Inputs(site));
        }
        context.memory.fit_chain(&context.chain, &context.geometry);
        self.divide_disk_space();
        self.context.is_rewind_due = true;
    }

    /// Sets the disk space that this round's sums and spool may take, what they hold already included.
    pub fn handle_disk_space(&mut self, disk_bytes: u64) {
        let previous_count = self.context.chain.runnable_group_count;
        (self.disk_bytes, self.last_disk_bytes) = (disk_bytes, Some(disk_bytes));
        self.divide_disk_space();
        if self.context.chain.runnable_group_count != previous_count {
            self.sums.reconcile_tasks(&mut self.context);
        }
    }

    /// The sums come first, then the summaries, then the inputs. Inputs take only space that no sum or copy has reserved.
    /// Summaries also take reserved space, and give it back as the disk fills.
    fn divide_disk_space(&mut self) {
        let required_bytes = self.count_required_disk_bytes();
        let disk_bytes = self.disk_bytes.saturating_sub(self.count_suspended_bytes());
        let Context { chain, log, limits, memory, sites, is_rewind_due, share_bytes, .. } = &mut self.context;
        let (affordable_count, sum_bytes) = chain.fit_sums(4 * self.lane_count, disk_bytes);
        chain.runnable_group_count =
            affordable_count.min(self.assignment.as_ref().map_or(0, |a| a.runnable_group_count));
        let has_log = memory.step_block_count > 0 && !self.sums.has_disk_failed;
        let (unreserved_bytes, capacity_bytes) =
            if has_log { (disk_bytes.saturating_sub(sum_bytes), self.log_capacity_bytes) } else { (0, 0) };
        // The next checkpoint and its replica evict nothing, and leave as much space again for a burst of copies.
        let compute_limit = |headroom_bytes| capacity_bytes.saturating_sub(headroom_bytes).max(unreserved_bytes);
        log.byte_limit = compute_limit(required_bytes);
        if log.shrink_to_limit(compute_limit(required_bytes / 2)) {
            sites.states.iter_mut().for_each(|state| state.unrequested_start = 0);
            *is_rewind_due = true;
        }
        let maskable = chain.segments.iter().filter(|segment| segment.is_maskable);
        let summary_count = (maskable.count() + chain.undecided_count / chain.get_segment_size()) as u64;
        // A fifth more is for the summaries of segments that lose a site.
        let summary_bytes = (SUMMARY_LANE_BYTES + 1) as u64 * self.lane_count;
        let segment_count = ((self.members.len() + chain.undecided_count) / chain.get_segment_size()) as u64;
        log.input_byte_limit = limits.spool_limit_bytes.min(match limits.spool_policy {
            SpoolPolicy::None => 0,
            SpoolPolicy::All => unreserved_bytes,
            // Less than one input for each segment shortens no resend, and takes disk time from the summaries.
            _ if summary_count > 0 && unreserved_bytes < segment_count * (summary_bytes + *share_bytes) => 0,
            _ => unreserved_bytes.saturating_sub(summary_count * summary_bytes),
        });
    }

    /// A sum has entered the store other than by `Action::Seal`: it was copied from another aggregator.
    pub fn handle_sum_added(&mut self, key: SumKey, digest: Digest) {
        self.sums.add_sum(&mut self.context, key, digest);
    }

    /// A sum has left the store other than by `Action::DiscardSum` or garbage collection.
    pub fn handle_sum_removed(&mut self, key: SumKey) {
        self.context.unmeasured.remove(&key);
        if self.context.sealed.remove(&key).is_some() {
            self.sums.reconcile_tasks(&mut self.context);
        }
    }

    /// A newer connection replaces the site's current one. Fails unless the site is offered and undecided.
    pub fn handle_connected(&mut self, site: SiteId) -> Result<()> {
        let Some(index) = self.activate_site(site) else {
            let message = format!("round {} has no pending offer of site {site} on this aggregator", self.shape.round);
            return Err(Error::new(ErrorCode::Unavailable, message));
        };
        self.context.sites.connect_site(index, &self.context.rows, self.context.now);
        Ok(())
    }

    pub fn handle_disconnected(&mut self, site: SiteId) {
        if let Some(state) = self.context.sites.find_state(site) {
            state.disconnected_at.get_or_insert(self.context.now);
        }
    }

    pub fn handle_round_trip(&mut self, site: SiteId, round_trip: Duration) {
        if let Some(state) = self.context.sites.find_state(site) {
            state.round_trip = Some(state.round_trip.map_or(round_trip, |lowest| lowest.min(round_trip)));
            self.progress.waits.record_pong(site);
        }
    }

    /// Bytes have arrived from `site` that may not complete a reply yet.
    pub fn handle_fragment(&mut self, site: SiteId, path_timeout: Duration) {
        self.progress.waits.record_fragment(site, path_timeout);
    }

    pub fn handle_proof(&mut self, site: SiteId, slice: SliceIndex, proof: &SliceProof) {
        if let Some(state) = self.context.sites.find_state(site) {
            state.record_proof(slice, self.context.geometry.slice_count, proof);
        }
    }

    pub fn handle_content_hashes(&mut self, site: SiteId, part: &ContentHashes) {
        let Context { sites, geometry, rows, tag_key, .. } = &mut self.context;
        if let Some(state) = sites.find_state(site)
            && !state.content.record_hashes(part, (geometry.slice_count, state.offer.digest), rows, tag_key)
        {
            state.fault = Some("the content hashes of the slices are not part of the offered digest".into());
        }
    }

    /// Returns false unless `payload` answers the site's next request. The caller then closes the connection.
    #[must_use]
    pub fn handle_payload(&mut self, site: SiteId, address: RowAddress, payload: Payload<B>, now: Duration) -> bool {
        let Some(index) = self.activate_site(site) else { return false };
        let Self { context, sums, intake, progress, .. } = self;
        (context.now, self.starved_tick_count) = (context.now.max(now), 0);
        context.sites.record_reply(index, context.now);
        let state = &mut context.sites.states[index];
        match payload {
            Payload::Block(buffer, checksum) => {
                let Some((row, is_resent)) = state.take_block_request(address, &context.rows, context.now) else {
                    return false;
                };
                let length = get_length(
                    &context.geometry.get_input_range(context.geometry.get_block_lanes(address.slice, address.block)),
                );
                progress.record_payload(site, length as u64, is_resent);
                intake.deliver_block(context, &self.admission.grants, (index, row), (buffer, length, checksum));
            }
            Payload::Lanes(lanes, length, mut digests) => {
                digests.content_hash.take_if(|_| !state.offer.has_content_proof);
                let Some(task) = state.take_lane_request(address, length) else { return false };
                progress.record_lanes(site, (length as u64, lanes.len() as u64), state.offer.update_dtype);
                sums.handle_lanes(context, (task, address.block), site, (lanes, digests));
            }
        }
        true
    }

    pub fn handle_folded(&mut self, FoldOutcome { row, address, summary, step, mut memory }: FoldOutcome<B>) {
        let Self { context, sums, intake, .. } = self;
        self.starved_tick_count = 0;
        if let Some((segment, result)) = summary {
            // A row that has a summary is always summed from it, or together with it. The seal's check relies on that.
            let task = step.as_ref().and_then(|(id, _)| sums.slices.get_mut(&id.key.slice)?.find_task(*id));
            let is_awaited =
                intake.finish_summary(segment.id, step.is_none().then_some(row)) && task.is_some() == step.is_some();
            let (key, log) = (LogKey::Summaries(segment.id), &mut context.log);
            match result {
                _ if !is_awaited => {}
                Ok(Summary { buffers, mut checksum, content_hashes, masked_fraction })
                    if log.has_space(&context.memory) && log.is_enabled(key) =>
                {
                    for (site, hash) in content_hashes {
                        checksum.add(context.tag_key.compute_block_tag(site, address.block, hash));
                    }
                    masked_fraction.inspect(|&fraction| sums.mask_model.record_sample(&segment, fraction));
                    task.into_iter()
                        .for_each(|task| task.summary_checksums.entry(segment.id).or_default().add(checksum));
                    log.get_summary_checksum(segment.id, address.slice).add(checksum);
                    let (reservation, is_encoded) = (memory.split_blocks(buffers.len()), buffers.len() == 1);
                    log.append_entry((key, row), (buffers, is_encoded), reservation, (&context.memory, context.now));
                }
                Ok(_) => context.is_rewind_due |= step.is_none(),
                Err(input) => reject_input(context, input),
            }
        }
        if let Some((id, result)) = step {
            sums.handle_step(context, (id, address.block), result, memory);
        }
    }

    pub fn handle_written(&mut self, task: TaskId, is_written: bool) {
        self.sums.handle_written(&mut self.context, task, is_written);
        self.discard_log_after_failure();
    }

    /// `digest` is the `ContentHasher` digest of the written bytes, or `None` if the sync or the rename failed.
    pub fn handle_sealed(&mut self, task: TaskId, digest: Option<Digest>) {
        self.sums.handle_sealed(&mut self.context, task, digest);
        self.discard_log_after_failure();
    }

    pub fn handle_log_written(&mut self, address: LogAddress, is_written: bool) {
        self.context.log.finish_write(address, self.context.now);
        self.admission.handle_log_write(&mut self.context);
        self.sums.has_disk_failed |= !is_written;
        self.discard_log_after_failure();
    }

    /// The disk may be full, so the sums get all of it.
    fn discard_log_after_failure(&mut self) {
        if self.sums.has_disk_failed && self.context.log.byte_limit > 0 {
            self.divide_disk_space();
        }
    }
}
