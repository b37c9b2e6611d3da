//! Float32 values in 28 bits. Both directions cost less than the network stack does for the bytes that they save, and
//! the decoder needs no whole block. journal/float28.md has the measurements.
//!
//! A *group* has 256 values after a tag byte. If their exponents are within 16 binades, the tag is the offset of the
//! exponents' high 7 bits. That frees 4 bits of each value, and those of the first 224 values hold the last 32. Any other
//! group follows `RAW_TAG` unchanged. The bytes after the last whole group have no tag.

use bytemuck::{from_bytes, from_bytes_mut};

use crate::DecodeError;

const ROW_LANE_COUNT: usize = 32;
/// The rows of a packed group. A decoded one has one more.
const PACKED_ROW_COUNT: usize = 7;
const PACKED_BYTES: usize = PACKED_ROW_COUNT * size_of::<Row>();
const GROUP_BYTES: usize = PACKED_BYTES + size_of::<Row>();
const RAW_TAG: u8 = u8::MAX;
/// The tag is subtracted from the bits at this shift, below the sign.
const TAG_SHIFT: u32 = 24;
const FREE_SHIFT: u32 = 27;
const FREE_MASK: u32 = 0xf << FREE_SHIFT;
/// The largest difference from the tag.
const MAX_EXCESS: u32 = (1 << (FREE_SHIFT - TAG_SHIFT)) - 1;
/// The encoder gives up a block whose first this many groups are raw.
const PROBED_GROUP_COUNT: usize = 8;

type Row = [[u8; 4]; ROW_LANE_COUNT];
type Group = [u8; GROUP_BYTES];

#[inline(always)]
fn pack_rows(rows: &[Row; PACKED_ROW_COUNT + 1], offset: u32, packed: &mut [Row; PACKED_ROW_COUNT]) {
    for lane in 0..ROW_LANE_COUNT {
        let load_value = |row: usize| u32::from_le_bytes(rows[row][lane]).wrapping_sub(offset);
        let spread = load_value(PACKED_ROW_COUNT).rotate_left(1);
        for (row, words) in packed.iter_mut().enumerate() {
            words[lane] = (load_value(row) | spread << (FREE_SHIFT - 4 * row as u32) & FREE_MASK).to_le_bytes();
        }
    }
}

#[multiversion::multiversion(targets("x86_64+avx2"))]
fn unpack_rows(packed: &[Row; PACKED_ROW_COUNT], offset: u32, rows: &mut [Row; PACKED_ROW_COUNT + 1]) {
    for lane in 0..ROW_LANE_COUNT {
        let mut spread = 0;
        for row in 0..PACKED_ROW_COUNT {
            let word = u32::from_le_bytes(packed[row][lane]);
            spread |= (word & FREE_MASK) >> (FREE_SHIFT - 4 * row as u32);
            rows[row][lane] = (word & !FREE_MASK).wrapping_add(offset).to_le_bytes();
        }
        rows[PACKED_ROW_COUNT][lane] = spread.rotate_right(1).wrapping_add(offset).to_le_bytes();
    }
}

/// Writes `block` in `Codec::Float28` to the start of `output`, which has the same length. Returns the encoding's length,
/// if that is shorter.
#[multiversion::multiversion(targets("x86_64+avx2"))]
pub fn encode_float28(block: &[u8], output: &mut [u8]) -> Option<usize> {
    let ((groups, remainder), mut length) = (block.as_chunks::<GROUP_BYTES>(), 0);
    for (index, group) in groups.iter().enumerate() {
        let (mut min_bits, mut max_bits) = (u32::MAX, 0);
        for &bytes in group.as_chunks().0 {
            let magnitude = u32::from_le_bytes(bytes) << 1;
            (min_bits, max_bits) = (min_bits.min(magnitude), max_bits.max(magnitude));
        }
        let [lowest, highest] = [min_bits >> (TAG_SHIFT + 1), max_bits >> (TAG_SHIFT + 1)];
        let (tag, body) = output[length..].split_first_mut()?;
        if highest - lowest <= MAX_EXCESS {
            *tag = lowest as u8;
            let packed = body.first_chunk_mut::<PACKED_BYTES>()?;
            pack_rows(from_bytes(group), lowest << TAG_SHIFT, from_bytes_mut(packed));
            length += 1 + PACKED_BYTES;
        } else if index + 1 == PROBED_GROUP_COUNT && length > index * GROUP_BYTES {
            return None;
        } else {
            (*tag, *body.first_chunk_mut()?) = (RAW_TAG, *group);
            length += 1 + GROUP_BYTES;
        }
    }
    output[length..].get_mut(..remainder.len())?.copy_from_slice(remainder);
    Some(length + remainder.len()).filter(|&length| length < block.len())
}

/// Decodes one block from the parts of its encoding.
pub struct Float28Decoder {
    /// The decoded bytes that are yet to be written.
    missing_bytes: usize,
    /// The start of a group that the last part ended in.
    partial_group: Vec<u8>,
}

fn count_encoded_bytes(tag: u8) -> usize {
    1 + if tag == RAW_TAG { GROUP_BYTES } else { PACKED_BYTES }
}

fn decode_group(encoded: &[u8], group: &mut Group) {
    match encoded[0] {
        RAW_TAG => group.copy_from_slice(&encoded[1..]),
        tag => unpack_rows(from_bytes(&encoded[1..]), u32::from(tag) << TAG_SHIFT, from_bytes_mut(group)),
    }
}

