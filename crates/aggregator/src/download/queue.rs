//! Decides which reader's connection sends next.
//!
//! A connection asks only while its socket has room, so a slow or hung reader holds back nobody. The lowest priority
//! value is served first, within `max_egress` and within one pool of memory. A socket is charged for what the
//! kernel says it holds, so the kernel alone sizes each window. Connections are charged to the same pool, which therefore
//! serves a few fast readers or thousands of slow ones. While a round needs the link too, a `SendWindow` bounds the
//! sockets' share further.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_core::download::order::Priority;
use shardfold_core::download::tree::{BLOCK_BYTES, MAX_RUN_BLOCK_COUNT};
use shardfold_core::download::window::SendWindow;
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
const SAMPLE_ROUND_TRIP_COUNT: u32 = 3;
/// So few connections, as of one or two sites, get no window: their own congestion control suffices.
const MAX_UNLIMITED_CONNECTION_COUNT: usize = 64;
/// The pool has space for this many runs, so that it is not spent on the unsent bytes of a few sockets.
const MIN_POOL_RUN_COUNT: u64 = 128;

/// The pool shrinks to no less than its share of the budget divided by this.
const MIN_POOL_DIVISOR: u64 = 4;

pub(super) struct SendQueue {
    /// The pool's share of the budget.
    max_memory_limit: u64,
    /// The configured limit, which copies share.
    egress: RateLimiter,
    state: Mutex<State>,
    /// Signals a new waiter or freed memory.
    dispatch_signal: Notify,
}

#[derive(Default)]
struct State {
    /// The size of the pool.
    memory_limit: u64,
    next_serial: u64,
    /// By initial priority and serial. Cancelling the token closes the connection.
    connections: BTreeMap<(Priority, u64), CancellationToken>,
    /// By current priority and serial, each with the bytes that it will send.
    waiters: BTreeMap<(Priority, u64), (u64, oneshot::Sender<()>)>,
    used_bytes: u64,
    granted_bytes: u64,
    /// What grants were extended by, and the egress limit has yet to count.
    unpaced_bytes: u64,
    /// The highest bytes per second that lasted for two samples.
    peak_rate: f64,
    is_round_live: bool,
    window: Option<SendWindow>,
    /// A connection has waited in this sample.
    has_waited: bool,
    /// The longest among the connections that sent in this sample.
    round_trip: Duration,
}

/// One connection's entry in the queue.
pub(super) struct Slot<'a> {
    queue: &'a SendQueue,
    key: (Priority, u64),
    pub round_trip: Duration,
    /// Cancelled when a reader with a lower priority value needs the connection.
    pub displacement: CancellationToken,
    state: Mutex<SlotState>,
}

struct SlotState {
    /// The key in `State::waiters` while the connection waits.
    waiter_key: (Priority, u64),
    /// What is charged once the wait is over, until those bytes are in the socket.
    grant_bytes: u64,
    socket_bytes: u64,
    /// When the socket was last empty, or last released memory.
    drained_at: Instant,
}

impl State {
    fn take_key(&mut self, priority: Priority) -> (Priority, u64) {
        self.next_serial += 1;
        (priority, self.next_serial)
    }

    /// Connections may take half of the pool.
    fn get_connection_limit(&self) -> usize {
        (self.memory_limit / 2 / CONNECTION_BYTES).min(MAX_CONNECTION_COUNT) as usize
    }

    /// After the pool has shrunk, the connections above its limit still need socket memory to finish.
    fn has_free_memory(&self, memory_limit: u64) -> bool {
        let connection_count = self.connections.len().min(self.get_connection_limit());
        self.used_bytes + connection_count as u64 * CONNECTION_BYTES < memory_limit
    }

    fn is_full(&self) -> bool {
        self.connections.len() >= self.get_connection_limit()
    }

    fn get_window_bytes(&self) -> u64 {
        self.window.map_or(u64::MAX, |window| window.get_byte_count())
    }

    fn can_grant(&self) -> bool {
        self.has_free_memory(self.memory_limit) && self.used_bytes < self.get_window_bytes()
    }

    fn record_grant(&mut self, byte_count: u64) {
        self.used_bytes += byte_count;
        self.granted_bytes += byte_count;
    }
}

impl SendQueue {
    pub fn start(memory_limit: u64, egress: RateLimiter) -> Arc<Self> {
        let state = Mutex::new(State { memory_limit, ..State::default() });
        let queue = Arc::new(Self { max_memory_limit: memory_limit, egress, state, dispatch_signal: Notify::new() });
        tokio::spawn(queue.clone().dispatch_grants());
        if queue.egress.get_rate().is_none() {
            tokio::spawn(queue.clone().adjust_window());
        }
        queue
    }

