//! Decides which reader's connection sends the next block.
//!
//! A connection asks only while its socket has room, so a slow or hung reader holds back nobody. The lowest priority
//! value is served first, within the pacing rate and within one pool of memory. A socket is charged for what the
//! kernel says it holds, so the kernel alone sizes each window. Connections are charged to the same pool, which therefore
//! serves a few fast readers or thousands of slow ones.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::download::order::Priority;
use shardfold_core::download::pacer::{Pacer, RateSample};
use shardfold_core::identity::Identity;
use shardfold_transport::RateLimiter;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

/// The task, ciphers and socket of a reader, which sends only requests.
const CONNECTION_BYTES: u64 = 8 << 10;
const MAX_CONNECTION_COUNT: u64 = 20_000;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// A connection that gets its turn needs about this many round trips to show in the rate.
const WINDOW_ROUND_TRIP_COUNT: u32 = 4;

pub(super) struct SendQueue {
    connection_limit: usize,
    memory_limit: u64,
    /// The configured limit, which copies share.
    egress: RateLimiter,
    state: Mutex<State>,
    /// Signals a new waiter or freed memory.
    dispatch_signal: Notify,
}

#[derive(Default)]
struct State {
    next_serial: u64,
    /// By initial priority and serial. Cancelling the token closes the connection.
    connections: BTreeMap<(Priority, u64), CancellationToken>,
    connection_counts: HashMap<Identity, usize>,
    /// By current priority and serial, each with the bytes that it will send.
    waiters: BTreeMap<(Priority, u64), (u64, oneshot::Sender<()>)>,
    used_bytes: u64,
    granted_bytes: u64,
    /// In this interval.
    retransmitted_bytes: u64,
    pacer: Pacer,
    pacing_limiter: Option<RateLimiter>,
    /// The longest among the connections that sent in this interval.
    round_trip: Duration,
}

/// One connection's entry in the queue.
pub(super) struct Slot<'a> {
    queue: &'a SendQueue,
    identity: Identity,
    key: (Priority, u64),
    pub round_trip: Duration,
    /// Cancelled when a reader with a lower priority value needs the connection.
    pub displacement: CancellationToken,
    state: Mutex<SlotState>,
}

struct SlotState {
    /// The key in `State::waiters` while the connection waits.
    waiter_key: (Priority, u64),
    /// What is charged once the wait is over, until the block is in the socket.
    block_bytes: u64,
    socket_bytes: u64,
    retransmitted_bytes: u64,
    /// When the socket was last empty, or last released memory.
    drained_at: Instant,
}

impl State {
    fn take_key(&mut self, priority: Priority) -> (Priority, u64) {
        self.next_serial += 1;
        (priority, self.next_serial)
    }

    fn has_free_memory(&self, memory_limit: u64) -> bool {
        self.used_bytes + self.connections.len() as u64 * CONNECTION_BYTES < memory_limit
    }

    fn record_grant(&mut self, byte_count: u64) {
        self.used_bytes += byte_count;
        self.granted_bytes += byte_count;
    }
}

impl SendQueue {
    /// Connections may take half of `memory_limit`.
    pub fn start(memory_limit: u64, egress: RateLimiter) -> Arc<Self> {
        let connection_limit = (memory_limit / 2 / CONNECTION_BYTES).min(MAX_CONNECTION_COUNT) as usize;
        let (state, dispatch_signal) = Default::default();
        let queue = Arc::new(Self { connection_limit, memory_limit, egress, state, dispatch_signal });
        tokio::spawn(queue.clone().dispatch_grants());
        if queue.get_max_egress().is_none() {
            tokio::spawn(queue.clone().adjust_pacing_rate());
        }
        queue
    }

    pub fn get_max_egress(&self) -> Option<u64> {
        self.egress.get_rate()
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().used_bytes
    }

    pub fn get_granted_bytes(&self) -> u64 {
        self.state.lock().granted_bytes
    }

    pub fn estimate_capacity(&self) -> f64 {
        self.get_max_egress().map_or_else(|| self.state.lock().pacer.get_capacity(), |rate| rate as f64)
    }

    pub fn is_out_of_memory(&self) -> bool {
        !self.state.lock().has_free_memory(self.memory_limit)
    }

