//! Runs the async client's calls for a Python thread.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pyo3::prelude::*;
use serde::Deserialize;
use serde_json::json;
use shardfold_client::{
    FetchOptions, FileMode, FileReport, ModelChange, Progress, SubmitOptions, Until, Update, WritableTensor,
    verify_receipt,
};
use shardfold_config::{Profile, parse_duration, parse_rate};
use shardfold_core::error::Result;
use shardfold_core::identity::Identity;
use shardfold_core::ids::{RoundId, SiteId};
use tokio::runtime::{Builder, Runtime};
use tokio_util::task::AbortOnDropHandle;

use crate::calls::{describe_tensors, run_call};
use crate::combine::{JobArguments, POLL_INTERVAL, add_residuals};
use crate::errors::{convert_error, parse_arguments};
use crate::ranks::RankArguments;
use crate::residual::RoundedPart;
use crate::tensors::{Lease, TensorSet};

type PollCallback<'py> = Option<Bound<'py, PyAny>>;

#[derive(FromPyObject)]
enum Location<'py> {
    Memory(Bound<'py, TensorSet>),
    Path(PathBuf),
}

#[derive(FromPyObject)]
enum Participant<'py> {
    Process(Location<'py>),
    Rank(RankArguments<'py>),
}

fn convert_to_update(tensors: Vec<WritableTensor>) -> Update {
    Update::Tensors(tensors.into_iter().map(|(tensor, _)| tensor).collect())
}

/// The default reference is what the call overwrites.
async fn fetch_into_tensors(
    client: shardfold_client::Client,
    result: shardfold_client::RoundResult,
    targets: Vec<WritableTensor>,
    mut options: FetchOptions,
    shared_groups: Vec<Vec<String>>,
) -> Result<()> {
    let sink = result.bind_targets(targets.clone())?;
    options.reference.get_or_insert_with(|| convert_to_update(targets.clone()));
    client.fetch_to_sink(&result, sink, &options).await?;
    client.check_shared_memory(&result, targets.into_iter().map(|(tensor, _)| tensor).collect(), &shared_groups).await
}

impl Location<'_> {
    /// The update can be read while the returned lease exists.
    fn build_update(&self) -> (Update, Option<Lease>) {
        match self {
            Self::Path(path) => (Update::Path(path.clone()), None),
            Self::Memory(set) => {
                let lease = Lease::default();
                (convert_to_update(set.get().build_tensors(&lease)), Some(lease))
            }
        }
    }
}

#[derive(Deserialize)]
#[serde(remote = "Until", rename_all = "snake_case")]
enum UntilArgument {
    Accepted,
    Committed,
}

#[derive(Deserialize)]
struct UploadArguments {
    /// `None` publishes.
    round: Option<RoundId>,
    weight: u64,
    base: Option<RoundId>,
    updates: Option<shardfold_core::update_kind::UpdateKind>,
    #[serde(default)]
    is_unchanged_allowed: bool,
    #[serde(default)]
    has_copied_values: bool,
    min_cohort: Option<std::num::NonZeroU32>,
    #[serde(default)]
    allowed_copy_globs: Vec<String>,
    metrics: shardfold_core::metrics::MetricValues,
    max_rate: Option<String>,
    #[serde(with = "UntilArgument")]
    until: Until,
    is_uncompressed: bool,
    #[serde(default)]
    change: ModelChange,
}

#[derive(Deserialize)]
struct DownloadArguments {
    max_rate: Option<String>,
    is_uncompressed: bool,
    cache: Option<String>,
    files: FileMode,
    is_only_files: bool,
    /// The names of the targets whose memory overlaps on any rank.
    shared_groups: Vec<Vec<String>>,
}

#[pyclass(frozen, module = "shardfold._native")]
pub struct RoundResult(shardfold_client::RoundResult);

#[pymethods]
impl RoundResult {
    #[getter]
    fn get_round(&self) -> u64 {
        self.0.round.0
    }

    fn compute_frozen_digest(&self) -> String {
        self.0.compute_frozen_digest().0.iter().map(|byte| format!("{byte:02x}")).collect()
    }

    fn skip_frozen_tensors(&self) -> Self {
        Self(self.0.clone().skip_frozen_tensors())
    }

    /// `tied` maps the name of each copy to the stored name.
    fn add_ties(&self, tied: BTreeMap<String, String>) -> Self {
        let mut result = self.0.clone();
        std::sync::Arc::make_mut(&mut result.layout).metadata.extend(tied);
        Self(result)
    }

