//! Tells two coordinators whether they have applied the same log.
//!
//! Two restores of one copy produce logs with the same Raft IDs and indexes, and Raft never compares the entries that
//! a node has applied. Each of those logs has begun other timelines.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::cluster::ClusterState;
use crate::ids::{TimelineId, Version};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lineage {
    /// Of the timelines that the log has begun. A recovery does not add those of the logs that it merges.
    checksum: u64,
    /// The first and the last version with `checksum`.
    versions: (Version, Version),
}

impl ClusterState {
    fn find_lineage(&self, version: Version) -> Lineage {
        let last = self.timelines.lineage_checksums.range(..=version).next_back();
        let (first_version, checksum) = last.map(|(&version, &checksum)| (version, checksum)).unwrap_or_default();
        Lineage { checksum, versions: (first_version, version) }
    }

    pub fn get_lineage(&self) -> Lineage {
        self.find_lineage(self.version)
    }

    /// Returns false until this state has applied the version at which `other` began its last timeline.
    pub fn has_diverged_from(&self, other: Lineage) -> bool {
        let (first_version, last_version) = other.versions;
        self.version >= first_version && self.find_lineage(last_version).checksum != other.checksum
    }

    /// Returns the timelines that this log has begun since it reached feature version 4.
    pub(super) fn collect_lineage_timelines(&self) -> BTreeSet<TimelineId> {
        let checksums = || self.timelines.lineage_checksums.values();
        checksums()
            .zip([&0].into_iter().chain(checksums()))
            .map(|(next, previous)| TimelineId(next ^ previous))
            .collect()
    }

    pub(super) fn extend_lineage(&mut self, timeline: TimelineId) {
        let checksum = self.get_lineage().checksum ^ timeline.0;
        self.timelines.lineage_checksums.insert(self.version, checksum);
    }
}
