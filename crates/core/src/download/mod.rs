//! The policies of a download: who is served first, and how parts of a slice are named and verified.

pub mod object;
pub mod order;
pub mod tree;
