//! A model of the client: it offers, sends heartbeats, connects to its targets and answers their commands.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use rand::Rng;
use shardfold_core::digest::{Digest, SliceChecksum, hash_block};
use shardfold_core::fold::{BlockDigests, RowAddress};
use shardfold_core::geometry::{Geometry, RoundKind};
use shardfold_core::identity::Identity;
use shardfold_core::ids::RoundId;
use shardfold_core::layout::LaneType;
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::data::UploadCommand;
use shardfold_core::protocol::report::SiteReport;
use shardfold_core::protocol::view::{SiteOutcome, SiteView};
use shardfold_core::update_kind::UpdateDtype;

use crate::Simulation;
use crate::config::{get_aggregator_name, get_site_id, parse_aggregator_index};
use crate::events::{MILLISECOND, Process, SECOND};
use crate::oracle::{Update, encode_span, store_block};
use crate::upload::{Connection, Message};

const RECONNECT_INTERVAL: u64 = 250 * MILLISECOND;
const COARSE_RECONNECT_INTERVAL: u64 = SECOND;
/// A target that sends nothing for this long is reported as unreachable, and dialed again.
const TARGET_TIMEOUT: u64 = 3 * SECOND;

/// What a site submits in one round. It survives the site's restart.
pub(crate) struct Submission {
    pub round: RoundId,
    pub layout_id: Digest,
    pub base: Option<RoundId>,
    pub geometry: Geometry,
    pub update: Rc<Update>,
    /// The probability that a block is sent with a flipped bit.
    pub corruption_probability: f64,
}

struct Target {
    connection: Option<Connection>,
    dialed_at: u64,
    responded_at: u64,
    has_responded: bool,
    /// The connection waits for a read of the update, so it answers no further command.
    is_blocked: bool,
}

#[derive(Default)]
pub(crate) struct Site {
    pub submission: Option<Rc<Submission>>,
    pub uplink_busy_until: u64,
    /// The unsent messages, each with the time at which it was queued.
    pub uplink_queue: VecDeque<(u64, Connection, Message)>,
    pub bytes_sent: u64,
    /// No read of the update returns until the site restarts.
    pub is_storage_hung: bool,
    /// When the first such read began.
    blocked_at: Option<u64>,
    targets: BTreeMap<usize, Target>,
}

fn get_identity(index: usize, submission: &Submission) -> Identity {
    match submission.geometry.kind {
        RoundKind::Average => Identity::Site { site: get_site_id(index), generation: 0 },
        RoundKind::Publish | RoundKind::PublishF32 => Identity::FIRST_OPERATOR,
    }
}

impl Simulation {
    /// Ends the site's process without closing its connections.
    pub(crate) fn crash_site(&mut self, index: usize) {
        self.crash_caller(Process::Site(index));
        self.sites[index] = Site { submission: self.sites[index].submission.take(), ..Site::default() };
    }

    /// Does what the kernel does for a process that exits.
    pub(crate) fn close_site_connections(&mut self, index: usize) {
        for connection in std::mem::take(&mut self.sites[index].targets).values().filter_map(|target| target.connection)
        {
            self.transmit_message(connection, Message::Disconnect);
        }
    }

    pub(crate) fn start_site(&mut self, index: usize, delay: u64) {
        self.crash_site(index);
        let Some(submission) = self.sites[index].submission.clone() else { return };
        let (round, offer) = (submission.round, submission.update.offer);
        let request = Request::Offer {
            round,
            offer,
            layout_id: submission.layout_id,
            base: submission.base,
            waited_ms: 0,
            metrics: Default::default(),
        };
        self.events.schedule(Process::Site(index), delay, move |simulation| {
            let identity = get_identity(index, &submission);
            simulation.history.record_readiness(round, get_site_id(index), simulation.events.get_now_ms());
            simulation.call_until_answered(Process::Site(index), identity, request, move |simulation, response| {
                if simulation.is_site_revoked(index) {
                    return;
                }
                if let Response::Error(error) = response {
                    return simulation.check_told_outcome(round, get_site_id(index), SiteOutcome::Failed(error));
                }
                simulation.poll_site(index, submission, 0);
                simulation.run_connection_timer(index);
            });
        });
    }

