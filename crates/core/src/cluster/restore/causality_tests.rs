//! Merges of logs whose wall clocks differ, and the checks of the merged state.

use super::merge_tests::{copy_fixture, merge_log, skip_aggregator};
use crate::cluster::tests::{Fixture, get_name};
use crate::cluster::{Command, Outcome, TimelineCommand};
use crate::constant::Constant;
use crate::identity::Identity;
use crate::ids::{RoundId, SiteId, TimelineId};
use crate::metrics::MetricValue;
use crate::protocol::access::AccessChange;
use crate::protocol::archive::{ArchiveChange, ArchiveDestination};
use crate::protocol::control::NewSite;
use crate::role::OperatorRole;
use crate::settings::{NodeRole, NodeSpec, ReadAccess, SettingValue};

const DAY_MS: i64 = 86_400_000;
const SKEWS_MS: [i64; 3] = [-DAY_MS, 0, DAY_MS];

/// Returns a log with a committed round and a clock that differs by `skew_ms`, and a copy of it.
fn build_logs(skew_ms: i64) -> [Fixture; 2] {
    let mut first = Fixture::new(2, 4, 2);
    first.now_ms += 9 * DAY_MS as u64;
    first.run_round();
    let second = copy_fixture(&first);
    first.now_ms = first.now_ms.saturating_add_signed(skew_ms);
    [first, second]
}

/// Returns the results of merging each log into the other.
fn merge_both_ways(first: &Fixture, second: &Fixture) -> [Fixture; 2] {
    [(first, second), (second, first)].map(|(own, lost)| {
        let mut merged = copy_fixture(own);
        merge_log(&mut merged, lost);
        merged
    })
}

fn change_setting(value: SettingValue) -> Command {
    Command::ChangeSettings(vec![value])
}

fn change_access(change: AccessChange) -> Command {
    Command::ChangeAccess { caller: Identity::FIRST_OPERATOR, change }
}

fn attach_metric(value: f64) -> Command {
    Command::AttachMetrics { round: RoundId(1), metrics: vec![("accuracy".into(), MetricValue(value))] }
}

/// Returns pairs of changes of one setting. The first of each deletes less or grants less.
fn list_change_pairs() -> Vec<[Command; 2]> {
    let destination = ArchiveDestination { url: "s3://bucket".into(), endpoint: None };
    let change_archive = |change| Command::ChangeArchive { destination: destination.clone(), change };
    let url = String::from("http://cache");
    vec![
        [ReadAccess::Contributors, ReadAccess::All].map(SettingValue::ReadAccess).map(change_setting),
        [Some(Constant(5.0)), None].map(SettingValue::MaxNorm).map(change_setting),
        [Some(Constant(5.0)), Some(Constant(9.0))].map(SettingValue::MaxNormRatio).map(change_setting),
        [true, false].map(SettingValue::IsContentProofRequired).map(change_setting),
        [3, 2].map(SettingValue::Copies).map(change_setting),
        [Some(4), None].map(|max_weight| Command::SetMaxWeight { site: SiteId(1), max_weight }),
        [ArchiveChange::Start { first_round: None }, ArchiveChange::Stop].map(change_archive),
        [AccessChange::RemoveCache { url: url.clone() }, AccessChange::AddCache { url }].map(change_access),
    ]
}

fn describe_values(Fixture { state, .. }: &Fixture) -> String {
    let evaluation = state.build_metrics_view(state.get_round(RoundId(1)).unwrap(), &Identity::AUTHORITY).evaluation;
    format!("{:?}", (&state.settings, &state.sites, &state.archives, state.list_caches(), evaluation))
}

#[test]
fn change_after_a_skip_overrides_the_skipped_log_at_any_skew() {
    let neutral_pairs =
        [[1000, 2000].map(SettingValue::SiteTimeoutMs).map(change_setting), [0.1, 0.9].map(attach_metric)];
    for [first, second] in list_change_pairs().into_iter().chain(neutral_pairs) {
        for (earlier, later) in [(&first, &second), (&second, &first)] {
            for skew_ms in SKEWS_MS {
                let [mut skipped, mut restored] = build_logs(skew_ms);
                skipped.commit(earlier.clone());
                skip_aggregator(&mut restored);
                restored.commit(later.clone());
                for merged in merge_both_ways(&skipped, &restored) {
                    assert_eq!(describe_values(&merged), describe_values(&restored), "skew_ms={skew_ms}");
                    assert!(merged.state.get_undecided_settings().is_empty());
                }
            }
        }
    }
}

