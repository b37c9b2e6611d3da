//! Reads the output of `encode_spans` in parts, so that a block is never held as float32.

use super::{COMPRESSED_FLAG, GROUP_BYTES, MIN_COMPRESSED_BYTES, RUNS_FLAG, Span, UpdateDtype, append_header};
use crate::{DecodeError, Format, entropy, planes, run_with_scratch, take_bytes};

const CACHE_LINE_BYTES: usize = 64;

/// Takes the header of a span of at most `max_byte_count` decoded bytes. Returns the span and its flags.
pub(super) fn take_header(encoded: &mut &[u8], max_byte_count: usize) -> Result<(Span, u8), DecodeError> {
    let [tag, size @ ..]: [u8; 5] = take_bytes(encoded, 5)?.try_into().expect("5 bytes were taken");
    let (flags, byte_count) = (tag & (RUNS_FLAG | COMPRESSED_FLAG), u32::from_le_bytes(size) as usize);
    let dtype = *UpdateDtype::ALL.get(usize::from(tag ^ flags)).ok_or(DecodeError("a span has no valid dtype"))?;
    if byte_count > max_byte_count || !(dtype.is_f32() || byte_count.is_multiple_of(4)) {
        return Err(DecodeError("a span has no valid size"));
    }
    Ok((Span { dtype, byte_count }, flags))
}

/// Undoes `compress_spans` for a block of `block_bytes`, and writes the spans to the start of `output`. Returns their length.
pub fn decompress_spans(mut encoded: &[u8], mut block_bytes: usize, output: &mut [u8]) -> Result<usize, DecodeError> {
    let (capacity, mut unwritten, mut header) = (output.len(), output, Vec::new());
    while block_bytes > 0 {
        let (Span { dtype, byte_count }, flags) = take_header(&mut encoded, block_bytes)?;
        header.clear();
        append_header(dtype as u8, byte_count, &mut header);
        let span = unwritten.split_off_mut(..header.len() + dtype.count_encoded_bytes(byte_count));
        let (header_bytes, groups) = span.ok_or(DecodeError("its spans are too long"))?.split_at_mut(header.len());
        header_bytes.copy_from_slice(&header);
        match (flags, dtype) {
            (0, _) => groups.copy_from_slice(take_bytes(&mut encoded, groups.len())?),
            (COMPRESSED_FLAG, UpdateDtype::BF16) if byte_count >= MIN_COMPRESSED_BYTES => {
                run_with_scratch(groups.len(), |scratch| {
                    planes::decode_values(&mut encoded, Format::BF16, scratch, groups)
                })?
            }
            (COMPRESSED_FLAG, UpdateDtype::Mxfp8 | UpdateDtype::Mxfp4) if byte_count >= MIN_COMPRESSED_BYTES => {
                run_with_scratch(groups.len(), |scratch| {
                    entropy::take_stream(&mut encoded, scratch).map(|bytes| groups.copy_from_slice(bytes))
                })?
            }
            _ => return Err(DecodeError("a span has a form that its dtype or size cannot have")),
        }
        block_bytes -= byte_count;
    }
    if encoded.is_empty() { Ok(capacity - unwritten.len()) } else { Err(DecodeError("it has trailing bytes")) }
}

/// Decodes consecutive ranges of one block.
#[derive(Clone)]
pub struct SpanReader<'a> {
    span: Span,
    groups: &'a [u8],
    /// The decoded bytes of `span` that have been read.
    offset: usize,
    later_spans: &'a [u8],
}

impl<'a> SpanReader<'a> {
    /// Fails unless `encoded` consists of uncompressed spans that decode to `block_bytes`.
    pub fn new(encoded: &'a [u8], mut block_bytes: usize) -> Result<Self, DecodeError> {
        let span = Span { dtype: UpdateDtype::F32, byte_count: 0 };
        let reader = Self { span, groups: &[], offset: 0, later_spans: encoded };
        let mut checked = reader.clone();
        while block_bytes > 0 {
            checked.start_next_span(block_bytes)?;
            block_bytes -= checked.span.byte_count;
        }
        if checked.later_spans.is_empty() { Ok(reader) } else { Err(DecodeError("it has trailing bytes")) }
    }

    fn start_next_span(&mut self, max_byte_count: usize) -> Result<(), DecodeError> {
        let (span, 0) = take_header(&mut self.later_spans, max_byte_count)? else {
            return Err(DecodeError("a span is compressed or has runs"));
        };
        self.groups = take_bytes(&mut self.later_spans, span.dtype.count_encoded_bytes(span.byte_count))?;
        (self.span, self.offset) = (span, 0);
        Ok(())
    }

