//! Reads the stored sources of fold jobs, with one system call for each run of adjacent ones.

use std::collections::HashMap;
use std::io::{self, IoSliceMut};
use std::sync::Arc;

use shardfold_core::fold::{FoldJob, Location, Source, TaskId};
use shardfold_core::sum_name::SumKey;

use crate::budget::DISK_CHUNK_BYTES;
use crate::buffer::{Block, Buffer, BufferPool, PAGE_BYTES};
use crate::store::{StoredSum, SumIndex, SumReader, SumWriter};
use crate::upload::log_file::LogFile;
use crate::upload::state::LiveRound;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum FileId {
    Log(u32),
    Sum(SumKey, Option<TaskId>),
}

enum SourceFile {
    Log(Arc<LogFile>),
    Unsealed(Arc<SumWriter>),
    Sealed(StoredSum),
}

/// Jobs whose sources one thread reads. It keeps their files from being deleted.
#[derive(Default)]
pub struct ReadBatch {
    jobs: Vec<FoldJob<Block>>,
    files: HashMap<FileId, Option<SourceFile>>,
    byte_count: usize,
}

fn locate_source(location: &Location, block_bytes: usize) -> (FileId, u64) {
    match location {
        Location::Log(address) => (FileId::Log(address.file), address.offset.into()),
        Location::Upstream(upstream) => {
            (FileId::Sum(upstream.key, upstream.task), u64::from(upstream.block) * block_bytes as u64)
        }
    }
}

impl SourceFile {
    fn find_file(id: FileId, round: &LiveRound, index: &SumIndex) -> Option<Self> {
        match id {
            FileId::Log(file) => round.log_files.find_file(file).map(Self::Log),
            FileId::Sum(key, task) => {
                let unsealed = task.and_then(|task| round.writers.get(&task)).map(|writer| writer.file.clone());
                unsealed.map(Self::Unsealed).or_else(|| index.get_sum(&key).cloned().map(Self::Sealed))
            }
        }
    }

    fn read_buffers(&self, buffers: &mut [Buffer], offset: u64) -> io::Result<()> {
        let pages = &mut buffers.iter_mut().map(|buffer| IoSliceMut::new(buffer.get_pages_mut())).collect::<Vec<_>>();
        match self {
            Self::Log(file) => file.read_pages(pages, offset),
            Self::Unsealed(writer) => writer.read_pages(pages, offset),
            Self::Sealed(stored) => {
                fail::fail_point!("aggregator-upstream-read", |_| Err(rustix::io::Errno::IO.into()));
                SumReader::open(stored.get_path(), true)?.read_pages(pages, offset)
            }
        }
    }
}

impl ReadBatch {
    /// Returns the job if it has nothing to read.
    pub fn add_job(&mut self, mut job: FoldJob<Block>, round: &LiveRound, index: &SumIndex) -> Option<FoldJob<Block>> {
        let previous_count = self.byte_count;
        for source in job.iterate_sources() {
            if let Source::Stored(location, length) = source {
                let (id, _) = locate_source(location, 0);
                self.files.entry(id).or_insert_with(|| SourceFile::find_file(id, round, index));
                self.byte_count += *length;
            }
        }
        if self.byte_count == previous_count {
            return Some(job);
        }
        self.jobs.push(job);
        None
    }

    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.byte_count >= DISK_CHUNK_BYTES
    }

    /// Blocks. A source that cannot be read stays stored, which fails its job.
    pub fn load_sources(mut self, pool: &BufferPool, block_bytes: usize) -> Vec<FoldJob<Block>> {
        let mut reads: Vec<(Location, usize, &mut Source<Block>)> = Vec::new();
        for source in self.jobs.iter_mut().flat_map(|job| job.iterate_sources()) {
            if let Source::Stored(location, length) = source {
                reads.push((location.clone(), *length, source));
            }
        }
        reads.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        let runs = reads.chunk_by_mut(|(location, length, _), (next, ..)| {
            let (file, offset) = locate_source(location, block_bytes);
            locate_source(next, block_bytes) == (file, offset + length.next_multiple_of(PAGE_BYTES) as u64)
        });
        for run in runs {
            let (id, offset) = locate_source(&run[0].0, block_bytes);
            let mut buffers: Vec<_> = run.iter().map(|(_, length, _)| pool.take_buffer(*length)).collect();
            let file = self.files[&id].as_ref().ok_or(io::ErrorKind::NotFound.into());
            match file.and_then(|file| file.read_buffers(&mut buffers, offset)) {
                Ok(()) => {
                    run.iter_mut().zip(buffers).for_each(|(read, buffer)| *read.2 = Source::Loaded(buffer.into()))
                }
                Err(error) => tracing::info!(location = ?run[0].0, %error, "cannot read the source of a row"),
            }
        }
        self.jobs
    }
}
