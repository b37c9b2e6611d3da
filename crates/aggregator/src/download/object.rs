//! One slice, encoded and encrypted into a file that all its readers share. Each chunk is built when it is first needed.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use shardfold_codec::{Codec, Format, encode_block};
use shardfold_core::download::object::Secret;
use shardfold_core::download::tree::{BLOCK_BYTES, CHUNK_BLOCK_COUNT};
use shardfold_core::protocol::download::{BlockHeader, compute_reference_checksum};
use shardfold_transport::object::{MAX_ENCRYPTED_BLOCK_BYTES, ObjectCipher};
use tokio::sync::{Semaphore, SetOnce};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::buffer::{Buffer, BufferPool};
use crate::store::{DataDirectory, StoredSum, SumReader, WorkFile};

const CHUNK_BYTES: usize = CHUNK_BLOCK_COUNT as usize * BLOCK_BYTES;
const MAX_OUTPUT_BYTES: usize = CHUNK_BLOCK_COUNT as usize * MAX_ENCRYPTED_BLOCK_BYTES;
/// A chunk of the sum, of its reference and of the output, the output's dirty pages, and one encoded block.
pub(super) const JOB_BYTES: usize = 2 * CHUNK_BYTES + 2 * MAX_OUTPUT_BYTES + 2 * BLOCK_BYTES;
/// A chunk that is not built by then is sent raw, because the disk or the CPU is the limit.
const BUILD_TIMEOUT: Duration = Duration::from_millis(100);

/// What the jobs that build chunks share.
pub(super) struct ObjectBuilder {
    directory: Arc<DataDirectory>,
    job_permits: Semaphore,
    input_pool: BufferPool,
    output_pool: BufferPool,
}

impl ObjectBuilder {
    pub fn new(directory: Arc<DataDirectory>, job_count: usize) -> Self {
        Self {
            directory,
            job_permits: Semaphore::new(job_count),
            input_pool: BufferPool::new(CHUNK_BYTES, 0),
            output_pool: BufferPool::new(MAX_OUTPUT_BYTES.next_power_of_two(), 0),
        }
    }
}

/// The inputs of an object.
#[derive(Clone)]
pub(super) struct ObjectSpec {
    pub key: Secret,
    pub stored: StoredSum,
    pub reference: Option<StoredSum>,
    /// `None` is uncompressed.
    pub format: Option<Format>,
}

pub(super) struct Object {
    pub spec: ObjectSpec,
    builder: Arc<ObjectBuilder>,
    /// The chunks in the order of their completion, each padded to whole pages. Dropping it deletes the file.
    work_file: WorkFile,
    file: OnceLock<Arc<File>>,
    file_bytes: AtomicU64,
    chunks: Box<[Chunk]>,
}

#[derive(Default)]
struct Chunk {
    requested_block_count: AtomicU32,
    is_started: AtomicBool,
    /// A reader has waited `BUILD_TIMEOUT` for it.
    is_late: AtomicBool,
    /// The offset in the file, and the blocks' offsets from there. `None` after a failure.
    location: SetOnce<Option<(u64, BlockOffsets)>>,
}

/// The start of each block of a chunk, and the end of the last.
type BlockOffsets = [u32; CHUNK_BLOCK_COUNT as usize + 1];

/// Consecutive encrypted blocks in an object's file.
pub(super) struct Extent {
    pub file: Arc<File>,
    pub range: Range<u64>,
}

impl Extent {
    pub fn count_bytes(&self) -> u64 {
        self.range.end - self.range.start
    }
}

/// Consecutive blocks of an object that are sent with one grant.
pub(super) struct Turn {
    pub blocks: Range<u32>,
    pub extents: Vec<Extent>,
}

impl Turn {
    pub fn new(blocks: Range<u32>, extent: Extent) -> Self {
        Self { blocks, extents: vec![extent] }
    }

    pub fn count_bytes(&self) -> u64 {
        self.extents.iter().map(Extent::count_bytes).sum()
    }

