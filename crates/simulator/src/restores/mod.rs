//! Restores that let logs diverge, on the production `ClusterState` and `Leader` without a network or tensor data.
//!
//! Any aggregators may be down at a restore, have lost their disks, or have been added since the backup. The cluster
//! continues without the missing ones, and merges the lost log when they return. Any backup may be restored at any time,
//! so several lost logs can coexist.

mod access;
mod confirmed;
mod rounds;

use std::rc::Rc;
use std::sync::Arc;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use shardfold_core::cluster::{ClusterState, Command, History, MemoryHistory, Outcome};
use shardfold_core::error::Result;
use shardfold_core::identity::Identity;
use shardfold_core::ids::{DiskId, Holder, TimelineId, Version};
use shardfold_core::leader::{Leader, NextAction};
use shardfold_core::protocol::control::{Quorum, Request};
use shardfold_core::settings::NodeSpec;

use crate::config::get_aggregator_name;
use crate::recovery::{Mirror, recover_state};
use crate::{Config, Statistics, catch_violation};

const EVENT_COUNT: usize = 150;
const MAX_AGGREGATOR_COUNT: usize = 7;
/// Round numbers jump to the time, so an iteration over them must not end quickly.
const START_TIME_MS: u64 = 1_800_000_000_000;
const ENTRY_INTERVAL_MS: u64 = 1500;

struct Cluster {
    config: Config,
    random: Pcg64Mcg,
    now_ms: u64,
    state: ClusterState,
    history: Arc<MemoryHistory>,
    backups: Vec<(ClusterState, Arc<MemoryHistory>)>,
    running: Vec<Mirror>,
    stopped: Vec<Mirror>,
    holders: Vec<Holder>,
    results: rounds::Results,
    certificates: Vec<access::Certificate>,
    /// The time of every action of any log. No two entries have the same one.
    action_times_ms: Vec<u64>,
    /// The coordinators cannot tell a restore from a restart, so a number can be reused after `--skip-silent`.
    has_block_snapshots: bool,
    /// The only disk with the end of some log was wiped.
    has_destroyed_log: bool,
    confirmed: confirmed::ConfirmedChanges,
}

fn copy_history(history: &MemoryHistory) -> Arc<MemoryHistory> {
    let copy = MemoryHistory::default();
    *copy.lock_records() = history.lock_records().clone();
    Arc::new(copy)
}

/// The error names the seed and the violation.
pub fn run_seed(seed: u64) -> std::result::Result<Statistics, String> {
    catch_violation(seed, || run_events(seed))
}

fn run_events(seed: u64) -> Statistics {
    let (mut config, mut random) = (Config { seed, ..Config::default() }, Pcg64Mcg::seed_from_u64(seed));
    (config.round_options.cutoff_ms, config.settings.keep_rounds) = (config.round_options.deadline_ms, None);
    config.round_options.quorum = seed.is_multiple_of(3).then_some(Quorum { site_count: 1, grace_ms: 0 });
    // With many slices, rounds become cold early.
    (config.tensors[0].1, config.slice_count) = (400, if random.random_bool(0.3) { 400 } else { 4 });
    let (genesis, history) = (config.build_genesis(), Arc::new(MemoryHistory::default()));
    let build_mirror = |index| Mirror { node: get_aggregator_name(index), stored: None, assigned: Default::default() };
    let mut cluster = Cluster {
        running: (0..genesis.nodes.len()).map(build_mirror).collect(),
        config,
        random,
        now_ms: START_TIME_MS,
        state: ClusterState::default(),
        history: history.clone(),
        backups: Vec::new(),
        stopped: Vec::new(),
        holders: Vec::new(),
        results: rounds::Results::new(),
        certificates: Vec::new(),
        action_times_ms: Vec::new(),
        has_block_snapshots: seed.is_multiple_of(2),
        has_destroyed_log: false,
        confirmed: Default::default(),
    };
    cluster.state.history = History(history);
    cluster.state.apply(Version(1), 0, Command::Genesis(genesis)).expect("the genesis entry applies");
    cluster.restart_coordinators();
    (0..EVENT_COUNT).for_each(|_| cluster.run_random_event());
    cluster.start_aggregators();
    Statistics {
        merged_log_count: cluster.state.build_metadata_head(String::new()).fork_count,
        commit_count: cluster.results.len() as u64,
        ..Statistics::default()
    }
}

impl Cluster {
    fn run_random_event(&mut self) {
        match self.random.random_range(0..20) {
            0 => self.backups.push((self.state.clone(), copy_history(&self.history))),
            1 => self.restore_backup(),
            2 | 3 if self.stopped.is_empty() => {
                self.running.shuffle(&mut self.random);
                self.stopped = self.running.split_off(self.random.random_range(1..=3));
                self.register_aggregators();
            }
            2 => self.start_aggregators(),
            3..9 => self.change_access(),
            9 => self.change_settings(),
            _ if self.running.len() < 2 => self.add_aggregator(),
            _ => self.advance_rounds(),
        }
    }

