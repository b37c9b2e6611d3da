//! Packs fields of 0 to 32 bits in 16 lanes, which share one sequence of 32-bit words.
//!
//! A lane appends a word whenever it has 32 bits. Each lane is a stack: popping the fields in reverse order, it needs that
//! word at the same step, so no offsets are stored. The sequence ends with each lane's remaining bits, below a leading 1.

use crate::DecodeError;
use crate::instruction_set::{InstructionSet, dispatch};

pub(crate) const LANE_COUNT: usize = 16;
const UNDERFLOW: DecodeError = DecodeError("its symbols call for more bits than it has");

type Lanes = [u32; LANE_COUNT];
type Word = [u8; 4];

#[derive(Clone, Default, Debug, PartialEq)]
pub(crate) struct BitStack {
    bits: Lanes,
    /// Below 32.
    bit_counts: Lanes,
}

impl BitStack {
    /// Pushes the last row of `fields` first, and returns the count of `words` that it filled. `words` has room for every
    /// field. A field has no bits beyond its width.
    pub fn push_fields(
        &mut self,
        instructions: InstructionSet,
        fields: &[Lanes],
        widths: &[Lanes],
        words: &mut [Word],
    ) -> usize {
        dispatch!(instructions, push_fields(self, fields, widths, words))
    }

    pub fn append_trailer(self, output: &mut Vec<u8>) {
        let trailer: [Word; LANE_COUNT] =
            std::array::from_fn(|lane| (self.bits[lane] | 1 << self.bit_counts[lane]).to_le_bytes());
        output.extend_from_slice(trailer.as_flattened());
    }
}

#[derive(Clone)]
pub(crate) struct BitReader<'a> {
    stack: BitStack,
    /// With the trailer, so a row of words can be loaded at any index up to `unread_count`.
    words: &'a [Word],
    unread_count: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let (words, remainder) = bytes.as_chunks();
        let trailer = words.last_chunk().filter(|_| remainder.is_empty()).ok_or(UNDERFLOW)?.map(u32::from_le_bytes);
        let bit_counts = trailer.map(|word| (word | 1).ilog2());
        let bits = std::array::from_fn(|lane| trailer[lane] & !(1 << bit_counts[lane]));
        Ok(Self { stack: BitStack { bits, bit_counts }, words, unread_count: words.len() - LANE_COUNT })
    }

    pub fn is_empty(&self) -> bool {
        self.unread_count == 0 && self.stack == BitStack::default()
    }

    pub fn pop_fields(
        &mut self,
        instructions: InstructionSet,
        widths: &[Lanes],
        fields: &mut [Lanes],
    ) -> Result<(), DecodeError> {
        dispatch!(instructions, pop_fields(self, widths, fields))
    }
}

mod portable {
    use super::*;

    pub fn push_fields(stack: &mut BitStack, fields: &[Lanes], widths: &[Lanes], words: &mut [Word]) -> usize {
        let mut word_count = 0;
        for (fields, widths) in fields.iter().zip(widths).rev() {
            for lane in 0..LANE_COUNT {
                let (field, old_count) = (fields[lane], stack.bit_counts[lane]);
                let (joined, count) =
                    (u64::from(stack.bits[lane]) | u64::from(field) << old_count, old_count + widths[lane]);
                words[word_count] = (joined as u32).to_le_bytes();
                word_count += count as usize / 32;
                (stack.bits[lane], stack.bit_counts[lane]) = ((joined >> (count & 32)) as u32, count % 32);
            }
        }
        word_count
    }

    pub fn pop_fields(reader: &mut BitReader, widths: &[Lanes], fields: &mut [Lanes]) -> Result<(), DecodeError> {
        let BitStack { bits, bit_counts } = &mut reader.stack;
        for (fields, widths) in fields.iter_mut().zip(widths) {
            for lane in (0..LANE_COUNT).rev() {
                let is_short = widths[lane] > bit_counts[lane];
                reader.unread_count = reader.unread_count.checked_sub(is_short.into()).ok_or(UNDERFLOW)?;
                let extended =
                    u64::from(bits[lane]) << 32 | u64::from(u32::from_le_bytes(reader.words[reader.unread_count]));
                let joined = std::hint::select_unpredictable(is_short, extended, bits[lane].into());
                let count = bit_counts[lane].wrapping_sub(widths[lane]) % 32;
                (fields[lane], bits[lane], bit_counts[lane]) =
                    ((joined >> count) as u32, joined as u32 % (1 << count), count);
            }
        }
        Ok(())
    }
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::*;

    const VECTOR_LANE_COUNT: usize = 8;

