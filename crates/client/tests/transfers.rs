//! Submit and fetch against aggregators that misbehave.

mod mock;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use mock::{Fault, MockCluster};
use shardfold_client::files::TensorSet;
use shardfold_client::{Client, FetchOptions, RangeSource, Receipt, SubmitOptions, Update, build_flat_layout};
use shardfold_core::error::{ErrorCode, Result};
use shardfold_core::ids::RoundId;
use shardfold_core::protocol::control::RoundSelector;
use tokio::task::JoinHandle;

const ELEMENT_COUNT: u64 = 2_000_003;
const UPDATE_BYTES: u64 = ELEMENT_COUNT * 4;

struct Fixture {
    directory: tempfile::TempDir,
    update_path: PathBuf,
    output_path: PathBuf,
    cluster: Arc<MockCluster>,
    client: Client,
}

impl Fixture {
    fn new(faults: [Fault; 4]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (update_path, output_path) = (directory.path().join("update.f32"), directory.path().join("output.f32"));
        let bytes: Vec<u8> = (0..ELEMENT_COUNT).flat_map(|index| (index as f32).to_le_bytes()).collect();
        std::fs::write(&update_path, bytes).unwrap();
        let source = TensorSet::open(&update_path).unwrap().into_source();
        let cluster = MockCluster::start(build_flat_layout(ELEMENT_COUNT), source, faults.len(), 12);
        cluster.state.lock().faults = faults.into();
        Self { client: Client::new(&cluster.profile).unwrap(), directory, update_path, output_path, cluster }
    }

    fn start_submit(&self, options: SubmitOptions) -> JoinHandle<Result<Receipt>> {
        let (client, update) = (self.client.clone(), Update::Path(self.update_path.clone()));
        tokio::spawn(async move { client.submit(RoundId(1), update, &options).await })
    }

    async fn fetch_output(&self, options: &FetchOptions) -> Result<()> {
        let result = self.client.find_result(RoundSelector::Latest).await?;
        self.client.fetch_to_path(&result, &self.output_path, options).await?;
        assert!(std::fs::read(&self.output_path).unwrap() == std::fs::read(&self.update_path).unwrap());
        Ok(())
    }

    fn count_files(&self) -> usize {
        self.directory.path().read_dir().unwrap().count()
    }
}

async fn wait_until(is_done: impl Fn() -> bool) {
    let polling = async {
        while !is_done() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), polling).await.unwrap();
}

#[tokio::test]
async fn send_each_byte_once_without_faults() {
    let fixture = Fixture::new([Fault::None; 4]);
    assert_eq!(fixture.start_submit(SubmitOptions::default()).await.unwrap().unwrap().bytes_sent, UPDATE_BYTES);
}

struct DelayedSource(Arc<dyn RangeSource>);

impl RangeSource for DelayedSource {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        std::thread::sleep(Duration::from_millis(50));
        self.0.read_range(offset, buffer)
    }

    fn try_read_range(&self, _offset: u64, _buffer: &mut [u8]) -> Result<bool> {
        Ok(false)
    }
}

/// Its reads wait while the lock is held for writing.
struct HangingSource(Arc<dyn RangeSource>, tokio::sync::RwLock<()>);

impl RangeSource for HangingSource {
    fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let _guard = self.1.blocking_read();
        self.0.read_range(offset, buffer)
    }

    fn try_read_range(&self, _offset: u64, _buffer: &mut [u8]) -> Result<bool> {
        Ok(false)
    }
}

#[tokio::test]
async fn report_a_hanging_read_before_and_during_the_upload() {
    for is_site_waiting in [true, false] {
        let fixture = Fixture::new([Fault::None; 4]);
        let (client, state) = (&fixture.client, &fixture.cluster.state);
        state.lock().is_site_waiting = is_site_waiting;
        let file = TensorSet::open(&fixture.update_path).unwrap().into_source();
        let source = Arc::new(HangingSource(file, Default::default()));
        let update = client.prepare_update(Update::Source(source.clone()), 1, Default::default()).await.unwrap();
        let (guard, options) = (source.1.write().await, SubmitOptions::default());
        let recovery = async {
            wait_until(|| state.lock().site_report.pending_read_ms >= 500).await;
            drop(guard);
            state.lock().is_site_waiting = false;
        };
        let (receipt, ()) = tokio::join!(client.submit_prepared(RoundId(1), &update, &options), recovery);
        assert_eq!(receipt.unwrap().bytes_sent, UPDATE_BYTES);
    }
}

