//! Mutual TLS, control calls and data frames.

mod admission;
mod backoff;
pub mod cache_client;
mod compression;
mod control;
mod dial;
mod frame;
mod gcm;
mod heap;
pub mod object;
mod output;
pub mod pages;
mod proxy;
mod rate_limiter;
mod record;
pub mod renewal;
mod socket;
mod stream;
mod stripe;
mod throttle;
mod tls;
mod tls_config;
pub mod web;

pub use admission::{
    ADMISSION_BYTES_PER_HANDSHAKE, Admission, AdmissionLimits, HandshakePermit, Listener, Permit, SHORT_QUEUE_TIMEOUT,
    TrafficClass, get_retry_delay,
};
pub use backoff::{Backoff, apply_jitter};
pub use compression::{CpuGovernor, DiskWaitBudget, LinkMeter};
pub use control::{ControlClient, MAX_CONTROL_MESSAGE_BYTES, RequestTagger, is_handshake_refusal};
pub use frame::{FrameDecoder, FrameReader, FrameWriter, encode_frame};
pub use gcm::{GcmKey, TAG_BYTES};
pub use heap::release_free_heap;
pub use rate_limiter::RateLimiter;
pub use record::MAX_PLAINTEXT_BYTES;
pub use socket::{
    read_round_trip, read_send_memory, read_tcp_info, read_tcp_settings, scale_timeout, set_receive_threshold,
    wait_until_writable,
};
pub use throttle::ThrottleDetector;
pub use tls::{Connection, ExpectedPeer, TlsContext, bind_listener};
