//! The PEM text of certificates, and the error for one that cannot be decoded.

use shardfold_core::error::{Error, ErrorCode};

pub fn build_credential_error(subject: &str, cause: impl std::fmt::Display) -> Error {
    Error::new(ErrorCode::InvalidArgument, format!("invalid {subject}: {cause}"))
}

/// Returns the PEM text of a DER certificate.
pub fn encode_certificate(der: &[u8]) -> String {
    pem::encode_config(
        &pem::Pem::new("CERTIFICATE", der),
        pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF),
    )
}
