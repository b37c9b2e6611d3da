//! If the kept rounds fit in two copies beside the next round, it opens and repairs finish, whatever lies on the disks.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::disks::Cluster;
use super::*;
use crate::ids::RoundId;
use crate::leader::capacity::SliceCosts;
use crate::protocol::report::SUM_FILE_OVERHEAD_BYTES;

const SLICE_COUNT: u64 = 12;

impl Cluster {
    fn with_equal_slices(aggregator_count: usize) -> Self {
        let mut cluster = Self::new(aggregator_count, SLICE_COUNT as u32);
        let state = &cluster.harness.fixture.state;
        let byte_count = SliceCosts::new(state, &state.predict_round()).owner_bytes - SUM_FILE_OVERHEAD_BYTES;
        cluster.harness.scripts.iter_mut().for_each(|script| script.byte_count = byte_count);
        cluster
    }

    /// Returns whether the disks have space for two copies of `round_count` rounds.
    fn can_hold_rounds(&self, round_count: u64) -> bool {
        let get_size = |index: usize| if self.harness.scripts[index].is_silent { 0 } else { self.disk_sizes[&index] };
        let sizes = Vec::from_iter((0..self.harness.scripts.len()).map(get_size));
        let copy_counts = sizes.chunks(2).map(|domain| domain.iter().sum::<u64>().min(round_count * SLICE_COUNT));
        copy_counts.sum::<u64>() >= 2 * round_count * SLICE_COUNT
    }

    /// Returns the first answer to an opening that is not `Overloaded`. Checks that no round loses its second copy.
    fn wait_for_opening(&mut self) -> Option<ErrorCode> {
        for _ in 0..500 {
            self.run_for(REPORT_INTERVAL_MS);
            assert!(self.count_copies().iter().all(|&count| count >= 2), "{:?}", self.count_copies());
            let request = Request::OpenRound { request_id: u64::MAX, options: build_options(None) };
            match self.harness.handle_request(&Identity::FIRST_OPERATOR, &request, false) {
                NextAction::Respond(Response::Error(error)) if error.code == ErrorCode::Overloaded => {}
                NextAction::Respond(Response::Error(error)) => return Some(error.code),
                _ => return None,
            }
        }
        Some(ErrorCode::Overloaded)
    }

    fn describe_disks(&self) -> String {
        let file_counts =
            Vec::from_iter(self.harness.scripts.iter().map(|it| (!it.is_silent).then_some(it.sums.len())));
        format!("disk_sizes={:?} file_counts={file_counts:?} copy_counts={:?}", self.disk_sizes, self.count_copies())
    }

    /// Gives each disk a random amount of free space. Some have none, and a few have most.
    fn draw_disk_sizes(&mut self, random: &mut StdRng) {
        for (index, script) in self.harness.scripts.iter().enumerate() {
            let max_count = [0, 0, 0, 3, 4 * SLICE_COUNT][random.random_range(0..5)];
            self.disk_sizes.insert(index, script.sums.len() as u64 + random.random_range(0..=max_count));
        }
    }
}

fn build_random_cluster(random: &mut StdRng) -> (Cluster, u64) {
    let mut cluster = Cluster::with_equal_slices(random.random_range(5..=9));
    let round_count = [1, 3, 8, 70][random.random_range(0..4)];
    cluster.set_copy_count(random.random_range(2..=3));
    (0..round_count).for_each(|_| cluster.commit_round());
    cluster.run_for(2000);
    (cluster, round_count)
}

#[test]
fn move_copies_to_another_disk_if_one_receives_nothing() {
    let mut cluster = Cluster::with_equal_slices(6);
    cluster.set_copy_count(2);
    (0..4).for_each(|_| cluster.commit_round());
    for (index, free_count) in [0, 0, 0, 0, 100, 50].into_iter().enumerate() {
        cluster.disk_sizes.insert(index, cluster.harness.scripts[index].sums.len() as u64 + free_count);
    }
    cluster.apply_assignments();
    cluster.harness.scripts[4].applied_serial = Some(cluster.harness.get_assignment(4).cursor.serial);
    assert_eq!(cluster.wait_for_opening(), None);
}

