//! `shardfold doctor`: checks the certificate and the connection to every node, and measures each path.

use std::collections::BTreeMap;
use std::time::{Instant, SystemTime};

use futures::StreamExt;
use serde::Serialize;
use serde_json::json;
use shardfold_config::{IdentityFile, format_size};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::ids::{NodeName, UnixMillis};
use shardfold_core::protocol::access::EXPIRY_WARNING_MS;
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::settings::{NodeRole, NodeSpec};
use shardfold_pki as pki;
use shardfold_transport::{ControlClient, ExpectedPeer, TlsContext};

use super::build_argument_error;
use super::identity_file::IdentityFileArguments;
use super::path_rates::{Flow, PathRates, measure_path};
use crate::Context;
use crate::output::{CommandResult, format_table, format_time};

const CONCURRENT_PROBE_COUNT: usize = 128;
const PROBE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);
pub(super) const MAX_REPLY_BYTES: usize = 1 << 16;

/// The outcome of one connection to one address.
#[derive(Serialize)]
pub(super) struct Probe {
    node: Option<NodeName>,
    address: String,
    /// The `host:port` from `HTTPS_PROXY`, if it applies to this address.
    proxy: Option<String>,
    pub error: Option<String>,
    elapsed_ms: u64,
    round_trip_ms: Option<f64>,
    /// For an aggregator.
    #[serde(flatten)]
    rates: Option<PathRates>,
    /// Why a reachable aggregator has no rates.
    measurement_error: Option<String>,
    #[serde(skip)]
    expires_at: Option<UnixMillis>,
}

pub async fn run_doctor(arguments: IdentityFileArguments, context: &Context) -> CommandResult {
    let file = IdentityFile::load(arguments.get_path(context)?)?;
    let tls = TlsContext::new(&file.credentials)?;
    let pki::CertificateInfo { identity, expires_at } = pki::read_certificate(&file.credentials.certificate)?;
    if matches!(identity, Identity::Coordinator(_)) {
        return Err(build_argument_error("doctor takes a profile or an aggregator's configuration file").into());
    }
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    if expires_at <= now {
        let remedy = "a site needs a new invitation, and others `shardfold renew --authority`";
        let message = format!("the certificate of {identity} expired at {}; {remedy}", format_time(expires_at));
        return Err(Error::new(ErrorCode::Unauthorized, message).into());
    }

    let control = ControlClient::new(tls.clone(), file.coordinators.clone());
    let directory = control.call(&Request::GetDirectory, context.leader_timeout.unwrap_or(PROBE_TIMEOUT)).await;
    let targets: Vec<(String, Option<&NodeSpec>)> = match &directory {
        Ok(Response::Directory { nodes, .. }) => {
            nodes.iter().map(|node| (node.get_address(identity.is_node()).clone(), Some(node))).collect()
        }
        _ => file.coordinators.iter().map(|address| (address.clone(), None)).collect(),
    };
    let mut probes = probe_addresses(&tls, targets).await;
    if let Ok(Response::Directory { nodes, .. }) = &directory {
        // All at once, as in a round, so that the rates add up to what this machine's link allows.
        futures::future::join_all(probes.iter_mut().zip(nodes).map(|(probe, node)| measure_rates(&tls, probe, node)))
            .await;
    }

    let node_expiries = probes.iter().filter_map(|probe| Some((probe.node.clone()?, probe.expires_at?)));
    let warnings: Vec<_> = std::iter::once((identity.to_string(), expires_at))
        .chain(node_expiries)
        .filter(|(_, expires_at)| *expires_at < now + EXPIRY_WARNING_MS)
        .map(|(owner, expires_at)| {
            format!("the certificate of {owner} expires at {}; see `shardfold renew`", format_time(expires_at))
        })
        .chain(describe_limits(&probes))
        .collect();
    let unreachable: Vec<_> =
        probes.iter().filter(|probe| probe.error.is_some()).map(|probe| &*probe.address).collect();
    let error = directory.as_ref().err().cloned().or_else(|| {
        let message =
            format!("{identity} cannot reach {}; it needs outgoing TCP to every node", unreachable.join(", "));
        (!unreachable.is_empty()).then(|| Error::new(ErrorCode::Unavailable, message))
    });

    let rows = probes.iter().map(|probe| {
        let outcome = probe.error.clone().or(probe.measurement_error.clone()).unwrap_or_else(|| "ok".into());
        let round_trip = probe.round_trip_ms.map(|milliseconds| format!("{milliseconds:.1} ms")).unwrap_or_default();
        let [upload, download] = (probe.rates.as_ref())
            .map(|rates| {
                [&rates.upload, &rates.download].map(|flow| format!("{}/s", format_size(flow.bytes_per_second)))
            })
            .unwrap_or_default();
        [
            probe.node.clone().unwrap_or_else(|| "coordinator".to_owned()),
            probe.proxy.iter().fold(probe.address.clone(), |address, proxy| format!("{address} via {proxy}")),
            round_trip,
            upload,
            download,
            outcome,
        ]
    });
    let expires_at = format_time(expires_at);
    let text = format!(
        "Identity: {identity}, valid until {expires_at}\n{}{}",
        format_table(["NODE", "ADDRESS", "ROUND TRIP", "UPLOAD", "DOWNLOAD", "CONNECTION"], rows),
        warnings.iter().map(|warning| format!("\nwarning: {warning}")).collect::<String>(),
    );
    let result = json!({
        "identity": identity.to_string(),
        "expires_at": expires_at,
        "probes": probes,
        "unreachable": unreachable,
        "warnings": warnings,
    });
    context.output.finish_command(&result, text, error)
}

