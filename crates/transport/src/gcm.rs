//! AES-GCM from the library that is faster on this processor. journal/data-path.md has the measurements.
//!
//! AWS-LC uses the vector AES instructions only together with AVX-512, and *ring* only at AVX2's width.

use aws_lc_rs::aead as aws_lc;
use ring::aead as ring_aead;
use rustls::Error;
use rustls::crypto::cipher::NONCE_LEN;

pub const TAG_BYTES: usize = 16;
const AES_128_KEY_BYTES: usize = 16;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Library {
    AwsLc,
    Ring,
}

impl Library {
    fn choose_fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
            return Self::Ring;
        }
        Self::AwsLc
    }
}

enum LibraryKey {
    AwsLc(aws_lc::LessSafeKey),
    /// It works only in place, so a separate output costs a copy.
    Ring(Box<ring_aead::LessSafeKey>),
}

/// A key whose caller never repeats a nonce.
pub struct GcmKey(LibraryKey);

impl GcmKey {
    /// `key` has 16 or 32 bytes.
    pub fn new(key: &[u8]) -> Self {
        Self::with_library(key, Library::choose_fastest())
    }

    pub(crate) fn with_library(key: &[u8], library: Library) -> Self {
        let is_128_bit = key.len() == AES_128_KEY_BYTES;
        Self(match library {
            Library::AwsLc => {
                let algorithm = if is_128_bit { &aws_lc::AES_128_GCM } else { &aws_lc::AES_256_GCM };
                let key = aws_lc::UnboundKey::new(algorithm, key).expect("the key fits its algorithm");
                LibraryKey::AwsLc(aws_lc::LessSafeKey::new(key))
            }
            Library::Ring => {
                let algorithm = if is_128_bit { &ring_aead::AES_128_GCM } else { &ring_aead::AES_256_GCM };
                let key = ring_aead::UnboundKey::new(algorithm, key).expect("the key fits its algorithm");
                LibraryKey::Ring(Box::new(ring_aead::LessSafeKey::new(key)))
            }
        })
    }

    /// Fills `output` with the ciphertext of `plaintext` and `suffix`, and then the tag.
    pub fn encrypt_into(
        &self,
        nonce: [u8; NONCE_LEN],
        aad: &[u8],
        [plaintext, suffix]: [&[u8]; 2],
        output: &mut [u8],
    ) -> Result<(), Error> {
        match &self.0 {
            LibraryKey::AwsLc(key) => {
                let (nonce, aad) = (aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::from(aad));
                let (ciphertext, trailer) = output.split_at_mut(plaintext.len());
                key.seal_out_of_place_scatter(nonce, aad, plaintext, ciphertext, suffix, trailer).ok()
            }
            LibraryKey::Ring(key) => {
                let (nonce, aad) = (ring_aead::Nonce::assume_unique_for_key(nonce), ring_aead::Aad::from(aad));
                let (text, tag_output) = output.split_at_mut(plaintext.len() + suffix.len());
                text[..plaintext.len()].copy_from_slice(plaintext);
                text[plaintext.len()..].copy_from_slice(suffix);
                key.seal_in_place_separate_tag(nonce, aad, text)
                    .map(|tag| tag_output.copy_from_slice(tag.as_ref()))
                    .ok()
            }
        }
        .ok_or(Error::EncryptError)
    }

    /// Encrypts or decrypts `bytes` without authentication. This is AES-CTR, for which neither library exposes vector code.
    pub fn apply_keystream(&self, nonce: [u8; NONCE_LEN], bytes: &mut [u8]) -> Result<(), Error> {
        match &self.0 {
            LibraryKey::AwsLc(key) => key
                .seal_in_place_separate_tag(aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::empty(), bytes)
                .ok()
                .map(drop),
            LibraryKey::Ring(key) => key
                .seal_in_place_separate_tag(
                    ring_aead::Nonce::assume_unique_for_key(nonce),
                    ring_aead::Aad::empty(),
                    bytes,
                )
                .ok()
                .map(drop),
        }
        .ok_or(Error::EncryptError)
    }

    /// `sealed` is the ciphertext and the tag. Returns its prefix that now holds the plaintext.
    pub fn decrypt_in_place<'a>(
        &self,
        nonce: [u8; NONCE_LEN],
        aad: &[u8],
        sealed: &'a mut [u8],
    ) -> Result<&'a mut [u8], Error> {
        match &self.0 {
            LibraryKey::AwsLc(key) => {
                key.open_in_place(aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::from(aad), sealed).ok()
            }
            LibraryKey::Ring(key) => key
                .open_in_place(ring_aead::Nonce::assume_unique_for_key(nonce), ring_aead::Aad::from(aad), sealed)
                .ok(),
        }
        .ok_or(Error::DecryptError)
    }

    /// `output` is `TAG_BYTES` shorter than `sealed`.
    pub fn decrypt_into(
        &self,
        nonce: [u8; NONCE_LEN],
        aad: &[u8],
        sealed: &[u8],
        output: &mut [u8],
    ) -> Result<(), Error> {
        let (ciphertext, tag) = sealed.split_at(output.len());
        match &self.0 {
            LibraryKey::AwsLc(key) => {
                let (nonce, aad) = (aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::from(aad));
                key.open_separate_gather(nonce, aad, ciphertext, tag, output).ok()
            }
            LibraryKey::Ring(key) => {
                let (nonce, aad) = (ring_aead::Nonce::assume_unique_for_key(nonce), ring_aead::Aad::from(aad));
                let tag = ring_aead::Tag::try_from(tag).map_err(|_| Error::DecryptError)?;
                output.copy_from_slice(ciphertext);
                key.open_in_place_separate_tag(nonce, aad, tag, output, 0..).ok().map(drop)
            }
        }
        .ok_or(Error::DecryptError)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decrypt_what_the_other_library_encrypts() {
        for (key, length) in [(&[7; 16][..], 0), (&[7; 16], 16_384), (&[8; 32], 1), (&[8; 32], 1000)] {
            let plaintext: Vec<u8> = (0..length).map(|index| index as u8).collect();
            let expected = [&plaintext[..], &[23]].concat();
            let [aws_lc_key, ring_key] =
                [Library::AwsLc, Library::Ring].map(|library| GcmKey::with_library(key, library));
            for (sender, receiver) in [(&aws_lc_key, &ring_key), (&ring_key, &aws_lc_key)] {
                let (mut sealed, mut output) = (vec![0; expected.len() + TAG_BYTES], vec![0; expected.len()]);
                sender.encrypt_into([1; 12], b"header", [&plaintext, &[23]], &mut sealed).unwrap();
                receiver.decrypt_into([1; 12], b"header", &sealed, &mut output).unwrap();
                assert_eq!(output, expected);
                assert_eq!(receiver.decrypt_in_place([1; 12], b"header", &mut sealed).unwrap(), expected);
            }
        }
    }
}
