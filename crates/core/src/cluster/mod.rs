//! The replicated state: a deterministic function of the log.
//!
//! Invariants:
//! - Only the last round can be live.
//! - A live round can still reach `min_sites`.
//! - No site at or below the last accepted group is undecided, and none of them is dropped afterwards.

mod access;
mod actions;
mod announcement;
mod archives;
mod command;
mod feature_gates;
mod groups;
mod history;
mod lifecycle;
mod metrics;
mod migration;
mod models;
mod nodes;
mod norm_ratio;
mod observations;
mod quorum;
mod read_access;
mod readers;
mod request_results;
pub(crate) mod restore;
mod retention;
mod round;
mod settings;
mod sites;
mod state_import;
mod steps;
#[cfg(test)]
pub(crate) mod tests;
mod timers;
mod update_rules;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use self::groups::build_groups;
use access::Access;
use actions::ActionIndex;
pub use command::{Acceptance, Command, Outcome, SliceCopies, SliceMove};
pub use history::{History, HistoryStore, MemoryHistory};
use models::Models;
pub use nodes::{Node, Registration, Shard};
pub use observations::{Observations, RoundMeasurements, SiteActivity};
#[cfg(test)]
pub(crate) use request_results::MAX_RESULT_COUNT;
use request_results::RequestResults;
pub use restore::lineage::Lineage;
pub use restore::position_reports::PositionReports;
pub use restore::recovery::{Configuration, Recovery, collect_spared_rounds};
pub use restore::timeline::TimelineCommand;
use restore::timeline::Timelines;
use retention::ColdRounds;
pub(crate) use retention::MAX_HISTORY_ROUND_COUNT;
pub use round::Round;
use serde::{Deserialize, Serialize};
pub use sites::Site;
pub use timers::Resumption;
pub use update_rules::{MAX_STALENESS, OfferLimits};

use crate::error::{Error, ErrorCode, Result, check_argument};
use crate::failure_domain::are_independent;
use crate::feature_version::FeatureVersion;
use crate::identity::Revocations;
use crate::ids::{NodeName, RoundId, RoundSet, SiteId, UnixMillis, Version};
use crate::model::{Model, ModelName};
use crate::protocol::access::{CertificateRecord, TrustedCas};
use crate::protocol::control::Schedule;
use crate::settings::{ClusterSettings, Genesis, NodeSpec};
use crate::sum_name::SumName;

