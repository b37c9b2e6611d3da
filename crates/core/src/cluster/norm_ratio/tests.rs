use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::cluster::Command;
use crate::cluster::tests::{Fixture, build_offer, build_options};
use crate::feature_version::FeatureVersion;
use crate::ids::RoundId;
use crate::protocol::control::{Quorum, RoundChange, RoundOptions};
use crate::protocol::data::PUBLISHER_SITE;
use crate::protocol::optimizer_options::OptimizerOptions;
use crate::protocol::view::RoundState;
use crate::statistics::UpdateStatistics;
use crate::step::OptimizerKind;

const DIVERGED: f32 = 1e12;
const TOO_LARGE: ErrorCode = ErrorCode::ValueLimit;
const TOO_SMALL: ErrorCode = ErrorCode::UpdateKindMismatch;

fn create_fixture(site_count: u64) -> Fixture {
    Fixture::new(site_count, 2, 1)
}

fn build_delta_options() -> RoundOptions {
    RoundOptions { updates: Some(UpdateKind::Deltas), ..build_options(None) }
}

impl Fixture {
    fn offer_declared_norm(
        &mut self,
        site: u64,
        norm: f32,
        updates: Option<UpdateKind>,
        base: Option<u64>,
    ) -> Result<()> {
        let statistics = Some(UpdateStatistics { norm: Constant(norm), max_magnitude: Constant(norm) });
        let offer = Offer { statistics, updates, ..build_offer(site) };
        let (round, site, base) = (self.state.last_round, SiteId(site), base.map(RoundId));
        self.apply(Command::Offer { round, site, offer, base, waited_ms: 0, metrics: Default::default() }).map(drop)
    }

    fn offer_norm(&mut self, site: u64, norm: f32) -> Result<()> {
        self.offer_declared_norm(site, norm, None, self.get_round().base.map(|base| base.0))
    }

    fn list_refusals(&self) -> Vec<(u64, ErrorCode)> {
        self.get_round().refusals.iter().map(|(site, error)| (site.0, error.code)).collect()
    }

    /// Accepts the last checkpoint that the round permits, as the fastest cluster would.
    fn accept_checkpoints(&mut self) {
        let round = self.get_round();
        let groups = round.accepted_group_count..round.count_acceptable_groups();
        let index =
            self.build_chain().iter().rposition(|pass| pass.group.is_checkpoint && groups.contains(&pass.group_index));
        index.filter(|_| round.is_live()).into_iter().for_each(|index| self.accept_pass(index));
    }

    /// Runs a round in which site `i + 1` offers `norms[i]`, and returns its refusals.
    fn run_norm_round(&mut self, options: RoundOptions, norms: &[f32]) -> Vec<(u64, ErrorCode)> {
        self.open_round(options);
        for (site, &norm) in (1..).zip(norms) {
            _ = self.offer_norm(site, norm);
            self.accept_checkpoints();
        }
        self.change_round(RoundChange::Cutoff);
        self.accept_checkpoints();
        assert!(!self.get_round().is_live());
        self.list_refusals()
    }

    fn run_default_round(&mut self, norms: &[f32]) -> Vec<(u64, ErrorCode)> {
        self.run_norm_round(build_options(None), norms)
    }

    fn publish_norm(&mut self, norm: f32) {
        self.commit(Command::OpenPublish { request_id: self.state.version.0, is_f32: false });
        self.offer_norm(PUBLISHER_SITE.0, norm).unwrap();
        self.accept_pass(0);
    }

    fn roll_back(&mut self, base: u64) {
        self.commit(Command::OpenRollback { request_id: self.state.version.0, base: RoundId(base) });
        let mut acceptance = self.state.load_manifest(RoundId(base)).unwrap();
        acceptance.name = self.get_round().list_due_step_outputs()[0];
        self.commit(Command::Accept(acceptance));
    }
}

