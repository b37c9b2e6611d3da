//! The limits and replies that all requests to an aggregator share.

use std::io;
use std::time::Duration;

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_transport::FrameWriter;
use tokio::time::timeout;

pub const MAX_MESSAGE_BYTES: usize = 2048;
/// How long a peer may leave its socket full.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn send_reply(writer: &mut FrameWriter, reply: Result<u64>) -> io::Result<()> {
    timeout(WRITE_TIMEOUT, writer.send_message(&reply)).await?
}

pub fn build_overload_error(resource: &str) -> Error {
    Error::new(ErrorCode::Overloaded, format!("the aggregator is at its limit of {resource}"))
}
