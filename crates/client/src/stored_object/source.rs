//! Reads the tensors of a safetensors object by ranges, without a local copy.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_object_store::{Bytes, StoreResponse};
use tokio::runtime::Handle;

use super::{StoredObject, retry_request};
use crate::files::TensorSet;
use crate::files::formats::{self, SIGNATURE_BYTES, TensorEntry};
use crate::source::{MemoryTensor, RangeSource};

/// A request takes tens of milliseconds to start, so one serves the many small reads that follow each other.
const REQUEST_BYTES: u64 = 8 << 20;
const MAX_IDLE_RESPONSE_COUNT: usize = 256;

struct ObjectReader {
    object: StoredObject,
    entity_tag: String,
    byte_count: u64,
    /// Oldest first.
    idle_responses: Mutex<VecDeque<OpenResponse>>,
    runtime: Handle,
}

struct OpenResponse {
    response: StoreResponse,
    /// What is not yet consumed. It begins with `chunk`.
    range: Range<u64>,
    chunk: Bytes,
}

struct ObjectTensor {
    reader: Arc<ObjectReader>,
    offset: u64,
}

fn build_read_error(error: Error) -> Error {
    Error::new(ErrorCode::InvalidFile, format!("cannot read {error}"))
}

pub async fn open_tensors(url: &str) -> Result<TensorSet> {
    let object = StoredObject::from_url(url)?;
    let build_error = |cause| Error::new(ErrorCode::InvalidFile, format!("{url}: {cause}"));
    let response = object.read_headers().await.map_err(build_read_error)?;
    let byte_count =
        response.get_header("content-length")?.parse().map_err(|_| build_error("it has no size".into()))?;
    let entity_tag = response.get_header("etag")?.into();
    let reader = Arc::new(ObjectReader {
        object,
        entity_tag,
        byte_count,
        idle_responses: Mutex::default(),
        runtime: Handle::current(),
    });
    let mut prefix = vec![0; SIGNATURE_BYTES.min(byte_count) as usize];
    reader.fill_buffer(0, &mut prefix).await?;
    prefix.resize(formats::parse_safetensors_data_offset(&prefix, byte_count).map_err(build_error)? as usize, 0);
    reader.fill_buffer(0, &mut prefix).await?;
    let build_tensor = |TensorEntry { name, dtype, shape, offset, .. }| {
        let bytes = Arc::new(ObjectTensor { reader: reader.clone(), offset });
        MemoryTensor { name, dtype: dtype.to_string(), shape, bytes }
    };
    let header = formats::parse_safetensors_header(&prefix, byte_count).map_err(build_error)?;
    let mut tensors = TensorSet::from_memory(header.tensors.into_iter().map(build_tensor).collect())?;
    (tensors.origin, tensors.metadata) = (url.into(), header.metadata);
    Ok(tensors)
}

impl ObjectReader {
    async fn fill_buffer(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let mut filled_count = 0;
        while filled_count < buffer.len() {
            let (start, max_bytes) = (offset + filled_count as u64, buffer.len() - filled_count);
            let bytes = retry_request(|_| self.read_some(start, max_bytes)).await.map_err(build_read_error)?;
            buffer[filled_count..][..bytes.len()].copy_from_slice(&bytes);
            filled_count += bytes.len();
        }
        Ok(())
    }

    async fn read_some(&self, offset: u64, max_bytes: usize) -> Result<Bytes> {
        let mut open = match self.take_idle_response(offset) {
            Some(open) => open,
            None => {
                let range = offset..self.byte_count.min(offset + REQUEST_BYTES);
                OpenResponse {
                    response: self.object.read_range(range.clone(), &self.entity_tag).await?,
                    range,
                    chunk: Bytes::new(),
                }
            }
        };
        if open.chunk.is_empty() {
            let build_error =
                || Error::new(ErrorCode::Unavailable, format!("{}: it ends at byte {offset}", self.object));
            open.chunk = open.response.read_chunk().await?.ok_or_else(build_error)?;
        }
        let bytes = open.chunk.split_to(max_bytes.min(open.chunk.len()));
        open.range.start += bytes.len() as u64;
        let mut idle_responses = self.idle_responses.lock();
        idle_responses.extend(Some(open).filter(|open| !open.range.is_empty()));
        if idle_responses.len() > MAX_IDLE_RESPONSE_COUNT {
            idle_responses.pop_front();
        }
        Ok(bytes)
    }

    fn take_idle_response(&self, offset: u64) -> Option<OpenResponse> {
        let mut idle_responses = self.idle_responses.lock();
        let index = idle_responses.iter().rposition(|open| open.range.start == offset)?;
        idle_responses.remove(index)
    }
}

impl RangeSource for ObjectTensor {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        tokio::task::block_in_place(|| {
            self.reader.runtime.block_on(self.reader.fill_buffer(self.offset + offset, buffer))
        })
    }

    fn try_read_range(&self, _offset: u64, _buffer: &mut [u8]) -> Result<bool> {
        Ok(false)
    }
}
