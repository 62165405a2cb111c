//! Verification and application of the events of a view.
//!
//! Nothing is applied before its chain is checked. A gap or a duplicate makes the affected cursors fetch again from
//! what their clients hold. A change below a promised frontier means that clients may hold a wrong result, so it also
//! resets them.

use std::time::Instant;

use livejoin_progress::Version;
use livejoin_protocol::change::merge_changes;
use livejoin_protocol::client::error_code;
use livejoin_protocol::view::{EndCause, FetchKind, ResetReason, ResultChange, ViewEvent};

use super::LinkKey;
use super::cursors::{Failure, ViewReaders};
use super::links::WithheldView;
use super::views::{Delta, DetachedResult, Gap, Head};
use crate::ClientError;

enum EventError {
    /// The chunks of the event's body have a gap or a duplicate.
    BrokenBody,
    /// The event at `version` does not follow the view's head.
    BrokenChain {
        version: Version,
    },
    FrontierViolation {
        version: Version,
        frontier: Version,
    },
}

/// Applies an event that has arrived on `link`, or opens its view again.
pub(super) fn handle_event(readers: &mut ViewReaders<'_>, link: LinkKey, event: ViewEvent, now: Instant) {
    let Err(error) = apply_event(readers, link, event, now) else { return };
    let spec = readers.context.views[readers.key].get_spec();
    let query_fingerprint = spec.query_fingerprint;
    let partition = spec.partition.0;
    match error {
        EventError::BrokenBody => tracing::error!(query_fingerprint, partition, "a chunk does not continue its event"),
        EventError::BrokenChain { version } => {
            tracing::error!(query_fingerprint, partition, %version, "an event does not continue its view");
        }
        EventError::FrontierViolation { version, frontier } => {
            tracing::error!(query_fingerprint, partition, %version, %frontier, "an event contradicts its view's frontier");
            readers.context.metrics.frontier_violations.inc();
            return readers.reopen_view(Some(ResetReason::FrontierViolation));
        }
    }
    readers.context.metrics.broken_chains.inc();
    readers.reopen_view(None);
}

fn apply_event(
    readers: &mut ViewReaders<'_>,
    link: LinkKey,
    mut event: ViewEvent,
    now: Instant,
) -> Result<(), EventError> {
    let id = event.get_view();
    let ViewReaders { context, key, .. } = readers;
    // Before the answer to a promotion, a view's events are those from before its demotion.
    if let Some(promotion_id) = context.views[*key].get_opening().and_then(|opening| opening.get_promotion_id())
        && !matches!(event, ViewEvent::Ended { .. })
    {
        if event == (ViewEvent::Promoted { view: id, request_id: promotion_id }) {
            context.views.finish_promotion(context.links, *key);
        }
        return Ok(());
    }
    let chunks = context.links[link].views.get_chunks_mut();
    if let Some(body) = event.get_body_mut() {
        chunks.complete_body(id, body).map_err(|_| EventError::BrokenBody)?;
    }
    match event {
        ViewEvent::Delta { version, commit_unix_time_us, previous_checksum, change, .. } => {
            let delta = Delta { version, commit_unix_time_us, change, reader_count: 0, charges: None };
            apply_delta(readers, previous_checksum, delta)?;
        }
        ViewEvent::Skipped { previous, version, .. } => apply_skip(readers, Gap { previous, version })?,
        ViewEvent::Fetched { request_id, lane, version, kind, change, .. } => {
            let checksum = change.handle.checksum;
            if context.views[*key].get_head().is_some_and(|head| head.checksum != checksum || version < head.version) {
                return Err(EventError::BrokenChain { version });
            }
            let (kind, change) = match context.views.find_fetch_mut(*key, request_id) {
                Some(fetch) if fetch.request.resume.is_none() && kind != FetchKind::Initial => {
                    (FetchKind::Initial, complete_detached_result(fetch.detached.take(), kind, change)?)
                }
                _ => (kind, change),
            };
            context.views.get_opening_mut(*key).become_live(context.links, Head { version, checksum }, lane);
            readers.attach_cursors(request_id, version, kind, change);
        }
        ViewEvent::StandbyOpened { .. } | ViewEvent::Promoted { .. } => {}
        ViewEvent::Emptied { version, .. } => readers.deny_access(version),
        ViewEvent::Withheld { .. } => {
            let frontier = context.views[*key].get_frontier(context.links);
            context.links[link].views.withhold_view(id, WithheldView { frontier, withheld_at: now });
        }
        ViewEvent::Chunk { offset, body_bytes, bytes, .. } => {
            let result = chunks.append_chunk(id, offset as usize, body_bytes as usize, &bytes, now);
            result.map_err(|_| EventError::BrokenBody)?;
        }
        ViewEvent::DetachedChunk { request_id, offset, bytes, .. } => {
            if let Some(fetch) = context.views.find_fetch_mut(*key, request_id) {
                fetch.append_detached_chunk(offset as usize, &bytes).ok_or(EventError::BrokenBody)?;
            }
        }
        ViewEvent::DetachedResult { request_id, offset, mut change, .. } => {
            if let Some(fetch) = context.views.find_fetch_mut(*key, request_id) {
                let chunks = fetch.append_detached_chunk(offset as usize, &[]).ok_or(EventError::BrokenBody)?;
                change.body.prepend_chunks(std::mem::take(chunks));
                fetch.detached = Some(Box::new(DetachedResult::Complete(change)));
            }
        }
        // A connection that waits for the view is woken by the end of this batch.
        ViewEvent::Released { .. } => context.links[link].views.release_view(id),
        ViewEvent::Ended { cause, .. } => match cause {
            EndCause::Invalidated | EndCause::QueryChanged | EndCause::Overloaded => readers.reopen_view(None),
            EndCause::FrontierViolation => readers.reopen_view(Some(ResetReason::FrontierViolation)),
            EndCause::Failed { version, code, message } => {
                let failure = Failure { version, error: ClientError { code, message } };
                match failure.error.code == error_code::UNAVAILABLE {
                    true => readers.refuse_view(failure),
                    false => readers.fail_view(failure),
                }
            }
        },
    }
    Ok(())
}

