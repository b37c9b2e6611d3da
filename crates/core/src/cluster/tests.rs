use std::sync::Arc;

use super::retention::MAX_HISTORY_ROUND_COUNT;
use super::*;
use crate::chain::{Offer, Pass, build_chain};
use crate::digest::Digest;
use crate::geometry::VectorSpec;
use crate::ids::{DiskId, Holder, SliceIndex};
use crate::layout::{LaneType, Layout, TensorSpec};
use crate::protocol::control::{Invitation, NewSite, RoundChange, RoundOptions};
use crate::protocol::optimizer_options::OptimizerOptions;
use crate::protocol::view::{RoundState, SiteOutcome};
use crate::settings::NodeRole;

pub(crate) const LANE_COUNT: u64 = 1 << 20;
pub(crate) const CUTOFF_MS: u64 = 600_000;

pub(crate) fn get_name(index: usize) -> NodeName {
    format!("aggregator-{index:04}")
}

pub(crate) fn build_offer(site: u64) -> Offer {
    Offer { weight: site + 1, digest: Digest::hash_parts(&[&site.to_le_bytes()]), ..Offer::default() }
}

pub(crate) fn build_options(pass_size: Option<u32>) -> RoundOptions {
    RoundOptions {
        sites: None,
        cutoff_ms: CUTOFF_MS,
        deadline_ms: CUTOFF_MS,
        min_sites: 1,
        base: None,
        pass_size,
        ..Default::default()
    }
}

/// A cluster of sites 1 to `site_count`, with its aggregators registered.
pub(crate) struct Fixture {
    pub state: ClusterState,
    pub now_ms: u64,
}

impl Fixture {
    pub fn new(site_count: u64, aggregator_count: usize, slice_count: u32) -> Self {
        let (name, dtype, shape) = ("vector".into(), "F32".into(), vec![LANE_COUNT]);
        let tensor = TensorSpec { name, dtype, shape, byte_count: LANE_COUNT * 4, lane_type: LaneType::F32 };
        let layout = Layout { tensors: vec![tensor], metadata: BTreeMap::new() };
        let build_node = |index| NodeSpec {
            name: get_name(index),
            role: NodeRole::Aggregator,
            private_address: format!("private-{index}:1"),
            public_address: format!("public-{index}:1"),
            failure_domain: (if aggregator_count > 2 { index / 2 } else { index }).to_string(),
        };
        let mut fixture = Self { state: ClusterState::default(), now_ms: 1_000_000 };
        fixture.commit(Command::Genesis(Genesis {
            settings: ClusterSettings { site_timeout_ms: 30_000, keep_rounds: None, ..Default::default() },
            vector: Arc::new(VectorSpec::new(&layout, slice_count, u64::MAX, false)),
            layout: Arc::new(layout),
            nodes: (0..aggregator_count).map(build_node).collect(),
            sites: (1..=site_count).map(SiteId).collect(),
        }));
        (0..aggregator_count).for_each(|index| fixture.register(index, 0));
        fixture
    }

    pub fn apply(&mut self, command: Command) -> Result<Outcome> {
        self.state.apply(Version(self.state.version.0 + 1), self.now_ms, command)
    }

    #[track_caller]
    pub fn commit(&mut self, command: Command) {
        self.apply(command).unwrap();
    }

    fn get_error_code(&mut self, command: Command) -> ErrorCode {
        self.apply(command).unwrap_err().code
    }

    pub fn register(&mut self, index: usize, boot_id: u64) {
        self.commit(Command::Register { node: get_name(index), disk: DiskId(0), boot_id });
    }

    pub fn get_holder(&self, index: usize) -> Holder {
        self.state.nodes[&get_name(index)].get_holder().unwrap()
    }

    pub fn open_round(&mut self, options: RoundOptions) {
        self.commit(Command::OpenRound { request_id: self.state.version.0, options });
        self.announce_round();
    }

    pub fn announce_round(&mut self) {
        if let Some(round) = self.state.find_unannounced_round() {
            self.commit(Command::AnnounceRound { round });
        }
    }

    pub fn get_round(&self) -> &Round {
        self.state.get_round(self.state.last_round).unwrap()
    }

    fn build_offer_command(&self, site: u64) -> Command {
        Command::Offer {
            round: self.state.last_round,
            site: SiteId(site),
            offer: build_offer(site),
            base: None,
            waited_ms: 0,
            metrics: Default::default(),
        }
    }

