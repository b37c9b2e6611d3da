//! The small files that an operator publishes with a model, such as `config.json` and the tokenizer.
//!
//! The log has only their names, sizes and digests. Their bytes are the last slice of the round that introduces the model,
//! so they are copied, repaired, kept and served like frozen tensors.

use serde::{Deserialize, Serialize};

use crate::digest::Digest;
use crate::error::{Result, check_argument};
use crate::feature_version::FeatureVersion;
use crate::layout::{LaneType, Layout, TensorSpec};

pub const MAX_FILE_COUNT: usize = 64;
/// The size of the largest default slice. Gemma 3's two tokenizer files have 38 MB.
pub const MAX_TOTAL_BYTES: u64 = 128 << 20;
const MAX_NAME_BYTES: usize = 128;
/// Data only: a site may fetch into a directory from which it imports code, or loads weights and pickles.
const EXTENSIONS: [&str; 12] =
    ["json", "txt", "jinja", "md", "yaml", "yml", "model", "spm", "tiktoken", "vocab", "codes", "tokenizer"];
const NAMES_WITHOUT_EXTENSION: [&str; 2] = ["LICENSE", "NOTICE"];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelFile {
    pub name: String,
    pub byte_count: u64,
    /// The BLAKE3 hash of the content.
    pub digest: Digest,
}

/// Sorted by name, which is also the order of their bytes in the slice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ModelFiles(pub Vec<ModelFile>);

/// Fails unless `path` is a visible file, at most one directory deep, that is neither code nor a part of a checkpoint.
pub fn check_file_name(path: &str) -> Result<()> {
    let is_plain = |component: &str, punctuation: &str| {
        component.starts_with(|first: char| first.is_ascii_alphanumeric())
            && component.chars().all(|character| character.is_ascii_alphanumeric() || punctuation.contains(character))
    };
    // A directory without a dot has the name of no checkpoint's file, and is no Python package's metadata.
    let name = path.split_once('/').filter(|(directory, _)| is_plain(directory, "_-")).map_or(path, |(_, name)| name);
    check_argument(path.len() <= MAX_NAME_BYTES && is_plain(name, "._-"), || {
        format!(
            "the file name {path:?} must start with an ASCII letter or digit, continue with those, '.', '_' or '-', and \
             have at most {MAX_NAME_BYTES} characters; it may follow one directory of such a name without '.'"
        )
    })?;
    let has_data_extension = name.rsplit_once('.').is_some_and(|(_, extension)| EXTENSIONS.contains(&extension));
    check_argument(has_data_extension || NAMES_WITHOUT_EXTENSION.contains(&name), || {
        format!(
            "the file name {name:?} must be {} or end in .{}; code and weights cannot be published as files",
            NAMES_WITHOUT_EXTENSION.join(", "),
            EXTENSIONS.join(", .")
        )
    })?;
    let lowercase = name.to_ascii_lowercase();
    check_argument(!lowercase.contains(".index.") && lowercase != "model_index.json", || {
        format!("the file name {name:?} is that of an index of weights, which fetch writes by itself")
    })
}

/// Fails if this many files or bytes are more than a model can have.
pub fn check_file_limits(file_count: usize, byte_count: u64) -> Result<()> {
    check_argument(file_count <= MAX_FILE_COUNT, || {
        format!("{file_count} files are given, but a model can have at most {MAX_FILE_COUNT}")
    })?;
    check_argument((1..=MAX_TOTAL_BYTES).contains(&byte_count), || {
        format!("the files have {byte_count} bytes together, but must have from 1 to {MAX_TOTAL_BYTES} (128 MiB)")
    })
}

impl ModelFiles {
    pub fn count_bytes(&self) -> u64 {
        self.0.iter().fold(0, |total, file| total.saturating_add(file.byte_count))
    }

    /// Returns the feature version below which a node would refuse one of the names.
    pub fn get_feature_version(&self) -> FeatureVersion {
        match self.0.iter().any(|file| file.name.contains('/') || file.name.ends_with(".tokenizer")) {
            true => FeatureVersion::V8,
            false => FeatureVersion::V7,
        }
    }

    /// The log's entries and a client that is about to write the files both check this.
    pub fn check_rules(&self) -> Result<()> {
        check_file_limits(self.0.len(), self.count_bytes())?;
        for (index, ModelFile { name, .. }) in self.0.iter().enumerate() {
            check_file_name(name)?;
            // Some file systems ignore the case. A file cannot have the name of a directory either.
            let is_colliding = |earlier: &ModelFile| {
                earlier.name.split('/').zip(name.split('/')).all(|(left, right)| left.eq_ignore_ascii_case(right))
            };
            let is_unique = !self.0[..index].iter().any(is_colliding);
            check_argument(is_unique, || format!("two files have the name {name:?}"))?;
        }
        check_argument(self.0.is_sorted_by_key(|file| &file.name), || "the files are not sorted by name".into())
    }

    /// Returns one U8 tensor for each file, which is how an archive stores them.
    pub fn build_layout(&self) -> Layout {
        let build_tensor = |&ModelFile { ref name, byte_count, .. }| TensorSpec {
            name: name.clone(),
            dtype: "U8".into(),
            shape: vec![byte_count],
            byte_count,
            lane_type: LaneType::Byte,
        };
        Layout { tensors: self.0.iter().map(build_tensor).collect(), metadata: Default::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_files(names: &[&str], byte_count: u64) -> Result<()> {
        let build_file = |&name: &&str| ModelFile { name: name.into(), byte_count, digest: Digest::default() };
        ModelFiles(names.iter().map(build_file).collect()).check_rules()
    }

    #[test]
    fn refuse_paths_hidden_files_code_and_weights() {
        let paths = [
            "",
            ".",
            "..",
            "../a.json",
            "/a.json",
            "a/b/c.json",
            "a.b/c.json",
            "a/.b.json",
            "a/b.py",
            "a\\b.json",
            "a.json/",
            "a\0.json",
            "C:a.json",
        ];
        let others = [".shardfold.files.json", "-a.json", "é.json", "a.py", "a.pth", "a.json.so", "Makefile", "json"];
        let weights = ["model.safetensors", "model.safetensors.index.json", "Model_Index.json", "pytorch_model.bin"];
        for name in [&paths[..], &others, &weights, &[&format!("{}.json", "a".repeat(124))]].concat() {
            assert!(check_files(&[name], 1).is_err(), "{name:?}");
        }
        check_files(&["LICENSE", "a/config.json", "a/vocab.txt", "config.json", "sentencepiece.bpe.model"], 1).unwrap();
    }

    #[test]
    fn refuse_equal_names_and_sizes_beyond_the_limits() {
        assert!(check_files(&["Config.json", "config.json"], 1).is_err());
        assert!(check_files(&["LICENSE", "license/a.txt"], 1).is_err());
        assert!(check_files(&["b.json", "a.json"], 1).is_err());
        for (byte_count, is_valid) in [(0, false), (64 << 20, true), ((64 << 20) + 1, false), (u64::MAX, false)] {
            assert_eq!(check_files(&["a.json", "b.json"], byte_count).is_ok(), is_valid, "{byte_count}");
        }
    }
}
