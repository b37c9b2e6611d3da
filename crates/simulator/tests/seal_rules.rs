//! Each rule of sealing, with the event sequence that gives a wrong sum without it.
//!
//! One engine folds one slice of two blocks over two passes of one site each. Every action completes at once, in
//! order, except where a test interferes.

use std::collections::{HashMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use shardfold_core::chain::{Group, Member, RoundShape};
use shardfold_core::digest::{SliceChecksum, hash_block};
use shardfold_core::fold::{
    Action, BlockBuffer, BlockDigests, Carryover, ContentHasher, Limits, Load, Location, LogAddress, Payload,
    RoundFold, RowAddress, Source, TICK_INTERVAL, TaskId,
};
use shardfold_core::geometry::{Geometry, RoundKind};
use shardfold_core::ids::{RoundId, SiteId, SliceIndex, Version};
use shardfold_core::layout::LaneType;
use shardfold_core::protocol::assignment::RoundAssignment;
use shardfold_core::protocol::data::UploadCommand;
use shardfold_core::settings::SpoolPolicy;
use shardfold_core::sum_name::{SumKey, SumKind};
use shardfold_simulator::oracle::{Update, compute_result};
use shardfold_simulator::{Buffer, Config};

const SLICE: SliceIndex = SliceIndex(0);
const BLOCK_BYTES: usize = 16;

/// Where the first block 0 to pass gets a flipped bit.
#[derive(Clone, Copy, PartialEq)]
enum Corruption {
    Upload,
    /// The uploaded block has the checksum of the offered one.
    CollidingUpload,
    UpstreamRead,
    SpoolRead,
    SummaryRead,
    /// The site's file changes between a block and its masked resend.
    MaskedResend,
    /// A resent lane differs from the block whose checksum the site reports.
    PackedLanes,
    /// The same for one bit of each reply's packed lanes, from a client that has a content proof.
    PackedBit(usize),
}

struct Driver {
    engine: RoundFold<Buffer>,
    assignment: RoundAssignment,
    updates: [Update; 2],
    now: Duration,
    corruption: Option<Corruption>,
    /// While set, the seal of the first pass does not complete.
    is_upstream_seal_held: bool,
    held_actions: VecDeque<Action<Buffer>>,
    outputs: HashMap<TaskId, Vec<u8>>,
    sums: HashMap<SumKey, Vec<u8>>,
    spool: HashMap<LogAddress, Buffer>,
    masked_reply_count: usize,
}

fn create_buffer(bytes: &[u8]) -> Buffer {
    Buffer::new(&Rc::new(()), bytes)
}

impl Driver {
    /// The checksums alone must detect an accident, because by default no offer has a content proof.
    fn new(spool_policy: SpoolPolicy, corruption: Option<Corruption>) -> Self {
        let has_content_proof = matches!(corruption, Some(Corruption::CollidingUpload | Corruption::PackedBit(_)));
        let config =
            Config { tensors: vec![(LaneType::F32, 8)], slice_count: 1, block_lane_count: 4, ..Config::default() };
        let geometry = Arc::new(Geometry::new(&config.build_genesis().vector, RoundKind::Average));
        let mut random = rand_pcg::Pcg64Mcg::seed_from_u64(0);
        let mut updates = [(); 2].map(|()| Update::generate(&geometry, &mut random, false));
        updates.iter_mut().for_each(|update| update.offer.has_content_proof = has_content_proof);
        let groups = [0, 1].map(|site| Group { last_site: SiteId(site), is_checkpoint: site == 1, is_barrier: false });
        let shape = RoundShape {
            round: RoundId(1),
            kind: RoundKind::Average,
            groups: groups.into(),
            step_output_count: 0,
            has_empty_checkpoints: true,
        };
        let build_member = |site: u64| {
            (SiteId(site), Member { offer: updates[site as usize].offer, is_dropped: false, changed_at: Version(1) })
        };
        let assignment = RoundAssignment {
            is_norm_checked: false,
            shape: shape.clone(),
            changed_members: [0, 1].map(build_member).into(),
            slices: vec![SLICE],
            accepted_group_count: 0,
            checkpoint_digests: Vec::new(),
            runnable_group_count: 0,
            undecided_groups: Vec::new(),
        };
        let limits = Limits { spool_policy, spool_limit_bytes: u64::MAX, ..config.limits };
        let mut engine = RoundFold::new(geometry, shape, limits, [], Carryover::default(), Duration::ZERO);
        engine.handle_assignment(&assignment);
        [0, 1].into_iter().for_each(|site| engine.handle_connected(SiteId(site)).unwrap());
        Self {
            engine,
            assignment,
            updates,
            now: Duration::ZERO,
            corruption,
            is_upstream_seal_held: false,
            held_actions: VecDeque::new(),
            outputs: HashMap::new(),
            sums: HashMap::new(),
            spool: HashMap::new(),
            masked_reply_count: 0,
        }
    }

    /// Runs the engine for two seconds of its time.
    fn run_groups(&mut self, runnable_group_count: u32) {
        self.engine.handle_assignment(&RoundAssignment { runnable_group_count, ..self.assignment.clone() });
        for _ in 0..40 {
            self.now += TICK_INTERVAL;
            self.engine.handle_tick(self.now, Load::default());
            let mut actions = std::mem::take(&mut self.held_actions);
            actions.extend(self.engine.poll_actions(self.now));
            while let Some(action) = actions.pop_front() {
                self.execute_action(action);
                actions.extend(self.engine.poll_actions(self.now));
            }
        }
    }

    fn read_block(&mut self, source: Corruption, block: u32, mut bytes: Vec<u8>) -> (Buffer, SliceChecksum) {
        if block == 0 && self.corruption.take_if(|corruption| *corruption == source).is_some() {
            bytes[2] ^= 0x40;
        }
        (create_buffer(&bytes), SliceChecksum::from_block(block, &bytes))
    }

    fn execute_action(&mut self, action: Action<Buffer>) {
        let geometry = self.engine.get_geometry().clone();
        match action {
            Action::Send { site, command: UploadCommand::Prove { slice } } => {
                self.engine.handle_proof(site, slice, &self.updates[site.0 as usize].tree.build_proof(slice.0));
            }
            Action::Send { site, command: UploadCommand::ProveContent } => {
                let parts = self.updates[site.0 as usize].tree.iterate_content_hashes();
                parts.for_each(|part| self.engine.handle_content_hashes(site, &part));
            }
            Action::Send { site, command: UploadCommand::Pull { slice, first_block, block_count } } => {
                for block in first_block..first_block + block_count {
                    let bytes = self.updates[site.0 as usize].get_block(&geometry, slice, block).to_vec();
                    let (buffer, checksum) = self.read_block(Corruption::Upload, block, bytes);
                    let (buffer, _) = self.read_block(Corruption::CollidingUpload, block, buffer.get_bytes().to_vec());
                    assert!(self.engine.handle_payload(
                        site,
                        RowAddress { slice, block },
                        Payload::Block(buffer, checksum),
                        self.now
                    ));
                }
            }
            Action::Send { site, command: UploadCommand::PullLanes { slice, block, mask, .. } } => {
                let bytes = self.updates[site.0 as usize].get_block(&geometry, slice, block);
                let (buffer, checksum) = self.read_block(Corruption::MaskedResend, block, bytes);
                let mut lanes = mask.pack_lanes(&geometry, geometry.get_block_lanes(slice, block), buffer.get_bytes());
                if !lanes.is_empty()
                    && self.corruption.take_if(|corruption| *corruption == Corruption::PackedLanes).is_some()
                {
                    lanes[3] ^= 0x80;
                }
                if let Some(Corruption::PackedBit(bit)) = self.corruption
                    && let Some(byte) = lanes.get_mut(bit / 8)
                {
                    *byte ^= 1 << (bit % 8);
                }
                self.masked_reply_count += 1;
                let length = lanes.len();
                assert!(self.engine.handle_payload(
                    site,
                    RowAddress { slice, block },
                    Payload::Lanes(
                        lanes,
                        length,
                        BlockDigests { checksum, content_hash: Some(hash_block(buffer.get_bytes())) }
                    ),
                    self.now
                ));
            }
            Action::Fold(mut job) => {
                let log_source = if job.is_rebase() { Corruption::SummaryRead } else { Corruption::SpoolRead };
                for source in job.iterate_sources() {
                    let (corruption, bytes) = match source {
                        Source::Loaded(_) => continue,
                        Source::Stored(Location::Log(address), _) => (log_source, self.spool[address].get_bytes()),
                        Source::Stored(Location::Upstream(upstream), _) => {
                            let file =
                                upstream.task.map_or_else(|| &self.sums[&upstream.key], |task| &self.outputs[&task]);
                            (Corruption::UpstreamRead, &file[upstream.block as usize * BLOCK_BYTES..][..BLOCK_BYTES])
                        }
                    };
                    *source = Source::Loaded(self.read_block(corruption, 0, bytes.to_vec()).0);
                }
                self.engine.handle_folded(job.execute(&geometry, |length| create_buffer(&vec![0; length])))
            }
            Action::Write { task, blocks, .. } => {
                self.outputs.entry(task).or_default().extend(blocks.iter().flat_map(BlockBuffer::get_bytes));
                self.engine.handle_written(task, true);
            }
            Action::Seal { is_durable: false, .. } if self.is_upstream_seal_held => self.held_actions.push_back(action),
            Action::Seal { task, .. } => {
                let mut hasher = ContentHasher::new(task.key.name.kind, BLOCK_BYTES);
                hasher.update(&self.outputs[&task]);
                self.sums.insert(task.key, self.outputs[&task].clone());
                self.engine.handle_sealed(task, Some(hasher.finalize()));
            }
            // The attempt counts even if it ends before its first write.
            Action::DiscardTask(task) => _ = self.outputs.entry(task).or_default(),
            Action::DiscardSum(key) => _ = self.sums.remove(&key),
            Action::WriteLog { address, buffers, .. } => {
                for (offset, buffer) in buffers {
                    self.spool.insert(LogAddress { offset: address.offset + offset as u32, ..address }, buffer);
                }
                self.engine.handle_log_written(address, true);
            }
            _ => {}
        }
    }

    fn get_result(&self) -> Option<&Vec<u8>> {
        self.sums.iter().find(|(key, _)| key.name.kind == SumKind::Final).map(|(_, bytes)| bytes)
    }

    fn assert_no_other_result(&self) {
        let expected = compute_result(self.engine.get_geometry(), SLICE, &self.updates.each_ref());
        assert!(self.get_result().is_none_or(|result| *result == expected), "another result was sealed");
    }

    #[track_caller]
    fn assert_recovered(&self) {
        let expected = compute_result(self.engine.get_geometry(), SLICE, &self.updates.each_ref());
        assert!(self.corruption.is_none(), "the test did not reach its corruption");
        assert_eq!(self.get_result(), Some(&expected));
        assert_eq!(self.engine.build_progress().faults, []);
    }
}

#[test]
fn seal_nothing_that_contains_bytes_other_than_the_offered_ones() {
    for corruption in [Corruption::Upload, Corruption::CollidingUpload] {
        let mut driver = Driver::new(SpoolPolicy::None, Some(corruption));
        // `ClusterSettings::is_content_proof_required` sets it, and keeps the offers' content proofs.
        driver.assignment.is_norm_checked = corruption == Corruption::CollidingUpload;
        driver.run_groups(2);
        assert!(driver.sums.is_empty());
        assert_eq!(
            driver.engine.build_progress().faults.iter().map(|(site, _)| *site).collect::<Vec<_>>(),
            [SiteId(0)]
        );
    }
}

#[test]
fn seal_nothing_for_a_proof_of_another_update() {
    let mut driver = Driver::new(SpoolPolicy::None, None);
    driver.updates.swap(0, 1);
    driver.run_groups(2);
    assert!(driver.sums.is_empty());
}

#[test]
fn seal_a_pass_only_after_its_upstream() {
    let mut driver = Driver::new(SpoolPolicy::None, None);
    driver.is_upstream_seal_held = true;
    driver.run_groups(2);
    assert_eq!((driver.outputs.len(), driver.get_result()), (2, None));
    driver.is_upstream_seal_held = false;
    driver.run_groups(2);
    driver.assert_recovered();
}

#[test]
fn compute_again_after_a_corrupt_read_of_the_upstream() {
    let mut driver = Driver::new(SpoolPolicy::None, Some(Corruption::UpstreamRead));
    driver.run_groups(1);
    driver.run_groups(2);
    driver.assert_recovered();
}

/// The first pass folds a corrupt spooled block and hands it downstream, then restarts and gets the right one.
#[test]
fn discard_descendants_of_a_pass_that_read_a_corrupt_spool() {
    let mut driver = Driver::new(SpoolPolicy::All, Some(Corruption::SpoolRead));
    driver.run_groups(0);
    driver.is_upstream_seal_held = true;
    driver.run_groups(2);
    let final_attempt_count = driver.outputs.keys().filter(|task| task.key.name.kind == SumKind::Final).count();
    assert_eq!(final_attempt_count, 2, "the final pass did not restart with its upstream");
    driver.is_upstream_seal_held = false;
    driver.run_groups(2);
    driver.assert_recovered();
}

/// The second pass is summarized while no pass is runnable.
fn run_rebased_round(corruption: Option<Corruption>) -> Driver {
    let mut driver = Driver::new(SpoolPolicy::None, corruption);
    driver.run_groups(0);
    // Each of the two summaries has two buffers.
    assert_eq!((driver.spool.len(), driver.masked_reply_count), (4, 0));
    driver.run_groups(2);
    driver
}

#[test]
fn rebase_a_pass_that_was_summarized_before_its_upstream() {
    let driver = run_rebased_round(None);
    driver.assert_recovered();
    assert_eq!(driver.masked_reply_count, 2);
}

#[test]
fn use_no_summary_that_differs_from_the_resent_blocks() {
    for corruption in [Corruption::Upload, Corruption::SummaryRead, Corruption::MaskedResend, Corruption::PackedLanes] {
        run_rebased_round(Some(corruption)).assert_recovered();
    }
}

/// The site then resends the offered lanes, with the offered digests. Such a round runs below feature version 7.
#[test]
fn use_no_summary_of_a_block_that_only_has_the_offered_checksum() {
    let driver = run_rebased_round(Some(Corruption::CollidingUpload));
    driver.assert_recovered();
    let progress = driver.engine.build_progress();
    assert!(progress.resent_bytes > progress.masked_bytes, "no whole block was resent");
}

/// Known issue K16. `ClusterSettings::is_content_proof_required` refuses such a client.
#[test]
#[should_panic(expected = "another result was sealed")]
fn seal_no_colliding_block_of_a_client_without_a_content_proof() {
    let mut driver = Driver::new(SpoolPolicy::None, None);
    driver.corruption = Some(Corruption::CollidingUpload);
    driver.run_groups(2);
    driver.assert_no_other_result();
}

/// Known issue K16. The summary holds a lane's rounded sum, which does not identify its terms.
#[test]
#[should_panic(expected = "another result was sealed")]
fn seal_no_resent_lane_that_differs_in_one_bit() {
    (0..8 * BLOCK_BYTES).for_each(|bit| run_rebased_round(Some(Corruption::PackedBit(bit))).assert_no_other_result());
}

/// `ClusterSettings::is_content_proof_required` sets `is_norm_checked`, here after the second pass was summarized.
#[test]
fn request_no_lanes_once_a_content_proof_is_required() {
    let mut driver = Driver::new(SpoolPolicy::None, Some(Corruption::PackedBit(0)));
    driver.run_groups(0);
    assert!(!driver.spool.is_empty());
    driver.assignment.is_norm_checked = true;
    driver.run_groups(2);
    driver.corruption = None;
    driver.assert_recovered();
    assert_eq!(driver.masked_reply_count, 0);
}
