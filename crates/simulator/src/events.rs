//! Virtual time, processes and the network between them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::HashMap;
use rand::Rng;
use slab::Slab;

use crate::Simulation;

/// Virtual time counts microseconds.
pub const MILLISECOND: u64 = 1000;
pub const SECOND: u64 = 1000 * MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Process {
    /// The operator and the source of faults. It never fails.
    Operator,
    /// The leader of one term.
    Leader(u64),
    Aggregator(usize),
    Site(usize),
}

pub(crate) type Handler = Box<dyn FnOnce(&mut Simulation)>;

struct Event {
    process: Process,
    crash_count: u64,
    run: Handler,
}

#[derive(Clone, Copy, Default)]
struct ProcessState {
    /// A crash cancels the events that were scheduled before it.
    crash_count: u64,
    paused_until: u64,
}

#[derive(Clone, Copy, Default)]
struct Link {
    blocked_until: u64,
    /// The arrival of the last message of a connection, which later ones cannot overtake.
    last_arrival: u64,
}

#[derive(Default)]
pub(crate) struct EventQueue {
    pub now: u64,
    next_id: u64,
    /// The time, the ID and the key in `events` of each event.
    queue: BinaryHeap<Reverse<(u64, u64, usize)>>,
    events: Slab<Event>,
    processes: HashMap<Process, ProcessState>,
    links: HashMap<(Process, Process), Link>,
}

impl EventQueue {
    /// Returns a number that no earlier call returned.
    pub fn create_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    pub fn get_now_ms(&self) -> u64 {
        self.now / MILLISECOND
    }

    pub fn schedule(&mut self, process: Process, delay: u64, run: impl FnOnce(&mut Simulation) + 'static) {
        let crash_count = self.processes.entry(process).or_default().crash_count;
        let id = self.create_id();
        let key = self.events.insert(Event { process, crash_count, run: Box::new(run) });
        self.queue.push(Reverse((self.now + delay, id, key)));
    }

    pub fn crash_process(&mut self, process: Process) {
        let state = self.processes.entry(process).or_default();
        *state = ProcessState { crash_count: state.crash_count + 1, paused_until: 0 };
    }

    pub fn pause_process(&mut self, process: Process, duration: u64) {
        let state = self.processes.entry(process).or_default();
        state.paused_until = state.paused_until.max(self.now + duration);
    }

    pub fn is_paused(&self, process: Process) -> bool {
        self.processes.get(&process).is_some_and(|state| self.now < state.paused_until)
    }

    /// Blocks one direction.
    pub fn block_link(&mut self, source: Process, destination: Process, duration: u64) {
        let link = self.links.entry((source, destination)).or_default();
        link.blocked_until = link.blocked_until.max(self.now + duration);
    }

    pub fn is_blocked(&self, source: Process, destination: Process) -> bool {
        self.links.get(&(source, destination)).is_some_and(|link| self.now < link.blocked_until)
    }
}

/// Queues `duration` of work behind the work that ends at `busy_until`, and returns the time until it is done.
pub(crate) fn reserve_time(busy_until: &mut u64, now: u64, duration: u64) -> u64 {
    *busy_until = now.max(*busy_until) + duration;
    *busy_until - now
}

impl Simulation {
    pub(crate) fn get_byte_scale(&self) -> u64 {
        self.workload.as_ref().map_or(1, |workload| workload.byte_scale)
    }

    pub(crate) fn compute_transfer_time(&self, byte_count: usize, rate: u64) -> u64 {
        (byte_count as f64 * (self.get_byte_scale() * SECOND) as f64 / rate as f64).round() as u64
    }

    pub(crate) fn draw_path_latency(&mut self, source: Process, destination: Process) -> u64 {
        self.draw_latency() + (self.get_round_trip(source) + self.get_round_trip(destination)) / 2
    }

    pub(crate) fn draw_latency(&mut self) -> u64 {
        self.random.random_range(self.config.max_latency / 10..=self.config.max_latency)
    }

    /// Returns false once the faults have stopped.
    pub(crate) fn draw_fault(&mut self, probability: f64) -> bool {
        self.is_faulty && self.random.random_bool(probability)
    }

    /// Sends a message that can be lost or overtaken.
    pub(crate) fn send_datagram(
        &mut self,
        source: Process,
        destination: Process,
        deliver: impl FnOnce(&mut Simulation) + 'static,
    ) {
        if self.draw_fault(self.config.message_loss_probability) {
            [source, destination].into_iter().for_each(|process| self.record_lost_message(process));
        } else if !self.events.is_blocked(source, destination) {
            self.record_delivered_message(destination);
            let latency = self.draw_path_latency(source, destination);
            self.events.schedule(destination, latency, deliver);
        }
    }

    /// Sends a message of a connection. A partition delays it, and it keeps its order.
    pub(crate) fn send_in_order(
        &mut self,
        source: Process,
        destination: Process,
        deliver: impl FnOnce(&mut Simulation) + 'static,
    ) {
        let latency = self.draw_path_latency(source, destination);
        self.send_with_latency(source, destination, latency, deliver);
    }

    pub(crate) fn send_with_latency(
        &mut self,
        source: Process,
        destination: Process,
        latency: u64,
        deliver: impl FnOnce(&mut Simulation) + 'static,
    ) {
        let now = self.events.now;
        let link = self.events.links.entry((source, destination)).or_default();
        link.last_arrival = link.last_arrival.max(link.blocked_until.max(now) + latency);
        let delay = link.last_arrival - now;
        self.events.schedule(destination, delay, deliver);
    }

    pub(crate) fn print_trace(&self, describe: impl FnOnce() -> String) {
        if self.config.is_traced {
            println!("{:>9.3} {}", self.events.now as f64 / SECOND as f64, describe());
        }
    }

    pub fn run_for(&mut self, duration: u64) {
        let end = self.events.now + duration;
        while let Some(&Reverse((time, id, key))) = self.events.queue.peek().filter(|next| next.0.0 <= end) {
            self.events.queue.pop();
            let event = self.events.events.remove(key);
            self.events.now = time;
            let state = self.events.processes[&event.process];
            if state.crash_count != event.crash_count {
                continue;
            }
            if time < state.paused_until {
                self.events.queue.push(Reverse((state.paused_until, id, self.events.events.insert(event))));
            } else {
                self.statistics.event_count += 1;
                (event.run)(self);
            }
        }
        self.events.now = end;
    }

    /// Panics if `condition` does not hold within `timeout`.
    pub fn run_until(&mut self, description: &str, timeout: u64, condition: impl Fn(&Self) -> bool) {
        let end = self.events.now + timeout;
        while !condition(self) {
            if self.events.now >= end {
                self.trace_stalled_state();
                panic!("no progress: timeout before {description}");
            }
            self.run_for(100 * MILLISECOND);
        }
    }
}
