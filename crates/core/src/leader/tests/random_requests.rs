//! A panic ends the coordinator, and this crate checks for overflow in releases too. So no request, and no state that
//! requests and merges can produce, may cause one. Set `SEED_COUNT` for a longer search.

mod commands;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::chain::Offer;
use crate::cluster::restore::merge_tests::{copy_fixture, merge_log, skip_aggregator};
use crate::cluster::{ClusterState, TimelineCommand};
use crate::constant::{Constant, WideConstant};
use crate::geometry::VectorSpec;
use crate::ids::{RoundId, TimelineId};
use crate::metrics::{MetricValue, MetricValues};
use crate::model::Model;
use crate::protocol::archive::{ArchiveChange, ArchiveDestination};
use crate::protocol::control::{Invitation, NewSite, RoundChange, RoundOptions, RoundSelector, Schedule};
use crate::protocol::download::DownloadReport;
use crate::sample::Sample;
use crate::settings::ReadAccess;
use crate::statistics::{Statistic, UpdateStatistics};
use crate::step::{Algorithm, Decay, DecayKind, LearningRateSchedule, Optimizer};
use crate::update_kind::{ResultDtype, UpdateDtype, UpdateKind};

const SITE_COUNT: u64 = 3;
const STEP_COUNT: usize = 300;

struct Generator(StdRng);

impl Generator {
    fn choose<T: Clone>(&mut self, values: &[T]) -> T {
        values.choose(&mut self.0).unwrap().clone()
    }

    /// Returns `usual`, or sometimes a value at a limit.
    fn choose_number(&mut self, usual: u64) -> u64 {
        let extreme = self.choose(&[0, 1, u32::MAX.into(), 1 << 53, 1 << 63, u64::MAX - 1, u64::MAX]);
        if self.0.random_bool(0.2) { extreme } else { usual }
    }

    fn choose_option(&mut self, usual: u64) -> Option<u64> {
        Some(self.choose_number(usual)).filter(|_| self.0.random())
    }

    fn choose_constant(&mut self) -> Constant {
        Constant(self.choose(&[1.0, 1.0, 1.0, 0.5, 0.0, -1.0, f32::MAX, f32::INFINITY, f32::NAN]))
    }

    fn choose_round(&mut self, state: &ClusterState) -> RoundId {
        let rounds: Vec<_> = state.collect_recorded_rounds().into_iter().chain([state.last_round.0]).collect();
        let usual = self.choose(&rounds);
        RoundId(self.choose_number(usual))
    }

    fn build_options(&mut self, state: &ClusterState) -> RoundOptions {
        let optimizer = Optimizer {
            algorithm: Algorithm::Sgd { momentum: self.choose_constant() },
            updates: self.choose(&[UpdateKind::Weights, UpdateKind::Deltas]),
            learning_rate: self.choose_constant(),
            unstepped_globs: Vec::new(),
            gradient_base: Default::default(),
        };
        let (cutoff_ms, base) = (self.choose_number(2000), self.choose_round(state));
        RoundOptions {
            cutoff_ms,
            deadline_ms: self.choose_number(cutoff_ms),
            max_overtime_ms: self.choose_option(1000),
            min_sites: self.choose_number(1) as u32,
            base: self.choose(&[None, Some(base), state.get_latest_kept_round()]),
            pass_size: self.choose_option(1).map(|size| size as u32),
            updates: Some(optimizer.updates),
            optimizer: self.choose(&[None, Some(optimizer)]),
            is_optimizer_disabled: true,
            update_dtype: self.choose(&[UpdateDtype::F32, UpdateDtype::F32, UpdateDtype::F32, UpdateDtype::Mxfp8]),
            max_staleness: self.choose_number(0) as u32,
            quorum: self.choose_option(1000).map(|grace_ms| crate::protocol::control::Quorum {
                site_count: self.choose_number(1) as u32,
                grace_ms,
            }),
            sample: self
                .choose_option(2)
                .filter(|_| self.0.random())
                .map(|count| Sample { site_count: count as u32, seed: count }),
            learning_rate_schedule: self.choose_option(2).map(|count| LearningRateSchedule {
                warmup_round_count: count as u32,
                decay: self.choose_option(2).map(|count| Decay {
                    kind: DecayKind::Cosine,
                    round_count: count as u32,
                    final_learning_rate: self.choose_constant(),
                }),
                first_step: self.choose_option(0).map(|step| step as u32),
                set_after_round: None,
                unrounded_rates: Some([self.choose_constant(); 2].map(|rate| WideConstant(rate.0.into()))),
            }),
            sites: self.choose(&[None, None, None, Some(vec![SiteId(1), SiteId(2)])]),
            result_dtype: self.choose(&[ResultDtype::F32, ResultDtype::F32, ResultDtype::BF16]),
            is_kind_required: self.0.random_bool(0.1),
        }
    }

