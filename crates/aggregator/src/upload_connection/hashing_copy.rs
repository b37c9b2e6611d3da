//! Copies a block past the caches and computes its XXH3-128 in one loop, so that the hash takes no time of its own.
//!
//! `twox_hash` defines the checksum and is the reference of the tests. Its incremental form is five times slower than its
//! one-shot form, and neither overlaps with the stores. journal/receiver.md has the measurements.

use std::arch::x86_64::*;

use twox_hash::xxhash3_128::{DEFAULT_SECRET_LENGTH, SecretBuffer};

/// XXH3 scrambles its accumulators after each this many bytes. Its specification calls them a block.
const UNIT_BYTES: usize = 1024;
/// One step of XXH3, and one cache line.
const STRIPE_BYTES: usize = 64;
/// Offsets in the secret.
const SCRAMBLE_OFFSET: usize = DEFAULT_SECRET_LENGTH - STRIPE_BYTES;
const LAST_STRIPE_OFFSET: usize = SCRAMBLE_OFFSET - 7;
const MERGE_OFFSETS: [usize; 2] = [11, SCRAMBLE_OFFSET - 11];
const PRIMES_32: [u64; 3] = [0x9e37_79b1, 0x85eb_ca77, 0xc2b2_ae3d];
const PRIMES_64: [u64; 5] =
    [0x9e37_79b1_85eb_ca87, 0xc2b2_ae3d_27d4_eb4f, 0x1656_67b1_9e37_79f9, 0x85eb_ca77_c2b2_ae63, 0x27d4_eb2f_1656_67c5];
const AVALANCHE_PRIME: u64 = 0x1656_6791_9e37_79f9;

type Stripe = [u8; STRIPE_BYTES];
type Vectors = [__m256i; 2];

/// A value exists only on a processor with AVX2.
pub struct HashingCopy {
    accumulators: [u64; 8],
}

impl HashingCopy {
    /// Returns `None` without AVX2, and for a short block, which XXH3 hashes in other ways.
    pub fn new(block_bytes: usize) -> Option<Self> {
        let ([small_1, small_2, small_3], [large_1, large_2, large_3, large_4, large_5]) = (PRIMES_32, PRIMES_64);
        (is_x86_feature_detected!("avx2") && block_bytes > UNIT_BYTES)
            .then_some(Self { accumulators: [small_3, large_1, large_2, large_3, large_4, small_2, large_5, small_1] })
    }

    /// Writes `part` at `offset` of `block`. Each call continues the previous one, and `block` is aligned to 64 bytes.
    pub fn append_part(&mut self, block: &mut [u8], offset: usize, part: &[u8]) {
        // The last unit has its own rules, and a unit that spans two parts is hashed from the block.
        let (end, hashed_end) = (offset + part.len(), (block.len() - 1) / UNIT_BYTES * UNIT_BYTES);
        if offset == 0 {
            // The last unit gets ordinary stores, which would otherwise wait for memory one after the other.
            // SAFETY: a prefetch accesses nothing, and needs only SSE.
            block[hashed_end..]
                .chunks(STRIPE_BYTES)
                .for_each(|line| unsafe { _mm_prefetch::<_MM_HINT_ET0>(line.as_ptr().cast()) });
        }
        let units_start = offset.next_multiple_of(UNIT_BYTES).min(end);
        let units_end = (end.min(hashed_end) / UNIT_BYTES * UNIT_BYTES).max(units_start);
        block[offset..units_start].copy_from_slice(&part[..units_start - offset]);
        block[units_end..end].copy_from_slice(&part[units_end - offset..]);
        let (written, unwritten) = block.split_at_mut(units_start);
        let completed = written[offset / UNIT_BYTES * UNIT_BYTES..].as_chunks().0;
        let completed = if units_start <= hashed_end { completed } else { &[] };
        let units = part[units_start - offset..units_end - offset].as_chunks().0;
        // SAFETY: `new` has detected AVX2.
        unsafe {
            self.accumulate_units(completed, None);
            self.accumulate_units(units, Some(&mut unwritten.as_chunks_mut().0[..units.len()]));
        }
    }

    /// Returns the hash of the complete `block`.
    pub fn finish_block(mut self, block: &[u8]) -> u128 {
        let last_unit = block[..block.len() - 1].as_chunks::<UNIT_BYTES>().1;
        let last_stripe = block.last_chunk().expect("the block is longer than a unit");
        // SAFETY: `new` has detected AVX2.
        unsafe { self.accumulate_last_stripes(last_unit.as_chunks().0, last_stripe) };
        let length = block.len() as u64;
        let low = self.merge_accumulators(length.wrapping_mul(PRIMES_64[0]), MERGE_OFFSETS[0]);
        let high = self.merge_accumulators(!length.wrapping_mul(PRIMES_64[1]), MERGE_OFFSETS[1]);
        u128::from(high) << 64 | u128::from(low)
    }

