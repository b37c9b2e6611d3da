//! The exact sums of one slice: their order, verification and sealing. It has no policy and no timer.
//!
//! A *task* computes one pass's sum for the slice, row by row. Invariants:
//! - A row starts only after its upstream row is complete, and adds its segments in order.
//! - A task is sealed only if each site's bytes match its proof, the summaries that it read match those that were written
//!   from the same bytes, and the upstream bytes that it consumed match the digest of the sealed upstream.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use super::Context;
use super::action::{Action, Location, RowAddress, TaskId, UpstreamBlock};
use super::content_proof::HashChain;
use super::estimate::RowEstimate;
use super::job::{BadInput, BlockDigests, Failure, Source, Totals};
use super::memory::Reservation;
use super::passes::{Chain, SegmentId};
use super::rows::Row;
use super::sum_row::{RowStep, SumRow};
use crate::chain::Pass;
use crate::digest::SliceChecksum;
use crate::ids::{SiteId, SliceIndex};
use crate::sum_name::{SumKey, SumKind, SumName};

pub(super) struct SliceFold<B> {
    pub rows: Range<Row>,
    pub block_count: u32,
    /// The groups of the chain's passes whose sums are in the store.
    pub sealed_groups: BTreeSet<u32>,
    /// The started tasks, by group.
    pub tasks: BTreeMap<u32, Task<B>>,
    slice: SliceIndex,
}

pub(super) struct Task<B> {
    pub id: TaskId,
    /// The blocks below this index are on disk. `rows` starts here.
    pub written_count: u32,
    pub upstream_checksum: SliceChecksum,
    /// What `Log::get_summary_checksum` must be for each segment whose summaries the task has read or made.
    pub summary_checksums: BTreeMap<SegmentId, SliceChecksum>,
    pub has_rebased: bool,
    upstream: Option<SumName>,
    /// That of the leading `rows` that are being written, one block for each.
    write_memory: Option<Arc<Reservation>>,
    rows: VecDeque<SumRow<B>>,
    /// In ID order. Emptied once they have passed their check.
    contributions: Vec<SiteTotal>,
    is_sealing: bool,
    /// That of the slice's last row, which bounds how many tasks wait for their seals.
    _permit: Option<Reservation>,
}

/// The `Contribution`s of one site to all of a task's rows so far.
#[derive(Default)]
struct SiteTotal {
    site: SiteId,
    checksum: SliceChecksum,
    chain: HashChain,
    has_spooled_block: bool,
    square_sum: f64,
}

/// What a row has taken from one site.
#[derive(Debug)]
pub(super) struct Contribution {
    pub site: SiteId,
    pub digests: BlockDigests,
    pub has_spooled_block: bool,
    /// NaN unless every value was measured.
    pub square_sum: f64,
}

impl<B: Clone> Task<B> {
    /// Returns the first block that is not started.
    pub fn get_next_block(&self) -> u32 {
        self.written_count + self.rows.len() as u32
    }

    pub fn get_row(&mut self, block: u32) -> &mut SumRow<B> {
        &mut self.rows[(block - self.written_count) as usize]
    }

    pub fn record_input(
        &mut self,
        block: u32,
        Contribution { site, digests, has_spooled_block, square_sum }: Contribution,
    ) {
        let index = self.contributions.binary_search_by_key(&site, |contribution| contribution.site);
        let contribution = &mut self.contributions[index.expect("the site is in the task's pass")];
        contribution.checksum.add(digests.checksum);
        digests.content_hash.into_iter().for_each(|hash| contribution.chain.insert_block(block, hash));
        contribution.has_spooled_block |= has_spooled_block;
        contribution.square_sum += square_sum;
    }

    pub fn is_writing(&self) -> bool {
        self.write_memory.is_some() || self.is_sealing
    }

    /// Writes the leading complete rows, if there are `min_count` or they end the slice. A task has one write at a time. Returns
    /// whether complete rows wait for a later call.
    pub fn start_write(&mut self, context: &mut Context<B>, min_count: usize) -> bool {
        let unwritten_count = context.geometry.get_block_count(self.id.key.slice) - self.written_count;
        let min_count = min_count.min(unwritten_count as usize).max(1);
        let outputs = || self.rows.iter().map_while(SumRow::get_output);
        if self.write_memory.is_some() || outputs().nth(min_count - 1).is_none() {
            return self.write_memory.is_none() && outputs().next().is_some();
        }
        let blocks: Vec<B> = outputs().cloned().collect();
        let mut memory = context.memory.buffers.reserve_blocks(0);
        self.rows.iter_mut().take(blocks.len()).for_each(|row| memory.take_blocks(&mut row.memory, 1));
        let reservation = self.write_memory.insert(Arc::new(memory)).clone();
        context.actions.push(Action::Write { task: self.id, blocks, reservation });
        false
    }

