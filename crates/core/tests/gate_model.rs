//! Model-checks the restart gate against an abstract Raft in which one node may restart from any earlier state.
//!
//! Each leader appends one entry. A candidate or leader keeps the replies that it has counted, also when their
//! sender later forgets them: that is what makes an old disk dangerous.

use std::collections::BTreeSet;

use shardfold_core::gate::{Ballot, Decision, Floor, Gate, LogPosition, Report, Voters};
use stateright::{Checker, HasDiscoveries, Model, Property};

const SAFETY: &str = "every leader holds the entries committed under lower ballots";
const PROGRESS: &str = "an entry commits with the help of a node that was rolled back";
/// The node whose disk can be rolled back.
const FAULTY: usize = 0;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Gate,
    /// Planted bug: a restarted node trusts its disk.
    NoGate,
    /// Planted bug: the gate opens on enough reports, without fencing the silent voters.
    NoFence,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Disk {
    ballot: Ballot,
    log: Vec<Ballot>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
enum Role {
    #[default]
    Follower,
    /// Holds the bit set of the nodes that have voted.
    Candidate(u8),
    /// Holds the bit set of the nodes that have acknowledged the leader's entry.
    Leader(u8),
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Node {
    disk: Disk,
    role: Role,
    gate: Option<Gate<usize>>,
    floor: Floor,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    nodes: Vec<Node>,
    backup: Disk,
    /// The log of each elected leader, which ends in its own ballot.
    leader_logs: BTreeSet<Vec<Ballot>>,
    committed: BTreeSet<Ballot>,
    election_count: usize,
    restart_count: usize,
    is_rolled_back: bool,
    has_progressed: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Campaign(usize),
    /// The first node sends the request of its role or its gate to the second, and counts the reply.
    Send(usize, usize),
    Fence(usize),
    Restart(usize),
    BackUp,
    RollBack,
}

#[derive(Clone)]
struct GateModel {
    rule: Rule,
    node_count: usize,
    candidates: Vec<usize>,
    max_elections: usize,
    max_restarts: usize,
    /// Without backups, a rollback goes to the freshly formatted disk.
    takes_backups: bool,
}

fn get_last_log(disk: &Disk) -> Option<LogPosition> {
    disk.log.last().map(|&ballot| LogPosition { ballot, index: disk.log.len() as u64 })
}

fn raise_ballot(node: &mut Node, ballot: Ballot) {
    if ballot > node.disk.ballot {
        node.disk.ballot = ballot;
        node.role = Role::Follower;
    }
}

impl GateModel {
    fn build_report(&self, disk: &Disk) -> Report<usize> {
        let position = LogPosition { ballot: Ballot::default(), index: 0 };
        let voters = Voters { position, sets: vec![(0..self.node_count).collect()] };
        Report { ballot: disk.ballot, last_log: get_last_log(disk), voters: Some(voters) }
    }

    fn restart_node(&self, state: &mut State, index: usize, disk: Disk) {
        let gate = (self.rule != Rule::NoGate).then(|| Gate::new(index, self.build_report(&disk)));
        state.nodes[index] = Node { disk, gate, ..Node::default() };
    }

    fn probe_peer(&self, state: &mut State, mut gate: Gate<usize>, source: usize, target: usize) {
        if let Some(term) = gate.get_fence_term() {
            raise_ballot(&mut state.nodes[target], Ballot { term, raft_id: 0 });
        }
        gate.record_report(target, self.build_report(&state.nodes[target].disk));
        let node = &mut state.nodes[source];
        node.gate = None;
        match gate.compute_decision() {
            Decision::Open(floor) => node.floor = floor,
            Decision::MayFence if self.rule == Rule::NoFence => node.floor = gate.compute_floor(),
            _ => node.gate = Some(gate),
        }
        raise_ballot(node, node.floor.ballot);
    }

    fn send_raft_request(&self, state: &mut State, source: usize, target: usize) -> Option<()> {
        let Node { mut disk, role, .. } = state.nodes[source].clone();
        let peer = &mut state.nodes[target];
        if peer.gate.is_some() || disk.ballot < peer.disk.ballot {
            return None;
        }
        raise_ballot(peer, disk.ballot);
        let is_quorum = |set: u8| (set | 1 << target).count_ones() as usize > self.node_count / 2;
        state.nodes[source].role = match role {
            Role::Follower => return None,
            Role::Candidate(votes) => {
                let last_log = get_last_log(&disk);
                if last_log < get_last_log(&peer.disk) || !peer.floor.admits_candidate(last_log) {
                    return None;
                }
                if is_quorum(votes) {
                    disk.log.push(disk.ballot);
                    state.leader_logs.insert(disk.log.clone());
                    Role::Leader(1 << source)
                } else {
                    Role::Candidate(votes | 1 << target)
                }
            }
            Role::Leader(acknowledgements) => {
                peer.disk.log = disk.log.clone();
                if !is_quorum(acknowledgements) {
                    Role::Leader(acknowledgements | 1 << target)
                } else {
                    state.committed.insert(disk.ballot);
                    state.has_progressed |= state.is_rolled_back && target == FAULTY;
                    Role::Leader(u8::MAX)
                }
            }
        };
        state.nodes[source].disk = disk;
        Some(())
    }
}

impl Model for GateModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { nodes: vec![Node::default(); self.node_count], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, node) in state.nodes.iter().enumerate() {
            if node.gate.is_some() || node.role != Role::Follower {
                actions
                    .extend((0..self.node_count).filter(|&peer| peer != index).map(|peer| Action::Send(index, peer)));
            }
            if node.gate.is_some() {
                actions.push(Action::Fence(index));
            } else if state.election_count < self.max_elections
                && self.candidates.contains(&index)
                && node.floor.admits_candidate(get_last_log(&node.disk))
            {
                actions.push(Action::Campaign(index));
            }
            if state.restart_count < self.max_restarts {
                actions.push(Action::Restart(index));
            }
        }
        if !state.is_rolled_back {
            actions.push(Action::RollBack);
            actions.extend(self.takes_backups.then_some(Action::BackUp));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Campaign(index) => {
                let node = &mut state.nodes[index];
                node.disk.ballot = Ballot { term: node.disk.ballot.term + 1, raft_id: index as u64 + 1 };
                node.role = Role::Candidate(1 << index);
                state.election_count += 1;
            }
            Action::Send(source, target) => match state.nodes[source].gate.clone() {
                Some(gate) => self.probe_peer(&mut state, gate, source, target),
                None => self.send_raft_request(&mut state, source, target)?,
            },
            Action::Fence(index) => state.nodes[index].gate.as_mut()?.start_fence(),
            Action::Restart(index) => {
                let disk = state.nodes[index].disk.clone();
                self.restart_node(&mut state, index, disk);
                state.restart_count += 1;
            }
            Action::BackUp => state.backup = state.nodes[FAULTY].disk.clone(),
            Action::RollBack => {
                let disk = std::mem::take(&mut state.backup);
                // A rollback that forgets nothing is an ordinary restart.
                if disk == state.nodes[FAULTY].disk {
                    return None;
                }
                self.restart_node(&mut state, FAULTY, disk);
                state.is_rolled_back = true;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| {
                let holds_entry = |log: &Vec<Ballot>, entry: &Ballot| log.last() < Some(entry) || log.contains(entry);
                state.leader_logs.iter().all(|log| state.committed.iter().all(|entry| holds_entry(log, entry)))
            }),
            Property::sometimes(PROGRESS, |_, state: &State| state.has_progressed),
        ]
    }
}

