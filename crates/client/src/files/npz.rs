//! The archives of `numpy.savez`, whose members are `.npy` files.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use shardfold_core::error::Result;
use zip::{CompressionMethod, ZipArchive};

use super::extents::{InputFile, Storage};
use super::formats::{self, NpyArray, TensorEntry};
use super::region::Region;
use super::tensor_set::TensorSet;
use super::{FLAT_TENSOR_NAME, build_file_error};

/// A column-major member is converted in tiles of at most this size.
const MAX_TILE_BYTES: u64 = 16 << 20;

impl TensorSet {
    /// A member is read in place unless it is compressed or in column-major order. Such members go to a temporary file.
    pub(super) fn add_archive(&mut self, path: &Path) -> Result<()> {
        let mut file = InputFile::open(path)?;
        file.is_archive = true;
        let file = Arc::new(file);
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
            let columns = is_column_major.then(tempfile::tempfile).transpose()?;
            if io::copy(&mut data, &mut columns.as_ref().unwrap_or(output))? != entry.byte_count {
                return Err(io::Error::other(format!("{name:?} does not have {} data bytes", entry.byte_count)));
            }
            if let Some(columns) = &columns {
                let conversion = RowMajorConversion { columns, output, entry: &entry };
                conversion.convert_tile(vec![0; entry.shape.len()], entry.shape.clone())?;
                output.seek_relative(entry.byte_count as i64)?;
            }
            self.add_tensor(converted_index, entry);
        }
        if let Some(converted) = converted {
            self.storages.push(Storage::File(Arc::new(InputFile::from_file(&file.path, converted)?)));
        }
        Ok(())
    }
}

/// Checks the CRC of each uncompressed member. The others are checked when they are converted.
pub(super) fn verify_stored_members(file: &InputFile) -> Result<()> {
    let read_members = || {
        let mut archive = ZipArchive::new(BufReader::new(&file.file))?;
        let mut buffer = vec![0; 1 << 20];
        for index in 0..archive.len() {
            let mut member = archive.by_index(index)?;
            let name = String::from_utf8_lossy(member.name_raw()).into_owned();
            let build_error = |error| io::Error::other(format!("{name:?}: {error}"));
            while member.compression() == CompressionMethod::Stored
                && member.read(&mut buffer).map_err(build_error)? > 0
            {}
        }
        io::Result::Ok(())
    };
    read_members().map_err(|error| build_file_error(&file.path, format!("cannot read the archive: {error}")))
}

/// Writes the tensor `entry`, which `columns` has in column-major order, to its offset in `output`.
struct RowMajorConversion<'a> {
    columns: &'a File,
    output: &'a File,
    entry: &'a TensorEntry,
}

impl RowMajorConversion<'_> {
    fn convert_tile(&self, mut offsets: Vec<u64>, mut sizes: Vec<u64>) -> io::Result<()> {
        let TensorEntry { dtype, shape, offset, byte_count, .. } = self.entry;
        let element_bytes = dtype.bitsize() as u64 / 8;
        let tile_bytes = sizes.iter().product::<u64>() * element_bytes;
        if tile_bytes > MAX_TILE_BYTES {
            let axis = choose_split_axis(shape, &sizes);
            let mut head_sizes = sizes.clone();
            head_sizes[axis] /= 2;
            self.convert_tile(offsets.clone(), head_sizes.clone())?;
            offsets[axis] += head_sizes[axis];
            sizes[axis] -= head_sizes[axis];
            return self.convert_tile(offsets, sizes);
        }
        let list_runs = |[shape, offsets, sizes]: [&Vec<u64>; 3]| -> io::Result<Vec<Range<usize>>> {
            let region = Region::new(shape, offsets, sizes, element_bytes).map_err(io::Error::other)?;
            Ok(region.intersect_range(0, *byte_count as usize).unwrap_or_default().1)
        };
        let axes = [shape, &offsets, &sizes];
        let reversed_axes = axes.map(|values| Vec::from_iter(values.iter().rev().copied()));
        let mut columns = vec![0; tile_bytes as usize];
        let mut unread = &mut columns[..];
        for run in list_runs(reversed_axes.each_ref())? {
            self.columns
                .read_exact_at(unread.split_off_mut(..run.len()).expect("runs cover the tile"), run.start as u64)?;
        }
        let rows = convert_to_row_major(&columns, &sizes, element_bytes as usize);
        let mut unwritten = &rows[..];
        for run in list_runs(axes)? {
            let bytes = unwritten.split_off(..run.len()).expect("runs cover the tile");
            self.output.write_all_at(bytes, offset + run.start as u64)?;
        }
        Ok(())
    }
}

/// Returns the axis whose halving leaves the longest runs in both orders. Each run costs a system call and 16 bytes.
fn choose_split_axis(shape: &[u64], sizes: &[u64]) -> usize {
    let measure_shorter_run = |split_axis: usize| {
        let get_size = |axis: usize| sizes[axis] / if axis == split_axis { 2 } else { 1 };
        let extend_run =
            |length: u64, axis: usize| get_size(axis) * if get_size(axis) == shape[axis] { length } else { 1 };
        (0..shape.len()).fold(1, extend_run).min((0..shape.len()).rev().fold(1, extend_run))
    };
    let axes = (0..sizes.len()).filter(|&axis| sizes[axis] > 1);
    axes.max_by_key(|&axis| (measure_shorter_run(axis), sizes[axis])).expect("one element fits a tile")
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
