//! A small JSON file in the user's cache directory. Losing it costs only time, or a check for a site's mistakes.

pub(crate) mod known_results;

use std::fs::{File, Permissions};
use std::io::{self, BufReader, BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use serde::Serialize;
use serde::de::DeserializeOwned;
use shardfold_core::digest::Digest;

pub(crate) struct CacheFile {
    pub path: PathBuf,
}

impl CacheFile {
    /// Returns `None` if the user has no cache directory.
    pub fn locate(profile_id: Digest, extension: &str) -> Option<Self> {
        let name = format!("{}.{extension}", &profile_id.to_string()[..32]);
        Some(Self { path: dirs::cache_dir()?.join("shardfold").join(name) })
    }

    /// Returns `None` unless the file is whole.
    pub fn load_value<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_reader(BufReader::new(File::open(&self.path).ok()?)).ok()
    }

    /// Only the user can read the file, because `value` may have a key.
    pub fn store_value(&self, value: &impl Serialize) -> io::Result<()> {
        std::fs::create_dir_all(self.path.parent().expect("the path is in the cache directory"))?;
        let file = File::create(&self.path)?;
        file.set_permissions(Permissions::from_mode(0o600))?;
        let mut writer = BufWriter::new(file);
        serde_json::to_writer(&mut writer, value)?;
        writer.flush()
    }
}
