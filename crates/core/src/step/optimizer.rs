//! A server optimizer's options, their defaults and their limits.

use std::fmt;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use super::UpdateDtype;
use crate::chain::SumKind;
use crate::error::{Error, ErrorCode, Result};
use crate::protocol::control::RoundOptions;

/// BatchNorm's statistics are estimates, not parameters: momentum could make a variance negative.
pub(crate) const DEFAULT_UNSTEPPED_GLOBS: [&str; 4] =
    ["*running_mean", VARIANCE_GLOBS[0], "*moving_mean", VARIANCE_GLOBS[1]];
pub(crate) const VARIANCE_GLOBS: [&str; 2] = ["*running_var", "*moving_variance"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OptimizerKind {
    Sgd,
    Nesterov,
    Adam,
    /// The round commits the mean.
    None,
}

/// What sites submit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UpdateKind {
    #[default]
    Weights,
    /// Trained weights minus the base.
    Deltas,
}

impl fmt::Display for UpdateKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if *self == Self::Weights { "weights" } else { "deltas" })
    }
}

/// The value from which a step subtracts the mean of weights to get its gradient.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GradientBase {
    /// The base before its rounding to 16 bits. Only what release 0.2.0 stored has this.
    #[default]
    Unrounded,
    /// The base as sites downloaded it.
    Served,
}

/// A finite float32 that is compared by its bits.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Constant(pub f32);

impl PartialEq for Constant {
    fn eq(&self, other: &Self) -> bool {
        self.0.to_bits() == other.0.to_bits()
    }
}

impl Eq for Constant {}

impl Hash for Constant {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.to_bits().hash(hasher);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Algorithm {
    Sgd { momentum: Constant },
    Nesterov { momentum: Constant },
    Adam { beta1: Constant, beta2: Constant, epsilon: Constant },
}

impl Algorithm {
    pub fn get_moments(self) -> &'static [SumKind] {
        match self {
            Self::Sgd { .. } | Self::Nesterov { .. } => &[SumKind::Velocity],
            Self::Adam { .. } => &[SumKind::FirstMoment, SumKind::SecondMoment],
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Optimizer {
    pub algorithm: Algorithm,
    pub updates: UpdateKind,
    pub learning_rate: Constant,
    /// The tensors that are averaged and not stepped.
    pub unstepped_globs: Vec<String>,
    #[serde(default)]
    pub gradient_base: GradientBase,
}

impl Optimizer {
    /// Returns those of `unstepped_globs` that the user gave.
    pub(crate) fn get_explicit_globs(&self) -> &[String] {
        match self.unstepped_globs.split_first_chunk::<{ DEFAULT_UNSTEPPED_GLOBS.len() }>() {
            Some((defaults, explicit_globs)) if *defaults == DEFAULT_UNSTEPPED_GLOBS => explicit_globs,
            _ => &self.unstepped_globs,
        }
    }

    /// Returns all that the arithmetic depends on.
    pub(super) fn encode_words(&self) -> Vec<u32> {
        let (kind, constants) = match self.algorithm {
            Algorithm::Sgd { momentum } => (OptimizerKind::Sgd, vec![momentum]),
            Algorithm::Nesterov { momentum } => (OptimizerKind::Nesterov, vec![momentum]),
            Algorithm::Adam { beta1, beta2, epsilon } => (OptimizerKind::Adam, vec![beta1, beta2, epsilon]),
        };
        let constants = constants.into_iter().chain([self.learning_rate]).map(|constant| constant.0.to_bits());
        let gradient_word = (self.gradient_base as u32) << 8 | self.updates as u32;
        [kind as u32, gradient_word].into_iter().chain(constants).collect()
    }
}

impl fmt::Display for Optimizer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.algorithm {
            Algorithm::Sgd { momentum } => write!(formatter, "sgd, momentum {}", momentum.0),
            Algorithm::Nesterov { momentum } => write!(formatter, "nesterov, momentum {}", momentum.0),
            Algorithm::Adam { beta1, beta2, epsilon } => {
                write!(formatter, "adam, beta1 {}, beta2 {}, epsilon {}", beta1.0, beta2.0, epsilon.0)
            }
        }?;
        write!(formatter, ", learning rate {}, on {}", self.learning_rate.0, self.updates)
    }
}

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
