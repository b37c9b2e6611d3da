//! The named tensors of a model or update, and the layout that they define.

mod quantization;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use safetensors::Dtype;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::layout::{LaneType, Layout, TensorSpec};

use self::quantization::list_averaged_scales;
use super::checkpoint::{CheckpointDirectory, InputFiles};
use super::extents::{InputFile, Location, Storage};
use super::formats::{self, Header, Index, TensorEntry};
use super::rank_files::{RankFileName, SHARDING_KEY};
use super::{build_file_error, format_list};
use crate::source::MemoryTensor;

pub(super) struct StoredTensor {
    /// `lane_type` follows from the dtype alone.
    pub spec: TensorSpec,
    pub location: Location,
}

/// Tensors in open files or in memory. No tensor byte has been read yet.
pub struct TensorSet {
    /// Names the set in messages.
    pub(crate) origin: String,
    /// Sorted by name.
    pub(super) tensors: Vec<StoredTensor>,
    pub(super) storages: Vec<Storage>,
    pub(crate) metadata: BTreeMap<String, String>,
    /// The files of `torch.distributed.checkpoint` that hold one rank's parts.
    pub(super) rank_files: Vec<RankFileName>,
}

impl TensorSet {
    /// Opens a safetensors file, a checkpoint directory or its index, an `.npz` archive, or a flat `.npy` or `.f32` vector.
    pub fn open(path: &Path) -> Result<Self> {
        let mut set = Self::new(path.display().to_string());
        let files = match get_extension(path).as_str() {
            _ if path.is_dir() => CheckpointDirectory::scan(path)?.select_input()?,
            "json" => InputFiles::Index(path.into()),
            _ => InputFiles::Single(path.into()),
        };
        match files {
            InputFiles::Single(path) if get_extension(&path) == "npz" => set.add_archive(&path)?,
            InputFiles::Single(path) => read_header(&path).map(|(file, header)| set.add_file(file, header))?,
            InputFiles::Index(path) => set.add_shards(&path)?,
            InputFiles::RankFiles(paths) => set.add_rank_files(&paths)?,
        }
        set.metadata.remove(SHARDING_KEY);
        set.sort_tensors()
    }

    /// Borrows the tensors' bytes without a copy.
    pub fn from_memory(tensors: Vec<MemoryTensor>) -> Result<Self> {
        let mut set = Self::new("the update".into());
        let mut storage_indexes = HashMap::new();
        for MemoryTensor { name, dtype, shape, bytes } in tensors {
            let build_error = |cause| Error::new(ErrorCode::InvalidArgument, format!("tensor {name:?}: {cause}"));
            let dtype = formats::parse_dtype(&dtype).map_err(build_error)?;
            let byte_count = formats::count_tensor_bytes(dtype, &shape)
                .ok_or_else(|| build_error(format!("{dtype} {shape:?} has no valid size in bytes")))?;
            let storage_index = *storage_indexes.entry(Arc::as_ptr(&bytes).cast::<()>()).or_insert_with(|| {
                set.storages.push(Storage::Memory(bytes));
                set.storages.len() - 1
            });
            set.add_tensor(storage_index, TensorEntry { name, dtype, shape, offset: 0, byte_count });
        }
        set.sort_tensors()
    }

    /// Returns the names, dtypes and shapes, which is enough for the layout ID. It applies no rule on dtypes.
    pub fn describe_tensors(&self) -> Layout {
        let tensors = self.tensors.iter().map(|tensor| tensor.spec.clone()).collect();
        let mut layout = Layout { tensors, metadata: self.metadata.clone() };
        layout.remove_archive_entries();
        layout
    }

    /// Returns the layout of a cluster for this model. Tensors that match one of `copy_globs` are copied.
    pub fn build_layout(&self, copy_globs: &[String]) -> Result<Layout> {
        self.build_layout_copying(&self.match_globs("--copy", copy_globs)?, &BTreeSet::new())
    }

