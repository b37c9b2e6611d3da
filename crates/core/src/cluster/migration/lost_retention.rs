//! Repairs a `keep_rounds` of `all` that only the leader of release 0.1.0 applied.
//!
//! That release encoded `all` like an unchanged setting, in the log and between coordinators. Its entries keep that
//! effect, and the first leader of a later release logs `all` again before retention runs.

use crate::cluster::{ClusterState, Command, TimelineCommand};
use crate::ids::TimelineId;
use crate::settings::SettingValue;

impl ClusterState {
    /// Collects the evidence in `command`, which is about to be applied.
    pub(in crate::cluster) fn track_lost_retention(&mut self, command: &Command) {
        // Every later release begins a timeline before it serves.
        let is_first_release = !self.is_upgraded() && self.timelines.current == TimelineId::default();
        let get_kept_count = |value: &_| if let &SettingValue::KeepRounds(count) = value { Some(count) } else { None };
        match command {
            _ if let Some(count) = command.list_setting_values().iter().find_map(get_kept_count) => {
                self.may_keep_all_rounds &= count == Some(0);
            }
            Command::ExpireRounds(_) => self.may_keep_all_rounds = false,
            Command::SetSettings { .. } if is_first_release => self.may_keep_all_rounds = true,
            Command::Timeline(TimelineCommand::Recover(recovery))
                if recovery.source.as_ref().is_some_and(|(_, configuration)| configuration.has_retention_change()) =>
            {
                self.may_keep_all_rounds = false;
            }
            // A snapshot hides the entry, but not the rounds that the leader kept because of it.
            Command::Timeline(_) if is_first_release => {
                self.may_keep_all_rounds |= !self.list_expirable_rounds(1, |_| true).is_empty();
            }
            _ => {}
        }
    }

    /// Returns the entry that a leader must log before it serves, if any.
    pub fn plan_retention_repair(&self) -> Option<Command> {
        (self.may_keep_all_rounds && self.settings.keep_rounds.is_some())
            .then_some(Command::SetSettings { site_timeout_ms: None, keep_rounds: Some(None) })
    }
}
