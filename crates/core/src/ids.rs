//! Identifier types. Each is distinct, so that one cannot be passed for another.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident($inner:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

define_id!(
    /// A round number. Rounds count from 1 and a number is never reused. A recovery can skip 10^12 numbers, so no code
    /// may iterate over a range of them.
    RoundId(u64)
);
define_id!(
    /// A site number. Numeric order is the order of addition.
    SiteId(u64)
);
define_id!(
    /// The index of a slice of the vector, from 0.
    SliceIndex(u32)
);
define_id!(
    /// A random number that names one data directory. An emptied directory gets a new one.
    DiskId(u64)
);
define_id!(
    /// The index of the last applied log entry, which orders all replicated states.
    Version(u64)
);
define_id!(
    /// Names one aggregator process: the version of the log entry that registered it.
    Incarnation(u64)
);
define_id!(
    /// A random number that names the log entries from one restart of all coordinators to the next.
    TimelineId(u64)
);

/// A compressed set of round numbers.
pub type RoundSet = roaring::RoaringTreemap;

/// The name of a coordinator or aggregator, such as `aggregator-0`.
pub type NodeName = String;

/// A time in milliseconds since the Unix epoch.
pub type UnixMillis = u64;

/// One aggregator process on one disk.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Holder {
    pub node: NodeName,
    pub disk: DiskId,
    pub incarnation: Incarnation,
}
