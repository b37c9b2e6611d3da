//! One object of an S3-compatible store.

mod credentials;
mod probe;
mod source;

use std::sync::Arc;
use std::time::{Duration, Instant};

use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use serde::{Deserialize, Serialize};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::protocol::archive::ArchiveDestination;
use shardfold_object_store::{CHECKSUM_HEADER, Method, StoreClient, StoreResponse, parse_document};
use shardfold_transport::apply_jitter;
use tokio::sync::OnceCell;

use self::credentials::CredentialSource;
pub(crate) use self::source::open_tensors;

pub const URL_PREFIX: &str = "s3://";
/// The user metadata with the ID of an object's `ArchiveManifest`. Without a manifest, it identifies the tensor data.
const DIGEST_HEADER: &str = "x-amz-meta-shardfold-digest";
/// The user metadata with the BLAKE3 hash of the safetensors header of an object without a manifest, from 0.4.0 on.
const LAYOUT_DIGEST_HEADER: &str = "x-amz-meta-shardfold-layout-digest";
/// A request must begin within this time.
const SIGNATURE_LIFETIME: Duration = Duration::from_secs(15 * 60);
/// How long a request is repeated after its first failure.
const RETRY_DURATION: Duration = Duration::from_secs(30);
const MIN_BACKOFF: Duration = Duration::from_millis(100);
const IF_ABSENT_HEADER: (&str, &str) = ("if-none-match", "*");

#[derive(Clone)]
pub struct StoredObject {
    client: StoreClient,
    bucket: Bucket,
    credentials: Arc<CredentialSource>,
    /// `None` for Amazon's S3.
    custom_endpoint: Option<String>,
    key: String,
    /// Set once `check_conditional_writes` has passed for any clone.
    condition_check: Arc<OnceCell<()>>,
}

/// Identifies the bytes of a safetensors object.
pub(crate) struct ObjectIdentity {
    /// `None` if `data_digest` covers it, and for optimizer state, whose tensors follow from the result's and whose
    /// metadata depends on the release.
    pub header: Option<Vec<u8>>,
    pub data_digest: String,
}

#[derive(Deserialize)]
struct CreatedUpload {
    #[serde(rename = "UploadId")]
    id: String,
}

/// An error document has no such element.
#[derive(Deserialize)]
struct CompletedUpload {
    #[serde(rename = "ETag")]
    _entity_tag: String,
}

/// Repeats `attempt`, which receives the number of earlier attempts, while its error is retryable.
pub(crate) async fn retry_request<T, F: Future<Output = Result<T>>>(mut attempt: impl FnMut(usize) -> F) -> Result<T> {
    let (mut attempt_count, mut failed_at) = (0, None);
    loop {
        match attempt(attempt_count).await {
            Err(error)
                if error.code.is_retryable()
                    && failed_at.get_or_insert_with(Instant::now).elapsed() < RETRY_DURATION =>
            {
                tracing::debug!("repeating a request: {error}");
            }
            result => return result,
        }
        attempt_count += 1;
        tokio::time::sleep(apply_jitter(MIN_BACKOFF * attempt_count as u32)).await;
    }
}

fn sign_action<'a>(mut action: impl S3Action<'a>, headers: &[(&str, &str)]) -> String {
    headers.iter().for_each(|&(name, value)| action.headers_mut().insert(name.to_owned(), value.to_owned()));
    action.sign(SIGNATURE_LIFETIME).into()
}

/// A safetensors file that an archive has beside a result.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sidecar {
    OptimizerState,
    ModelFiles,
}

impl std::fmt::Display for Sidecar {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::OptimizerState => "optimizer state",
            Self::ModelFiles => "the model's files",
        })
    }
}

impl Sidecar {
    /// Returns its path or key for the safetensors file `name`.
    pub(crate) fn build_name(self, name: &str) -> Option<String> {
        let infix = match self {
            Self::OptimizerState => "optimizer",
            Self::ModelFiles => "files",
        };
        Some(format!("{}.{infix}.safetensors", name.strip_suffix(".safetensors")?))
    }
}