    fn build_operator_request(&mut self, state: &ClusterState, specs: &[crate::settings::NodeSpec]) -> Request {
        use RoundChange::*;
        let (round, request_id, spec) = (self.choose_round(state), self.0.random(), self.choose(specs));
        let (site, slice_count) = (SiteId(self.choose_number(1)), self.choose(&[0, 1, 2, 5]));
        let invitation = Some(Invitation { secret_hash: Digest::default(), valid_for_ms: self.choose_number(1000) });
        let destination = ArchiveDestination { url: "s3://bucket".into(), endpoint: None };
        let schedule = Schedule {
            every_ms: self.choose_number(1000),
            options: self.build_options(state),
            is_base_latest: self.0.random(),
        };
        let current = state.get_model().clone();
        let model = Model { vector: VectorSpec { slice_count, ..(*current.vector).clone() }.into(), ..current };
        let change = self.choose(&[Cutoff, Abort, Pin, Unpin, Delete, HideFromSites, MarkStateMissing]);
        let requests = [
            Request::OpenRound { request_id, options: self.build_options(state) },
            Request::OpenRound { request_id, options: self.build_options(state) },
            Request::OpenPublish { request_id, is_f32: self.0.random() },
            Request::OpenRollback { request_id, base: round },
            Request::ChangeModel { request_id, model, is_f32: false, may_remove_files: true },
            Request::ChangeRound { round, change },
            Request::ChangeRound { round: state.last_round, change },
            Request::SetSchedule(self.choose(&[None, Some(schedule)])),
            Request::SetSettings {
                site_timeout_ms: self.choose_option(1000),
                keep_rounds: Some(self.choose_option(2).map(|count| count as u32)),
            },
            Request::SetUpdateLimit { statistic: self.choose(&Statistic::ALL), limit: Some(self.choose_constant()) },
            Request::SetUpdateLimit { statistic: self.choose(&Statistic::ALL), limit: None },
            Request::ChangeSettings(vec![crate::settings::SettingValue::MaxNormRatio(Some(self.choose_constant()))]),
            Request::AddSites(vec![NewSite { site, name: None, max_weight: self.choose_option(9), invitation }]),
            Request::RevokeSite { site },
            Request::ChangeArchive {
                destination,
                change: self.choose(&[ArchiveChange::Start { first_round: Some(round) }, ArchiveChange::Stop]),
            },
            Request::DrainNode { node: spec.name.clone() },
            Request::RemoveNode { node: spec.name.clone(), force: self.0.random() },
            Request::AddNode(spec),
            Request::ExplainRound { round },
            Request::ListRoundRecords { after: round },
            Request::ListActions { after: Version(round.0) },
            Request::ListReaders { after: round },
            Request::AttachMetrics { round, metrics: self.build_metrics() },
            Request::ChangeSettings(vec![crate::settings::SettingValue::ReadAccess(
                self.choose(&[ReadAccess::All, ReadAccess::Contributors]),
            )]),
            Request::GetRecordGaps,
            Request::ListSites,
        ];
        self.choose(&requests)
    }

    fn build_offer(&mut self, state: &ClusterState) -> Request {
        let statistics = UpdateStatistics { norm: self.choose_constant(), max_magnitude: self.choose_constant() };
        let offer = Offer { weight: self.choose_number(1), statistics: Some(statistics), ..Default::default() };
        let (round, other) = (state.last_round, self.choose_round(state));
        let base = self.choose(&[state.get_live_round().and_then(|round| round.base), Some(other)]);
        let layout_id = state.find_model(round).vector.layout_id;
        Request::Offer {
            round,
            offer,
            layout_id,
            base,
            waited_ms: self.choose_number(0),
            metrics: self.build_metrics(),
        }
    }

    fn build_metrics(&mut self) -> MetricValues {
        [(self.choose(&["loss", "accuracy"]).into(), MetricValue(self.choose(&[0.0, 2.5, -1e100])))].into()
    }

    fn build_site_request(&mut self, state: &ClusterState) -> Request {
        let round = self.choose_round(state);
        let report = SiteReport {
            bytes_sent: self.choose_number(state.version.0),
            unreachable: self.choose(&[Vec::new(), vec![get_name(0)], vec![String::new()]]),
            stalled: self.choose(&[Vec::new(), vec![get_name(1)]]),
            reachable_count: self.choose_number(1) as u32,
            min_upload_ms: self.choose_number(0),
            ..Default::default()
        };
        let download = DownloadReport {
            max_rate: self.choose_option(1000),
            peak_rate: self.choose_option(1000),
            received_fraction: self.choose_constant().0,
        };
        let selector =
            self.choose(&[RoundSelector::Latest, RoundSelector::Exactly(round), RoundSelector::After(round)]);
        let requests = [
            Request::PollSite { round: state.last_round, known_serial: self.choose_number(0), report },
            Request::Decline { round },
            Request::Withdraw { round },
            Request::GetRound { round },
            Request::GetModel { with_layout: true, round: Some(round) },
            Request::WaitNextRound { after: round },
            Request::ListRoundsBefore { round },
            Request::GetReceipt { round, site: None },
            Request::GetDownload { selector, reader: Default::default(), version: Some(Default::default()) },
            Request::ReleaseDownload { round, reader: Default::default(), report: Some(download) },
        ];
        self.choose(&requests)
    }
}