    /// Appends the following blocks up to `end`, or up to the first chunk that is not built.
    pub fn append_blocks(&mut self, object: &Object, end: u32) {
        let mut following = self.blocks.end..end;
        while let Some(extent) = take_run(&mut following, CHUNK_BLOCK_COUNT).and_then(|run| object.get_extent(&run)) {
            match self.extents.last_mut() {
                Some(last) if last.range.end == extent.range.start => last.range.end = extent.range.end,
                _ => self.extents.push(extent),
            }
            self.blocks.end = following.start;
        }
    }
}

pub(super) fn count_index_bytes(slice_bytes: u64) -> u64 {
    slice_bytes.div_ceil(CHUNK_BYTES as u64) * size_of::<Chunk>() as u64
}

/// Removes and returns the first `max_count` of `blocks`, or fewer at the end of a chunk.
pub(super) fn take_run(blocks: &mut Range<u32>, max_count: u32) -> Option<Range<u32>> {
    let end = blocks.end.min(blocks.start + max_count).min((blocks.start + 1).next_multiple_of(CHUNK_BLOCK_COUNT));
    (blocks.start < end).then(|| std::mem::replace(&mut blocks.start, end)..end)
}

fn get_chunk_index(run: &Range<u32>) -> usize {
    (run.start / CHUNK_BLOCK_COUNT) as usize
}

impl Object {
    pub fn new(builder: Arc<ObjectBuilder>, spec: ObjectSpec) -> Self {
        let sum = spec.stored.sum;
        let label = format!("round-{}-slice-{}-encoded", sum.key.name.round, sum.key.slice);
        Self {
            work_file: WorkFile::new(&builder.directory, &label),
            file: OnceLock::new(),
            file_bytes: AtomicU64::new(0),
            chunks: (0..sum.byte_count.div_ceil(CHUNK_BYTES as u64)).map(|_| Chunk::default()).collect(),
            spec,
            builder,
        }
    }

    /// Returns `None` unless the chunk of `run` is built.
    pub fn get_extent(&self, run: &Range<u32>) -> Option<Extent> {
        let (offset, block_offsets) = self.chunks[get_chunk_index(run)].location.get()?.as_ref()?;
        let block_offsets = &block_offsets[(run.start % CHUNK_BLOCK_COUNT) as usize..];
        let [start, end] = [0, run.len()].map(|index| offset + u64::from(block_offsets[index]));
        Some(Extent { file: self.file.get()?.clone(), range: start..end })
    }

    pub fn is_built(&self, mut blocks: Range<u32>) -> bool {
        std::iter::from_fn(|| take_run(&mut blocks, CHUNK_BLOCK_COUNT)).all(|run| self.get_extent(&run).is_some())
    }

    /// Never waits. Only a chunk's second reader has it built, because one reader would not repay the disk write.
    pub fn find_extent(self: &Arc<Self>, run: &Range<u32>) -> Option<Extent> {
        self.get_extent(run).or_else(|| {
            let index = get_chunk_index(run);
            let earlier_count = self.chunks[index].requested_block_count.fetch_add(run.len() as u32, Ordering::Relaxed);
            if earlier_count > run.start % CHUNK_BLOCK_COUNT {
                self.start_chunk(index);
            }
            None
        })
    }

    /// Builds the chunk of `run` and the next one, and waits for the first up to `BUILD_TIMEOUT`.
    pub async fn wait_for_extent(self: &Arc<Self>, run: &Range<u32>) -> Option<Extent> {
        let index = get_chunk_index(run);
        self.start_chunk(index);
        self.start_chunk(index + 1);
        let chunk = &self.chunks[index];
        if !chunk.is_late.load(Ordering::Relaxed) && timeout(BUILD_TIMEOUT, chunk.location.wait()).await.is_err() {
            chunk.is_late.store(true, Ordering::Relaxed);
        }
        self.get_extent(run)
    }

