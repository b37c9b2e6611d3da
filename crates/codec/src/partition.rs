//! Splits a sequence of bytes in two by a bitmap, and merges it again, in groups of 64.
//!
//! A bitmap has one word for each group. Every buffer has one more group of padding, which may be read and overwritten.

use crate::instruction_set::{InstructionSet, dispatch};

pub(crate) const GROUP_BYTES: usize = 64;

type Group = [u8; GROUP_BYTES];

/// A symbol's bits 0 to 3 and 7 select a byte, and its bits 4 to 6 a bit, as a vector shuffle can look them up.
#[derive(Clone, Copy)]
pub(crate) struct SymbolSet([u8; 32]);

impl SymbolSet {
    pub const FULL: Self = Self([u8::MAX; _]);

    pub fn from_symbol(symbol: u8) -> Self {
        let (index, bit) = (symbol % 16 + symbol / 128 * 16, symbol / 16 % 8);
        Self(std::array::from_fn(|other| if other as u8 == index { 1 << bit } else { 0 }))
    }

    /// Returns the symbols that are in exactly one of the sets.
    pub fn toggle_symbols(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] ^ other.0[index]))
    }
}

impl InstructionSet {
    /// Sets the bit of each of the first `count` symbols that is in `set`, and returns how many are.
    pub fn mark_symbols(self, symbols: &[u8], count: usize, set: &SymbolSet, words: &mut [u64]) -> usize {
        let mut marked_count = dispatch!(self, mark_symbols(symbols, set, words));
        if let Some(word) = words.get_mut(count / 64) {
            let padding_bits = *word & u64::MAX << (count % 64);
            *word ^= padding_bits;
            marked_count -= padding_bits.count_ones() as usize;
        }
        marked_count
    }

    /// Copies the marked symbols to `right`, and the others to `left`.
    pub fn split_symbols(self, symbols: &[u8], words: &[u64], left: &mut [u8], right: &mut [u8]) {
        dispatch!(self, split_symbols(symbols, words, left, right))
    }

    pub fn merge_symbols(self, words: &[u64], left: &[u8], right: &[u8], symbols: &mut [u8]) {
        dispatch!(self, merge_symbols(words, left, right, symbols))
    }

    /// Like `merge_symbols`, for sides that each repeat one symbol of `pair`.
    pub fn select_symbols(self, words: &[u64], pair: [u8; 2], symbols: &mut [u8]) {
        dispatch!(self, select_symbols(words, pair, symbols))
    }
}

#[inline(always)]
fn mark_groups(symbols: &[u8], words: &mut [u64], mark_group: impl Fn(&Group) -> u64) -> usize {
    let mut marked_count = 0;
    for (group, word) in symbols.as_chunks().0[..words.len()].iter().zip(words) {
        *word = mark_group(group);
        marked_count += word.count_ones() as usize;
    }
    marked_count
}

#[inline(always)]
fn split_groups(
    symbols: &[u8],
    words: &[u64],
    mut left: &mut [u8],
    mut right: &mut [u8],
    split_group: impl Fn(&Group, u64, [&mut Group; 2]),
) {
    for (group, &word) in symbols.as_chunks().0[..words.len()].iter().zip(words) {
        split_group(group, word, [&mut *left, &mut *right].map(|side| side.first_chunk_mut().expect("it has padding")));
        (left, right) = (&mut left[word.count_zeros() as usize..], &mut right[word.count_ones() as usize..]);
    }
}

#[inline(always)]
fn merge_groups(
    words: &[u64],
    mut left: &[u8],
    mut right: &[u8],
    symbols: &mut [u8],
    merge_group: impl Fn(u64, [&Group; 2], &mut Group),
) {
    for (group, &word) in symbols.as_chunks_mut().0[..words.len()].iter_mut().zip(words) {
        merge_group(word, [left, right].map(|side| side.first_chunk().expect("it has padding")), group);
        (left, right) = (&left[word.count_zeros() as usize..], &right[word.count_ones() as usize..]);
    }
}

#[inline(always)]
fn select_groups(words: &[u64], symbols: &mut [u8], select_group: impl Fn(u64) -> Group) {
    for (group, &word) in symbols.as_chunks_mut().0[..words.len()].iter_mut().zip(words) {
        *group = select_group(word);
    }
}

