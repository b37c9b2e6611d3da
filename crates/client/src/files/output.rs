//! Plans the files of an output: their names, headers and sizes, and where each tensor goes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use shardfold_core::error::Result;
use shardfold_core::ids::RoundId;
use shardfold_core::layout::{ARCHIVE_KEYS, Layout, TensorSpec};

use super::build_file_error;
use super::checkpoint::{
    CheckpointDirectory, OutputNames, check_overriding_index, format_shard_name, select_fused_layout,
};
use super::experts::split_extents;
use super::extents::{ExtentMap, Location};
use super::formats::{self, ParseResult};
use super::model_files::{CONFIG_NAMES, FileUpdate};
use super::tensor_set::get_extension;

/// A shard exceeds this only if it is one tensor.
const MAX_SHARD_BYTES: u64 = 5_000_000_000;
/// A round's tag is above any real shard count. The libraries match five digits, which hold two tags for each round.
const MIN_ROUND_TAG: usize = 10_000;
const ROUND_TAG_COUNT: usize = 40_000;

pub(super) struct PlannedFile {
    pub name: String,
    pub header: Vec<u8>,
    pub byte_count: u64,
}

#[derive(Default)]
pub(super) struct OutputPlan {
    /// The stem of the checkpoint's file names, if the output is a directory.
    pub checkpoint_stem: Option<String>,
    /// A directory's index is last.
    pub files: Vec<PlannedFile>,
    pub extents: ExtentMap,
}

fn has_trailing_slash(path: &Path) -> bool {
    path.as_os_str().as_encoded_bytes().ends_with(b"/")
}

/// Returns whether a fetch that accepts `path` writes it as a checkpoint directory.
pub(crate) fn is_directory_output(path: &Path) -> bool {
    has_trailing_slash(path) || !matches!(get_extension(path).as_str(), "safetensors" | "npy" | "f32")
}

impl OutputPlan {
    /// Chooses the format by the extension of `path`, and the file names in a directory by what it holds.
    /// The configurations in `model_files` count as its own.
    pub fn new(path: &Path, layout: &Layout, round: RoundId, model_files: &FileUpdate) -> Result<Self> {
        let [incoming_config, adapter_config] = CONFIG_NAMES.map(|name| model_files.find_incoming_bytes(path, name));
        let mut plan = Self::default();
        let extension = get_extension(path);
        let (has_trailing_slash, is_file_name) = (has_trailing_slash(path), !is_directory_output(path));
        let fused_layout = select_fused_layout(path, layout, incoming_config)?;
        let written = fused_layout.as_ref().unwrap_or(layout);
        let planned = if path.as_os_str() == "-" {
            Err("cannot write to standard output, because slices arrive in any order; name a file".into())
        } else if is_file_name && path.exists() && !path.is_file() {
            Err("it is not a regular file".into())
        } else if is_file_name && extension == "safetensors" {
            check_overriding_index(path)?;
            plan.add_safetensors("output".into(), &written.tensors, written)
        } else if is_file_name {
            plan.add_flat_vector(&extension, layout)
        } else if !(extension.is_empty() || has_trailing_slash || path.is_dir()) {
            Err(format!(
                "cannot write .{extension} files; use .safetensors, .npy or .f32, or end the name of a checkpoint \
                 directory with /"
            ))
        } else if path.exists() && !path.is_dir() {
            Err("it is not a directory, and its name does not end in .safetensors, .npy or .f32".into())
        } else {
            let (stem, names) = CheckpointDirectory::scan(path)?
                .add_incoming_files(incoming_config, adapter_config.is_some())
                .select_output(layout)?;
            plan.checkpoint_stem = Some(stem.clone());
            match names {
                OutputNames::Single(name) => plan.add_safetensors(name, &written.tensors, written),
                OutputNames::Sharded { index_name, listed_names } => {
                    plan.add_shards(written, round, &stem, index_name, &listed_names)
                }
            }
        };
        planned.map_err(|cause| build_file_error(path, cause))?;
        if let Some(fused) = &fused_layout {
            plan.extents = split_extents(layout, fused, &plan.extents);
        }
        Ok(plan)
    }

