//! What `site list` and `round explain` keep across a change of leader, and how many log entries that takes.

use super::*;
use crate::feature_version::FeatureVersion;
use crate::ids::RoundId;
use crate::protocol::download::DownloadReport;
use crate::protocol::view::{Explanation, PeriodParts, SiteInfo};

impl Harness {
    fn get_first_site(&mut self) -> SiteInfo {
        let Response::Sites(sites) = self.call(&Identity::AUTHORITY, Request::ListSites) else { panic!() };
        sites[0].clone()
    }

    fn explain_last_round(&mut self) -> Explanation {
        let request = Request::ExplainRound { round: self.fixture.state.last_round };
        let Response::Explanation(explanation) = self.call(&Identity::AUTHORITY, request) else { panic!() };
        explanation
    }

    /// Returns the number of log entries in `minute_count` minutes in which site 1 calls every 5 s.
    fn count_entries_of_contacts(&mut self, minute_count: u64) -> u64 {
        let version = self.fixture.state.version;
        for _ in 0..12 * minute_count {
            self.call(&get_site_identity(1), Request::GetDirectory);
            self.run_for(5000);
        }
        self.fixture.state.version.0 - version.0
    }
}

#[test]
fn log_contacts_every_10_minutes_and_bound_the_release() {
    let mut harness = Harness::new(2, 2, 1);
    let head = harness.fixture.state.get_head_position();
    let (state, now_ms) = (&harness.fixture.state, harness.fixture.now_ms);
    harness.leader.record_site_release(state, now_ms, &get_site_identity(1), &"€".repeat(1000));
    assert_eq!(harness.count_entries_of_contacts(25), 3);
    assert_eq!(harness.fixture.state.get_head_position(), head);
    let exact = harness.get_first_site();
    assert_eq!(exact.last_contact_at_ms, Some(harness.fixture.now_ms - 5000));

    harness.replace_leader();
    let logged = harness.get_first_site();
    assert_eq!(logged.version, Some("€".repeat(21)));
    assert!(exact.last_contact_at_ms.unwrap() - logged.last_contact_at_ms.unwrap() < 600_000);
}

#[test]
fn log_no_observation_below_feature_version_7() {
    let mut harness = Harness::new(2, 2, 1);
    harness.fixture.state.feature_version = FeatureVersion::V6;
    harness.run_round();
    harness.count_entries_of_contacts(1);
    assert!(harness.fixture.state.observations.is_empty());
    assert!(harness.get_first_site().last_contact_at_ms.is_some());
    assert!(!harness.explain_last_round().measurements.aggregators.is_empty());
}

#[test]
fn divide_a_period_during_and_after_which_the_leader_changes() {
    let mut harness = Harness::new(1, 2, 1);
    harness.run_round();
    let started_at_ms = harness.fixture.get_round().ended_at_ms.unwrap();
    harness.run_for(7000);
    let download_ms = harness.fixture.now_ms - started_at_ms;
    let report = Some(DownloadReport { received_fraction: 1.0, ..Default::default() });
    harness.call(&get_site_identity(1), Request::ReleaseDownload { round: RoundId(1), reader: 1, report });
    harness.run_for(11_000);
    harness.replace_leader();
    harness.run_for(2000);
    harness.start_round(None);
    let offered_at_ms = harness.fixture.get_round().first_offer_at_ms.unwrap();
    harness.poll_site(1, SiteReport { hashing_ms: 3000, ..Default::default() });
    harness.run_for(4000);
    harness.finish_pass(0);
    harness.run_for(1000);

    let explanation = harness.explain_last_round();
    let upload_ms = harness.fixture.get_round().ended_at_ms.unwrap() - offered_at_ms;
    let training_ms = offered_at_ms - started_at_ms - download_ms - 3000;
    let expected = PeriodParts { download_ms, training_ms, hashing_ms: 3000, upload_ms };
    assert_eq!(explanation.measurements.period.map(|period| [period.mean, period.last]), Some([expected; 2]));
    harness.replace_leader();
    assert_eq!(harness.explain_last_round(), explanation);
}
