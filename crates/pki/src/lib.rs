//! Certificates, the chain of CAs and signed receipts.

pub mod ca_chain;
mod certificates;
mod encoding;
pub mod receipt;

pub use certificates::*;
pub use encoding::{build_credential_error, encode_certificate};
