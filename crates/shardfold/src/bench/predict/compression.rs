//! Measures how well synthetic values compress.

use shardfold_client::RangeSource;
use shardfold_codec::{Format, encode_block};
use shardfold_core::ids::SiteId;
use shardfold_core::layout::{LaneType, Segment};
use shardfold_simulator::values::Distribution;

use crate::bench::synthetic::UpdateGenerator;

const SAMPLE_LANE_COUNT: u64 = 16_384;

/// Returns a block's wire bytes over its payload bytes.
pub fn measure_wire_fraction(lane_type: LaneType, distribution: Distribution) -> f64 {
    let generator = UpdateGenerator::new(&[Segment { lane_type, lane_count: SAMPLE_LANE_COUNT }], distribution);
    let mut block = vec![0; generator.get_update_bytes() as usize];
    generator.build_source(1, SiteId(1)).read_range(0, &mut block).expect("a synthetic read succeeds");
    let format = match lane_type {
        LaneType::BF16 => Format::BF16,
        LaneType::F16 => Format::F16,
        LaneType::F32 | LaneType::Byte => Format::F32,
    };
    encode_block(&block, format, None, &mut Vec::new()).1.len() as f64 / block.len() as f64
}
