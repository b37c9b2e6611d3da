//! Acceptance, speculation, assignments, retention and the schedule.

use super::*;
use crate::cluster::tests::LANE_COUNT;
use crate::ids::RoundId;
use crate::protocol::control::{READER_PIN_MS, RoundChange, RoundSelector, Schedule};
use crate::protocol::report::SUM_FILE_OVERHEAD_BYTES;
use crate::protocol::view::RoundState;

#[test]
fn commit_after_balanced_copies_to_other_failure_domains() {
    let mut harness = Harness::new(2, 6, 48);
    harness.start_round(None);
    harness.seal_sum(harness.fixture.build_chain()[0].name);
    assert_eq!(harness.fixture.get_round().state, RoundState::Closed);
    assert_eq!(harness.execute_copies(), [8; 6]);
    let manifest = harness.fixture.get_round().get_manifest().unwrap();
    for slice in &manifest.slices {
        let nodes = slice.holders.map(|index| &harness.fixture.state.nodes[&manifest.holders[index as usize].node]);
        assert_ne!(nodes[0].spec.failure_domain, nodes[1].spec.failure_domain);
    }
    assert!(matches!(harness.proposals[..], [Command::Accept(_), Command::RecordObservations(_)]));
}

#[test]
fn ignore_report_from_before_a_name_returned_to_the_chain() {
    let mut harness = Harness::new(2, 2, 2);
    harness.fixture.open_round(build_options(None));
    harness.fixture.offer_updates([2]);
    harness.finish_pass(0);
    let version = harness.fixture.state.version;
    harness.scripts.iter_mut().for_each(|script| script.applied_version = Some(version));
    harness.fixture.offer_updates([1]);
    harness.fixture.drop_site(1);
    harness.run_for(1000);
    assert_eq!(harness.fixture.get_round().state, RoundState::Closed);
    harness.scripts.iter_mut().for_each(|script| script.applied_version = None);
    harness.run_for(REPORT_INTERVAL_MS);
    assert_eq!(harness.fixture.get_round().state, RoundState::Committed);
}

#[test]
fn propose_each_command_once_and_tell_sites_only_applied_outcomes() {
    let mut harness = Harness::new(2, 2, 1);
    harness.start_round(None);
    let key = SumKey { name: harness.fixture.build_chain()[0].name, slice: SliceIndex(0) };
    harness.scripts.iter_mut().for_each(|script| _ = script.sums.insert(key));
    let proposal_counts = [(); 3].map(|()| {
        harness.send_reports();
        harness.leader.handle_tick(&harness.fixture.state, harness.fixture.now_ms).proposals.len()
    });
    assert_eq!(proposal_counts, [1, 0, 0]);
    assert_eq!(harness.poll_site(1, SiteReport::default()).outcome, crate::protocol::view::SiteOutcome::Uploading);
}

#[test]
fn ask_for_complete_report_after_a_gap_and_ignore_an_older_one() {
    let mut harness = Harness::new(2, 2, 2);
    let (identity, older) = (Identity::Aggregator(get_name(0)), harness.build_report(0));
    harness.run_round();
    harness.call(&identity, Request::Report(Box::new(older)));
    assert!(harness.get_status().healthy);
    let report = AggregatorReport { sums: SumChanges::default(), ..harness.build_report(0) };
    assert_eq!(
        harness.call(&identity, Request::Report(Box::new(report))),
        Response::Reported { is_resync_needed: true, withheld_fraction: 0.0 }
    );
    assert!(!harness.get_status().healthy);
}

#[test]
fn double_the_pause_after_an_offer_invalidates_speculation() {
    let mut harness = Harness::new(4, 2, 2);
    harness.fixture.open_round(build_options(Some(1)));
    let mut measure_runnable_count = |sites: &[u64], duration_ms| {
        harness.fixture.offer_updates(sites.iter().copied());
        harness.run_for(duration_ms);
        harness.get_assignment(0).round.unwrap().runnable_group_count
    };
    assert_eq!(measure_runnable_count(&[2, 4], 200), 0);
    assert_eq!(measure_runnable_count(&[], 200), 4);
    assert_eq!(measure_runnable_count(&[3], 400), 2);
    assert_eq!(measure_runnable_count(&[], 200), 4);
}

