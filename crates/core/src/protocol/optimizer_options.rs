//! A server optimizer's options, their defaults and their limits.

use serde::Deserialize;

use super::control::RoundOptions;
use crate::constant::{Constant, WideConstant};
use crate::error::{Error, ErrorCode, Result};
use crate::layout::DEFAULT_UNSTEPPED_GLOBS;
use crate::step::{Algorithm, Decay, DecayKind, GradientBase, LearningRateSchedule, Optimizer, OptimizerKind};
use crate::update_kind::{ResultDtype, UpdateDtype, UpdateKind};

/// What a user gave on the command line or in Python.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct OptimizerOptions {
    pub optimizer: Option<OptimizerKind>,
    pub updates: Option<UpdateKind>,
    pub learning_rate: Option<f64>,
    pub warmup_rounds: Option<u32>,
    pub decay: Option<DecayKind>,
    pub decay_rounds: Option<u32>,
    pub final_learning_rate: Option<f64>,
    pub first_step: Option<u32>,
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
        let (optimizer, peak) = self.take_optimizer()?.unzip();
        let learning_rate_schedule = peak.map(|peak| self.take_learning_rate_schedule(peak)).transpose()?.flatten();
        let unused_options = [
            (self.warmup_rounds.is_some() || self.decay.is_some(), "warmup_rounds and decay need an optimizer"),
            (self.decay_rounds.is_some(), "decay_rounds needs a decay, linear or cosine"),
            (self.final_learning_rate.is_some(), "final_learning_rate needs a decay, linear or cosine"),
            (self.first_step.is_some(), "first_step needs warmup_rounds or a decay"),
            (self.learning_rate.is_some(), "learning_rate needs an optimizer"),
            (self.no_step.is_some(), "no_step needs an optimizer"),
            (self.momentum.is_some(), "momentum needs the optimizer sgd or nesterov"),
            (self.beta1.or(self.beta2).or(self.epsilon).is_some(), "beta1, beta2 and epsilon need the optimizer adam"),
        ];
        match unused_options.into_iter().find(|(is_given, _)| *is_given) {
            Some((_, message)) => build_option_error(message.into()),
            None => Ok(RoundOptions {
                optimizer,
                learning_rate_schedule,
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

    fn take_learning_rate_schedule(&mut self, peak: f64) -> Result<Option<LearningRateSchedule>> {
        let unrounded_rates = [peak, self.final_learning_rate.unwrap_or(peak / 10.0)];
        let peak = peak as f32;
        let decay = self.decay.take().map(|kind| {
            let Some(round_count @ 1..) = self.decay_rounds.take() else {
                return build_option_error("a decay needs decay_rounds of at least 1".into());
            };
            match take_positive("final_learning_rate", &mut self.final_learning_rate, unrounded_rates[1])? {
                Constant(last) if last > peak => build_option_error(format!(
                    "final_learning_rate is {last}, but must be at most learning_rate, {peak}"
                )),
                final_learning_rate => Ok(Decay { kind, round_count, final_learning_rate }),
            }
        });
        let (decay, warmup_round_count) = (decay.transpose()?, self.warmup_rounds.take().unwrap_or(0));
        Ok((decay.is_some() || warmup_round_count > 0).then(|| LearningRateSchedule {
            warmup_round_count,
            decay,
            first_step: self.first_step.take(),
            set_after_round: None,
            unrounded_rates: Some(unrounded_rates.map(WideConstant)),
        }))
    }

    /// Returns the optimizer, and its learning rate before the rounding to float32.
    fn take_optimizer(&mut self) -> Result<Option<(Optimizer, f64)>> {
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
        let unrounded_rate = self.learning_rate.unwrap_or(default_learning_rate);
        let optimizer = Optimizer {
            algorithm,
            updates: self.updates.unwrap_or_default(),
            learning_rate: take_positive("learning_rate", &mut self.learning_rate, default_learning_rate)?,
            unstepped_globs,
            gradient_base: GradientBase::Served,
        };
        Ok(Some((optimizer, unrounded_rate)))
    }
}
