//! Measures one TCP connection to an aggregator in each direction, and names what limits it.

use std::time::{Duration, Instant};

use serde::Serialize;
use shardfold_core::download::tree::BLOCK_BYTES;
use shardfold_core::error::Result;
use shardfold_core::protocol::data::DataRequest;
use shardfold_core::protocol::download::{
    DownloadRequest, FILLER_BLOCK_COUNT, MAX_REQUEST_COUNT, ReadCommand, ReadReply, TcpSettings,
};
use shardfold_transport::{Connection, FrameReader, FrameWriter, read_tcp_info, read_tcp_settings};
use tokio::time::timeout;

use super::doctor::MAX_REPLY_BYTES;

/// Slow start reaches a window of 50 MB within the warm-up.
const WARM_UP_ROUND_TRIP_COUNT: u32 = 12;
const MEASURED_ROUND_TRIP_COUNT: u32 = 6;
/// The durations are computed from a round trip within these bounds.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(15);
const MAX_ROUND_TRIP: Duration = Duration::from_millis(700);
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The bytes in flight, as a fraction of a buffer's limit, from which that limit counts as reached. The kernel keeps
/// the rest for its overhead.
const FULL_SEND_FRACTION: f64 = 0.5;
const FULL_RECEIVE_FRACTION: f64 = 0.35;

/// One direction of one connection.
#[derive(Debug, PartialEq, Serialize)]
pub struct Flow {
    pub bytes_per_second: u64,
    pub limits: Vec<Limit>,
}

/// A kernel setting that limits a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Limit {
    pub setting: &'static str,
    /// It is on this machine, and not on the aggregator.
    pub is_local: bool,
}

#[derive(Serialize)]
pub struct PathRates {
    pub upload: Flow,
    pub download: Flow,
}

/// What the sender and the receiver of a flow observed.
#[derive(Clone, Copy)]
struct Sample {
    bytes_per_second: f64,
    has_loss: bool,
}

impl Limit {
    pub fn describe_remedy(self) -> &'static str {
        match self.setting {
            "net.ipv4.tcp_congestion_control" => {
                "packets are lost; unless the link is full, set it to bbr, and the qdisc to fq"
            }
            _ => "raise its third value to twice the rate times the round trip",
        }
    }
}

fn diagnose_flow(sample: Sample, round_trip: Duration, [sender, receiver]: [&TcpSettings; 2], is_upload: bool) -> Flow {
    let window_bytes = sample.bytes_per_second * round_trip.as_secs_f64();
    let mut limits = Vec::new();
    if window_bytes >= FULL_SEND_FRACTION * sender.max_send_bytes as f64 {
        limits.push(Limit { setting: "net.ipv4.tcp_wmem", is_local: is_upload });
    }
    if window_bytes >= FULL_RECEIVE_FRACTION * receiver.max_receive_bytes as f64 {
        limits.push(Limit { setting: "net.ipv4.tcp_rmem", is_local: !is_upload });
    }
    if limits.is_empty()
        && sample.has_loss
        && round_trip >= MIN_ROUND_TRIP
        && !sender.congestion_control.starts_with("bbr")
    {
        limits.push(Limit { setting: "net.ipv4.tcp_congestion_control", is_local: is_upload });
    }
    Flow { bytes_per_second: sample.bytes_per_second as u64, limits }
}

/// Repeats `transfer_block`, which returns the total bytes delivered, and returns the rate after the warm-up.
async fn measure_rate(
    round_trip: Duration,
    mut transfer_block: impl AsyncFnMut() -> anyhow::Result<u64>,
) -> anyhow::Result<f64> {
    let (mut rate, mut total_bytes) = (0.0, 0);
    for round_trip_count in [WARM_UP_ROUND_TRIP_COUNT, MEASURED_ROUND_TRIP_COUNT] {
        let (started_at, initial_bytes) = (Instant::now(), total_bytes);
        while started_at.elapsed() < round_trip.clamp(MIN_ROUND_TRIP, MAX_ROUND_TRIP) * round_trip_count {
            total_bytes = timeout(STALL_TIMEOUT, transfer_block()).await??;
        }
        rate = (total_bytes - initial_bytes) as f64 / started_at.elapsed().as_secs_f64();
    }
    Ok(rate)
}

