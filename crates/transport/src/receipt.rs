//! Signs and checks inclusion receipts with the CA's key.
//!
//! The signature is ECDSA P-256 with SHA-256, in ASN.1 DER. It covers `SIGNED_PREFIX` and then the statement as JSON
//! with sorted keys and no spaces. No certificate starts with that prefix.

use aws_lc_rs::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Deserialize;
use serde_json::Value;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::protocol::records::{Inclusion, SignedReceipt};

use crate::pki::{CertificateAuthority, build_credential_error, decode_certificate};

const SIGNED_PREFIX: &str = "shardfold receipt 1\n";

fn encode_statement(statement: &Value) -> Vec<u8> {
    let mut statement = statement.clone();
    statement.sort_all_objects();
    format!("{SIGNED_PREFIX}{statement}").into_bytes()
}

pub fn sign_inclusion(authority: &CertificateAuthority, inclusion: &Inclusion) -> Result<SignedReceipt> {
    let statement = serde_json::json!(inclusion);
    let signature = BASE64_STANDARD.encode(authority.sign_message(&encode_statement(&statement))?);
    Ok(SignedReceipt { statement, signature, model: None })
}

/// Returns the statement if the CA of `ca_certificate` signed it.
pub fn verify_signature(receipt: &SignedReceipt, ca_certificate: &str) -> Result<Inclusion> {
    let der = decode_certificate("ca_certificate", ca_certificate)?;
    let (_, certificate) =
        x509_parser::parse_x509_certificate(&der).map_err(|error| build_credential_error("ca_certificate", error))?;
    let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, &certificate.public_key().subject_public_key.data);
    let signature = BASE64_STANDARD.decode(&receipt.signature).unwrap_or_default();
    key.verify(&encode_statement(&receipt.statement), &signature).map_err(|_| {
        Error::new(ErrorCode::VerificationFailed, "the receipt was changed, or another cluster signed it")
    })?;
    Inclusion::deserialize(&receipt.statement)
        .map_err(|error| Error::new(ErrorCode::InvalidFile, format!("the receipt is from a later release: {error}")))
}
