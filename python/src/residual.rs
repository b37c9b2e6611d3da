//! What rounding has removed from one rank's part of an update. journal/error-feedback.md has the alternatives.

use std::sync::Arc;

use bytemuck::{cast_slice, cast_slice_mut};
use pyo3::prelude::*;
use serde_json::json;
use shardfold_client::{MemoryTensor, RangeSink, RangeSource};
use shardfold_core::error::Result;
use shardfold_core::update_kind::UpdateDtype;

use crate::combine::CHUNK_ELEMENT_COUNT;
use crate::errors::{convert_error, parse_arguments};
use crate::storage::TensorView;
use crate::strided::StridedMemory;
use crate::tensors::{Lease, LeasedMemory, ViewOpener};

/// `shardfold._site_loop.feedback.RoundedPart`.
#[derive(FromPyObject)]
pub struct RoundedPart {
    pub name: String,
    /// The part's float32 values before the rounding.
    values: TensorView,
    /// The part as a view of the whole tensor, if that were at the address 0.
    position: TensorView,
}

pub struct Residual {
    values: LeasedMemory,
    position: StridedMemory,
    /// Is read only for the rest of a group that the part's boundary cuts.
    tensor: Arc<dyn RangeSource>,
    tensor_bytes: usize,
    dtype: UpdateDtype,
}

impl Residual {
    pub fn new(part: &RoundedPart, tensor: &MemoryTensor, dtype: UpdateDtype, opener: &ViewOpener) -> Self {
        let tensor_bytes = size_of::<f32>() * tensor.shape.iter().product::<u64>() as usize;
        let (values, position) = (opener.open_view(&part.values), part.position.build_memory());
        Self { values, position, tensor: tensor.bytes.clone(), tensor_bytes, dtype }
    }

    /// Each value minus its rounded value is exact in float32.
    pub fn read_values(&self, first_index: usize, values: &mut [f32]) -> Result<()> {
        let (offset, group_bytes) = (first_index * size_of::<f32>(), self.dtype.get_group_bytes());
        self.values.read_range(offset as u64, cast_slice_mut(values))?;
        let mut groups: Vec<f32> = Vec::new();
        self.position.try_visit_runs(offset, size_of_val(values), |start, range| {
            let (end, head_bytes) = (start + range.len(), start % group_bytes);
            let tail_bytes = end.next_multiple_of(group_bytes).min(self.tensor_bytes) - end;
            let (values, head_count) = (&mut values[range.start / 4..range.end / 4], head_bytes / 4);
            groups.clear();
            self.append_neighbors(start - head_bytes, head_bytes, &mut groups)?;
            groups.extend_from_slice(values);
            self.append_neighbors(end, tail_bytes, &mut groups)?;
            self.dtype.round_values(cast_slice_mut(&mut groups));
            values.iter_mut().zip(&groups[head_count..]).for_each(|(value, rounded)| *value -= rounded);
            Ok(())
        })
    }

    fn append_neighbors(&self, offset: usize, byte_count: usize, groups: &mut Vec<f32>) -> Result<()> {
        if byte_count == 0 {
            return Ok(());
        }
        let length = groups.len();
        groups.resize(length + byte_count / 4, 0.0);
        self.tensor.read_range(offset as u64, cast_slice_mut(&mut groups[length..]))
    }
}

/// Rounds the whole float32 tensor `view` in place, and returns whether that has changed a value.
/// A chunk with NaN or infinity stays unchanged, so that `submit` refuses it.
#[pyfunction]
pub fn round_values(py: Python<'_>, view: TensorView, dtype: &str) -> PyResult<bool> {
    let (dtype, lease): (UpdateDtype, _) = (parse_arguments(&json!(dtype).to_string())?, Lease::default());
    let round_chunks = || {
        let (memory, element_count, mut has_changed) = (lease.opener.open_view(&view), view.count_elements(), false);
        for first_index in (0..element_count).step_by(CHUNK_ELEMENT_COUNT) {
            let offset = (first_index * size_of::<f32>()) as u64;
            let mut values = vec![0f32; CHUNK_ELEMENT_COUNT.min(element_count - first_index)];
            memory.read_range(offset, cast_slice_mut(&mut values))?;
            let mut rounded = values.clone();
            dtype.round_values(cast_slice_mut(&mut rounded));
            if values.iter().all(|value| value.is_finite()) && rounded != values {
                memory.write_range(offset, cast_slice(&rounded))?;
                has_changed = true;
            }
        }
        Ok(has_changed)
    };
    py.detach(round_chunks).map_err(convert_error)
}
