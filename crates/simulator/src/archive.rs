//! `archive --follow` with a store that is mostly down, and the check that retention waits for it.

use rand::Rng;
use shardfold_core::cluster::Command;
use shardfold_core::identity::Identity;
use shardfold_core::ids::{RoundId, RoundSet};
use shardfold_core::protocol::archive::{ArchiveChange, ArchiveDestination};
use shardfold_core::protocol::control::{Request, Response};

use crate::Simulation;
use crate::events::{Process, SECOND};

#[derive(Default)]
pub(crate) struct Archive {
    /// `None` while the archive is stopped.
    first_round: Option<RoundId>,
    stored_rounds: RoundSet,
    /// The kept rounds from `first_round` on, after the previous entry.
    required_rounds: RoundSet,
}

fn build_destination() -> ArchiveDestination {
    ArchiveDestination { url: "s3://models/run".into(), endpoint: None }
}

impl Simulation {
    /// Once the faults stop, it only catches up.
    pub(crate) fn run_archiver(&mut self) {
        match self.is_faulty.then(|| self.random.random_range(0..40)) {
            Some(0) => self.change_archive(ArchiveChange::Stop),
            Some(1..3) => {
                let first_round = RoundId(self.random.random_range(1..=self.history.get_last_round().0 + 2));
                self.change_archive(ArchiveChange::Start { first_round: Some(first_round) });
            }
            Some(3..15) => self.change_archive(ArchiveChange::Start { first_round: None }),
            Some(15..18) | None => self.archive_next_round(),
            Some(_) => {}
        }
        self.events.schedule(Process::Operator, SECOND, Self::run_archiver);
    }

    fn change_archive(&mut self, change: ArchiveChange) {
        self.call_as_operator(Request::ChangeArchive { destination: build_destination(), change });
    }

    fn archive_next_round(&mut self) {
        let request = Request::WaitUnarchivedRound(build_destination());
        self.call_leader(Process::Operator, Identity::FIRST_OPERATOR, request, |simulation, response| {
            if let Some(Response::Round(view)) = response
                && let Some(manifest) = simulation.get_state().load_manifest(view.round)
            {
                simulation.statistics.archived_round_count += 1;
                simulation.archive.stored_rounds.insert(view.round.0);
                simulation.change_archive(ArchiveChange::Record(manifest.name));
            }
        });
    }

    /// Follows each entry that was applied without an error.
    pub(crate) fn check_archive(&mut self, command: &Command) {
        let (archive, state) = (&mut self.archive, &self.control.state);
        match command {
            Command::ChangeArchive { change: ArchiveChange::Stop, .. } => archive.first_round = None,
            Command::ChangeArchive { change: ArchiveChange::Start { first_round }, .. } => {
                let default = state.get_latest_kept_round().unwrap_or(RoundId(1));
                archive.first_round = first_round.or(archive.first_round).or(Some(default));
            }
            Command::ExpireRounds(_) => {
                let lost = &archive.required_rounds - &archive.stored_rounds - state.collect_kept_rounds();
                assert!(lost.is_empty(), "retention deleted the unarchived rounds {lost:?}");
            }
            _ => {}
        }
        archive.required_rounds.clear();
        if let Some(first_round) = archive.first_round {
            archive.required_rounds = state.collect_kept_rounds();
            archive.required_rounds.remove_range(..first_round.0);
        }
    }
}
