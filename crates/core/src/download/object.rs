//! The names and keys of objects. An object is one slice of a result, encoded and encrypted once for all its readers.
//!
//! Each aggregator has a random root secret in memory, so two holders never share a key. See journal/download-objects.md.

use std::fmt;

use serde::{Deserialize, Serialize};
use shardfold_codec::Format;

use crate::chain::SumName;
use crate::ids::{RoundId, SliceIndex};

const ENCODINGS: [(Option<Format>, &str); 4] =
    [(None, "raw"), (Some(Format::F32), "f32"), (Some(Format::BF16), "bf16"), (Some(Format::F16), "f16")];

/// An aggregator's root secret, its secret for one result, or an object's AES-256 key.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(#[serde(with = "serde_bytes")] pub [u8; 32]);

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret")
    }
}

impl Secret {
    fn derive_secret(&self, parts: &[&[u8]]) -> Self {
        Self(blake3::keyed_hash(&self.0, &parts.concat()).into())
    }

    /// `self` is a root secret.
    pub fn derive_result_secret(&self, name: SumName) -> Self {
        self.derive_secret(&[&name.round.0.to_le_bytes(), &[name.kind as u8], &name.prefix.0])
    }
}

/// One holder's secrets for the results of a `Download`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultSecrets {
    pub result: Secret,
    pub frozen: Option<Secret>,
    pub previous: Option<Secret>,
}

/// Identifies an object on its holder. It has no digest, so it reveals nothing about the content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ObjectName {
    pub round: RoundId,
    pub slice: SliceIndex,
    /// `None` is uncompressed.
    pub format: Option<Format>,
    /// The round that blocks may be differences from.
    pub reference: Option<RoundId>,
}

impl fmt::Display for ObjectName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (_, encoding) = ENCODINGS.iter().find(|(format, _)| *format == self.format).ok_or(fmt::Error)?;
        write!(formatter, "{}/{}/{encoding}/{}", self.round, self.slice, self.reference.unwrap_or_default())
    }
}

impl ObjectName {
    /// A difference reveals its reference, so its key needs the secrets of both results.
    pub fn derive_key(&self, result_secret: Secret, reference_secret: Option<Secret>) -> Secret {
        result_secret.derive_secret(&[&reference_secret.unwrap_or_default().0, self.to_string().as_bytes()])
    }
}
