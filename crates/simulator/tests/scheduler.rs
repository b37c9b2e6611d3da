//! Holds the production scheduler to its targets on modelled hardware, where time is virtual and results repeat.

use std::time::Duration;

use shardfold_core::digest::Digest;
use shardfold_core::fold::Limits;
use shardfold_core::geometry::VectorSpec;
use shardfold_core::ids::SiteId;
use shardfold_core::layout::{LaneType, Segment};
use shardfold_core::settings::SpoolPolicy;
use shardfold_core::update_kind::{UpdateDtype, UpdateKind};
use shardfold_simulator::predict::{Costs, Hardware, Prediction, Scenario, predict_round, predict_timeline};
use shardfold_simulator::values::Distribution;
use shardfold_simulator::workload::{NodeFault, SiteFault, SitePlan};

const UPDATE_BYTES: u64 = 24_000_000;
/// 256 updates through 4 aggregators of 25 MB/s.
const INGRESS_SECONDS: f64 = 61.44;
const FAST_DISK_RATE: u64 = 2_000_000_000;

fn build_plan(index: usize) -> SitePlan {
    let (ready_after, round_trip) = (Duration::ZERO, Duration::ZERO);
    SitePlan { site: SiteId(index as u64), weight: 1, uplink: Some(2_200_000), ready_after, round_trip, fault: None }
}

fn build_dropout(fraction: f64) -> SiteFault {
    SiteFault::Dropout { after_bytes: (fraction * UPDATE_BYTES as f64) as u64 }
}

fn build_scenario(spool_policy: SpoolPolicy, disk_rate: u64, change: fn(usize, &mut SitePlan)) -> Scenario {
    let build_site = |index| {
        let mut site = build_plan(index);
        change(index, &mut site);
        site
    };
    let limits = Limits {
        memory_block_count: 1600,
        transit_block_count: 1200,
        batch_block_count: 8,
        heap_bytes_per_block: 32768,
        min_masked_site_count: 8,
        upload_connection_limit: 512,
        spool_limit_bytes: u64::MAX,
        spool_policy,
        max_ingress: None,
    };
    Scenario {
        vector: VectorSpec {
            layout_id: Digest::default(),
            segments: vec![Segment { lane_type: LaneType::F32, lane_count: UPDATE_BYTES / 4 }],
            slice_count: 32,
            block_lane_count: 8192,
            is_output_f32: false,
        },
        hardware: Hardware {
            ingress_rates: vec![25_000_000; 4],
            total_egress: 100_000_000,
            ingress_jitter: 0.0,
            disk_rate,
            disk_pause: 0.0..0.0,
            disk_bytes: u64::MAX,
            limits,
            core_count: 1.0,
            download_core_count: 0.0,
            download_seconds: 0.0,
            costs: Costs::default(),
            congestion_loss: 0.0,
        },
        sites: (0..256).map(build_site).collect(),
        seed: 0,
        distribution: Distribution::Weights,
        update_kind: UpdateKind::Weights,
        update_dtype: UpdateDtype::F32,
        node_faults: Vec::new(),
        site_timeout: Duration::from_secs(3),
        cutoff_margin: Duration::from_secs(35),
        pass_size: None,
        max_seconds: 600.0,
        sample_count: 2,
    }
}

fn predict_ratio(spool_policy: SpoolPolicy, disk_rate: u64, change: fn(usize, &mut SitePlan)) -> f64 {
    let scenario = build_scenario(spool_policy, disk_rate, change);
    let healthy_fraction = scenario.sites.iter().filter(|site| site.is_healthy()).count() as f64 / 256.0;
    predict_round(&scenario).round_seconds.expect("the round commits") / (INGRESS_SECONDS * healthy_fraction)
}

fn assert_ratios(no_spool_limit: f64, spool_limit: f64, change: fn(usize, &mut SitePlan)) {
    for (policy, limit) in [(SpoolPolicy::None, no_spool_limit), (SpoolPolicy::Adaptive, spool_limit)] {
        let ratio = predict_ratio(policy, FAST_DISK_RATE, change);
        assert!((1.0..=limit).contains(&ratio), "policy={policy:?} ratio={ratio}, expected 1 to {limit}");
    }
}

/// Returns a fraction that looks unrelated to the ID order.
fn scatter_index(index: usize) -> f64 {
    (index * 97 % 256) as f64 / 256.0
}

fn delay_offers(index: usize, site: &mut SitePlan) {
    site.ready_after = Duration::from_secs_f64(30.0 * (1.0 - scatter_index(index)));
}

