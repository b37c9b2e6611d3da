//! Rounds with a quorum.

use rand::Rng;
use rand::seq::IndexedRandom;
use shardfold_core::cluster::Round;
use shardfold_core::protocol::control::Quorum;
use shardfold_core::protocol::view::RoundState;

/// The quorum is at least every seed's `min_sites`.
pub(crate) fn draw_quorum(site_count: usize, random: &mut impl Rng) -> Quorum {
    let grace_ms = *[0, 100, 1000, 3000].choose(random).expect("the list is not empty");
    Quorum { site_count: random.random_range(2..=site_count.max(3) as u32 - 1), grace_ms }
}

/// The cutoff that a round must have, in virtual time, which no clock step changes.
#[derive(Default)]
pub(crate) struct ExpectedCutoff {
    ordinary_at_ms: u64,
    grace_end_ms: Option<u64>,
}

impl ExpectedCutoff {
    pub fn new(ordinary_at_ms: u64) -> Self {
        Self { ordinary_at_ms, grace_end_ms: None }
    }

    pub fn get_time_ms(&self) -> u64 {
        self.grace_end_ms.unwrap_or(u64::MAX).min(self.ordinary_at_ms)
    }

    /// Follows the entry at `virtual_ms` that has resulted in `round`.
    pub fn follow_entry(&mut self, round: &Round, virtual_ms: u64) {
        let Some(quorum) = round.build_quorum_view().filter(|_| round.state == RoundState::Open) else { return };
        let offer_count = round.count_quorum_offers();
        let remaining_count = round.members.values().filter(|member| !member.is_dropped).count() as u32;
        // Only an outlier is left out, and there is none while the norms are within a factor of 10.
        let norms = || round.members.values().filter_map(|member| Some(member.offer.statistics?.norm.0));
        let may_have_outlier = norms().fold(0.0, f32::max) / 10.0 > norms().fold(f32::INFINITY, f32::min);
        assert!(offer_count == remaining_count || may_have_outlier && offer_count < remaining_count, "a wrong quorum");
        if offer_count >= quorum.site_count {
            self.grace_end_ms.get_or_insert(virtual_ms + quorum.grace_ms);
        } else if offer_count < round.min_sites {
            self.grace_end_ms = None;
        }
    }
}
