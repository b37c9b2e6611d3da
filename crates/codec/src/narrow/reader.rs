//! Reads the output of `encode_spans` in parts, so that a block is never held as float32.

use super::runs::take_batch;
use super::{COMPRESSED_FLAG, GROUP_BYTES, MIN_COMPRESSED_BYTES, RUNS_FLAG, Span, UpdateDtype, append_header};
use crate::microscaling::runs::RunReader;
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

/// Decodes consecutive ranges of one block, or of its masked lanes.
#[derive(Clone)]
pub struct SpanReader<'a> {
    span: Span,
    /// The decoded bytes of `span` that have been read.
    offset: usize,
    content: Content<'a>,
    /// What follows `content`.
    unread: &'a [u8],
}

#[derive(Clone, Copy)]
enum Content<'a> {
    /// All groups of the span.
    Groups(&'a [u8]),
    /// One batch of the span, and the last value that a read has cut.
    Runs(RunReader<'a>, [u8; 4]),
}

impl<'a> SpanReader<'a> {
    /// Fails unless `encoded` consists of uncompressed spans that decode to `block_bytes`.
    pub fn new(encoded: &'a [u8], mut block_bytes: usize) -> Result<Self, DecodeError> {
        let span = Span { dtype: UpdateDtype::F32, byte_count: 0 };
        let reader = Self { span, offset: 0, content: Content::Groups(&[]), unread: encoded };
        let mut checked = reader.clone();
        while block_bytes > 0 {
            checked.start_next_span(block_bytes)?;
            block_bytes -= checked.span.byte_count;
            let is_runs = matches!(checked.content, Content::Runs(..));
            let mut value_count = if is_runs { checked.span.byte_count / 4 } else { 0 };
            while value_count > 0 {
                value_count -= take_batch(checked.span.dtype, &mut checked.unread, value_count)?.value_count;
            }
        }
        if checked.unread.is_empty() { Ok(reader) } else { Err(DecodeError("it has trailing bytes")) }
    }

    fn start_next_span(&mut self, max_byte_count: usize) -> Result<(), DecodeError> {
        let (span, flags) = take_header(&mut self.unread, max_byte_count)?;
        self.content = match flags {
            0 => Content::Groups(take_bytes(&mut self.unread, span.dtype.count_encoded_bytes(span.byte_count))?),
            RUNS_FLAG if span.dtype.get_group_bytes() == GROUP_BYTES => Content::Runs(RunReader::default(), [0; 4]),
            _ => return Err(DecodeError("a span has a form that its dtype or size cannot have")),
        };
        (self.span, self.offset) = (span, 0);
        Ok(())
    }

    /// Fills `output` with the block's next bytes, which must exist.
    pub fn read_bytes(&mut self, mut output: &mut [u8]) {
        let output_bytes = output.len();
        while !output.is_empty() {
            let Span { dtype, byte_count } = self.span;
            let available_count = output.len().min(byte_count - self.offset);
            let part = &mut output[..available_count];
            let count = match &mut self.content {
                _ if part.is_empty() => {
                    self.start_next_span(usize::MAX).expect("the block has these bytes");
                    0
                }
                Content::Groups(groups) => read_groups(dtype, groups, self.offset, part),
                Content::Runs(runs, _) if runs.value_count == 0 && self.offset.is_multiple_of(4) => {
                    *runs = take_batch(dtype, &mut self.unread, usize::MAX).expect("the span has these bytes");
                    0
                }
                Content::Runs(runs, cut_value) => read_runs(dtype, runs, (cut_value, self.offset % 4), part),
            };
            (self.offset, output) = (self.offset + count, &mut output[count..]);
        }
        let [start, length] = [self.offset, output_bytes].map(|count| self.span.dtype.count_encoded_bytes(count));
        let next_bytes = if let Content::Groups(groups) = self.content { &groups[start..] } else { self.unread };
        prefetch_bytes(&next_bytes[..length.min(next_bytes.len())]);
    }
}

/// Decodes whole groups from `offset` on, or a part of one. Returns how many bytes of `output` it has filled.
fn read_groups(dtype: UpdateDtype, groups: &[u8], offset: usize, output: &mut [u8]) -> usize {
    let group_bytes = if dtype.is_f32() { 1 } else { dtype.get_group_bytes() };
    let (skipped_count, whole_count) = (offset & (group_bytes - 1), output.len() & !(group_bytes - 1));
    let groups = &groups[dtype.count_encoded_bytes(offset - skipped_count)..];
    if skipped_count == 0 && whole_count > 0 {
        dtype.decode_values(&groups[..dtype.count_encoded_bytes(whole_count)], &mut output[..whole_count]);
        return whole_count;
    }
    let group = &mut [0; GROUP_BYTES][..group_bytes];
    dtype.decode_values(&groups[..dtype.count_encoded_bytes(group_bytes)], group);
    copy_prefix(&group[skipped_count..], output)
}

/// The same for runs. `skipped_count` bytes of `cut_value` have been read.
fn read_runs(
    dtype: UpdateDtype,
    runs: &mut RunReader,
    (cut_value, skipped_count): (&mut [u8; 4], usize),
    output: &mut [u8],
) -> usize {
    let read_values =
        if dtype == UpdateDtype::Mxfp8 { RunReader::read_values::<32> } else { RunReader::read_values::<16> };
    match (skipped_count, runs.value_count.min(output.len() / 4)) {
        (0, 0) => read_values(runs, std::slice::from_mut(cut_value)),
        (0, value_count) => {
            read_values(runs, &mut output.as_chunks_mut().0[..value_count]);
            return 4 * value_count;
        }
        _ => {}
    }
    copy_prefix(&cut_value[skipped_count..], output)
}

fn copy_prefix(source: &[u8], output: &mut [u8]) -> usize {
    let count = source.len().min(output.len());
    output[..count].copy_from_slice(&source[..count]);
    count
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
    use crate::narrow::{encode_spans, select_lanes};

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
    fn read_masked_lanes_in_parts_of_any_size() {
        let mut random = StdRng::seed_from_u64(3);
        for (part_bytes, dtype) in (1..200).chain([4224, 20_000]).zip(UpdateDtype::ALL[1..].iter().copied().cycle()) {
            let mut block = Vec::from_iter((0..10_000).flat_map(|_| random.random_range(-2.0..2.0f32).to_le_bytes()));
            let (mut encoded, density) = (Vec::new(), random.random_range(0.02..1.3f64).min(1.0));
            dtype.round_values(&mut block);
            encode_spans(&block, [Span { dtype, byte_count: block.len() }], &mut encoded);
            let flags = Vec::from_iter((0..block.len() / 4).map(|_| random.random_bool(density)));
            let pack_flags = |flags: &[bool]| flags.iter().rev().fold(0, |byte, &flag| byte << 1 | u8::from(flag));
            let (lanes, byte_count) = select_lanes(&encoded, &Vec::from_iter(flags.chunks(8).map(pack_flags))).unwrap();
            let selected = block.chunks(4).zip(flags).filter(|(_, flag)| *flag);
            let expected = Vec::from_iter(selected.flat_map(|(value, _)| value.to_vec()));
            let reader = SpanReader::new(&lanes, byte_count).unwrap();
            assert!(read_in_parts(reader, byte_count, part_bytes) == expected, "{dtype}: part_bytes={part_bytes}");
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
