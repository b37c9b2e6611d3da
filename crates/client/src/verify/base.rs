//! Streams one slice of a base round's result or state to a blocking thread.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::time::Duration;

use shardfold_core::digest::Digest;
use shardfold_core::download::tree::BLOCK_BYTES;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::Geometry;
use shardfold_core::protocol::download::{DownloadRequest, ReadCommand, ReadReply, ReadRequest};
use shardfold_core::protocol::view::{Download, Endpoint, SliceLocation};
use shardfold_core::sum_name::{SumKey, SumName};
use tokio::runtime::Handle;

use crate::Client;
use crate::dialer::Dialer;
use crate::fetch::channel::Channel;

const BATCH_BLOCK_COUNT: u32 = (4 << 20) / BLOCK_BYTES as u32;
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct BaseRound {
    pub client: Client,
    pub dialer: Dialer,
    pub runtime: Handle,
    pub download: Download,
    pub geometry: Geometry,
}

impl BaseRound {
    /// Returns the round with its current holders. It blocks.
    pub fn refresh_holders(&self) -> Result<Self> {
        let download = self.runtime.block_on(self.client.fetch_manifest(self.download.name.round))?;
        let Self { client, dialer, runtime, geometry, .. } = self;
        Ok(Self {
            client: client.clone(),
            dialer: dialer.clone(),
            runtime: runtime.clone(),
            download,
            geometry: geometry.clone(),
        })
    }
}

/// Returns the result, and then the optimizer state.
pub(super) fn iterate_sums(download: &Download) -> impl Iterator<Item = (SumName, &[SliceLocation])> {
    let state = download.state.iter().map(|(name, slices)| (*name, &slices[..]));
    std::iter::once((download.name, &download.slices[..])).chain(state)
}

pub(super) struct SumStream<'a> {
    base: &'a BaseRound,
    key: SumKey,
    digest: Digest,
    /// The first is in use.
    holders: VecDeque<&'a Endpoint>,
    channel: Option<Channel>,
    next_block: u32,
    unread: VecDeque<u8>,
    hasher: blake3::Hasher,
}

impl<'a> SumStream<'a> {
    /// Each `attempt` starts with another holder.
    pub fn new(base: &'a BaseRound, key: SumKey, attempt: usize) -> Self {
        let (_, slices) =
            iterate_sums(&base.download).find(|(name, _)| *name == key.name).expect("a step reads its base");
        let SliceLocation { digest, holders, .. } = &slices[key.slice.0 as usize];
        let indexes = holders.iter().cycle().skip(attempt).take(holders.len());
        let holders = indexes.map(|&index| &base.download.endpoints[index as usize]).collect();
        Self {
            base,
            key,
            digest: *digest,
            holders,
            channel: None,
            next_block: 0,
            unread: VecDeque::new(),
            hasher: Default::default(),
        }
    }

    /// The call that reads the last block fails unless the slice matches its digest.
    pub fn read_next(&mut self, bytes: &mut [u8]) -> Result<()> {
        let (mut failure_count, mut cause) = (0, "it has no holder".to_owned());
        while self.unread.len() < bytes.len() {
            // A holder gets a second try, because it closes a connection that was idle.
            if failure_count == 2 * self.holders.len() {
                return Err(self.build_error(&cause));
            }
            if let Err(error) = self.base.runtime.block_on(self.read_batch()) {
                (failure_count, cause) = (failure_count + 1, error.to_string());
                self.holders.rotate_left(1);
            }
        }
        if self.hasher.count() == self.base.geometry.count_sum_bytes(self.key)
            && self.digest != self.hasher.finalize().into()
        {
            return Err(self.build_error("it does not match its digest"));
        }
        self.unread.read_exact(bytes).expect("enough bytes are buffered");
        Ok(())
    }

    async fn read_batch(&mut self) -> io::Result<()> {
        let mut channel = match self.channel.take() {
            Some(channel) => channel,
            None => {
                Channel::open(self.base.dialer.clone(), self.holders[0], DownloadRequest::default(), STALL_TIMEOUT)
                    .await?
            }
        };
        let block_count = self.base.geometry.count_sum_bytes(self.key).div_ceil(BLOCK_BYTES as u64) as u32;
        let blocks = self.next_block..block_count.min(self.next_block + BATCH_BLOCK_COUNT);
        if blocks.is_empty() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        channel
            .writer
            .send_message(&ReadCommand::Read(ReadRequest {
                key: self.key,
                blocks: blocks.clone(),
                compression: None,
                is_object_allowed: false,
            }))
            .await?;
        while self.next_block < blocks.end {
            match channel.read_reply(self.next_block).await? {
                ReadReply::Waiting | ReadReply::Settings(_) | ReadReply::Object { .. } => {}
                ReadReply::Refused(error) | ReadReply::Close(error) => return Err(io::Error::other(error)),
                ReadReply::Block(header) => {
                    let mut block = vec![0; BLOCK_BYTES.min(header.length as usize)];
                    channel.read_payload(self.next_block, &mut block).await?;
                    self.hasher.update(&block);
                    self.unread.extend(&block);
                    self.next_block += 1;
                }
            }
        }
        self.channel = Some(channel);
        Ok(())
    }

    fn build_error(&self, cause: &str) -> Error {
        let SumKey { name, slice } = self.key;
        Error::new(ErrorCode::Unavailable, format!("cannot read slice {slice} of base round {}: {cause}", name.round))
    }
}
