//! Serves the parts of objects to HTTP caches, on the aggregator's own port.
//!
//! A path ends in a code that needs the object's key, so only a reader can make a cache ask for it. Every other
//! request gets the same 404 and ends its connection. HTTP libraries cannot use `sendfile`, hence the own responses.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardfold_core::download::object::PartPath;
use shardfold_core::download::order::Priority;
use shardfold_core::download::tree::count_blocks;
use shardfold_core::ids::RoundId;
use shardfold_core::sum_name::{SumKey, SumKind, SumName};
use shardfold_transport::read_round_trip;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::watch;
use tokio::time::timeout;

use super::Downloads;
use super::object::{Object, take_run};
use super::sender::{Sender, reset_full_socket};
use crate::assignment_lag::retry_on_assignment;
use crate::reply::WRITE_TIMEOUT;
use crate::store::StoredSum;

const MAX_REQUEST_BYTES: usize = 4096;
const MAX_HEADER_COUNT: usize = 64;
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const NOT_FOUND: &str = "404 Not Found";
const UNAVAILABLE: &str = "503 Service Unavailable";

/// All that serving caches needs from the rest of the aggregator. A cache has no identity, so these check no access.
pub trait ResultSource {
    /// Returns the round's sum of `preferred_kind` or, without one, its result.
    fn find_listed_result(&self, round: RoundId, preferred_kind: SumKind) -> Option<SumName>;

    fn find_durable_sum(&self, key: SumKey) -> Option<StoredSum>;

    fn subscribe_to_assignments(&self) -> watch::Receiver<()>;
}

struct Request {
    /// `None` unless the request is a `GET` of a well-formed path.
    path: Option<PartPath>,
    is_persistent: bool,
}

/// Returns whether the first byte, which has arrived, starts a `GET` instead of a TLS record.
pub async fn is_http_request(socket: &TcpStream) -> io::Result<bool> {
    let mut first_byte = [0];
    socket.peek(&mut first_byte).await.map(|_| first_byte == *b"G")
}

/// `admission` is dropped once the peer has shown a valid path.
pub async fn serve_cache(
    downloads: &Downloads,
    source: &impl ResultSource,
    mut socket: TcpStream,
    admission: impl Send,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let (round_trip, mut received) = (read_round_trip(&socket)?, Vec::new());
    let (mut reader, mut writer) = socket.split();
    let mut request = timeout(FIRST_REQUEST_TIMEOUT, read_request(&mut reader, &mut received)).await??;
    if let Err(status) = wait_for_object(downloads, source, &request).await {
        return send_refusal(&mut writer, status).await;
    }
    let permit = downloads.cache_permits.try_acquire();
    let Some(slot) = permit.iter().find_map(|_| downloads.queue.add_connection(Priority::default(), round_trip)) else {
        return send_refusal(&mut writer, UNAVAILABLE).await;
    };
    drop(admission);
    let sender = Sender::new(downloads, slot);
    let serving = async {
        loop {
            let (path, object) = match wait_for_object(downloads, source, &request).await {
                Ok(found) => found,
                Err(status) => return send_refusal(&mut writer, status).await,
            };
            run_with_polls(&sender, reader.as_ref(), send_part(downloads, &sender, &mut writer, path, &object)).await?;
            if !request.is_persistent {
                writer.shutdown().await?;
            }
            let reading = async { timeout(WRITE_TIMEOUT, read_request(&mut reader, &mut received)).await? };
            request = run_with_polls(&sender, writer.as_ref(), reading).await?;
        }
    };
    let outcome = serving.await;
    reset_full_socket(&socket).and(outcome)
}

async fn run_with_polls<T>(
    sender: &Sender<'_>,
    socket: &TcpStream,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let poll_socket = async || -> io::Result<Infallible> {
        loop {
            sender.wait_for_poll().await?;
            sender.poll_socket(socket)?;
        }
    };
    tokio::select! {
        outcome = work => outcome,
        Err(error) = poll_socket() => Err(error),
    }
}

/// `received` keeps the bytes after the request.
async fn read_request(reader: &mut ReadHalf<'_>, received: &mut Vec<u8>) -> io::Result<Request> {
    loop {
        if let Some((request, length)) = parse_request(received)? {
            received.drain(..length);
            return Ok(request);
        }
        received.reserve(MAX_REQUEST_BYTES / 8);
        if reader.take((MAX_REQUEST_BYTES - received.len()) as u64).read_buf(received).await? == 0 {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "an HTTP request is incomplete or too long"));
        }
    }
}

