//! The encoding of everything that a coordinator stores: a format version, MessagePack with field and variant names,
//! and a CRC-64/NVME of both. Names let a later release add fields and variants and still read old records.

use std::io;

use crc_fast::CrcAlgorithm::Crc64Nvme;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A release raises this if an earlier one would misread its records by skipping their new fields.
const FORMAT_VERSION: u8 = 2;
/// Of the `Configuration` on the aggregators from feature version 8 on. Releases before 0.8.0 do not check a head's feature
/// version, so only this keeps their `recover` from skipping what they do not know. Raft's requests have it likewise.
pub const VERSIONED_FORMAT_VERSION: u8 = 3;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The bytes differ from those that were written. The coordinator must not use this directory again.
    #[error("corrupt data: {0}")]
    Corrupt(String),
    /// The bytes are intact, and written by another release.
    #[error("this release cannot read the data, so run the release that wrote it or a later one: {0}")]
    Incompatible(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<redb::Error> for StorageError {
    fn from(error: redb::Error) -> Self {
        use io::ErrorKind::{InvalidData, UnexpectedEof};
        match error {
            redb::Error::Corrupted(message) => Self::Corrupt(message),
            // No release has written an older redb format, so the version byte is damaged.
            error @ redb::Error::UpgradeRequired(_) => Self::Corrupt(error.to_string()),
            redb::Error::Io(error) if matches!(error.kind(), InvalidData | UnexpectedEof) => {
                Self::Corrupt(error.to_string())
            }
            redb::Error::Io(error) => Self::Io(error),
            error => Self::Io(io::Error::other(error)),
        }
    }
}

pub fn encode_record(value: &impl Serialize) -> Vec<u8> {
    encode_record_as(FORMAT_VERSION, value)
}

pub fn encode_record_as(format_version: u8, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = vec![format_version];
    rmp_serde::encode::write_named(&mut bytes, value).expect("every stored type has a MessagePack encoding");
    let checksum = crc_fast::checksum(Crc64Nvme, &bytes);
    bytes.extend(checksum.to_le_bytes());
    bytes
}

pub fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, StorageError> {
    rmp_serde::from_slice(verify_record(bytes)?).map_err(|error| StorageError::Incompatible(error.to_string()))
}

/// Checks the checksum and the format version, and returns the MessagePack bytes.
pub fn verify_record(bytes: &[u8]) -> Result<&[u8], StorageError> {
    let verified = bytes
        .split_last_chunk()
        .filter(|(content, checksum)| crc_fast::checksum(Crc64Nvme, content).to_le_bytes() == **checksum)
        .and_then(|(content, _)| content.split_first());
    match verified {
        None => Err(StorageError::Corrupt(format!("a record of {} bytes does not match its checksum", bytes.len()))),
        Some((1..=VERSIONED_FORMAT_VERSION, payload)) => Ok(payload),
        Some((version, _)) => Err(StorageError::Incompatible(format!(
            "format_version={version}, expected at most {VERSIONED_FORMAT_VERSION}"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[test]
    fn detects_every_flipped_bit_and_truncation() {
        let bytes = encode_record(&("text", 7u64));
        for index in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[index / 8] ^= 1 << (index % 8);
            assert!(matches!(decode_record::<(String, u64)>(&damaged), Err(StorageError::Corrupt(_))));
            assert!(matches!(decode_record::<(String, u64)>(&bytes[..index / 8]), Err(StorageError::Corrupt(_))));
        }
    }

    #[test]
    fn distinguishes_a_later_format_from_corruption() {
        let mut bytes = vec![VERSIONED_FORMAT_VERSION + 1, 0];
        bytes.extend(crc_fast::checksum(Crc64Nvme, &bytes).to_le_bytes());
        assert!(matches!(decode_record::<u64>(&bytes), Err(StorageError::Incompatible(_))));
    }

    #[test]
    fn reads_old_records_after_fields_and_variants_are_added() {
        #[derive(Serialize)]
        enum Old {
            Offer { site: u64 },
        }
        #[derive(Debug, PartialEq, Deserialize)]
        enum New {
            Added,
            Offer { weight: Option<u64>, site: u64 },
        }
        let decoded: New = decode_record(&encode_record(&Old::Offer { site: 3 })).unwrap();
        assert_eq!(decoded, New::Offer { weight: None, site: 3 });
    }
}
