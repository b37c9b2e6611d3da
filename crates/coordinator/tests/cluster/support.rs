//! Coordinators on loopback, each on a runtime of its own, so that dropping the runtime stands for a crash.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use shardfold_config::{CoordinatorConfig, FORMAT_VERSION};
use shardfold_coordinator::{format_coordinator, run_coordinator};
use shardfold_core::error::Result;
use shardfold_core::geometry::VectorSpec;
use shardfold_core::identity::Identity;
use shardfold_core::ids::SiteId;
use shardfold_core::layout::{LaneType, Layout, TensorSpec};
use shardfold_core::protocol::control::{NewSite, Request, Response};
use shardfold_core::protocol::metadata::PositionReport;
use shardfold_core::protocol::view::{ClusterStatus, NodeState};
use shardfold_core::settings::{ClusterSettings, Genesis, NodeRole, NodeSpec};
use shardfold_pki::CertificateAuthority;
use shardfold_transport::{ControlClient, TlsContext};
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::runtime::Runtime;

pub const TIMEOUT: Duration = Duration::from_secs(90);

struct Node {
    config: CoordinatorConfig,
    /// Bound and not listening, which reserves the port while the coordinator is down.
    _reservation: TcpSocket,
    runtime: Option<Runtime>,
}

pub struct Cluster {
    nodes: Vec<Node>,
    authority: CertificateAuthority,
    directory: TempDir,
    pub runtime: Runtime,
    /// The sites whose addition was confirmed.
    added_sites: BTreeSet<SiteId>,
}

/// The coordinators answer only after the aggregators' reports, and confirm only what one of them has stored.
async fn confirm_heads(client: ControlClient) {
    let mut report = PositionReport::default();
    loop {
        if let Ok(Response::MetadataHead(head)) =
            client.call(&Request::PollMetadata(report.clone().into()), TIMEOUT).await
        {
            // The client learns the addresses of added coordinators from this.
            let _ = client.call(&Request::GetDirectory, Duration::ZERO).await;
            (report.assigned, report.stored) = (head.position, Some(*head));
        }
    }
}

impl Cluster {
    /// Formats and starts `coordinator_count` coordinators. The cluster's two aggregators only confirm heads.
    pub fn start(coordinator_count: usize) -> Self {
        let filter = tracing_subscriber::EnvFilter::new("info,openraft=off");
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let mut cluster = Self {
            nodes: Vec::new(),
            authority: CertificateAuthority::generate().unwrap(),
            directory: TempDir::new().unwrap(),
            runtime: build_runtime(),
            added_sites: BTreeSet::new(),
        };
        let mut specs: Vec<_> = (0..coordinator_count).map(|_| cluster.configure_node()).collect();
        specs.extend((0..2).map(|index| build_spec(format!("aggregator-{index}"), NodeRole::Aggregator, "".into())));
        let genesis = build_genesis(specs);
        for index in 0..coordinator_count {
            format_coordinator(&cluster.nodes[index].config, &genesis).unwrap();
            cluster.start_node(index);
        }
        for name in ["aggregator-0", "aggregator-1"] {
            cluster.runtime.spawn(confirm_heads(cluster.create_client(&Identity::Aggregator(name.into()))));
        }
        cluster.wait_until_voting(coordinator_count);
        cluster
    }

    /// Prepares the configuration of one more coordinator.
    pub fn configure_node(&mut self) -> NodeSpec {
        let name = format!("coordinator-{}", self.nodes.len());
        let reservation = TcpSocket::new_v4().unwrap();
        reservation.set_reuseaddr(true).unwrap();
        reservation.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listen = reservation.local_addr().unwrap();
        let config = CoordinatorConfig {
            format_version: FORMAT_VERSION,
            name: name.clone(),
            listen,
            monitor_listen: None,
            data_directory: self.directory.path().join(&name),
            coordinators: Vec::new(),
            ca_private_key: self.authority.get_private_key_pem(),
            credentials: self.authority.issue_credentials(&Identity::Coordinator(name.clone())).unwrap(),
        };
        self.nodes.push(Node { config, _reservation: reservation, runtime: None });
        build_spec(name, NodeRole::Coordinator, listen.to_string())
    }

