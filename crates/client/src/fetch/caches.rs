//! Chooses between the caches and the aggregators. A cache is preferred, because the aggregators' egress is scarce.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use shardfold_core::download::tree::BLOCK_BYTES;
use shardfold_core::error::{Error, Result};
use shardfold_transport::cache_client::{CacheClient, parse_cache_url};
use tokio::time::Instant;

use super::cache_reader::{CacheOutcome, read_cache};
use super::transfer::{DirectLimit, Transfer};
use crate::parallel::run_blocking;

const CACHE_VARIABLE: &str = "SHARDFOLD_CACHE";
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// A cache counts as slow once the aggregators were this many times as fast.
const SLOW_CACHE_FACTOR: f64 = 4.0;
/// The first sample of the aggregators' rate takes at most this fraction of the download, and this long.
const SAMPLE_FRACTION: f64 = 0.005;
const SAMPLE_DURATION: Duration = Duration::from_secs(3);
/// Both limits grow by this factor whenever the cache is slow again.
const SAMPLE_GROWTH_FACTOR: u32 = 8;

/// Returns the URLs to try: first the site's own cache, and then the operator's. `own` is `FetchOptions::cache`.
pub(super) fn list_caches(own: Option<&str>, listed: &[String]) -> Result<[Vec<String>; 2]> {
    let variable = std::env::var(CACHE_VARIABLE).unwrap_or_default();
    let (origin, text) = own.map_or((CACHE_VARIABLE, &*variable), |text| ("cache", text));
    match text.trim() {
        "none" => Ok(Default::default()),
        "" => Ok([Vec::new(), listed.to_vec()]),
        text => {
            let url = parse_cache_url(text).map_err(|error| Error::new(error.code, format!("{origin}: {error}")))?;
            let others = listed.iter().filter(|other| **other != url).cloned().collect();
            Ok([vec![url], others])
        }
    }
}

/// Reads what the caches at `urls` can deliver, from the one that answers first. The rest stays pending.
pub(super) async fn read_caches(transfer: &Arc<Transfer>, urls: Vec<String>) -> Result<()> {
    let mut caches: Vec<_> = run_blocking(|| Ok(urls.into_iter().map(CacheClient::new).collect())).await?;
    while !caches.is_empty() && !transfer.scheduler.lock().slices.is_finished() {
        let probes = caches.iter().enumerate().map(|(index, cache)| Box::pin(probe_cache(cache, index)));
        match select_ok(probes).await.map(|(index, _)| index) {
            Ok(index) => alternate_sources(transfer, caches.swap_remove(index)).await?,
            Err(cause) => {
                tracing::warn!("{cause}");
                break;
            }
        }
    }
    Ok(())
}

async fn probe_cache(cache: &CacheClient, index: usize) -> std::result::Result<usize, String> {
    let response = cache.get_records("/ping", PROBE_TIMEOUT).await;
    response.map(|_| index).map_err(|error| format!("cannot use the cache {}: {error}", cache.url))
}

/// Reads from `cache`, and from the aggregators for ever longer intervals while they are much faster.
///
/// An outage, a lost packet or a busy moment makes a sample too slow, so each expires once the download has run twice as long.
async fn alternate_sources(transfer: &Arc<Transfer>, cache: CacheClient) -> Result<()> {
    let max_rate = transfer.limiter.get_rate().map_or(f64::INFINITY, |rate| rate as f64);
    let block_count = (SAMPLE_FRACTION * transfer.needed_bytes as f64 / BLOCK_BYTES as f64).ceil() as u32;
    let first_limit = DirectLimit { block_count, duration: SAMPLE_DURATION };
    let (mut limit, mut direct_rate) = (first_limit, 0.0);
    let (download_started_at, mut sample_expires_at) = (Instant::now(), Instant::now());
    loop {
        let get_min_rate =
            || if Instant::now() < sample_expires_at { direct_rate } else { max_rate } / SLOW_CACHE_FACTOR;
        limit = match read_cache(transfer, &cache, get_min_rate).await? {
            CacheOutcome::Slow { rate } if rate < direct_rate / SLOW_CACHE_FACTOR => DirectLimit {
                block_count: limit.block_count.saturating_mul(SAMPLE_GROWTH_FACTOR),
                duration: limit.duration.saturating_mul(SAMPLE_GROWTH_FACTOR),
            },
            CacheOutcome::Slow { .. } => first_limit,
            CacheOutcome::Ended { last_failure } => {
                last_failure.inspect(|cause| tracing::warn!("cannot read from the cache {}: {cause}", cache.url));
                return Ok(());
            }
        };
        let (started_at, wire_bytes) = (Instant::now(), transfer.progress.get_wire_bytes());
        transfer.read_holders(Some(limit)).await?;
        direct_rate = (transfer.progress.get_wire_bytes() - wire_bytes) as f64 / started_at.elapsed().as_secs_f64();
        sample_expires_at = Instant::now() + download_started_at.elapsed();
    }
}
