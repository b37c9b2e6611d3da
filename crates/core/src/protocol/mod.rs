//! The messages between sites, operators, aggregators and coordinators.
//!
//! They travel as postcard frames, which identify fields and variants by position. Any change after a release needs
//! a new protocol version in the TLS handshake.

pub mod assignment;
pub mod control;
pub mod data;
pub mod report;
pub mod view;
