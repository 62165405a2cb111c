//! Runs one short exchange on a new connection, with a timeout that grows with the round trip to the peer.
//!
//! The TCP handshake measures the round trip. So a paused or unreachable peer times out as early as with a fixed timeout.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use anyhow::Context;
use tokio::time::{Instant, timeout_at};

use super::{Authenticator, Purpose, Session};

/// TCP, the hellos, TLS and the proofs take four. The rest are for the exchange, in TCP's slow start.
const ROUND_TRIP_COUNT: u32 = 8;

/// A longer TCP handshake has probably included a retransmission.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);

impl Authenticator {
    /// Fails if TCP has not connected within `base_timeout`, or after `base_timeout` plus `ROUND_TRIP_COUNT` round trips.
    pub async fn run_exchange<T>(
        &self,
        address: &str,
        purpose: Purpose,
        base_timeout: Duration,
        exchange: impl AsyncFnOnce(Session) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let accepted_at = Cell::new(None);
        let connect_and_exchange = async {
            let handle_accept = || accepted_at.set(Some(Instant::now()));
            exchange(self.connect_with_callback(address, purpose, handle_accept).await?).await
        };
        run_with_scaled_timeout(Instant::now(), base_timeout, &accepted_at, connect_and_exchange).await?
    }
}

/// `future` sets `accepted_at` when its TCP handshake ends.
async fn run_with_scaled_timeout<T>(
    started_at: Instant,
    base_timeout: Duration,
    accepted_at: &Cell<Option<Instant>>,
    future: impl Future<Output = T>,
) -> anyhow::Result<T> {
    let mut future = pin!(future);
    if let Ok(output) = timeout_at(started_at + base_timeout, &mut future).await {
        return Ok(output);
    }
    let round_trip = (accepted_at.get().context("timed out")? - started_at).min(ROUND_TRIP_MAX);
    timeout_at(started_at + base_timeout + ROUND_TRIP_COUNT * round_trip, future).await.context("timed out")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether an exchange completes with a `base_timeout` of 20 ms. Without `duration_ms`, the peer never answers.
    /// All timers are absolute and a timeout polls its future first, so load does not change the outcome.
    async fn is_exchange_completed(round_trip_ms: Option<u64>, duration_ms: Option<u64>) -> bool {
        let started_at = Instant::now();
        let get_time = |offset_ms| started_at + Duration::from_millis(offset_ms);
        let exchange = async {
            match duration_ms {
                Some(duration_ms) => tokio::time::sleep_until(get_time(duration_ms)).await,
                None => std::future::pending().await,
            }
        };
        let accepted_at = Cell::new(round_trip_ms.map(get_time));
        run_with_scaled_timeout(started_at, Duration::from_millis(20), &accepted_at, exchange).await.is_ok()
    }

    #[tokio::test]
    async fn complete_an_exchange_whose_round_trips_exceed_the_base_timeout() {
        assert!(is_exchange_completed(Some(15), Some(7 * 15)).await);
    }

    #[tokio::test]
    async fn time_out_an_exchange_with_a_paused_or_unreachable_peer() {
        assert!(!is_exchange_completed(Some(1), None).await);
        assert!(!is_exchange_completed(None, None).await);
    }
}
