//! The policies of a download: who is served first, how much at once, and how parts of a slice are named and verified.

pub mod object;
pub mod order;
pub mod tree;
pub mod window;
