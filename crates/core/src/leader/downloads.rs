//! Answers `GetDownload` and `RenewDownload`: selects the round, checks the reader's access, and logs the reader before it
//! gets the keys.

use std::sync::Arc;

use super::requests::wait_or_respond;
use super::{Leader, NextAction, TICK_INTERVAL_MS, Topic};
use crate::cluster::{ClusterState, Command};
use crate::error::{Error, ErrorCode, Result};
use crate::identity::Identity;
use crate::ids::RoundId;
use crate::protocol::control::{ReaderId, Response, RoundSelector};
use crate::protocol::download::Locations;
use crate::protocol::view::{Download, ResultVersion};
use crate::sum_name::SumName;

/// Locating the slices takes time in proportion to their count. A manifest is reused for one tick interval for each this
/// many of them, which keeps the cost per second constant, and leaves a smaller manifest always current.
const SLICES_PER_REUSE_INTERVAL: u64 = 512;

/// Readers with equal keys get the same manifest.
#[derive(PartialEq)]
pub(super) struct ManifestKey {
    pub name: SumName,
    pub previous: Option<SumName>,
    pub is_operator: bool,
    pub version: Option<ResultVersion>,
}

pub(super) struct Manifest {
    /// Each reader gets its own `ticket`.
    download: Download,
    locations: Arc<Locations>,
    locations_hash: u64,
}

/// The recently built manifests, with the times at which they expire.
#[derive(Default)]
pub(super) struct ManifestCache(Vec<(ManifestKey, Arc<Manifest>, u64)>);

impl ManifestCache {
    pub fn find_manifest(&mut self, key: &ManifestKey, now: u64) -> Option<Arc<Manifest>> {
        self.0.retain(|&(.., expires_at)| now < expires_at);
        self.0.iter().find(|(cached_key, ..)| cached_key == key).map(|(_, manifest, _)| manifest.clone())
    }

    pub fn add_manifest(&mut self, key: ManifestKey, download: Download, now: u64) -> Arc<Manifest> {
        let expires_at = now + download.slices.len() as u64 / SLICES_PER_REUSE_INTERVAL * TICK_INTERVAL_MS;
        let locations = Arc::new(Locations::from(&download));
        let manifest = Arc::new(Manifest { download, locations_hash: locations.compute_hash(), locations });
        self.0.push((key, manifest.clone(), expires_at));
        manifest
    }
}

impl Leader {
    pub(super) fn handle_download(
        &mut self,
        state: &ClusterState,
        identity: &Identity,
        selector: RoundSelector,
        reader: ReaderId,
        version: Option<ResultVersion>,
        may_wait: bool,
    ) -> Result<NextAction> {
        let latest = state.find_default_download_round(identity);
        let latest = match (selector, state.check_latest_round(latest)) {
            (RoundSelector::Latest, Err(error)) => return Err(error),
            (_, result) => latest.filter(|_| result.is_ok()),
        };
        let id = match (selector, latest) {
            (RoundSelector::Exactly(id), _) | (RoundSelector::Latest, Some(id)) => id,
            (RoundSelector::Latest, None) => return Err(Error::new(ErrorCode::NotFound, "no committed round exists")),
            (RoundSelector::After(after), Some(id)) if id > after => id,
            (RoundSelector::After(_), _) => return Ok(wait_or_respond(may_wait, Topic::Rounds, || Response::Pending)),
        };
        if matches!(selector, RoundSelector::After(_)) && self.check_reader(state, identity, id, reader).is_err() {
            return Ok(wait_or_respond(may_wait, Topic::Rounds, || Response::Pending));
        }
        self.serve_manifest(state, identity, (id, version), reader, may_wait, |leader, manifest| {
            let ticket = leader.issue_ticket(state, identity);
            Ok(Response::Download(Box::new(Download { ticket, ..manifest.download.clone() })))
        })
    }

    pub(super) fn handle_renewal(
        &mut self,
        state: &ClusterState,
        identity: &Identity,
        name: SumName,
        reader: ReaderId,
        known_hash: u64,
        may_wait: bool,
    ) -> Result<NextAction> {
        // A reader goes on after `NotInvited`, so it must learn of the deletion first.
        if self.check_reader(state, identity, name.round, reader).is_err() && state.load_round(name.round)?.is_deleted {
            return Err(Error::new(ErrorCode::Expired, format!("round {} is deleted", name.round)));
        }
        let version = ResultVersion::from_name(name);
        self.serve_manifest(state, identity, (name.round, Some(version)), reader, may_wait, |_, manifest| {
            manifest.download.check_name(name)?;
            Ok(match manifest.locations_hash == known_hash {
                true => Response::Done,
                false => Response::Locations(manifest.locations.clone()),
            })
        })
    }

    /// A download that has begun may finish.
    fn check_reader(&self, state: &ClusterState, identity: &Identity, id: RoundId, reader: ReaderId) -> Result<()> {
        match self.reader_pins.is_pinned(id, identity, reader, self.clock.get_now()) {
            true => Ok(()),
            false => state.check_read_access(id, identity),
        }
    }

    /// Pins round `id` for `reader`, and responds with `build_response` once the log records that reader.
    fn serve_manifest(
        &mut self,
        state: &ClusterState,
        identity: &Identity,
        (id, version): (RoundId, Option<ResultVersion>),
        reader: ReaderId,
        may_wait: bool,
        build_response: impl FnOnce(&mut Self, &Manifest) -> Result<Response>,
    ) -> Result<NextAction> {
        self.check_reader(state, identity, id, reader)?;
        let model = state.find_model(id);
        let frozen_id = model.get_frozen_round().unwrap_or(id);
        let frozen_round = self.prepare_download(state, frozen_id, may_wait)?;
        let Some((round, frozen_round)) = self.prepare_download(state, id, may_wait)?.zip(frozen_round) else {
            return Ok(wait_or_respond(may_wait, Topic::Reports, || Response::Pending));
        };
        let manifest = self.build_download(state, &round, &frozen_round, &model, identity, version)?;
        self.reader_pins.pin_round(id, identity, reader, self.clock.get_now())?;
        let download = &manifest.download;
        let names = [Some(download.name), download.previous, download.frozen.map(|key| key.name)];
        let rounds = state.list_unrecorded_reads(names.into_iter().flatten().map(|name| name.round), identity);
        if !rounds.is_empty() {
            return Ok(NextAction::Propose(Command::RecordReader { rounds, reader: identity.clone() }));
        }
        build_response(self, &manifest).map(NextAction::Respond)
    }
}
