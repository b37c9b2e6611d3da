//! An output that is being written. It lives in a hidden directory and is renamed into position when it is whole.
//!
//! The directory's `progress` file lists the round and the finished slices, so that a later process can resume. It is
//! only a hint, and is not synced: a resumed slice is read back and verified.
//!
//! A lock on that file excludes other processes. Where the file system has no locks, each process writes a data
//! directory of its own and removes all others. It cannot resume, and the earlier of two concurrent processes fails.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::io::Errno;
use shardfold_config::sync_directory;
use shardfold_core::digest::Digest;
use shardfold_core::error::Result;
use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::layout::Layout;
use tokio_util::sync::CancellationToken;

use super::checkpoint::CheckpointDirectory;
use super::direct::DirectFile;
use super::model_files::{FileReport, FileUpdate, SwitchError};
use super::output::{OutputPlan, PlannedFile};
use super::permissions::copy_permissions;
use super::{build_file_error, build_write_error};
use crate::parallel::build_cancelled_error;
use crate::source::{RangeSink, RangeSource};

const PROGRESS_FORMAT_VERSION: u32 = 2;
const PROGRESS_NAME: &str = "progress";
const ROUND_PREFIX: &str = "round ";
const DATA_NAME: &str = "data";
const CONFLICT_MESSAGE: &str = "another fetch is writing it";

pub(crate) struct StagedOutput {
    path: PathBuf,
    staging_directory: PathBuf,
    data_directory: PathBuf,
    plan: OutputPlan,
    files: Vec<DirectFile>,
    /// Locked for as long as this value lives, if the file system has locks.
    progress_file: File,
    /// The slices that an earlier process reported as written.
    pub resumable_slices: BTreeSet<SliceIndex>,
    /// From `lock_output`. It is dropped after `progress_file`.
    pub output_lock: Option<tokio::sync::OwnedMutexGuard<()>>,
}

impl StagedOutput {
    /// Creates the staging files for `path`, or reopens them if they are for the same `content_id`. A `config.json` in
    /// `model_files` counts for the names of the files.
    pub fn open(
        path: &Path,
        layout: &Layout,
        round: RoundId,
        content_id: Digest,
        model_files: &FileUpdate,
    ) -> Result<Self> {
        let plan = OutputPlan::new(path, layout, round, model_files)?;
        let mut output = Self::lock_staging_directory(path, plan).map_err(|error| build_write_error(path, error))?;
        let opening = output.open_files(round, content_id);
        if let Err(error) =
            opening.and_then(|()| model_files.stage_files(output.get_file_directory(), &output.locate_staged_files()))
        {
            output.discard();
            return Err(build_write_error(path, error));
        }
        Ok(output)
    }

    /// Returns the round that the last fetch to `path` has staged. Releases before 0.5.0 recorded none.
    pub fn read_staged_round(path: &Path) -> Option<RoundId> {
        let directory = locate_staging_directory(&std::path::absolute(path).ok()?);
        let progress = io::read_to_string(open_progress_file(&directory, false).ok()?).ok()?;
        progress.lines().rev().find_map(|line| line.strip_prefix(ROUND_PREFIX))?.parse().ok()
    }

    /// Removes the staging directory of `path` if it has `round`. Fails if another process is using it.
    pub fn discard_abandoned(path: &Path, round: RoundId) -> Result<()> {
        let discard_files = || {
            let output = Self::lock_staging_directory(path, OutputPlan::default())?;
            if Self::read_staged_round(path).is_some_and(|staged_round| staged_round != round) {
                return Ok(());
            }
            output.remove_other_data().map(|()| output.discard())
        };
        discard_files().map_err(|error| build_file_error(path, error))
    }