    pub fn offer_updates(&mut self, sites: impl IntoIterator<Item = u64>) {
        sites.into_iter().for_each(|site| self.commit(self.build_offer_command(site)));
    }

    pub fn drop_site(&mut self, site: u64) {
        let drops = vec![(SiteId(site), Error::new(ErrorCode::DroppedSilent, "silent"))];
        self.commit(Command::DropSites { round: self.state.last_round, drops });
    }

    pub fn change_round(&mut self, change: RoundChange) {
        self.commit(Command::ChangeRound { round: self.state.last_round, change });
    }

    pub fn build_chain(&self) -> Vec<Pass> {
        build_chain(&self.get_round().shape, &self.get_round().members, &[])
    }

    /// Names the first and the last aggregator as the holders of every slice.
    pub fn build_acceptance(&self, pass_index: usize) -> Acceptance {
        let slices = vec![SliceCopies { digest: Digest::default(), holders: [0, 1] }; self.state.shards.len()];
        Acceptance {
            name: self.build_chain()[pass_index].name,
            holders: [self.state.nodes.first_key_value(), self.state.nodes.last_key_value()]
                .map(|entry| entry.unwrap().1.get_holder().unwrap())
                .into(),
            slices,
            state: Vec::new(),
        }
    }

    pub fn accept_pass(&mut self, pass_index: usize) {
        self.commit(Command::Accept(self.build_acceptance(pass_index)));
    }

    /// Names the holders of round 1.
    pub fn accept_step_outputs(&mut self) {
        let first = self.state.load_manifest(RoundId(1)).unwrap();
        let names = self.get_round().list_due_step_outputs();
        let mut outputs = names.into_iter().map(|name| Acceptance { name, ..first.clone() });
        let result = outputs.next().unwrap();
        self.commit(Command::Accept(Acceptance { state: outputs.collect(), ..result }));
    }

    #[track_caller]
    fn assert_rejected(&mut self, acceptance: Acceptance) {
        let before = self.get_round().clone();
        assert_eq!(self.get_error_code(Command::Accept(acceptance)), ErrorCode::Conflict);
        assert_eq!(*self.get_round(), before);
    }

    pub fn run_round(&mut self) {
        self.open_round(build_options(None));
        self.offer_updates(1..=self.state.sites.len() as u64);
        self.accept_pass(self.build_chain().len() - 1);
    }
}

/// Four sites in passes of one, with checkpoints at the second and the fourth.
fn open_round_of_four() -> Fixture {
    let mut fixture = Fixture::new(4, 3, 2);
    fixture.open_round(build_options(Some(1)));
    fixture
}

#[test]
fn reject_acceptance_after_abort() {
    let mut fixture = open_round_of_four();
    fixture.offer_updates(1..=4);
    let acceptance = fixture.build_acceptance(3);
    fixture.change_round(RoundChange::Abort);
    fixture.assert_rejected(acceptance);
}

#[test]
fn reject_acceptance_of_prefix_with_dropped_site() {
    let mut fixture = open_round_of_four();
    fixture.offer_updates(1..=4);
    let acceptance = fixture.build_acceptance(3);
    fixture.drop_site(2);
    fixture.assert_rejected(acceptance);
}

#[test]
fn reject_acceptance_while_lower_site_can_offer() {
    let mut fixture = open_round_of_four();
    fixture.offer_updates(2..=4);
    fixture.assert_rejected(fixture.build_acceptance(0));
    fixture.commit(Command::Decline { round: RoundId(1), site: SiteId(1) });
    fixture.accept_pass(0);
    assert!(fixture.get_round().is_accepted(SiteId(2)));
}

#[test]
fn reject_acceptance_of_unsynced_or_earlier_pass() {
    let mut fixture = Fixture::new(6, 2, 2);
    fixture.open_round(build_options(Some(1)));
    fixture.offer_updates(1..=6);
    fixture.assert_rejected(fixture.build_acceptance(0));
    fixture.accept_pass(3);
    fixture.assert_rejected(fixture.build_acceptance(1));
}