/// Cloning shares the rounds, so a snapshot can be serialized outside a lock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterState {
    pub(crate) version: Version,
    /// The time in the last applied entry.
    pub(crate) applied_at_ms: UnixMillis,
    /// The time in log entries minus the cluster clock.
    #[serde(default)]
    pub(crate) clock_offset_ms: i64,
    /// The time in the last `Command::Resume`.
    #[serde(default)]
    pub(crate) resumed_at_ms: UnixMillis,
    /// The model that the cluster was created with.
    model: Option<Model>,
    #[serde(default, deserialize_with = "Models::decode_any_version")]
    models: Models,
    /// The entry that opened the last round.
    #[serde(default)]
    pub(crate) round_opened_at: Version,
    #[serde(default)]
    pub(crate) feature_version: FeatureVersion,
    pub(crate) settings: ClusterSettings,
    pub(crate) schedule: Option<Schedule>,
    /// When the schedule last opened a round.
    pub(crate) scheduled_at_ms: Option<UnixMillis>,
    pub(crate) sites: BTreeMap<SiteId, Site>,
    pub(crate) nodes: BTreeMap<NodeName, Node>,
    /// Indexed by slice.
    pub(crate) shards: Vec<Shard>,
    /// The last change of `nodes` or `shards`.
    pub(crate) nodes_changed_at: Version,
    pub(crate) revocations: Revocations,
    pub(crate) revocations_changed_at: Version,
    #[serde(default)]
    pub(crate) access: Access,
    /// By the text of the identity. A recovery does not restore them, because their owners report them again.
    #[serde(default)]
    certificates: BTreeMap<String, CertificateRecord>,
    pub(crate) last_round: RoundId,
    /// The hot rounds: the live one, and a bounded number of the newest others.
    pub(crate) rounds: BTreeMap<RoundId, Arc<Round>>,
    #[serde(default)]
    pub(crate) cold: ColdRounds,
    #[serde(default)]
    pub(crate) archives: Vec<archives::Archive>,
    /// A coordinator sets this whenever it decodes a state.
    #[serde(skip)]
    pub history: History,
    /// The last commit, deletion or eviction.
    pub(crate) kept_changed_at: Version,
    #[serde(default)]
    timelines: Timelines,
    #[serde(default)]
    actions: ActionIndex,
    #[serde(default)]
    request_results: RequestResults,
    /// The rounds that `repair_round_models` could not repair.
    #[serde(default)]
    mismatched_rounds: Vec<RoundId>,
    /// The result of `find_ambiguous_rounds`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    ambiguous_rounds: Vec<RoundId>,
    /// See `record_replaced_models`. It can differ between replicas, so no entry's effect depends on it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    replaced_models: BTreeMap<RoundId, ModelName>,
    /// The manifest that the last round's step reads, so that a new leader needs no history store to run that round.
    #[serde(default)]
    step_base: Option<Arc<Acceptance>>,
    /// `get_last_max_staleness` before the last round opened.
    #[serde(default)]
    previous_max_staleness: u32,
    /// No later round has invited sites. `None` in a state of release 0.4.0, so no entry's effect depends on it.
    #[serde(default)]
    last_round_with_sites: Option<RoundId>,
    /// The rounds that `round delete` has removed since feature version 5. Those that retention has removed are not among them.
    #[serde(default, skip_serializing_if = "RoundSet::is_empty")]
    deleted_rounds: RoundSet,
    /// The manifests of the kept cold rounds whose records in the history store say that they are deleted.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    undeleted_manifests: BTreeMap<RoundId, Arc<Acceptance>>,
    /// See `migration::lost_retention`. It can differ between replicas, so no entry's effect depends on it.
    #[serde(default)]
    may_keep_all_rounds: bool,
    #[serde(default, skip_serializing_if = "readers::Readers::is_empty")]
    readers: readers::Readers,
    #[serde(default, skip_serializing_if = "metrics::Evaluations::is_empty")]
    evaluations: metrics::Evaluations,
    #[serde(default, skip_serializing_if = "Observations::is_empty")]
    pub(crate) observations: Observations,
}

impl Default for ClusterState {
    fn default() -> Self {
        Self {
            version: Version::default(),
            applied_at_ms: 0,
            clock_offset_ms: 0,
            resumed_at_ms: 0,
            model: None,
            models: Models::default(),
            round_opened_at: Version::default(),
            settings: ClusterSettings { site_timeout_ms: 0, keep_rounds: None, ..Default::default() },
            feature_version: FeatureVersion::default(),
            schedule: None,
            scheduled_at_ms: None,
            sites: BTreeMap::new(),
            nodes: BTreeMap::new(),
            shards: Vec::new(),
            nodes_changed_at: Version::default(),
            revocations: Revocations::default(),
            revocations_changed_at: Version::default(),
            access: Access::default(),
            certificates: BTreeMap::new(),
            last_round: RoundId::default(),
            rounds: BTreeMap::new(),
            cold: ColdRounds::default(),
            archives: Vec::new(),
            history: History::default(),
            kept_changed_at: Version::default(),
            timelines: Timelines::default(),
            actions: ActionIndex::default(),
            request_results: RequestResults::default(),
            mismatched_rounds: Vec::new(),
            ambiguous_rounds: Vec::new(),
            replaced_models: BTreeMap::new(),
            step_base: None,
            previous_max_staleness: 0,
            last_round_with_sites: Some(RoundId::default()),
            deleted_rounds: RoundSet::new(),
            undeleted_manifests: BTreeMap::new(),
            may_keep_all_rounds: false,
            readers: Default::default(),
            evaluations: Default::default(),
            observations: Observations::default(),
        }
    }
}

