//! Searches for the fewest aggregators with which a period fits.

use std::time::Duration;

use serde::Serialize;
use shardfold_config::format_duration;

pub const MIN_AGGREGATOR_COUNT: u32 = 2;
pub const MAX_AGGREGATOR_COUNT: u32 = 4096;
/// The search ends once a count that is too low is within this factor. Two seeds differ by about as much.
const COUNT_TOLERANCE: f64 = 1.05;
/// If twice the aggregators leave more than this fraction of the period, the sites limit it.
const MAX_DOUBLED_FRACTION: f64 = 0.97;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Trial {
    pub aggregator_count: u32,
    /// Infinite if the round does not commit.
    pub period_seconds: f64,
}

/// Returns the lowest count tried whose period is at most `max_seconds`. `predict_seconds` gives the period for a count.
pub fn search_aggregator_count(
    first: Trial,
    max_seconds: f64,
    mut predict_seconds: impl FnMut(u32) -> f64,
) -> Option<Trial> {
    let (mut slow, mut fitting, mut trial) = (None::<Trial>, None, first);
    loop {
        if trial.period_seconds <= max_seconds {
            fitting = Some(trial);
        } else if let Some(previous) = slow.replace(trial)
            && fitting.is_none()
            && trial.period_seconds > MAX_DOUBLED_FRACTION * previous.period_seconds
        {
            return None;
        }
        let Some(aggregator_count) = choose_next_count(slow, fitting, max_seconds) else { return fitting };
        trial = Trial { aggregator_count, period_seconds: predict_seconds(aggregator_count) };
    }
}

fn choose_next_count(slow: Option<Trial>, fitting: Option<Trial>, max_seconds: f64) -> Option<u32> {
    let (Some(slow), Some(fitting)) = (slow, fitting) else {
        let count = slow.or(fitting)?.aggregator_count;
        let next_count = if slow.is_some() { 2 * count } else { count / 2 };
        return Some(next_count.clamp(MIN_AGGREGATOR_COUNT, MAX_AGGREGATOR_COUNT)).filter(|&next| next != count);
    };
    // A period is nearly linear in the reciprocal of the count. Each trial removes a part of the interval even if it is not.
    let [low, high] = [slow, fitting].map(|trial| f64::from(trial.aggregator_count));
    let fraction = (max_seconds - fitting.period_seconds) / (slow.period_seconds - fitting.period_seconds);
    let count = (high.recip() + fraction.clamp(0.2, 0.8) * (low.recip() - high.recip())).recip().round();
    (high > (COUNT_TOLERANCE * low).max(low + 1.0)).then(|| count.clamp(low + 1.0, high - 1.0) as u32)
}

pub fn format_fewest_aggregators(trial: Option<Trial>) -> String {
    let Some(Trial { aggregator_count, period_seconds }) = trial else {
        return "No number of these aggregators is enough.".to_owned();
    };
    let period = format_duration(Duration::from_secs_f64(period_seconds));
    format!("The fewest aggregators that fit are about {aggregator_count}, with a period of {period}.")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search_count(first_count: u32, max_seconds: f64) -> Option<u32> {
        let predict_seconds = |count| if count < 4 { f64::INFINITY } else { 200.0 + 100_000.0 / f64::from(count) };
        let first = Trial { aggregator_count: first_count, period_seconds: predict_seconds(first_count) };
        search_aggregator_count(first, max_seconds, predict_seconds).map(|trial| trial.aggregator_count)
    }

    #[test]
    fn find_the_count_from_either_side() {
        for first_count in [2, 64, 100, 128, 4096] {
            let count = search_count(first_count, 1200.0).unwrap();
            assert!((100..=105).contains(&count), "first_count={first_count} count={count}");
            assert_eq!(search_count(first_count, 1e6), Some(4));
            assert_eq!(search_count(first_count, 199.0), None);
        }
    }
}
