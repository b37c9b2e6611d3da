//! Applies the log entries that change settings.

use super::{ClusterState, Command};
use crate::error::Result;
use crate::settings::SettingValue;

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
    use serde::Deserialize;
    use serde_json::json;

    use super::*;
    use crate::cluster::tests::Fixture;
    use crate::constant::Constant;
    use crate::error::ErrorCode;
    use crate::feature_version::FeatureVersion;
    use crate::settings::ClusterSettings;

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