/// Returns whether `model` is safe. A safe model must also make progress.
fn check_safety(model: GateModel) -> bool {
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("unique_state_count={}", checker.unique_state_count());
    let is_safe = checker.discovery(SAFETY).is_none();
    assert!(!is_safe || checker.discovery(PROGRESS).is_some(), "no execution satisfies: {PROGRESS}");
    is_safe
}

fn build_three_voters(rule: Rule) -> GateModel {
    GateModel { rule, node_count: 3, candidates: vec![0, 1, 2], max_elections: 3, max_restarts: 1, takes_backups: true }
}

fn build_five_voters(rule: Rule) -> GateModel {
    GateModel { rule, node_count: 5, candidates: vec![1, 2], max_elections: 2, max_restarts: 0, takes_backups: false }
}

#[test]
fn keeps_three_voters_safe() {
    assert!(check_safety(build_three_voters(Rule::Gate)));
}

#[test]
fn keeps_five_voters_safe() {
    assert!(check_safety(build_five_voters(Rule::Gate)));
}

#[test]
fn finds_a_lost_entry_without_the_gate() {
    assert!(!check_safety(build_three_voters(Rule::NoGate)));
}

#[test]
fn finds_a_lost_entry_without_the_fence() {
    assert!(!check_safety(build_five_voters(Rule::NoFence)));
}
