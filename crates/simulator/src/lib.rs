//! A deterministic simulator of a cluster.
//!
//! It runs the production `ClusterState`, `Leader`, `RoundFold` and `Retention` on small real vectors. Raft, sockets,
//! disks and the client are models. A run depends only on its `Config`, and a violated promise panics.
//! `run_seed` draws a cluster and its faults, and `predict` runs a given workload on given hardware.

mod aggregator;
mod archive;
mod checker;
mod config;
mod coordinator;
mod copies;
mod costs;
mod disk;
mod events;
mod faults;
mod fold;
mod ingress;
mod membership;
mod norm_limit;
mod operator;
pub mod oracle;
mod outliers;
mod periods;
pub mod predict;
mod quorum;
mod recovery;
pub mod restores;
mod site;
mod state_import;
mod step;
mod training;
mod update_rules;
mod upload;
pub mod values;
pub mod workload;

use std::panic::{UnwindSafe, catch_unwind};
use std::sync::Arc;

pub use config::Config;
pub use disk::Buffer;
pub use events::{MILLISECOND, Process, SECOND};
pub use faults::{Damage, Fault};
use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use shardfold_core::cluster::ClusterState;
use shardfold_core::geometry::{Geometry, RoundKind, VectorSpec};
use shardfold_core::ids::{RoundId, SliceIndex};

/// Counts of what happened, which show that a set of runs reaches the paths that it is meant to test.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    pub event_count: u64,
    pub fault_count: u64,
    pub leader_change_count: u64,
    pub commit_count: u64,
    pub abort_count: u64,
    pub checkpoint_count: u64,
    pub rejected_acceptance_count: u64,
    pub late_offer_count: u64,
    pub stale_offer_count: u64,
    pub norm_drop_count: u64,
    pub outlier_drop_count: u64,
    pub drop_count: u64,
    pub slice_move_count: u64,
    pub rebased_row_count: u64,
    /// How often a stalled site left or rejoined an aggregator's chain.
    pub suspect_change_count: u64,
    pub spool_read_count: u64,
    pub narrow_block_count: u64,
    pub discarded_sum_count: u64,
    pub surplus_deletion_count: u64,
    pub quarantine_deletion_count: u64,
    pub removal_count: u64,
    pub clone_count: u64,
    pub recovery_count: u64,
    pub clock_step_count: u64,
    pub missed_deadline_count: u64,
    pub slow_drop_count: u64,
    pub overtime_drop_count: u64,
    pub overload_count: u64,
    pub holder_timeout_count: u64,
    pub speed_move_count: u64,
    pub grace_offer_count: u64,
    /// Rounds that closed at the end of their quorum's grace.
    pub quorum_cutoff_count: u64,
    pub cold_round_count: u64,
    pub step_count: u64,
    /// Committed imports that round their base.
    pub rounded_import_count: u64,
    pub model_change_count: u64,
    pub revocation_count: u64,
    /// Recoveries that merged diverged logs.
    pub merged_log_count: u64,
    pub archived_round_count: u64,
    pub sent_bytes: u64,
    pub written_bytes: u64,
}

impl std::iter::Sum for Statistics {
    fn sum<I: Iterator<Item = Self>>(runs: I) -> Self {
        runs.fold(Self::default(), |total, run| Self {
            event_count: total.event_count + run.event_count,
            fault_count: total.fault_count + run.fault_count,
            leader_change_count: total.leader_change_count + run.leader_change_count,
            commit_count: total.commit_count + run.commit_count,
            abort_count: total.abort_count + run.abort_count,
            checkpoint_count: total.checkpoint_count + run.checkpoint_count,
            rejected_acceptance_count: total.rejected_acceptance_count + run.rejected_acceptance_count,
            late_offer_count: total.late_offer_count + run.late_offer_count,
            stale_offer_count: total.stale_offer_count + run.stale_offer_count,
            norm_drop_count: total.norm_drop_count + run.norm_drop_count,
            outlier_drop_count: total.outlier_drop_count + run.outlier_drop_count,
            drop_count: total.drop_count + run.drop_count,
            slice_move_count: total.slice_move_count + run.slice_move_count,
            rebased_row_count: total.rebased_row_count + run.rebased_row_count,
            suspect_change_count: total.suspect_change_count + run.suspect_change_count,
            narrow_block_count: total.narrow_block_count + run.narrow_block_count,
            spool_read_count: total.spool_read_count + run.spool_read_count,
            discarded_sum_count: total.discarded_sum_count + run.discarded_sum_count,
            surplus_deletion_count: total.surplus_deletion_count + run.surplus_deletion_count,
            quarantine_deletion_count: total.quarantine_deletion_count + run.quarantine_deletion_count,
            removal_count: total.removal_count + run.removal_count,
            clone_count: total.clone_count + run.clone_count,
            recovery_count: total.recovery_count + run.recovery_count,
            clock_step_count: total.clock_step_count + run.clock_step_count,
            missed_deadline_count: total.missed_deadline_count + run.missed_deadline_count,
            slow_drop_count: total.slow_drop_count + run.slow_drop_count,
            overtime_drop_count: total.overtime_drop_count + run.overtime_drop_count,
            overload_count: total.overload_count + run.overload_count,
            holder_timeout_count: total.holder_timeout_count + run.holder_timeout_count,
            speed_move_count: total.speed_move_count + run.speed_move_count,
            grace_offer_count: total.grace_offer_count + run.grace_offer_count,
            quorum_cutoff_count: total.quorum_cutoff_count + run.quorum_cutoff_count,
            cold_round_count: total.cold_round_count + run.cold_round_count,
            step_count: total.step_count + run.step_count,
            rounded_import_count: total.rounded_import_count + run.rounded_import_count,
            model_change_count: total.model_change_count + run.model_change_count,
            revocation_count: total.revocation_count + run.revocation_count,
            merged_log_count: total.merged_log_count + run.merged_log_count,
            archived_round_count: total.archived_round_count + run.archived_round_count,
            sent_bytes: total.sent_bytes + run.sent_bytes,
            written_bytes: total.written_bytes + run.written_bytes,
        })
    }
}

