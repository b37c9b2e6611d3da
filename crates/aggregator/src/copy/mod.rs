//! Transfers of sums between aggregators, and to an object store. They reach the rest of the aggregator only through
//! `SumSource` and `SumSink`.
//!
//! A replica's bytes usually arrive before the order: `forward` sends them during the fold, and `staging` keeps them.
//! `orders` requests the rest from a holder's `source`.

pub mod archive;
mod egress;
mod forward;
mod orders;
mod peers;
mod receive;
mod source;
mod staging;
mod window;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

pub use forward::TaskWriter;
use shardfold_core::ids::NodeName;
use shardfold_core::protocol::assignment::{CopyOrder, Replica};
use shardfold_transport::{RateLimiter, TlsContext};
use tokio::sync::watch;

use self::archive::Archives;
use self::egress::Egress;
use self::forward::Forwarding;
use self::orders::OrderExecutor;
use self::peers::Peers;
use self::receive::ReceiveBuffers;
use self::source::CopySource;
use self::staging::Staging;
use crate::budget::Budget;
use crate::buffer::BufferPool;
use crate::sum_sink::SumSink;

pub struct Copies {
    pub archives: Archives,
    pub forwarding: Arc<Forwarding>,
    pub source: CopySource,
    pub staging: Arc<Staging>,
    /// Changes with each assignment, because any of them can make a staged sum unneeded.
    orders: watch::Sender<Vec<CopyOrder>>,
    peers: Arc<Peers>,
    buffers: ReceiveBuffers,
    egress: Egress,
    staged_bytes: Arc<AtomicU64>,
    copy_count: usize,
}

impl Copies {
    pub fn new(budget: &Budget, tls: &TlsContext, egress: RateLimiter, chunk_pool: BufferPool) -> Self {
        let (egress, buffers) = (Egress::new(egress), ReceiveBuffers::new(budget, chunk_pool));
        let peers = Arc::new(Peers::new(tls.clone(), budget.copy_window_bytes));
        Self {
            archives: Archives::new(budget, peers.clone(), egress.clone()),
            forwarding: Arc::new(Forwarding::new(budget, tls.clone(), egress.clone())),
            source: CopySource::new(budget, egress.clone()),
            staging: Arc::new(Staging::new(budget, buffers.clone())),
            orders: watch::Sender::default(),
            staged_bytes: Arc::default(),
            copy_count: budget.copy_count,
            peers,
            buffers,
            egress,
        }
    }

    pub fn start_executor(&self, sink: impl SumSink) {
        let executor = OrderExecutor {
            sink,
            peers: self.peers.clone(),
            staging: self.staging.clone(),
            buffers: self.buffers.clone(),
            staged_bytes: self.staged_bytes.clone(),
        };
        tokio::spawn(executor.run_orders(self.orders.subscribe(), self.copy_count));
    }

    pub fn set_orders(&self, orders: Vec<CopyOrder>, replicas: Vec<Replica>) {
        self.peers.retain_sources(&orders);
        self.forwarding.set_replicas(replicas);
        self.orders.send_replace(orders);
    }

    pub fn list_unreachable_peers(&self) -> Vec<(NodeName, u64)> {
        self.peers.list_unreachable_peers()
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.egress.get_sent_bytes()
    }

    pub fn get_received_bytes(&self) -> u64 {
        self.buffers.received_bytes.load(Ordering::Relaxed)
    }

    /// Returns the bytes of sealed copies that had arrived before their order.
    pub fn get_staged_bytes(&self) -> u64 {
        self.staged_bytes.load(Ordering::Relaxed)
    }
}
