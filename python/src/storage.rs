//! Where a tensor's elements are: at an address of the caller, or at an offset in a `Storage`.

use std::hash::{Hash, Hasher};
use std::os::fd::{BorrowedFd, RawFd};
use std::path::PathBuf;
use std::sync::Arc;

use memmap2::{MmapMut, MmapRaw};
use pyo3::exceptions::PyMemoryError;
use pyo3::prelude::*;
use shardfold_core::error::{Error, ErrorCode, Result};

use crate::storage_file::StorageFile;
use crate::strided::StridedMemory;
use crate::written_checksum::WrittenChecksum;

enum Medium {
    Memory(MmapRaw),
    File(StorageFile),
    /// A weak proxy of a `shardfold._devices.DeviceTensor`, so that no task of an ended call retains its memory.
    Device(Py<PyAny>),
}

/// Bytes that no tensor library addresses in host memory. Clones are equal.
#[pyclass(frozen, from_py_object, weakref, module = "shardfold._native")]
#[derive(Clone)]
pub struct Storage(Arc<Medium>);

#[pymethods]
impl Storage {
    /// A page occupies memory from its first write on.
    #[staticmethod]
    fn allocate_memory(byte_count: usize) -> PyResult<Self> {
        let memory = MmapMut::map_anon(byte_count.max(1))
            .map_err(|error| PyMemoryError::new_err(format!("cannot allocate {byte_count} bytes: {error}")))?;
        let memory = MmapRaw::from(memory);
        // Without the second, a forked data loader would keep a copy of each page that is overwritten later.
        for advice in [libc::MADV_HUGEPAGE, libc::MADV_WIPEONFORK] {
            // SAFETY: The range is this mapping, whose content no forked process uses. A refusal changes nothing.
            unsafe { libc::madvise(memory.as_mut_ptr().cast(), memory.len(), advice) };
        }
        Ok(Self(Arc::new(Medium::Memory(memory))))
    }

    /// Errors name `directory`.
    #[staticmethod]
    fn open_file(descriptor: RawFd, directory: PathBuf) -> PyResult<Self> {
        // SAFETY: The caller keeps the file open until this call returns.
        let file = unsafe { BorrowedFd::borrow_raw(descriptor) }.try_clone_to_owned()?.into();
        Ok(Self(Arc::new(Medium::File(StorageFile::new(file, directory)))))
    }

    #[staticmethod]
    fn wrap_device_tensor(tensor: Py<PyAny>) -> Self {
        Self(Arc::new(Medium::Device(tensor)))
    }

    /// Begins to record the writes to a file.
    fn start_checksum(&self) {
        if let Medium::File(file) = &*self.0 {
            file.replace_checksum(Some(WrittenChecksum::default()));
        }
    }

    /// Returns the CRC-32 of the bytes that were written since, if those are exactly the ones from `start` to `end`.
    fn finish_checksum(&self, start: usize, end: usize) -> Option<u32> {
        let Medium::File(file) = &*self.0 else { return None };
        file.replace_checksum(None)?.combine_extents(start..end)
    }

    /// Returns another Python object for the same bytes.
    fn create_alias(&self) -> Self {
        self.clone()
    }
}

impl PartialEq for Storage {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Storage {}

impl Hash for Storage {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        Arc::as_ptr(&self.0).hash(hasher);
    }
}

/// `shardfold._tensors.TensorView`. Equal views are tied.
#[derive(Clone, FromPyObject, PartialEq, Eq, Hash)]
pub struct TensorView {
    pub dtype: String,
    pub item_size: usize,
    /// With a `storage`, the offset in that.
    address: usize,
    pub shape: Vec<u64>,
    byte_strides: Vec<isize>,
    storage: Option<Storage>,
    /// Serves the reads instead of `storage`, at the same offsets.
    reference: Option<Storage>,
}

impl TensorView {
    pub fn count_elements(&self) -> usize {
        self.shape.iter().product::<u64>() as usize
    }

    pub fn is_on_device(&self) -> bool {
        self.storage.as_ref().is_some_and(|storage| matches!(*storage.0, Medium::Device(_)))
    }

