//! A coordinator's CA and credentials, which a rotation or a renewal replaces while it runs.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::RwLock;
use shardfold_config::{CoordinatorConfig, write_private_file};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_pki::CertificateAuthority;
use shardfold_transport::renewal::{Renewer, read_authority};
use shardfold_transport::{ControlClient, TlsContext};

use crate::record::{decode_record, encode_record};
use crate::storage::StateMachine;

/// Has the number of retired CAs, which a start needs before the log is applied. The configuration file may be older.
const RETIREMENT_FILE: &str = "retired-cas";

pub struct Keys {
    tls: TlsContext,
    retirement_path: PathBuf,
    authority: RwLock<Arc<CertificateAuthority>>,
    /// Calls the leader as `Identity::AUTHORITY`, with a key that never leaves this process.
    pub client: ControlClient,
    client_tls: TlsContext,
    /// `None` without a configuration file.
    renewer: Option<Renewer>,
}

impl Keys {
    pub fn new(config: &CoordinatorConfig, config_path: Option<PathBuf>, tls: TlsContext) -> Result<Self> {
        let authority = CertificateAuthority::from_pem(&config.credentials.ca_certificate, &config.ca_private_key)?;
        let client_tls = TlsContext::new(&authority.issue_own_credentials(&config.credentials)?)?;
        let client = ControlClient::new(client_tls.clone().with_private_addresses(), config.coordinators.clone());
        let renewer = config_path.map(|path| Renewer::new(path, tls.clone(), client.clone()));
        let (authority, retirement_path) =
            (RwLock::new(Arc::new(authority)), config.data_directory.join(RETIREMENT_FILE));
        let keys = Self { tls, retirement_path, authority, client, client_tls, renewer };
        keys.retire_cas(keys.read_retired_count())?;
        Ok(keys)
    }

    /// A missing or damaged file is written again from the replicated state.
    fn read_retired_count(&self) -> u32 {
        std::fs::read(&self.retirement_path).ok().and_then(|bytes| decode_record(&bytes).ok()).unwrap_or(0)
    }

    /// Closes every connection if that retires a CA.
    pub fn retire_cas(&self, retired_ca_count: u32) -> Result<()> {
        self.tls.retire_cas(retired_ca_count)?;
        self.client_tls.retire_cas(retired_ca_count)
    }

    pub async fn follow_retirements(&self, machine: &StateMachine) -> anyhow::Result<()> {
        let (mut changes, mut stored_count) = (machine.watch_head(), self.read_retired_count());
        loop {
            let retired_count = machine.read_state().get_trusted_cas().first_index;
            if retired_count > stored_count {
                let path = self.retirement_path.clone();
                self.retire_cas(retired_count)?;
                tokio::task::spawn_blocking(move || write_private_file(&path, &encode_record(&retired_count)))
                    .await??;
                stored_count = retired_count;
            }
            changes.changed().await?;
        }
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
            self.client_tls.replace_credentials(&authority.issue_own_credentials(&file.credentials)?)?;
            *current = Arc::new(authority);
        }
        Ok(())
    }
}
