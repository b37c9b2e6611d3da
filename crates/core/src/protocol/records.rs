//! The permanent records, as `audit` exports them. The field names are the keys of its JSON output.

use serde::{Deserialize, Serialize};

use crate::error::Error;
use crate::identity::Identity;
use crate::ids::{UnixMillis, Version};

/// A logged request of an operator, an enrollment, or a deletion by `keep_rounds`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActionRecord {
    pub version: Version,
    pub time_ms: UnixMillis,
    pub caller: Identity,
    /// The name of the log entry, such as `revoke_site`.
    pub action: String,
    pub parameters: serde_json::Value,
    /// Why the action had no effect.
    pub error: Option<Error>,
}
