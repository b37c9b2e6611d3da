//! Addresses behind a gateway, which have the form `LABEL@HOST:PORT`.
//!
//! A client dials `HOST:PORT` and sends a TLS server name that starts with `LABEL.`, by which the gateway selects a node.

use std::net::IpAddr;

use crate::digest::Digest;

/// Returns the DNS label of a node: its name, if that is a label in lower case, and otherwise a hash of it.
pub fn build_label(node: &str) -> String {
    let is_label = node.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-')) && !node.ends_with('-');
    if is_label { node.into() } else { format!("node-{:.16}", Digest::hash_parts(&[node.as_bytes()]).to_string()) }
}

pub fn build_routed_address(node: &str, gateway: &str) -> String {
    format!("{}@{gateway}", build_label(node))
}

/// Returns the host of `host:port`, without the brackets of an IPv6 address.
pub fn get_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

/// Returns the server name, if `address` has a label, and the `host:port` to dial.
pub fn split_address(address: &str) -> (Option<String>, &str) {
    let Some((label, gateway)) = address.split_once('@') else { return (None, address) };
    let host = get_host(gateway);
    let domain = if host.parse::<IpAddr>().is_ok() { "shardfold.invalid" } else { host };
    (Some(format!("{label}.{domain}")), gateway)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn builds_a_valid_server_name_for_every_node_and_host() {
        let build_name = |node, gateway| split_address(&build_routed_address(node, gateway)).0.unwrap();
        assert_eq!(build_name("a-1", "example.org:443"), "a-1.example.org");
        assert_eq!(build_name("a-1", "[2001:db8::1]:443"), "a-1.shardfold.invalid");
        let labels = ["A_1", "a.1", "a-"].map(build_label);
        assert!(labels.iter().all(|label| build_label(label) == *label) && labels[0] != labels[1]);
        assert_eq!(split_address("example.org:7400"), (None, "example.org:7400"));
    }
}
