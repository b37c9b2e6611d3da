//! The archives that `archive --follow` writes.
//!
//! Invariant: retention deletes no round that a started archive lacks, from its `first_round` on.

use serde::{Deserialize, Serialize};

use super::restore::setting_changes::{LostSettings, Setting};
use super::{ClusterState, FeatureVersion, check_argument};
use crate::error::{Error, ErrorCode, Result};
use crate::ids::{RoundId, RoundSet};
use crate::protocol::archive::{ArchiveChange, ArchiveDestination};

const MAX_ARCHIVE_COUNT: usize = 16;
const MAX_DESTINATION_BYTES: usize = 2048;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Archive {
    pub destination: ArchiveDestination,
    first_round: RoundId,
    /// A set, because a recovery can add a round below those that are archived.
    archived: RoundSet,
}

impl ClusterState {
    pub(super) fn change_archive(&mut self, destination: ArchiveDestination, change: ArchiveChange) -> Result<()> {
        let is_recorded = !matches!(change, ArchiveChange::Record(_)) && self.has_feature_version(FeatureVersion::V7);
        let keys = Vec::from_iter(is_recorded.then(|| Setting::Archive(&destination).build_key()));
        match (change, self.find_archive_index(&destination)) {
            (ArchiveChange::Start { first_round: None }, Ok(_)) | (ArchiveChange::Stop, Err(_)) => {}
            (ArchiveChange::Start { first_round: Some(first_round) }, Ok(index)) => {
                self.archives[index] = Archive { destination, first_round, archived: RoundSet::new() };
            }
            (ArchiveChange::Start { first_round }, Err(_)) => {
                check_argument(self.archives.len() < MAX_ARCHIVE_COUNT, || {
                    format!(
                        "the cluster is at its limit of {MAX_ARCHIVE_COUNT} archives; end one with `archive --stop`"
                    )
                })?;
                check_argument(destination.to_string().len() <= MAX_DESTINATION_BYTES, || {
                    format!("the archive's URL and endpoint exceed {MAX_DESTINATION_BYTES} bytes")
                })?;
                let first_round = first_round.or(self.get_latest_kept_round()).unwrap_or(RoundId(1));
                self.archives.push(Archive { destination, first_round, archived: RoundSet::new() });
            }
            (ArchiveChange::Record(name), index) => {
                let index = index?;
                if self.load_manifest(name.round).is_some_and(|manifest| manifest.name == name) {
                    self.archives[index].archived.insert(name.round.0);
                    self.archives[index].archived.optimize();
                }
            }
            (ArchiveChange::Stop, Ok(index)) => _ = self.archives.remove(index),
        }
        self.record_setting_changes(keys);
        Ok(())
    }

    fn find_archive_index(&self, destination: &ArchiveDestination) -> Result<usize> {
        let index = self.archives.iter().position(|archive| archive.destination == *destination);
        index.ok_or_else(|| Error::new(ErrorCode::NotFound, format!("archiving to {destination} was stopped")))
    }

    /// Returns the kept rounds that the archive lacks.
    pub(crate) fn collect_unarchived_rounds(&self, destination: &ArchiveDestination) -> Result<RoundSet> {
        let archive = &self.archives[self.find_archive_index(destination)?];
        let mut rounds = self.collect_kept_rounds() - &archive.archived;
        rounds.remove_range(..archive.first_round.0);
        Ok(rounds)
    }

    pub(super) fn is_unarchived(&self, id: RoundId) -> bool {
        self.archives.iter().any(|archive| id >= archive.first_round && !archive.archived.contains(id.0))
    }

    /// Returns the archives without their progress, which a follower finds again in the store after a restore.
    pub(super) fn list_started_archives(&self) -> Vec<Archive> {
        self.archives.iter().map(|archive| Archive { archived: RoundSet::new(), ..archive.clone() }).collect()
    }

    /// An archive that only one log has follows its last start or stop. Without a recorded one, it stays after a fork.
    pub(super) fn merge_archives(&mut self, others: Vec<Archive>, lost: &LostSettings) {
        let has_forked = !matches!(lost, LostSettings::All);
        self.archives.retain(|own| {
            !lost.contains(Setting::Archive(&own.destination))
                || others.iter().any(|other| other.destination == own.destination)
        });
        for mut other in others {
            match self.find_archive_index(&other.destination) {
                Ok(index) => {
                    if has_forked {
                        other.first_round = other.first_round.min(self.archives[index].first_round);
                    }
                    self.archives[index] = other;
                }
                Err(_) => {
                    let setting = Setting::Archive(&other.destination);
                    if lost.contains(setting) || !self.timelines.has_change(setting) {
                        self.archives.push(other);
                    }
                }
            }
        }
    }
}
