//! The division of a round's invited sites into groups.

use crate::chain::Group;
use crate::ids::SiteId;
use crate::update_kind::UpdateDtype;

/// The most sites in one pass by default. All of them are connected to each aggregator at once.
const MAX_GROUP_SIZE: usize = 32;
/// One block of each site of a pass must fit in an aggregator's memory.
pub(super) const MAX_PASS_SIZE: usize = 128;
/// A group is a checkpoint once this many sites follow the previous one, which gives one for about 64 sites.
const MIN_SITES_PER_CHECKPOINT: usize = 56;
/// A round with more sites has half as many checkpoints. A lost aggregator then still repeats under an eighth of it.
const MAX_DENSELY_CHECKPOINTED_SITE_COUNT: usize = 1024;
/// A narrow round with more sites halves them again, because its disks and not its links limit it. A lost aggregator then
/// repeats about a sixth of it at most. journal/narrow-costs.md has each spacing's period.
const MAX_NARROW_SITE_COUNT_AT_FLOAT32_SPACING: usize = 1536;

/// Cuts the sorted, non-empty `sites` into groups. Each site for which `is_unreliable` holds gets a barrier group.
/// `is_upgraded` is false for the log entries of releases before 0.3.0.
pub fn build_groups(
    sites: &[SiteId],
    pass_size: Option<u32>,
    update_dtype: UpdateDtype,
    is_upgraded: bool,
    is_unreliable: impl Fn(SiteId) -> bool,
) -> Vec<Group> {
    let is_sparse = is_upgraded && sites.len() > MAX_DENSELY_CHECKPOINTED_SITE_COUNT;
    let is_sparser = !update_dtype.is_f32() && sites.len() > MAX_NARROW_SITE_COUNT_AT_FLOAT32_SPACING;
    let min_site_count = MIN_SITES_PER_CHECKPOINT << (usize::from(is_sparse) + usize::from(is_sparser));
    let mut groups = Vec::new();
    let mut uncheckpointed_count = 0;
    for run in sites.chunk_by(|&left, &right| !is_unreliable(left) && !is_unreliable(right)) {
        let is_barrier = is_unreliable(run[0]) && sites.len() > 1;
        let mut remaining = run;
        while !remaining.is_empty() {
            let size = match pass_size {
                Some(size) => remaining.len().min(size as usize),
                None => remaining.len().div_ceil(remaining.len().div_ceil(MAX_GROUP_SIZE)),
            };
            uncheckpointed_count += size;
            let is_checkpoint = match pass_size {
                Some(_) => groups.len() % 2 == 1,
                None => uncheckpointed_count >= min_site_count && !is_barrier,
            };
            if is_checkpoint {
                uncheckpointed_count = 0;
            }
            groups.push(Group { last_site: remaining[size - 1], is_checkpoint, is_barrier });
            remaining = &remaining[size..];
        }
    }
    groups.last_mut().expect("a round invites at least one site").is_checkpoint = true;
    groups
}

#[cfg(test)]
mod tests {
    use super::*;

    fn describe_groups(site_count: u64, pass_size: Option<u32>, unreliable: &[u64]) -> Vec<(u64, bool, bool)> {
        let sites: Vec<SiteId> = (1..=site_count).map(SiteId).collect();
        let groups = build_groups(&sites, pass_size, UpdateDtype::F32, true, |site| unreliable.contains(&site.0));
        groups.iter().map(|group| (group.last_site.0, group.is_checkpoint, group.is_barrier)).collect()
    }

    #[test]
    fn balance_group_sizes() {
        assert_eq!(describe_groups(32, None, &[]), [(32, true, false)]);
        assert_eq!(describe_groups(33, None, &[]), [(17, false, false), (33, true, false)]);
        assert_eq!(describe_groups(96, None, &[]), [(32, false, false), (64, true, false), (96, true, false)]);
    }

    #[test]
    fn checkpoint_every_second_group_with_pass_size() {
        assert_eq!(describe_groups(5, Some(2), &[]), [(2, false, false), (4, true, false), (5, true, false)]);
    }

    #[test]
    fn halve_the_checkpoints_of_large_narrow_rounds() {
        for (site_count, dtype, expected_span, expected_count) in [
            (1536, UpdateDtype::F32, 4, 12),
            (1537, UpdateDtype::F32, 4, 13),
            (1536, UpdateDtype::Mxfp8, 4, 12),
            (1537, UpdateDtype::Mxfp8, 8, 7),
            (1800, UpdateDtype::BF16, 8, 8),
        ] {
            let groups = build_groups(&Vec::from_iter((1..=site_count).map(SiteId)), None, dtype, true, |_| false);
            let spans = Vec::from_iter(groups.split_inclusive(|group| group.is_checkpoint).map(<[_]>::len));
            let actual = (spans.iter().copied().max(), spans.len());
            assert_eq!(actual, (Some(expected_span), expected_count), "{dtype}: site_count={site_count}");
        }
    }

    #[test]
    fn isolate_unreliable_site() {
        assert_eq!(describe_groups(8, None, &[3]), [(2, false, false), (3, false, true), (8, true, false)]);
    }
}
