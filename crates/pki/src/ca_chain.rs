//! The CAs that a cluster has had, oldest first. Each is signed by its predecessor, and the first identifies the cluster.
//!
//! A certificate is presented with the CAs that lead to it, so a peer that knows only an earlier CA still accepts it.

use aws_lc_rs::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use shardfold_core::error::Result;
use shardfold_core::protocol::access::MAX_LINK_COUNT;
use x509_parser::certificate::X509Certificate;

use crate::encoding::{build_credential_error, encode_certificate};

/// Not empty.
pub struct CaChain(Vec<CertificateDer<'static>>);

fn parse_certificate(der: &[u8]) -> Option<X509Certificate<'_>> {
    x509_parser::parse_x509_certificate(der).ok().map(|(_, certificate)| certificate)
}

fn has_signed_message(ca: &[u8], message: &[u8], signature: &[u8]) -> bool {
    parse_certificate(ca).is_some_and(|ca| {
        let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, &ca.public_key().subject_public_key.data);
        key.verify(message, signature).is_ok()
    })
}

fn has_signed_certificate(ca: &[u8], certificate: &[u8]) -> bool {
    parse_certificate(certificate)
        .is_some_and(|parsed| has_signed_message(ca, parsed.tbs_certificate.as_ref(), &parsed.signature_value.data))
}

/// Returns whether two `ca_certificate` texts are of one cluster.
pub fn is_same_cluster(first_pem: &str, second_pem: &str) -> bool {
    matches!((CaChain::parse(first_pem), CaChain::parse(second_pem)), (Ok(first), Ok(second)) if first.0[0] == second.0[0])
}

impl CaChain {
    pub fn parse(pem: &str) -> Result<Self> {
        match CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<std::result::Result<Vec<_>, _>>() {
            Ok(certificates) if !certificates.is_empty() => Ok(Self(certificates)),
            Ok(_) => Err(build_credential_error("ca_certificate", "it has no PEM certificate")),
            Err(error) => Err(build_credential_error("ca_certificate", error)),
        }
    }

    pub fn count_cas(&self) -> u32 {
        self.0.len() as u32
    }

    /// Returns the PEM text that no rotation changes.
    pub fn encode_first_ca(&self) -> String {
        encode_certificate(&self.0[0])
    }

    /// Returns the CAs after the first `retired_count`, and at least the last.
    pub fn get_trusted_cas(&self, retired_count: u32) -> &[CertificateDer<'static>] {
        &self.0[(retired_count as usize).min(self.0.len() - 1)..]
    }

    /// Returns the index of the CA that `certificate` names as its issuer.
    pub fn find_issuer(&self, certificate: &[u8]) -> Option<usize> {
        let certificate = parse_certificate(certificate)?;
        self.0.iter().rposition(|ca| parse_certificate(ca).is_some_and(|ca| ca.subject() == certificate.issuer()))
    }

    /// Returns the CAs to present after a certificate of the CA `issuer_index`.
    pub fn iterate_links(&self, issuer_index: usize) -> impl Iterator<Item = CertificateDer<'static>> {
        self.0[1..issuer_index + 1].iter().rev().take(MAX_LINK_COUNT).cloned()
    }

    /// Appends the CAs of `other` that descend from the last one of this chain.
    pub fn append_successors(&mut self, other: &Self) {
        for candidate in &other.0 {
            let is_new_ca = !self.0.contains(candidate) && parse_certificate(candidate).is_some_and(|ca| ca.is_ca());
            if is_new_ca && has_signed_certificate(&self.0[self.0.len() - 1], candidate) {
                self.0.push(candidate.clone());
            }
        }
    }

    /// Returns whether this chain is `earlier`, followed only by its successors.
    pub fn is_extension_of(&self, mut earlier: Self) -> bool {
        earlier.append_successors(self);
        earlier.0 == self.0
    }

    /// Returns the index of the CA whose key made `signature`.
    pub(crate) fn find_signer(&self, message: &[u8], signature: &[u8]) -> Option<usize> {
        self.0.iter().rposition(|ca| has_signed_message(ca, message, signature))
    }
}

#[cfg(test)]
mod tests {
    use shardfold_core::identity::Identity;

    use super::*;
    use crate::certificates::CertificateAuthority;

    #[test]
    fn accepts_only_signed_cas_as_successors() {
        let [first, foreign] = [(); 2].map(|()| CertificateAuthority::generate().unwrap());
        let own = first.get_certificate_pem();
        let is_extension = |pem: &str| CaChain::parse(pem).unwrap().is_extension_of(CaChain::parse(own).unwrap());
        let third = first.generate_successor().unwrap().generate_successor().unwrap();
        assert!(is_extension(own) && is_extension(third.get_certificate_pem()));
        let leaf = first.issue_credentials(&Identity::FIRST_OPERATOR).unwrap().certificate;
        assert!(!is_extension(&format!("{own}{leaf}")));
        assert!(!is_extension(&format!("{own}{}", foreign.get_certificate_pem())));
        assert!(CertificateAuthority::from_pem(third.get_certificate_pem(), &first.get_private_key_pem()).is_err());
    }
}