#[test]
fn refuse_a_step_whose_cold_base_has_left_its_recorded_holders_and_fits_nowhere_else() {
    let mut cluster = Cluster::with_equal_slices(4);
    (0..70).for_each(|_| cluster.commit_round());
    cluster.harness.scripts.iter_mut().for_each(|script| script.sums.retain(|key| key.name.round != RoundId(1)));
    for (index, script) in cluster.harness.scripts.iter().enumerate() {
        cluster.disk_sizes.insert(index, script.sums.len() as u64 + SLICE_COUNT + 1);
    }
    cluster.run_for(2000);
    let request = Request::OpenRollback { request_id: u64::MAX, base: RoundId(1) };
    for expected in [ErrorCode::Overloaded, ErrorCode::DiskFull] {
        assert_eq!(cluster.harness.get_error_code(&Identity::FIRST_OPERATOR, request.clone()), Some(expected));
        cluster.run_for(1000);
    }
}

#[test]
fn demand_the_space_of_a_repair_again_that_its_destination_has_lost_since_the_order() {
    let mut cluster = Cluster::with_equal_slices(8);
    cluster.commit_round();
    cluster.run_for(2000);
    // Slice 0 keeps one copy, and the others keep their third ones.
    let holders = cluster.list_copysets(1).remove(0);
    for &index in holders.iter().skip(1) {
        cluster.harness.scripts[index].sums.pop_first();
    }
    cluster.harness.run_for(400);
    assert!((0..8).any(|index| !cluster.harness.get_assignment(index).copies.is_empty()));
    cluster.harness.scripts.iter_mut().for_each(|script| script.resources.disk_available_bytes = 0);
    cluster.harness.run_for(1000);
    assert!((0..8).all(|index| cluster.harness.get_assignment(index).copies.is_empty()));
    let leader = &cluster.harness.leader;
    assert!(leader.replication.third_copies.reserve.repair_demand.get_value(leader.clock.get_now()).is_some());
}

#[test]
fn delete_only_surplus_copies_while_the_next_round_fits() {
    let mut cluster = Cluster::with_equal_slices(6);
    cluster.commit_round();
    let first_sums = cluster.harness.scripts[0].sums.clone();
    cluster.run_for(2000);
    cluster.disk_sizes.insert(0, 0);
    cluster.run_for(5000);
    assert_eq!(cluster.harness.scripts[0].sums, first_sums);
}

#[test]
fn open_a_round_exactly_if_it_fits_beside_two_copies_of_the_kept_rounds() {
    for seed in 0..60 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut cluster, mut round_count) = build_random_cluster(&mut random);
        cluster.draw_disk_sizes(&mut random);
        for _ in 0..4 {
            if random.random_bool(0.3) {
                cluster.harness.replace_leader();
                cluster.run_for(2000);
            }
            let expected = (!cluster.can_hold_rounds(round_count + 1)).then_some(ErrorCode::DiskFull);
            assert_eq!(cluster.wait_for_opening(), expected, "seed={seed} {}", cluster.describe_disks());
            let status = cluster.harness.get_status();
            assert_eq!(status.opening_error.map(|error| error.code), expected, "seed={seed}");
            if expected.is_some() {
                break;
            }
            cluster.commit_round();
            round_count += 1;
        }
    }
}

#[test]
fn finish_the_repairs_if_they_fit_and_open_a_round_if_that_fits_too() {
    for seed in 0..120 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut cluster, round_count) = build_random_cluster(&mut random);
        let lost_index = random.random_range(0..cluster.harness.scripts.len());
        cluster.harness.scripts[lost_index].is_silent = true;
        cluster.draw_disk_sizes(&mut random);
        while !cluster.can_hold_rounds(round_count + seed % 2) {
            let index = random.random_range(0..cluster.harness.scripts.len());
            *cluster.disk_sizes.get_mut(&index).unwrap() += 1;
        }
        let is_repaired = (0..300).any(|_| {
            cluster.run_for(1000);
            cluster.count_copies().iter().all(|&count| count >= 2)
        });
        assert!(is_repaired, "seed={seed} {}", cluster.describe_disks());
        cluster.run_for(3000);
        let expected = (!cluster.can_hold_rounds(round_count + 1)).then_some(ErrorCode::DiskFull);
        assert_eq!(cluster.wait_for_opening(), expected, "seed={seed} {}", cluster.describe_disks());
    }
}
