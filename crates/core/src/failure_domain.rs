//! The rule for where copies must be: a sum is replicated when aggregators in two failure domains hold it.

use crate::settings::NodeSpec;

pub fn get_failure_domain(spec: &NodeSpec) -> &str {
    fail::fail_point!("bug-one-domain", |_| spec.name.as_str());
    &spec.failure_domain
}

/// Returns whether at least one of the two nodes remains after the loss of any one failure domain.
pub fn are_independent(first: &NodeSpec, second: &NodeSpec) -> bool {
    fail::fail_point!("bug-one-copy", |_| true);
    get_failure_domain(first) != get_failure_domain(second)
}

/// Returns the first item, and the first one that is independent of it.
pub fn find_independent_pair<'a, T: Copy>(
    items: impl IntoIterator<Item = T>,
    get_spec: impl Fn(T) -> &'a NodeSpec,
) -> Option<[T; 2]> {
    let mut items = items.into_iter().peekable();
    let first = *items.peek()?;
    Some([first, items.find(|&item| are_independent(get_spec(first), get_spec(item)))?])
}

pub fn has_independent_pair<'a>(specs: impl IntoIterator<Item = &'a NodeSpec>) -> bool {
    find_independent_pair(specs, |spec| spec).is_some()
}
