//! A synthetic update in a safetensors file, which the client reads from its device.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{Advice, fadvise};
use serde_json::{Map, json};
use shardfold_client::{Client, RangeSource, Update};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::layout::Layout;

use super::synthetic::SyntheticSource;

const CHUNK_BYTES: u64 = 1 << 20;

/// Once it is open, the file has no name, so the end of the process deletes it.
pub struct UpdateFile(File);

impl UpdateFile {
    /// Writes `source` and opens it as the client would any file.
    pub async fn create_file(
        client: &Client,
        directory: &Path,
        source: SyntheticSource,
    ) -> Result<(Self, Arc<dyn RangeSource>)> {
        let build_error = |error: io::Error| {
            Error::new(ErrorCode::InvalidFile, format!("--update-files {}: {error}", directory.display()))
        };
        let layout = client.get_layout().await?;
        let named = tempfile::Builder::new().suffix(".safetensors").tempfile_in(directory).map_err(build_error)?;
        tokio::task::block_in_place(|| write_tensors(named.as_file(), &layout, &source)).map_err(build_error)?;
        let opened = client.open_update(Update::Path(named.path().into())).await?;
        Ok((Self(named.into_file()), opened))
    }

    /// Removes the file from the page cache, as an update larger than the memory would.
    pub fn evict_pages(&self) -> Result<()> {
        let build_error = |error| Error::new(ErrorCode::InvalidFile, format!("cannot evict an update file: {error}"));
        fadvise(&self.0, 0, None, Advice::DontNeed).map_err(build_error)
    }
}

fn write_tensors(mut file: &File, layout: &Layout, source: &SyntheticSource) -> io::Result<()> {
    let (mut entries, mut end) = (Map::new(), 0);
    for tensor in &layout.tensors {
        let offsets = [end, end + tensor.byte_count];
        entries.insert(
            tensor.name.clone(),
            json!({"dtype": tensor.dtype, "shape": tensor.shape, "data_offsets": offsets}),
        );
        end += tensor.byte_count;
    }
    let mut bytes = serde_json::to_vec(&entries)?;
    file.write_all(&[&(bytes.len() as u64).to_le_bytes(), &bytes[..]].concat())?;
    for offset in (0..end).step_by(CHUNK_BYTES as usize) {
        bytes.resize(CHUNK_BYTES.min(end - offset) as usize, 0);
        source.read_range(offset, &mut bytes).map_err(io::Error::other)?;
        file.write_all(&bytes)?;
    }
    file.sync_all()
}
