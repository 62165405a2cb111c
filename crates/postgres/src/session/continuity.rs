//! Compares the server with the log's checkpoint, on every connect.
//!
//! These checks name the cause of a break and find the last surviving commit. Passing them proves nothing: the proof
//! is the decoder's replay of the anchor.

use pg_walstream::{format_lsn, parse_lsn};

use crate::connection::{Connection, get_lsn, get_text};
use crate::decoder::Proof;
use crate::error::{Reload, Result, SourceError};
use crate::mapping::Mapping;
use crate::source::{FollowedServer, ResumePoint, ServerIdentity};

pub(crate) struct Upstream<'a> {
    pub server: ServerIdentity,
    pub flush_lsn: u64,
    /// `None` if the slot is missing or has lost WAL.
    pub slot_lsn: Option<u64>,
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

/// Returns the proof that the stream has yet to give, or the reload that is needed instead.
pub(crate) fn check_continuity(
    upstream: &Upstream<'_>,
    followed_server: Option<FollowedServer>,
    resume_point: Option<ResumePoint>,
) -> Result<Proof, Reload> {
    let create_missing_error = || Reload::new("the log has no checkpoint to continue from");
    let FollowedServer { identity: old, head_lsn } = followed_server.ok_or_else(create_missing_error)?;
    let new = upstream.server;
    if new.system_id != old.system_id {
        let message = format!("the system identifier changed from {} to {}", old.system_id, new.system_id);
        return Err(Reload { message, surviving_lsn: 0 });
    }
    // Even if the log has no lost commit, a client can have the version of one.
    if new.timeline != old.timeline {
        let surviving_lsn = upstream.switch_lsn.unwrap_or(0);
        let message =
            format!("timeline {} left timeline {} at {}", new.timeline, old.timeline, format_lsn(surviving_lsn));
        return Err(Reload { message, surviving_lsn });
    }
    if upstream.flush_lsn < head_lsn {
        let message = format!("the WAL ends at {}, before {}", format_lsn(upstream.flush_lsn), format_lsn(head_lsn));
        return Err(Reload { message, surviving_lsn: upstream.slot_lsn.unwrap_or(0) });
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
