//! The nginx caches of a local benchmark, with the configuration that `cache config` prints.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, geteuid, kill_process, set_parent_process_death_signal};
use rustix::thread::{CpuSet, sched_setaffinity};
use shardfold_client::Client;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::protocol::access::AccessChange;

use crate::deploy::cache::{CacheOptions, format_nginx_config};

/// Dropping it stops the process.
pub struct LocalCache(Child);

fn build_cache_error(cause: impl std::fmt::Display) -> Error {
    Error::new(ErrorCode::InvalidArgument, format!("--caches cannot run nginx from PATH: {cause}"))
}

fn find_unused_address() -> io::Result<SocketAddr> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()
}

impl LocalCache {
    /// Starts a cache in the new `directory`, and offers it to all sites. Empty `cores` leaves it unpinned.
    pub async fn start(operator: &Client, directory: &Path, cores: &[usize], max_size: u64) -> Result<Self> {
        let listen = find_unused_address().map_err(build_cache_error)?;
        let options = CacheOptions { listen, directory: directory.to_owned(), max_size, parent: None };
        let configuration = format_nginx_config(&operator.get_directory().await?.0, &options)?;
        let mut cache = Self::spawn_process(directory, &configuration, cores).map_err(build_cache_error)?;
        while tokio::net::TcpStream::connect(listen).await.is_err() {
            if let Some(status) = cache.0.try_wait().map_err(build_cache_error)? {
                return Err(build_cache_error(status));
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        operator.change_access(AccessChange::AddCache { url: format!("http://{listen}") }).await?;
        Ok(cache)
    }

    fn spawn_process(directory: &Path, configuration: &str, cores: &[usize]) -> io::Result<Self> {
        let path = std::path::absolute(directory.join("nginx.conf"))?;
        std::fs::create_dir(directory)?;
        std::fs::write(&path, configuration)?;
        // Root's workers otherwise run as a user who cannot enter the cluster's directory.
        let directives = if geteuid().is_root() { "daemon off; user root;" } else { "daemon off;" };
        let mut command = Command::new("nginx");
        command.args(["-e", "stderr", "-g", directives, "-c"]).arg(path).stdout(Stdio::null());
        let mut core_set = CpuSet::new();
        cores.iter().for_each(|&core| core_set.set(core));
        let configure_child = move || {
            // SIGKILL would leave the workers running.
            set_parent_process_death_signal(Some(Signal::TERM))?;
            if core_set.count() > 0 { Ok(sched_setaffinity(None, &core_set)?) } else { Ok(()) }
        };
        // SAFETY: the closure only makes system calls, and allocates nothing.
        unsafe { command.pre_exec(configure_child) }.spawn().map(Self)
    }
}

impl Drop for LocalCache {
    fn drop(&mut self) {
        if matches!(self.0.try_wait(), Ok(None)) && kill_process(Pid::from_child(&self.0), Signal::TERM).is_ok() {
            let _ = self.0.wait();
        }
    }
}