/// Needs only a shuffle of 16 bytes by indexes below 16.
mod portable {
    use bytemuck::cast;

    use super::*;

    type Vector = [u8; 16];

    /// For each byte of a bitmap, the shuffle from 8 symbols to 8 left and 8 right ones, and its inverse.
    static SHUFFLES: ([[u8; 16]; 256], [[u8; 8]; 256]) = {
        let (mut splits, mut merges, mut index) = ([[0; 16]; 256], [[0; 8]; 256], 0usize);
        while index < 256 * 8 {
            let (mask, lane) = (index / 8, index % 8);
            let right_count = (mask % (1 << lane)).count_ones() as usize;
            let position = if mask >> lane & 1 == 1 { 8 + right_count } else { lane - right_count };
            (splits[mask][position], merges[mask][lane]) = (lane as u8, position as u8);
            index += 1;
        }
        (splits, merges)
    };

    /// Returns the bitmap's byte for the 8 symbols from `offset`, and their offsets on both sides.
    #[inline(always)]
    fn locate_octet(word: u64, offset: usize) -> (usize, [usize; 2]) {
        let right_offset = (word % (1 << offset)).count_ones() as usize;
        (usize::from((word >> offset) as u8), [offset - right_offset, right_offset])
    }

    #[inline(always)]
    fn load_octet(group: &Group, offset: usize) -> [u8; 8] {
        *group[offset..].first_chunk().expect("the offset is at most 56")
    }

    #[cfg(target_arch = "aarch64")]
    fn shuffle_bytes(bytes: Vector, indexes: Vector) -> Vector {
        // SAFETY: NEON is part of the architecture's baseline.
        cast(unsafe { std::arch::aarch64::vqtbl1q_u8(cast(bytes), cast(indexes)) })
    }

    #[cfg(not(target_arch = "aarch64"))]
    fn shuffle_bytes(bytes: Vector, indexes: Vector) -> Vector {
        indexes.map(|index| bytes[usize::from(index % 16)])
    }

