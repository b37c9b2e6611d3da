//! What the cluster assumes about the log entries that only the aggregators of `recover --skip-silent` have seen.
//!
//! Those entries may have opened, committed and pinned any number of rounds. The cluster therefore continues at round
//! numbers that they cannot have reached. Until the skipped aggregators return or are removed, it also deletes nothing
//! that they may need, and does not call any earlier round the latest.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::cluster::{ClusterState, FeatureVersion};
use crate::error::{Error, ErrorCode, Result};
use crate::ids::{NodeName, RoundId, RoundSet, UnixMillis};
use crate::protocol::metadata::{MIRRORED_RECORD_COUNT, expand_opened_rounds};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::cluster) struct SkippedLog {
    /// The skipped aggregators that have neither registered nor been removed since.
    aggregators: BTreeSet<NodeName>,
    /// No round opens with this number or a lower one.
    last_round: RoundId,
    /// An aggregator that could not store heads may have sums of these rounds.
    first_rounds: RoundSet,
}

impl SkippedLog {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn has_aggregator(&self, name: &str) -> bool {
        self.aggregators.contains(name)
    }

    /// Returns the highest number that a round which only the skipped aggregators know can have.
    pub fn get_last_round(&self) -> Option<RoundId> {
        (!self.aggregators.is_empty()).then_some(self.last_round)
    }

    /// Returns whether the log has skipped an aggregator, for the last time before `time_ms`.
    pub fn precedes_time(&self, time_ms: UnixMillis) -> bool {
        (1..time_ms).contains(&self.last_round.0)
    }

    /// Each recovery that skips an aggregator raises `last_round`.
    pub fn has_same_skips(&self, other: &Self) -> bool {
        self.last_round == other.last_round
    }

    pub fn merge_rounds(&mut self, other: &Self) {
        self.last_round = self.last_round.max(other.last_round);
        self.first_rounds |= &other.first_rounds;
    }
}

impl ClusterState {
    pub(in crate::cluster) fn get_next_round(&self) -> RoundId {
        RoundId(self.last_round.max(self.timelines.skipped_log.last_round).0 + 1)
    }

    /// Returns the numbers that this log and those merged into it have used.
    pub(in crate::cluster) fn collect_opened_rounds(&self) -> RoundSet {
        expand_opened_rounds(self.timelines.opened_rounds.as_ref(), self.last_round)
    }

    /// Raises `last_round` to the highest of `rounds`.
    pub(in crate::cluster) fn add_opened_rounds(&mut self, rounds: RoundSet) {
        let mut opened = self.collect_opened_rounds() | rounds;
        opened.optimize();
        self.last_round = RoundId(opened.max().unwrap_or_default());
        self.timelines.opened_rounds = (opened.len() < self.last_round.0).then_some(opened);
    }

    /// Ends a recovery for which exactly `aggregators` have not reported.
    pub(super) fn skip_aggregators(&mut self, aggregators: BTreeSet<NodeName>, wall_time_ms: UnixMillis) {
        // A round or an action takes over 1 ms, so no log's numbers overtake the clock, even after a skip of its own.
        let compute_bound = |last: u64| if wall_time_ms > last { wall_time_ms } else { last + wall_time_ms };
        if !aggregators.is_empty() && self.has_feature_version(FeatureVersion::V5) {
            let last_version = &mut self.actions.pages.last_version;
            last_version.0 = compute_bound(last_version.0);
        }
        let (skipped, last_round) = (&mut self.timelines.skipped_log, self.last_round.0);
        if !aggregators.is_empty() {
            let bound = compute_bound(last_round);
            skipped.last_round = skipped.last_round.max(RoundId(bound));
            skipped.first_rounds.insert_range(last_round + 1..=bound.min(last_round + MIRRORED_RECORD_COUNT));
            skipped.first_rounds.optimize();
        }
        skipped.aggregators = aggregators;
    }

    /// Follows a registration or a removal. An aggregator with a later state suspends the cluster before it can register.
    pub(in crate::cluster) fn resolve_skipped_aggregator(&mut self, name: &str) {
        if self.timelines.skipped_log.aggregators.remove(name) {
            self.kept_changed_at = self.version;
        }
    }

    /// Returns whether a skipped aggregator may have seen a commit after the round `id`, or a reason to keep that round.
    pub(in crate::cluster) fn precedes_skipped_log(&self, id: RoundId) -> bool {
        Some(id) <= self.timelines.skipped_log.get_last_round()
    }

    /// Returns the rounds without a record whose commit a skipped aggregator may have. Their sums must stay.
    pub fn collect_unresolved_rounds(&self) -> RoundSet {
        let skipped = &self.timelines.skipped_log;
        if skipped.aggregators.is_empty() {
            return RoundSet::new();
        }
        let mut rounds = (self.collect_opened_rounds() | &skipped.first_rounds) - self.collect_recorded_rounds();
        rounds.optimize();
        rounds
    }

    /// Fails if the aggregator `name` may have sums of `collect_unresolved_rounds`, which no repair or drain copies.
    pub(crate) fn check_unresolved_sums(&self, name: &str) -> Result<()> {
        let skipped = &self.timelines.skipped_log;
        if skipped.aggregators.is_empty() || skipped.has_aggregator(name) {
            return Ok(());
        }
        let message = format!(
            "{name} may have the last copy of a round that only the aggregators of `recover --skip-silent` know; start \
             or remove those first, or use --force to give up that round"
        );
        Err(Error::new(ErrorCode::Conflict, message))
    }

    /// Fails if a later round than `latest` may have committed.
    pub(crate) fn check_latest_round(&self, latest: Option<RoundId>) -> Result<()> {
        if !self.precedes_skipped_log(latest.unwrap_or_default()) {
            return Ok(());
        }
        let message = "the latest round is unknown until the next commit, because `recover --skip-silent` skipped \
                       aggregators; pass --round, or have an operator start or remove them";
        // `Unavailable` would send the client to the other coordinators.
        Err(Error::new(ErrorCode::Overloaded, message))
    }

    pub(crate) fn get_skipped_aggregators(&self) -> &BTreeSet<NodeName> {
        &self.timelines.skipped_log.aggregators
    }
}
