//! Which aggregators have the records of the kept rounds. After a restore, a result without its record is lost.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardfold_core::cluster::ClusterState;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::failure_domain::has_independent_pair;
use shardfold_core::ids::NodeName;
use shardfold_core::protocol::metadata::PositionReport;

/// An aggregator polls once a second.
const REPORT_LIFETIME: Duration = Duration::from_secs(15);

/// The last `PositionReport::lacks_records` of each aggregator, and its time.
#[derive(Default)]
pub struct RecordHolders(Mutex<BTreeMap<NodeName, (bool, Instant)>>);

impl RecordHolders {
    pub fn record_report(&self, node: &str, report: &PositionReport) {
        self.0.lock().insert(node.into(), (report.lacks_records, Instant::now()));
    }

    /// Fails while an aggregator fetches records that no two failure domains have without the node `leaving`.
    pub fn check_copies(&self, state: &ClusterState, leaving: Option<&str>) -> Result<()> {
        let reports = self.0.lock();
        let current = state
            .iterate_nodes()
            .filter(|spec| reports.get(&spec.name).is_some_and(|(_, time)| time.elapsed() < REPORT_LIFETIME));
        let (fetching, holders): (Vec<_>, Vec<_>) = current.partition(|spec| reports[&spec.name].0);
        let (removed, remaining): (Vec<_>, Vec<_>) =
            holders.into_iter().partition(|spec| Some(spec.name.as_str()) == leaving);
        let is_safe = has_independent_pair(remaining) || leaving.is_some() && removed.is_empty();
        let Some(spec) = fetching.first().filter(|_| !is_safe) else { return Ok(()) };
        let message = format!(
            "{} is fetching the records of the kept rounds, which a restore of the coordinators needs; stop no aggregator \
             until `status` is healthy",
            spec.name
        );
        Err(Error::new(ErrorCode::Overloaded, message))
    }
}
