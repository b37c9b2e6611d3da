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
    pub aggregator_count: u32,
    pub ingress_rate: f64,
    /// The ingress rate varies at random by up to this fraction in either direction.
    pub ingress_jitter: f64,
    /// Shared by reads and writes.
    pub disk_rate: f64,
    /// The disk completes nothing in this period.
    pub disk_pause: Range<f64>,
    pub disk_bytes: u64,
    pub limits: Limits,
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
