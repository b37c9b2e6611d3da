//! The model's tensors, and their mapping to one vector of lanes.
//!
//! A lane is one float32 accumulator. An averaged tensor has one lane per element, and a copied tensor one per byte.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shardfold_codec::Format;

use crate::digest::Digest;

/// BatchNorm's statistics are estimates, not parameters: momentum could make a variance negative.
pub(crate) const DEFAULT_UNSTEPPED_GLOBS: [&str; 4] =
    ["*running_mean", VARIANCE_GLOBS[0], "*moving_mean", VARIANCE_GLOBS[1]];
pub(crate) const VARIANCE_GLOBS: [&str; 2] = ["*running_var", "*moving_variance"];

/// The metadata entry of an archived result with the `ResultDtype` in which sites got it, unless that is F32.
pub const RESULT_DTYPE_KEY: &str = "shardfold.result_dtype";
/// The metadata entry that all objects of an archived round share.
pub const MANIFEST_KEY: &str = "shardfold.archive";
/// These describe one archived round. A model has one only if an earlier release took it from an archive.
pub const ARCHIVE_KEYS: [&str; 2] = [RESULT_DTYPE_KEY, MANIFEST_KEY];

/// What one lane holds in an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LaneType {
    F32,
    BF16,
    F16,
    /// One byte of a tensor that is copied from the lowest accepted site.
    Byte,
}

impl LaneType {
    pub fn get_codec_format(self) -> Format {
        match self {
            Self::F32 | Self::Byte => Format::F32,
            Self::BF16 => Format::BF16,
            Self::F16 => Format::F16,
        }
    }

    pub fn get_byte_width(self) -> u64 {
        match self {
            Self::F32 => 4,
            Self::BF16 | Self::F16 => 2,
            Self::Byte => 1,
        }
    }
}

/// A run of consecutive lanes of one type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub lane_type: LaneType,
    pub lane_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TensorSpec {
    pub name: String,
    /// The safetensors spelling, such as `F32` or `I64`.
    pub dtype: String,
    pub shape: Vec<u64>,
    pub byte_count: u64,
    pub lane_type: LaneType,
}

impl TensorSpec {
    pub fn get_lane_count(&self) -> u64 {
        self.byte_count / self.lane_type.get_byte_width()
    }

    /// Returns whether a round's `UpdateDtype` and `ResultDtype` apply: the tensor is averaged, float32, and no running statistic.
    pub fn is_narrowable(&self) -> bool {
        self.has_narrowable_type() && self.byte_count > 0
    }

    fn has_narrowable_type(&self) -> bool {
        let is_statistic = DEFAULT_UNSTEPPED_GLOBS.iter().any(|glob| self.name.ends_with(glob.trim_start_matches('*')));
        self.lane_type == LaneType::F32 && !is_statistic
    }
}

/// Which lanes of a result are rounded to BF16: those of type F32, except for `statistic_lanes`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultRounding {
    /// In ascending order.
    pub statistic_lanes: Vec<Range<u64>>,
}

/// The tensors sorted by name. An update's bytes are the tensors' bytes concatenated in this order. In the layout
/// of a result, the frozen tensors follow the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub tensors: Vec<TensorSpec>,
    /// The `__metadata__` of the model file, which fetched files repeat. It is not part of the layout ID.
    pub metadata: std::collections::BTreeMap<String, String>,
}

impl Layout {
    pub fn remove_archive_entries(&mut self) {
        self.metadata.retain(|key, _| !ARCHIVE_KEYS.contains(&key.as_str()));
    }

    pub fn count_bytes(&self) -> u64 {
        self.tensors.iter().map(|tensor| tensor.byte_count).sum()
    }

    /// Hashes the names, dtypes and shapes.
    pub fn compute_id(&self) -> Digest {
        let mut bytes = Vec::new();
        for tensor in &self.tensors {
            for text in [&tensor.name, &tensor.dtype] {
                bytes.extend((text.len() as u64).to_le_bytes());
                bytes.extend(text.as_bytes());
            }
            bytes.extend((tensor.shape.len() as u64).to_le_bytes());
            bytes.extend(tensor.shape.iter().flat_map(|dimension| dimension.to_le_bytes()));
        }
        Digest::hash_parts(&[b"layout", &bytes])
    }

    /// Returns the layout of a result under `--output-dtype f32`.
    pub fn widen_tensors(&self) -> Self {
        let mut widened = self.clone();
        for tensor in widened.tensors.iter_mut().filter(|tensor| tensor.lane_type != LaneType::Byte) {
            tensor.byte_count = tensor.get_lane_count() * 4;
            (tensor.dtype, tensor.lane_type) = ("F32".into(), LaneType::F32);
        }
        widened
    }

    /// Returns the layout of a result under `--result-dtype bf16`.
    pub fn round_tensors(&self) -> Self {
        let mut rounded = self.clone();
        for tensor in rounded.tensors.iter_mut().filter(|tensor| tensor.has_narrowable_type()) {
            (tensor.dtype, tensor.lane_type, tensor.byte_count) =
                ("BF16".into(), LaneType::BF16, tensor.byte_count / 2);
        }
        rounded
    }

    /// Describes `round_tensors` to those who have only the segments.
    pub fn build_result_rounding(&self) -> ResultRounding {
        let (mut statistic_lanes, mut lanes) = (Vec::<Range<u64>>::new(), 0..0);
        for tensor in self.tensors.iter().filter(|tensor| tensor.byte_count > 0) {
            lanes = lanes.end..lanes.end + tensor.get_lane_count();
            match statistic_lanes.last_mut() {
                _ if tensor.lane_type != LaneType::F32 || tensor.is_narrowable() => {}
                Some(last) if last.end == lanes.start => last.end = lanes.end,
                _ => statistic_lanes.push(lanes.clone()),
            }
        }
        ResultRounding { statistic_lanes }
    }

    /// Merges adjacent tensors of one lane type.
    pub fn build_segments(&self) -> Vec<Segment> {
        let mut segments: Vec<Segment> = Vec::new();
        for tensor in self.tensors.iter().filter(|tensor| tensor.byte_count > 0) {
            match segments.last_mut() {
                Some(last) if last.lane_type == tensor.lane_type => last.lane_count += tensor.get_lane_count(),
                _ => segments.push(Segment { lane_type: tensor.lane_type, lane_count: tensor.get_lane_count() }),
            }
        }
        segments
    }

    /// Returns the tensor that contains `lane`, and the lane's flat index in it.
    pub fn locate_lane(&self, mut lane: u64) -> Option<(&TensorSpec, u64)> {
        for tensor in &self.tensors {
            if lane < tensor.get_lane_count() {
                return Some((tensor, lane));
            }
            lane -= tensor.get_lane_count();
        }
        None
    }
}
