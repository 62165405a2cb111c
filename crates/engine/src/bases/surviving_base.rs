//! Decides from which bases the changes of the log lead to its current timeline.

use livejoin_progress::Version;
use livejoin_reader::{InputSource, LogReader};
use livejoin_store::BaseVersion;

/// Returns `base` at the newest of its positions that has survived, unless a fork has discarded one of its changes or `source`
/// lacks the later ones. The result has a proof.
pub(crate) fn find_surviving_version(
    reader: &LogReader,
    source: InputSource,
    base: &BaseVersion,
) -> Option<BaseVersion> {
    let timelines = &reader.get_log_state()?.timelines;
    let position = timelines.get_surviving_position(base.version, timelines.get_current_timeline());
    // A rewind lowers `last_change_position` of a later base that still holds the discarded changes, but that has no proof.
    let has_survived = base.proof.is_some() && base.last_change_position.max(source.get_start_position()) <= position;
    has_survived.then_some(BaseVersion { version: Version::new(base.version.timeline, position), ..*base })
}
