//! The options that `init`, `local start` and `bench` share.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, RangedU64ValueParser, TypedValueParser};
use clap::{Args, FromArgMatches, value_parser};
use serde::Deserialize;
use serde_with::serde_as;
use shardfold_aggregator::MIN_MEMORY_LIMIT;
use shardfold_config::{
    AggregatorConfig, ByteRate, ByteSize, SpoolPolicy, format_size, parse_duration, parse_rate, parse_site_list,
    parse_size,
};
use shardfold_core::arithmetic::MAX_WEIGHT;
use shardfold_core::error::Result;
use shardfold_core::failure_domain::has_independent_pair;
use shardfold_core::geometry::VectorSpec;
use shardfold_core::ids::SiteId;
use shardfold_core::layout::{LaneType, Layout};
use shardfold_core::model::{MAX_SLICE_COUNT, choose_slice_count};
use shardfold_core::settings::{ClusterSettings, Genesis, MAX_COPY_COUNT, MIN_COPY_COUNT, NodeRole, NodeSpec};

use super::build_argument_error;
use crate::output::sanitize_text;

const MIN_SITE_TIMEOUT: Duration = Duration::from_millis(100);
pub const DEFAULT_MEMORY_LIMIT: u64 = 256_000_000;

/// The model and the first sites of a new cluster.
#[derive(Args)]
pub struct ModelOptions {
    /// A file or checkpoint directory with the tensor names, shapes and dtypes of every update
    #[arg(long, value_name = "MODEL")]
    pub like: Option<PathBuf>,
    /// The site IDs to write profiles for, such as 1-8,100
    #[arg(long, value_name = "LIST", value_parser = parse_site_list, requires = "like")]
    pub sites: Option<std::vec::Vec<SiteId>>,
    /// Copy matching tensors from the lowest accepted site instead of averaging them; repeatable
    #[arg(long = "copy", value_name = "GLOB", requires = "like")]
    pub copy_globs: Vec<String>,
    /// The number of ranks that saved MODEL, if it is a torch.distributed.checkpoint directory
    #[arg(long, value_name = "N", requires = "like")]
    pub rank_count: Option<u32>,
}

/// The settings that the first log entry records.
#[derive(Args, Clone, Debug, PartialEq)]
pub struct ClusterOptions {
    /// How many slices the vector is cut into [default: 8 to 32 for each aggregator, or more to keep each under 128 MiB]
    #[arg(long = "slices", value_name = "M", value_parser = value_parser!(u32).range(1..=i64::from(MAX_SLICE_COUNT)))]
    pub slice_count: Option<u32>,
    /// How long a site may stay silent before it is dropped from a round
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_duration)]
    pub site_timeout: Duration,
    /// How many committed rounds to keep [default: all]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub keep_rounds: Option<u32>,
    /// In how many failure domains to keep each committed round; a third copy follows the commit
    #[arg(long, value_name = "2|3", default_value_t = MAX_COPY_COUNT, value_parser = parse_copy_count)]
    pub copies: usize,
    /// Keep the mean of BF16 and F16 tensors in float32
    #[arg(long, value_name = "DTYPE", value_parser = ["f32"], ignore_case = true)]
    pub output_dtype: Option<String>,
    /// Has no effect
    #[arg(long, value_name = "N", hide = true)]
    pub expected_sites: Option<usize>,
}

pub fn parse_weight(text: &str) -> std::result::Result<u64, String> {
    let weight = text.parse().ok().filter(|weight| (1..=MAX_WEIGHT).contains(weight));
    weight.ok_or_else(|| {
        format!(
            "the weight must be an integer from 1 to 2^40 ({MAX_WEIGHT}), such as the count of training examples; \
             the mean is divided by the sum of the weights, so only their ratios matter"
        )
    })
}

pub fn parse_copy_count(text: &str) -> std::result::Result<usize, &'static str> {
    text.parse().ok().filter(|count| (MIN_COPY_COUNT..=MAX_COPY_COUNT).contains(count)).ok_or("expected 2 or 3")
}

impl ClusterOptions {
    /// `memory_limit` is that of the smallest aggregator, in bytes.
    pub fn build_genesis(
        &self,
        layout: Layout,
        sites: &[SiteId],
        nodes: Vec<NodeSpec>,
        memory_limit: u64,
    ) -> Result<Genesis> {
        let count_nodes = |role| nodes.iter().filter(|node| node.role == role).count() as u32;
        let aggregator_count = count_nodes(NodeRole::Aggregator);
        if aggregator_count < 2 {
            return Err(build_argument_error(format!(
                "a cluster needs at least 2 aggregators to store each result twice, but has {aggregator_count}"
            )));
        }
        let aggregators: Vec<_> = nodes.iter().filter(|node| node.role == NodeRole::Aggregator).collect();
        if !has_independent_pair(aggregators.iter().copied()) {
            return Err(build_argument_error(format!(
                "each result is stored in 2 failure domains, but every aggregator is in {:?}; add one on another machine",
                aggregators[0].failure_domain
            )));
        }
        if count_nodes(NodeRole::Coordinator) == 0 {
            return Err(build_argument_error("a cluster needs at least 1 coordinator, and 3 to survive a failure"));
        }
        if self.site_timeout < MIN_SITE_TIMEOUT {
            return Err(build_argument_error(format!("--site-timeout must be at least {MIN_SITE_TIMEOUT:?}")));
        }
        let slice_count = self.slice_count.unwrap_or_else(|| choose_slice_count(&layout, aggregator_count));
        let site_timeout_ms = self.site_timeout.as_millis() as u64;
        Ok(Genesis {
            settings: ClusterSettings {
                site_timeout_ms,
                keep_rounds: self.keep_rounds,
                copies: self.copies,
                ..Default::default()
            },
            vector: Arc::new(VectorSpec::new(&layout, slice_count, memory_limit, self.output_dtype.is_some())),
            layout: Arc::new(layout),
            nodes,
            sites: sites.to_vec(),
        })
    }
}