pub(crate) fn build_argument_error(message: impl Into<String>) -> Error {
    Error::new(ErrorCode::InvalidArgument, message)
}

fn read_variable(names: [&str; 2]) -> Option<String> {
    names.into_iter().find_map(|name| std::env::var(name).ok().filter(|value| !value.is_empty()))
}

impl std::fmt::Display for StoredObject {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{URL_PREFIX}{}/{}", self.bucket.name(), self.key)
    }
}

impl StoredObject {
    /// `url` is `s3://BUCKET/KEY`. The endpoint and the region come from the `AWS_*` variables.
    pub fn from_url(url: &str) -> Result<Self> {
        let path = url.strip_prefix(URL_PREFIX).filter(|path| !path.is_empty() && !path.starts_with('/'));
        let path = path.ok_or_else(|| build_argument_error(format!("{url:?} is not of the form s3://BUCKET/KEY")))?;
        let (name, key) = path.split_once('/').unwrap_or((path, ""));
        let region = read_variable(["AWS_REGION", "AWS_DEFAULT_REGION"]).unwrap_or_else(|| "us-east-1".into());
        let endpoint = read_variable(["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"]);
        // Amazon's certificate does not cover the host name of a bucket with a dot.
        let style = if endpoint.is_some() || name.contains('.') { UrlStyle::Path } else { UrlStyle::VirtualHost };
        let custom_endpoint = endpoint.as_ref().map(|endpoint| endpoint.trim_end_matches('/').to_owned());
        let endpoint = endpoint.unwrap_or_else(|| format!("https://s3.{region}.amazonaws.com"));
        let bucket = endpoint.parse().ok().and_then(|parsed| Bucket::new(parsed, style, name.to_owned(), region).ok());
        let bucket = bucket.ok_or_else(|| {
            build_argument_error(format!("the endpoint {endpoint:?} and the bucket {name:?} make no http or https URL"))
        })?;
        let client = StoreClient::new(None);
        let credentials = Arc::new(CredentialSource::new(client.clone()));
        Ok(Self { client, bucket, credentials, custom_endpoint, key: key.into(), condition_check: Arc::default() })
    }

    /// Returns the name of this prefix in the cluster's state.
    pub fn get_destination(&self) -> ArchiveDestination {
        ArchiveDestination {
            url: self.to_string().trim_end_matches('/').into(),
            endpoint: self.custom_endpoint.clone(),
        }
    }

    /// Returns the object for the `sidecar` of this safetensors object.
    pub fn locate_sidecar(&self, sidecar: Sidecar) -> Option<Self> {
        Some(Self { key: sidecar.build_name(&self.key)?, ..self.clone() })
    }

    pub fn is_file(&self) -> bool {
        self.key.ends_with(".safetensors")
    }

    /// Returns the object `name` under this one as a prefix.
    pub fn join_name(&self, name: &str) -> Self {
        let separator = if self.key.is_empty() || self.key.ends_with('/') { "" } else { "/" };
        Self { key: format!("{}{separator}{name}", self.key), ..self.clone() }
    }

    /// Makes one attempt, and another if the store rejects credentials that have been replaced since.
    async fn send_request(
        &self,
        method: Method,
        headers: &[(&str, &str)],
        body: &str,
        sign_url: impl Fn(&Credentials) -> String,
    ) -> Result<StoreResponse> {
        let mut may_reload = true;
        loop {
            let credentials = self.credentials.get_credentials().await?;
            let error = match self.client.send_text(method.clone(), &sign_url(&credentials), headers, body.into()).await
            {
                Ok(response) => return Ok(response),
                Err(error) => error,
            };
            // The response to HEAD has no body, so an expired token is only a status of 400 or 403.
            let is_rejected = matches!(error.code, ErrorCode::Unauthorized | ErrorCode::InvalidArgument);
            if !(is_rejected
                && std::mem::take(&mut may_reload)
                && self.credentials.reload_credentials(&credentials).await?)
            {
                return Err(Error::new(error.code, format!("{self}: {error}")));
            }
        }
    }

