//! Parallel handshakes, as in the TypeScript client: a slow one is joined by one with the next gateway, and the first to open is kept.

use std::cell::RefCell;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, error::Elapsed, sleep_until};

use super::{Attempt, GatewayOrder};

/// Starts after `delay`. Once no handshake is left, fails with the delay before the next attempt.
pub(crate) async fn race_handshakes<T>(
    order: &RefCell<GatewayOrder>,
    urls: &[String],
    delay: Duration,
    connect: impl AsyncFn(Attempt) -> anyhow::Result<T>,
) -> Result<T, Duration> {
    if !delay.is_zero() {
        tokio::time::sleep(delay).await;
    }
    let run_handshake = async |attempt: Attempt| (attempt.url_index, connect(attempt).await);
    let mut handshakes = FuturesUnordered::new();
    // Those of `handshakes`, the oldest first.
    let mut url_indexes = Vec::new();
    loop {
        let attempt = order.borrow_mut().take_attempt(urls, &url_indexes);
        let mut next_start_time = attempt.and_then(|attempt| {
            url_indexes.push(attempt.url_index);
            handshakes.push(run_handshake(attempt));
            Some(Instant::now() + order.borrow().get_hedge_delay()?)
        });
        loop {
            let (url_index, outcome) = tokio::select! {
                biased;
                Some(handshake) = handshakes.next() => handshake,
                () = sleep_until(next_start_time.unwrap_or_else(Instant::now)), if next_start_time.is_some() => break,
            };
            let delay = match outcome {
                Ok(connection) => return Ok(connection),
                Err(error) if error.is::<Elapsed>() => order.borrow_mut().record_timeout(),
                Err(_) => order.borrow_mut().record_failure(),
            };
            if url_indexes.last() == Some(&url_index) {
                next_start_time = Some(Instant::now() + delay);
            }
            url_indexes.retain(|it| *it != url_index);
            if url_indexes.is_empty() {
                return Err(delay);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;

    use super::*;

    /// Returns the seconds until a handshake succeeds, if the first `frozen_count` time out.
    async fn measure_connection_time(url_count: usize, frozen_count: usize) -> u64 {
        let (order, urls) = (RefCell::default(), vec![String::new(); url_count]);
        let (start_time, attempt_count) = (Instant::now(), Cell::new(0));
        let connect = async |_| {
            if attempt_count.replace(attempt_count.get() + 1) < frozen_count {
                tokio::time::timeout(Duration::from_secs(4), pending::<()>()).await?;
            }
            Ok(())
        };
        while race_handshakes(&order, &urls, Duration::ZERO, &connect).await.is_err() {}
        start_time.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn pass_one_frozen_gateway_per_second() {
        assert_eq!(measure_connection_time(30, 9).await, 9);
    }

    #[tokio::test(start_paused = true)]
    async fn run_one_handshake_per_url() {
        assert_eq!(measure_connection_time(1, 1).await, 4);
    }
}
