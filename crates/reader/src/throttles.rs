//! Flow control per input, for a consumer that cannot take changes as fast as they are committed. The log is the buffer.
//!
//! A throttled input accepts only the parts of the records in its *window*. Later parts are discarded, which holds its
//! frontier back like any missing part, and are fetched once the window reaches them. The window of a paused input stands
//! still. The throttle ends when the window covers all records.

use std::collections::BTreeSet;
use std::time::Instant;

use livejoin_data::InputId;

use crate::reader::LogReader;

/// A window has at most this many records. All windows together have about one part in `WINDOW_BYTES_DIVISOR` of `pending_bytes_max`.
const WINDOW_RECORD_COUNT_MAX: usize = 256;
const WINDOW_BYTES_DIVISOR: usize = 32;

/// The inputs that may be throttled and are not paused.
pub(crate) type ResumedInputs = BTreeSet<InputId>;

impl LogReader {
    /// Stops the changes of a loaded `input` after those that have arrived or are being fetched. A reload ends the pause.
    pub fn pause_input(&mut self, input: InputId) {
        self.resumed_inputs.remove(&input);
        self.inputs.start_throttle(input);
    }

    /// Fetches the changes that `input` has missed, a few at a time.
    pub fn resume_input(&mut self, input: InputId) {
        self.resumed_inputs.insert(input);
    }

    pub(crate) fn advance_windows(&mut self, now: Instant) {
        let bytes_max = self.config.pending_bytes_max / WINDOW_BYTES_DIVISOR / self.resumed_inputs.len().max(1);
        self.resumed_inputs.retain(|&input| {
            self.inputs.advance_window(input, WINDOW_RECORD_COUNT_MAX, bytes_max, |id| self.parts.await_part(id, now))
        });
    }
}
