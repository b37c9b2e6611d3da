//! A harness whose aggregators store, delete and count their files.

use std::collections::BTreeMap;

use super::*;
use crate::cluster::tests::LANE_COUNT;
use crate::ids::RoundId;
use crate::protocol::report::SUM_FILE_OVERHEAD_BYTES;
use crate::settings::SettingValue;

/// Scripted aggregators that follow their assignments, and count their disk space. One with an `applied_serial` follows none.
pub(super) struct Cluster {
    pub harness: Harness,
    /// In slices.
    pub disk_size: u64,
    /// The exceptions from `disk_size`, by aggregator.
    pub disk_sizes: BTreeMap<usize, u64>,
    pub is_verifying: bool,
}

impl Cluster {
    /// Each failure domain has two aggregators.
    pub fn new(aggregator_count: usize, slice_count: u32) -> Self {
        let mut harness = Harness::new(2, aggregator_count, slice_count);
        harness.scripts.iter_mut().for_each(|script| script.byte_count = 4 * LANE_COUNT / u64::from(slice_count));
        Self { harness, disk_size: 1 << 20, disk_sizes: BTreeMap::new(), is_verifying: true }
    }

    pub fn apply_assignments(&mut self) {
        for index in 0..self.harness.scripts.len() {
            let (assignment, script) = (self.harness.get_assignment(index), &mut self.harness.scripts[index]);
            if script.is_silent || script.applied_serial.is_some() {
                continue;
            }
            let kept = assignment.kept_results.unwrap();
            script.sums.extend(assignment.copies.iter().map(|order| order.sum.key));
            script.sums.retain(|key| !assignment.surplus_sums.contains(key));
            let listed = kept.hot_results.iter().chain(&assignment.cold_results);
            script.cold.indexed_rounds = listed.map(|name| name.round.0).collect();
            script.cold.verified_round = assignment.round_to_verify.filter(|_| self.is_verifying);
            let disk_size = self.disk_sizes.get(&index).unwrap_or(&self.disk_size);
            let stored_count = script.sums.iter().filter(|key| kept.rounds.contains(key.name.round.0)).count() as u64;
            script.resources.disk_available_bytes =
                disk_size.saturating_sub(stored_count) * (script.byte_count + SUM_FILE_OVERHEAD_BYTES);
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / REPORT_INTERVAL_MS {
            self.apply_assignments();
            self.harness.run_for(REPORT_INTERVAL_MS);
        }
    }

    pub fn commit_round(&mut self) {
        self.harness.start_round(None);
        self.harness.seal_sum(self.harness.fixture.build_chain()[0].name);
        while self.harness.fixture.get_round().is_live() {
            self.run_for(REPORT_INTERVAL_MS);
        }
    }

    pub fn set_copy_count(&mut self, count: usize) {
        self.harness.fixture.commit(Command::ChangeSettings(vec![SettingValue::Copies(count)]));
    }

    /// Returns the holders of each slice.
    pub fn list_copysets(&self, round: u64) -> Vec<BTreeSet<usize>> {
        let mut copysets = vec![BTreeSet::new(); self.harness.fixture.state.shards.len()];
        for (index, script) in self.harness.scripts.iter().enumerate().filter(|(_, script)| !script.is_silent) {
            let keys = script.sums.iter().filter(|key| key.name.round == RoundId(round));
            keys.for_each(|key| _ = copysets[key.slice.0 as usize].insert(index));
        }
        copysets
    }

    /// Returns the fewest failure domains of a slice, for each round.
    pub fn count_copies(&self) -> Vec<usize> {
        let count_domains = |holders: &BTreeSet<usize>| BTreeSet::from_iter(holders.iter().map(|it| it / 2)).len();
        let rounds = 1..=self.harness.fixture.state.last_round.0;
        rounds.map(|round| self.list_copysets(round).iter().map(count_domains).min().unwrap()).collect()
    }

    pub fn try_opening(&mut self) -> Option<ErrorCode> {
        let request = Request::OpenRound { request_id: self.harness.fixture.now_ms, options: build_options(None) };
        self.harness.get_error_code(&Identity::FIRST_OPERATOR, request)
    }
}