#[tokio::test]
async fn send_each_byte_once_despite_delayed_reads() {
    let fixture = Fixture::new([Fault::None; 4]);
    let source = DelayedSource(TensorSet::open(&fixture.update_path).unwrap().into_source());
    let receipt = fixture.client.submit(RoundId(1), Update::Source(Arc::new(source)), &SubmitOptions::default()).await;
    assert_eq!(receipt.unwrap().bytes_sent, UPDATE_BYTES);
}

#[tokio::test]
async fn report_only_silent_aggregators_as_unreachable() {
    let fixture = Fixture::new([Fault::None, Fault::Silent, Fault::Overloaded, Fault::Disconnecting]);
    let submit = fixture.start_submit(SubmitOptions::default());
    wait_until(|| {
        let report = &fixture.cluster.state.lock().site_report;
        report.unreachable == ["aggregator-1"] && report.reachable_count == 3
    })
    .await;
    fixture.cluster.state.lock().faults[1..3].fill(Fault::None);
    assert!(submit.await.unwrap().unwrap().is_committed);
}

#[tokio::test]
async fn fail_when_the_update_shrinks_during_the_upload_unless_it_is_accepted() {
    for is_silent_site_accepted in [false, true] {
        let fixture = Fixture::new([Fault::Overloaded; 4]);
        fixture.cluster.state.lock().is_silent_site_accepted = is_silent_site_accepted;
        let submit = fixture.start_submit(SubmitOptions::default());
        wait_until(|| fixture.cluster.state.lock().offer.is_some()).await;
        std::fs::write(&fixture.update_path, "").unwrap();
        fixture.cluster.state.lock().faults.fill(Fault::None);
        let outcome = submit.await.unwrap();
        if is_silent_site_accepted {
            assert!(outcome.unwrap().is_committed);
            continue;
        }
        let error = outcome.unwrap_err();
        assert!(
            error.code == ErrorCode::InvalidFile && error.message.contains("update.f32: the file changed"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn fetch_from_the_other_holder() {
    for fault in [Fault::Silent, Fault::Overloaded, Fault::Disconnecting, Fault::Corrupt] {
        let fixture = Fixture::new([fault, Fault::None, fault, Fault::None]);
        fixture.fetch_output(&FetchOptions::default()).await.unwrap();
        let scrubbed = &fixture.cluster.state.lock().scrubbed_aggregators;
        assert!(scrubbed.iter().all(|index| fault == Fault::Corrupt && index % 2 == 0), "{fault:?}: {scrubbed:?}");
        assert_eq!(fixture.count_files(), 2);
    }
}

#[tokio::test]
async fn wait_beyond_the_timeout_for_silent_holders_that_report_to_the_leader() {
    let mut fixture = Fixture::new([Fault::Silent; 4]);
    fixture.client = fixture.client.with_timeout(Duration::from_secs(2));
    let recovering = async {
        // After the first 8 streams, each holder gets one attempt at a time, and each attempt lasts at least 4 s.
        wait_until(|| fixture.cluster.state.lock().ignored_request_count >= 8 + 2 * 4).await;
        fixture.cluster.state.lock().faults.fill(Fault::None);
    };
    tokio::join!(async { fixture.fetch_output(&FetchOptions::default()).await.unwrap() }, recovering);
}

#[tokio::test]
async fn leave_a_trickling_holder_and_keep_its_bytes() {
    let (fixture, options) =
        (Fixture::new([Fault::Trickling, Fault::None, Fault::Trickling, Fault::None]), FetchOptions::default());
    tokio::time::timeout(Duration::from_secs(120), fixture.fetch_output(&options)).await.unwrap().unwrap();
    assert_eq!(options.progress.get_transferred_bytes(), UPDATE_BYTES);
}

#[tokio::test]
async fn wait_for_the_busy_holder_of_a_slice_whose_other_copy_is_corrupt() {
    let fixture = Fixture::new([Fault::Corrupt, Fault::Overloaded, Fault::None, Fault::None]);
    let recovering = async {
        // Retries at the corrupt holder would use up all attempts within 4 s.
        tokio::time::sleep(Duration::from_secs(8)).await;
        fixture.cluster.state.lock().faults[1] = Fault::None;
    };
    tokio::join!(async { fixture.fetch_output(&FetchOptions::default()).await.unwrap() }, recovering);
}

#[tokio::test]
async fn wait_for_the_silent_holder_of_a_slice_whose_other_copy_is_corrupt() {
    let fixture = Fixture::new([Fault::Corrupt, Fault::Silent, Fault::None, Fault::None]);
    let recovering = async {
        // The first stall takes 4 s, and the retries at the corrupt holder take 4 s more.
        tokio::time::sleep(Duration::from_secs(20)).await;
        fixture.cluster.state.lock().faults[1] = Fault::None;
    };
    tokio::join!(async { fixture.fetch_output(&FetchOptions::default()).await.unwrap() }, recovering);
}

#[tokio::test]
async fn write_no_output_when_both_copies_are_corrupt() {
    let fixture = Fixture::new([Fault::Corrupt, Fault::Corrupt, Fault::None, Fault::None]);
    let error = fixture.fetch_output(&FetchOptions::default()).await.unwrap_err();
    assert!(error.code == ErrorCode::Unavailable && error.message.contains("digest"), "{error}");
    assert_eq!(Vec::from_iter(fixture.cluster.state.lock().scrubbed_aggregators.clone()), [0, 1]);
    assert!(!fixture.output_path.exists());
}

#[tokio::test]
async fn leave_no_file_when_the_round_is_deleted() {
    let fixture = Fixture::new([Fault::Silent, Fault::Silent, Fault::None, Fault::None]);
    let result = fixture.client.find_result(RoundSelector::Latest).await.unwrap();
    fixture.cluster.state.lock().is_round_deleted = true;
    let error =
        fixture.client.fetch_to_path(&result, &fixture.output_path, &FetchOptions::default()).await.unwrap_err();
    assert_eq!((error.code, fixture.count_files()), (ErrorCode::Expired, 1));
}

#[tokio::test]
async fn resume_a_cancelled_fetch_and_replace_damaged_slices() {
    // Aggregators 0 and 1 are the only holders of slices 0, 4 and 8, so the other nine finish.
    let fixture = Fixture::new([Fault::Overloaded, Fault::Overloaded, Fault::None, Fault::None]);
    let staging_directory = fixture.directory.path().join(".output.f32.partial");
    let count_lines =
        || std::fs::read_to_string(staging_directory.join("progress")).unwrap_or_default().lines().count();
    let first_options = FetchOptions::default();
    tokio::select! {
        result = fixture.fetch_output(&first_options) => panic!("the fetch ended with {result:?}"),
        () = wait_until(|| count_lines() == 2 + 9) => {}
    }
    wait_until(|| std::fs::File::open(staging_directory.join("progress")).unwrap().try_lock().is_ok()).await;
    let staged_path = staging_directory.join("data/output");
    let mut staged = std::fs::read(&staged_path).unwrap();
    staged[UPDATE_BYTES as usize - 1] ^= 1;
    std::fs::write(staged_path, staged).unwrap();

    fixture.cluster.state.lock().faults.fill(Fault::None);
    let options = FetchOptions::default();
    fixture.fetch_output(&options).await.unwrap();
    assert_eq!(options.progress.get_transferred_bytes() * 12 / (UPDATE_BYTES - 100), 4);
}
