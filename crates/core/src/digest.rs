//! Digests: the fast checksum of a slice, the hash that identifies an update, and the tree that ties both to an offer.

use std::convert::Infallible;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteArray;

use crate::ids::SliceIndex;

/// A `ContentHashes` with this many fits in a message to an aggregator.
const MAX_CONTENT_HASH_COUNT: usize = 48;

/// A 256-bit BLAKE3 value. Text formats spell it in hexadecimal.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// Hashes the concatenation of `parts`.
    pub fn hash_parts(parts: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new();
        for part in parts {
            hasher.update(part);
        }
        hasher.finalize().into()
    }
}

impl From<blake3::Hash> for Digest {
    fn from(hash: blake3::Hash) -> Self {
        Self(hash.into())
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..6]))
    }
}

impl Serialize for Digest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { serializer.collect_str(self) } else { self.0.serialize(serializer) }
    }
}

impl<'de> Deserialize<'de> for Digest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer).map(Self);
        }
        hex::FromHex::from_hex(String::deserialize(deserializer)?).map(Self).map_err(serde::de::Error::custom)
    }
}

/// The checksum of any set of a slice's blocks. Blocks may be added in any order.
///
/// Each block contributes its XXH3-128, mixed with its index by BLAKE3. This detects accidents at memory speed and
/// does not resist forgery, so it checks transfers and partial sums, and never identifies an update.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SliceChecksum(u128);

impl SliceChecksum {
    pub fn from_block(block_index: u32, bytes: &[u8]) -> Self {
        Self::from_block_hash(block_index, twox_hash::XxHash3_128::oneshot(bytes))
    }

    /// `hash` is the XXH3-128 of the block.
    pub fn from_block_hash(block_index: u32, hash: u128) -> Self {
        let mixed = Digest::hash_parts(&[&block_index.to_le_bytes(), &hash.to_le_bytes()]);
        Self(u128::from_le_bytes(*mixed.0.first_chunk().expect("a digest has 32 bytes")))
    }

    pub(crate) fn from_tag(tag: u64) -> Self {
        Self(tag.into())
    }

    pub fn add(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }

    pub fn to_digest(self) -> Digest {
        Digest::hash_parts(&[b"slice", &self.0.to_le_bytes()])
    }
}

/// Returns the collision-resistant hash of one block of an update.
pub fn hash_block(bytes: &[u8]) -> Digest {
    blake3::hash(bytes).into()
}

/// The checksum and the collision-resistant hash of one block of an update, or of a slice's leading blocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct InputDigests {
    checksum: SliceChecksum,
    content_hash: Digest,
}

impl InputDigests {
    pub fn from_block(block_index: u32, bytes: &[u8]) -> Self {
        Self { checksum: SliceChecksum::from_block(block_index, bytes), content_hash: hash_block(bytes) }
    }

    /// A slice starts from the default value and takes its blocks in order.
    pub fn append_block(&mut self, block: Self) {
        self.checksum.add(block.checksum);
        self.content_hash = hash_children(&self.content_hash, &block.content_hash);
    }

    pub fn finish_slice(self) -> SliceDigests {
        SliceDigests { checksum: self.checksum.to_digest(), content_hash: self.content_hash }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceDigests {
    pub checksum: Digest,
    pub content_hash: Digest,
}

/// The Merkle tree whose root is the digest in an offer. The root's left child covers the slices' checksums.
/// Its right child is the BLAKE3 hash of all bytes, so two different updates have different roots.
#[derive(Clone, Debug)]
pub struct DigestTree {
    /// The checksums first, padded with zero digests to a power of two, and the root's left child last.
    levels: Vec<Vec<Digest>>,
    content_hash: Digest,
    slice_content_hashes: Vec<Digest>,
}

// A byte string costs far less to encode and decode than the 32 integers of a `Digest`. Each form decodes as the other.
serde_with::serde_conv!(DigestBytes, Digest, |digest: &Digest| ByteArray::new(digest.0), |bytes: ByteArray<32>| Ok::<
    _,
    Infallible,
>(
    Digest(bytes.into_array())
));

/// A slice's checksum with the sibling digests that lead to the root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceProof {
    #[serde(with = "serde_with::As::<DigestBytes>")]
    pub digest: Digest,
    #[serde(with = "serde_with::As::<Vec<DigestBytes>>")]
    pub siblings: Vec<Digest>,
}

/// The content hashes of consecutive slices. Those of all slices chain into the root's right child.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentHashes {
    pub first_slice: SliceIndex,
    #[serde(with = "serde_with::As::<serde_with::Bytes>")]
    hashes: Vec<u8>,
    /// The root's left child.
    pub checksum_root: Digest,
}

impl ContentHashes {
    pub(crate) fn iterate_hashes(&self) -> impl Iterator<Item = Digest> {
        self.hashes.as_chunks().0.iter().copied().map(Digest)
    }
}

pub(crate) fn hash_children(left: &Digest, right: &Digest) -> Digest {
    Digest::hash_parts(&[b"node", &left.0, &right.0])
}

impl DigestTree {
    pub fn new(slices: &[SliceDigests]) -> Self {
        let content_hash =
            slices.iter().fold(Digest::default(), |hash, slice| hash_children(&hash, &slice.content_hash));
        let mut leaves: Vec<Digest> = slices.iter().map(|slice| slice.checksum).collect();
        leaves.resize(leaves.len().next_power_of_two(), Digest::default());
        let levels = std::iter::successors(Some(leaves), |level| {
            (level.len() > 1).then(|| level.chunks(2).map(|pair| hash_children(&pair[0], &pair[1])).collect())
        });
        let slice_content_hashes = slices.iter().map(|slice| slice.content_hash).collect();
        Self { levels: levels.collect(), content_hash, slice_content_hashes }
    }

