//! The names and keys of objects. An object is one slice of a result, encoded and encrypted once for all its readers.
//!
//! Each aggregator has a random root secret in memory, so two holders never share a key. See journal/download-objects.md.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shardfold_codec::Format;

use crate::gateway::build_label;
use crate::ids::{RoundId, SliceIndex};
use crate::sum_name::SumName;

/// Caches store an object in aligned parts of this many blocks.
pub const PART_BLOCK_COUNT: u32 = 64;
const ENCODINGS: [(Option<Format>, &str); 4] =
    [(None, "raw"), (Some(Format::F32), "f32"), (Some(Format::BF16), "bf16"), (Some(Format::F16), "f16")];

/// An aggregator's root secret, its secret for one result, or an object's AES-256 key.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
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

/// The HTTP path of one part of an object: `/NODE/ROUND/SLICE/ENCODING/REFERENCE/PART/CODE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartPath {
    pub object: ObjectName,
    part: u32,
    /// Proves knowledge of the object's key. This type's comparison takes constant time.
    code: blake3::Hash,
}

impl PartPath {
    pub fn new(object: ObjectName, part: u32, key: Secret) -> Self {
        Self { object, part, code: key.derive_secret(&[b"path", &part.to_le_bytes()]).0.into() }
    }

    /// Ignores the node, by which a cache chooses its origin.
    pub fn parse(path: &str) -> Option<Self> {
        let ["", _node, round, slice, encoding, reference, part, code] = path.split('/').collect::<Vec<_>>()[..] else {
            return None;
        };
        let object = ObjectName {
            round: round.parse().ok()?,
            slice: slice.parse().ok()?,
            format: ENCODINGS.iter().find(|(_, name)| *name == encoding)?.0,
            reference: Some(reference.parse().ok()?).filter(|round| *round != RoundId::default()),
        };
        Some(Self { object, part: part.parse().ok()?, code: code.parse().ok()? })
    }

    pub fn format_path(&self, node: &str) -> String {
        format!("/{}/{}/{}/{}", build_label(node), self.object, self.part, self.code)
    }

    pub fn is_authentic(&self, key: Secret) -> bool {
        *self == Self::new(self.object, self.part, key)
    }

    /// `block_count` is the slice's.
    pub fn locate_blocks(&self, block_count: u32) -> Range<u32> {
        let start = self.part.saturating_mul(PART_BLOCK_COUNT).min(block_count);
        start..block_count.min(start + PART_BLOCK_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn authenticate_only_the_path_that_both_secrets_produced() {
        let object = ObjectName {
            round: RoundId(9),
            slice: SliceIndex(3),
            format: Some(Format::BF16),
            reference: Some(RoundId(8)),
        };
        let (result, reference) = (Secret([1; 32]), Some(Secret([2; 32])));
        let is_authentic = |text: &str| {
            PartPath::parse(text).is_some_and(|path| path.is_authentic(path.object.derive_key(result, reference)))
        };
        let text = PartPath::new(object, 5, object.derive_key(result, reference)).format_path("a1");
        assert!(text.starts_with("/a1/9/3/bf16/8/5/") && is_authentic(&text));
        for (field, value) in
            [("/9/", "/10/"), ("/3/", "/4/"), ("/bf16/", "/raw/"), ("/8/", "/0/"), ("/5/", "/6/"), ("/5/", "/")]
        {
            assert!(!is_authentic(&text.replace(field, value)), "{field}");
        }
        assert!(!is_authentic(&PartPath::new(object, 5, object.derive_key(result, None)).format_path("a1")));
        assert!(PartPath::new(object, u32::MAX, result).locate_blocks(100).is_empty());
    }
}
