//! The cluster and the workload of one run.

use std::sync::Arc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use shardfold_core::fold::Limits;
use shardfold_core::geometry::VectorSpec;
use shardfold_core::ids::{NodeName, SiteId};
use shardfold_core::layout::{LaneType, Layout, TensorSpec};
use shardfold_core::protocol::control::RoundOptions;
use shardfold_core::settings::{ClusterSettings, Genesis, NodeRole, NodeSpec, SpoolPolicy};
use shardfold_core::update_kind::UpdateKind;

use crate::events::{MILLISECOND, SECOND};

/// Times are in microseconds and rates in bytes per second.
#[derive(Clone, Debug)]
pub struct Config {
    pub seed: u64,
    /// One for each site.
    pub uplink_rates: Vec<u64>,
    /// One for each aggregator.
    pub ingress_rates: Vec<u64>,
    pub aggregators_per_failure_domain: usize,
    /// The lane type and lane count of each tensor.
    pub tensors: Vec<(LaneType, u64)>,
    pub slice_count: u32,
    pub block_lane_count: u32,
    pub limits: Limits,
    /// The disk space of the fold engine. The leader is told that there is enough, except in a `DiskShortage`.
    pub disk_bytes: u64,
    pub settings: ClusterSettings,
    pub round_options: RoundOptions,
    pub max_latency: u64,
    pub max_disk_latency: u64,
    pub max_ready_delay: u64,
    pub fault_duration: u64,
    pub mean_fault_interval: u64,
    pub message_loss_probability: f64,
    pub disk_error_probability: f64,
    /// Whether faults may destroy every copy of a sum. A round may then abort or become unreadable, but never wrong.
    pub may_lose_all_copies: bool,
    /// Faulted rounds take stale deltas, and the operator limits magnitudes.
    pub has_update_rules: bool,
    /// The operator limits norms during the faults, and some sites understate theirs.
    pub has_norm_limit: bool,
    /// The operator sets `max_norm_ratio` during the faults, and some updates are far from the median.
    pub has_outliers: bool,
    /// Adds slow links, hung disks, overloads, clock steps, and replaced, cloned and restored nodes.
    pub has_extended_faults: bool,
    /// Adds outages of many sites and of both holders of a checkpoint, and power losses of the coordinators.
    pub has_outages: bool,
    /// Adds two lost disks, lost zones, disk shortages and changes of `copies`.
    pub has_copy_faults: bool,
    /// Adds optimizer rounds, rollbacks, model changes and revocations.
    pub has_training: bool,
    /// How many rounds run before the faults start.
    pub history_round_count: u32,
    pub is_traced: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            seed: 0,
            uplink_rates: vec![100_000; 8],
            ingress_rates: vec![100_000; 4],
            aggregators_per_failure_domain: 1,
            tensors: vec![(LaneType::F32, 256)],
            slice_count: 8,
            block_lane_count: 8,
            limits: Limits {
                memory_block_count: 1024,
                transit_block_count: 1024,
                batch_block_count: 2,
                heap_bytes_per_block: 1024,
                min_masked_site_count: 0,
                upload_connection_limit: 128,
                spool_limit_bytes: 0,
                spool_policy: SpoolPolicy::None,
                max_ingress: None,
            },
            disk_bytes: u64::MAX,
            settings: ClusterSettings { site_timeout_ms: 5000, keep_rounds: Some(2), ..Default::default() },
            round_options: RoundOptions {
                sites: None,
                cutoff_ms: 20_000,
                deadline_ms: 3_600_000,
                min_sites: 1,
                base: None,
                pass_size: None,
                updates: Some(UpdateKind::Weights),
                is_optimizer_disabled: true,
                ..Default::default()
            },
            max_latency: MILLISECOND,
            max_disk_latency: MILLISECOND,
            max_ready_delay: 0,
            fault_duration: 0,
            mean_fault_interval: SECOND,
            message_loss_probability: 0.0,
            disk_error_probability: 0.0,
            may_lose_all_copies: false,
            has_update_rules: false,
            has_norm_limit: false,
            has_outliers: false,
            has_extended_faults: false,
            has_outages: false,
            has_copy_faults: false,
            has_training: false,
            history_round_count: 0,
            is_traced: false,
        }
    }
}

