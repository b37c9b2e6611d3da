//! The messages between sites, operators, aggregators and coordinators.
//!
//! They travel as MessagePack with field and variant names, so releases that share a protocol name can be mixed:
//! - No field or variant is renamed. A new field has a default, and a receiver skips the fields that it does not know.
//! - A coordinator answers a request that it does not know with `UpgradeRequired`.
//! - Any other new variant, and a field that must not be skipped, goes only to a peer whose `Hello` has its feature version.

pub mod access;
pub mod archive;
pub mod assignment;
pub mod control;
pub mod data;
pub mod download;
pub mod hello;
pub mod metadata;
pub mod opening;
pub mod optimizer_options;
pub mod records;
pub mod report;
pub mod view;
