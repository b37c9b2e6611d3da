//! The checks that a task's output passes before it gets a name, and what follows when one fails.

use std::time::Duration;

use super::pass::Phase;
use super::{Action, Engine, TaskId};
use crate::chain::{SumKey, SumName};
use crate::digest::Digest;
use crate::ids::SliceIndex;

const DISK_ERROR_BACKOFF: Duration = Duration::from_millis(500);

impl<B: Clone> Engine<B> {
    /// Returns whether the leader will order a copy of `name` once it is sealed.
    pub fn is_checkpoint(&self, name: &SumName) -> bool {
        self.chain.iter().any(|pass| pass.name == *name && pass.group.is_checkpoint)
    }

    pub(super) fn seal_if_ready(&mut self, index: usize, slice: SliceIndex) {
        let Some(pass) = self.passes.get(index) else { return };
        let Some(task) = pass.tasks.get(&slice) else { return };
        if task.phase != Phase::Folding || task.written_count < task.block_count {
            return;
        }
        let is_mismatched = |position: &usize| {
            let proven = self.sites[&pass.plan.sites[*position].0].slices[&slice].digest;
            proven != Some(task.contributions[*position].checksum.to_digest())
        };
        if !task.are_contributions_checked
            && let Some(position) = (0..pass.plan.sites.len()).find(is_mismatched)
        {
            let cause = format!("the bytes of slice {slice} do not match the offered digest");
            return self.reject_input(index, slice, position, cause);
        }
        if let Some(name) = pass.plan.upstream {
            match self.sealed.get(&SumKey { name, slice }) {
                None => {
                    self.passes[index].tasks.get_mut(&slice).expect("the task exists").are_contributions_checked = true;
                    return;
                }
                Some(digest) if *digest != task.upstream_checksum.to_digest() => {
                    return self.reject_upstream(index, slice);
                }
                Some(_) => {}
            }
        }
        self.actions.push(Action::Seal { task: task.id, is_durable: pass.plan.group.is_checkpoint });
        self.passes[index].tasks.get_mut(&slice).expect("the task exists").phase = Phase::Sealing;
    }

    /// `digest` is the `ContentHasher` digest of the written bytes, or `None` if the sync or the rename failed.
    pub fn handle_sealed(&mut self, id: TaskId, digest: Option<Digest>) {
        self.is_credit_due = true;
        match (self.find_pass_index(id), digest) {
            (Some(index), Some(digest)) => {
                self.sealed.insert(id.key, digest);
                self.passes[index].remove_task(id.key.slice);
                for downstream_index in self.passes[index].downstream.clone() {
                    self.seal_if_ready(downstream_index, id.key.slice);
                }
            }
            (Some(index), None) => self.recover_from_disk_error(index, id.key.slice),
            (None, Some(digest)) if self.get_live_names().contains(&id.key.name) => {
                self.handle_sum_added(id.key, digest)
            }
            (None, _) => {}
        }
    }

    /// Blames the site only for bytes that never touched the local disk.
    pub(super) fn reject_input(&mut self, index: usize, slice: SliceIndex, position: usize, cause: String) {
        let pass = &self.passes[index];
        let site = pass.plan.sites[position].0;
        if pass.tasks[&slice].contributions[position].has_spooled_block {
            self.disable_spool(site);
        } else {
            self.sites.get_mut(&site).expect("a pass's site is pending").fault = Some(cause);
        }
        self.restart_task(index, slice);
    }

    /// The upstream sum is unreadable or corrupt. It is computed again or, if it is the base, copied again.
    /// A checkpoint is verified first, because only the read may have failed and the log may count on this copy.
    pub(super) fn reject_upstream(&mut self, index: usize, slice: SliceIndex) {
        let key = SumKey { name: self.passes[index].plan.upstream.expect("the pass read an upstream"), slice };
        self.restart_task(index, slice);
        let is_checkpoint =
            self.pass_indexes.get(&key.name).is_none_or(|&index| self.passes[index].plan.group.is_checkpoint);
        if is_checkpoint && self.sealed.contains_key(&key) {
            self.actions.push(Action::VerifySum(key));
            self.resume_at = self.now + DISK_ERROR_BACKOFF;
        } else if self.sealed.remove(&key).is_some() {
            self.actions.push(Action::DiscardSum(key));
            self.reconcile_passes();
        } else if let Some(&upstream_index) = self.pass_indexes.get(&key.name) {
            self.recover_from_disk_error(upstream_index, slice);
        }
    }

    /// The disk may be full, so the spool goes first.
    pub(super) fn recover_from_disk_error(&mut self, index: usize, slice: SliceIndex) {
        for site in self.sites.keys().copied().collect::<Vec<_>>() {
            self.disable_spool(site);
        }
        self.restart_task(index, slice);
        self.resume_at = self.now + DISK_ERROR_BACKOFF;
    }
}
