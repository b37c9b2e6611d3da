//! TLS 1.3 records after the handshake (RFC 8446, section 5).
//!
//! rustls negotiates the keys and derives each nonce, and `gcm` encrypts. rustls's own record layer copies each
//! received byte three times, so this module hands the cipher the socket's buffer and the caller's buffer directly.
//! Keys are never updated: a connection fails at its cipher's confidentiality limit, and its user dials again.

use std::io;

use rustls::crypto::cipher::{self, Iv, make_tls13_aad};
use rustls::{AlertDescription, ConnectionTrafficSecrets, ContentType, Error};

use crate::gcm::{GcmKey, TAG_BYTES};

pub const HEADER_BYTES: usize = 5;
pub const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
/// The header, the content type and the tag.
pub const OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + TAG_BYTES;
pub const MAX_RECORD_BYTES: usize = MAX_PLAINTEXT_BYTES + OVERHEAD_BYTES;

pub fn convert_tls_error(error: Error) -> io::Error {
    match error {
        Error::AlertReceived(AlertDescription::CloseNotify) => build_closed_error(),
        error => io::Error::new(io::ErrorKind::InvalidData, error),
    }
}

pub fn build_closed_error() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the connection")
}

/// Returns the length of the record that starts with `header`, the header included.
pub fn read_record_length(header: &[u8; HEADER_BYTES]) -> usize {
    HEADER_BYTES + usize::from(u16::from_be_bytes([header[3], header[4]]))
}

/// Also refuses a length that a TLS session's record cannot have.
pub fn parse_record_length(header: &[u8; HEADER_BYTES]) -> Result<usize, Error> {
    let length = read_record_length(header);
    if length > MAX_RECORD_BYTES { Err(Error::PeerSentOversizedRecord) } else { Ok(length) }
}

/// The key and the sequence number of one direction.
pub struct RecordCipher {
    key: GcmKey,
    iv: Iv,
    sequence_number: u64,
    record_limit: u64,
}

fn get_record_limit(suite: &rustls::Tls13CipherSuite) -> u64 {
    fail::fail_point!("tls-record-limit", |limit: Option<String>| limit
        .and_then(|text| text.parse().ok())
        .unwrap_or(0));
    suite.common.confidentiality_limit
}

/// Returns the ciphers for receiving and for sending. The session has finished its handshake and buffers nothing.
pub fn extract_ciphers(session: rustls::Connection) -> Result<(RecordCipher, RecordCipher), Error> {
    let suite = session.negotiated_cipher_suite().and_then(|suite| suite.tls13()).ok_or(Error::HandshakeNotComplete)?;
    let build_cipher = |(sequence_number, secrets)| {
        let (ConnectionTrafficSecrets::Aes128Gcm { key, iv } | ConnectionTrafficSecrets::Aes256Gcm { key, iv }) =
            secrets
        else {
            unreachable!("the provider offers only AES-GCM")
        };
        RecordCipher { key: GcmKey::new(key.as_ref()), iv, sequence_number, record_limit: get_record_limit(suite) }
    };
    let secrets = session.dangerous_extract_secrets()?;
    Ok((build_cipher(secrets.rx), build_cipher(secrets.tx)))
}

impl RecordCipher {
    fn take_nonce(&mut self) -> Result<[u8; cipher::NONCE_LEN], Error> {
        if self.sequence_number >= self.record_limit {
            return Err(Error::General(format!("the key has reached its limit of {} records", self.record_limit)));
        }
        let nonce = cipher::Nonce::new(&self.iv, self.sequence_number);
        self.sequence_number += 1;
        Ok(nonce.0)
    }

    /// Writes a record of at most `MAX_PLAINTEXT_BYTES` to the start of `output`, and returns the record's length.
    pub fn encrypt_record(&mut self, plaintext: &[u8], output: &mut [u8]) -> Result<usize, Error> {
        let record = &mut output[..plaintext.len() + OVERHEAD_BYTES];
        let header = make_tls13_aad(record.len() - HEADER_BYTES);
        record[..HEADER_BYTES].copy_from_slice(&header);
        let (nonce, content_type) = (self.take_nonce()?, ContentType::ApplicationData.to_array());
        self.key.encrypt_into(nonce, &header, [plaintext, &content_type], &mut record[HEADER_BYTES..])?;
        Ok(record.len())
    }

