//! Recognizes a model whose tensors were saved under other names. For some architectures, transformers changes every name.

use std::collections::HashMap;

use shardfold_core::layout::TensorSpec;

/// A library can add a few values as it converts a model. The sizes of GPT-2 and RoBERTa differ by 0.17%.
const MAX_RELATIVE_SIZE_DIFFERENCE: f64 = 2e-4;

/// A library's file holds a model, so its shapes suffice. Any other file can hold an optimizer's state of the same shapes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum SaveKind {
    /// Matches if it has all shapes, including a matrix. A library also splits and fuses some tensors, so over half of
    /// the shapes suffice in a save of the model's size.
    Library,
    /// Matches if it has all shapes, each with the last component of its name, such as `weight`.
    Other,
}

type ShapeKey = (SaveKind, String, Vec<u64>);

/// The number of the model's tensors for each key.
#[derive(Default)]
pub(super) struct ModelShapes {
    counts: HashMap<ShapeKey, usize>,
    tensor_count: usize,
    has_matrix: bool,
    /// Unlike the other fields, it includes the experts.
    element_count: u64,
    max_element_count: u64,
}

impl ModelShapes {
    pub fn new<'a>(tensors: impl Iterator<Item = &'a TensorSpec>) -> Self {
        let mut shapes = Self::default();
        for tensor in tensors {
            let element_count = count_elements(&tensor.shape);
            shapes.element_count = shapes.element_count.saturating_add(element_count);
            if is_expert_name(&tensor.name) {
                continue;
            }
            shapes.tensor_count += 1;
            shapes.has_matrix |= tensor.shape.len() >= 2;
            shapes.max_element_count = shapes.max_element_count.max(element_count);
            for kind in [SaveKind::Library, SaveKind::Other] {
                *shapes.counts.entry(build_key(kind, &tensor.name, tensor.shape.clone())).or_default() += 1;
            }
        }
        shapes
    }

    pub fn start_matching(&self, kind: SaveKind) -> ShapeMatches<'_> {
        ShapeMatches { model: self, kind, counts: HashMap::new(), element_count: 0 }
    }
}

/// The number of the model's tensors, for each key, that one save has.
pub(super) struct ShapeMatches<'a> {
    model: &'a ModelShapes,
    kind: SaveKind,
    counts: HashMap<&'a ShapeKey, usize>,
    element_count: u64,
}

impl ShapeMatches<'_> {
    pub fn add_tensor(&mut self, name: &str, shape: Vec<u64>) {
        self.element_count = self.element_count.saturating_add(count_elements(&shape));
        if let Some((key, &max_count)) = self.model.counts.get_key_value(&build_key(self.kind, name, shape)) {
            let count = self.counts.entry(key).or_default();
            *count = max_count.min(*count + 1);
        }
    }

    pub fn is_model(&self) -> bool {
        let (count, tensor_count) = (self.counts.values().sum::<usize>(), self.model.tensor_count);
        let has_all_shapes = count > 0 && count == tensor_count;
        match self.kind {
            SaveKind::Library => {
                has_all_shapes && self.model.has_matrix || count > tensor_count / 2 && self.has_model_size()
            }
            SaveKind::Other => has_all_shapes,
        }
    }

    /// One of the two saves may store a tied embedding, which is the largest tensor, twice.
    fn has_model_size(&self) -> bool {
        let difference = self.element_count.abs_diff(self.model.element_count);
        let difference = difference.min(difference.abs_diff(self.model.max_element_count));
        difference as f64 <= MAX_RELATIVE_SIZE_DIFFERENCE * self.model.element_count as f64
    }
}

/// Experts are separate tensors in one format, where they outnumber all others, and fused in another.
pub(super) fn is_expert_name(name: &str) -> bool {
    name.contains(".experts.")
}

fn count_elements(shape: &[u64]) -> u64 {
    shape.iter().fold(1, |count, &size| count.saturating_mul(size))
}

fn build_key(kind: SaveKind, name: &str, shape: Vec<u64>) -> ShapeKey {
    let last_component = name.rsplit('.').next().filter(|_| kind == SaveKind::Other);
    (kind, last_component.unwrap_or_default().into(), shape)
}
