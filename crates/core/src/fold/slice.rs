//! The exact sums of one slice: their order, verification and sealing. It has no policy and no timer.
//!
//! A *task* computes one pass's sum for the slice, row by row. Invariants:
//! - A row starts only after its upstream row is complete, and adds its segments in order.
//! - A task is sealed only if each site's bytes match its proof, and the upstream bytes that it consumed match the
//!   digest of the sealed upstream.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Context;
use super::action::{Action, TaskId, UpstreamSource};
use super::estimate::RowEstimate;
use super::job::{BadInput, Origin, Totals};
use super::memory::Reservation;
use super::passes::Chain;
use super::sum_row::{Step, SumRow};
use crate::chain::{Pass, SumKey, SumKind, SumName};
use crate::digest::SliceChecksum;
use crate::ids::{SiteId, SliceIndex};

pub(super) struct SliceFold<B> {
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
    upstream: Option<SumName>,
    /// How many leading `rows` are being written.
    writing_count: usize,
    rows: VecDeque<SumRow<B>>,
    /// Emptied once they have passed their check.
    contributions: BTreeMap<SiteId, Contribution>,
    is_sealing: bool,
    /// That of the slice's last row, which bounds how many tasks wait for their seals.
    _reservations: Vec<Reservation>,
}

/// What a task has taken from one site.
#[derive(Default)]
struct Contribution {
    checksum: SliceChecksum,
    has_spooled_block: bool,
}

/// Why a task must start again.
pub(super) enum Failure {
    Input(BadInput),
    /// One of the pass's summaries is unreadable, or does not match what its sites resent.
    Summary,
    /// The upstream sum is unreadable or corrupt.
    Upstream,
    /// The output cannot be stored.
    Disk,
}

impl<B: Clone> Task<B> {
    /// Returns the first block that is not started.
    pub fn get_next_block(&self) -> u32 {
        self.written_count + self.rows.len() as u32
    }

    pub fn get_row(&mut self, block: u32) -> &mut SumRow<B> {
        &mut self.rows[(block - self.written_count) as usize]
    }

    pub fn record_input(&mut self, site: SiteId, checksum: SliceChecksum, origin: Origin) {
        let contribution = self.contributions.get_mut(&site).expect("the site is in the task's pass");
        contribution.checksum.add(checksum);
        contribution.has_spooled_block |= origin == Origin::Spool;
    }

    /// Writes the leading complete rows, if there are `min_count` or they end the slice. A task has one write at a time. Returns
    /// whether complete rows wait for a later call.
    pub fn start_write(&mut self, context: &mut Context<B>, min_count: usize) -> bool {
        let unwritten_count = context.geometry.get_block_count(self.id.key.slice) - self.written_count;
        let min_count = min_count.min(unwritten_count as usize).max(1);
        let outputs = || self.rows.iter().map_while(SumRow::get_output);
        if self.writing_count > 0 || outputs().nth(min_count - 1).is_none() {
            return self.writing_count == 0 && outputs().next().is_some();
        }
        let blocks: Vec<B> = outputs().cloned().collect();
        self.writing_count = blocks.len();
        let reservations: Vec<_> =
            self.rows.iter().take(blocks.len()).flat_map(SumRow::get_reservations).cloned().collect();
        context.disk_reservations.insert((self.id.attempt, None), reservations.clone());
        context.actions.push(Action::Write { task: self.id, blocks, reservations });
        false
    }

    pub fn finish_write(&mut self, block_count: u32) {
        if self.written_count + self.writing_count as u32 == block_count {
            self._reservations = self.get_row(block_count - 1).get_reservations().to_vec();
        }
        self.rows.drain(..self.writing_count);
        self.written_count += std::mem::take(&mut self.writing_count) as u32;
    }
}

impl<B: Clone> SliceFold<B> {
    pub fn new(slice: SliceIndex, block_count: u32) -> Self {
        Self { slice, block_count, sealed_groups: BTreeSet::new(), tasks: BTreeMap::new() }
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

    /// Creates the pass's next row, with one of `steps` for each segment. `is_upstream_complete` holds for it.
    pub fn create_row(
        &mut self,
        context: &mut Context<B>,
        group_index: u32,
        mut steps: VecDeque<Step<B>>,
        estimate: Option<RowEstimate>,
    ) -> TaskId {
        let pass = context.chain.find_pass(group_index).expect("the group has a pass");
        assert_eq!(steps.len(), context.chain.get_segments(group_index).len(), "group_index={group_index}");
        let task = self.tasks.entry(group_index).or_insert_with(|| {
            context.next_attempt += 1;
            let key = SumKey { name: pass.name, slice: self.slice };
            Task {
                id: TaskId { key, group_index, attempt: context.next_attempt },
                written_count: 0,
                upstream_checksum: SliceChecksum::default(),
                upstream: pass.upstream,
                writing_count: 0,
                rows: VecDeque::new(),
                contributions: pass.sites.iter().map(|(site, _)| (*site, Contribution::default())).collect(),
                is_sealing: false,
                _reservations: Vec::new(),
            }
        });
        for step in &steps {
            if let Step::Add { inputs, .. } = step {
                inputs.iter().for_each(|input| task.record_input(input.site, input.checksum, input.origin));
            }
        }
        steps.extend((pass.name.kind == SumKind::Final).then_some(Step::Divide { total_weight: pass.total_weight }));
        steps.extend(steps.is_empty().then_some(Step::Copy));
        let (id, block) = (task.id, task.get_next_block());
        let mut row = SumRow::new(context, id, block, steps, estimate);
        let upstream = match (pass.upstream, self.find_upstream_task(&context.chain, group_index)) {
            (None, _) => Ok(Totals::Zero),
            (Some(name), None) => Err(UpstreamSource::Sealed(SumKey { name, slice: self.slice })),
            (_, Some(upstream)) if block < upstream.written_count => Err(UpstreamSource::Task(upstream.id)),
            (_, Some(upstream)) => {
                let output = upstream.rows[(block - upstream.written_count) as usize].get_output();
                Ok(Totals::Upstream(output.expect("the upstream row is complete").clone()))
            }
        };
        match upstream {
            Ok(totals) => row.set_totals(totals),
            Err(source) => {
                context.disk_reservations.insert((id.attempt, Some(block)), row.get_reservations().to_vec());
                context.actions.push(Action::ReadUpstream { task: id, block, source });
            }
        }
        self.find_task(id).expect("the task was just seen").rows.push_back(row);
        id
    }

    /// Does nothing unless the group's task is written and its upstream is sealed.
    pub fn seal_task(&mut self, context: &mut Context<B>, group_index: u32) -> Result<(), Failure> {
        let is_due = |task: &&mut Task<B>| task.written_count == self.block_count && !task.is_sealing;
        let Some(task) = self.tasks.get_mut(&group_index).filter(is_due) else { return Ok(()) };
        let (pass, slice) = (context.chain.find_pass(group_index).expect("a task's pass is live"), self.slice);
        assert_eq!(task.id.key.name, pass.name, "group_index={group_index}");
        for (site, contribution) in std::mem::take(&mut task.contributions) {
            if context.sites.states[&site].get_proven_digest(slice) != Some(contribution.checksum.to_digest()) {
                let cause = format!("the bytes of slice {slice} do not match the offered digest");
                return Err(Failure::Input(BadInput { site, cause, is_spooled: contribution.has_spooled_block }));
            }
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