impl Harness {
    fn send_request(&mut self, identity: &Identity, request: Request) {
        match self.handle_request(identity, &request, false) {
            NextAction::Propose(command) => {
                let result = self.fixture.apply(command);
                self.leader.complete_request(&self.fixture.state, Some(identity), &request, result);
            }
            NextAction::ReadHistory(page) => drop(page.build_response(&self.fixture.state)),
            _ => {}
        }
    }

    /// Lets each running aggregator seal the live round's sums of its slices, and execute its copy orders.
    fn advance_aggregators(&mut self, should_seal: bool) {
        for index in 0..self.scripts.len() {
            let state = &self.fixture.state;
            if self.scripts[index].is_silent || !state.nodes.contains_key(&get_name(index)) {
                continue;
            }
            if let Some(round) = state.get_live_round().filter(|_| should_seal) {
                let passes = self.fixture.build_chain().into_iter().map(|pass| pass.name);
                for name in passes.chain(round.list_due_step_outputs()) {
                    let slices = (0..).zip(&state.shards).filter(|(_, shard)| shard.owner == get_name(index));
                    self.scripts[index].sums.extend(slices.map(|(slice, _)| SumKey { name, slice: SliceIndex(slice) }));
                }
            }
            let orders = self.poll_assignment(index, AssignmentCursor::default()).into_iter().flat_map(|it| it.copies);
            self.scripts[index].sums.extend(orders.map(|order| order.sum.key));
            let request = Request::Report(Box::new(self.build_report(index)));
            self.send_request(&Identity::Aggregator(get_name(index)), request);
        }
        self.fixture.now_ms += REPORT_INTERVAL_MS;
        for (proposal, command) in self.leader.handle_tick(&self.fixture.state, self.fixture.now_ms).proposals {
            let _ = self.fixture.apply(command);
            self.leader.finish_proposal(proposal);
        }
        self.fixture.announce_round();
    }

    fn restart_cluster(&mut self, boot_id: u64) {
        self.replace_leader();
        for node in (0..self.scripts.len()).map(get_name) {
            let _ = self.fixture.apply(Command::Register { node, disk: Default::default(), boot_id });
        }
    }
}

/// Returns the number of kept rounds at the end.
fn run_seed(seed: u64) -> u64 {
    let (mut generator, mut harness) = (Generator(StdRng::seed_from_u64(seed)), Harness::new(SITE_COUNT, 6, 2));
    let specs: Vec<_> = harness.fixture.state.iterate_nodes().cloned().collect();
    let mut other_log = copy_fixture(&harness.fixture);
    for _ in 0..STEP_COUNT {
        let (state, site) = (&harness.fixture.state, get_site_identity(generator.0.random_range(1..=SITE_COUNT)));
        let (identity, request) = match generator.0.random_range(0..10) {
            0..3 => (Identity::FIRST_OPERATOR, generator.build_operator_request(state, &specs)),
            3..7 => (generator.choose(&[site.clone(), site, Identity::FIRST_OPERATOR]), generator.build_offer(state)),
            _ => (site, generator.build_site_request(state)),
        };
        harness.send_request(&identity, request);
        harness.advance_aggregators(generator.0.random());
        harness.get_status();
        let (fixture, event) = (&mut harness.fixture, generator.0.random_range(0..100));
        match event {
            0 => other_log = copy_fixture(fixture),
            1 => {
                other_log.now_ms = fixture.now_ms;
                std::mem::swap(fixture, &mut other_log);
                fixture.commit(Command::Timeline(TimelineCommand::Begin(TimelineId(generator.0.random()))));
            }
            2 if !fixture.state.has_reached(other_log.state.get_head_position()) => merge_log(fixture, &other_log),
            3 => skip_aggregator(fixture),
            4 => fixture.now_ms += generator.choose(&[1000, 100_000_000]),
            5..8 => harness.scripts[generator.0.random_range(0..specs.len())].is_silent = event == 5,
            _ => {}
        }
        if (1..=3).contains(&event) {
            harness.restart_cluster(generator.0.random());
        }
    }
    harness.fixture.state.count_kept_rounds()
}

#[test]
fn no_request_or_merged_state_makes_the_leader_panic() {
    let seed_count = std::env::var("SEED_COUNT").map_or(200, |count| count.parse().unwrap());
    let results: Vec<_> =
        (0..seed_count).map(|seed| std::panic::catch_unwind(|| run_seed(seed)).map_err(|_| seed)).collect();
    assert_eq!(results.iter().filter_map(|result| result.err()).collect::<Vec<_>>(), [0; 0], "these seeds panic");
    assert!(results.into_iter().flatten().sum::<u64>() > seed_count, "too few rounds commit");
}
