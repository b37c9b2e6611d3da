//! A coordinator and aggregators on loopback that speak the real protocol, add nothing and store nothing.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardfold_client::RangeSource;
use shardfold_codec::decode_block;
use shardfold_config::Profile;
use shardfold_core::chain::Offer;
use shardfold_core::digest::{Digest, SliceChecksum};
use shardfold_core::download::tree::locate_blocks;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::{Geometry, RoundKind, VectorSpec, get_length};
use shardfold_core::identity::Identity;
use shardfold_core::ids::{RoundId, SiteId, SliceIndex};
use shardfold_core::layout::Layout;
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::data::{DataRequest, UploadCommand, UploadReply};
use shardfold_core::protocol::download::{BlockHeader, ReadCommand, ReadReply};
use shardfold_core::protocol::report::SiteReport;
use shardfold_core::protocol::view::*;
use shardfold_core::sum_name::{SumKind, SumName};
use shardfold_pki::CertificateAuthority;
use shardfold_transport::{FrameReader, FrameWriter, TlsContext, bind_listener};
use tokio::time::sleep;

const SITE: SiteId = SiteId(1);
const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// How one aggregator behaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Fault {
    #[default]
    None,
    /// Completes the handshake and answers nothing.
    Silent,
    /// Refuses every request as overloaded.
    Overloaded,
    /// Closes each connection after one slice of an upload, or one block of a read.
    Disconnecting,
    /// Flips a bit of each read.
    Corrupt,
    /// Sends 10 bytes of a read every 100 ms, so that one slice takes hours.
    Trickling,
}

#[derive(Default)]
pub struct State {
    pub faults: Vec<Fault>,
    /// An offer for another round starts that round.
    pub offer: Option<(RoundId, Offer)>,
    /// The slices whose received bytes match their proof.
    pub proven_slices: BTreeSet<SliceIndex>,
    pub site_report: SiteReport,
    pub scrubbed_aggregators: BTreeSet<usize>,
    pub is_round_deleted: bool,
    /// A site that has fallen silent is accepted instead of dropped.
    pub is_silent_site_accepted: bool,
    /// The site has no targets, and is asked for test reads.
    pub is_site_waiting: bool,
    pub ignored_request_count: usize,
}

pub struct MockCluster {
    /// For site 1.
    pub profile: Profile,
    pub state: Mutex<State>,
    layout: Arc<Layout>,
    vector: Arc<VectorSpec>,
    geometry: Geometry,
    /// The result of every round.
    result: Arc<dyn RangeSource>,
    download: Download,
}

