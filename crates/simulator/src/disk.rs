//! An aggregator's memory buffers and stored sums.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use shardfold_core::cluster::ClusterState;
use shardfold_core::digest::Digest;
use shardfold_core::fold::{BlockBuffer, ContentHasher};
use shardfold_core::ids::DiskId;
use shardfold_core::protocol::assignment::HeldSum;
use shardfold_core::sum_name::SumKey;

#[derive(Debug)]
struct Allocation {
    words: Vec<u32>,
    byte_count: usize,
    _pool: Rc<()>,
}

/// One block. The reference count of its pool tells how many are allocated.
#[derive(Clone, Debug)]
pub struct Buffer(Rc<Allocation>);

impl Buffer {
    pub fn new(pool: &Rc<()>, bytes: &[u8]) -> Self {
        let words = vec![0; bytes.len().div_ceil(4)];
        let mut buffer = Self(Rc::new(Allocation { words, byte_count: bytes.len(), _pool: pool.clone() }));
        buffer.get_bytes_mut().copy_from_slice(bytes);
        buffer
    }
}

impl BlockBuffer for Buffer {
    fn get_bytes(&self) -> &[u8] {
        &bytemuck::cast_slice(&self.0.words)[..self.0.byte_count]
    }

    fn get_bytes_mut(&mut self) -> &mut [u8] {
        let allocation = Rc::get_mut(&mut self.0).expect("the engine changes only a buffer that has no clone");
        &mut bytemuck::cast_slice_mut(&mut allocation.words)[..allocation.byte_count]
    }
}

#[derive(Clone)]
pub(crate) struct StoredSum {
    /// Of the bytes as they were written.
    pub digest: Digest,
    pub bytes: Vec<u8>,
    pub is_durable: bool,
    pub is_corrupt: bool,
}

impl StoredSum {
    pub fn is_intact_copy(&self) -> bool {
        self.is_durable && !self.is_corrupt
    }
}

#[derive(Clone, Default)]
pub(crate) struct Disk {
    pub id: DiskId,
    /// The state whose head, configuration and rounds are mirrored here.
    pub metadata: Option<Rc<ClusterState>>,
    pub sums: BTreeMap<SumKey, StoredSum>,
    /// The sums whose damaged files are kept.
    pub quarantined_keys: BTreeSet<SumKey>,
}

impl Disk {
    pub fn list_durable_sums(&self) -> BTreeMap<SumKey, HeldSum> {
        let durable = self.sums.iter().filter(|(_, sum)| sum.is_durable);
        durable
            .map(|(&key, sum)| (key, HeldSum { key, digest: sum.digest, byte_count: sum.bytes.len() as u64 }))
            .collect()
    }

    pub fn has_intact_copy(&self, key: SumKey) -> bool {
        self.sums.get(&key).is_some_and(StoredSum::is_intact_copy)
    }
}

pub(crate) fn compute_content_digest(key: SumKey, block_lane_count: u32, bytes: &[u8]) -> Digest {
    let mut hasher = ContentHasher::new(key.name.kind, block_lane_count as usize * 4);
    hasher.update(bytes);
    hasher.finalize()
}
