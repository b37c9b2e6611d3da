//! Gives the client's threads access to Python's tensors, for the duration of one call and without the GIL.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{RwLock, RwLockReadGuard};
use pyo3::prelude::*;
use shardfold_client::{MemoryTensor, RangeSink, RangeSource};
use shardfold_core::error::{Error, ErrorCode, Result};

use crate::strided::StridedMemory;

/// `shardfold._tensors.TensorView`. Equal views are tied.
#[derive(FromPyObject, PartialEq, Eq, Hash)]
struct TensorView {
    dtype: String,
    item_size: usize,
    address: usize,
    shape: Vec<u64>,
    byte_strides: Vec<isize>,
}

/// Named views, and the object that keeps their memory allocated.
#[pyclass(frozen, module = "shardfold._native")]
pub struct TensorSet {
    views: Vec<(String, TensorView)>,
    /// For each view, whether a download has written to it. Tied views share the flag.
    modified_flags: Vec<Arc<AtomicBool>>,
    /// The file whose memory mapping the views are in.
    mapped_path: Option<PathBuf>,
    _owner: Py<PyAny>,
}

#[pymethods]
impl TensorSet {
    #[new]
    #[pyo3(signature = (views, owner, mapped_path=None))]
    fn new(views: Vec<(String, TensorView)>, owner: Py<PyAny>, mapped_path: Option<PathBuf>) -> Self {
        let mut flag_by_view: HashMap<_, Arc<AtomicBool>> = HashMap::new();
        let modified_flags = views.iter().map(|(_, view)| flag_by_view.entry(view).or_default().clone()).collect();
        Self { views, modified_flags, mapped_path, _owner: owner }
    }

    /// Returns the names of the tensors that a download has written to.
    fn list_modified_names(&self) -> HashSet<&str> {
        let views = self.views.iter().zip(&self.modified_flags);
        views.filter(|(_, is_modified)| is_modified.load(Ordering::Relaxed)).map(|((name, _), _)| &**name).collect()
    }
}

impl TensorSet {
    pub fn acquire_lease(&self) -> Lease<'_> {
        Lease { set: self, is_valid: Arc::new(RwLock::new(true)) }
    }
}

/// Dropping the lease waits for running copies and fails later ones. The tasks of a cancelled call can outlive it, and
/// must then touch no memory that Python uses or frees.
pub struct Lease<'a> {
    set: &'a TensorSet,
    is_valid: Arc<RwLock<bool>>,
}

impl Lease<'_> {
    /// Returns each tensor and the sink that overwrites it.
    pub fn build_tensors(&self) -> Vec<(MemoryTensor, Arc<dyn RangeSink>)> {
        let mut memories = HashMap::new();
        let tensors = self.set.views.iter().zip(&self.set.modified_flags).map(|((name, view), is_modified)| {
            let memory = memories.entry(view).or_insert_with(|| {
                Arc::new(LeasedMemory {
                    memory: StridedMemory::new(view.address, view.item_size, &view.shape, &view.byte_strides),
                    mapped_path: self.set.mapped_path.clone(),
                    is_valid: self.is_valid.clone(),
                    is_modified: is_modified.clone(),
                })
            });
            let (name, dtype, shape) = (name.clone(), view.dtype.clone(), view.shape.clone());
            (MemoryTensor { name, dtype, shape, bytes: memory.clone() }, memory.clone() as Arc<dyn RangeSink>)
        });
        tensors.collect()
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        *self.is_valid.write() = false;
    }
}

struct LeasedMemory {
    memory: StridedMemory,
    mapped_path: Option<PathBuf>,
    is_valid: Arc<RwLock<bool>>,
    is_modified: Arc<AtomicBool>,
}

impl LeasedMemory {
    fn lock_lease(&self) -> Result<RwLockReadGuard<'_, bool>> {
        let guard = Some(self.is_valid.read()).filter(|is_valid| **is_valid);
        guard.ok_or_else(|| Error::new(ErrorCode::InvalidArgument, "the call that passed these tensors has ended"))
    }
}

impl RangeSource for LeasedMemory {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let _guard = self.lock_lease()?;
        if let Some(path) = &self.mapped_path {
            return self.memory.read_mapped_bytes(offset as usize, buffer).map_err(|error| {
                Error::new(
                    ErrorCode::InvalidFile,
                    format!("{} was truncated or is unreadable: {error}", path.display()),
                )
            });
        }
        // SAFETY: A valid lease borrows the `TensorSet`, whose owner keeps the memory allocated.
        unsafe { self.memory.read_bytes(offset as usize, buffer) };
        Ok(())
    }
}

impl RangeSink for LeasedMemory {
    fn write_range(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let _guard = self.lock_lease()?;
        self.is_modified.store(true, Ordering::Relaxed);
        // SAFETY: As for reading. `HostTensors` has checked that a target is writable.
        unsafe { self.memory.write_bytes(offset as usize, bytes) };
        Ok(())
    }
}
