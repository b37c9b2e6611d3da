//! A coordinator's CA and credentials, which a rotation or a renewal replaces while it runs.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::RwLock;
use shardfold_config::{CoordinatorConfig, Credentials};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_transport::pki::CertificateAuthority;
use shardfold_transport::renewal::{Renewer, read_authority};
use shardfold_transport::{ControlClient, TlsContext};

pub struct Keys {
    authority: RwLock<Arc<CertificateAuthority>>,
    /// Calls the leader as `Identity::AUTHORITY`, with a key that never leaves this process.
    pub client: ControlClient,
    client_tls: TlsContext,
    /// `None` without a configuration file.
    renewer: Option<Renewer>,
}

fn issue_client_credentials(authority: &CertificateAuthority, own: &Credentials) -> Result<Credentials> {
    Ok(Credentials { retired_ca_count: own.retired_ca_count, ..authority.issue_credentials(&Identity::AUTHORITY)? })
}

impl Keys {
    pub fn new(config: &CoordinatorConfig, config_path: Option<PathBuf>, tls: TlsContext) -> Result<Self> {
        let authority = CertificateAuthority::from_pem(&config.credentials.ca_certificate, &config.ca_private_key)?;
        let client_tls = TlsContext::new(&issue_client_credentials(&authority, &config.credentials)?)?;
        let client = ControlClient::new(client_tls.clone().with_private_addresses(), config.coordinators.clone());
        let renewer = config_path.map(|path| Renewer::new(path, tls, client.clone()));
        Ok(Self { authority: RwLock::new(Arc::new(authority)), client, client_tls, renewer })
    }

    pub fn get_authority(&self) -> Arc<CertificateAuthority> {
        self.authority.read().clone()
    }

    /// Returns once the configuration file has the CA, and this coordinator signs with it.
    pub async fn install_authority(&self, ca_certificate: &str, ca_private_key: &str) -> Result<()> {
        let renewer = (self.renewer.as_ref())
            .ok_or_else(|| Error::new(ErrorCode::Conflict, "the coordinator has no configuration file"))?;
        renewer.install_authority(&CertificateAuthority::from_pem(ca_certificate, ca_private_key)?).await?;
        self.follow_file(renewer)
    }

    pub async fn run_renewals(&self) -> Infallible {
        let Some(renewer) = &self.renewer else { return std::future::pending().await };
        let mut replacements = renewer.replacements.subscribe();
        let follow_replacements = async {
            while replacements.changed().await.is_ok() {
                if let Err(error) = self.follow_file(renewer) {
                    tracing::warn!("cannot use the CA in the configuration file: {error}");
                }
            }
        };
        tokio::join!(renewer.run_checks(), follow_replacements).0
    }

    fn follow_file(&self, renewer: &Renewer) -> Result<()> {
        let mut current = self.authority.write();
        if let Some(file) = &*renewer.replacements.borrow()
            && let Some(authority) = read_authority(file)?
        {
            self.client_tls.replace_credentials(&issue_client_credentials(&authority, &file.credentials)?)?;
            *current = Arc::new(authority);
        }
        Ok(())
    }
}
