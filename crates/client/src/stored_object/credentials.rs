//! The object store's credentials, from the sources of the AWS tools, loaded again as they change.

use std::fmt;
use std::time::{Duration, Instant};

use reqsign_aws_core::{Credential, DefaultCredentialProvider};
use reqsign_core::time::Timestamp;
use reqsign_core::{Context, HttpSend, OsEnv, ProvideCredential};
use rusty_s3::Credentials;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_object_store::{Bytes, Request, Response, StoreClient, limit_stall};
use tokio::sync::Mutex;

/// A credentials file states no expiry, so every source is read again after this time.
const MAX_AGE: Duration = Duration::from_secs(60);
const MISSING_MESSAGE: &str = "found no credentials for the object store; set AWS_ACCESS_KEY_ID and \
    AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, or for an EC2 instance's role AWS_EC2_METADATA_DISABLED=false";

pub(super) struct CredentialSource {
    context: Context,
    provider: DefaultCredentialProvider,
    /// The last credential, and when to load it again.
    cache: Mutex<Option<(Credential, Instant)>>,
}

struct ProviderClient(StoreClient);

impl fmt::Debug for ProviderClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ProviderClient")
    }
}

impl HttpSend for ProviderClient {
    async fn http_send(&self, request: Request<Bytes>) -> reqsign_core::Result<Response<Bytes>> {
        self.0.send_unchecked(request).await.map_err(|error| reqsign_core::Error::unexpected(error.message))
    }
}

impl CredentialSource {
    pub fn new(client: StoreClient) -> Self {
        let context = Context::new()
            .with_env(OsEnv)
            .with_http_send(ProviderClient(client))
            .with_file_read(reqsign_file_read_tokio::TokioFileRead)
            .with_command_execute(reqsign_command_execute_tokio::TokioCommandExecute)
            .with_sleep(reqsign_sleep_tokio::TokioSleep)
            .with_crypto(reqsign_crypto_rustcrypto::RustCryptoProvider::new());
        // The instance metadata service is contacted only on request: elsewhere, its address can be any host's.
        let is_metadata_enabled =
            std::env::var("AWS_EC2_METADATA_DISABLED").is_ok_and(|value| value.eq_ignore_ascii_case("false"));
        let builder = DefaultCredentialProvider::builder();
        let provider = if is_metadata_enabled { builder } else { builder.no_imds() }.build();
        Self { context, provider, cache: Mutex::default() }
    }

    /// The failure of a source that has worked before is retryable.
    pub async fn get_credentials(&self) -> Result<Credentials> {
        let mut cache = self.cache.lock().await;
        let is_current = |(credential, reload_at): &(Credential, Instant)| {
            Instant::now() < *reload_at
                && credential.expires_in.is_none_or(|expiry| Timestamp::now() + MAX_AGE < expiry)
        };
        let (credential, _) = match cache.clone().filter(is_current) {
            Some(cached) => cached,
            None => {
                let code = if cache.is_some() { ErrorCode::Unavailable } else { ErrorCode::InvalidArgument };
                let loaded = limit_stall(Box::pin(self.provider.provide_credential(&self.context))).await?;
                let loaded = loaded.map_err(|error| {
                    Error::new(code, format!("cannot load the object store's credentials: {error}"))
                })?;
                let credential = loaded.filter(|credential| !credential.access_key_id.is_empty());
                let credential = credential.ok_or_else(|| Error::new(code, MISSING_MESSAGE))?;
                cache.insert((credential, Instant::now() + MAX_AGE)).clone()
            }
        };
        let Credential { access_key_id, secret_access_key, session_token, .. } = credential;
        Ok(match session_token.filter(|token| !token.is_empty()) {
            Some(token) => Credentials::new_with_token(access_key_id, secret_access_key, token),
            None => Credentials::new(access_key_id, secret_access_key),
        })
    }

    /// Returns whether the source has replaced the `rejected` credentials.
    pub async fn reload_credentials(&self, rejected: &Credentials) -> Result<bool> {
        if let Some((_, reload_at)) = &mut *self.cache.lock().await {
            *reload_at = Instant::now();
        }
        Ok(self.get_credentials().await? != *rejected)
    }
}
