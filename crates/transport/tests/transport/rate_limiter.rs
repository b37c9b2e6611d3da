use std::cell::Cell;
use std::time::Duration;

use futures::FutureExt;
use shardfold_transport::RateLimiter;
use tokio::time::Instant;

#[tokio::test(start_paused = true)]
async fn hold_the_rate_after_an_idle_period() {
    for (rate, chunk_bytes) in [(10_000, 100), (10_000, 20_000), (10_000_000_000, 65_536)] {
        let limiter = RateLimiter::new(Some(rate));
        tokio::time::sleep(Duration::from_secs(60)).await;
        let started_at = Instant::now();
        for _ in 0..2 * rate / chunk_bytes {
            limiter.acquire(chunk_bytes).await;
        }
        assert!((1960..=2002).contains(&started_at.elapsed().as_millis()), "{rate}: {:?}", started_at.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn give_requests_that_go_ahead_half_of_the_rate_and_hold_the_total() {
    let (limiter, byte_counts) = (RateLimiter::new(Some(10_000)), [Cell::new(0), Cell::new(0)]);
    let run_requests = async |is_ahead: bool| {
        loop {
            if is_ahead {
                limiter.acquire_ahead(100).await
            } else {
                limiter.acquire(100).await
            }
            byte_counts[usize::from(is_ahead)].update(|count| count + 100);
        }
    };
    let tasks = futures::future::join_all((0..100).map(|index| run_requests(index == 0)));
    tokio::time::timeout(Duration::from_secs(100), tasks).await.unwrap_err();
    let [waiting_bytes, ahead_bytes] = byte_counts.map(Cell::into_inner);
    assert!((490_000..=510_000).contains(&ahead_bytes), "ahead_bytes={ahead_bytes}");
    assert!((990_000..=1_011_000).contains(&(waiting_bytes + ahead_bytes)), "waiting_bytes={waiting_bytes}");
}

#[tokio::test(start_paused = true)]
async fn serve_in_order_and_refund_cancelled_requests() {
    let limiter = RateLimiter::new(Some(1000));
    assert!(limiter.acquire(1_000_000).now_or_never().is_none());
    let started_at = Instant::now();
    let measure_wait = async |byte_count| {
        limiter.acquire(byte_count).await;
        started_at.elapsed().as_secs()
    };
    assert_eq!(tokio::join!(measure_wait(5000), measure_wait(1000)), (5, 6));
}

#[tokio::test(start_paused = true)]
async fn report_the_limit_as_reached_only_while_it_delays_requests() {
    assert!(!RateLimiter::new(None).is_limit_reached());
    let limiter = RateLimiter::new(Some(1_000_000_000));
    assert!(limiter.is_limit_reached());
    for (interval_ms, expected) in [(2, false), (0, true)] {
        for _ in 0..100 {
            tokio::time::advance(Duration::from_millis(interval_ms)).await;
            limiter.acquire(1_000_000).await;
        }
        assert_eq!(limiter.is_limit_reached(), expected, "interval_ms={interval_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn report_a_senders_limit_as_unreached_until_the_first_delay() {
    let limiter = RateLimiter::new(Some(1_000_000)).assume_limit_unreached();
    tokio::time::advance(Duration::from_secs(1)).await;
    for expected in [false, true] {
        limiter.acquire(20_000).await;
        assert_eq!(limiter.is_limit_reached(), expected);
    }
}