#[test]
fn decide_by_the_median_of_all_offers_in_any_order() {
    let random = &mut StdRng::seed_from_u64(0);
    for _ in 0..2000 {
        // The count is odd, so the median needs no previous round.
        let (offer_count, absent_count) = (2 * random.random_range(0..8) + 1, random.random_range(0..4));
        let mut sites: Vec<u64> = (1..=offer_count + absent_count).collect();
        sites.shuffle(random);
        let mut offers: Vec<_> =
            sites[..offer_count as usize].iter().map(|&site| (site, 7f32.powi(random.random_range(-3..4)))).collect();
        let mut fixture = create_fixture(sites.len() as u64);
        // A checkpoint waits for the median if the previous round had another scale.
        let has_checkpoints = random.random_bool(0.5);
        if has_checkpoints {
            fixture.run_default_round(&[1e-9]);
        }
        fixture.open_round(build_options(has_checkpoints.then_some(1)));
        for &(site, norm) in &offers {
            fixture.offer_norm(site, norm).unwrap();
            fixture.accept_checkpoints();
        }
        fixture.change_round(RoundChange::Cutoff);
        offers.sort_by(|left, right| left.1.total_cmp(&right.1));
        let median = offers[offers.len() / 2].1;
        offers.sort_by_key(|&(site, _)| site);
        let find_refusal = |&(site, norm): &(u64, f32)| {
            (norm > 100.0 * median).then_some((site, TOO_LARGE)).or((norm < 0.1 * median).then_some((site, TOO_SMALL)))
        };
        assert_eq!(fixture.list_refusals(), offers.iter().filter_map(find_refusal).collect::<Vec<_>>(), "{offers:?}");
    }
}

#[test]
fn decide_from_the_sorted_norms_as_from_a_scan_of_all_members() {
    let (random, mut drop_count) = (&mut StdRng::seed_from_u64(1), 0);
    for _ in 0..200 {
        let mut sites: Vec<u64> = (1..=random.random_range(1..150)).collect();
        sites.shuffle(random);
        let (mut fixture, outlier_probability) = (create_fixture(sites.len() as u64), random.random_range(0.0..0.4));
        fixture.open_round(build_options(Some(4)));
        for &site in &sites {
            // Powers of 10 lie on the thresholds.
            let outlier_norm = [0.0, 0.01, 0.1, 1.0, 100.0, 1000.0, DIVERGED][random.random_range(0..7)];
            let norm = if random.random_bool(outlier_probability) { outlier_norm } else { 10.0 };
            let updates = random.random_bool(0.3).then_some(UpdateKind::Weights);
            fixture.offer_declared_norm(site, norm, updates, None).unwrap();
            let round = fixture.get_round();
            let Some(comparison) = NormComparison::from_round(round) else { break };
            for median in comparison.median_bounds.into_iter().chain([comparison.median]) {
                let is_outlier = |site: &SiteId| comparison.compare_offer(&round.members[site].offer, median).is_ne();
                let expected_count = round.members.keys().copied().filter(is_outlier).count();
                assert_eq!(
                    comparison.iterate_candidates(round, [median; 2]).filter(is_outlier).count(),
                    expected_count
                );
            }
            for (site, member) in round.iterate_uploading_members() {
                assert_eq!(comparison.find_refusal(round, site, &member.offer), None);
            }
            fixture.accept_checkpoints();
        }
        let round = fixture.get_round();
        assert!(!round.is_live() && round.update_rules.sorted_norms.is_empty());
        drop_count += round.dropped_count;
    }
    assert!(drop_count > 500, "drop_count={drop_count}");
}

