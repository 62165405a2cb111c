//! Answers the requests of a step within that step, as far as the caller can do so without waiting.
//!
//! A view then reads, fills and joins each level while its rows are in the processor's cache, and is neither suspended nor
//! woken. A request from before the step is left to the caller, since something other than an instance may wait for it.

use smallvec::SmallVec;

use crate::arrangement::SharedRows;
use crate::circuit::Resources;
use crate::inputs::Inputs;
use crate::view::BYTES_PER_WORK;
use crate::{ReadRequest, ReadResponse};

/// The work of a request that the caller keeps. It has tried its cache, and may have submitted a request to the disk.
const MISS_WORK: usize = 128;

/// Returns a request with its answer, or else keeps it for [`Dataflow::complete_read`](crate::Dataflow::complete_read).
pub type StartRead<'a> = dyn FnMut(ReadRequest) -> Option<(ReadRequest, ReadResponse)> + 'a;

/// The reads of one run of an instance.
pub(crate) struct ImmediateReads<'a, 'reader> {
    start_read: Option<&'a mut StartRead<'reader>>,
    inputs: &'a Inputs,
    work_max: usize,
    pub totals: ReadTotals,
}

#[derive(Default)]
pub(crate) struct ReadTotals {
    /// In rows. It uses the fuel of the step, but does not count as the instance's own work.
    pub work: usize,
    /// The estimated memory of the added rows.
    pub added_bytes: usize,
    /// The filled arrangements for which instances wait.
    pub awaited_arrangements: SmallVec<[usize; 2]>,
}

impl<'a, 'reader> ImmediateReads<'a, 'reader> {
    /// No read starts once the work has reached `work_max`.
    pub fn new(start_read: Option<&'a mut StartRead<'reader>>, inputs: &'a Inputs, work_max: usize) -> Self {
        Self { start_read, inputs, work_max, totals: ReadTotals::default() }
    }

    /// Starts the step's new requests. Returns whether any was answered.
    #[inline]
    pub fn start_reads(&mut self, resources: &mut Resources) -> bool {
        let mut is_answered = false;
        while let Some(start_read) = self.start_read.as_mut().filter(|_| self.totals.work < self.work_max)
            && let Some(request) = resources.shared_residency.take_first_request()
        {
            self.totals.work += request.starts.len();
            let Some((request, response)) = start_read(request) else {
                self.totals.work += MISS_WORK;
                continue;
            };
            self.fill_response(&request, &response, resources);
            is_answered = true;
        }
        is_answered
    }

    fn fill_response(&mut self, request: &ReadRequest, response: &ReadResponse, resources: &mut Resources) {
        let Some(number) = self.inputs.find_arrangement(request.input) else { return };
        let arrangement = &mut resources.arrangements[number];
        let previous_bytes = arrangement.estimate_used_bytes();
        let row_count = arrangement.fill_range(request, response, &resources.hasher, &mut SharedRows::default());
        self.totals.work += row_count.max(response.rows.len() / BYTES_PER_WORK);
        self.totals.added_bytes += arrangement.estimate_used_bytes().saturating_sub(previous_bytes);
        if arrangement.residency.as_ref().is_some_and(|residency| !residency.waiting_instances.is_empty()) {
            self.totals.awaited_arrangements.push(number);
        }
    }
}