    /// Fails, without creating anything, if `open` would refuse the name of `path` or cannot write to its directory.
    pub fn check_path(path: &Path, layout: &Layout) -> Result<()> {
        OutputPlan::new(path, layout, RoundId::default(), &FileUpdate::default())?;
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
        let outer_directory = locate_outer_directory(&path).filter(|outer| *outer != staging_directory);
        // A process that started before `path` became a directory stages its files beside it.
        if let Some(Ok(file)) = outer_directory.map(|outer| open_progress_file(&outer, false))
            && let Err(TryLockError::WouldBlock) = file.try_lock()
        {
            return Err(io::Error::other(CONFLICT_MESSAGE));
        }
        // The files get the permissions of those that they replace only at the end.
        match DirBuilder::new().mode(0o700).create(&staging_directory) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => check_ownership(&staging_directory)?,
            result => result?,
        }
        let progress_file = open_progress_file(&staging_directory, true)?;
        let data_name = match progress_file.try_lock() {
            // A file without links belongs to a process that finished between the open and the lock.
            Ok(()) if progress_file.metadata()?.nlink() > 0 => DATA_NAME.into(),
            Ok(()) | Err(TryLockError::WouldBlock) => return Err(io::Error::other(CONFLICT_MESSAGE)),
            Err(TryLockError::Error(error)) if is_unsupported(&error) => generate_data_name(),
            Err(TryLockError::Error(error)) => return Err(error),
        };
        let data_directory = staging_directory.join(data_name);
        let (files, resumable_slices) = Default::default();
        Ok(Self {
            path,
            staging_directory,
            data_directory,
            plan,
            files,
            progress_file,
            resumable_slices,
            output_lock: None,
        })
    }

    /// Removes the data directories of other processes. Each is renamed first, so that its process cannot commit a part.
    fn remove_other_data(&self) -> io::Result<()> {
        for entry in self.staging_directory.read_dir()?.collect::<io::Result<Vec<_>>>()? {
            if entry.file_name().to_string_lossy().starts_with(DATA_NAME) && entry.path() != self.data_directory {
                let renamed = self.staging_directory.join(generate_data_name());
                if let Err(error) = fs::rename(entry.path(), &renamed).and_then(|()| fs::remove_dir_all(&renamed)) {
                    tracing::warn!("cannot remove {}: {error}", entry.path().display());
                }
            }
        }
        Ok(())
    }

    fn open_files(&mut self, round: RoundId, content_id: Digest) -> io::Result<()> {
        self.remove_other_data()?;
        let data_directory = self.data_directory.clone();
        let first_name = &self.plan.files[0].name;
        let first_line = format!("shardfold-partial {PROGRESS_FORMAT_VERSION} {content_id} {first_name}\n");
        let mut progress = Vec::new();
        self.progress_file.read_to_end(&mut progress)?;
        if let Some(lines) = String::from_utf8_lossy(&progress).strip_prefix(&first_line)
            && data_directory.symlink_metadata().is_ok_and(|status| status.is_dir())
        {
            self.resumable_slices = lines.lines().filter_map(|line| line.parse().ok()).collect();
        } else {
            ignore_not_found(fs::remove_dir_all(&data_directory))?;
            self.progress_file.set_len(0)?;
            self.progress_file.write_all(first_line.as_bytes())?;
        }
        self.progress_file.write_all(format!("{ROUND_PREFIX}{round}\n").as_bytes())?;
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

    /// Syncs the output and renames it into position. After a `cancellation` during the sync, it stays staged.
    pub fn commit(&self, model_files: &FileUpdate, cancellation: &CancellationToken) -> Result<FileReport> {
        self.files.iter().try_for_each(DirectFile::finish).map_err(|error| build_write_error(&self.path, error))?;
        if cancellation.is_cancelled() {
            return Err(build_cancelled_error());
        }
        if !self.data_directory.exists() {
            return Err(build_write_error(&self.path, io::Error::other("another fetch has removed its staged files")));
        }
        let report = match &self.plan.checkpoint_stem {
            Some(stem) if self.path.is_dir() => {
                let entry_path = self.data_directory.join(&self.plan.files.last().expect("an output has a file").name);
                let build_error =
                    |error| SwitchError { error, is_switched: !entry_path.exists() && self.data_directory.exists() };
                let switch_tensors = || self.replace_checkpoint(stem).map_err(build_error);
                model_files.commit_files(&self.path, &self.locate_staged_files(), switch_tensors)?
            }
            _ => {
                let report = self.write_model_files(model_files)?;
                self.move_into_position().map_err(|error| build_write_error(&self.path, error))?;
                report
            }
        };
        self.discard();
        Ok(report)
    }

    /// Changes the model's files, and no tensor.
    pub fn write_model_files(&self, model_files: &FileUpdate) -> Result<FileReport> {
        model_files.commit_files(self.get_file_directory(), &self.locate_staged_files(), || Ok(()))
    }

    /// A new directory gets the model's files with its rename.
    fn get_file_directory(&self) -> &Path {
        if self.path.is_dir() { &self.path } else { &self.data_directory }
    }

    /// The next process removes this directory like the data of another.
    fn locate_staged_files(&self) -> PathBuf {
        self.data_directory.with_extension("files")
    }

    /// Removes the staging directory, unless it holds the data of a later process.
    pub fn discard(&self) {
        let removed = ignore_not_found(fs::remove_dir_all(&self.data_directory))
            .and_then(|()| ignore_not_found(fs::remove_dir_all(self.locate_staged_files())))
            .and_then(|()| ignore_not_found(fs::remove_file(self.staging_directory.join(PROGRESS_NAME))))
            .and_then(|()| ignore_not_found(fs::remove_dir(&self.staging_directory)));
        if let Err(error) = removed
            && error.kind() != io::ErrorKind::DirectoryNotEmpty
        {
            tracing::warn!("cannot remove {}: {error}", self.staging_directory.display());
        }
    }

    fn move_into_position(&self) -> io::Result<()> {
        match &self.plan.checkpoint_stem {
            None => {
                let staged_path = self.data_directory.join(&self.plan.files[0].name);
                copy_permissions(&self.path, &staged_path)?;
                fs::rename(staged_path, &self.path)?;
            }
            Some(_) => {
                sync_directory(&self.data_directory)?;
                fs::rename(&self.data_directory, &self.path)?;
            }
        }
        sync_directory(self.staging_directory.parent().expect("the staging directory's path is absolute"))
    }

    /// Replaces the checkpoint in an existing directory and keeps its other files, such as `config.json`.
    /// The old index lists none of the new shards, so renaming the last file switches all tensors at once.
    fn replace_checkpoint(&self, stem: &str) -> io::Result<()> {
        let mut old_names = CheckpointDirectory::scan(&self.path).map_err(io::Error::other)?.list_replaced_files(stem);
        let old_weights_name = old_names.iter().find(|name| name.ends_with(".safetensors"));
        for PlannedFile { name, .. } in &self.plan.files {
            if let Some(old_name) = old_names.iter().find(|old_name| *old_name == name).or(old_weights_name) {
                copy_permissions(&self.path.join(old_name), &self.data_directory.join(name))?;
            }
        }
        for PlannedFile { name, .. } in &self.plan.files {
            fs::rename(self.data_directory.join(name), self.path.join(name))?;
            sync_directory(&self.path)?;
            old_names.retain(|old_name| old_name != name);
        }
        for name in old_names {
            ignore_not_found(fs::remove_file(self.path.join(name)))?;
        }
        sync_directory(&self.path)
    }
}

