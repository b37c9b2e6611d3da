//! Sinks on one core, fed by one sender thread for each connection on other cores. Only the sink's CPU time counts.

use std::io::{BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustls::crypto::cipher::{self, Iv};
use rustls::crypto::{CryptoProvider, aws_lc_rs as provider};
use rustls::{ClientConfig, ClientConnection, ConnectionTrafficSecrets, ServerConfig, ServerConnection};
use serde_json::{Value, json};
use shardfold_transport::GcmKey;
use socket2::SockRef;

use crate::read_thread_cpu_time;

const UNTUNED_READ_BYTES: usize = 256 << 10;
const RECORD_PLAINTEXT_BYTES: usize = 16 << 10;
const RECORD_HEADER_BYTES: usize = 5;
/// The header, the plaintext, the content type and the tag.
const RECORD_BYTES: usize = RECORD_HEADER_BYTES + RECORD_PLAINTEXT_BYTES + 1 + 16;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum SinkKind {
    /// One thread for each connection: a blocking rustls stream over a buffered socket, 256 KiB reads, default socket
    /// buffers.
    Untuned,
    /// One thread that reads whole records from each connection in turn and decrypts them in the read buffer.
    Tuned,
    /// The tuned sink without the decryption: the cost of the kernel alone.
    Kernel,
}

#[derive(clap::Args)]
pub struct SinkOptions {
    kind: SinkKind,
    #[arg(long, default_value_t = 64)]
    connection_count: usize,
    #[arg(long, default_value_t = 16.0)]
    total_gb: f64,
    /// TLS records in one read of the tuned sink.
    #[arg(long, default_value_t = 16)]
    read_record_count: usize,
    /// Reads in one turn of a connection.
    #[arg(long, default_value_t = 8)]
    turn_read_count: usize,
    /// How many turns are requested ahead, which keeps the bytes in flight in cache. With 0, senders need no request.
    #[arg(long, default_value_t = 8)]
    requested_turn_count: usize,
}

impl SinkOptions {
    fn get_turn_bytes(&self) -> usize {
        self.turn_read_count * self.read_record_count * RECORD_PLAINTEXT_BYTES
    }

    fn get_turns_per_connection(&self) -> usize {
        ((self.total_gb * 1e9) as usize / self.connection_count).div_ceil(self.get_turn_bytes())
    }

    fn is_requested(&self) -> bool {
        self.kind != SinkKind::Untuned && self.requested_turn_count > 0
    }
}

/// The sink takes the first core of the process's affinity mask, and the senders take the others.
pub fn measure_sink(options: &SinkOptions) -> anyhow::Result<Value> {
    let mut sender_cores = sched_getaffinity(None)?;
    ensure!(sender_cores.count() > 1, "the sink and its senders need at least 2 cores");
    let first_core = (0..CpuSet::MAX_CPU).find(|&core| sender_cores.is_set(core)).context("no core is available")?;
    let mut sink_cores = CpuSet::new();
    sink_cores.set(first_core);
    sender_cores.unset(first_core);

    let (client_config, server_config) = build_configs()?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    thread::scope(|scope| {
        sched_setaffinity(None, &sender_cores)?;
        let mut connections = Vec::new();
        for _ in 0..options.connection_count {
            let (socket, config) = (TcpStream::connect(listener.local_addr()?)?, client_config.clone());
            scope.spawn(move || send_turns(socket, config, options).expect("a sender failed"));
            let (mut socket, mut session) = (listener.accept()?.0, ServerConnection::new(server_config.clone())?);
            socket.set_nodelay(true)?;
            while session.is_handshaking() {
                session.complete_io(&mut socket)?;
            }
            connections.push((socket, session));
        }
        sched_setaffinity(None, &sink_cores)?;
        let started_at = Instant::now();
        let cpu_time = match options.kind {
            SinkKind::Untuned => receive_untuned(connections, options)?,
            _ => receive_tuned(connections, options)?,
        };
        let total_gb =
            (options.connection_count * options.get_turns_per_connection() * options.get_turn_bytes()) as f64 / 1e9;
        Ok(json!({
            "gb_per_second": total_gb / started_at.elapsed().as_secs_f64(),
            "gb_per_cpu_second": total_gb / cpu_time.as_secs_f64(),
        }))
    })
}

fn build_configs() -> anyhow::Result<(Arc<ClientConfig>, Arc<ServerConfig>)> {
    let cipher_suites = vec![provider::cipher_suite::TLS13_AES_128_GCM_SHA256];
    let provider = Arc::new(CryptoProvider { cipher_suites, ..provider::default_provider() });
    let rcgen::CertifiedKey { cert, signing_key } = rcgen::generate_simple_self_signed(["sink".into()])?;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(cert.der().clone())?;
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(vec![cert.der().clone()], signing_key.into())?;
    server.send_tls13_tickets = 0;
    server.enable_secret_extraction = true;
    Ok((Arc::new(client), Arc::new(server)))
}

/// A request is one byte outside TLS. The first one also starts an unrequested stream.
fn send_turns(mut socket: TcpStream, config: Arc<ClientConfig>, options: &SinkOptions) -> anyhow::Result<()> {
    static PLAINTEXT: [u8; 16 * RECORD_PLAINTEXT_BYTES] = [1; _];
    socket.set_nodelay(true)?;
    let mut session = ClientConnection::new(config, "sink".try_into()?)?;
    session.set_buffer_limit(None);
    while session.is_handshaking() || session.wants_write() {
        session.complete_io(&mut socket)?;
    }
    for turn_index in 0..options.get_turns_per_connection() {
        if turn_index == 0 || options.is_requested() {
            socket.read_exact(&mut [0])?;
        }
        for offset in (0..options.get_turn_bytes()).step_by(PLAINTEXT.len()) {
            session.writer().write_all(&PLAINTEXT[..PLAINTEXT.len().min(options.get_turn_bytes() - offset)])?;
            while session.wants_write() {
                session.write_tls(&mut socket)?;
            }
        }
    }
    Ok(())
}

/// Gives rustls buffered reads and direct writes.
struct BufferedSocket(BufReader<TcpStream>);

impl Read for BufferedSocket {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for BufferedSocket {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.get_mut().write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

fn receive_untuned(connections: Vec<(TcpStream, ServerConnection)>, options: &SinkOptions) -> anyhow::Result<Duration> {
    let receive_stream = |(mut socket, session): (TcpStream, ServerConnection)| {
        socket.write_all(&[0])?;
        let socket = BufferedSocket(BufReader::with_capacity(UNTUNED_READ_BYTES, socket));
        let (mut stream, mut buffer) = (rustls::StreamOwned::new(session, socket), vec![0; UNTUNED_READ_BYTES]);
        for _ in 0..options.get_turns_per_connection() * options.get_turn_bytes() / UNTUNED_READ_BYTES {
            stream.read_exact(&mut buffer)?;
        }
        anyhow::Ok(read_thread_cpu_time())
    };
    ensure!(options.get_turn_bytes().is_multiple_of(UNTUNED_READ_BYTES), "a turn must be a multiple of 256 KiB");
    thread::scope(|scope| {
        let threads: Vec<_> =
            connections.into_iter().map(|connection| scope.spawn(move || receive_stream(connection))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a receiver panicked")).sum()
    })
}

struct RecordStream {
    socket: TcpStream,
    key: GcmKey,
    iv: Iv,
    sequence_number: u64,
}

fn receive_tuned(connections: Vec<(TcpStream, ServerConnection)>, options: &SinkOptions) -> anyhow::Result<Duration> {
    let mut streams = Vec::new();
    for (mut socket, session) in connections {
        let (sequence_number, ConnectionTrafficSecrets::Aes128Gcm { key, iv }) =
            session.dangerous_extract_secrets()?.rx
        else {
            bail!("the cipher suite is not AES-128-GCM");
        };
        // A whole turn fits the receive window, so its transmission never runs in the sink's system calls.
        SockRef::from(&socket).set_recv_buffer_size(2 * options.get_turn_bytes())?;
        if !options.is_requested() {
            socket.write_all(&[0])?;
        }
        streams.push(RecordStream { socket, key: GcmKey::new(key.as_ref()), iv, sequence_number });
    }
    let turn_count = streams.len() * options.get_turns_per_connection();
    let mut buffer = vec![0; options.read_record_count * RECORD_BYTES];
    let (mut requested_count, started_at) = (0, read_thread_cpu_time());
    for turn_index in 0..turn_count {
        while options.is_requested() && requested_count < turn_count.min(turn_index + options.requested_turn_count) {
            streams[requested_count % options.connection_count].socket.write_all(&[0])?;
            requested_count += 1;
        }
        let stream = &mut streams[turn_index % options.connection_count];
        for _ in 0..options.turn_read_count {
            stream.socket.read_exact(&mut buffer)?;
            for record in buffer.chunks_mut(RECORD_BYTES).filter(|_| options.kind == SinkKind::Tuned) {
                let (header, body) = record.split_at_mut(RECORD_HEADER_BYTES);
                let nonce = cipher::Nonce::new(&stream.iv, stream.sequence_number).0;
                stream.key.decrypt_in_place(nonce, header, body).context("a record does not authenticate")?;
                stream.sequence_number += 1;
            }
        }
    }
    Ok(read_thread_cpu_time() - started_at)
}
