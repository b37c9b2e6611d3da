//! Real packet delay and loss on one machine, without a queueing discipline that the kernel may lack.
//!
//! The cluster runs on the loopback addresses of a private network namespace. A process of sites moves to a namespace of
//! its own, in which those addresses lead into a TUN device. Its threads pass each packet to a second device in the
//! cluster's namespace, half a round trip later. Both ends use CUBIC, an MTU of 1,500 and Linux's stock TCP buffer limits.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::os::unix::process::ExitStatusExt;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use clap::Args;
use rustix::process::{getegid, geteuid};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use shardfold_config::parse_duration;
use shardfold_core::error::{Error, ErrorCode, Result};

use super::workload::parse_fraction;
use crate::output::CommandResult;

const DEVICE_PREFIX: &str = "delay";
/// The largest packet with segmentation offload, and its offload header.
const MAX_PACKET_BYTES: usize = 65_536 + 64;
/// One thread passes about 200 MB/s of the small packets of many flows, and TCP takes its backlog for congestion.
const QUEUE_COUNT: usize = 8;
const TCP_BUFFER_LIMITS: [(&str, &str); 2] = [("tcp_rmem", "4096 131072 6291456"), ("tcp_wmem", "4096 16384 4194304")];

/// The path between a process and the cluster.
#[derive(Args, Clone, Copy, Default, PartialEq)]
pub struct Link {
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    pub round_trip: Duration,
    /// The fraction of packets that each direction loses
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0, value_parser = parse_fraction)]
    pub packet_loss: f64,
}

#[derive(Args)]
pub struct LinkArguments {
    #[command(flatten)]
    link: Link,
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

impl LinkArguments {
    pub fn enter_network(&self) -> Result<()> {
        if self.link == Link::default() { enter_private_network() } else { self.link.enter_network() }
    }

    pub async fn run_command(self) -> CommandResult {
        let status =
            tokio::process::Command::new(&self.command[0]).args(&self.command[1..]).kill_on_drop(true).status();
        let status = status.await.map_err(|error| {
            Error::new(ErrorCode::InvalidArgument, format!("cannot run {:?}: {error}", self.command[0]))
        })?;
        std::process::exit(status.code().unwrap_or(128 + status.signal().unwrap_or(0)))
    }
}

fn build_network_error(error: io::Error) -> Error {
    let message = format!("--round-trip and --packet-loss need network namespaces, /dev/net/tun and iproute2: {error}");
    Error::new(ErrorCode::InvalidArgument, message)
}

/// Moves the calling thread to a namespace with only a loopback device. The process must have no other thread.
pub fn enter_private_network() -> Result<()> {
    let enter_network = || {
        let (user_id, group_id) = (geteuid(), getegid());
        if !user_id.is_root() {
            create_namespace(UnshareFlags::NEWUSER)?;
            std::fs::write("/proc/self/setgroups", "deny")?;
            std::fs::write("/proc/self/uid_map", format!("0 {} 1", user_id.as_raw()))?;
            std::fs::write("/proc/self/gid_map", format!("0 {} 1", group_id.as_raw()))?;
        }
        create_network_namespace()?;
        run_ip("link set lo up")
    };
    enter_network().map_err(build_network_error)
}

impl Link {
    /// Moves the calling thread, which is in a private network, behind this link.
    pub fn enter_network(self) -> Result<()> {
        if self == Self::default() { Ok(()) } else { self.connect_namespaces().map_err(build_network_error) }
    }

