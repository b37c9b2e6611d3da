//! Gives the client's threads access to Python's tensors, for the duration of one call and without the GIL.

use std::collections::{HashMap, HashSet};
use std::fs::{File, Metadata};
use std::os::fd::{BorrowedFd, RawFd};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use pyo3::prelude::*;
use pyo3::types::PyByteArray;
use shardfold_client::{MemoryTensor, RangeSink, RangeSource};
use shardfold_core::error::{Error, ErrorCode, Result};

use crate::errors::convert_error;
use crate::strided::StridedMemory;
use crate::undo_log::UndoLog;

/// `shardfold._tensors.TensorView`. Equal views are tied.
#[derive(FromPyObject, PartialEq, Eq, Hash)]
struct TensorView {
    dtype: String,
    item_size: usize,
    address: usize,
    shape: Vec<u64>,
    byte_strides: Vec<isize>,
}

impl TensorView {
    fn build_memory(&self) -> StridedMemory {
        StridedMemory::new(self.address, self.item_size, &self.shape, &self.byte_strides)
    }
}

/// Where a download saves the old values of the tensors `names`.
struct Backup {
    log: UndoLog,
    directory: PathBuf,
    names: HashSet<String>,
}

/// The file whose memory mapping the views are in. Replacing its path by a rename does not affect it.
#[pyclass(frozen, module = "shardfold._native")]
#[derive(Clone)]
pub struct MappedFile {
    path: PathBuf,
    file: Arc<File>,
    initial_status: Metadata,
}

#[pymethods]
impl MappedFile {
    #[new]
    fn new(path: PathBuf, descriptor: RawFd) -> PyResult<Self> {
        // SAFETY: `load_pickle_checkpoint` keeps the file open until this call returns.
        let file = File::from(unsafe { BorrowedFd::borrow_raw(descriptor) }.try_clone_to_owned()?);
        Ok(Self { path, initial_status: file.metadata()?, file: Arc::new(file) })
    }

    /// Copies a range of the mapping.
    fn read_bytes<'py>(&self, py: Python<'py>, address: usize, byte_count: usize) -> PyResult<Bound<'py, PyByteArray>> {
        let memory = StridedMemory::new(address, byte_count, &[], &[]);
        PyByteArray::new_with(py, byte_count, |buffer| {
            py.detach(|| self.read_range(&memory, 0, buffer)).map_err(convert_error)
        })
    }
}

impl MappedFile {
    fn read_range(&self, memory: &StridedMemory, offset: usize, buffer: &mut [u8]) -> Result<()> {
        memory.read_mapped_bytes(offset, buffer).map_err(|error| {
            let message = format!("{} was truncated or is unreadable: {error}", self.path.display());
            Error::new(ErrorCode::InvalidFile, message)
        })
    }

    fn check_unchanged(&self) -> Result<()> {
        let get_version = |status: &Metadata| (status.len(), status.modified().ok());
        if self.file.metadata().is_ok_and(|status| get_version(&status) == get_version(&self.initial_status)) {
            return Ok(());
        }
        Err(Error::new(
            ErrorCode::InvalidFile,
            format!("{}: the file changed while it was in use", self.path.display()),
        ))
    }
}

/// Named views, and the object that keeps their memory allocated.
#[pyclass(frozen, module = "shardfold._native")]
pub struct TensorSet {
    views: Vec<(String, TensorView)>,
    /// For each view, whether a download has written to it. Tied views share the flag.
    modified_flags: Vec<Arc<AtomicBool>>,
    mapped_file: Option<MappedFile>,
    backup: Mutex<Option<Arc<Backup>>>,
    /// All ranks have agreed that a download into their views has succeeded.
    pub is_agreed: Arc<AtomicBool>,
    _owner: Py<PyAny>,
}

