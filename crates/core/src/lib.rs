//! Identifiers, arithmetic, messages and state machines, without I/O.

pub mod arithmetic;
pub mod chain;
pub mod cluster;
pub mod collect;
pub mod digest;
pub mod download;
pub mod error;
pub mod failure_domain;
pub mod fold;
pub mod gate;
pub mod gateway;
pub mod geometry;
mod half_float;
pub mod identity;
pub mod ids;
pub mod layout;
pub mod leader;
pub mod lease;
pub mod model;
pub mod pooled_buffer;
pub mod protocol;
pub mod rebase;
pub mod settings;
pub mod slice_memory;
pub mod statistics;
pub mod step;
