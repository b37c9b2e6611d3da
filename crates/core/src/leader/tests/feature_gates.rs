//! Roles, read access, readers, cohorts and metrics leave no trace that a node of release 0.6.0 would miss.

use std::num::NonZeroU32;

use super::*;
use crate::chain::Offer;
use crate::cluster::tests::build_offer;
use crate::feature_version::FeatureVersion;
use crate::ids::RoundId;
use crate::metrics::{MetricValue, MetricValues};
use crate::protocol::control::RoundSelector;
use crate::role::OperatorRole;
use crate::settings::{ReadAccess, SettingValue};

const ROUND: RoundId = RoundId(1);

fn build_metrics() -> MetricValues {
    [("loss".into(), MetricValue(2.0))].into()
}

/// Site 1 offers with a cohort and metrics, and downloads the result.
fn run_round(feature_version: FeatureVersion) -> Harness {
    let mut harness = Harness::new(1, 2, 2);
    harness.fixture.state.feature_version = feature_version;
    harness.fixture.open_round(build_options(None));
    let (site, layout_id) = (get_site_identity(1), harness.fixture.state.get_model().vector.layout_id);
    let offer = Offer { min_cohort: Some(NonZeroU32::MIN), ..build_offer(1) };
    let request = Request::Offer { round: ROUND, offer, layout_id, base: None, waited_ms: 0, metrics: build_metrics() };
    assert_eq!(harness.call(&site, request), Response::Done);
    harness.finish_pass(0);
    let request = Request::GetDownload { selector: RoundSelector::Latest, reader: 0, version: None };
    assert!(matches!(harness.call(&site, request), Response::Download(_)));
    harness
}

#[test]
fn offer_and_download_are_recorded_in_full_only_from_version_7() {
    for (feature_version, is_recorded) in [(FeatureVersion::V6, false), (FeatureVersion::V7, true)] {
        let mut harness = run_round(feature_version);
        harness.fixture.commit(Command::RaiseFeatureVersion(FeatureVersion::V7));
        let (round, readers) = (harness.fixture.get_round(), harness.fixture.state.list_reader_records(RoundId(0)));
        let facts = [
            round.members[&SiteId(1)].offer.min_cohort.is_some(),
            !round.metric_means.is_empty(),
            readers[0].sites == [SiteId(1)],
            readers[0].is_complete,
        ];
        assert_eq!(facts, [is_recorded; 4]);
        assert!(round.site_metrics.is_empty());
    }
}

#[test]
fn new_changes_need_version_7() {
    for (feature_version, expected) in
        [(FeatureVersion::V6, Some(ErrorCode::UpgradeRequired)), (FeatureVersion::V7, None)]
    {
        let mut harness = run_round(feature_version);
        for request in [
            Request::AddOperator { name: "alice".into(), request_pem: String::new(), role: OperatorRole::Reader },
            Request::ChangeSettings(vec![SettingValue::ReadAccess(ReadAccess::Contributors)]),
            Request::AttachMetrics { round: ROUND, metrics: build_metrics() },
        ] {
            let code = match harness.handle_request(&Identity::FIRST_OPERATOR, &request, false) {
                NextAction::Propose(_) => None,
                NextAction::Respond(Response::Error(error)) => Some(error.code),
                action => panic!("{request:?} led to {action:?}"),
            };
            assert_eq!(code, expected, "{request:?}");
        }
    }
}
