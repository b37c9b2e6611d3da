//! One round's replicated state, and the rules for offers, drops and acceptance.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Acceptance, OfferLimits};
use crate::chain::{Member, Members, Offer, RoundShape, build_chain};
use crate::digest::Digest;
use crate::error::{Error, ErrorCode, Result};
use crate::geometry::RoundKind;
use crate::identity::Identity;
use crate::ids::{RoundId, SiteId, UnixMillis, Version};
use crate::metrics::{MetricMean, MetricValues};
use crate::model::{Model, ModelName};
use crate::protocol::opening::{RoundQuorum, UpdateRules};
use crate::protocol::view::{QuorumView, RoundState, RoundSummary, SiteOutcome};
use crate::step::{LearningRatePosition, Step};
use crate::sum_name::SumKind;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Round {
    pub shape: RoundShape,
    /// `None` when the schedule opened the round.
    pub request_id: Option<u64>,
    pub state: RoundState,
    /// Set from the opening to `Command::AnnounceRound`, from feature version 7 on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_announcement: bool,
    pub base: Option<RoundId>,
    #[serde(default)]
    pub step: Option<Arc<Step>>,
    /// After this round's step.
    #[serde(default, skip_serializing_if = "LearningRatePosition::is_initial")]
    pub learning_rate_position: LearningRatePosition,
    #[serde(default)]
    pub update_rules: UpdateRules,
    pub min_sites: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quorum: Option<RoundQuorum>,
    pub opened_at_ms: UnixMillis,
    #[serde(default)]
    pub first_offer_at_ms: Option<UnixMillis>,
    /// The planned time while the round is open, which a quorum moves, and the actual time afterwards.
    pub cutoff_at_ms: UnixMillis,
    pub deadline_at_ms: UnixMillis,
    /// The time from the opening to the deadline, before outages extended it.
    #[serde(default)]
    pub planned_deadline_ms: u64,
    /// `None` in a round that an earlier release stored.
    #[serde(default)]
    pub max_overtime_ms: Option<u64>,
    /// The time from the opening to each offer, or to the cutoff if that was earlier. It is emptied when the round ends.
    #[serde(default)]
    pub offer_delays_ms: BTreeMap<SiteId, u64>,
    /// The time without a leader while the round was open.
    #[serde(default)]
    pub outage_ms: u64,
    /// How far the announcement and clock steps have moved the times above.
    #[serde(default)]
    pub clock_shift_ms: i64,
    pub ended_at_ms: Option<UnixMillis>,
    /// In ascending order.
    pub invited: Vec<SiteId>,
    pub members: Members,
    /// The sites whose `Member` changed, in log order. It is emptied when the round ends.
    pub member_changes: Vec<(Version, SiteId)>,
    /// The last refusal of each site that is dropped or is not a member. An offer after the cutoff replaces none.
    pub refusals: BTreeMap<SiteId, Error>,
    /// The invited sites that declined, were revoked, or were late while the round was open.
    pub withdrawn_count: u32,
    pub dropped_count: u32,
    pub accepted_group_count: u32,
    pub accepted_count: u32,
    /// The last accepted sum. Aborting or deleting the round removes it.
    pub acceptance: Option<Acceptance>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub abort_reason: Option<String>,
    pub is_pinned: bool,
    pub is_deleted: bool,
    /// `None` before version 0.3.0.
    #[serde(default)]
    pub model: Option<ModelName>,
    /// The model that this publish round introduces.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub new_model: Option<Model>,
    /// `Acceptance::compute_digest` of the result, once that is deleted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deleted_digest: Option<Digest>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_hidden_from_sites: bool,
    /// The published weights have optimizer state that this round lacks.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_state_missing: bool,
    /// The metrics of each member's first offer. It is emptied when the round ends.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub site_metrics: BTreeMap<SiteId, MetricValues>,
    /// A backup has omitted `site_metrics`, so the round gets no means.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub are_metrics_lost: bool,
    /// Over the accepted sites of a committed round.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub metric_means: BTreeMap<String, MetricMean>,
}

impl Round {
    pub fn build_summary(&self) -> RoundSummary {
        RoundSummary {
            round: self.shape.round,
            state: self.state,
            kind: self.shape.kind.erase_dtype(),
            is_rollback: self.is_rollback(),
            opened_at_ms: self.opened_at_ms,
            ended_at_ms: self.ended_at_ms,
            offered_count: self.members.len() as u32,
            accepted_count: self.accepted_count,
            refused_count: self.refusals.len() as u32,
            is_pinned: self.is_pinned,
            is_deleted: self.is_deleted,
        }
    }

