//! Which log entries get a permanent record, and what it says.

use serde_json::Value;

use super::Command;
use crate::identity::Identity;
use crate::ids::{UnixMillis, Version};
use crate::protocol::records::ActionRecord;

/// Parameters that are secret, internal, or as large as a model's list of tensors or a recovered state.
const OMITTED_KEYS: [&str; 5] = ["secret_hash", "checked_at", "layout", "segments", "source"];

fn remove_omitted_keys(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(remove_omitted_keys),
        Value::Object(fields) => {
            fields.retain(|key, _| !OMITTED_KEYS.contains(&key.as_str()));
            fields.values_mut().for_each(remove_omitted_keys);
        }
        _ => {}
    }
}

impl Command {
    /// Returns the record of this entry, without its outcome. What sites and nodes do in a round is in the round's.
    pub fn build_action(&self, version: Version, time_ms: UnixMillis, caller: Identity) -> Option<ActionRecord> {
        let is_recorded = match self {
            Self::Enroll { .. } | Self::ExpireRounds(_) => true,
            Self::Offer { .. } | Self::RecordCertificate(_) => false,
            _ => !caller.is_node() && !matches!(caller, Identity::Site { .. }),
        };
        if !is_recorded {
            return None;
        }
        let encoded = match self {
            Self::Timeline(command) => serde_json::to_value(command),
            Self::ChangeAccess { change, .. } => serde_json::to_value(change),
            _ => serde_json::to_value(self),
        };
        let (name, mut parameters) = match encoded.ok()? {
            Value::Object(variant) => variant.into_iter().next()?,
            name => (name.as_str()?.to_owned(), Value::Null),
        };
        remove_omitted_keys(&mut parameters);
        let action = heck::AsSnakeCase(name).to_string();
        Some(ActionRecord { version, time_ms, caller: caller.to_string(), action, parameters, error: None })
    }
}