    /// Sizes the pool to `unused_bytes` and the memory of the present connections, which is resident and so not part of
    /// that. Returns whether the pool has less than its share of the budget.
    pub fn resize_pool(&self, unused_bytes: i64) -> bool {
        let mut state = self.state.lock();
        let pool_bytes = (state.connections.len() as u64 * CONNECTION_BYTES).saturating_add_signed(unused_bytes);
        state.memory_limit = pool_bytes.clamp(self.max_memory_limit / MIN_POOL_DIVISOR, self.max_memory_limit);
        self.dispatch_signal.notify_one();
        state.memory_limit < self.max_memory_limit
    }

    pub fn get_connection_limit(&self) -> usize {
        self.state.lock().get_connection_limit()
    }

    /// Returns how many blocks one grant may cover.
    pub fn get_max_run_length(&self) -> u32 {
        let state = self.state.lock();
        let pool_bytes = state.memory_limit.min(state.get_window_bytes());
        1 << (pool_bytes / MIN_POOL_RUN_COUNT / BLOCK_BYTES as u64).clamp(1, MAX_RUN_BLOCK_COUNT.into()).ilog2()
    }

    pub fn set_round_live(&self, is_round_live: bool) {
        self.state.lock().is_round_live = is_round_live;
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().used_bytes
    }

    pub fn estimate_capacity(&self) -> f64 {
        self.egress.get_rate().map_or_else(|| self.state.lock().peak_rate, |rate| rate as f64)
    }

    pub fn is_memory_scarce(&self) -> bool {
        let state = self.state.lock();
        !state.has_free_memory(state.memory_limit / 2) || state.used_bytes > state.get_window_bytes() / 2
    }

    pub fn is_full(&self) -> bool {
        self.state.lock().is_full()
    }

    pub fn is_out_of_memory(&self) -> bool {
        let state = self.state.lock();
        !state.has_free_memory(state.memory_limit)
    }

