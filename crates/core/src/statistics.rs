//! The norm and the largest magnitude of an update.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::step::Constant;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Statistic {
    Norm,
    MaxMagnitude,
}

impl Statistic {
    pub const ALL: [Self; 2] = [Self::Norm, Self::MaxMagnitude];
}

impl fmt::Display for Statistic {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if *self == Self::Norm { "norm" } else { "largest magnitude" })
    }
}

/// Of the unweighted values of all averaged tensors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UpdateStatistics {
    /// The Euclidean norm, as the site reports it.
    pub norm: Constant,
    /// The largest absolute value. Aggregators drop a site that sends a larger one.
    pub max_magnitude: Constant,
}

impl UpdateStatistics {
    pub fn get_value(&self, statistic: Statistic) -> f32 {
        match statistic {
            Statistic::Norm => self.norm.0,
            Statistic::MaxMagnitude => self.max_magnitude.0,
        }
    }
}

/// The statistics of some of an update's values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartialStatistics {
    pub sum_of_squares: f64,
    pub max_magnitude: f32,
}

impl PartialStatistics {
    pub fn merge_statistics(self, other: Self) -> Self {
        Self {
            sum_of_squares: self.sum_of_squares + other.sum_of_squares,
            max_magnitude: self.max_magnitude.max(other.max_magnitude),
        }
    }
}

impl From<PartialStatistics> for UpdateStatistics {
    fn from(PartialStatistics { sum_of_squares, max_magnitude }: PartialStatistics) -> Self {
        Self { norm: Constant(sum_of_squares.sqrt() as f32), max_magnitude: Constant(max_magnitude) }
    }
}