#[test]
fn reject_acceptance_without_two_distinct_holders_of_each_slice() {
    let mut fixture = open_round_of_four();
    fixture.offer_updates(1..=4);
    let changes: [fn(&mut Acceptance); 4] = [
        |acceptance| acceptance.slices[1].holders = [0, 0],
        |acceptance| acceptance.slices[1].holders = [0, 2],
        |acceptance| acceptance.holders[1] = acceptance.holders[0].clone(),
        |acceptance| acceptance.slices.truncate(1),
    ];
    for change in changes {
        let mut acceptance = fixture.build_acceptance(3);
        change(&mut acceptance);
        fixture.assert_rejected(acceptance);
    }
}

#[test]
fn reject_acceptance_in_one_failure_domain_unless_version_1_logged_it() {
    let mut fixture = open_round_of_four();
    fixture.offer_updates(1..=4);
    let holders = [0, 1].map(|index| fixture.get_holder(index)).into();
    let acceptance = Acceptance { holders, ..fixture.build_acceptance(3) };
    fixture.assert_rejected(acceptance.clone());
    fixture.commit(Command::AcceptOnTwoNodes(acceptance));
    assert_eq!(fixture.get_round().state, RoundState::Committed);
}

#[test]
fn reject_acceptance_with_restarted_or_removed_holder() {
    let mut fixture = open_round_of_four();
    fixture.offer_updates(1..=4);
    let acceptance = fixture.build_acceptance(3);
    fixture.register(2, 7);
    fixture.assert_rejected(acceptance);
    let acceptance = fixture.build_acceptance(3);
    fixture.commit(Command::RemoveNode { node: get_name(0), checked_at: None });
    fixture.assert_rejected(acceptance);
}

#[test]
fn keep_accepted_site_when_dropped_or_revoked() {
    let mut fixture = open_round_of_four();
    fixture.offer_updates(1..=4);
    fixture.accept_pass(1);
    let chain = fixture.build_chain();
    fixture.drop_site(1);
    fixture.commit(Command::RevokeSite { site: SiteId(2) });
    assert_eq!(fixture.build_chain(), chain);
    assert_eq!(fixture.get_round().get_site_outcome(SiteId(1)), SiteOutcome::Accepted);
}

#[test]
fn remove_pass_whose_sites_are_all_dropped_unless_a_checkpoint_is_due() {
    for (feature_version, dropped_sites, expected) in
        [(3, [2, 4], &[0, 2, 3][..]), (4, [2, 4], &[0, 1, 2, 3]), (4, [1, 2], &[2, 3]), (4, [3, 4], &[0, 1, 3])]
    {
        let mut fixture = Fixture::new(4, 3, 2);
        fixture.state.feature_version = FeatureVersion(feature_version);
        fixture.open_round(build_options(Some(1)));
        fixture.offer_updates(1..=4);
        dropped_sites.into_iter().for_each(|site| fixture.drop_site(site));
        let chain = fixture.build_chain();
        assert_eq!(chain.iter().map(|pass| pass.group_index).collect::<Vec<_>>(), expected);
        assert!(chain.iter().all(|pass| pass.upstream != Some(pass.name)));
        fixture.accept_pass(chain.len() - 1);
        assert_eq!((fixture.get_round().state, fixture.get_round().accepted_count), (RoundState::Committed, 2));
    }
}

#[test]
fn count_repeated_offer_once_and_refuse_other_bytes() {
    let mut fixture = Fixture::new(3, 2, 2);
    fixture.open_round(build_options(None));
    fixture.offer_updates(1..=2);
    let conflicting = Command::Offer {
        round: RoundId(1),
        site: SiteId(1),
        offer: build_offer(9),
        base: None,
        waited_ms: 0,
        metrics: Default::default(),
    };
    let steps: [fn(&mut Fixture); 3] = [|_| {}, |f| f.change_round(RoundChange::Cutoff), |f| f.accept_pass(0)];
    for step in steps {
        step(&mut fixture);
        let before = fixture.get_round().clone();
        fixture.offer_updates([1]);
        assert_eq!(fixture.get_error_code(conflicting.clone()), ErrorCode::Conflict);
        assert_eq!(*fixture.get_round(), before);
    }
}

#[test]
fn refuse_and_list_offer_after_cutoff_time() {
    let mut fixture = Fixture::new(3, 2, 2);
    fixture.open_round(build_options(None));
    fixture.offer_updates([1]);
    fixture.now_ms += CUTOFF_MS;
    assert_eq!(fixture.get_error_code(fixture.build_offer_command(2)), ErrorCode::Late);
    fixture.accept_pass(0);
    assert_eq!(fixture.get_error_code(fixture.build_offer_command(3)), ErrorCode::Late);
    assert_eq!(fixture.get_round().refusals.keys().collect::<Vec<_>>(), [&SiteId(2), &SiteId(3)]);
}

