//! Counts the steps in a round's Adam state, which a bias correction needs.

use shardfold_core::error::{ErrorCode, Result};
use shardfold_core::ids::RoundId;
use shardfold_core::step::Algorithm;

use crate::client::Client;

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