    /// Makes one attempt.
    pub async fn check_bucket(&self) -> Result<()> {
        let sign_url = |credentials: &Credentials| {
            let mut action = self.bucket.list_objects_v2(Some(credentials));
            action.with_prefix(self.join_name("").key);
            action.with_max_keys(1);
            sign_action(action, &[])
        };
        self.send_request(Method::GET, &[], "", sign_url).await.map(drop)
    }

    pub(crate) async fn read_headers(&self) -> Result<StoreResponse> {
        let sign_url =
            |credentials: &Credentials| sign_action(self.bucket.head_object(Some(credentials), &self.key), &[]);
        retry_request(|_| self.send_request(Method::HEAD, &[], "", sign_url)).await
    }

    /// Returns whether `archive` wrote the object as `expected`, or `None` if the object does not exist.
    pub(crate) async fn compare_content(&self, expected: Option<&ObjectIdentity>) -> Result<Option<bool>> {
        let response = match self.read_headers().await {
            Err(error) if error.code == ErrorCode::NotFound => return Ok(None),
            response => response?,
        };
        let data_digest = response.get_header(DIGEST_HEADER).unwrap_or_default();
        let Some(expected) = expected.filter(|expected| expected.data_digest == data_digest) else {
            return Ok(Some(false));
        };
        let Some(header) = &expected.header else { return Ok(Some(true)) };
        if let Ok(digest) = response.get_header(LAYOUT_DIGEST_HEADER) {
            return Ok(Some(digest == blake3::hash(header).to_string()));
        }
        let entity_tag = response.get_header("etag")?;
        retry_request(|_| self.has_prefix(header, entity_tag)).await.map(Some)
    }

    /// Returns whether the object exists, and `archive` wrote it.
    pub(crate) async fn is_archived(&self) -> Result<bool> {
        match self.read_headers().await {
            Err(error) if error.code == ErrorCode::NotFound => Ok(false),
            response => Ok(response?.get_header(DIGEST_HEADER).is_ok()),
        }
    }

    /// Makes one attempt.
    async fn has_prefix(&self, prefix: &[u8], entity_tag: &str) -> Result<bool> {
        let (mut response, mut bytes) = (self.read_range(0..prefix.len() as u64, entity_tag).await?, Vec::new());
        while bytes.len() < prefix.len()
            && let Some(chunk) = response.read_chunk().await?
        {
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes.starts_with(prefix))
    }

    pub(crate) async fn delete_object(&self) -> Result<()> {
        retry_request(|_| self.send_deletion()).await
    }

    async fn send_deletion(&self) -> Result<()> {
        let sign_url =
            |credentials: &Credentials| sign_action(self.bucket.delete_object(Some(credentials), &self.key), &[]);
        self.send_request(Method::DELETE, &[], "", sign_url).await.map(drop)
    }

    /// Makes one attempt. Fails if the object no longer has `entity_tag`.
    pub(crate) async fn read_range(&self, range: std::ops::Range<u64>, entity_tag: &str) -> Result<StoreResponse> {
        let text = format!("bytes={}-{}", range.start, range.end - 1);
        let headers = [("range", text.as_str()), ("if-match", entity_tag)];
        let sign_url =
            |credentials: &Credentials| sign_action(self.bucket.get_object(Some(credentials), &self.key), &headers);
        let response = self.send_request(Method::GET, &headers, "", sign_url).await?;
        // A server that ignores the range sends the object from its start.
        if range.start > 0 {
            response.get_header("content-range")?;
        }
        Ok(response)
    }

    /// Returns the upload's ID.
    pub(crate) async fn create_upload(&self, identity: &ObjectIdentity) -> Result<String> {
        let layout_digest = identity.header.as_ref().map(|header| blake3::hash(header).to_string());
        let mut headers = vec![(DIGEST_HEADER, &*identity.data_digest)];
        headers.extend(layout_digest.as_deref().map(|digest| (LAYOUT_DIGEST_HEADER, digest)));
        self.start_upload(&headers).await
    }

