use super::*;
use crate::cluster::tests::{CUTOFF_MS, build_offer};
use crate::feature_version::FeatureVersion;
use crate::ids::RoundId;
use crate::leader::Topic;
use crate::protocol::view::RoundState;

const ROUND: RoundId = RoundId(1);
const NEXT_ROUND: Request = Request::WaitNextRound { after: RoundId(0) };

fn open_unannounced_round(feature_version: FeatureVersion) -> Harness {
    let mut harness = Harness::new(2, 2, 2);
    harness.fixture.state.feature_version = feature_version;
    harness.fixture.commit(Command::OpenRound { request_id: 1, options: build_options(None) });
    harness
}

#[test]
fn no_reply_names_a_round_before_its_announcement() {
    let (mut harness, site) = (open_unannounced_round(FeatureVersion::V7), get_site_identity(1));
    let layout_id = harness.fixture.state.get_model().vector.layout_id;
    let requests = [
        Request::GetRound { round: ROUND },
        Request::WaitRound { round: ROUND, is_observer: false },
        Request::PollSite { round: ROUND, known_serial: 0, report: SiteReport::default() },
        Request::Offer {
            round: ROUND,
            offer: build_offer(1),
            layout_id,
            base: None,
            waited_ms: 0,
            metrics: Default::default(),
        },
    ];
    assert_eq!(harness.call(&site, NEXT_ROUND), Response::Pending);
    for request in requests.iter().chain([&Request::Decline { round: ROUND }]) {
        assert_eq!(harness.handle_request(&site, request, true), NextAction::Wait(Topic::Rounds));
        assert_eq!(harness.get_error_code(&site, request.clone()), Some(ErrorCode::Overloaded));
    }

    harness.leader.handle_tick(&harness.fixture.state, harness.fixture.now_ms);
    harness.fixture.announce_round();
    let actions = harness.leader.handle_tick(&harness.fixture.state, harness.fixture.now_ms);
    assert!(actions.changed_topics.contains(&Topic::Rounds));
    harness.replace_leader();
    assert!(matches!(harness.call(&site, NEXT_ROUND), Response::Round(view) if view.round == ROUND));
    requests.into_iter().for_each(|request| assert_eq!(harness.get_error_code(&site, request), None));
}

#[test]
fn timers_start_with_the_first_announcement() {
    let mut harness = open_unannounced_round(FeatureVersion::V7);
    harness.fixture.now_ms += 2 * CUTOFF_MS;
    harness.replace_leader();
    assert_eq!(harness.leader.handle_tick(&harness.fixture.state, harness.fixture.now_ms).proposals, []);
    let announced_at_ms = harness.fixture.now_ms;
    for _ in 0..2 {
        harness.fixture.commit(Command::AnnounceRound { round: ROUND });
        harness.run_for(1000);
    }
    let round = harness.fixture.get_round();
    assert_eq!((round.state, round.opened_at_ms), (RoundState::Open, announced_at_ms));
    assert_eq!([round.get_closing_time(), round.deadline_at_ms], [announced_at_ms + CUTOFF_MS; 2]);
    assert!(harness.leader.live.unwrap().deadline_at_ms >= announced_at_ms + CUTOFF_MS);
}

#[test]
fn aggregators_store_the_times_of_an_announced_round() {
    for (delay_ms, is_late) in [(1000, false), (1001, true)] {
        let Harness { mut fixture, .. } = open_unannounced_round(FeatureVersion::V7);
        let before = fixture.state.build_metadata_head(String::new());
        fixture.now_ms += delay_ms;
        fixture.announce_round();
        let after = fixture.state.build_metadata_head(String::new());
        assert_eq!([after.position != before.position, after.live_round != before.live_round], [is_late; 2]);
    }
}

#[test]
fn round_of_an_earlier_feature_version_needs_no_announcement() {
    let mut harness = open_unannounced_round(FeatureVersion::V6);
    assert!(matches!(harness.call(&get_site_identity(1), NEXT_ROUND), Response::Round(_)));
}