fn choose_value<T: Copy>(random: &mut Pcg64Mcg, values: &[T]) -> T {
    *values.choose(random).expect("values is not empty")
}

pub(crate) fn get_aggregator_name(index: usize) -> NodeName {
    format!("aggregator-{index}")
}

pub(crate) fn parse_aggregator_index(name: &str) -> usize {
    name["aggregator-".len()..].parse().expect("get_aggregator_name built the name")
}

/// IDs have gaps, and the lowest equals `PUBLISHER_SITE`.
pub(crate) fn get_site_id(index: usize) -> SiteId {
    SiteId(index as u64 * 3)
}

pub(crate) fn get_site_index(site: SiteId) -> usize {
    site.0 as usize / 3
}

impl Config {
    pub fn from_seed(seed: u64) -> Self {
        let random = &mut Pcg64Mcg::seed_from_u64(!seed);
        let defaults = Self::default();
        let site_count = random.random_range(2..=10);
        let pass_size = choose_value(random, &[None, Some(1), Some(1), Some(2), Some(3)]);
        let group_size = pass_size.map_or(site_count, |size| size as usize);
        let rate = choose_value(random, &[300, 1000, 10_000]);
        let lane_types = [LaneType::F32, LaneType::F32, LaneType::BF16, LaneType::F16, LaneType::Byte];
        let mut tensors = vec![(LaneType::F32, random.random_range(8..40))];
        tensors.extend([(); 2].map(|()| (choose_value(random, &lane_types), random.random_range(1..20))));
        let config = Self {
            seed,
            uplink_rates: (0..site_count).map(|_| rate * random.random_range(1..=4)).collect(),
            ingress_rates: (0..random.random_range(2..=5)).map(|_| rate * random.random_range(1..=4)).collect(),
            aggregators_per_failure_domain: random.random_range(1..=2),
            tensors,
            slice_count: random.random_range(1..=6),
            block_lane_count: choose_value(random, &[2, 4, 8]),
            limits: Limits {
                memory_block_count: (group_size + 2) * choose_value(random, &[1, 2, 4, 30]),
                upload_connection_limit: group_size * choose_value(random, &[1, 2, 20]),
                spool_limit_bytes: choose_value(random, &[0, 300, u64::MAX, u64::MAX]),
                spool_policy: choose_value(random, &[SpoolPolicy::None, SpoolPolicy::Adaptive, SpoolPolicy::All]),
                ..defaults.limits
            },
            disk_bytes: choose_value(random, &[0, 1500, u64::MAX, u64::MAX]),
            settings: ClusterSettings {
                site_timeout_ms: choose_value(random, &[2000, 5000, 12_000]),
                keep_rounds: choose_value(random, &[Some(1), Some(2), Some(3), None]),
                max_norm_ratio: None,
                ..Default::default()
            },
            round_options: RoundOptions {
                cutoff_ms: random.random_range(1500..8000),
                min_sites: random.random_range(1..=2),
                pass_size,
                ..defaults.round_options.clone()
            },
            max_latency: choose_value(random, &[1, 10, 60]) * MILLISECOND,
            max_disk_latency: choose_value(random, &[1, 10, 60]) * MILLISECOND,
            max_ready_delay: choose_value(random, &[10, 300, 1200]) * MILLISECOND,
            fault_duration: random.random_range(10..30) * SECOND,
            mean_fault_interval: choose_value(random, &[500, 1500, 4000]) * MILLISECOND,
            message_loss_probability: choose_value(random, &[0.0, 0.002, 0.02]),
            disk_error_probability: choose_value(random, &[0.0, 0.0, 0.002]),
            may_lose_all_copies: random.random_bool(0.15),
            has_update_rules: seed / 10_000 % 2 == 1,
            has_norm_limit: seed / 20_000 % 2 == 1,
            has_outliers: seed / 80_000 % 2 == 1,
            has_outages: seed / 320_000 % 2 == 1,
            has_copy_faults: seed / 640_000 % 2 == 1,
            has_training: seed / 2000 % 2 == 1,
            ..defaults
        };
        let mut config = if seed % 1000 < 500 { config } else { config.extend_workload(random, rate) };
        config.limits.transit_block_count = config.limits.memory_block_count;
        if seed / 160_000 % 2 == 1 && config.uplink_rates.len() >= 2 {
            config.round_options.quorum = Some(crate::quorum::draw_quorum(config.uplink_rates.len(), random));
        }
        if seed / 1_280_000 % 2 == 1 && config.uplink_rates.len() >= 2 {
            let min_count = config.round_options.quorum.map_or(2, |quorum| quorum.site_count);
            let site_count = random.random_range(min_count..=min_count.max(config.uplink_rates.len() as u32 - 1));
            config.round_options.sample = Some(shardfold_core::sample::Sample { site_count, seed });
        }
        config
    }

