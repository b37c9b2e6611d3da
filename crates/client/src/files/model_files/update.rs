//! Brings a site's directory to the files of one model, together with its tensors.
//!
//! Invariants:
//! - Without `FileMode::Overwrite`, a file is replaced or deleted only if it has the bytes that a fetch gave it.
//! - The files of one model never lie beside the tensors of another. The new files are written and synced elsewhere.
//!   Then renames remove the outdated ones, switch the tensors, and add the new ones. A kill between two of those leaves a
//!   directory without its configuration, which the next fetch completes.

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardfold_config::sync_directory;
use shardfold_core::digest::Digest;
use shardfold_core::error::Result;
use shardfold_core::layout::Layout;
use shardfold_core::model_files::{ModelFile, ModelFiles, check_file_name};

use super::selection::{is_library_file, is_tokenizer_file, list_tokenizer_files};
use super::{CONFIG_NAMES, FileContents, hash_file};
use crate::files::permissions::copy_permissions;
use crate::files::{TensorSet, build_file_error, build_write_error};

/// The JSON list of each name and digest that a fetch has written into the directory.
const FETCHED_RECORD_NAME: &str = ".shardfold.files";
/// The same for the published files in whose place the last fetch has kept the site's own.
const KEPT_RECORD_NAME: &str = ".shardfold.kept";

/// What a fetch into a directory does with the model's files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileMode {
    /// Writes the missing ones, and replaces or deletes those that a fetch wrote and that are unchanged since.
    #[default]
    Update,
    /// Also replaces the site's own.
    Overwrite,
    Skip,
}

/// The names of the model's files, by what the directory has under them.
#[derive(Clone, Debug, Default, Serialize)]
pub struct FileReport {
    /// The published bytes.
    pub files: Vec<String>,
    /// Something else, which is the site's own.
    pub kept_files: Vec<String>,
}

type FileRecord = BTreeSet<(String, Digest)>;

/// What a directory has under a name.
#[derive(Clone, Copy, PartialEq)]
enum LocalFile {
    Absent,
    /// A fetch wrote these bytes.
    Fetched(Digest),
    /// Without a digest if it is unreadable, too large or no file.
    Own(Option<Digest>),
}

struct SiteDirectory<'a> {
    path: &'a Path,
    fetched: FileRecord,
    kept: FileRecord,
}

impl<'a> SiteDirectory<'a> {
    /// A record that is missing or damaged makes every file the site's own.
    fn read(path: &'a Path) -> Self {
        let read_record = |record_name| {
            let bytes = fs::read(path.join(record_name)).unwrap_or_default();
            let record: FileRecord = serde_json::from_slice(&bytes).unwrap_or_default();
            record.into_iter().filter(|(name, _)| check_file_name(name).is_ok()).collect()
        };
        Self { path, fetched: read_record(FETCHED_RECORD_NAME), kept: read_record(KEPT_RECORD_NAME) }
    }

    /// Returns whether the subdirectory of `name` is a link or a file, so that `name` would lie outside this directory.
    fn has_foreign_parent(&self, name: &str) -> bool {
        let status = name.split_once('/').and_then(|(parent, _)| self.path.join(parent).symlink_metadata().ok());
        status.is_some_and(|status| !status.is_dir())
    }

    fn inspect_file(&self, name: &str) -> LocalFile {
        let (path, has_foreign_parent) = (self.path.join(name), self.has_foreign_parent(name));
        let is_plain_file = match path.symlink_metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound && !has_foreign_parent => return LocalFile::Absent,
            status => status.is_ok_and(|status| status.is_file()) && !has_foreign_parent,
        };
        match hash_file(&path) {
            Some(digest) if is_plain_file && self.fetched.contains(&(name.into(), digest)) => {
                LocalFile::Fetched(digest)
            }
            digest => LocalFile::Own(digest),
        }
    }

    /// Yields the files of the model at the last fetch.
    fn iterate_recorded(&self) -> impl Iterator<Item = &(String, Digest)> {
        self.fetched.iter().chain(&self.kept)
    }

    /// Replaces the record atomically, unless it is `old`.
    fn write_record(&self, record_name: &str, old: &FileRecord, record: &FileRecord) -> io::Result<()> {
        if record == old {
            return Ok(());
        }
        let (mut builder, path) = (tempfile::Builder::new(), self.path.join(record_name));
        builder.prefix(".shardfold.").permissions(Permissions::from_mode(0o666));
        let mut file = builder.tempfile_in(self.path)?;
        file.write_all(&serde_json::to_vec(record)?)?;
        copy_permissions(&path, file.path())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        sync_directory(self.path)
    }
}

