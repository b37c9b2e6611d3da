//! The results of the latest tagged requests, with which each request is applied at most once.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::{ClusterState, Command, FeatureVersion, Outcome};
use crate::error::{Error, ErrorCode, Result};
use crate::ids::{UnixMillis, Version};
use crate::protocol::control::RequestTag;

pub(crate) const MAX_RESULT_COUNT: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RequestResults {
    /// Oldest first.
    records: VecDeque<RequestResult>,
    /// When the newest of the evicted requests was applied, on the cluster clock.
    evicted_at_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct RequestResult {
    id: u64,
    /// On the cluster clock.
    applied_at_ms: u64,
    result: Result<Outcome>,
}

impl ClusterState {
    /// Returns the reply to an attempt that must not be applied, because an earlier one was or may have been.
    pub fn find_request_result(&self, tag: RequestTag, now_ms: UnixMillis) -> Option<Result<Outcome>> {
        let RequestResults { records, evicted_at_ms } = &self.request_results;
        if let Some(record) = records.iter().rfind(|record| record.id == tag.id) {
            return Some(record.result.clone());
        }
        let first_sent_at_ms = now_ms.saturating_add_signed(-self.clock_offset_ms).saturating_sub(tag.age_ms);
        (Some(first_sent_at_ms) <= *evicted_at_ms).then(|| {
            let message = format!(
                "the outcome is unknown, because over {MAX_RESULT_COUNT} changes have followed the first attempt"
            );
            Err(Error::new(ErrorCode::Unavailable, message))
        })
    }

    /// Like `apply`, for an entry that may repeat an earlier one with the same `tag`. It then changes only the version.
    pub fn apply_request(
        &mut self,
        version: Version,
        now_ms: UnixMillis,
        command: Command,
        tag: Option<RequestTag>,
    ) -> Result<Outcome> {
        let Some(tag) = tag.filter(|_| self.has_feature_version(FeatureVersion::V4)) else {
            return self.apply(version, now_ms, command);
        };
        if let Some(result) = self.find_request_result(tag, now_ms) {
            (self.version, self.applied_at_ms) = (version, now_ms);
            return result;
        }
        let result = self.apply(version, now_ms, command);
        if !result.as_ref().is_err_and(|error| error.code.is_transient()) {
            let applied_at_ms = self.get_applied_cluster_time();
            let RequestResults { records, evicted_at_ms } = &mut self.request_results;
            records.push_back(RequestResult { id: tag.id, applied_at_ms, result: result.clone() });
            if records.len() > MAX_RESULT_COUNT {
                *evicted_at_ms = records.pop_front().map(|record| record.applied_at_ms);
            }
        }
        result
    }
}
