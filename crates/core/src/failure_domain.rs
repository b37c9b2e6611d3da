//! The rule for where copies must be: a sum is replicated when aggregators in two failure domains hold it.

use std::collections::BTreeSet;
use std::net::IpAddr;

use crate::error::{Error, ErrorCode, Result};
use crate::settings::{NodeRole, NodeSpec};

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

/// Returns the number of distinct failure domains, up to `limit`.
pub fn count_failure_domains<'a>(specs: impl IntoIterator<Item = &'a NodeSpec>, limit: usize) -> usize {
    let mut domains = BTreeSet::new();
    specs.into_iter().filter(|spec| domains.insert(get_failure_domain(spec))).take(limit).count()
}

/// The inventory stores each host in one spelling.
fn get_private_host(spec: &NodeSpec) -> &str {
    spec.private_address.rsplit_once(':').map_or(&spec.private_address, |(host, _)| host)
}

/// Refuses failure domains that would let both copies of a slice share a machine or a rack.
///
/// Loopback addresses are exempt: such a cluster is on one machine, and only emulates several.
pub fn check_domain_pair(first: &NodeSpec, second: &NodeSpec) -> Result<()> {
    if first.role != NodeRole::Aggregator || second.role != NodeRole::Aggregator || !are_independent(first, second) {
        return Ok(());
    }
    let domains = format!("failure domains {:?} and {:?}", first.failure_domain, second.failure_domain);
    let host = get_private_host(first);
    let is_loopback =
        host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|address: IpAddr| address.is_loopback());
    let message = if first.failure_domain.trim().to_lowercase() == second.failure_domain.trim().to_lowercase() {
        format!("the {domains} differ only in case or spaces")
    } else if !is_loopback && host.eq_ignore_ascii_case(get_private_host(second)) {
        format!("{} and {} share the host {host}, but have the {domains}", first.name, second.name)
    } else {
        return Ok(());
    };
    Err(Error::new(ErrorCode::InvalidArgument, message))
}