    fn add_aggregator(&mut self) {
        let count = self.running.len() + self.stopped.len();
        if count == MAX_AGGREGATOR_COUNT {
            return self.start_aggregators();
        }
        let node = get_aggregator_name(count);
        let spec = NodeSpec { failure_domain: node.clone(), ..self.config.build_node_spec(count) };
        self.apply_command(Some(&Identity::AUTHORITY), Command::AddNode(spec)).expect("the name is new");
        self.running.push(Mirror { node, stored: None, assigned: Default::default() });
        self.register_aggregators();
    }

    fn wipe_aggregator(&mut self) {
        let index = self.random.random_range(0..self.running.len());
        // One that the backup does not list could not register without its disk.
        if self.state.iterate_nodes().all(|spec| spec.name != self.running[index].node) {
            return;
        }
        let head = self.running[index].stored.take().expect("it has registered").get_head_position();
        let mut states = self.running.iter().chain(&self.stopped).flat_map(|mirror| &mirror.stored);
        self.has_destroyed_log |= !states.any(|state| state.has_reached(head));
    }

    fn restore_backup(&mut self) {
        let Some((state, history)) = self.backups.choose(&mut self.random) else { return };
        (self.state, self.history) = (state.clone(), copy_history(history));
        self.state.history = History(self.history.clone());
        if !self.stopped.is_empty() && self.random.random_bool(0.8) {
            std::mem::swap(&mut self.running, &mut self.stopped);
        }
        // The other seeds check revocations, settings and actions after every merge.
        if self.config.seed % 4 >= 2 && self.random.random_bool(0.15) {
            self.wipe_aggregator();
        }
        self.restart_coordinators();
    }

    /// Every log is merged afterwards.
    fn start_aggregators(&mut self) {
        self.running.append(&mut self.stopped);
        self.restart_coordinators();
        if self.has_destroyed_log {
            let has_gap = !self.state.find_record_gaps().action_gaps_at_ms.is_empty();
            return assert!(has_gap || self.has_block_snapshots, "a log was lost without notice");
        }
        self.check_revocations();
        self.check_settings();
        let actions = self.state.list_actions(Version::default(), usize::MAX);
        assert!(actions.is_sorted_by(|first, second| first.version < second.version));
        let mut times_ms: Vec<_> = actions.iter().map(|action| action.time_ms).collect();
        times_ms.sort_unstable();
        assert_eq!(times_ms, self.action_times_ms, "an action is lost or repeated");
    }

    fn restart_coordinators(&mut self) {
        let has_empty_disk = !self.holders.is_empty() && self.running.iter().any(|mirror| mirror.stored.is_none());
        self.confirmed.skip_count += u32::from(has_empty_disk || !self.stopped.is_empty());
        let (is_copy, timeline) = (!self.has_block_snapshots, TimelineId(self.random.random()));
        if let Some(outcome) = recover_state(&mut self.state, &self.running, is_copy, timeline, self.now_ms) {
            self.check_recovered_rounds(outcome);
        }
        let is_behind = self.running.iter().any(|mirror| self.state.is_behind(&mirror.build_position_report()));
        assert!(!is_behind && self.state.get_suspension().is_none(), "one recovery does not end the suspension");
        self.check_latest_round();
        self.register_aggregators();
        self.check_results();
    }

    fn register_aggregators(&mut self) {
        self.holders.clear();
        for node in self.running.iter().map(|mirror| mirror.node.clone()).collect::<Vec<_>>() {
            let (disk, boot_id) = (DiskId(0), self.random.random());
            let outcome = self.apply_command(None, Command::Register { node: node.clone(), disk, boot_id });
            let Ok(Outcome::Registered(incarnation)) = outcome else { panic!("Register got {outcome:?}") };
            self.holders.push(Holder { node, disk, incarnation });
        }
        self.check_results();
    }

    fn apply_command(&mut self, caller: Option<&Identity>, command: Command) -> Result<Outcome> {
        self.now_ms += ENTRY_INTERVAL_MS;
        let (version, head) = (Version(self.state.get_version().0 + 1), self.state.get_head_position());
        let action = caller.and_then(|caller| command.build_action(version, self.now_ms, caller.clone()));
        let result = self.state.apply(version, self.now_ms, command);
        if let Ok(Outcome::Opened(round)) = result {
            self.record_opening(round);
        }
        if let Some(action) = action {
            self.action_times_ms.push(action.time_ms);
            self.state.record_action(action);
        }
        if self.state.get_head_position() != head || self.holders.is_empty() {
            let state = Rc::new(self.state.clone());
            self.running.iter_mut().for_each(|mirror| mirror.stored = Some(state.clone()));
        }
        result
    }

    fn elect_leader(&self) -> Leader {
        Leader::new("coordinator".into(), &self.state, self.now_ms, 0)
    }

    fn call_leader(&mut self, caller: &Identity, request: &Request) -> NextAction {
        let mut leader = self.elect_leader();
        match leader.handle_request(&self.state, self.now_ms, Some(caller), request, false) {
            NextAction::Propose(command) => {
                let result = self.apply_command(Some(caller), command);
                leader.complete_request(&self.state, Some(caller), request, result)
            }
            action => action,
        }
    }
}
