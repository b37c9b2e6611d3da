//! Tunnels through the HTTP proxy in `HTTPS_PROXY` with `CONNECT`. TLS stays end to end.

use std::net::IpAddr;
use std::{fmt, io};

use hyper::Uri;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use shardfold_core::gateway::get_host;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::dial::connect_socket;

const MAX_RESPONSE_BYTES: u64 = 16 << 10;
/// Another response follows each of these.
const INTERIM_STATUSES: std::ops::Range<u16> = 100..200;
const MAX_HEADER_COUNT: usize = 100;

/// A failure that only another value of `HTTPS_PROXY` can fix. It never contains the password.
#[derive(Debug)]
pub(crate) struct ProxySettingError(String);

impl fmt::Display for ProxySettingError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl std::error::Error for ProxySettingError {}

pub(crate) struct ProxySettings {
    url: String,
    exceptions: String,
}

pub(crate) struct Proxy(Intercept);

fn is_loopback(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost")
        || host.parse::<IpAddr>().is_ok_and(|address| address.to_canonical().is_loopback())
}

impl ProxySettings {
    /// The lower-case variables take precedence, as in curl.
    pub fn read_environment() -> Option<Self> {
        let read_variable = |names: [&str; 2]| {
            let values = names.into_iter().filter_map(|name| std::env::var(name).ok());
            values.map(|value| value.trim().to_owned()).find(|value| !value.is_empty())
        };
        let exceptions = read_variable(["no_proxy", "NO_PROXY"]).unwrap_or_default();
        Some(Self { url: read_variable(["https_proxy", "HTTPS_PROXY"])?, exceptions })
    }

    /// Returns the proxy for `address` (`host:port`). An invalid URL is an error only where it would be used.
    pub fn find_proxy(&self, address: &str) -> io::Result<Option<Proxy>> {
        let target: Uri = format!("https://{address}").parse().map_err(io::Error::other)?;
        let intercept = |url: &str| Matcher::builder().https(url).no(&self.exceptions).build_lossy().intercept(&target);
        if is_loopback(get_host(address)) || intercept("http://proxy.invalid").is_none() {
            return Ok(None);
        }
        let proxy = intercept(&self.url)
            .filter(|proxy| proxy.uri().scheme_str() == Some("http") && !proxy.uri().to_string().contains('@'));
        let message = "HTTPS_PROXY must be http://[USER:PASSWORD@]HOST[:PORT], with special characters percent-encoded";
        proxy.map(|proxy| Some(Proxy(proxy))).ok_or_else(|| io::Error::other(ProxySettingError(message.into())))
    }
}

/// Returns the length and the status of the response at the start of `bytes`, or `None` if it is incomplete.
fn parse_response(bytes: &[u8]) -> io::Result<Option<(usize, u16)>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut response = httparse::Response::new(&mut headers);
    Ok(match response.parse(bytes).map_err(io::Error::other)? {
        httparse::Status::Complete(byte_count) => Some((byte_count, response.code.unwrap_or_default())),
        httparse::Status::Partial => None,
    })
}

impl Proxy {
    pub fn format_address(&self) -> String {
        format!("{}:{}", self.0.uri().host().unwrap_or_default(), self.0.uri().port_u16().unwrap_or(80))
    }

    pub async fn open_tunnel(&self, target: &str) -> io::Result<TcpStream> {
        let address = self.format_address();
        match self.request_tunnel(&address, target).await {
            Ok((socket, 200..300)) => Ok(socket),
            Ok((_, status @ (401 | 407))) => Err(io::Error::other(ProxySettingError(format!(
                "the proxy {address} answered {status}: HTTPS_PROXY needs a valid user and password"
            )))),
            Ok((_, status)) => {
                Err(io::Error::other(format!("the proxy {address} answered {status} to CONNECT {target}")))
            }
            Err(error) => Err(io::Error::new(error.kind(), format!("cannot use the proxy {address}: {error}"))),
        }
    }

    /// Returns the response's status. A TLS server sends nothing first, so no byte of the tunnel is read here.
    async fn request_tunnel(&self, address: &str, target: &str) -> io::Result<(TcpStream, u16)> {
        let mut socket = connect_socket(address).await?;
        let credentials = self.0.basic_auth().and_then(|value| value.to_str().ok());
        let header = credentials.map(|value| format!("Proxy-Authorization: {value}\r\n")).unwrap_or_default();
        socket.write_all(format!("CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n{header}\r\n").as_bytes()).await?;
        let (mut bytes, mut limited) = (Vec::new(), socket.take(MAX_RESPONSE_BYTES));
        while limited.read_buf(&mut bytes).await? > 0 {
            while let Some((byte_count, status)) = parse_response(&bytes)? {
                if !INTERIM_STATUSES.contains(&status) {
                    return Ok((limited.into_inner(), status));
                }
                bytes.drain(..byte_count);
            }
        }
        Err(io::Error::new(io::ErrorKind::UnexpectedEof, "its response to CONNECT is incomplete or too long"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn skip_interim_responses() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let matcher = Matcher::builder().https(format!("http://{}", listener.local_addr().unwrap())).build_lossy();
        let proxy = Proxy(matcher.intercept(&"https://node.invalid".parse().unwrap()).unwrap());
        let answering = async {
            let (mut socket, _) = listener.accept().await.unwrap();
            let responses = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 102 Processing\r\n\r\nHTTP/1.1 200 OK\r\n\r\n";
            socket.write_all(responses.as_bytes()).await.unwrap();
            socket
        };
        tokio::join!(proxy.open_tunnel("node.invalid:1"), answering).0.unwrap();
    }
}
