//! Merges of two logs that have diverged.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::cluster::tests::{Fixture, build_options, get_name};
use crate::cluster::{
    Command, FeatureVersion, History, MAX_HISTORY_ROUND_COUNT, MemoryHistory, Outcome, TimelineCommand,
};
use crate::constant::Constant;
use crate::digest::Digest;
use crate::identity::Identity;
use crate::ids::{RoundId, SiteId, TimelineId, Version};
use crate::protocol::access::AccessChange;
use crate::protocol::archive::{ArchiveChange, ArchiveDestination};
use crate::protocol::control::{Invitation, NewSite, RoundChange};
use crate::protocol::metadata::{MetadataHead, PositionReport};
use crate::settings::{ClusterSettings, SettingValue};

pub(crate) fn copy_fixture(fixture: &Fixture) -> Fixture {
    let mut state = fixture.state.clone();
    state.history = History(Arc::new(MemoryHistory::default()));
    for (version, action) in (1..).zip(fixture.state.list_actions(Version(0), usize::MAX)) {
        state.history.append_action(Version(version), action);
    }
    for id in fixture.state.collect_recorded_rounds().into_iter().map(RoundId) {
        fixture
            .state
            .history
            .load_round(id)
            .into_iter()
            .for_each(|round| state.history.append_round(Version(0), round));
    }
    Fixture { state, now_ms: fixture.now_ms }
}

fn choose_timeline(fixture: &Fixture) -> TimelineId {
    TimelineId(fixture.now_ms << 16 | fixture.state.version.0)
}

fn commit_timeline(fixture: &mut Fixture, command: TimelineCommand) {
    fixture.commit(Command::Timeline(command));
}

/// Commits an operator's `command` at `time_ms`, with its record.
fn commit_action(fixture: &mut Fixture, time_ms: u64, command: Command) {
    let action = command.build_action(Version(fixture.state.version.0 + 1), time_ms, Identity::FIRST_OPERATOR);
    fixture.commit(command);
    fixture.state.record_action(action.unwrap());
}

fn set_site_timeout(timeout_ms: u64) -> Command {
    Command::SetSettings { site_timeout_ms: Some(timeout_ms), keep_rounds: None }
}

fn set_max_weight(site: u64, max_weight: u64) -> Command {
    Command::SetMaxWeight { site: SiteId(site), max_weight: Some(max_weight) }
}

pub(crate) fn skip_aggregator(restored: &mut Fixture) {
    let recovery =
        restored.state.build_recovery(choose_timeline(restored), &[], &[get_name(0)].into(), restored.now_ms);
    commit_timeline(restored, TimelineCommand::Recover(recovery.into()));
}

pub(crate) fn merge_log(restored: &mut Fixture, lost: &Fixture) {
    merge_stored_log(restored, lost, lost.state.build_metadata_head(String::new()));
}

pub(crate) fn merge_stored_log(restored: &mut Fixture, lost: &Fixture, head: MetadataHead) {
    let mut configuration = lost.state.build_configuration();
    let report = PositionReport { stored: Some(head.clone()), ..Default::default() }.into();
    commit_timeline(restored, TimelineCommand::Suspend { node: get_name(0), report });
    for id in restored.state.list_lost_rounds(&head, &configuration).into_iter().map(RoundId) {
        let round = Arc::unwrap_or_clone(lost.state.load_round(id).unwrap());
        // Both logs may have used the number.
        if let Ok(Some(command)) = restored.state.build_import(&head, &configuration, round) {
            let _ = restored.apply(Command::Timeline(command));
        }
    }
    for action in head.actions.indexes.iter().flat_map(|index| lost.state.load_action_page(index)) {
        if let Some(command) = restored.state.build_action_import(action, Version(0)) {
            commit_timeline(restored, command);
        }
    }
    let diverged = restored.state.list_diverged_actions(&configuration);
    restored.state.infer_setting_changes(&head, &mut configuration, &diverged);
    for command in restored.state.plan_action_moves(&diverged, &head) {
        commit_timeline(restored, command);
    }
    let timeline = choose_timeline(restored);
    let recovery = restored.state.build_recovery(timeline, &[(head, configuration)], &BTreeSet::new(), restored.now_ms);
    commit_timeline(restored, TimelineCommand::Recover(recovery.into()));
}