impl ClusterState {
    /// Applies one log entry. `version` is its index, and `now_ms` is the time that the proposer stored in it.
    ///
    /// A refused offer returns an error and is recorded. Any other error leaves all but the version unchanged.
    pub fn apply(&mut self, version: Version, now_ms: UnixMillis, command: Command) -> Result<Outcome> {
        let previous_version = std::mem::replace(&mut self.version, version);
        self.applied_at_ms = now_ms;
        if !self.is_initialized() && !matches!(command, Command::Genesis(_)) {
            return Err(Error::new(ErrorCode::Unavailable, "the cluster is not initialized yet"));
        }
        self.timelines.admit_command(version, &command)?;
        self.track_lost_retention(&command);
        let mut setting_keys = command.list_setting_keys();
        if self.has_feature_version(FeatureVersion::V6) {
            setting_keys.extend(command.list_item_keys());
        }
        self.apply_command(previous_version, command).inspect(|_| self.record_setting_changes(setting_keys))
    }

    fn apply_command(&mut self, previous_version: Version, command: Command) -> Result<Outcome> {
        let [had_version_4, had_version_5, had_version_7] =
            [FeatureVersion::V4, FeatureVersion::V5, FeatureVersion::V7]
                .map(|required| self.has_feature_version(required));
        match command {
            Command::Timeline(command) => self.apply_timeline_command(previous_version, command)?,
            Command::Register { node, disk, boot_id } => {
                return self.register_aggregator(&node, disk, boot_id).map(Outcome::Registered);
            }
            Command::OpenRound { request_id, options } => {
                return self.open_round(request_id, |state| state.build_round(&options)).map(Outcome::Opened);
            }
            Command::OpenPublish { request_id, is_f32 } => {
                return self
                    .open_round(request_id, |state| Ok(state.build_typed_publish_round(is_f32)))
                    .map(Outcome::Opened);
            }
            Command::OpenRollback { request_id, base } => {
                return self.open_round(request_id, |state| state.build_rollback_round(base)).map(Outcome::Opened);
            }
            Command::OpenScheduled { last_round, deleted_base, gradient_base } => {
                return self.open_scheduled_round(last_round, deleted_base, gradient_base).map(Outcome::Opened);
            }
            Command::ChangeModel { request_id, model, is_f32 } => {
                return self.open_model_change(request_id, model, is_f32).map(Outcome::Opened);
            }
            Command::OpenStateImport { request_id, base, imported_state, result_dtype } => {
                let build_round = |state: &Self| state.build_import_round(base, imported_state, result_dtype);
                return self.open_round(request_id, build_round).map(Outcome::Opened);
            }
            Command::IssueCertificate { identity } => self.record_issuance(&identity),
            Command::ChangeAccess { caller, change } => return self.change_access(&caller, change),
            Command::RecordCertificate(record) => _ = self.certificates.insert(record.identity.to_string(), record),
            Command::Genesis(genesis) => self.apply_genesis(genesis),
            Command::ChangeSettings(_)
            | Command::SetSettings { .. }
            | Command::SetUpdateLimit { .. }
            | Command::SetContentProof { .. } => self.change_settings(command.list_setting_values())?,
            Command::ChangeArchive { destination, change } => self.change_archive(destination, change)?,
            Command::SetSchedule(schedule) => self.set_schedule(schedule)?,
            Command::AddSites(sites) => self.add_sites(sites)?,
            Command::SetMaxWeight { site, max_weight } => self.set_max_weight(site, max_weight)?,
            Command::RevokeSite { site } => self.revoke_site(site)?,
            Command::Enroll { site, secret_hash, request_hash } => self.enroll_site(site, secret_hash, request_hash)?,
            Command::AddNode(spec) => self.add_node(spec)?,
            Command::DrainNode { node } => self.drain_node(&node)?,
            Command::RemoveNode { node, checked_at } => self.remove_node(&node, checked_at)?,
            Command::ConfirmRemoval { node } => _ = self.timelines.unconfirmed_removals.remove(&node),
            Command::RaiseFeatureVersion(raised) => self.raise_feature_version(raised)?,
            Command::RepairModels(names) => self.repair_models(names),
            Command::MoveSlices(moves) => self.move_slices(moves),
            Command::RecordObservations(observations) => self.record_observations(observations),
            Command::RecordReader { rounds, reader } => self.record_reader(&rounds, &reader),
            Command::AttachMetrics { round, metrics } => self.attach_metrics(round, metrics.into_iter().collect())?,
            Command::AnnounceRound { round } => self.announce_round(round)?,
            Command::ChangeRound { round, change } => self.change_round(round, change)?,
            Command::Offer { round, site, offer, base, waited_ms, metrics } => {
                self.record_offer(round, site, offer, base, waited_ms, metrics)?
            }
            Command::Decline { round, site } => {
                self.update_round(round, |round, _| round.decline(site))?;
                fail::fail_point!("apply-decline");
                // A site repeats an offer that a restore has lost, but not this.
                if self.has_feature_version(FeatureVersion::V4) {
                    self.timelines.mark_head_changed(self.version);
                }
            }
            Command::DropSites { round, drops } => self.update_round(round, |round, version| {
                drops.into_iter().for_each(|(site, reason)| round.drop_site(version, site, reason));
                Ok(())
            })?,
            Command::Accept(acceptance) => self.accept_pass(acceptance, are_independent)?,
            Command::AcceptOnTwoNodes(acceptance) => {
                self.accept_pass(acceptance, |first, second| first.name != second.name)?
            }
            Command::Abort { round, reason } => self.update_round(round, |round, _| round.abort(reason))?,
            Command::Resume(resumption) => self.resume_timers(resumption),
            Command::ExtendDeadline { round, deadline_at_ms } => self.update_round(round, |round, _| {
                round.deadline_at_ms = round.deadline_at_ms.max(deadline_at_ms);
                Ok(())
            })?,
            Command::ExpireRounds(rounds) => self.expire_rounds(&rounds),
            Command::EvictRounds { last_round } => self.evict_kept_rounds(last_round),
        }
        if !had_version_4 && self.has_feature_version(FeatureVersion::V4) {
            self.repair_round_models();
        }
        if !had_version_5 && self.has_feature_version(FeatureVersion::V5) {
            self.ambiguous_rounds = self.find_ambiguous_rounds();
        }
        if !had_version_7 && self.has_feature_version(FeatureVersion::V7) {
            self.mark_readers_incomplete();
        }
        Ok(Outcome::Done)
    }

