//! A server optimizer's algorithm and constants.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::constant::Constant;
use crate::layout::DEFAULT_UNSTEPPED_GLOBS;
use crate::sum_name::SumKind;
use crate::update_kind::UpdateKind;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OptimizerKind {
    Sgd,
    Nesterov,
    Adam,
    /// The round commits the mean.
    None,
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
