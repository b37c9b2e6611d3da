//! The policies of a download: who is served first, how fast, and how parts of a slice are verified.

pub mod order;
pub mod pacer;
pub mod tree;
