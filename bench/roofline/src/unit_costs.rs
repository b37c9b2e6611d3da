//! The rate of each operation on one 128 KiB block in cache, and the disk's limits.

use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use shardfold_core::arithmetic::{Weighting, add_updates, validate_update, write_mean};
use shardfold_core::digest::{Digest, SliceChecksum};
use shardfold_core::geometry::{Geometry, RoundKind, VectorSpec};
use shardfold_core::layout::{LaneType, Segment};
use shardfold_transport::{GcmKey, TAG_BYTES};

use crate::read_thread_cpu_time;

const LANE_COUNT: u64 = 32 << 10;
const BLOCK_BYTES: usize = LANE_COUNT as usize * 4;
const RECORD_BYTES: usize = 16 << 10;
const PAGE_BYTES: usize = 4096;
const WRITE_BYTES: usize = 1 << 20;
const FILE_BYTES: u64 = 512 << 20;
const SYNC_COUNT: u32 = 20;

/// Returns GB per CPU-second, where one call of `operation` handles `byte_count` bytes.
fn measure_rate(byte_count: usize, mut operation: impl FnMut()) -> f64 {
    let (started_at, mut call_count) = (read_thread_cpu_time(), 0);
    while read_thread_cpu_time() - started_at < Duration::from_millis(200) {
        (0..100).for_each(|_| operation());
        call_count += 100;
    }
    (call_count * byte_count) as f64 / 1e9 / (read_thread_cpu_time() - started_at).as_secs_f64()
}

fn build_geometry(lane_type: LaneType) -> Geometry {
    let spec = VectorSpec {
        layout_id: Digest::default(),
        segments: vec![Segment { lane_type, lane_count: LANE_COUNT }],
        slice_count: 1,
        block_lane_count: LANE_COUNT as u32,
        is_output_f32: false,
    };
    Geometry::new(&spec, RoundKind::Average)
}

/// Returns `item_count` items of `storage` that start on a page boundary.
fn align_to_page<T>(storage: &mut [T], item_count: usize) -> &mut [T] {
    let offset = storage.as_ptr().align_offset(PAGE_BYTES);
    &mut storage[offset..][..item_count]
}

pub fn measure_unit_costs(directory: &Path) -> anyhow::Result<Value> {
    let mut storage = [(); 2].map(|()| vec![0x3c; BLOCK_BYTES + PAGE_BYTES]);
    let [input, output] = storage.each_mut().map(|bytes| align_to_page(bytes, BLOCK_BYTES));
    let mut total_storage = vec![0.0; LANE_COUNT as usize + PAGE_BYTES];
    let totals = align_to_page(&mut total_storage, LANE_COUNT as usize);
    let mut rates = json!({
        "copy": measure_rate(BLOCK_BYTES, || black_box(&mut *output).copy_from_slice(input)),
        "checksum": measure_rate(BLOCK_BYTES, || _ = black_box(SliceChecksum::from_block(0, input))),
        "blake3": measure_rate(BLOCK_BYTES, || _ = black_box(Digest::hash_parts(&[input]))),
    });
    for (name, lane_type) in [("f32", LaneType::F32), ("bf16", LaneType::BF16), ("f16", LaneType::F16)] {
        let geometry = build_geometry(lane_type);
        let input = &input[..(LANE_COUNT * lane_type.get_byte_width()) as usize];
        let add = || {
            add_updates(&geometry, 0..LANE_COUNT, totals, &[(input, Weighting::new(3, None))], false, None)
                .expect("the input is valid")
        };
        rates[format!("add_{name}")] = measure_rate(input.len(), add).into();
        let validate =
            || _ = black_box(validate_update(&geometry, 0..LANE_COUNT, input, 3).expect("the input is valid"));
        rates[format!("validate_{name}")] = measure_rate(input.len(), validate).into();
        let divide = || write_mean(&geometry, 0..LANE_COUNT, totals, 1 << 20, black_box(output));
        rates[format!("mean_{name}")] = measure_rate(input.len(), divide).into();
    }

    // The key protects nothing, so its nonce may repeat.
    let key = GcmKey::new(&[1; 16]);
    let (plaintext, sealed) = (&mut input[..RECORD_BYTES], &mut output[..RECORD_BYTES + TAG_BYTES]);
    let encrypt_record = |plaintext: &[u8], sealed: &mut [u8]| {
        key.encrypt_into([0; 12], &[], [plaintext, &[]], sealed).expect("the lengths match")
    };
    rates["encrypt"] = measure_rate(RECORD_BYTES, || encrypt_record(plaintext, sealed)).into();
    // Decryption may overwrite its input, so each call needs an encryption.
    let encrypt_and_decrypt = || {
        encrypt_record(plaintext, sealed);
        key.decrypt_into([0; 12], &[], sealed, plaintext).expect("the tag matches")
    };
    rates["encrypt and decrypt"] = measure_rate(RECORD_BYTES, encrypt_and_decrypt).into();

    let mut result = measure_disk(directory, &mut rates)?;
    result["gb_per_cpu_second"] = rates;
    Ok(result)
}

/// Writes and reads a preallocated file with direct I/O, one operation at a time.
fn measure_disk(directory: &Path, rates: &mut Value) -> anyhow::Result<Value> {
    let path = tempfile::NamedTempFile::new_in(directory)?.into_temp_path();
    let file =
        File::options().read(true).write(true).custom_flags(rustix::fs::OFlags::DIRECT.bits() as i32).open(&path)?;
    rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, FILE_BYTES)?;
    let mut storage = vec![1; WRITE_BYTES + PAGE_BYTES];
    let buffer = align_to_page(&mut storage, WRITE_BYTES);
    let (mut result, file_gb) = (json!({}), FILE_BYTES as f64 / 1e9);
    for name in ["disk_write", "disk_read"] {
        let (started_at, cpu_time) = (Instant::now(), read_thread_cpu_time());
        for offset in (0..FILE_BYTES).step_by(WRITE_BYTES) {
            if name == "disk_write" { file.write_all_at(buffer, offset)? } else { file.read_exact_at(buffer, offset)? }
        }
        file.sync_data()?;
        rates[name] = (file_gb / (read_thread_cpu_time() - cpu_time).as_secs_f64()).into();
        result[format!("{name}_gb_per_second")] = (file_gb / started_at.elapsed().as_secs_f64()).into();
    }
    let started_at = Instant::now();
    for _ in 0..SYNC_COUNT {
        file.write_all_at(&buffer[..PAGE_BYTES], 0)?;
        file.sync_data()?;
    }
    result["sync_seconds"] = (started_at.elapsed() / SYNC_COUNT).as_secs_f64().into();
    Ok(result)
}
