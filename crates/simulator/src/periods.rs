//! Consecutive periods of a large fleet whose links vary, for the tests of placement.

use rand::Rng;
use shardfold_core::protocol::control::Request;

use crate::Simulation;
use crate::config::parse_aggregator_index;
use crate::events::Process;

impl Simulation {
    /// Returns how many slices each aggregator owns.
    pub fn count_owned_slices(&self) -> Vec<usize> {
        let mut counts = vec![0; self.aggregators.len()];
        self.get_state().get_shards().iter().for_each(|shard| counts[parse_aggregator_index(&shard.owner)] += 1);
        counts
    }

    pub fn set_uplink_rates(&mut self, rates: Vec<u64>) {
        self.config.uplink_rates = rates;
    }

    /// Redraws each ingress rate after every `interval`, within `fraction` of its value in `mean_rates`.
    pub fn vary_ingress_rates(&mut self, mean_rates: Vec<u64>, fraction: f64, interval: u64) {
        for (rate, &mean_rate) in self.config.ingress_rates.iter_mut().zip(&mean_rates) {
            *rate = (mean_rate as f64 * (1.0 + fraction * self.random.random_range(-1.0..1.0))) as u64;
        }
        self.events.schedule(Process::Operator, interval, move |simulation| {
            simulation.vary_ingress_rates(mean_rates, fraction, interval)
        });
    }

    /// Publishes a model through the first site's uplink.
    pub fn run_publish(&mut self, timeout: u64) {
        let (previous, request_id) = (self.history.get_last_round(), self.random.random());
        self.call_as_operator(Request::OpenPublish { request_id, is_f32: false });
        self.run_until("the publish ends", timeout, |simulation| {
            simulation.history.get_last_round() > previous && simulation.get_state().get_live_round().is_none()
        });
    }
}