    type Row = [__m256i; LANE_COUNT / VECTOR_LANE_COUNT];

    /// For each mask of lanes: the selected lanes in order, and each lane's index among them.
    static PERMUTATIONS: [[[u8; VECTOR_LANE_COUNT]; 2]; 256] = {
        let (mut table, mut index) = ([[[0; VECTOR_LANE_COUNT]; 2]; 256], 0);
        while index < 256 * VECTOR_LANE_COUNT {
            let (mask, lane) = (index / VECTOR_LANE_COUNT, index % VECTOR_LANE_COUNT);
            let rank = (mask % (1 << lane)).count_ones() as usize;
            (table[mask][0][rank], table[mask][1][lane]) = (lane as u8, rank as u8);
            index += 1;
        }
        table
    };

    /// Returns one of the `PERMUTATIONS` of `selected`, and the count of selected lanes.
    #[target_feature(enable = "avx2,popcnt")]
    fn load_permutation(selected: __m256i, direction: usize) -> (__m256i, usize) {
        let mask = _mm256_movemask_ps(cast(selected)) as u8;
        let indexes = _mm_cvtsi64_si128(i64::from_le_bytes(PERMUTATIONS[usize::from(mask)][direction]));
        (_mm256_cvtepu8_epi32(indexes), mask.count_ones() as usize)
    }

    #[target_feature(enable = "avx2,popcnt")]
    pub fn push_fields(stack: &mut BitStack, fields: &[Lanes], widths: &[Lanes], words: &mut [Word]) -> usize {
        let ([mut bits, mut counts], mut word_count) = ([stack.bits, stack.bit_counts].map(cast::<_, Row>), 0);
        let (max_count, word_bits) = (_mm256_set1_epi32(31), _mm256_set1_epi32(32));
        for (&fields, &widths) in fields.iter().zip(widths).rev() {
            let (fields, widths): (Row, Row) = (cast(fields), cast(widths));
            for index in 0..fields.len() {
                let low = _mm256_or_si256(bits[index], _mm256_sllv_epi32(fields[index], counts[index]));
                let high = _mm256_srlv_epi32(fields[index], _mm256_sub_epi32(word_bits, counts[index]));
                let totals = _mm256_add_epi32(counts[index], widths[index]);
                let is_full = _mm256_cmpgt_epi32(totals, max_count);
                let (permutation, full_count) = load_permutation(is_full, 0);
                let packed: [Word; VECTOR_LANE_COUNT] = cast(_mm256_permutevar8x32_epi32(low, permutation));
                words[word_count..word_count + VECTOR_LANE_COUNT].copy_from_slice(&packed);
                word_count += full_count;
                (bits[index], counts[index]) =
                    (_mm256_blendv_epi8(low, high, is_full), _mm256_and_si256(totals, max_count));
            }
        }
        *stack = BitStack { bits: cast(bits), bit_counts: cast(counts) };
        word_count
    }

