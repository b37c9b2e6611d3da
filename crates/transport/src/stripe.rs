//! Carries one direction of a connection over several more, because one TCP flow cannot fill a long or lossy path.
//!
//! The stream starts on the primary connection. Once a stripe has joined, the rest travels in segments, each on the
//! first stripe that has room. A segment is its `u64` stream offset, its `u32` length and its bytes. The reader
//! takes segments in order and leaves later ones in their sockets, so it buffers nothing. A failed stripe fails the stream.

use std::io;
use std::sync::{Arc, Once};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::select_all;
use socket2::SockRef;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::task::coop::unconstrained;

use crate::frame::{FrameReader, FrameWriter};
use crate::output::Output;
use crate::socket::{grow_receive_buffer, read_tcp_info, wait_until_writable};
use crate::stream::StreamReader;

const HEADER_BYTES: usize = size_of::<u64>() + size_of::<u32>();
/// Two TLS records. A segment behind a slow stripe's unsent bytes delays the whole stream, so both are small.
const SEGMENT_BYTES: usize = 32 << 10;
const UNSENT_BYTES: u32 = 4 << 10;
/// The kernel sizes a receive buffer by the reads, which wait for the slowest stripe. The credit bounds what all hold.
const RECEIVE_BYTES: u32 = 3 << 20;
/// With a congestion window of fewer packets, a flow cannot slow down further except by retransmission timeouts.
const MIN_WINDOW_PACKET_COUNT: u32 = 4;
/// A round trip of this many times the lowest one includes a queue.
const QUEUED_ROUND_TRIP_FACTOR: f64 = 1.125;
const CONGESTION_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct StripeWriter {
    offset: u64,
    /// A segment that no stripe has taken yet.
    pending: Option<Vec<u8>>,
    sender: mpsc::Sender<Vec<u8>>,
    arrivals: mpsc::UnboundedSender<FrameWriter>,
    first_join: Arc<Once>,
    tasks: JoinSet<io::Result<()>>,
}

/// Sends each segment on the first stripe that has room, so a slow stream keeps to a few. Taking turns would leave
/// each of them idle for long enough that TCP restarts its slow start.
async fn send_segments(
    mut segments: mpsc::Receiver<Vec<u8>>,
    mut arrivals: mpsc::UnboundedReceiver<FrameWriter>,
) -> io::Result<()> {
    let (mut stripes, mut pending) = (Vec::<FrameWriter>::new(), None::<Vec<u8>>);
    let (mut active_count, mut sampled_at) = (usize::MAX, Instant::now());
    loop {
        if sampled_at.elapsed() >= CONGESTION_SAMPLE_INTERVAL {
            let samples = stripes.iter().map(|stripe| read_tcp_info(stripe.get_socket()));
            active_count = limit_active_stripes(&samples.collect::<io::Result<Vec<_>>>().unwrap_or_default());
            sampled_at = Instant::now();
        }
        let has_segment = pending.is_some();
        let candidate_count = if has_segment { active_count } else { 0 };
        tokio::select! {
            biased;
            Some(stripe) = arrivals.recv() => stripes.push(stripe),
            segment = segments.recv(), if !has_segment => pending = Some(segment.ok_or(io::ErrorKind::BrokenPipe)?),
            index = flush_stripes(&mut stripes, candidate_count), if !stripes.is_empty() => {
                stripes[index?].start_payload(&pending.take().unwrap_or_default())?;
            }
        }
    }
}

/// Returns how many leading stripes may take segments. A minimal window behind a queue shows that the link has too many
/// flows, so the stripes after that one pause. Random loss also shrinks windows, but builds no queue.
fn limit_active_stripes(samples: &[libc::tcp_info]) -> usize {
    let lowest_round_trip = samples.iter().map(|info| info.tcpi_min_rtt).min().unwrap_or(0);
    let is_congested = |info: &libc::tcp_info| {
        info.tcpi_snd_cwnd < MIN_WINDOW_PACKET_COUNT
            && f64::from(info.tcpi_rtt) > QUEUED_ROUND_TRIP_FACTOR * f64::from(lowest_round_trip)
    };
    samples.iter().position(is_congested).map_or(usize::MAX, |index| index + 1)
}

