//! Builds a Huffman tree from a sample of a stream.

use crate::partition::SymbolSet;

/// A stream's sample has about one symbol in this many, within `SAMPLE_COUNT_RANGE`.
const SAMPLE_STEP: usize = 16;
const SAMPLE_COUNT_RANGE: [usize; 2] = [1024, 4096];
/// A leaf takes about 3 bytes to describe, which fewer occurrences in the stream do not repay.
const MIN_LEAF_SYMBOL_COUNT: usize = 12;

#[derive(Clone, Copy)]
pub(crate) enum NodeKind {
    Symbol(u8),
    /// Every symbol that has no leaf of its own.
    Escape,
    /// The indexes of the children.
    Branch([u16; 2]),
}

#[derive(Clone, Copy)]
pub(crate) struct Node {
    pub kind: NodeKind,
    pub symbols: SymbolSet,
    pub leaf_count: usize,
    sample_count: u32,
}

/// Returns the nodes, with the root last. With at most 8,192 samples, the depth is below 20.
pub(crate) fn build_tree(stream: &[u8]) -> Vec<Node> {
    let [min_count, max_count] = SAMPLE_COUNT_RANGE;
    let step = (stream.len() / (stream.len() / SAMPLE_STEP).clamp(min_count, max_count)) | 1;
    let mut counts = [0u32; 256];
    stream.iter().step_by(step).for_each(|&symbol| counts[usize::from(symbol)] += 1);

    let min_sample_count = MIN_LEAF_SYMBOL_COUNT.div_ceil(step) as u32;
    let mut escape = Node { kind: NodeKind::Escape, symbols: SymbolSet::FULL, leaf_count: 1, sample_count: 1 };
    let mut leaves = Vec::with_capacity(counts.len());
    for (symbol, &sample_count) in (0..=u8::MAX).zip(&counts) {
        if sample_count >= min_sample_count {
            leaves.push(sample_count << 8 | u32::from(symbol));
        } else {
            escape.sample_count += sample_count;
        }
    }
    leaves.sort_unstable();
    let mut nodes = Vec::with_capacity(2 * leaves.len() + 1);
    for leaf in leaves {
        let symbols = SymbolSet::from_symbol(leaf as u8);
        escape.symbols = escape.symbols.toggle_symbols(symbols);
        nodes.push(Node { kind: NodeKind::Symbol(leaf as u8), symbols, leaf_count: 1, sample_count: leaf >> 8 });
    }
    nodes.insert(nodes.partition_point(|node| node.sample_count < escape.sample_count), escape);
    append_branches(&mut nodes);
    nodes
}

/// `nodes` has the leaves in ascending order of their counts. The branches arise in that order too.
fn append_branches(nodes: &mut Vec<Node>) {
    let leaf_count = nodes.len();
    let (mut leaf_index, mut branch_index) = (0, leaf_count);
    for _ in 1..leaf_count {
        let mut take_rarest_index = || {
            let is_leaf_rarer = |branch: &Node| nodes[leaf_index].sample_count <= branch.sample_count;
            let is_leaf = leaf_index < leaf_count && nodes.get(branch_index).is_none_or(is_leaf_rarer);
            let index = if is_leaf { &mut leaf_index } else { &mut branch_index };
            *index += 1;
            *index - 1
        };
        let indexes = [take_rarest_index(), take_rarest_index()];
        let [left, right] = indexes.map(|index| &nodes[index]);
        nodes.push(Node {
            kind: NodeKind::Branch(indexes.map(|index| index as u16)),
            symbols: left.symbols.toggle_symbols(right.symbols),
            leaf_count: left.leaf_count + right.leaf_count,
            sample_count: left.sample_count + right.sample_count,
        });
    }
}