async fn measure_rates(tls: &TlsContext, probe: &mut Probe, node: &NodeSpec) {
    if node.role == NodeRole::Aggregator && probe.error.is_none() {
        let measuring = async {
            measure_path(tls.connect(&probe.address, ExpectedPeer::Aggregator(node.name.clone())).await?).await
        };
        match measuring.await {
            Ok(rates) => probe.rates = Some(rates),
            Err(error) => probe.measurement_error = Some(format!("reachable, but a transfer failed: {error}")),
        }
    }
}

/// Returns one sentence for each kernel setting that limits a connection.
fn describe_limits(probes: &[Probe]) -> impl Iterator<Item = String> {
    let mut nodes_by_limit: BTreeMap<_, Vec<&str>> = BTreeMap::new();
    for probe in probes {
        for Flow { limits, .. } in probe.rates.iter().flat_map(|rates| [&rates.upload, &rates.download]) {
            limits.iter().for_each(|&limit| nodes_by_limit.entry(limit).or_default().extend(probe.node.as_deref()));
        }
    }
    nodes_by_limit.into_iter().map(|(limit, nodes)| {
        let machine = if limit.is_local { "this machine" } else { "the aggregator" };
        format!(
            "{} on {machine} limits each connection to {}: {}",
            limit.setting,
            nodes.join(", "),
            limit.describe_remedy()
        )
    })
}

pub(super) async fn probe_addresses(tls: &TlsContext, targets: Vec<(String, Option<&NodeSpec>)>) -> Vec<Probe> {
    let probes: Vec<_> = targets.into_iter().map(|(address, node)| probe_address(tls, address, node)).collect();
    futures::stream::iter(probes).buffered(CONCURRENT_PROBE_COUNT).collect().await
}

/// `node` is `None` for a coordinator whose name is unknown.
async fn probe_address(tls: &TlsContext, address: String, node: Option<&NodeSpec>) -> Probe {
    let started_at = Instant::now();
    let outcome = match tokio::time::timeout(PROBE_TIMEOUT, exchange_probe(tls, &address, node)).await {
        Ok(outcome) => outcome.map_err(|error| error.to_string()),
        Err(_) => Err(format!("no answer within {PROBE_TIMEOUT:?}")),
    };
    Probe {
        node: node.map(|node| node.name.clone()),
        proxy: tls.find_proxy_address(&address),
        address,
        elapsed_ms: started_at.elapsed().as_millis() as u64,
        round_trip_ms: outcome.as_ref().ok().map(|(_, round_trip)| round_trip.as_micros() as f64 / 1000.0),
        rates: None,
        measurement_error: None,
        expires_at: outcome.as_ref().ok().and_then(|&(expires_at, _)| expires_at),
        error: outcome.err(),
    }
}

/// Returns the expiry of the peer's certificate, and the round trip.
async fn exchange_probe(
    tls: &TlsContext,
    address: &str,
    node: Option<&NodeSpec>,
) -> anyhow::Result<(Option<UnixMillis>, std::time::Duration)> {
    let expected = match node {
        Some(NodeSpec { role: NodeRole::Aggregator, name, .. }) => ExpectedPeer::Aggregator(name.clone()),
        Some(NodeSpec { role: NodeRole::Coordinator, name, .. }) => ExpectedPeer::Coordinator(name.clone()),
        None => ExpectedPeer::AnyCoordinator,
    };
    let connection = tls.connect(address, expected.clone()).await?;
    let expires_at = connection.get_peer_certificate().map(|certificate| certificate.expires_at);
    let round_trip = connection.get_round_trip()?;
    if let ExpectedPeer::Aggregator(_) = expected {
        let (mut reader, mut writer) = connection.split();
        writer.send_message(&DataRequest::Probe).await?;
        reader.read_message::<Result<u64>>(MAX_REPLY_BYTES).await??;
    }
    Ok((expires_at, round_trip))
}