    /// Returns `None` at the connection limit, unless a connection with a higher priority value can be displaced.
    pub fn add_connection(&self, identity: &Identity, priority: Priority, round_trip: Duration) -> Option<Slot<'_>> {
        let mut state = self.state.lock();
        if state.connections.len() >= self.connection_limit {
            state.connections.last_entry().filter(|last| last.key().0 > priority)?.remove().cancel();
        }
        let (key, displacement) = (state.take_key(priority), CancellationToken::new());
        state.connections.insert(key, displacement.clone());
        *state.connection_counts.entry(identity.clone()).or_default() += 1;
        let state = SlotState {
            waiter_key: key,
            block_bytes: 0,
            socket_bytes: 0,
            retransmitted_bytes: 0,
            drained_at: Instant::now(),
        }
        .into();
        Some(Slot { queue: self, identity: identity.clone(), key, round_trip, displacement, state })
    }

    async fn dispatch_grants(self: Arc<Self>) {
        loop {
            let Some((byte_count, limiter)) = self.grant_first_waiter() else {
                self.dispatch_signal.notified().await;
                continue;
            };
            limiter.acquire(byte_count).await;
            tokio::task::coop::consume_budget().await;
        }
    }

    fn grant_first_waiter(&self) -> Option<(u64, RateLimiter)> {
        let mut state = Some(self.state.lock()).filter(|state| state.has_free_memory(self.memory_limit))?;
        let (_, (byte_count, sender)) = state.waiters.pop_first()?;
        state.record_grant(byte_count);
        // A connection that is closing releases the grant with its slot.
        let _ = sender.send(());
        Some((byte_count, state.pacing_limiter.as_ref().unwrap_or(&self.egress).clone()))
    }

    async fn adjust_pacing_rate(self: Arc<Self>) {
        let (mut started_at, mut duration) = (Instant::now(), MIN_SAMPLE_INTERVAL);
        let (mut granted_bytes, mut used_bytes, mut waiting_fraction) = (0, 0, 0.0);
        loop {
            sleep(duration).await;
            let state = &mut *self.state.lock();
            // Bytes that only lengthened the sockets' queues have not passed the link.
            let queued_bytes = state.used_bytes.saturating_sub(used_bytes);
            let byte_count = (state.granted_bytes - granted_bytes).saturating_sub(queued_bytes);
            let rate = byte_count as f64 / started_at.elapsed().as_secs_f64();
            let loss_fraction = std::mem::take(&mut state.retransmitted_bytes) as f64 / byte_count.max(1) as f64;
            let sample =
                RateSample { rate, reader_count: state.connection_counts.len(), waiting_fraction, loss_fraction };
            state.pacer.handle_sample(sample);
            let pacing_rate = state.pacer.get_pacing_rate().map(|rate| rate as u64);
            if pacing_rate != state.pacing_limiter.as_ref().and_then(RateLimiter::get_rate) {
                state.pacing_limiter = pacing_rate.map(|_| RateLimiter::new(pacing_rate));
            }
            if byte_count > 0 {
                tracing::debug!(?sample, ?pacing_rate, state.used_bytes, "measured the downloads");
            }
            (started_at, granted_bytes, used_bytes) = (Instant::now(), state.granted_bytes, state.used_bytes);
            waiting_fraction = state.waiters.len() as f64 / state.connections.len().max(1) as f64;
            duration = (std::mem::take(&mut state.round_trip) * WINDOW_ROUND_TRIP_COUNT)
                .clamp(MIN_SAMPLE_INTERVAL, MAX_SAMPLE_INTERVAL);
        }
    }

    fn replace_charge(&self, old_bytes: u64, new_bytes: u64) {
        let mut state = self.state.lock();
        let was_full = !state.has_free_memory(self.memory_limit);
        state.used_bytes = state.used_bytes - old_bytes + new_bytes;
        if was_full && state.has_free_memory(self.memory_limit) {
            self.dispatch_signal.notify_one();
        }
    }
}

