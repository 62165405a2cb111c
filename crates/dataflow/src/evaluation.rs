//! The result of a view at a past position, which steps compute like a first result.

use std::cell::RefCell;
use std::rc::Rc;

use crate::arrangement::SharedResidency;
use crate::{DataflowError, Delta, ReadRequest};

pub(crate) type EvaluationResult = Result<Delta, DataflowError>;

/// Dropping it cancels the evaluation.
pub struct Evaluation {
    result: Rc<RefCell<Option<EvaluationResult>>>,
    instance: usize,
    /// Shared by its private arrangements.
    residency: Rc<SharedResidency>,
    /// The bytes of the rows of its private arrangements that live ones hold too.
    pub(crate) shared_bytes: usize,
}

impl Evaluation {
    /// Returns whether `take_result` or `take_read_requests` would return anything.
    pub fn has_output(&self) -> bool {
        self.result.borrow().is_some() || !self.residency.requests.borrow().is_empty()
    }

    /// Returns the whole result once it is complete, and only once.
    pub fn take_result(&self) -> Option<EvaluationResult> {
        self.result.take()
    }

    /// Returns the new reads of its past inputs. They must be answered with the rows at its position.
    pub fn take_read_requests(&self) -> Vec<ReadRequest> {
        self.residency.requests.take().into()
    }

    /// Returns `None` once it has ended.
    pub(crate) fn find_instance(&self) -> Option<usize> {
        (Rc::strong_count(&self.result) > 1).then_some(self.instance)
    }

    pub(crate) fn get_copied_bytes(&self) -> usize {
        self.residency.row_bytes.get().saturating_sub(self.shared_bytes)
    }
}

/// The side of an [`Evaluation`] that its instance holds.
pub(crate) struct PendingEvaluation {
    /// `None` once it has ended.
    result: Option<Rc<RefCell<Option<EvaluationResult>>>>,
    position: u64,
    private_arrangements: Vec<usize>,
}

impl PendingEvaluation {
    pub fn new(
        position: u64,
        instance: usize,
        private_arrangements: Vec<usize>,
        residency: Rc<SharedResidency>,
    ) -> (Self, Evaluation) {
        let result = Rc::new(RefCell::new(None));
        let evaluation = Evaluation { result: result.clone(), instance, residency, shared_bytes: 0 };
        (Self { result: Some(result), position, private_arrangements }, evaluation)
    }

    pub fn is_cancelled(&self) -> bool {
        self.result.as_ref().is_none_or(|result| Rc::strong_count(result) == 1)
    }

    /// Does nothing if it has ended.
    pub fn set_result(&mut self, result: EvaluationResult) {
        if let Some(cell) = self.result.take() {
            cell.replace(Some(result));
        }
    }

    /// Interrupts the evaluation unless it has ended. The caller must remove the returned arrangements.
    pub fn into_private_arrangements(mut self) -> Vec<usize> {
        self.set_result(Err(DataflowError::Interrupted { position: self.position }));
        self.private_arrangements
    }
}
