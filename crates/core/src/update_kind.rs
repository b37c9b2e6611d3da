//! What an update holds, and what its values are rounded to.

use std::fmt;

use serde::{Deserialize, Serialize};
pub use shardfold_codec::UpdateDtype;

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