    fn connect_namespaces(self) -> io::Result<()> {
        let routes = std::fs::read_to_string("/proc/thread-self/net/route")?;
        if !routes.lines().skip(1).all(|route| route.starts_with(DEVICE_PREFIX)) {
            return Err(io::Error::other("a link starts only in the private network of `bench-link -- COMMAND`"));
        }
        // A process ID has at most 22 bits.
        let (name, address) =
            (format!("{DEVICE_PREFIX}{}", std::process::id()), Ipv4Addr::from_bits(10 << 24 | std::process::id()));
        let cluster_queues = self.create_device(&name)?;
        run_ip(&format!("route add {address} dev {name} congctl cubic"))?;
        create_network_namespace()?;
        let site_queues = self.create_device(&name)?;
        run_ip(&format!("address add {address} dev {name}"))?;
        run_ip(&format!("route add 127.0.0.0/8 dev {name} congctl cubic"))?;
        for (cluster_queue, site_queue) in cluster_queues.into_iter().zip(site_queues) {
            self.start_forwarding(cluster_queue.clone(), site_queue.clone());
            self.start_forwarding(site_queue, cluster_queue);
        }
        Ok(())
    }

    /// The device exists until all its queues are closed. The kernel keeps each flow on one queue.
    fn open_queue(name: &str) -> io::Result<Arc<File>> {
        let device = File::options().read(true).write(true).open("/dev/net/tun")?;
        // SAFETY: `ifreq` is plain data, for which zero bytes are valid.
        let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
        request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(target, byte)| *target = byte as libc::c_char);
        request.ifr_ifru.ifru_flags =
            (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR | libc::IFF_MULTI_QUEUE) as libc::c_short;
        let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4);
        // SAFETY: TUNSETIFF takes a pointer to an `ifreq`, and TUNSETOFFLOAD takes an integer.
        let has_failed = unsafe {
            libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) != 0
                || libc::ioctl(device.as_raw_fd(), libc::TUNSETOFFLOAD, offloads) != 0
        };
        if has_failed {
            return Err(io::Error::last_os_error());
        }
        Ok(Arc::new(device))
    }

    fn create_device(self, name: &str) -> io::Result<Vec<Arc<File>>> {
        let queues = (0..QUEUE_COUNT).map(|_| Self::open_queue(name)).collect::<io::Result<_>>()?;
        // Offload passes a burst of segments as one packet, as a network card takes them. A loss must hit one segment.
        let segment_count = if self.packet_loss > 0.0 { 1 } else { 64 };
        std::fs::write(format!("/proc/sys/net/ipv4/conf/{name}/route_localnet"), "1")?;
        run_ip(&format!("link set {name} mtu 1500 txqueuelen 30000 gso_max_segs {segment_count} up"))?;
        Ok(queues)
    }

    fn start_forwarding(self, source: Arc<File>, destination: Arc<File>) {
        // TCP's windows bound the packets in flight.
        let (sender, receiver) = mpsc::channel::<(Instant, Vec<u8>)>();
        std::thread::spawn(move || {
            let mut buffer = vec![0; MAX_PACKET_BYTES];
            while let Ok(length) = (&*source).read(&mut buffer) {
                if !rand::random_bool(self.packet_loss) {
                    let _ = sender.send((Instant::now() + self.round_trip / 2, buffer[..length].to_vec()));
                }
            }
        });
        std::thread::spawn(move || {
            for (due_at, packet) in receiver {
                std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
                // A packet that the kernel refuses is lost.
                let _ = (&*destination).write(&packet);
            }
        });
    }
}

fn create_namespace(flags: UnshareFlags) -> io::Result<()> {
    // SAFETY: only unsharing the descriptor table can invalidate another thread's descriptors, and no caller does that.
    Ok(unsafe { unshare_unsafe(flags) }?)
}

fn create_network_namespace() -> io::Result<()> {
    create_namespace(UnshareFlags::NEWNET)?;
    TCP_BUFFER_LIMITS.iter().try_for_each(|(name, value)| std::fs::write(format!("/proc/sys/net/ipv4/{name}"), value))
}

fn run_ip(arguments: &str) -> io::Result<()> {
    let output = std::process::Command::new("ip").args(arguments.split(' ')).output()?;
    let message = format!("ip {arguments}: {}", String::from_utf8_lossy(&output.stderr).trim_end());
    if output.status.success() { Ok(()) } else { Err(io::Error::other(message)) }
}