/// One aggregator's resources, from flags or from an inventory. Sizes are in bytes, rates in bytes per second.
#[serde_as]
#[derive(Args, Clone, Debug, Default, PartialEq, Deserialize)]
pub struct AggregatorOptions {
    /// Each aggregator's memory cap, with socket buffers and dirty pages [default: 256MB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    #[serde_as(as = "Option<ByteSize>")]
    pub memory_limit: Option<u64>,
    /// Each aggregator's disk space for inputs that arrive before their turn [default: what sums do not need]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    #[serde_as(as = "Option<ByteSize>")]
    pub spool_limit: Option<u64>,
    /// Each aggregator's disk space [default: the file system's free space]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    #[serde_as(as = "Option<ByteSize>")]
    pub disk_limit: Option<u64>,
    /// Which inputs an aggregator keeps on disk [default: adaptive]
    #[arg(long, value_name = "POLICY", value_parser = build_spool_policy_parser())]
    pub spool_policy: Option<SpoolPolicy>,
    /// Each aggregator's receive rate, such as 100MB/s or 10Gbit/s [default: no limit]
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    #[serde_as(as = "Option<ByteRate>")]
    pub max_ingress: Option<u64>,
    /// Each aggregator's send rate [default: no limit]
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    #[serde_as(as = "Option<ByteRate>")]
    pub max_egress: Option<u64>,
    /// Each aggregator's worker threads [default: its share of the cores]
    #[arg(long, value_name = "N", value_parser = RangedU64ValueParser::<usize>::new().range(1..=1024))]
    pub thread_count: Option<usize>,
}

impl AggregatorOptions {
    pub fn get_memory_limit(&self) -> u64 {
        self.memory_limit.unwrap_or(DEFAULT_MEMORY_LIMIT)
    }

    pub fn validate_values(&self) -> Result<()> {
        let memory_limit = self.get_memory_limit();
        if memory_limit < MIN_MEMORY_LIMIT {
            let (actual, minimum) = (format_size(memory_limit), format_size(MIN_MEMORY_LIMIT));
            return Err(build_argument_error(format!(
                "the memory limit of {actual} is below the minimum of {minimum}"
            )));
        }
        if self.thread_count == Some(0) {
            return Err(build_argument_error("thread_count must be at least 1"));
        }
        Ok(())
    }

    /// Takes each unset value from `defaults`.
    pub fn merge_defaults(&self, defaults: &Self) -> Self {
        Self {
            memory_limit: self.memory_limit.or(defaults.memory_limit),
            spool_limit: self.spool_limit.or(defaults.spool_limit),
            disk_limit: self.disk_limit.or(defaults.disk_limit),
            spool_policy: self.spool_policy.or(defaults.spool_policy),
            max_ingress: self.max_ingress.or(defaults.max_ingress),
            max_egress: self.max_egress.or(defaults.max_egress),
            thread_count: self.thread_count.or(defaults.thread_count),
        }
    }
}

fn build_spool_policy_parser() -> impl TypedValueParser<Value = SpoolPolicy> {
    PossibleValuesParser::new(["adaptive", "none", "all"]).try_map(|name| serde_json::from_value(name.into()))
}

/// Returns the options that an empty command line gives.
pub fn parse_default_options<T: Args + FromArgMatches>() -> T {
    let matches = T::augment_args(clap::Command::new("shardfold")).get_matches_from(["shardfold"]);
    T::from_arg_matches(&matches).expect("every option is optional")
}

impl From<&AggregatorConfig> for AggregatorOptions {
    fn from(config: &AggregatorConfig) -> Self {
        Self {
            memory_limit: Some(config.memory_limit),
            spool_limit: config.spool_limit,
            disk_limit: config.disk_limit,
            spool_policy: Some(config.spool_policy),
            max_ingress: config.max_ingress,
            max_egress: config.max_egress,
            thread_count: config.thread_count,
        }
    }
}

/// Returns the names of the tensors that are copied instead of averaged, and a line that lists them, if any.
pub fn describe_copied_tensors(layout: &Layout) -> (Vec<String>, String) {
    let copied = layout.tensors.iter().filter(|tensor| tensor.lane_type == LaneType::Byte);
    let names: Vec<_> = copied.map(|tensor| tensor.name.clone()).collect();
    let line = format!("\nCopied from the lowest accepted site, not averaged: {}", sanitize_text(&names.join(", ")));
    let text = if names.is_empty() { String::new() } else { line };
    (names, text)
}
