//! What an operator may do. The role is a part of its certificate, so no restore of the coordinators can widen it, and
//! aggregators check it without the replicated state.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Each role includes the rights of the lower ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperatorRole {
    /// Reads results, records and the status, and attaches metrics to a committed round.
    Reader,
    /// Opens, changes, publishes and archives rounds.
    Rounds,
    /// The role of every certificate that names none.
    #[default]
    Admin,
}

impl OperatorRole {
    pub fn is_admin(&self) -> bool {
        *self == Self::Admin
    }
}

impl fmt::Display for OperatorRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for OperatorRole {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let role = [Self::Reader, Self::Rounds, Self::Admin].into_iter().find(|role| role.to_string() == text);
        role.ok_or("expected admin, rounds or reader")
    }
}
