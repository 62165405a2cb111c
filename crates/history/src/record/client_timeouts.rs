//! The timeouts and the backoff of a visible tab of the TypeScript client: its `liveness.ts` and `connection.ts`.
//!
//! Handshakes are serial here, so a recorded tab passes a silent gateway later than that client.

use std::time::{Duration, Instant};

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use reqwest::Url;

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
const HEARTBEAT_TOLERANCE: Duration = Duration::from_millis(500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const TIMEOUT_MAX: Duration = Duration::from_secs(20);
/// A connection of this age has the initial `PROBE_TIMEOUT` again.
const PROVEN_AGE: Duration = Duration::from_secs(30);
const BACKOFF_INITIAL: Duration = Duration::from_secs(1);
const BACKOFF_MAX: Duration = Duration::from_secs(15);
/// Bounds the sum of the delays between the gateways of the first round.
const FIRST_ROUND_DELAY_MAX: Duration = Duration::from_secs(8);
/// A connection that lasts this long after its first message resets the backoff.
const STABLE_DURATION: Duration = Duration::from_secs(2);

fn scale_duration(initial: Duration, round_count: u32, maximum: Duration) -> Duration {
    initial.saturating_mul(2u32.saturating_pow(round_count)).min(maximum)
}

/// Tries all gateways in one random order. Delays and timeouts double after each round of failures.
pub struct Backoff<'a> {
    urls: Vec<&'a str>,
    failure_count: usize,
}

impl<'a> Backoff<'a> {
    pub fn new(urls: &'a [String], rng: &mut StdRng) -> Self {
        let mut urls: Vec<&str> = urls.iter().map(String::as_str).collect();
        urls.shuffle(rng);
        Self { urls, failure_count: 0 }
    }

    pub fn get_url(&self) -> &'a str {
        self.urls[0]
    }

    pub fn get_handshake_timeout(&self) -> Duration {
        scale_duration(HANDSHAKE_TIMEOUT, self.get_round_count(), TIMEOUT_MAX)
    }

    pub fn create_liveness(&self, now: Instant) -> Liveness {
        Liveness {
            round_count: self.get_round_count(),
            start_time: now,
            first_message_time: None,
            last_message_time: now,
            probe_deadline: None,
        }
    }

    /// Selects the next gateway, and returns the delay before the next attempt.
    pub fn handle_failure(&mut self, was_stable: bool, rng: &mut StdRng) -> Duration {
        if was_stable {
            self.failure_count = 0;
        }
        let mut delay_max = scale_duration(BACKOFF_INITIAL, self.get_round_count(), BACKOFF_MAX);
        if self.failure_count == 0 {
            self.interleave_hosts();
        } else if self.get_round_count() == 0 {
            delay_max = delay_max.min(FIRST_ROUND_DELAY_MAX / self.urls.len() as u32);
        }
        self.failure_count += 1;
        self.urls.rotate_left(1);
        delay_max.mul_f64(rng.random())
    }

    /// Puts the first URL of each host before the second one of any, and so on.
    fn interleave_hosts(&mut self) {
        let parse_host = |url: &&str| Some(Url::parse(url).ok()?.host_str()?.to_owned());
        let hosts: Vec<_> = self.urls.iter().map(parse_host).collect();
        let mut indexes: Vec<usize> = (0..hosts.len()).collect();
        indexes.sort_by_key(|&index| hosts[..index].iter().filter(|host| **host == hosts[index]).count());
        self.urls = indexes.into_iter().map(|index| self.urls[index]).collect();
    }

    fn get_round_count(&self) -> u32 {
        (self.failure_count / self.urls.len()) as u32
    }
}

/// Decides when an open connection is probed, and when it has timed out.
pub struct Liveness {
    round_count: u32,
    start_time: Instant,
    first_message_time: Option<Instant>,
    last_message_time: Instant,
    probe_deadline: Option<Instant>,
}

impl Liveness {
    pub fn handle_message(&mut self, now: Instant) {
        self.first_message_time.get_or_insert(now);
        self.last_message_time = now;
        self.probe_deadline = None;
    }

    /// Returns whether to send a probe at `now`, and starts its timeout if so.
    pub fn start_probe(&mut self, now: Instant) -> bool {
        if self.probe_deadline.is_some() || now < self.last_message_time + HEARTBEAT_INTERVAL + HEARTBEAT_TOLERANCE {
            return false;
        }
        let round_count = if now >= self.start_time + PROVEN_AGE { 0 } else { self.round_count };
        self.probe_deadline = Some(now + scale_duration(PROBE_TIMEOUT, round_count, TIMEOUT_MAX));
        true
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        self.probe_deadline.is_some_and(|deadline| now >= deadline)
    }

    pub fn is_stable(&self, now: Instant) -> bool {
        self.first_message_time.is_some_and(|time| now >= time + STABLE_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn use_the_constants_of_the_typescript_client() {
        let read_source = |name| {
            let path = format!("{}/../../clients/typescript/src/{name}.ts", env!("CARGO_MANIFEST_DIR"));
            std::fs::read_to_string(path).unwrap()
        };
        let source = ["client", "connection", "liveness"].map(read_source).concat().replace("_000", "000");
        for (name, value) in [
            ("heartbeatIntervalMs", HEARTBEAT_INTERVAL),
            ("HEARTBEAT_TOLERANCE_MS", HEARTBEAT_TOLERANCE),
            ("HANDSHAKE_TIMEOUT_MS", HANDSHAKE_TIMEOUT),
            ("PROBE_TIMEOUT_MS", PROBE_TIMEOUT),
            ("TIMEOUT_MAX_MS", TIMEOUT_MAX),
            ("PROVEN_AGE_MS", PROVEN_AGE),
            ("BACKOFF_INITIAL_MS", BACKOFF_INITIAL),
            ("BACKOFF_MAX_MS", BACKOFF_MAX),
            ("FIRST_ROUND_DELAY_MAX_MS", FIRST_ROUND_DELAY_MAX),
            ("STABLE_DURATION_MS", STABLE_DURATION),
        ] {
            let (_, rest) = source.split_once(&format!(" {name} = ")).expect(name);
            let digits: String = rest.chars().take_while(char::is_ascii_digit).collect();
            assert_eq!(digits, value.as_millis().to_string(), "{name}");
        }
    }

    #[test]
    fn double_timeouts_only_after_every_gateway_has_failed() {
        let urls = ["a".to_owned(), "b".to_owned()];
        let mut rng = StdRng::seed_from_u64(1);
        let mut backoff = Backoff::new(&urls, &mut rng);
        let timeouts = [false, false, false, false, false, false, true].map(|was_stable| {
            let failed_url = backoff.get_url();
            backoff.handle_failure(was_stable, &mut rng);
            assert_ne!(backoff.get_url(), failed_url);
            backoff.get_handshake_timeout().as_secs()
        });
        assert_eq!(timeouts, [4, 8, 8, 16, 16, 20, 4]);
    }

    #[test]
    fn expire_a_silent_connection_after_an_unanswered_probe() {
        let start = Instant::now();
        let get_time = |milliseconds| start + Duration::from_millis(milliseconds);
        let mut liveness = Backoff::new(&[String::new()], &mut StdRng::seed_from_u64(1)).create_liveness(start);
        assert_eq!([5499, 5500, 6000].map(|time| liveness.start_probe(get_time(time))), [false, true, false]);
        assert_eq!([7499, 7500].map(|time| liveness.is_expired(get_time(time))), [false, true]);
        liveness.handle_message(get_time(7500));
        assert!(!liveness.is_expired(get_time(7500)));
    }
}
