//! Node configuration files, profiles and units.

mod node;
mod profile;

pub use node::{AggregatorConfig, CoordinatorConfig, SpoolPolicy};
pub use profile::{Credentials, Profile};