    pub fn get_root(&self) -> Digest {
        hash_children(&self.get_checksum_root(), &self.content_hash)
    }

    /// Returns the root's left child. The offers that release 0.1.0 stored have only this digest.
    pub fn get_checksum_root(&self) -> Digest {
        self.levels[self.levels.len() - 1][0]
    }

    pub fn iterate_content_hashes(&self) -> impl Iterator<Item = ContentHashes> {
        self.slice_content_hashes.chunks(MAX_CONTENT_HASH_COUNT).enumerate().map(|(index, hashes)| ContentHashes {
            first_slice: SliceIndex((index * MAX_CONTENT_HASH_COUNT) as u32),
            hashes: hashes.iter().flat_map(|hash| hash.0).collect(),
            checksum_root: self.get_checksum_root(),
        })
    }

    pub fn build_proof(&self, slice_index: u32) -> SliceProof {
        let index = slice_index as usize;
        let siblings = (0..self.levels.len() - 1)
            .map(|depth| self.levels[depth][(index >> depth) ^ 1])
            .chain([self.content_hash])
            .collect();
        SliceProof { digest: self.levels[0][index], siblings }
    }
}

/// Computes the roots of a `DigestTree` from its slices in order, in memory that is logarithmic in their count.
#[derive(Clone, Debug, Default)]
pub struct RootHasher {
    /// The roots of the complete subtrees, largest first.
    subtrees: Vec<Digest>,
    leaf_count: u32,
    content_hash: Digest,
}

impl RootHasher {
    pub fn append_slice(&mut self, slice: SliceDigests) {
        self.content_hash = hash_children(&self.content_hash, &slice.content_hash);
        self.append_leaf(slice.checksum);
    }

    fn append_leaf(&mut self, leaf: Digest) {
        let start = self.subtrees.len() - self.leaf_count.trailing_ones() as usize;
        let node = self.subtrees.drain(start..).rfold(leaf, |right, left| hash_children(&left, &right));
        self.subtrees.push(node);
        self.leaf_count += 1;
    }

    /// Returns the values of `get_root` and `get_checksum_root`.
    pub fn finish_roots(mut self) -> [Digest; 2] {
        while !self.leaf_count.is_power_of_two() {
            self.append_leaf(Digest::default());
        }
        [hash_children(&self.subtrees[0], &self.content_hash), self.subtrees[0]]
    }
}

impl SliceProof {
    pub fn is_valid(&self, slice_index: u32, slice_count: u32, root: Digest) -> bool {
        let combine = |node: Digest, (depth, sibling): (usize, &Digest)| match (slice_index >> depth) & 1 {
            0 => hash_children(&node, sibling),
            _ => hash_children(sibling, &node),
        };
        self.siblings.len() == slice_count.next_power_of_two().ilog2() as usize + 1
            && self.siblings.iter().enumerate().fold(self.digest, combine) == root
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_proof_only_at_its_own_index() {
        for slice_count in [1u32, 2, 5, 8] {
            let slices = (0..slice_count).map(|index| InputDigests::from_block(0, &index.to_le_bytes()).finish_slice());
            let tree = DigestTree::new(&slices.collect::<Vec<_>>());
            for (index, claimed) in (0..slice_count).flat_map(|a| (0..slice_count).map(move |b| (a, b))) {
                assert_eq!(tree.build_proof(index).is_valid(claimed, slice_count, tree.get_root()), index == claimed);
            }
        }
    }

    #[test]
    fn exchange_proofs_with_releases_that_encode_digests_as_integers() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct EarlierProof {
            digest: Digest,
            siblings: Vec<Digest>,
        }
        let (digest, siblings) = (Digest::hash_parts(&[b"leaf"]), vec![Digest::hash_parts(&[b"sibling"]); 2]);
        let (earlier, proof) = (EarlierProof { digest, siblings: siblings.clone() }, SliceProof { digest, siblings });
        let (earlier_bytes, bytes) =
            (rmp_serde::to_vec_named(&earlier).unwrap(), rmp_serde::to_vec_named(&proof).unwrap());
        assert!(bytes.len() < earlier_bytes.len());
        assert_eq!(EarlierProof::deserialize(&mut rmp_serde::Deserializer::new(&bytes[..])).unwrap(), earlier);
        assert_eq!(SliceProof::deserialize(&mut rmp_serde::Deserializer::new(&earlier_bytes[..])).unwrap(), proof);
    }

    #[test]
    fn hash_the_roots_of_the_tree_incrementally() {
        let (mut slices, mut hasher) = (Vec::new(), RootHasher::default());
        for index in 0..70u32 {
            slices.push(InputDigests::from_block(0, &index.to_le_bytes()).finish_slice());
            hasher.append_slice(slices[index as usize]);
            let tree = DigestTree::new(&slices);
            assert_eq!(hasher.clone().finish_roots(), [tree.get_root(), tree.get_checksum_root()]);
        }
    }

    #[test]
    fn detect_swapped_blocks() {
        let compute_checksum = |first: &[u8], second: &[u8]| {
            let mut checksum = SliceChecksum::from_block(0, first);
            checksum.add(SliceChecksum::from_block(1, second));
            checksum
        };
        assert_ne!(compute_checksum(b"a", b"b"), compute_checksum(b"b", b"a"));
    }
}
