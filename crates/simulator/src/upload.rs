//! The connections between sites and aggregators.

use std::time::Duration;

use shardfold_core::digest::{ContentHashes, SliceChecksum, SliceProof};
use shardfold_core::fold::{BlockDigests, Payload, RowAddress};
use shardfold_core::ids::{RoundId, SiteId, SliceIndex};
use shardfold_core::protocol::data::{PING_INTERVAL_MS, UploadCommand};

use crate::Simulation;
use crate::config::{get_site_id, get_site_index};
use crate::disk::Buffer;
use crate::events::{MILLISECOND, Process, SECOND};
use crate::ingress::Flow;

const ADMISSION_TIMEOUT: u64 = SECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Connection {
    pub id: u64,
    pub round: RoundId,
    pub site: usize,
    pub aggregator: usize,
}

/// From the site.
pub(crate) enum Message {
    Connect,
    Proof(SliceIndex, SliceProof),
    ContentHashes(Vec<ContentHashes>),
    Block(RowAddress, Vec<u8>),
    /// With their decoded length.
    Lanes(RowAddress, Vec<u8>, usize, BlockDigests),
    Pong,
    Disconnect,
}

impl Message {
    fn get_byte_count(&self) -> usize {
        if let Self::Block(_, bytes) | Self::Lanes(_, bytes, ..) = self { bytes.len() } else { 0 }
    }
}

impl Simulation {
    /// The message passes the site's uplink, the network and the aggregator's ingress, each in order.
    pub(crate) fn send_to_aggregator(&mut self, connection: Connection, message: Message) {
        let (site, now) = (connection.site, self.events.now);
        // A new connection does not wait for the unsent blocks of the others.
        if matches!(message, Message::Connect) {
            return self
                .events
                .schedule(Process::Site(site), 0, move |simulation| simulation.finish_sending(connection, message));
        }
        self.sites[site].uplink_queue.push_back((now, connection, message));
        if self.sites[site].uplink_queue.len() == 1 {
            self.send_next_message(site);
        }
    }

    /// A message takes the rate that the uplink has when its turn comes.
    fn send_next_message(&mut self, site: usize) {
        let Some((queued_at, _, message)) = self.sites[site].uplink_queue.front() else { return };
        let duration = self.compute_transfer_time(message.get_byte_count(), self.config.uplink_rates[site]);
        let sent_at = self.sites[site].uplink_busy_until.max(*queued_at) + duration;
        self.sites[site].uplink_busy_until = sent_at;
        self.events.schedule(Process::Site(site), sent_at.saturating_sub(self.events.now), move |simulation| {
            let (_, connection, message) =
                simulation.sites[site].uplink_queue.pop_front().expect("a message is being sent");
            simulation.send_next_message(site);
            simulation.finish_sending(connection, message);
        });
    }

    fn finish_sending(&mut self, connection: Connection, message: Message) {
        let byte_count = message.get_byte_count() as u64;
        self.sites[connection.site].bytes_sent += byte_count;
        self.statistics.sent_bytes += byte_count;
        self.transmit_message(connection, message);
        self.inject_planned_fault(connection.site);
    }

    /// Carries a message that has left its site.
    pub(crate) fn transmit_message(&mut self, connection: Connection, message: Message) {
        let Connection { site, aggregator, .. } = connection;
        let (source, destination) = (Process::Site(site), Process::Aggregator(aggregator));
        // With a latency of its own, such a message would delay the blocks behind it.
        let latency = if matches!(message, Message::Pong | Message::ContentHashes(_)) {
            0
        } else {
            self.draw_path_latency(source, destination)
        };
        self.send_with_latency(source, destination, latency, move |simulation| {
            if matches!(message, Message::Connect) {
                simulation.reserve_cpu_time(aggregator, simulation.get_scaled_costs().handshake);
            }
            simulation.pass_ingress(aggregator, Flow::Site(site), message.get_byte_count(), move |simulation| {
                simulation.receive_upload(connection, message)
            });
        });
    }

    /// `None` resets the connection.
    fn send_to_site(&mut self, connection: Connection, command: Option<UploadCommand>) {
        let (source, destination) = (Process::Aggregator(connection.aggregator), Process::Site(connection.site));
        let shares_next_packet = command == Some(UploadCommand::ProveContent);
        let deliver = move |simulation: &mut Self| simulation.receive_command(connection, command);
        match shares_next_packet {
            true => self.send_with_latency(source, destination, 0, deliver),
            false => self.send_in_order(source, destination, deliver),
        }
    }

