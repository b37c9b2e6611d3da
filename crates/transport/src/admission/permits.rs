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
/// The admitted handshakes of one class that the server's runtime has not started yet. This admits them at the rate that
/// the processors allow, and bounds how long they delay the runtime's other tasks.
const MAX_UNSTARTED_COUNT: usize = 64;
/// The concurrency that is assumed for a class whose permits the higher classes hold.
const MIN_ASSUMED_HANDSHAKE_COUNT: u32 = 10;

/// Counts a socket until it is dropped.
pub type Permit = OwnedSemaphorePermit;

struct ClassLoad {
    handshake_count: u32,
    /// How long a successful handshake holds its permit.
    mean_hold_time: Duration,
    /// When the handshakes of all refused connections could be finished.
    drained_at: Instant,
}

struct ClassState {
    /// The free sockets that only higher classes may take.
    reserved_socket_count: usize,
    /// The lower classes take these permits too.
    handshakes: Arc<Semaphore>,
    starts: Arc<Semaphore>,
    load: Mutex<ClassLoad>,
    /// Signals the refusal of a connection of this class or a higher one.
    refusal_signal: Notify,
}

pub(super) struct Capacity {
    sockets: Arc<Semaphore>,
    classes: [Arc<ClassState>; 3],
}

async fn acquire_permit(semaphore: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    semaphore.clone().acquire_owned().await.expect("the semaphores are never closed")
}

impl Capacity {
    /// The classes have their shares of `socket_count`, and any of them may take the `spare_socket_count`.
    pub fn new(handshake_count: usize, socket_count: usize, spare_socket_count: usize) -> Self {
        let create_state = |class: TrafficClass| {
            let load = ClassLoad { handshake_count: 0, mean_hold_time: INITIAL_HOLD_TIME, drained_at: Instant::now() };
            Arc::new(ClassState {
                reserved_socket_count: socket_count - class.compute_share(socket_count),
                handshakes: Arc::new(Semaphore::new(class.compute_share(handshake_count))),
                starts: Arc::new(Semaphore::new(MAX_UNSTARTED_COUNT)),
                load: Mutex::new(load),
                refusal_signal: Notify::new(),
            })
        };
        let sockets = Arc::new(Semaphore::new(socket_count + spare_socket_count));
        Self { sockets, classes: TrafficClass::ALL.map(create_state) }
    }

    pub fn count_free_sockets(&self) -> usize {
        self.sockets.available_permits()
    }

    /// Only one thread calls it.
    pub fn try_acquire_socket(&self, class: TrafficClass) -> Option<Permit> {
        let has_space = self.count_free_sockets() > self.classes[class as usize].reserved_socket_count;
        has_space.then(|| self.sockets.clone().try_acquire_owned().ok())?
    }

    pub async fn acquire_handshake(&self, class: TrafficClass) -> HandshakePermit {
        let state = self.classes[class as usize].clone();
        let (start_permit, mut permits) = (Some(acquire_permit(&state.starts).await), Vec::new());
        for state in self.classes[..=class as usize].iter().rev() {
            permits.push(acquire_permit(&state.handshakes).await);
        }
        state.load.lock().handshake_count += 1;
        HandshakePermit { state, acquired_at: Instant::now(), has_succeeded: false, start_permit, _permits: permits }
    }

    /// Returns the retry delay. Each refusal adds the time between two handshakes, so that the refused connections return
    /// at the rate at which this node finishes handshakes.
    pub fn record_refusal(&self, class: TrafficClass) -> Duration {
        self.classes[class as usize..].iter().for_each(|state| state.refusal_signal.notify_waiters());
        let (mut load, now) = (self.classes[class as usize].load.lock(), Instant::now());
        let interval = load.mean_hold_time / load.handshake_count.max(MIN_ASSUMED_HANDSHAKE_COUNT);
        let retry_delay = (load.drained_at - now + interval).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        load.drained_at = now + retry_delay;
        retry_delay
    }
}