pub struct Simulation {
    pub statistics: Statistics,
    config: Config,
    /// Present in a prediction.
    workload: Option<workload::Workload>,
    vector: Arc<VectorSpec>,
    random: Pcg64Mcg,
    /// Whether random faults occur.
    is_faulty: bool,
    events: events::EventQueue,
    control: coordinator::ControlPlane,
    aggregators: Vec<aggregator::Aggregator>,
    sites: Vec<site::Site>,
    archive: archive::Archive,
    history: checker::History,
}

impl Simulation {
    pub fn new(config: Config) -> Self {
        let genesis = config.build_genesis();
        let mut simulation = Self {
            statistics: Statistics::default(),
            vector: genesis.vector.clone(),
            random: Pcg64Mcg::seed_from_u64(config.seed),
            is_faulty: false,
            events: events::EventQueue::default(),
            control: coordinator::ControlPlane::new(genesis),
            aggregators: (0..config.ingress_rates.len()).map(aggregator::Aggregator::new).collect(),
            sites: (0..config.uplink_rates.len()).map(|_| site::Site::default()).collect(),
            archive: archive::Archive::default(),
            history: checker::History::default(),
            workload: None,
            config,
        };
        simulation.elect_leader();
        (0..simulation.aggregators.len()).for_each(|index| simulation.start_aggregator(index));
        simulation
    }

    /// Returns the state after all committed entries.
    pub fn get_state(&self) -> &ClusterState {
        &self.control.state
    }

    /// Opens a round, waits for its end and returns its number.
    pub fn run_round(&mut self, timeout: u64) -> RoundId {
        let previous = self.history.get_last_round();
        self.open_round();
        self.run_until("the round ends", timeout, |simulation| {
            simulation.history.get_last_round() > previous && simulation.get_state().get_live_round().is_none()
        });
        self.history.get_last_round()
    }

    /// Returns 300 s, unless one aggregator with one connection must receive the whole vector. With minimal memory, each
    /// block then takes a round trip and both links in turn, which can be longer.
    fn compute_progress_timeout(&self) -> u64 {
        let Config { uplink_rates, ingress_rates, max_latency, limits, .. } = &self.config;
        let geometry = Geometry::new(&self.vector, RoundKind::Average);
        if limits.upload_connection_limit > 1 || geometry.slice_count > 1 {
            return 300 * SECOND;
        }
        let byte_count = geometry.get_input_range(0..geometry.lane_count).end as usize;
        let ingress_time = self.compute_transfer_time(byte_count, ingress_rates.iter().copied().min().unwrap_or(1));
        let latency = 2 * max_latency * u64::from(geometry.get_block_count(SliceIndex(0)));
        let site_times =
            uplink_rates.iter().map(|&rate| self.compute_transfer_time(byte_count, rate) + ingress_time + latency);
        site_times.sum::<u64>().max(300 * SECOND)
    }

    /// Runs rounds under random faults, then stops the faults and requires a full recovery.
    pub fn run_with_faults(&mut self) {
        (0..self.config.history_round_count).for_each(|_| _ = self.run_round(300 * SECOND));
        self.is_faulty = true;
        self.start_operator();
        if self.config.has_extended_faults && self.config.seed.is_multiple_of(3) {
            self.run_archiver();
        }
        self.schedule_random_fault();
        self.toggle_update_limit();
        self.toggle_norm_limit();
        self.toggle_norm_ratio();
        self.toggle_copy_count();
        self.run_for(self.config.fault_duration);
        self.is_faulty = false;
        self.run_for(if self.config.has_outages { faults::MAX_OUTAGE_DURATION } else { faults::MAX_FAULT_DURATION });
        self.restore_drained_aggregators();
        self.run_until("the last faulted round ends", self.compute_progress_timeout(), |simulation| {
            simulation.get_state().get_live_round().is_none()
        });
        self.config.round_options.deadline_ms = Config::default().round_options.deadline_ms;
        (self.config.round_options.max_overtime_ms, self.config.round_options.quorum) = (None, None);
        self.config.round_options.sample = None;
        self.remove_update_limit();
        self.remove_norm_ratio();
        let round = self.run_round(self.compute_progress_timeout());
        self.check_all_sites_accepted(round);
        self.run_until("every kept slice has two copies and no garbage is left", 120 * SECOND, Self::is_converged);
        self.run_until("every kept slice has its third copy", 120 * SECOND, Self::has_expected_copies);
    }
}

/// Runs one seed. The error names the seed and the violation.
pub fn run_seed(seed: u64) -> Result<Statistics, String> {
    catch_violation(seed, || {
        let mut simulation = Simulation::new(Config::from_seed(seed));
        simulation.run_with_faults();
        simulation.statistics
    })
}

fn catch_violation(seed: u64, run: impl FnOnce() -> Statistics + UnwindSafe) -> Result<Statistics, String> {
    catch_unwind(run).map_err(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        format!("seed {seed}: {}", message.unwrap_or("panic"))
    })
}