#[test]
fn fill_the_ingress_with_uniform_sites() {
    assert_ratios(1.10, 1.10, |_, _| ());
}

#[test]
fn fill_the_ingress_with_spread_uplinks() {
    assert_ratios(1.35, 1.20, |index, site| site.uplink = Some((440e3 * 20f64.powf(scatter_index(index))) as u64));
}

#[test]
fn fill_the_ingress_over_long_round_trips() {
    assert_ratios(1.10, 1.10, |_, site| site.round_trip = Duration::from_millis(300));
}

#[test]
fn spool_early_sites_behind_a_late_lowest_id() {
    assert_ratios(1.60, 1.35, delay_offers);
}

#[test]
fn resend_nothing_for_a_late_offer_in_a_short_round() {
    let mut scenario = build_scenario(SpoolPolicy::Adaptive, FAST_DISK_RATE, |index, site| {
        (site.uplink, site.ready_after) = (None, Duration::from_millis(if index == 1 { 1000 } else { 0 }));
    });
    scenario.sites.truncate(4);
    assert_eq!(predict_round(&scenario).sent_bytes_per_accepted_byte, 1.0);
}

/// Site 3 stalls before its first block, so the blocks of the others are in memory or requested when site 1 offers.
#[test]
fn keep_unfolded_blocks_when_an_offer_changes_their_segment() {
    let mut scenario = build_scenario(SpoolPolicy::None, FAST_DISK_RATE, |index, site| match index {
        0 => site.uplink = Some(500_000),
        1 => site.ready_after = Duration::from_millis(1000),
        2 => site.uplink = Some(20_000_000),
        _ => site.fault = Some(SiteFault::Stall { after_bytes: 0, duration: Duration::from_secs(6) }),
    });
    scenario.sites.truncate(4);
    scenario.site_timeout = Duration::from_secs(30);
    assert_eq!(predict_round(&scenario).sent_bytes_per_accepted_byte, 1.0);
}

#[test]
fn keep_unfolded_blocks_when_a_drop_changes_their_segment() {
    let mut scenario = build_scenario(SpoolPolicy::None, FAST_DISK_RATE, |index, site| {
        site.fault = (index == 1).then_some(build_dropout(0.0));
    });
    scenario.sites.truncate(4);
    assert_eq!(predict_round(&scenario).sent_bytes_per_accepted_byte, 1.0);
}

#[test]
fn tolerate_brief_stalls() {
    assert_ratios(1.25, 1.15, |index, site| {
        let after_bytes = (scatter_index(index) * UPDATE_BYTES as f64) as u64;
        site.fault = (index % 5 == 0).then_some(SiteFault::Stall { after_bytes, duration: Duration::from_secs(1) });
    });
}

#[test]
fn bound_the_cost_of_dropouts_and_absent_sites() {
    assert_ratios(1.75, 1.40, |index, site| match index {
        40 | 130 | 220 => site.fault = Some(build_dropout(0.5)),
        3 | 100 | 200 => site.fault = Some(SiteFault::Absent),
        _ => {}
    });
}

/// The 16 sites' links need 24 s for an update, and the site timeout is as long. Site 5 stalls after 18 s.
fn predict_late_stall(fault: SiteFault) -> Prediction {
    let mut scenario = build_scenario(SpoolPolicy::None, FAST_DISK_RATE, |_, site| site.uplink = Some(1_000_000));
    scenario.sites.truncate(16);
    scenario.sites[5].fault = Some(fault);
    (scenario.hardware.ingress_rates, scenario.site_timeout) = (vec![5_000_000; 4], Duration::from_secs(24));
    predict_round(&scenario)
}

/// A resend after the drop would end at 66 s.
#[test]
fn resend_during_the_site_timeout() {
    let prediction = predict_late_stall(build_dropout(0.75));
    assert!(prediction.round_seconds.is_some_and(|seconds| seconds < 52.0), "{prediction:?}");
    assert!(prediction.accepted_count == 15 && prediction.sent_bytes_per_accepted_byte < 2.0, "{prediction:?}");
}

/// A resend of all rows after the site's return would end at 57 s.
#[test]
fn keep_the_sealed_sums_for_a_suspect_that_returns() {
    let (after_bytes, duration) = (UPDATE_BYTES * 3 / 4, Duration::from_secs(15));
    for fault in [SiteFault::Stall { after_bytes, duration }, SiteFault::Restart { after_bytes, duration }] {
        let prediction = predict_late_stall(fault);
        assert!(prediction.round_seconds.is_some_and(|seconds| seconds < 48.0), "{prediction:?}");
        assert!(prediction.accepted_count == 16 && prediction.sent_bytes_per_accepted_byte > 1.2, "{prediction:?}");
    }
}