    /// Builds the chunks of all `runs`, and waits for them.
    pub async fn build_extents(self: &Arc<Self>, runs: &[Range<u32>]) -> Option<Vec<Extent>> {
        runs.iter().for_each(|run| self.start_chunk(get_chunk_index(run)));
        for run in runs {
            self.chunks[get_chunk_index(run)].location.wait().await;
        }
        runs.iter().map(|run| self.get_extent(run)).collect()
    }

    fn start_chunk(self: &Arc<Self>, index: usize) {
        if self.chunks.get(index).is_none_or(|chunk| chunk.is_started.swap(true, Ordering::Relaxed)) {
            return;
        }
        let object = self.clone();
        tokio::spawn(async move {
            if let Err(error) = object.build_chunk(index).await {
                tracing::debug!(%error, "cannot build a chunk of an object");
                let _ = object.chunks[index].location.set(None);
            }
        });
    }

    async fn build_chunk(self: &Arc<Self>, index: usize) -> io::Result<()> {
        let _permit = self.builder.job_permits.acquire().await;
        let (reading, writing) = (self.clone(), self.clone());
        let read_inputs = move || -> io::Result<_> {
            let read_chunk = |stored| reading.read_chunk(stored, index);
            Ok((read_chunk(&reading.spec.stored)?, reading.spec.reference.as_ref().map(read_chunk).transpose()?))
        };
        let (input, reference) = spawn_blocking(read_inputs).await??;

        // The codec keeps state in each thread that uses it, so it runs on the runtime's few workers.
        let (mut output, cipher) =
            (self.builder.output_pool.take_buffer(MAX_OUTPUT_BYTES), ObjectCipher::new(self.spec.key));
        let (mut offsets, mut length, mut scratch) = (BlockOffsets::default(), 0, Vec::new());
        let mut reference_blocks = reference.as_ref().map_or(&[][..], Buffer::get_bytes).chunks(BLOCK_BYTES);
        let blocks = (index as u32 * CHUNK_BLOCK_COUNT..).zip(input.get_bytes().chunks(BLOCK_BYTES));
        for ((block, bytes), end) in blocks.zip(&mut offsets[1..]) {
            let reference = reference_blocks.next();
            let (codec, encoded) = match self.spec.format {
                Some(format) => encode_block(bytes, format, reference, &mut scratch),
                None => (Codec::Raw, bytes),
            };
            let reference = reference.map_or(0, compute_reference_checksum);
            let header = BlockHeader { codec, length: encoded.len() as u32, reference };
            length += cipher.encrypt_block(block, header, encoded, &mut output.get_bytes_mut()[length..])?;
            *end = length as u32;
        }
        output.set_length(length);
        spawn_blocking(move || writing.append_chunk(index, &output, offsets)).await?
    }

    fn read_chunk(&self, stored: &StoredSum, index: usize) -> io::Result<Buffer> {
        let offset = (index * CHUNK_BYTES) as u64;
        let mut chunk =
            self.builder.input_pool.take_buffer((stored.sum.byte_count - offset).min(CHUNK_BYTES as u64) as usize);
        // Direct I/O leaves the page cache to the objects.
        SumReader::open(stored.get_path(), true)?.read_at(&mut chunk, offset).map(|()| chunk)
    }

    /// A buffered write leaves the chunk in large folios of the page cache, which `sendfile` passes on fastest. Readers
    /// do not wait for the writeback, but the job does, which bounds the dirty pages.
    fn append_chunk(&self, index: usize, chunk: &Buffer, block_offsets: BlockOffsets) -> io::Result<()> {
        let length = chunk.get_pages().len() as u64;
        self.work_file.reserve_bytes(length)?;
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(self.work_file.get_path())?;
        let (file, offset) =
            (self.file.get_or_init(|| file.into()), self.file_bytes.fetch_add(length, Ordering::Relaxed));
        file.write_all_at(chunk.get_pages(), offset)?;
        let _ = self.chunks[index].location.set(Some((offset, block_offsets)));
        let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: the call takes no pointer.
        match unsafe { libc::sync_file_range(file.as_raw_fd(), offset as i64, length as i64, flags) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
