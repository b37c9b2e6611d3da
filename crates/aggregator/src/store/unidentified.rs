//! A file in `sums/` whose header cannot be read, so that only its name describes it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::sum_name::{SumKey, SumKind};

use super::DataDirectory;
use super::charge::DiskCharge;
use super::work_file::delete_in_background;

/// The part of a sum's key that its file name in `sums/` has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileLabel {
    pub round: RoundId,
    pub slice: SliceIndex,
    pub kind: SumKind,
}

impl FileLabel {
    pub(super) fn from_key(key: SumKey) -> Self {
        Self { round: key.name.round, slice: key.slice, kind: key.name.kind }
    }

    pub(super) fn format_prefix(self) -> String {
        format!("round-{}-slice-{}-{:?}", self.round, self.slice, self.kind).to_lowercase()
    }

    pub fn parse_path(path: &Path) -> Option<Self> {
        use SumKind::*;
        let (prefix, _) = path.file_name()?.to_str()?.rsplit_once('-')?;
        let mut fields = prefix.split('-');
        let (round, slice) = (fields.nth(1)?.parse().ok()?, fields.nth(1)?.parse().ok()?);
        let kinds = [Partial, Final, Velocity, FirstMoment, SecondMoment, MasterWeights, Unrounded];
        kinds.into_iter().map(|kind| Self { round, slice, kind }).find(|label| label.format_prefix() == prefix)
    }
}

#[derive(Clone)]
pub struct UnidentifiedFile {
    pub path: PathBuf,
    /// `None` for a name that this release does not write. Such a file is never deleted.
    pub label: Option<FileLabel>,
    pub byte_count: u64,
    charge: Arc<DiskCharge>,
}

impl UnidentifiedFile {
    pub fn new(directory: &DataDirectory, path: PathBuf) -> Self {
        let byte_count = path.metadata().map_or(0, |metadata| metadata.len());
        Self { label: FileLabel::parse_path(&path), path, byte_count, charge: DiskCharge::new(directory, byte_count) }
    }

    pub fn delete(self) {
        self.charge.release_bytes();
        delete_in_background(self.path, || ());
    }
}