#[test]
fn send_only_changes_since_the_cursor() {
    let mut harness = Harness::new(3, 2, 2);
    harness.fixture.open_round(build_options(None));
    harness.fixture.offer_updates([1, 2]);
    harness.run_for(1000);
    let first = harness.get_assignment(0);
    assert!(first.kept_results.is_some() && first.revocations.is_some());
    assert_eq!(harness.poll_assignment(0, first.cursor), None);
    harness.fixture.offer_updates([3]);
    harness.fixture.drop_site(3);
    harness.run_tick();
    let second = harness.poll_assignment(0, first.cursor).unwrap();
    assert_eq!((second.kept_results, second.revocations), (None, None));
    assert_eq!(second.round.unwrap().changed_members, [(SiteId(3), harness.fixture.get_round().members[&SiteId(3)])]);
}

#[test]
fn wait_for_unreachable_checkpoint_and_abort_only_when_it_is_known_lost() {
    let mut harness = Harness::new(4, 3, 1);
    harness.start_round(Some(1));
    harness.finish_pass(1);
    assert_eq!(harness.fixture.get_round().accepted_count, 2);
    harness.scripts.iter_mut().for_each(|script| script.is_silent = !script.sums.is_empty());
    harness.run_for(60_000);
    assert!(harness.fixture.get_round().is_live());
    harness.scripts.iter_mut().for_each(|script| (script.is_silent, script.sums) = (false, BTreeSet::new()));
    harness.run_for(6000);
    assert!(harness.fixture.get_round().abort_reason.as_ref().unwrap().contains("slice 0"));
}

#[test]
fn abort_two_site_timeouts_after_the_last_holder_of_the_checkpoint_was_up() {
    let mut harness = Harness::new(4, 4, 1);
    harness.start_round(Some(1));
    harness.finish_pass(1);
    for (are_holders_silent, duration_ms, is_live) in
        [(true, 55_000, true), (false, 1000, true), (true, 60_000, true), (true, 4000, false)]
    {
        harness.scripts.iter_mut().for_each(|script| script.is_silent = are_holders_silent && !script.sums.is_empty());
        harness.run_for(duration_ms);
        assert_eq!(harness.fixture.get_round().is_live(), is_live, "duration_ms={duration_ms}");
    }
    assert!(harness.fixture.get_round().abort_reason.as_ref().unwrap().contains("no holder of slice 0"));
}

#[test]
fn keep_old_round_until_every_reader_of_a_site_releases_it() {
    let (mut harness, identity) = (Harness::new(2, 2, 2), get_site_identity(1));
    harness.fixture.commit(Command::SetSettings { site_timeout_ms: None, keep_rounds: Some(Some(1)) });
    harness.run_round();
    for reader in [0, 1] {
        harness.call(
            &identity,
            Request::GetDownload { selector: RoundSelector::Latest, reader, version: Some(Default::default()) },
        );
    }
    harness.run_round();
    for (reader, kept_count) in [(0, 2), (1, 1)] {
        harness.call(&identity, Request::ReleaseDownload { round: RoundId(1), reader, report: None });
        harness.run_for(REPORT_INTERVAL_MS);
        assert_eq!(harness.fixture.state.list_hot_results().len(), kept_count);
    }
}

#[test]
fn keep_old_round_while_a_reader_pins_it() {
    let mut harness = Harness::new(2, 2, 2);
    harness.fixture.commit(Command::SetSettings { site_timeout_ms: None, keep_rounds: Some(Some(1)) });
    for site in [1, 2] {
        harness.run_round();
        harness.call(
            &get_site_identity(site),
            Request::GetDownload { selector: RoundSelector::Latest, reader: 0, version: Some(Default::default()) },
        );
    }
    harness.run_round();
    assert_eq!(harness.fixture.state.list_hot_results().len(), 3);
    harness.call(&get_site_identity(2), Request::ReleaseDownload { round: RoundId(2), reader: 0, report: None });
    harness.run_for(REPORT_INTERVAL_MS);
    assert_eq!(harness.fixture.state.list_hot_results().len(), 2);
    harness.run_for(READER_PIN_MS);
    let request = Request::GetDownload {
        selector: RoundSelector::Exactly(RoundId(1)),
        reader: 0,
        version: Some(Default::default()),
    };
    assert_eq!(harness.get_error_code(&Identity::FIRST_OPERATOR, request), Some(ErrorCode::Expired));
}

