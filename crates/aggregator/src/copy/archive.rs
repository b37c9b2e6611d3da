//! Uploads parts of a committed result to an object store.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::channel::mpsc;
use futures::{SinkExt, Stream, StreamExt, stream};
use md5::{Digest, Md5};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::fold::ContentHasher;
use shardfold_core::identity::Identity;
use shardfold_core::protocol::archive::{ArchivePart, ArchiveReply, MAX_PART_MESSAGE_BYTES, SliceExcerpt};
use shardfold_core::protocol::assignment::HeldSum;
use shardfold_core::protocol::data::PING_INTERVAL_MS;
use shardfold_core::role::OperatorRole;
use shardfold_core::sum_name::SumKind;
use shardfold_object_store::{Bytes, StoreClient, StoreResponse, limit_stall};
use shardfold_transport::{FrameReader, FrameWriter};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{sleep, timeout};

use super::egress::Egress;
use super::peers::Peers;
use super::window::{ContentReceiver, STALL_TIMEOUT};
use crate::budget::{ARCHIVE_CHUNK_BYTES, ARCHIVE_SEND_BYTES, Budget};
use crate::reply::WRITE_TIMEOUT;
use crate::store::SumReader;
use crate::sum_sink::SumSink;
use crate::sum_source::SumSource;

pub struct Archives {
    /// For the parts of archives and the imports of optimizer state.
    pub permits: Semaphore,
    client: OnceCell<StoreClient>,
    peers: Arc<Peers>,
    egress: Egress,
}

/// Awaits `future`, and shows the operator meanwhile that this aggregator is alive.
pub async fn ping_during<T>(writer: &mut FrameWriter, future: impl Future<Output = T>) -> io::Result<T> {
    send_replies_during(writer, &mut stream::pending(), future).await
}

/// Like `ping_during`, and also sends each of `replies`.
async fn send_replies_during<T>(
    writer: &mut FrameWriter,
    replies: &mut (impl Stream<Item = ArchiveReply> + Unpin),
    future: impl Future<Output = T>,
) -> io::Result<T> {
    let mut future = pin!(future);
    loop {
        let reply = tokio::select! {
            output = &mut future => return Ok(output),
            Some(reply) = replies.next() => reply,
            () = sleep(Duration::from_millis(PING_INTERVAL_MS)) => ArchiveReply::Ping,
        };
        send_reply(writer, reply).await?;
    }
}

pub async fn send_reply(writer: &mut FrameWriter, reply: ArchiveReply) -> io::Result<()> {
    timeout(WRITE_TIMEOUT, writer.send_message(&reply)).await?
}

impl Archives {
    pub(super) fn new(budget: &Budget, peers: Arc<Peers>, egress: Egress) -> Self {
        Self { permits: Semaphore::new(budget.archive_count), client: OnceCell::new(), peers, egress }
    }

    /// Answers `DataRequest::Archive`.
    pub async fn serve_part(
        &self,
        store: &(impl SumSource + SumSink),
        identity: &Identity,
        mut reader: FrameReader,
        mut writer: FrameWriter,
    ) -> io::Result<()> {
        if identity.check_role(OperatorRole::Rounds).is_err() {
            let error = Error::new(ErrorCode::Unauthorized, format!("{identity} may not archive a round"));
            return send_reply(&mut writer, ArchiveReply::Failed(error)).await;
        }
        let _permit = ping_during(&mut writer, self.permits.acquire()).await?;
        send_reply(&mut writer, ArchiveReply::Ready).await?;
        let part = timeout(WRITE_TIMEOUT, reader.read_message(MAX_PART_MESSAGE_BYTES)).await??;
        let create_client = || tokio::task::spawn_blocking(|| StoreClient::new(Some(ARCHIVE_SEND_BYTES)));
        let client = self.client.get_or_try_init(create_client).await?;
        let mut hasher = Md5::new();
        let (reply_sender, mut replies) = mpsc::unbounded();
        let reply_sender = &reply_sender;
        let output = PartOutput::Checksum(&mut hasher);
        let hashing =
            PartWriter { archives: self, store, identity, reply_sender, output }.write_part(&part, &mut reader);
        if let Err(error) = send_replies_during(&mut writer, &mut replies, hashing).await? {
            return send_reply(&mut writer, ArchiveReply::Failed(error)).await;
        }
        let checksum = BASE64_STANDARD.encode(hasher.finalize());
        send_reply(&mut writer, ArchiveReply::Checksum(checksum.clone())).await?;
        let url: String = timeout(WRITE_TIMEOUT, reader.read_message(MAX_PART_MESSAGE_BYTES)).await??;
        let (sender, chunks) = mpsc::channel(0);
        let sending = PartWriter { archives: self, store, identity, reply_sender, output: PartOutput::Request(sender) };
        let request = client.put_stream(&url, part.count_bytes(), &checksum, chunks);
        let uploading = upload_part(sending.write_part(&part, &mut reader), request);
        let reply = match send_replies_during(&mut writer, &mut replies, uploading).await? {
            Ok(entity_tag) => ArchiveReply::Stored { entity_tag },
            Err(error) => ArchiveReply::Failed(error),
        };
        send_reply(&mut writer, reply).await
    }
}

/// Returns the part's entity tag only if every slice matched its digest. Without it the part cannot join the object.
async fn upload_part(
    writing: impl Future<Output = Result<()>>,
    request: impl Future<Output = Result<StoreResponse>>,
) -> Result<String> {
    let (mut writing, mut request) = (pin!(writing), pin!(request));
    let response = tokio::select! {
        written = &mut writing => {
            written?;
            limit_stall(request).await??
        }
        response = &mut request => {
            let response = response?;
            writing.await.map(|()| response)?
        }
    };
    Ok(response.get_header("etag")?.into())
}

