//! Requests to an HTTP cache, which is not trusted with anything but ciphertext.

use std::io;
use std::time::Duration;

use futures::TryStreamExt;
use http_body_util::{BodyExt, Empty};
use hyper::Uri;
use hyper::body::Bytes;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioIo};
use shardfold_core::error::{Error, ErrorCode, Result};
use tokio::io::AsyncBufRead;
use tokio::net::TcpStream;
use tokio_util::io::StreamReader;
use tower::util::BoxCloneSyncService;

use crate::dial::connect_socket;
use crate::object::RecordReader;
use crate::proxy::ProxySettings;
use crate::tls::run_with_timeout;
use crate::web::{build_web_tls_config, format_causes};

const MAX_URL_BYTES: usize = 200;

type Connector = BoxCloneSyncService<Uri, TokioIo<TcpStream>, io::Error>;

/// Clones share the connections.
#[derive(Clone)]
pub struct CacheClient {
    pub url: String,
    client: Client<HttpsConnector<Connector>, Empty<Bytes>>,
}

/// Returns the normal form of a cache's URL, which has no trailing slash.
pub fn parse_cache_url(text: &str) -> Result<String> {
    let is_valid = |url: &url::Url| {
        matches!(url.scheme(), "http" | "https")
            && (url.username(), url.password(), url.query(), url.fragment()) == ("", None, None, None)
            && url.as_str().len() <= MAX_URL_BYTES
    };
    let url = url::Url::parse(text).ok().filter(is_valid).ok_or_else(|| {
        let message = format!("a cache's URL must be http[s]://HOST[:PORT][/PATH], in at most {MAX_URL_BYTES} bytes");
        Error::new(ErrorCode::InvalidArgument, message)
    })?;
    Ok(url.as_str().trim_end_matches('/').into())
}

/// `HTTPS_PROXY` applies to an `https` URL.
async fn connect_cache(uri: Uri) -> io::Result<TokioIo<TcpStream>> {
    let is_https = uri.scheme_str() == Some("https");
    let port = uri.port_u16().unwrap_or(if is_https { 443 } else { 80 });
    let address = format!("{}:{port}", uri.host().unwrap_or_default());
    let settings = ProxySettings::read_environment().filter(|_| is_https);
    let socket = match settings.map_or(Ok(None), |settings| settings.find_proxy(&address))? {
        Some(proxy) => proxy.open_tunnel(&address).await?,
        None => connect_socket(&address).await?,
    };
    socket.set_nodelay(true).map(|()| TokioIo::new(socket))
}

impl CacheClient {
    /// `url` is from `parse_cache_url`. For `https`, it blocks while it reads the root certificates.
    pub fn new(url: String) -> Self {
        let builder = HttpsConnectorBuilder::new().with_tls_config(build_web_tls_config(url.starts_with("https")));
        let connector = Connector::new(tower::service_fn(connect_cache));
        let connector = builder.https_or_http().enable_http1().wrap_connector(connector);
        Self { url, client: Client::builder(TokioExecutor::new()).build(connector) }
    }

    /// Returns the body of a successful response. The cache may send nothing for `stall_timeout`.
    pub async fn get_records(
        &self,
        path: &str,
        stall_timeout: Duration,
    ) -> io::Result<RecordReader<impl AsyncBufRead + Unpin + use<>>> {
        let uri = format!("{}{path}", self.url).parse().map_err(io::Error::other)?;
        let request = async { self.client.get(uri).await.map_err(|error| io::Error::other(format_causes(&error))) };
        let response = run_with_timeout(stall_timeout, "the request", request).await?;
        if !response.status().is_success() {
            return Err(io::Error::other(format!("it answered {}", response.status())));
        }
        let body = response.into_body().into_data_stream().map_err(io::Error::other);
        Ok(RecordReader::new(StreamReader::new(body), stall_timeout))
    }
}
