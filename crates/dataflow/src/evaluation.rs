//! The result of a view at a past position, which steps compute like a first result.

use std::cell::RefCell;
use std::rc::Rc;

use crate::{DataflowError, Delta};

pub(crate) type EvaluationResult = Result<Delta, DataflowError>;

/// Dropping it cancels the evaluation.
pub struct Evaluation(Rc<RefCell<Option<EvaluationResult>>>);

impl Evaluation {
    pub fn has_result(&self) -> bool {
        self.0.borrow().is_some()
    }

    /// Returns the whole result once it is complete, and only once.
    pub fn take_result(&self) -> Option<EvaluationResult> {
        self.0.take()
    }
}

/// The side of an [`Evaluation`] that its instance holds.
pub(crate) struct PendingEvaluation {
    result: Rc<RefCell<Option<EvaluationResult>>>,
    /// The result if the instance is removed before it has finished.
    interruption: DataflowError,
}

impl PendingEvaluation {
    pub fn new(interruption: DataflowError) -> (Self, Evaluation) {
        let result = Rc::new(RefCell::new(None));
        (Self { result: result.clone(), interruption }, Evaluation(result))
    }

    pub fn is_cancelled(&self) -> bool {
        Rc::strong_count(&self.result) == 1
    }

    pub fn interrupt(self) {
        self.result.replace(Some(Err(self.interruption)));
    }

    pub fn finish(self, result: EvaluationResult) {
        self.result.replace(Some(result));
    }
}
