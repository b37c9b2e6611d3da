//! The data directory and sum files, on a real file system.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use rand::{Rng, SeedableRng};
use shardfold_core::digest::Digest;
use shardfold_core::fold::ContentHasher;
use shardfold_core::ids::{RoundId, SliceIndex};
use shardfold_core::protocol::assignment::HeldSum;
use shardfold_core::sum_name::{SumKey, SumKind, SumName};
use tempfile::TempDir;

use super::*;
use crate::buffer::{Buffer, BufferPool, PAGE_BYTES};

const BLOCK_BYTES: usize = 4 * PAGE_BYTES;
const STAGING_BYTES: usize = 2 * BLOCK_BYTES;
const CA_CERTIFICATE: &str = "first line\nsecond line\n";

fn create_directory() -> (TempDir, Arc<DataDirectory>) {
    let root = tempfile::tempdir().unwrap();
    let directory = DataDirectory::open(root.path(), CA_CERTIFICATE).unwrap();
    (root, Arc::new(directory))
}

fn describe_refusal(path: &Path, ca_certificate: &str) -> String {
    format!("{:#}", DataDirectory::open(path, ca_certificate).err().expect("the directory is refused"))
}

/// A reused buffer has old content, so this one is not zero.
fn create_buffer(length: usize) -> Buffer {
    let mut buffer = BufferPool::new(length.next_power_of_two().max(4096), 0).take_buffer(length);
    buffer.get_pages_mut().fill(0xaa);
    buffer
}

fn generate_bytes(byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; byte_count];
    rand::rngs::StdRng::seed_from_u64(1).fill(&mut bytes[..]);
    bytes
}

fn create_writer(directory: &Arc<DataDirectory>, kind: SumKind, byte_count: usize) -> SumWriter {
    let key = SumKey { name: SumName { round: RoundId(1), kind, prefix: Digest::default() }, slice: SliceIndex(0) };
    SumWriter::new(directory, key, byte_count as u64, BLOCK_BYTES)
}

fn write_sum(directory: &Arc<DataDirectory>, is_durable: bool) -> StoredSum {
    let (writer, staging) = (create_writer(directory, SumKind::Final, 5000), &mut create_buffer(STAGING_BYTES));
    writer.append([&generate_bytes(5000)[..]], staging).unwrap();
    writer.seal(is_durable, staging).unwrap()
}

fn read_header(path: &Path) -> io::Result<HeldSum> {
    SumReader::open(path, true)?.read_header(&mut create_buffer(PAGE_BYTES))
}

/// Gives the record at the start of the file format version 2 and a valid checksum.
fn raise_format_version(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes[8] += 1;
    let crc = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &bytes[..PAGE_BYTES - 8]);
    bytes[PAGE_BYTES - 8..PAGE_BYTES].copy_from_slice(&crc.to_le_bytes());
    fs::write(path, bytes).unwrap();
}

#[test]
fn keep_the_bytes_of_unaligned_parts() {
    let (_root, directory) = create_directory();
    let (expected, staging) = (generate_bytes(3 * STAGING_BYTES + 77), &mut create_buffer(STAGING_BYTES));
    for part_bytes in [333, PAGE_BYTES - 1, PAGE_BYTES, PAGE_BYTES + 1, STAGING_BYTES, STAGING_BYTES + 1] {
        for parts_per_call in [1, 3] {
            let writer = create_writer(&directory, SumKind::Final, expected.len());
            for parts in expected.chunks(part_bytes * parts_per_call) {
                staging.get_pages_mut().fill(0xaa);
                writer.append(parts.chunks(part_bytes), staging).unwrap();
            }
            let stored = writer.seal(true, staging).unwrap();
            assert_eq!(stored.sum.digest, Digest::hash_parts(&[&expected]));
            assert_eq!(read_header(stored.get_path()).unwrap(), stored.sum);
            let file = fs::read(stored.get_path()).unwrap();
            let (content, padding) = file[PAGE_BYTES..].split_at(expected.len());
            assert!(content == expected && padding.iter().all(|&byte| byte == 0), "{part_bytes} x {parts_per_call}");
            for (is_direct, offset) in [(true, PAGE_BYTES), (false, 123)] {
                let mut buffer = create_buffer(expected.len() - offset);
                SumReader::open(stored.get_path(), is_direct).unwrap().read_at(&mut buffer, offset as u64).unwrap();
                assert!(buffer.get_bytes() == &expected[offset..], "is_direct={is_direct}");
            }
        }
    }
}

#[test]
fn read_each_block_of_a_partial_sum_before_its_seal() {
    let (_root, directory) = create_directory();
    let expected = generate_bytes(3 * BLOCK_BYTES + 4);
    let writer = create_writer(&directory, SumKind::Partial, expected.len());
    for (index, block) in expected.chunks(BLOCK_BYTES).enumerate() {
        writer.append([block], &mut create_buffer(STAGING_BYTES)).unwrap();
        let mut buffer = create_buffer(block.len());
        writer
            .read_pages(&mut [std::io::IoSliceMut::new(buffer.get_pages_mut())], (index * BLOCK_BYTES) as u64)
            .unwrap();
        assert!(buffer.get_bytes() == block, "block {index}");
    }
    let mut hasher = ContentHasher::new(SumKind::Partial, BLOCK_BYTES);
    hasher.update(&expected);
    assert_eq!(writer.describe_sum().digest, hasher.finalize());
}