/// Returns the whole result, given the answer to the resume from `detached`.
fn complete_detached_result(
    detached: Option<Box<DetachedResult>>,
    kind: FetchKind,
    answer: ResultChange,
) -> Result<ResultChange, EventError> {
    let body = match (kind, detached.map(|detached| *detached)) {
        (FetchKind::Initial | FetchKind::Reset(_), _) => return Ok(answer),
        (FetchKind::Resumed, Some(DetachedResult::Complete(result))) if answer.body.is_empty() => result.body,
        (FetchKind::Resumed, Some(DetachedResult::Complete(result))) => {
            merge_changes([&result, &answer].into_iter()).map_err(|_| EventError::BrokenBody)?
        }
        (FetchKind::Resumed, _) => return Err(EventError::BrokenBody),
    };
    Ok(ResultChange { body, ..answer })
}

fn apply_delta(readers: &mut ViewReaders<'_>, previous_checksum: u64, mut delta: Delta) -> Result<(), EventError> {
    let key = readers.key;
    let version = delta.version;
    readers.context.metrics.deltas.inc();
    // No cursor is attached before the first answer.
    let Some(head) = readers.context.views[key].get_head() else { return Ok(()) };
    if head.checksum != previous_checksum {
        return Err(EventError::BrokenChain { version });
    }
    readers.enforce_buffer_limits();
    let view_frontier = readers.context.views[key].get_frontier(readers.context.links);
    if let Some(frontier) = view_frontier.max(readers.add_readers(&mut delta)).filter(|frontier| version <= *frontier) {
        return Err(EventError::FrontierViolation { version, frontier });
    }
    readers.context.views.get_opening_mut(key).set_head(Head { version, checksum: delta.change.handle.checksum });
    // A denial is recorded at once, since a cursor may drop this delta unread.
    let is_denial = delta.change.row_count == 0;
    if delta.reader_count > 0 {
        readers.context.views.push_delta(key, delta);
    }
    if is_denial {
        readers.deny_access(version);
    }
    Ok(())
}

fn apply_skip(ViewReaders { table, context, key }: &mut ViewReaders<'_>, gap: Gap) -> Result<(), EventError> {
    let view = &context.views[*key];
    let Some(view_frontier) = view.get_frontier(context.links) else { return Ok(()) };
    let cursor_versions = view.get_cursors().iter().filter_map(|&id| table[id].get_attached_version());
    let frontier = cursor_versions.clone().fold(view_frontier, Version::max);
    if gap.previous < frontier {
        return Err(EventError::FrontierViolation { version: gap.previous, frontier });
    }
    let lowest_cursor_version = cursor_versions.fold(gap.previous, Version::min);
    context.views.add_gap(*key, gap, lowest_cursor_version);
    Ok(())
}