    pub fn finish_write(&mut self, block_count: u32) {
        let count = self.write_memory.take().expect("a write is running").get_block_count();
        self.written_count += count as u32;
        let last_row = self.rows.drain(..count).next_back();
        self._permit = last_row.filter(|_| self.written_count == block_count).map(|row| row._permit);
    }
}

impl<B: Clone> SliceFold<B> {
    pub fn new(slice: SliceIndex, rows: Range<Row>) -> Self {
        Self { slice, block_count: rows.end - rows.start, rows, sealed_groups: BTreeSet::new(), tasks: BTreeMap::new() }
    }

    /// Returns whether the pass's sum is missing between the last sealed one and the end of the chain. The first
    /// checkpoint counts as an end, because aggregators without disk space for more wait for its acceptance.
    pub fn is_needed(&self, chain: &Chain, group_index: u32) -> bool {
        let Some(&sealed_group) = self.sealed_groups.range(group_index..).next() else { return true };
        let first_checkpoint = chain.passes.iter().find(|pass| pass.group.is_checkpoint);
        first_checkpoint.is_some_and(|pass| (group_index..sealed_group).contains(&pass.group_index))
    }

    /// Returns the first block for which the pass still needs inputs, or `block_count`.
    pub fn get_next_block(&self, chain: &Chain, group_index: u32) -> u32 {
        match self.tasks.get(&group_index) {
            Some(task) => task.get_next_block(),
            None if self.is_needed(chain, group_index) => 0,
            None => self.block_count,
        }
    }

    pub fn find_task(&mut self, id: TaskId) -> Option<&mut Task<B>> {
        self.tasks.get_mut(&id.group_index).filter(|task| task.id.attempt == id.attempt)
    }

    pub fn find_upstream_task(&self, chain: &Chain, group_index: u32) -> Option<&Task<B>> {
        self.tasks.get(&chain.find_previous_group(group_index)?)
    }

    pub fn is_upstream_sealed(&self, context: &Context<B>, pass: &Pass) -> bool {
        match context.chain.find_previous_group(pass.group_index) {
            Some(group_index) => self.sealed_groups.contains(&group_index),
            None => pass.upstream.is_none_or(|name| context.sealed.contains_key(&SumKey { name, slice: self.slice })),
        }
    }

    pub fn is_upstream_complete(&self, context: &Context<B>, pass: &Pass, block: u32) -> bool {
        let Some(task) = self.find_upstream_task(&context.chain, pass.group_index) else {
            return self.is_upstream_sealed(context, pass);
        };
        let is_complete = |index: u32| task.rows.get(index as usize).is_some_and(|row| row.get_output().is_some());
        block.checked_sub(task.written_count).is_none_or(is_complete)
    }

    /// Creates the pass's next row, whose `steps` cover its segments. `is_upstream_complete` holds for it.
    pub fn create_row(
        &mut self,
        context: &mut Context<B>,
        group_index: u32,
        mut steps: VecDeque<RowStep<B>>,
        estimate: Option<RowEstimate>,
        [memory, _permit]: [Reservation; 2],
    ) -> TaskId {
        let pass = context.chain.find_pass(group_index).expect("the group has a pass");
        let task = self.tasks.entry(group_index).or_insert_with(|| {
            context.next_attempt += 1;
            let key = SumKey { name: pass.name, slice: self.slice };
            Task {
                id: TaskId { key, group_index, attempt: context.next_attempt },
                written_count: 0,
                upstream_checksum: SliceChecksum::default(),
                summary_checksums: BTreeMap::new(),
                has_rebased: false,
                upstream: pass.upstream,
                write_memory: None,
                rows: VecDeque::new(),
                contributions: pass.sites.iter().map(|&(site, _)| SiteTotal { site, ..Default::default() }).collect(),
                is_sealing: false,
                _permit: None,
            }
        });
        steps.extend((pass.name.kind == SumKind::Final).then_some(RowStep::Divide { total_weight: pass.total_weight }));
        steps.extend(steps.is_empty().then_some(RowStep::Copy));
        let (id, block) = (task.id, task.get_next_block());
        let totals = match (pass.upstream, self.find_upstream_task(&context.chain, group_index)) {
            (None, _) => Totals::Zero,
            (_, Some(upstream)) if block >= upstream.written_count => {
                let output = upstream.rows[(block - upstream.written_count) as usize].get_output();
                Totals::Upstream(Source::Loaded(output.expect("the upstream row is complete").clone()))
            }
            (Some(name), upstream) => {
                let (key, task) = (SumKey { name, slice: self.slice }, upstream.map(|upstream| upstream.id));
                let length =
                    context.geometry.count_lane_bytes(name.kind, context.geometry.get_block_lanes(self.slice, block));
                let location = Location::Upstream(Box::new(UpstreamBlock { key, task, block }));
                Totals::Upstream(Source::Stored(location, length as usize))
            }
        };
        let (row, address) = (self.rows.start + block, RowAddress { slice: self.slice, block });
        let row = SumRow { task: id, row, address, totals: Some(totals), steps, estimate, memory, _permit };
        self.find_task(id).expect("the task was just seen").rows.push_back(row);
        id
    }