enum SliceReader {
    Local(Arc<SumReader>),
    Remote(Box<ContentReceiver>),
}

impl SliceReader {
    /// Returns the next bytes, which start at `offset`. `remaining_bytes` is above 0.
    async fn read_chunk(
        &mut self,
        store: &(impl SumSource + SumSink),
        offset: u64,
        remaining_bytes: u64,
    ) -> io::Result<Bytes> {
        match self {
            Self::Local(file) => {
                let file = file.clone();
                let read = store.run_disk_read(move |staging| {
                    staging.set_length(ARCHIVE_CHUNK_BYTES.min(remaining_bytes as usize));
                    file.read_at(staging, offset).map(|()| Bytes::copy_from_slice(staging.get_bytes()))
                });
                timeout(WRITE_TIMEOUT, read).await?
            }
            Self::Remote(receiver) => {
                let mut bytes = vec![0; ARCHIVE_CHUNK_BYTES.min(remaining_bytes as usize)];
                let mut filled_count = 0;
                while filled_count < bytes.len() {
                    filled_count += timeout(STALL_TIMEOUT, receiver.receive_some(&mut bytes[filled_count..])).await??;
                }
                store.record_ingress(filled_count).await;
                Ok(bytes.into())
            }
        }
    }
}

struct PartWriter<'a, S> {
    archives: &'a Archives,
    store: &'a S,
    identity: &'a Identity,
    reply_sender: &'a mpsc::UnboundedSender<ArchiveReply>,
    output: PartOutput<'a>,
}

enum PartOutput<'a> {
    Checksum(&'a mut Md5),
    Request(mpsc::Sender<io::Result<Bytes>>),
}

impl<S: SumSource + SumSink> PartWriter<'_, S> {
    async fn write_part(mut self, part: &ArchivePart, reader: &mut FrameReader) -> Result<()> {
        let writing = async {
            for offset in (0..part.header_bytes).step_by(ARCHIVE_CHUNK_BYTES) {
                let mut bytes = vec![0; ARCHIVE_CHUNK_BYTES.min((part.header_bytes - offset) as usize)];
                timeout(WRITE_TIMEOUT, reader.read_payload(&mut bytes)).await??;
                self.write_bytes(bytes.into()).await?;
            }
            for excerpt in &part.excerpts {
                self.write_excerpt(excerpt).await?;
            }
            for index in 1..=part.later_batch_bytes.len() {
                self.reply_sender.unbounded_send(ArchiveReply::Batch(index))?;
                let batch: Vec<SliceExcerpt> =
                    timeout(WRITE_TIMEOUT, reader.read_message(MAX_PART_MESSAGE_BYTES)).await??;
                for excerpt in &batch {
                    self.write_excerpt(excerpt).await?;
                }
            }
            anyhow::Ok(())
        };
        match writing.await {
            // The request has ended, and its own result says why.
            Err(error) if error.is::<mpsc::SendError>() => limit_stall(std::future::pending()).await?,
            result => result.map_err(|error| Error::new(ErrorCode::Unavailable, format!("{error:#}"))),
        }
    }

    async fn write_excerpt(&mut self, SliceExcerpt { order, ranges }: &SliceExcerpt) -> anyhow::Result<()> {
        let (store, peers, HeldSum { key, digest, byte_count }) = (self.store, &self.archives.peers, order.sum);
        // Another aggregator would give this one any sum, and a partial one can reveal a site's update.
        anyhow::ensure!(store.is_kept_result(&key.name).await, "round {} is not kept", key.name.round);
        let stored = store.get_sum(self.identity, key).ok();
        let mut reader = match &stored {
            Some(stored) => SliceReader::Local(store.open_sum(stored, true).await?.into()),
            None if order.sources.is_empty() => anyhow::bail!("slice {} has no holder", key.slice),
            None => SliceReader::Remote(peers.request_content(order, 0).await?.into()),
        };
        let (mut hasher, mut offset) = (ContentHasher::new(SumKind::Final, 0), 0);
        while offset < byte_count {
            let chunk = reader.read_chunk(store, offset, byte_count - offset).await?;
            hasher.update(&chunk);
            let end = offset + chunk.len() as u64;
            for range in
                ranges.iter().map(|range| range.start.max(offset)..range.end.min(end)).filter(|range| !range.is_empty())
            {
                self.write_bytes(chunk.slice((range.start - offset) as usize..(range.end - offset) as usize)).await?;
            }
            offset = end;
        }
        if hasher.finalize() != digest {
            match &stored {
                Some(stored) => store.scrub_sum(stored).await,
                None => drop(peers.request_scrub(order).await),
            }
            anyhow::bail!("a copy of slice {} does not match its digest", key.slice);
        }
        Ok(())
    }

    async fn write_bytes(&mut self, bytes: Bytes) -> anyhow::Result<()> {
        self.store.check_revocation(self.identity)?;
        match &mut self.output {
            PartOutput::Checksum(hasher) => hasher.update(&bytes),
            PartOutput::Request(sender) => {
                for part in self.archives.egress.split_content(&bytes) {
                    self.archives.egress.acquire_bytes(part.len()).await;
                    limit_stall(sender.send(Ok(bytes.slice_ref(part)))).await??;
                }
            }
        }
        Ok(())
    }
}
