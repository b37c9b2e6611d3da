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

/// The fields of the last `PositionReport` of an aggregator.
struct Report {
    lacks_records: bool,
    lacks_old_records: bool,
    received_at: Instant,
}

impl Report {
    fn is_current(&self) -> bool {
        self.received_at.elapsed() < REPORT_LIFETIME
    }
}

#[derive(Default)]
pub struct RecordHolders(Mutex<BTreeMap<NodeName, Report>>);

impl RecordHolders {
    pub fn record_report(&self, node: &str, report: &PositionReport) {
        let PositionReport { lacks_records, lacks_old_records, .. } = *report;
        self.0.lock().insert(node.into(), Report { lacks_records, lacks_old_records, received_at: Instant::now() });
    }

    /// Fails while an aggregator fetches records that no two failure domains have without the node `leaving`.
    pub fn check_copies(&self, state: &ClusterState, leaving: Option<&str>) -> Result<()> {
        let reports = self.0.lock();
        let current = state.iterate_nodes().filter(|spec| reports.get(&spec.name).is_some_and(Report::is_current));
        let (fetching, holders): (Vec<_>, Vec<_>) = current.partition(|spec| reports[&spec.name].lacks_records);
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

    /// Fails while `leaving` is the only aggregator that has fetched the old records, and another one fetches them.
    pub fn check_old_records(&self, state: &ClusterState, leaving: &str) -> Result<()> {
        let reports = self.0.lock();
        let current = state.iterate_nodes().filter(|spec| reports.get(&spec.name).is_some_and(Report::is_current));
        let (fetching, holders): (Vec<_>, Vec<_>) = current.partition(|spec| reports[&spec.name].lacks_old_records);
        let is_last_holder = matches!(holders[..], [holder] if holder.name == leaving);
        let Some(spec) = fetching.first().filter(|_| is_last_holder) else { return Ok(()) };
        let message = format!(
            "{} is fetching old records of rounds and actions, which only {leaving} has; repeat the command later",
            spec.name
        );
        Err(Error::new(ErrorCode::Overloaded, message))
    }
}
