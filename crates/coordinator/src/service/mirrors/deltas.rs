//! Sends a configuration as its difference from the one that an aggregator has. It lists every site, so whole copies
//! would make each change of an operator cost the sites times the aggregators.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use fastcdc::v2020::FastCDC;
use shardfold_core::protocol::metadata::{BaseCopy, MetadataChunk};
use tokio::sync::Mutex;

use super::{CHUNK_BYTES, get_checksum};

/// An aggregator that is more configurations behind reads the whole one.
const MAX_BASE_COUNT: usize = 4;
/// The mean length of the segments that are compared.
const SEGMENT_BYTES: usize = 1024;

struct Base {
    record: Arc<Vec<u8>>,
    /// The checksum of the last record that was compared with this one, and the result.
    last_delta: Option<(u64, Option<MetadataChunk>)>,
}

/// The latest configurations that aggregators have read, newest first.
#[derive(Default)]
pub struct Deltas(Mutex<VecDeque<Base>>);

impl Deltas {
    /// Keeps `record` as a base. Returns its delta, unless `base_checksum` is unknown or the delta exceeds a chunk.
    pub async fn find_delta(&self, record: &Arc<Vec<u8>>, base_checksum: Option<u64>) -> Option<MetadataChunk> {
        let (mut bases, checksum) = (self.0.lock().await, get_checksum(record));
        if bases.iter().all(|base| get_checksum(&base.record) != checksum) {
            bases.truncate(MAX_BASE_COUNT);
            bases.push_front(Base { record: record.clone(), last_delta: None });
        }
        let base = bases.iter_mut().find(|base| Some(get_checksum(&base.record)) == base_checksum)?;
        base.last_delta.take_if(|(last_checksum, _)| *last_checksum != checksum);
        base.last_delta.get_or_insert_with(|| (checksum, build_delta(&base.record, record))).1.clone()
    }
}

/// The boundaries follow the content, so an insertion changes only the segments around it.
fn iterate_segments(bytes: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let segments = FastCDC::new(bytes, SEGMENT_BYTES / 4, SEGMENT_BYTES, 8 * SEGMENT_BYTES);
    segments.map(|segment| (segment.offset, &bytes[segment.offset..][..segment.length]))
}

fn build_delta(base: &[u8], record: &[u8]) -> Option<MetadataChunk> {
    let offsets: HashMap<_, _> = iterate_segments(base).map(|(offset, segment)| (segment, offset as u64)).collect();
    let mut delta = MetadataChunk { is_last: true, checksum: get_checksum(record), ..MetadataChunk::default() };
    for (_, segment) in iterate_segments(record) {
        let (position, length) = (delta.bytes.len(), segment.len() as u64);
        match (offsets.get(segment), delta.base_copies.last_mut()) {
            (None, _) => delta.bytes.extend_from_slice(segment),
            (Some(&offset), Some(last)) if (last.position, last.offset + last.length) == (position, offset) => {
                last.length += length
            }
            (Some(&offset), _) => delta.base_copies.push(BaseCopy { position, offset, length }),
        }
    }
    (delta.bytes.len() <= CHUNK_BYTES).then_some(delta)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::io::{Cursor, Read};

    use shardfold_core::cluster::Site;
    use shardfold_core::protocol::metadata::DeltaPiece;

    use super::*;
    use crate::record::encode_record;

    /// The first and the last field change with `change_index`, and so does one site.
    fn build_record(change_index: u64) -> Arc<Vec<u8>> {
        let sites = (1..=10_000).filter(|site| *site != 1000 * change_index).map(|site| (site, Site::default()));
        Arc::new(encode_record(&(change_index, BTreeMap::from_iter(sites), "x".repeat(change_index as usize))))
    }

    fn apply_delta(base: &[u8], delta: &MetadataChunk) -> Vec<u8> {
        let (mut base, mut record) = (Cursor::new(base), Vec::new());
        for piece in delta.list_pieces().unwrap() {
            match piece {
                DeltaPiece::Bytes(bytes) => record.extend(bytes),
                DeltaPiece::Base { offset, length } => {
                    base.set_position(offset);
                    base.by_ref().take(length).read_to_end(&mut record).unwrap();
                }
            }
        }
        record
    }

    #[tokio::test]
    async fn send_only_the_changed_segments_of_a_recent_base() {
        let (deltas, records) = (Deltas::default(), Vec::from_iter((0..7).map(build_record)));
        for (index, record) in records.iter().enumerate() {
            assert_eq!(deltas.find_delta(record, None).await, None);
            for (base_index, base) in records[..=index].iter().enumerate() {
                let delta = deltas.find_delta(record, Some(get_checksum(base))).await;
                assert_eq!(delta.is_some(), index - base_index <= MAX_BASE_COUNT);
                let Some(delta) = delta else { continue };
                assert!(delta.bytes.len() < record.len() / 20 && delta.base_copies.len() < 10, "{}", delta.bytes.len());
                assert!(apply_delta(base, &delta) == **record, "index={index} base_index={base_index}");
            }
        }
    }

    #[test]
    fn send_no_delta_that_exceeds_a_chunk() {
        assert_eq!(build_delta(&encode_record(&0), &build_record(0)), None);
    }
}