/// Returns two logs of release 0.3.0 that have one origin.
fn build_early_logs() -> [Fixture; 2] {
    let mut lost = Fixture::new(3, 2, 2);
    lost.state.feature_version = FeatureVersion::BASELINE;
    [copy_fixture(&lost), lost]
}

fn list_max_weights(fixture: &Fixture) -> Vec<Option<u64>> {
    fixture.state.sites.values().map(|site| site.max_weight).collect()
}

/// Returns the site timeout and the sites' `max_weight` after a merge of logs without records of actions.
fn merge_unrecorded_changes(has_own_change: bool) -> (u64, Vec<Option<u64>>) {
    let [mut restored, mut lost] = build_early_logs();
    lost.commit(set_site_timeout(21_000));
    lost.commit(set_max_weight(1, 9));
    if has_own_change {
        commit_timeline(&mut restored, TimelineCommand::Begin(TimelineId(9)));
        restored.commit(set_site_timeout(22_000));
    }
    skip_aggregator(&mut restored);
    restored.commit(set_max_weight(2, 7));
    merge_log(&mut restored, &lost);
    (restored.state.settings.site_timeout_ms, list_max_weights(&restored))
}

#[test]
fn merge_keeps_changes_from_before_feature_version_4() {
    assert_eq!(merge_unrecorded_changes(false), (21_000, vec![Some(9), Some(7), None]));
    assert_eq!(merge_unrecorded_changes(true).0, 22_000);
    assert_eq!(merge_unrecorded_changes(true).1[1], Some(7));
}

#[test]
fn merge_keeps_the_later_changes_if_both_logs_served_before_feature_version_4() {
    let [mut restored, mut lost] = build_early_logs();
    commit_timeline(&mut restored, TimelineCommand::Begin(TimelineId(9)));
    commit_action(&mut lost, 1, set_site_timeout(21_000));
    commit_action(&mut lost, 2, set_max_weight(1, 9));
    commit_action(&mut restored, 3, set_site_timeout(22_000));
    commit_action(&mut restored, 4, set_max_weight(2, 7));
    commit_action(&mut restored, 5, set_max_weight(3, 5));
    commit_action(&mut lost, 6, set_max_weight(3, 6));
    merge_log(&mut restored, &lost);
    assert_eq!(restored.state.settings.site_timeout_ms, 22_000);
    assert_eq!(list_max_weights(&restored), [Some(9), Some(7), Some(6)]);
}

/// An expected failure. The aggregators of release 0.2.0 store no actions.
#[test]
#[should_panic(expected = "known bug N98")]
fn merge_keeps_changes_if_both_logs_served_without_records() {
    assert_eq!(merge_unrecorded_changes(true).1, [Some(9), Some(7), None], "known bug N98");
}

#[test]
fn merge_takes_each_setting_from_the_log_that_changed_it() {
    let limit = Some(Constant(7.0));
    let changed = ClusterSettings {
        site_timeout_ms: 21_000,
        keep_rounds: Some(9),
        max_norm: limit,
        max_magnitude: limit,
        is_content_proof_required: true,
        max_norm_ratio: None,
        copies: 2,
        read_access: crate::settings::ReadAccess::Contributors,
    };
    for value in changed.into_values() {
        for is_lost in [false, true] {
            let mut lost = Fixture::new(2, 2, 2);
            lost.commit(Command::ChangeSettings(vec![SettingValue::KeepRounds(Some(3))]));
            let mut expected = lost.state.settings.clone();
            expected.set_value(value.clone());
            let mut restored = copy_fixture(&lost);
            commit_timeline(&mut restored, TimelineCommand::Begin(TimelineId(9)));
            restored.commit(set_max_weight(1, 7));
            lost.commit(set_max_weight(2, 7));
            let changing = if is_lost { &mut lost } else { &mut restored };
            changing.commit(Command::ChangeSettings(vec![value.clone()]));
            merge_log(&mut restored, &lost);
            assert_eq!(restored.state.settings, expected, "is_lost={is_lost}");
        }
    }
}