    fn poll_site(&mut self, index: usize, submission: Rc<Submission>, known_serial: u64) {
        let Site { targets, bytes_sent, blocked_at, .. } = &self.sites[index];
        let is_silent = |target: &Target| self.events.now - target.responded_at >= TARGET_TIMEOUT;
        let silent = targets.iter().filter(|(_, target)| is_silent(target));
        let unreachable: Vec<_> = silent.map(|(&aggregator, _)| get_aggregator_name(aggregator)).collect();
        let is_reachable = |target: &&Target| target.has_responded && !is_silent(target);
        let reachable_count = targets.values().filter(is_reachable).count() as u32;
        let report = SiteReport {
            bytes_sent: *bytes_sent,
            unreachable,
            reachable_count,
            is_ready_to_send: blocked_at.is_none(),
            pending_read_ms: blocked_at.map_or(0, |time| (self.events.now - time) / MILLISECOND),
            ..SiteReport::default()
        };
        let request = Request::PollSite { round: submission.round, known_serial, report };
        self.call_leader(
            Process::Site(index),
            get_identity(index, &submission),
            request,
            move |simulation, response| match response {
                None => simulation.poll_site(index, submission, known_serial),
                Some(Response::Site(view)) => simulation.apply_site_view(index, submission, view),
                Some(Response::Error(_)) if simulation.is_site_revoked(index) => {
                    simulation.close_site_connections(index)
                }
                Some(response) => panic!("PollSite got {response:?}"),
            },
        );
    }

    fn apply_site_view(&mut self, index: usize, submission: Rc<Submission>, view: SiteView) {
        if view.is_test_read_requested && self.sites[index].is_storage_hung {
            self.sites[index].blocked_at.get_or_insert(self.events.now);
        }
        let listed: Vec<usize> = view.targets.iter().map(|target| parse_aggregator_index(&target.node)).collect();
        let (targets, now) = (&mut self.sites[index].targets, self.events.now);
        let removed: Vec<_> = targets.extract_if(.., |aggregator, _| !listed.contains(aggregator)).collect();
        for aggregator in listed {
            targets.entry(aggregator).or_insert(Target {
                connection: None,
                dialed_at: now,
                responded_at: now,
                has_responded: false,
                is_blocked: false,
            });
        }
        for connection in removed.into_iter().filter_map(|(_, target)| target.connection) {
            self.send_to_aggregator(connection, Message::Disconnect);
        }
        self.dial_targets(index);
        if !matches!(view.outcome, SiteOutcome::Committed | SiteOutcome::Failed(_)) {
            self.poll_site(index, submission.clone(), view.serial);
        }
        // An accepted site's heartbeats cost a prediction time and do not change it.
        if view.outcome == SiteOutcome::Accepted && self.workload.is_some() {
            self.crash_site(index);
        }
        self.check_told_outcome(submission.round, get_site_id(index), view.outcome);
    }

    fn run_connection_timer(&mut self, index: usize) {
        self.dial_targets(index);
        let round = self.sites[index].submission.as_ref().map(|submission| submission.round);
        if self.get_state().get_live_round().map(|live| live.shape.round) == round {
            let delay = if self.has_coarse_timers() { COARSE_RECONNECT_INTERVAL } else { RECONNECT_INTERVAL };
            self.events.schedule(Process::Site(index), delay, move |simulation| {
                simulation.run_connection_timer(index);
            });
        }
    }

    fn dial_targets(&mut self, site: usize) {
        let Site { submission: Some(submission), targets, .. } = &mut self.sites[site] else { return };
        let (now, mut connections) = (self.events.now, Vec::new());
        for (&aggregator, target) in targets {
            if target.connection.is_none() || now - target.responded_at.max(target.dialed_at) >= TARGET_TIMEOUT {
                let connection = Connection { id: self.events.create_id(), round: submission.round, site, aggregator };
                (target.connection, target.dialed_at) = (Some(connection), now);
                connections.push(connection);
            }
        }
        for connection in connections {
            // TCP and TLS take a round trip each before the request.
            let (process, handshake_time) = (Process::Site(site), 2 * self.get_round_trip(Process::Site(site)));
            self.events.schedule(process, handshake_time, move |simulation| {
                simulation.send_to_aggregator(connection, Message::Connect)
            });
        }
    }

