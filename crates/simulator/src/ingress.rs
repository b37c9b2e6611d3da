//! An aggregator's ingress link, which its connections share fairly, as TCP connections do.
//!
//! A lost packet delays its message and the later ones of its connection until the retransmission. There is no
//! congestion window.

use std::collections::BTreeMap;

use foldhash::HashMap;
use rand::Rng;
use shardfold_core::sum_name::SumKey;

use crate::Simulation;
use crate::events::{Handler, MILLISECOND, Process};

/// The link drops packets while its queue takes longer than this to drain.
const MAX_QUEUE_DELAY: u64 = 2 * MILLISECOND;
/// Linux's minimum retransmission timeout, which recovers a loss that no later packet reveals.
const RETRANSMISSION_TIMEOUT: u64 = 200 * MILLISECOND;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Flow {
    Site(usize),
    Copy(SumKey),
}

#[derive(Default)]
struct FlowState {
    tag: u64,
    /// No message is delivered before this time.
    recovered_at: u64,
}

/// A self-clocked fair queue. A message's tag is its flow's previous tag, or the link's if that is higher, plus its size.
#[derive(Default)]
pub(crate) struct Ingress {
    /// The flow, the size and the receiver of each waiting message, by tag and ID.
    messages: BTreeMap<(u64, u64), (Flow, usize, Handler)>,
    flows: HashMap<Flow, FlowState>,
    queued_bytes: usize,
    link_tag: u64,
    is_busy: bool,
}

impl Simulation {
    /// Runs `deliver` once `byte_count` bytes have passed the link, after the earlier messages of `flow`.
    pub(crate) fn pass_ingress(
        &mut self,
        index: usize,
        flow: Flow,
        byte_count: usize,
        deliver: impl FnOnce(&mut Simulation) + 'static,
    ) {
        let ingress = &mut self.aggregators[index].memory.ingress;
        ingress.queued_bytes += byte_count;
        let tag = &mut ingress.flows.entry(flow).or_default().tag;
        *tag = ingress.link_tag.max(*tag) + byte_count as u64;
        ingress.messages.insert((*tag, self.events.create_id()), (flow, byte_count, Box::new(deliver)));
        if !ingress.is_busy {
            self.receive_next_message(index);
        }
    }

    fn receive_next_message(&mut self, index: usize) {
        let ingress = &mut self.aggregators[index].memory.ingress;
        ingress.is_busy = !ingress.messages.is_empty();
        let Some(((tag, _), (flow, byte_count, deliver))) = ingress.messages.pop_first() else { return };
        ingress.link_tag = tag;
        ingress.queued_bytes -= byte_count;
        let link_time = self.compute_transfer_time(byte_count, self.config.ingress_rates[index]);
        self.aggregators[index].memory.load.link_busy_time += link_time;
        let costs = self.get_scaled_costs();
        let cpu_seconds = if byte_count == 0 { 0.0 } else { costs.block + costs.received_byte * byte_count as f64 };
        let delay = link_time.max(self.reserve_cpu_time(index, cpu_seconds));
        let (process, recovered_at) = (Process::Aggregator(index), self.draw_packet_loss(index, flow, byte_count));
        self.events.schedule(process, delay, move |simulation| {
            simulation.aggregators[index].memory.ingress_bytes += byte_count as u64;
            match recovered_at.checked_sub(simulation.events.now) {
                Some(delay) => simulation.events.schedule(process, delay, deliver),
                None => deliver(simulation),
            }
            simulation.receive_next_message(index);
        });
    }

    /// Decides whether the message that passes the link now loses a packet. Returns when its flow has recovered.
    fn draw_packet_loss(&mut self, index: usize, flow: Flow, byte_count: usize) -> u64 {
        let (Some(workload), Flow::Site(site)) = (&self.workload, flow) else { return 0 };
        let queued_bytes = self.aggregators[index].memory.ingress.queued_bytes;
        let is_congested = self.compute_transfer_time(queued_bytes, self.config.ingress_rates[index]) > MAX_QUEUE_DELAY;
        let round_trip = self.get_round_trip(Process::Site(site));
        let ingress = &mut self.aggregators[index].memory.ingress;
        let state = ingress.flows.get_mut(&flow).expect("pass_ingress added the flow");
        if is_congested
            && byte_count > 0
            && round_trip > 0
            && self.random.random_bool(workload.hardware.congestion_loss)
        {
            let timeout = if state.tag == ingress.link_tag { RETRANSMISSION_TIMEOUT } else { 0 };
            state.recovered_at = state.recovered_at.max(self.events.now + round_trip + timeout);
        }
        state.recovered_at
    }
}