    pub fn list_addresses(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.config.listen.to_string()).collect()
    }

    pub fn start_node(&mut self, index: usize) {
        self.start_node_with(index, false);
    }

    pub fn start_node_with(&mut self, index: usize, trust_disk: bool) {
        let config = CoordinatorConfig { coordinators: self.list_addresses(), ..self.nodes[index].config.clone() };
        let runtime = build_runtime();
        runtime.spawn(async move { run_coordinator(config, None, trust_disk).await.unwrap() });
        assert!(self.nodes[index].runtime.replace(runtime).is_none());
    }

    pub fn stop_node(&mut self, index: usize) {
        self.nodes[index].runtime = None;
        let path = self.get_raft_directory(index).join("log.redb");
        let is_locked = || matches!(redb::Database::open(&path), Err(redb::DatabaseError::DatabaseAlreadyOpen));
        wait_until("release of the log file", is_locked, |is_locked| !is_locked);
    }

    pub fn get_raft_directory(&self, index: usize) -> PathBuf {
        self.nodes[index].config.data_directory.join("raft")
    }

    pub fn wipe_disk(&mut self, index: usize) {
        self.stop_node(index);
        fs::remove_dir_all(&self.nodes[index].config.data_directory).unwrap();
    }

    /// Returns once the coordinator votes again.
    pub fn back_up_disk(&mut self, index: usize) -> TempDir {
        self.stop_node(index);
        self.wait_until_voting(self.nodes.len() - 1);
        let backup = TempDir::new().unwrap();
        copy_files(&self.get_raft_directory(index), backup.path());
        self.start_node(index);
        self.wait_until_voting(self.nodes.len());
        backup
    }

    pub fn restore_disk(&mut self, index: usize, backup: &TempDir) {
        self.wipe_disk(index);
        copy_files(backup.path(), &self.get_raft_directory(index));
    }

    pub fn create_tls(&self, identity: &Identity) -> TlsContext {
        TlsContext::new(&self.authority.issue_credentials(identity).unwrap()).unwrap()
    }

    pub fn create_client(&self, identity: &Identity) -> ControlClient {
        ControlClient::new(self.create_tls(identity), self.list_addresses())
    }

    pub fn create_anonymous_client(&self) -> ControlClient {
        ControlClient::new_anonymous(self.authority.get_certificate_pem(), self.list_addresses()).unwrap()
    }

    pub fn call_as(&self, client: &ControlClient, request: &Request) -> Result<Response> {
        self.runtime.block_on(client.call(request, TIMEOUT))
    }

    pub fn call_as_operator(&self, request: &Request) -> Response {
        self.call_as(&self.create_client(&Identity::FIRST_OPERATOR), request).unwrap()
    }

    /// Adds `count` new sites concurrently, with one log entry each.
    pub fn add_sites(&mut self, count: u64) {
        let first = self.added_sites.last().map_or(1, |site| site.0 + 1);
        let sites: Vec<_> = (first..first + count).map(SiteId).collect();
        let client = &self.create_client(&Identity::FIRST_OPERATOR);
        let add_chunk = |chunk: Vec<SiteId>| async move {
            for site in chunk {
                let new_site = NewSite { site, name: None, max_weight: None, invitation: None };
                assert_eq!(client.call(&Request::AddSites(vec![new_site]), TIMEOUT).await, Ok(Response::Done));
            }
        };
        let chunks = sites.chunks(sites.len().div_ceil(32)).map(<[_]>::to_vec);
        self.runtime.block_on(futures::future::join_all(chunks.map(add_chunk)));
        self.added_sites.extend(sites);
    }

    /// Asserts that the cluster has every confirmed write, and takes another.
    pub fn assert_nothing_lost(&mut self) {
        let Response::Sites(sites) = self.call_as_operator(&Request::ListSites) else { panic!("expected sites") };
        assert_eq!(sites.iter().map(|info| info.site).collect::<BTreeSet<_>>(), self.added_sites);
        self.add_sites(1);
    }

    /// Asserts that for longer than two elections take, no coordinator answers a read.
    pub fn assert_unavailable(&self) {
        let client = self.create_client(&Identity::FIRST_OPERATOR);
        let result = self.runtime.block_on(client.call(&Request::ListSites, Duration::from_secs(6)));
        assert!(result.is_err(), "expected no answer, got {result:?}");
    }

    pub fn get_status(&self) -> ClusterStatus {
        let Response::Status(status) = self.call_as_operator(&Request::GetStatus) else { panic!("expected a status") };
        *status
    }

    /// Waits until a leader counts exactly `count` coordinators as up and none as catching up. Returns its index.
    pub fn wait_until_voting(&self, count: usize) -> usize {
        let count_in = |status: &ClusterStatus, state| {
            status.nodes.iter().filter(|node| node.role == NodeRole::Coordinator && node.state == state).count()
        };
        let is_reached = |status: &ClusterStatus| {
            status.leader.is_some()
                && (count_in(status, NodeState::Up), count_in(status, NodeState::CatchingUp)) == (count, 0)
        };
        let leader = wait_until("voting coordinators", || self.get_status(), is_reached).leader;
        self.nodes.iter().position(|node| Some(&node.config.name) == leader.as_ref()).unwrap()
    }
}

pub fn wait_until<T: Debug>(description: &str, get_value: impl Fn() -> T, is_reached: impl Fn(&T) -> bool) -> T {
    let started_at = Instant::now();
    loop {
        let value = get_value();
        if is_reached(&value) {
            return value;
        }
        assert!(started_at.elapsed() < TIMEOUT, "timed out waiting for {description}; last value: {value:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn build_runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap()
}

fn build_spec(name: String, role: NodeRole, address: String) -> NodeSpec {
    NodeSpec { failure_domain: name.clone(), name, role, private_address: address.clone(), public_address: address }
}

fn build_genesis(nodes: Vec<NodeSpec>) -> Genesis {
    // Enough tensors that a snapshot takes more than one chunk.
    let build_tensor = |index| TensorSpec {
        name: format!("{index:01000}"),
        dtype: "F32".into(),
        shape: vec![8],
        byte_count: 32,
        lane_type: LaneType::F32,
    };
    let layout = Layout { tensors: (0..1100).map(build_tensor).collect(), metadata: Default::default() };
    Genesis {
        settings: ClusterSettings { site_timeout_ms: 30_000, keep_rounds: None, ..Default::default() },
        vector: Arc::new(VectorSpec::new(&layout, 2, 256 << 20, false)),
        layout: Arc::new(layout),
        nodes,
        sites: Vec::new(),
    }
}

fn copy_files(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(|entry| entry.unwrap()) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}
