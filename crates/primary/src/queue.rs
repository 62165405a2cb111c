//! Requests from their submission to their response. Both queues are first in, first out, but status requests pass them,
//! since load balancers take a late status for a failure.
//!
//! A response is held until the log has committed every version that its request saw. If the request did not itself
//! commit, it is also held until a quorum has confirmed the epoch, since a deposed primary's rows may be stale.

use std::collections::VecDeque;

use livejoin_progress::Version;
use livejoin_writer::{Approval, LogWriter, Router, RowStore, prefetch_memory};
use prometheus_client::metrics::counter::Counter;

use crate::{ApiError, Outcome, Reply, Request, Response, Transaction};

/// The transactions whose cache misses overlap.
const PREFETCH_TRANSACTION_COUNT: usize = 16;

pub(crate) struct QueuedRequest<Caller> {
    pub caller: Caller,
    pub request: Request,
    /// The outcomes of the transactions that have been executed so far.
    pub outcomes: Vec<Outcome>,
    /// Whether one of them was answered without committing.
    pub has_read: bool,
    /// The positions of a gap that this request has caused. The lag of a failover excludes them.
    pub skipped_position_count: u64,
}

impl<Caller> QueuedRequest<Caller> {
    fn get_unexecuted_transactions(&self) -> &[Transaction] {
        match &self.request {
            Request::Commit { transactions, .. } => &transactions[self.outcomes.len()..],
            _ => &[],
        }
    }
}

/// The end of a request.
pub struct Completion<Caller> {
    pub caller: Caller,
    pub response: Response,
    /// The executed transactions. Freeing them costs several cache misses each, which another thread can take.
    pub transactions: Vec<Transaction>,
}

impl<Caller> Completion<Caller> {
    pub(crate) fn new(caller: Caller, response: Response) -> Self {
        Self { caller, response, transactions: Vec::new() }
    }
}

struct HeldResponse<Caller> {
    completion: Completion<Caller>,
    version: Version,
    confirmation_id: Option<u64>,
}

pub(crate) struct RequestQueue<Caller> {
    pub requests: VecDeque<QueuedRequest<Caller>>,
    /// A deploy that waits for the backfill of its routings or for its approval, while later requests pass it.
    pub postponed_deploy: Option<QueuedRequest<Caller>>,
    /// That of `postponed_deploy`.
    pub approval: Approval,
    held_responses: VecDeque<HeldResponse<Caller>>,
    /// Each with the id of the confirmation that it awaits.
    status_callers: VecDeque<(Caller, u64)>,
    pub responses: VecDeque<Completion<Caller>>,
    /// Increases whenever the queued requests are dropped.
    pub generation: u64,
    unavailable_responses: Counter,
}

impl<Caller> RequestQueue<Caller> {
    pub fn new(unavailable_responses: Counter) -> Self {
        let (requests, held_responses, status_callers, responses) = Default::default();
        Self {
            requests,
            postponed_deploy: None,
            approval: Approval::NotRequested,
            held_responses,
            status_callers,
            responses,
            generation: 0,
            unavailable_responses,
        }
    }

    pub fn get_held_count(&self) -> usize {
        self.held_responses.len()
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
            && self.held_responses.is_empty()
            && self.status_callers.is_empty()
            && self.responses.is_empty()
    }

    pub fn add_request(&mut self, caller: Caller, request: Request) {
        self.requests.push_back(QueuedRequest {
            caller,
            request,
            outcomes: Vec::new(),
            has_read: false,
            skipped_position_count: 0,
        });
    }

