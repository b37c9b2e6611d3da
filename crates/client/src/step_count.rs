//! Counts the steps in a round's Adam state, which a bias correction needs.

use std::sync::Arc;

use parking_lot::Mutex;
use shardfold_core::error::{ErrorCode, Result};
use shardfold_core::ids::{RoundId, UnixMillis};
use shardfold_core::step::Algorithm;

use crate::client::Client;

/// The last round that was counted, with its opening time because a restore can reuse a number, and its count.
pub(crate) type StepCountCache = Arc<Mutex<Option<((RoundId, UnixMillis), u64)>>>;

impl Client {
    /// Follows the bases of `round` back to the first Adam step, or to a round without a record.
    pub async fn count_adam_steps(&self, round: RoundId) -> Result<u64> {
        let mut view = self.get_round(round).await?;
        let (key, cached, mut step_count) = ((round, view.opened_at_ms), *self.step_count.lock(), 0u64);
        loop {
            if let Some((_, count)) = cached.filter(|(key, _)| *key == (view.round, view.opened_at_ms)) {
                step_count = step_count.saturating_add(count);
                break;
            }
            let is_adam = view.optimizer.is_some_and(|optimizer| matches!(optimizer.algorithm, Algorithm::Adam { .. }));
            step_count = step_count.saturating_add(if is_adam { 1 } else { view.imported_step_count });
            let Some(base) = view.base.filter(|_| is_adam || view.is_rollback) else { break };
            view = match self.get_round(base).await {
                Err(error) if error.code == ErrorCode::Expired => break,
                result => result?,
            };
        }
        *self.step_count.lock() = Some((key, step_count));
        Ok(step_count)
    }
}