    /// Returns `None` at the connection limit, unless a connection with a higher priority value can be displaced.
    pub fn add_connection(&self, priority: Priority, round_trip: Duration) -> Option<Slot<'_>> {
        let mut state = self.state.lock();
        if state.is_full() {
            state.connections.last_entry().filter(|last| last.key().0 > priority)?.remove().cancel();
        }
        let (key, displacement) = (state.take_key(priority), CancellationToken::new());
        state.connections.insert(key, displacement.clone());
        let state = SlotState { waiter_key: key, grant_bytes: 0, socket_bytes: 0, drained_at: Instant::now() }.into();
        Some(Slot { queue: self, key, round_trip, displacement, state })
    }

    async fn dispatch_grants(self: Arc<Self>) {
        loop {
            let Some(byte_count) = self.grant_first_waiter() else {
                self.dispatch_signal.notified().await;
                continue;
            };
            self.egress.acquire_in_steps(byte_count).await;
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Returns the bytes that the egress limit must count before the next grant.
    fn grant_first_waiter(&self) -> Option<u64> {
        let mut state = self.state.lock();
        if state.unpaced_bytes > 0 {
            return Some(std::mem::take(&mut state.unpaced_bytes));
        }
        let (_, (byte_count, sender)) = state.can_grant().then(|| state.waiters.pop_first())??;
        state.record_grant(byte_count);
        // A connection that is closing releases the grant with its slot.
        let _ = sender.send(());
        Some(byte_count)
    }

    async fn adjust_window(self: Arc<Self>) {
        let (mut sent_bytes, mut previous_rate, mut interval) = (0, 0.0, MIN_SAMPLE_INTERVAL);
        loop {
            let started_at = Instant::now();
            sleep(interval).await;
            let state = &mut *self.state.lock();
            // Bytes that are still in the sockets have not passed the link.
            let earlier_bytes =
                std::mem::replace(&mut sent_bytes, state.granted_bytes.saturating_sub(state.used_bytes));
            let rate = sent_bytes.saturating_sub(earlier_bytes) as f64 / started_at.elapsed().as_secs_f64();
            state.peak_rate = state.peak_rate.max(rate.min(std::mem::replace(&mut previous_rate, rate)));
            let has_waited = std::mem::replace(&mut state.has_waited, !state.waiters.is_empty());
            state.window.iter_mut().for_each(|window| window.handle_sample(rate, has_waited));
            let needs_window = state.is_round_live && state.connections.len() > MAX_UNLIMITED_CONNECTION_COUNT;
            state.window = needs_window.then(|| state.window.unwrap_or(SendWindow::new(self.max_memory_limit)));
            if let Some(window) = state.window {
                tracing::debug!(rate, ?window, state.used_bytes, "measured the downloads");
            }
            interval = (std::mem::take(&mut state.round_trip) * SAMPLE_ROUND_TRIP_COUNT)
                .clamp(MIN_SAMPLE_INTERVAL, MAX_SAMPLE_INTERVAL);
            self.dispatch_signal.notify_one();
        }
    }

    fn replace_charge(&self, old_bytes: u64, new_bytes: u64) {
        let mut state = self.state.lock();
        let was_full = !state.can_grant();
        state.used_bytes = state.used_bytes - old_bytes + new_bytes;
        if was_full && state.can_grant() {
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

    /// Waits for the turn to send `byte_count` bytes. `finish_grant` or dropping the slot must follow.
    pub async fn wait_for_grant(&self, byte_count: u64) {
        let grant = {
            let (mut slot, mut state) = (self.state.lock(), self.queue.state.lock());
            slot.grant_bytes = byte_count;
            state.round_trip = state.round_trip.max(self.round_trip);
            let is_paced = self.queue.egress.get_rate().is_some();
            if !is_paced && state.waiters.is_empty() && state.can_grant() {
                return state.record_grant(byte_count);
            }
            state.has_waited = true;
            let (sender, grant) = oneshot::channel();
            slot.waiter_key = state.take_key(slot.waiter_key.0);
            state.waiters.insert(slot.waiter_key, (byte_count, sender));
            grant
        };
        self.queue.dispatch_signal.notify_one();
        grant.await.expect("only a grant or the slot itself removes a waiter");
    }

    /// Adds `byte_count` to the current grant, and returns its new size. Later grants wait for that too.
    pub fn extend_grant(&self, byte_count: u64) -> u64 {
        let (mut slot, mut state) = (self.state.lock(), self.queue.state.lock());
        state.record_grant(byte_count);
        if self.queue.egress.get_rate().is_some() {
            state.unpaced_bytes += byte_count;
            self.queue.dispatch_signal.notify_one();
        }
        slot.grant_bytes += byte_count;
        slot.grant_bytes
    }

    /// Moves the charge for the granted bytes to the socket, which now holds `socket_bytes`.
    pub fn finish_grant(&self, socket_bytes: u64) {
        let mut slot = self.state.lock();
        if slot.socket_bytes == 0 {
            slot.drained_at = Instant::now();
        }
        slot.socket_bytes += std::mem::take(&mut slot.grant_bytes);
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

    /// Returns whether `finish_grant` is due.
    pub fn has_grant(&self) -> bool {
        let slot = self.state.lock();
        slot.grant_bytes > 0 && !self.queue.state.lock().waiters.contains_key(&slot.waiter_key)
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let (slot, mut state) = (self.state.get_mut(), self.queue.state.lock());
        state.connections.remove(&self.key);
        let granted_bytes = if state.waiters.remove(&slot.waiter_key).is_some() { 0 } else { slot.grant_bytes };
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
        queue.add_connection(Priority { position, ..Priority::default() }, Duration::ZERO)
    }

    #[tokio::test]
    async fn give_freed_memory_to_the_lowest_priority_value() {
        let queue = SendQueue::start(6 * CONNECTION_BYTES + 100, RateLimiter::new(None));
        {
            let [first, second, third] = [1, 2, 3].map(|position| add_connection(&queue, position).unwrap());
            first.wait_for_grant(100).await;
            first.finish_grant(3 * CONNECTION_BYTES + 110);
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
    async fn charge_an_extended_grant_to_the_pool_and_the_egress_limit() {
        let (started_at, queue) = (Instant::now(), SendQueue::start(1 << 20, RateLimiter::new(Some(100_000))));
        {
            let [first, second] = [1, 2].map(|position| add_connection(&queue, position).unwrap());
            first.wait_for_grant(100).await;
            assert_eq!((first.extend_grant(20_000), queue.get_used_bytes()), (20_100, 20_100));
            second.wait_for_grant(100).await;
            assert!(started_at.elapsed() >= Duration::from_millis(200));
        }
        assert_eq!(queue.get_used_bytes(), 0);
    }

    #[tokio::test]
    async fn serve_the_present_connections_of_a_shrunken_pool() {
        let queue = SendQueue::start(16 * CONNECTION_BYTES, RateLimiter::new(None));
        let slots = [(); 6].map(|()| add_connection(&queue, 1).unwrap());
        assert!(queue.resize_pool(i64::MIN) && add_connection(&queue, 1).is_none());
        assert!(slots[0].wait_for_grant(2 * CONNECTION_BYTES).now_or_never().is_some());
        let mut grant = pin!(slots[1].wait_for_grant(100));
        assert!((&mut grant).now_or_never().is_none());
        assert!(!queue.resize_pool(10 * CONNECTION_BYTES as i64) && add_connection(&queue, 1).is_some());
        grant.await;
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
