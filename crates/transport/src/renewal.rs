//! Renews the credentials of a running process. They are saved to its file before they are used or reported.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use shardfold_config::{Credentials, FileLock, IdentityFile, build_file_error};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::protocol::access::{CertificateRecord, TrustedCas};
use shardfold_core::protocol::control::{Request, Response};
use tokio::sync::{Mutex, watch};

use crate::{ControlClient, TlsContext};
use shardfold_pki::ca_chain::{CaChain, is_same_cluster};
use shardfold_pki::{self as pki, CertificateAuthority, describe_credentials};

/// Half of a certificate's validity, so a site that runs once a year never expires.
const RENEWAL_MARGIN: Duration = Duration::from_secs(365 * 86_400);
const NODE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl ControlClient {
    /// Generates a key, and sends the request that `build_request` makes of its PEM certificate request.
    pub async fn request_credentials(
        &self,
        build_request: impl FnOnce(String) -> Request,
        retry_for: Duration,
    ) -> Result<Credentials> {
        let key = pki::generate_key_request()?;
        build_credentials(self.call(&build_request(key.request_pem), retry_for).await?, key.private_key_pem)
    }

    pub async fn report_certificate(&self, record: CertificateRecord, retry_for: Duration) -> Result<TrustedCas> {
        match self.call(&Request::ReportCertificate(record), retry_for).await? {
            Response::TrustedCas(trusted) => Ok(trusted),
            _ => Err(Error::new(ErrorCode::Unavailable, "the coordinator's response does not list the CAs")),
        }
    }
}

pub fn build_credentials(response: Response, private_key: String) -> Result<Credentials> {
    let Response::Certificate { certificate_pem: certificate, ca_certificate, retired_ca_count } = response else {
        return Err(Error::new(ErrorCode::Unavailable, "the coordinator's response is not a certificate"));
    };
    Ok(Credentials { ca_certificate, retired_ca_count, certificate, private_key })
}

/// Returns the CA in a coordinator's file.
pub fn read_authority(file: &IdentityFile) -> Result<Option<CertificateAuthority>> {
    let key = file.ca_private_key.as_ref();
    key.map(|key| CertificateAuthority::from_pem(&file.credentials.ca_certificate, key)).transpose()
}

/// Gives `file` a new key and a certificate of `authority`, and a coordinator's file also that CA's key.
pub fn renew_with_authority(file: &mut IdentityFile, authority: &CertificateAuthority) -> Result<()> {
    let Credentials { ca_certificate, certificate, retired_ca_count, .. } = &file.credentials;
    if !CaChain::parse(authority.get_certificate_pem())?.is_extension_of(CaChain::parse(ca_certificate)?) {
        let message = "--authority is the CA of another cluster, or a later rotation has replaced it";
        return Err(Error::new(ErrorCode::InvalidArgument, message));
    }
    let issued = authority.issue_credentials(&pki::read_certificate(certificate)?.identity)?;
    file.credentials = Credentials { retired_ca_count: *retired_ca_count, ..issued };
    file.ca_private_key.iter_mut().for_each(|key| *key = authority.get_private_key_pem());
    Ok(())
}

/// Gives `file` a new key and certificate. A coordinator signs its own, and others ask the leader.
pub async fn renew_credentials(file: &mut IdentityFile, control: &ControlClient, retry_for: Duration) -> Result<()> {
    if let Some(authority) = read_authority(file)? {
        return renew_with_authority(file, &authority);
    }
    let mut issued =
        control.request_credentials(|request_pem| Request::RenewCertificate { request_pem }, retry_for).await?;
    // A signer whose clock is far behind issues a certificate that has expired, or soon will.
    let read_expiry = |credentials| describe_credentials(credentials).map(|record| get_expiry(&record));
    let min_expiry = read_expiry(&file.credentials)?.min(SystemTime::now() + RENEWAL_MARGIN);
    if read_expiry(&issued)? < min_expiry
        || !CaChain::parse(&issued.ca_certificate)?.is_extension_of(CaChain::parse(&file.credentials.ca_certificate)?)
    {
        return Err(build_outdated_signer_error());
    }
    issued.retired_ca_count = issued.retired_ca_count.max(file.credentials.retired_ca_count);
    // Credentials that do not load must not replace ones that do.
    TlsContext::new(&issued)?;
    file.credentials = issued;
    Ok(())
}

fn get_expiry(record: &CertificateRecord) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(record.expires_at_ms)
}

fn build_outdated_signer_error() -> Error {
    let message = "the signing coordinator has an outdated CA or clock; `ca status` lists those with an outdated CA, \
                   which need `renew --config FILE --authority FILE`";
    Error::new(ErrorCode::Conflict, message)
}

async fn run_blocking<T: Send + 'static>(operation: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let result = tokio::task::spawn_blocking(operation).await;
    result.map_err(|error| Error::new(ErrorCode::Unavailable, error.to_string()))?
}

