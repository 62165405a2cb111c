//! Sends a node's [`Keepalive`] from another thread, while one call occupies the node's own.
//!
//! Peers must tell a node that works from one that is paused, cut off or hung. The first two stop this thread's messages
//! too. A node that waits for a disk or a lock uses no CPU time, so nothing is sent for it either.

use std::num::NonZeroUsize;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use livejoin_cluster::{Keepalive, LinkId};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::mpsc;

use super::link_threads::{LinkInput, LinkThreads, Outbox};
use crate::metrics::RuntimeMetrics;
use crate::transport::Authenticator;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(125);

/// A process that uses less CPU time between two samples is waiting.
const BUSY_CPU_TIME_MIN: Duration = Duration::from_millis(2);

/// The messages continue for this long after a long call, since the node may have to reopen its own links.
const LINGER_DURATION: Duration = Duration::from_millis(500);

/// A call that lasts longer is taken for an infinite loop.
const CALL_DURATION_MAX: Duration = Duration::from_secs(120);

/// Dropping it ends the thread.
pub(super) struct KeepaliveThread {
    _stop_sender: Sender<()>,
}

impl KeepaliveThread {
    pub fn start(
        keepalive: Keepalive,
        authenticator: &Authenticator,
        metrics: &RuntimeMetrics,
    ) -> std::io::Result<Self> {
        let link_threads = LinkThreads::start(NonZeroUsize::MIN, authenticator, metrics)?;
        let sender = KeepaliveSender { keepalive, link_threads, links: Vec::new() };
        let (stop_sender, stop_receiver) = channel();
        let metrics = metrics.clone();
        let builder = std::thread::Builder::new().name("keepalive".to_owned());
        builder.spawn(move || watch_node(sender, &metrics, &stop_receiver))?;
        Ok(Self { _stop_sender: stop_sender })
    }
}

fn watch_node(mut sender: KeepaliveSender, metrics: &RuntimeMetrics, stop_receiver: &Receiver<()>) {
    let mut detector = LongCallDetector::new(Sample::read(metrics));
    while stop_receiver.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        if detector.add_sample(Sample::read(metrics)) {
            sender.send_messages();
        } else {
            sender.links.clear();
        }
    }
}

#[derive(Clone, Copy)]
struct Sample {
    time: Instant,
    poll_count: u64,
    /// Of the whole process, since a call may wait for worker threads.
    cpu_time: Duration,
}

impl Sample {
    fn read(metrics: &RuntimeMetrics) -> Self {
        let cpu_time = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
        Self { time: Instant::now(), poll_count: metrics.polls.get(), cpu_time }
    }
}

struct LongCallDetector {
    previous: Sample,
    polled_at: Instant,
    send_until: Instant,
}

impl LongCallDetector {
    fn new(sample: Sample) -> Self {
        Self { previous: sample, polled_at: sample.time, send_until: sample.time }
    }

    /// Returns whether to send the keepalive now.
    fn add_sample(&mut self, sample: Sample) -> bool {
        let previous = std::mem::replace(&mut self.previous, sample);
        if sample.poll_count != previous.poll_count {
            self.polled_at = sample.time;
        } else if sample.cpu_time >= previous.cpu_time + BUSY_CPU_TIME_MIN
            && sample.time < self.polled_at + CALL_DURATION_MAX
        {
            self.send_until = sample.time + LINGER_DURATION;
        }
        sample.time < self.send_until
    }
}

struct KeepaliveSender {
    keepalive: Keepalive,
    link_threads: LinkThreads,
    /// One per address, or none between long calls.
    links: Vec<(Outbox, mpsc::Receiver<LinkInput>)>,
}

impl KeepaliveSender {
    fn send_messages(&mut self) {
        let open_link = |address| self.link_threads.open_link(LinkId(0), address, Default::default());
        if self.links.is_empty() {
            self.links.extend(self.keepalive.addresses.iter().map(open_link));
        }
        for ((outbox, input), address) in self.links.iter_mut().zip(&self.keepalive.addresses) {
            if input.is_closed() {
                (*outbox, *input) = open_link(address);
            }
            outbox.messages.push(self.keepalive.message.clone());
            outbox.flush_messages();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the time of the last keepalive, if each sample adds `poll_count` and `cpu_time`.
    fn find_last_keepalive(poll_count: u64, cpu_time: Duration) -> Option<Duration> {
        let start = Instant::now();
        let mut sample = Sample { time: start, poll_count: 0, cpu_time: Duration::ZERO };
        let mut detector = LongCallDetector::new(sample);
        let add_sample = |_| {
            sample.time += SAMPLE_INTERVAL;
            sample.poll_count += poll_count;
            sample.cpu_time += cpu_time;
            detector.add_sample(sample).then(|| sample.time - start)
        };
        (0..2000).filter_map(add_sample).max()
    }

    #[test]
    fn send_only_during_a_finite_call_that_uses_cpu_time() {
        assert_eq!(find_last_keepalive(1, SAMPLE_INTERVAL), None);
        assert_eq!(find_last_keepalive(0, Duration::from_micros(100)), None);
        assert_eq!(find_last_keepalive(0, SAMPLE_INTERVAL / 20).unwrap().as_secs(), CALL_DURATION_MAX.as_secs());
    }
}
