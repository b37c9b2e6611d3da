//! The admitted sites and their invitations.

use serde::{Deserialize, Serialize};

use super::restore::lost_revocations::Change;
use super::{ClusterState, FeatureVersion, check_argument};
use crate::arithmetic::MAX_WEIGHT;
use crate::digest::Digest;
use crate::error::{Error, ErrorCode, Result};
use crate::identity::Identity;
use crate::ids::{SiteId, UnixMillis};
use crate::protocol::control::NewSite;

const MAX_SITE_COUNT: usize = 100_000;
const MAX_NAME_BYTES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Site {
    pub name: Option<String>,
    pub max_weight: Option<u64>,
    pub is_revoked: bool,
    /// The cluster knows it only from its revocation.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_never_added: bool,
    pub consecutive_drop_count: u32,
    invitation: Option<StoredInvitation>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct StoredInvitation {
    secret_hash: Digest,
    expires_at_ms: UnixMillis,
    /// The certificate request that used the invitation. Only that request can be repeated.
    request_hash: Option<Digest>,
    /// The site may have a valid certificate from before the invitation.
    #[serde(default)]
    has_earlier_key: bool,
}

impl Site {
    pub fn has_open_invitation(&self, now_ms: UnixMillis) -> bool {
        self.invitation.as_ref().is_some_and(|stored| stored.request_hash.is_none() && now_ms < stored.expires_at_ms)
    }

    pub(super) fn get_invitation_hash(&self) -> Option<Digest> {
        self.invitation.as_ref().map(|stored| stored.secret_hash)
    }

    /// Returns whether the site has received nothing but unused invitations since it was added or revoked.
    pub(super) fn is_only_invited(&self) -> bool {
        self.invitation.as_ref().is_some_and(|stored| stored.request_hash.is_none() && !stored.has_earlier_key)
    }

    /// Takes the invitation of `other`, which is this site in another log, if `should_replace`. In any case, the result
    /// has the use and the keys of both.
    pub(super) fn merge_invitation(&mut self, other: &Self, should_replace: bool) {
        let (kept, replaced) = if should_replace { (other, &*self) } else { (&*self, other) };
        self.invitation = kept.invitation.clone().map(|mut kept| {
            match replaced.invitation.as_ref().filter(|stored| stored.secret_hash == kept.secret_hash) {
                Some(same) => {
                    kept.request_hash = kept.request_hash.or(same.request_hash);
                    kept.has_earlier_key |= same.has_earlier_key;
                }
                None => kept.has_earlier_key |= !replaced.is_only_invited(),
            }
            kept
        });
    }

    pub(super) fn shift_invitation(&mut self, step_ms: i64) {
        if let Some(stored) = &mut self.invitation {
            stored.expires_at_ms = stored.expires_at_ms.saturating_add_signed(step_ms);
        }
    }
}

fn check_max_weight(max_weight: Option<u64>) -> Result<()> {
    let weight = max_weight.unwrap_or(1);
    check_argument((1..=MAX_WEIGHT).contains(&weight), || {
        format!("max_weight is {weight}, but must be from 1 to {MAX_WEIGHT}")
    })
}

impl ClusterState {
    pub fn count_admitted_sites(&self) -> usize {
        self.sites.values().filter(|site| !site.is_revoked).count()
    }

    pub(crate) fn get_site(&self, site: SiteId) -> Result<&Site> {
        self.sites.get(&site).ok_or_else(|| Error::new(ErrorCode::NotFound, format!("site {site} does not exist")))
    }

    /// Returns the identity that a new certificate of `site` carries.
    pub(crate) fn get_site_identity(&self, site: SiteId) -> Identity {
        Identity::Site { site, generation: self.revocations.site_generations.get(&site).copied().unwrap_or(0) }
    }

    fn check_site_count(&self, added: impl Iterator<Item = SiteId>) -> Result<()> {
        let site_count = self.sites.len() + added.filter(|site| !self.sites.contains_key(site)).count();
        check_argument(site_count <= MAX_SITE_COUNT, || {
            format!("{site_count} sites are above the limit of {MAX_SITE_COUNT}")
        })
    }

    /// Revokes the certificates of the site up to its current generation, or `min_generation` if that is higher.
    fn raise_site_generation(&mut self, id: SiteId, min_generation: u32) {
        let generation = self.revocations.site_generations.entry(id).or_default();
        *generation = min_generation.max(*generation) + 1;
        self.revocations_changed_at = self.version;
    }

    pub(super) fn add_sites(&mut self, new_sites: Vec<NewSite>) -> Result<()> {
        for NewSite { site, name, max_weight, .. } in &new_sites {
            check_max_weight(*max_weight)?;
            check_argument(name.as_ref().is_none_or(|name| name.len() <= MAX_NAME_BYTES), || {
                format!("the name of site {site} is longer than {MAX_NAME_BYTES} bytes")
            })?;
        }
        self.check_site_count(new_sites.iter().map(|new| new.site))?;
        for new in new_sites {
            // A skipped log may have issued certificates for the ID.
            if self.has_feature_version(FeatureVersion::V8)
                && self.timelines.has_skipped()
                && self.sites.get(&new.site).is_none_or(|site| site.is_revoked)
            {
                self.raise_site_generation(new.site, self.compute_min_generation());
            }
            let has_earlier_key = self.has_feature_version(FeatureVersion::V4)
                && self.sites.get(&new.site).is_some_and(|site| !site.is_revoked && !site.is_only_invited());
            let site = self.sites.entry(new.site).or_default();
            (site.is_revoked, site.was_never_added) = (false, false);
            site.name = new.name.or(site.name.take());
            site.max_weight = new.max_weight.or(site.max_weight);
            // A repeated request must not reopen an invitation that was used in between.
            if let Some(invitation) = new.invitation
                && site.invitation.as_ref().is_none_or(|stored| stored.secret_hash != invitation.secret_hash)
            {
                site.invitation = Some(StoredInvitation {
                    secret_hash: invitation.secret_hash,
                    expires_at_ms: self.applied_at_ms.saturating_add(invitation.valid_for_ms),
                    request_hash: None,
                    has_earlier_key,
                });
            }
        }
        Ok(())
    }

    pub(super) fn record_issuance(&mut self, identity: &Identity) {
        if let Identity::Site { site, .. } = identity
            && self.has_feature_version(FeatureVersion::V4)
            && let Some(invitation) = self.sites.get_mut(site).and_then(|site| site.invitation.as_mut())
        {
            invitation.has_earlier_key = true;
        }
    }

    pub(super) fn set_max_weight(&mut self, site: SiteId, max_weight: Option<u64>) -> Result<()> {
        check_max_weight(max_weight)?;
        self.get_site(site)?;
        self.sites.entry(site).or_default().max_weight = max_weight;
        Ok(())
    }

    /// Also removes the site from the live round, unless it is accepted.
    pub(super) fn revoke_site(&mut self, id: SiteId) -> Result<()> {
        // A lost log may have added the ID.
        if self.has_feature_version(FeatureVersion::V8) {
            self.check_site_count([id].into_iter())?;
            self.sites.entry(id).or_insert(Site { was_never_added: true, ..Site::default() });
        }
        let is_revoked = self.get_site(id)?.is_revoked;
        self.record_access_event(Change::RevokeSite(id));
        // A lost log may have admitted the site again, with any generation up to the current time.
        let min_generation = self.has_feature_version(FeatureVersion::V5).then(|| self.compute_min_generation());
        if is_revoked && min_generation.is_none() {
            return Ok(());
        }
        let site = self.sites.entry(id).or_default();
        (site.is_revoked, site.invitation) = (true, None);
        self.raise_site_generation(id, min_generation.unwrap_or(0));
        if is_revoked || self.get_live_round().is_none_or(|round| round.shape.kind.is_publish()) {
            return Ok(());
        }
        self.update_round(self.last_round, |round, version| {
            let reason = Error::new(ErrorCode::Unauthorized, format!("site {id} was revoked"));
            round.withdraw_site(id, reason.clone());
            round.drop_site(version, id, reason);
            Ok(())
        })
    }

    /// The error is the same for every cause, because the caller is not authenticated.
    pub(crate) fn check_enrollment(
        &self,
        now_ms: UnixMillis,
        site: SiteId,
        secret_hash: Digest,
        request_hash: Digest,
    ) -> Result<()> {
        let invitation = self.sites.get(&site).and_then(|site| site.invitation.as_ref());
        let is_valid = invitation.is_some_and(|stored| {
            stored.secret_hash == secret_hash
                && now_ms < stored.expires_at_ms
                && stored.request_hash.is_none_or(|used| used == request_hash)
        });
        if is_valid {
            return Ok(());
        }
        let message = format!("the invitation for site {site} is unknown, expired or used; ask for a new one");
        Err(Error::new(ErrorCode::Unauthorized, message))
    }

    pub(super) fn enroll_site(&mut self, site: SiteId, secret_hash: Digest, request_hash: Digest) -> Result<()> {
        self.check_enrollment(self.applied_at_ms, site, secret_hash, request_hash)?;
        if let Some(invitation) = &mut self.sites.entry(site).or_default().invitation {
            invitation.request_hash = Some(request_hash);
        }
        Ok(())
    }
}