    /// Returns the names that match one of `globs`. Each must match a name. `option` names them in an error.
    pub(crate) fn match_globs(&self, option: &str, globs: &[String]) -> Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        for glob in globs {
            let build_error = |cause| Error::new(ErrorCode::InvalidArgument, format!("{option} {glob:?}: {cause}"));
            let pattern = glob::Pattern::new(glob).map_err(|error| build_error(error.to_string()))?;
            let all_names = self.tensors.iter().map(|tensor| &tensor.spec.name);
            let mut matches = all_names.filter(|name| *name == glob || pattern.matches(name)).peekable();
            matches.peek().ok_or_else(|| build_error(format!("it matches no tensor of {}", self.origin)))?;
            names.extend(matches.cloned());
        }
        Ok(names)
    }

    /// The tensors of both `copied_names` and `frozen_names` get a lane for each byte.
    pub(crate) fn build_layout_copying(
        &self,
        copied_names: &BTreeSet<String>,
        frozen_names: &BTreeSet<String>,
    ) -> Result<Layout> {
        let (mut layout, copied_names) = (self.describe_tensors(), copied_names | frozen_names);
        for tensor in layout.tensors.iter_mut().filter(|tensor| copied_names.contains(&tensor.name)) {
            tensor.lane_type = LaneType::Byte;
        }
        let is_copied = (layout.tensors.iter())
            .map(|tensor| matches!(tensor.dtype.as_str(), "I64" | "BOOL") || copied_names.contains(&tensor.name));
        let unsupported: Vec<_> = std::iter::zip(&layout.tensors, is_copied)
            .filter(|(tensor, is_copied)| tensor.lane_type == LaneType::Byte && !is_copied)
            .map(|(tensor, _)| format!("{:?} ({})", tensor.name, tensor.dtype))
            .collect();
        let scales = list_averaged_scales(&layout, |name| frozen_names.contains(name));
        let scales: Vec<_> = scales.iter().map(|name| format!("{name:?}")).collect();
        let cause = if !unsupported.is_empty() {
            let addition = if scales.is_empty() {
                String::new()
            } else {
                format!(", as well as their scales {}", format_list(&scales))
            };
            format!(
                "cannot average {}: only F32, BF16 and F16 are averaged; convert the tensors, or name them with \
                 --copy GLOB to take them from the lowest accepted site{addition}",
                format_list(&unsupported)
            )
        } else if !scales.is_empty() {
            format!(
                "cannot average {}: the quantized codes of the same modules are copied from one site, and only that \
                 site's scales decode them; name these tensors with --copy GLOB too. To average the layers, dequantize \
                 them; if no site trains them, name codes and scales with `model publish --freeze GLOB`",
                format_list(&scales)
            )
        } else if layout.tensors.iter().all(|tensor| tensor.byte_count == 0) {
            "the model has no tensor data".into()
        } else {
            return Ok(layout);
        };
        Err(Error::new(ErrorCode::InvalidFile, format!("{}: {cause}", self.origin)))
    }

    pub(super) fn find_tensor(&self, name: &str) -> Option<&StoredTensor> {
        let index = self.tensors.binary_search_by(|tensor| tensor.spec.name.as_str().cmp(name));
        index.ok().map(|index| &self.tensors[index])
    }

    fn new(origin: String) -> Self {
        Self { origin, tensors: Vec::new(), storages: Vec::new(), metadata: BTreeMap::new(), rank_files: Vec::new() }
    }

    pub(super) fn add_tensor(&mut self, storage_index: usize, entry: TensorEntry) {
        let TensorEntry { name, dtype, shape, offset, byte_count } = entry;
        let lane_type = match dtype {
            Dtype::F32 => LaneType::F32,
            Dtype::BF16 => LaneType::BF16,
            Dtype::F16 => LaneType::F16,
            _ => LaneType::Byte,
        };
        let spec = TensorSpec { name, dtype: dtype.to_string(), shape, byte_count, lane_type };
        self.tensors.push(StoredTensor { spec, location: Location { storage_index, offset } });
    }

    fn add_file(&mut self, file: Arc<InputFile>, header: Header) {
        self.rank_files.extend(RankFileName::parse(&file.path).filter(|_| header.metadata.contains_key(SHARDING_KEY)));
        for entry in header.tensors {
            self.add_tensor(self.storages.len(), entry);
        }
        self.storages.push(Storage::File(file));
        self.metadata.extend(header.metadata);
    }

    /// The index decides: a tensor that it does not assign to a shard is not part of the checkpoint.
    fn add_shards(&mut self, index_path: &Path) -> Result<()> {
        let weight_map = read_index(index_path)?.weight_map;
        let mut shards: BTreeMap<&str, Vec<&str>> = BTreeMap::new();
        for (tensor_name, shard_name) in &weight_map {
            shards.entry(shard_name).or_default().push(tensor_name);
        }
        for (shard_name, tensor_names) in shards {
            let shard_path = index_path.with_file_name(shard_name);
            let (file, mut header) = read_header(&shard_path).map_err(|error| {
                Error::new(error.code, format!("{error}; {} lists this shard", index_path.display()))
            })?;
            header.tensors.retain(|entry| tensor_names.binary_search(&entry.name.as_str()).is_ok());
            if header.tensors.len() < tensor_names.len() {
                header.tensors.sort_by(|left, right| left.name.cmp(&right.name));
                let missing: Vec<_> = tensor_names
                    .iter()
                    .filter(|name| header.tensors.binary_search_by(|entry| entry.name.as_str().cmp(name)).is_err())
                    .map(|name| format!("{name:?}"))
                    .collect();
                let cause =
                    format!("the shard lacks {}, which {} assigns to it", format_list(&missing), index_path.display());
                return Err(build_file_error(&shard_path, cause));
            }
            self.add_file(file, header);
        }
        Ok(())
    }

    fn sort_tensors(mut self) -> Result<Self> {
        self.tensors.sort_by(|left, right| left.spec.name.cmp(&right.spec.name));
        match self.tensors.windows(2).find(|pair| pair[0].spec.name == pair[1].spec.name) {
            None => Ok(self),
            Some(pair) => {
                let message = format!("{} has two tensors named {:?}", self.origin, pair[0].spec.name);
                Err(Error::new(ErrorCode::InvalidArgument, message))
            }
        }
    }
}

