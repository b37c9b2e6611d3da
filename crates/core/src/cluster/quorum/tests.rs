use super::*;
use crate::chain::Offer;
use crate::cluster::tests::{CUTOFF_MS, Fixture, build_offer, build_options};
use crate::cluster::{Command, Resumption};
use crate::constant::Constant;
use crate::error::ErrorCode;
use crate::feature_version::FeatureVersion;
use crate::ids::{SiteId, TimelineId};
use crate::protocol::control::{RoundChange, RoundOptions, Schedule};
use crate::statistics::UpdateStatistics;
use crate::update_kind::UpdateKind;

const GRACE_MS: u64 = 30_000;

fn build_quorum_options(site_count: u32) -> RoundOptions {
    RoundOptions { quorum: Some(Quorum { site_count, grace_ms: GRACE_MS }), min_sites: 2, ..build_options(None) }
}

/// Opens a round of 6 sites with a quorum of 3.
fn open_quorum_round() -> Fixture {
    let mut fixture = Fixture::new(6, 2, 1);
    fixture.open_round(build_quorum_options(3));
    fixture
}

impl Fixture {
    /// Returns the cutoff and the closing time, counted from the opening.
    fn get_cutoff_times(&self) -> [u64; 2] {
        let round = self.get_round();
        [round.cutoff_at_ms, round.get_closing_time()].map(|time_ms| time_ms - round.opened_at_ms)
    }

    fn apply_offer(&mut self, site: u64, offer: Offer, waited_ms: u64) -> Result<()> {
        let round = self.state.last_round;
        self.apply(Command::Offer {
            round,
            site: SiteId(site),
            offer,
            base: None,
            waited_ms,
            metrics: Default::default(),
        })
        .map(drop)
    }

    fn resume_after_outage(&mut self, outage_ms: u64, clock_step_ms: u64) {
        let served_until_ms = self.now_ms + clock_step_ms;
        self.now_ms = served_until_ms + outage_ms;
        self.commit(Command::Resume(Resumption { clock_offset_ms: clock_step_ms as i64, served_until_ms }));
    }
}

#[test]
fn refuse_offers_one_grace_after_the_quorum() {
    let mut fixture = open_quorum_round();
    let deadline_at_ms = fixture.get_round().deadline_at_ms;
    fixture.offer_updates([1, 2, 2]);
    assert_eq!(fixture.get_cutoff_times(), [CUTOFF_MS; 2]);
    fixture.now_ms += 1000;
    fixture.offer_updates([3]);
    fixture.now_ms += GRACE_MS - 1;
    fixture.offer_updates([4]);
    assert_eq!(fixture.get_cutoff_times(), [1000 + GRACE_MS; 2]);
    fixture.now_ms += 1;
    let error = fixture.apply_offer(5, build_offer(5), 0).unwrap_err();
    assert_eq!(error.code, ErrorCode::Late);
    assert!(error.message.contains("30 s after its quorum of 3 offers"), "{error}");
    assert_eq!((fixture.get_round().state, fixture.get_round().deadline_at_ms), (RoundState::Closed, deadline_at_ms));
}

#[test]
fn keep_an_earlier_cutoff_and_its_message() {
    for is_manual in [false, true] {
        let mut fixture = open_quorum_round();
        fixture.now_ms += if is_manual { 0 } else { CUTOFF_MS - 1000 };
        fixture.offer_updates([1, 2, 3]);
        fixture.now_ms += 1000;
        if is_manual {
            fixture.change_round(RoundChange::Cutoff);
        }
        let error = fixture.apply_offer(4, build_offer(4), 0).unwrap_err();
        assert_eq!(error.message, "site 4 offered after the cutoff of round 1");
        assert_eq!(fixture.get_cutoff_times()[0], if is_manual { 1000 } else { CUTOFF_MS });
    }
}

#[test]
fn count_no_declined_refused_or_dropped_offer() {
    let mut fixture = Fixture::new(9, 2, 1);
    fixture.open_round(build_quorum_options(5));
    let build_norm_offer = |site, norm| {
        let statistics = Some(UpdateStatistics { norm: Constant(norm), max_magnitude: Constant(norm) });
        Offer { statistics, ..build_offer(site) }
    };
    fixture.commit(Command::Decline { round: fixture.state.last_round, site: SiteId(1) });
    fixture.apply_offer(2, Offer { updates: Some(UpdateKind::Deltas), ..build_offer(2) }, 0).unwrap_err();
    (3..=7).for_each(|site| {
        fixture.apply_offer(site, build_norm_offer(site, 1.0), 0).unwrap();
        fixture.drop_site(3);
    });
    fixture.apply_offer(8, build_norm_offer(8, 1e12), 0).unwrap();
    assert_eq!((fixture.get_round().dropped_count, fixture.get_cutoff_times()[0]), (2, CUTOFF_MS));
    fixture.apply_offer(2, build_norm_offer(2, 1.0), 0).unwrap();
    assert_eq!(fixture.get_cutoff_times()[0], GRACE_MS);
}