/// Finishes the stripes' writes, and returns the first index below `candidate_count` that has room. Cancel safe.
async fn flush_stripes(stripes: &mut [FrameWriter], candidate_count: usize) -> io::Result<usize> {
    let flushes = stripes.iter_mut().enumerate().map(|(index, stripe)| {
        Box::pin(async move {
            stripe.flush().await?;
            if index < candidate_count {
                wait_until_writable(stripe.get_socket()).await
            } else {
                std::future::pending().await
            }
        })
    });
    // A flush that yielded to other tasks would count as a full stripe.
    let (result, index, _) = unconstrained(select_all(flushes.collect::<Vec<_>>())).await;
    result.map(|()| index)
}

impl FrameWriter {
    /// Makes the socket take bytes only when it has sent the earlier ones, as a stripe's must.
    pub fn limit_unsent_bytes(&self) -> io::Result<()> {
        SockRef::from(self.get_socket()).set_tcp_notsent_lowat(UNSENT_BYTES)
    }
}

impl FrameReader {
    /// Makes the socket hold only a few segments, so that their sender notices when a relay falls behind.
    pub fn limit_unread_bytes(&self) -> io::Result<()> {
        SockRef::from(self.get_socket()).set_recv_buffer_size(4 * SEGMENT_BYTES)
    }
}

impl StripeWriter {
    pub fn new() -> Self {
        let ((sender, segments), (arrivals, stripes)) = (mpsc::channel(8), mpsc::unbounded_channel());
        let tasks = JoinSet::from_iter([send_segments(segments, stripes)]);
        Self { offset: 0, pending: None, sender, arrivals, first_join: Arc::new(Once::new()), tasks }
    }

    pub fn add_stripe(&mut self, dialer: impl Future<Output = io::Result<FrameWriter>> + Send + 'static) {
        let (arrivals, first_join) = (self.arrivals.clone(), self.first_join.clone());
        let mut joining = Box::pin(async move {
            // A stripe that never joins has taken no segment.
            if let Ok(writer) = dialer.await
                && writer.limit_unsent_bytes().is_ok()
                && arrivals.send(writer).is_ok()
            {
                first_join.call_once(|| ());
            }
            Ok(())
        });
        // After a stripe that is ready, no byte travels on the primary connection.
        if (&mut joining).now_or_never().is_none() {
            self.tasks.spawn(joining);
        }
    }

    /// Takes a prefix of `parts` and returns its length. A completed `flush` must precede it.
    pub fn write_some(
        &mut self,
        parts: [&[u8]; 2],
        write_primary: impl FnOnce() -> io::Result<usize>,
    ) -> io::Result<usize> {
        let byte_count = if self.first_join.is_completed() {
            let length = (parts[0].len() + parts[1].len()).min(SEGMENT_BYTES - HEADER_BYTES);
            let first = &parts[0][..length.min(parts[0].len())];
            let second = &parts[1][..length - first.len()];
            self.pending =
                Some([&self.offset.to_le_bytes()[..], &(length as u32).to_le_bytes(), first, second].concat());
            length
        } else {
            write_primary()?
        };
        self.offset += byte_count as u64;
        Ok(byte_count)
    }

    /// Passes the pending segment to the stripes. Cancel safe.
    pub async fn flush(&mut self) -> io::Result<()> {
        while self.pending.is_some() {
            tokio::select! {
                biased;
                Some(ended) = self.tasks.join_next() => ended??,
                slot = self.sender.reserve() => slot.map_err(io::Error::other)?.send(self.pending.take().unwrap_or_default()),
            }
        }
        Ok(())
    }
}

struct Stripe {
    stream: StreamReader,
    header: [u8; HEADER_BYTES],
    filled_count: usize,
}

