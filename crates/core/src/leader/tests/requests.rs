//! The role rules, and what a site may see.

use super::*;
use crate::cluster::tests::build_offer;
use crate::ids::{DiskId, RoundId};
use crate::protocol::control::{NewSite, RoundChange, RoundSelector};

fn build_offer_request(harness: &Harness) -> Request {
    let (round, layout_id) = (harness.fixture.state.last_round, harness.fixture.state.get_model().vector.layout_id);
    Request::Offer { round, offer: build_offer(1), layout_id, base: None, waited_ms: 0, metrics: Default::default() }
}

#[test]
fn refuse_requests_of_other_roles() {
    let mut harness = Harness::new(2, 2, 2);
    harness.start_round(None);
    let (site, aggregator) = (get_site_identity(1), Identity::Aggregator(get_name(1)));
    let report = Request::Report(Box::new(harness.build_report(0)));
    let poll = Request::PollAssignment { holder: harness.fixture.get_holder(0), cursor: AssignmentCursor::default() };
    let cases = [
        (&site, Request::ChangeRound { round: RoundId(1), change: RoundChange::Abort }),
        (&site, Request::IssueCertificate { identity: Identity::FIRST_OPERATOR, request_pem: String::new() }),
        (&site, Request::ListSites),
        (&site, Request::GetStatus),
        (&site, Request::ExplainRound { round: RoundId(1) }),
        (
            &site,
            Request::Register { disk: DiskId(0), boot_id: 1, timeline: Default::default(), memory_limit_bytes: None },
        ),
        (&site, report.clone()),
        (&aggregator, report),
        (&aggregator, poll),
        (
            &aggregator,
            Request::GetDownload { selector: RoundSelector::Latest, reader: 0, version: Some(Default::default()) },
        ),
        (&Identity::FIRST_OPERATOR, build_offer_request(&harness)),
        (&get_site_identity(99), Request::ListRounds),
    ];
    for (identity, request) in cases {
        assert_eq!(harness.get_error_code(identity, request.clone()), Some(ErrorCode::Unauthorized), "{request:?}");
    }
    let action = harness.leader.handle_request(&harness.fixture.state, 0, None, &Request::GetDirectory, true);
    assert!(matches!(action, NextAction::Respond(Response::Error(_))));
}

#[test]
fn refuse_old_certificate_after_a_revoked_site_is_restored() {
    let mut harness = Harness::new(2, 2, 2);
    harness.call(&Identity::FIRST_OPERATOR, Request::RevokeSite { site: SiteId(1) });
    let site = NewSite { site: SiteId(1), name: None, max_weight: None, invitation: None };
    harness.call(&Identity::FIRST_OPERATOR, Request::AddSites(vec![site]));
    assert_eq!(harness.get_error_code(&get_site_identity(1), Request::ListRounds), Some(ErrorCode::Unauthorized));
    let request = Request::IssueCertificate { identity: get_site_identity(1), request_pem: String::new() };
    let NextAction::Propose(command) = harness.handle_request(&Identity::FIRST_OPERATOR, &request, true) else {
        panic!()
    };
    let result = harness.fixture.apply(command);
    let action =
        harness.leader.complete_request(&harness.fixture.state, Some(&Identity::FIRST_OPERATOR), &request, result);
    let NextAction::Sign { identity, .. } = action else { panic!() };
    assert_eq!(harness.get_error_code(&identity, Request::ListRounds), None);
}

#[test]
fn keep_site_zero_out_of_a_publish_round() {
    let mut harness = Harness::new(2, 2, 2);
    harness.fixture.commit(Command::AddSites(vec![NewSite {
        site: SiteId(0),
        name: None,
        max_weight: None,
        invitation: None,
    }]));
    harness.call(&Identity::FIRST_OPERATOR, Request::OpenPublish { request_id: 1, is_f32: false });
    let request = build_offer_request(&harness);
    assert_eq!(harness.get_error_code(&get_site_identity(0), request.clone()), Some(ErrorCode::NotInvited));
    assert_eq!(harness.get_error_code(&Identity::FIRST_OPERATOR, request), None);
    harness.finish_pass(0);
    assert_eq!(harness.fixture.state.get_latest_kept_round(), Some(RoundId(1)));
}

#[test]
fn show_a_site_only_its_own_id() {
    let mut harness = Harness::new(3, 2, 2);
    harness.run_round();
    let identity = get_site_identity(2);
    let Response::Round(view) = harness.call(&identity, Request::GetRound { round: RoundId(1) }) else { panic!() };
    assert_eq!([view.invited, view.offered, view.accepted], [[SiteId(2)]; 3]);
    let Response::Download(download) = harness.call(
        &identity,
        Request::GetDownload { selector: RoundSelector::Latest, reader: 0, version: Some(Default::default()) },
    ) else {
        panic!()
    };
    assert_eq!(download.accepted, []);
    assert_eq!(download.secrets.iter().flatten().count(), download.endpoints.len());
    assert!(download.slices.iter().all(|slice| slice.holders.len() == 2));
}

#[test]
fn decline_gets_the_same_reply_once_its_round_is_cold() {
    let mut harness = Harness::new(1, 2, 2);
    harness.fixture.run_round();
    let expected = harness.call(&get_site_identity(1), Request::Decline { round: RoundId(1) });
    harness.fixture.commit(Command::EvictRounds { last_round: RoundId(1) });
    assert_eq!(harness.call(&get_site_identity(1), Request::Decline { round: RoundId(1) }), expected);
}
