//! The options for the server optimizer and the kind of updates in `round open` and `schedule set`.

use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde::de::DeserializeOwned;
use shardfold_core::error::Result;
use shardfold_core::protocol::control::RoundOptions;
use shardfold_core::protocol::optimizer_options::OptimizerOptions;
use shardfold_core::step::{DecayKind, OptimizerKind};
use shardfold_core::update_kind::{ResultDtype, UpdateDtype, UpdateKind};

pub(crate) fn build_variant_parser<T: DeserializeOwned + Clone + Send + Sync + 'static>(
    names: &[&'static str],
) -> impl TypedValueParser<Value = T> + use<T> {
    PossibleValuesParser::new(names).try_map(|name| serde_json::from_value(name.into()))
}

#[derive(Args, Clone, Debug)]
pub struct OptimizerArguments {
    /// Commit one optimizer step from the base instead of the mean; needs --base [default: none, but required once
    /// the schedule or the last round of sites has an optimizer]
    #[arg(long, value_parser = build_variant_parser::<OptimizerKind>(&["sgd", "nesterov", "adam", "none"]))]
    optimizer: Option<OptimizerKind>,
    /// What sites submit; a delta is trained weights minus the base [default: weights, but required once the
    /// schedule or the last round of sites takes deltas]
    #[arg(long, value_parser = build_variant_parser::<UpdateKind>(&["weights", "deltas"]))]
    updates: Option<UpdateKind>,
    /// What sites round their float32 deltas to. They then send 0.50, 0.26 or 0.13 of the bytes [default: f32]
    #[arg(long, value_name = "DTYPE", value_parser = build_variant_parser::<UpdateDtype>(&UpdateDtype::NAMES))]
    update_dtype: Option<UpdateDtype>,
    /// What the result's F32 tensors are rounded to for sites; `fetch --dtype f32` reads them unrounded [default: f32]
    #[arg(long, value_name = "DTYPE", value_parser = build_variant_parser::<ResultDtype>(&ResultDtype::NAMES))]
    result_dtype: Option<ResultDtype>,
    /// Also accept deltas that were trained from up to this many commits before the base [default: 0]
    #[arg(long, value_name = "K")]
    max_staleness: Option<u32>,
    /// The step size [default: 1 for sgd, 0.7 for nesterov, 0.01 for adam]
    #[arg(long, value_name = "X")]
    learning_rate: Option<f64>,
    /// Raise the step size linearly to --learning-rate in this many committed rounds [default: 0]
    #[arg(long, value_name = "COUNT")]
    warmup_rounds: Option<u32>,
    /// After the warm-up, lower the step size to --final-learning-rate in --decay-rounds
    #[arg(long, value_parser = build_variant_parser::<DecayKind>(&["linear", "cosine"]))]
    decay: Option<DecayKind>,
    /// How many committed rounds --decay takes
    #[arg(long, value_name = "COUNT")]
    decay_rounds: Option<u32>,
    /// The step size after --decay [default: a tenth of --learning-rate]
    #[arg(long, value_name = "X")]
    final_learning_rate: Option<f64>,
    /// Start the warm-up and the decay at this step, counted from 0 [default: continue from the base]
    #[arg(long, value_name = "STEP")]
    first_step: Option<u32>,
    /// The decay of the velocity of sgd and nesterov [default: 0.9]
    #[arg(long, value_name = "X")]
    momentum: Option<f64>,
    /// The decay of adam's first moment [default: 0.9]
    #[arg(long, value_name = "X")]
    beta1: Option<f64>,
    /// The decay of adam's second moment [default: 0.99]
    #[arg(long, value_name = "X")]
    beta2: Option<f64>,
    /// What adam adds to the root of its second moment [default: 0.001]
    #[arg(long, value_name = "X")]
    epsilon: Option<f64>,
    /// Average the matching tensors without a step, like BatchNorm's statistics; repeatable
    #[arg(long, value_name = "GLOB")]
    no_step: Option<Vec<String>>,
}

impl OptimizerArguments {
    pub fn build_round_options(self) -> Result<RoundOptions> {
        OptimizerOptions {
            optimizer: self.optimizer,
            updates: self.updates,
            update_dtype: self.update_dtype,
            result_dtype: self.result_dtype,
            max_staleness: self.max_staleness,
            learning_rate: self.learning_rate,
            warmup_rounds: self.warmup_rounds,
            decay: self.decay,
            decay_rounds: self.decay_rounds,
            final_learning_rate: self.final_learning_rate,
            first_step: self.first_step,
            momentum: self.momentum,
            beta1: self.beta1,
            beta2: self.beta2,
            epsilon: self.epsilon,
            no_step: self.no_step,
        }
        .build_round_options()
    }
}
