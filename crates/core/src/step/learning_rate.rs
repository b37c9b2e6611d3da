//! A learning rate that changes from round to round: a linear warm-up, and then a decay.
//!
//! The number of steps so far is a part of the optimizer's state. A round takes it from its base, so an aborted round
//! uses no step, a rollback returns to its target's, and a restore needs nothing but the rounds' records.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::constant::{Constant, WideConstant};
use crate::ids::RoundId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DecayKind {
    Linear,
    Cosine,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decay {
    pub kind: DecayKind,
    pub round_count: u32,
    pub final_learning_rate: Constant,
}

/// The optimizer's `learning_rate` is the peak.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LearningRateSchedule {
    pub warmup_round_count: u32,
    pub decay: Option<Decay>,
    /// Replaces the base's step count.
    pub first_step: Option<u32>,
    /// The last round when `schedule set` was applied. `first_step` does not replace a count that a later round has started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub set_after_round: Option<RoundId>,
    /// The peak and the final rate before their rounding to float32. They are ignored before feature version 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unrounded_rates: Option<[WideConstant; 2]>,
}

/// How far a round's result is in a `LearningRateSchedule`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LearningRatePosition {
    pub step_count: u64,
    /// The last ancestor that has applied a `first_step` or, as a rollback or an import, an earlier count. Otherwise 0.
    pub restarted_in: RoundId,
}

impl LearningRatePosition {
    pub fn is_initial(&self) -> bool {
        *self == Self::default()
    }

    /// Returns this position for `round`, which returns to it. No running schedule's `first_step` then replaces the count.
    pub(crate) fn resume_in(self, round: RoundId) -> Self {
        Self { restarted_in: if self.step_count > 0 { round } else { self.restarted_in }, ..self }
    }
}

/// Sums the Taylor series for an `angle` of at most pi / 2. Every replica must get the same bits, and `f64::sin` differs
/// between platforms.
fn compute_sine(angle: f64) -> f64 {
    let add_term = |sum: f64, index: i32| 1.0 - sum * angle * angle / f64::from(2 * index * (2 * index + 1));
    angle * (1..=12).rev().fold(1.0, add_term)
}

impl LearningRateSchedule {
    /// Returns the position from which `round` takes its step, if its base has `base_position`.
    pub(crate) fn find_start(&self, round: RoundId, base_position: LearningRatePosition) -> LearningRatePosition {
        let has_restarted = self.set_after_round.is_some_and(|last_round| base_position.restarted_in > last_round);
        match self.first_step {
            Some(step) if !has_restarted => LearningRatePosition { step_count: step.into(), restarted_in: round },
            _ => base_position,
        }
    }

    /// Returns the learning rate of `step`, which counts from 0.
    pub(crate) fn compute_rate(&self, peak: Constant, step: u64) -> Constant {
        let widen_rate = |Constant(rate), index: usize| {
            let unrounded = self.unrounded_rates.map(|rates| rates[index].0);
            unrounded.filter(|&unrounded| unrounded as f32 == rate).unwrap_or(rate.into())
        };
        let (peak, warmup_count) = (widen_rate(peak, 0), u64::from(self.warmup_round_count));
        let rate = match self.decay {
            _ if step < warmup_count => peak * (step + 1) as f64 / warmup_count as f64,
            None => peak,
            Some(Decay { kind, round_count, final_learning_rate }) => {
                let last = widen_rate(final_learning_rate, 1);
                let remaining_count = u64::from(round_count).saturating_sub(step - warmup_count);
                let remaining = remaining_count as f64 / f64::from(round_count.max(1));
                let sine = compute_sine(remaining * std::f64::consts::FRAC_PI_2);
                let factor = if kind == DecayKind::Linear { remaining } else { sine * sine };
                last + (peak - last) * factor
            }
        };
        Constant(rate as f32)
    }
}

impl fmt::Display for LearningRateSchedule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "a warm-up of {} rounds", self.warmup_round_count)?;
        if let Some(Decay { kind, round_count, final_learning_rate }) = self.decay {
            let name = if kind == DecayKind::Linear { "linear" } else { "cosine" };
            write!(formatter, ", then a {name} decay to {} in {round_count} rounds", final_learning_rate.0)?;
        }
        self.first_step.map_or(Ok(()), |step| write!(formatter, ", from step {step}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_schedule(kind: DecayKind, round_count: u32) -> LearningRateSchedule {
        let decay = Some(Decay { kind, round_count, final_learning_rate: Constant(0.25) });
        LearningRateSchedule {
            warmup_round_count: 2,
            decay,
            first_step: None,
            set_after_round: None,
            unrounded_rates: None,
        }
    }

    #[test]
    fn rise_to_the_peak_and_stay_at_the_final_rate() {
        let schedule = build_schedule(DecayKind::Linear, 3);
        let rates = [0, 1, 2, 3, 4, 5, u64::MAX].map(|step| schedule.compute_rate(Constant(1.0), step).0);
        assert_eq!(rates, [0.5, 1.0, 1.0, 0.75, 0.5, 0.25, 0.25]);
    }

    #[test]
    fn follow_the_cosine_of_the_standard_library() {
        let schedule = build_schedule(DecayKind::Cosine, 1000);
        for step in 0..=1000 {
            let expected = 0.25 + 0.75 * (1.0 + (std::f64::consts::PI * step as f64 / 1000.0).cos()) / 2.0;
            assert_eq!(schedule.compute_rate(Constant(1.0), step + 2).0, expected as f32, "step {step}");
        }
    }
}
