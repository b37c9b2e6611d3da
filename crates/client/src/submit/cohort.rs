//! Refuses, before the offer, a round whose result could have values of fewer sites than `SubmitOptions::min_cohort`.

use glob::Pattern;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::feature_version::FeatureVersion;
use shardfold_core::layout::{LaneType, TensorSpec};
use shardfold_core::protocol::control::Request;
use shardfold_core::protocol::view::RoundView;

use super::SubmitOptions;
use crate::client::Client;

/// These are copied in every model, so an operator cannot select them.
const ALWAYS_COPIED_DTYPES: [&str; 2] = ["I64", "BOOL"];

fn parse_pattern(glob: &String) -> Result<Pattern> {
    let build_error = |error| Error::new(ErrorCode::InvalidArgument, format!("allow_copied={glob:?}: {error}"));
    Pattern::new(glob).map_err(build_error)
}

impl Client {
    pub(super) async fn check_cohort(&self, view: &RoundView, options: &SubmitOptions) -> Result<()> {
        let patterns: Vec<_> = options.allowed_copy_globs.iter().map(parse_pattern).collect::<Result<_>>()?;
        let Some(min_cohort) = options.min_cohort else { return Ok(()) };
        let &RoundView { round, min_sites, .. } = view;
        let build_error = |cause: String, remedy: &str| {
            let message = format!("{cause}, so no offer was made; run `shardfold round decline {round}`, {remedy}");
            Err(Error::new(ErrorCode::SmallCohort, message))
        };
        if min_sites < min_cohort.get() {
            let cause = format!("round {round} has min_sites={min_sites}, which is below min_cohort={min_cohort}");
            return build_error(cause, "and ask the operator for a higher --min-sites");
        }
        let vector = self.get_vector().await?;
        if min_cohort.get() > 1 && vector.segments.iter().any(|segment| segment.lane_type == LaneType::Byte) {
            let is_exposed = |tensor: &&TensorSpec| {
                tensor.lane_type == LaneType::Byte
                    && !ALWAYS_COPIED_DTYPES.contains(&tensor.dtype.as_str())
                    && !patterns.iter().any(|pattern| pattern.matches(&tensor.name))
            };
            let layout = self.get_layout().await?;
            if let exposed @ [TensorSpec { name, .. }, ..] = &*Vec::from_iter(layout.tensors.iter().filter(is_exposed))
            {
                let cause = format!(
                    "round {round} copies {} of the tensors from one site, such as {name:?}, although min_cohort={min_cohort}",
                    exposed.len()
                );
                return build_error(cause, "or permit them with --allow-copied GLOB (allow_copied=[GLOB] in Python)");
            }
        }
        // An earlier release would skip the value, and could compute masks from fewer sites.
        self.call(Request::CheckFeatureVersion(FeatureVersion::V7)).await.map(drop)
    }
}
