//! Detects that the coordinators run on an old copy of their state, and recovers what the aggregators have seen since.
//!
//! | Stage | Modules |
//! |---|---|
//! | Naming the states of a log, in `Timelines` | `timeline`, `terms`, `lineage` |
//! | Comparing them with the aggregators' | `position_reports` |
//! | Adding a lost log's rounds | `imports`, `undeletion`, `openings` |
//! | Merging the rest of its state | `recovery`, `setting_changes`, `causality`, `merged_nodes`, `lost_revocations` |
//! | Going on without some aggregators | `skipped_log` |

pub(super) mod causality;
#[cfg(test)]
mod causality_tests;
mod imports;
pub(super) mod lineage;
pub(super) mod lost_revocations;
#[cfg(test)]
pub(crate) mod merge_tests;
mod merged_nodes;
mod openings;
pub(super) mod position_reports;
pub(super) mod recovery;
pub(super) mod setting_changes;
mod skipped_log;
mod terms;
pub(super) mod timeline;
mod undeletion;
