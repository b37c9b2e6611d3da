//! The norm and the largest magnitude of an update.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::constant::Constant;
use crate::error::{Error, ErrorCode, Result};
use crate::ids::SiteId;

/// The ratio to the median beyond which a statistic makes its site an outlier.
pub(crate) const OUTLIER_RATIO: f32 = 10.0;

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
    pub(crate) fn check_values(&self) -> Result<()> {
        Statistic::ALL.into_iter().try_for_each(|statistic| match self.get_value(statistic) {
            0.0..=f32::MAX => Ok(()),
            value => {
                let message = format!("the offered {statistic} is {value}, but must be finite and at least 0");
                Err(Error::new(ErrorCode::InvalidArgument, message))
            }
        })
    }

    pub fn get_value(&self, statistic: Statistic) -> f32 {
        match statistic {
            Statistic::Norm => self.norm.0,
            Statistic::MaxMagnitude => self.max_magnitude.0,
        }
    }
}

/// A site whose `statistic` is far from the median of its round's offers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlier {
    pub site: SiteId,
    pub statistic: Statistic,
    pub value: Constant,
    pub median: Constant,
}

impl fmt::Display for Outlier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { site, statistic, value, median } = self;
        write!(formatter, "site {site} ({statistic} {:.2e}, median {:.2e})", value.0, median.0)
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
