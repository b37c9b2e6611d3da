//! The block tags of an update in bounded memory. Those beyond the bound are in a temporary file.

use std::fmt;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use serde::de::{self, Deserialize, Deserializer, SeqAccess, Visitor};
use serde::ser::{self, Serialize, SerializeSeq, Serializer};
use shardfold_core::error::{Error, ErrorCode, Result};

/// 64 MiB, which are the tags of 137 GB in blocks of 16 KiB.
const MAX_RESIDENT_COUNT: usize = 8 << 20;
const CHUNK_COUNT: usize = 8192;

#[derive(Debug)]
pub(crate) struct TagList {
    max_resident_count: usize,
    /// The first tags.
    resident: Vec<u64>,
    file: Option<File>,
    tag_count: usize,
}

fn build_file_error(error: io::Error) -> Error {
    let directory = std::env::temp_dir();
    Error::new(
        ErrorCode::InvalidFile,
        format!("cannot keep the update's tags in TMPDIR={}: {error}", directory.display()),
    )
}

impl Default for TagList {
    fn default() -> Self {
        Self { max_resident_count: MAX_RESIDENT_COUNT, resident: Vec::new(), file: None, tag_count: 0 }
    }
}

impl TagList {
    fn locate_tag(&self, index: usize) -> u64 {
        ((index - self.resident.len()) * size_of::<u64>()) as u64
    }

    pub fn append_tags(&mut self, tags: &[u64]) -> Result<()> {
        let (resident, spilled) = tags.split_at(tags.len().min(self.max_resident_count - self.resident.len()));
        self.resident.extend_from_slice(resident);
        self.tag_count += resident.len();
        if !spilled.is_empty() {
            let offset = self.locate_tag(self.tag_count);
            let file = self.file.take().map_or_else(tempfile::tempfile, Ok).map_err(build_file_error)?;
            self.file.insert(file).write_all_at(bytemuck::cast_slice(spilled), offset).map_err(build_file_error)?;
            self.tag_count += spilled.len();
        }
        Ok(())
    }

    /// Returns `None` if there is no such tag, or if it cannot be read.
    pub fn get_tag(&self, index: usize) -> Option<u64> {
        self.resident.get(index).copied().or_else(|| self.read_tags(index..index + 1).ok()?.pop())
    }

    /// Returns those of `indexes` that exist.
    pub fn read_tags(&self, indexes: Range<usize>) -> Result<Vec<u64>> {
        let clamp_indexes = |count: usize| indexes.start.min(count)..indexes.end.min(count);
        let mut tags = self.resident[clamp_indexes(self.resident.len())].to_vec();
        let (resident_count, indexes) = (tags.len(), clamp_indexes(self.tag_count));
        if let Some(file) = self.file.as_ref().filter(|_| resident_count < indexes.len()) {
            tags.resize(indexes.len(), 0);
            let offset = self.locate_tag(indexes.start + resident_count);
            file.read_exact_at(bytemuck::cast_slice_mut(&mut tags[resident_count..]), offset)
                .map_err(build_file_error)?;
        }
        Ok(tags)
    }
}

impl Serialize for TagList {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.tag_count))?;
        for start in (0..self.tag_count).step_by(CHUNK_COUNT) {
            let tags = self.read_tags(start..start + CHUNK_COUNT).map_err(ser::Error::custom)?;
            tags.iter().try_for_each(|tag| sequence.serialize_element(tag))?;
        }
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for TagList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for TagList {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a list of tags")
    }

    fn visit_seq<Sequence: SeqAccess<'de>>(
        mut self,
        mut sequence: Sequence,
    ) -> std::result::Result<Self, Sequence::Error> {
        loop {
            let tags = std::iter::from_fn(|| sequence.next_element().transpose()).take(CHUNK_COUNT);
            let tags = tags.collect::<std::result::Result<Vec<u64>, _>>()?;
            self.append_tags(&tags).map_err(de::Error::custom)?;
            if tags.len() < CHUNK_COUNT {
                return Ok(self);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_tags_beyond_the_bound_in_a_file() {
        let expected: Vec<_> = (0..2 * CHUNK_COUNT as u64).map(|index| !index).collect();
        let mut tags = TagList { max_resident_count: 1000, ..TagList::default() };
        expected.chunks(777).try_for_each(|chunk| tags.append_tags(chunk)).unwrap();
        assert_eq!(tags.resident.len(), 1000);
        for indexes in [0..10, 990..1000, 990..1010, 1000..1001, 5000..expected.len()] {
            assert_eq!(tags.read_tags(indexes.clone()).unwrap(), expected[indexes.clone()]);
            assert_eq!(tags.get_tag(indexes.start), Some(expected[indexes.start]));
        }
        assert_eq!(tags.get_tag(expected.len()), None);
        let loaded: TagList = serde_json::from_slice(&serde_json::to_vec(&tags).unwrap()).unwrap();
        assert_eq!(loaded.read_tags(0..usize::MAX).unwrap(), expected);
    }
}