    #[target_feature(enable = "avx2")]
    fn accumulate_units(&mut self, units: &[[u8; UNIT_BYTES]], mut outputs: Option<&mut [[u8; UNIT_BYTES]]>) {
        assert!(
            units.is_empty()
                || outputs.as_ref().is_none_or(|outputs| outputs.as_ptr().addr().is_multiple_of(STRIPE_BYTES))
        );
        let mut accumulators: Vectors = bytemuck::cast(self.accumulators);
        let (prime, keys) = (_mm256_set1_epi64x(PRIMES_32[0] as i64), load_stripe(get_secret(SCRAMBLE_OFFSET)));
        for (unit_index, unit) in units.iter().enumerate() {
            let mut output = outputs.as_mut().map(|outputs| &mut outputs[unit_index]);
            for (index, stripe) in unit.as_chunks().0.iter().enumerate() {
                let words = load_stripe(stripe);
                accumulate_stripe(&mut accumulators, words, 8 * index);
                if let Some(output) = &mut output {
                    let line = output.as_chunks_mut::<STRIPE_BYTES>().0[index].as_mut_ptr().cast::<__m256i>();
                    // SAFETY: `line` has two vectors and is aligned. The fence below precedes any other access to it.
                    unsafe {
                        _mm256_stream_si256(line, words[0]);
                        _mm256_stream_si256(line.add(1), words[1]);
                    }
                }
            }
            for half in 0..2 {
                let shifted = _mm256_srli_epi64::<47>(accumulators[half]);
                let keyed = _mm256_xor_si256(_mm256_xor_si256(accumulators[half], shifted), keys[half]);
                let high_product = _mm256_mul_epu32(_mm256_srli_epi64::<32>(keyed), prime);
                accumulators[half] =
                    _mm256_add_epi64(_mm256_mul_epu32(keyed, prime), _mm256_slli_epi64::<32>(high_product));
            }
        }
        if outputs.is_some() {
            _mm_sfence();
        }
        self.accumulators = bytemuck::cast(accumulators);
    }

    #[target_feature(enable = "avx2")]
    fn accumulate_last_stripes(&mut self, stripes: &[Stripe], last_stripe: &Stripe) {
        let mut accumulators: Vectors = bytemuck::cast(self.accumulators);
        for (index, stripe) in stripes.iter().enumerate() {
            accumulate_stripe(&mut accumulators, load_stripe(stripe), 8 * index);
        }
        accumulate_stripe(&mut accumulators, load_stripe(last_stripe), LAST_STRIPE_OFFSET);
        self.accumulators = bytemuck::cast(accumulators);
    }

    fn merge_accumulators(&self, mut hash: u64, secret_offset: usize) -> u64 {
        let keys: [u64; 8] = bytemuck::cast(*get_secret(secret_offset));
        for (pair, keys) in self.accumulators.chunks(2).zip(keys.chunks(2)) {
            let product = u128::from(pair[0] ^ keys[0]) * u128::from(pair[1] ^ keys[1]);
            hash = hash.wrapping_add(product as u64 ^ (product >> 64) as u64);
        }
        hash = (hash ^ hash >> 37).wrapping_mul(AVALANCHE_PRIME);
        hash ^ hash >> 32
    }
}

#[inline(always)]
fn get_secret(offset: usize) -> &'static Stripe {
    let secret: &'static [u8; DEFAULT_SECRET_LENGTH] = const { SecretBuffer::default() }.into_secret();
    secret[offset..].first_chunk().expect("the stripe is within the secret")
}

#[inline(always)]
fn load_stripe(stripe: &Stripe) -> Vectors {
    // SAFETY: both types have 64 bytes, of which every pattern is valid.
    unsafe { stripe.as_ptr().cast::<Vectors>().read_unaligned() }
}

#[inline]
#[target_feature(enable = "avx2")]
fn accumulate_stripe(accumulators: &mut Vectors, words: Vectors, secret_offset: usize) {
    let keys = load_stripe(get_secret(secret_offset));
    for half in 0..2 {
        let keyed = _mm256_xor_si256(words[half], keys[half]);
        let product = _mm256_mul_epu32(keyed, _mm256_srli_epi64::<32>(keyed));
        let swapped = _mm256_shuffle_epi32::<0b0100_1110>(words[half]);
        accumulators[half] = _mm256_add_epi64(accumulators[half], _mm256_add_epi64(product, swapped));
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngCore, SeedableRng};
    use shardfold_core::pooled_buffer::PooledBuffer;

    use super::*;

    #[test]
    fn match_the_library_at_every_length_and_part_size() {
        let mut bytes = vec![0; 128 << 10];
        rand::rngs::StdRng::seed_from_u64(0).fill_bytes(&mut bytes);
        for length in (UNIT_BYTES + 1..=4 * UNIT_BYTES + 1).chain([bytes.len() - 1, bytes.len()]) {
            for part_bytes in [63, 1000, UNIT_BYTES, 2500, 16 << 10] {
                let (expected, mut block) = (&bytes[..length], PooledBuffer::new(length));
                let Some(mut copy) = HashingCopy::new(length) else {
                    return assert!(!is_x86_feature_detected!("avx2"));
                };
                block.fill(0);
                for (index, part) in expected.chunks(part_bytes).enumerate() {
                    copy.append_part(&mut block, index * part_bytes, &[]);
                    copy.append_part(&mut block, index * part_bytes, part);
                }
                let is_equal =
                    *block == *expected && copy.finish_block(&block) == twox_hash::XxHash3_128::oneshot(expected);
                assert!(is_equal, "length={length} part_bytes={part_bytes}");
            }
        }
    }
}
