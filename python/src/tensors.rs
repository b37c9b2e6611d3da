//! Gives the client's threads access to Python's tensors, for the duration of one call and without the GIL.

use std::collections::{HashMap, HashSet};
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::{BorrowedFd, RawFd};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use pyo3::prelude::*;
use pyo3::types::PyByteArray;
use shardfold_client::{MemoryTensor, RangeSink, RangeSource, WritableTensor};
use shardfold_core::error::{Error, ErrorCode, Result};

use crate::errors::convert_error;
use crate::storage::{Elements, TensorView};
use crate::strided::StridedMemory;
use crate::undo_log::UndoLog;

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
                unsafe { self.views[index].1.open_elements().write_bytes(offset as usize, bytes) }
                    .map_err(io::Error::other)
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
    /// Returns each tensor and the sink that overwrites it. The caller holds the set until it drops `lease`.
    pub fn build_tensors(&self, lease: &Lease) -> Vec<WritableTensor> {
        let (mut memories, backup) = (HashMap::new(), self.backup.lock().clone());
        let tensors = self.views.iter().enumerate().map(|(index, (name, view))| {
            let memory = memories.entry(view).or_insert_with(|| {
                Arc::new(LeasedMemory {
                    mapped_file: self.mapped_file.clone(),
                    is_modified: self.modified_flags[index].clone(),
                    backup: backup
                        .as_ref()
                        .filter(|backup| backup.names.contains(name))
                        .map(|backup| (backup.clone(), index)),
                    ..lease.opener.open_view(view)
                })
            });
            let (name, dtype, shape) = (name.clone(), view.dtype.clone(), view.shape.clone());
            (MemoryTensor { name, dtype, shape, bytes: memory.clone() }, memory.clone() as Arc<dyn RangeSink>)
        });
        tensors.collect()
    }
}

/// Dropping the lease waits for running copies and fails later ones. The tasks of a cancelled call can outlive it, and
/// must then touch no memory that Python uses or frees.
#[derive(Default)]
pub struct Lease {
    pub opener: ViewOpener,
}

/// Opens views under a lease, from any thread.
#[derive(Clone, Default)]
pub struct ViewOpener {
    has_ended: Arc<RwLock<bool>>,
}

impl ViewOpener {
    /// The call that owns the lease keeps the memory of `view` allocated.
    pub fn open_view(&self, view: &TensorView) -> LeasedMemory {
        let (elements, has_ended) = (view.open_elements(), self.has_ended.clone());
        LeasedMemory { elements, mapped_file: None, has_ended, is_modified: Arc::default(), backup: None }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        // A running copy from or to a device needs the GIL.
        Python::attach(|py| py.detach(|| *self.opener.has_ended.write() = true));
    }
}

pub struct LeasedMemory {
    elements: Elements,
    mapped_file: Option<MappedFile>,
    has_ended: Arc<RwLock<bool>>,
    is_modified: Arc<AtomicBool>,
    /// With the index of this view.
    backup: Option<(Arc<Backup>, usize)>,
}

impl LeasedMemory {
    fn lock_lease(&self) -> Result<RwLockReadGuard<'_, bool>> {
        let guard = Some(self.has_ended.read()).filter(|has_ended| !**has_ended);
        guard.ok_or_else(|| Error::new(ErrorCode::InvalidArgument, "the call that passed these tensors has ended"))
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8], may_block: bool) -> Result<bool> {
        let _guard = self.lock_lease()?;
        if let Some(file) = &self.mapped_file {
            return file.read_range(self.elements.get_memory(), offset as usize, buffer).map(|()| true);
        }
        // SAFETY: The call that owns a valid lease keeps the memory allocated.
        unsafe { self.elements.read_bytes(offset as usize, buffer, may_block) }
    }
}

impl RangeSource for LeasedMemory {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.read_bytes(offset, buffer, true).map(drop)
    }

    fn try_read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        self.read_bytes(offset, buffer, false)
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
            unsafe { self.elements.read_bytes(offset as usize, &mut old_bytes, true) }?;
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
        unsafe { self.elements.write_bytes(offset as usize, bytes) }
    }

    fn is_blocking(&self) -> bool {
        self.backup.is_some() || self.elements.is_blocking()
    }
}
