//! Deleting the rounds that `keep_rounds` no longer covers, once no reader uses them.

use std::collections::{BTreeMap, HashMap};

use super::{Leader, ProposalId};
use crate::cluster::{ClusterState, Command};
use crate::identity::Identity;
use crate::ids::RoundId;
use crate::protocol::control::{READER_PIN_MS, ReaderId};

pub(super) struct ReaderPins {
    /// When each reader's pin of a round expires.
    expirations: BTreeMap<RoundId, HashMap<(Identity, ReaderId), u64>>,
    /// The rounds up to this one may have been pinned with the previous leader.
    last_inherited_round: Option<RoundId>,
}

impl ReaderPins {
    pub fn new(state: &ClusterState) -> Self {
        Self { expirations: BTreeMap::new(), last_inherited_round: state.get_latest_kept_round() }
    }

    pub fn pin_round(&mut self, round: RoundId, identity: &Identity, reader: ReaderId, now: u64) {
        self.expirations.entry(round).or_default().insert((identity.clone(), reader), now + READER_PIN_MS);
    }

    pub fn release_round(&mut self, round: RoundId, identity: &Identity, reader: ReaderId) {
        if let Some(readers) = self.expirations.get_mut(&round) {
            readers.remove(&(identity.clone(), reader));
        }
    }

    fn remove_expired(&mut self, now: u64) {
        self.expirations.retain(|_, readers| readers.values().any(|&expires_at| now < expires_at));
        self.last_inherited_round = self.last_inherited_round.filter(|_| now < READER_PIN_MS);
    }

    fn is_pinned(&self, round: RoundId) -> bool {
        self.expirations.contains_key(&round) || Some(round) <= self.last_inherited_round
    }
}

impl Leader {
    pub(super) fn propose_expiry(&mut self, state: &ClusterState) {
        self.reader_pins.remove_expired(self.clock.get_now());
        let rounds: Vec<_> = state.iterate_expirable_rounds().filter(|&id| !self.reader_pins.is_pinned(id)).collect();
        if !rounds.is_empty() {
            self.propose(ProposalId::Expire, Command::ExpireRounds(rounds));
        }
    }
}