/// Waits up to `timeout` until no other process changes the file at `path`.
pub async fn lock_file(path: &Path, timeout: Duration) -> Result<FileLock> {
    let started_at = Instant::now();
    loop {
        let owned_path = path.to_owned();
        if let Some(lock) = run_blocking(move || FileLock::try_acquire(&owned_path)).await? {
            return Ok(lock);
        }
        if started_at.elapsed() >= timeout {
            let lock_path = FileLock::locate_lock(path).map_err(|error| build_file_error("lock", path, error))?;
            let message = format!(
                "another command is changing {}; run this again once it has ended, and remove {} if it was killed",
                path.display(),
                lock_path.display()
            );
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
        tokio::time::sleep(LOCK_POLL_INTERVAL).await;
    }
}

/// Keeps a `TlsContext`, the coordinators' addresses and the file that they were loaded from current.
pub struct Renewer {
    path: PathBuf,
    tls: TlsContext,
    control: ControlClient,
    /// Held from reading the file to writing it.
    file_lock: Mutex<()>,
    /// The file whose credentials last replaced those of `tls`.
    pub replacements: watch::Sender<Option<IdentityFile>>,
}

impl Renewer {
    pub fn new(path: PathBuf, tls: TlsContext, control: ControlClient) -> Self {
        let path = std::path::absolute(&path).unwrap_or(path);
        Self { path, tls, control, file_lock: Mutex::default(), replacements: watch::Sender::default() }
    }

    pub async fn run_checks(&self) -> Infallible {
        let mut warned_at: Option<Instant> = None;
        loop {
            tokio::time::sleep(NODE_CHECK_INTERVAL).await;
            if let Err(error) = self.check_credentials().await
                && !error.code.is_retryable()
                && warned_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL)
            {
                tracing::warn!("cannot renew the certificate: {error}");
                warned_at = Some(Instant::now());
            }
        }
    }

    /// Adopts the credentials and the coordinators that another process has saved.
    pub async fn reload_file(&self) -> Result<()> {
        self.load_file().await.map(drop)
    }

    /// Adopts a renewal by another process, reports the certificate, renews it if due, and drops retired CAs.
    pub async fn check_credentials(&self) -> Result<()> {
        let loaded = self.reload_file().await;
        let trusted = self.report_certificate().await?;
        // A retirement applies even if the file cannot be read or written.
        let lock = self.file_lock.lock().await;
        self.tls.retire_cas(trusted.first_index)?;
        drop(lock);
        loaded?;
        let (_lock, stored) = self.load_file().await?;
        let (record, mut file) = (describe_credentials(&stored.credentials)?, stored.clone());
        if record.ca_index < trusted.last_index || get_expiry(&record) < SystemTime::now() + RENEWAL_MARGIN {
            renew_credentials(&mut file, &self.control, CALL_TIMEOUT).await?;
            let renewed = describe_credentials(&file.credentials)?;
            if !renewed.is_newer_than(&record) || renewed.ca_index < trusted.last_index {
                return Err(build_outdated_signer_error());
            }
        }
        file.credentials.retired_ca_count = file.credentials.retired_ca_count.max(trusted.first_index);
        if file != stored {
            self.save_file(stored, file).await?;
            self.report_certificate().await?;
        }
        Ok(())
    }

    /// Makes `authority`, which must descend from the present one, a coordinator's CA.
    pub async fn install_authority(&self, authority: &CertificateAuthority) -> Result<()> {
        let (_lock, stored) = self.load_file().await?;
        let mut file = stored.clone();
        renew_with_authority(&mut file, authority)?;
        // A read-only file receives the CA by the deployment of a renewed copy.
        if read_authority(&stored)?.is_some_and(|own| own.get_private_key_pem() == authority.get_private_key_pem()) {
            return Ok(());
        }
        self.save_file(stored, file).await
    }

    async fn report_certificate(&self) -> Result<TrustedCas> {
        self.control.report_certificate(describe_credentials(&self.tls.get_credentials())?, CALL_TIMEOUT).await
    }

    async fn load_file(&self) -> Result<(tokio::sync::MutexGuard<'_, ()>, IdentityFile)> {
        let (lock, path) = (self.file_lock.lock().await, self.path.clone());
        // Opening a FIFO again would block.
        let loading = run_blocking(move || match path.metadata() {
            Ok(metadata) if !metadata.is_file() => Err(build_file_error("renew", &path, "it is not a regular file")),
            _ => IdentityFile::load(&path),
        });
        let (file, used) = (loading.await?, self.tls.get_credentials());
        let record = describe_credentials(&file.credentials)?;
        // Each renewal gives an operator a new generation, which its display form omits.
        let identity = self.tls.get_identity();
        let is_same_owner = record.identity == *identity
            || identity.is_operator() && record.identity.to_string() == identity.to_string();
        if !is_same_owner || !is_same_cluster(&file.credentials.ca_certificate, &used.ca_certificate) {
            return Err(build_file_error("renew", &self.path, "it now has the certificate of another identity"));
        }
        self.control.add_coordinator_addresses(&file.coordinators);
        let used_record = describe_credentials(&used)?;
        if used_record.identity != record.identity || !used_record.is_newer_than(&record) {
            self.adopt_file(file.clone())?;
        }
        Ok((lock, file))
    }

    /// Fails if another process has replaced `stored`, so that this write undoes none of its changes.
    async fn save_file(&self, stored: IdentityFile, file: IdentityFile) -> Result<()> {
        let (lock, path) = (lock_file(&self.path, CALL_TIMEOUT).await?, self.path.clone());
        let saving = run_blocking(move || {
            let _lock = lock;
            if IdentityFile::load(&path)? != stored {
                let message = format!("another process has changed {} meanwhile", path.display());
                return Err(Error::new(ErrorCode::Unavailable, message));
            }
            file.update_file(&path).map(|()| file)
        });
        self.adopt_file(saving.await?)
    }

    fn adopt_file(&self, mut file: IdentityFile) -> Result<()> {
        let used = self.tls.get_credentials();
        // A read-only file lacks a retirement that this process has applied.
        file.credentials.retired_ca_count = file.credentials.retired_ca_count.max(used.retired_ca_count);
        if file.credentials != used {
            self.tls.replace_credentials(&file.credentials)?;
            self.replacements.send_replace(Some(file));
            tracing::info!("using the new credentials in {}", self.path.display());
        }
        Ok(())
    }
}