#[test]
fn let_site_correct_its_base_and_weight_but_not_a_decline() {
    let mut fixture = Fixture::new(3, 2, 2);
    fixture.run_round();
    fixture.commit(Command::SetMaxWeight { site: SiteId(1), max_weight: Some(5) });
    fixture.open_round(RoundOptions { base: Some(RoundId(1)), ..build_options(None) });
    let build_command = |site, weight, base: Option<u64>| {
        let offer = Offer { weight, ..build_offer(site) };
        Command::Offer {
            round: RoundId(2),
            site: SiteId(site),
            offer,
            base: base.map(RoundId),
            waited_ms: 0,
            metrics: Default::default(),
        }
    };
    assert_eq!(fixture.get_error_code(build_command(1, 5, None)), ErrorCode::StaleBase);
    assert_eq!(fixture.get_error_code(build_command(1, 6, Some(1))), ErrorCode::WeightLimit);
    assert_eq!(fixture.get_error_code(build_command(1, 0, Some(1))), ErrorCode::InvalidArgument);
    fixture.commit(build_command(1, 5, Some(1)));
    assert!(fixture.get_round().refusals.is_empty());
    fixture.commit(Command::Decline { round: RoundId(2), site: SiteId(2) });
    assert_eq!(fixture.get_error_code(build_command(2, 1, Some(1))), ErrorCode::Declined);
}

#[test]
fn admit_only_offers_in_the_dtype_of_the_round() {
    use crate::update_kind::{UpdateDtype, UpdateKind};
    let mut fixture = Fixture::new(3, 2, 2);
    let options =
        RoundOptions { updates: Some(UpdateKind::Deltas), update_dtype: UpdateDtype::Mxfp8, ..build_options(None) };
    let mut upgrading = fixture.state.clone();
    upgrading.feature_version = FeatureVersion::V6;
    let refusal = upgrading.check_feature_version(&Command::OpenRound { request_id: 0, options: options.clone() });
    assert_eq!(refusal.unwrap_err().code, ErrorCode::UpgradeRequired);
    fixture.open_round(options);
    let build_command = |update_dtype| {
        let offer = Offer { update_dtype, ..build_offer(1) };
        Command::Offer {
            round: RoundId(1),
            site: SiteId(1),
            offer,
            base: None,
            waited_ms: 0,
            metrics: Default::default(),
        }
    };
    assert_eq!(fixture.get_error_code(build_command(UpdateDtype::F32)), ErrorCode::UpgradeRequired);
    assert_eq!(fixture.get_error_code(build_command(UpdateDtype::BF16)), ErrorCode::UpdateKindMismatch);
    fixture.commit(build_command(UpdateDtype::Mxfp8));
    assert_eq!((fixture.get_round().members.len(), fixture.get_round().refusals.len()), (1, 0));
}

#[test]
fn close_when_all_are_decided_and_abort_below_min_sites() {
    let mut fixture = Fixture::new(4, 2, 2);
    fixture.open_round(RoundOptions { min_sites: 2, ..build_options(None) });
    fixture.offer_updates(1..=2);
    fixture.commit(Command::Decline { round: RoundId(1), site: SiteId(3) });
    assert_eq!(fixture.get_round().state, RoundState::Open);
    fixture.commit(Command::RevokeSite { site: SiteId(4) });
    assert_eq!(fixture.get_round().state, RoundState::Closed);
    fixture.drop_site(2);
    let outcome = fixture.get_round().get_site_outcome(SiteId(1));
    assert!(matches!(outcome, SiteOutcome::Failed(Error { code: ErrorCode::Aborted, .. })), "{outcome:?}");
}

#[test]
fn open_one_round_for_a_repeated_request() {
    let mut fixture = Fixture::new(2, 2, 2);
    let build_command = |request_id| Command::OpenRound { request_id, options: build_options(None) };
    fixture.commit(build_command(1));
    assert_eq!(fixture.get_error_code(build_command(2)), ErrorCode::RoundInProgress);
    fixture.change_round(RoundChange::Abort);
    assert_eq!(fixture.apply(build_command(1)), Ok(Outcome::Opened(RoundId(1))));
    assert_eq!(fixture.apply(build_command(2)), Ok(Outcome::Opened(RoundId(2))));
}

