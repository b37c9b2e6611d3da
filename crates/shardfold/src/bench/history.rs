//! Writes what a share's clients sent and were told, in the format of `tests/faults/history.py`.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde_json::{Value, json};
use shardfold_client::Client;
use shardfold_config::build_file_error;
use shardfold_core::error::{Error, Result};
use shardfold_core::ids::SiteId;
use shardfold_core::protocol::view::RoundView;
use shardfold_simulator::workload::{SiteFault, SitePlan};

use crate::output::format_variant;

/// One timed round, as one share saw it.
pub struct RoundHistory {
    pub view: RoundView,
    pub data_seed: u64,
    pub outcomes: Vec<(SiteId, Option<Error>)>,
    /// Before the round was opened or joined.
    pub started_at: SystemTime,
    /// After every site of the share had its answer.
    pub ended_at: SystemTime,
}

pub struct HistoryFile {
    path: PathBuf,
    file: File,
}

impl RoundHistory {
    fn add_times(&self, mut record: Value) -> Value {
        for (key, time) in [("start", self.started_at), ("end", self.ended_at)] {
            record[key] = json!(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs_f64());
        }
        record
    }
}

impl HistoryFile {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).map_err(|error| build_file_error("create", path, error))?;
        Ok(Self { path: path.to_owned(), file })
    }

    fn write_record(&self, record: Value) -> Result<()> {
        let line = format!("{record}\n");
        (&self.file).write_all(line.as_bytes()).map_err(|error| build_file_error("write", &self.path, error))
    }

    /// `plans` has every site, in ID order from 1. A stall or a restart is not recorded, so it excuses no drop.
    pub fn record_sites(&self, history: &RoundHistory, plans: &[SitePlan]) -> Result<()> {
        let round = history.view.round;
        for (site, error) in &history.outcomes {
            let plan = &plans[site.0 as usize - 1];
            let exit_code = error.as_ref().map_or(0, |error| error.code.get_exit_code());
            let message = error.as_ref().map(|error| format!("{}: {}", format_variant(&error.code), error.message));
            self.write_record(history.add_times(json!({
                "type": "Submit", "round": round, "site": site, "update_seed": history.data_seed, "weight": plan.weight,
                "until": "committed", "exit_code": exit_code, "message": message.unwrap_or_default(),
            })))?;
            if matches!(plan.fault, Some(SiteFault::Dropout { .. })) {
                let mut fault =
                    history.add_times(json!({"type": "SiteFault", "kind": "freeze", "round": round, "site": site}));
                fault["end"] = Value::Null;
                self.write_record(fault)?;
            }
        }
        Ok(())
    }

    /// Records the operator's part. `problems` are those of the comparison with the reference.
    pub async fn record_operator(&self, operator: &Client, history: &RoundHistory, problems: &[String]) -> Result<()> {
        let RoundView { round, state, invited, min_sites, offered, accepted, refused, .. } = &history.view;
        let records = [
            json!({"type": "Open", "round": round, "sites": invited, "min_sites": min_sites}),
            json!({
                "type": "Observation", "round": round, "state": state, "offered": offered, "accepted": accepted,
                "refused": refused,
            }),
        ];
        records.into_iter().try_for_each(|record| self.write_record(history.add_times(record)))?;
        self.write_record(json!({"type": "Verification", "round": round, "problems": problems}))?;

        let nodes = operator.list_nodes().await?;
        let aggregators = nodes.iter().filter_map(|node| Some((&node.name, node.resources.as_ref()?)));
        for (name, resources) in aggregators.clone() {
            self.write_record(json!({"type": "MemoryPeak", "node": name, "peak_bytes": resources.peak_memory_bytes}))?;
        }
        let (settings, vector) = (operator.get_directory().await?.1, operator.get_vector().await?);
        self.write_record(json!({
            "type": "Settings",
            "element_count": vector.segments.iter().map(|segment| segment.lane_count).sum::<u64>(),
            "memory_limit_bytes": aggregators.map(|(_, resources)| resources.memory_limit_bytes).max(),
            "site_timeout_seconds": settings.site_timeout_ms as f64 / 1000.0,
            "keep_rounds": settings.keep_rounds.unwrap_or(u32::MAX),
        }))
    }
}