impl Drop for StagedOutput {
    /// Closing the file would not release its lock while a fork, such as a data loader's process, has the descriptor.
    fn drop(&mut self) {
        _ = self.progress_file.unlock();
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
    let outer_directory = locate_outer_directory(absolute_path).filter(|_| !absolute_path.is_dir());
    outer_directory.unwrap_or_else(|| absolute_path.join(".shardfold.partial"))
}

fn locate_outer_directory(absolute_path: &Path) -> Option<PathBuf> {
    let name = OsString::from_iter([".".as_ref(), absolute_path.file_name()?, ".partial".as_ref()]);
    Some(absolute_path.with_file_name(name))
}

/// Fails for a link, and for another user's directory. A new file shows how the file system maps this user.
fn check_ownership(directory: &Path) -> io::Result<()> {
    let status = directory.symlink_metadata()?;
    if status.is_dir() && tempfile::tempfile_in(directory)?.metadata()?.uid() == status.uid() {
        return Ok(());
    }
    Err(io::Error::other(format!("{} is not a directory of this user; remove it", directory.display())))
}

fn open_progress_file(directory: &Path, may_create: bool) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).append(true).create(may_create).custom_flags(rustix::fs::OFlags::NOFOLLOW.bits() as i32);
    options.open(directory.join(PROGRESS_NAME))
}

fn generate_data_name() -> String {
    format!("{DATA_NAME}-{:016x}", rand::random::<u64>())
}

/// Some Lustre, NFS, SMB and FUSE mounts refuse `flock` with one of these errors.
fn is_unsupported(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOSYS | Errno::OPNOTSUPP | Errno::NOLCK | Errno::INVAL))
}

fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}
