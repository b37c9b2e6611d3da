//! The permits for pending sockets and handshakes, and the retry delay of a connection that gets none.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use super::TrafficClass;

/// A handshake that has taken this long, and `STALL_FACTOR` times the mean, ends when another connection is refused.
const MIN_STALL_TIME: Duration = Duration::from_secs(2);
const STALL_FACTOR: u32 = 4;
const INITIAL_HOLD_TIME: Duration = Duration::from_millis(100);
/// The weight of one sample in the moving average of the hold time is the inverse of this.
const HOLD_TIME_SAMPLE_COUNT: u32 = 32;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);

/// One semaphore for each class. A connection takes a permit of its own class and of each higher one.
struct PriorityPool([Arc<Semaphore>; 3]);

/// Counts a connection in a pool until it is dropped.
pub struct Permit {
    _permits: Vec<OwnedSemaphorePermit>,
}

impl PriorityPool {
    fn new(total_count: usize) -> Self {
        Self(TrafficClass::ALL.map(|class| Arc::new(Semaphore::new(class.compute_share(total_count)))))
    }

    fn iterate_semaphores(&self, class: TrafficClass) -> impl Iterator<Item = Arc<Semaphore>> {
        self.0[..=class as usize].iter().rev().cloned()
    }

    fn try_acquire_permit(&self, class: TrafficClass) -> Option<Permit> {
        let permits = self.iterate_semaphores(class).map(|semaphore| semaphore.try_acquire_owned().ok());
        Some(Permit { _permits: permits.collect::<Option<_>>()? })
    }

    async fn acquire_permit(&self, class: TrafficClass) -> Permit {
        let mut permits = Vec::new();
        for semaphore in self.iterate_semaphores(class) {
            permits.push(semaphore.acquire_owned().await.expect("the semaphores are never closed"));
        }
        Permit { _permits: permits }
    }
}

struct ClassLoad {
    /// How long a successful handshake holds its permit.
    mean_hold_time: Duration,
    /// When the handshakes of all refused connections could be finished.
    drained_at: Instant,
}

pub(super) struct Capacity {
    handshake_count: usize,
    sockets: PriorityPool,
    handshakes: PriorityPool,
    loads: [Mutex<ClassLoad>; 3],
    /// Signals the refusal of a connection of this class or a higher one.
    refusal_signals: [Notify; 3],
}

impl Capacity {
    pub fn new(handshake_count: usize, socket_count: usize) -> Self {
        let create_load = |_| Mutex::new(ClassLoad { mean_hold_time: INITIAL_HOLD_TIME, drained_at: Instant::now() });
        Self {
            handshake_count,
            sockets: PriorityPool::new(socket_count),
            handshakes: PriorityPool::new(handshake_count),
            loads: TrafficClass::ALL.map(create_load),
            refusal_signals: Default::default(),
        }
    }

    pub fn count_free_sockets(&self) -> usize {
        self.sockets.0[TrafficClass::Cluster as usize].available_permits()
    }

    pub fn try_acquire_socket(&self, class: TrafficClass) -> Option<Permit> {
        self.sockets.try_acquire_permit(class)
    }

    pub async fn acquire_handshake(self: &Arc<Self>, class: TrafficClass) -> HandshakePermit {
        let _permit = self.handshakes.acquire_permit(class).await;
        HandshakePermit { capacity: self.clone(), class, acquired_at: Instant::now(), has_succeeded: false, _permit }
    }

    /// Returns the retry delay. Each refusal adds the time of one handshake, so that the refused connections return at
    /// the rate at which this node finishes handshakes.
    pub fn record_refusal(&self, class: TrafficClass) -> Duration {
        self.refusal_signals[class as usize..].iter().for_each(Notify::notify_waiters);
        let (mut load, now) = (self.loads[class as usize].lock(), Instant::now());
        let interval = load.mean_hold_time / class.compute_share(self.handshake_count) as u32;
        let retry_delay = (load.drained_at - now + interval).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        load.drained_at = now + retry_delay;
        retry_delay
    }
}

/// Allows one handshake. The next connection is admitted when it is dropped.
pub struct HandshakePermit {
    capacity: Arc<Capacity>,
    class: TrafficClass,
    acquired_at: Instant,
    has_succeeded: bool,
    _permit: Permit,
}

impl HandshakePermit {
    /// Runs `handshake`, unless its peer stalls while other connections are refused.
    pub async fn run_handshake<T>(&mut self, handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let index = self.class as usize;
        let stall_time = MIN_STALL_TIME.max(STALL_FACTOR * self.capacity.loads[index].lock().mean_hold_time);
        let preemption = async {
            tokio::time::sleep(stall_time).await;
            self.capacity.refusal_signals[index].notified().await;
        };
        let result = tokio::select! {
            biased;
            result = handshake => result,
            () = preemption => {
                Err(io::Error::new(io::ErrorKind::TimedOut, format!("the handshake stalled for {stall_time:?}")))
            }
        };
        self.has_succeeded = result.is_ok();
        result
    }

    /// Keeps the permit for `delay`, which lowers the rate at which its class is admitted.
    pub fn release_after(self, delay: Duration) {
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            drop(self);
        });
    }
}

impl Drop for HandshakePermit {
    fn drop(&mut self) {
        if self.has_succeeded {
            let mean_time = &mut self.capacity.loads[self.class as usize].lock().mean_hold_time;
            *mean_time =
                (*mean_time * (HOLD_TIME_SAMPLE_COUNT - 1) + self.acquired_at.elapsed()) / HOLD_TIME_SAMPLE_COUNT;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_permits_for_the_higher_classes() {
        let pool = PriorityPool::new(16);
        let acquire_all = |class| std::iter::from_fn(|| pool.try_acquire_permit(class)).collect::<Vec<_>>();
        let permits = [TrafficClass::Reader, TrafficClass::Site, TrafficClass::Cluster].map(acquire_all);
        assert_eq!(permits.each_ref().map(Vec::len), [10, 4, 2]);
        drop(permits);
        assert_eq!(acquire_all(TrafficClass::Cluster).len(), 16);
    }

    #[test]
    fn spread_retries_at_the_handshake_rate() {
        // 10 handshakes of 100 ms at once are 100 per second.
        let (capacity, started_at) = (Capacity::new(10, 10), Instant::now());
        let delays: Vec<_> = (0..10_000).map(|_| capacity.record_refusal(TrafficClass::Cluster)).collect();
        let expected = MIN_RETRY_DELAY + Duration::from_secs(3);
        assert!(delays[300] <= expected && delays[300] + started_at.elapsed() >= expected, "{:?}", delays[300]);
        assert_eq!(delays.into_iter().max(), Some(MAX_RETRY_DELAY));
        assert_eq!(capacity.record_refusal(TrafficClass::Site), MIN_RETRY_DELAY);
    }
}