/// Returns the request and its length, if it is complete.
fn parse_request(bytes: &[u8]) -> io::Result<Option<(Request, usize)>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut request = httparse::Request::new(&mut headers);
    let httparse::Status::Complete(length) = request.parse(bytes).map_err(io::Error::other)? else { return Ok(None) };
    let path = request.path.filter(|_| request.method == Some("GET")).and_then(PartPath::parse);
    Ok(Some((Request { path, is_persistent: request.version == Some(1) }, length)))
}

/// A reader can learn of a commit before the holder does. The error is an HTTP status.
async fn wait_for_object(
    downloads: &Downloads,
    source: &impl ResultSource,
    request: &Request,
) -> Result<(PartPath, Arc<Object>), &'static str> {
    let path = request.path.ok_or(NOT_FOUND)?;
    retry_on_assignment(source.subscribe_to_assignments(), || find_object(downloads, source, path))
        .await
        .map(|object| (path, object))
}

fn find_object(downloads: &Downloads, source: &impl ResultSource, path: PartPath) -> Result<Arc<Object>, &'static str> {
    let objects = &downloads.objects;
    // Only its code tells whether a path names the served or the unrounded results.
    let authenticate = |preferred_kind| {
        let find_result = |round| source.find_listed_result(round, preferred_kind).ok_or(NOT_FOUND);
        let sum_key = SumKey { name: find_result(path.object.round)?, slice: path.object.slice };
        let reference = path.object.reference.map(find_result).transpose()?;
        let key = objects.derive_key(sum_key, path.object.format, reference);
        path.is_authentic(key).then_some((sum_key, reference, key)).ok_or(NOT_FOUND)
    };
    let (sum_key, reference, key) = authenticate(SumKind::Final).or_else(|_| authenticate(SumKind::Unrounded))?;
    let stored = source.find_durable_sum(sum_key).ok_or(NOT_FOUND)?;
    if path.locate_blocks(count_blocks(stored.sum.byte_count)).is_empty() {
        return Err(NOT_FOUND);
    }
    let reference = (reference.and_then(|name| source.find_durable_sum(SumKey { name, ..sum_key })))
        .filter(|reference| reference.sum.byte_count == stored.sum.byte_count);
    objects.get_object(key, &stored, reference.as_ref(), path.object.format).ok_or(UNAVAILABLE)
}

async fn send_refusal(writer: &mut WriteHalf<'_>, status: &str) -> io::Result<()> {
    let head =
        format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\nCache-Control: no-store\r\nConnection: close\r\n\r\n");
    timeout(WRITE_TIMEOUT, writer.write_all(head.as_bytes())).await?
}

async fn send_part(
    downloads: &Downloads,
    sender: &Sender<'_>,
    writer: &mut WriteHalf<'_>,
    path: PartPath,
    object: &Arc<Object>,
) -> io::Result<()> {
    let sum = object.spec.stored.sum;
    let (mut blocks, run_length) =
        (path.locate_blocks(count_blocks(sum.byte_count)), downloads.queue.get_max_run_length());
    let runs: Vec<_> = std::iter::from_fn(|| take_run(&mut blocks, run_length)).collect();
    let Ok(Some(extents)) = timeout(WRITE_TIMEOUT, object.build_extents(&runs)).await else {
        downloads.objects.remove_sum(sum.key);
        return send_refusal(writer, UNAVAILABLE).await;
    };
    let length: u64 = extents.iter().map(|extent| extent.count_bytes()).sum();
    let head = format!(
        "HTTP/1.1 200 OK\r\nContent-Length: {length}\r\nContent-Type: application/octet-stream\r\n\
         Cache-Control: public, max-age=86400, immutable\r\n\r\n"
    );
    timeout(WRITE_TIMEOUT, writer.write_all(head.as_bytes())).await??;
    for extent in extents {
        sender.wait_for_space(writer.as_ref(), extent.count_bytes()).await?;
        sender.slot.wait_for_grant(extent.count_bytes()).await;
        downloads.cache_bytes.fetch_add(extent.count_bytes(), Ordering::Relaxed);
        sender.send_extent(writer.as_ref(), object, extent).await?;
        sender.finish_turn(writer.as_ref())?;
    }
    Ok(())
}
