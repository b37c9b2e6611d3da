//! The one-page record that starts each lasting file: magic, format version, length, JSON, zeros, and a CRC-64.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::buffer::PAGE_BYTES;

const MAGIC: &[u8; 8] = b"SHRDFOLD";
const FORMAT_VERSION: u32 = 2;
/// Of a record that names its feature version. Releases before 0.8.0 would skip that field, and refuse this format.
pub const VERSIONED_FORMAT_VERSION: u32 = 3;
const BODY_OFFSET: usize = 16;
const CRC_OFFSET: usize = PAGE_BYTES - 8;

fn compute_crc(page: &[u8]) -> [u8; 8] {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &page[..CRC_OFFSET]).to_le_bytes()
}

pub fn encode_record(value: &impl Serialize, page: &mut [u8]) {
    encode_record_as(FORMAT_VERSION, value, page);
}

pub fn encode_record_as(format_version: u32, value: &impl Serialize, page: &mut [u8]) {
    let body = serde_json::to_vec(value).expect("a record is plain data");
    page.fill(0);
    let fields = [MAGIC.as_slice(), &format_version.to_le_bytes(), &(body.len() as u32).to_le_bytes(), &body].concat();
    page[..fields.len()].copy_from_slice(&fields);
    let crc = compute_crc(page);
    page[CRC_OFFSET..].copy_from_slice(&crc);
}

/// A damaged record is `InvalidData`, and an intact one of a later release is `Unsupported`.
pub fn decode_record<T: DeserializeOwned>(page: &[u8]) -> io::Result<T> {
    decode_record_up_to(FORMAT_VERSION, page)
}

pub fn decode_record_up_to<T: DeserializeOwned>(max_format_version: u32, page: &[u8]) -> io::Result<T> {
    if page.len() != PAGE_BYTES || !page.starts_with(MAGIC) || page[CRC_OFFSET..] != compute_crc(page) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "the header is damaged"));
    }
    let read_u32 = |offset: usize| u32::from_le_bytes(*page[offset..].first_chunk().expect("the page is whole"));
    let (version, length) = (read_u32(8), read_u32(12) as usize);
    if version > max_format_version {
        let message = format!("format_version={version} is from a later release, which this one cannot read");
        return Err(io::Error::new(io::ErrorKind::Unsupported, message));
    }
    Ok(serde_json::from_slice(page[BODY_OFFSET..].get(..length).unwrap_or_default())?)
}
