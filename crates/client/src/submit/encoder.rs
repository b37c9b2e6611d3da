//! Compresses the blocks of an upload, against the reference where that helps.

use std::sync::Arc;

use shardfold_codec::{Codec, Format, encode_block};
use shardfold_core::ids::RoundId;
use shardfold_core::pooled_buffer::PooledBuffer;
use shardfold_core::protocol::download::compute_reference_checksum;
use shardfold_transport::DiskWaitBudget;

use crate::parallel::run_blocking;
use crate::reference::Reference;
use crate::source::RangeSource;

/// After this many consecutive blocks that the reference did not help, as with deltas, it is read for one in so many.
const PROBE_BLOCK_COUNT: u32 = 16;

/// The encoder of one upload connection.
#[derive(Default)]
pub(super) struct UploadEncoder {
    /// The reference, while the aggregator offers to decode against it.
    source: Option<Arc<dyn RangeSource>>,
    wait_budget: DiskWaitBudget,
    /// The blocks since the reference last made one smaller.
    miss_count: u32,
}

impl UploadEncoder {
    /// Applies `UploadCommand::SetReference`.
    pub fn set_reference(&mut self, reference: Option<&Reference>, offered_round: Option<RoundId>) {
        let is_offered =
            |reference: &&Reference| offered_round.is_some() && reference.round.or(offered_round) == offered_round;
        self.source = reference.filter(is_offered).map(|reference| reference.source.clone());
    }

    /// Encodes the `block` at `offset` of the update into `output`, unless the codec is `Raw`. Also returns the checksum
    /// of the reference's block, if the codec needs that.
    pub async fn encode_block(
        &mut self,
        block: &[u8],
        offset: u64,
        format: Format,
        output: &mut Vec<u8>,
    ) -> (Codec, Option<u64>) {
        let is_due = self.miss_count < PROBE_BLOCK_COUNT || self.miss_count.is_multiple_of(PROBE_BLOCK_COUNT);
        let reference = if is_due { self.read_reference(offset, block.len()).await } else { None };
        let (codec, _) = encode_block(block, format, reference.as_deref(), output);
        let used_reference = reference.as_deref().filter(|_| matches!(codec, Codec::Difference(_)));
        let checksum = used_reference.map(compute_reference_checksum);
        let is_miss = reference.is_some() || !is_due;
        self.miss_count = if checksum.is_some() { 0 } else { self.miss_count.wrapping_add(is_miss.into()) };
        (codec, checksum)
    }

    async fn read_reference(&self, offset: u64, length: usize) -> Option<PooledBuffer> {
        let source = self.source.as_ref().filter(|_| self.wait_budget.permits_wait())?;
        let mut buffer = PooledBuffer::new(length);
        if source.try_read_range(offset, &mut buffer).ok()? {
            return Some(buffer);
        }
        let source = source.clone();
        let reading = run_blocking(move || source.read_range(offset, &mut buffer).map(|()| buffer));
        self.wait_budget.wait_for_read(reading).await.ok()?.ok()
    }
}