    pub(crate) fn send_upload_command(&mut self, index: usize, round: RoundId, site: SiteId, command: UploadCommand) {
        let connections = &mut self.get_fold(index, round).expect("the action's round is live").connections;
        let Some(&id) = connections.get(&site) else { return };
        if matches!(command, UploadCommand::Close(_)) {
            connections.remove(&site);
        }
        self.send_to_site(Connection { id, round, site: get_site_index(site), aggregator: index }, Some(command));
    }

    fn is_connection_current(&mut self, connection: Connection) -> bool {
        let fold = self.get_fold(connection.aggregator, connection.round);
        fold.is_some_and(|fold| fold.connections.get(&get_site_id(connection.site)) == Some(&connection.id))
    }

    fn send_pings(&mut self, connection: Connection) {
        if self.is_connection_current(connection) {
            match self.has_coarse_timers() && self.answer_ping_at_once(connection) {
                true => self.receive_upload(connection, Message::Pong),
                false => self.send_to_site(connection, Some(UploadCommand::Ping)),
            }
            let (process, delay) = (Process::Aggregator(connection.aggregator), PING_INTERVAL_MS * MILLISECOND);
            self.events.schedule(process, delay, move |simulation| simulation.send_pings(connection));
        }
    }

    /// A site can be ahead of the aggregator's assignment, so its connection waits for one before it is refused.
    pub(crate) fn admit_connection(&mut self, connection: Connection) {
        let Connection { id, round, aggregator: index, .. } = connection;
        let round_trip = 2 * self.draw_latency() + self.get_round_trip(Process::Site(connection.site));
        let (site, round_trip) = (get_site_id(connection.site), Duration::from_micros(round_trip));
        let connection_limit = 2 * self.config.limits.upload_connection_limit;
        if let Some(fold) = self.get_fold(index, round)
            && (fold.connections.len() < connection_limit || fold.connections.contains_key(&site))
            && fold.engine.handle_connected(site).is_ok()
        {
            fold.engine.handle_round_trip(site, round_trip);
            fold.connections.insert(site, id);
            self.aggregators[index].memory.waiting_connections.remove(&site);
            self.send_pings(connection);
            return self.run_engine(index);
        }
        if self.aggregators[index].memory.waiting_connections.insert(site, connection) != Some(connection) {
            self.events.schedule(Process::Aggregator(index), ADMISSION_TIMEOUT, move |simulation| {
                let waiting = &mut simulation.aggregators[index].memory.waiting_connections;
                if waiting.get(&site) == Some(&connection) {
                    waiting.remove(&site);
                    simulation.send_to_site(connection, None);
                }
            });
        }
    }

    fn receive_upload(&mut self, connection: Connection, message: Message) {
        let Connection { round, aggregator: index, .. } = connection;
        let (site, now) = (get_site_id(connection.site), self.get_engine_time());
        let is_current = self.is_connection_current(connection);
        if matches!(message, Message::Connect) {
            return self.admit_connection(connection);
        }
        // Only the lowest round trip counts, which `admit_connection` has given, and whether a pong is far above it.
        let round_trip = match self.is_link_slow(Process::Aggregator(index)) {
            true => Duration::MAX,
            false => {
                Duration::from_micros(2 * self.config.max_latency + self.get_round_trip(Process::Site(connection.site)))
            }
        };
        let pool = self.aggregators[index].memory.buffer_pool.clone();
        let Some(fold) = self.get_fold(index, round) else { return self.send_to_site(connection, None) };
        match message {
            Message::Pong | Message::ContentHashes(_) if !is_current => return,
            _ if !is_current => return self.send_to_site(connection, None),
            Message::Proof(slice, proof) => fold.engine.handle_proof(site, slice, &proof),
            Message::ContentHashes(parts) => {
                return parts.iter().for_each(|part| fold.engine.handle_content_hashes(site, part));
            }
            Message::Block(row, bytes) => {
                let payload = Payload::Block(Buffer::new(&pool, &bytes), SliceChecksum::from_block(row.block, &bytes));
                assert!(fold.engine.handle_payload(site, row, payload, now), "site={site} {row:?}");
            }
            Message::Lanes(row, bytes, length, digests) => {
                assert!(
                    fold.engine.handle_payload(site, row, Payload::Lanes(bytes, length, digests), now),
                    "site={site} {row:?}"
                );
            }
            Message::Pong => return fold.engine.handle_round_trip(site, round_trip),
            Message::Connect => unreachable!("admit_connection handles it"),
            Message::Disconnect => {
                fold.connections.remove(&site);
                fold.engine.handle_disconnected(site);
            }
        }
        drop(pool);
        self.run_engine(index);
    }
}