#[test]
fn recovered_retention_needs_no_repair() {
    let mut lost = Fixture::new(2, 2, 2);
    lost.state.may_keep_all_rounds = true;
    let mut restored = copy_fixture(&lost);
    lost.commit(Command::SetSettings { site_timeout_ms: None, keep_rounds: Some(Some(3)) });
    merge_log(&mut restored, &lost);
    assert_eq!((restored.state.settings.keep_rounds, restored.state.plan_retention_repair()), (Some(3), None));
}

#[test]
fn merge_keeps_the_drop_counts_of_the_restored_log() {
    let mut lost = Fixture::new(1, 2, 2);
    let mut restored = copy_fixture(&lost);
    lost.commit(set_site_timeout(21_000));
    skip_aggregator(&mut restored);
    restored.state.sites.get_mut(&SiteId(1)).unwrap().consecutive_drop_count = 2;
    merge_log(&mut restored, &lost);
    assert_eq!(restored.state.sites[&SiteId(1)].consecutive_drop_count, 2);
}

#[test]
fn moved_action_stays_above_the_cursor_after_a_second_restore() {
    let mut origin = Fixture::new(1, 2, 2);
    let (mut earlier, mut exported) = (copy_fixture(&origin), copy_fixture(&origin));
    commit_action(&mut origin, 1, set_max_weight(1, 9));
    let mut backup = copy_fixture(&origin);
    skip_aggregator(&mut exported);
    commit_action(&mut exported, 2, set_site_timeout(21_000));
    let cursor = exported.state.get_last_action_version();
    merge_log(&mut origin, &exported);
    merge_log(&mut backup, &origin);
    merge_log(&mut earlier, &origin);
    for merged in [origin, backup, earlier] {
        let list_times =
            |after| Vec::from_iter(merged.state.list_actions(after, 10).iter().map(|action| action.time_ms));
        assert_eq!((list_times(cursor), list_times(Version(0))), (vec![1], vec![2, 1]));
    }
}

#[test]
fn merge_does_not_drain_an_aggregator_that_either_log_has_added_again() {
    for (has_forked, is_added_in_lost_log) in [(false, true), (true, true), (true, false)] {
        let (mut lost, name) = (Fixture::new(1, 4, 2), get_name(3));
        lost.state.timelines.deferred_removals.insert(name.clone());
        lost.state.nodes.get_mut(&name).unwrap().is_draining = true;
        let (mut restored, addition) = (copy_fixture(&lost), Command::AddNode(lost.state.nodes[&name].spec.clone()));
        lost.commit(set_site_timeout(21_000));
        if has_forked {
            skip_aggregator(&mut restored);
        }
        if is_added_in_lost_log { &mut lost } else { &mut restored }.commit(addition);
        merge_log(&mut restored, &lost);
        assert!(!restored.state.nodes[&name].is_draining, "{has_forked} {is_added_in_lost_log}");
        assert_eq!(restored.state.iterate_deferred_removals().count(), 0);
    }
}

#[test]
fn aggregator_whose_registration_is_lost_counts_in_the_write_quorum() {
    let is_last_domain_enough = |fixture: &Fixture| fixture.state.is_write_quorum(|spec| spec.failure_domain == "2");
    let mut lost = Fixture::new(1, 5, 2);
    for index in 0..2 {
        lost.state.nodes.get_mut(&get_name(index)).unwrap().registration = None;
    }
    assert!(is_last_domain_enough(&lost));
    let mut restored = copy_fixture(&lost);
    lost.commit(set_site_timeout(21_000));
    merge_log(&mut restored, &lost);
    for index in 0..2 {
        assert!(!is_last_domain_enough(&restored));
        restored.commit(Command::RemoveNode { node: get_name(index), checked_at: None });
        assert!(!is_last_domain_enough(&restored));
        restored.commit(Command::ConfirmRemoval { node: get_name(index) });
    }
    assert!(is_last_domain_enough(&restored));
}

