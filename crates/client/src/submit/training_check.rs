//! Refuses, before its offer, an update that was evidently not trained, or whose copied tensors are deltas.

use std::sync::Arc;

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::RoundId;
use shardfold_core::layout::LaneType;
use shardfold_core::protocol::view::RoundView;
use shardfold_core::update_kind::UpdateKind;

use super::base_comparison::BaseComparison;
use super::{PreparedUpdate, SubmitOptions};
use crate::client::Client;
use crate::source::RangeSource;

pub(super) const OPTION_NAME: &str = "--allow-unchanged (allow_unchanged=True in Python)";

/// What is known before the update is read. The default refuses nothing.
#[derive(Default)]
pub(super) struct TrainingCheck {
    pub comparison: Option<Arc<BaseComparison>>,
    is_delta: bool,
    /// Why a copied tensor looks like a difference.
    differenced_tensor: Option<String>,
}

/// Returns whether the round refuses the declared kind or base, which is then the error to report.
fn is_declaration_refused(view: &RoundView, options: &SubmitOptions) -> bool {
    let is_valid_base = |base: RoundId| view.base == Some(base) || view.stale_bases.contains(&base);
    options.updates.is_some_and(|kind| kind != view.updates)
        || view.base.is_some() && !options.base.is_some_and(is_valid_base)
}

impl Client {
    /// `view` is an open round in which the site has not offered.
    pub(super) async fn start_training_check(
        &self,
        view: &RoundView,
        source: Arc<dyn RangeSource>,
        options: &SubmitOptions,
    ) -> Result<TrainingCheck> {
        let mut check = TrainingCheck::default();
        let has_averaged_lanes = self.get_vector().await?.segments.iter().any(|run| run.lane_type != LaneType::Byte);
        if !has_averaged_lanes || is_declaration_refused(view, options) {
            return Ok(check);
        }
        check.is_delta = view.updates == UpdateKind::Deltas;
        if !check.is_delta && !options.is_unchanged_allowed && view.round > RoundId(1) {
            check.comparison = Some(Arc::new(self.start_base_comparison(view.round, options.base).await?));
        }
        // Without an optimizer the result is a delta too, to which the zeros may belong.
        if let Some(base) =
            options.base.filter(|_| check.is_delta && view.optimizer.is_some() && !options.has_copied_values)
        {
            check.differenced_tensor =
                self.find_differenced_tensor(source, base, !options.is_unchanged_allowed).await?;
        }
        Ok(check)
    }

    /// Every rank calls this once `check.comparison` has received the bytes of `update`.
    pub(super) async fn finish_training_check(
        &self,
        check: TrainingCheck,
        update: &PreparedUpdate,
        options: &SubmitOptions,
    ) -> Result<()> {
        let is_zero_delta =
            check.is_delta && update.offer.statistics.is_some_and(|statistics| statistics.max_magnitude.0 == 0.0);
        let differenced_tensors = self.gather_rank_values(check.differenced_tensor).await?;
        // A site that sends only zeros needs the option, and has not meant to erase the tensor.
        if let Some(cause) = differenced_tensors.into_iter().flatten().next()
            && (is_zero_delta || !options.is_unchanged_allowed)
        {
            let exception =
                if is_zero_delta { String::new() } else { format!(". If that is its value, pass {OPTION_NAME}") };
            let message = format!(
                "{cause}. A copied tensor replaces the model's, so submit its value instead of a difference, also among \
                 deltas{exception}"
            );
            return Err(Error::new(ErrorCode::InvalidValue, message));
        }
        let equal_rounds = self.find_equal_rounds(check.comparison.clone(), &update.source).await?;
        let cause = match equal_rounds.first() {
            _ if options.is_unchanged_allowed => return Ok(()),
            _ if is_zero_delta => "the delta is zero in every averaged tensor".into(),
            Some(round) => format!("the update equals round {round} in every averaged value that can be compared"),
            None => return Ok(()),
        };
        let message = format!(
            "{cause}, so it was not trained. Submit the file or tensors that training wrote, not an earlier save or copy. \
             To skip the round, decline it; to submit the update as it is, pass {OPTION_NAME}"
        );
        Err(Error::new(ErrorCode::UnchangedUpdate, message))
    }
}