impl Float28Decoder {
    pub fn new(block_bytes: usize) -> Self {
        Self { missing_bytes: block_bytes, partial_group: Vec::new() }
    }

    /// Returns an output length that suffices for any part of `part_bytes`.
    pub fn count_max_output_bytes(part_bytes: usize) -> usize {
        (part_bytes.div_ceil(PACKED_BYTES) + 1) * GROUP_BYTES
    }

    /// Writes the bytes that `part` completes to the start of `output`, and returns their count. `output` has
    /// `count_max_output_bytes`, or the rest of the block.
    pub fn decode_part(&mut self, mut part: &[u8], output: &mut [u8]) -> Result<usize, DecodeError> {
        let mut length = 0;
        while self.missing_bytes >= GROUP_BYTES {
            let Some(&tag) = self.partial_group.first().or(part.first()) else { return Ok(length) };
            let missing_count = count_encoded_bytes(tag) - self.partial_group.len();
            let Some(mut encoded) = part.split_off(..missing_count) else {
                self.partial_group.reserve_exact(count_encoded_bytes(RAW_TAG) - self.partial_group.len());
                self.partial_group.extend_from_slice(part);
                return Ok(length);
            };
            if !self.partial_group.is_empty() {
                self.partial_group.extend_from_slice(encoded);
                encoded = &self.partial_group;
            }
            decode_group(encoded, output[length..].first_chunk_mut().expect("output has space for the part"));
            self.partial_group.clear();
            (length, self.missing_bytes) = (length + GROUP_BYTES, self.missing_bytes - GROUP_BYTES);
        }
        self.missing_bytes = self.missing_bytes.checked_sub(part.len()).ok_or(DecodeError("it has trailing bytes"))?;
        output[length..][..part.len()].copy_from_slice(part);
        Ok(length + part.len())
    }

    /// Call it after the last part.
    pub fn check_completion(&self) -> Result<(), DecodeError> {
        if self.missing_bytes == 0 { Ok(()) } else { Err(DecodeError("it is truncated")) }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::{Codec, decode_block};

    fn encode_to_vec(block: &[u8]) -> Option<Vec<u8>> {
        let mut output = vec![0xaa; block.len()];
        encode_float28(block, &mut output).map(|length| output[..length].to_vec())
    }

    fn generate_block(value_count: usize, draw_value: impl FnMut(usize) -> u32) -> Vec<u8> {
        (0..value_count).map(draw_value).flat_map(u32::to_le_bytes).collect()
    }

    #[test]
    fn restore_every_exponent_range_from_parts_of_any_size() {
        let mut random = StdRng::seed_from_u64(0);
        // Group `n` starts at the exponent `2 n`, and every fifth has one more binade than fits.
        let mut block = generate_block(121 * 256 + 77, |index| {
            let (group, bits) = (index as u32 / 256, random.random::<u32>());
            bits & 0x807f_ffff | (2 * group + random.random_range(0..16 + u32::from(group % 5 == 1))).min(255) << 23
        });
        block.push(7);
        let encoded = encode_to_vec(&block).unwrap();
        assert_eq!(encoded.len(), block.len() + 121 - 97 * 128);
        for part_bytes in [1, 896, 897, 898, 1025, 5000, encoded.len()] {
            let (mut decoder, mut decoded) = (Float28Decoder::new(block.len()), Vec::<u8>::new());
            for part in encoded.chunks(part_bytes) {
                assert!(decoder.check_completion().is_err());
                let mut output = vec![0; Float28Decoder::count_max_output_bytes(part.len())];
                let length = decoder.decode_part(part, &mut output).unwrap();
                decoded.extend(&output[..length]);
            }
            assert!(decoder.check_completion().is_ok() && decoded == block, "part_bytes={part_bytes}");
        }
    }

    #[test]
    fn shorten_weights_and_zeros_but_no_uniform_bytes() {
        let mut random = StdRng::seed_from_u64(1);
        let draw_weight = |_| (0..4).map(|_| random.random_range(-0.02..0.02f32)).sum::<f32>().to_bits();
        for block in [generate_block(1 << 15, draw_weight), vec![0; 1 << 17]] {
            assert!((encode_to_vec(&block).unwrap().len() as f64) < 0.885 * block.len() as f64);
        }
        for value_count in [0, 255, 256, 2048, 5000] {
            assert_eq!(encode_to_vec(&generate_block(value_count, |_| random.random())), None);
        }
    }

    #[test]
    fn refuse_truncated_and_extended_encodings_and_survive_changed_ones() {
        let mut block = generate_block(800, |index| (if index == 300 { 0.0 } else { 1.0 + index as f32 }).to_bits());
        let encoded = encode_to_vec(&block).unwrap();
        assert_eq!(decode_block(Codec::Float28, &encoded, None, &mut block), Ok(()));
        assert!(decode_block(Codec::Float28, &[&encoded[..], &[0]].concat(), None, &mut block).is_err());
        for index in 0..encoded.len() {
            assert!(decode_block(Codec::Float28, &encoded[..index], None, &mut block).is_err());
            let mut changed = encoded.clone();
            changed[index] = !changed[index];
            let _ = decode_block(Codec::Float28, &changed, None, &mut block);
        }
    }
}
