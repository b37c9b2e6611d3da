//! Gives responses their turns on the coordinator's link, in the order of their arrival.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_transport::{read_round_trip, read_tcp_info};
use tokio::net::TcpStream;
use tokio::sync::{Mutex as AsyncMutex, Notify};
use tokio::time::{Instant, sleep};

use super::flow_limit::FlowLimit;

/// A turn ends after this long without an acknowledgment.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(25);

struct State {
    limit: FlowLimit,
    running_count: usize,
    /// The sum over the running turns.
    round_trip_sum: Duration,
}

pub struct Turns {
    state: Mutex<State>,
    /// The first waiting response holds it.
    queue: AsyncMutex<()>,
    changed: Notify,
}

impl Default for Turns {
    fn default() -> Self {
        let state = State { limit: FlowLimit::new(Instant::now()), running_count: 0, round_trip_sum: Duration::ZERO };
        Self { state: state.into(), queue: AsyncMutex::default(), changed: Notify::new() }
    }
}

pub struct Turn<'a> {
    turns: &'a Turns,
    socket: &'a TcpStream,
    round_trip: Duration,
    acknowledged_bytes: u64,
}

impl Turns {
    /// Cancel safe.
    pub async fn wait_for_turn<'a>(&'a self, socket: &'a TcpStream) -> io::Result<Turn<'a>> {
        let (_first, has_waited) = match self.queue.try_lock() {
            Ok(guard) => (guard, false),
            Err(_) => (self.queue.lock().await, true),
        };
        let is_full = |state: &State| state.running_count >= state.limit.flow_count;
        if !has_waited && self.state.lock().running_count == 0 {
            // The next sites may be faster than the last ones.
            self.state.lock().limit = FlowLimit::new(Instant::now());
        }
        while is_full(&self.state.lock()) {
            self.changed.notified().await;
        }
        let (round_trip, acknowledged_bytes) = (read_round_trip(socket)?, read_tcp_info(socket)?.tcpi_bytes_acked);
        let mut state = self.state.lock();
        state.running_count += 1;
        state.round_trip_sum += round_trip;
        Ok(Turn { turns: self, socket, round_trip, acknowledged_bytes })
    }
}

impl Turn<'_> {
    /// Ends the turn once the site has acknowledged what was sent, has stopped reading, or has stalled.
    pub async fn run_until_acknowledged(mut self) -> io::Result<()> {
        let (started_at, mut progressed_at) = (Instant::now(), Instant::now());
        loop {
            sleep((started_at.elapsed() / 8).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
            let (info, now) = (read_tcp_info(self.socket)?, Instant::now());
            let byte_count =
                info.tcpi_bytes_acked - std::mem::replace(&mut self.acknowledged_bytes, info.tcpi_bytes_acked);
            progressed_at = if byte_count > 0 { now } else { progressed_at };
            self.record_progress(byte_count, now);
            // The peer may delay the acknowledgment of one segment.
            if info.tcpi_unacked <= 1 || now - progressed_at >= STALL_TIMEOUT {
                return Ok(());
            }
        }
    }

    fn record_progress(&self, byte_count: u64, now: Instant) {
        let is_any_waiting = self.turns.queue.try_lock().is_err();
        let mut state = self.turns.state.lock();
        let (round_trip, flow_count) = (state.round_trip_sum / state.running_count as u32, state.limit.flow_count);
        state.limit.record_progress(byte_count, round_trip, is_any_waiting, now);
        if state.limit.flow_count > flow_count {
            self.turns.changed.notify_one();
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut state = self.turns.state.lock();
        state.running_count -= 1;
        state.round_trip_sum -= self.round_trip;
        self.turns.changed.notify_one();
    }
}
