//! Runs the uploads and the fold on as few threads as their load needs. journal/upload-threads.md has the measurements.
//!
//! Tokio's own pool wakes an idle worker for almost every packet, and spreads the blocks over the caches of all its
//! cores. Here the tasks share one queue, and only *active* threads take from it. Thread 0 also drives the tasks'
//! sockets and timers, so a packet wakes no thread while that one is busy.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_task::{Runnable, Task};
use parking_lot::{Mutex, MutexGuard};
use procfs::FromRead;
use procfs::process::Schedstat;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::budget::BLOCKING_THREAD_LIMIT;

/// Thread 0 polls the sockets after it has run tasks for this long.
const BATCH_DURATION: Duration = Duration::from_micros(300);
const LOAD_INTERVAL: Duration = Duration::from_millis(20);
const UTILIZATION_INTERVAL: Duration = Duration::from_millis(500);
/// Threads are activated above this utilization of the active ones.
const MAX_UTILIZATION: f64 = 0.9;
/// Threads are deactivated as far as the others stay below this utilization.
const TARGET_UTILIZATION: f64 = 0.8;
/// A sleeping thread is woken once more than this many tasks wait for each running one.
const TASKS_PER_THREAD: usize = 1;
/// A site reports an aggregator as unreachable after 4 ping intervals.
const MAX_INTERVAL_FACTOR: f64 = 3.0;

/// The threads run until the process ends.
pub struct UploadThreads(Arc<Shared>);

struct Shared {
    runtime: Handle,
    wake_signals: Box<[Notify]>,
    state: Mutex<State>,
}

struct State {
    tasks: VecDeque<Runnable>,
    /// By thread index.
    is_running: Box<[bool]>,
    active_count: usize,
    /// The sum over the threads since their start.
    busy_time: Duration,
    /// The time and `busy_time` at the start of the load interval.
    interval_start: (Instant, Duration),
    /// The recent mean over all threads.
    utilization: f64,
    /// Other threads or processes leave thread 0 less CPU time than it needs, so more threads would not help.
    is_contended: bool,
    /// The fraction of the last `UTILIZATION_INTERVAL` for which thread 0 waited for a core.
    waiting_fraction: f64,
}

/// How long the current thread has run, and how long it has waited for a core.
struct SchedulingSample {
    taken_at: Instant,
    running_time: Duration,
    waiting_time: Duration,
}

impl SchedulingSample {
    /// Both times are 0 on a kernel without scheduler statistics.
    fn read_sample() -> Self {
        let times =
            Schedstat::from_file("/proc/thread-self/schedstat").map(|stat| [stat.sum_exec_runtime, stat.run_delay]);
        let [running_time, waiting_time] = times.unwrap_or_default().map(Duration::from_nanos);
        Self { taken_at: Instant::now(), running_time, waiting_time }
    }

    fn is_contended_since(&self, previous: &Self) -> bool {
        let running_time = self.running_time.saturating_sub(previous.running_time);
        let waiting_time = self.waiting_time.saturating_sub(previous.waiting_time);
        running_time.min(waiting_time) > (self.taken_at - previous.taken_at).mul_f64(1.0 - TARGET_UTILIZATION)
    }
}

impl UploadThreads {
    pub fn start(thread_count: usize) -> io::Result<Self> {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().max_blocking_threads(BLOCKING_THREAD_LIMIT).build()?;
        let shared = Arc::new(Shared {
            runtime: runtime.handle().clone(),
            wake_signals: (0..thread_count).map(|_| Notify::new()).collect(),
            state: Mutex::new(State {
                tasks: VecDeque::new(),
                is_running: vec![false; thread_count].into(),
                active_count: 1,
                busy_time: Duration::ZERO,
                interval_start: (Instant::now(), Duration::ZERO),
                utilization: 0.0,
                is_contended: false,
                waiting_fraction: 0.0,
            }),
        });
        // Dropping a runtime after a failed spawn would panic in an asynchronous caller.
        let runtime = &*Box::leak(Box::new(runtime));
        for index in 0..thread_count {
            let shared = shared.clone();
            std::thread::Builder::new().name(format!("upload-{index}")).spawn(move || match index {
                0 => runtime.block_on(shared.run_thread(index)),
                _ => shared.runtime.block_on(shared.run_thread(index)),
            })?;
        }
        Ok(Self(shared))
    }

    /// Returns the runtime with which the tasks' sockets should be registered.
    pub fn get_runtime(&self) -> &Handle {
        &self.0.runtime
    }

    /// Dropping the result cancels the task.
    pub fn spawn_task<T: Send + 'static>(&self, future: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let shared = self.0.clone();
        let (runnable, task) = async_task::spawn(future, move |runnable| {
            let mut state = shared.state.lock();
            state.tasks.push_back(runnable);
            shared.wake_thread(state);
        });
        runnable.schedule();
        task
    }

    /// Returns whether the CPU limits the ingress rate.
    pub fn is_saturated(&self) -> bool {
        self.0.state.lock().utilization > TARGET_UTILIZATION
    }

    /// Returns whether twice the work for each byte would, or would take the cores from other processes.
    pub fn is_busy(&self) -> bool {
        let state = self.0.state.lock();
        2.0 * state.utilization > TARGET_UTILIZATION || state.is_contended
    }

    /// Returns whether other processes, and not this one's speed, decide its rate.
    pub fn is_starved(&self) -> bool {
        self.0.state.lock().waiting_fraction > 1.0 - TARGET_UTILIZATION
    }

    /// While `is_starved`, leaves the wait for a core out of the period of `interval`. Ticks and pings cost CPU time for
    /// each connection, so at a fixed rate they would leave none for payloads.
    pub fn delay_next_tick(&self, interval: &mut tokio::time::Interval) {
        if self.is_starved() {
            let available_fraction = 1.0 - self.0.state.lock().waiting_fraction;
            interval.reset_after(interval.period().div_f64(available_fraction.max(1.0 / MAX_INTERVAL_FACTOR)));
        }
    }

    /// Returns the mean over all threads, active or not. It includes the time for which they waited for a core.
    pub fn get_busy_time(&self) -> Duration {
        self.0.state.lock().busy_time / self.0.wake_signals.len() as u32
    }
}

