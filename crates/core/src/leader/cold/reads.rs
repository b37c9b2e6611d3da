//! The cold rounds that are being downloaded. They are listed, so that the leader learns their current holders.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::cluster::{Acceptance, ClusterState, Round};
use crate::error::Result;
use crate::ids::{RoundId, RoundSet};
use crate::leader::Leader;
use crate::protocol::control::READER_PIN_MS;

struct ColdRead {
    round: Arc<Round>,
    requested_at: u64,
    /// A reader has received the holders, so another round may replace this one.
    is_answered: bool,
}

/// Has one batch of rounds at most.
#[derive(Default)]
pub(in crate::leader) struct ColdReads(BTreeMap<RoundId, ColdRead>);

impl ColdReads {
    pub(super) fn iterate_manifests(&self) -> impl Iterator<Item = &Acceptance> {
        self.0.values().filter_map(|read| read.round.get_manifest())
    }

    pub(super) fn remove_unneeded_rounds(&mut self, kept: &RoundSet, now: u64) {
        self.0.retain(|id, read| kept.contains(id.0) && now < read.requested_at + READER_PIN_MS);
    }
}

impl Leader {
    /// Returns a round to download, or `None` while the request should wait for the aggregators' reports.
    pub(in crate::leader) fn prepare_download(
        &mut self,
        state: &ClusterState,
        id: RoundId,
        may_wait: bool,
    ) -> Result<Option<Arc<Round>>> {
        if !state.cold.kept.contains(id.0) {
            return state.load_round(id).map(Some);
        }
        let (reads, now) = (&mut self.cold.reads.0, self.clock.get_now());
        let mut read = match reads.remove(&id) {
            Some(read) => read,
            None => {
                if reads.len() >= state.get_batch_round_count() {
                    let answered = reads.iter().filter(|(_, read)| read.is_answered);
                    let Some((&oldest, _)) = answered.min_by_key(|(_, read)| read.requested_at) else {
                        return Ok(None);
                    };
                    reads.remove(&oldest);
                }
                self.aggregators.is_inventory_changed = true;
                self.has_urgent_work = true;
                ColdRead { round: state.load_round(id)?, requested_at: now, is_answered: false }
            }
        };
        let mut entries = self.aggregators.iterate_entries();
        read.is_answered |= !may_wait || entries.all(|(_, entry)| !entry.is_up() || entry.cold.has_indexed(id));
        read.requested_at = now;
        if read.round.is_hidden_from_sites != state.cold.hidden.contains(id.0) {
            read.round = state.load_round(id)?;
        }
        let round = read.is_answered.then(|| read.round.clone());
        reads.insert(id, read);
        Ok(round)
    }
}