#[test]
fn accept_an_early_checkpoint_only_if_several_offers_agree_with_each_other_and_the_previous_round() {
    for (previous_norm, norms, expected) in [
        (None, [Some(1.0), Some(2.0)], true),
        (None, [Some(DIVERGED), Some(2.0)], false),
        (None, [Some(0.01), Some(0.5)], false),
        (None, [Some(DIVERGED), None], false),
        (Some(1.0), [Some(1.0), Some(2.0)], true),
        (Some(1.0), [Some(DIVERGED), Some(DIVERGED)], false),
    ] {
        let mut fixture = create_fixture(5);
        previous_norm.into_iter().for_each(|norm| _ = fixture.run_default_round(&[norm]));
        fixture.open_round(build_options(Some(1)));
        for (site, norm) in (1..).zip(norms) {
            match norm {
                Some(norm) => fixture.offer_norm(site, norm).unwrap(),
                None => fixture.commit(Command::Decline { round: fixture.state.last_round, site: SiteId(site) }),
            }
        }
        let result = fixture.apply(Command::Accept(fixture.build_acceptance(1)));
        assert_eq!(result.is_ok(), expected, "{previous_norm:?}, {norms:?}");
    }
}

#[test]
fn accept_each_checkpoint_of_a_large_round_without_a_later_offer() {
    let mut fixture = create_fixture(1800);
    fixture.open_round(build_options(None));
    let (groups, diverged_sites) = (fixture.get_round().shape.groups.clone(), [1, 2, 900]);
    for site in 1..=1800 {
        fixture.offer_norm(site, if diverged_sites.contains(&site) { DIVERGED } else { site as f32 + 1000.0 }).unwrap();
        fixture.accept_checkpoints();
        let checkpoint = groups.iter().rfind(|group| group.is_checkpoint && group.last_site.0 <= site);
        assert_eq!(fixture.get_round().get_accepted_limit(), checkpoint.map(|group| group.last_site));
    }
    assert_eq!(fixture.list_refusals(), diverged_sites.map(|site| (site, TOO_LARGE)));
}

#[test]
fn pass_a_scale_that_most_sites_share() {
    let mut fixture = create_fixture(5);
    for norm in [1.0, 1e6, 1e-3] {
        assert_eq!(fixture.run_default_round(&[norm; 5]), []);
    }
    assert_eq!(fixture.run_norm_round(build_delta_options(), &[1.0, 1.0, 1e6, 1e6, 1e6]), []);
    // The sites of the new scale come last. Only those that precede the end of the sample are lost.
    let norms = [vec![1.0; 90], vec![1e6; 110]].concat();
    let expected: Vec<_> = (91..=100).map(|site| (site, TOO_LARGE)).collect();
    assert_eq!(create_fixture(200).run_norm_round(build_delta_options(), &norms), expected);
}

#[test]
fn break_a_tie_by_the_previous_round() {
    assert_eq!(create_fixture(2).run_default_round(&[DIVERGED, 10.0]), [(1, TOO_LARGE)]);
    assert_eq!(create_fixture(2).run_default_round(&[0.25, 8.25]), [(1, TOO_SMALL)]);
    let mut fixture = create_fixture(2);
    fixture.run_default_round(&[10.0, 10.0]);
    assert_eq!(fixture.run_default_round(&[1e-3, 10.0]), [(1, TOO_SMALL)]);
    assert_eq!(fixture.run_default_round(&[10.0, DIVERGED]), [(2, TOO_LARGE)]);
    // The norms of weights say nothing about deltas.
    assert_eq!(fixture.run_norm_round(build_delta_options(), &[1e-3, 10.0]), [(2, TOO_LARGE)]);
    assert_eq!(fixture.run_norm_round(build_delta_options(), &[1e-3, 1e-9]), []);
}

#[test]
fn keep_the_median_beside_a_site_whose_norm_has_fallen() {
    let mut fixture = create_fixture(2);
    for small_norm in [1.0, 0.005, 0.005, 0.005] {
        assert_eq!(fixture.run_norm_round(build_delta_options(), &[1.0, small_norm]), []);
    }
}

