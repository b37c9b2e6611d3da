//! Keeps the slice digests of a site's latest large update, so that a restarted submit resumes at once.
//!
//! Reading 120 GB again takes longer than `site_timeout`. The key comes from the files' metadata, which a write
//! through a memory mapping can leave unchanged. An entry therefore only resumes an earlier offer, whose bytes the
//! aggregators check, and `Client::submit` reads the update before it reports that offer as its own.

use serde::{Deserialize, Serialize};
use shardfold_core::digest::{Digest, SliceDigests};

use crate::cache_file::CacheFile;

const FORMAT_VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
struct Entry {
    format_version: u32,
    key: Digest,
    slice_digests: Vec<SliceDigests>,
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
    pub fn load_digests(&self) -> Option<Vec<SliceDigests>> {
        let entry: Entry = self.file.load_value()?;
        (entry.format_version == FORMAT_VERSION && entry.key == self.key).then_some(entry.slice_digests)
    }

    pub fn store_digests(&self, slice_digests: Vec<SliceDigests>) {
        let entry = Entry { format_version: FORMAT_VERSION, key: self.key, slice_digests };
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
    use super::*;

    #[test]
    fn load_only_a_whole_entry_with_the_same_key() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("shardfold/site.json");
        let cache = DigestCache { file: CacheFile { path: path.clone() }, key: Digest([1; 32]) };
        assert_eq!(cache.load_digests(), None);
        let digests = vec![SliceDigests { checksum: Digest([7; 32]), content_hash: Digest([8; 32]) }];
        cache.store_digests(digests.clone());
        assert_eq!(cache.load_digests(), Some(digests));
        assert_eq!(DigestCache { file: CacheFile { path: path.clone() }, key: Digest([2; 32]) }.load_digests(), None);
        std::fs::File::options().write(true).open(path).unwrap().set_len(100).unwrap();
        assert_eq!(cache.load_digests(), None);
    }
}
