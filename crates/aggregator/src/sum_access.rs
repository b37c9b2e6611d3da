//! Connects downloads and copies to the node's store, assignment and fold.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::ids::RoundId;
use shardfold_core::protocol::assignment::HeldSum;
use shardfold_core::sum_name::{SumKey, SumKind, SumName};
use tokio::sync::watch;

use crate::buffer::Buffer;
use crate::dispatch::update_state;
use crate::download::origin::ResultSource;
use crate::node::{Node, State};
use crate::reply::build_overload_error;
use crate::resources::count_granted_disk_bytes;
use crate::scrub;
use crate::store::{StoredSum, SumWriter};
use crate::sum_sink::SumSink;
use crate::sum_source::SumSource;

impl SumSource for Arc<Node> {
    fn get_sum(&self, identity: &Identity, key: SumKey) -> Result<StoredSum> {
        let is_allowed = match identity {
            Identity::Aggregator(_) => true,
            Identity::Site { .. } if !key.name.kind.is_result() => false,
            _ => {
                let retention = &self.state.lock().retention;
                retention.is_kept_result(&key.name)
                    && (identity.may_read_hidden_rounds() || !retention.is_hidden(key.name.round, key.slice))
            }
        };
        is_allowed.then(|| self.find_durable_sum(key)).flatten().ok_or_else(|| {
            let (name, SumKey { slice, name: sum_name }) = (&self.config.name, key);
            let mut message = format!("{name} has no committed slice {slice} of round {}", sum_name.round);
            if self.state.lock().index.cold.quarantined_keys.contains(&key) {
                message += ", only a damaged file that counts again if it reads correctly";
            }
            Error::new(ErrorCode::NotFound, message)
        })
    }

    async fn wait_for_sum(&self, identity: &Identity, key: SumKey) -> Result<StoredSum> {
        self.retry_on_assignment(|| self.get_sum(identity, key)).await
    }

    async fn is_kept_result(&self, name: &SumName) -> bool {
        let check_result = || self.state.lock().retention.is_kept_result(name).then_some(()).ok_or(());
        self.retry_on_assignment(check_result).await.is_ok()
    }

    async fn run_disk_read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut Buffer) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.run_disk_operation(read).await
    }

    fn check_revocation(&self, identity: &Identity) -> Result<()> {
        self.revocations.read().check_identity(identity)
    }

    async fn scrub_sum(&self, stored: &StoredSum) {
        // Boxed, so that the rare scrub's state is not in every connection's task.
        Box::pin(scrub::scrub_sum(self, stored)).await
    }
}

impl ResultSource for Arc<Node> {
    fn find_listed_result(&self, round: RoundId, preferred_kind: SumKind) -> Option<SumName> {
        let retention = &self.state.lock().retention;
        retention.find_listed_sum(round, preferred_kind).or_else(|| retention.find_listed_result(round))
    }

    fn find_durable_sum(&self, key: SumKey) -> Option<StoredSum> {
        Node::find_durable_sum(self, key)
    }

    fn subscribe_to_assignments(&self) -> watch::Receiver<()> {
        self.assignment_signal.subscribe()
    }
}

/// Returns the size of a sum of the live round that the leader may still order.
fn find_needed_bytes(state: &State, key: SumKey) -> Result<u64> {
    let round = state.round.as_ref().filter(|round| round.fold.get_round() == key.name.round);
    let geometry = round.map(|round| round.fold.get_geometry()).filter(|geometry| key.slice.0 < geometry.slice_count);
    let is_needed = !state.retention.is_garbage(&key.name) && state.index.get_sum(&key).is_none();
    geometry.filter(|_| is_needed).map(|geometry| geometry.count_sum_bytes(key)).ok_or_else(|| {
        Error::new(ErrorCode::NotFound, format!("slice {} of round {} needs no copy here", key.slice, key.name.round))
    })
}

impl SumSink for Arc<Node> {
    fn create_sum_writer(&self, key: SumKey, byte_count: u64) -> Arc<SumWriter> {
        Arc::new(SumWriter::new(&self.directory, key, byte_count, self.get_block_bytes()))
    }

    async fn run_disk_write<T: Send + 'static>(
        &self,
        write: impl FnOnce(&mut Buffer) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.run_disk_operation(write).await.inspect_err(|error| self.record_disk_failure(error))
    }

    async fn record_ingress(&self, byte_count: usize) {
        self.received_copy_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        self.uploads.record_ingress(byte_count).await
    }

    async fn record_copy_ingress(&self, key: SumKey, byte_count: usize) {
        if self.config.max_ingress.is_none() || !self.can_stage_sum(key) {
            return self.record_ingress(byte_count).await;
        }
        self.received_copy_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        self.uploads.record_urgent_ingress(byte_count).await
    }

    fn get_max_read_bytes(&self) -> usize {
        self.uploads.get_max_copy_read_bytes()
    }

    fn is_sum_missing(&self, sum: &HeldSum) -> bool {
        let state = self.state.lock();
        let is_held = state.index.get_sum(&sum.key).is_some_and(|stored| stored.sum == *sum && stored.is_durable());
        !is_held && !state.retention.is_garbage(&sum.key.name)
    }

    fn can_stage_sum(&self, key: SumKey) -> bool {
        find_needed_bytes(&self.state.lock(), key).is_ok()
    }

    async fn admit_staged_sum(&self, key: SumKey) -> Result<u64> {
        let byte_count = self.retry_on_assignment(|| find_needed_bytes(&self.state.lock(), key)).await?;
        let free_bytes = self.directory.measure_free_bytes().unwrap_or(0);
        let available_bytes = count_granted_disk_bytes(&self.state.lock());
        // A staged sum may never be ordered, so it does not take the last of the space.
        if free_bytes.min(available_bytes) < 4 * byte_count {
            return Err(build_overload_error("disk space for staged sums"));
        }
        Ok(byte_count)
    }

    fn register_copy(&self, stored: StoredSum) {
        update_state(self, |state| {
            if state.lost_keys.contains(&stored.sum.key) {
                // The receiver ends only with the process.
                let _ = self.scrub_requests.send(stored.clone());
            }
            state.register_copy(stored);
        });
    }
}