impl Stripe {
    /// Returns the offset and the length of the next segment.
    fn poll_header(&mut self, context: &mut Context) -> Poll<io::Result<(u64, usize)>> {
        while self.filled_count < HEADER_BYTES {
            self.filled_count +=
                ready!(self.stream.poll_read_some(context, Output::Buffer(&mut self.header[self.filled_count..])))?;
        }
        let offset = u64::from_le_bytes(*self.header.first_chunk().expect("the header has an offset"));
        let length = u32::from_le_bytes(*self.header.last_chunk().expect("the header has a length"));
        Poll::Ready(Ok((offset, length as usize)))
    }
}

pub(crate) struct StripeReader {
    offset: u64,
    arrivals: mpsc::UnboundedReceiver<FrameReader>,
    stripes: Vec<Stripe>,
    /// The stripe of the segment that is being read, and the segment's unread bytes.
    current: Option<(usize, usize)>,
    /// The last read found no bytes.
    is_waiting: bool,
}

impl StripeReader {
    pub fn new(arrivals: mpsc::UnboundedReceiver<FrameReader>) -> Self {
        Self { offset: 0, arrivals, stripes: Vec::new(), current: None, is_waiting: false }
    }

    pub fn count_awaited_segments(&self, primary: &StreamReader) -> Option<io::Result<u32>> {
        let is_awaited = |(index, stripe): &(usize, &Stripe)| match self.current {
            Some((current_index, _)) => *index == current_index,
            None => stripe.filled_count < HEADER_BYTES,
        };
        let awaited = self.stripes.iter().enumerate().filter(is_awaited).map(|(_, stripe)| &stripe.stream);
        (self.is_waiting && !self.stripes.is_empty()).then(|| {
            awaited.chain([primary]).try_fold(0, |count: u32, stream| {
                Ok(count.wrapping_add(read_tcp_info(stream.get_socket())?.tcpi_data_segs_in))
            })
        })
    }

    pub fn poll_read_some(
        &mut self,
        context: &mut Context,
        primary: &mut StreamReader,
        output: Output,
    ) -> Poll<io::Result<usize>> {
        self.is_waiting = true;
        if self.current.is_none() {
            self.current = self.find_segment(context)?;
        }
        let byte_count = match self.current {
            None => ready!(primary.poll_read_some(context, output))?,
            Some((index, unread_count)) => {
                let output = output.limit_length(unread_count);
                let byte_count = ready!(self.stripes[index].stream.poll_read_some(context, output))?;
                self.current = (byte_count < unread_count).then(|| (index, unread_count - byte_count));
                byte_count
            }
        };
        (self.offset, self.is_waiting) = (self.offset + byte_count as u64, false);
        Poll::Ready(Ok(byte_count))
    }

    fn find_segment(&mut self, context: &mut Context) -> io::Result<Option<(usize, usize)>> {
        while let Poll::Ready(Some(reader)) = self.arrivals.poll_recv(context) {
            grow_receive_buffer(reader.get_socket(), RECEIVE_BYTES)?;
            self.stripes.push(Stripe { stream: reader.into_stream(), header: [0; HEADER_BYTES], filled_count: 0 });
        }
        for (index, stripe) in self.stripes.iter_mut().enumerate() {
            let Poll::Ready((offset, length)) = stripe.poll_header(context)? else { continue };
            if offset < self.offset || length == 0 {
                let message = format!("a segment has offset={offset} and length={length} at offset {}", self.offset);
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            if offset == self.offset {
                stripe.filled_count = 0;
                return Ok(Some((index, length)));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_sample((packet_count, round_trip_ms): (u32, u32)) -> libc::tcp_info {
        // SAFETY: `tcp_info` consists of integers.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        (info.tcpi_snd_cwnd, info.tcpi_rtt, info.tcpi_min_rtt) = (packet_count, 1000 * round_trip_ms, 40_000);
        info
    }

    #[test]
    fn pause_stripes_only_after_a_minimal_window_behind_a_queue() {
        for (samples, expected) in [
            ([(9, 70), (2, 70), (2, 70)], 2),
            ([(2, 41), (2, 41), (2, 41)], usize::MAX),
            ([(90, 70), (90, 70), (90, 70)], usize::MAX),
        ] {
            assert_eq!(limit_active_stripes(&samples.map(build_sample)), expected, "samples={samples:?}");
        }
    }
}
