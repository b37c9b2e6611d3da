//! Brings the running passes and tasks in line with the assignment and with the local store.

use std::collections::{HashMap, HashSet};

use super::pass::{PassState, Stage, Task};
use super::site::SiteState;
use super::{Action, Engine, Share, TaskId};
use crate::chain::{Pass, SumKey, SumName, build_chain};
use crate::digest::Digest;
use crate::ids::{SiteId, SliceIndex};
use crate::protocol::assignment::RoundAssignment;

impl<B: Clone> Engine<B> {
    pub fn handle_assignment(&mut self, assignment: &RoundAssignment) {
        self.members.extend(assignment.changed_members.iter().copied());
        self.has_dropped_site |= assignment.changed_members.iter().any(|(_, member)| member.is_dropped);
        self.slices.clone_from(&assignment.slices);
        self.share = Share::measure(&self.geometry, &self.slices);
        self.runnable_group_count = assignment.runnable_group_count;
        // Most assignments change only the copy orders, and building the chains hashes every site.
        let chain_inputs = (assignment.accepted_group_count, assignment.suspects.clone());
        if !assignment.changed_members.is_empty() || self.chain_inputs != chain_inputs {
            self.chain_inputs = chain_inputs;
            self.rebuild_chains(assignment);
        }

        let live_names = self.get_live_names();
        self.sealed.retain(|key, _| live_names.contains(&key.name));
        for (&slice, expected) in assignment.slices.iter().zip(&assignment.base_digests) {
            if let Some(key) = self.base.map(|name| SumKey { name, slice })
                && self.sealed.get(&key).is_some_and(|digest| digest != expected)
            {
                self.sealed.remove(&key);
                self.actions.push(Action::DiscardSum(key));
            }
        }
        self.reconcile_passes();
    }

    fn rebuild_chains(&mut self, assignment: &RoundAssignment) {
        let is_accepted = |pass: &Pass| pass.group_index < assignment.accepted_group_count;
        self.chain = build_chain(&self.shape, &self.members, &[]);
        self.base = self.chain.iter().rfind(|pass| is_accepted(pass)).map(|pass| pass.name);
        self.chain.retain(|pass| !is_accepted(pass));
        let offers: HashMap<SiteId, _> = self.chain.iter().flat_map(|pass| pass.sites.iter().copied()).collect();
        let suspects: Vec<SiteId> =
            assignment.suspects.iter().copied().filter(|site| offers.contains_key(site)).collect();
        self.speculative_chain.clear();
        if !suspects.is_empty() {
            self.speculative_chain = build_chain(&self.shape, &self.members, &suspects);
            self.speculative_chain.retain(|pass| !is_accepted(pass));
        }

        let finished_sites: Vec<SiteId> =
            self.sites.keys().copied().filter(|site| !offers.contains_key(site)).collect();
        for site in finished_sites {
            self.remove_site(site);
        }
        for (site, offer) in offers {
            self.sites.entry(site).or_insert_with(|| SiteState::new(offer));
        }
    }

    /// Sets the disk space that this round's sums and spool may take, what they hold already included.
    pub fn handle_disk_space(&mut self, disk_bytes: u64) {
        let previous_count = self.count_affordable_passes();
        self.disk_bytes = disk_bytes;
        if self.count_affordable_passes() != previous_count {
            self.reconcile_passes();
        }
        self.shrink_spool();
    }

    /// A sum has entered the store other than by `Action::Seal`: it was copied from another aggregator.
    pub fn handle_sum_added(&mut self, key: SumKey, digest: Digest) {
        if key.name.round == self.shape.round {
            self.sealed.insert(key, digest);
            if self.slices.contains(&key.slice) {
                self.reconcile_passes();
            }
        }
    }

    /// A sum has left the store other than by `Action::DiscardSum` or garbage collection.
    pub fn handle_sum_removed(&mut self, key: SumKey) {
        if self.sealed.remove(&key).is_some() {
            self.reconcile_passes();
        }
    }

