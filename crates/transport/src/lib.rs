//! Identities, mutual TLS, control calls and data frames.

mod compression;
mod control;
mod frame;
mod gcm;
pub mod monitor;
pub mod pki;
mod rate_limiter;
mod record;
mod stream;
mod tcp_info;
mod tls;
mod upgrade_notice;

pub use compression::{CpuGovernor, is_link_slower_than_codec};
pub use control::{ControlClient, MAX_CONTROL_MESSAGE_BYTES};
pub use frame::{FrameDecoder, FrameReader, FrameWriter};
pub use gcm::GcmKey;
pub use rate_limiter::RateLimiter;
pub use tcp_info::read_tcp_info;
pub use tls::{Connection, ExpectedPeer, TlsContext, bind_listener};
