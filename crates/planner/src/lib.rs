//! Predicts round times by running the production fold engine on a model of the hardware.
//!
//! The model follows the aggregator that finishes last, to which each site gives a fixed part of its uplink.
//! It moves no bytes: links and the disk are rates, advanced in small time steps.

mod aggregator;
mod leader;
mod network;
mod scenario;

pub use aggregator::{Prediction, predict_round};
pub use scenario::{Hardware, Scenario, SiteBehavior};