    /// New tensors keep the model's F32 whether or not the round has rounded their values.
    fn encode_tensor_specs(&self) -> String {
        describe_tensors(&self.0.build_unrounded_layout()).to_string()
    }
}

/// Each client has its own runtime, so that one created after a fork has live threads.
#[pyclass(frozen, module = "shardfold._native")]
pub struct Client {
    /// `None` only during `drop`.
    state: Option<(shardfold_client::Client, Runtime)>,
    process_id: u32,
    profile_path: PathBuf,
}

#[pymethods]
impl Client {
    #[new]
    fn new(profile_path: PathBuf, connect_timeout: Option<&str>) -> PyResult<Self> {
        shardfold::raise_descriptor_limit();
        let runtime = shardfold::start_runtime(&mut Builder::new_multi_thread()).map_err(convert_error)?;
        let build_client = || {
            let _context = runtime.enter();
            let client = shardfold_client::Client::load_profile(&profile_path)?;
            Ok(match connect_timeout {
                Some(timeout) => client.with_timeout(parse_duration(timeout)?),
                None => client,
            })
        };
        let client = build_client().map_err(convert_error)?;
        Ok(Self { state: Some((client, runtime)), process_id: std::process::id(), profile_path })
    }

    /// Whether this process is a fork of the one that created the client. Such a client must not be called.
    #[getter]
    fn is_inherited(&self) -> bool {
        self.process_id != std::process::id()
    }

    #[getter]
    fn get_site(&self) -> Option<u64> {
        match self.clone_client().get_identity() {
            Identity::Site { site, .. } => Some(site.0),
            _ => None,
        }
    }

    #[getter]
    fn get_owner_id(&self) -> PyResult<String> {
        Ok(json!(self.get_state().0.compute_owner_id().map_err(convert_error)?).to_string())
    }

    #[getter]
    fn get_rank_timeout_seconds(&self) -> f64 {
        self.get_state().0.get_rank_timeout().as_secs_f64()
    }

    fn call(&self, py: Python<'_>, call: &str, on_poll: PollCallback<'_>) -> PyResult<String> {
        let future = run_call(self.clone_client(), parse_arguments(call)?);
        Ok(self.wait_for_future(py, future, &Progress::default(), on_poll)?.to_string())
    }

    fn upload(
        &self,
        py: Python<'_>,
        source: Participant<'_>,
        reference: Option<Location<'_>>,
        options: &str,
        on_poll: PollCallback<'_>,
    ) -> PyResult<String> {
        let arguments: UploadArguments = parse_arguments(options)?;
        let (reference, _reference_lease) = reference.as_ref().map(Location::build_update).unzip();
        let options = SubmitOptions {
            weight: arguments.weight,
            base: arguments.base,
            updates: arguments.updates,
            is_unchanged_allowed: arguments.is_unchanged_allowed,
            has_copied_values: arguments.has_copied_values,
            max_rate: parse_max_rate(arguments.max_rate)?,
            min_cohort: arguments.min_cohort,
            allowed_copy_globs: arguments.allowed_copy_globs,
            metrics: arguments.metrics,
            until: arguments.until,
            is_uncompressed: arguments.is_uncompressed,
            reference,
            ..Default::default()
        };
        let (round, change) = (arguments.round, arguments.change);
        let progress = options.progress.clone();
        let upload = move |client: shardfold_client::Client, update| async move {
            match round {
                Some(round) => client.submit(round, update, &options).await,
                None => client.publish_model(update, change, &options).await,
            }
        };
        let receipt = self.run_with_update(py, source, upload, &progress, on_poll)?;
        let mut receipt = json!(receipt);
        receipt["wire_bytes"] = progress.get_wire_bytes().into();
        Ok(receipt.to_string())
    }

    fn check_value_limits(
        &self,
        py: Python<'_>,
        source: Participant<'_>,
        base: u64,
        on_poll: PollCallback<'_>,
    ) -> PyResult<()> {
        let check = move |client: shardfold_client::Client, update| async move {
            client.check_value_limits(RoundId(base), update).await
        };
        self.run_with_update(py, source, check, &Progress::default(), on_poll)
    }