    /// Records a ping without its messages. Returns false unless the site is running and has the connection.
    pub(crate) fn answer_ping_at_once(&mut self, connection: Connection) -> bool {
        let target = self.sites[connection.site].targets.get_mut(&connection.aggregator);
        let is_running = !self.events.is_paused(Process::Site(connection.site));
        let target = target.filter(|target| is_running && !target.is_blocked && target.connection == Some(connection));
        target.map(|target| (target.responded_at, target.has_responded) = (self.events.now, true)).is_some()
    }

    /// `None` is a reset or a refusal.
    pub(crate) fn receive_command(&mut self, connection: Connection, command: Option<UploadCommand>) {
        let Site { submission, targets, is_storage_hung, blocked_at, .. } = &mut self.sites[connection.site];
        let target = targets.get_mut(&connection.aggregator).filter(|target| target.connection == Some(connection));
        let (Some(target), Some(submission)) = (target, submission.clone()) else {
            if command == Some(UploadCommand::Ping) {
                self.send_to_aggregator(connection, Message::Disconnect);
            }
            return;
        };
        if self.aggregators[connection.aggregator].is_running {
            (target.responded_at, target.has_responded) = (self.events.now, true);
        }
        match command {
            None | Some(UploadCommand::Close(_)) => target.connection = None,
            Some(UploadCommand::Pull { .. } | UploadCommand::PullLanes { .. }) if *is_storage_hung => {
                target.is_blocked = true;
                blocked_at.get_or_insert(self.events.now);
            }
            Some(_) if target.is_blocked => {}
            Some(UploadCommand::SetCompression(_) | UploadCommand::SetReference(_)) => {}
            Some(UploadCommand::Ping) => self.send_to_aggregator(connection, Message::Pong),
            Some(UploadCommand::Prove { slice }) => {
                self.send_to_aggregator(connection, Message::Proof(slice, submission.update.tree.build_proof(slice.0)));
            }
            Some(UploadCommand::ProveContent) => {
                let parts = submission.update.tree.iterate_content_hashes().collect();
                self.send_to_aggregator(connection, Message::ContentHashes(parts));
            }
            Some(UploadCommand::Pull { slice, first_block, block_count }) => {
                for block in first_block..first_block + block_count {
                    let row = RowAddress { slice, block };
                    let (bytes, spans) = self.read_block(&submission, row);
                    self.send_to_aggregator(connection, Message::Block(row, spans.unwrap_or(bytes)));
                }
            }
            Some(UploadCommand::PullLanes { slice, block, mask, omits_content_hash }) => {
                let (row, geometry) = (RowAddress { slice, block }, &submission.geometry);
                let ((bytes, spans), block_lanes) =
                    (self.read_block(&submission, row), geometry.get_block_lanes(slice, block));
                let lanes = mask.pack_lanes(geometry, block_lanes.clone(), &bytes);
                let is_rounded =
                    spans.is_some() && geometry.iterate_runs(block_lanes).all(|run| run.lane_type == LaneType::F32);
                let (length, bytes) = (lanes.len(), spans.unwrap_or(bytes));
                let lanes =
                    is_rounded.then(|| encode_span(&lanes, true)).filter(|span| span.len() < length).unwrap_or(lanes);
                let digests = BlockDigests {
                    checksum: SliceChecksum::from_block(block, &bytes),
                    content_hash: (submission.update.offer.has_content_proof && !omits_content_hash)
                        .then(|| hash_block(&bytes)),
                };
                self.send_to_aggregator(connection, Message::Lanes(row, lanes, length, digests));
            }
        }
    }

    /// Returns the block's bytes, and its stored form if that is narrow.
    fn read_block(&mut self, submission: &Submission, row: RowAddress) -> (Vec<u8>, Option<Vec<u8>>) {
        let mut bytes = submission.update.get_block(&submission.geometry, row.slice, row.block);
        if self.random.random_bool(submission.corruption_probability) {
            self.flip_random_bit(&mut bytes);
        }
        let geometry = &submission.geometry;
        let dtype = if self.workload.is_some() { UpdateDtype::F32 } else { submission.update.offer.update_dtype };
        let spans = store_block(geometry, geometry.get_block_lanes(row.slice, row.block), dtype, &mut bytes);
        self.statistics.narrow_block_count += u64::from(spans.is_some());
        (bytes, spans)
    }
}