#[test]
fn merged_archive_stays_started_unless_its_stop_is_the_last_change() {
    let (start, stop) = (ArchiveChange::Start { first_round: None }, ArchiveChange::Stop);
    let destination = ArchiveDestination { url: "s3://bucket".into(), endpoint: None };
    let change_archive = |change| Command::ChangeArchive { destination: destination.clone(), change };
    // Each change has the index of its log. The first start precedes the divergence. No recovery orders the logs.
    for (feature_version, changes, expected_count) in [
        (FeatureVersion::V7, vec![], 1),
        (FeatureVersion::V7, vec![(0, stop)], 0),
        (FeatureVersion::V7, vec![(1, stop)], 0),
        (FeatureVersion::V7, vec![(0, start), (1, stop)], 1),
        (FeatureVersion::V7, vec![(1, start), (0, stop)], 1),
        (FeatureVersion::V7, vec![(0, stop), (1, start)], 1),
        (FeatureVersion::V7, vec![(1, stop), (0, start)], 1),
        (FeatureVersion::V6, vec![(0, stop)], 1),
        (FeatureVersion::V6, vec![(1, stop)], 1),
    ] {
        let mut lost = Fixture::new(2, 2, 2);
        lost.state.feature_version = feature_version;
        lost.commit(change_archive(start));
        let mut logs = [copy_fixture(&lost), lost];
        commit_timeline(&mut logs[0], TimelineCommand::Begin(TimelineId(9)));
        logs.iter_mut().for_each(|log| log.commit(set_max_weight(1, 7)));
        for &(index, change) in &changes {
            logs.iter_mut().for_each(|log| log.now_ms += 1000);
            logs[index].commit(change_archive(change));
        }
        let [mut restored, lost] = logs;
        merge_log(&mut restored, &lost);
        assert_eq!(restored.state.archives.len(), expected_count, "{feature_version} {changes:?}");
    }
}

#[test]
fn recovered_removal_stays_unconfirmed() {
    let mut lost = Fixture::new(1, 5, 2);
    let mut restored = copy_fixture(&lost);
    lost.commit(Command::RemoveNode { node: get_name(4), checked_at: None });
    merge_log(&mut restored, &lost);
    let is_first_domain_enough = |fixture: &Fixture| fixture.state.is_write_quorum(|spec| spec.failure_domain == "0");
    assert!(!is_first_domain_enough(&restored));
    restored.commit(Command::ConfirmRemoval { node: get_name(4) });
    assert!(is_first_domain_enough(&restored));
}

#[test]
fn merge_revokes_no_operator_for_a_renewal_beyond_an_earlier_head() {
    let change_access = |caller, change| Command::ChangeAccess { caller, change };
    let mut first = Fixture::new(1, 2, 2);
    let mut lost = copy_fixture(&first);
    first.commit(set_site_timeout(21_000));
    let head = first.state.build_metadata_head(String::new());
    first.commit(change_access(Identity::FIRST_OPERATOR, AccessChange::RenewOperator));
    merge_stored_log(&mut lost, &first, head);

    let renewal = lost.apply(change_access(Identity::FIRST_OPERATOR, AccessChange::RenewOperator));
    let (Ok(Outcome::Generation(generation)), Identity::Operator { name, .. }) = (renewal, Identity::FIRST_OPERATOR)
    else {
        panic!("the renewal has no generation")
    };
    let operator = Identity::build_operator(&name, generation);
    lost.commit(change_access(operator.clone(), AccessChange::ConfirmRenewal));
    let mut restored = copy_fixture(&lost);
    lost.commit(set_site_timeout(22_000));
    skip_aggregator(&mut restored);
    merge_log(&mut restored, &lost);
    assert!(!restored.state.revocations.is_revoked(&operator));
}

fn change_first_round(fixture: &mut Fixture, change: RoundChange) {
    fixture.commit(Command::ChangeRound { round: RoundId(1), change });
}

fn expire_first_round(fixture: &mut Fixture) {
    fixture.commit(Command::SetSettings { site_timeout_ms: None, keep_rounds: Some(Some(1)) });
    fixture.commit(Command::ExpireRounds(vec![RoundId(1)]));
    assert!(fixture.state.load_manifest(RoundId(1)).is_none());
}