#[test]
fn detect_a_damaged_header_and_a_changed_length() {
    let (_root, directory) = create_directory();
    let stored = write_sum(&directory, true);
    let intact = fs::read(stored.get_path()).unwrap();
    // The magic, the version, the length, the body, the zeros and the checksum.
    for index in [0, 8, 12, 20, 2000, PAGE_BYTES - 1] {
        let mut damaged = intact.clone();
        damaged[index] ^= 1;
        fs::write(stored.get_path(), damaged).unwrap();
        assert_eq!(read_header(stored.get_path()).unwrap_err().kind(), ErrorKind::InvalidData, "byte {index}");
    }
    for (length, expected_kind) in [
        (0, ErrorKind::UnexpectedEof),
        (100, ErrorKind::UnexpectedEof),
        (intact.len() - 1, ErrorKind::InvalidData),
        (intact.len() + PAGE_BYTES, ErrorKind::InvalidData),
    ] {
        let mut resized = intact.clone();
        resized.resize(length, 0);
        fs::write(stored.get_path(), resized).unwrap();
        assert_eq!(read_header(stored.get_path()).unwrap_err().kind(), expected_kind, "length {length}");
    }
}

#[test]
fn distinguish_a_later_format_version_from_damage() {
    let (root, directory) = create_directory();
    let stored = write_sum(&directory, true);
    directory.record_feature_version(shardfold_core::feature_version::FeatureVersion::V8).unwrap();
    drop(directory);
    raise_format_version(stored.get_path());
    assert_eq!(read_header(stored.get_path()).unwrap_err().kind(), ErrorKind::Unsupported);

    let record_path = root.path().join("disk");
    raise_format_version(&record_path);
    let record = fs::read(&record_path).unwrap();
    assert!(describe_refusal(root.path(), CA_CERTIFICATE).contains("format_version=4 is from a later release"));
    assert_eq!(fs::read(record_path).unwrap(), record);
}

#[test]
fn refuse_a_second_process_and_another_cluster() {
    let (root, directory) = create_directory();
    let (disk, stored) = (directory.disk, write_sum(&directory, true));
    assert!(describe_refusal(root.path(), CA_CERTIFICATE).contains("another aggregator"));
    drop(directory);
    assert!(describe_refusal(root.path(), "another certificate").contains("another cluster"));

    let reopened = DataDirectory::open(root.path(), &CA_CERTIFICATE.replace('\n', "\r\n")).unwrap();
    let paths: Vec<_> = reopened.list_sum_files().unwrap().map(Result::unwrap).collect();
    assert_eq!((reopened.disk, paths), (disk, vec![stored.get_path().to_owned()]));
}

#[test]
fn replace_a_damaged_disk_id_and_keep_the_sums() {
    let (root, directory) = create_directory();
    let (disk, stored) = (directory.disk, write_sum(&directory, true));
    drop(directory);
    fs::write(root.path().join("disk"), "torn").unwrap();
    assert_ne!(DataDirectory::open(root.path(), CA_CERTIFICATE).unwrap().disk, disk);
    assert_eq!(read_header(stored.get_path()).unwrap(), stored.sum);
}

/// Without a runtime, dropping a `WorkFile` leaves its file, as a crash does.
#[test]
fn delete_only_its_own_work_files_at_a_restart() {
    let (root, directory) = create_directory();
    let spool_file = WorkFile::new(&directory, "spool-site-7");
    spool_file.open().unwrap();
    let own_paths = [write_sum(&directory, false).get_path().to_owned(), spool_file.path.clone()];
    let user_paths = ["work/project/notes.txt", "work/round-1.log", "sums/SHA256"].map(|name| root.path().join(name));
    for path in &user_paths {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "kept").unwrap();
    }
    drop((spool_file, directory));
    assert!(own_paths.iter().all(|path| path.exists()));

    let reopened = DataDirectory::open(root.path(), CA_CERTIFICATE).unwrap();
    assert!(!own_paths.iter().any(|path| path.exists()));
    assert!(user_paths.iter().all(|path| path.exists()));
    assert!(reopened.list_sum_files().unwrap().next().is_none());
}

#[test]
fn report_only_durable_sums_and_their_removal() {
    let (_root, directory) = create_directory();
    let (mut index, durable) = (SumIndex::default(), write_sum(&directory, true));
    index.insert_sum(write_sum(&directory, false));
    assert!(!index.has_changes() && index.take_changes(true).added.is_empty());
    index.insert_sum(durable.clone());
    assert_eq!(index.take_changes(false).added, [durable.sum]);
    index.delete_garbage(|_| true);
    let changes = index.take_changes(false);
    assert_eq!((changes.added, changes.removed), (vec![], vec![durable.sum.key]));
}

#[test]
fn refuse_a_sum_past_the_disk_limit_until_another_is_deleted() {
    let root = tempfile::tempdir().unwrap();
    let mut directory = DataDirectory::open(root.path(), CA_CERTIFICATE).unwrap();
    directory.limit_bytes = 4 * PAGE_BYTES as u64;
    let (directory, mut staging) = (Arc::new(directory), BufferPool::new(PAGE_BYTES, 0).take_buffer(PAGE_BYTES));
    let name = SumName { round: RoundId(1), kind: SumKind::Final, prefix: Default::default() };
    let mut store_sum = |slice| {
        let writer = SumWriter::new(&directory, SumKey { name, slice: SliceIndex(slice) }, 100, PAGE_BYTES);
        writer.append([&[0; 100][..]], &mut staging).and_then(|()| writer.seal(true, &mut staging))
    };
    let [first, _second] = [0, 1].map(|slice| store_sum(slice).unwrap());
    assert_eq!(store_sum(2).err().map(|error| error.kind()), Some(std::io::ErrorKind::StorageFull));
    // The scrubber keeps such a handle for its whole cycle.
    let _listed = first.clone();
    first.delete();
    assert!(store_sum(2).is_ok());
}