    /// Does nothing unless the group's task is written and its upstream is sealed.
    pub fn seal_task(&mut self, context: &mut Context<B>, group_index: u32) -> Result<(), Failure> {
        let is_due = |task: &&mut Task<B>| task.written_count == self.block_count && !task.is_sealing;
        let Some(task) = self.tasks.get_mut(&group_index).filter(is_due) else { return Ok(()) };
        let (pass, slice) = (context.chain.find_pass(group_index).expect("a task's pass is live"), self.slice);
        assert_eq!(task.id.key.name, pass.name, "group_index={group_index}");
        let mut summaries = std::mem::take(&mut task.summary_checksums).into_iter();
        if task.has_rebased && summaries.any(|(id, checksum)| *context.log.get_summary_checksum(id, slice) != checksum)
        {
            return Err(Failure::Summary);
        }
        for SiteTotal { site, checksum, chain, has_spooled_block, square_sum } in
            std::mem::take(&mut task.contributions)
        {
            let state = context.sites.find_state(site).expect("a task's sites are pending");
            let is_content_valid = !state.offer.has_content_proof
                || state.content.has_hash(slice, chain.content_hash, &context.rows, &context.tag_key);
            if !is_content_valid || !state.has_proven_digest(slice, checksum.to_digest()) {
                let cause = format!("the bytes of slice {slice} do not match the offered digest");
                return Err(Failure::Input(BadInput { site, cause, is_spooled: has_spooled_block }));
            }
            if context.is_norm_checked && square_sum.is_nan() {
                return Err(Failure::Summary);
            }
            state.record_norm(slice, square_sum.sqrt() as f32);
        }
        match pass.upstream.map(|name| context.sealed.get(&SumKey { name, slice })) {
            Some(None) => {}
            Some(Some(digest)) if *digest != task.upstream_checksum.to_digest() => return Err(Failure::Upstream),
            _ => {
                task.is_sealing = true;
                context.actions.push(Action::Seal { task: task.id, is_durable: pass.group.is_checkpoint });
            }
        }
        Ok(())
    }

    pub fn finish_seal(&mut self, group_index: u32) {
        self.sealed_groups.insert(group_index);
        self.tasks.remove(&group_index);
        if self.tasks.is_empty() {
            // An emptied map keeps a node of several kilobytes.
            self.tasks = BTreeMap::new();
        }
    }

    /// Discards the tasks that `is_discarded` selects, those that the chain no longer needs, and those that may have
    /// consumed the output of either. Returns whether there were any.
    pub fn discard_tasks(&mut self, context: &mut Context<B>, is_discarded: impl Fn(&Task<B>) -> bool) -> bool {
        let mut last_discarded = None;
        // Upstream passes come first, so a task whose upstream was just discarded sees that here.
        for group_index in self.tasks.keys().copied().collect::<Vec<_>>() {
            let (task, chain) = (&self.tasks[&group_index], &context.chain);
            let is_valid = |pass: &Pass| {
                (pass.name, pass.upstream) == (task.id.key.name, task.upstream)
                    && group_index < chain.runnable_group_count
                    && self.is_needed(chain, group_index)
                    && (self.is_upstream_sealed(context, pass) || self.find_upstream_task(chain, group_index).is_some())
            };
            let follows_discarded =
                last_discarded.is_some() && last_discarded == chain.find_previous_group(group_index);
            if is_discarded(task) || follows_discarded || !chain.find_pass(group_index).is_some_and(is_valid) {
                context.actions.push(Action::DiscardTask(task.id));
                self.tasks.remove(&group_index);
                last_discarded = Some(group_index);
            }
        }
        last_discarded.is_some()
    }
}
