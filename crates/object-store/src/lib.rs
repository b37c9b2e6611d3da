//! HTTP requests to the presigned URLs of an S3-compatible store.

use std::io;
use std::time::Duration;

use futures::{Stream, TryStreamExt};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
pub use hyper::body::Bytes;
use hyper::body::{Frame, Incoming};
pub use hyper::{Method, Request, Response, StatusCode};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_transport::web::{build_web_tls_config, format_causes};
use tokio::time::timeout;

/// How long the store may neither take nor send a byte.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(60);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_TEXT_BYTES: usize = 64 << 10;
const MAX_BUFFER_BYTES: usize = 128 << 10;
const QUOTED_CHARACTER_COUNT: usize = 400;
/// A bucket with Object Lock refuses a part without it.
pub const CHECKSUM_HEADER: &str = "content-md5";
/// The errors that a new request can avoid, although their status is 400.
const TRANSIENT_ERROR_CODES: [&str; 5] =
    ["RequestTimeout", "IncompleteBody", "BadDigest", "ExpiredToken", "TokenRefreshRequired"];

type Body = UnsyncBoxBody<Bytes, io::Error>;

/// Clones share the connections.
#[derive(Clone)]
pub struct StoreClient(Client<HttpsConnector<HttpConnector>, Body>);

pub struct StoreResponse(hyper::Response<Incoming>);

#[derive(serde::Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ErrorDocument {
    code: String,
}

/// Returns `None` unless the root element of `text` has the elements of `T`. Some stores declare no XML namespace.
pub fn parse_document<T: serde::de::DeserializeOwned>(text: &str) -> Option<T> {
    quick_xml::de::from_str(text).ok()
}

fn build_status_error(status: StatusCode, text: &str) -> Error {
    let is_transient = parse_document(text)
        .is_some_and(|document: ErrorDocument| TRANSIENT_ERROR_CODES.contains(&document.code.as_str()));
    let code = match status.as_u16() {
        _ if is_transient => ErrorCode::Unavailable,
        401 | 403 => ErrorCode::Unauthorized,
        404 => ErrorCode::NotFound,
        408 | 429 | 500.. => ErrorCode::Unavailable,
        _ => ErrorCode::InvalidArgument,
    };
    Error::new(code, format!("the object store answered {status} {text:.QUOTED_CHARACTER_COUNT$}").trim_end())
}

/// Returns whether `error` is from a response with `status`.
pub fn has_status(error: &Error, status: StatusCode) -> bool {
    error.message.contains(&format!("answered {status}"))
}

/// Returns whether `error` is from a status with which stores refuse a header that they do not support.
pub fn may_be_unsupported_header(error: &Error) -> bool {
    has_status(error, StatusCode::NOT_IMPLEMENTED)
        || has_status(error, StatusCode::BAD_REQUEST) && !error.code.is_retryable()
}

/// The message has no URL, because a presigned one is a secret.
fn build_connection_error(error: &(dyn std::error::Error + 'static)) -> Error {
    Error::new(ErrorCode::Unavailable, format!("the connection to the object store failed: {}", format_causes(error)))
}

fn get_stall_timeout() -> Duration {
    fail::fail_point!("short-store-timeout", |_| STALL_TIMEOUT / 20);
    STALL_TIMEOUT
}

/// Fails with `Unavailable` unless `future` ends within `STALL_TIMEOUT`.
pub async fn limit_stall<T>(future: impl Future<Output = T>) -> Result<T> {
    timeout(get_stall_timeout(), future).await.map_err(|error| build_connection_error(&error))
}

impl StoreClient {
    /// Trusts the system's root certificates, or those in `SSL_CERT_FILE`. It blocks while it reads them.
    pub fn new(send_buffer_bytes: Option<usize>) -> Self {
        let tls = build_web_tls_config(true);
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        // The kernel doubles the size.
        connector.set_send_buffer_size(send_buffer_bytes.map(|byte_count| byte_count / 2));
        let connector =
            HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http().enable_http1().wrap_connector(connector);
        Self(Client::builder(TokioExecutor::new()).http1_max_buf_size(MAX_BUFFER_BYTES).build(connector))
    }

    pub async fn send_text(
        &self,
        method: Method,
        url: &str,
        headers: &[(&str, &str)],
        text: String,
    ) -> Result<StoreResponse> {
        let length = text.len().to_string();
        let length_header = matches!(method, Method::POST | Method::PUT).then_some(("content-length", length.as_str()));
        let body = Full::from(text).map_err(|never| match never {}).boxed_unsync();
        limit_stall(self.send_request(method, url, &[headers, length_header.as_slice()].concat(), body)).await?
    }

    /// The caller limits the time.
    pub async fn put_stream(
        &self,
        url: &str,
        byte_count: u64,
        checksum: &str,
        chunks: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
    ) -> Result<StoreResponse> {
        let body = StreamBody::new(chunks.map_ok(Frame::data)).boxed_unsync();
        self.send_request(
            Method::PUT,
            url,
            &[("content-length", &byte_count.to_string()), (CHECKSUM_HEADER, checksum)],
            body,
        )
        .await
    }

    async fn send_request(
        &self,
        method: Method,
        url: &str,
        headers: &[(&str, &str)],
        body: Body,
    ) -> Result<StoreResponse> {
        let builder = hyper::Request::builder().method(method).uri(url);
        let request = headers.iter().fold(builder, |builder, &(name, value)| builder.header(name, value)).body(body);
        let request = request.map_err(|error| Error::new(ErrorCode::InvalidArgument, error.to_string()))?;
        let response = StoreResponse(self.0.request(request).await.map_err(|error| build_connection_error(&error))?);
        let status = response.0.status();
        if status.is_success() {
            return Ok(response);
        }
        Err(build_status_error(status, &response.read_text().await.unwrap_or_default()))
    }

    /// Sends a request to a provider of credentials, and returns the response whatever its status.
    pub async fn send_unchecked(&self, request: hyper::Request<Bytes>) -> Result<hyper::Response<Bytes>> {
        let request = request.map(|body| Full::new(body).map_err(|never| match never {}).boxed_unsync());
        let response = limit_stall(self.0.request(request)).await?.map_err(|error| build_connection_error(&error))?;
        let (parts, body) = response.into_parts();
        let text = StoreResponse(hyper::Response::new(body)).read_text().await?;
        Ok(hyper::Response::from_parts(parts, text.into()))
    }
}

impl StoreResponse {
    pub fn get_header(&self, name: &str) -> Result<&str> {
        let value = self.0.headers().get(name).and_then(|value| value.to_str().ok());
        value.ok_or_else(|| Error::new(ErrorCode::InvalidArgument, format!("the object store sent no {name} header")))
    }

    /// Returns `None` at the end of the body.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        let frame = limit_stall(self.0.frame()).await?.transpose().map_err(|error| build_connection_error(&error))?;
        Ok(frame.and_then(|frame| frame.into_data().ok()))
    }

    /// Skips leading whitespace, which S3 sends for minutes to keep the connection open while it completes an upload.
    pub async fn read_text(mut self) -> Result<String> {
        let mut bytes = Vec::new();
        while let Some(chunk) = self.read_chunk().await? {
            bytes.extend(if bytes.is_empty() { chunk.trim_ascii_start() } else { &chunk });
            if bytes.len() > MAX_TEXT_BYTES {
                let message = format!("the object store's response exceeds {MAX_TEXT_BYTES} bytes");
                return Err(Error::new(ErrorCode::Unavailable, message));
            }
        }
        Ok(String::from_utf8_lossy(&bytes).into())
    }
}