/// Returns two copies of a log with two committed rounds.
fn build_logs_with_rounds() -> [Fixture; 2] {
    let mut origin = Fixture::new(2, 2, 2);
    (0..2).for_each(|_| origin.run_round());
    [copy_fixture(&origin), origin]
}

#[test]
fn backup_that_has_deleted_a_round_recovers_it_from_a_later_merge() {
    for (is_cold_before_deletion, is_cold_after_deletion) in [(false, false), (true, true), (false, true)] {
        let ([mut merged, mut backup], id) = (build_logs_with_rounds(), RoundId(1));
        if is_cold_before_deletion {
            backup.commit(Command::EvictRounds { last_round: id });
        }
        change_first_round(&mut backup, RoundChange::Delete);
        for _ in (0..MAX_HISTORY_ROUND_COUNT).filter(|_| is_cold_after_deletion) {
            backup.open_round(build_options(None));
            backup.change_round(RoundChange::Abort);
        }
        assert_eq!(backup.state.is_cold(id), is_cold_after_deletion);
        skip_aggregator(&mut merged);
        change_first_round(&mut merged, RoundChange::Pin);
        merge_log(&mut merged, &backup);
        change_first_round(&mut merged, RoundChange::Unpin);

        merge_log(&mut backup, &merged);
        let read_round = |fixture: &Fixture| {
            let state = &fixture.state;
            (state.load_round(id).unwrap(), state.load_manifest(id), state.load_summary(id), state.collect_round_sets())
        };
        assert_eq!(read_round(&backup), read_round(&merged));
        assert!(backup.state.load_manifest(id).is_some());
        for fixture in [&mut backup, &mut merged] {
            change_first_round(fixture, RoundChange::Delete);
        }
        assert_eq!(read_round(&backup), read_round(&merged));
    }
}

#[test]
fn pin_of_a_diverged_log_overrides_only_the_retention() {
    for (is_pinned, is_expired) in [(true, true), (true, false), (false, true)] {
        let [mut lost, mut restored] = build_logs_with_rounds();
        skip_aggregator(&mut lost);
        if is_pinned {
            change_first_round(&mut lost, RoundChange::Pin);
        }
        match is_expired {
            true => expire_first_round(&mut restored),
            false => change_first_round(&mut restored, RoundChange::Delete),
        }
        merge_log(&mut restored, &lost);
        let is_kept = restored.state.load_manifest(RoundId(1)).is_some();
        assert_eq!([is_kept, restored.state.is_pinned(RoundId(1))], [is_pinned && is_expired; 2]);
    }
}

#[test]
fn merge_keeps_a_round_deleted_that_the_restored_log_has_unpinned() {
    let [mut lost, _] = build_logs_with_rounds();
    change_first_round(&mut lost, RoundChange::Pin);
    let mut restored = copy_fixture(&lost);
    lost.commit(set_site_timeout(21_000));
    skip_aggregator(&mut restored);
    restored.register(0, 1);
    commit_action(&mut restored, 1, Command::ChangeRound { round: RoundId(1), change: RoundChange::Unpin });
    expire_first_round(&mut restored);
    merge_log(&mut restored, &lost);
    assert!(restored.state.load_manifest(RoundId(1)).is_none());
}

#[test]
fn backup_that_has_removed_an_aggregator_recovers_it_from_a_later_merge() {
    let (mut backup, name) = (Fixture::new(2, 5, 2), get_name(4));
    let mut merged = copy_fixture(&backup);
    backup.commit(Command::RemoveNode { node: name.clone(), checked_at: None });
    skip_aggregator(&mut merged);
    merged.run_round();
    merge_log(&mut merged, &backup);
    merge_log(&mut backup, &merged);
    assert!(backup.state.nodes[&name].is_draining && !backup.state.revocations.removed_nodes.contains(&name));
    assert_eq!(Vec::from_iter(backup.state.iterate_deferred_removals()), [&name]);
}