    pub fn is_initialized(&self) -> bool {
        self.model.is_some()
    }

    /// Returns the index of the last applied command.
    pub fn get_version(&self) -> Version {
        self.version
    }

    pub fn get_settings(&self) -> &ClusterSettings {
        &self.settings
    }

    pub fn get_shards(&self) -> &[Shard] {
        &self.shards
    }

    pub fn get_trusted_cas(&self) -> TrustedCas {
        self.access.trusted_cas
    }

    pub fn get_revocations(&self) -> &Revocations {
        &self.revocations
    }

    /// Returns the nodes that are not removed.
    pub fn iterate_nodes(&self) -> impl Iterator<Item = &NodeSpec> {
        self.nodes.values().map(|node| &node.spec)
    }

    /// Returns a hot round. `load_round` also finds the cold ones.
    pub fn get_round(&self, round: RoundId) -> Result<&Round> {
        self.rounds.get(&round).map(Arc::as_ref).ok_or_else(|| self.build_missing_round_error(round))
    }

    pub fn get_live_round(&self) -> Option<&Round> {
        self.rounds.get(&self.last_round).map(Arc::as_ref).filter(|round| round.is_live())
    }

    /// Returns the hot rounds that are committed and not deleted, with their manifests, oldest first.
    pub fn iterate_hot_results(&self) -> impl DoubleEndedIterator<Item = (&Round, &Acceptance)> {
        self.rounds.values().filter_map(|round| Some((round.as_ref(), round.get_manifest()?)))
    }

    pub fn list_hot_results(&self) -> Vec<SumName> {
        self.iterate_hot_results().map(|(_, manifest)| manifest.name).collect()
    }

    fn apply_genesis(&mut self, genesis: Genesis) {
        if self.is_initialized() {
            return;
        }
        self.assign_initial_slices(genesis.nodes, genesis.vector.slice_count);
        self.sites = genesis.sites.into_iter().map(|site| (site, Site::default())).collect();
        self.settings = genesis.settings;
        // The genesis is stored as a snapshot, so no other release applies it.
        (self.feature_version, self.actions.pages.is_complete) = (FeatureVersion::V8, true);
        self.model = Some(Model {
            layout: genesis.layout,
            vector: genesis.vector,
            origin: RoundId(0),
            frozen: None,
            files: None,
        });
    }
}
