//! Deleting the rounds that `keep_rounds` no longer covers, and evicting old kept rounds.
//!
//! A reader delays the deletion of its round, but only until another round needs the disk space.

use std::collections::{BTreeMap, HashMap};

use super::{Leader, ProposalId};
use crate::cluster::{ClusterState, Command, Round};
use crate::error::{Error, ErrorCode, Result};
use crate::identity::Identity;
use crate::ids::{RoundId, RoundSet};
use crate::protocol::control::{READER_PIN_MS, ReaderId};

/// The most pins of one identity, which bounds the leader's memory. Each rank of a site has its own.
const MAX_PINS_PER_IDENTITY: usize = 4096;

pub(super) struct ReaderPins {
    /// When each reader's pin of a round expires.
    expirations: HashMap<Identity, BTreeMap<(RoundId, ReaderId), u64>>,
    /// These may have been pinned with the previous leader.
    inherited_rounds: RoundSet,
    /// An opening has lacked disk space since the last expiry was planned.
    is_opening_blocked: bool,
}

impl ReaderPins {
    pub fn new(state: &ClusterState) -> Self {
        Self { expirations: HashMap::new(), inherited_rounds: state.collect_kept_rounds(), is_opening_blocked: false }
    }

    pub fn pin_round(&mut self, round: RoundId, identity: &Identity, reader: ReaderId, now: u64) -> Result<()> {
        let pins = self.expirations.entry(identity.clone()).or_default();
        if pins.len() >= MAX_PINS_PER_IDENTITY && !pins.contains_key(&(round, reader)) {
            let message = format!("{identity} is at its limit of {MAX_PINS_PER_IDENTITY} concurrent downloads");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        pins.insert((round, reader), now + READER_PIN_MS);
        Ok(())
    }

    pub fn is_pinned(&self, round: RoundId, identity: &Identity, reader: ReaderId, now: u64) -> bool {
        self.expirations.get(identity).and_then(|pins| pins.get(&(round, reader))).is_some_and(|&end| now < end)
    }

    pub fn release_round(&mut self, round: RoundId, identity: &Identity, reader: ReaderId) {
        if let Some(pins) = self.expirations.get_mut(identity) {
            pins.remove(&(round, reader));
        }
    }

    /// Removes the expired pins, and returns the rounds of the others.
    fn collect_pinned_rounds(&mut self, now: u64) -> RoundSet {
        let mut rounds = RoundSet::new();
        self.expirations.retain(|_, pins| {
            pins.retain(|_, expires_at| now < *expires_at);
            rounds.extend(pins.keys().map(|(round, _)| round.0));
            !pins.is_empty()
        });
        if now < READER_PIN_MS {
            rounds |= &self.inherited_rounds;
        }
        rounds
    }
}

/// Returns whether `error` is a lack of disk space that the deletion of rounds beyond `keep_rounds` may resolve.
pub(super) fn can_expiry_resolve(state: &ClusterState, error: &Error) -> bool {
    error.code == ErrorCode::DiskFull && !state.list_expirable_rounds(1, |_| true).is_empty()
}

/// Returns whether `error` is a lack of disk space that no expiry can resolve.
pub(super) fn needs_disk_space(state: &ClusterState, error: &Error) -> bool {
    error.code == ErrorCode::DiskFull && !can_expiry_resolve(state, error)
}

impl Leader {
    /// Fails unless `round` fits. The error is retryable while copies or old rounds are deleted, or slices move, to make it fit.
    pub(super) fn claim_capacity(&mut self, state: &ClusterState, round: &Round) -> Result<()> {
        let result = self.check_capacity(state, round);
        if result.is_ok() && self.are_base_holders_awaited(state, round)? {
            return Err(Error::new(
                ErrorCode::Overloaded,
                "the aggregators are listing their copies of the round's base",
            ));
        }
        self.update_copy_counts(state);
        let delay = match &result {
            Ok(()) => self
                .is_failover_space_awaited(state, round)
                .then_some("third copies are being deleted to free disk space"),
            Err(error) => self.request_space(state, round, error),
        };
        if let Some(message) = delay {
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        match result {
            Err(error) if can_expiry_resolve(state, &error) => {
                self.reader_pins.is_opening_blocked |= self.has_current_reports(state);
                Err(Error::new(ErrorCode::Overloaded, "rounds beyond keep_rounds are being deleted to free disk space"))
            }
            result => result,
        }
    }

    pub(super) fn propose_eviction(&mut self, state: &ClusterState) {
        if let Some(last_round) = state.find_eviction_limit() {
            self.propose(ProposalId::Evict, Command::EvictRounds { last_round });
        }
    }

    pub(super) fn propose_expiry(&mut self, state: &ClusterState) {
        let pinned = self.reader_pins.collect_pinned_rounds(self.clock.get_now());
        let mut rounds = state.list_expirable_rounds(state.get_batch_round_count(), |id| !pinned.contains(id.0));
        let lacks_space = std::mem::take(&mut self.reader_pins.is_opening_blocked) || self.is_round_waiting_for_space();
        if rounds.is_empty() && lacks_space && self.has_current_reports(state) {
            rounds = state.list_expirable_rounds(1, |_| true);
        }
        if !rounds.is_empty() {
            self.propose(ProposalId::Expire, Command::ExpireRounds(rounds));
        }
    }
}
