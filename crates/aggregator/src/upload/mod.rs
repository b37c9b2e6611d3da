//! What the uploads own: their buffers, threads, reference and spool, and the live round.

pub mod log_file;
pub mod reference;
pub mod state;
pub mod stripes;
pub mod threads;
