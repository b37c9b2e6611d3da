//! The reply of a node that has no capacity for a handshake. It precedes TLS, so it costs no cryptography.
//!
//! It is a fatal TLS alert, which gateways, proxies and firewalls pass on. The description `FIRST_ALERT + n`, which TLS
//! leaves unassigned, asks for a retry within 2^(n/2) ms.

use std::io;
use std::time::Duration;

use rustls::{AlertDescription, ContentType};

const FIRST_ALERT: u8 = 224;
/// The record's header and the level `fatal`.
const ALERT_PREFIX: [u8; 6] = [21, 3, 3, 0, 2, 2];

#[derive(Debug, thiserror::Error)]
#[error("the node is busy and asks for a retry within {retry_delay:.1?}")]
struct BusyError {
    retry_delay: Duration,
}

/// Returns the reply to a connection that began with `first_byte`: in HTTP if that starts no TLS handshake.
pub(super) fn encode_busy_reply(first_byte: Option<u8>, retry_delay: Duration) -> Vec<u8> {
    if first_byte.is_some_and(|byte| ContentType::from(byte) != ContentType::Handshake) {
        let headers = format!("Retry-After: {}\r\nContent-Length: 0", retry_delay.as_secs() + 1);
        return format!("HTTP/1.1 503 Service Unavailable\r\n{headers}\r\nConnection: close\r\n\r\n").into();
    }
    let exponent = (2.0 * (retry_delay.as_secs_f64() * 1000.0).log2()).round() as u8;
    ALERT_PREFIX.into_iter().chain([FIRST_ALERT.saturating_add(exponent)]).collect()
}

/// Replaces the alert of a busy reply with a `ResourceBusy` error, and returns any other `error` unchanged.
pub(crate) fn decode_busy_reply(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(&rustls::Error::AlertReceived(AlertDescription::Unknown(alert @ FIRST_ALERT..))) => {
            let retry_delay = Duration::from_secs_f64((f64::from(alert - FIRST_ALERT) / 2.0).exp2() / 1000.0);
            io::Error::new(io::ErrorKind::ResourceBusy, BusyError { retry_delay })
        }
        _ => error,
    }
}

/// Returns the requested delay if the `error` of a dial is a busy reply. The node is then reachable.
pub fn get_retry_delay(error: &io::Error) -> Option<Duration> {
    Some(error.get_ref()?.downcast_ref::<BusyError>()?.retry_delay)
}
