//! Replaced and cloned aggregators, and coordinators that are restored from an old copy.

use std::rc::Rc;

use rand::Rng;
use shardfold_core::cluster::ClusterState;
use shardfold_core::identity::Identity;
use shardfold_core::ids::{Holder, RoundId, TimelineId, Version};
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::metadata::Position;
use shardfold_core::protocol::report::{AggregatorReport, Resources, SumChanges};
use shardfold_core::sum_name::SumKey;

use crate::Simulation;
use crate::aggregator::Aggregator;
use crate::config::get_aggregator_name;
use crate::disk::Disk;
use crate::events::{Process, SECOND};
use crate::faults::MAX_STALE_DURATION;
use crate::recovery::{Mirror, recover_state};

impl Simulation {
    /// Adds an aggregator, drains aggregator `index`, and removes it once the leader allows that.
    pub(crate) fn replace_aggregator(&mut self, index: usize) {
        let new_index = self.aggregators.len();
        self.config.aggregators_per_failure_domain = self.config.aggregators_per_failure_domain.min(new_index - 1);
        let usual_rate = self.history.usual_rates.get(&Process::Aggregator(index));
        self.config.ingress_rates.push(*usual_rate.unwrap_or(&self.config.ingress_rates[index]));
        self.aggregators.push(Aggregator::new(new_index));
        let request = Request::AddNode(self.config.build_node_spec(new_index));
        self.call_until_answered(Process::Operator, Identity::FIRST_OPERATOR, request, move |simulation, _| {
            // The real process first passes a read barrier, so it registers with no leader that was deposed earlier.
            simulation.events.schedule(Process::Operator, MAX_STALE_DURATION, move |simulation| {
                simulation.start_aggregator(new_index)
            });
            simulation.call_as_operator(Request::DrainNode { node: get_aggregator_name(index) });
            simulation.request_removal(index);
        });
    }

    fn request_removal(&mut self, index: usize) {
        if self.is_faulty && !self.aggregators[index].is_removed {
            self.call_as_operator(Request::RemoveNode { node: get_aggregator_name(index), force: false });
            self.events.schedule(Process::Operator, SECOND, move |simulation| simulation.request_removal(index));
        }
    }

    /// The operator switches a removed machine off and discards its disk.
    pub(crate) fn discard_aggregator(&mut self, index: usize) {
        self.statistics.removal_count += u64::from(!std::mem::replace(&mut self.aggregators[index].is_removed, true));
        self.crash_aggregator(index);
        for key in std::mem::take(&mut self.aggregators[index].disk).sums.into_keys() {
            // The leader cannot know of damage that no aggregator has reported yet.
            self.config.may_lose_all_copies |= !self.can_destroy_copies(index, &[key]);
            self.record_loss(index, key);
        }
    }

    /// A second process registers from the aggregator's last backup, reports once and exits, while the first runs on.
    pub(crate) fn run_clone(&mut self, index: usize) {
        let (node, backup) = (get_aggregator_name(index), self.aggregators[index].backup.clone());
        let keys: Vec<SumKey> = backup.sums.keys().copied().collect();
        if !self.aggregators[index].is_running || !self.can_destroy_copies(index, &keys) {
            return;
        }
        let (identity, started_at) = (Identity::Aggregator(node.clone()), self.events.now);
        let request = Request::Register {
            disk: backup.id,
            boot_id: self.random.random(),
            timeline: Default::default(),
            memory_limit_bytes: None,
        };
        self.call_leader(Process::Operator, identity.clone(), request, move |simulation, response| {
            let Some(Response::Registered(incarnation)) = response else { return };
            simulation.statistics.clone_count += 1;
            simulation.history.start_times.insert(incarnation, started_at);
            keys.into_iter().for_each(|key| simulation.record_loss(index, key));
            let added = backup.list_durable_sums().into_values().collect();
            let report = AggregatorReport {
                object_secret: Default::default(),
                copied_bytes: 0,
                is_starved: false,
                holder: Holder { node, disk: backup.id, incarnation },
                sequence: 1,
                applied_version: Version(incarnation.0),
                applied_serial: None,
                sums: SumChanges { is_complete: true, added, ..SumChanges::default() },
                resources: Resources { disk_available_bytes: u64::MAX, ..Resources::default() },
                progress: None,
            };
            simulation.call_leader(Process::Operator, identity, Request::Report(Box::new(report)), |_, _| {});
        });
    }

    /// The running aggregators store each change of the metadata at once.
    pub(crate) fn mirror_metadata(&mut self) {
        let state = Rc::new(self.control.state.clone());
        for aggregator in self.aggregators.iter_mut().filter(|aggregator| aggregator.is_running) {
            aggregator.disk.metadata = Some(state.clone());
        }
    }

    /// Restarts the cluster with the coordinators' state `backup`, and recovers if an aggregator shows that it is old.
    pub(crate) fn restore_coordinators(&mut self, backup: ClusterState, duration: u64) {
        let lost = self.control.state.clone();
        let has_head = |disk: &Disk| {
            disk.metadata.as_ref().map(|state| state.get_head_position()) == Some(lost.get_head_position())
        };
        let indexes: Vec<usize> =
            (0..self.aggregators.len()).filter(|&index| !self.aggregators[index].is_removed).collect();
        if !self.control.has_sole_leader()
            || indexes.iter().any(|&index| !self.aggregators[index].is_running)
            || !self.aggregators.iter().any(|aggregator| has_head(&aggregator.disk))
        {
            return;
        }
        self.control.discard_uncommitted_entries();
        self.replace_leader(0, duration);
        self.control.state = backup;

        let build_mirror = |&index: &usize| {
            let Aggregator { disk, memory, .. } = &self.aggregators[index];
            let assigned = Position { timeline: lost.get_head_position().timeline, version: memory.cursor.version };
            Mirror { node: get_aggregator_name(index), stored: disk.metadata.clone(), assigned }
        };
        let mirrors: Vec<_> = indexes.iter().map(build_mirror).collect();
        let now_ms = self.events.get_now_ms().saturating_add_signed(self.get_state().get_clock_offset_ms());
        let outcome = recover_state(&mut self.control.state, &mirrors, false, TimelineId(self.random.random()), now_ms);
        self.statistics.recovery_count += u64::from(outcome.is_some());
        self.check_recovery(&lost);
        self.mirror_metadata();
        for index in indexes {
            self.crash_aggregator(index);
            self.start_aggregator(index);
        }
        for index in 0..self.sites.len() {
            if self.get_state().get_live_round().is_none() {
                self.sites[index].submission = None;
            }
            self.start_site(index, 0);
        }
    }

    fn check_recovery(&self, lost: &ClusterState) {
        let [expected, actual] = [lost, self.get_state()].map(|state| state.build_metadata_head(String::new()));
        assert_eq!(actual.last_round, expected.last_round, "a restore frees a round number");
        assert_eq!(actual.rounds.kept, expected.rounds.kept, "P1: a restore changes the kept rounds");
        for id in expected.rounds.kept.iter().map(RoundId) {
            assert_eq!(self.get_state().load_manifest(id), lost.load_manifest(id), "P1: a restore changes round {id}");
            assert_eq!(
                self.get_state().find_model(id),
                lost.find_model(id),
                "P1: a restore changes the model of round {id}"
            );
        }
        assert_eq!(self.get_state().get_model(), lost.get_model(), "a restore changes the current model");
        assert_eq!(self.get_state().get_revocations(), lost.get_revocations(), "a restore changes the revocations");
    }
}