    /// Runs `jobs`, each with the residual of its part of `source` under `dtype`. Returns the CRC-32 of their outputs.
    fn add_residuals(
        &self,
        py: Python<'_>,
        source: Participant<'_>,
        dtype: &str,
        jobs: Vec<(JobArguments, Option<RoundedPart>)>,
        on_poll: PollCallback<'_>,
    ) -> PyResult<u32> {
        let (dtype, lease) = (parse_arguments(&json!(dtype).to_string())?, Lease::default());
        let opener = lease.opener.clone();
        let call = move |_, update| add_residuals(update, dtype, jobs, opener);
        self.run_with_update(py, source, call, &Progress::default(), on_poll)
    }

    fn check_output(
        &self,
        py: Python<'_>,
        output: PathBuf,
        skip_frozen: bool,
        on_poll: PollCallback<'_>,
    ) -> PyResult<()> {
        let client = self.clone_client();
        let future = async move { client.check_output(&output, skip_frozen).await };
        self.wait_for_future(py, future, &Progress::default(), on_poll)
    }

    fn find_result(
        &self,
        py: Python<'_>,
        selector: &str,
        output: Option<PathBuf>,
        on_poll: PollCallback<'_>,
    ) -> PyResult<RoundResult> {
        let (client, (selector, version)) = (self.clone_client(), parse_arguments(selector)?);
        let future = async move {
            match output {
                Some(output) => client.find_result_for_output(selector, version, &output).await,
                None => client.find_result_version(selector, version).await,
            }
        };
        self.wait_for_future(py, future, &Progress::default(), on_poll).map(RoundResult)
    }

    /// Returns the JSON of a `FileReport`.
    fn download(
        &self,
        result: PyRef<'_, RoundResult>,
        target: Participant<'_>,
        reference: Option<Location<'_>>,
        options: &str,
        on_poll: PollCallback<'_>,
    ) -> PyResult<String> {
        let (reference, _reference_lease) = reference.as_ref().map(Location::build_update).unzip();
        let py = result.py();
        let DownloadArguments { max_rate, is_uncompressed, cache, files, is_only_files, shared_groups } =
            parse_arguments(options)?;
        let max_rate = parse_max_rate(max_rate)?;
        let options =
            FetchOptions { max_rate, reference, is_uncompressed, cache, file_mode: files, ..Default::default() };
        let (client, result, progress) = (self.clone_client(), result.0.clone(), options.progress.clone());
        let report = match target {
            Participant::Rank(arguments) => {
                let (rank, _lease) = arguments.build_rank()?;
                // Set by whichever comes first: an interrupt, or this rank's vote for success, which it cannot take back.
                let is_decided = Arc::new(AtomicBool::new(false));
                let (has_voted, is_agreed) = (is_decided.clone(), arguments.get_agreement_flag());
                let call = async move |client, tensors| {
                    fetch_into_tensors(client, result, tensors, options, shared_groups).await?;
                    if has_voted.swap(true, Ordering::SeqCst) {
                        std::future::pending::<()>().await;
                    }
                    Ok(())
                };
                let runtime = &self.get_state().1;
                let mut task = AbortOnDropHandle::new(runtime.spawn(async move {
                    client.run_collective(rank, call).await.inspect(|()| is_agreed.store(true, Ordering::SeqCst))
                }));
                let outcome = self.wait_for_task(py, &mut task, &progress, on_poll);
                if is_decided.swap(true, Ordering::SeqCst) && !task.is_finished() {
                    _ = py.detach(|| runtime.block_on(&mut task));
                }
                outcome.map(|()| FileReport::default())
            }
            Participant::Process(Location::Path(path)) => {
                let future = async move {
                    match is_only_files {
                        true => client.fetch_files(&result, &path, &options).await,
                        false => client.fetch_to_path(&result, &path, &options).await,
                    }
                };
                self.wait_for_future(py, future, &progress, on_poll)
            }
            Participant::Process(Location::Memory(set)) => {
                let lease = Lease::default();
                let future =
                    fetch_into_tensors(client, result, set.get().build_tensors(&lease), options, shared_groups);
                self.wait_for_future(py, future, &progress, on_poll).map(|()| FileReport::default())
            }
        };
        Ok(json!(report?).to_string())
    }