    /// Stores wider dtypes first, as the safetensors library does, so that every tensor is aligned.
    fn add_safetensors(&mut self, name: String, tensors: &[TensorSpec], layout: &Layout) -> ParseResult<()> {
        let bit_sizes = tensors.iter().map(|tensor| Ok(formats::parse_dtype(&tensor.dtype)?.bitsize()));
        let bit_sizes = bit_sizes.collect::<ParseResult<Vec<_>>>()?;
        let mut order: Vec<usize> = (0..tensors.len()).collect();
        order.sort_by_key(|&index| Reverse(bit_sizes[index]));
        let ordered: Vec<_> = order.iter().map(|&index| &tensors[index]).collect();
        let mut metadata = layout.metadata.clone();
        metadata.retain(|key, _| !ARCHIVE_KEYS.contains(&key.as_str()));
        let header = formats::encode_safetensors_header(&ordered, &metadata)?;
        let start = Location { storage_index: self.files.len(), offset: header.len() as u64 };
        let byte_count = self.extents.append_reordered(tensors, &order, start);
        self.files.push(PlannedFile { name, header, byte_count });
        Ok(())
    }

    /// The vector is the tensors in name order, so they need one dtype.
    fn add_flat_vector(&mut self, extension: &str, layout: &Layout) -> ParseResult<()> {
        let is_f16 = extension == "npy" && layout.tensors.first().is_some_and(|tensor| tensor.dtype == "F16");
        let (dtype, descriptor, width) = if is_f16 { ("F16", "<f2", 2) } else { ("F32", "<f4", 4) };
        if let Some(tensor) = layout.tensors.iter().find(|tensor| tensor.dtype != dtype) {
            return Err(format!(
                "tensor {:?} is {}, which a flat {dtype} vector cannot hold; write a .safetensors file",
                tensor.name, tensor.dtype
            ));
        }
        let data_bytes = layout.count_bytes();
        let header =
            if extension == "npy" { formats::encode_npy_header(descriptor, data_bytes / width)? } else { Vec::new() };
        let offset = header.len() as u64;
        self.extents = ExtentMap::from_flat_vector(layout, Location { storage_index: 0, offset });
        self.files.push(PlannedFile { name: "output".into(), header, byte_count: offset + data_bytes });
        Ok(())
    }

    /// A reader of an earlier index must never open a new shard. The libraries delete old shards only under their own
    /// pattern, so shards that replace an index have a tag of `round` as their count, and none of the `listed_names`.
    fn add_shards(
        &mut self,
        layout: &Layout,
        round: RoundId,
        stem: &str,
        index_name: String,
        listed_names: &BTreeSet<String>,
    ) -> ParseResult<()> {
        let shards = split_shards(&layout.tensors, get_max_shard_bytes());
        let round_tag = MIN_ROUND_TAG + round.0 as usize % ROUND_TAG_COUNT;
        let mut tag = if listed_names.is_empty() { shards.len() } else { round_tag };
        while (0..shards.len()).any(|index| listed_names.contains(&format_shard_name(stem, index, tag))) {
            tag += ROUND_TAG_COUNT;
        }
        let mut weight_map = BTreeMap::new();
        for (index, tensors) in shards.iter().enumerate() {
            let name = format_shard_name(stem, index, tag);
            weight_map.extend(tensors.iter().map(|tensor| (tensor.name.as_str(), name.clone())));
            self.add_safetensors(name, tensors, layout)?;
        }
        let header = formats::encode_index(&weight_map, layout.count_bytes());
        self.files.push(PlannedFile { name: index_name, byte_count: header.len() as u64, header });
        Ok(())
    }
}

fn get_max_shard_bytes() -> u64 {
    #[cfg(feature = "failpoints")]
    if let Some(byte_count) = fail::eval("client-max-shard-bytes", |text| text?.parse().ok()).flatten() {
        return byte_count;
    }
    MAX_SHARD_BYTES
}

fn split_shards(mut tensors: &[TensorSpec], max_shard_bytes: u64) -> Vec<&[TensorSpec]> {
    let mut shards = Vec::new();
    while !tensors.is_empty() {
        let mut shard_bytes = 0;
        let fitting = tensors.iter().take_while(|tensor| {
            shard_bytes += tensor.byte_count;
            shard_bytes <= max_shard_bytes
        });
        let (shard, rest) = tensors.split_at(fitting.count().max(1));
        shards.push(shard);
        tensors = rest;
    }
    shards
}
