//! One stream of bytes as a Huffman-shaped wavelet tree. It has the bits of a Huffman code, ordered by tree node instead
//! of by symbol, so each step handles a whole vector of symbols.
//!
//! The nodes follow in preorder, each with a tag byte. A branch has a bitmap with one bit for each symbol that reaches
//! it, which is 1 for the right child.

use std::cell::RefCell;

use crate::huffman::{Node, NodeKind, build_tree};
use crate::instruction_set::InstructionSet;
use crate::partition::GROUP_BYTES;
use crate::{DecodeError, take_bytes};

/// The next byte is the leaf's symbol. Each lower tag is itself the symbol of a leaf.
const LEAF_TAG: u8 = 252;
/// The symbols follow unencoded.
pub(crate) const RAW_TAG: u8 = 253;
const BRANCH_TAG: u8 = 254;
/// A branch whose bitmap is itself a stream, so that a dominant symbol costs less than a bit.
const NESTED_BRANCH_TAG: u8 = 255;
/// The root's bitmap is nested if at most one bit in so many differs from the others.
const MIN_NESTED_SKEW: usize = 8;
const MIN_NESTED_BYTES: usize = 256;
const MAX_DEPTH: u32 = 24;

/// The symbols of a node are in one of two buffers, and those of its children in the other.
#[derive(Default)]
struct Workspace {
    buffers: [Vec<u8>; 2],
    /// The current branch's bitmap.
    words: Vec<u64>,
}

thread_local! {
    static WORKSPACE: RefCell<Workspace> = RefCell::default();
}

impl Workspace {
    /// Returns both buffers, with a group of padding for each leaf, and the bitmap.
    fn reserve_buffers(&mut self, symbol_count: usize, leaf_count: usize) -> ([&mut [u8]; 2], &mut [u64]) {
        let byte_count = symbol_count + leaf_count * GROUP_BYTES;
        if self.buffers[0].len() < byte_count {
            *self = Self { buffers: [vec![0; byte_count], vec![0; byte_count]], words: vec![0; byte_count / 64] };
        }
        (self.buffers.each_mut().map(|buffer| &mut buffer[..byte_count]), &mut self.words)
    }
}

pub(crate) fn append_stream(stream: &[u8], output: &mut Vec<u8>) {
    WORKSPACE.with_borrow_mut(|workspace| encode_stream(stream, true, workspace, output));
}

fn encode_stream(stream: &[u8], may_nest: bool, workspace: &mut Workspace, output: &mut Vec<u8>) {
    let (nodes, start) = (build_tree(stream), output.len());
    let root = nodes.last().expect("a tree has an escape leaf");
    let ([source, spare], words) = workspace.reserve_buffers(stream.len(), root.leaf_count);
    source[..stream.len()].copy_from_slice(stream);
    let mut encoder = Encoder { instructions: InstructionSet::detect_fastest(), nodes: &nodes, words, output };
    encoder.encode_node(root, stream.len(), may_nest, source, spare);
    if output.len() > start + stream.len() {
        output.truncate(start);
        output.push(RAW_TAG);
        output.extend_from_slice(stream);
    }
}

struct Encoder<'a> {
    instructions: InstructionSet,
    nodes: &'a [Node],
    words: &'a mut [u64],
    output: &'a mut Vec<u8>,
}

