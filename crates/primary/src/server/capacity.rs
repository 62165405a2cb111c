//! Bounds the JSON of all unanswered requests. At a bound, connections are not read until responses free capacity.
//!
//! Requests wait in order of arrival. Large ones therefore have a bound of their own, so that no small request waits
//! while a large one is uploaded or parsed.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use super::REQUEST_BYTES_MAX;

pub(super) const SMALL_REQUEST_BYTES_MAX: usize = 16 << 20;

const SMALL_PENDING_BYTES_MAX: usize = 256 << 20;
/// The part of `SMALL_PENDING_BYTES_MAX` that incomplete bodies may hold.
const SMALL_UPLOAD_BYTES_MAX: usize = 192 << 20;
/// What incomplete bodies may buffer in total before they reserve their whole size.
const BUFFERED_BYTES_MAX: usize = 128 << 20;
const LARGE_PENDING_BYTES_MAX: usize = REQUEST_BYTES_MAX + REQUEST_OVERHEAD_BYTES;

/// What a request is charged besides its JSON.
const REQUEST_OVERHEAD_BYTES: usize = 1024;

pub(super) struct UploadReservation {
    /// As from `Capacity::reserve_bytes`.
    pub permit: OwnedSemaphorePermit,
    _upload_permit: OwnedSemaphorePermit,
}

pub(super) struct Capacity {
    buffers: Semaphore,
    small_uploads: Arc<Semaphore>,
    small_requests: Arc<Semaphore>,
    large_requests: Arc<Semaphore>,
}

impl Capacity {
    pub fn new() -> Self {
        Self {
            buffers: Semaphore::new(BUFFERED_BYTES_MAX),
            small_uploads: Arc::new(Semaphore::new(SMALL_UPLOAD_BYTES_MAX)),
            small_requests: Arc::new(Semaphore::new(SMALL_PENDING_BYTES_MAX)),
            large_requests: Arc::new(Semaphore::new(LARGE_PENDING_BYTES_MAX)),
        }
    }

    /// Waits until `byte_count` bytes are free, or all of them. The permit has one unit per byte.
    pub async fn reserve_bytes(&self, byte_count: usize) -> OwnedSemaphorePermit {
        let semaphore = if byte_count <= SMALL_REQUEST_BYTES_MAX { &self.small_requests } else { &self.large_requests };
        let permit_count = byte_count.min(REQUEST_BYTES_MAX) + REQUEST_OVERHEAD_BYTES;
        semaphore.clone().acquire_many_owned(permit_count as u32).await.expect("the semaphore is never closed")
    }

    /// Waits until an incomplete body may buffer another `byte_count` bytes. Holders of these permits can wait for each
    /// other forever, so the caller must wait for `reserve_upload` at the same time.
    pub async fn reserve_buffer(&self, byte_count: usize) -> SemaphorePermit<'_> {
        self.buffers.acquire_many(byte_count as u32).await.expect("the semaphore is never closed")
    }

    /// Returns whether a small body that is still arriving can get neither buffer space nor a reservation.
    pub fn is_upload_space_exhausted(&self) -> bool {
        // A semaphore assigns its free permits to the first waiter, even if they do not suffice.
        self.buffers.available_permits() == 0 && self.small_uploads.available_permits() == 0
    }

    /// As `reserve_bytes`, for a body that has yet to arrive.
    pub async fn reserve_upload(&self, byte_count: usize) -> UploadReservation {
        let permit_count = if byte_count <= SMALL_REQUEST_BYTES_MAX { byte_count } else { 0 };
        let upload_permit = self.small_uploads.clone().acquire_many_owned(permit_count as u32).await;
        let _upload_permit = upload_permit.expect("the semaphore is never closed");
        UploadReservation { permit: self.reserve_bytes(byte_count).await, _upload_permit }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn admit_a_complete_request_while_uploads_wait() {
        let capacity = Capacity::new();
        let _uploads: Vec<_> = std::iter::from_fn(|| capacity.reserve_upload(1 << 20).now_or_never()).collect();
        let mut waiting = Box::pin(capacity.reserve_upload(1 << 20));
        assert!(waiting.as_mut().now_or_never().is_none());
        assert!(capacity.reserve_bytes(SMALL_REQUEST_BYTES_MAX).now_or_never().is_some());
    }

    #[test]
    fn admit_a_small_request_while_a_large_one_waits() {
        let capacity = Capacity::new();
        let _permit = capacity.reserve_bytes(REQUEST_BYTES_MAX).now_or_never().unwrap();
        let mut waiting = Box::pin(capacity.reserve_bytes(REQUEST_BYTES_MAX));
        assert!(waiting.as_mut().now_or_never().is_none());
        assert!(capacity.reserve_bytes(100).now_or_never().is_some());
    }
}
