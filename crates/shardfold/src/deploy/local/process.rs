//! One node's process. The process holds a lock on its `pid` file, so a reused process ID is never mistaken for it.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use procfs::process::{Process, StatFlags};
use rustix::process::{Pid, Signal};
use serde::{Deserialize, Serialize};
use shardfold_config::{AggregatorConfig, read_text};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::NodeName;
use shardfold_core::settings::NodeRole;

use super::cgroup::MemoryCgroup;
use crate::build_self_command;
use crate::deploy::build_file_error;
use crate::deploy::directory::CONFIG_FILE_NAME;
use crate::output::format_variant;

const LOG_TAIL_BYTES: u64 = 1000;
/// How long an exiting process gets to close the rest of its files.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

/// How nodes are started.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LaunchOptions {
    pub enforce_memory: bool,
    /// The cores that aggregators may use. Empty allows all.
    pub aggregator_cores: Vec<usize>,
    /// Kills the nodes when the launching process exits. It is not stored.
    #[serde(skip)]
    pub stops_with_parent: bool,
}

#[derive(Clone)]
pub struct LocalNode {
    pub name: NodeName,
    pub role: NodeRole,
    pub path: PathBuf,
}

impl LocalNode {
    pub fn get_config_path(&self) -> PathBuf {
        self.path.join(CONFIG_FILE_NAME)
    }

    /// Keeps other commands from probing or writing the `pid` file until the result is dropped.
    fn lock_directory(&self) -> Result<File> {
        let directory = File::open(&self.path).map_err(build_file_error("open", &self.path))?;
        directory.lock().map_err(build_file_error("lock", &self.path))?;
        Ok(directory)
    }