    /// Fills `output` with the block's next bytes, which must exist.
    pub fn read_bytes(&mut self, mut output: &mut [u8]) {
        let output_bytes = output.len();
        while !output.is_empty() {
            let Span { dtype, byte_count } = self.span;
            if self.offset == byte_count {
                self.start_next_span(usize::MAX).expect("the block has these bytes");
                continue;
            }
            let group_bytes = if dtype.is_f32() { 1 } else { dtype.get_group_bytes() };
            let (skipped_count, available_count) =
                (self.offset & (group_bytes - 1), output.len().min(byte_count - self.offset));
            let groups = &self.groups[dtype.count_encoded_bytes(self.offset - skipped_count)..];
            let is_cut = skipped_count > 0 || available_count < group_bytes;
            let count = match is_cut {
                true => available_count.min(group_bytes - skipped_count),
                false => available_count & !(group_bytes - 1),
            };
            let part = output.split_off_mut(..count).expect("count is within the output");
            if is_cut {
                let group = &mut [0; GROUP_BYTES][..group_bytes];
                dtype.decode_values(&groups[..dtype.count_encoded_bytes(group_bytes)], group);
                part.copy_from_slice(&group[skipped_count..][..count]);
            } else {
                dtype.decode_values(&groups[..dtype.count_encoded_bytes(count)], part);
            }
            self.offset += count;
        }
        let [start, length] = [self.offset, output_bytes].map(|count| self.span.dtype.count_encoded_bytes(count));
        prefetch_bytes(&self.groups[start..self.groups.len().min(start + length)]);
    }
}

/// A caller alternates between many blocks, and reads too little of each for the processor to detect a stream.
fn prefetch_bytes(bytes: &[u8]) {
    for _line in bytes.chunks(CACHE_LINE_BYTES) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch accesses nothing, and needs only SSE.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_line.as_ptr().cast())
        };
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::narrow::encode_spans;

    /// Returns rounded spans of all dtypes, and their encoding.
    fn draw_block(random: &mut StdRng) -> (Vec<u8>, Vec<u8>) {
        let (mut block, mut spans, mut encoded) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..6 {
            let dtype = UpdateDtype::ALL[random.random_range(0..UpdateDtype::ALL.len())];
            let byte_count = random.random_range(0..300) * if dtype.is_f32() { 1 } else { 4 };
            let values = std::iter::repeat_with(|| random.random_range(-2.0..2.0f32).powi(5).to_le_bytes());
            let mut bytes = Vec::from_iter(values.flatten().take(byte_count));
            dtype.round_values(&mut bytes);
            block.extend(bytes);
            spans.extend((byte_count > 0).then_some(Span { dtype, byte_count }));
        }
        encode_spans(&block, spans, &mut encoded);
        (block, encoded)
    }

    fn read_in_parts(mut reader: SpanReader, block_bytes: usize, part_bytes: usize) -> Vec<u8> {
        let mut block = vec![0; block_bytes];
        block.chunks_mut(part_bytes).for_each(|part| reader.read_bytes(part));
        block
    }

    #[test]
    fn read_a_block_in_parts_of_any_size() {
        let mut random = StdRng::seed_from_u64(1);
        for part_bytes in 1..600 {
            let (expected, encoded) = draw_block(&mut random);
            let reader = SpanReader::new(&encoded, expected.len()).unwrap();
            assert!(read_in_parts(reader, expected.len(), part_bytes) == expected, "part_bytes={part_bytes}");
        }
    }

    #[test]
    fn refuse_or_read_damaged_spans_without_a_panic() {
        let (mut random, mut refusal_count) = (StdRng::seed_from_u64(2), 0);
        let (block, encoded) = draw_block(&mut random);
        assert!(SpanReader::new(&encoded[..encoded.len() - 1], block.len()).is_err());
        assert!(SpanReader::new(&[&encoded[..], &[0]].concat(), block.len()).is_err());
        assert!(decompress_spans(&encoded, block.len(), &mut vec![0; encoded.len() - 1]).is_err());
        for bit in 0..8 * encoded.len() {
            let (mut damaged, mut output) = (encoded.clone(), vec![0; encoded.len()]);
            damaged[bit / 8] ^= 1 << (bit % 8);
            let length = decompress_spans(&damaged, block.len(), &mut output);
            match SpanReader::new(&damaged, block.len()) {
                Ok(reader) => {
                    read_in_parts(reader, block.len(), 132);
                    assert!(length == Ok(damaged.len()) && output == damaged);
                }
                Err(_) => refusal_count += 1,
            }
        }
        assert!(refusal_count >= 100, "refusal_count={refusal_count}");
    }
}
