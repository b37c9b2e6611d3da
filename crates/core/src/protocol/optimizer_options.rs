//! A server optimizer's options, their defaults and their limits.

use serde::Deserialize;

use super::control::RoundOptions;
use crate::constant::Constant;
use crate::error::{Error, ErrorCode, Result};
use crate::layout::DEFAULT_UNSTEPPED_GLOBS;
use crate::step::{Algorithm, GradientBase, Optimizer, OptimizerKind};
use crate::update_kind::{ResultDtype, UpdateDtype, UpdateKind};

/// What a user gave on the command line or in Python.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct OptimizerOptions {
    pub optimizer: Option<OptimizerKind>,
    pub updates: Option<UpdateKind>,
    pub learning_rate: Option<f64>,
    pub momentum: Option<f64>,
    pub beta1: Option<f64>,
    pub beta2: Option<f64>,
    pub epsilon: Option<f64>,
    /// Adds to BatchNorm's statistics. An empty list steps every tensor.
    pub no_step: Option<Vec<String>>,
    pub max_staleness: Option<u32>,
    pub update_dtype: Option<UpdateDtype>,
    pub result_dtype: Option<ResultDtype>,
}

fn build_option_error<T>(message: String) -> Result<T> {
    Err(Error::new(ErrorCode::InvalidArgument, message))
}

fn take_decay(name: &str, option: &mut Option<f64>, default: f64) -> Result<Constant> {
    match option.take().unwrap_or(default) as f32 {
        value @ 0.0..1.0 => Ok(Constant(value)),
        value => build_option_error(format!("{name} is {value} as a float32, but must be at least 0 and below 1")),
    }
}

fn take_positive(name: &str, option: &mut Option<f64>, default: f64) -> Result<Constant> {
    match option.take().unwrap_or(default) as f32 {
        value if value > 0.0 && value.is_finite() => Ok(Constant(value)),
        value => build_option_error(format!("{name} is {value} as a float32, but must be finite and above 0")),
    }
}

impl OptimizerOptions {
    /// Returns options without sites, times or a base. An option that the chosen optimizer does not use is an error.
    pub fn build_round_options(mut self) -> Result<RoundOptions> {
        let optimizer = self.take_optimizer()?;
        let unused_options = [
            (self.learning_rate.is_some(), "learning_rate needs an optimizer"),
            (self.no_step.is_some(), "no_step needs an optimizer"),
            (self.momentum.is_some(), "momentum needs the optimizer sgd or nesterov"),
            (self.beta1.or(self.beta2).or(self.epsilon).is_some(), "beta1, beta2 and epsilon need the optimizer adam"),
        ];
        match unused_options.into_iter().find(|(is_given, _)| *is_given) {
            Some((_, message)) => build_option_error(message.into()),
            None => Ok(RoundOptions {
                optimizer,
                is_optimizer_disabled: self.optimizer == Some(OptimizerKind::None),
                updates: self.updates,
                is_kind_required: self.updates.is_some(),
                max_staleness: self.max_staleness.unwrap_or(0),
                update_dtype: self.update_dtype.unwrap_or_default(),
                result_dtype: self.result_dtype.unwrap_or_default(),
                ..RoundOptions::default()
            }),
        }
    }

    fn take_optimizer(&mut self) -> Result<Option<Optimizer>> {
        let mut take_momentum = || take_decay("momentum", &mut self.momentum, 0.9);
        let (algorithm, default_learning_rate) = match self.optimizer.unwrap_or(OptimizerKind::None) {
            OptimizerKind::None => return Ok(None),
            OptimizerKind::Sgd => (Algorithm::Sgd { momentum: take_momentum()? }, 1.0),
            OptimizerKind::Nesterov => (Algorithm::Nesterov { momentum: take_momentum()? }, 0.7),
            OptimizerKind::Adam => {
                let beta1 = take_decay("beta1", &mut self.beta1, 0.9)?;
                let beta2 = take_decay("beta2", &mut self.beta2, 0.99)?;
                (Algorithm::Adam { beta1, beta2, epsilon: take_positive("epsilon", &mut self.epsilon, 1e-3)? }, 0.01)
            }
        };
        let unstepped_globs = match self.no_step.take() {
            Some(globs) if globs.is_empty() => globs,
            globs => DEFAULT_UNSTEPPED_GLOBS.map(String::from).into_iter().chain(globs.unwrap_or_default()).collect(),
        };
        Ok(Some(Optimizer {
            algorithm,
            updates: self.updates.unwrap_or_default(),
            learning_rate: take_positive("learning_rate", &mut self.learning_rate, default_learning_rate)?,
            unstepped_globs,
            gradient_base: GradientBase::Served,
        }))
    }
}
