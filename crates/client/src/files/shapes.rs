//! Recognizes a model whose tensors were saved under other names. For some architectures, transformers changes every name.

use std::collections::HashMap;

use shardfold_core::layout::TensorSpec;

/// A library's file holds a model, so its shapes suffice. Any other file can hold an optimizer's state of the same shapes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum SaveKind {
    /// Matches if it has over half of the shapes, because a library also splits and fuses some tensors.
    Library,
    /// Matches if it has all shapes, each with the last component of its name, such as `weight`.
    Other,
}

type ShapeKey = (SaveKind, String, Vec<u64>);

/// The number of the model's tensors for each key.
pub(super) struct ModelShapes {
    counts: HashMap<ShapeKey, usize>,
    tensor_count: usize,
}

impl ModelShapes {
    pub fn new<'a>(tensors: impl Iterator<Item = &'a TensorSpec>) -> Self {
        let mut shapes = Self { counts: HashMap::new(), tensor_count: 0 };
        // Experts are separate tensors in one format, where they outnumber all others, and fused in another.
        for tensor in tensors.filter(|tensor| !tensor.name.contains(".experts.")) {
            shapes.tensor_count += 1;
            for kind in [SaveKind::Library, SaveKind::Other] {
                *shapes.counts.entry(build_key(kind, &tensor.name, tensor.shape.clone())).or_default() += 1;
            }
        }
        shapes
    }

    pub fn start_matching(&self, kind: SaveKind) -> ShapeMatches<'_> {
        ShapeMatches { model: self, kind, counts: HashMap::new() }
    }
}

/// The number of the model's tensors, for each key, that one save has.
pub(super) struct ShapeMatches<'a> {
    model: &'a ModelShapes,
    kind: SaveKind,
    counts: HashMap<&'a ShapeKey, usize>,
}

impl ShapeMatches<'_> {
    pub fn add_tensor(&mut self, name: &str, shape: Vec<u64>) {
        if let Some((key, &max_count)) = self.model.counts.get_key_value(&build_key(self.kind, name, shape)) {
            let count = self.counts.entry(key).or_default();
            *count = max_count.min(*count + 1);
        }
    }

    pub fn is_model(&self) -> bool {
        let (count, tensor_count) = (self.counts.values().sum::<usize>(), self.model.tensor_count);
        count > tensor_count / 2 && (self.kind == SaveKind::Library || count == tensor_count)
    }
}

fn build_key(kind: SaveKind, name: &str, shape: Vec<u64>) -> ShapeKey {
    let last_component = name.rsplit('.').next().filter(|_| kind == SaveKind::Other);
    (kind, last_component.unwrap_or_default().into(), shape)
}
