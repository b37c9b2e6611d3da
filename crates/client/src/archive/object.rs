//! One object of an S3-compatible store.

use std::time::{Duration, Instant};

use rusty_s3::actions::{CompleteMultipartUploadResponse, CreateMultipartUpload};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_transport::apply_jitter;
use shardfold_transport::object_store::{Method, StoreClient, StoreResponse};

pub const URL_PREFIX: &str = "s3://";
/// The user metadata that identifies an archived result.
pub(super) const DIGEST_HEADER: &str = "x-amz-meta-shardfold-digest";
/// A request must begin within this time.
const SIGNATURE_LIFETIME: Duration = Duration::from_secs(15 * 60);
/// How long a request is repeated after its first failure.
const RETRY_DURATION: Duration = Duration::from_secs(30);
const MIN_BACKOFF: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct StoredObject {
    client: StoreClient,
    bucket: Bucket,
    credentials: Credentials,
    key: String,
}

/// Repeats `attempt`, which receives the number of earlier attempts, while its error is retryable.
pub(super) async fn retry_request<T, F: Future<Output = Result<T>>>(mut attempt: impl FnMut(usize) -> F) -> Result<T> {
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

fn build_argument_error(message: impl Into<String>) -> Error {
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
    /// `url` is `s3://BUCKET/KEY`. The endpoint, region and credentials come from the `AWS_*` variables alone.
    pub fn from_url(url: &str) -> Result<Self> {
        let path = url.strip_prefix(URL_PREFIX).filter(|path| !path.is_empty() && !path.starts_with('/'));
        let path = path.ok_or_else(|| build_argument_error(format!("{url:?} is not of the form s3://BUCKET/KEY")))?;
        let (name, key) = path.split_once('/').unwrap_or((path, ""));
        let credentials = Credentials::from_env().filter(|credentials| !credentials.key().is_empty());
        let credentials =
            credentials.ok_or_else(|| build_argument_error("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"))?;
        let region = read_variable(["AWS_REGION", "AWS_DEFAULT_REGION"]).unwrap_or_else(|| "us-east-1".into());
        let endpoint = read_variable(["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"]);
        // Amazon's certificate does not cover the host name of a bucket with a dot.
        let style = if endpoint.is_some() || name.contains('.') { UrlStyle::Path } else { UrlStyle::VirtualHost };
        let endpoint = endpoint.unwrap_or_else(|| format!("https://s3.{region}.amazonaws.com"));
        let bucket = endpoint.parse().ok().and_then(|parsed| Bucket::new(parsed, style, name.to_owned(), region).ok());
        let bucket = bucket.ok_or_else(|| {
            build_argument_error(format!("the endpoint {endpoint:?} and the bucket {name:?} make no http or https URL"))
        })?;
        Ok(Self { client: StoreClient::new(None), bucket, credentials, key: key.into() })
    }

    pub fn is_file(&self) -> bool {
        self.key.ends_with(".safetensors")
    }

    /// Returns the object `name` under this one as a prefix.
    pub fn join_name(&self, name: &str) -> Self {
        let separator = if self.key.is_empty() || self.key.ends_with('/') { "" } else { "/" };
        Self { key: format!("{}{separator}{name}", self.key), ..self.clone() }
    }

    async fn send_action<'a>(
        &self,
        mut action: impl S3Action<'a>,
        method: Method,
        headers: &[(&'a str, &'a str)],
        body: String,
    ) -> Result<StoreResponse> {
        headers.iter().for_each(|&(name, value)| action.headers_mut().insert(name, value));
        let url = action.sign(SIGNATURE_LIFETIME);
        let response =
            retry_request(|_| self.client.send_text(method.clone(), url.as_str(), headers, body.clone())).await;
        response.map_err(|error| Error::new(error.code, format!("{self}: {error}")))
    }

    pub(super) async fn read_headers(&self) -> Result<StoreResponse> {
        self.send_action(self.bucket.head_object(Some(&self.credentials), &self.key), Method::HEAD, &[], String::new())
            .await
    }

    /// Fails if the object no longer has `entity_tag`.
    pub(super) async fn read_range(&self, range: std::ops::Range<u64>, entity_tag: &str) -> Result<StoreResponse> {
        let (action, text) = (
            self.bucket.get_object(Some(&self.credentials), &self.key),
            format!("bytes={}-{}", range.start, range.end - 1),
        );
        let response =
            self.send_action(action, Method::GET, &[("range", &text), ("if-match", entity_tag)], String::new()).await?;
        // A server that ignores the range sends the object from its start.
        if range.start > 0 {
            response.get_header("content-range")?;
        }
        Ok(response)
    }

    /// Returns the upload's ID.
    pub(super) async fn create_upload(&self, digest: &str) -> Result<String> {
        let action = self.bucket.create_multipart_upload(Some(&self.credentials), &self.key);
        let text = self
            .send_action(action, Method::POST, &[(DIGEST_HEADER, digest)], String::new())
            .await?
            .read_text()
            .await?;
        Ok(CreateMultipartUpload::parse_response(&text)
            .map_err(|_| self.build_response_error(&text))?
            .upload_id()
            .into())
    }

    pub(super) fn sign_part(&self, upload_id: &str, part_index: usize) -> String {
        let action = self.bucket.upload_part(Some(&self.credentials), &self.key, part_index as u16 + 1, upload_id);
        action.sign(SIGNATURE_LIFETIME).into()
    }

    pub(super) async fn complete_upload(&self, upload_id: &str, entity_tags: &[String]) -> Result<()> {
        let tags: Vec<&str> = entity_tags.iter().map(String::as_str).collect();
        let action =
            self.bucket.complete_multipart_upload(Some(&self.credentials), &self.key, upload_id, tags.into_iter());
        let body = action.clone().body().expect("the list of parts has an XML encoding");
        // S3 sends the status 200 before it knows the outcome.
        let text = self.send_action(action, Method::POST, &[], body).await?.read_text().await?;
        CompleteMultipartUploadResponse::parse(&text).map(drop).map_err(|_| self.build_response_error(&text))
    }

    /// Makes one attempt to free the stored parts.
    pub(super) async fn abort_upload(&self, upload_id: &str) {
        let url =
            self.bucket.abort_multipart_upload(Some(&self.credentials), &self.key, upload_id).sign(SIGNATURE_LIFETIME);
        if let Err(error) = self.client.send_text(Method::DELETE, url.as_str(), &[], String::new()).await {
            tracing::warn!("cannot abort the upload to {self}: {error}");
        }
    }

    fn build_response_error(&self, text: &str) -> Error {
        Error::new(ErrorCode::Unavailable, format!("{self}: the object store answered {text:.400}"))
    }
}