    /// Prefetches the next transactions of all requests, and their rows. Returns how many they are.
    ///
    /// Other cores have written the transactions, and loading one takes two dependent misses. So the two following
    /// batches each take one of those steps now.
    pub fn prefetch_transactions(&self, store: &RowStore, router: &Router) -> usize {
        let mut transactions = Vec::with_capacity(3 * PREFETCH_TRANSACTION_COUNT);
        let requests = self.requests.iter().take(3 * PREFETCH_TRANSACTION_COUNT);
        for transaction in
            requests.flat_map(QueuedRequest::get_unexecuted_transactions).take(3 * PREFETCH_TRANSACTION_COUNT)
        {
            prefetch_memory(std::slice::from_ref(transaction));
            transactions.push(transaction);
        }
        let mut batches = transactions.chunks(PREFETCH_TRANSACTION_COUNT);
        let (batch, next_batch) = (batches.next().unwrap_or_default(), batches.next().unwrap_or_default());
        batch.iter().for_each(|transaction| transaction.prefetch_operations());
        store.prefetch_rows(batch.iter().flat_map(|transaction| transaction.iterate_accesses()));
        next_batch.iter().for_each(|transaction| transaction.prefetch_operations());
        router.prefetch_lookups(store, batch.iter().flat_map(|transaction| transaction.iterate_changes()));
        batch.len()
    }

    pub fn hold_response(&mut self, writer: &mut LogWriter, caller: Caller, response: Response, has_read: bool) {
        self.hold_completion(writer, Completion::new(caller, response), has_read);
    }

    pub fn hold_completion(&mut self, writer: &mut LogWriter, completion: Completion<Caller>, has_read: bool) {
        let confirmation_id = has_read.then(|| writer.request_confirmation());
        self.held_responses.push_back(HeldResponse { completion, version: writer.get_version(), confirmation_id });
    }

    /// Removes the newest held response, and returns its caller.
    pub fn withdraw_response(&mut self) -> Option<Caller> {
        self.held_responses.pop_back().map(|held| held.completion.caller)
    }

    pub fn release_responses(&mut self, writer: &LogWriter) {
        let committed = writer.get_committed_state().head;
        let is_releasable = |held: &mut HeldResponse<Caller>| {
            held.version <= committed.version && held.confirmation_id.is_none_or(|id| writer.is_confirmed(id))
        };
        while let Some(held) = self.held_responses.pop_front_if(is_releasable) {
            self.responses.push_back(held.completion);
        }
    }

    pub fn add_status_request(&mut self, writer: &mut LogWriter, caller: Caller) {
        self.status_callers.push_back((caller, writer.request_confirmation()));
    }

    pub fn answer_status_requests(&mut self, writer: &LogWriter) {
        while let Some((caller, _)) = self.status_callers.pop_front_if(|(_, id)| writer.is_confirmed(*id)) {
            let state = writer.get_committed_state();
            let reply = Reply::Status { version: state.head.version, forks: state.timelines.get_forks().to_vec() };
            self.responses.push_back(Completion::new(caller, Ok(reply)));
        }
    }

    pub fn refuse_request(&mut self, caller: Caller, cause: &'static str) {
        self.unavailable_responses.inc();
        self.responses.push_back(Completion::new(caller, Err(ApiError::Unavailable(cause))));
    }

    pub fn refuse_postponed_deploy(&mut self, cause: &'static str) {
        self.approval = Approval::NotRequested;
        if let Some(queued) = self.postponed_deploy.take() {
            self.refuse_request(queued.caller, cause);
        }
    }

    /// Answers every request with `ApiError::Unavailable`. Those that were executed may still commit.
    pub fn fail_requests(&mut self, cause: &'static str) {
        self.generation += 1;
        self.refuse_postponed_deploy(cause);
        let held_callers = std::mem::take(&mut self.held_responses).into_iter().map(|held| held.completion.caller);
        let queued_callers = std::mem::take(&mut self.requests).into_iter().map(|queued| queued.caller);
        let status_callers = std::mem::take(&mut self.status_callers).into_iter().map(|(caller, _)| caller);
        held_callers.chain(queued_callers).chain(status_callers).for_each(|caller| self.refuse_request(caller, cause));
    }
}
