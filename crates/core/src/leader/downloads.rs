//! Answers `GetDownload`: selects the round, checks the reader's access, and logs the reader before it gets the keys.

use super::requests::wait_or_respond;
use super::{Leader, NextAction, Topic};
use crate::cluster::{ClusterState, Command};
use crate::error::{Error, ErrorCode, Result};
use crate::identity::Identity;
use crate::protocol::control::{ReaderId, Response, RoundSelector};
use crate::protocol::view::ResultVersion;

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
        let latest = state.find_latest_readable_round(identity);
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
        // A download that has begun may finish.
        if !self.reader_pins.is_pinned(id, identity, reader, self.clock.get_now())
            && let Err(error) = state.check_read_access(id, identity)
        {
            return match selector {
                RoundSelector::After(_) => Ok(wait_or_respond(may_wait, Topic::Rounds, || Response::Pending)),
                _ => Err(error),
            };
        }
        let model = state.find_model(id);
        let frozen_id = model.get_frozen_round().unwrap_or(id);
        let frozen_round = self.prepare_download(state, frozen_id, may_wait)?;
        let Some((round, frozen_round)) = self.prepare_download(state, id, may_wait)?.zip(frozen_round) else {
            return Ok(wait_or_respond(may_wait, Topic::Reports, || Response::Pending));
        };
        let download = self.build_download(state, &round, &frozen_round, &model, identity, version)?;
        self.reader_pins.pin_round(id, identity, reader, self.clock.get_now())?;
        let names = [Some(download.name), download.previous, download.frozen.map(|key| key.name)];
        let rounds = state.list_unrecorded_reads(names.into_iter().flatten().map(|name| name.round), identity);
        if !rounds.is_empty() {
            return Ok(NextAction::Propose(Command::RecordReader { rounds, reader: identity.clone() }));
        }
        Ok(NextAction::Respond(Response::Download(download.into())))
    }
}