/// Returns whether `name` in `directory` is a published file, as a fetch has written it.
pub(in crate::files) fn is_fetched_file(directory: &Path, name: &str) -> bool {
    matches!(SiteDirectory::read(directory).inspect_file(name), LocalFile::Fetched(_))
}

/// Renames `source` to `target`, creates the directory of that, and syncs both directories.
fn move_file(source: &Path, target: &Path) -> io::Result<()> {
    let parents = [target, source].map(|path| path.parent().expect("the path has a directory"));
    fs::create_dir_all(parents[0])?;
    fs::rename(source, target)?;
    parents.into_iter().try_for_each(sync_directory)
}

/// The failure of the step that replaces the tensors.
pub(in crate::files) struct SwitchError {
    pub error: io::Error,
    /// The directory has the new tensors nevertheless.
    pub is_switched: bool,
}

#[derive(Default)]
struct FilePlan {
    /// Their bytes are staged.
    written_names: Vec<String>,
    /// The model no longer has them.
    deleted_names: Vec<String>,
    /// The unchanged configurations that are absent while other files change.
    suspended_names: Vec<String>,
    fetched: FileRecord,
    kept: FileRecord,
    report: FileReport,
}

/// A model without files leaves the directory's as they are.
#[derive(Default)]
pub(crate) struct FileUpdate {
    files: Option<Arc<ModelFiles>>,
    mode: FileMode,
    /// Set if the directory lacked a file when `needs_contents` looked.
    pub contents: Option<FileContents>,
}

impl FileUpdate {
    pub fn new(files: Option<Arc<ModelFiles>>, mode: FileMode) -> Result<Self> {
        let files = files.filter(|_| mode != FileMode::Skip);
        files.iter().try_for_each(|files| files.check_rules())?;
        Ok(Self { files, mode, contents: None })
    }

    fn iterate_files(&self) -> impl Iterator<Item = &ModelFile> {
        self.files.iter().flat_map(|files| &files.0)
    }

    fn find_file(&self, name: &str) -> Option<&ModelFile> {
        self.iterate_files().find(|file| file.name == name)
    }

    fn should_write(&self, file: &ModelFile, local: LocalFile) -> bool {
        match local {
            LocalFile::Absent => true,
            LocalFile::Fetched(digest) => digest != file.digest,
            LocalFile::Own(digest) => digest != Some(file.digest) && self.mode == FileMode::Overwrite,
        }
    }

    pub fn needs_contents(&self, path: &Path) -> bool {
        let directory = SiteDirectory::read(path);
        self.iterate_files().any(|file| self.should_write(file, directory.inspect_file(&file.name)))
    }

    /// Returns the bytes that `commit_files` is going to store under `name`.
    pub(in crate::files) fn find_incoming_bytes(&self, path: &Path, name: &str) -> Option<&[u8]> {
        let (file, bytes) = self.contents.as_ref()?.iterate_files().find(|(file, _)| file.name == name)?;
        self.should_write(file, SiteDirectory::read(path).inspect_file(name)).then_some(bytes)
    }

    /// Returns whether the directory would go on having other bytes under `name` than the model.
    fn is_other_file_kept(&self, directory: &SiteDirectory, name: &str) -> bool {
        match (directory.inspect_file(name), self.find_file(name)) {
            (LocalFile::Absent, _) => false,
            (LocalFile::Fetched(_), _) => self.files.is_none(),
            (local @ LocalFile::Own(digest), Some(file)) => {
                digest != Some(file.digest) && !self.should_write(file, local)
            }
            (LocalFile::Own(_), None) => true,
        }
    }

    fn refuse_kept_file(&self, path: &Path, name: &str, cause: &str) -> Result<()> {
        let remedy = match self.find_file(name) {
            Some(_) => "pass --files overwrite to replace it by the published one",
            None => "the model has no such file, so move it away",
        };
        let cause = format!("{cause}; {remedy}, or pass --files skip to keep all files as they are");
        Err(build_file_error(&path.join(name), cause))
    }