    async fn start_upload(&self, headers: &[(&str, &str)]) -> Result<String> {
        let sign_url = |credentials: &Credentials| {
            sign_action(self.bucket.create_multipart_upload(Some(credentials), &self.key), headers)
        };
        retry_request(|_| async {
            let text = self.send_request(Method::POST, headers, "", sign_url).await?.read_text().await?;
            parse_document(&text).map(|upload: CreatedUpload| upload.id).ok_or_else(|| self.build_response_error(&text))
        })
        .await
    }

    pub(crate) async fn sign_part(&self, upload_id: &str, part_index: usize, checksum: &str) -> Result<String> {
        let credentials = self.credentials.get_credentials().await?;
        let action = self.bucket.upload_part(Some(&credentials), &self.key, part_index as u16 + 1, upload_id);
        Ok(sign_action(action, &[(CHECKSUM_HEADER, checksum)]))
    }

    /// Makes one attempt.
    async fn send_completion(&self, upload_id: &str, entity_tags: &[String], headers: &[(&str, &str)]) -> Result<()> {
        let tags = entity_tags.iter().map(String::as_str);
        let body = self.bucket.complete_multipart_upload(None, &self.key, upload_id, tags).body();
        let body = body.expect("the list of parts has an XML encoding");
        // The signature does not cover the body.
        let sign_url = |credentials: &Credentials| {
            let tags = std::iter::empty::<&str>();
            sign_action(self.bucket.complete_multipart_upload(Some(credentials), &self.key, upload_id, tags), headers)
        };
        // S3 sends the status 200 before it knows the outcome.
        let text = self.send_request(Method::POST, headers, &body, sign_url).await?.read_text().await?;
        parse_document::<CompletedUpload>(&text).map(drop).ok_or_else(|| self.build_response_error(&text))
    }

    /// Returns false if another command may have written the same bytes instead. Without `should_overwrite`, it fails with
    /// `Conflict` if another object has appeared during the upload.
    pub(crate) async fn complete_upload(
        &self,
        upload_id: &str,
        entity_tags: &[String],
        identity: &ObjectIdentity,
        should_overwrite: bool,
    ) -> Result<bool> {
        let headers: &[_] = if should_overwrite { &[] } else { &[IF_ABSENT_HEADER] };
        let completing = retry_request(|_| async {
            match self.send_completion(upload_id, entity_tags, headers).await {
                Err(error) if !should_overwrite => Err(self.explain_refused_condition(error)),
                outcome => outcome.map(|()| true),
            }
        });
        let has_appeared = !should_overwrite && self.compare_content(None).await?.is_some();
        match if has_appeared { Err(self.build_conflict_error()) } else { completing.await } {
            // An attempt whose response was lost has ended the upload, or another command has written the same bytes.
            Err(error) if error.code == ErrorCode::NotFound || !should_overwrite && !error.code.is_retryable() => {
                match self.compare_content(Some(identity)).await? {
                    Some(true) => {
                        _ = self.send_abort(upload_id).await;
                        Ok(false)
                    }
                    Some(false) if !should_overwrite => Err(self.build_conflict_error()),
                    _ => Err(error),
                }
            }
            outcome => outcome,
        }
    }

    pub(crate) fn build_conflict_error(&self) -> Error {
        let message = format!("another command wrote {self} during this upload; pass --overwrite to replace it");
        Error::new(ErrorCode::Conflict, message)
    }

    /// Makes one attempt to free the stored parts.
    pub(crate) async fn abort_upload(&self, upload_id: &str) {
        if let Err(error) = self.send_abort(upload_id).await {
            tracing::warn!("cannot abort the upload to {error}");
        }
    }

    async fn send_abort(&self, upload_id: &str) -> Result<()> {
        let sign_url = |credentials: &Credentials| {
            sign_action(self.bucket.abort_multipart_upload(Some(credentials), &self.key, upload_id), &[])
        };
        self.send_request(Method::DELETE, &[], "", sign_url).await.map(drop)
    }

    fn build_response_error(&self, text: &str) -> Error {
        Error::new(ErrorCode::Unavailable, format!("{self}: the object store answered {text:.400}"))
    }
}