    /// Returns the disk space of the base and of `passes`. A checkpoint counts twice, for the replicas of others.
    pub(super) fn estimate_sum_bytes<'a>(&self, passes: impl Iterator<Item = &'a Pass>) -> u64 {
        let copy_count: u64 = passes.map(|pass| 1 + u64::from(pass.group.is_checkpoint)).sum();
        self.share.sum_bytes * (copy_count + 2 * u64::from(self.base.is_some()))
    }

    /// Returns the passes that may run, with whether each is speculative.
    fn iterate_runnable_passes(&self) -> impl Iterator<Item = (&Pass, bool)> {
        let shared_count = self.chain.iter().zip(&self.speculative_chain).take_while(|(a, b)| a.name == b.name).count();
        let main = self.chain.iter().map(|pass| (pass, false));
        let speculative = self.speculative_chain[shared_count..].iter().map(|pass| (pass, true));
        let group_count = self.runnable_group_count.min(self.near_group_count);
        main.chain(speculative).filter(move |(pass, _)| pass.group_index < group_count)
    }

    /// Returns how many leading groups are started, or within two connection limits of the first needed site. Leaving
    /// out the rest keeps the cost of each event independent of the round's site count.
    pub(super) fn count_near_groups(&self) -> u32 {
        let first_site = self.find_first_needed_site().unwrap_or(SiteId(u64::MAX));
        let Some((last_site, _)) = self.sites.range(first_site..).nth(2 * self.limits.upload_connection_limit) else {
            return u32::MAX;
        };
        let last_group_index = self.shape.groups.partition_point(|group| group.last_site < *last_site) as u32;
        let started = self.passes.iter().filter(|pass| pass.tasks.values().any(|task| task.get_next_block() > 0));
        started.map(|pass| pass.plan.group_index).fold(last_group_index, u32::max) + 1
    }

    /// The passes up to the first checkpoint always run, because only their acceptance frees any space.
    fn count_affordable_passes(&self) -> usize {
        let base_bytes = self.estimate_sum_bytes(std::iter::empty());
        let (mut total_bytes, mut is_required) = (base_bytes, true);
        let is_affordable = |(pass, _): &(&Pass, bool)| {
            total_bytes += self.estimate_sum_bytes(std::iter::once(*pass)) - base_bytes;
            let is_affordable = is_required || total_bytes <= self.disk_bytes;
            is_required &= !pass.group.is_checkpoint;
            is_affordable
        };
        self.iterate_runnable_passes().take_while(is_affordable).count()
    }

    /// Returns the runnable sums that are missing between the last sealed one and the end of each chain. The first checkpoint
    /// counts as an end, because aggregators without disk space for more wait for its acceptance.
    fn find_needed_sums(&self, is_runnable: impl Fn(&SumName) -> bool) -> HashSet<SumKey> {
        let mut needed = HashSet::new();
        let first_span = self.chain.split_inclusive(|pass| pass.group.is_checkpoint).next().unwrap_or_default();
        for chain in [first_span, &self.chain, &self.speculative_chain] {
            let positions: HashMap<SumName, usize> =
                chain.iter().enumerate().map(|(position, pass)| (pass.name, position)).collect();
            let mut sealed_counts: HashMap<SliceIndex, usize> = HashMap::new();
            for (key, position) in self.sealed.keys().filter_map(|key| Some((key, positions.get(&key.name)?))) {
                let sealed_count = sealed_counts.entry(key.slice).or_default();
                *sealed_count = (position + 1).max(*sealed_count);
            }
            for (position, pass) in chain.iter().enumerate().filter(|(_, pass)| is_runnable(&pass.name)) {
                let slices =
                    self.slices.iter().filter(|slice| sealed_counts.get(slice).is_none_or(|&count| position >= count));
                needed.extend(slices.map(|&slice| SumKey { name: pass.name, slice }));
            }
        }
        needed
    }

    pub(super) fn reconcile_passes(&mut self) {
        self.is_credit_due = true;
        self.near_group_count = self.count_near_groups();
        let runnable = self.iterate_runnable_passes().take(self.count_affordable_passes());
        let runnable: Vec<(Pass, bool)> =
            runnable.map(|(pass, is_speculative)| (pass.clone(), is_speculative)).collect();
        let upstreams: HashMap<SumName, _> = runnable.iter().map(|(pass, _)| (pass.name, pass.upstream)).collect();
        let needed = self.find_needed_sums(|name| upstreams.contains_key(name));

        // Upstream passes come first, so a task whose upstream was just discarded sees that here.
        let mut discarded = HashSet::new();
        for index in 0..self.passes.len() {
            let pass = &self.passes[index];
            let is_obsolete = |task: &&Task<B>| {
                let is_source_intact = |upstream| {
                    let key = SumKey { name: upstream, slice: task.id.key.slice };
                    !discarded.contains(&key)
                        && (self.sealed.contains_key(&key) || self.find_task_by_key(key).is_some())
                };
                !needed.contains(&task.id.key)
                    || (task.get_next_block() > 0 && !pass.plan.upstream.is_none_or(is_source_intact))
            };
            for key in pass.tasks.values().filter(is_obsolete).map(|task| task.id.key).collect::<Vec<_>>() {
                self.discard_task(index, key.slice);
                discarded.insert(key);
            }
        }

        let mut previous: HashMap<SumName, PassState<B>> =
            self.passes.drain(..).map(|pass| (pass.plan.name, pass)).collect();
        self.pass_indexes.clear();
        self.sites.values_mut().for_each(|site| site.positions.clear());
        for (index, (plan, is_speculative)) in runnable.into_iter().enumerate() {
            let mut pass = previous.remove(&plan.name).unwrap_or_else(|| PassState::new(plan.clone()));
            pass.is_speculative = is_speculative;
            pass.downstream.clear();
            for (position, (site, _)) in plan.sites.iter().enumerate() {
                self.sites.get_mut(site).expect("a pass's site is pending").positions.push((index, position));
            }
            if let Some(&upstream_index) = plan.upstream.and_then(|name| self.pass_indexes.get(&name)) {
                self.passes[upstream_index].downstream.push(index);
            }
            self.pass_indexes.insert(plan.name, index);
            self.passes.push(pass);
            for slice in self.slices.clone() {
                if needed.contains(&SumKey { name: plan.name, slice }) && !self.passes[index].tasks.contains_key(&slice)
                {
                    self.create_task(index, slice);
                }
            }
        }
        self.update_priorities();
        for (index, slice) in self.list_written_tasks() {
            self.seal_if_ready(index, slice);
        }
    }

    fn list_written_tasks(&self) -> Vec<(usize, SliceIndex)> {
        let tasks =
            self.passes.iter().enumerate().flat_map(|(index, pass)| pass.tasks.values().map(move |task| (index, task)));
        tasks
            .filter(|(_, task)| task.written_count == task.block_count)
            .map(|(index, task)| (index, task.id.key.slice))
            .collect()
    }

    pub(super) fn find_task_by_key(&self, key: SumKey) -> Option<&Task<B>> {
        self.passes[*self.pass_indexes.get(&key.name)?].tasks.get(&key.slice)
    }

    /// Returns the index of the task's pass, if this attempt is still the current one.
    pub(super) fn find_pass_index(&self, id: TaskId) -> Option<usize> {
        self.find_task_by_key(id.key).filter(|task| task.id == id).map(|_| self.pass_indexes[&id.key.name])
    }

    fn create_task(&mut self, index: usize, slice: SliceIndex) {
        self.next_attempt += 1;
        let id = TaskId { key: SumKey { name: self.passes[index].plan.name, slice }, attempt: self.next_attempt };
        self.passes[index].insert_task(Task::new(id, self.geometry.get_block_count(slice)));
    }

    /// Returns whether there was such a task.
    fn discard_task(&mut self, index: usize, slice: SliceIndex) -> bool {
        let Some(task) = self.passes[index].remove_task(slice) else { return false };
        for (block, row) in (task.written_count..).zip(&task.rows).filter(|(_, row)| matches!(row.stage, Stage::Adding))
        {
            let block_count = row.reserved_block_count - (row.inputs.len() - row.next_position);
            self.orphaned_jobs.insert((task.id, block), block_count);
            self.extra_block_count += block_count;
        }
        if task.get_next_block() > 0 {
            self.actions.push(Action::DiscardTask(task.id));
            for (site, _) in self.passes[index].plan.sites.clone() {
                self.orphan_requests(site, slice);
            }
        }
        true
    }

    /// Starts a task again, and with it its unsealed descendants, which may have consumed its output.
    pub(super) fn restart_task(&mut self, index: usize, slice: SliceIndex) {
        self.is_credit_due = true;
        let mut pending = vec![index];
        while let Some(index) = pending.pop() {
            if self.discard_task(index, slice) {
                self.create_task(index, slice);
                pending.extend(&self.passes[index].downstream);
            }
        }
    }
}