impl Shared {
    /// Wakes the first sleeping active thread, if the queue is too long for the running ones.
    fn wake_thread(&self, mut state: MutexGuard<State>) {
        let active = &state.is_running[..state.active_count];
        if state.tasks.len() > TASKS_PER_THREAD * active.iter().filter(|is_running| **is_running).count()
            && let Some(index) = active.iter().position(|is_running| !is_running)
        {
            state.is_running[index] = true;
            drop(state);
            self.wake_signals[index].notify_one();
        }
    }

    /// After `None`, the thread counts as sleeping.
    fn take_task(&self, thread_index: usize) -> Option<Runnable> {
        let mut state = self.state.lock();
        let task = if thread_index < state.active_count { state.tasks.pop_front() } else { None };
        if task.is_none() {
            state.is_running[thread_index] = false;
            self.wake_thread(state);
        }
        task
    }

    async fn run_thread(&self, thread_index: usize) {
        let mut sample = SchedulingSample::read_sample();
        loop {
            self.wake_signals[thread_index].notified().await;
            let mut is_running = true;
            while is_running {
                let started_at = Instant::now();
                while is_running && started_at.elapsed() < BATCH_DURATION && tokio::task::coop::has_budget_remaining() {
                    is_running = self.take_task(thread_index).map(Runnable::run).is_some();
                }
                if is_running {
                    tokio::task::yield_now().await;
                }
                self.state.lock().record_batch(started_at, Instant::now());
                if thread_index == 0 && started_at - sample.taken_at >= UTILIZATION_INTERVAL {
                    let previous = std::mem::replace(&mut sample, SchedulingSample::read_sample());
                    let mut state = self.state.lock();
                    state.is_contended = sample.is_contended_since(&previous);
                    let waiting_time = sample.waiting_time.saturating_sub(previous.waiting_time);
                    state.waiting_fraction = waiting_time.div_duration_f64(sample.taken_at - previous.taken_at);
                }
            }
        }
    }
}

impl State {
    fn record_batch(&mut self, started_at: Instant, now: Instant) {
        self.busy_time += now - started_at;
        let elapsed = now - self.interval_start.0;
        if elapsed >= LOAD_INTERVAL {
            let busy_count = (self.busy_time - self.interval_start.1).div_duration_f64(elapsed);
            let is_saturated = busy_count > MAX_UTILIZATION * self.active_count as f64;
            let max_count = if is_saturated { self.is_running.len() } else { self.active_count };
            self.active_count = max_count.min((busy_count / TARGET_UTILIZATION) as usize + 1);
            let weight = elapsed.div_duration_f64(UTILIZATION_INTERVAL).min(1.0);
            self.utilization += weight * (busy_count / self.is_running.len() as f64 - self.utilization);
            self.interval_start = (now, self.busy_time);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn follow_the_load() {
        let threads = UploadThreads::start(4).unwrap();
        let mut state = threads.0.state.lock();
        for (busy_count, expected) in [(0.85, 1), (1.0, 2), (0.85, 2), (2.0, 3), (3.0, 4), (4.0, 4), (2.0, 3), (0.1, 1)]
        {
            let now = state.interval_start.0 + LOAD_INTERVAL;
            state.record_batch(now - LOAD_INTERVAL.mul_f64(busy_count), now);
            assert_eq!(state.active_count, expected, "busy_count={busy_count}");
        }
    }

    #[test]
    fn report_contention_only_for_a_busy_thread_that_waits() {
        let started_at = Instant::now();
        let build_sample = |milliseconds: [u64; 3]| {
            let [elapsed, running_time, waiting_time] = milliseconds.map(Duration::from_millis);
            SchedulingSample { taken_at: started_at + elapsed, running_time, waiting_time }
        };
        for (milliseconds, expected) in [([500, 250, 200], true), ([500, 480, 10], false), ([500, 20, 300], false)] {
            assert_eq!(
                build_sample(milliseconds).is_contended_since(&build_sample([0; 3])),
                expected,
                "{milliseconds:?}"
            );
        }
    }

    #[tokio::test]
    async fn use_every_thread_under_load_and_then_only_the_first() {
        let (threads, names) = (UploadThreads::start(3).unwrap(), Arc::new(Mutex::new(HashSet::new())));
        let get_thread_name = || std::thread::current().name().unwrap().to_owned();
        let tasks = (0..16).map(|_| {
            let names = names.clone();
            threads.spawn_task(async move {
                while names.lock().len() < 3 {
                    names.lock().insert(get_thread_name());
                    std::thread::sleep(BATCH_DURATION);
                    tokio::task::yield_now().await;
                }
            })
        });
        futures::future::join_all(tasks).await;
        while threads.0.state.lock().active_count > 1 {
            threads.spawn_task(async { tokio::time::sleep(LOAD_INTERVAL).await }).await;
        }
        assert_eq!(*names.lock(), ["upload-0", "upload-1", "upload-2"].map(String::from).into());
    }
}
