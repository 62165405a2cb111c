//! Reads the bodies of HTTP requests within the primary's capacity.
//!
//! A sender may stop at any point. So a short body reserves nothing until it is complete, a longer one reserves buffer
//! space as it arrives, and a body that makes no progress is abandoned. Only a large body, or one that finds the buffer
//! space exhausted, reserves its whole size, from a part of the capacity.

use std::time::Duration;

use axum::body::{Body, BodyDataStream, Bytes, HttpBody};
use futures_util::StreamExt;
use tokio::sync::OwnedSemaphorePermit;

use super::REQUEST_BYTES_MAX;
use super::capacity::{Capacity, SMALL_REQUEST_BYTES_MAX};
use crate::ApiError;
use crate::error::check_limit;

/// About the size of a connection's own buffers.
const UNRESERVED_BYTES_MAX: usize = 256 << 10;

const IDLE_TIMEOUT: Duration = Duration::from_secs(8);
const IDLE_ERROR: ApiError = ApiError::Unavailable("no byte of the request's body has arrived for 8 s");
/// Replaces `IDLE_TIMEOUT` for a body that holds space while there is none for other uploads.
const CONTENDED_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const CONTENDED_IDLE_ERROR: ApiError =
    ApiError::Unavailable("no byte of the request's body has arrived for 1 s, and other requests wait for its memory");

/// A body without a declared length counts as the largest small request until it exceeds that, and then as the largest
/// request.
pub(super) async fn read_body(capacity: &Capacity, body: Body) -> Result<(Bytes, OwnedSemaphorePermit), ApiError> {
    let declared_bytes = body.size_hint().exact().map(|byte_count| byte_count as usize);
    let mut upload = Upload { chunks: body.into_data_stream(), bytes: Vec::new() };
    upload.check_size(declared_bytes.unwrap_or(0)).await?;
    let mut reserved_bytes = declared_bytes.unwrap_or(SMALL_REQUEST_BYTES_MAX);
    let mut buffer_permits = Vec::new();
    let mut reservation = loop {
        let buffer_bytes = (buffer_permits.len() + 1) * UNRESERVED_BYTES_MAX;
        if upload
            .read_up_to(buffer_bytes, || !buffer_permits.is_empty() && capacity.is_upload_space_exhausted())
            .await?
        {
            let permit = capacity.reserve_bytes(upload.bytes.len()).await;
            return Ok((upload.bytes.into(), permit));
        }
        let can_grow = buffer_bytes.max(reserved_bytes) <= SMALL_REQUEST_BYTES_MAX;
        tokio::select! {
            biased;
            permit = capacity.reserve_buffer(UNRESERVED_BYTES_MAX), if can_grow => buffer_permits.push(permit),
            reservation = capacity.reserve_upload(reserved_bytes) => break reservation,
        }
    };
    drop(buffer_permits);
    upload.bytes.reserve_exact(declared_bytes.unwrap_or(0).saturating_sub(upload.bytes.len()));
    while !upload
        .read_up_to(reserved_bytes, || {
            reserved_bytes <= SMALL_REQUEST_BYTES_MAX && capacity.is_upload_space_exhausted()
        })
        .await?
    {
        upload.check_size(upload.bytes.len()).await?;
        reserved_bytes = REQUEST_BYTES_MAX;
        reservation = capacity.reserve_upload(reserved_bytes).await;
    }
    drop(reservation.permit.split(reserved_bytes - upload.bytes.len()));
    Ok((upload.bytes.into(), reservation.permit))
}

struct Upload {
    chunks: BodyDataStream,
    bytes: Vec<u8>,
}

impl Upload {
    /// Returns true at the end of the body, and false once the body has exceeded `byte_count`.
    /// `is_contended` returns whether other uploads lack the space that this one holds.
    async fn read_up_to(&mut self, byte_count: usize, is_contended: impl Fn() -> bool) -> Result<bool, ApiError> {
        while self.bytes.len() <= byte_count {
            match self.wait_for_chunk(&is_contended).await? {
                Some(Ok(chunk)) => self.bytes.extend_from_slice(&chunk),
                Some(Err(error)) => return Err(ApiError::MalformedRequest(format!("cannot read the body: {error}"))),
                None => return Ok(true),
            }
        }
        Ok(false)
    }

    async fn wait_for_chunk(
        &mut self,
        is_contended: impl Fn() -> bool,
    ) -> Result<Option<Result<Bytes, axum::Error>>, ApiError> {
        for _ in 0..IDLE_TIMEOUT.as_secs() / CONTENDED_IDLE_TIMEOUT.as_secs() {
            match tokio::time::timeout(CONTENDED_IDLE_TIMEOUT, self.chunks.next()).await {
                Ok(chunk) => return Ok(chunk),
                Err(_) if is_contended() => return Err(CONTENDED_IDLE_ERROR),
                Err(_) => {}
            }
        }
        Err(IDLE_ERROR)
    }

    /// Fails once the body has ended, or after a timeout. A client that is still writing when the connection closes gets a
    /// broken pipe instead of the answer.
    async fn check_size(&mut self, byte_count: usize) -> Result<(), ApiError> {
        const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);
        let result = check_limit("the size of the request in bytes", byte_count, REQUEST_BYTES_MAX);
        if result.is_err() {
            let discard_body = async { while let Some(Ok(_)) = self.chunks.next().await {} };
            _ = tokio::time::timeout(DISCARD_TIMEOUT, discard_body).await;
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures_util::{FutureExt, stream};
    use tokio::task::unconstrained;

    use super::*;

    /// Returns whether a complete body is read at once while `upload_count` uploads stall after `byte_count` bytes.
    fn is_complete_body_admitted(upload_count: usize, byte_count: usize) -> bool {
        let (capacity, chunk) = (Capacity::new(), Bytes::from(vec![0; byte_count]));
        let start_upload = |_| {
            let chunks = stream::iter([Ok::<_, Infallible>(chunk.clone())]).chain(stream::pending());
            let mut upload = Box::pin(unconstrained(read_body(&capacity, Body::from_stream(chunks))));
            assert!(upload.as_mut().now_or_never().is_none());
            upload
        };
        let _uploads: Vec<_> = (0..upload_count).map(start_upload).collect();
        let result = unconstrained(read_body(&capacity, Body::from(chunk.clone()))).now_or_never();
        result.is_some_and(|result| result.unwrap().0 == chunk)
    }

    #[tokio::test]
    async fn read_a_long_body_beside_stalled_uploads() {
        assert!(is_complete_body_admitted(200, 300_000));
    }

    #[tokio::test]
    async fn abandon_stalled_uploads_whose_space_others_wait_for() {
        let (capacity, chunk) = (Capacity::new(), Bytes::from(vec![0; 300_000]));
        let start_upload = |_| {
            let chunks = stream::iter([Ok::<_, Infallible>(chunk.clone())]).chain(stream::pending());
            read_body(&capacity, Body::from_stream(chunks))
        };
        let mut uploads: stream::FuturesUnordered<_> = (0..530).map(start_upload).collect();
        let error = uploads.next().await.unwrap().unwrap_err();
        assert!(error.to_string().contains("other requests wait"), "{error}");
    }

    #[tokio::test]
    async fn reserve_the_whole_size_once_the_buffer_space_is_exhausted() {
        assert!(is_complete_body_admitted(10, 15 << 20));
    }
}
