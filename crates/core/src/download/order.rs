//! The order in which sites download, so that the first ones train and upload while the others still download.
//!
//! The fold needs the groups one after the other. A site's position is the latest time at which it can start its
//! download and still be in time for its group. Aggregators serve the lowest position that can take bytes now, so a
//! wrong plan costs overlap and never leaves a link idle. See journal/download-order.md.

use serde::{Deserialize, Serialize};

use crate::ids::RoundId;

/// The time that the aggregators need to serve all sites, in units of position.
const TOTAL_DURATION: f64 = 1e9;
/// One site's download as a fraction of that time, while no rate is known.
const DEFAULT_DURATION_FRACTION: f64 = 0.15;
/// A position advances by this fraction of the download's duration. Sites with similar positions therefore finish
/// together, and below 1 a site is offered more than its known rate, which corrects an estimate that is too low.
const PROGRESS_WEIGHT: f64 = 0.5;

/// Lower is served first. Only finitely many downloads can precede any one, so no reader starves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Priority {
    /// The latest committed round when the download began.
    pub latest_round: RoundId,
    /// How many downloads the identity had finished since that commit.
    pub turn: u32,
    pub position: i64,
}

/// One download's priority, as a function of its progress.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub initial: Priority,
    /// How far the position advances during the download.
    pub span: i64,
    /// How many connections the aggregators can keep for each site while it waits.
    pub connection_count: u32,
}

impl Ticket {
    /// For a site that the fold does not need.
    pub const LAST: Self = Self::from_position(2.0 * TOTAL_DURATION, TOTAL_DURATION);
    /// For an operator, whose one download delays the sites very little.
    pub const FIRST: Self = Self::from_position(f64::MIN, 0.0);

    const fn from_position(position: f64, span: f64) -> Self {
        Self {
            initial: Priority { latest_round: RoundId(0), turn: 0, position: position as i64 },
            span: span as i64,
            connection_count: 0,
        }
    }

    pub fn compute_priority(self, received_fraction: f64) -> Priority {
        let position = self.initial.position.saturating_add((self.span as f64 * received_fraction) as i64);
        Priority { position, ..self.initial }
    }
}

/// What a site's own link allows, in bytes per second.
#[derive(Clone, Copy, Debug, Default)]
pub struct SiteRates {
    pub download: Option<f64>,
    /// The default is the download rate.
    pub upload: Option<f64>,
}

fn find_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<f64> = values.collect();
    let middle = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(middle, f64::total_cmp).1)
}

/// Returns a ticket for each site of `groups`, which are in the order of the fold. `total_egress` is in bytes per
/// second, and 0 if unknown. A site without a rate counts as the median site, or has `default_rate` if there is none.
pub fn plan_downloads(groups: &[Vec<SiteRates>], total_egress: f64, default_rate: Option<f64>) -> Vec<Ticket> {
    let sites = groups.iter().flatten();
    let site_count = sites.clone().count() as f64;
    // Durations are fractions of the time to serve all sites, so the size of the result cancels out.
    let convert_rate = |rate: Option<f64>| Some(total_egress / (site_count * rate?)).filter(|time| time.is_normal());
    let get_download = |site: &SiteRates| convert_rate(site.download);
    let get_upload = |site: &SiteRates| convert_rate(site.upload.or(site.download));
    let median_download = find_median(sites.clone().filter_map(get_download))
        .or(convert_rate(default_rate))
        .unwrap_or(DEFAULT_DURATION_FRACTION);
    let median_upload = find_median(sites.filter_map(get_upload)).unwrap_or(median_download);
    // A pass needs all its offers, and ends with its slowest site.
    let get_group_upload =
        |group: &Vec<SiteRates>| group.iter().map(|site| get_upload(site).unwrap_or(median_upload)).fold(0.0, f64::max);
    let median_group_upload = find_median(groups.iter().map(get_group_upload)).unwrap_or_default();

    let get_cycle =
        |site: &SiteRates| get_download(site).unwrap_or(median_download) + get_upload(site).unwrap_or(median_upload);
    let longest_cycle = groups.iter().flatten().map(get_cycle).fold(0.0, f64::max);
    // A slow site starts early enough to upload within the period's lower bound, whatever its index in the fold.
    let margin = median_download.min(longest_cycle - median_download - median_upload);
    let shortest_period = longest_cycle.max(1.0 + longest_cycle / 2.0) - margin;

    let mut tickets = Vec::new();
    for group in groups {
        // The first and the last sites start together, because fewer would not fill the aggregators' links.
        let center = (tickets.len() as f64 + group.len() as f64 / 2.0) / site_count;
        let median_start = (center - median_download / 2.0).min(1.0 - median_download).max(0.0);
        let upload_excess = get_group_upload(group) - median_group_upload;
        tickets.extend(group.iter().map(|site| {
            let download = get_download(site).unwrap_or(median_download);
            let excess = download - median_download + upload_excess;
            Ticket::from_position(
                (median_start - excess).min(shortest_period - get_cycle(site)) * TOTAL_DURATION,
                PROGRESS_WEIGHT * download * TOTAL_DURATION,
            )
        }));
    }
    tickets
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves one byte to each site by priority, and returns when each has finished.
    fn simulate_downloads(rates: &[f64], group_size: usize, total_egress: f64) -> Vec<f64> {
        const STEP_SECONDS: f64 = 0.005;
        let describe_site = |&rate: &f64| SiteRates { download: Some(rate), upload: None };
        let groups: Vec<_> = rates.chunks(group_size).map(|rates| rates.iter().map(describe_site).collect()).collect();
        let tickets = plan_downloads(&groups, total_egress, None);
        let (mut received, mut finished_at) = (vec![0.0; rates.len()], vec![0.0; rates.len()]);
        let mut active: Vec<usize> = (0..rates.len()).collect();
        while !active.is_empty() {
            active.sort_by_key(|&site| tickets[site].compute_priority(received[site]));
            let mut spare_rate = total_egress;
            for &site in &active {
                let rate = rates[site].min(spare_rate);
                spare_rate -= rate;
                received[site] += rate * STEP_SECONDS;
                finished_at[site] += STEP_SECONDS;
            }
            active.retain(|&site| received[site] < 1.0);
        }
        finished_at
    }

    #[test]
    fn finish_even_sites_group_by_group() {
        for (site, finished_at) in simulate_downloads(&[1.0; 192], 32, 32.0).into_iter().enumerate() {
            assert!((finished_at - (site / 32 + 1) as f64).abs() < 0.05, "site {site} finished at {finished_at}");
        }
    }

    #[test]
    fn keep_the_egress_full_to_the_end() {
        for (site_count, total_egress) in [(7, 6.0), (64, 24.0), (256, 45.5), (256, 50.0)] {
            let last = simulate_downloads(&vec![1.0; site_count], 32, total_egress).into_iter().fold(0.0, f64::max);
            assert!(last < 1.06 * site_count as f64 / total_egress, "{site_count} sites finished at {last}");
        }
    }

    #[test]
    fn start_a_slow_site_early_whatever_its_id() {
        let mut rates = [1.0; 192];
        rates[191] = 0.25;
        assert!(simulate_downloads(&rates, 32, 32.0)[191] < 4.1);
    }

    #[test]
    fn order_by_group_without_any_rate() {
        let tickets = plan_downloads(&vec![vec![SiteRates::default()]; 4], 0.0, None);
        assert!(tickets.is_sorted_by(|left, right| left.compute_priority(1.0) < right.initial));
        assert!(Ticket::FIRST.compute_priority(1.0) < tickets[0].initial && tickets[3].initial < Ticket::LAST.initial);
    }
}
