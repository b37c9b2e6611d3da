//! The safetensors output of `torch.distributed.checkpoint`, in which each rank's files hold its parts of the tensors.

use std::collections::{BTreeMap, BTreeSet};
use std::io::IoSliceMut;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::io::ReadWriteFlags;
use serde::Deserialize;
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::layout::Layout;

use super::build_file_error;
use super::extents::{InputFile, Storage};
use super::formats::{ParseResult, TensorEntry, count_tensor_bytes};
use super::region::{PartitionedTensor, Region, check_coverage};
use super::tensor_set::{TensorSet, read_header};
use crate::source::RangeSource;

/// The metadata entry with the position of each tensor's part. It describes one file, so no result may repeat it.
pub(super) const SHARDING_KEY: &str = "DCP_SHARDING_INFO";

#[derive(Deserialize)]
struct Sharding {
    saved_offsets: Vec<u64>,
}

/// The numbers of `shard-RANK-model-FILE-of-COUNT.safetensors`, which count from 1.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RankFileName {
    rank_number: u32,
    file_number: u32,
    file_count: u32,
}

impl RankFileName {
    pub fn parse(path: &Path) -> Option<Self> {
        let (rank, rest) = path.file_stem()?.to_str()?.strip_prefix("shard-")?.split_once("-model-")?;
        let (file, count) = rest.split_once("-of-")?;
        Some(Self { rank_number: rank.parse().ok()?, file_number: file.parse().ok()?, file_count: count.parse().ok()? })
    }
}

impl std::fmt::Display for RankFileName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { rank_number, file_number, file_count } = self;
        write!(formatter, "shard-{rank_number:05}-model-{file_number:05}-of-{file_count:05}.safetensors")
    }
}

struct FilePart {
    file: Arc<InputFile>,
    entry: TensorEntry,
    offsets: Vec<u64>,
}

/// The bytes of a `FilePart`.
struct PartSource {
    file: Arc<InputFile>,
    offset: u64,
}

impl RangeSource for PartSource {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let vectors = &mut [IoSliceMut::new(buffer)];
        self.file.read_vectors(self.offset + offset, vectors, ReadWriteFlags::empty()).map(drop)
    }

    fn try_read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        self.file.read_vectors(self.offset + offset, &mut [IoSliceMut::new(buffer)], ReadWriteFlags::NOWAIT)
    }

    fn prefetch_range(&self, range: std::ops::Range<u64>) {
        self.file.prefetch_range(self.offset + range.start..self.offset + range.end);
    }

    fn compute_fingerprint(&self) -> Option<Digest> {
        Some(Digest::hash_parts(&[&self.file.encode_status()?, &self.offset.to_le_bytes()]))
    }
}

impl TensorSet {
    /// Fails unless the set is known to be a whole model, so that it can define a layout.
    ///
    /// Rank files record neither the tensors' shapes nor the number of ranks, so without the last rank's files they are a
    /// valid checkpoint of a smaller model. Either `rank_count` or the shapes of the `current` model must confirm them.
    pub(crate) fn check_completeness(&self, rank_count: Option<u32>, current: Option<&Layout>) -> Result<()> {
        let Some(&RankFileName { file_count, .. }) = self.rank_files.first() else {
            let Some(count) = rank_count else { return Ok(()) };
            let message = format!("--rank-count {count}: {} has no shard-*-model-*.safetensors files", self.origin);
            return Err(Error::new(ErrorCode::InvalidArgument, message));
        };
        let has_same_shapes = |model: &Layout| {
            let get_shape = |name| self.find_tensor(name).map(|tensor| &tensor.spec.shape);
            model.tensors.len() == self.tensors.len()
                && model.tensors.iter().all(|tensor| get_shape(&tensor.name) == Some(&tensor.shape))
        };
        let cause = match rank_count {
            None if current.is_some_and(has_same_shapes) => return Ok(()),
            None => "the files of torch.distributed.checkpoint do not show whether a rank's are missing; pass \
                     --rank-count with the world size that saved them"
                .into(),
            Some(rank_count) => {
                let mut names = BTreeSet::from_iter(self.rank_files.iter().copied());
                let mut expected = (1..=rank_count).flat_map(|rank_number| {
                    (1..=file_count.max(1)).map(move |file_number| RankFileName {
                        rank_number,
                        file_number,
                        file_count,
                    })
                });
                match (expected.find(|name| !names.remove(name)), names.first()) {
                    (Some(name), _) => {
                        format!("with --rank-count {rank_count}, the rank's file {name} is missing; add it")
                    }
                    (None, Some(name)) => {
                        format!("with --rank-count {rank_count}, {name} is from another save; remove it")
                    }
                    (None, None) => return Ok(()),
                }
            }
        };
        Err(build_file_error(self.origin.as_ref(), format!("{cause}, or save with enable_consolidation=True")))
    }

