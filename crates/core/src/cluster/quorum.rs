//! Moves a round's cutoff forward once enough sites have offered.
//!
//! The offer that completes the quorum sets `cutoff_at_ms`, so the grace needs no timer or log entry of its own, and
//! every rule for a cutoff applies to it.

use super::timers::compute_reconnection_ms;
use super::{Round, check_argument};
use crate::error::Result;
use crate::ids::UnixMillis;
use crate::protocol::control::Quorum;
use crate::protocol::opening::{Grace, RoundQuorum};
use crate::protocol::view::{QuorumView, RoundState};

impl RoundQuorum {
    pub(super) fn new(options: Quorum, ordinary_cutoff_ms: u64, ignores_outliers: bool) -> Self {
        Self { options, ordinary_cutoff_ms, grace: None, ignores_outliers }
    }
}

impl Quorum {
    /// A round does not check this itself, so that revocations cannot stop a schedule.
    pub(crate) fn check_site_count(self, min_sites: u32, invited_count: usize) -> Result<()> {
        let count = self.site_count;
        check_argument((1..=invited_count).contains(&(count as usize)), || {
            format!("quorum is {count}, but must be from 1 to the number of invited sites, {invited_count}")
        })?;
        check_argument(count >= min_sites, || {
            format!(
                "quorum is {count}, but must be at least min_sites, {min_sites}; raise --quorum or lower --min-sites"
            )
        })
    }
}

impl Round {
    /// Returns the offers that are not dropped.
    pub(crate) fn count_remaining_offers(&self) -> u32 {
        self.members.len() as u32 - self.dropped_count
    }

    /// Follows each change of the round. `resumed_at_ms` is the end of the last outage.
    pub(super) fn update_grace(&mut self, now_ms: UnixMillis, resumed_at_ms: UnixMillis) {
        let (offer_count, opened_at_ms) = (self.count_quorum_offers(), self.opened_at_ms);
        let Some(quorum) = self.quorum.as_mut().filter(|_| self.state == RoundState::Open) else { return };
        if quorum.grace.is_none() && offer_count >= quorum.options.site_count {
            let mut grace = Grace { started_after_ms: now_ms.saturating_sub(opened_at_ms), ..Grace::default() };
            let cutoff_at_ms = (opened_at_ms + grace.started_after_ms).saturating_add(quorum.options.grace_ms);
            if cutoff_at_ms < self.cutoff_at_ms {
                self.cutoff_at_ms = cutoff_at_ms;
                if self.outage_ms > 0 {
                    grace.earlier_outage_ms = self.outage_ms;
                    grace.reconnected_after_ms =
                        resumed_at_ms.saturating_sub(opened_at_ms) + compute_reconnection_ms(self.outage_ms);
                }
            }
            quorum.grace = Some(grace);
        } else if offer_count < self.min_sites && quorum.grace.take().is_some() {
            // The earlier cutoff would abort a round that the absent sites can still complete.
            self.cutoff_at_ms = opened_at_ms.saturating_add(quorum.ordinary_cutoff_ms);
        }
    }

    /// Returns the outages that extend the cutoff, and the time before which the others keep the round open.
    pub(super) fn split_outages(&self) -> (u64, UnixMillis) {
        let grace = self.quorum.and_then(|quorum| quorum.grace).unwrap_or_default();
        // A round that release 0.7.0 has recovered has its grace, but no `outage_ms`.
        (
            self.outage_ms.saturating_sub(grace.earlier_outage_ms),
            self.opened_at_ms.saturating_add(grace.reconnected_after_ms),
        )
    }

    pub fn build_quorum_view(&self) -> Option<QuorumView> {
        let RoundQuorum { options: Quorum { site_count, grace_ms }, grace, .. } = self.quorum?;
        let reached_at_ms = grace.map(|grace| self.opened_at_ms + grace.started_after_ms);
        Some(QuorumView { site_count, grace_ms, reached_at_ms })
    }

    /// Returns the quorum if the cutoff is the end of its grace.
    pub(crate) fn find_cutoff_quorum(&self) -> Option<QuorumView> {
        let quorum = self.build_quorum_view()?;
        (quorum.reached_at_ms?.saturating_add(quorum.grace_ms) == self.cutoff_at_ms).then_some(quorum)
    }
}

#[cfg(test)]
mod tests;