    /// Returns the locked `pid` file, or `None` if the node is running.
    fn try_lock_pid_file(&self) -> Result<Option<File>> {
        let path = self.path.join("pid");
        let file = File::options().read(true).append(true).create(true).open(&path);
        let file = file.map_err(build_file_error("open", &path))?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(build_file_error("lock", &path)(error)),
        }
    }

    /// Returns the process ID, or `None` if the node is not running.
    pub fn get_pid(&self) -> Result<Option<u32>> {
        let _directory_lock = self.lock_directory()?;
        if let Some(pid_file) = self.try_lock_pid_file()? {
            // Closing is not enough: a concurrent fork may hold a duplicate until it executes its program.
            let _ = pid_file.unlock();
            return Ok(None);
        }
        let path = self.path.join("pid");
        read_text(&path)?.trim().parse().map(Some).map_err(build_file_error("parse", &path))
    }

    /// Starts the node in its own session, unless it is running. Returns whether it started it.
    pub fn start_process(&self, options: &LaunchOptions) -> Result<bool> {
        let _directory_lock = self.lock_directory()?;
        let Some(mut pid_file) = self.try_lock_pid_file()? else { return Ok(false) };
        self.remove_runtime_state();
        let (log_path, pid_path) = (self.path.join("log"), self.path.join("pid"));
        let open_log =
            || File::options().append(true).create(true).open(&log_path).map_err(build_file_error("open", &log_path));
        let mut command = build_self_command()?;
        command.arg(format_variant(&self.role)).arg("--config").arg(self.get_config_path());
        // The lock belongs to the open file, so it lasts as long as the node's standard input.
        command.stdin(pid_file.try_clone().map_err(build_file_error("open", &pid_path))?);
        command.stdout(open_log()?).stderr(open_log()?);

        let is_aggregator = self.role == NodeRole::Aggregator;
        let process_list = (is_aggregator && options.enforce_memory).then(|| self.create_cgroup()).transpose()?;
        let cores = if is_aggregator { options.aggregator_cores.clone() } else { Vec::new() };
        let stops_with_parent = options.stops_with_parent;
        // SAFETY: `configure_child` makes only system calls, which neither allocate nor take locks.
        unsafe { command.pre_exec(move || configure_child(process_list.as_ref(), &cores, stops_with_parent)) };
        let pid = spawn_with_reaper(command)
            .map_err(|error| Error::new(ErrorCode::Unavailable, format!("cannot start {}: {error}", self.name)))?;
        pid_file.write_all(format!("{pid}\n").as_bytes()).map_err(build_file_error("write", &pid_path))?;
        Ok(true)
    }

    /// Sends `signal` if the node is running, and returns whether it was.
    pub fn send_signal(&self, signal: Signal) -> Result<bool> {
        let Some(pid) = self.get_pid()?.and_then(|pid| Pid::from_raw(pid.try_into().ok()?)) else { return Ok(false) };
        match rustix::process::kill_process(pid, signal) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => Ok(true),
            Err(error) => Err(Error::new(ErrorCode::Unauthorized, format!("cannot signal {}: {error}", self.name))),
        }
    }

    /// Empties the `pid` file and removes the cgroup, unless the node is running.
    pub fn clean_up(&self) -> Result<()> {
        let _directory_lock = self.lock_directory()?;
        if let Some(pid_file) = self.try_lock_pid_file()? {
            self.remove_runtime_state();
            let _ = pid_file.unlock();
        }
        Ok(())
    }

    /// An exiting process may release the lock on its `pid` file before its port and its data directory.
    fn wait_for_exit(&self) {
        let recorded_pid = fs::read_to_string(self.path.join("pid")).ok().and_then(|text| text.trim().parse().ok());
        let started_at = Instant::now();
        while recorded_pid.is_some_and(is_exiting) && started_at.elapsed() < EXIT_TIMEOUT {
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    fn remove_runtime_state(&self) {
        self.wait_for_exit();
        let _ = fs::write(self.path.join("pid"), "");
        if let Some(cgroup) = self.find_cgroup() {
            cgroup.remove();
            let _ = fs::remove_file(self.path.join("cgroup"));
        }
    }

    /// Creates and records a cgroup, and returns its process list.
    fn create_cgroup(&self) -> Result<File> {
        let cgroup = MemoryCgroup::create(AggregatorConfig::load(&self.get_config_path())?.memory_limit)?;
        let record_path = self.path.join("cgroup");
        fs::write(&record_path, cgroup.path.as_os_str().as_encoded_bytes())
            .map_err(build_file_error("write", &record_path))?;
        cgroup.open_process_list()
    }

    pub fn find_cgroup(&self) -> Option<MemoryCgroup> {
        fs::read_to_string(self.path.join("cgroup")).ok().map(|path| MemoryCgroup { path: path.into() })
    }

    /// Returns an error that quotes the end of the log.
    pub fn build_exit_error(&self) -> Error {
        let log_path = self.path.join("log");
        let read_tail = || -> io::Result<String> {
            let log = File::open(&log_path)?;
            let length = log.metadata()?.len();
            let mut tail = vec![0; length.min(LOG_TAIL_BYTES) as usize];
            log.read_exact_at(&mut tail, length.saturating_sub(LOG_TAIL_BYTES))?;
            Ok(String::from_utf8_lossy(&tail).into_owned())
        };
        let tail = read_tail().unwrap_or_default();
        let last_line = tail.lines().last().unwrap_or_default();
        Error::new(
            ErrorCode::Unavailable,
            format!("{} exited; {} ends with: {last_line}", self.name, log_path.display()),
        )
    }
}

/// Returns whether a process has begun to exit and still has a thread that may hold files.
fn is_exiting(pid: i32) -> bool {
    Process::new(pid)
        .and_then(|process| process.stat())
        .is_ok_and(|stat| stat.flags & StatFlags::PF_EXITING.bits() != 0 && (stat.state != 'Z' || stat.num_threads > 1))
}

/// Runs between `fork` and `exec`.
fn configure_child(process_list: Option<&File>, cores: &[usize], stops_with_parent: bool) -> io::Result<()> {
    rustix::process::setsid()?;
    if let Some(process_list) = process_list {
        rustix::io::write(process_list, b"0")?;
    }
    #[cfg(target_os = "linux")]
    {
        use rustix::thread::{CpuSet, sched_setaffinity};
        if stops_with_parent {
            rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        }
        if !cores.is_empty() {
            let mut core_set = CpuSet::new();
            cores.iter().filter(|core| **core < CpuSet::MAX_CPU).for_each(|core| core_set.set(*core));
            sched_setaffinity(None, &core_set)?;
        }
    }
    Ok(())
}

/// Spawns from a thread that then waits for the child. A long-lived caller thus collects no zombies, and the
/// parent-death signal, which follows the spawning thread, comes only when the whole process exits.
fn spawn_with_reaper(mut command: Command) -> io::Result<u32> {
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::Builder::new().name("node-reaper".into()).spawn(move || {
        let child = command.spawn();
        // The command holds a descriptor of the locked `pid` file.
        drop(command);
        match child {
            Ok(mut child) => {
                let _ = sender.send(Ok(child.id()));
                let _ = child.wait();
            }
            Err(error) => drop(sender.send(Err(error))),
        }
    })?;
    receiver.recv().map_err(io::Error::other)?
}
