//! The operator's optimizer rounds, rollbacks, imports, model changes and revocations.

use rand::Rng;
use rand::seq::IteratorRandom;
use shardfold_core::cluster::ClusterState;
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::ids::RoundId;
use shardfold_core::layout::{LaneType, TensorSpec};
use shardfold_core::model::{FrozenTensors, Model};
use shardfold_core::model_files::{ModelFile, ModelFiles};
use shardfold_core::protocol::control::{Request, RoundOptions};
use shardfold_core::protocol::optimizer_options::OptimizerOptions;
use shardfold_core::step::OptimizerKind;
use shardfold_core::update_kind::{ResultDtype, UpdateKind};

use crate::config::get_site_id;
use crate::state_import::build_import;
use crate::{Config, Simulation};

/// These first sites are never revoked, so that `min_sites` stays within reach.
const PERMANENT_SITE_COUNT: usize = 2;

fn draw_model(config: &Config, has_files: bool, random: &mut impl Rng) -> Model {
    let mut tensors = config.tensors.clone();
    tensors[0].1 += random.random_range(0..3);
    let genesis = Config { tensors, slice_count: random.random_range(1..=6), ..config.clone() }.build_genesis();
    let frozen = random.random_bool(0.4).then(|| FrozenTensors {
        layout: Config { tensors: vec![(LaneType::Byte, 20)], ..config.clone() }.build_genesis().layout,
        slice_count: random.random_range(1..=2),
    });
    let file = ModelFile { name: "config.json".into(), byte_count: 9, digest: Default::default() };
    let files = has_files.then(|| ModelFiles(vec![file]).into());
    Model { origin: RoundId::default(), layout: genesis.layout, vector: genesis.vector, frozen, files }
}

/// Returns a request that opens a round. The leader may refuse its base.
pub(crate) fn draw_opening(config: &Config, state: &ClusterState, random: &mut impl Rng) -> Request {
    let (request_id, kept_rounds) = (random.random(), state.collect_kept_rounds());
    let base = kept_rounds.iter().rev().take(random.random_range(1..=3)).choose(random).map(RoundId);
    let options = RoundOptions { sites: None, ..config.round_options.clone() };
    match (random.random_range(0..10), base) {
        (draw @ (0 | 1), _) => {
            let model = draw_model(config, draw == 1 && state.has_feature_version(FeatureVersion::V7), random);
            Request::ChangeModel { request_id, model, is_f32: false, may_remove_files: true }
        }
        (2, Some(base)) => build_import(state, request_id, base).unwrap_or(Request::OpenRollback { request_id, base }),
        (3..9, Some(_)) => {
            let kinds = [OptimizerKind::Sgd, OptimizerKind::Nesterov, OptimizerKind::Adam];
            let given = OptimizerOptions {
                optimizer: kinds.into_iter().choose(random),
                updates: [UpdateKind::Weights, UpdateKind::Deltas].into_iter().choose(random),
                learning_rate: Some(0.1),
                ..OptimizerOptions::default()
            };
            let RoundOptions { optimizer, updates, is_optimizer_disabled, .. } =
                given.build_round_options().expect("the options are valid");
            Request::OpenRound {
                request_id,
                options: RoundOptions { base, optimizer, updates, is_optimizer_disabled, ..options },
            }
        }
        _ => Request::OpenRound { request_id, options },
    }
}

impl Simulation {
    pub(crate) fn request_training_change(&mut self) {
        let index = self.random.random_range(0..self.sites.len());
        if index >= PERMANENT_SITE_COUNT && self.random.random_bool(0.02) {
            self.call_as_operator(Request::RevokeSite { site: get_site_id(index) });
        }
        if self.get_state().get_live_round().is_none() {
            let mut request = draw_opening(&self.config, &self.control.state, &mut self.random);
            if let Request::OpenRound { options, .. } = &mut request {
                *options = self.add_staleness(options.clone());
                options.result_dtype = self.choose_result_dtype();
            }
            self.call_as_operator(request);
        }
    }

    /// Rounds two of every three results, so that steps follow each combination of dtypes.
    fn choose_result_dtype(&self) -> ResultDtype {
        let state = self.get_state();
        let is_rounded = state.has_feature_version(FeatureVersion::V7)
            && state.get_model().layout.tensors.iter().any(TensorSpec::is_narrowable)
            && state.get_latest_kept_round().is_some_and(|latest| !latest.0.is_multiple_of(3));
        if is_rounded { ResultDtype::BF16 } else { ResultDtype::F32 }
    }

    pub(crate) fn is_site_revoked(&self, index: usize) -> bool {
        self.get_state().get_revocations().site_generations.contains_key(&get_site_id(index))
    }
}