impl Encoder<'_> {
    /// `source` starts with `count` symbols. Both buffers have a group of padding for each leaf of `node`.
    fn encode_node(&mut self, node: &Node, count: usize, may_nest: bool, source: &mut [u8], spare: &mut [u8]) {
        let [left, right] = match node.kind {
            NodeKind::Symbol(symbol) => {
                return self.output.extend((symbol >= LEAF_TAG).then_some(LEAF_TAG).iter().chain(&[symbol]));
            }
            NodeKind::Escape => {
                self.output.push(RAW_TAG);
                return self.output.extend_from_slice(&source[..count]);
            }
            NodeKind::Branch(indexes) => indexes.map(|index| &self.nodes[usize::from(index)]),
        };
        let words = &mut self.words[..count.div_ceil(64)];
        let right_count = self.instructions.mark_symbols(source, count, &right.symbols, words);
        let left_count = count - right_count;
        if left_count == 0 || right_count == 0 {
            return self.encode_node(if left_count == 0 { right } else { left }, count, may_nest, source, spare);
        }
        let right_offset = left_count + left.leaf_count * GROUP_BYTES;
        let (left_source, right_source) = spare.split_at_mut(right_offset);
        // A symbol's leaf does not read its source.
        if !matches!((left.kind, right.kind), (NodeKind::Symbol(_), NodeKind::Symbol(_))) {
            self.instructions.split_symbols(source, words, left_source, right_source);
        }

        words.iter_mut().for_each(|word| *word = word.to_le());
        let bitmap = &bytemuck::cast_slice(words)[..count.div_ceil(8)];
        if may_nest && bitmap.len() >= MIN_NESTED_BYTES && left_count.min(right_count) * MIN_NESTED_SKEW <= count {
            self.output.push(NESTED_BRANCH_TAG);
            encode_stream(bitmap, false, &mut Workspace::default(), self.output);
        } else {
            self.output.push(BRANCH_TAG);
            self.output.extend_from_slice(bitmap);
        }
        let (left_spare, right_spare) = source.split_at_mut(right_offset);
        self.encode_node(left, left_count, false, left_source, left_spare);
        self.encode_node(right, right_count, false, right_source, right_spare);
    }
}

/// Returns the next stream, which has the length of `scratch`.
pub(crate) fn take_stream<'a: 'b, 'b>(encoded: &mut &'a [u8], scratch: &'b mut [u8]) -> Result<&'b [u8], DecodeError> {
    if let Some(rest) = encoded.strip_prefix(&[RAW_TAG]) {
        *encoded = rest;
        return take_bytes(encoded, scratch.len());
    }
    WORKSPACE.with_borrow_mut(|workspace| {
        let ([target, spare], words) = workspace.reserve_buffers(scratch.len(), 1);
        Decoder { instructions: InstructionSet::detect_fastest(), encoded, words }.decode_node(
            scratch.len(),
            0,
            target,
            spare,
        )?;
        scratch.copy_from_slice(&target[..scratch.len()]);
        Ok(&*scratch)
    })
}

struct Decoder<'a, 'b> {
    instructions: InstructionSet,
    encoded: &'a mut &'b [u8],
    words: &'a mut [u64],
}

impl Decoder<'_, '_> {
    /// Writes `count` symbols to `target`. Both buffers have a group of padding, and all of them may be overwritten.
    fn decode_node(
        &mut self,
        count: usize,
        depth: u32,
        target: &mut [u8],
        spare: &mut [u8],
    ) -> Result<(), DecodeError> {
        match take_bytes(self.encoded, 1)?[0] {
            symbol @ ..LEAF_TAG => target[..count].fill(symbol),
            LEAF_TAG => target[..count].fill(take_bytes(self.encoded, 1)?[0]),
            RAW_TAG => target[..count].copy_from_slice(take_bytes(self.encoded, count)?),
            BRANCH_TAG if depth < MAX_DEPTH => {
                let bitmap = take_bytes(self.encoded, count.div_ceil(8))?;
                self.decode_branch(bitmap, count, depth, target, spare)?;
            }
            NESTED_BRANCH_TAG if depth == 0 => {
                self.decode_node(count.div_ceil(8), 1, target, spare)?;
                let bitmap = target[..count.div_ceil(8)].to_owned();
                self.decode_branch(&bitmap, count, depth, target, spare)?;
            }
            _ => return Err(DecodeError("a stream's tree is too deep")),
        }
        Ok(())
    }

