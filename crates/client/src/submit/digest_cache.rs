//! Keeps the slice digests of a site's latest large update, so that a restarted submit resumes at once.
//!
//! Reading 120 GB again takes longer than `site_timeout`. The key comes from the files' metadata, which a write
//! through a memory mapping can leave unchanged. An entry therefore only resumes an earlier offer, whose bytes the
//! aggregators check, and `Client::submit` reads the update before it reports that offer as its own.

use std::io;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use shardfold_core::digest::{Digest, SliceDigests};

const FORMAT_VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
struct Entry {
    format_version: u32,
    key: Digest,
    slice_digests: Vec<SliceDigests>,
}

/// One site's cache file, and the key of the update that is being submitted.
pub(super) struct DigestCache {
    path: PathBuf,
    key: Digest,
}

impl DigestCache {
    /// Returns `None` if the user has no cache directory.
    pub fn new(profile_id: Digest, key: Digest) -> Option<Self> {
        let path = dirs::cache_dir()?.join("shardfold").join(format!("{}.json", &profile_id.to_string()[..32]));
        Some(Self { path, key })
    }

    /// Returns `None` unless the file is whole and has the same key.
    pub fn load_digests(&self) -> Option<Vec<SliceDigests>> {
        let entry: Entry = serde_json::from_slice(&std::fs::read(&self.path).ok()?).ok()?;
        (entry.format_version == FORMAT_VERSION && entry.key == self.key).then_some(entry.slice_digests)
    }

    pub fn store_digests(&self, slice_digests: Vec<SliceDigests>) {
        let entry = Entry { format_version: FORMAT_VERSION, key: self.key, slice_digests };
        let write_entry = || -> io::Result<()> {
            std::fs::create_dir_all(self.path.parent().expect("the path is in the cache directory"))?;
            std::fs::write(&self.path, serde_json::to_vec(&entry)?)
        };
        if let Err(error) = write_entry() {
            tracing::warn!("cannot write {}, so a restart will read the update again: {error}", self.path.display());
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
        let cache = DigestCache { path: path.clone(), key: Digest([1; 32]) };
        assert_eq!(cache.load_digests(), None);
        let digests = vec![SliceDigests { checksum: Digest([7; 32]), content_hash: Digest([8; 32]) }];
        cache.store_digests(digests.clone());
        assert_eq!(cache.load_digests(), Some(digests));
        assert_eq!(DigestCache { path: path.clone(), key: Digest([2; 32]) }.load_digests(), None);
        std::fs::File::options().write(true).open(path).unwrap().set_len(100).unwrap();
        assert_eq!(cache.load_digests(), None);
    }
}
