//! The consecutive sites whose updates are open together.
//!
//! An open update takes descriptors, and memory for each tensor. If not all updates fit, each group continues the
//! float32 totals that the previous one has written to a temporary file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use rustix::process::{Resource, getrlimit};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::layout::LaneType;
use shardfold_core::model::Model;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::{decode_values, encode_values};
use crate::files::TensorSet;
use crate::model::{build_update_layout, open_tensors};
use crate::source::{RangeSource, SourceUsage, Update};
use crate::stored_object::URL_PREFIX;

/// The memory for the open updates, the model's layout and the header of the update that is being opened.
const MAX_MEMORY_BYTES: usize = 128 << 20;
/// What the layout and that header take for each tensor.
const TENSOR_MEMORY_BYTES: usize = 1024;
const MIN_GROUP_MEMORY_BYTES: usize = 16 << 20;

/// Returns the usage at which a group takes no further site.
pub(super) fn compute_group_limit(model: &Model) -> SourceUsage {
    let tensor_count =
        model.layout.tensors.len() + model.frozen.as_ref().map_or(0, |frozen| frozen.layout.tensors.len());
    SourceUsage {
        memory_bytes: MAX_MEMORY_BYTES.saturating_sub(tensor_count * TENSOR_MEMORY_BYTES).max(MIN_GROUP_MEMORY_BYTES),
        file_count: getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize / 2),
    }
}

/// Opens `updates` in order, on one thread: the allocator keeps the memory of a parsed header for each thread.
/// With `has_frozen`, every frozen tensor of `model` is required. With `is_converted`, a publish may have converted dtypes.
pub(super) fn open_updates(
    updates: Vec<Update>,
    model: Model,
    has_frozen: bool,
    is_converted: bool,
) -> mpsc::Receiver<Result<Arc<dyn RangeSource>>> {
    let (runtime, layout_id) = (Handle::current(), model.layout.compute_id());
    let open_update = move |update| {
        let mut tensors = match update {
            Update::Source(source) => return Ok(source),
            Update::Path(path) if !path.to_string_lossy().starts_with(URL_PREFIX) => TensorSet::open(&path)?,
            update => runtime.block_on(open_tensors(update))?,
        };
        if is_converted {
            tensors.convert_floats(&model.build_full_layout());
        }
        match tensors.describe_tensors() {
            _ if has_frozen => tensors.bind(&model.build_full_layout()),
            given if given.compute_id() == layout_id => Ok(tensors.into_source()),
            given => tensors.bind(&build_update_layout(&given, &model)),
        }
    };
    let (sender, receiver) = mpsc::channel(1);
    std::thread::spawn(move || updates.into_iter().map(open_update).all(|source| sender.blocking_send(source).is_ok()));
    receiver
}

#[derive(Default)]
pub(super) struct SiteGroup {
    /// Each site's update and weight, in ID order.
    pub inputs: Vec<(Arc<dyn RangeSource>, u64)>,
    pub is_last: bool,
    /// This field and the next two cover the earlier groups too.
    pub site_count: usize,
    pub total_weight: u64,
    lowest_source: Option<Arc<dyn RangeSource>>,
    usage: SourceUsage,
    totals_file: Option<Arc<File>>,
}

impl SiteGroup {
    pub fn add_input(&mut self, source: Arc<dyn RangeSource>, weight: u64) {
        self.usage = self.usage + source.measure_usage();
        self.site_count += 1;
        self.total_weight += weight;
        self.lowest_source.get_or_insert_with(|| source.clone());
        self.inputs.push((source, weight));
    }

    pub fn has_reached(&self, limit: SourceUsage) -> bool {
        self.usage.memory_bytes >= limit.memory_bytes || self.usage.file_count >= limit.file_count
    }

    /// Does nothing unless this is the first of several groups.
    pub fn create_totals_file(mut self) -> Result<Self> {
        if !self.is_last && self.totals_file.is_none() {
            self.totals_file = Some(tempfile::tempfile().map_err(build_totals_error)?.into());
        }
        Ok(self)
    }

    pub fn build_next_group(&self) -> Self {
        let (lowest_source, totals_file) = (self.lowest_source.clone(), self.totals_file.clone());
        Self { inputs: Vec::new(), usage: SourceUsage::default(), lowest_source, totals_file, ..*self }
    }

    /// Returns the update that has the result's copied tensors.
    pub fn get_lowest_source(&self) -> &dyn RangeSource {
        self.lowest_source.as_deref().expect("a group has a site")
    }

    /// Leaves `totals` unchanged in the first group.
    pub fn read_totals(&self, first_lane: u64, totals: &mut [f32]) -> Result<()> {
        if let Some(file) = self.totals_file.as_ref().filter(|_| self.site_count > self.inputs.len()) {
            let mut bytes = vec![0; size_of_val(totals)];
            file.read_exact_at(&mut bytes, 4 * first_lane).map_err(build_totals_error)?;
            decode_values(LaneType::F32, &bytes, totals);
        }
        Ok(())
    }

    pub fn write_totals(&self, first_lane: u64, totals: &[f32]) -> Result<()> {
        let mut bytes = vec![0; size_of_val(totals)];
        encode_values(LaneType::F32, totals, &mut bytes);
        let file = self.totals_file.as_ref().expect("a later group follows");
        file.write_all_at(&bytes, 4 * first_lane).map_err(build_totals_error)
    }
}

fn build_totals_error(error: io::Error) -> Error {
    let directory = std::env::temp_dir();
    let message =
        format!("cannot keep the partial sums in {}: {error}; set TMPDIR to another directory", directory.display());
    Error::new(ErrorCode::InvalidFile, message)
}