#[test]
fn undecided_merge_keeps_the_cautious_value_and_names_it_until_it_is_set() {
    for [cautious, permissive] in list_change_pairs() {
        for (skew_ms, has_skips) in SKEWS_MS.into_iter().flat_map(|skew_ms| [(skew_ms, false), (skew_ms, true)]) {
            let mut logs = build_logs(skew_ms);
            for (index, (log, command)) in (1..).zip(logs.iter_mut().zip([&cautious, &permissive])) {
                log.commit(Command::Timeline(TimelineCommand::Begin(TimelineId(index))));
                log.now_ms += index;
                has_skips.then(|| skip_aggregator(log));
                log.commit(command.clone());
            }
            for mut merged in merge_both_ways(&logs[0], &logs[1]) {
                assert_eq!(describe_values(&merged), describe_values(&logs[0]), "skew_ms={skew_ms}");
                assert_eq!(merged.state.get_undecided_settings().len(), 1, "{cautious:?}");
                merged.commit(permissive.clone());
                assert!(merged.state.get_undecided_settings().is_empty());
            }
        }
    }
}

#[test]
fn only_the_log_after_the_skip_shortens_the_retention() {
    for (skew_ms, is_later) in SKEWS_MS.into_iter().flat_map(|skew_ms| [(skew_ms, false), (skew_ms, true)]) {
        let [mut skipped, mut restored] = build_logs(skew_ms);
        skipped.commit(change_setting(SettingValue::SiteTimeoutMs(1000)));
        skip_aggregator(&mut restored);
        if is_later { &mut restored } else { &mut skipped }.commit(change_setting(SettingValue::KeepRounds(Some(1))));
        for merged in merge_both_ways(&skipped, &restored) {
            assert_eq!(merged.state.settings.keep_rounds, is_later.then_some(1), "skew_ms={skew_ms}");
            assert_eq!(merged.state.get_undecided_settings().is_empty(), is_later);
        }
    }
}

#[test]
fn recovery_keeps_a_metric_that_was_corrected_after_a_clock_step() {
    let [mut lost, _] = build_logs(DAY_MS);
    lost.commit(attach_metric(0.1));
    let mut restored = copy_fixture(&lost);
    lost.now_ms -= DAY_MS as u64;
    lost.commit(attach_metric(0.9));
    merge_log(&mut restored, &lost);
    assert_eq!(describe_values(&restored), describe_values(&lost));
}

fn add_operator(fixture: &mut Fixture, role: OperatorRole) -> Identity {
    let outcome = fixture.apply(change_access(AccessChange::AddOperator { name: "alice".into(), role }));
    let Ok(Outcome::Generation(generation)) = outcome else { panic!("{outcome:?} has no generation") };
    Identity::build_operator_with_role("alice", generation, role)
}

fn add_site(fixture: &mut Fixture) -> Identity {
    let site = SiteId(9);
    fixture.commit(Command::AddSites(vec![NewSite { site, name: None, max_weight: None, invitation: None }]));
    fixture.state.get_site_identity(site)
}

fn revoke_both(fixture: &mut Fixture) {
    fixture.commit(change_access(AccessChange::RevokeOperator { name: "alice".into() }));
    fixture.commit(Command::RevokeSite { site: SiteId(9) });
}

#[test]
fn no_certificate_of_a_skipped_log_outlasts_a_revocation_or_an_addition_of_its_name() {
    for skew_ms in SKEWS_MS {
        for (is_revoked, is_added) in [(true, false), (true, true), (false, true)] {
            let [mut skipped, mut restored] = build_logs(skew_ms);
            let mut earlier = vec![add_operator(&mut skipped, OperatorRole::Admin), add_site(&mut skipped)];
            revoke_both(&mut skipped);
            earlier.extend([add_operator(&mut skipped, OperatorRole::Admin), add_site(&mut skipped)]);
            skip_aggregator(&mut restored);
            is_revoked.then(|| revoke_both(&mut restored));
            let added = is_added.then(|| [add_operator(&mut restored, OperatorRole::Reader), add_site(&mut restored)]);
            assert!(added.iter().flatten().all(|identity| !restored.state.revocations.is_revoked(identity)));
            for log in merge_both_ways(&skipped, &restored).iter().chain([&restored]) {
                let revocations = &log.state.revocations;
                assert!(earlier.iter().all(|identity| revocations.is_revoked(identity)), "skew_ms={skew_ms}");
            }
        }
    }
}

