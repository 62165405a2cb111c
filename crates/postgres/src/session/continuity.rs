//! Compares the server with the log's checkpoint, on every connect.
//!
//! These checks name the cause of a break. Passing them proves nothing: the proof
//! is the decoder's replay of the anchor.
//!
//! A new timeline continues the log only on a synchronized slot, and only if it has all WAL that the source has observed,
//! through the stream or through the catalog.

use pg_walstream::{format_lsn, parse_lsn};

use crate::connection::{Connection, get_lsn, get_text};
use crate::decoder::Proof;
use crate::error::{Reload, Result, SourceError};
use crate::mapping::Mapping;
use crate::source::{FollowedServer, ResumePoint, ServerIdentity, WalPosition};

pub(crate) struct UpstreamObservation<'a> {
    pub server: ServerIdentity,
    pub flush_lsn: u64,
    /// `None` if the slot is missing or has lost WAL.
    pub slot_lsn: Option<u64>,
    /// See `Slot::is_synchronized`.
    pub is_slot_synchronized: bool,
    /// Where the server's timeline left that of the checkpoint. `None` if it is the same, or no descendant.
    pub switch_lsn: Option<u64>,
    /// `None` skips the check of the publication.
    pub mapping: Option<&'a Mapping>,
}

/// Returns the server's identity and the end of its flushed WAL.
pub(super) async fn identify_server(replication: &mut Connection) -> Result<(ServerIdentity, u64)> {
    let result = replication.execute("IDENTIFY_SYSTEM").await?;
    let create_error = |error| SourceError::Response(format!("IDENTIFY_SYSTEM: {error}"));
    let system_id = get_text(&result, 0, 0)?.parse().map_err(create_error)?;
    let timeline = get_text(&result, 0, 1)?.parse().map_err(create_error)?;
    Ok((ServerIdentity { system_id, timeline }, get_lsn(&result, 2)?))
}

/// Refuses `server`, which `connection` has reached, if it is on an earlier timeline than `newest_server` and the URL has
/// several hosts. Another of them may be the current primary, and no failure or delay of a host shows that it is not.
pub(super) fn check_host_choice(
    connection: &Connection,
    server: ServerIdentity,
    newest_server: Option<ServerIdentity>,
) -> Result<()> {
    let Some(newer) = newest_server.filter(|it| it.system_id == server.system_id && it.timeline > server.timeline)
    else {
        return Ok(());
    };
    let Some(skipped_host_error) = connection.get_skipped_host_error() else { return Ok(()) };
    let message = format!(
        "{skipped_host_error}\nThe URL leads to a host with timeline {} instead of {}, so it is a former primary. Stop \
         that server, or, to reload from it, give the source a URL with no other host",
        server.timeline, newer.timeline
    );
    Err(SourceError::Setup(message.trim_start().to_owned()))
}

/// Returns the proof that the stream has yet to give, or the reload that is needed instead.
pub(crate) fn check_continuity(
    upstream: &UpstreamObservation<'_>,
    followed_server: Option<FollowedServer>,
    resume_point: Option<ResumePoint>,
) -> Result<Proof, Reload> {
    let create_missing_error = || Reload::new("the log has no checkpoint to continue from");
    let FollowedServer { identity: old, head_lsn } = followed_server.ok_or_else(create_missing_error)?;
    let new = upstream.server;
    if new.system_id != old.system_id {
        let message = format!("the system identifier changed from {} to {}", old.system_id, new.system_id);
        return Err(Reload::after_possible_loss(message));
    }
    let has_survived = |position: WalPosition| {
        position.timeline == new.timeline
            || position.timeline == old.timeline && upstream.switch_lsn >= Some(position.lsn)
    };
    let is_continuation = upstream.is_slot_synchronized
        && has_survived(WalPosition { timeline: old.timeline, lsn: head_lsn })
        && resume_point.as_ref().and_then(|point| point.snapshot.catalog_position).is_some_and(has_survived);
    if new.timeline != old.timeline && !is_continuation {
        let switch_lsn = upstream.switch_lsn.unwrap_or(0);
        let message = format!("timeline {} left timeline {} at {}", new.timeline, old.timeline, format_lsn(switch_lsn));
        return Err(Reload::after_possible_loss(message));
    }
    if upstream.flush_lsn < head_lsn {
        let message = format!("the WAL ends at {}, before {}", format_lsn(upstream.flush_lsn), format_lsn(head_lsn));
        return Err(Reload::after_possible_loss(message));
    }
    let ResumePoint { snapshot, anchor } = resume_point.ok_or_else(create_missing_error)?;
    let Some(slot_lsn) = upstream.slot_lsn else {
        return Err(Reload::new("the replication slot is missing or has lost WAL"));
    };
    upstream.mapping.map_or(Ok(()), |mapping| snapshot.check_publication(mapping))?;
    Ok(Proof { anchor, slot_lsn })
}

/// Returns where the history of `timeline` leaves `ancestor`, or `None` if that is no ancestor.
pub(super) async fn read_switch_lsn(replication: &mut Connection, ancestor: u32, timeline: u32) -> Result<Option<u64>> {
    if timeline <= ancestor {
        return Ok(None);
    }
    let history = get_text(&replication.execute(&format!("TIMELINE_HISTORY {timeline}")).await?, 0, 1)?;
    let find_switch = |line: &str| {
        let mut fields = line.split_whitespace();
        (fields.next()?.parse() == Ok(ancestor)).then(|| parse_lsn(fields.next()?).ok())?
    };
    Ok(history.lines().find_map(find_switch))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::decoder::Commit;

    #[test]
    fn continue_on_a_new_timeline_only_if_it_has_all_observed_wal() {
        let cases = [
            (true, Some(500), json!({"timeline": 1, "lsn": 500}), true),
            // An earlier session has read the new server's catalog, and ended before its first commit.
            (true, Some(500), json!({"timeline": 3, "lsn": 900}), true),
            (false, Some(500), json!({"timeline": 1, "lsn": 100}), false),
            (true, None, json!({"timeline": 1, "lsn": 100}), false),
            (true, Some(499), json!({"timeline": 1, "lsn": 100}), false),
            (true, Some(500), json!({"timeline": 1, "lsn": 501}), false),
            (true, Some(500), json!({"timeline": 2, "lsn": 100}), false),
            (true, Some(500), json!(null), false),
        ];
        for (is_slot_synchronized, switch_lsn, catalog_position, is_expected) in cases {
            let identity = ServerIdentity { system_id: 7, timeline: 1 };
            let snapshot =
                json!({"server": identity, "position": 8, "lsn_offset": 0, "catalog_position": catalog_position});
            let resume_point = ResumePoint {
                snapshot: serde_json::from_value(snapshot).unwrap(),
                anchor: Commit { start_lsn: 200, end_lsn: 240, transaction_id: 9, time_us: 0 },
            };
            let server = ServerIdentity { timeline: 3, ..identity };
            let upstream = UpstreamObservation {
                server,
                flush_lsn: 1000,
                slot_lsn: Some(200),
                is_slot_synchronized,
                switch_lsn,
                mapping: None,
            };
            let result =
                check_continuity(&upstream, Some(FollowedServer { identity, head_lsn: 500 }), Some(resume_point));
            assert_eq!(result.is_ok(), is_expected, "{is_slot_synchronized}, {switch_lsn:?}, {catalog_position}");
        }
    }
}
