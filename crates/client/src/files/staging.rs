//! An output that is being written. It lives in a hidden directory and is renamed into position when it is whole.
//!
//! The directory's `progress` file lists the finished slices, so that a later process can resume. It is only a hint,
//! and is not synced: a resumed slice is read back and verified.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, Result};
use shardfold_core::ids::SliceIndex;
use shardfold_core::layout::Layout;

use super::build_file_error;
use super::direct::DirectFile;
use super::output::{OutputPlan, PlannedFile};
use super::tensor_set::{INDEX_NAME, SINGLE_FILE_NAME, read_index};
use crate::page_buffer::PAGE_BYTES;
use crate::source::{RangeSink, RangeSource};

const PROGRESS_FORMAT_VERSION: u32 = 1;
const PROGRESS_NAME: &str = "progress";
const DATA_NAME: &str = "data";

pub(crate) struct StagedOutput {
    path: PathBuf,
    staging_directory: PathBuf,
    plan: OutputPlan,
    files: Vec<DirectFile>,
    /// Locked for as long as this value lives.
    progress_file: File,
    /// The slices that an earlier process reported as written.
    pub resumable_slices: BTreeSet<SliceIndex>,
}

impl StagedOutput {
    /// Creates the staging files for `path`, or reopens them if they are for the same `content_id`.
    pub fn open(path: &Path, layout: &Layout, content_id: Digest) -> Result<Self> {
        let plan = OutputPlan::new(path, layout, &content_id.to_string()[..12]);
        let plan = plan.map_err(|cause| build_file_error(path, cause))?;
        let mut output = Self::lock_staging_directory(path, plan).map_err(|error| build_write_error(path, error))?;
        if let Err(error) = output.open_files(content_id) {
            output.discard();
            return Err(build_write_error(path, error));
        }
        Ok(output)
    }

    /// Fails, without creating anything, if `open` would refuse the name of `path` or cannot write to its directory.
    pub fn check_path(path: &Path, layout: &Layout) -> Result<()> {
        OutputPlan::new(path, layout, "").map_err(|cause| build_file_error(path, cause))?;
        let check_access = || -> io::Result<()> {
            // The empty file name leaves a trailing slash, which only a directory matches.
            let directory = locate_staging_directory(&std::path::absolute(path)?).with_file_name("");
            Ok(rustix::fs::access(directory, rustix::fs::Access::WRITE_OK)?)
        };
        check_access().map_err(|error| build_write_error(path, error))
    }