    pub fn is_live(&self) -> bool {
        matches!(self.state, RoundState::Open | RoundState::Closed)
    }

    pub fn is_readable_by(&self, reader: &Identity) -> bool {
        !self.is_hidden_from_sites || reader.may_read_hidden_rounds()
    }

    pub fn is_invited(&self, site: SiteId) -> bool {
        self.invited.binary_search(&site).is_ok()
    }

    /// Returns the result of a round that is committed and not deleted.
    pub fn get_manifest(&self) -> Option<&Acceptance> {
        self.acceptance.as_ref().filter(|_| self.state == RoundState::Committed)
    }

    /// Returns the digest of a committed round's result, which outlasts its deletion.
    pub fn compute_result_digest(&self) -> Option<Digest> {
        self.get_manifest().map(Acceptance::compute_digest).or(self.deleted_digest)
    }

    pub(super) fn delete_result(&mut self) {
        (self.deleted_digest, self.is_deleted, self.acceptance) = (self.compute_result_digest(), true, None);
    }

    pub(super) fn undelete_result(&mut self, manifest: Acceptance) {
        (self.deleted_digest, self.is_deleted, self.acceptance) = (None, false, Some(manifest));
    }

    /// Returns false for a rollback and a publish.
    pub(crate) fn has_sites(&self) -> bool {
        self.shape.kind == RoundKind::Average && !self.invited.is_empty()
    }

    /// Returns the highest ID of the accepted groups.
    pub fn get_accepted_limit(&self) -> Option<SiteId> {
        let group_index = self.accepted_group_count.checked_sub(1)?;
        Some(self.shape.groups[group_index as usize].last_site)
    }

    pub fn is_accepted(&self, site: SiteId) -> bool {
        Some(site) <= self.get_accepted_limit() && self.members.get(&site).is_some_and(|member| !member.is_dropped)
    }

    /// Returns whether `site` is accepted, or had not been dropped when the round aborted.
    pub(crate) fn is_accepted_or_aborted(&self, site: SiteId) -> bool {
        self.is_accepted(site)
            || self.state == RoundState::Aborted && self.members.get(&site).is_some_and(|member| !member.is_dropped)
    }

    /// Returns the members that are neither accepted nor dropped, in ID order.
    pub fn iterate_uploading_sites(&self) -> impl Iterator<Item = SiteId> {
        self.iterate_uploading_members().map(|(site, _)| site)
    }

    pub(super) fn iterate_uploading_members(&self) -> impl Iterator<Item = (SiteId, &Member)> {
        let start = self.get_accepted_limit().map_or(Bound::Unbounded, Bound::Excluded);
        let members = self.members.range((start, Bound::Unbounded));
        members.filter(|(_, member)| !member.is_dropped).map(|(&site, member)| (site, member))
    }

    /// Returns the invited sites that can still offer, in ID order.
    pub fn iterate_undecided_sites(&self) -> impl Iterator<Item = SiteId> {
        let candidates = if self.state == RoundState::Open { &self.invited[..] } else { &[] };
        candidates.iter().copied().filter(|site| !self.members.contains_key(site) && !self.is_withdrawn(*site))
    }

    pub(super) fn count_undecided_sites(&self) -> u32 {
        match self.state {
            RoundState::Open => (self.invited.len() - self.members.len()) as u32 - self.withdrawn_count,
            _ => 0,
        }
    }

    pub fn get_group_index(&self, site: SiteId) -> u32 {
        self.shape.groups.partition_point(|group| group.last_site < site) as u32
    }

    /// Returns the number of leading groups in which no site can offer any more.
    pub fn count_decided_groups(&self) -> u32 {
        let first_undecided = self.iterate_undecided_sites().next();
        first_undecided.map_or(self.shape.groups.len() as u32, |site| self.get_group_index(site))
    }

    /// Returns the changes of members after `version`.
    pub fn get_member_changes(&self, version: Version) -> &[(Version, SiteId)] {
        &self.member_changes[self.member_changes.partition_point(|(changed_at, _)| *changed_at <= version)..]
    }

    pub fn get_site_outcome(&self, site: SiteId) -> SiteOutcome {
        if let Some(refusal) = self.get_final_refusal(site) {
            return SiteOutcome::Failed(refusal.clone());
        }
        match self.state {
            RoundState::Aborted => SiteOutcome::Failed(self.build_abort_error()),
            _ if !self.members.contains_key(&site) => SiteOutcome::NotOffered,
            RoundState::Committed => SiteOutcome::Committed,
            _ if self.is_accepted(site) => SiteOutcome::Accepted,
            _ => SiteOutcome::Uploading,
        }
    }

