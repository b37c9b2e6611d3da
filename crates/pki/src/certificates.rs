//! The cluster's certificate authority. A certificate's common name encodes its `Identity`.

use rcgen::{
    BasicConstraints, CertificateParams, CertificateSigningRequestParams, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose, PublicKeyData, SerialNumber, SigningKey,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use shardfold_config::Credentials;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::ids::UnixMillis;
use shardfold_core::protocol::access::CertificateRecord;
use shardfold_core::role::OperatorRole;
use time::{Duration, OffsetDateTime};

use crate::ca_chain::CaChain;
use crate::encoding::build_credential_error;

const CA_VALIDITY: Duration = Duration::days(20 * 365);
const CERTIFICATE_VALIDITY: Duration = Duration::days(2 * 365);

/// The DNS names in node certificates. They stand for roles, so a node can change its address.
pub const COORDINATOR_SERVER_NAME: &str = "coordinator.shardfold.invalid";
pub const AGGREGATOR_SERVER_NAME: &str = "aggregator.shardfold.invalid";

pub struct CertificateAuthority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl CertificateAuthority {
    /// Creates the CA of a new cluster.
    pub fn generate() -> Result<Self> {
        Self::generate_after(None)
    }

    /// Creates the CA that replaces this one, which signs it.
    pub fn generate_successor(&self) -> Result<Self> {
        Self::generate_after(Some(self))
    }

    fn generate_after(predecessor: Option<&Self>) -> Result<Self> {
        let key = generate_key()?;
        let mut parameters = build_parameters(&format!("shardfold CA {:08x}", rand::random::<u32>()), CA_VALIDITY);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate =
            predecessor.map_or_else(|| parameters.self_signed(&key), |ca| parameters.signed_by(&key, &ca.issuer));
        let certificate = certificate.map_err(|error| build_credential_error("CA", error))?;
        let certificate_pem = format!("{}{}", predecessor.map_or("", Self::get_certificate_pem), certificate.pem());
        Ok(Self { certificate_pem, issuer: Issuer::new(parameters, key) })
    }

    pub fn from_pem(certificate_pem: &str, private_key_pem: &str) -> Result<Self> {
        let key =
            KeyPair::from_pem(private_key_pem).map_err(|error| build_credential_error("ca_private_key", error))?;
        let chain = CaChain::parse(certificate_pem)?;
        let last_index = chain.count_cas() - 1;
        if chain.find_signer(&[], &key.sign(&[]).unwrap_or_default()) != Some(last_index as usize) {
            return Err(build_credential_error("ca_private_key", "it is not the key of the last CA in ca_certificate"));
        }
        let issuer = Issuer::from_ca_cert_der(&chain.get_trusted_cas(last_index)[0], key)
            .map_err(|error| build_credential_error("ca_certificate", error))?;
        Ok(Self { certificate_pem: certificate_pem.to_owned(), issuer })
    }

    /// Returns the `CaChain` that ends with this CA.
    pub fn get_certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    pub fn get_private_key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// Returns a PEM certificate for `identity`. Only the public key is taken from the request.
    pub fn sign_request(&self, request_pem: &str, identity: &Identity) -> Result<String> {
        self.sign_key(&parse_request(request_pem)?.public_key, identity, CERTIFICATE_VALIDITY)
    }

    /// Generates a key and signs it for `identity`.
    pub fn issue_credentials(&self, identity: &Identity) -> Result<Credentials> {
        let key = generate_key()?;
        Ok(Credentials {
            ca_certificate: self.certificate_pem.clone(),
            retired_ca_count: 0,
            certificate: self.sign_key(&key, identity, CERTIFICATE_VALIDITY)?,
            private_key: key.serialize_pem(),
        })
    }

    /// Returns credentials of `Identity::AUTHORITY` that trust no CA that `known` has as retired.
    pub fn issue_own_credentials(&self, known: &Credentials) -> Result<Credentials> {
        Ok(Credentials { retired_ca_count: known.retired_ca_count, ..self.issue_credentials(&Identity::AUTHORITY)? })
    }

    pub(crate) fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>> {
        self.issuer.key().sign(message).map_err(|error| build_credential_error("ca_private_key", error))
    }

    pub fn sign_key(&self, key: &impl PublicKeyData, identity: &Identity, validity: Duration) -> Result<String> {
        let mut parameters = build_parameters(&encode_identity(identity), validity);
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        let server_name = match identity {
            Identity::Coordinator(_) => Some(COORDINATOR_SERVER_NAME),
            Identity::Aggregator(_) => Some(AGGREGATOR_SERVER_NAME),
            Identity::Operator { .. } | Identity::Site { .. } => None,
        };
        if let Some(server_name) = server_name {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
            let server_name = server_name.try_into().expect("the server names are ASCII");
            parameters.subject_alt_names = vec![rcgen::SanType::DnsName(server_name)];
        }
        let certificate = parameters.signed_by(key, &self.issuer);
        Ok(certificate.map_err(|error| build_credential_error("certificate request", error))?.pem())
    }
}

/// Returns the error that `sign_request` would give for a malformed request.
pub fn check_request(request_pem: &str) -> Result<()> {
    parse_request(request_pem).map(drop)
}

fn parse_request(request_pem: &str) -> Result<CertificateSigningRequestParams> {
    CertificateSigningRequestParams::from_pem(request_pem)
        .map_err(|error| build_credential_error("certificate request", error))
}

/// A private key and a certificate request for it.
pub struct KeyRequest {
    pub private_key_pem: String,
    pub request_pem: String,
}

pub fn generate_key_request() -> Result<KeyRequest> {
    let key = generate_key()?;
    let request = CertificateParams::default().serialize_request(&key).and_then(|request| request.pem());
    let request_pem = request.map_err(|error| build_credential_error("certificate request", error))?;
    Ok(KeyRequest { private_key_pem: key.serialize_pem(), request_pem })
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertificateInfo {
    pub identity: Identity,
    pub expires_at: UnixMillis,
}

/// Reads a PEM certificate without verifying its signature.
pub fn read_certificate(certificate_pem: &str) -> Result<CertificateInfo> {
    read_certificate_der(&decode_certificate("certificate", certificate_pem)?)
}

pub fn describe_credentials(credentials: &Credentials) -> Result<CertificateRecord> {
    let certificate = decode_certificate("certificate", &credentials.certificate)?;
    let CertificateInfo { identity, expires_at } = read_certificate_der(&certificate)?;
    let ca_index = CaChain::parse(&credentials.ca_certificate)?.find_issuer(&certificate).unwrap_or(0) as u32;
    Ok(CertificateRecord { identity, ca_index, expires_at_ms: expires_at })
}

/// Returns the DER bytes of a PEM certificate. `field` names it in the error.
pub fn decode_certificate(field: &str, pem: &str) -> Result<CertificateDer<'static>> {
    CertificateDer::from_pem_slice(pem.as_bytes()).map_err(|error| build_credential_error(field, error))
}

pub fn read_certificate_der(der: &[u8]) -> Result<CertificateInfo> {
    let (_, certificate) =
        x509_parser::parse_x509_certificate(der).map_err(|error| build_credential_error("certificate", error))?;
    let common_name = certificate.subject().iter_common_name().next().and_then(|name| name.as_str().ok());
    let identity = common_name
        .and_then(decode_identity)
        .ok_or_else(|| build_credential_error("certificate", "its common name is not a shardfold identity"))?;
    let expires_at = certificate.validity().not_after.timestamp().max(0).cast_unsigned() * 1000;
    Ok(CertificateInfo { identity, expires_at })
}

/// The library's default is P-384, whose signatures cost several times more in each handshake.
fn generate_key() -> Result<KeyPair> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
        .map_err(|error| Error::new(ErrorCode::Unavailable, format!("cannot generate a key: {error}")))
}

