//! The settings that `settings set` changes.
//!
//! A setting is one row of the table below, with an arm in `SettingValue::check_range` if some values are invalid.
//! `Command::ChangeSettings` changes any of them, and `cluster::restore` merges each by the last change of its name.

use serde::{Deserialize, Serialize};

use crate::constant::Constant;
use crate::error::{Result, check_argument};
use crate::feature_version::FeatureVersion;
use crate::statistics::Statistic;

/// A sum is accepted with this many copies.
pub const MIN_COPY_COUNT: usize = 2;
pub const MAX_COPY_COUNT: usize = 3;

/// Each row is `Variant(feature version) => field: type = default`.
macro_rules! define_settings {
    ($($(#[$attribute:meta])* $variant:ident($version:ident) => $field:ident: $type:ty = $default:expr,)*) => {
        /// Stored and sent as a map by field name. A setting that the writing release lacked has its default.
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(default)]
        pub struct ClusterSettings {
            $($(#[$attribute])* pub $field: $type,)*
        }

        #[derive(Clone, Copy)]
        pub(crate) enum SettingName {
            $($variant,)*
        }

        /// One entry of `ClusterSettings`.
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum SettingValue {
            $($variant($type),)*
        }

        impl Default for ClusterSettings {
            fn default() -> Self {
                Self { $($field: $default,)* }
            }
        }

        impl ClusterSettings {
            pub(crate) fn into_values(self) -> impl Iterator<Item = SettingValue> {
                [$(SettingValue::$variant(self.$field),)*].into_iter()
            }

            pub(crate) fn set_value(&mut self, value: SettingValue) {
                match value {
                    $(SettingValue::$variant(value) => self.$field = value,)*
                }
            }
        }

        impl SettingName {
            pub fn get_field_name(self) -> &'static str {
                match self {
                    $(Self::$variant => stringify!($field),)*
                }
            }
        }

        impl SettingValue {
            pub(crate) fn get_name(&self) -> SettingName {
                match self {
                    $(Self::$variant(_) => SettingName::$variant,)*
                }
            }

            pub(crate) fn get_feature_version(&self) -> FeatureVersion {
                match self {
                    $(Self::$variant(_) => FeatureVersion::$version,)*
                }
            }
        }
    };
}

define_settings! {
    SiteTimeoutMs(BASELINE) => site_timeout_ms: u64 = 0,
    /// How many committed rounds to keep. `None` keeps all.
    KeepRounds(BASELINE) => keep_rounds: Option<u32> = None,
    /// An offer with a larger norm is refused.
    MaxNorm(BASELINE) => max_norm: Option<Constant> = None,
    /// An offer with a larger absolute value is refused.
    MaxMagnitude(BASELINE) => max_magnitude: Option<Constant> = None,
    /// An offer without a content proof is refused, and no pass is rebased. It is off because aggregators then hash every
    /// upload: turn it on if a site may send other bytes than it offered. See journal/upload-hashing.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    IsContentProofRequired(V6) => is_content_proof_required: bool = false,
    /// An update whose norm exceeds the median by more than this factor is refused, from feature version 7.
    MaxNormRatio(V7) => max_norm_ratio: Option<Constant> = Some(Constant(100.0)),
    /// In how many failure domains a kept round is stored, if the cluster has that many and their disks have space.
    Copies(V7) => copies: usize = MAX_COPY_COUNT,
    /// Which results a site may download. `Contributors` keeps the model from sites that do not train it. It is off because
    /// sites of 0.6.0 may read any round: turn it on if not every enrolled site may. See journal/access-rules.md.
    ReadAccess(V7) => read_access: ReadAccess = ReadAccess::All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadAccess {
    All,
    /// Those that include its update, and those that it is invited to train from.
    Contributors,
}

impl SettingValue {
    pub(crate) fn from_update_limit(statistic: Statistic, limit: Option<Constant>) -> Self {
        match statistic {
            Statistic::Norm => Self::MaxNorm(limit),
            Statistic::MaxMagnitude => Self::MaxMagnitude(limit),
        }
    }

    pub(crate) fn check_range(&self) -> Result<()> {
        let check_limit = |name: String, Constant(limit), bound: f32| {
            check_argument(limit > bound && limit.is_finite(), || {
                format!("{name} is {limit:?} as a float32, but must be finite and above {bound}")
            })
        };
        let check_update_limit =
            |statistic: Statistic, limit| check_limit(format!("the limit of the {statistic}"), limit, 0.0);
        match *self {
            Self::SiteTimeoutMs(timeout_ms) => check_argument(timeout_ms > 0, || "site_timeout must be above 0".into()),
            Self::KeepRounds(Some(count)) => check_argument(count > 0, || "keep_rounds must be at least 1".into()),
            Self::MaxNorm(Some(limit)) => check_update_limit(Statistic::Norm, limit),
            Self::MaxMagnitude(Some(limit)) => check_update_limit(Statistic::MaxMagnitude, limit),
            Self::MaxNormRatio(Some(ratio)) => check_limit("max_norm_ratio".into(), ratio, 1.0),
            Self::Copies(count) => check_argument((MIN_COPY_COUNT..=MAX_COPY_COUNT).contains(&count), || {
                format!("copies is {count}, but must be {MIN_COPY_COUNT} or {MAX_COPY_COUNT}")
            }),
            _ => Ok(()),
        }
    }
}
