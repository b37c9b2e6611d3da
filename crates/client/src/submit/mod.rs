//! Submitting an update: validate and checksum, offer, then serve the aggregators until the outcome is known.

mod base_comparison;
mod block_tags;
mod blocking_reads;
mod cohort;
mod compared_results;
mod connection;
mod copied_tensors;
mod digest_cache;
mod encoder;
mod metadata;
mod nh;
mod payload;
mod prefetch;
mod prepare;
mod publish;
mod session;
mod tag_list;
mod training_check;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shardfold_core::chain::Offer;
use shardfold_core::cluster::OfferLimits;
use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::ids::{RoundId, SiteId};
use shardfold_core::metrics::{MetricValues, check_metrics};
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::report::SiteReport;
use shardfold_core::protocol::view::{RoundState, RoundView, SiteOutcome, SiteView};
use shardfold_core::update_kind::{UpdateDtype, UpdateKind};
use tokio::sync::OnceCell;

pub use self::prepare::PreparedUpdate;
use self::prepare::check_weight;
pub(crate) use self::prepare::{build_digest_tree, scan_update};
pub use self::publish::ModelChange;
use self::training_check::TrainingCheck;
use crate::client::Client;
use crate::files::check_latest_save;
use crate::parallel::run_blocking;
use crate::progress::Progress;
use crate::source::{RangeSource, Update};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Until {
    Accepted,
    #[default]
    Committed,
}

#[derive(Clone)]
pub struct SubmitOptions {
    pub weight: u64,
    /// The round that the update was trained from.
    pub base: Option<RoundId>,
    /// What the update is. A round that takes the other kind refuses it.
    pub updates: Option<UpdateKind>,
    /// `submit` offers weights that equal the base, and a delta of zeros.
    pub is_unchanged_allowed: bool,
    /// The caller has taken the copied tensors from its model itself, so a lower counter is no difference from the base.
    pub has_copied_values: bool,
    /// `submit` refuses a round whose `min_sites` is lower, and no mask is computed from fewer sites. That keeps an
    /// update from being read out of a small round. It is off because a high value excludes the site from rounds and turns off
    /// masks: turn it on if the update is confidential. See journal/access-rules.md.
    pub min_cohort: Option<NonZeroU32>,
    /// Match the copied tensors that the site sends despite `min_cohort`. Those of dtype I64 and BOOL need no glob.
    pub allowed_copy_globs: Vec<String>,
    /// Sent with the first offer. A cluster below feature version 7 ignores them.
    pub metrics: MetricValues,
    /// Bytes per second, over all connections.
    pub max_rate: Option<u64>,
    pub until: Until,
    pub is_uncompressed: bool,
    /// A copy of the result that the update was trained from makes the upload smaller, and other values do no harm.
    /// The default is the output of this identity's last `fetch_to_path`, if it is unchanged.
    pub reference: Option<Update>,
    pub progress: Progress,
}

impl Default for SubmitOptions {
    fn default() -> Self {
        Self {
            weight: 1,
            base: None,
            updates: None,
            is_unchanged_allowed: false,
            has_copied_values: false,
            min_cohort: None,
            allowed_copy_globs: Vec::new(),
            metrics: MetricValues::new(),
            max_rate: None,
            until: Until::default(),
            is_uncompressed: false,
            reference: None,
            progress: Progress::default(),
        }
    }
}

/// The outcome of an accepted update.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Receipt {
    pub round: RoundId,
    pub is_committed: bool,
    pub weight: u64,
    pub digest: Digest,
    pub update_bytes: u64,
    /// This call's payload bytes, resends included.
    pub bytes_sent: u64,
    /// A publish has also committed the optimizer state of an archive.
    pub has_optimizer_state: bool,
    /// The entries of the directories in `ModelChange::file_paths` that a publish has left out.
    pub omitted_files: Vec<String>,
}

impl Client {
    /// Submits `update` to `round`. Repeating the call resumes the upload, or reports the outcome.
    pub async fn submit(&self, round: RoundId, update: Update, options: &SubmitOptions) -> Result<Receipt> {
        match self.check_and_submit(round, update.clone(), options).await {
            // The repeated offer fails with `Conflict` unless `update` is the accepted one.
            Err(error) if error.code == ErrorCode::Unauthorized => {
                let dtype = self.poll_accepted_or_aborted(round).await?.ok_or(error)?.update_dtype;
                let prepared = Box::pin(self.select_model(round).prepare_update(update, options.weight, dtype)).await?;
                Box::pin(self.submit_prepared(round, &prepared, options)).await
            }
            outcome => outcome,
        }
    }

    /// Sends one heartbeat, which the leader answers even if the site was revoked after its acceptance in `round`.
    /// Returns the view if the site is accepted or the round is aborted.
    async fn poll_accepted_or_aborted(&self, round: RoundId) -> Result<Option<SiteView>> {
        if self.get_identity().is_operator() {
            return Ok(None);
        }
        let poll = Request::PollSite { round, known_serial: 0, report: SiteReport::default() };
        match self.control.call(&poll, self.timeout).await {
            Ok(Response::Site(view)) => Ok(Some(view).filter(|view| match &view.outcome {
                SiteOutcome::Accepted | SiteOutcome::Committed => true,
                SiteOutcome::Failed(error) => error.code == ErrorCode::Aborted,
                SiteOutcome::NotOffered | SiteOutcome::Uploading => false,
            })),
            Err(outage) if outage.code.is_retryable() => Err(outage),
            _ => Ok(None),
        }
    }

