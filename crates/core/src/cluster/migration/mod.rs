//! Repairs the states that faults of earlier releases have stored.
//!
//! Their fields are those of `ClusterState`, because a snapshot stores each by its name at the top level.

mod lost_retention;
mod model_repair;
