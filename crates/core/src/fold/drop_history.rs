//! The sites that consecutive rounds have dropped in the middle of their uploads.
//!
//! Such a site first sends a *probe*: its leading blocks, which no row takes. A further drop at the same point then
//! discards no sum. All probes run at once, and none changes the chain or needs disk space.

use std::collections::BTreeMap;

use crate::chain::Members;
use crate::ids::SiteId;

/// A site sends a probe after this many consecutive drops.
const MIN_DROP_COUNT: u32 = 2;
/// A probe has this many times the most blocks that the site delivered before one of its drops.
const PROBE_FACTOR: u32 = 4;

#[derive(Clone, Copy, Debug, Default)]
struct Drops {
    count: u32,
    max_block_count: u32,
}

#[derive(Clone, Debug, Default)]
pub(super) struct DropHistory {
    sites: BTreeMap<SiteId, Drops>,
}

impl DropHistory {
    /// `block_count` leaves out resends.
    pub fn record_drop(&mut self, site: SiteId, block_count: u32) {
        let drops = self.sites.entry(site).or_default();
        *drops = Drops { count: drops.count + 1, max_block_count: drops.max_block_count.max(block_count) };
    }

    pub fn count_probe_blocks(&self, site: SiteId) -> u32 {
        let drops = self.sites.get(&site).filter(|drops| drops.count >= MIN_DROP_COUNT);
        drops.map_or(0, |drops| drops.max_block_count.saturating_mul(PROBE_FACTOR))
    }

    /// Returns the history without the sites that a round with `members` has kept.
    pub fn remove_recovered_sites(mut self, members: &Members) -> Self {
        self.sites.retain(|site, _| members.get(site).is_none_or(|member| member.is_dropped));
        self
    }
}
