use super::*;
use crate::cluster::MAX_RESULT_COUNT;
use crate::feature_version::FeatureVersion;
use crate::leader::Attempt;
use crate::protocol::control::RequestTag;

fn build_attempt(harness: &Harness, id: Option<u64>) -> Attempt {
    Attempt {
        tag: id.map(|id| RequestTag { id, age_ms: 0 }),
        sent_after_ms: harness.fixture.now_ms,
        is_repetition: false,
    }
}

fn set_keep_rounds(harness: &mut Harness, count: u32, attempt: Attempt) -> Option<ErrorCode> {
    send_attempt(harness, &Request::SetSettings { site_timeout_ms: None, keep_rounds: Some(Some(count)) }, attempt)
}

/// Every attempt has the same tag.
fn open_round(harness: &mut Harness) -> Option<ErrorCode> {
    let request = Request::OpenRound { request_id: u64::MAX, options: build_options(None) };
    let attempt = build_attempt(harness, Some(u64::MAX));
    send_attempt(harness, &request, attempt)
}

/// Returns the error code of the response.
fn send_attempt(harness: &mut Harness, request: &Request, attempt: Attempt) -> Option<ErrorCode> {
    harness.fixture.now_ms += 1;
    let Fixture { state, now_ms } = &mut harness.fixture;
    let error =
        match harness.leader.handle_attempt(state, *now_ms, Some(&Identity::FIRST_OPERATOR), request, attempt, false) {
            NextAction::Propose(command) => {
                state.apply_request(Version(state.version.0 + 1), *now_ms, command, attempt.tag).err()
            }
            NextAction::Respond(Response::Error(error)) => Some(error),
            _ => None,
        };
    error.map(|error| error.code)
}

#[test]
fn overtaken_attempt_applies_only_if_it_is_repeated_promptly() {
    let mut harness = Harness::new(1, 2, 2);
    let delayed = build_attempt(&harness, None);
    assert_eq!(set_keep_rounds(&mut harness, 9, delayed), None);
    assert_eq!(set_keep_rounds(&mut harness, 1, delayed), Some(ErrorCode::Overloaded));
    let repeated = Attempt { is_repetition: true, ..delayed };
    assert_eq!(set_keep_rounds(&mut harness, 8, repeated), None);
    harness.run_for(2000);
    assert_eq!(set_keep_rounds(&mut harness, 1, repeated), Some(ErrorCode::Overloaded));
    harness.replace_leader();
    assert_eq!(set_keep_rounds(&mut harness, 1, repeated), Some(ErrorCode::Overloaded));
    assert_eq!(harness.fixture.state.settings.keep_rounds, Some(8));
}

#[test]
fn retry_gets_the_first_result_or_an_unknown_outcome() {
    let mut harness = Harness::new(1, 2, 2);
    let first_sent_at_ms = harness.fixture.now_ms;
    for id in 1..=MAX_RESULT_COUNT as u32 + 1 {
        let attempt = build_attempt(&harness, Some(id.into()));
        assert_eq!(set_keep_rounds(&mut harness, id, attempt), None);
        let tag = Some(RequestTag { id: 1, age_ms: harness.fixture.now_ms + 1 - first_sent_at_ms });
        let retry = Attempt { tag, ..build_attempt(&harness, None) };
        let expected = (id as usize > MAX_RESULT_COUNT).then_some(ErrorCode::Unavailable);
        assert_eq!(set_keep_rounds(&mut harness, 1, retry), expected);
        assert_eq!(harness.fixture.state.settings.keep_rounds, Some(id));
    }
}

#[test]
fn duplicate_entry_is_skipped_from_feature_version_4() {
    for (feature_version, expected) in [(FeatureVersion::BASELINE, 1), (FeatureVersion::V4, 2)] {
        let Fixture { mut state, now_ms } = Fixture::new(1, 2, 2);
        state.feature_version = feature_version;
        for count in [1, 2, 1] {
            let command = Command::SetSettings { site_timeout_ms: None, keep_rounds: Some(Some(count)) };
            let tag = Some(RequestTag { id: count.into(), age_ms: 0 });
            state.apply_request(Version(state.version.0 + 1), now_ms, command, tag).unwrap();
        }
        assert_eq!(state.settings.keep_rounds, Some(expected));
    }
}

#[test]
fn retried_opening_does_not_open_again_once_its_round_is_cold() {
    let mut harness = Harness::new(1, 2, 2);
    assert_eq!(open_round(&mut harness), None);
    harness.fixture.offer_updates([1]);
    harness.fixture.accept_pass(0);
    let last_round = harness.fixture.state.last_round;
    harness.fixture.commit(Command::EvictRounds { last_round });
    assert_eq!(open_round(&mut harness), None);
    assert_eq!(harness.fixture.state.last_round, last_round);
}

#[test]
fn refused_opening_is_not_applied_by_its_delayed_attempt() {
    let mut harness = Harness::new(1, 2, 2);
    harness.fixture.open_round(build_options(None));
    assert_eq!(open_round(&mut harness), Some(ErrorCode::RoundInProgress));
    harness.fixture.offer_updates([1]);
    harness.fixture.accept_pass(0);
    assert_eq!(open_round(&mut harness), Some(ErrorCode::RoundInProgress));
    assert!(harness.fixture.state.get_live_round().is_none());
}
