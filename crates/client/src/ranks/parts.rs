//! Joins the ranks' parts into whole tensors.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardfold_core::error::{Error, ErrorCode, Result};

use super::group::RankGroup;
use super::remote::{Peer, RemotePart};
use super::{PartPosition, WritableTensor};
use crate::files::formats::{ParseResult, count_tensor_bytes, parse_dtype};
use crate::files::region::{PartitionedTensor, Region, check_coverage};
use crate::source::{MemoryTensor, RangeSink, RangeSource};

type Access = (Arc<dyn RangeSource>, Arc<dyn RangeSink>);

#[derive(Serialize, Deserialize)]
struct PartSpec {
    name: String,
    dtype: String,
    shape: Vec<u64>,
    position: PartPosition,
    rank: usize,
    /// Tied tensors share the index of the first.
    part_index: usize,
}

/// Returns every tensor of which any rank has a part. Tensors whose parts are all tied share one `Arc`.
pub(super) async fn join_tensors(
    group: &RankGroup,
    peers: &[Arc<Peer>],
    own_parts: &[(WritableTensor, PartPosition)],
) -> Result<Vec<WritableTensor>> {
    let mut index_by_address = HashMap::new();
    let own_specs = own_parts.iter().cloned().enumerate().map(|(index, ((tensor, _), position))| {
        let MemoryTensor { name, dtype, shape, bytes } = tensor;
        let part_index = *index_by_address.entry(Arc::as_ptr(&bytes).addr()).or_insert(index);
        PartSpec { name, dtype, shape, position, rank: group.rank, part_index }
    });
    let own_specs: Vec<_> = own_specs.collect();
    let mut specs_by_name: BTreeMap<String, Vec<PartSpec>> = BTreeMap::new();
    for spec in group.gather_values(&own_specs).await?.into_iter().flatten() {
        specs_by_name.entry(spec.name.clone()).or_default().push(spec);
    }
    let open_part = |&PartSpec { rank, part_index, .. }: &PartSpec| -> Access {
        if rank == group.rank {
            let ((tensor, sink), _) = &own_parts[part_index];
            return (tensor.bytes.clone(), sink.clone());
        }
        let part = Arc::new(RemotePart { peer: peers[rank].clone(), part_index });
        (part.clone(), part)
    };
    let mut access_by_parts = HashMap::new();
    let tensors = specs_by_name.iter().map(|(name, specs)| {
        let access = join_parts(specs, open_part)
            .map_err(|cause| Error::new(ErrorCode::InvalidArgument, format!("tensor {name:?}: {cause}")))?;
        let key = iterate_filled(specs).map(|spec| (spec.rank, spec.part_index, &spec.position.offsets));
        let (bytes, sink) = access_by_parts.entry(key.collect::<Vec<_>>()).or_insert(access).clone();
        let (dtype, shape) = (specs[0].dtype.clone(), specs[0].position.tensor_shape.clone());
        Ok((MemoryTensor { name: name.clone(), dtype, shape, bytes }, sink))
    });
    tensors.collect()
}

fn iterate_filled(specs: &[PartSpec]) -> impl Iterator<Item = &PartSpec> {
    specs.iter().filter(|spec| !spec.shape.contains(&0))
}

fn join_parts(specs: &[PartSpec], open_part: impl Fn(&PartSpec) -> Access) -> ParseResult<Access> {
    let (dtype, shape) = (&specs[0].dtype, &specs[0].position.tensor_shape);
    if let Some(other) = specs.iter().find(|spec| (&spec.dtype, &spec.position.tensor_shape) != (dtype, shape)) {
        let describe =
            |spec: &PartSpec| format!("{} {:?} on rank {}", spec.dtype, spec.position.tensor_shape, spec.rank);
        return Err(format!("it is {}, and {}", describe(&specs[0]), describe(other)));
    }
    let dtype = parse_dtype(dtype)?;
    let element_bytes = count_tensor_bytes(dtype, shape).and(count_tensor_bytes(dtype, &[]));
    let element_bytes = element_bytes.ok_or("it has no valid size in bytes")?;
    let (mut sources, mut sinks, mut extents) = (Vec::new(), Vec::new(), HashSet::new());
    for spec in iterate_filled(specs) {
        let region = Region::new(shape, &spec.position.offsets, &spec.shape, element_bytes)?;
        let (source, sink) = open_part(spec);
        // Replicas can differ, as batch statistics do, so all ranks read the same one.
        if extents.insert((&spec.position.offsets[..], &spec.shape[..])) {
            sources.push((region.clone(), source));
        }
        sinks.push((region, sink));
    }
    check_coverage(shape, &Vec::from_iter(extents))?;
    Ok((Arc::new(PartitionedTensor(sources)), Arc::new(PartitionedTensor(sinks))))
}