    /// Decrypts a whole record. Returns how many plaintext bytes went to `output`, and those that did not fit.
    /// The rest of `output` may be overwritten.
    pub fn decrypt_record<'a>(&mut self, record: &'a mut [u8], output: &mut [u8]) -> Result<(usize, &'a [u8]), Error> {
        if output.len() >= count_inner_bytes(record)? {
            return Ok((self.decrypt_record_into(record, output)?, &[]));
        }
        let ((header, body), nonce) = (record.split_at_mut(HEADER_BYTES), self.take_nonce()?);
        let plaintext = parse_inner_plaintext(self.key.decrypt_in_place(nonce, header, body)?)?;
        let (head, surplus) = plaintext.split_at(plaintext.len().min(output.len()));
        output[..head.len()].copy_from_slice(head);
        Ok((head.len(), surplus))
    }

    /// Decrypts a whole record into `output`, which has at least `count_inner_bytes`. Returns the plaintext's length.
    pub fn decrypt_record_into(&mut self, record: &[u8], output: &mut [u8]) -> Result<usize, Error> {
        let (inner, (header, body)) = (&mut output[..count_inner_bytes(record)?], record.split_at(HEADER_BYTES));
        let nonce = self.take_nonce()?;
        self.key.decrypt_into(nonce, header, body, inner)?;
        Ok(parse_inner_plaintext(inner)?.len())
    }
}

/// Returns the length of a record's plaintext with its content type and padding.
pub fn count_inner_bytes(record: &[u8]) -> Result<usize, Error> {
    record.len().checked_sub(HEADER_BYTES + TAG_BYTES).ok_or(Error::DecryptError)
}

/// Strips the padding and the content type. The protocol has no session tickets or key updates.
fn parse_inner_plaintext(inner: &[u8]) -> Result<&[u8], Error> {
    let type_index = inner.iter().rposition(|&byte| byte != 0).ok_or(Error::DecryptError)?;
    match (ContentType::from(inner[type_index]), &inner[..type_index]) {
        (ContentType::ApplicationData, content) => Ok(content),
        (ContentType::Alert, &[_level, description]) => Err(Error::AlertReceived(description.into())),
        (got_type, _) => {
            Err(Error::InappropriateMessage { expect_types: vec![ContentType::ApplicationData], got_type })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gcm::Library;

    fn build_cipher(record_limit: u64) -> RecordCipher {
        build_library_cipher(Library::AwsLc, record_limit)
    }

    fn build_library_cipher(library: Library, record_limit: u64) -> RecordCipher {
        let key = GcmKey::with_library(&[7; 16], library);
        RecordCipher { key, iv: Iv::from([9; 12]), sequence_number: 0, record_limit }
    }

    fn encrypt_to_vec(cipher: &mut RecordCipher, plaintext: &[u8]) -> Vec<u8> {
        let mut record = vec![0; plaintext.len() + OVERHEAD_BYTES];
        assert_eq!(cipher.encrypt_record(plaintext, &mut record), Ok(record.len()));
        record
    }

    #[test]
    fn split_plaintext_at_every_output_length() {
        let plaintext = [1, 0, 2, 0, 0];
        for output_length in 0..8 {
            let (mut record, mut output) = (encrypt_to_vec(&mut build_cipher(1), &plaintext), vec![0; output_length]);
            let (count, surplus) = build_cipher(1).decrypt_record(&mut record, &mut output).unwrap();
            assert_eq!(count, output_length.min(plaintext.len()));
            assert_eq!([&output[..count], surplus].concat(), plaintext);
        }
    }

    #[test]
    fn refuse_changed_truncated_and_repeated_records() {
        let record = encrypt_to_vec(&mut build_cipher(1), b"block");
        for (library, output_length) in
            [(Library::AwsLc, 1), (Library::AwsLc, 64), (Library::Ring, 1), (Library::Ring, 64)]
        {
            let build_cipher = |record_limit| build_library_cipher(library, record_limit);
            let output = &mut vec![0; output_length];
            for index in 0..record.len() {
                let mut changed = record.clone();
                changed[index] ^= 1;
                assert_eq!(build_cipher(1).decrypt_record(&mut changed, output), Err(Error::DecryptError));
                let mut truncated = record[..index.max(HEADER_BYTES)].to_vec();
                assert_eq!(build_cipher(1).decrypt_record(&mut truncated, output), Err(Error::DecryptError));
            }
            let mut cipher = build_cipher(2);
            cipher.decrypt_record(&mut record.clone(), output).unwrap();
            assert_eq!(cipher.decrypt_record(&mut record.clone(), output), Err(Error::DecryptError));
        }
    }

    #[test]
    fn stop_at_the_record_limit() {
        let mut cipher = build_cipher(2);
        assert_ne!(encrypt_to_vec(&mut cipher, b"block"), encrypt_to_vec(&mut cipher, b"block"));
        assert!(cipher.encrypt_record(b"block", &mut [0; 64]).unwrap_err().to_string().contains("limit of 2 records"));
    }

    #[test]
    fn strip_padding_and_refuse_other_content() {
        assert_eq!(parse_inner_plaintext(&[5, 0, 23, 0, 0]), Ok(&[5, 0][..]));
        assert_eq!(parse_inner_plaintext(&[2, 48, 21]), Err(Error::AlertReceived(AlertDescription::UnknownCA)));
        assert!(parse_inner_plaintext(&[24, 0, 0, 1, 0, 22]).is_err());
        assert!(parse_inner_plaintext(&[0, 0]).is_err());
    }
}
