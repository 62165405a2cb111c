//! The compact form of a loaded stream that has no rows, no history and no reader.

use std::sync::Arc;

use livejoin_data::InputId;
use livejoin_progress::Version;

use crate::arrangement::{Arrangement, Layout, Residency};
use crate::circuit::Resources;

/// Most streams of a large schema are empty, and an arrangement takes about 1 KiB even then.
pub(crate) struct EmptyInput {
    /// Has the readable columns.
    pub layout: Arc<Layout>,
    pub version: Version,
    pub oldest_position: u64,
    /// `None` unless the input is stored. An incomplete base may have rows.
    pub is_base_complete: Option<bool>,
}

impl EmptyInput {
    pub fn into_arrangement(self, input: InputId, resources: &Resources) -> Arrangement {
        let mut arrangement = Arrangement::new(self.layout);
        arrangement.finish_load(self.version, self.oldest_position);
        if let Some(is_complete) = self.is_base_complete {
            arrangement.attach_base(Residency::new(input, is_complete, resources.shared_residency.clone()));
        }
        arrangement
    }
}
