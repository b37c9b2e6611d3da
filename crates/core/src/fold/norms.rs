//! Sums the squares of each site's received values, in constant memory for each site.
//!
//! No value counts twice, so a site that has offered its true norm never exceeds it.

use std::collections::BTreeMap;

use super::rows::Row;
use crate::ids::SiteId;

#[derive(Default)]
pub(super) struct NormMeter(BTreeMap<SiteId, SiteSquares>);

/// A sum of squares over rows in ascending order.
#[derive(Default)]
struct AscendingSum {
    total: f64,
    next_row: Row,
}

#[derive(Default)]
struct SiteSquares {
    first: AscendingSum,
    /// The latest ascending run of the other rows, which are mostly resends.
    resent: AscendingSum,
    max_total: f64,
}

impl NormMeter {
    pub fn record_block(&mut self, site: SiteId, row: Row, square_sum: f64) {
        let SiteSquares { first, resent, max_total } = self.0.entry(site).or_default();
        let sum = if row >= first.next_row { first } else { resent };
        let previous_total = if row >= sum.next_row { sum.total } else { 0.0 };
        *sum = AscendingSum { total: previous_total + square_sum, next_row: row + 1 };
        *max_total = max_total.max(sum.total);
    }

    pub fn remove_site(&mut self, site: SiteId) {
        self.0.remove(&site);
    }

    pub fn list_square_sums(&self, last_site: SiteId) -> Vec<(SiteId, f64)> {
        self.0.range(..=last_site).map(|(&site, squares)| (site, squares.max_total)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_a_resent_row_once() {
        let mut meter = NormMeter::default();
        let mut record_rows = |rows: &[Row], square_sum| {
            rows.iter().for_each(|&row| meter.record_block(SiteId(1), row, square_sum));
            meter.list_square_sums(SiteId(1))[0].1
        };
        assert_eq!(record_rows(&[0, 1, 2, 0, 1, 2, 3, 1, 2, 3, 3], 1.0), 4.0);
        assert_eq!(record_rows(&[0, 1, 2, 3], 2.0), 8.0);
    }
}
