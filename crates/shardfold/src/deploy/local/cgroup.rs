//! A memory cgroup for one node, nested in the cgroup of the caller, so that the caller's own limits still apply.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use shardfold_config::read_text;
use shardfold_core::error::{Error, Result};

use crate::deploy::{build_argument_error, build_file_error};

const V1_MOUNT_POINT: &str = "/sys/fs/cgroup/memory";
const V2_MOUNT_POINT: &str = "/sys/fs/cgroup";
/// Version 2 allows no process in a cgroup that has limited children, so the caller moves to this child.
const V2_LAUNCHER_NAME: &str = "shardfold-launcher";

pub struct MemoryCgroup {
    pub path: PathBuf,
}

impl MemoryCgroup {
    /// Creates a cgroup without swap, limited to `limit` bytes.
    pub fn create(limit: u64) -> Result<Self> {
        Self::create_child(limit).map_err(|error| {
            let remedy = "run as root or under `systemd-run --user --scope -p Delegate=yes`";
            Error::new(error.code, format!("--enforce-memory needs a writable memory cgroup; {remedy}: {error}"))
        })
    }

    fn create_child(limit: u64) -> Result<Self> {
        let path = prepare_parent()?.join(format!("shardfold-{:016x}", rand::random::<u64>()));
        fs::create_dir(&path).map_err(build_file_error("create", &path))?;
        let cgroup = Self { path };
        // Version 1 counts socket buffers only once they have a limit, and counts them apart from other memory.
        let (limit_names, swap_name): (&[&str], _) = match cgroup.is_version_1() {
            true => (&["memory.limit_in_bytes", "memory.kmem.tcp.limit_in_bytes"], "memory.swappiness"),
            false => (&["memory.max"], "memory.swap.max"),
        };
        let limited = limit_names.iter().try_for_each(|name| write_control(&cgroup.path.join(name), limit));
        limited.inspect_err(|_| cgroup.remove())?;
        // A kernel without swap accounting lacks this file.
        let _ = write_control(&cgroup.path.join(swap_name), 0);
        Ok(cgroup)
    }

    fn is_version_1(&self) -> bool {
        self.path.starts_with(V1_MOUNT_POINT)
    }

    /// Opens the file to which a process writes `0` to join.
    pub fn open_process_list(&self) -> Result<File> {
        let path = self.path.join("cgroup.procs");
        File::options().write(true).open(&path).map_err(build_file_error("open", &path))
    }

    /// Returns the highest charge, with page cache. In version 1 it is the sum of two peaks: memory and socket buffers.
    pub fn read_peak_bytes(&self) -> Result<u64> {
        let names: &[&str] = match self.is_version_1() {
            true => &["memory.max_usage_in_bytes", "memory.kmem.tcp.max_usage_in_bytes"],
            false => &["memory.peak"],
        };
        let read_counter =
            |path: PathBuf| read_text(&path)?.trim().parse::<u64>().map_err(build_file_error("parse", &path));
        names.iter().map(|name| read_counter(self.path.join(name))).sum()
    }

    pub fn read_oom_kill_count(&self) -> Result<u64> {
        let path = self.path.join(if self.is_version_1() { "memory.oom_control" } else { "memory.events" });
        let count = read_text(&path)?.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok());
        count.ok_or("it has no oom_kill counter").map_err(build_file_error("parse", &path))
    }

    /// Removes the cgroup if it exists and has no process.
    pub fn remove(&self) {
        let _ = fs::remove_dir(&self.path);
    }
}

fn write_control(path: &Path, value: impl ToString) -> Result<()> {
    fs::write(path, value.to_string()).map_err(build_file_error("write", path))
}

/// Returns the caller's memory cgroup, ready for limited children.
fn prepare_parent() -> Result<PathBuf> {
    let memberships = read_text(Path::new("/proc/self/cgroup"))?;
    let find_path = |controller: &str| {
        memberships.lines().find_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
            controllers.split(',').any(|name| name == controller).then_some(path)
        })
    };
    if let Some(path) = find_path("memory") {
        return Ok(Path::new(V1_MOUNT_POINT).join(path));
    }
    let path = find_path("").ok_or_else(|| build_argument_error("this process is in no memory cgroup"))?;
    let parent = Path::new(V2_MOUNT_POINT).join(path.strip_suffix(V2_LAUNCHER_NAME).unwrap_or(path));
    let subtree_control = parent.join("cgroup.subtree_control");
    if !read_text(&subtree_control)?.contains("memory") {
        let launcher = parent.join(V2_LAUNCHER_NAME);
        fs::create_dir_all(&launcher).map_err(build_file_error("create", &launcher))?;
        write_control(&launcher.join("cgroup.procs"), 0)?;
        write_control(&subtree_control, "+memory")?;
    }
    Ok(parent)
}
