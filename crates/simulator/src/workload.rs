//! Sites that follow a given plan instead of random draws. `bench` runs the same plans on real processes.

use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfold_core::geometry::Geometry;
use shardfold_core::ids::{RoundId, SiteId};
use shardfold_core::update_kind::UpdateDtype;

use crate::Simulation;
use crate::config::get_site_id;
use crate::events::Process;
use crate::oracle::Update;
use crate::predict::Hardware;
use crate::site::Submission;
use crate::values::{Distribution, ValueGenerator};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SiteFault {
    Stall { after_bytes: u64, duration: Duration },
    Restart { after_bytes: u64, duration: Duration },
    Dropout { after_bytes: u64 },
    Absent,
}

impl SiteFault {
    /// Returns whether the fault has occurred once its site has sent `sent_bytes`.
    pub fn is_due(self, sent_bytes: u64) -> bool {
        match self {
            Self::Stall { after_bytes, .. } | Self::Restart { after_bytes, .. } | Self::Dropout { after_bytes } => {
                sent_bytes >= after_bytes
            }
            Self::Absent => true,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeFault {
    /// The process exits, which closes its connections.
    KillAggregator,
    /// The machine stops answering, and closes nothing.
    LoseAggregator,
    KillLeader,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SitePlan {
    pub site: SiteId,
    pub weight: u64,
    /// Bytes per second, in each direction.
    pub uplink: Option<u64>,
    pub ready_after: Duration,
    pub round_trip: Duration,
    pub fault: Option<SiteFault>,
}

impl SitePlan {
    /// A healthy site must be accepted.
    pub fn is_healthy(&self) -> bool {
        !matches!(self.fault, Some(SiteFault::Dropout { .. } | SiteFault::Absent))
    }
}

/// What a prediction adds to a `Config`.
pub(crate) struct Workload {
    /// By site index. A fault is removed when it occurs.
    pub plans: Vec<SitePlan>,
    pub distribution: Distribution,
    /// The sites offer it but send raw blocks, because a simulated one has too few lanes to be narrowed.
    pub update_dtype: UpdateDtype,
    /// The real bytes for which one simulated byte stands on links and disks.
    pub byte_scale: u64,
    /// A real update's size over a simulated one's.
    pub update_scale: f64,
    /// The real blocks for which one simulated block stands.
    pub merge_count: u64,
    pub hardware: Hardware,
    /// There are so many sites that their timers would dominate the simulation's cost, so those are approximated.
    pub has_coarse_timers: bool,
}

impl Simulation {
    pub(crate) fn has_coarse_timers(&self) -> bool {
        self.workload.as_ref().is_some_and(|workload| workload.has_coarse_timers)
    }

    /// Returns the round trip that a site has to the cluster, besides the random latency.
    pub(crate) fn get_round_trip(&self, process: Process) -> u64 {
        match (&self.workload, process) {
            (Some(workload), Process::Site(index)) => workload.plans[index].round_trip.as_micros() as u64,
            _ => 0,
        }
    }

    pub(crate) fn start_planned_submissions(&mut self, round: RoundId, geometry: &Geometry) {
        let Some(&Workload { ref plans, distribution, update_dtype, .. }) = self.workload.as_ref() else { return };
        for (index, plan) in plans.clone().into_iter().enumerate() {
            let generator = ValueGenerator { distribution, data_seed: self.config.seed, site: plan.site };
            let mut update = Update::from_generator(geometry, generator, plan.weight);
            (update.offer.update_dtype, update.offer.updates) = (update_dtype, self.config.round_options.updates);
            let update = Rc::new(update);
            self.history.record_update(round, get_site_id(index), update.clone());
            // A prediction reports the drop of a healthy site.
            self.history.permit_site_drop(get_site_id(index));
            if plan.fault != Some(SiteFault::Absent) {
                let submission = Submission {
                    layout_id: self.vector.layout_id,
                    base: None,
                    round,
                    geometry: geometry.clone(),
                    update,
                    corruption_probability: 0.0,
                };
                self.sites[index].submission = Some(Rc::new(submission));
                self.start_site(index, plan.ready_after.as_micros() as u64);
            }
        }
    }

    /// Injects the site's planned fault, if the site has sent enough.
    pub(crate) fn inject_planned_fault(&mut self, index: usize) {
        let Some(workload) = &mut self.workload else { return };
        let sent_bytes = (self.sites[index].bytes_sent as f64 * workload.update_scale) as u64;
        match workload.plans[index].fault.take_if(|fault| fault.is_due(sent_bytes)) {
            Some(SiteFault::Stall { duration, .. }) => {
                self.events.pause_process(Process::Site(index), duration.as_micros() as u64);
            }
            Some(SiteFault::Restart { duration, .. }) => {
                self.close_site_connections(index);
                self.start_site(index, duration.as_micros() as u64);
            }
            Some(SiteFault::Dropout { .. }) => self.crash_site(index),
            Some(SiteFault::Absent) | None => {}
        }
    }
}
