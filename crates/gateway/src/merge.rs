//! Shares the merges of changes.

use livejoin_protocol::change::{ChangeBody, DecodeError, ResultChange};
use livejoin_protocol::view::Handle;

use crate::output::SHARED_BYTES_MIN;
use crate::subjects::CHARGED_BYTES_MIN;

const RECENT_MERGE_COUNT: usize = 256;
/// A body of this size is charged to no subject, so any connection may use it.
const RECENT_MERGE_BYTES_MAX: usize = CHARGED_BYTES_MIN / 4;

/// The recent small merges of deltas. The connections of one view fall behind together, and then need the same merge.
///
/// A handle identifies a view's rows and their order, so any change between two handles can replace any other.
pub(crate) struct RecentMerges {
    /// Direct-mapped by the checksums.
    entries: Vec<Option<([Handle; 2], ChangeBody)>>,
}

impl Default for RecentMerges {
    fn default() -> Self {
        Self { entries: vec![None; RECENT_MERGE_COUNT] }
    }
}

impl RecentMerges {
    /// Returns a change from the result of the first of `handles` to that of the second, which `merge` can compute.
    pub fn get_or_merge(
        &mut self,
        handles: [Handle; 2],
        merge: impl FnOnce() -> Result<ChangeBody, DecodeError>,
    ) -> Result<ChangeBody, DecodeError> {
        let hash = handles[0].checksum.wrapping_mul(2).wrapping_add(handles[1].checksum);
        let entry = &mut self.entries[hash as usize % RECENT_MERGE_COUNT];
        if let Some((_, body)) = entry.as_ref().filter(|(cached_handles, _)| *cached_handles == handles) {
            return Ok(body.clone());
        }
        let body = merge()?;
        if body.get_size_bytes() <= RECENT_MERGE_BYTES_MAX {
            *entry = Some((handles, body.clone()));
        }
        Ok(body)
    }
}

/// The large merges of one write, so that a connection's subscriptions to one view share one.
#[derive(Default)]
pub(crate) struct MergeCache {
    entries: Vec<(Vec<ResultChange>, ChangeBody)>,
}

impl MergeCache {
    pub fn get_or_merge<'a>(
        &mut self,
        changes: impl Iterator<Item = &'a ResultChange> + Clone,
        merge: impl FnOnce() -> Result<ChangeBody, DecodeError>,
    ) -> Result<ChangeBody, DecodeError> {
        if let Some(body) = self.find_merge(changes.clone()) {
            return Ok(body.clone());
        }
        let body = merge()?;
        if body.get_expanded_bytes() >= SHARED_BYTES_MIN {
            self.entries.push((changes.cloned().collect(), body.clone()));
        }
        Ok(body)
    }

    /// Keeps the merge whatever its size. Returns false if it was present.
    pub fn insert_merge<'a>(
        &mut self,
        changes: impl Iterator<Item = &'a ResultChange> + Clone,
        merge: impl FnOnce() -> Result<ChangeBody, DecodeError>,
    ) -> Result<bool, DecodeError> {
        let is_absent = self.find_merge(changes.clone()).is_none();
        if is_absent {
            self.entries.push((changes.cloned().collect(), merge()?));
        }
        Ok(is_absent)
    }

    fn find_merge<'a>(&self, changes: impl Iterator<Item = &'a ResultChange> + Clone) -> Option<&ChangeBody> {
        // An entry keeps its changes allocated, so an equal address is an equal encoding.
        let get_identity = |change: &ResultChange| (change.handle, change.body.get_operations().as_ptr_range());
        let is_equal = |cached: &[ResultChange]| cached.iter().map(get_identity).eq(changes.clone().map(get_identity));
        self.entries.iter().find(|(cached, _)| is_equal(cached)).map(|(_, body)| body)
    }

    pub fn clear(&mut self) {
        self.entries.clear();
    }
}