    pub fn build_abort_error(&self) -> Error {
        let reason = self.abort_reason.as_deref().unwrap_or_default();
        Error::new(ErrorCode::Aborted, format!("round {} was aborted: {reason}", self.shape.round))
    }

    /// Fails if aggregators may still ask `site` for a content proof, and the client that repeats its offer has none.
    pub(crate) fn check_repeated_content_proof(&self, site: SiteId, offer: Offer) -> Result<()> {
        let is_promised = self.members.get(&site).is_some_and(|member| member.offer.has_content_proof);
        if offer.has_content_proof || !is_promised || !matches!(self.get_site_outcome(site), SiteOutcome::Uploading) {
            return Ok(());
        }
        let message = format!(
            "site {site} offered in round {} with release 0.5.0 or later; resume the upload with such a client",
            self.shape.round
        );
        Err(Error::new(ErrorCode::UpgradeRequired, message))
    }

    /// Returns the reply to an offer if no later log entry can change it.
    pub fn get_settled_reply(&self, site: SiteId, offer: Offer) -> Option<Result<()>> {
        match self.members.get(&site) {
            Some(member) if (member.offer.weight, member.offer.digest) == (offer.weight, offer.digest) => Some(Ok(())),
            _ if self.state == RoundState::Aborted => Some(Err(self.build_abort_error())),
            Some(member) => {
                let (round, Offer { weight, digest, .. }) = (self.shape.round, member.offer);
                let message = format!(
                    "site {site} already offered a different update or weight in round {round} (weight {weight}, \
                     digest {digest:?})"
                );
                Some(Err(Error::new(ErrorCode::Conflict, message)))
            }
            None => self.get_final_refusal(site).cloned().map(Err),
        }
    }

    /// A site that was refused for its base, kind, weight, values or release can correct that and offer again.
    /// One that was dropped for them cannot.
    fn get_final_refusal(&self, site: SiteId) -> Option<&Error> {
        self.refusals.get(&site).filter(|error| {
            self.members.contains_key(&site)
                || !matches!(
                    error.code,
                    ErrorCode::StaleBase
                        | ErrorCode::UpdateKindMismatch
                        | ErrorCode::WeightLimit
                        | ErrorCode::ValueLimit
                        | ErrorCode::UpgradeRequired
                )
        })
    }

    fn is_withdrawn(&self, site: SiteId) -> bool {
        self.refusals
            .get(&site)
            .is_some_and(|error| matches!(error.code, ErrorCode::Declined | ErrorCode::Unauthorized | ErrorCode::Late))
    }

    /// Refuses a late offer of a site that could have corrected its refusal, and leaves that refusal in the record.
    pub(super) fn check_late_repetition(&self, site: SiteId, offer: Offer) -> Result<()> {
        let is_correctable = self.refusals.contains_key(&site) && self.get_settled_reply(site, offer).is_none();
        if is_correctable && self.state != RoundState::Open { Err(self.build_late_error(site)) } else { Ok(()) }
    }

    pub(super) fn add_offer(
        &mut self,
        version: Version,
        site: SiteId,
        offer: Offer,
        base: Option<RoundId>,
        limits: OfferLimits,
    ) -> Result<()> {
        if let Some(reply) = self.get_settled_reply(site, offer) {
            return reply;
        }
        if let Err(error) = self.check_offer(site, offer, base, limits) {
            self.refusals.insert(site, error.clone());
            return Err(error);
        }
        self.refusals.remove(&site);
        self.record_member_base(site, base);
        self.record_member_norm(site, &offer);
        self.members.insert(site, Member { offer, is_dropped: false, changed_at: version });
        self.member_changes.push((version, site));
        Ok(())
    }

    pub(crate) fn check_offer(
        &self,
        site: SiteId,
        offer: Offer,
        base: Option<RoundId>,
        limits: OfferLimits,
    ) -> Result<()> {
        self.check_invitation(site)?;
        if self.state != RoundState::Open {
            return Err(self.build_late_error(site));
        }
        self.check_update_dtype(offer.update_dtype)?;
        self.check_declaration(offer.updates, base, limits.newer_base)?;
        self.check_base_norm(&offer)?;
        limits.check_offer(site, offer)
    }

    pub(super) fn build_late_error(&self, site: SiteId) -> Error {
        let mut message = format!("site {site} offered after the cutoff of round {}", self.shape.round);
        if let Some(QuorumView { site_count, grace_ms, .. }) = self.find_cutoff_quorum() {
            message += &format!(
                ", which came {} s after its quorum of {site_count} offers; join the next round, and if this repeats, \
                 ask the operator to raise --grace or --quorum",
                grace_ms as f64 / 1000.0
            );
        }
        Error::new(ErrorCode::Late, message)
    }

