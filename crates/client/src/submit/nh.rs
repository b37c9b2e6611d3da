//! NH, the first layer of UMAC (RFC 4418): a keyed hash that needs only integer multiplications.
//!
//! It adds the key to the input's 32-bit words, and sums the 64-bit products of pairs. Two inputs of one length collide
//! under a random key with a probability of at most 2^-32, and so under two independent keys with 2^-64.

const CHUNK_BYTES: usize = 2048;

type Chunk = [u8; CHUNK_BYTES];

#[repr(align(64))]
pub(super) struct NhKey([Chunk; 2]);

impl NhKey {
    pub fn generate_key(fill_random: impl FnOnce(&mut [u8])) -> Self {
        let mut key = Self([[0; _]; _]);
        fill_random(key.0.as_flattened_mut());
        key
    }

    /// Returns the two hashes of each chunk. Zeros pad the last, so the caller must bind the length.
    pub fn hash_chunks(&self, bytes: &[u8]) -> Vec<[u64; 2]> {
        let ((chunks, remainder), mut last_chunk) = (bytes.as_chunks(), [0; CHUNK_BYTES]);
        last_chunk[..remainder.len()].copy_from_slice(remainder);
        chunks.iter().chain([&last_chunk]).map(|chunk| self.hash_chunk(chunk)).collect()
    }

    fn hash_chunk(&self, chunk: &Chunk) -> [u64; 2] {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has the feature.
            return unsafe { self.hash_with_avx2(chunk) };
        }
        self.hash_portably(chunk)
    }

    fn hash_portably(&self, chunk: &Chunk) -> [u64; 2] {
        let multiply_pair = |(pair, key): (&[u8; 8], &[u8; 8])| {
            let [pair, key] = [*pair, *key].map(u64::from_le_bytes);
            u64::from((pair as u32).wrapping_add(key as u32))
                * u64::from(((pair >> 32) as u32).wrapping_add((key >> 32) as u32))
        };
        let hash_with = |key: &Chunk| {
            chunk.as_chunks().0.iter().zip(key.as_chunks().0).map(multiply_pair).fold(0, u64::wrapping_add)
        };
        self.0.each_ref().map(hash_with)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    fn hash_with_avx2(&self, chunk: &Chunk) -> [u64; 2] {
        use std::arch::x86_64::*;

        use bytemuck::cast;

        let mut sums = [_mm256_setzero_si256(); 2];
        for (index, &row) in chunk.as_chunks::<32>().0.iter().enumerate() {
            for (sum, key) in sums.iter_mut().zip(&self.0) {
                let words = _mm256_add_epi32(cast(row), cast(key.as_chunks::<32>().0[index]));
                *sum = _mm256_add_epi64(*sum, _mm256_mul_epu32(words, _mm256_shuffle_epi32::<0b11_11_01_01>(words)));
            }
        }
        cast::<_, [[u64; 4]; 2]>(sums).map(|sums| sums.into_iter().fold(0, u64::wrapping_add))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn compute_the_sum_of_products_with_each_kernel() {
        let (mut random, mut chunk) = (StdRng::seed_from_u64(1), [0; CHUNK_BYTES]);
        let key = NhKey::generate_key(|bytes| random.fill(bytes));
        random.fill(&mut chunk[..]);
        let load_word = |bytes: &Chunk, index: usize| u128::from(u32::from_le_bytes(bytes.as_chunks().0[index]));
        let expected = key.0.map(|key| {
            let compute_factor = |index| (load_word(&chunk, index) + load_word(&key, index)) % (1 << 32);
            (0..CHUNK_BYTES / 8).map(|pair| compute_factor(2 * pair) * compute_factor(2 * pair + 1)).sum::<u128>()
                as u64
        });
        assert_eq!([key.hash_chunk(&chunk), key.hash_portably(&chunk)], [expected; 2]);
    }
}
