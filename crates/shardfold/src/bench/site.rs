//! One synthetic site in one round. It uses only the client's public calls.

use std::sync::{Arc, LazyLock, OnceLock};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardfold_client::{
    Client, DiscardSink, FetchOptions, Phase, PreparedUpdate, Progress, RangeSink, RangeSource, SubmitOptions, Update,
};
use shardfold_config::Profile;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::{RoundId, SiteId};
use shardfold_core::protocol::control::RoundSelector;
use shardfold_core::update_kind::{ResultDtype, UpdateDtype, UpdateKind};
use shardfold_simulator::workload::{SiteFault, SitePlan};
use tokio::sync::{OnceCell, Semaphore, oneshot};
use tokio::time::Instant;

use super::kept_result::KeptResult;
use super::site_runtimes::count_site_threads;
use super::update_file::UpdateFile;
use super::worker::Preparation;

/// The sites of a process take turns, so that those which start first also offer first.
static CHECKSUM_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(count_site_threads() + 1));

/// The wire bytes per second that leave a thread time to hash and upload for its other sites.
const DOWNLOAD_RATE_PER_THREAD: u32 = 330_000_000;
/// One permit for each byte per second of the downloads from caches, which serve all readers at once. Downloads that
/// saturate the process would delay the first offers, whereas real sites have cores of their own. See journal/site-cpu.md.
static DOWNLOAD_RATE_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(count_site_threads() * DOWNLOAD_RATE_PER_THREAD as usize));

/// What a site does before its offer when a whole period is timed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Period {
    pub base: RoundId,
    pub training_time: Duration,
    pub max_staleness: u32,
    /// The oldest round that an update may be trained from.
    pub oldest_base: RoundId,
}

/// What a site's transfers in a period are coded against.
#[derive(Clone)]
pub struct References {
    pub previous: Update,
    /// The download fills it, and the upload reads it.
    pub base: Arc<KeptResult>,
}

/// The bytes of transfers, before and after compression.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub payload_bytes: u64,
    pub wire_bytes: u64,
    /// The part of `wire_bytes` that came from caches.
    pub cache_bytes: u64,
}

impl From<&Progress> for Traffic {
    fn from(progress: &Progress) -> Self {
        Self {
            payload_bytes: progress.get_transferred_bytes(),
            wire_bytes: progress.get_wire_bytes(),
            cache_bytes: progress.get_cache_bytes(),
        }
    }
}

impl std::iter::Sum for Traffic {
    fn sum<I: Iterator<Item = Self>>(transfers: I) -> Self {
        transfers.fold(Self::default(), |total, transfer| Self {
            payload_bytes: total.payload_bytes + transfer.payload_bytes,
            wire_bytes: total.wire_bytes + transfer.wire_bytes,
            cache_bytes: total.cache_bytes + transfer.cache_bytes,
        })
    }
}

/// What polling a site's upload has shown.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct UploadTimes {
    sent_bytes: u64,
    pub first_byte_at: Option<SystemTime>,
    pub last_byte_at: Option<SystemTime>,
    pub accepted_at: Option<SystemTime>,
}

#[derive(Serialize, Deserialize)]
pub struct SiteResult {
    pub site: SiteId,
    /// What the site was told. `None` is a commit.
    pub error: Option<Error>,
    pub download: Traffic,
    pub downloaded_at: SystemTime,
    pub trained_at: SystemTime,
    pub offered_at: SystemTime,
    pub upload_times: UploadTimes,
}

pub struct SyntheticSite {
    pub plan: SitePlan,
    profile: Profile,
    pub client: Client,
    is_uncompressed: bool,
    update_kind: UpdateKind,
    update_dtype: UpdateDtype,
    result_dtype: ResultDtype,
    has_caches: bool,
    pub references: Option<References>,
    source: Arc<FaultySource>,
    file: Option<UpdateFile>,
    update: OnceCell<PreparedUpdate>,
    /// The counters before and after a restart.
    progress: [Progress; 2],
    download_progress: Progress,
    upload_times: Mutex<UploadTimes>,
}

/// Injects a site's fault where the client reads the update: an error ends the submit, and a wait hangs its thread.
struct FaultySource {
    source: Arc<dyn RangeSource>,
    progress: Progress,
    fault: Mutex<Option<SiteFault>>,
    round_end: OnceLock<()>,
}