#[test]
fn cancel_the_grace_only_below_min_sites() {
    let mut fixture = open_quorum_round();
    fixture.offer_updates([1, 2, 3]);
    fixture.drop_site(1);
    assert_eq!(fixture.get_cutoff_times()[0], GRACE_MS);
    fixture.drop_site(2);
    assert_eq!(fixture.get_cutoff_times()[0], CUTOFF_MS);
    assert_eq!(fixture.get_round().build_quorum_view().unwrap().reached_at_ms, None);
    fixture.now_ms += 2 * GRACE_MS;
    fixture.offer_updates([4, 5]);
    assert_eq!(fixture.get_cutoff_times()[0], 3 * GRACE_MS);
}

#[test]
fn admit_only_the_sites_that_waited_for_an_outage_in_the_grace() {
    let mut fixture = open_quorum_round();
    fixture.offer_updates([1, 2, 3]);
    fixture.now_ms += 10_000;
    fixture.resume_after_outage(60_000, 3_600_000);
    assert_eq!(fixture.get_cutoff_times(), [GRACE_MS, GRACE_MS + 80_000]);
    fixture.apply_offer(4, build_offer(4), 40_001).unwrap();
    let error = fixture.apply_offer(5, build_offer(5), 40_000).unwrap_err();
    assert!(error.code == ErrorCode::Late && error.message.contains("quorum"), "{error}");
}

#[test]
fn wait_only_for_the_reconnections_after_an_outage_before_the_quorum() {
    for (grace_ms, expected) in [(GRACE_MS, [151_000; 2]), (0, [121_000, 140_000])] {
        let mut fixture = Fixture::new(6, 2, 1);
        fixture.open_round(RoundOptions { quorum: Some(Quorum { site_count: 3, grace_ms }), ..build_options(None) });
        fixture.resume_after_outage(120_000, 0);
        fixture.now_ms += 1000;
        fixture.offer_updates([1, 2, 3]);
        assert_eq!(fixture.get_cutoff_times(), expected);
        fixture.now_ms += 5000;
        fixture.apply_offer(4, build_offer(4), 100_000).unwrap();
    }
}

#[test]
fn continue_a_schedule_whose_quorum_is_revoked() {
    let mut fixture = Fixture::new(3, 2, 1);
    let schedule = Schedule { every_ms: 1000, options: build_quorum_options(3), is_base_latest: false };
    fixture.commit(Command::SetSchedule(Some(schedule.clone())));
    fixture.commit(Command::RevokeSite { site: SiteId(3) });
    assert_eq!(fixture.state.build_scheduled_round(&schedule).unwrap().invited.len(), 2);
}

#[test]
fn restore_the_quorum_of_a_lost_schedule_and_of_its_live_round() {
    let mut restored = Fixture::new(6, 2, 1);
    let mut lost = Fixture { state: restored.state.clone(), ..restored };
    let schedule = Schedule { every_ms: 1000, options: build_quorum_options(3), is_base_latest: false };
    lost.commit(Command::SetSchedule(Some(schedule.clone())));
    lost.open_round(build_quorum_options(3));
    lost.offer_updates([1, 2, 3]);
    let logs = [(lost.state.build_metadata_head(String::new()), lost.state.build_configuration())];
    let recovery = restored.state.build_recovery(TimelineId(7), &logs, &Default::default(), restored.now_ms);
    restored.state.apply_recovery(recovery);
    assert_eq!((restored.get_round().state, restored.state.schedule.clone()), (RoundState::Aborted, Some(schedule)));
    assert_eq!(restored.get_round().build_quorum_view(), lost.get_round().build_quorum_view());
    assert_eq!(restored.get_cutoff_times(), [GRACE_MS; 2]);
}

#[test]
fn log_no_quorum_below_feature_version_7() {
    let mut state = Fixture::new(3, 2, 1).state;
    state.feature_version = FeatureVersion::V6;
    for options in [build_options(None), build_quorum_options(3)] {
        let expected = options.quorum.map(|_| ErrorCode::UpgradeRequired);
        let schedule = Schedule { every_ms: 1000, options: options.clone(), is_base_latest: false };
        for command in [Command::OpenRound { request_id: 0, options }, Command::SetSchedule(Some(schedule))] {
            assert_eq!(state.check_feature_version(&command).err().map(|error| error.code), expected);
        }
    }
}
