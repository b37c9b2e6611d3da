//! The links between rank 0 and each other rank: gathers, failure detection and the common outcome.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardfold_core::error::{Error, Result};
use shardfold_core::ids::SliceIndex;
use shardfold_core::protocol::report::SiteReport;
use shardfold_core::protocol::view::SiteView;
use tokio::sync::{Mutex, SetOnce, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::build_rank_error;
use super::relay::RelayRequest;
use super::remote::{Arrivals, Channel, Peer};
use super::upload::UploadState;

const PING_INTERVAL: Duration = Duration::from_secs(1);
/// A rank is lost after the client's timeout without a message, but no sooner than this.
pub(crate) const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// A gather lists every part of every rank, so it can take longer than the silence timeout. Each piece of this size is a
/// sign of life, and a link copies only one at a time.
const GATHER_PIECE_BYTES: usize = 64 << 10;
const MAX_MESSAGE_BYTES: usize = 1 << 30;

#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    Ping,
    /// JSON: one rank's value to rank 0, and the list of all values back.
    Gather(Arc<str>),
    Report(SiteReport),
    View(SiteView),
    /// To rank 0, which decides the outcome.
    Failure(Error),
    /// The last message from rank 0. The receiver closes the link.
    Outcome(Result<()>),
    /// The next bytes of the JSON that the following `Gather` ends.
    GatherPiece(String),
}

impl Message {
    /// Yields the messages that carry this one.
    fn split_pieces(self) -> impl Iterator<Item = Self> {
        let (mut remaining, mut offset) = (Some(self), 0);
        std::iter::from_fn(move || {
            let Some(Self::Gather(json)) = &remaining else { return remaining.take() };
            let end = (0..=json.len().min(offset + GATHER_PIECE_BYTES)).rfind(|&index| json.is_char_boundary(index))?;
            let piece = &json[std::mem::replace(&mut offset, end)..end];
            if end < json.len() {
                return Some(Self::GatherPiece(piece.into()));
            }
            let last = Self::Gather(piece.into());
            remaining = None;
            Some(last)
        })
    }
}

struct Link {
    silence: parking_lot::Mutex<Silence>,
    sender: mpsc::UnboundedSender<Message>,
    gathered: Mutex<mpsc::UnboundedReceiver<Arc<str>>>,
}

/// The intervals in which this rank has sent nothing on a link.
struct Silence {
    last_sent_at: Instant,
    longest: Duration,
}

impl Silence {
    fn new() -> Self {
        Self { last_sent_at: Instant::now(), longest: Duration::ZERO }
    }

    fn record_message(&mut self) {
        *self = Self { longest: self.longest.max(self.last_sent_at.elapsed()), ..Self::new() };
    }

    /// Returns the longest since the previous call, or the current one if that is longer.
    fn take_longest(&mut self) -> Duration {
        std::mem::take(&mut self.longest).max(self.last_sent_at.elapsed())
    }
}

pub(crate) struct RankGroup {
    pub rank: usize,
    pub(super) rank_count: usize,
    pub(super) upload: UploadState,
    pub(super) peers: Vec<Arc<Peer>>,
    pub(super) relay_requests: Mutex<mpsc::UnboundedReceiver<RelayRequest>>,
    /// Rank 0 has one for each other rank, in order. The others have one to rank 0.
    links: Vec<Link>,
    silence_timeout: Duration,
    outcome: SetOnce<Result<()>>,
}

/// Like `timeout`, but a pause of this process counts as one `PING_INTERVAL`, because it says nothing about the peer.
async fn wait_while_running<T>(duration: Duration, future: impl Future<Output = T>) -> Option<T> {
    let mut future = std::pin::pin!(future);
    for _ in 0..duration.as_millis().div_ceil(PING_INTERVAL.as_millis()) {
        if let Ok(output) = timeout(PING_INTERVAL, &mut future).await {
            return Some(output);
        }
    }
    None
}

