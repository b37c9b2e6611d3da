//! Applies every command to restored and merged states, whose lost rounds had random options, outages and offers.

use std::collections::BTreeSet;

use rand::seq::SliceRandom;

use super::*;
use crate::cluster::restore::merge_tests::merge_stored_log;
use crate::cluster::{Resumption, Round, SliceMove};
use crate::error::Error;
use crate::feature_version::FeatureVersion;
use crate::leader::round_options::check_new_options;
use crate::protocol::access::{AccessChange, CertificateRecord};
use crate::role::OperatorRole;
use crate::settings::SettingValue;

const SEED_COUNT: u64 = 400;

/// Returns the variants of `Command`, which serde lists in its error for an unknown one.
fn collect_command_names() -> BTreeSet<String> {
    let message = serde_json::from_str::<Command>("\"\"").unwrap_err().to_string();
    message.split('`').skip(3).step_by(2).map(String::from).collect()
}

fn get_command_name(command: &Command) -> String {
    serde_json::to_string(command).unwrap().split('"').nth(1).unwrap().into()
}

impl Generator {
    fn list_commands(&mut self, fixture: &Fixture, round: RoundId) -> Vec<Command> {
        use RoundChange::*;
        let (state, now_ms) = (&fixture.state, fixture.now_ms);
        let (site, request_id) = (SiteId(self.0.random_range(1..=SITE_COUNT + 1)), self.0.random());
        let spec = self.choose(&Vec::from_iter(state.iterate_nodes().cloned()));
        let (node, hash, reader) = (spec.name.clone(), Digest::default(), get_site_identity(site.0));
        let destination = ArchiveDestination { url: "s3://bucket".into(), endpoint: None };
        let schedule = Schedule { every_ms: 1, options: self.build_options(state), is_base_latest: self.0.random() };
        let mut acceptance = state.iterate_hot_results().next().expect("round 1 is pinned").1.clone();
        acceptance.name.round = round;
        let mut commands = vec![
            Command::ChangeSettings(vec![SettingValue::KeepRounds(Some(1))]),
            Command::SetSettings { site_timeout_ms: self.choose_option(1000), keep_rounds: None },
            Command::SetUpdateLimit { statistic: self.choose(&Statistic::ALL), limit: Some(self.choose_constant()) },
            Command::SetContentProof { is_required: self.0.random() },
            Command::SetSchedule(Some(schedule)),
            Command::ChangeArchive { destination, change: ArchiveChange::Start { first_round: Some(round) } },
            Command::AddSites(vec![NewSite { site, name: None, max_weight: None, invitation: None }]),
            Command::SetMaxWeight { site, max_weight: self.choose_option(1) },
            Command::RevokeSite { site },
            Command::Enroll { site, secret_hash: hash, request_hash: hash },
            Command::AddNode(spec),
            Command::DrainNode { node: node.clone() },
            Command::RemoveNode { node: node.clone(), checked_at: None },
            Command::ConfirmRemoval { node: node.clone() },
            Command::Register { node: node.clone(), disk: Default::default(), boot_id: request_id },
            Command::OpenRound { request_id, options: self.build_options(state) },
            Command::OpenPublish { request_id, is_f32: self.0.random() },
            Command::OpenRollback { request_id, base: round },
            Command::OpenStateImport {
                request_id,
                base: round,
                imported_state: vec![],
                result_dtype: ResultDtype::BF16,
            },
            Command::ChangeModel { request_id, model: state.get_model().clone(), is_f32: false },
            Command::IssueCertificate { identity: reader.clone() },
            Command::RecordCertificate(CertificateRecord { identity: reader.clone(), ca_index: 0, expires_at_ms: 0 }),
            Command::RecordObservations(Default::default()),
            Command::RecordReader { rounds: vec![round], reader },
            Command::Offer {
                round,
                site,
                offer: Offer { weight: 1, ..Default::default() },
                base: state.get_round(round).ok().and_then(|round| round.base),
                waited_ms: self.choose_number(0),
                metrics: self.build_metrics(),
            },
            Command::AttachMetrics { round, metrics: self.build_metrics().into_iter().collect() },
            Command::Decline { round, site },
            Command::Timeline(TimelineCommand::Begin(TimelineId(request_id))),
            Command::OpenScheduled {
                last_round: state.last_round,
                deleted_base: None,
                gradient_base: Default::default(),
            },
            Command::AnnounceRound { round },
            Command::DropSites { round, drops: vec![(site, Error::new(ErrorCode::DroppedSilent, ""))] },
            Command::Accept(acceptance.clone()),
            Command::AcceptOnTwoNodes(acceptance),
            Command::Abort { round, reason: String::new() },
            Command::RaiseFeatureVersion(FeatureVersion::get_supported()),
            Command::RepairModels(vec![(round, state.find_model_name(round))]),
            Command::MoveSlices(vec![SliceMove { slice: SliceIndex(0), epoch: state.shards[0].epoch, owner: node }]),
            Command::Resume(Resumption {
                clock_offset_ms: self.choose(&[0, -9000, 9000]),
                served_until_ms: now_ms - 1,
            }),
            Command::ExtendDeadline { round, deadline_at_ms: self.choose_number(now_ms) },
            Command::ExpireRounds(vec![round]),
            Command::EvictRounds { last_round: round },
        ];
        let changes = [Cutoff, Abort, Pin, Unpin, Delete, HideFromSites, MarkStateMissing];
        commands.extend(changes.map(|change| Command::ChangeRound { round, change }));
        let access_changes = [
            AccessChange::AddOperator { name: "alice".into(), role: OperatorRole::Reader },
            AccessChange::RevokeOperator { name: "alice".into() },
            AccessChange::RenewOperator,
            AccessChange::ConfirmRenewal,
        ];
        commands
            .extend(access_changes.map(|change| Command::ChangeAccess { caller: Identity::FIRST_OPERATOR, change }));
        commands
    }