impl MockCluster {
    /// Slice `i` is owned by aggregator `i % aggregator_count`, and also held by the next one.
    pub fn start(layout: Layout, result: Arc<dyn RangeSource>, aggregator_count: usize, slice_count: u32) -> Arc<Self> {
        let authority = CertificateAuthority::generate().unwrap();
        let names: Vec<_> = (0..aggregator_count).map(|index| format!("aggregator-{index}")).collect();
        let identities = names.iter().cloned().map(Identity::Aggregator);
        let identities: Vec<_> = identities.chain([Identity::Coordinator("coordinator-0".into())]).collect();
        let listeners: Vec<_> = identities.iter().map(|_| bind_listener(([127, 0, 0, 1], 0).into()).unwrap()).collect();
        let get_address = |index: usize| listeners[index].local_addr().unwrap().to_string();

        let vector = Arc::new(VectorSpec::new(&layout, slice_count, 256_000_000, false));
        let geometry = Geometry::new(&vector, RoundKind::Average);
        let locate_slice = |slice: SliceIndex| {
            let range = geometry.get_output_range(geometry.get_slice_lanes(slice));
            let mut bytes = vec![0; get_length(&range)];
            result.read_range(range.start, &mut bytes).unwrap();
            let holders = [slice.0, slice.0 + 1].map(|index| index % aggregator_count as u32).into();
            SliceLocation { digest: Digest::hash_parts(&[&bytes]), holders, is_unreported: false, is_indexing: false }
        };
        let download = Download {
            frozen: None,
            step: None,
            state: Vec::new(),
            name: SumName { round: RoundId(1), kind: SumKind::Final, prefix: Digest::default() },
            kind: RoundKind::Average,
            rounding: None,
            layout_id: vector.layout_id,
            accepted: Vec::new(),
            previous: None,
            caches: Vec::new(),
            secrets: vec![Some(Default::default()); aggregator_count],
            ticket: Default::default(),
            endpoints: (0..).zip(names).map(|(index, node)| Endpoint { node, address: get_address(index) }).collect(),
            slices: geometry.iterate_slices().map(locate_slice).collect(),
        };
        let credentials = authority.issue_credentials(&Identity::Site { site: SITE, generation: 0 }).unwrap();
        let profile = Profile::new(vec![get_address(aggregator_count)], credentials);
        let state = Mutex::new(State { faults: vec![Fault::None; aggregator_count], ..State::default() });
        let cluster = Arc::new(Self { profile, state, layout: Arc::new(layout), vector, geometry, result, download });

        for (index, (identity, listener)) in identities.iter().zip(listeners).enumerate() {
            let tls = TlsContext::new(&authority.issue_credentials(identity).unwrap()).unwrap();
            let cluster = cluster.clone();
            tokio::spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    let (tls, cluster) = (tls.clone(), cluster.clone());
                    tokio::spawn(async move {
                        let (reader, writer) = tls.accept(socket).await?.split();
                        if index == aggregator_count {
                            cluster.serve_control(reader, writer).await
                        } else {
                            cluster.serve_data(index, reader, writer).await
                        }
                    });
                }
            });
        }
        cluster
    }

    async fn serve_control(&self, mut reader: FrameReader, mut writer: FrameWriter) -> io::Result<()> {
        loop {
            let request = reader.read_message(MAX_MESSAGE_BYTES).await?;
            if matches!(request, Request::PollSite { known_serial: 1.., .. }) {
                sleep(Duration::from_millis(10)).await;
            }
            writer.send_message(&self.handle_request(request)).await?;
        }
    }

    fn handle_request(&self, request: Request) -> Response {
        let mut state = self.state.lock();
        let is_silent = matches!(request, Request::WaitRound { .. });
        if is_silent && state.is_silent_site_accepted {
            state.proven_slices.extend(self.geometry.iterate_slices());
        }
        match request {
            Request::GetModel { with_layout, .. } => Response::Model {
                name: Default::default(),
                frozen: None,
                files: None,
                retired_ca_count: 0,
                vector: self.vector.clone(),
                layout: with_layout.then(|| self.layout.clone()),
            },
            Request::GetRound { round } | Request::WaitRound { round, .. } => Response::Round(RoundView {
                metrics: Default::default(),
                deleted_digest: None,
                optimizer: None,
                updates: Default::default(),
                update_dtype: Default::default(),
                result_dtype: Default::default(),
                max_staleness: 0,
                stale_bases: Vec::new(),
                may_hold_statistics: false,
                offers: Vec::new(),
                outliers: Vec::new(),
                is_rollback: false,
                round,
                state: RoundState::Open,
                kind: RoundKind::Average,
                base: None,
                min_sites: 1,
                quorum: None,
                opened_at_ms: 0,
                cutoff_at_ms: 0,
                deadline_at_ms: 0,
                max_overtime_ms: None,
                first_offer_at_ms: None,
                ended_at_ms: None,
                invited: vec![SITE],
                offered: state.offer.iter().filter(|offer| offer.0 == round).map(|_| SITE).collect(),
                accepted: Vec::from_iter(
                    (state.proven_slices.len() == self.geometry.slice_count as usize).then_some(SITE),
                ),
                refused: Vec::from_iter((is_silent && !state.is_silent_site_accepted).then(|| Refusal {
                    site: SITE,
                    reason: ErrorCode::DroppedSilent,
                    message: String::new(),
                })),
                abort_reason: None,
                is_pinned: false,
                is_state_missing: false,
                imported_step_count: 0,
                learning_rate_step_count: 0,
                is_hidden_from_sites: false,
                is_deleted: false,
            }),
            Request::Offer { round, offer, .. } => {
                if state.offer.replace((round, offer)) != Some((round, offer)) {
                    state.proven_slices.clear();
                }
                Response::Done
            }
            Request::PollSite { report, .. } => {
                state.site_report = report;
                let is_complete = state.proven_slices.len() == self.geometry.slice_count as usize;
                let outcome = if is_complete { SiteOutcome::Committed } else { SiteOutcome::Uploading };
                Response::Site(SiteView {
                    serial: 1,
                    outcome,
                    targets: if state.is_site_waiting {
                        Vec::new()
                    } else {
                        self.download.endpoints.iter().cloned().map(Arc::new).collect()
                    },
                    update_dtype: Default::default(),
                    is_test_read_requested: state.is_site_waiting,
                })
            }
            Request::GetDownload { .. } | Request::RenewDownload { .. } if state.is_round_deleted => {
                Response::Error(Error::new(ErrorCode::Expired, "round 1 was deleted"))
            }
            Request::GetDownload { .. } => Response::Download(self.download.clone().into()),
            _ => Response::Done,
        }
    }

    async fn serve_data(&self, index: usize, mut reader: FrameReader, mut writer: FrameWriter) -> io::Result<()> {
        loop {
            let request = reader.read_message(MAX_MESSAGE_BYTES).await?;
            let fault = self.state.lock().faults[index];
            match request {
                _ if fault == Fault::Silent => self.state.lock().ignored_request_count += 1,
                _ if fault == Fault::Overloaded => {
                    writer.send_message(&Result::<u64>::Err(Error::new(ErrorCode::Overloaded, "busy"))).await?;
                }
                DataRequest::Upload { .. } => return self.receive_upload(index, fault, reader, writer).await,
                DataRequest::Download(_) => return self.serve_download(fault, reader, writer).await,
                _ => {
                    self.state.lock().scrubbed_aggregators.insert(index);
                    writer.send_message(&Result::Ok(0u64)).await?;
                }
            }
        }
    }

    async fn serve_download(&self, fault: Fault, mut reader: FrameReader, mut writer: FrameWriter) -> io::Result<()> {
        writer.send_message(&Result::Ok(0u64)).await?;
        let mut bytes = Vec::new();
        loop {
            let ReadCommand::Read(request) = reader.read_message(MAX_MESSAGE_BYTES).await? else { continue };
            let slice = self.geometry.get_output_range(self.geometry.get_slice_lanes(request.key.slice));
            for block in request.blocks {
                let range = locate_blocks(block..block + 1, slice.end - slice.start);
                bytes.resize(get_length(&range), 0);
                self.result.read_range(slice.start + range.start, &mut bytes).unwrap();
                bytes[0] ^= u8::from(fault == Fault::Corrupt);
                writer.queue_message(&ReadReply::Block(BlockHeader::from_raw_length(bytes.len())))?;
                if fault == Fault::Trickling {
                    for piece in bytes.chunks(10) {
                        writer.write_payload(piece).await?;
                        sleep(Duration::from_millis(100)).await;
                    }
                } else {
                    writer.write_payload(&bytes).await?;
                }
                if fault == Fault::Disconnecting {
                    // Closing with unread requests would discard the block.
                    drop(writer);
                    while reader.read_message::<ReadCommand>(MAX_MESSAGE_BYTES).await.is_ok() {}
                    return Ok(());
                }
            }
        }
    }

    /// Grants credit for all of the aggregator's unproven slices at once.
    async fn receive_upload(
        &self,
        index: usize,
        fault: Fault,
        mut reader: FrameReader,
        mut writer: FrameWriter,
    ) -> io::Result<()> {
        let owned_slices = self.geometry.iterate_slices().skip(index).step_by(self.download.endpoints.len());
        let slices: Vec<_> = owned_slices.filter(|slice| !self.state.lock().proven_slices.contains(slice)).collect();
        writer.queue_message(&Result::Ok(0u64))?;
        for &slice in &slices {
            let block_count = self.geometry.get_block_count(slice);
            writer.queue_message(&UploadCommand::Pull { slice, first_block: 0, block_count })?;
            writer.queue_message(&UploadCommand::Prove { slice })?;
        }
        let sending_pings = async {
            loop {
                writer.send_message(&UploadCommand::Ping).await?;
                sleep(Duration::from_secs(1)).await;
            }
        };
        let receiving = async {
            let (mut checksum, mut bytes) = (SliceChecksum::default(), Vec::new());
            loop {
                match reader.read_message(MAX_MESSAGE_BYTES).await? {
                    UploadReply::Blocks { slice, first_block, block_count } => {
                        for block in first_block..first_block + block_count {
                            let range = self.geometry.get_input_range(self.geometry.get_block_lanes(slice, block));
                            bytes.resize(get_length(&range), 0);
                            reader.read_payload(&mut bytes).await?;
                            checksum.add(SliceChecksum::from_block(block, &bytes));
                        }
                    }
                    UploadReply::Proof { slice, proof } => {
                        let mut state = self.state.lock();
                        let root = state.offer.unwrap().1.digest;
                        let is_received = std::mem::take(&mut checksum).to_digest() == proof.digest;
                        if is_received && proof.is_valid(slice.0, self.geometry.slice_count, root) {
                            state.proven_slices.insert(slice);
                        }
                        if fault == Fault::Disconnecting {
                            return Ok(());
                        }
                    }
                    UploadReply::EncodedBlock { slice, block, codec, length, .. } => {
                        let range = self.geometry.get_input_range(self.geometry.get_block_lanes(slice, block));
                        let mut encoded = vec![0; length as usize];
                        reader.read_payload(&mut encoded).await?;
                        bytes.resize(get_length(&range), 0);
                        decode_block(codec, &encoded, None, &mut bytes)?;
                        checksum.add(SliceChecksum::from_block(block, &bytes));
                    }
                    UploadReply::Pong | UploadReply::ContentHashes(_) | UploadReply::Lanes { .. } => {}
                }
            }
        };
        tokio::select! {
            result = sending_pings => result,
            result = receiving => result,
        }
    }
}