/// Commits a round of weights with an optimizer on the last round, and returns its refusals.
fn run_adam_round(fixture: &mut Fixture, norms: [f32; 3]) -> Vec<(u64, ErrorCode)> {
    let options = OptimizerOptions { optimizer: Some(OptimizerKind::Adam), ..Default::default() };
    let (base, optimizer) = (Some(fixture.state.last_round), options.build_round_options().unwrap().optimizer);
    fixture.open_round(RoundOptions { base, optimizer, ..build_options(None) });
    (1..).zip(norms).for_each(|(site, norm)| _ = fixture.offer_norm(site, norm));
    fixture.change_round(RoundChange::Cutoff);
    fixture.accept_checkpoints();
    fixture.accept_step_outputs();
    fixture.list_refusals()
}

/// An expected failure.
#[test]
#[should_panic(expected = "known bug N867")]
fn keep_the_norm_of_the_model_through_a_step_of_large_weights() {
    let mut fixture = create_fixture(3);
    fixture.publish_norm(8.0);
    assert_eq!(run_adam_round(&mut fixture, [160.0, 160.0, 8.0]), []);
    fixture.open_round(RoundOptions { base: Some(fixture.state.last_round), ..build_options(None) });
    assert_eq!(fixture.offer_norm(1, 8.0), Ok(()), "known bug N867");
}

#[test]
fn refuse_undeclared_deltas_after_the_model_has_grown_under_an_optimizer() {
    // A publish with the norm 0 leaves that of the model unknown.
    for published_norm in [1.0, 0.0] {
        for (norms, refused_sites) in [([1.0, 100.0, 100.0], vec![1]), ([1.0, 1.0, 100.0], vec![1, 2])] {
            let mut fixture = create_fixture(3);
            fixture.publish_norm(published_norm);
            assert_eq!(run_adam_round(&mut fixture, [100.0; 3]), []);
            let expected = Vec::from_iter(refused_sites.into_iter().map(|site| (site, TOO_SMALL)));
            assert_eq!(run_adam_round(&mut fixture, norms), expected);
        }
    }
}

#[test]
fn count_no_outlier_toward_the_quorum() {
    let mut fixture = create_fixture(7);
    fixture.run_norm_round(build_delta_options(), &[1.0; 7]);
    let quorum = Some(Quorum { site_count: 3, grace_ms: 2000 });
    fixture.open_round(RoundOptions { quorum, min_sites: 3, ..build_delta_options() });
    for (site, norm) in (1..).zip([DIVERGED, 1.0, 1.0, 1.0]) {
        assert_eq!(fixture.get_round().build_quorum_view().unwrap().reached_at_ms, None);
        fixture.now_ms += 4000;
        fixture.offer_norm(site, norm).unwrap();
    }
    fixture.now_ms += 2000;
    assert_eq!(fixture.offer_norm(5, 1.0).unwrap_err().code, ErrorCode::Late);
    fixture.accept_checkpoints();
    assert_eq!((fixture.get_round().state, fixture.get_round().accepted_count), (RoundState::Committed, 3));
}

#[test]
fn abort_a_round_that_lacks_min_sites_without_its_outlier() {
    let mut fixture = create_fixture(2);
    fixture.run_norm_round(RoundOptions { min_sites: 2, ..build_options(None) }, &[10.0, DIVERGED]);
    assert_eq!(fixture.get_round().state, RoundState::Aborted);
}

#[test]
fn leave_norms_of_zero_out_of_the_median() {
    let mut fixture = create_fixture(7);
    assert_eq!(fixture.run_norm_round(build_delta_options(), &[0.0; 7]), []);
    assert_eq!(
        fixture.run_norm_round(build_delta_options(), &[0.0, 0.0, 0.0, 0.0, 1.0, 2.0, DIVERGED]),
        [(7, TOO_LARGE)]
    );
}