impl RangeSource for FaultySource {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.source.read_range(offset, buffer)
    }

    fn try_read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        let fault = self.fault.lock().take_if(|fault| fault.is_due(self.progress.get_transferred_bytes()));
        match fault {
            Some(SiteFault::Stall { duration, .. }) => std::thread::sleep(duration),
            Some(SiteFault::Restart { .. }) => return Err(Error::new(ErrorCode::Unavailable, "the site restarts")),
            Some(SiteFault::Dropout { .. }) => {
                self.round_end.wait();
                return Err(build_dropout_error());
            }
            Some(SiteFault::Absent) | None => {}
        }
        self.source.try_read_range(offset, buffer)
    }

    fn prefetch_range(&self, range: std::ops::Range<u64>) {
        self.source.prefetch_range(range)
    }
}

fn build_dropout_error() -> Error {
    Error::new(ErrorCode::DroppedSilent, "the site hung until the round ended")
}

pub fn build_site_error(cause: impl std::fmt::Display) -> Error {
    Error::new(ErrorCode::Unavailable, format!("a synthetic site failed: {cause}"))
}

impl SyntheticSite {
    pub fn new(
        plan: SitePlan,
        profile: Profile,
        client: Client,
        source: Arc<dyn RangeSource>,
        file: Option<UpdateFile>,
        preparation: &Preparation,
        references: Option<References>,
    ) -> Self {
        let progress: [Progress; 2] = Default::default();
        let (fault, round_end) = (Mutex::new(plan.fault), OnceLock::new());
        let source = Arc::new(FaultySource { source, progress: progress[0].clone(), fault, round_end });
        let Preparation { is_uncompressed, update_kind, update_dtype, result_dtype, has_caches, .. } = *preparation;
        Self {
            plan,
            profile,
            client,
            is_uncompressed,
            update_kind,
            update_dtype,
            result_dtype,
            has_caches,
            references,
            source,
            file,
            update: OnceCell::new(),
            progress,
            download_progress: Progress::default(),
            upload_times: Mutex::default(),
        }
    }

    pub fn measure_upload(&self) -> Traffic {
        self.progress.iter().map(Traffic::from).sum()
    }

    pub fn get_download_bytes(&self) -> u64 {
        self.download_progress.get_transferred_bytes()
    }

    /// Attributes the upload's progress since the last call to `time`.
    pub fn record_upload_times(&self, time: SystemTime) -> UploadTimes {
        let (sent_bytes, mut times) = (self.measure_upload().payload_bytes, self.upload_times.lock());
        if std::mem::replace(&mut times.sent_bytes, sent_bytes) != sent_bytes {
            times.first_byte_at.get_or_insert(time);
            times.last_byte_at = Some(time);
        }
        if self.progress.iter().any(|progress| matches!(progress.get_phase(), Phase::Accepted | Phase::Finished)) {
            times.accepted_at.get_or_insert(time);
        }
        *times
    }

    /// Validates and checksums the update, unless that is done.
    pub async fn prepare_update(&self) -> Result<&PreparedUpdate> {
        let prepare_update = async || {
            let _permit = CHECKSUM_PERMITS.acquire().await;
            let evict_pages = || self.file.iter().try_for_each(UpdateFile::evict_pages);
            evict_pages()?;
            let update = Update::Source(self.source.clone());
            let prepared = self.client.prepare_update(update, self.plan.weight, self.update_dtype).await?;
            evict_pages().map(|()| prepared)
        };
        self.update.get_or_try_init(prepare_update).await
    }

    pub async fn download_result(&self, round: RoundId) -> Result<Traffic> {
        let rate = self.plan.uplink.filter(|_| self.has_caches).unwrap_or(0).min(DOWNLOAD_RATE_PER_THREAD.into());
        let _permits = DOWNLOAD_RATE_PERMITS.acquire_many(rate as u32).await;
        let result = self.client.find_result(RoundSelector::Exactly(round)).await?;
        let (reference, sink): (_, Arc<dyn RangeSink>) = match self.references.clone() {
            Some(References { previous, base }) => (Some(previous), base),
            None => (None, Arc::new(DiscardSink)),
        };
        let options = FetchOptions {
            max_rate: self.plan.uplink,
            is_uncompressed: self.is_uncompressed,
            reference,
            progress: self.download_progress.clone(),
            ..Default::default()
        };
        self.client.fetch_to_sink(&result, sink, &options).await?;
        self.references.iter().for_each(|references| references.base.mark_complete());
        Ok(Traffic::from(&options.progress))
    }

