//! Expected failures. Each asserts the right behavior for an open bug of docs/known-issues.md.

use super::deadline::{Activity, Uploads};
use super::sites::{build_unreachable_report, measure_outage_seconds, start_half_accepted_round};
use super::*;
use crate::cluster::tests::CUTOFF_MS;
use crate::protocol::control::{Quorum, RoundOptions};

/// N185 and N186 have the same remainder.
#[test]
#[should_panic(expected = "known bug K9")]
fn last_two_of_eight_sites_have_the_overtime_when_the_links_of_the_cluster_slow_down() {
    let mut uploads = Uploads::start_all();
    uploads.run_for(60, |site, _| if site <= 6 { Activity::Sending(50) } else { Activity::WithoutCredit });
    assert_eq!(uploads.harness.list_drops(), []);
    uploads.run_for(340, |_, _| Activity::Sending(280));
    assert_eq!(uploads.harness.list_drops(), [], "known bug K9");
}

#[test]
#[should_panic(expected = "known bug D26")]
fn last_sites_outlast_a_failure_of_the_link_of_the_cluster_for_two_timeouts() {
    let seconds = measure_outage_seconds(&mut start_half_accepted_round(), &Vec::from_iter(117..=200));
    assert!(seconds >= 60, "known bug D26");
}

#[test]
#[should_panic(expected = "known bug D22")]
fn round_outlasts_a_reboot_of_both_holders_of_its_accepted_sum() {
    let mut harness = Harness::new(3, 6, 1);
    harness.start_round(Some(1));
    harness.finish_pass(1);
    assert_eq!(harness.fixture.get_round().accepted_count, 2);
    harness.scripts.iter_mut().for_each(|script| script.is_silent = !script.sums.is_empty());
    harness.run_scripted(120, |harness, _| harness.send_heartbeats([3]));
    let reason = harness.fixture.get_round().abort_reason.clone();
    assert!(reason.as_ref().is_none_or(|reason| reason.contains("no holder")), "{reason:?}");
    assert_eq!(reason, None, "known bug D22");
}

#[test]
#[should_panic(expected = "known bug D19")]
fn last_sites_that_reach_no_aggregator_are_dropped_before_the_deadline() {
    let (mut harness, sites) = (start_half_accepted_round(), Vec::from_iter(117..=200));
    let report = SiteReport { reachable_count: 0, ..build_unreachable_report(&[0, 1]) };
    harness.run_scripted(CUTOFF_MS / 2000, |harness, elapsed_ms| {
        sites.iter().for_each(|&site| _ = harness.poll_site(site, report.clone()));
        for index in 0..2 {
            harness.set_silence(index, &sites, elapsed_ms);
            let report = &mut harness.scripts[index].progress.wait_report;
            (report.expected_count, report.responsive_count) = (sites.len() as u32, 0);
            report.waits.iter_mut().for_each(|wait| wait.is_connected = false);
        }
    });
    assert!(!harness.list_drops().is_empty(), "known bug D19");
}

/// Returns when a round without space on its other aggregator aborts.
fn measure_abort_ms(has_elections: bool) -> u64 {
    let mut harness = Harness::new(3, 2, 2);
    let (cutoff_ms, max_overtime_ms) = (30_000, Some(30_000));
    harness.fixture.open_round(RoundOptions {
        cutoff_ms,
        deadline_ms: cutoff_ms,
        max_overtime_ms,
        ..build_options(None)
    });
    harness.fixture.offer_updates(1..=3);
    harness.scripts[1].resources.disk_available_bytes = 0;
    harness.run_scripted(240, |harness, elapsed_ms| {
        harness.send_heartbeats(1..=3);
        if elapsed_ms % 5000 == 0 {
            harness.fixture.register(0, elapsed_ms);
        }
        if has_elections && elapsed_ms % 25_000 == 1000 {
            harness.replace_leader();
        }
    });
    let round = harness.fixture.get_round();
    assert!(round.abort_reason.as_ref().unwrap().contains("kept restarting"));
    round.ended_at_ms.unwrap() - round.opened_at_ms
}

#[test]
#[should_panic(expected = "known bug N102")]
fn changes_of_leader_do_not_postpone_the_abort_beside_a_restart_loop() {
    assert!(measure_abort_ms(true) <= measure_abort_ms(false) + 30_000, "known bug N102");
}

#[test]
#[should_panic(expected = "known bug D28")]
fn status_names_a_site_that_is_later_than_the_grace_in_every_round() {
    let mut harness = Harness::new(3, 2, 2);
    for _ in 0..10 {
        let quorum = Some(Quorum { site_count: 2, grace_ms: 1000 });
        harness.fixture.open_round(RoundOptions { quorum, ..build_options(None) });
        harness.fixture.offer_updates([1, 2]);
        harness.run_for(2000);
        let round = harness.fixture.state.last_round;
        let (offer, metrics) = (crate::cluster::tests::build_offer(3), Default::default());
        let offer = Command::Offer { round, site: SiteId(3), offer, base: None, waited_ms: 0, metrics };
        assert_eq!(harness.fixture.apply(offer).unwrap_err().code, ErrorCode::Late);
        harness.finish_pass(0);
        assert!(harness.fixture.get_round().get_manifest().is_some());
    }
    assert!(harness.get_status().warnings.iter().any(|warning| warning.contains("late")), "known bug D28");
}

/// The site's own link is down for 4 s and up for 2 s, three times. Its connections to one aggregator are still in their
/// retransmission backoff whenever the link is up.
#[test]
#[should_panic(expected = "known bug N871")]
fn site_outlasts_repeated_link_outages_that_are_each_shorter_than_the_timeout() {
    let mut harness = Harness::new(3, 4, 4);
    harness.fixture.commit(Command::SetSettings { site_timeout_ms: Some(10_000), keep_rounds: None });
    harness.start_round(None);
    harness.run_scripted(18, |harness, elapsed_ms| {
        harness.send_heartbeats([1, 3]);
        if (elapsed_ms - 1000) % 6000 >= 4000 {
            harness.poll_site(2, build_unreachable_report(&[1]));
        }
        harness.set_silence(1, &[2], elapsed_ms);
    });
    let drops = harness.list_drops();
    assert!(drops.iter().all(|&drop| drop == (2, ErrorCode::DroppedUnreachable)), "{drops:?}");
    assert_eq!(drops, [], "known bug N871");
}