impl RankGroup {
    /// Dropping the returned tasks closes the links.
    pub(super) async fn connect(
        rank: usize,
        peers: &[Arc<Peer>],
        Arrivals { mut joins, relay_requests }: Arrivals,
        silence_timeout: Duration,
    ) -> Result<(Arc<Self>, JoinSet<()>)> {
        let rank_count = peers.len();
        let mut channels = std::collections::BTreeMap::new();
        if rank > 0 {
            channels.insert(0, peers[0].join_group(rank).await?);
        }
        while let Some(absent) = (1..rank_count).find(|peer| rank == 0 && !channels.contains_key(peer)) {
            let joined = timeout(silence_timeout, joins.recv()).await.ok().flatten();
            let (peer, channel) = joined.ok_or_else(|| build_rank_error(absent, "it did not connect"))?;
            channels.insert(peer, channel);
        }
        let (mut links, mut ends) = (Vec::new(), Vec::new());
        for (peer, channel) in channels {
            let ((sender, outgoing), (incoming, gathered)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
            links.push(Link { silence: Silence::new().into(), sender, gathered: Mutex::new(gathered) });
            ends.push((peer, channel, outgoing, incoming));
        }
        let (upload, peers, relay_requests) = (UploadState::new(), peers.to_vec(), Mutex::new(relay_requests));
        let group = Arc::new(Self {
            rank,
            rank_count,
            upload,
            peers,
            relay_requests,
            links,
            silence_timeout,
            outcome: SetOnce::new(),
        });
        let mut tasks = JoinSet::new();
        for (peer, channel, mut outgoing, incoming) in ends {
            let group = group.clone();
            tasks.spawn(async move {
                if let Err(error) = group.serve_link(peer, channel, &mut outgoing, &incoming).await {
                    group.decide_outcome(Err(build_rank_error(peer, error)));
                }
            });
        }
        Ok((group, tasks))
    }

    async fn serve_link(
        &self,
        peer: usize,
        (mut reader, mut writer): Channel,
        outgoing: &mut mpsc::UnboundedReceiver<Message>,
        gathered: &mpsc::UnboundedSender<Arc<str>>,
    ) -> io::Result<()> {
        let silence_timeout = self.silence_timeout;
        let sending = async {
            loop {
                let message = timeout(PING_INTERVAL, outgoing.recv()).await.ok().flatten();
                for piece in message.unwrap_or(Message::Ping).split_pieces() {
                    if writer.send_message(&piece).await.is_err() {
                        // The reader fails too, after the outcome that the peer may have sent before it closed.
                        return std::future::pending().await;
                    }
                    self.get_link(peer).silence.lock().record_message();
                }
            }
        };
        let receiving = async {
            let mut pieces = String::new();
            loop {
                let message = wait_while_running(silence_timeout, reader.read_message(MAX_MESSAGE_BYTES)).await;
                match message.ok_or_else(|| io::Error::other(format!("it sent nothing for {silence_timeout:?}")))?? {
                    Message::Ping => {}
                    Message::GatherPiece(piece) => pieces += &piece,
                    Message::Gather(end) => {
                        gathered.send((std::mem::take(&mut pieces) + &end).into()).unwrap_or_default()
                    }
                    Message::Report(report) => self.upload.record_report(peer, report),
                    Message::View(view) => self.upload.record_view(view),
                    Message::Failure(error) => self.decide_outcome(Err(error)),
                    Message::Outcome(outcome) => {
                        self.decide_outcome(outcome);
                        return Ok(());
                    }
                }
            }
        };
        tokio::select! {
            result = sending => result,
            result = receiving => result,
        }
    }

    /// Only the first decision counts.
    fn decide_outcome(&self, outcome: Result<()>) {
        self.outcome.set(outcome).unwrap_or_default();
    }

    /// Aggregators own slices in turn too. The rotation after each turn spreads a rank's slices over all of them.
    pub fn get_slice_rank(&self, slice: SliceIndex) -> usize {
        (slice.0 as usize + slice.0 as usize / self.rank_count) % self.rank_count
    }

    /// `peer` is 0, unless this is rank 0.
    fn get_link(&self, peer: usize) -> &Link {
        &self.links[peer.saturating_sub(1)]
    }

    /// A closed link has already decided the outcome.
    pub(super) fn send_message(&self, peer: usize, message: Message) {
        self.get_link(peer).sender.send(message).unwrap_or_default();
    }

    /// Returns the `value` of each rank.
    pub async fn gather_values<T: Serialize + DeserializeOwned>(&self, value: &T) -> Result<Vec<T>> {
        self.gather_results(|| value).await
    }

    /// Rank 0 calls `compute_value` once it has the values of all others.
    async fn gather_results<T: DeserializeOwned, Value: Serialize>(
        &self,
        compute_value: impl FnOnce() -> Value,
    ) -> Result<Vec<T>> {
        let encode_value = || Arc::from(serde_json::to_string(&compute_value()).expect("the value has a JSON form"));
        let json: Arc<str> = if self.rank > 0 {
            self.send_message(0, Message::Gather(encode_value()));
            self.receive_gathered(&self.links[0]).await
        } else {
            let mut values = Vec::new();
            for link in &self.links {
                values.push(self.receive_gathered(link).await);
            }
            values.insert(0, encode_value());
            let json: Arc<str> = format!("[{}]", values.join(",")).into();
            (1..self.rank_count).for_each(|peer| self.send_message(peer, Message::Gather(json.clone())));
            json
        };
        serde_json::from_str(&json).map_err(|error| build_rank_error(0, format!("the ranks' calls differ ({error})")))
    }

    /// Returns once every rank has made this call. While rank 0 was paused, a rank that had made it may have timed out,
    /// so each must then confirm that it still waits.
    pub(super) async fn wait_for_ranks(&self) -> Result<()> {
        let detect_pause = || {
            let longest = self.links.iter().map(|link| link.silence.lock().take_longest()).max();
            longest.is_some_and(|longest| longest >= self.silence_timeout / 2)
        };
        while self.gather_results::<bool, _>(detect_pause).await?[0] {}
        Ok(())
    }

    /// Never returns if the link closes, which makes `agree_on_outcome` cancel the caller.
    async fn receive_gathered(&self, link: &Link) -> Arc<str> {
        match link.gathered.lock().await.recv().await {
            Some(json) => json,
            None => std::future::pending().await,
        }
    }

    /// Runs `work` until any rank fails. Rank 0 reports the first failure to all, because it causes the others.
    ///
    /// `work` ends with a gather, so its success proves that of every rank's call, whichever rank is lost afterward.
    pub(super) async fn agree_on_outcome<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let result = tokio::select! {
            result = work => result,
            Err(error) = self.outcome.wait() => Err(error.clone()),
        };
        let own_outcome = result.as_ref().map(drop).map_err(Error::clone);
        if self.rank == 0 {
            self.decide_outcome(own_outcome);
            let outcome = self.outcome.wait().await;
            (1..self.rank_count).for_each(|peer| self.send_message(peer, Message::Outcome(outcome.clone())));
            // Closing first could reset a connection before its peer has read the outcome.
            let closings = futures::future::join_all(self.links.iter().map(|link| link.sender.closed()));
            timeout(MIN_SILENCE_TIMEOUT, closings).await.unwrap_or_default();
        } else if let Err(error) = own_outcome {
            self.send_message(0, Message::Failure(error));
        }
        let outcome = self.outcome.wait().await.clone();
        result.map_err(|error| outcome.err().unwrap_or(error))
    }
}