#[test]
fn give_barrier_group_to_site_dropped_twice_only_below_feature_version_4() {
    for (feature_version, group_counts) in [(3, [1, 1, 3]), (4, [1, 1, 1])] {
        let mut fixture = Fixture::new(3, 2, 2);
        fixture.state.feature_version = FeatureVersion(feature_version);
        for group_count in group_counts {
            fixture.open_round(build_options(None));
            assert_eq!(fixture.get_round().shape.groups.len(), group_count);
            fixture.offer_updates(1..=3);
            fixture.drop_site(2);
            fixture.accept_pass(fixture.build_chain().len() - 1);
        }
    }
}

#[test]
fn bound_history_and_keep_pinned_round() {
    let mut fixture = Fixture::new(2, 2, 2);
    fixture.commit(Command::SetSettings { site_timeout_ms: None, keep_rounds: Some(Some(2)) });
    fixture.run_round();
    fixture.change_round(RoundChange::Pin);
    for _ in 0..300 {
        fixture.run_round();
        fixture.commit(Command::ExpireRounds((1..=301).map(RoundId).collect()));
    }
    let kept: Vec<u64> = fixture.state.list_hot_results().iter().map(|name| name.round.0).collect();
    assert_eq!(kept, [1, 300, 301]);
    assert_eq!(fixture.state.rounds.len(), MAX_HISTORY_ROUND_COUNT + 3);
    assert_eq!(fixture.state.get_round(RoundId(2)).unwrap_err().code, ErrorCode::Expired);
    let deletion = Command::ChangeRound { round: RoundId(1), change: RoundChange::Delete };
    assert_eq!(fixture.get_error_code(deletion), ErrorCode::Conflict);
}

#[test]
fn load_cold_rounds_and_refuse_an_aborted_one_as_base() {
    let mut fixture = Fixture::new(2, 2, 2);
    fixture.run_round();
    let committed = fixture.get_round().clone();
    for _ in 0..=MAX_HISTORY_ROUND_COUNT {
        fixture.open_round(build_options(None));
        fixture.change_round(RoundChange::Abort);
    }
    fixture.commit(Command::EvictRounds { last_round: RoundId(1) });
    assert_eq!(fixture.state.rounds.keys().next(), Some(&RoundId(3)));
    assert_eq!(*fixture.state.load_round(RoundId(1)).unwrap(), committed);
    assert_eq!(fixture.state.load_round(RoundId(2)).unwrap().state, RoundState::Aborted);
    fixture.commit(Command::ChangeRound { round: RoundId(1), change: RoundChange::Delete });
    let deleted = fixture.state.load_round(RoundId(1)).unwrap();
    assert_eq!((deleted.is_deleted, deleted.compute_result_digest()), (true, committed.compute_result_digest()));
    assert_eq!([1, 2].map(|base| fixture.state.check_base(Some(RoundId(base))).is_ok()), [true, false]);
}

#[test]
fn enroll_one_key_for_each_invitation() {
    let mut fixture = Fixture::new(1, 2, 2);
    let hash_text = |text: &str| Digest::hash_parts(&[text.as_bytes()]);
    let invitation = Some(Invitation { secret_hash: hash_text("secret"), valid_for_ms: 1000 });
    let addition = Command::AddSites(vec![NewSite { site: SiteId(5), name: None, max_weight: None, invitation }]);
    let build_enrollment =
        |secret, key| Command::Enroll { site: SiteId(5), secret_hash: hash_text(secret), request_hash: hash_text(key) };
    fixture.commit(addition.clone());
    assert_eq!(fixture.get_error_code(build_enrollment("guess", "first")), ErrorCode::Unauthorized);
    fixture.commit(build_enrollment("secret", "first"));
    fixture.commit(addition);
    fixture.commit(build_enrollment("secret", "first"));
    assert_eq!(fixture.get_error_code(build_enrollment("secret", "second")), ErrorCode::Unauthorized);
    fixture.now_ms += 1000;
    assert_eq!(fixture.get_error_code(build_enrollment("secret", "first")), ErrorCode::Unauthorized);
}

