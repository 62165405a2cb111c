//! Interrupts a hydration, so that the circuit can process records for its live views.
//!
//! Only the scans of the root scope are suspended. A binding of any other scope may be shared with a live view.

use super::{Circuit, Queue, Resources};
use crate::bindings::ROOT_SCOPE;
use crate::collections::Slot;
use crate::program::StepKind;

impl Circuit {
    /// Sets aside the reads of the views. Their output so far still has to pass the later steps. Only during a hydration.
    pub fn suspend_reads(&mut self, Resources { hasher, .. }: &Resources) {
        for &step in &self.program.stateful_steps[ROOT_SCOPE] {
            if let StepKind::Scan(scan) = self.program.steps[step].kind {
                let (scan, queue) = (&mut self.scans[scan], &mut self.queues[step]);
                scan.suspend_reads(&mut queue.new_bindings, hasher);
                queue.may_have_deferred_output = scan.has_reads();
            }
        }
        self.has_queued_work = self.queues[..self.program.steps.len()].iter().any(Queue::has_work);
    }

    pub fn resume_reads(&mut self) {
        for &step in &self.program.stateful_steps[ROOT_SCOPE] {
            if let StepKind::Scan(scan) = self.program.steps[step].kind {
                let (scan, queue) = (&mut self.scans[scan], &mut self.queues[step]);
                scan.resume_reads(&mut queue.new_bindings);
                queue.may_have_deferred_output = scan.has_reads();
                self.has_queued_work |= queue.has_work();
            }
        }
    }

    /// Returns whether the view with the root `binding` lacks the rows of a suspended read.
    pub fn is_view_suspended(&self, binding: Slot) -> bool {
        self.scans.iter().any(|scan| scan.is_suspended(binding))
    }
}