/// Allows one handshake. The next connection is admitted when it is dropped.
pub struct HandshakePermit {
    state: Arc<ClassState>,
    acquired_at: Instant,
    has_succeeded: bool,
    start_permit: Option<OwnedSemaphorePermit>,
    _permits: Vec<OwnedSemaphorePermit>,
}

impl HandshakePermit {
    /// Runs `handshake`, unless its peer stalls while other connections are refused.
    pub async fn run_handshake<T>(&mut self, handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        self.start_permit = None;
        let result = tokio::select! {
            biased;
            result = handshake => result,
            () = self.wait_for_preemption() => {
                let message = format!("the handshake stalled for {:?}", self.acquired_at.elapsed());
                Err(io::Error::new(io::ErrorKind::TimedOut, message))
            }
        };
        self.has_succeeded = result.is_ok();
        result
    }

    async fn wait_for_preemption(&self) {
        let get_stall_time = || MIN_STALL_TIME.max(STALL_FACTOR * self.state.load.lock().mean_hold_time);
        let started_at = Instant::now();
        while let Some(remaining_time) = get_stall_time().checked_sub(started_at.elapsed()) {
            tokio::time::sleep(remaining_time).await;
            self.state.refusal_signal.notified().await;
        }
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
        let mut load = self.state.load.lock();
        load.handshake_count -= 1;
        if self.has_succeeded {
            let total_time = load.mean_hold_time * (HOLD_TIME_SAMPLE_COUNT - 1) + self.acquired_at.elapsed();
            load.mean_hold_time = total_time / HOLD_TIME_SAMPLE_COUNT;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use futures::FutureExt;

    use super::*;

    const RISING_CLASSES: [TrafficClass; 3] = [TrafficClass::Reader, TrafficClass::Site, TrafficClass::Cluster];

    fn acquire_handshakes(capacity: &Capacity, class: TrafficClass) -> Vec<HandshakePermit> {
        from_fn(|| capacity.acquire_handshake(class).now_or_never()).collect()
    }

    #[test]
    fn reserve_permits_for_the_higher_classes() {
        let capacity = Capacity::new(16, 32, 100);
        let sockets = RISING_CLASSES.map(|class| from_fn(|| capacity.try_acquire_socket(class)).collect::<Vec<_>>());
        assert_eq!(sockets.each_ref().map(Vec::len), [120, 8, 4]);
        let handshakes = RISING_CLASSES.map(|class| acquire_handshakes(&capacity, class));
        assert_eq!(handshakes.each_ref().map(Vec::len), [10, 4, 2]);
        drop(handshakes);
        assert_eq!(acquire_handshakes(&capacity, TrafficClass::Cluster).len(), 16);
    }

    #[tokio::test]
    async fn admit_handshakes_only_as_fast_as_they_start() {
        let capacity = Capacity::new(1000, 1000, 0);
        let acquire_all = || tokio::task::unconstrained(async { acquire_handshakes(&capacity, TrafficClass::Site) });
        let mut permits = acquire_all().await;
        assert_eq!(permits.len(), MAX_UNSTARTED_COUNT);
        permits[0].run_handshake(async { Ok(()) }).await.unwrap();
        assert_eq!(acquire_all().await.len(), 1);
    }

    #[test]
    fn spread_retries_at_the_handshake_rate() {
        // 10 handshakes of 100 ms at once are 100 per second.
        let (capacity, started_at) = (Capacity::new(10, 10, 0), Instant::now());
        let delays: Vec<_> = (0..10_000).map(|_| capacity.record_refusal(TrafficClass::Cluster)).collect();
        let expected = MIN_RETRY_DELAY + Duration::from_secs(3);
        assert!(delays[300] <= expected && delays[300] + started_at.elapsed() >= expected, "{:?}", delays[300]);
        assert_eq!(delays.into_iter().max(), Some(MAX_RETRY_DELAY));
        assert_eq!(capacity.record_refusal(TrafficClass::Site), MIN_RETRY_DELAY);
    }
}