    fn decode_branch(
        &mut self,
        bitmap: &[u8],
        count: usize,
        depth: u32,
        target: &mut [u8],
        spare: &mut [u8],
    ) -> Result<(), DecodeError> {
        if bitmap.get(count / 8).is_some_and(|last| last >> (count % 8) != 0) {
            return Err(DecodeError("a bitmap has bits beyond its symbols"));
        }
        // Both signs of an exponent are about equally frequent, so most leaves of floats come in pairs.
        if let [left @ ..LEAF_TAG, right @ ..LEAF_TAG, ref rest @ ..] = **self.encoded {
            *self.encoded = rest;
            self.instructions.select_symbols(load_words(bitmap, self.words), [left, right], target);
            return Ok(());
        }
        let left_count = count - count_ones(bitmap);
        self.decode_node(left_count, depth + 1, spare, target)?;
        self.decode_node(count - left_count, depth + 1, &mut spare[left_count..], target)?;
        self.instructions.merge_symbols(load_words(bitmap, self.words), spare, &spare[left_count..], target);
        Ok(())
    }
}

/// Returns the prefix of `words` that holds `bitmap`.
fn load_words<'a>(bitmap: &[u8], words: &'a mut [u64]) -> &'a [u64] {
    let words = &mut words[..bitmap.len().div_ceil(8)];
    words.last_mut().into_iter().for_each(|word| *word = 0);
    bytemuck::cast_slice_mut(words)[..bitmap.len()].copy_from_slice(bitmap);
    words.iter_mut().for_each(|word| *word = u64::from_le(*word));
    words
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512vpopcntdq+popcnt", "x86_64+avx2+popcnt"))]
fn count_ones(bitmap: &[u8]) -> usize {
    let (words, remainder) = bitmap.as_chunks();
    words.iter().map(|&word| u64::from_le_bytes(word).count_ones() as usize).sum::<usize>()
        + remainder.iter().map(|byte| byte.count_ones() as usize).sum::<usize>()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Returns the encoded bits for each symbol.
    fn check_round_trip(stream: &[u8]) -> f64 {
        let (mut encoded, mut scratch) = (Vec::new(), vec![0; stream.len()]);
        append_stream(stream, &mut encoded);
        let mut unread = &encoded[..];
        assert!(take_stream(&mut unread, &mut scratch) == Ok(stream) && unread.is_empty(), "length={}", stream.len());
        8.0 * encoded.len() as f64 / stream.len() as f64
    }

    #[test]
    fn code_streams_near_their_entropy() {
        let mut generator = rand::rngs::StdRng::seed_from_u64(1);
        let draw_geometric: fn(u32) -> u8 = |bits| !(bits.trailing_zeros() as u8);
        for (draw_symbol, max_bits) in [
            (draw_geometric, 2.05),
            (|bits| bits as u8, 8.01),
            (|bits| (bits % 64) as u8, 6.15),
            (|bits| u8::from(bits % 100 == 0), 0.2),
            (|_| 255, 0.001),
        ] {
            let stream: Vec<u8> = (0..32_768).map(|_| draw_symbol(generator.random())).collect();
            let bits = check_round_trip(&stream);
            assert!(bits <= max_bits, "bits={bits}, max_bits={max_bits}");
            (0..200).chain(2040..2060).for_each(|length| _ = check_round_trip(&stream[..length]));
        }
    }

    #[test]
    fn keep_symbols_that_the_sample_misses() {
        let stream: Vec<u8> = (0..16_384).map(|index| if index % 17 == 0 { 7 } else { (index / 3) as u8 }).collect();
        check_round_trip(&stream);
    }

    #[test]
    fn refuse_deep_trees_and_bits_beyond_the_symbols() {
        let deep = [BRANCH_TAG, 0].repeat(MAX_DEPTH as usize + 1);
        for (mut encoded, message) in [
            (&deep[..], "a stream's tree is too deep"),
            (&[NESTED_BRANCH_TAG, NESTED_BRANCH_TAG, 0, 0, 0, 0, 0], "a stream's tree is too deep"),
            (&[BRANCH_TAG, 0b1000, 0, 1], "a bitmap has bits beyond its symbols"),
        ] {
            assert_eq!(take_stream(&mut encoded, &mut [0; 3]), Err(DecodeError(message)));
        }
    }
}
