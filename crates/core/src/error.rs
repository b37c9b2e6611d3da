//! The error that crosses the wire and reaches users: a stable reason code and a message.

use serde::{Deserialize, Serialize};

/// A stable reason code. It is stored and sent by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// A bad option, weight or configuration value.
    InvalidArgument,
    /// A file that is missing, unreadable or malformed, or an output that cannot be written.
    InvalidFile,
    /// Tensor names, shapes or dtypes differ from the model's.
    LayoutMismatch,
    /// NaN, infinity or a weighted value above 2^100.
    InvalidValue,
    /// The update equals its base, or is a delta of zeros. Only a client creates this code.
    UnchangedUpdate,
    /// The round, site or node does not exist.
    NotFound,
    /// The offer came after the cutoff.
    Late,
    /// The site already offered a different update in this round, or the request contradicts the current state.
    Conflict,
    /// The identity may not make this request, or is revoked.
    Unauthorized,
    NotInvited,
    /// The update was not trained from a base that the round accepts.
    StaleBase,
    /// The weight is above the site's `max_weight`.
    WeightLimit,
    /// The update's norm or largest magnitude is above the operator's limit.
    ValueLimit,
    /// The site declared weights and the round takes deltas, or the reverse.
    UpdateKindMismatch,
    /// The round's `min_sites` is below the site's `min_cohort`. Only a client creates this code.
    SmallCohort,
    Declined,
    /// Dropped: the site sent nothing for `site_timeout`.
    DroppedSilent,
    /// Dropped: the site is much slower than the others, or limits its own rate, and cannot meet the deadline.
    DroppedSlow,
    /// Dropped: the upload outlasted the deadline and the overtime. The cause may be the site or the cluster.
    DroppedOvertime,
    /// Dropped: the site's bytes do not match its offer, or hold an invalid value.
    DroppedBadData,
    /// Dropped: the site cannot reach an aggregator that other sites reach.
    DroppedUnreachable,
    /// The round was deleted, or is older than the kept history.
    Expired,
    /// The round exists and has not committed yet.
    NotCommitted,
    /// Another round is still running.
    RoundInProgress,
    DiskFull,
    Aborted,
    /// No leader or holder answered, or the outcome is unknown.
    Unavailable,
    Overloaded,
    /// `verify` found a difference.
    VerificationFailed,
    /// Every aggregator that held a slice of the round was removed.
    DataLost,
    /// One side's release is too old for the other side or for the request.
    UpgradeRequired,
    /// A code of a later release. The message still explains it.
    #[serde(other)]
    Other,
}

impl ErrorCode {
    /// Returns the process exit code that docs/commands.md lists.
    pub fn get_exit_code(self) -> u8 {
        match self {
            Self::VerificationFailed => 1,
            Self::InvalidArgument
            | Self::InvalidFile
            | Self::LayoutMismatch
            | Self::InvalidValue
            | Self::UnchangedUpdate => 2,
            Self::Aborted => 4,
            Self::Unavailable | Self::Overloaded => 5,
            _ => 3,
        }
    }

    /// Returns whether the request has no outcome yet, so that a call repeats it.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::Unavailable | Self::Overloaded)
    }

    /// Returns whether the same request can succeed later.
    pub fn is_retryable(self) -> bool {
        matches!(self, Self::Unavailable | Self::Overloaded | Self::NotCommitted | Self::RoundInProgress)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub code: ErrorCode,
    pub message: String,
}

impl Error {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }
}

pub type Result<T> = std::result::Result<T, Error>;

/// Returns an `InvalidArgument` error with `message` unless `condition` holds.
pub(crate) fn check_argument(condition: bool, message: impl FnOnce() -> String) -> Result<()> {
    if condition { Ok(()) } else { Err(Error::new(ErrorCode::InvalidArgument, message())) }
}