    /// Fails if the directory would keep a file of the site that stands for one of an earlier model, as after
    /// `save_pretrained` has rewritten it.
    fn check_own_files(&self, directory: &SiteDirectory) -> Result<()> {
        if self.files.is_none() {
            return Ok(());
        }
        // After a failed fetch, the record has the old and the new digest.
        let is_outdated =
            |(name, digest): &&(String, Digest)| self.find_file(name).is_none_or(|file| file.digest != *digest);
        let mut names = directory.iterate_recorded().filter(is_outdated).map(|(name, _)| name);
        if let Some(name) = names.find(|name| is_library_file(name) && self.is_other_file_kept(directory, name)) {
            let cause = "it is this site's own, and the model's file has changed since the last fetch";
            return self.refuse_kept_file(directory.path, name, cause);
        }
        // A save derives files from the published ones, such as `tokenizer.json` from `vocab.txt`, and prefers them later.
        let is_derived = |name: &String| self.find_file(name).is_none() && self.is_other_file_kept(directory, name);
        if self.is_tokenizer_replaced(directory)
            && let Some(name) = list_tokenizer_files(directory.path).into_iter().find(is_derived)
        {
            return self.refuse_kept_file(directory.path, &name, "it could override the model's new tokenizer");
        }
        Ok(())
    }

    /// Returns whether the model has another tokenizer than at the last fetch, or one that overwrites the site's.
    fn is_tokenizer_replaced(&self, directory: &SiteDirectory) -> bool {
        let files: Vec<_> = self.iterate_files().filter(|file| is_tokenizer_file(&file.name)).collect();
        let recorded: FileRecord =
            directory.iterate_recorded().filter(|(name, _)| is_tokenizer_file(name)).cloned().collect();
        // A file that the site has saved again since a fetch wrote it is of the model's tokenizer.
        let is_overwritten = |file: &&ModelFile| match directory.inspect_file(&file.name) {
            LocalFile::Absent => false,
            local => self.should_write(file, local) && directory.fetched.iter().all(|(name, _)| *name != file.name),
        };
        let published: FileRecord = files.iter().map(|file| (file.name.clone(), file.digest)).collect();
        files.iter().any(is_overwritten) || !recorded.is_empty() && !published.is_empty() && recorded != published
    }

    /// Fails if `path` would keep a file that does not belong to the model, whose tensors are `layout`.
    pub fn check_directory(&self, path: &Path, layout: &Layout) -> Result<()> {
        let directory = SiteDirectory::read(path);
        self.check_own_files(&directory)?;
        let is_published =
            |name: &str| self.find_file(name).is_some() || directory.iterate_recorded().any(|(other, _)| other == name);
        let is_kept = |name: &&str| is_published(name) && self.is_other_file_kept(&directory, name);
        if self.mode != FileMode::Skip
            && let Some(name) = CONFIG_NAMES.into_iter().find(is_kept)
            && let Ok(held) = TensorSet::open(path)
            && let Some(tensor) = (layout.tensors.iter())
                .find(|tensor| held.find_tensor(&tensor.name).is_some_and(|stored| stored.spec.shape != tensor.shape))
        {
            let cause =
                format!("it describes a checkpoint in which {:?} has another shape than in the model", tensor.name);
            return self.refuse_kept_file(path, name, &cause);
        }
        Ok(())
    }

    /// Writes and syncs in `staging_path` the files that `path` needs, so that a full disk fails before anything changes.
    pub(in crate::files) fn stage_files(&self, path: &Path, staging_path: &Path) -> io::Result<Vec<String>> {
        let (directory, mut names) = (SiteDirectory::read(path), Vec::new());
        for (file, bytes) in self.contents.iter().flat_map(FileContents::iterate_files) {
            if !self.should_write(file, directory.inspect_file(&file.name)) {
                continue;
            }
            let (target, staged_path) = (path.join(&file.name), locate_staged_file(staging_path, "new", &file.name));
            if directory.has_foreign_parent(&file.name) || target.symlink_metadata().is_ok_and(|status| status.is_dir())
            {
                let cause =
                    format!("{} is a directory, or lies below a link or a file; move that away", target.display());
                return Err(io::Error::other(cause));
            }
            if !staged_path.exists() {
                fs::create_dir_all(staging_path)?;
                let mut staged_file = File::create_new(&staged_path)?;
                staged_file.write_all(bytes)?;
                staged_file.sync_all()?;
            }
            names.push(file.name.clone());
        }
        Ok(names)
    }

