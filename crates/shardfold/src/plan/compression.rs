//! Measures how well synthetic values compress.

use shardfold_client::RangeSource;
use shardfold_codec::{Format, encode_block, encode_float28};
use shardfold_core::ids::SiteId;
use shardfold_core::layout::{LaneType, Segment};
use shardfold_simulator::values::{Distribution, MODEL_SITE};

use crate::bench::synthetic::UpdateGenerator;

const SAMPLE_LANE_COUNT: u64 = 16_384;

fn generate_block(lane_type: LaneType, distribution: Distribution, data_seed: u64, site: SiteId) -> Vec<u8> {
    let generator = UpdateGenerator::new(&[Segment { lane_type, lane_count: SAMPLE_LANE_COUNT }], distribution);
    let mut block = vec![0; generator.get_update_bytes() as usize];
    generator.build_source(data_seed, site).read_range(0, &mut block).expect("a synthetic read succeeds");
    block
}

/// Returns the wire bytes over the payload bytes of a block from `site` in `Codec::Float28`.
pub fn measure_float28_fraction(lane_type: LaneType, distribution: Distribution, site: SiteId) -> f64 {
    let block = generate_block(lane_type, distribution, 1, site);
    encode_float28(&block, &mut block.clone()).map_or(1.0, |length| length as f64 / block.len() as f64)
}

/// Returns the wire bytes over the payload bytes of a block from `site`, if the receiver has the model before it.
pub fn measure_wire_fraction(lane_type: LaneType, distribution: Distribution, site: SiteId) -> f64 {
    let block = generate_block(lane_type, distribution, 1, site);
    let model = generate_block(lane_type, Distribution::Weights, 2, MODEL_SITE);
    let format = match lane_type {
        LaneType::BF16 => Format::BF16,
        LaneType::F16 => Format::F16,
        LaneType::F32 | LaneType::Byte => Format::F32,
    };
    encode_block(&block, format, Some(&model), &mut Vec::new()).1.len() as f64 / block.len() as f64
}
