//! Plans the files of an output: their names, headers and sizes, and where each tensor goes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::Path;

use shardfold_core::layout::{Layout, TensorSpec};

use super::extents::{ExtentMap, Location};
use super::formats::{self, ParseResult};
use super::tensor_set::{INDEX_NAME, get_extension};

/// A shard exceeds this only if it is one tensor.
const MAX_SHARD_BYTES: u64 = 5_000_000_000;

pub(super) struct PlannedFile {
    pub name: String,
    pub header: Vec<u8>,
    pub byte_count: u64,
}

#[derive(Default)]
pub(super) struct OutputPlan {
    pub is_directory: bool,
    /// A directory's index is last.
    pub files: Vec<PlannedFile>,
    pub extents: ExtentMap,
}

impl OutputPlan {
    /// Chooses the format by the extension of `path`. `tag` makes the names of shards unique to their content.
    pub fn new(path: &Path, layout: &Layout, tag: &str) -> ParseResult<Self> {
        if path.as_os_str() == "-" {
            return Err("cannot write to standard output, because slices arrive in any order; name a file".into());
        }
        let mut plan = Self::default();
        let extension = get_extension(path);
        let has_trailing_slash = path.as_os_str().as_encoded_bytes().ends_with(b"/");
        match extension.as_str() {
            "safetensors" if !has_trailing_slash => plan.add_safetensors("output".into(), &layout.tensors, layout)?,
            "npy" | "f32" if !has_trailing_slash => plan.add_flat_vector(&extension, layout)?,
            _ if extension.is_empty() || has_trailing_slash || path.is_dir() => plan.add_shards(layout, tag)?,
            _ => {
                return Err(format!(
                    "cannot write .{extension} files; use .safetensors, .npy or .f32, or end the name of a checkpoint \
                     directory with /"
                ));
            }
        }
        match path.metadata() {
            Ok(metadata) if plan.is_directory && !metadata.is_dir() => {
                Err("it is not a directory, and its name does not end in .safetensors, .npy or .f32".into())
            }
            Ok(metadata) if !plan.is_directory && !metadata.is_file() => Err("it is not a regular file".into()),
            _ => Ok(plan),
        }
    }

    /// Stores wider dtypes first, as the safetensors library does, so that every tensor is aligned.
    fn add_safetensors(&mut self, name: String, tensors: &[TensorSpec], layout: &Layout) -> ParseResult<()> {
        let bit_sizes = tensors.iter().map(|tensor| Ok(formats::parse_dtype(&tensor.dtype)?.bitsize()));
        let bit_sizes = bit_sizes.collect::<ParseResult<Vec<_>>>()?;
        let mut order: Vec<usize> = (0..tensors.len()).collect();
        order.sort_by_key(|&index| Reverse(bit_sizes[index]));
        let ordered: Vec<_> = order.iter().map(|&index| &tensors[index]).collect();
        let header = formats::encode_safetensors_header(&ordered, &layout.metadata)?;
        let (mut offsets, mut byte_count) = (vec![0; tensors.len()], header.len() as u64);
        for index in order {
            offsets[index] = byte_count;
            byte_count += tensors[index].byte_count;
        }
        for (tensor, offset) in tensors.iter().zip(offsets) {
            self.extents.append(Location { storage_index: self.files.len(), offset }, tensor.byte_count);
        }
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
        self.extents.append(Location { storage_index: 0, offset }, data_bytes);
        self.files.push(PlannedFile { name: "output".into(), header, byte_count: offset + data_bytes });
        Ok(())
    }

    fn add_shards(&mut self, layout: &Layout, tag: &str) -> ParseResult<()> {
        self.is_directory = true;
        let shards = split_shards(&layout.tensors, MAX_SHARD_BYTES);
        let mut weight_map = BTreeMap::new();
        for (index, tensors) in shards.iter().enumerate() {
            let name = format!("model-{tag}-{:05}-of-{:05}.safetensors", index + 1, shards.len());
            weight_map.extend(tensors.iter().map(|tensor| (tensor.name.as_str(), name.clone())));
            self.add_safetensors(name, tensors, layout)?;
        }
        let header = formats::encode_index(&weight_map, layout.count_bytes());
        self.files.push(PlannedFile { name: INDEX_NAME.into(), byte_count: header.len() as u64, header });
        Ok(())
    }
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