    async fn check_and_submit(&self, round: RoundId, update: Update, options: &SubmitOptions) -> Result<Receipt> {
        check_weight(options.weight)?;
        check_metrics(&options.metrics)?;
        let started_at = Instant::now();
        let client = self.select_model(round);
        // A file that cannot be opened fails before the first call.
        let view = OnceCell::new();
        let get_view = || view.get_or_try_init(|| client.get_round_with_header(round));
        if let Update::Path(path) = update.clone()
            && let Err(error) = run_blocking(move || check_latest_save(&path)).await
        {
            // An earlier offer has already chosen the update, and training may have saved more since.
            match async { client.check_admission(get_view().await?, options).await }.await {
                Ok(true) => {}
                Err(outage) if outage.code.is_retryable() => return Err(outage),
                _ => return Err(error),
            }
        }
        let layout_id = async {
            get_view().await?;
            Ok(client.get_vector().await?.layout_id)
        };
        let source = match client.open_update_of_layout(update.clone(), layout_id).await {
            Ok(source) => source,
            Err(error) => return Err(Box::pin(client.explain_widened_update(update, error)).await),
        };
        client.check_reference(options.reference.as_ref()).await?;
        let has_offered = client.check_admission(get_view().await?, options).await?;
        let source = client.narrow_source(source, get_view().await?.update_dtype).await?;
        let check = match has_offered {
            true => TrainingCheck::default(),
            false => Box::pin(client.start_training_check(get_view().await?, source.clone(), options)).await?,
        };
        let hashing_started_at = Instant::now();
        let resumed_bytes =
            if has_offered { client.resume_from_cache(round, source.clone(), options).await? } else { 0 };
        let prepared =
            client.prepare_source(source, options.weight, check.comparison.clone(), &options.progress).await?;
        let hashing_time = hashing_started_at.elapsed();
        client.finish_training_check(check, &prepared, options).await?;
        let leader_wait = started_at.elapsed() - hashing_time;
        let hashing_time = if has_offered { Duration::ZERO } else { hashing_time };
        let delays = session::OfferDelays { leader_wait, hashing_time };
        let receipt = session::run_session(self, round, &prepared, options, delays).await?;
        Ok(Receipt { bytes_sent: resumed_bytes + receipt.bytes_sent, ..receipt })
    }

    /// Serves the site's earlier offer until it is accepted, if its digests are cached, and returns the bytes sent.
    /// Only reading `source` shows whether that offer is this update.
    async fn resume_from_cache(
        &self,
        round: RoundId,
        source: Arc<dyn RangeSource>,
        options: &SubmitOptions,
    ) -> Result<u64> {
        let Some(cached) = self.load_cached_update(source, options.weight).await? else { return Ok(0) };
        match self.submit_prepared(round, &cached, &SubmitOptions { until: Until::Accepted, ..options.clone() }).await {
            Err(error) if error.code == ErrorCode::Conflict => Ok(0),
            result => result.map(|receipt| receipt.bytes_sent),
        }
    }

    /// Fails with `ValueLimit` if an offer of `update`, which has the model of round `base`, would. It makes no offer.
    pub async fn check_value_limits(&self, base: RoundId, update: Update) -> Result<()> {
        let (client, settings) = (self.select_model(base), self.get_directory().await?.1);
        let (max_norm, max_magnitude) = self.share_first_value((settings.max_norm, settings.max_magnitude)).await?;
        if max_norm.or(max_magnitude).is_none() {
            return Ok(());
        }
        let offer = client.prepare_update(update, 1, UpdateDtype::F32).await?.offer;
        OfferLimits::from_value_limits(max_norm, max_magnitude).check_offer(SiteId::default(), offer)
    }

    /// The first step of `submit`, which does not need an open round. `dtype` is the round's.
    pub async fn prepare_update(&self, update: Update, weight: u64, dtype: UpdateDtype) -> Result<PreparedUpdate> {
        check_weight(weight)?;
        let source = self.narrow_source(self.open_update(update).await?, dtype).await?;
        self.prepare_source(source, weight, None, &Progress::default()).await
    }

    /// The second step of `submit`. It uses the prepared weight, not `options.weight`, and offers an unchanged update too.
    pub async fn submit_prepared(
        &self,
        round: RoundId,
        update: &PreparedUpdate,
        options: &SubmitOptions,
    ) -> Result<Receipt> {
        session::run_session(self, round, update, options, session::OfferDelays::default()).await
    }

    /// Fails, before the update is read, if the round can no longer admit it. Returns whether the site has offered.
    async fn check_admission(&self, view: &RoundView, options: &SubmitOptions) -> Result<bool> {
        let Identity::Site { site, .. } = self.get_identity() else {
            let message = format!("the profile is for the {}; submitting needs a site's profile", self.get_identity());
            return Err(Error::new(ErrorCode::Unauthorized, message));
        };
        let (round, has_offered) = (view.round, view.offered.contains(site));
        // An earlier offer stays in the round, so the caller must learn its outcome whatever `options` are.
        if has_offered {
            return Ok(true);
        }
        if view.state == RoundState::Open && view.invited.contains(site) {
            return self.check_cohort(view, options).await.map(|()| false);
        }
        // A round never reopens or invites more sites, so this offer is refused whatever its digest. Making it
        // records the refusal for the operator, and returns the coordinator's own reason.
        let offer = Offer { weight: options.weight, ..Offer::default() };
        let layout_id = self.get_vector().await?.layout_id;
        self.call(Request::Offer {
            round,
            offer,
            layout_id,
            base: options.base,
            waited_ms: 0,
            metrics: Default::default(),
        })
        .await
        .map(|_| false)
    }
}
