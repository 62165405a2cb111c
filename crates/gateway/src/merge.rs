//! Shares the large merges of changes.

use livejoin_protocol::change::{ChangeBody, DecodeError, ResultChange};

use crate::output::SHARED_BYTES_MIN;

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