#[pymethods]
impl TensorSet {
    #[new]
    #[pyo3(signature = (views, owner, mapped_file=None))]
    fn new(views: Vec<(String, TensorView)>, owner: Py<PyAny>, mapped_file: Option<PyRef<'_, MappedFile>>) -> Self {
        let mapped_file = mapped_file.map(|file| file.clone());
        let mut flag_by_view: HashMap<_, Arc<AtomicBool>> = HashMap::new();
        let modified_flags = views.iter().map(|(_, view)| flag_by_view.entry(view).or_default().clone()).collect();
        Self { views, modified_flags, mapped_file, backup: Mutex::default(), is_agreed: Arc::default(), _owner: owner }
    }

    /// Makes a download save what it overwrites of `names` in the empty file `descriptor`, which is in `directory`.
    fn start_backup(&self, descriptor: RawFd, directory: PathBuf, names: HashSet<String>) -> PyResult<()> {
        // SAFETY: `HostTensors.start_backup` keeps the file open until this call returns.
        let file = unsafe { BorrowedFd::borrow_raw(descriptor) }.try_clone_to_owned()?.into();
        *self.backup.lock() = Some(Arc::new(Backup { log: UndoLog::new(file), directory, names }));
        Ok(())
    }

    /// Closes the backup, and with `should_restore` first writes its values back. No signal interrupts that.
    fn end_backup(&self, py: Python<'_>, should_restore: bool) -> PyResult<()> {
        Ok(py.detach(|| {
            let Some(backup) = self.backup.lock().take().filter(|_| should_restore) else { return Ok(()) };
            backup.log.replay_records(|index, offset, bytes| {
                // SAFETY: The owner keeps the memory allocated, and the download has written the same range.
                unsafe { self.views[index].1.build_memory().write_bytes(offset as usize, bytes) }
            })
        })?)
    }

    fn has_agreed_round(&self) -> bool {
        self.is_agreed.load(Ordering::SeqCst)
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
        let (mut memories, backup) = (HashMap::new(), self.set.backup.lock().clone());
        let tensors = self.set.views.iter().enumerate().map(|(index, (name, view))| {
            let memory = memories.entry(view).or_insert_with(|| {
                Arc::new(LeasedMemory {
                    memory: view.build_memory(),
                    mapped_file: self.set.mapped_file.clone(),
                    is_valid: self.is_valid.clone(),
                    is_modified: self.set.modified_flags[index].clone(),
                    backup: backup
                        .as_ref()
                        .filter(|backup| backup.names.contains(name))
                        .map(|backup| (backup.clone(), index)),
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
    mapped_file: Option<MappedFile>,
    is_valid: Arc<RwLock<bool>>,
    is_modified: Arc<AtomicBool>,
    /// With the index of this view.
    backup: Option<(Arc<Backup>, usize)>,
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
        if let Some(file) = &self.mapped_file {
            return file.read_range(&self.memory, offset as usize, buffer);
        }
        // SAFETY: A valid lease borrows the `TensorSet`, whose owner keeps the memory allocated.
        unsafe { self.memory.read_bytes(offset as usize, buffer) };
        Ok(())
    }

    fn check_unchanged(&self) -> Result<()> {
        self.mapped_file.as_ref().map_or(Ok(()), MappedFile::check_unchanged)
    }
}

impl RangeSink for LeasedMemory {
    fn write_range(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let _guard = self.lock_lease()?;
        if let Some((backup, index)) = &self.backup {
            let mut old_bytes = vec![0; bytes.len()];
            // SAFETY: As for reading.
            unsafe { self.memory.read_bytes(offset as usize, &mut old_bytes) };
            if old_bytes != bytes
                && let Err(error) = backup.log.append_record(*index, offset, &old_bytes)
            {
                let message = format!(
                    "cannot save the target's old values in {}: {error}; set TMPDIR to a directory with room for \
                     them, or pass restore_on_error=False",
                    backup.directory.display()
                );
                return Err(Error::new(ErrorCode::InvalidFile, message));
            }
        }
        self.is_modified.store(true, Ordering::Relaxed);
        // SAFETY: As for reading. `HostTensors` has checked that a target is writable.
        unsafe { self.memory.write_bytes(offset as usize, bytes) };
        Ok(())
    }

    fn is_blocking(&self) -> bool {
        self.backup.is_some()
    }
}
