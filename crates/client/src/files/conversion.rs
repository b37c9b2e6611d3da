//! Reads a tensor in another floating-point dtype than it is stored in.

use std::collections::HashMap;
use std::io::IoSliceMut;
use std::sync::Arc;

use rustix::io::ReadWriteFlags;
use shardfold_core::error::Result;
use shardfold_core::layout::{LaneType, Layout, TensorSpec};

use super::extents::{Location, Storage};
use super::tensor_set::{StoredTensor, TensorSet};
use crate::source::RangeSource;
use crate::values::{decode_values, encode_values};

struct ConvertedTensor {
    storage: Storage,
    offset: u64,
    stored_type: LaneType,
    output_type: LaneType,
}

/// Returns a key that only tied tensors share. An empty tensor has the location of its neighbor.
fn identify_tensor(location: Location, spec: &TensorSpec) -> (Location, Option<String>) {
    (location, (spec.byte_count == 0).then(|| spec.name.clone()))
}

impl TensorSet {
    /// Gives each tensor, and those tied to it, the dtype that it has in `layout`, if one of the two is F32 and the
    /// other has 16 bits. Narrowing rounds to nearest even.
    pub(crate) fn convert_floats(&mut self, layout: &Layout) {
        let mut converted = HashMap::new();
        for expected in &layout.tensors {
            let Some(&StoredTensor { ref spec, location }) = self.find_tensor(&expected.name) else { continue };
            let output_type = match (spec.dtype.as_str(), expected.dtype.as_str()) {
                _ if spec.shape != expected.shape => continue,
                ("F32", "BF16") => LaneType::BF16,
                ("F32", "F16") => LaneType::F16,
                ("BF16" | "F16", "F32") => LaneType::F32,
                _ => continue,
            };
            let storage = self.storages[location.storage_index].clone();
            let source = ConvertedTensor { storage, offset: location.offset, stored_type: spec.lane_type, output_type };
            converted.insert(identify_tensor(location, spec), (self.storages.len(), expected, output_type));
            self.storages.push(Storage::Memory(Arc::new(source)));
        }
        for StoredTensor { spec, location } in &mut self.tensors {
            if let Some(&(storage_index, expected, lane_type)) = converted.get(&identify_tensor(*location, spec)) {
                *spec = TensorSpec { name: spec.name.clone(), lane_type, ..expected.clone() };
                *location = Location { storage_index, offset: 0 };
            }
        }
    }
}

impl ConvertedTensor {
    /// The range need not consist of whole elements, because a frozen or copied tensor has a lane for each byte.
    fn convert_range(&self, offset: u64, buffer: &mut [u8], flags: ReadWriteFlags) -> Result<bool> {
        let (stored_width, output_width) = (self.stored_type.get_byte_width(), self.output_type.get_byte_width());
        let first_element = offset / output_width;
        let element_count = (offset + buffer.len() as u64).div_ceil(output_width) - first_element;
        let (mut values, mut bytes) = (vec![0.0; element_count as usize], vec![0; 4 * element_count as usize]);
        let vectors = &mut [IoSliceMut::new(&mut bytes[..(element_count * stored_width) as usize])];
        if !self.storage.read_vectors(self.offset + first_element * stored_width, vectors, flags)? {
            return Ok(false);
        }
        decode_values(self.stored_type, &bytes, &mut values);
        encode_values(self.output_type, &values, &mut bytes);
        buffer.copy_from_slice(&bytes[(offset % output_width) as usize..][..buffer.len()]);
        Ok(true)
    }
}

impl RangeSource for ConvertedTensor {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.convert_range(offset, buffer, ReadWriteFlags::empty()).map(drop)
    }

    fn try_read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        self.convert_range(offset, buffer, ReadWriteFlags::NOWAIT)
    }

    fn prefetch_range(&self, range: std::ops::Range<u64>) {
        let locate_byte =
            |offset: u64| self.offset + offset / self.output_type.get_byte_width() * self.stored_type.get_byte_width();
        self.storage.prefetch_range(locate_byte(range.start)..locate_byte(range.end));
    }
}
