//! Sends a node's [`Keepalive`] from another thread, while one call occupies the node's own.
//!
//! Peers must tell a node that works from one that is paused, cut off or hung. The first two stop this thread's messages
//! too. A node that waits for a disk or a lock uses no CPU time, so nothing is sent for it either.

use std::num::NonZeroUsize;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use livejoin_cluster::{Keepalive, LinkId};
use livejoin_protocol::timing::{VIEW_HEARTBEAT_INTERVAL, scale_duration};
use tokio::sync::mpsc;

use super::link_threads::{LinkInput, LinkThreads, Outbox};
use crate::metrics::RuntimeMetrics;
use crate::transport::Authenticator;

/// Two samples fit between two heartbeats of an engine.
const SAMPLE_INTERVAL: Duration = scale_duration(VIEW_HEARTBEAT_INTERVAL, 1, 2);

/// A thread that uses less CPU time between two samples is waiting.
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
    /// Must be called on the node's thread.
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
        let clock = ThreadCpuClock::get_current()?;
        builder.spawn(move || watch_node(sender, &metrics, clock, &stop_receiver))?;
        Ok(Self { _stop_sender: stop_sender })
    }
}

fn watch_node(
    mut sender: KeepaliveSender,
    metrics: &RuntimeMetrics,
    clock: ThreadCpuClock,
    stop_receiver: &Receiver<()>,
) {
    let mut detector = LongCallDetector::new(Sample::read(metrics, clock));
    while stop_receiver.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        if detector.add_sample(Sample::read(metrics, clock)) {
            sender.send_messages();
        } else {
            sender.links.clear();
        }
    }
}

/// Measures the CPU time of one thread, and can be read from any other.
#[derive(Clone, Copy)]
struct ThreadCpuClock(libc::clockid_t);

impl ThreadCpuClock {
    fn get_current() -> std::io::Result<Self> {
        let mut clock_id = 0;
        // SAFETY: The calling thread is alive, and `clock_id` is writable.
        match unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut clock_id) } {
            0 => Ok(Self(clock_id)),
            code => Err(std::io::Error::from_raw_os_error(code)),
        }
    }

    /// Returns `None` if the thread has exited.
    fn read_time(self) -> Option<Duration> {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: `time` is writable, and an invalid clock id only causes an error.
        let code = unsafe { libc::clock_gettime(self.0, &raw mut time) };
        (code == 0).then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }
}

#[derive(Clone, Copy)]
struct Sample {
    time: Instant,
    poll_count: u64,
    /// Of the node's thread alone, since the others keep serving clients while it is blocked. A writer never waits for
    /// its worker threads.
    cpu_time: Duration,
}

impl Sample {
    fn read(metrics: &RuntimeMetrics, clock: ThreadCpuClock) -> Self {
        let cpu_time = clock.read_time().unwrap_or_default();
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
        let open_link = |address| self.link_threads.open_link(LinkId(0), address, &Default::default());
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
    use rustix::time::{ClockId, clock_gettime};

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
    fn sample_only_the_cpu_time_of_the_node_thread() {
        const WORK_DURATION: Duration = Duration::from_millis(200);
        let consume_cpu_time = || {
            let read_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
            let end_time = read_time() + WORK_DURATION;
            while read_time() < end_time {}
        };
        let clock = ThreadCpuClock::get_current().unwrap();
        let read_time = || std::thread::spawn(move || clock.read_time().unwrap()).join().unwrap();
        let start_time = read_time();
        std::thread::spawn(consume_cpu_time).join().unwrap();
        assert!(read_time() < start_time + WORK_DURATION);
        consume_cpu_time();
        assert!(read_time() >= start_time + WORK_DURATION);
    }

    #[test]
    fn send_only_during_a_finite_call_that_uses_cpu_time() {
        assert_eq!(find_last_keepalive(1, SAMPLE_INTERVAL), None);
        assert_eq!(find_last_keepalive(0, Duration::from_micros(100)), None);
        assert_eq!(find_last_keepalive(0, SAMPLE_INTERVAL / 20).unwrap().as_secs(), CALL_DURATION_MAX.as_secs());
    }
}
