//! Builds the rustls configurations for one set of credentials.

use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientCertVerifierBuilder, NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme};
use shardfold_config::Credentials;
use shardfold_core::error::Result;

use shardfold_pki::ca_chain::CaChain;
use shardfold_pki::{self as pki, build_credential_error};

/// The ALPN name of the wire protocol version.
pub(crate) const PROTOCOL_NAME: &[u8] = b"shardfold/3";

type TlsResult<T> = std::result::Result<T, rustls::Error>;

pub(crate) struct ServerConfigs {
    pub authenticated: Arc<ServerConfig>,
    /// Also admits a peer without a certificate.
    pub enrollment: Arc<ServerConfig>,
}

/// One configuration for each role that can be dialed.
pub(crate) struct ClientConfigs {
    pub coordinator: Arc<ClientConfig>,
    pub aggregator: Arc<ClientConfig>,
}

pub(crate) fn build_configs(credentials: &Credentials) -> Result<(ServerConfigs, ClientConfigs)> {
    let (provider, chain) = (build_provider(), CaChain::parse(&credentials.ca_certificate)?);
    let roots = build_roots(&chain, credentials.retired_ca_count)?;
    let certificate = pki::decode_certificate("certificate", &credentials.certificate)?;
    let links = chain.iterate_links(chain.find_issuer(&certificate).unwrap_or(0));
    let key = PrivateKeyDer::from_pem_slice(credentials.private_key.as_bytes())
        .map_err(|_| build_credential_error("private_key", "it is not a PEM private key"))?;
    let key = CertifiedKey::from_der(std::iter::once(certificate).chain(links).collect(), key, &provider)
        .map_err(|error| build_credential_error("private_key for this certificate", error))?;
    let resolver = Arc::new(SingleCertAndKey::from(key));

    let build_server = |verifier: ClientCertVerifierBuilder| {
        let mut config = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3 cipher suites")
            .with_client_cert_verifier(verifier.build().expect("the root store is not empty"))
            .with_cert_resolver(resolver.clone());
        config.alpn_protocols = vec![PROTOCOL_NAME.to_vec()];
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        config.enable_secret_extraction = true;
        Arc::new(config)
    };
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
    let servers = ServerConfigs {
        authenticated: build_server(verifier.clone()),
        enrollment: build_server(verifier.allow_unauthenticated()),
    };
    Ok((servers, build_client_configs(roots, Some(resolver))))
}

pub(crate) fn build_anonymous_configs(ca_certificate: &str) -> Result<ClientConfigs> {
    Ok(build_client_configs(build_roots(&CaChain::parse(ca_certificate)?, 0)?, None))
}

fn build_client_configs(roots: Arc<RootCertStore>, resolver: Option<Arc<SingleCertAndKey>>) -> ClientConfigs {
    let provider = build_provider();
    let verifier = WebPkiServerVerifier::builder_with_provider(roots, provider.clone()).build();
    let verifier = verifier.expect("the root store is not empty");
    let build_client = |role_name: &'static str| {
        let role_name = role_name.try_into().expect("the role names are valid DNS names");
        let builder = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3 cipher suites")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(RoleVerifier { verifier: verifier.clone(), role_name }));
        let mut config = match resolver.clone() {
            Some(resolver) => builder.with_client_cert_resolver(resolver),
            None => builder.with_no_client_auth(),
        };
        config.resumption = rustls::client::Resumption::disabled();
        config.enable_secret_extraction = true;
        Arc::new(config)
    };
    ClientConfigs {
        coordinator: build_client(pki::COORDINATOR_SERVER_NAME),
        aggregator: build_client(pki::AGGREGATOR_SERVER_NAME),
    }
}

/// Makes rustls's usual checks against the name of a role, because the server name is only for a gateway's routing.
#[derive(Debug)]
struct RoleVerifier {
    verifier: Arc<WebPkiServerVerifier>,
    role_name: ServerName<'static>,
}

impl ServerCertVerifier for RoleVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> TlsResult<ServerCertVerified> {
        self.verifier.verify_server_cert(certificate, intermediates, &self.role_name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> TlsResult<HandshakeSignatureValid> {
        self.verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> TlsResult<HandshakeSignatureValid> {
        self.verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }
}

fn build_provider() -> Arc<CryptoProvider> {
    use aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384};
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384];
    // With its default groups, rustls also generates a P-384 key for each ClientHello, which no node selects.
    let kx_groups = vec![aws_lc_rs::kx_group::X25519MLKEM768, aws_lc_rs::kx_group::X25519];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..aws_lc_rs::default_provider() })
}

fn build_roots(chain: &CaChain, retired_count: u32) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    for ca in chain.get_trusted_cas(retired_count) {
        roots.add(ca.clone()).map_err(|error| build_credential_error("ca_certificate", error))?;
    }
    Ok(Arc::new(roots))
}
