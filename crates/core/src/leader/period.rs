//! Divides the time from one round's end to the next into each accepted site's download, training, hashing and upload.

use std::collections::BTreeMap;

use crate::cluster::{ClusterState, Round};
use crate::ids::{RoundId, SiteId, UnixMillis};
use crate::protocol::view::{Period, PeriodParts, RoundState};

/// As of the site's first heartbeat to this leader in the round.
#[derive(Clone, Copy)]
pub(super) struct SiteTimes {
    pub downloaded_at_ms: UnixMillis,
    pub hashing_ms: u64,
    pub offered_at_ms: UnixMillis,
}

impl SiteTimes {
    /// A download that ended outside the time before the hashing counts as none, or as lasting until the hashing.
    fn divide_period(&self, start_ms: UnixMillis, end_ms: UnixMillis) -> PeriodParts {
        let offered_at_ms = self.offered_at_ms.clamp(start_ms, end_ms);
        let trained_at_ms = offered_at_ms.saturating_sub(self.hashing_ms).max(start_ms);
        let downloaded_at_ms = self.downloaded_at_ms.clamp(start_ms, trained_at_ms);
        PeriodParts {
            download_ms: downloaded_at_ms - start_ms,
            training_ms: trained_at_ms - downloaded_at_ms,
            hashing_ms: offered_at_ms - trained_at_ms,
            upload_ms: end_ms - offered_at_ms,
        }
    }
}

/// Returns `None` unless `round` has committed an update of a site in `site_times`.
pub(super) fn measure_period(
    state: &ClusterState,
    round: &Round,
    site_times: &BTreeMap<SiteId, SiteTimes>,
) -> Option<Period> {
    let end_ms = round.ended_at_ms.filter(|_| round.state == RoundState::Committed && round.has_sites())?;
    let previous = state.rounds.get(&RoundId(round.shape.round.0 - 1));
    let start_ms = previous.and_then(|previous| previous.ended_at_ms).unwrap_or(round.opened_at_ms).min(end_ms);
    let accepted = site_times.iter().filter(|&(&site, _)| round.is_accepted(site));
    let parts: Vec<_> = accepted.map(|(&site, times)| (site, times.divide_period(start_ms, end_ms))).collect();
    let &(last_site, last) = parts.iter().min_by_key(|(_, parts)| parts.upload_ms)?;
    let compute_mean = |get_part: fn(&PeriodParts) -> u64| {
        parts.iter().map(|(_, parts)| get_part(parts)).sum::<u64>() / parts.len() as u64
    };
    Some(Period {
        period_ms: end_ms - start_ms,
        before_opening_ms: round.opened_at_ms.saturating_sub(start_ms),
        site_count: parts.len() as u32,
        mean: PeriodParts {
            download_ms: compute_mean(|parts| parts.download_ms),
            training_ms: compute_mean(|parts| parts.training_ms),
            hashing_ms: compute_mean(|parts| parts.hashing_ms),
            upload_ms: compute_mean(|parts| parts.upload_ms),
        },
        last_site,
        last,
    })
}