    /// Leaves a round with random options live, unless its offers end it.
    fn start_random_round(&mut self, fixture: &mut Fixture) {
        while fixture.state.get_live_round().is_none() {
            let options = self.build_options(&fixture.state);
            if check_new_options(&fixture.state, &options, options.base.is_some()).is_ok() {
                let _ = fixture.apply(Command::OpenRound { request_id: self.0.random(), options });
            }
        }
        fixture.announce_round();
        for site in (1..self.0.random_range(1..=SITE_COUNT + 1)).map(SiteId) {
            let (served_until_ms, round) = (fixture.now_ms, fixture.state.last_round);
            fixture.now_ms += self.choose(&[0, 500]);
            let clock_offset_ms = fixture.state.clock_offset_ms + self.choose(&[0, 0, -700, 700]);
            fixture.commit(Command::Resume(Resumption { clock_offset_ms, served_until_ms }));
            let Round { base, update_rules: rules, .. } = fixture.get_round();
            let offer = Offer { weight: 1, update_dtype: rules.dtype, ..Default::default() };
            let (base, metrics) = (*base, self.build_metrics());
            let _ = fixture.apply(Command::Offer { round, site, offer, base, waited_ms: 0, metrics });
        }
    }
}

/// Returns the names of the applied commands.
fn run_restore(seed: u64) -> BTreeSet<String> {
    let (mut generator, mut harness) = (Generator(StdRng::seed_from_u64(seed)), Harness::new(SITE_COUNT, 4, 2));
    harness.run_round();
    harness.fixture.change_round(RoundChange::Pin);
    let mut lost = harness.fixture;
    let mut restored = copy_fixture(&lost);
    generator.start_random_round(&mut lost);
    match generator.0.random_range(0..4) {
        0 => {
            skip_aggregator(&mut restored);
            generator.start_random_round(&mut restored);
        }
        1 => {
            restored.commit(Command::Timeline(TimelineCommand::Begin(TimelineId(seed + 1))));
            generator.start_random_round(&mut restored);
        }
        _ => {}
    }
    merge_log(&mut restored, &lost);
    let mut names = BTreeSet::new();
    for round in restored.state.collect_recorded_rounds().into_iter().map(RoundId) {
        let mut sequence = copy_fixture(&restored);
        let mut commands = generator.list_commands(&restored, round);
        commands.shuffle(&mut generator.0);
        for command in commands {
            names.insert(get_command_name(&command));
            let _ = sequence.apply(command.clone());
            let mut fixture = Fixture { state: restored.state.build_trial_copy(), ..restored };
            let _ = fixture.apply(command);
            let mut leader = Leader::new("coordinator".into(), &fixture.state, fixture.now_ms, seed);
            leader.handle_tick(&fixture.state, fixture.now_ms);
            for request in [Request::GetStatus, Request::GetRound { round }, Request::ExplainRound { round }] {
                leader.handle_request(&fixture.state, fixture.now_ms, Some(&Identity::AUTHORITY), &request, false);
            }
        }
    }
    names
}

#[test]
fn every_command_applies_to_a_restored_or_merged_state() {
    let results: Vec<_> =
        (0..SEED_COUNT).map(|seed| std::panic::catch_unwind(|| run_restore(seed)).map_err(|_| seed)).collect();
    assert_eq!(Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err())), [&0; 0], "these seeds panic");
    let names: BTreeSet<_> = results.into_iter().flatten().flatten().chain(["Genesis".into()]).collect();
    assert_eq!(names, collect_command_names(), "list_commands lacks a command");
}

#[test]
fn round_that_release_0_7_0_recovered_without_its_outage_takes_every_command() {
    let mut harness = Harness::new(SITE_COUNT, 4, 2);
    harness.run_round();
    let mut lost = harness.fixture;
    let mut restored = copy_fixture(&lost);
    let quorum = Some(crate::protocol::control::Quorum { site_count: 1, grace_ms: 1 });
    lost.open_round(RoundOptions { quorum, ..build_options(None) });
    lost.now_ms += 500;
    lost.commit(Command::Resume(Resumption { clock_offset_ms: 0, served_until_ms: lost.now_ms - 500 }));
    lost.offer_updates([1]);
    let mut head = lost.state.build_metadata_head(String::new());
    head.live_round.as_mut().unwrap().details = None;
    merge_stored_log(&mut restored, &lost, head);
    assert_eq!((lost.get_round().outage_ms, restored.get_round().outage_ms), (500, 0));
    for command in Generator(StdRng::seed_from_u64(0)).list_commands(&restored, lost.state.last_round) {
        let _ = copy_fixture(&restored).apply(command);
    }
}