    fn verify_receipt(&self, py: Python<'_>, receipt: &str, source: Option<Location<'_>>) -> PyResult<String> {
        let (receipt, client) = (parse_arguments(receipt)?, self.clone_client());
        let (update, _lease) = source.as_ref().map(Location::build_update).unzip();
        // `ca retire` changes the profile of a running client.
        let (own, stored) = (client.get_credentials(), Profile::load(&self.profile_path).map(|file| file.credentials));
        let credentials = stored.ok().filter(|stored| stored.retired_ca_count > own.retired_ca_count).unwrap_or(own);
        let future = async move {
            verify_receipt(receipt, &credentials.ca_certificate, credentials.retired_ca_count, update).await
        };
        Ok(json!(self.wait_for_future(py, future, &Progress::default(), None)?).to_string())
    }

    fn verify(&self, py: Python<'_>, round: u64, sources: BTreeMap<u64, Location<'_>>) -> PyResult<String> {
        let (updates, _leases): (BTreeMap<_, _>, Vec<_>) = sources
            .iter()
            .map(|(&site, source)| {
                let (update, lease) = source.build_update();
                ((SiteId(site), update), lease)
            })
            .unzip();
        let client = self.clone_client();
        let future = async move { client.verify(RoundId(round), updates).await };
        Ok(json!(self.wait_for_future(py, future, &Progress::default(), None)?).to_string())
    }
}

impl Client {
    fn get_state(&self) -> &(shardfold_client::Client, Runtime) {
        self.state.as_ref().expect("the state is present until the drop")
    }

    fn clone_client(&self) -> shardfold_client::Client {
        self.get_state().0.clone()
    }

    /// Runs `call` with the update of this process, or on every rank with that of the site.
    fn run_with_update<T: Send + 'static, Call: Future<Output = Result<T>> + Send + 'static>(
        &self,
        py: Python<'_>,
        source: Participant<'_>,
        call: impl FnOnce(shardfold_client::Client, Update) -> Call + Send + 'static,
        progress: &Progress,
        on_poll: PollCallback<'_>,
    ) -> PyResult<T> {
        let client = self.clone_client();
        match source {
            Participant::Process(location) => {
                let (update, _lease) = location.build_update();
                self.wait_for_future(py, call(client, update), progress, on_poll)
            }
            Participant::Rank(arguments) => {
                let (rank, _lease) = arguments.build_rank()?;
                let call = |client, tensors| call(client, convert_to_update(tensors));
                self.wait_for_future(py, async move { client.run_collective(rank, call).await }, progress, on_poll)
            }
        }
    }

    /// Runs `future` on the runtime's threads, so that it never waits for the GIL. An exception from a signal handler or
    /// from `on_poll` cancels it.
    fn wait_for_future<T: Send + 'static>(
        &self,
        py: Python<'_>,
        future: impl Future<Output = Result<T>> + Send + 'static,
        progress: &Progress,
        on_poll: PollCallback<'_>,
    ) -> PyResult<T> {
        self.wait_for_task(py, &mut AbortOnDropHandle::new(self.get_state().1.spawn(future)), progress, on_poll)
    }

    fn wait_for_task<T: Send + 'static>(
        &self,
        py: Python<'_>,
        task: &mut AbortOnDropHandle<Result<T>>,
        progress: &Progress,
        on_poll: PollCallback<'_>,
    ) -> PyResult<T> {
        let runtime = &self.get_state().1;
        loop {
            let outcome =
                py.detach(|| runtime.block_on(async { tokio::time::timeout(POLL_INTERVAL, &mut *task).await }));
            let output = match outcome {
                Ok(Ok(result)) => Some(result.map_err(convert_error)?),
                Ok(Err(join_error)) => std::panic::resume_unwind(join_error.into_panic()),
                Err(_elapsed) => None,
            };
            // A transfer reports its final counters. A finished wait must not raise its timeout.
            if output.is_none() || progress.get_total_bytes() > 0 {
                py.check_signals()?;
                if let Some(on_poll) = &on_poll {
                    let phase = progress.get_phase().get_label();
                    on_poll.call1((phase, progress.get_transferred_bytes(), progress.get_total_bytes()))?;
                }
            }
            if let Some(output) = output {
                return Ok(output);
            }
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        match self.state.take() {
            Some((_, runtime)) if !self.is_inherited() => runtime.shutdown_background(),
            // A fork shares the parent's epoll instance, from which a drop would remove the parent's sockets.
            state => std::mem::forget(state),
        }
    }
}

fn parse_max_rate(text: Option<String>) -> PyResult<Option<u64>> {
    text.as_deref().map(parse_rate).transpose().map_err(convert_error)
}