    #[target_feature(enable = "avx2,popcnt")]
    pub fn pop_fields(reader: &mut BitReader, widths: &[Lanes], fields: &mut [Lanes]) -> Result<(), DecodeError> {
        let BitReader { ref stack, words, mut unread_count } = *reader;
        let [mut bits, mut counts] = [stack.bits, stack.bit_counts].map(cast::<_, Row>);
        let (max_count, word_bits) = (_mm256_set1_epi32(31), _mm256_set1_epi32(32));
        for (fields, &widths) in fields.iter_mut().zip(widths) {
            let (widths, mut row): (Row, Row) = (cast(widths), bits);
            for index in (0..widths.len()).rev() {
                let is_short = _mm256_cmpgt_epi32(widths[index], counts[index]);
                let count = _mm256_and_si256(_mm256_sub_epi32(counts[index], widths[index]), max_count);
                let (permutation, short_count) = load_permutation(is_short, 1);
                unread_count = unread_count.checked_sub(short_count).ok_or(UNDERFLOW)?;
                let packed: [Word; VECTOR_LANE_COUNT] = *words[unread_count..].first_chunk().ok_or(UNDERFLOW)?;
                let low =
                    _mm256_blendv_epi8(bits[index], _mm256_permutevar8x32_epi32(cast(packed), permutation), is_short);
                let high =
                    _mm256_sllv_epi32(_mm256_and_si256(bits[index], is_short), _mm256_sub_epi32(word_bits, count));
                row[index] = _mm256_or_si256(_mm256_srlv_epi32(low, count), high);
                bits[index] = _mm256_andnot_si256(_mm256_sllv_epi32(_mm256_set1_epi32(-1), count), low);
                counts[index] = count;
            }
            *fields = cast(row);
        }
        (reader.stack, reader.unread_count) = (BitStack { bits: cast(bits), bit_counts: cast(counts) }, unread_count);
        Ok(())
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::*;
    use crate::instruction_set::load_to_register;

    #[target_feature(enable = "avx512vbmi2,popcnt")]
    pub fn push_fields(stack: &mut BitStack, fields: &[Lanes], widths: &[Lanes], words: &mut [Word]) -> usize {
        let (mut bits, mut counts, mut word_count) = (cast(stack.bits), cast(stack.bit_counts), 0);
        let max_count = _mm512_set1_epi32(31);
        for (&fields, &widths) in fields.iter().zip(widths).rev() {
            let low = _mm512_or_si512(bits, _mm512_sllv_epi32(cast(fields), counts));
            let high = _mm512_shldv_epi32(_mm512_setzero_si512(), cast(fields), counts);
            let totals = _mm512_add_epi32(counts, cast(widths));
            let is_full = _mm512_cmpgt_epi32_mask(totals, max_count);
            let packed: [Word; LANE_COUNT] = cast(_mm512_maskz_compress_epi32(is_full, low));
            words[word_count..word_count + LANE_COUNT].copy_from_slice(&packed);
            word_count += is_full.count_ones() as usize;
            (bits, counts) = (_mm512_mask_blend_epi32(is_full, low, high), _mm512_and_si512(totals, max_count));
        }
        *stack = BitStack { bits: cast(bits), bit_counts: cast(counts) };
        word_count
    }

    #[target_feature(enable = "avx512vbmi2,popcnt")]
    pub fn pop_fields(reader: &mut BitReader, widths: &[Lanes], fields: &mut [Lanes]) -> Result<(), DecodeError> {
        let BitReader { ref stack, words, mut unread_count } = *reader;
        let (mut bits, mut counts) = (cast(stack.bits), cast(stack.bit_counts));
        for (fields, &widths) in fields.iter_mut().zip(widths) {
            let is_short = _mm512_cmpgt_epi32_mask(cast(widths), counts);
            counts = _mm512_and_si512(_mm512_sub_epi32(counts, cast(widths)), _mm512_set1_epi32(31));
            unread_count = unread_count.checked_sub(is_short.count_ones() as usize).ok_or(UNDERFLOW)?;
            let packed: [Word; LANE_COUNT] = *words[unread_count..].first_chunk().ok_or(UNDERFLOW)?;
            let low = _mm512_mask_blend_epi32(
                is_short,
                bits,
                _mm512_maskz_expand_epi32(is_short, load_to_register(cast(packed))),
            );
            *fields = cast(_mm512_shrdv_epi32(low, _mm512_maskz_mov_epi32(is_short, bits), counts));
            bits = _mm512_andnot_si512(_mm512_sllv_epi32(_mm512_set1_epi32(-1), counts), low);
        }
        (reader.stack, reader.unread_count) = (BitStack { bits: cast(bits), bit_counts: cast(counts) }, unread_count);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn pack_the_same_words_with_and_without_vectors() {
        let mut generator = rand::rngs::StdRng::seed_from_u64(1);
        for (row_count, width_range) in [(0, 0..=0), (5, 0..=0), (5, 32..=32), (5000, 0..=32)] {
            let widths: Vec<Lanes> =
                (0..row_count).map(|_| std::array::from_fn(|_| generator.random_range(width_range.clone()))).collect();
            let mut draw_field = |width| generator.random::<u32>().unbounded_shr(32 - width);
            let fields: Vec<Lanes> = widths.iter().map(|row| row.map(&mut draw_field)).collect();
            let pack_fields = |instructions| {
                let (mut stack, mut words) = (BitStack::default(), vec![[0; 4]; row_count * LANE_COUNT]);
                let word_count = stack.push_fields(instructions, &fields, &widths, &mut words);
                let mut bytes = words[..word_count].concat();
                stack.append_trailer(&mut bytes);
                bytes
            };
            let bytes = pack_fields(InstructionSet::detect_fastest());
            for instructions in InstructionSet::iterate_supported() {
                assert_eq!(pack_fields(instructions), bytes, "{instructions:?}");
                let (mut reader, mut popped) = (BitReader::new(&bytes).unwrap(), vec![Lanes::default(); row_count]);
                reader.pop_fields(instructions, &widths, &mut popped).unwrap();
                assert!(popped == fields && reader.is_empty());
                assert_eq!(
                    reader.pop_fields(instructions, &[[1; LANE_COUNT]], &mut [Lanes::default()]),
                    Err(UNDERFLOW)
                );
            }
        }
    }
}
