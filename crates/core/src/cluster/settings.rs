//! The settings that `settings set` changes.
//!
//! A setting is one row of the table below, with an arm in `SettingValue::check_range` if some values are invalid.
//! `Command::ChangeSettings` changes any of them, and `setting_changes` merges each by the last change of its name.

use serde::{Deserialize, Serialize};

use super::{ClusterState, Command, FeatureVersion, check_argument};
use crate::error::Result;
use crate::statistics::Statistic;
use crate::step::Constant;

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
        pub(super) enum SettingName {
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
            pub(super) fn into_values(self) -> impl Iterator<Item = SettingValue> {
                [$(SettingValue::$variant(self.$field),)*].into_iter()
            }

            pub(super) fn set_value(&mut self, value: SettingValue) {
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
            pub(super) fn get_name(&self) -> SettingName {
                match self {
                    $(Self::$variant(_) => SettingName::$variant,)*
                }
            }

            pub(super) fn get_feature_version(&self) -> FeatureVersion {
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
    /// An offer without a content proof is refused, and no pass is rebased.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    IsContentProofRequired(V6) => is_content_proof_required: bool = false,
    /// An update whose norm exceeds the median by more than this factor is refused, from feature version 7.
    MaxNormRatio(V7) => max_norm_ratio: Option<Constant> = Some(Constant(100.0)),
}

impl SettingValue {
    pub(super) fn from_update_limit(statistic: Statistic, limit: Option<Constant>) -> Self {
        match statistic {
            Statistic::Norm => Self::MaxNorm(limit),
            Statistic::MaxMagnitude => Self::MaxMagnitude(limit),
        }
    }

    fn check_range(&self) -> Result<()> {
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
            _ => Ok(()),
        }
    }
}

impl Command {
    /// Returns the values that this entry sets. The commands besides `ChangeSettings` precede feature version 7.
    pub(super) fn list_setting_values(&self) -> Vec<SettingValue> {
        match *self {
            Self::ChangeSettings(ref values) => values.clone(),
            Self::SetSettings { site_timeout_ms, keep_rounds } => {
                let site_timeout = site_timeout_ms.map(SettingValue::SiteTimeoutMs);
                site_timeout.into_iter().chain(keep_rounds.map(SettingValue::KeepRounds)).collect()
            }
            Self::SetUpdateLimit { statistic, limit } => vec![SettingValue::from_update_limit(statistic, limit)],
            Self::SetContentProof { is_required } => vec![SettingValue::IsContentProofRequired(is_required)],
            _ => Vec::new(),
        }
    }
}

impl ClusterState {
    /// Sets all of `values` or, if one is out of range, none.
    pub(super) fn change_settings(&mut self, values: Vec<SettingValue>) -> Result<()> {
        values.iter().try_for_each(SettingValue::check_range)?;
        values.into_iter().for_each(|value| self.settings.set_value(value));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::cluster::tests::Fixture;
    use crate::error::ErrorCode;

    #[test]
    fn value_is_encoded_under_the_name_of_its_field() {
        let settings = ClusterSettings { is_content_proof_required: true, ..Default::default() };
        let map = json!(settings);
        for value in settings.into_values() {
            let name = value.get_name().get_field_name();
            assert_eq!(json!(value), json!({ name: map[name] }));
        }
    }

    #[test]
    fn missing_setting_has_its_default_and_a_removed_limit_stays_removed() {
        let decode_ratio = |map| ClusterSettings::deserialize(map).unwrap().max_norm_ratio;
        assert_eq!(decode_ratio(json!({"site_timeout_ms": 1, "keep_rounds": 2})), Some(Constant(100.0)));
        assert_eq!(decode_ratio(json!(ClusterSettings { max_norm_ratio: None, ..Default::default() })), None);
    }

    #[test]
    fn value_out_of_range_refuses_the_whole_change() {
        let mut fixture = Fixture::new(1, 2, 1);
        let expected = fixture.state.settings.clone();
        for ratio in [1.0, f32::INFINITY, f32::NAN] {
            let values = vec![SettingValue::KeepRounds(Some(5)), SettingValue::MaxNormRatio(Some(Constant(ratio)))];
            assert_eq!(fixture.apply(Command::ChangeSettings(values)).unwrap_err().code, ErrorCode::InvalidArgument);
            assert_eq!(fixture.state.settings, expected);
        }
    }

    #[test]
    fn change_needs_feature_version_7() {
        let (mut state, command) =
            (Fixture::new(1, 2, 1).state, Command::ChangeSettings(vec![SettingValue::KeepRounds(None)]));
        assert_eq!(state.check_feature_version(&command), Ok(()));
        state.feature_version = FeatureVersion::V6;
        assert_eq!(state.check_feature_version(&command).unwrap_err().code, ErrorCode::UpgradeRequired);
    }
}