/// Returns `restored` after a merge in which the lost log has applied `lost_commands`, and then it `own_commands`.
fn merge_commands(mut restored: Fixture, lost_commands: Vec<Command>, own_commands: Vec<Command>) -> Fixture {
    let mut lost = copy_fixture(&restored);
    lost_commands.into_iter().for_each(|command| lost.commit(command));
    restored.now_ms += 1;
    skip_aggregator(&mut restored);
    own_commands.into_iter().for_each(|command| restored.commit(command));
    merge_log(&mut restored, &lost);
    restored
}

#[test]
fn merge_keeps_the_changes_of_each_cache() {
    let change_access = |change| Command::ChangeAccess { caller: Identity::FIRST_OPERATOR, change };
    let add_cache = |url: &str| change_access(AccessChange::AddCache { url: url.into() });
    let remove_cache = |url: &str| change_access(AccessChange::RemoveCache { url: url.into() });
    let mut origin = Fixture::new(1, 2, 2);
    ["a", "b", "c"].into_iter().for_each(|url| origin.commit(add_cache(url)));
    let lost_commands = vec![remove_cache("a"), add_cache("d"), add_cache("f")];
    let merged = merge_commands(origin, lost_commands, vec![remove_cache("b"), add_cache("e"), remove_cache("f")]);
    assert_eq!(merged.state.list_caches(), ["c", "d", "e"]);
}

#[test]
fn merge_reopens_no_used_or_replaced_invitation() {
    let (site, hash_text) = (SiteId(7), |text: &str| Digest::hash_parts(&[text.as_bytes()]));
    let add_site = |secret: Option<&str>| {
        let invitation = secret.map(|secret| Invitation { secret_hash: hash_text(secret), valid_for_ms: 1000 });
        Command::AddSites(vec![NewSite { site, name: None, max_weight: None, invitation }])
    };
    let enroll_site =
        |secret, key| Command::Enroll { site, secret_hash: hash_text(secret), request_hash: hash_text(key) };
    for (first, second, expected) in [
        (enroll_site("old", "key"), add_site(None), [false, false]),
        (add_site(Some("new")), add_site(None), [false, true]),
        (add_site(Some("new")), enroll_site("old", "key"), [false, true]),
        (add_site(None), add_site(None), [true, false]),
    ] {
        for (lost_command, own_command) in [(first.clone(), second.clone()), (second, first)] {
            let mut origin = Fixture::new(1, 2, 2);
            origin.commit(add_site(Some("old")));
            let mut merged = merge_commands(origin, vec![lost_command], vec![own_command]);
            assert_eq!(["old", "new"].map(|secret| merged.apply(enroll_site(secret, "other key")).is_ok()), expected);
        }
    }
}

fn commit_in_term(fixture: &mut Fixture, term: u64, command: Command) {
    fixture.state.record_term(Version(fixture.state.version.0 + 1), term, &command);
    fixture.commit(command);
}

#[test]
fn longer_log_of_a_deposed_leader_does_not_hide_the_changes_of_its_successor() {
    let mut lost = Fixture::new(3, 2, 2);
    commit_in_term(&mut lost, 1, set_max_weight(3, 5));
    let shared_head = lost.state.build_metadata_head(String::new());
    let mut restored = copy_fixture(&lost);
    (1..=4).for_each(|max_weight| commit_in_term(&mut restored, 1, set_max_weight(2, max_weight)));
    commit_in_term(&mut lost, 2, set_max_weight(1, 9));
    let is_behind = |fixture: &Fixture, head: &MetadataHead| {
        fixture.state.is_behind(&PositionReport { stored: Some(head.clone()), ..Default::default() })
    };
    let lost_head = lost.state.build_metadata_head(String::new());
    assert!(is_behind(&restored, &lost_head) && !is_behind(&restored, &shared_head));
    assert!(!is_behind(&lost, &lost_head) && !is_behind(&lost, &shared_head));

    merge_log(&mut restored, &lost);
    assert_eq!(list_max_weights(&restored), [Some(9), None, Some(5)]);
    assert!(!is_behind(&restored, &lost_head) && !is_behind(&restored, &shared_head));
}