/// Each site's one uplink queue leaves an aggregator's credit unanswered for seconds.
#[test]
fn suspect_no_site_that_is_only_slow() {
    let mut scenario = build_scenario(SpoolPolicy::None, FAST_DISK_RATE, |_, site| site.uplink = Some(100_000));
    scenario.sites.truncate(32);
    scenario.site_timeout = Duration::from_secs(30);
    let prediction = predict_round(&scenario);
    assert!(prediction.accepted_count == 32 && prediction.sent_bytes_per_accepted_byte < 1.2, "{prediction:?}");
}

#[test]
fn outperform_both_fixed_policies_on_a_disk_near_the_ingress_rate() {
    let [none, adaptive, all] = [SpoolPolicy::None, SpoolPolicy::Adaptive, SpoolPolicy::All]
        .map(|policy| predict_ratio(policy, 30_000_000, delay_offers));
    assert!(adaptive < none.min(all), "none={none} adaptive={adaptive} all={all}");
}

#[test]
fn stop_spooling_on_a_slow_disk() {
    assert!(predict_ratio(SpoolPolicy::Adaptive, 10_000_000, |_, _| ()) < 1.10);
    assert!(predict_ratio(SpoolPolicy::All, 10_000_000, |_, _| ()) > 2.0);
}

#[test]
fn receive_every_update_of_more_sites_than_connections() {
    let mut scenario = build_scenario(SpoolPolicy::None, FAST_DISK_RATE, |_, _| {});
    scenario.hardware.limits.upload_connection_limit = 160;
    let prediction = predict_round(&scenario);
    assert_eq!(prediction.sent_bytes_per_accepted_byte, 1.0);
    assert!(prediction.round_seconds.expect("the round commits") >= INGRESS_SECONDS);
}

#[test]
fn count_the_bytes_that_a_lost_aggregator_had_accepted() {
    let mut scenario = build_scenario(SpoolPolicy::None, FAST_DISK_RATE, |_, site| site.uplink = Some(10_000_000));
    scenario.node_faults = vec![(40.0 / INGRESS_SECONDS, NodeFault::KillAggregator)];
    let sent_ratio = predict_round(&scenario).sent_bytes_per_accepted_byte;
    assert!((0.999..1.01).contains(&sent_ratio), "sent_ratio={sent_ratio}");
}

#[test]
fn resume_spooling_after_a_disk_pause() {
    let mut scenario = build_scenario(SpoolPolicy::Adaptive, FAST_DISK_RATE, |index, site| {
        site.fault = (index % 32 == 5).then_some(build_dropout(0.8));
    });
    scenario.hardware.disk_pause = 2.0..4.0;
    let sent_ratio = predict_round(&scenario).sent_bytes_per_accepted_byte;
    assert!(sent_ratio < 1.35, "sent_ratio={sent_ratio}");
}

/// A replica of production with fast sites, in which 216 s stand for 18 minutes.
#[test]
fn limit_resends_at_production_ratios_on_a_noisy_ingress() {
    let mut scenario = build_scenario(SpoolPolicy::Adaptive, 12_500_000, |_, _| {});
    let build_site = |index: usize| {
        let after_bytes = (150e6 * (0.05 + 0.9 * scatter_index(index / 100))) as u64;
        let fault = (index % 100 == 50).then_some(SiteFault::Dropout { after_bytes });
        SitePlan { uplink: Some(7_812_500), round_trip: Duration::from_millis(10), fault, ..build_plan(index) }
    };
    scenario.sites = (0..1800).map(build_site).collect();
    scenario.site_timeout = Duration::from_secs(6);
    // The fraction of the healthy sites' bytes that the ingress carries in 60 s.
    scenario.node_faults = vec![(60.0 * 32.0 * 72.5e6 / (1782.0 * 150e6), NodeFault::KillAggregator)];
    (scenario.vector.segments[0].lane_count, scenario.vector.slice_count) = (37_500_000, 256);
    let hardware = &mut scenario.hardware;
    (hardware.ingress_rates, hardware.ingress_jitter) = (vec![72_500_000; 32], 0.25);
    hardware.disk_bytes = 1_200_000_000;
    (hardware.limits.memory_block_count, hardware.limits.upload_connection_limit) = (8500, 2000);
    hardware.limits.transit_block_count = 6000;

    let prediction = predict_round(&scenario);
    assert!(prediction.round_seconds.is_some_and(|seconds| seconds < 216.0), "{prediction:?}");
    assert!(prediction.sent_bytes_per_accepted_byte < 1.5, "{prediction:?}");
}