#[test]
fn refuse_undeclared_deltas_of_most_sites_by_the_norm_of_the_model() {
    let mut fixture = create_fixture(3);
    fixture.publish_norm(8.0);
    for _ in 0..2 {
        assert_eq!(fixture.run_default_round(&[1e-3, 1e-3, 8.0]), [(1, TOO_SMALL), (2, TOO_SMALL)]);
    }
    assert_eq!(fixture.run_default_round(&[1e4; 3]), []);
    fixture.roll_back(1);
    assert_eq!(fixture.run_default_round(&[1e-3, 1e-3, 8.0]), [(1, TOO_SMALL), (2, TOO_SMALL)]);
    fixture.publish_norm(1e-3);
    assert_eq!(fixture.run_default_round(&[1e-3; 3]), []);
    fixture.open_round(build_options(None));
    assert_eq!(fixture.offer_norm(1, 1e-6).unwrap_err().code, TOO_SMALL);
    fixture.offer_declared_norm(1, 1e-6, Some(UpdateKind::Weights), None).unwrap();
}

#[test]
fn refuse_a_base_before_the_latest_result_that_sites_can_fetch() {
    let mut fixture = create_fixture(1);
    let list_valid_bases = |fixture: &mut Fixture| {
        let is_valid = |&base: &u64| {
            let mut copy = Fixture { state: fixture.state.clone(), ..*fixture };
            copy.open_round(build_options(None));
            let result = copy.offer_declared_norm(1, 1.0, None, Some(base));
            result.inspect_err(|error| assert_eq!(error.code, ErrorCode::StaleBase)).is_ok()
        };
        (1..=fixture.state.last_round.0).filter(is_valid).collect::<Vec<_>>()
    };
    (0..3).for_each(|_| fixture.publish_norm(1.0));
    assert_eq!(list_valid_bases(&mut fixture), [3]);
    fixture.change_round(RoundChange::HideFromSites);
    assert_eq!(list_valid_bases(&mut fixture), [2, 3]);
    fixture.roll_back(1);
    assert_eq!(list_valid_bases(&mut fixture), [1, 4]);
    fixture.change_round(RoundChange::Delete);
    assert_eq!(list_valid_bases(&mut fixture), [2, 3, 4]);
}

#[test]
fn keep_the_effect_of_entries_below_feature_version_7() {
    let mut fixture = create_fixture(3);
    fixture.state.feature_version = FeatureVersion::V6;
    (0..2).for_each(|_| fixture.publish_norm(8.0));
    fixture.open_round(build_options(None));
    fixture.offer_declared_norm(1, 8.0, None, Some(1)).unwrap();
    fixture.commit(Command::RaiseFeatureVersion(FeatureVersion::V7));
    [(2, 1e-3), (3, DIVERGED)].into_iter().for_each(|(site, norm)| fixture.offer_norm(site, norm).unwrap());
    fixture.accept_checkpoints();
    assert_eq!(fixture.get_round().accepted_count, 3);
    assert_eq!(fixture.run_default_round(&[8.0, 1e-3, DIVERGED]), [(2, TOO_SMALL), (3, TOO_LARGE)]);
}

#[test]
#[ignore = "prints the time that journal/norm-ratio.md reports"]
fn measure_the_offers_of_a_large_round() {
    let cases = [(None, 0), (Some(100.0), 0), (Some(100.0), 1), (Some(100.0), 5)];
    for (site_count, (ratio, outlier_percent)) in [1800, 10_000].into_iter().flat_map(|n| cases.map(|case| (n, case))) {
        let mut fixture = create_fixture(site_count);
        fixture.state.settings.max_norm_ratio = ratio.map(Constant);
        fixture.open_round(build_options(None));
        let started_at = std::time::Instant::now();
        for site in 1..=site_count {
            let norm = if site % 100 < outlier_percent { DIVERGED } else { (1000 + site * 7919 % 1000) as f32 };
            fixture.offer_norm(site, norm).unwrap();
        }
        let elapsed = started_at.elapsed();
        println!("{site_count} offers with the ratio {ratio:?} and {outlier_percent}% outliers: {elapsed:?}");
        assert_eq!(fixture.list_refusals().len() as u64, site_count * outlier_percent / 100);
    }
}