impl Slot<'_> {
    pub fn set_priority(&self, priority: Priority) {
        let (mut slot, mut state) = (self.state.lock(), self.queue.state.lock());
        let waiter = state.waiters.remove(&slot.waiter_key);
        slot.waiter_key.0 = priority;
        state.waiters.extend(waiter.map(|waiter| (slot.waiter_key, waiter)));
    }

    /// Waits for the turn to send `byte_count` bytes. `finish_block` or dropping the slot must follow.
    pub async fn wait_for_grant(&self, byte_count: u64) {
        let grant = {
            let (mut slot, mut state) = (self.state.lock(), self.queue.state.lock());
            slot.block_bytes = byte_count;
            state.round_trip = state.round_trip.max(self.round_trip);
            let is_paced = state.pacing_limiter.is_some() || self.queue.get_max_egress().is_some();
            if !is_paced && state.waiters.is_empty() && state.has_free_memory(self.queue.memory_limit) {
                return state.record_grant(byte_count);
            }
            let (sender, grant) = oneshot::channel();
            slot.waiter_key = state.take_key(slot.waiter_key.0);
            state.waiters.insert(slot.waiter_key, (byte_count, sender));
            grant
        };
        self.queue.dispatch_signal.notify_one();
        grant.await.expect("only a grant or the slot itself removes a waiter");
    }

    /// Moves the charge for the granted block to the socket, which now holds `socket_bytes`.
    pub fn finish_block(&self, socket_bytes: u64) {
        let mut slot = self.state.lock();
        if slot.socket_bytes == 0 {
            slot.drained_at = Instant::now();
        }
        slot.socket_bytes += std::mem::take(&mut slot.block_bytes);
        drop(slot);
        self.set_socket_bytes(socket_bytes);
    }

    /// Returns for how long the socket has released no memory.
    pub fn set_socket_bytes(&self, socket_bytes: u64) -> Duration {
        let mut slot = self.state.lock();
        if socket_bytes == 0 || socket_bytes < slot.socket_bytes {
            slot.drained_at = Instant::now();
        }
        self.queue.replace_charge(std::mem::replace(&mut slot.socket_bytes, socket_bytes), socket_bytes);
        slot.drained_at.elapsed()
    }

    /// `total_bytes` is the socket's count since it was opened.
    pub fn record_retransmissions(&self, total_bytes: u64) {
        let previous_bytes = std::mem::replace(&mut self.state.lock().retransmitted_bytes, total_bytes);
        if total_bytes > previous_bytes {
            self.queue.state.lock().retransmitted_bytes += total_bytes - previous_bytes;
        }
    }

    pub fn has_socket_bytes(&self) -> bool {
        self.state.lock().socket_bytes > 0
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let (slot, mut state) = (self.state.get_mut(), self.queue.state.lock());
        state.connections.remove(&self.key);
        if let Some(count) = state.connection_counts.remove(&self.identity).filter(|&count| count > 1) {
            state.connection_counts.insert(self.identity.clone(), count - 1);
        }
        let granted_bytes = if state.waiters.remove(&slot.waiter_key).is_some() { 0 } else { slot.block_bytes };
        state.used_bytes -= slot.socket_bytes + granted_bytes;
        self.queue.dispatch_signal.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    fn add_connection(queue: &SendQueue, position: i64) -> Option<Slot<'_>> {
        queue.add_connection(&Identity::FIRST_OPERATOR, Priority { position, ..Priority::default() }, Duration::ZERO)
    }

    #[tokio::test]
    async fn give_freed_memory_to_the_lowest_priority_value() {
        let queue = SendQueue::start(6 * CONNECTION_BYTES + 100, RateLimiter::new(None));
        {
            let [first, second, third] = [1, 2, 3].map(|position| add_connection(&queue, position).unwrap());
            first.wait_for_grant(100).await;
            first.finish_block(3 * CONNECTION_BYTES + 110);
            let (mut second_grant, mut third_grant) = (pin!(second.wait_for_grant(60)), pin!(third.wait_for_grant(60)));
            assert!((&mut second_grant).now_or_never().is_none() && (&mut third_grant).now_or_never().is_none());
            third.set_priority(Priority::default());
            first.set_socket_bytes(3 * CONNECTION_BYTES + 50);
            third_grant.await;
            assert!(second_grant.now_or_never().is_none());
            assert_eq!(queue.get_used_bytes(), 3 * CONNECTION_BYTES + 110);
        }
        assert_eq!(queue.get_used_bytes(), 0);
    }

    #[tokio::test]
    async fn displace_only_a_connection_that_is_needed_later() {
        let queue = SendQueue::start(4 * CONNECTION_BYTES, RateLimiter::new(None));
        let [early, late] = [1, 5].map(|position| add_connection(&queue, position).unwrap());
        assert!(add_connection(&queue, 5).is_none() && !late.displacement.is_cancelled());
        assert!(add_connection(&queue, 4).is_some());
        assert!(late.displacement.is_cancelled() && !early.displacement.is_cancelled());
    }
}