/// The disk holds 36 sums, and the round's 15 checkpoints with their replicas would reserve most of it.
#[test]
fn keep_summaries_in_the_space_that_later_checkpoints_have_reserved() {
    let mut scenario = build_scenario(SpoolPolicy::Adaptive, 5_000_000, |_, _| {});
    let build_site = |index: usize| {
        let fault = (index % 100 == 50).then(|| build_dropout(0.05 + 0.9 * scatter_index(index / 100)));
        SitePlan { uplink: Some(400_000), fault, ..build_plan(index) }
    };
    scenario.sites = (0..1800).map(build_site).collect();
    scenario.hardware.disk_bytes = 36 * UPDATE_BYTES / 4;
    (scenario.hardware.limits.upload_connection_limit, scenario.max_seconds) = (2000, 2000.0);

    let prediction = predict_round(&scenario);
    let ratio = prediction.round_seconds.expect("the round commits") / (INGRESS_SECONDS * 1782.0 / 256.0);
    assert!(ratio < 1.45 && prediction.sent_bytes_per_accepted_byte < 1.3, "ratio={ratio} {prediction:?}");
}

/// The links' rates are in float32 bytes in both rounds, and the disk limits the one with short segments.
/// The disk holds `disk_update_count` updates, which is 4 times as many of an aggregator's shares.
fn build_large_delta_scenario(disk_update_count: u64) -> Scenario {
    let mut scenario = build_scenario(SpoolPolicy::None, 1_500_000, |_, _| {});
    let build_site = |index: usize| {
        let fault = (index % 100 == 50).then(|| build_dropout(0.01 + 0.2 * scatter_index(index / 100)));
        SitePlan { uplink: Some(400_000), fault, ..build_plan(index) }
    };
    scenario.sites = (0..1024).map(build_site).collect();
    (scenario.distribution, scenario.vector.segments[0].lane_count) = (Distribution::Deltas, UPDATE_BYTES / 16);
    scenario.hardware.limits.upload_connection_limit = 2000;
    scenario.hardware.disk_bytes = disk_update_count * UPDATE_BYTES / 16;
    Scenario { update_kind: UpdateKind::Deltas, ..scenario }
}

#[test]
fn write_fewer_summaries_of_float32_deltas_on_a_small_disk() {
    let scenario = build_large_delta_scenario(19);
    let [weights, deltas] = [UpdateKind::Weights, UpdateKind::Deltas]
        .map(|update_kind| predict_round(&Scenario { update_kind, ..scenario.clone() }));
    let [weight_seconds, delta_seconds] =
        [&weights, &deltas].map(|round| round.round_seconds.expect("the round commits"));
    let written_ratio = deltas.written_bytes_per_accepted_byte / weights.written_bytes_per_accepted_byte;
    assert!(delta_seconds < 0.9 * weight_seconds && written_ratio < 0.8, "{weights:?} {deltas:?}");
}

#[test]
fn write_fewer_summaries_in_a_large_narrow_round() {
    let scenario = build_large_delta_scenario(200);
    let [wide, narrow] = [UpdateDtype::F32, UpdateDtype::Mxfp8]
        .map(|update_dtype| predict_round(&Scenario { update_dtype, ..scenario.clone() }));
    let [wide_seconds, narrow_seconds] = [&wide, &narrow].map(|round| round.round_seconds.expect("the round commits"));
    let written_ratio = narrow.written_bytes_per_accepted_byte / wide.written_bytes_per_accepted_byte;
    assert!(narrow_seconds < 0.9 * wide_seconds && written_ratio < 0.8, "{wide:?} {narrow:?}");
}

#[test]
fn count_the_masked_lanes_of_summaries_as_remaining_work() {
    let mut scenario = build_large_delta_scenario(200);
    scenario.hardware.disk_rate = FAST_DISK_RATE;
    for site in &mut scenario.sites {
        (site.uplink, site.fault) = (Some(100_000), site.fault.map(|_| build_dropout(0.075)));
    }
    let mut samples = Vec::new();
    predict_timeline(&scenario, 1, Duration::from_secs(1), |sample| samples.push(*sample));
    let (end, last_early) = (samples[samples.len() - 1], samples.iter().rfind(|sample| sample.folded_fraction < 0.95));
    let late_fraction = 1.0 - last_early.unwrap().sent_fraction / end.sent_fraction;
    println!("late_fraction={late_fraction} masked_fraction={}", samples[samples.len() - 2].masked_fraction);
    assert!(samples[samples.len() - 2].masked_fraction > 0.2 && late_fraction < 0.12);
}
