//! The passes of a round, as a pure function of its replicated state.
//!
//! Invariant: a sum is named by the ordered (site, weight, digest) list that it contains, so equal keys mean equal
//! bytes on any machine at any time.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::arithmetic::Weighting;
use crate::digest::Digest;
use crate::geometry::RoundKind;
use crate::ids::{RoundId, SiteId, Version};
use crate::statistics::UpdateStatistics;
use crate::sum_name::{SumKind, SumName};
use crate::update_kind::{UpdateDtype, UpdateKind};

/// A site's promise of one finished update.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Offer {
    pub weight: u64,
    /// The root of the update's `DigestTree`.
    pub digest: Digest,
    /// `None` in the offers that releases before 0.3.0 stored.
    #[serde(default)]
    pub statistics: Option<UpdateStatistics>,
    /// What the site declares the update to be, if it does.
    #[serde(default)]
    pub updates: Option<UpdateKind>,
    /// What the client has rounded the update to. Before feature version 7, it is `F32`.
    #[serde(default, skip_serializing_if = "UpdateDtype::is_f32")]
    pub update_dtype: UpdateDtype,
    /// The site loop of 0.4.0 or earlier measures the deltas of running statistics from its base plus its pending deltas.
    /// Later clients measure them from the base, and set this. It is false before feature version 5.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_statistics_from_base: bool,
    /// The site answers `UploadCommand::ProveContent`, so aggregators check its bytes against the BLAKE3 hash in `digest`
    /// as well as against the checksums. The log clears it before feature version 5, and from 7 on unless the round requires
    /// a content proof.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_content_proof: bool,
    /// No mask of the round is computed from fewer sites. The log clears it before feature version 7.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_cohort: Option<NonZeroU32>,
}

impl Offer {
    pub fn get_weighting(&self) -> Weighting {
        Weighting::new(self.weight, self.statistics.map(|statistics| statistics.max_magnitude.0))
    }
}

/// Consecutive invited sites, fixed when the round opens. Its contributing sites form one pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Group {
    /// The group has the invited sites above the previous group's `last_site`, up to this one.
    pub last_site: SiteId,
    /// The pass's sum is synced and replicated, so that its sites can be accepted. The last group always is.
    pub is_checkpoint: bool,
    /// The group is one site that earlier rounds dropped. Set only below feature version 4, and read only by 0.3.0.
    pub is_barrier: bool,
}

/// The part of a round that never changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RoundShape {
    pub round: RoundId,
    pub kind: RoundKind,
    pub groups: Vec<Group>,
    /// How many sums the step makes of the last pass's totals. With 0 there is no step, and that pass yields the result.
    #[serde(default)]
    pub step_output_count: u32,
    /// A checkpoint group without contributing sites has a pass if its upstream is no checkpoint, so that no more passes
    /// lie between two checkpoints than the disks were checked for. Set from feature version 4 on.
    #[serde(default)]
    pub has_empty_checkpoints: bool,
}

/// A site that has offered in a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub offer: Offer,
    pub is_dropped: bool,
    /// The version of the entry that logged the offer or the drop.
    pub changed_at: Version,
}

pub type Members = BTreeMap<SiteId, Member>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pass {
    pub name: SumName,
    /// The previous pass's output. The first pass starts from +0.0.
    pub upstream: Option<SumName>,
    pub group_index: u32,
    pub group: Group,
    /// In ID order. Only a checkpoint can have none; it then only copies or divides.
    pub sites: Vec<(SiteId, Offer)>,
    /// The weight of this pass's sites and of all earlier ones.
    pub total_weight: u64,
    /// The last version at which an offer or a drop changed this pass's prefix.
    pub changed_at: Version,
}

/// Returns the passes over `members` that are neither dropped nor `excluded`, as if no other site will offer.
///
/// A group without contributing sites has no pass, except the last group, whose pass is the final one, and those that
/// `has_empty_checkpoints` covers. The chain is empty when no site contributes.
pub fn build_chain(shape: &RoundShape, members: &Members, excluded: &[SiteId]) -> Vec<Pass> {
    let mut chain: Vec<Pass> = Vec::new();
    let mut members = members.iter().peekable();
    let (mut prefix, mut total_weight, mut changed_at) = (Digest::default(), 0, Version::default());
    for (group_index, &group) in shape.groups.iter().enumerate() {
        let mut sites = Vec::new();
        while let Some((&site, member)) = members.next_if(|(site, _)| **site <= group.last_site) {
            changed_at = changed_at.max(member.changed_at);
            if !member.is_dropped && !excluded.contains(&site) {
                let Offer { weight, digest, .. } = member.offer;
                prefix = Digest::hash_parts(&[&prefix.0, &site.0.to_le_bytes(), &weight.to_le_bytes(), &digest.0]);
                total_weight += weight;
                sites.push((site, member.offer));
            }
        }
        let is_final = group_index + 1 == shape.groups.len();
        let is_checkpoint_due =
            |upstream: &Pass| shape.has_empty_checkpoints && group.is_checkpoint && !upstream.group.is_checkpoint;
        if !sites.is_empty() || chain.last().is_some_and(|upstream| is_final || is_checkpoint_due(upstream)) {
            // A pass without sites must not have the name of its upstream.
            let (kind, prefix) = match (is_final, shape.step_output_count) {
                (false, _) if sites.is_empty() => (SumKind::Partial, Digest::hash_parts(&[b"checkpoint", &prefix.0])),
                (false, _) => (SumKind::Partial, prefix),
                (true, 0) => (SumKind::Final, prefix),
                (true, _) => (SumKind::Partial, Digest::hash_parts(&[b"totals", &prefix.0])),
            };
            let name = SumName { round: shape.round, kind, prefix };
            let upstream = chain.last().map(|pass| pass.name);
            chain.push(Pass {
                name,
                upstream,
                group_index: group_index as u32,
                group,
                sites,
                total_weight,
                changed_at,
            });
        }
    }
    chain
}