    pub(super) fn add_rank_files(&mut self, paths: &[PathBuf]) -> Result<()> {
        let mut parts_by_name: BTreeMap<String, Vec<FilePart>> = BTreeMap::new();
        for path in paths {
            let (file, header) = read_header(path)?;
            let sharding = header.metadata.get(SHARDING_KEY).map_or("{}", String::as_str);
            let mut sharding: BTreeMap<String, Sharding> = serde_json::from_str(sharding)
                .map_err(|error| build_file_error(path, format!("invalid {SHARDING_KEY}: {error}")))?;
            for entry in header.tensors {
                let Some(Sharding { saved_offsets: offsets }) = sharding.remove(&entry.name) else {
                    return Err(build_file_error(path, format!("{SHARDING_KEY} lacks the tensor {:?}", entry.name)));
                };
                let part = FilePart { file: file.clone(), entry, offsets };
                parts_by_name.entry(part.entry.name.clone()).or_default().push(part);
            }
            self.rank_files.extend(RankFileName::parse(path));
            // No tensor has this storage, but it lets the source notice a change of the file.
            self.storages.push(Storage::File(file));
            self.metadata.extend(header.metadata);
        }
        for (name, parts) in parts_by_name {
            let (entry, tensor) = join_parts(parts).map_err(|cause| {
                let cause = format!("tensor {name:?}: {cause}; a rank's file is missing, or is from an earlier save");
                build_file_error(self.origin.as_ref(), cause)
            })?;
            self.add_tensor(self.storages.len(), entry);
            self.storages.push(Storage::Memory(Arc::new(tensor)));
        }
        Ok(())
    }
}

/// The files do not record the tensor's shape, so it is the smallest that contains all parts.
fn join_parts(parts: Vec<FilePart>) -> ParseResult<(TensorEntry, PartitionedTensor<dyn RangeSource>)> {
    let mut whole = TensorEntry { offset: 0, ..parts[0].entry.clone() };
    for FilePart { entry, offsets, .. } in &parts {
        if entry.dtype != whole.dtype {
            return Err(format!("its parts are {} and {}", whole.dtype, entry.dtype));
        }
        for ((extent, offset), size) in whole.shape.iter_mut().zip(offsets).zip(&entry.shape) {
            *extent = offset.saturating_add(*size).max(*extent);
        }
    }
    let count_bytes = |shape| count_tensor_bytes(whole.dtype, shape).ok_or("it has no valid size in bytes");
    let (element_bytes, byte_count) = (count_bytes(&[])?, count_bytes(&whole.shape)?);
    let regions = parts.iter().map(|part| Region::new(&whole.shape, &part.offsets, &part.entry.shape, element_bytes));
    let regions = regions.collect::<ParseResult<Vec<_>>>()?;
    check_coverage(&whole.shape, &Vec::from_iter(parts.iter().map(|part| (&part.offsets[..], &part.entry.shape[..]))))?;
    let sources = parts
        .into_iter()
        .map(|part| Arc::new(PartSource { file: part.file, offset: part.entry.offset }) as Arc<dyn RangeSource>);
    Ok((TensorEntry { byte_count, ..whole }, PartitionedTensor(regions.into_iter().zip(sources).collect())))
}
