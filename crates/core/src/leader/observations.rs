//! Notes each site's release, last contact and last download, and logs those and the rounds' measurements in batches.

use super::{Leader, ProposalId};
use crate::cluster::{ClusterState, Command, Observations, SiteActivity};
use crate::feature_version::FeatureVersion;
use crate::identity::Identity;
use crate::ids::{SiteId, UnixMillis};

/// The least time between two entries, which only rounds shorter than this wait for.
const MIN_ENTRY_INTERVAL_MS: u64 = 1000;
/// How often all sites are compared with the log.
const SITE_SCAN_INTERVAL_MS: u64 = 10_000;
/// A contact alone is logged once it is this much later than the logged one.
const CONTACT_PRECISION_MS: u64 = 600_000;
/// A site chooses this text.
const MAX_RELEASE_BYTES: usize = 64;

#[derive(Default)]
pub(super) struct ObservationLog {
    /// The sites that have contacted this leader, and the measurements that it has not seen in the log yet.
    pub local: Observations,
    scanned_at: u64,
    next_entry_at: u64,
}

impl ObservationLog {
    pub fn find_activity<'a>(&'a self, state: &'a ClusterState, site: SiteId) -> Option<&'a SiteActivity> {
        self.local.sites.get(&site).or_else(|| state.observations.sites.get(&site))
    }

    pub fn record_contact(&mut self, state: &ClusterState, site: SiteId, now_ms: UnixMillis) -> &mut SiteActivity {
        let get_logged = || state.observations.sites.get(&site).cloned().unwrap_or_default();
        let activity = self.local.sites.entry(site).or_insert_with(get_logged);
        activity.contacted_at_ms = now_ms;
        activity
    }

    fn collect_changes(&self, state: &ClusterState) -> Observations {
        let is_changed = |(site, activity): &(&SiteId, &SiteActivity)| {
            state.observations.sites.get(site).is_none_or(|logged| {
                (&logged.release, logged.downloaded_at_ms) != (&activity.release, activity.downloaded_at_ms)
                    || logged.contacted_at_ms.abs_diff(activity.contacted_at_ms) >= CONTACT_PRECISION_MS
            })
        };
        let sites = self.local.sites.iter().filter(is_changed).map(|(&site, activity)| (site, activity.clone()));
        Observations { sites: sites.collect(), rounds: self.local.rounds.clone() }
    }
}

impl Leader {
    /// Records the `release` in the hello of a connection, if `identity` is a site's valid one.
    pub fn record_site_release(
        &mut self,
        state: &ClusterState,
        now_ms: UnixMillis,
        identity: &Identity,
        release: &str,
    ) {
        if let Identity::Site { site, .. } = *identity
            && state.sites.contains_key(&site)
            && !state.revocations.is_revoked(identity)
        {
            let release = &release[..release.floor_char_boundary(MAX_RELEASE_BYTES)];
            self.observations.record_contact(state, site, now_ms).release = Some(release.into());
        }
    }

    /// A proposal that fails is repeated, because the state still differs.
    pub(super) fn propose_observations(&mut self, state: &ClusterState) {
        let (now, is_resuming, log) = (self.clock.get_now(), self.is_resuming(), &mut self.observations);
        if now < log.next_entry_at || is_resuming || !state.has_feature_version(FeatureVersion::V7) {
            return;
        }
        log.local.rounds.retain(|id, measurements| state.observations.rounds.get(id) != Some(measurements));
        if log.local.rounds.is_empty() && now < log.scanned_at + SITE_SCAN_INTERVAL_MS {
            return;
        }
        log.scanned_at = now;
        let changes = log.collect_changes(state);
        if !changes.is_empty() {
            log.next_entry_at = now + MIN_ENTRY_INTERVAL_MS;
            self.propose(ProposalId::Observe, Command::RecordObservations(changes));
        }
    }
}