    fn plan_changes(&self, directory: &SiteDirectory, written_names: Vec<String>) -> FilePlan {
        let mut plan = FilePlan { written_names, ..FilePlan::default() };
        for ModelFile { name, digest, .. } in self.iterate_files() {
            let is_written = plan.written_names.contains(name);
            let local = if is_written { LocalFile::Fetched(*digest) } else { directory.inspect_file(name) };
            match local {
                LocalFile::Fetched(held) => plan.fetched.insert((name.clone(), held)),
                _ => plan.kept.insert((name.clone(), *digest)),
            };
            let is_published = [LocalFile::Fetched(*digest), LocalFile::Own(Some(*digest))].contains(&local);
            if is_published { &mut plan.report.files } else { &mut plan.report.kept_files }.push(name.clone());
        }
        let is_fetched = |name: &str| matches!(directory.inspect_file(name), LocalFile::Fetched(_));
        let old_names: BTreeSet<_> = directory.fetched.iter().map(|(name, _)| name).collect();
        plan.deleted_names =
            old_names.into_iter().filter(|name| self.find_file(name).is_none() && is_fetched(name)).cloned().collect();
        let changed_names: Vec<_> = plan.written_names.iter().chain(&plan.deleted_names).map(String::as_str).collect();
        if changed_names.iter().any(|name| is_library_file(name)) {
            let is_unchanged = |name: &&str| !changed_names.contains(name) && is_fetched(name);
            plan.suspended_names = CONFIG_NAMES.into_iter().filter(is_unchanged).map(String::from).collect();
        }
        plan
    }

    /// Changes the files of `path`, and calls `switch_tensors` between the removal of the old ones and the arrival of the
    /// new ones. It looks at the directory again, because the site may have saved files during the download.
    pub(in crate::files) fn commit_files(
        &self,
        path: &Path,
        staging_path: &Path,
        switch_tensors: impl FnOnce() -> std::result::Result<(), SwitchError>,
    ) -> Result<FileReport> {
        if self.files.is_none() {
            switch_tensors().map_err(|failure| build_write_error(path, failure.error))?;
            return Ok(FileReport::default());
        }
        let directory = SiteDirectory::read(path);
        self.check_own_files(&directory)?;
        let commit_plan = || {
            let plan = self.plan_changes(&directory, self.stage_files(path, staging_path)?);
            // After a crash, each file has its old or its new bytes, and the record lists both.
            let both_records = &plan.fetched | &directory.fetched;
            directory.write_record(FETCHED_RECORD_NAME, &directory.fetched, &both_records)?;
            plan.rename_files(path, staging_path, switch_tensors)?;
            directory.write_record(KEPT_RECORD_NAME, &directory.kept, &plan.kept)?;
            directory.write_record(FETCHED_RECORD_NAME, &both_records, &plan.fetched)?;
            Ok(plan.report)
        };
        commit_plan().map_err(|error| build_write_error(path, error))
    }

    /// Like `commit_files`, without tensors. It creates `path`.
    pub fn write_files(&self, path: &Path) -> Result<FileReport> {
        let staging = fs::create_dir_all(path).and_then(|()| tempfile::TempDir::with_prefix_in(".shardfold.", path));
        self.commit_files(path, staging.map_err(|error| build_write_error(path, error))?.path(), || Ok(()))
    }
}

fn locate_staged_file(staging_path: &Path, version: &str, name: &str) -> PathBuf {
    staging_path.join(format!("{version}+{}", name.replace('/', "+")))
}

impl FilePlan {
    /// The configuration is removed first and added last. A failure before the switch restores the old files.
    fn rename_files(
        &self,
        path: &Path,
        staging_path: &Path,
        switch_tensors: impl FnOnce() -> std::result::Result<(), SwitchError>,
    ) -> io::Result<()> {
        let mut names: Vec<_> =
            self.written_names.iter().chain(&self.deleted_names).chain(&self.suspended_names).collect();
        names.sort_by_key(|name| !CONFIG_NAMES.contains(&name.as_str()));
        let locate_file = |version, name| locate_staged_file(staging_path, version, name);
        let remove_old_files = || {
            for &name in names.iter().filter(|name| path.join(name).symlink_metadata().is_ok()) {
                if self.written_names.contains(name) {
                    copy_permissions(&path.join(name), &locate_file("new", name))?;
                }
                move_file(&path.join(name), &locate_file("old", name))?;
            }
            Ok(())
        };
        let removal = remove_old_files().map_err(|error| SwitchError { error, is_switched: false });
        let outcome = removal.and_then(|()| switch_tensors());
        #[cfg(feature = "failpoints")]
        fail::fail_point!("client-switched-tensors");
        let is_switched = outcome.as_ref().err().is_none_or(|failure| failure.is_switched);
        for &name in names.iter().rev() {
            let (old_path, target) = (locate_file("old", name), path.join(name));
            if is_switched && self.written_names.contains(name) {
                move_file(&locate_file("new", name), &target)?;
            } else if is_switched && self.deleted_names.contains(name) {
                // Only an empty subdirectory is removed.
                _ = name.split_once('/').map(|(parent, _)| fs::remove_dir(path.join(parent)));
            } else if old_path.symlink_metadata().is_ok() {
                move_file(&old_path, &target)?;
            }
        }
        outcome.map_err(|failure| failure.error)
    }
}
