//! The operator, who opens rounds and reads results, and the sites' behavior in each round.

use std::rc::Rc;

use rand::Rng;
use shardfold_core::chain::Offer;
use shardfold_core::cluster::Round;
use shardfold_core::error::ErrorCode;
use shardfold_core::identity::Identity;
use shardfold_core::protocol::access::AccessChange;
use shardfold_core::protocol::control::{Request, Response, RoundChange, RoundOptions, RoundSelector};

use crate::Simulation;
use crate::checker::build_round_geometry;
use crate::config::{get_aggregator_name, get_site_index};
use crate::events::{MILLISECOND, Process, SECOND};
use crate::faults::MAX_FAULT_DURATION;
use crate::site::Submission;

impl Simulation {
    pub(crate) fn call_as_operator(&mut self, request: Request) {
        self.call_leader(Process::Operator, Identity::FIRST_OPERATOR, request, |_, _| {});
    }

    pub(crate) fn open_round(&mut self) {
        let request =
            Request::OpenRound { request_id: self.random.random(), options: self.config.round_options.clone() };
        self.call_until_answered(Process::Operator, Identity::FIRST_OPERATOR, request, |_, response| {
            assert!(matches!(response, Response::Round(_)), "OpenRound got {response:?}");
        });
    }

    /// Makes random requests until the faults stop.
    pub(crate) fn start_operator(&mut self) {
        if !self.is_faulty {
            return;
        }
        let (request_id, live_round) = (self.random.random(), self.get_state().get_live_round().map(|r| r.shape.round));
        match (self.random.random_range(0..200), live_round) {
            (_, None) | (130.., _) if self.config.has_training => self.request_training_change(),
            (0..10, None) => self.call_as_operator(Request::OpenPublish { request_id, is_f32: false }),
            (10..100, None) => {
                let options = self.add_staleness(RoundOptions { sites: None, ..self.config.round_options.clone() });
                self.call_as_operator(Request::OpenRound { request_id, options });
            }
            (0, Some(round)) => self.call_as_operator(Request::ChangeRound { round, change: RoundChange::Abort }),
            (1..4, Some(round)) => self.call_as_operator(Request::ChangeRound { round, change: RoundChange::Cutoff }),
            (4..10, Some(round)) => self.call_as_operator(Request::ExplainRound { round }),
            (100, _) => {
                let node = get_aggregator_name(self.random.random_range(0..self.aggregators.len()));
                self.call_as_operator(Request::DrainNode { node });
            }
            (101..104, _) => self.restore_drained_aggregators(),
            (104..110, _) => self.call_as_operator(Request::GetStatus),
            (110..130, _) => self.read_latest_round(),
            (draw @ 196..200, _) => {
                let url = format!("http://cache-{}", draw % 2);
                let change =
                    if draw < 198 { AccessChange::AddCache { url } } else { AccessChange::RemoveCache { url } };
                self.call_as_operator(Request::ChangeAccess(change));
            }
            _ => {}
        }
        self.events.schedule(Process::Operator, 200 * MILLISECOND, Self::start_operator);
    }

    pub(crate) fn restore_drained_aggregators(&mut self) {
        for spec in self.get_state().iterate_nodes().cloned().collect::<Vec<_>>() {
            self.call_until_answered(Process::Operator, Identity::FIRST_OPERATOR, Request::AddNode(spec), |_, _| {});
        }
    }

    fn read_latest_round(&mut self) {
        let latest_round = self.get_state().get_latest_kept_round();
        let request =
            Request::GetDownload { selector: RoundSelector::Latest, reader: 0, version: Some(Default::default()) };
        self.call_leader(Process::Operator, Identity::FIRST_OPERATOR, request, move |simulation, response| {
            match response {
                Some(Response::Download(download)) => {
                    assert!(
                        Some(download.name.round) >= latest_round,
                        "P1: a reader got a round older than the latest"
                    );
                    simulation.check_download(&download);
                    simulation.call_as_operator(Request::ReleaseDownload {
                        round: download.name.round,
                        reader: 0,
                        report: None,
                    });
                }
                // A round has committed while the leader logged the reader.
                Some(Response::Pending) if simulation.get_state().get_latest_kept_round() != latest_round => {
                    simulation.read_latest_round()
                }
                Some(response) => assert!(latest_round.is_none(), "P1: GetDownload got {response:?}"),
                None => {}
            }
        });
    }

    /// Gives each invited site a new update, and decides how it behaves.
    pub(crate) fn start_submissions(&mut self, round: &Round) {
        let (id, geometry) = (round.shape.round, build_round_geometry(&self.vector, round));
        let layout_id = round.new_model.as_ref().map_or(&self.vector, |model| &model.vector).layout_id;
        if self.workload.is_some() {
            return self.start_planned_submissions(id, &geometry);
        }
        self.send_import_heartbeats(id);
        for &site in &round.invited {
            let index = get_site_index(site);
            let has_nan = self.draw_fault(0.01);
            let (mut update, is_norm_understated) = self.draw_update(&geometry, has_nan);
            update.narrow_values(&geometry, round.update_rules.dtype);
            update.offer.has_content_proof |= self.config.settings.is_content_proof_required;
            let (base, update) = (self.draw_declaration(round, site, &mut update), Rc::new(update));
            let corruption_probability = if self.draw_fault(0.04) { 0.05 } else { 0.0 };
            self.history.record_update(id, site, update.clone());
            if has_nan || is_norm_understated || corruption_probability > 0.0 {
                self.history.permit_site_drop(site);
            }
            if self.config.has_extended_faults && self.draw_fault(0.25 / round.invited.len() as f64) {
                self.slow_link(Process::Site(index), 100, MAX_FAULT_DURATION);
            }
            let identity = Identity::Site { site, generation: 0 };
            let conflicting_offer = Offer { weight: update.offer.weight ^ 2, ..update.offer };
            let submission =
                Submission { round: id, layout_id, base, geometry: geometry.clone(), update, corruption_probability };
            self.crash_site(index);
            self.sites[index].submission = Some(Rc::new(submission));
            let is_one_of_several = round.invited.len() > 1;
            if is_one_of_several && self.draw_fault(0.05) {
                self.sites[index].submission = None;
                if self.random.random_bool(0.5) {
                    self.call_leader(Process::Site(index), identity, Request::Decline { round: id }, |_, _| {});
                }
                continue;
            }
            let max_delay = if self.draw_fault(0.08) { 9 * SECOND } else { self.config.max_ready_delay };
            let delay = self.random.random_range(0..=max_delay);
            self.start_site(index, delay);
            if is_one_of_several && self.draw_fault(0.05) {
                self.events.schedule(Process::Operator, delay + SECOND, move |simulation| {
                    if simulation.get_state().get_round(id).is_ok_and(|round| round.members.contains_key(&site)) {
                        let request = Request::Offer {
                            round: id,
                            offer: conflicting_offer,
                            layout_id,
                            base: None,
                            waited_ms: 0,
                            metrics: Default::default(),
                        };
                        simulation.call_leader(Process::Operator, identity, request, move |simulation, response| {
                            match response {
                                Some(Response::Error(_)) if simulation.is_site_revoked(index) => {}
                                Some(Response::Error(error))
                                    if matches!(error.code, ErrorCode::Conflict | ErrorCode::Aborted) => {}
                                response => assert_eq!(response, None, "P3: a conflicting offer was not refused"),
                            }
                        });
                    }
                });
            }
        }
    }
}
