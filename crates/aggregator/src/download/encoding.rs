//! The compressed form of one slice. The first reader of each chunk has it encoded, and all later ones share it.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_codec::{Format, encode_block};
use shardfold_core::download::tree::BLOCK_BYTES;
use shardfold_core::protocol::download::{BlockHeader, compute_reference_checksum};
use shardfold_transport::CpuGovernor;
use tokio::sync::{Semaphore, SetOnce};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::buffer::{Buffer, BufferPool, PAGE_BYTES};
use crate::store::{DataDirectory, StoredSum, SumReader, WorkFile};

const CHUNK_BLOCK_COUNT: usize = 8;
pub(super) const CHUNK_BYTES: usize = CHUNK_BLOCK_COUNT * BLOCK_BYTES;
/// A chunk of the sum, of its reference and of the output, and one encoded block.
pub(super) const JOB_BYTES: usize = 3 * CHUNK_BYTES + 2 * BLOCK_BYTES;
/// A block that is not encoded by then is sent raw, because the disk or the CPU is the limit.
const ENCODE_TIMEOUT: Duration = Duration::from_millis(100);

/// What the jobs that encode chunks share.
pub(super) struct Encoder {
    pub directory: Arc<DataDirectory>,
    pub job_permits: Semaphore,
    pub chunk_pool: BufferPool,
    pub governor: CpuGovernor,
}

pub(super) struct Encoding {
    encoder: Arc<Encoder>,
    stored: StoredSum,
    pub reference: Option<StoredSum>,
    pub format: Format,
    /// Has the layout of a sum's file, with the chunks in the order of their encoding. Dropping it deletes the file.
    work_file: WorkFile,
    file: OnceLock<Arc<SumReader>>,
    /// Locked during a write: readahead must not find a hole that a direct write is still filling.
    content_bytes: Mutex<u64>,
    chunks: Box<[Chunk]>,
}

#[derive(Default)]
struct Chunk {
    is_started: AtomicBool,
    /// A reader has waited `ENCODE_TIMEOUT` for it.
    is_late: AtomicBool,
    /// The offset in the file, and the blocks. `None` after a failure.
    content: SetOnce<Option<(u64, [BlockHeader; CHUNK_BLOCK_COUNT])>>,
}

pub(super) fn count_index_bytes(slice_bytes: u64) -> u64 {
    slice_bytes.div_ceil(CHUNK_BYTES as u64) * size_of::<Chunk>() as u64
}

impl Encoding {
    pub fn new(encoder: Arc<Encoder>, stored: StoredSum, reference: Option<StoredSum>, format: Format) -> Self {
        let key = stored.sum.key;
        let work_file =
            WorkFile::new(&encoder.directory, &format!("round-{}-slice-{}-encoded", key.name.round, key.slice));
        let chunks = (0..stored.sum.byte_count.div_ceil(CHUNK_BYTES as u64)).map(|_| Chunk::default()).collect();
        Self {
            encoder,
            stored,
            reference,
            format,
            work_file,
            file: OnceLock::new(),
            content_bytes: Mutex::new(0),
            chunks,
        }
    }

    /// Returns the file, the offset and the header of the encoded block, or `None` if it should be sent raw.
    pub async fn locate_block(self: &Arc<Self>, block: u32) -> Option<(&Arc<SumReader>, u64, BlockHeader)> {
        let (chunk_index, block_index) = (block as usize / CHUNK_BLOCK_COUNT, block as usize % CHUNK_BLOCK_COUNT);
        self.start_chunk(chunk_index);
        self.start_chunk(chunk_index + 1);
        let chunk = &self.chunks[chunk_index];
        if chunk.is_started.load(Ordering::Relaxed) && !chunk.is_late.load(Ordering::Relaxed) {
            let is_late = timeout(ENCODE_TIMEOUT, chunk.content.wait()).await.is_err();
            chunk.is_late.fetch_or(is_late, Ordering::Relaxed);
        }
        let (offset, headers) = chunk.content.get()?.as_ref()?;
        let preceding_bytes: u32 = headers[..block_index].iter().map(|header| header.length).sum();
        Some((self.file.get()?, offset + u64::from(preceding_bytes), headers[block_index]))
    }

    fn start_chunk(self: &Arc<Self>, index: usize) {
        let Some(Chunk { is_started, .. }) = self.chunks.get(index) else { return };
        if is_started.load(Ordering::Relaxed)
            || !self.encoder.governor.permits_compression()
            || is_started.swap(true, Ordering::Relaxed)
        {
            return;
        }
        let encoding = self.clone();
        tokio::spawn(async move {
            let result = encoding.encode_chunk(index).await;
            let result = result.inspect_err(|error| tracing::debug!(%error, "cannot encode a chunk of a result"));
            let _ = encoding.chunks[index].content.set(result.ok());
        });
    }

    async fn encode_chunk(self: &Arc<Self>, index: usize) -> io::Result<(u64, [BlockHeader; CHUNK_BLOCK_COUNT])> {
        let _permit = self.encoder.job_permits.acquire().await;
        let (reading, writing) = (self.clone(), self.clone());
        let read_inputs = move || -> io::Result<_> {
            let read_chunk = |stored| reading.read_chunk(stored, index);
            Ok((read_chunk(&reading.stored)?, reading.reference.as_ref().map(read_chunk).transpose()?))
        };
        let (input, reference) = spawn_blocking(read_inputs).await??;

        // The codec keeps state in each thread that uses it, so it runs on the runtime's few workers.
        let (mut output, mut output_count) = (self.encoder.chunk_pool.take_buffer(CHUNK_BYTES), 0);
        let (mut headers, mut scratch) = ([BlockHeader::default(); CHUNK_BLOCK_COUNT], Vec::new());
        let mut reference_blocks = reference.as_ref().map_or(&[][..], Buffer::get_bytes).chunks(BLOCK_BYTES);
        for (block, header) in input.get_bytes().chunks(BLOCK_BYTES).zip(&mut headers) {
            let reference = reference_blocks.next();
            let (codec, encoded) = encode_block(block, self.format, reference, &mut scratch);
            output.get_bytes_mut()[output_count..][..encoded.len()].copy_from_slice(encoded);
            output_count += encoded.len();
            *header = BlockHeader {
                codec,
                length: encoded.len() as u32,
                reference: reference.map_or(0, compute_reference_checksum),
            };
        }
        output.set_length(output_count);
        Ok((spawn_blocking(move || writing.append_chunk(&output)).await??, headers))
    }

    fn read_chunk(&self, stored: &StoredSum, index: usize) -> io::Result<Buffer> {
        let offset = (index * CHUNK_BYTES) as u64;
        let mut chunk =
            self.encoder.chunk_pool.take_buffer((stored.sum.byte_count - offset).min(CHUNK_BYTES as u64) as usize);
        // Direct I/O leaves the page cache to the encoded bytes.
        SumReader::open(stored.get_path(), true)?.read_at(&mut chunk, offset).map(|()| chunk)
    }

    /// Returns the chunk's offset.
    fn append_chunk(&self, chunk: &Buffer) -> io::Result<u64> {
        let (mut content_bytes, pages) = (self.content_bytes.lock(), chunk.get_pages());
        let offset = *content_bytes;
        self.work_file.reserve_bytes(pages.len() as u64)?;
        self.work_file.open()?.write_all_at(pages, PAGE_BYTES as u64 + offset)?;
        *content_bytes += pages.len() as u64;
        if self.file.get().is_none() {
            let _ = self.file.set(Arc::new(SumReader::open(self.work_file.get_path(), false)?));
        }
        Ok(offset)
    }
}
