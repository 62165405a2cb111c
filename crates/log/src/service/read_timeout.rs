//! Detects a disk that has stopped answering reads, so that its readers can ask another replica.

use std::time::{Duration, Instant};

use super::read_tasks::JobOutput;
use crate::disk::JobHandle;
use crate::storage::JobError;

/// Doubles whenever a job completes after it, so that a disk that is only slow still serves its loads.
const INITIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// The timeout returns to its initial value this long after its last expiry.
const BACKOFF_LIFETIME: Duration = Duration::from_secs(3600);
/// After this, reads are tried again, since only one block may be affected.
const REFUSAL_DURATION: Duration = Duration::from_secs(30);

pub type ReadJobHandle = JobHandle<Result<JobOutput, JobError>>;

/// Watches the jobs of one lane. Only the oldest one is timed, so that waiting behind other jobs does not count.
#[derive(Default)]
pub struct ReadTimeout {
    oldest_job: Option<OldestJob>,
    /// The last job that has timed out, until it completes.
    overdue_job: Option<ReadJobHandle>,
    expired_at: Option<Instant>,
    backoff_count: u32,
}

#[derive(Clone, Copy)]
struct OldestJob {
    submitted_at: Instant,
    deadline: Instant,
}

impl ReadTimeout {
    /// `submitted_at` is that of the oldest unfinished job. Returns whether that job has timed out.
    pub fn poll_expiry(&mut self, submitted_at: Option<Instant>, now: Instant) -> bool {
        self.backoff_count += u32::from(JobHandle::take_result(&mut self.overdue_job).is_some());
        if self.expired_at.is_some_and(|time| now >= time + BACKOFF_LIFETIME) {
            self.backoff_count = 0;
        }
        if self.oldest_job.map(|job| job.submitted_at) != submitted_at {
            let deadline = now + INITIAL_TIMEOUT * 2u32.saturating_pow(self.backoff_count);
            self.oldest_job = submitted_at.map(|submitted_at| OldestJob { submitted_at, deadline });
        }
        self.oldest_job.is_some_and(|job| now >= job.deadline)
    }

    pub fn start_refusal(&mut self, overdue_job: Option<ReadJobHandle>, now: Instant) {
        self.overdue_job = overdue_job;
        self.expired_at = Some(now);
    }

    pub fn is_refusing_reads(&self, now: Instant) -> bool {
        self.overdue_job.is_some() && self.expired_at.is_some_and(|time| now < time + REFUSAL_DURATION)
    }
}
