//! Chooses what compression to ask for. A reference that turns out to be wrong costs bytes, never correctness.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use shardfold_codec::Format;
use shardfold_core::geometry::{Geometry, get_length};
use shardfold_core::ids::SliceIndex;
use shardfold_core::pooled_buffer::PooledBuffer;
use shardfold_core::protocol::download::Compression;
use shardfold_core::sum_name::SumName;
use shardfold_transport::CpuGovernor;

use crate::parallel::run_blocking;
use crate::source::RangeSource;

pub(super) struct Decoding {
    /// The local bytes, and the result that they are presumed to be.
    reference: Option<(Arc<dyn RangeSource>, SumName)>,
    governor: CpuGovernor,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_disabled: bool,
    changed_slices: HashSet<SliceIndex>,
    /// The slices with an object that failed its authentication.
    damaged_slices: HashSet<SliceIndex>,
    /// The blocks whose reference was right, less those whose reference was wrong.
    match_balance: i64,
}

/// Returns the format of the slice's longest run of values.
pub(super) fn choose_format(geometry: &Geometry, slice: SliceIndex) -> Format {
    let longest_run = geometry.iterate_runs(geometry.get_slice_lanes(slice)).max_by_key(|run| run.lane_count);
    longest_run.map_or(Format::F32, |run| run.output_type.get_codec_format())
}

impl Decoding {
    pub fn new(reference: Option<(Arc<dyn RangeSource>, SumName)>, is_disabled: bool) -> Self {
        Self { reference, governor: CpuGovernor::default(), state: State { is_disabled, ..State::default() }.into() }
    }

    /// Returns `None` while this process has no CPU time for decoding.
    pub fn choose_compression(&self, slice: SliceIndex, get_format: impl FnOnce() -> Format) -> Option<Compression> {
        self.get_best_compression(slice, get_format).filter(|_| self.governor.permits_compression())
    }

    pub fn get_best_compression(&self, slice: SliceIndex, get_format: impl FnOnce() -> Format) -> Option<Compression> {
        let state = self.state.lock();
        let is_trusted = state.match_balance >= 0 && !state.changed_slices.contains(&slice);
        let reference = self.reference.as_ref().filter(|_| is_trusted).map(|&(_, name)| name);
        (!state.is_disabled).then(|| Compression { format: get_format(), reference })
    }

    pub fn is_object_allowed(&self, slice: SliceIndex) -> bool {
        !self.state.lock().damaged_slices.contains(&slice)
    }

    pub fn record_damaged_object(&self, slice: SliceIndex) {
        self.state.lock().damaged_slices.insert(slice);
    }

    pub fn record_block(&self, slice: SliceIndex, has_reference: bool, is_decoded: bool) {
        let mut state = self.state.lock();
        match (has_reference, is_decoded) {
            (true, true) => state.match_balance += 1,
            (true, false) => {
                state.match_balance -= 1;
                state.changed_slices.insert(slice);
            }
            (false, _) => state.is_disabled |= !is_decoded,
        }
    }

    /// Returns the reference's bytes if they can be read without waiting for a device.
    pub fn try_read_reference(&self, range: Range<u64>) -> Option<PooledBuffer> {
        let ((source, _), mut buffer) = (self.reference.as_ref()?, PooledBuffer::new(get_length(&range)));
        source.try_read_range(range.start, &mut buffer).ok()?.then_some(buffer)
    }

    /// Returns the reference's bytes, or none if they cannot be read.
    pub async fn read_reference(&self, range: Range<u64>) -> PooledBuffer {
        let Some((source, _)) = self.reference.clone() else { return PooledBuffer::default() };
        let mut buffer = PooledBuffer::new(get_length(&range));
        run_blocking(move || source.read_range(range.start, &mut buffer).map(|()| buffer)).await.unwrap_or_default()
    }
}