    pub fn build_memory(&self) -> StridedMemory {
        StridedMemory::new(self.address, self.item_size, &self.shape, &self.byte_strides)
    }

    pub fn open_elements(&self) -> Elements {
        Elements { read: self.locate_runs(self.reference.as_ref()), write: self.locate_runs(None) }
    }

    fn locate_runs(&self, storage: Option<&Storage>) -> Runs {
        let (memory, storage) = (self.build_memory(), storage.or(self.storage.as_ref()).cloned());
        let Some(Medium::Memory(mapping)) = storage.as_ref().map(|storage| &*storage.0) else {
            return Runs { memory, storage };
        };
        let extents = self.shape.iter().zip(&self.byte_strides).map(|(&size, &stride)| {
            (size.saturating_sub(1) as usize).saturating_mul(usize::try_from(stride).unwrap_or(usize::MAX))
        });
        let end_offset = extents.fold(self.address + self.item_size, usize::saturating_add);
        assert!(
            self.count_elements() == 0 || end_offset <= mapping.len(),
            "end_offset={end_offset} is past the storage"
        );
        Runs { memory: memory.add_offset(mapping.as_ptr().expose_provenance()), storage }
    }
}

/// Has addresses, unless `storage` is a file or a device.
struct Runs {
    memory: StridedMemory,
    storage: Option<Storage>,
}

impl Runs {
    fn get_medium(&self) -> Option<&Medium> {
        self.storage.as_ref().map(|storage| &*storage.0)
    }
}

/// Copies byte ranges, in row-major order, from and to a view.
pub struct Elements {
    read: Runs,
    write: Runs,
}

impl Elements {
    /// Requires a view without a storage.
    pub fn get_memory(&self) -> &StridedMemory {
        &self.read.memory
    }

    pub fn is_blocking(&self) -> bool {
        matches!(self.write.get_medium(), Some(Medium::File(_) | Medium::Device(_)))
    }

    /// Without `may_block`, it returns `false` where it would wait for a disk or a device.
    ///
    /// # Safety
    /// The elements of a view without a storage must be allocated.
    pub unsafe fn read_bytes(&self, offset: usize, buffer: &mut [u8], may_block: bool) -> Result<bool> {
        let memory = &self.read.memory;
        match self.read.get_medium() {
            // SAFETY: The caller or `self.read.storage` keeps the elements allocated.
            None | Some(Medium::Memory(_)) => unsafe { memory.read_bytes(offset, buffer) },
            Some(Medium::File(file)) => return file.read_runs(memory, offset, buffer, may_block),
            Some(Medium::Device(_)) if !may_block => return Ok(false),
            Some(Medium::Device(tensor)) => memory.try_visit_runs(offset, buffer.len(), |position, range| {
                call_device(tensor, "read_bytes", position, buffer[range.clone()].as_mut_ptr(), range.len())
            })?,
        }
        Ok(true)
    }

    /// # Safety
    /// The elements of a view without a storage must be allocated and writable.
    pub unsafe fn write_bytes(&self, offset: usize, bytes: &[u8]) -> Result<()> {
        let memory = &self.write.memory;
        match self.write.get_medium() {
            // SAFETY: The caller or `self.write.storage` keeps the elements allocated.
            None | Some(Medium::Memory(_)) => unsafe { memory.write_bytes(offset, bytes) },
            Some(Medium::File(file)) => file.write_runs(memory, offset, bytes)?,
            Some(Medium::Device(tensor)) => memory.try_visit_runs(offset, bytes.len(), |position, range| {
                call_device(tensor, "write_bytes", position, bytes[range.clone()].as_ptr(), range.len())
            })?,
        }
        Ok(())
    }
}

/// Takes the GIL, which PyTorch releases during the copy.
fn call_device(tensor: &Py<PyAny>, method: &str, offset: usize, bytes: *const u8, byte_count: usize) -> Result<()> {
    Python::attach(|py| match tensor.call_method1(py, method, (offset, bytes.expose_provenance(), byte_count)) {
        Ok(_) => Ok(()),
        Err(error) => Err(Error::new(ErrorCode::InvalidArgument, error.value(py).to_string())),
    })
}
