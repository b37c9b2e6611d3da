//! Invites a random subset of the sites to a round.

use serde::{Deserialize, Serialize};

use crate::digest::Digest;
use crate::ids::{RoundId, SiteId};

/// It divides a round's traffic by the share of the sites that it invites. It is off because each round then lacks the other
/// sites' data: turn it on if the fleet is larger than a round needs. See journal/schedule-options.md.
///
/// Log entries depend on the selection, so its hash must not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sample {
    pub site_count: u32,
    /// No reply to a site has it, so a site cannot compute which others a round invites.
    pub seed: u64,
}

impl Sample {
    /// Keeps the `site_count` of `sites` that have the lowest hashes in `round`, in ascending order of their IDs.
    pub fn select_sites(self, round: RoundId, sites: &mut Vec<SiteId>) {
        sites.sort_by_cached_key(|site| {
            Digest::hash_parts(&[b"sample", &self.seed.to_le_bytes(), &round.0.to_le_bytes(), &site.0.to_le_bytes()])
        });
        sites.truncate(self.site_count as usize);
        sites.sort_unstable();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_ids(seed: u64, round: u64) -> Vec<u64> {
        let mut sites = (1..=20).map(SiteId).collect();
        Sample { site_count: 5, seed }.select_sites(RoundId(round), &mut sites);
        sites.into_iter().map(|site| site.0).collect()
    }

    #[test]
    fn keep_the_selection_that_stored_logs_depend_on() {
        assert_eq!(
            [select_ids(7, 1), select_ids(7, 2), select_ids(8, 1)],
            [[3, 5, 6, 9, 14], [4, 5, 11, 14, 19], [6, 11, 14, 15, 17]]
        );
    }

    /// Each count is binomial, with a mean of 1,000 and a standard deviation of 27.
    #[test]
    fn invite_every_site_equally_often() {
        let mut counts = [0; 20];
        (1..=4000).flat_map(|round| select_ids(1, round)).for_each(|id| counts[id as usize - 1] += 1);
        assert!(counts.iter().all(|count| (890..1110).contains(count)), "{counts:?}");
    }
}
