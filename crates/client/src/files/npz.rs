//! The archives of `numpy.savez`, whose members are `.npy` files.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, Write};
use std::path::Path;
use std::sync::Arc;

use shardfold_core::error::Result;
use zip::{CompressionMethod, ZipArchive};

use super::extents::{InputFile, Storage};
use super::formats::{self, NpyArray};
use super::tensor_set::TensorSet;
use super::{FLAT_TENSOR_NAME, build_file_error};

impl TensorSet {
    /// A member is read in place unless it is compressed or in column-major order. Such members go to a temporary file.
    pub(super) fn add_archive(&mut self, path: &Path) -> Result<()> {
        let file = Arc::new(InputFile::open(path)?);
        self.storages.push(Storage::File(file.clone()));
        self.add_members(&file).map_err(|error| build_file_error(path, format!("cannot read the archive: {error}")))
    }

    fn add_members(&mut self, file: &InputFile) -> io::Result<()> {
        let (archive_index, converted_index) = (self.storages.len() - 1, self.storages.len());
        let mut archive = ZipArchive::new(BufReader::new(&file.file))?;
        let (member_count, mut converted): (_, Option<File>) = (archive.len(), None);
        for index in 0..member_count {
            let mut member = archive.by_index(index)?;
            let name = String::from_utf8_lossy(member.name_raw()).into_owned();
            let mut prefix = Vec::new();
            member.by_ref().take(formats::MAX_NPY_HEADER_BYTES).read_to_end(&mut prefix)?;
            let NpyArray { mut entry, is_column_major, .. } = formats::parse_npy_array(&prefix, member.size())
                .map_err(|cause| io::Error::other(format!("{name:?}: {cause}")))?;
            entry.name = match name.strip_suffix(".npy").unwrap_or(&name) {
                "arr_0" if member_count == 1 && entry.shape.len() == 1 => FLAT_TENSOR_NAME.into(),
                name => name.into(),
            };
            let is_in_place = member.compression() == CompressionMethod::Stored && !is_column_major;
            if let Some(member_offset) = member.data_start().filter(|_| is_in_place) {
                entry.offset += member_offset;
                self.add_tensor(archive_index, entry);
                continue;
            }
            let output = match &mut converted {
                Some(output) => output,
                None => converted.insert(tempfile::tempfile()?),
            };
            // One more byte than expected makes the reader reach the member's end, where it checks the CRC.
            let mut data = prefix[entry.offset as usize..].chain(member).take(entry.byte_count + 1);
            entry.offset = output.stream_position()?;
            let mut columns = Vec::new();
            let destination: &mut dyn Write = if is_column_major { &mut columns } else { &mut *output };
            if io::copy(&mut data, destination)? != entry.byte_count {
                return Err(io::Error::other(format!("{name:?} does not have {} data bytes", entry.byte_count)));
            }
            output.write_all(&convert_to_row_major(&columns, &entry.shape, entry.dtype.bitsize() / 8))?;
            self.add_tensor(converted_index, entry);
        }
        if let Some(converted) = converted {
            self.storages.push(Storage::File(Arc::new(InputFile::from_file(&file.path, converted)?)));
        }
        Ok(())
    }
}

fn convert_to_row_major(columns: &[u8], shape: &[u64], element_bytes: usize) -> Vec<u8> {
    let mut rows = Vec::with_capacity(columns.len());
    for mut remainder in 0..columns.len() / element_bytes {
        let mut source_index = 0;
        for size in shape.iter().rev().map(|&size| size as usize) {
            source_index = source_index * size + remainder % size;
            remainder /= size;
        }
        rows.extend_from_slice(&columns[source_index * element_bytes..][..element_bytes]);
    }
    rows
}
