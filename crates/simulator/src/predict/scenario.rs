//! The inputs of a prediction, at their real size. Rates are payload bytes per second.

use std::collections::HashMap;
use std::mem::discriminant;
use std::ops::Range;
use std::time::Duration;

use shardfold_core::fold::Limits;
use shardfold_core::geometry::VectorSpec;
use shardfold_core::update_kind::{UpdateDtype, UpdateKind};

use crate::costs::Costs;
use crate::values::Distribution;
use crate::workload::{NodeFault, SiteFault, SitePlan};

/// An aggregator's sums take up to this many times its share of an update, however few the sites are.
const SUM_SHARE_COUNT: u64 = 16;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub vector: VectorSpec,
    pub distribution: Distribution,
    /// It sets the size of segments. A narrow `update_dtype` needs `Deltas`.
    pub update_kind: UpdateKind,
    /// It sets the size of spooled inputs. The caller scales the links' rates.
    pub update_dtype: UpdateDtype,
    pub hardware: Hardware,
    /// In ID order.
    pub sites: Vec<SitePlan>,
    /// Each occurs once the sites have sent that fraction of the healthy sites' bytes.
    pub node_faults: Vec<(f64, NodeFault)>,
    pub site_timeout: Duration,
    /// The cutoff is this long after the last ready time.
    pub cutoff_margin: Duration,
    pub pass_size: Option<u32>,
    /// The simulation ends this long after the opening.
    pub max_seconds: f64,
    /// How many aggregators represent equal ones. At least 2.
    pub sample_count: usize,
}

#[derive(Clone, Debug)]
pub struct Hardware {
    /// One for each aggregator, in ascending order.
    pub ingress_rates: Vec<u64>,
    /// An ingress rate varies at random by up to this fraction in either direction.
    pub ingress_jitter: f64,
    pub total_egress: u64,
    /// Shared by reads and writes.
    pub disk_rate: u64,
    /// The disks complete nothing in these seconds after the opening.
    pub disk_pause: Range<f64>,
    pub disk_bytes: u64,
    pub limits: Limits,
    pub core_count: f64,
    /// Downloads take this many of the cores, for `download_seconds` from the opening.
    pub download_core_count: f64,
    pub download_seconds: f64,
    pub costs: Costs,
    /// The probability that a block from a distant site loses a packet while the ingress is congested.
    pub congestion_loss: f64,
}

impl Scenario {
    /// Divides the update, the disk space and all planned times by `factor`. Rates, memory and round trips stay.
    pub fn divide_length(&mut self, factor: f64) {
        let divide_size = |size: &mut u64| *size = (*size as f64 / factor).ceil() as u64;
        let divide_time = |time: &mut Duration| *time = time.div_f64(factor);
        let Hardware { disk_bytes, limits, disk_pause, download_seconds, .. } = &mut self.hardware;
        let lane_counts = self.vector.segments.iter_mut().map(|segment| &mut segment.lane_count);
        lane_counts.chain([disk_bytes, &mut limits.spool_limit_bytes]).for_each(divide_size);
        for seconds in [&mut self.max_seconds, download_seconds, &mut disk_pause.start, &mut disk_pause.end] {
            *seconds /= factor;
        }
        divide_time(&mut self.site_timeout);
        for site in &mut self.sites {
            divide_time(&mut site.ready_after);
            match &mut site.fault {
                Some(SiteFault::Stall { after_bytes, duration } | SiteFault::Restart { after_bytes, duration }) => {
                    divide_size(after_bytes);
                    divide_time(duration);
                }
                Some(SiteFault::Dropout { after_bytes }) => divide_size(after_bytes),
                Some(SiteFault::Absent) | None => {}
            }
        }
    }

    /// Keeps one of every `divisor` sites with each kind of fault, and as large a part of each aggregator's resources.
    pub(super) fn sample_sites(&self, divisor: usize) -> Self {
        let (mut sample, mut site_counts) = (self.clone(), HashMap::<_, usize>::new());
        sample.sites.retain(|site| {
            let site_count = site_counts.entry(site.fault.as_ref().map(discriminant)).or_default();
            std::mem::replace(site_count, *site_count + 1).is_multiple_of(divisor)
        });
        let Hardware { ingress_rates, disk_rate, disk_bytes, limits, core_count, download_core_count, costs, .. } =
            &mut sample.hardware;
        let sum_bytes = SUM_SHARE_COUNT * self.count_update_bytes() / ingress_rates.len() as u64;
        *disk_bytes = (*disk_bytes / divisor as u64).max(sum_bytes.min(*disk_bytes));
        for value in ingress_rates.iter_mut().chain([disk_rate, &mut limits.spool_limit_bytes]) {
            *value = value.div_ceil(divisor as u64);
        }
        for count in
            [&mut limits.memory_block_count, &mut limits.transit_block_count, &mut limits.upload_connection_limit]
        {
            *count = count.div_ceil(divisor);
        }
        *core_count /= divisor as f64;
        *download_core_count /= divisor as f64;
        costs.disk_operation *= divisor as f64;
        sample
    }

    pub fn count_update_bytes(&self) -> u64 {
        self.vector.segments.iter().map(|segment| segment.lane_count * segment.lane_type.get_byte_width()).sum()
    }
}