    pub fn mark_symbols(symbols: &[u8], set: &SymbolSet, words: &mut [u64]) -> usize {
        let halves: [Vector; 2] = cast(set.0);
        let mark_vector = |symbols: &Vector| {
            let [low, high] = halves.map(|half| shuffle_bytes(half, symbols.map(|symbol| symbol % 16)));
            let flags: Vector = std::array::from_fn(|index| {
                (if symbols[index] < 128 { low[index] } else { high[index] }) >> (symbols[index] / 16 % 8) & 1
            });
            // The product's top byte has bit 0 of each byte.
            cast::<_, [[u8; 8]; 2]>(flags)
                .map(|flags| (u64::from_le_bytes(flags).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8)
        };
        mark_groups(symbols, words, |group| {
            u64::from_le_bytes(cast(bytemuck::cast_ref::<_, [Vector; 4]>(group).each_ref().map(mark_vector)))
        })
    }

    #[inline(always)]
    pub fn split_octets(
        group: &Group,
        word: u64,
        [left, right]: [&mut Group; 2],
        shuffle: impl Fn(Vector, Vector) -> Vector,
    ) {
        for offset in (0..8).map(|index| 8 * index) {
            let (mask, [left_offset, right_offset]) = locate_octet(word, offset);
            let sides: [[u8; 8]; 2] = cast(shuffle(cast([load_octet(group, offset), [0; 8]]), SHUFFLES.0[mask]));
            left[left_offset..][..8].copy_from_slice(&sides[0]);
            right[right_offset..][..8].copy_from_slice(&sides[1]);
        }
    }

    #[inline(always)]
    pub fn merge_octets(
        word: u64,
        [left, right]: [&Group; 2],
        group: &mut Group,
        shuffle: impl Fn(Vector, Vector) -> Vector,
    ) {
        for (index, octet) in group.as_chunks_mut::<8>().0.iter_mut().enumerate() {
            let (mask, [left_offset, right_offset]) = locate_octet(word, 8 * index);
            let sides = cast([load_octet(left, left_offset), load_octet(right, right_offset)]);
            octet.copy_from_slice(&shuffle(sides, cast([SHUFFLES.1[mask], [0; 8]]))[..8]);
        }
    }

    pub fn split_symbols(symbols: &[u8], words: &[u64], left: &mut [u8], right: &mut [u8]) {
        split_groups(symbols, words, left, right, |group, word, sides| split_octets(group, word, sides, shuffle_bytes))
    }

    pub fn merge_symbols(words: &[u64], left: &[u8], right: &[u8], symbols: &mut [u8]) {
        merge_groups(words, left, right, symbols, |word, sides, group| merge_octets(word, sides, group, shuffle_bytes))
    }

    pub fn select_symbols(words: &[u64], [left, right]: [u8; 2], symbols: &mut [u8]) {
        let select_octet = |mask: u8| std::array::from_fn(|lane| if mask & 1 << lane == 0 { left } else { right });
        select_groups(words, symbols, |word| cast::<[[u8; 8]; 8], _>(word.to_le_bytes().map(select_octet)))
    }
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::portable::{merge_octets, split_octets};
    use super::*;

    #[target_feature(enable = "avx2,popcnt")]
    pub fn mark_symbols(symbols: &[u8], set: &SymbolSet, words: &mut [u64]) -> usize {
        let [low_set, high_set] = cast::<_, [__m128i; 2]>(set.0).map(|half| _mm256_broadcastsi128_si256(half));
        let bits = _mm256_set1_epi64x(0x8040_2010_0804_0201_u64 as i64);
        let mark_half = |symbols: __m256i| {
            // A shuffle yields 0 for an index with its top bit set.
            let high_bytes = _mm256_shuffle_epi8(high_set, _mm256_xor_si256(symbols, _mm256_set1_epi8(i8::MIN)));
            let bytes = _mm256_or_si256(_mm256_shuffle_epi8(low_set, symbols), high_bytes);
            let bit = _mm256_shuffle_epi8(bits, _mm256_and_si256(_mm256_srli_epi16::<4>(symbols), _mm256_set1_epi8(7)));
            u64::from(_mm256_movemask_epi8(_mm256_cmpeq_epi8(_mm256_and_si256(bytes, bit), bit)) as u32)
        };
        mark_groups(symbols, words, |group| {
            let [low, high] = cast(*group);
            mark_half(low) | mark_half(high) << 32
        })
    }

    #[target_feature(enable = "avx2,popcnt")]
    pub fn split_symbols(symbols: &[u8], words: &[u64], left: &mut [u8], right: &mut [u8]) {
        let shuffle = |bytes, indexes| cast(_mm_shuffle_epi8(cast(bytes), cast(indexes)));
        split_groups(symbols, words, left, right, |group, word, sides| split_octets(group, word, sides, shuffle))
    }

    #[target_feature(enable = "avx2,popcnt")]
    pub fn merge_symbols(words: &[u64], left: &[u8], right: &[u8], symbols: &mut [u8]) {
        let shuffle = |bytes, indexes| cast(_mm_shuffle_epi8(cast(bytes), cast(indexes)));
        merge_groups(words, left, right, symbols, |word, sides, group| merge_octets(word, sides, group, shuffle))
    }

    #[target_feature(enable = "avx2")]
    pub fn select_symbols(words: &[u64], pair: [u8; 2], symbols: &mut [u8]) {
        let (left, right) = (_mm256_set1_epi8(pair[0] as i8), _mm256_set1_epi8(pair[1] as i8));
        let bits = _mm256_set1_epi64x(0x8040_2010_0804_0201_u64 as i64);
        let select_half = |masks: __m256i, first_index: u8| {
            let indexes: [[u8; 8]; 4] = std::array::from_fn(|octet| [first_index + octet as u8; 8]);
            let marks = _mm256_and_si256(_mm256_shuffle_epi8(masks, cast(indexes)), bits);
            _mm256_blendv_epi8(left, right, _mm256_cmpeq_epi8(marks, bits))
        };
        select_groups(words, symbols, |word| {
            let masks = _mm256_set1_epi64x(word as i64);
            cast([select_half(masks, 0), select_half(masks, 4)])
        })
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::*;
    use crate::instruction_set::load_to_register;

    #[target_feature(enable = "avx512vbmi2,popcnt")]
    pub fn mark_symbols(symbols: &[u8], set: &SymbolSet, words: &mut [u64]) -> usize {
        let [low_set, high_set] = cast::<_, [__m128i; 2]>(set.0).map(|half| _mm512_broadcast_i32x4(half));
        let bits = _mm512_set1_epi64(0x8040_2010_0804_0201_u64 as i64);
        mark_groups(symbols, words, |group| {
            let symbols = cast(*group);
            let high_bytes = _mm512_shuffle_epi8(high_set, _mm512_xor_si512(symbols, _mm512_set1_epi8(i8::MIN)));
            let bytes = _mm512_or_si512(_mm512_shuffle_epi8(low_set, symbols), high_bytes);
            let bit = _mm512_shuffle_epi8(bits, _mm512_and_si512(_mm512_srli_epi16::<4>(symbols), _mm512_set1_epi8(7)));
            _mm512_test_epi8_mask(bytes, bit)
        })
    }

    #[target_feature(enable = "avx512vbmi2,popcnt")]
    pub fn split_symbols(symbols: &[u8], words: &[u64], left: &mut [u8], right: &mut [u8]) {
        split_groups(symbols, words, left, right, |group, word, [left, right]| {
            *left = cast(_mm512_maskz_compress_epi8(!word, cast(*group)));
            *right = cast(_mm512_maskz_compress_epi8(word, cast(*group)));
        })
    }

    #[target_feature(enable = "avx512vbmi2,popcnt")]
    pub fn merge_symbols(words: &[u64], left: &[u8], right: &[u8], symbols: &mut [u8]) {
        merge_groups(words, left, right, symbols, |word, [left, right], group| {
            let unmarked = _mm512_maskz_expand_epi8(!word, load_to_register(cast(*left)));
            *group = cast(_mm512_mask_expand_epi8(unmarked, word, load_to_register(cast(*right))));
        })
    }

    #[target_feature(enable = "avx512vbmi2")]
    pub fn select_symbols(words: &[u64], pair: [u8; 2], symbols: &mut [u8]) {
        let (left, right) = (_mm512_set1_epi8(pair[0] as i8), _mm512_set1_epi8(pair[1] as i8));
        select_groups(words, symbols, |word| cast(_mm512_mask_blend_epi8(word, left, right)))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn split_and_merge_alike_with_every_instruction_set() {
        let mut generator = rand::rngs::StdRng::seed_from_u64(1);
        for (count, probability) in (0..130usize).chain([5000]).flat_map(|n| [0.0, 0.1, 0.5, 1.0].map(|p| (n, p))) {
            let members: Vec<u8> = (0..=u8::MAX).filter(|_| generator.random_bool(probability)).collect();
            let sets = members.iter().map(|&symbol| SymbolSet::from_symbol(symbol));
            let set = sets.fold(SymbolSet([0; _]), SymbolSet::toggle_symbols);
            let symbols: Vec<u8> = (0..count + GROUP_BYTES).map(|_| generator.random()).collect();
            let (marked, unmarked): (Vec<u8>, Vec<u8>) = symbols[..count].iter().partition(|s| members.contains(s));
            for instructions in InstructionSet::iterate_supported() {
                let mut words = vec![0; count.div_ceil(64)];
                assert_eq!(
                    instructions.mark_symbols(&symbols, count, &set, &mut words),
                    marked.len(),
                    "{instructions:?}"
                );
                let [mut left, mut right, mut merged] =
                    [unmarked.len(), marked.len(), count].map(|length| vec![0; length + GROUP_BYTES]);
                instructions.split_symbols(&symbols, &words, &mut left, &mut right);
                assert!(left.starts_with(&unmarked) && right.starts_with(&marked), "{instructions:?}, count={count}");
                instructions.merge_symbols(&words, &left, &right, &mut merged);
                assert_eq!(merged[..count], symbols[..count], "{instructions:?}");
                instructions.select_symbols(&words, [3, 200], &mut merged);
                let expected = symbols[..count].iter().map(|symbol| if members.contains(symbol) { &200 } else { &3 });
                assert!(merged[..count].iter().eq(expected), "{instructions:?}");
            }
        }
    }
}
