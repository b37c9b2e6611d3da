//! The model's inputs. Rates are payload bytes per second, and times are seconds from the round's opening.

use std::ops::Range;

use shardfold_core::fold::Limits;
use shardfold_core::geometry::VectorSpec;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub vector: VectorSpec,
    pub hardware: Hardware,
    /// In ID order.
    pub sites: Vec<SiteBehavior>,
    pub site_timeout_seconds: f64,
    /// When the offers of absent sites stop being awaited.
    pub cutoff_seconds: f64,
    /// When another aggregator is lost, after which the modelled one takes over one of its slices.
    pub aggregator_loss_seconds: Option<f64>,
    /// When the model gives up.
    pub max_seconds: f64,
}

#[derive(Clone, Debug)]
pub struct Hardware {
    /// One for each aggregator.
    pub ingress_rates: Vec<f64>,
    /// An ingress rate varies at random by up to this fraction in either direction.
    pub ingress_jitter: f64,
    /// Shared by reads and writes.
    pub disk_rate: f64,
    /// The disk completes nothing in this period.
    pub disk_pause: Range<f64>,
    pub disk_bytes: u64,
    pub limits: Limits,
}

impl Hardware {
    /// Gives each slice to the aggregator that would finish first with it. Returns the slice count and the ingress
    /// rate of the aggregator that finishes last.
    pub(crate) fn find_critical_share(&self, slice_count: u32) -> (u32, f64) {
        let mut shares: Vec<(u32, f64)> = self.ingress_rates.iter().map(|&rate| (0, rate)).collect();
        let get_duration = |(owned_count, rate): (u32, f64)| f64::from(owned_count + 1) / rate;
        let mut last = shares[0];
        for _ in 0..slice_count {
            let share = shares.iter_mut().min_by(|left, right| get_duration(**left).total_cmp(&get_duration(**right)));
            let share = share.expect("there is an aggregator");
            share.0 += 1;
            last = *share;
        }
        last
    }
}

#[derive(Clone, Copy, Debug)]
pub struct SiteBehavior {
    pub uplink_rate: f64,
    pub round_trip_seconds: f64,
    /// `None` for a site that never offers.
    pub ready_seconds: Option<f64>,
    /// The fraction of its update after which the site pauses, and for how long. A dropout pauses forever.
    pub pause: Option<(f64, f64)>,
}

impl SiteBehavior {
    pub fn is_healthy(&self) -> bool {
        self.ready_seconds.is_some() && self.pause.is_none_or(|(_, seconds)| seconds.is_finite())
    }
}
