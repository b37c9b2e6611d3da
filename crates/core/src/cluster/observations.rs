//! What leaders have observed of sites and rounds, so that `site list` and `round explain` outlast them.
//!
//! No decision depends on it. The aggregators do not store it, so a restore returns it to the backup's.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{ClusterState, MAX_HISTORY_ROUND_COUNT, Round};
use crate::ids::{RoundId, SiteId, UnixMillis};
use crate::protocol::view::Measurements;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteActivity {
    /// Of the site's latest connection.
    pub release: Option<Arc<str>>,
    pub contacted_at_ms: UnixMillis,
    /// The end of its latest download, or 0.
    pub downloaded_at_ms: UnixMillis,
}

/// The part of an `Explanation` that the round's record does not tell.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundMeasurements {
    /// Tells the round from one with the same number in a merged log.
    pub ended_at_ms: Option<UnixMillis>,
    #[serde(flatten)]
    pub values: Measurements,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Observations {
    pub sites: BTreeMap<SiteId, SiteActivity>,
    /// At most the newest `MAX_HISTORY_ROUND_COUNT`.
    pub rounds: BTreeMap<RoundId, Arc<RoundMeasurements>>,
}

impl Observations {
    pub fn is_empty(&self) -> bool {
        self.sites.is_empty() && self.rounds.is_empty()
    }

    pub(crate) fn add_round(&mut self, id: RoundId, measurements: Arc<RoundMeasurements>) {
        self.rounds.insert(id, measurements);
        if self.rounds.len() > MAX_HISTORY_ROUND_COUNT {
            self.rounds.pop_first();
        }
    }

    pub(crate) fn find_measurements(&self, round: &Round) -> Option<&RoundMeasurements> {
        let measurements = self.rounds.get(&round.shape.round)?;
        (measurements.ended_at_ms == round.ended_at_ms).then_some(measurements)
    }
}

impl ClusterState {
    pub(super) fn record_observations(&mut self, Observations { sites, rounds }: Observations) {
        self.observations.sites.extend(sites);
        rounds.into_iter().for_each(|(id, measurements)| self.observations.add_round(id, measurements));
    }
}