#[test]
fn operator_that_is_added_again_outlasts_its_renewal_in_the_skipped_log() {
    let [mut skipped, mut restored] = build_logs(0);
    let caller = add_operator(&mut skipped, OperatorRole::Admin);
    let renewal = skipped.apply(Command::ChangeAccess { caller, change: AccessChange::RenewOperator });
    let Ok(Outcome::Generation(generation)) = renewal else { panic!("{renewal:?} has no generation") };
    let renewed = Identity::build_operator("alice", generation);
    skipped.commit(Command::ChangeAccess { caller: renewed.clone(), change: AccessChange::ConfirmRenewal });
    skip_aggregator(&mut restored);
    let added = add_operator(&mut restored, OperatorRole::Admin);
    for Fixture { state, .. } in merge_both_ways(&skipped, &restored) {
        assert_eq!([&renewed, &added].map(|identity| state.revocations.is_revoked(identity)), [true, false]);
    }
}

#[test]
fn change_after_a_skip_by_release_0_7_0_overrides_the_skipped_log() {
    for [cautious, permissive] in list_change_pairs() {
        let [mut skipped, mut restored] = build_logs(DAY_MS);
        skipped.commit(cautious);
        skip_aggregator(&mut restored);
        (restored.state.timelines.last_skip, restored.state.timelines.earlier_skips) = Default::default();
        restored.now_ms += 1;
        restored.commit(permissive);
        for merged in merge_both_ways(&skipped, &restored) {
            assert_eq!(describe_values(&merged), describe_values(&restored));
        }
    }
}

fn add_aggregator(name: &str, private_address: &str, failure_domain: &str) -> Command {
    let [name, private_address, failure_domain] = [name, private_address, failure_domain].map(String::from);
    Command::AddNode(NodeSpec {
        name,
        role: NodeRole::Aggregator,
        private_address,
        failure_domain,
        ..Default::default()
    })
}

fn merge_node_changes(lost_commands: Vec<Command>, own_commands: Vec<Command>) -> [Fixture; 2] {
    let [mut skipped, mut restored] = build_logs(0);
    lost_commands.into_iter().for_each(|command| skipped.commit(command));
    skip_aggregator(&mut restored);
    own_commands.into_iter().for_each(|command| restored.commit(command));
    merge_both_ways(&skipped, &restored)
}

#[test]
fn merge_gives_one_host_one_failure_domain() {
    for (address, domain) in [("192.0.2.9:2", "rack-2"), ("192.0.2.10:1", "Rack-1")] {
        let commands = [add_aggregator("b0", "192.0.2.9:1", "rack-1"), add_aggregator("b1", address, domain)];
        for merged in merge_node_changes(commands[..1].to_vec(), commands[1..].to_vec()) {
            let [first, second] = ["b0", "b1"].map(|name| &merged.state.nodes[name].spec.failure_domain);
            assert_eq!((first, merged.state.iterate_node_conflicts().count()), (second, 1));
            assert_ne!(merged.state.nodes["b0"].is_draining, merged.state.nodes["b1"].is_draining);
        }
    }
}

#[test]
fn merge_names_the_second_machine_of_one_name() {
    let lost_commands = vec![add_aggregator("b0", "192.0.2.9:1", "rack-1"), Command::DrainNode { node: "b0".into() }];
    let [_, merged] = merge_node_changes(lost_commands, vec![add_aggregator("b0", "192.0.2.10:1", "rack-2")]);
    let node = &merged.state.nodes["b0"];
    assert_eq!((node.spec.private_address.as_str(), node.is_draining), ("192.0.2.10:1", false));
    assert!(merged.state.iterate_node_conflicts().any(|warning| warning.contains("another b0, at 192.0.2.9:1")));
}

#[test]
fn merge_keeps_two_failure_domains_active() {
    let drain_nodes = |indexes: [usize; 2]| indexes.map(|index| Command::DrainNode { node: get_name(index) }).to_vec();
    for merged in merge_node_changes(drain_nodes([0, 2]), drain_nodes([1, 3])) {
        assert_eq!(merged.state.check_failure_domains(None), Ok(()));
        assert_eq!((merged.state.count_active_aggregators(), merged.state.iterate_node_conflicts().count()), (2, 2));
    }
}

#[test]
fn recovery_names_a_machine_whose_name_the_restored_log_has_added_and_removed() {
    let [mut skipped, mut restored] = build_logs(0);
    skipped.commit(add_aggregator("b0", "192.0.2.9:1", "rack-1"));
    skip_aggregator(&mut restored);
    restored.commit(add_aggregator("b0", "192.0.2.10:1", "rack-2"));
    restored.commit(Command::RemoveNode { node: "b0".into(), checked_at: None });
    let lost_log = (skipped.state.build_metadata_head(String::new()), skipped.state.build_configuration());
    let error = restored.state.check_node_names(&[lost_log]).unwrap_err();
    assert!(error.message.contains("b0 on a removed machine and at 192.0.2.9:1"), "{error}");
}
