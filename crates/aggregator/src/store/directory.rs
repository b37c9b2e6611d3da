//! Opens and locks the data directory, and measures its space.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardfold_core::digest::Digest;
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::ids::DiskId;

use super::cold::ColdStore;
use super::is_unreadable;
use super::record::{VERSIONED_FORMAT_VERSION, decode_record_up_to, encode_record, encode_record_as};
use super::work_file::{delete_file, list_own_files, open_direct};
use crate::buffer::PAGE_BYTES;
use crate::metadata::read_head;

/// The file system keeps this much free, or a twentieth of its size if that is less.
const MAX_RESERVED_BYTES: u64 = 1 << 30;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct DiskRecord {
    disk: DiskId,
    /// The hash of the cluster's CA certificate. It keeps another cluster's leader from collecting these sums.
    cluster: Digest,
    /// The cluster's highest one, from 8 on. Until then the node can return to release 0.7.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    feature_version: Option<FeatureVersion>,
}

impl DiskRecord {
    fn encode_page(&self) -> Vec<u8> {
        let mut page = vec![0; PAGE_BYTES];
        match self.feature_version {
            Some(_) => encode_record_as(VERSIONED_FORMAT_VERSION, self, &mut page),
            None => encode_record(self, &mut page),
        }
        page
    }
}

pub struct DataDirectory {
    pub disk: DiskId,
    pub file_system_id: Digest,
    /// Where new sums go.
    pub sums_path: PathBuf,
    /// The readable ones of `sums/` and `spare-sums/`. Either may have the last copy of a sum.
    readable_sums_paths: Vec<PathBuf>,
    /// One of them may hold sums that cannot be listed.
    pub has_unreadable_sums: bool,
    pub work_path: PathBuf,
    pub metadata_path: PathBuf,
    pub cold: Arc<ColdStore>,
    /// The bytes in `work/`.
    pub(super) work_bytes: AtomicU64,
    /// The bytes of all `DiskCharge`s.
    pub(super) charged_bytes: Arc<AtomicU64>,
    /// The bytes in `metadata/`.
    pub metadata_bytes: AtomicU64,
    pub limit_bytes: u64,
    record: Mutex<DiskRecord>,
    record_path: PathBuf,
    /// Holds the lock that keeps a second process out.
    root: File,
}

/// Returns the readable or missing ones of the directories `name` and `spare-{name}`, in that order. Fails without any.
fn list_usable_directories(root: &Path, name: &str) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for (index, path) in [root.join(name), root.join(format!("spare-{name}"))].into_iter().enumerate() {
        match fs::read_dir(&path).and_then(|mut entries| entries.try_for_each(|entry| entry.map(drop))) {
            // A directory with a corrupt inode can be neither renamed nor deleted.
            Err(error) if is_unreadable(&error) && (index == 0 || !paths.is_empty()) => {
                tracing::warn!(?path, %error, "skipping an unreadable directory")
            }
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => paths.push(path),
        }
    }
    Ok(paths)
}

/// A spare directory with any file is the newer one, even if the original is readable again. The original's head would
/// then deny changes that this aggregator has confirmed, so an unreadable spare directory is an error.
fn choose_metadata_path(root: &Path) -> io::Result<PathBuf> {
    let spare_path = root.join("spare-metadata");
    match fs::read_dir(&spare_path).map(|mut entries| entries.next().is_some()) {
        Ok(true) => Ok(spare_path),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(list_usable_directories(root, "metadata")?.remove(0)),
    }
}

impl DataDirectory {
    pub fn open(path: &Path, ca_certificate: &str) -> anyhow::Result<Self> {
        let cluster = Digest::hash_parts(&[ca_certificate.split_whitespace().collect::<String>().as_bytes()]);
        Self::prepare_directory(path, cluster).with_context(|| format!("cannot use data_directory={}", path.display()))
    }

