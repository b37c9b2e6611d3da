//! Keeps the slice digests and block tags of a site's latest large update, so that a restarted submit resumes at once.
//!
//! Reading 120 GB again takes longer than `site_timeout`. The key comes from the files' metadata, which a write
//! through a memory mapping can leave unchanged. An entry therefore only resumes an earlier offer, whose tags each
//! sent block must have, and `Client::submit` reads the update before it reports that offer as its own.

use serde::{Deserialize, Serialize};
use shardfold_core::digest::Digest;

use super::prepare::UpdateScan;
use crate::cache_file::CacheFile;

const FORMAT_VERSION: u32 = 6;

#[derive(Serialize, Deserialize)]
struct Entry<Scan> {
    format_version: u32,
    key: Digest,
    scan: Scan,
}

/// One site's cache file, and the key of the update that is being submitted.
pub(super) struct DigestCache {
    file: CacheFile,
    key: Digest,
}

impl DigestCache {
    /// Returns `None` if the user has no cache directory.
    pub fn new(profile_id: Digest, key: Digest) -> Option<Self> {
        Some(Self { file: CacheFile::locate(profile_id, "json")?, key })
    }

    /// Returns `None` unless the file is whole and has the same key.
    pub fn load_scan(&self) -> Option<UpdateScan> {
        let entry: Entry<UpdateScan> = self.file.load_value()?;
        (entry.format_version == FORMAT_VERSION && entry.key == self.key).then_some(entry.scan)
    }

    pub fn store_scan(&self, scan: &UpdateScan) {
        let entry = Entry { format_version: FORMAT_VERSION, key: self.key, scan };
        if let Err(error) = self.file.store_value(&entry) {
            tracing::warn!(
                "cannot write {}, so a restart will read the update again: {error}",
                self.file.path.display()
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use shardfold_core::digest::SliceDigests;
    use shardfold_core::statistics::PartialStatistics;

    use super::super::prepare::SliceScan;
    use super::*;

    #[test]
    fn load_only_a_whole_entry_with_the_same_key() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("shardfold/site.json");
        let cache = DigestCache { file: CacheFile { path: path.clone() }, key: Digest([1; 32]) };
        assert!(cache.load_scan().is_none());
        let digests = SliceDigests { checksum: Digest([7; 32]), content_hash: Digest([8; 32]) };
        let statistics = PartialStatistics { sum_of_squares: 2.5, max_magnitude: 0.1 };
        let mut scan =
            UpdateScan { secret: [9; 16], scans: vec![SliceScan { digests, statistics }], tags: Default::default() };
        scan.tags.append_tags(&[u64::MAX]).unwrap();
        cache.store_scan(&scan);
        let loaded = cache.load_scan().unwrap();
        assert_eq!((loaded.secret, loaded.scans, loaded.tags.get_tag(0)), (scan.secret, scan.scans, Some(u64::MAX)));
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert!(DigestCache { file: CacheFile { path: path.clone() }, key: Digest([2; 32]) }.load_scan().is_none());
        std::fs::File::options().write(true).open(path).unwrap().set_len(100).unwrap();
        assert!(cache.load_scan().is_none());
    }
}
