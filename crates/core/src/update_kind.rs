//! What an update holds, and what updates and results are rounded to.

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

/// What a round's result is rounded to for its readers. `TensorSpec::is_narrowable` selects the tensors.
///
/// `BF16` halves downloads, as a narrow `UpdateDtype` shrinks uploads. Both are off because they round: turn them on if
/// transfers limit the period. See journal/narrow-results.md and journal/narrow-updates.md.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ResultDtype {
    /// Not rounded.
    #[default]
    F32,
    BF16,
}

impl ResultDtype {
    pub const NAMES: [&str; 2] = ["f32", "bf16"];

    pub fn is_f32(&self) -> bool {
        *self == Self::F32
    }
}

impl fmt::Display for ResultDtype {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAMES[*self as usize])
    }
}