#[test]
fn ignore_move_from_an_old_epoch_and_keep_two_aggregators() {
    let mut fixture = Fixture::new(1, 3, 1);
    let build_move =
        |epoch, index| Command::MoveSlices(vec![SliceMove { slice: SliceIndex(0), epoch, owner: get_name(index) }]);
    fixture.commit(build_move(1, 1));
    fixture.commit(build_move(1, 2));
    assert_eq!(fixture.state.shards, [Shard { owner: get_name(1), epoch: 2 }]);
    fixture.commit(Command::DrainNode { node: get_name(0) });
    assert_eq!(
        fixture.get_error_code(Command::RemoveNode { node: get_name(1), checked_at: None }),
        ErrorCode::Conflict
    );
}

#[test]
fn concurrent_drains_leave_two_failure_domains() {
    let mut fixture = Fixture::new(1, 4, 1);
    fixture.commit(Command::DrainNode { node: get_name(0) });
    assert_eq!(fixture.get_error_code(Command::DrainNode { node: get_name(1) }), ErrorCode::Conflict);
    let removal = Command::RemoveNode { node: get_name(1), checked_at: None };
    assert_eq!(fixture.get_error_code(removal), ErrorCode::Conflict);
}

#[test]
fn bases_of_the_live_round_are_neither_deleted_nor_expired() {
    let mut fixture = Fixture::new(1, 2, 1);
    for base in [None, Some(1), Some(2), None, None] {
        fixture.open_round(RoundOptions { base: base.map(RoundId), ..build_options(None) });
        let mut offer = fixture.build_offer_command(1);
        if let Command::Offer { base: declared, .. } = &mut offer {
            *declared = base.map(RoundId);
        }
        fixture.commit(offer);
        fixture.accept_pass(0);
    }
    fixture.open_round(RoundOptions { base: Some(RoundId(3)), max_staleness: 1, ..build_options(None) });
    for round in [2, 3].map(RoundId) {
        let deletion = Command::ChangeRound { round, change: RoundChange::Delete };
        assert_eq!(fixture.get_error_code(deletion), ErrorCode::Conflict);
    }
    fixture.commit(Command::SetSettings { site_timeout_ms: None, keep_rounds: Some(Some(1)) });
    fixture.commit(Command::ExpireRounds((1..=5).map(RoundId).collect()));
    assert_eq!(Vec::from_iter(fixture.state.collect_kept_rounds()), [2, 3, 4, 5]);
}

/// Commits the live round, which has a step and at most site 1.
fn commit_step(fixture: &mut Fixture) {
    fixture.announce_round();
    let Round { base, invited, .. } = fixture.get_round().clone();
    if let (Command::Offer { round, site, offer, waited_ms, metrics, .. }, [_]) =
        (fixture.build_offer_command(1), &*invited)
    {
        fixture.commit(Command::Offer { round, site, offer, base, waited_ms, metrics });
        fixture.accept_pass(0);
    }
    fixture.accept_step_outputs();
}

#[test]
fn running_schedule_with_a_first_step_continues_from_a_rollback() {
    let mut fixture = Fixture::new(1, 2, 1);
    fixture.run_round();
    let build_schedule = |first_step| {
        let optimizer = Some(crate::step::OptimizerKind::Sgd);
        let options = OptimizerOptions { optimizer, warmup_rounds: Some(100), first_step, ..Default::default() };
        let options = options.build_round_options().unwrap();
        let options = RoundOptions { cutoff_ms: CUTOFF_MS, deadline_ms: CUTOFF_MS, min_sites: 1, ..options };
        Command::SetSchedule(Some(Schedule { every_ms: 1, options, is_base_latest: true }))
    };
    let take_step = |fixture: &mut Fixture, command: Command| {
        let is_rollback = matches!(command, Command::OpenRollback { .. });
        fixture.commit(command);
        is_rollback.then(|| commit_step(fixture));
        let last_round = fixture.state.last_round;
        fixture.commit(Command::OpenScheduled { last_round, deleted_base: None, gradient_base: Default::default() });
        commit_step(fixture);
        fixture.get_round().learning_rate_position.step_count - 1
    };
    let roll_back = |base| Command::OpenRollback { request_id: base, base: RoundId(base) };
    let commands =
        [build_schedule(None), build_schedule(Some(50)), roll_back(2), roll_back(1), build_schedule(Some(70))];
    assert_eq!(commands.map(|command| take_step(&mut fixture, command)), [0, 50, 1, 50, 70]);
}
