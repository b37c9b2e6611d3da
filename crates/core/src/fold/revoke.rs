//! Takes back the memory that sites without a connection hold, when nothing else can run.
//!
//! A drop or a moved slice sends the horizon back to earlier passes. The sites beyond it are then disconnected, and
//! their credit would keep the memory that the earlier passes need before those sites can return.

use super::Engine;
use super::site::Request;
use crate::ids::{SiteId, SliceIndex};

impl<B: Clone> Engine<B> {
    pub(super) fn revoke_stranded_credit(&mut self) {
        if !self.is_memory_limited || self.count_requested_blocks() > 0 {
            return;
        }

        let mut stranded_tasks: Vec<(usize, SliceIndex)> = Vec::new();
        for (&site, state) in &self.sites {
            for request in &state.requests {
                stranded_tasks.extend(self.iterate_waiting_passes(site, request).map(|index| (index, request.slice)));
            }
        }
        // No site of such a pass counts as awaited, so none would be dropped either.
        stranded_tasks.retain(|&(index, _)| !self.passes[index].is_in_horizon);
        stranded_tasks.sort_unstable();
        stranded_tasks.dedup();
        for (index, slice) in stranded_tasks {
            self.restart_task(index, slice);
        }
        for site in self.sites.keys().copied().collect::<Vec<_>>() {
            let mut requests = std::mem::take(&mut self.sites.get_mut(&site).expect("the site is pending").requests);
            let request_count = requests.len();
            requests.retain(|request| !request.is_extra || self.iterate_waiting_passes(site, request).next().is_some());
            self.extra_block_count -= request_count - requests.len();
            self.sites.get_mut(&site).expect("the site is pending").requests = requests;
        }
    }

    /// Returns the indexes of the passes with an admitted row that lacks the requested block.
    fn iterate_waiting_passes(&self, site: SiteId, request: &Request) -> impl Iterator<Item = usize> {
        self.sites[&site].positions.iter().filter_map(|&(index, position)| {
            let task = self.passes[index].tasks.get(&request.slice)?;
            let row = task.rows.get(request.block.checked_sub(task.written_count)? as usize)?;
            (position >= row.next_position && row.inputs[position].is_none()).then_some(index)
        })
    }
}
