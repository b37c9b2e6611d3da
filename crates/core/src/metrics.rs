//! The numbers that sites send with their offers, such as a loss, and that evaluators attach to a committed round.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::error::{Result, check_argument};

/// The most metrics of one offer, of one round's means, and of one round's evaluation.
pub const MAX_METRIC_COUNT: usize = 16;
const MAX_NAME_BYTES: usize = 64;
/// No weighted sum of such values overflows.
const MAX_MAGNITUDE: f64 = 1e100;

/// A finite float64 that is compared by its bits.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MetricValue(pub f64);

impl PartialEq for MetricValue {
    fn eq(&self, other: &Self) -> bool {
        self.0.to_bits() == other.0.to_bits()
    }
}

impl Eq for MetricValue {}

/// By name. A name is any text without control characters.
pub type MetricValues = BTreeMap<String, MetricValue>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetricMean {
    pub mean: MetricValue,
    pub site_count: u32,
}

pub(crate) fn check_metric_count(count: usize) -> Result<()> {
    check_argument(count <= MAX_METRIC_COUNT, || format!("{count} metrics exceed the limit of {MAX_METRIC_COUNT}"))
}

pub fn check_metrics(metrics: &MetricValues) -> Result<()> {
    check_metric_count(metrics.len())?;
    for (name, &MetricValue(value)) in metrics {
        check_argument((1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control), || {
            let prefix: String = name.chars().take(MAX_NAME_BYTES).collect();
            format!("the metric name {prefix:?} must have 1 to {MAX_NAME_BYTES} bytes, and no control character")
        })?;
        check_argument(value.abs() <= MAX_MAGNITUDE, || {
            format!("the metric {name:?} is {value:?}, but must be finite and within {MAX_MAGNITUDE:e}")
        })?;
    }
    Ok(())
}

/// Returns each name's weighted mean over the offers that have it. Of too many names, those of the most sites stay.
pub(crate) fn compute_means<'a>(offers: impl Iterator<Item = (u64, &'a MetricValues)>) -> BTreeMap<String, MetricMean> {
    let mut sums: BTreeMap<&String, (f64, f64, u32)> = BTreeMap::new();
    for (weight, metrics) in offers {
        for (name, value) in metrics {
            let (total, total_weight, site_count) = sums.entry(name).or_default();
            *total += weight as f64 * value.0;
            *total_weight += weight as f64;
            *site_count += 1;
        }
    }
    let build_mean = |(name, (total, weight, site_count)): (&String, (f64, f64, u32))| {
        (name.clone(), MetricMean { mean: MetricValue(total / weight), site_count })
    };
    let mut means: Vec<_> = sums.into_iter().map(build_mean).collect();
    means.sort_by_key(|(_, mean)| std::cmp::Reverse(mean.site_count));
    means.into_iter().take(MAX_METRIC_COUNT).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_of_one_site_do_not_displace_those_of_several() {
        let rare: MetricValues = (0..MAX_METRIC_COUNT).map(|index| (format!("a{index}"), MetricValue(1.0))).collect();
        let [first, second] = [1.0, 5.0].map(|value| MetricValues::from([("loss".into(), MetricValue(value))]));
        let means = compute_means([(100, &rare), (3, &first), (1, &second)].into_iter());
        assert_eq!(means.len(), MAX_METRIC_COUNT);
        assert_eq!(means["loss"], MetricMean { mean: MetricValue(2.0), site_count: 2 });
    }
}
