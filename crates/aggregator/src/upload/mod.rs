//! The upload path: the sites' connections, the fold's actions and the spool.
//!
//! `connection` and `dispatch` run on a `Node`. The other modules are parts of it, and do not import it.

pub mod connection;
pub mod dispatch;
mod loading;
mod log_file;
mod planted_bugs;
mod reference;
mod replies;
pub mod state;
pub mod stripes;
pub mod threads;
