//! Keeps in a file the bytes that a download overwrites, so that a failed one can restore them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use parking_lot::Mutex;

/// A record is the old bytes, followed by the index of their tensor, their offset in it and their count.
type Trailer = [[u8; 8]; 3];

pub struct UndoLog {
    file: File,
    /// The end of the last whole record.
    end_offset: Mutex<u64>,
}

impl UndoLog {
    pub fn new(file: File) -> Self {
        Self { file, end_offset: Mutex::new(0) }
    }

    /// Must succeed before `old_bytes` are overwritten.
    pub fn append_record(&self, tensor_index: usize, offset: u64, old_bytes: &[u8]) -> io::Result<()> {
        let trailer: Trailer = [tensor_index as u64, offset, old_bytes.len() as u64].map(u64::to_le_bytes);
        let mut end_offset = self.end_offset.lock();
        let trailer_offset = *end_offset + old_bytes.len() as u64;
        self.file.write_all_at(old_bytes, *end_offset)?;
        self.file.write_all_at(trailer.as_flattened(), trailer_offset)?;
        *end_offset = trailer_offset + size_of::<Trailer>() as u64;
        Ok(())
    }

    /// Passes the records to `restore`, newest first: a range can be written twice, and tensors can overlap.
    pub fn replay_records(&self, mut restore: impl FnMut(usize, u64, &[u8]) -> io::Result<()>) -> io::Result<()> {
        let (mut end_offset, mut trailer, mut bytes) = (*self.end_offset.lock(), Trailer::default(), Vec::new());
        while end_offset > 0 {
            end_offset -= size_of::<Trailer>() as u64;
            self.file.read_exact_at(trailer.as_flattened_mut(), end_offset)?;
            let [tensor_index, offset, byte_count] = trailer.map(u64::from_le_bytes);
            end_offset -= byte_count;
            bytes.resize(byte_count as usize, 0);
            self.file.read_exact_at(&mut bytes, end_offset)?;
            restore(tensor_index as usize, offset, &bytes)?;
        }
        Ok(())
    }
}