/// Returns the lowercase extension, or an empty string.
pub(super) fn get_extension(path: &Path) -> String {
    path.extension().unwrap_or_default().to_string_lossy().to_lowercase()
}

pub(super) fn read_index(path: &Path) -> Result<Index> {
    formats::parse_index(&read_index_bytes(path)?).map_err(|cause| build_file_error(path, cause))
}

pub(super) fn read_index_bytes(path: &Path) -> Result<Vec<u8>> {
    let file = InputFile::open(path)?;
    if file.byte_count > formats::MAX_HEADER_BYTES {
        let cause = format!("the index has {} bytes; the limit is {}", file.byte_count, formats::MAX_HEADER_BYTES);
        return Err(build_file_error(path, cause));
    }
    read_prefix(&file, file.byte_count).map_err(|cause| build_file_error(path, cause))
}

/// Returns `None` if `path` is missing or no regular file. Opening a FIFO would block.
pub(super) fn open_regular_file(path: &Path) -> io::Result<Option<File>> {
    match path.metadata().and_then(|status| status.is_file().then(|| File::open(path)).transpose()) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => Ok(None),
        result => result,
    }
}

/// Returns the tensors that a safetensors header lists, even if their data is truncated, or `None` without such a header.
pub(super) fn read_tensor_entries(path: &Path) -> io::Result<Option<Vec<TensorEntry>>> {
    let Some(file) = open_regular_file(path)? else { return Ok(None) };
    let mut bytes = Vec::new();
    (&file).take(formats::LENGTH_PREFIX_BYTES + 1).read_to_end(&mut bytes)?;
    let data_offset = formats::parse_safetensors_data_offset(&bytes, file.metadata()?.len());
    let (Ok(data_offset), Some(b'{' | b' ')) = (data_offset, bytes.last()) else { return Ok(None) };
    let remaining_bytes = data_offset.saturating_sub(bytes.len() as u64);
    bytes.reserve_exact(remaining_bytes as usize);
    file.take(remaining_bytes).read_to_end(&mut bytes)?;
    let header = formats::parse_tensor_list::<Header>(&bytes[formats::LENGTH_PREFIX_BYTES as usize..]);
    Ok(header.ok().map(|header| header.tensors))
}

pub(super) fn read_header(path: &Path) -> Result<(Arc<InputFile>, Header)> {
    let file = InputFile::open(path)?;
    let parse = || match get_extension(path).as_str() {
        "f32" => formats::build_raw_header(&read_prefix(&file, formats::SIGNATURE_BYTES)?, file.byte_count),
        "npy" => formats::parse_npy_header(&read_prefix(&file, formats::MAX_NPY_HEADER_BYTES)?, file.byte_count),
        _ => {
            let prefix = read_prefix(&file, formats::LENGTH_PREFIX_BYTES)?;
            let data_offset = formats::parse_safetensors_data_offset(&prefix, file.byte_count)?;
            formats::parse_safetensors_header(&read_prefix(&file, data_offset)?, file.byte_count)
        }
    };
    let header = parse().map_err(|cause| build_file_error(path, cause))?;
    Ok((Arc::new(file), header))
}

/// Reads the first `byte_count` bytes, or the whole file if it is shorter.
fn read_prefix(file: &InputFile, byte_count: u64) -> formats::ParseResult<Vec<u8>> {
    let mut bytes = vec![0; byte_count.min(file.byte_count) as usize];
    file.file.read_exact_at(&mut bytes, 0).map_err(|error| error.to_string())?;
    Ok(bytes)
}