    fn check_invitation(&self, site: SiteId) -> Result<()> {
        if self.is_invited(site) {
            return Ok(());
        }
        Err(Error::new(ErrorCode::NotInvited, format!("site {site} is not invited to round {}", self.shape.round)))
    }

    pub(crate) fn decline(&mut self, site: SiteId) -> Result<()> {
        let round = self.shape.round;
        self.check_invitation(site)?;
        if self.members.contains_key(&site) {
            return Err(Error::new(ErrorCode::Conflict, format!("site {site} already offered in round {round}")));
        }
        self.withdraw_site(site, Error::new(ErrorCode::Declined, format!("site {site} declined round {round}")));
        Ok(())
    }

    /// Decides an invited site that has not offered.
    pub(super) fn withdraw_site(&mut self, site: SiteId, reason: Error) {
        let is_undecided = !self.members.contains_key(&site) && self.get_final_refusal(site).is_none();
        if self.is_live() && self.is_invited(site) && is_undecided {
            self.refusals.insert(site, reason);
            self.withdrawn_count += 1;
        }
    }

    /// Does nothing unless the site is uploading. In particular, an accepted site stays accepted.
    pub(super) fn drop_site(&mut self, version: Version, site: SiteId, reason: Error) {
        if self.get_site_outcome(site) != SiteOutcome::Uploading {
            return;
        }
        let member = self.members.get_mut(&site).expect("an uploading site is a member");
        (member.is_dropped, member.changed_at) = (true, version);
        self.member_changes.push((version, site));
        self.refusals.insert(site, reason);
        self.dropped_count += 1;
    }

    pub(super) fn close(&mut self, now_ms: UnixMillis) {
        if self.state == RoundState::Open {
            self.state = RoundState::Closed;
            self.cutoff_at_ms = self.cutoff_at_ms.min(now_ms);
        }
    }

    pub(super) fn abort(&mut self, reason: String) -> Result<()> {
        if self.state == RoundState::Committed {
            return Err(Error::new(ErrorCode::Conflict, format!("round {} is already committed", self.shape.round)));
        }
        if self.is_live() {
            self.state = RoundState::Aborted;
            self.abort_reason = Some(reason);
            (self.acceptance, self.accepted_group_count, self.accepted_count) = (None, 0, 0);
        }
        Ok(())
    }

    /// The caller has checked the holders.
    pub(super) fn accept(&mut self, acceptance: Acceptance) -> Result<()> {
        let build_error = |cause: &str| {
            let message =
                format!("cannot accept sum {:?} of round {}: {cause}", acceptance.name.prefix, self.shape.round);
            Err(Error::new(ErrorCode::Conflict, message))
        };
        if !self.is_live() {
            return build_error("the round has ended");
        }
        if acceptance.iterate_names().eq(self.list_due_step_outputs()) {
            (self.state, self.acceptance) = (RoundState::Committed, Some(acceptance));
            return Ok(());
        }
        let chain = build_chain(&self.shape, &self.members, &[]);
        let Some(index) = chain.iter().position(|pass| pass.name == acceptance.name) else {
            return build_error("it is not on the current chain");
        };
        let pass = &chain[index];
        if !pass.group.is_checkpoint || pass.group_index < self.accepted_group_count {
            return build_error("it is not an unaccepted checkpoint");
        }
        if pass.group_index >= self.count_acceptable_groups() {
            return build_error("a site in its prefix can still offer, or become an outlier");
        }
        self.accepted_group_count = pass.group_index + 1;
        self.accepted_count = chain[..=index].iter().map(|pass| pass.sites.len() as u32).sum();
        if pass.name.kind == SumKind::Final {
            self.state = RoundState::Committed;
        }
        self.acceptance = Some(acceptance);
        if self.accepted_group_count as usize == self.shape.groups.len() {
            self.decide_running_statistics();
        }
        Ok(())
    }

    /// Closes the round once every invited site is decided, and aborts it once `min_sites` is out of reach.
    pub(super) fn apply_automatic_transitions(&mut self, now_ms: UnixMillis) {
        if !self.is_live() {
            return;
        }
        let undecided_count = self.count_undecided_sites();
        if undecided_count == 0 {
            self.close(now_ms);
        }
        let possible_count = self.count_remaining_offers() + undecided_count;
        if possible_count < self.min_sites {
            let reason = format!(
                "min_sites is {}, but at most {possible_count} of the {} invited sites can be accepted",
                self.min_sites,
                self.invited.len()
            );
            self.abort(reason).expect("a live round can abort");
        }
    }
}
