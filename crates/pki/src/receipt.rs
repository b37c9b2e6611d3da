//! Signs and checks inclusion receipts with the CA's key.
//!
//! The signature is ECDSA P-256 with SHA-256, in ASN.1 DER. It covers `SIGNED_PREFIX` and then the statement as JSON
//! with sorted keys and no spaces. No certificate starts with that prefix.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Deserialize;
use serde_json::Value;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::protocol::records::{Inclusion, SignedReceipt};

use crate::ca_chain::CaChain;
use crate::certificates::CertificateAuthority;

const SIGNED_PREFIX: &str = "shardfold receipt 1\n";

fn encode_statement(statement: &Value) -> Vec<u8> {
    let mut statement = statement.clone();
    statement.sort_all_objects();
    format!("{SIGNED_PREFIX}{statement}").into_bytes()
}

pub fn sign_inclusion(authority: &CertificateAuthority, inclusion: &Inclusion) -> Result<SignedReceipt> {
    let statement = serde_json::json!(inclusion);
    let signature = BASE64_STANDARD.encode(authority.sign_message(&encode_statement(&statement))?);
    Ok(SignedReceipt { statement, signature, ca_certificate: authority.get_certificate_pem().into(), model: None })
}

/// Returns the statement if a CA in `ca_certificate`, or a successor of the last one, signed it, and that CA is not
/// among the first `retired_ca_count`.
pub fn verify_signature(receipt: &SignedReceipt, ca_certificate: &str, retired_ca_count: u32) -> Result<Inclusion> {
    let mut chain = CaChain::parse(ca_certificate)?;
    CaChain::parse(&receipt.ca_certificate).iter().for_each(|signers| chain.append_successors(signers));
    let signature = BASE64_STANDARD.decode(&receipt.signature).unwrap_or_default();
    let signer_index = chain.find_signer(&encode_statement(&receipt.statement), &signature).ok_or_else(|| {
        Error::new(ErrorCode::VerificationFailed, "the receipt was changed, or another cluster signed it")
    })?;
    if signer_index < retired_ca_count as usize {
        let message = format!(
            "the receipt is signed by retired CA {signer_index}, whose key may have leaked; run `receipt get` again, or \
             pass that CA to `receipt verify --ca-certificate` to trust it"
        );
        return Err(Error::new(ErrorCode::VerificationFailed, message));
    }
    Inclusion::deserialize(&receipt.statement)
        .map_err(|error| Error::new(ErrorCode::InvalidFile, format!("the receipt is from a later release: {error}")))
}