    fn prepare_directory(path: &Path, cluster: Digest) -> anyhow::Result<Self> {
        let mut record_path = path.join("disk");
        fs::create_dir_all(path)?;
        let root = File::open(path)?;
        root.try_lock().context("another aggregator is using it")?;
        let mut stored_page = fs::read(&record_path);
        if let Err(error) = &stored_page
            && is_unreadable(error)
        {
            // A file with a corrupt inode cannot be replaced.
            tracing::warn!(?record_path, %error, "using spare-disk instead of an unreadable record");
            record_path.set_file_name("spare-disk");
            stored_page = fs::read(&record_path);
        }
        let stored_page = match stored_page {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            page => page?,
        };
        let record = match decode_record_up_to::<DiskRecord>(VERSIONED_FORMAT_VERSION, &stored_page) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                DiskRecord { disk: DiskId(rand::random()), cluster, feature_version: None }
            }
            record => record?,
        };
        ensure!(record.cluster == cluster, "it belongs to another cluster");
        // The head has the version too, in case the record was damaged.
        let metadata_path = choose_metadata_path(path)?;
        let head_version = read_head(&metadata_path).map(|head| head.feature_version);
        record.feature_version.max(head_version).unwrap_or_default().check_stored_data()?;
        let (disk, page) = (record.disk, record.encode_page());
        shardfold_config::delete_temporary_files(path);
        // The record's format version keeps an earlier release out of the directory.
        if page != stored_page {
            shardfold_config::write_private_file(&record_path, &page)?;
            File::open(path.join(".."))?.sync_all()?;
        }
        let (mut sums_paths, work_paths) =
            (list_usable_directories(path, "sums")?, list_usable_directories(path, "work")?);
        let (sums_path, work_path, has_unreadable_sums) =
            (sums_paths[0].clone(), work_paths[0].clone(), sums_paths.len() < 2);
        [&sums_path, &work_path].into_iter().try_for_each(fs::create_dir_all)?;
        sums_paths.retain(|path| path.exists());
        for work_path in work_paths.iter().filter(|path| path.exists()) {
            list_own_files(work_path)?.try_for_each(|path| path.map(|path| delete_file(&path)))?;
        }
        root.sync_all()?;
        open_direct(File::options().read(true), &record_path).context("its file system does not support direct I/O")?;
        let cold = Arc::new(ColdStore::open(path.join("cold"))?);
        let boot_id = procfs::sys::kernel::random::boot_id()?;
        Ok(Self {
            disk,
            file_system_id: Digest::hash_parts(&[boot_id.as_bytes(), &root.metadata()?.dev().to_le_bytes()]),
            sums_path,
            readable_sums_paths: sums_paths,
            has_unreadable_sums,
            work_path,
            metadata_path,
            cold,
            work_bytes: AtomicU64::new(0),
            charged_bytes: Arc::default(),
            metadata_bytes: AtomicU64::new(0),
            limit_bytes: u64::MAX,
            record: Mutex::new(record),
            record_path,
            root,
        })
    }

    /// Keeps the releases that do not support `version` out of the directory. It blocks.
    pub fn record_feature_version(&self, version: FeatureVersion) -> io::Result<()> {
        let mut record = self.record.lock();
        if version >= FeatureVersion::V8 && Some(version) > record.feature_version {
            let raised = DiskRecord { feature_version: Some(version), ..*record };
            shardfold_config::write_private_file(&self.record_path, &raised.encode_page()).map_err(io::Error::other)?;
            *record = raised;
        }
        Ok(())
    }

    pub fn list_sum_files(&self) -> io::Result<impl Iterator<Item = io::Result<PathBuf>> + use<>> {
        let listings = self.readable_sums_paths.iter().map(|path| list_own_files(path));
        Ok(listings.collect::<io::Result<Vec<_>>>()?.into_iter().flatten())
    }

    /// Returns what `disk_limit` leaves for `work/` and `sums/`.
    pub fn compute_hot_limit_bytes(&self) -> u64 {
        self.limit_bytes.saturating_sub(self.cold.get_used_bytes() + self.metadata_bytes.load(Ordering::Relaxed))
    }

    pub fn get_charged_bytes(&self) -> u64 {
        self.charged_bytes.load(Ordering::Relaxed)
    }

    pub fn get_work_bytes(&self) -> u64 {
        self.work_bytes.load(Ordering::Relaxed)
    }

    pub fn measure_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.root)?;
        let reserved_bytes = (statistics.f_blocks * statistics.f_frsize / 20).min(MAX_RESERVED_BYTES);
        Ok((statistics.f_bavail * statistics.f_frsize).saturating_sub(reserved_bytes))
    }
}
