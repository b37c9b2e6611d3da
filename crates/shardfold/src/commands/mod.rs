//! The commands that run nodes and that call a running cluster.

pub mod archive;
pub mod backup;
mod node_text;
pub mod optimizer;
pub mod records;
pub mod recover;
pub mod round;
mod round_text;
pub mod server;
pub mod settings;
pub mod status;
pub mod transfer;
