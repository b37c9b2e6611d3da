//! The invitation token: all that a site needs to enroll, as one word that survives email.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, Result};
use shardfold_core::ids::SiteId;

use super::build_argument_error;

/// Names the format version.
const PREFIX: &str = "shardfold1_";
const CHECKSUM_BYTES: usize = 4;

#[derive(Serialize, Deserialize)]
pub struct Token {
    pub site: SiteId,
    pub secret: String,
    pub coordinators: Vec<String>,
    /// The only CA that the enrolling site trusts.
    pub ca_certificate_der: Vec<u8>,
}

impl Token {
    pub fn generate(site: SiteId, coordinators: Vec<String>, ca_certificate_der: Vec<u8>) -> Self {
        Self { site, secret: URL_SAFE_NO_PAD.encode(rand::random::<[u8; 24]>()), coordinators, ca_certificate_der }
    }

    pub fn hash_secret(&self) -> Digest {
        Digest::hash_parts(&[self.secret.as_bytes()])
    }
}

fn compute_checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let digest = Digest::hash_parts(&[bytes]);
    std::array::from_fn(|index| digest.0[index])
}

impl fmt::Display for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = postcard::to_stdvec(self).map_err(|_| fmt::Error)?;
        bytes.extend(compute_checksum(&bytes));
        write!(formatter, "{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Token {
    type Err = Error;

    /// Ignores whitespace, which mail programs insert. The error does not repeat the secret.
    fn from_str(text: &str) -> Result<Self> {
        let text: String = text.split_whitespace().collect();
        let encoded = text
            .strip_prefix(PREFIX)
            .ok_or_else(|| build_argument_error(format!("the token does not start with {PREFIX}")))?;
        let decode = || {
            let bytes = URL_SAFE_NO_PAD.decode(encoded).ok()?;
            let (body, checksum) = bytes.split_last_chunk()?;
            (compute_checksum(body) == *checksum).then(|| postcard::from_bytes(body).ok())?
        };
        decode().ok_or_else(|| build_argument_error("the token is truncated or altered; copy all of it again"))
    }
}
