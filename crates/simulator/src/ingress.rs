//! An aggregator's ingress link, which its connections share fairly, as TCP connections do.

use std::collections::BTreeMap;

use foldhash::HashMap;
use shardfold_core::chain::SumKey;

use crate::Simulation;
use crate::events::{Handler, Process};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Flow {
    Site(usize),
    Copy(SumKey),
}

/// A self-clocked fair queue. A message's tag is its flow's previous tag, or the link's if that is higher, plus its size.
#[derive(Default)]
pub(crate) struct Ingress {
    /// The size and the receiver of each waiting message, by tag and ID.
    messages: BTreeMap<(u64, u64), (usize, Handler)>,
    flow_tags: HashMap<Flow, u64>,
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
        let tag = ingress.flow_tags.entry(flow).or_default();
        *tag = ingress.link_tag.max(*tag) + byte_count as u64;
        ingress.messages.insert((*tag, self.events.create_id()), (byte_count, Box::new(deliver)));
        if !ingress.is_busy {
            self.receive_next_message(index);
        }
    }

    fn receive_next_message(&mut self, index: usize) {
        let ingress = &mut self.aggregators[index].memory.ingress;
        ingress.is_busy = !ingress.messages.is_empty();
        let Some(((tag, _), (byte_count, deliver))) = ingress.messages.pop_first() else { return };
        ingress.link_tag = tag;
        let delay = self.compute_transfer_time(byte_count, self.config.ingress_rates[index]);
        self.events.schedule(Process::Aggregator(index), delay, move |simulation| {
            simulation.aggregators[index].memory.ingress_bytes += byte_count as u64;
            deliver(simulation);
            simulation.receive_next_message(index);
        });
    }
}
