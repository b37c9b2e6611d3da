//! Adds a run of sites to a sum that is not known yet, with the bits of the sequential sum.
//!
//! While a float accumulator stays in one binade, each addition adds an integer count of ULPs that depends only on the
//! term and, at a tie, on the accumulator's parity. A *summary* records that count for one guessed binade. *Rebasing*
//! applies it to the true upstream sum wherever the whole trajectory provably stays in that binade. The other lanes
//! form a `LaneMask`, and are added from their inputs. journal/rebasing.md has the proof.

mod apply;
mod encoding;
mod lane;
mod mask;
mod summarize;
#[cfg(test)]
mod tests;

pub use self::apply::{MaskedSummary, Rebaser};
pub use self::encoding::{decode_summary, encode_summary};
pub use self::mask::LaneMask;
pub use self::summarize::summarize_inputs;

/// A summary has a 32-bit word and an exponent for each lane, before `encode_summary`.
pub const SUMMARY_LANE_BYTES: usize = 5;
