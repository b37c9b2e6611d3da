//! Which results a site may download under `ReadAccess::Contributors`.
//!
//! Only the leader checks this. Aggregators serve a result by a name that cannot be guessed, and caches store it encrypted,
//! so a site that gets no manifest gets no bytes from either.

use super::ClusterState;
use crate::error::{Error, ErrorCode, Result};
use crate::identity::Identity;
use crate::ids::{RoundId, SiteId};
use crate::settings::ReadAccess;

impl ClusterState {
    /// Fails if `read_access` withholds the result of round `id` from `reader`. It does not check whether that is hidden.
    pub(crate) fn check_read_access(&self, id: RoundId, reader: &Identity) -> Result<()> {
        let &Identity::Site { site, .. } = reader else { return Ok(()) };
        if self.settings.read_access == ReadAccess::All
            || !self.is_committed(id)
            || self.is_base_of_invitation(id, site)
            || self.load_round(id).is_ok_and(|round| round.has_sites() && round.is_accepted(site))
        {
            return Ok(());
        }
        let message = format!(
            "read_access is contributors: round {id} has no update of site {site}, and no running round or schedule \
             invites the site to train from it; wait for an invitation with `shardfold round next`"
        );
        Err(Error::new(ErrorCode::NotInvited, message))
    }

    /// A schedule counts, because sites download its next base before that round opens. One with a sample does not,
    /// because most sites are not in its next round.
    fn is_base_of_invitation(&self, id: RoundId, site: SiteId) -> bool {
        let is_base = |base: Option<RoundId>| base.or_else(|| self.find_latest_result()) == Some(id);
        let is_live_base = self.get_live_round().is_some_and(|live| {
            live.has_sites()
                && live.is_invited(site)
                && (is_base(live.base) || live.update_rules.stale_bases.contains(&id))
        });
        is_live_base
            || self.schedule.as_ref().is_some_and(|schedule| {
                schedule.options.sample.is_none()
                    && schedule.options.sites.as_ref().is_none_or(|sites| sites.contains(&site))
                    && is_base(schedule.options.base.filter(|_| !schedule.is_base_latest))
            })
    }
}
