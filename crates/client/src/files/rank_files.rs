//! The safetensors output of `torch.distributed.checkpoint`, in which each rank's files hold its parts of the tensors.

use std::collections::BTreeMap;
use std::io::IoSliceMut;
use std::path::PathBuf;
use std::sync::Arc;

use rustix::io::ReadWriteFlags;
use serde::Deserialize;
use shardfold_core::error::Result;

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

struct FilePart {
    file: Arc<InputFile>,
    entry: TensorEntry,
    offsets: Vec<u64>,
}

impl RangeSource for FilePart {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let vectors = &mut [IoSliceMut::new(buffer)];
        self.file.read_vectors(self.entry.offset + offset, vectors, ReadWriteFlags::empty()).map(drop)
    }

    fn try_read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        self.file.read_vectors(self.entry.offset + offset, &mut [IoSliceMut::new(buffer)], ReadWriteFlags::NOWAIT)
    }
}

impl TensorSet {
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
    let sources = parts.into_iter().map(|part| Arc::new(part) as Arc<dyn RangeSource>);
    Ok((TensorEntry { byte_count, ..whole }, PartitionedTensor(regions.into_iter().zip(sources).collect())))
}