async fn read_reply(reader: &mut FrameReader) -> anyhow::Result<ReadReply> {
    loop {
        match reader.read_message(MAX_REPLY_BYTES).await? {
            ReadReply::Waiting => {}
            ReadReply::Refused(error) | ReadReply::Close(error) => return Err(error.into()),
            reply => return Ok(reply),
        }
    }
}

async fn measure_upload(writer: &mut FrameWriter, round_trip: Duration) -> anyhow::Result<Sample> {
    let send_block = async || {
        writer.queue_message(&ReadCommand::Discard)?;
        writer.write_payload(&[0; BLOCK_BYTES]).await?;
        Ok(read_tcp_info(writer.get_socket())?.tcpi_bytes_acked)
    };
    let bytes_per_second = measure_rate(round_trip, send_block).await?;
    Ok(Sample { bytes_per_second, has_loss: read_tcp_info(writer.get_socket())?.tcpi_total_retrans > 0 })
}

async fn measure_download(
    reader: &mut FrameReader,
    writer: &mut FrameWriter,
    round_trip: Duration,
) -> anyhow::Result<Sample> {
    (1..MAX_REQUEST_COUNT).try_for_each(|_| writer.queue_message(&ReadCommand::Fill))?;
    let (mut block, mut block_count) = (vec![0; BLOCK_BYTES], 0);
    let receive_block = async || {
        if block_count % FILLER_BLOCK_COUNT == 0 {
            writer.send_message(&ReadCommand::Fill).await?;
        }
        read_reply(reader).await?;
        reader.read_payload(&mut block).await?;
        block_count += 1;
        Ok(read_tcp_info(reader.get_socket())?.tcpi_bytes_received)
    };
    let bytes_per_second = measure_rate(round_trip, receive_block).await?;
    Ok(Sample { bytes_per_second, has_loss: read_tcp_info(reader.get_socket())?.tcpi_rcv_ooopack > 0 })
}

pub async fn measure_path(connection: Connection) -> anyhow::Result<PathRates> {
    let (round_trip, local) = (connection.get_round_trip()?, read_tcp_settings(connection.get_socket()));
    let (mut reader, mut writer) = connection.split();
    writer.queue_message(&DataRequest::Download(DownloadRequest::default()))?;
    writer.send_message(&ReadCommand::GetSettings).await?;
    timeout(STALL_TIMEOUT, reader.read_message::<Result<u64>>(MAX_REPLY_BYTES)).await???;
    let ReadReply::Settings(remote) = timeout(STALL_TIMEOUT, read_reply(&mut reader)).await?? else {
        anyhow::bail!("the aggregator did not send its TCP settings");
    };
    let upload = measure_upload(&mut writer, round_trip).await?;
    let download = measure_download(&mut reader, &mut writer, round_trip).await?;
    Ok(PathRates {
        upload: diagnose_flow(upload, round_trip, [&local, &remote], true),
        download: diagnose_flow(download, round_trip, [&remote, &local], false),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_the_setting_and_its_machine() {
        let list_limits = |bytes_per_second, has_loss, max_receive_bytes, congestion_control: &str| {
            let settings = TcpSettings {
                max_send_bytes: 4 << 20,
                max_receive_bytes,
                congestion_control: congestion_control.into(),
            };
            let flow =
                diagnose_flow(Sample { bytes_per_second, has_loss }, Duration::from_millis(200), [&settings; 2], false);
            flow.limits.iter().map(|limit| (limit.setting, limit.is_local)).collect::<Vec<_>>()
        };
        assert_eq!(list_limits(15e6, false, 32 << 20, "cubic"), [("net.ipv4.tcp_wmem", false)]);
        assert_eq!(list_limits(1e6, true, 400_000, "cubic"), [("net.ipv4.tcp_rmem", true)]);
        assert_eq!(list_limits(3e5, true, 6 << 20, "cubic"), [("net.ipv4.tcp_congestion_control", false)]);
        assert_eq!(list_limits(3e5, true, 6 << 20, "bbr"), []);
        assert_eq!(list_limits(3e5, false, 6 << 20, "cubic"), []);
    }
}