    fn lock_staging_directory(path: &Path, plan: OutputPlan) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let staging_directory = locate_staging_directory(&path);
        match fs::create_dir(&staging_directory) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let progress_path = staging_directory.join(PROGRESS_NAME);
        let progress_file = File::options().read(true).append(true).create(true).open(progress_path)?;
        match progress_file.try_lock() {
            // A file without links belongs to a process that finished between the open and the lock.
            Ok(()) if progress_file.metadata()?.nlink() > 0 => {}
            Ok(()) | Err(TryLockError::WouldBlock) => return Err(io::Error::other("another fetch is writing it")),
            Err(TryLockError::Error(error)) => return Err(error),
        }
        Ok(Self { path, staging_directory, plan, files: Vec::new(), progress_file, resumable_slices: BTreeSet::new() })
    }

    fn open_files(&mut self, content_id: Digest) -> io::Result<()> {
        let data_directory = self.staging_directory.join(DATA_NAME);
        let first_line = format!("shardfold-partial {PROGRESS_FORMAT_VERSION} {content_id}\n");
        let mut progress = Vec::new();
        self.progress_file.read_to_end(&mut progress)?;
        if let Some(lines) = String::from_utf8_lossy(&progress).strip_prefix(&first_line) {
            self.resumable_slices = lines.lines().filter_map(|line| line.parse().ok()).collect();
        } else {
            ignore_not_found(fs::remove_dir_all(&data_directory))?;
            self.progress_file.set_len(0)?;
            self.progress_file.write_all(first_line.as_bytes())?;
        }
        fs::create_dir_all(&data_directory)?;
        for PlannedFile { name, header, byte_count } in &self.plan.files {
            let file = DirectFile::open(&data_directory.join(name), *byte_count)?;
            file.write_parts(0, &[header])?;
            self.files.push(file);
        }
        Ok(())
    }

    pub fn record_slice(&self, slice: SliceIndex) -> Result<()> {
        (&self.progress_file)
            .write_all(format!("{slice}\n").as_bytes())
            .map_err(|error| build_write_error(&self.path, error))
    }

    /// Syncs the output and renames it into position.
    pub fn commit(&self) -> Result<()> {
        self.move_into_position().map_err(|error| build_write_error(&self.path, error))?;
        self.discard();
        Ok(())
    }

    /// Removes the staging directory.
    pub fn discard(&self) {
        if let Err(error) = ignore_not_found(fs::remove_dir_all(&self.staging_directory)) {
            tracing::warn!("cannot remove {}: {error}", self.staging_directory.display());
        }
    }

    fn move_into_position(&self) -> io::Result<()> {
        self.files.iter().try_for_each(DirectFile::finish)?;
        let data_directory = self.staging_directory.join(DATA_NAME);
        if !self.plan.is_directory {
            fs::rename(data_directory.join(&self.plan.files[0].name), &self.path)?;
        } else if self.path.is_dir() {
            return self.replace_checkpoint(&data_directory);
        } else {
            sync_directory(&data_directory)?;
            fs::rename(&data_directory, &self.path)?;
        }
        sync_directory(self.staging_directory.parent().expect("the staging directory's path is absolute"))
    }

    /// Replaces the checkpoint in an existing directory and keeps its other files, such as `config.json`.
    /// Shard names are unique to their content, so renaming the index switches all tensors at once.
    fn replace_checkpoint(&self, data_directory: &Path) -> io::Result<()> {
        let mut old_names: BTreeSet<_> =
            read_index(&self.path.join(INDEX_NAME)).unwrap_or_default().into_values().collect();
        // `from_pretrained` prefers this file to an index.
        old_names.insert(SINGLE_FILE_NAME.into());
        for PlannedFile { name, .. } in &self.plan.files {
            fs::rename(data_directory.join(name), self.path.join(name))?;
            sync_directory(&self.path)?;
            old_names.remove(name);
        }
        for name in old_names.iter().filter(|name| name.ends_with(".safetensors") && !name.contains('/')) {
            ignore_not_found(fs::remove_file(self.path.join(name)))?;
        }
        sync_directory(&self.path)
    }
}

impl RangeSink for StagedOutput {
    fn write_range(&self, offset: u64, mut bytes: &[u8]) -> Result<()> {
        for (location, parts) in self.plan.extents.build_runs(offset, bytes.len(), |length| bytes.split_off(..length)) {
            let written = self.files[location.storage_index].write_parts(location.offset, &parts);
            written.map_err(|error| build_write_error(&self.path, error))?;
        }
        Ok(())
    }

    fn is_blocking(&self) -> bool {
        true
    }

    /// Ends the write at a page boundary of its file.
    fn align_length(&self, offset: u64, max_length: usize) -> usize {
        let last_byte = self.plan.extents.iterate_pieces(offset + max_length as u64 - 1, 1).next();
        let excess_count = last_byte.map_or(0, |(location, _)| (location.offset + 1) as usize % PAGE_BYTES);
        if excess_count < max_length { max_length - excess_count } else { max_length }
    }
}

impl RangeSource for StagedOutput {
    fn read_range(&self, offset: u64, mut buffer: &mut [u8]) -> Result<()> {
        let runs = self.plan.extents.build_runs(offset, buffer.len(), |length| buffer.split_off_mut(..length));
        for (location, mut parts) in runs {
            let read = self.files[location.storage_index].read_parts(location.offset, &mut parts);
            read.map_err(|error| build_file_error(&self.staging_directory, error))?;
        }
        Ok(())
    }
}

/// An existing directory may be a mount point, so its files are staged inside it.
fn locate_staging_directory(absolute_path: &Path) -> PathBuf {
    match absolute_path.file_name() {
        Some(name) if !absolute_path.is_dir() => {
            absolute_path.with_file_name(OsString::from_iter([".".as_ref(), name, ".partial".as_ref()]))
        }
        _ => absolute_path.join(".shardfold.partial"),
    }
}

fn build_write_error(path: &Path, error: io::Error) -> Error {
    build_file_error(path, format!("cannot write the output: {error}"))
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}