    /// Adds a near deadline, and draws between the small cluster, a long history and a larger cluster.
    fn extend_workload(mut self, random: &mut Pcg64Mcg, rate: u64) -> Self {
        self.has_extended_faults = true;
        self.round_options.deadline_ms = self.round_options.cutoff_ms + choose_value(random, &[0, 5000, 3_600_000]);
        self.round_options.max_overtime_ms = [None, Some(10_000), Some(3_600_000)][(self.seed % 3) as usize];
        match random.random_range(0..20) {
            0 => (self.history_round_count, self.settings.keep_rounds) = (random.random_range(70..140), None),
            1..6 => {
                let site_count = random.random_range(11..=70);
                let group_size = self.round_options.pass_size.map_or(site_count.min(32), |size| size as usize);
                self.uplink_rates = (0..site_count).map(|_| rate * random.random_range(1..=4)).collect();
                self.limits.memory_block_count = (group_size + 2) * choose_value(random, &[1, 2, 4, 30]);
                self.limits.upload_connection_limit = group_size * choose_value(random, &[1, 2, 20]);
                (self.tensors[0].1, self.slice_count, self.block_lane_count) = (200, 16, 8);
            }
            _ => {}
        }
        self
    }

    /// The last aggregator is never in the first one's domain.
    pub(crate) fn get_failure_domain(&self, index: usize) -> usize {
        index / self.aggregators_per_failure_domain.min(self.ingress_rates.len() - 1)
    }

    pub(crate) fn build_node_spec(&self, index: usize) -> NodeSpec {
        NodeSpec {
            name: get_aggregator_name(index),
            role: NodeRole::Aggregator,
            private_address: format!("private-{index}:1"),
            public_address: format!("public-{index}:1"),
            failure_domain: self.get_failure_domain(index).to_string(),
        }
    }

    pub fn build_genesis(&self) -> Genesis {
        let build_tensor = |(index, &(lane_type, lane_count)): (usize, &(LaneType, u64))| TensorSpec {
            name: format!("tensor-{index}"),
            dtype: format!("{lane_type:?}"),
            shape: vec![lane_count],
            byte_count: lane_count * lane_type.get_byte_width(),
            lane_type,
        };
        let tensors = self.tensors.iter().enumerate().map(build_tensor).collect();
        let layout = Layout { tensors, metadata: Default::default() };
        let vector = VectorSpec::new(&layout, self.slice_count, u64::MAX, false);
        Genesis {
            settings: self.settings.clone(),
            layout: Arc::new(layout),
            vector: Arc::new(VectorSpec { block_lane_count: self.block_lane_count, ..vector }),
            nodes: (0..self.ingress_rates.len()).map(|index| self.build_node_spec(index)).collect(),
            sites: (0..self.uplink_rates.len()).map(get_site_id).collect(),
        }
    }
}