fn build_parameters(common_name: &str, validity: Duration) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.serial_number = Some(SerialNumber::from_slice(&rand::random::<[u8; 16]>()));
    // A node whose clock is far ahead renews early, and must not replace its certificate by one that nobody accepts yet.
    parameters.not_before = OffsetDateTime::UNIX_EPOCH;
    parameters.not_after = OffsetDateTime::now_utc() + validity;
    parameters
}

fn encode_identity(identity: &Identity) -> String {
    match identity {
        Identity::Operator { name, generation, role: OperatorRole::Admin } => format!("operator:{name}:{generation}"),
        // Releases before 0.7.0 refuse this name, so none of their nodes takes it for an administrator's.
        Identity::Operator { name, generation, role } => format!("{role}:{name}:{generation}"),
        Identity::Coordinator(name) => format!("coordinator:{name}"),
        Identity::Aggregator(name) => format!("aggregator:{name}"),
        Identity::Site { site, generation } => format!("site:{site}:{generation}"),
    }
}

fn decode_identity(common_name: &str) -> Option<Identity> {
    match common_name.split_once(':') {
        None => (common_name == "operator").then_some(Identity::FIRST_OPERATOR),
        Some((prefix @ ("operator" | "rounds" | "reader"), rest)) => {
            let (name, generation) = rest.split_once(':')?;
            let role = if prefix == "operator" { OperatorRole::Admin } else { prefix.parse().ok()? };
            Some(Identity::build_operator_with_role(name, generation.parse().ok()?, role))
        }
        Some(("coordinator", name)) => Some(Identity::Coordinator(name.into())),
        Some(("aggregator", name)) => Some(Identity::Aggregator(name.into())),
        Some(("site", rest)) => {
            let (site, generation) = rest.split_once(':')?;
            Some(Identity::Site { site: site.parse().ok()?, generation: generation.parse().ok()? })
        }
        Some(_) => None,
    }
}
