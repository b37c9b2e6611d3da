//! Commits rounds with random digests, and checks that readers get each of them unchanged ever after.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IteratorRandom;
use shardfold_core::chain::{Offer, build_chain};
use shardfold_core::cluster::{Acceptance, Command, Round, SliceCopies};
use shardfold_core::digest::Digest;
use shardfold_core::identity::Identity;
use shardfold_core::ids::RoundId;
use shardfold_core::leader::NextAction;
use shardfold_core::protocol::control::{Request, Response, RoundChange, RoundSelector};
use shardfold_core::sum_name::SumName;

use super::Cluster;
use crate::recovery::RecoveryOutcome;
use crate::training::draw_opening;

/// The model and the slice digests that the first reader of each result got, by the first of those digests.
pub(super) type Results = BTreeMap<Digest, (NextAction, Vec<Digest>)>;

impl Cluster {
    pub(super) fn advance_rounds(&mut self) {
        for (_, command) in self.elect_leader().handle_tick(&self.state, self.now_ms).proposals {
            _ = self.apply_command(None, command);
        }
        let kept_round = self.state.collect_kept_rounds().iter().choose(&mut self.random).map(RoundId);
        let command = match (self.state.get_live_round().cloned(), self.random.random_bool(0.15), kept_round) {
            (Some(round), false, _) => return self.commit_round(&round),
            (Some(round), true, _) => Command::ChangeRound { round: round.shape.round, change: RoundChange::Abort },
            (None, true, Some(round)) => Command::ChangeRound { round, change: RoundChange::Delete },
            // A leader without reports would refuse these requests for lack of capacity.
            (None, ..) => match draw_opening(&self.config, &self.state, &mut self.random) {
                Request::ChangeModel { request_id, model, is_f32, .. } => {
                    Command::ChangeModel { request_id, model, is_f32 }
                }
                Request::OpenRollback { request_id, base } => Command::OpenRollback { request_id, base },
                Request::OpenStateImport { request_id, base, imported_state, result_dtype } => {
                    Command::OpenStateImport { request_id, base, imported_state, result_dtype }
                }
                Request::OpenRound { request_id, options } => Command::OpenRound { request_id, options },
                request => unreachable!("{request:?} opens no round"),
            },
        };
        _ = self.apply_command(Some(&Identity::AUTHORITY), command);
    }

    fn commit_round(&mut self, opened: &Round) {
        let round = opened.shape.round;
        _ = self.apply_command(None, Command::AnnounceRound { round });
        if let Some(site) = opened.iterate_undecided_sites().next() {
            let updates = Some(opened.get_update_kind());
            let offer = Offer { weight: 1, digest: Digest(self.random.random()), updates, ..Offer::default() };
            _ = self.apply_command(
                None,
                Command::Offer { round, site, offer, base: opened.base, waited_ms: 0, metrics: Default::default() },
            );
            _ = self.apply_command(None, Command::ChangeRound { round, change: RoundChange::Cutoff });
            let chain = build_chain(&opened.shape, &self.state.get_round(round).expect("it is hot").members, &[]);
            self.accept_sums(&[chain.last().expect("a site has offered").name]);
        }
        if let Some(outputs) = self.state.get_live_round().map(Round::list_due_step_outputs) {
            for holder in self.holders.clone() {
                let caller = Identity::Aggregator(holder.node.clone());
                self.call_leader(&caller, &Request::PollAssignment { holder, cursor: Default::default() });
            }
            self.accept_sums(&outputs);
        }
        let result = self.read_result(round);
        self.confirmed.last_commit = Some(round);
        self.results.insert(result.1[0], result);
    }

    fn accept_sums(&mut self, names: &[SumName]) {
        let build_sum = |&name: &SumName| {
            let draw_copies = |_| SliceCopies { digest: Digest(self.random.random()), holders: [0, 1] };
            let slices = self.state.get_shards().iter().map(draw_copies).collect();
            Acceptance { name, holders: self.holders[..2].to_vec(), slices, state: Vec::new() }
        };
        let mut sums: Vec<_> = names.iter().map(build_sum).collect();
        // Equal files have equal bytes, also if two logs have published them under one number.
        if let Some(files) = self.state.get_live_round().and_then(|round| round.new_model.as_ref()?.files.as_ref()) {
            let digest = Digest::hash_parts(&[format!("{files:?}").as_bytes()]);
            sums[0].slices.last_mut().expect("the files are the last slice").digest = digest;
        }
        let acceptance = Acceptance { state: sums.split_off(1), ..sums.remove(0) };
        self.apply_command(None, Command::Accept(acceptance)).expect("the holders are current");
    }

    fn read_result(&mut self, round: RoundId) -> (NextAction, Vec<Digest>) {
        let request = Request::GetDownload {
            selector: RoundSelector::Exactly(round),
            reader: 0,
            version: Some(Default::default()),
        };
        let action = self.call_leader(&Identity::AUTHORITY, &request);
        let NextAction::Respond(Response::Download(download)) = action else {
            panic!("P1: GetDownload got {action:?}")
        };
        let slice_count = self.state.find_model(round).build_full_geometry(download.kind).slice_count;
        assert_eq!(download.slices.len(), slice_count as usize, "P1: round {round} does not match its model");
        let model =
            self.call_leader(&Identity::AUTHORITY, &Request::GetModel { with_layout: true, round: Some(round) });
        (model, download.slices.iter().map(|slice| slice.digest).collect())
    }

    pub(super) fn check_results(&mut self) {
        for round in self.state.collect_kept_rounds().into_iter().map(RoundId) {
            let result = self.read_result(round);
            assert!(self.results[&result.1[0]] == result, "P1: round {round} has changed");
        }
    }

    pub(super) fn check_recovered_rounds(&self, RecoveryOutcome { sources, discarded_rounds }: RecoveryOutcome) {
        for (round, error) in discarded_rounds.iter().filter(|_| !self.has_block_snapshots) {
            // An operator can delete the frozen tensors that only the rounds of a lost log need.
            assert!(error.message.contains("frozen tensors"), "P1: round {round} was discarded: {error}");
        }
        for source in sources {
            let committed = source.build_metadata_head(String::new()).rounds.committed;
            for round in committed.into_iter().map(RoundId).filter(|round| !discarded_rounds.contains_key(round)) {
                let [expected, actual] = [&*source, &self.state]
                    .map(|state| state.load_round(round).ok().map(|round| round.compute_result_digest()));
                assert_eq!(actual, expected, "P1: round {round} was lost without notice");
            }
        }
    }
}