    /// With staleness the stages belong to different updates, as in the steady state of a pipeline.
    pub async fn run_round(self: Arc<Self>, round: RoundId, period: Option<Period>) -> Result<SiteResult> {
        let (training, upload) = (self.download_and_train(period), self.offer_update(round, period));
        let ((download, downloaded_at, trained_at), (offered_at, error)) = match period {
            Some(Period { max_staleness: 1.., .. }) => tokio::try_join!(training, upload)?,
            _ => (training.await?, upload.await?),
        };
        let upload_times = self.record_upload_times(SystemTime::now());
        Ok(SiteResult { site: self.plan.site, error, download, downloaded_at, trained_at, offered_at, upload_times })
    }

    /// Returns the download's traffic, and the ends of the download and the training.
    async fn download_and_train(&self, period: Option<Period>) -> Result<(Traffic, SystemTime, SystemTime)> {
        let Some(period) = period else { return Ok((Traffic::default(), SystemTime::now(), SystemTime::now())) };
        let started_at = Instant::now();
        let (download, downloaded_at) = (self.download_result(period.base).await?, SystemTime::now());
        let training_start = if period.max_staleness > 1 { started_at } else { Instant::now() };
        tokio::time::sleep_until(training_start + period.training_time).await;
        Ok((download, downloaded_at, SystemTime::now()))
    }

    /// Returns the time of the offer, and what the site was told.
    async fn offer_update(
        self: &Arc<Self>,
        round: RoundId,
        period: Option<Period>,
    ) -> Result<(SystemTime, Option<Error>)> {
        if !self.plan.ready_after.is_zero() {
            tokio::time::sleep(self.plan.ready_after).await;
        }
        self.prepare_update().await?;
        Ok((SystemTime::now(), self.upload_update(round, period).await.err()))
    }

    async fn upload_update(self: &Arc<Self>, round: RoundId, period: Option<Period>) -> Result<()> {
        // A site that is still downloading the base cannot code its upload against it, nor can any against a rounded one.
        let is_base_usable = self.result_dtype.is_f32() && period.is_some_and(|period| period.max_staleness == 0);
        let references = self.references.clone().filter(|_| is_base_usable);
        let [options, resumed_options] = (self.progress.clone()).map(|progress| SubmitOptions {
            is_uncompressed: self.is_uncompressed,
            max_rate: self.plan.uplink,
            base: period.map(|period| period.oldest_base),
            updates: Some(self.update_kind).filter(|&kind| kind == UpdateKind::Deltas),
            reference: references.clone().map(|references| Update::Source(references.base)),
            progress,
            ..Default::default()
        });
        match self.plan.fault {
            Some(SiteFault::Stall { .. }) => self.submit_on_own_thread(round, options).await,
            Some(SiteFault::Restart { duration, .. }) => match self.submit_update(&self.client, round, options).await {
                Err(error) if error.code == ErrorCode::Unavailable => {
                    tokio::time::sleep(duration).await;
                    self.submit_update(&self.client, round, resumed_options).await
                }
                outcome => outcome,
            },
            Some(SiteFault::Dropout { .. }) => tokio::select! {
                outcome = self.submit_on_own_thread(round, options) => outcome,
                view = self.client.wait_round(round) => {
                    self.source.round_end.get_or_init(|| ());
                    view.and(Err(build_dropout_error()))
                }
            },
            Some(SiteFault::Absent) | None => self.submit_update(&self.client, round, options).await,
        }
    }

    async fn submit_update(&self, client: &Client, round: RoundId, options: SubmitOptions) -> Result<()> {
        client.submit_prepared(round, self.prepare_update().await?, &options).await.map(drop)
    }

    /// One thread runs all of the submit, so while it hangs the site sends no payload, pong or heartbeat.
    async fn submit_on_own_thread(self: &Arc<Self>, round: RoundId, options: SubmitOptions) -> Result<()> {
        let (site, client, (sender, receiver)) = (self.clone(), Client::new(&self.profile)?, oneshot::channel());
        let submit_update = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.map_err(build_site_error)?.block_on(site.submit_update(&client, round, options))
        };
        std::thread::Builder::new().spawn(move || sender.send(submit_update())).map_err(build_site_error)?;
        receiver.await.map_err(build_site_error)?
    }
}