#[test]
fn delete_only_the_oldest_pinned_round_when_the_schedule_needs_its_space() {
    let mut harness = Harness::new(2, 2, 2);
    harness.fixture.state.settings.keep_rounds = Some(1);
    for reader in 0..3 {
        harness.run_round();
        harness.call(
            &get_site_identity(1),
            Request::GetDownload { selector: RoundSelector::Latest, reader, version: Some(Default::default()) },
        );
    }
    harness.scripts.iter_mut().for_each(|script| script.resources.disk_available_bytes = 0);
    harness.run_for(1000);
    let status = harness.get_status();
    assert_eq!(
        (status.healthy, status.rounds_until_disk_full, harness.fixture.state.count_kept_rounds()),
        (true, None, 3)
    );

    let schedule = Schedule { every_ms: 10_000, options: build_options(None), is_base_latest: false };
    harness.call(&Identity::FIRST_OPERATOR, Request::SetSchedule(Some(schedule)));
    harness.run_tick();
    harness.fixture.now_ms += REPORT_INTERVAL_MS;
    harness.run_tick();
    harness.scripts.iter_mut().for_each(|script| script.resources.disk_available_bytes = u64::MAX);
    harness.run_for(1000);
    assert_eq!(Vec::from_iter(harness.fixture.state.collect_kept_rounds()), [2, 3]);
    assert!(harness.fixture.get_round().is_live());
}

#[test]
fn refuse_round_that_the_disks_cannot_hold() {
    let mut harness = Harness::new(8, 4, 8);
    let share_bytes = LANE_COUNT + 2 * SUM_FILE_OVERHEAD_BYTES;
    let mut open_round = |available_bytes, pass_size| {
        harness.scripts.iter_mut().for_each(|script| script.resources.disk_available_bytes = available_bytes);
        harness.run_for(REPORT_INTERVAL_MS);
        let request = Request::OpenRound { request_id: harness.sequence, options: build_options(pass_size) };
        let code = harness.get_error_code(&Identity::FIRST_OPERATOR, request);
        let _ = harness
            .fixture
            .apply(Command::ChangeRound { round: harness.fixture.state.last_round, change: RoundChange::Abort });
        code
    };
    assert_eq!(open_round(2 * share_bytes - 1, None), Some(ErrorCode::DiskFull));
    assert_eq!(open_round(2 * share_bytes, None), None);
    assert_eq!(open_round(7 * share_bytes - 1, Some(1)), Some(ErrorCode::DiskFull));
    assert_eq!(open_round(7 * share_bytes, Some(1)), None);
}

#[test]
fn open_scheduled_round_after_its_interval_on_the_latest_base() {
    let mut harness = Harness::new(2, 2, 2);
    let schedule = Schedule { every_ms: 10_000, options: build_options(None), is_base_latest: true };
    harness.call(&Identity::FIRST_OPERATOR, Request::SetSchedule(Some(schedule)));
    harness.run_for(REPORT_INTERVAL_MS);
    harness.fixture.offer_updates([1, 2]);
    harness.finish_pass(0);
    harness.run_for(9000);
    assert_eq!(harness.fixture.state.last_round, RoundId(1));
    harness.run_for(1000);
    assert_eq!(harness.fixture.state.get_live_round().unwrap().base, Some(RoundId(1)));
}

#[test]
fn log_one_entry_for_each_checkpoint_at_full_scale() {
    let mut harness = Harness::new(10_000, 1024, 1024);
    harness.start_round(None);
    let chain = harness.fixture.build_chain();
    let checkpoints = chain.iter().enumerate().filter(|(_, pass)| pass.group.is_checkpoint);
    for (pass_index, _) in checkpoints.take(3) {
        harness.finish_pass(pass_index);
    }
    harness.finish_pass(chain.len() - 1);
    assert!(matches!(harness.proposals.pop(), Some(Command::RecordObservations(_))));
    assert_eq!((harness.fixture.get_round().accepted_count, harness.proposals.len()), (10_000, 4));
}
