//! Computes results at versions that are older than the history in memory.
//!
//! One `PastRead` serves all fetches that wait for the same inputs and timeline, however many versions they name.
//! At most `READ_COUNT_MAX` run at a time. A read that waits for an unavailable stream does not count, so that a failed
//! shard delays only its own resumes.
//!
//! All reads share one limit of bytes. Above it, all but the oldest can be cancelled and repeated, and fewer then run at a
//! time. A read whose changes alone exceed the limit is bisected. One whose rows from the log alone exceed it is refused,
//! except for the requests that have a newer base. Rows from bases cause a refusal only at the memory budget.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use livejoin_cluster::MemoryPressure;
use livejoin_data::InputId;
use livejoin_dataflow::{Dataflow, Delta, Limits, PlanId, ReadRequest, ReadResponse, Tenant};
use livejoin_progress::Version;
use livejoin_protocol::record::LogId;
use livejoin_reader::{HeldRows, LogReader, SnapshotId, SnapshotOutcome};
use livejoin_sql::{Application, withdraw_routings};
use livejoin_store::{BaseHandle, BaseVersion, StoreError};

use crate::bases::Bases;
use crate::fetches::FetchId;
use crate::input_manager::create_source;
use crate::past_read::{PastRead, ReadKey, Request};

const READ_COUNT_MAX: usize = 8;
/// Bounds the results that one poll computes.
const EVALUATION_COUNT_MAX: usize = 16;
const REPLACED_APPLICATION_COUNT_MAX: usize = 16;
/// Limits a read whose bases are all too old to 15 attempts, each of which loads rows up to the limit of bytes.
const FALLBACK_COUNT_MAX: usize = 3;
/// At the memory budget, reads keep one part in this many of their limit. Small rows take several times their encoded size.
const EXHAUSTED_MEMORY_DIVISOR: usize = 4;

/// The result of a view at a past position.
pub(crate) enum PastResult {
    Rows(Delta),
    /// The view fails at that position, so no client can hold its result.
    Failed,
    /// The log no longer retains the position, or its rows there exceed `StorageConfig::resume_bytes_max`.
    Expired,
}

/// The tables from which a past result is computed.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum PastTables {
    /// Those that the live view reads.
    #[default]
    Current,
    /// As `Current`, without the routings that were completed after the position.
    WithoutLaterRoutings,
    /// As `WithoutLaterRoutings`, with the tables that a later copy has replaced.
    Replaced,
}

pub(crate) struct PastRequest {
    pub fetch: FetchId,
    pub tenant: Tenant,
    pub plan: PlanId,
    pub parameters: Bytes,
    pub as_of: Version,
    pub tables: PastTables,
}

pub(crate) struct PastResponse {
    pub fetch: FetchId,
    pub position: u64,
    pub result: PastResult,
}

pub(crate) struct PastResults {
    log_id: LogId,
    limits: Limits,
    resume_bytes_max: usize,
    /// Without a store every resume needs all rows of its inputs, so `resume_bytes_max` applies only while memory is low.
    has_store: bool,
    pub memory_pressure: MemoryPressure,
    /// Falls when reads exceed their limit together, and rises with each small read and when no request is left.
    read_count_max: usize,
    /// The requests that no read covers yet, and their keys in arrival order.
    waiting: BTreeMap<ReadKey, Vec<Request>>,
    queue: VecDeque<ReadKey>,
    /// The halves of reads whose oldest version had expired or that had too many changes, and reads whose base has failed or
    /// that had no room. Each is read by itself, the last one first.
    retries: Vec<(ReadKey, Vec<Request>)>,
    reads: BTreeMap<SnapshotId, PastRead>,
    /// The tenants of the last `READ_COUNT_MAX` turns, newest first.
    served_tenants: VecDeque<Tenant>,
    /// The requests of reads that have exceeded the limit of bytes by themselves.
    refused_requests: Vec<Request>,
    /// Applications with only their older routings, by `ReadKey::copy_position` and `ReadKey::routing_position`.
    earlier_applications: BTreeMap<(Option<u64>, u64), Arc<Application>>,
    /// The last application before each recent switch to the copy of a table, by the position of that switch.
    replaced_applications: BTreeMap<u64, Arc<Application>>,
}

impl PastResults {
    pub fn new(log_id: LogId, limits: Limits, resume_bytes_max: usize, has_store: bool) -> Self {
        let (waiting, queue, retries, reads, refused_requests, earlier_applications) = Default::default();
        Self {
            log_id,
            limits,
            resume_bytes_max,
            has_store,
            memory_pressure: MemoryPressure::Normal,
            read_count_max: READ_COUNT_MAX,
            waiting,
            queue,
            retries,
            reads,
            served_tenants: VecDeque::new(),
            refused_requests,
            earlier_applications,
            replaced_applications: BTreeMap::new(),
        }
    }

    /// Keeps `previous` if `next` switches to the copy of a table, since only the tables of `previous` have a history.
    pub fn retain_replaced_application(&mut self, previous: &Arc<Application>, next: &Application) {
        let copy_position = next.get_schema().complete_position;
        if copy_position > previous.get_schema().complete_position {
            self.replaced_applications.entry(copy_position).or_insert_with(|| previous.clone());
        }
        // The key of a request may name any of them.
        let is_idle = self.waiting.is_empty() && self.retries.is_empty() && self.reads.is_empty();
        while is_idle && self.replaced_applications.len() > REPLACED_APPLICATION_COUNT_MAX {
            self.replaced_applications.pop_first();
        }
    }

    /// Returns the first switch above `position`, if the query of `plan` then read a table that `current` has replaced.
    pub fn find_copy_position(&self, current: &Application, plan: PlanId, position: u64) -> Option<u64> {
        let (&copy_position, application) = self.replaced_applications.range(position + 1..).next()?;
        let mut tables = application.get_query_by_fingerprint(plan.fingerprint)?.list_used_columns().into_keys();
        tables.any(|table| current.get_schema().get_table(table).is_none()).then_some(copy_position)
    }

    pub fn handle_deploy(&mut self) {
        self.earlier_applications.clear();
        self.reads.values_mut().for_each(|read| read.is_outdated = true);
    }

    fn get_application(&self, current: &Arc<Application>, copy_position: Option<u64>) -> Arc<Application> {
        copy_position.map_or(current, |position| &self.replaced_applications[&position]).clone()
    }

    fn select_application(
        &mut self,
        current: &Arc<Application>,
        copy_position: Option<u64>,
        routing_position: Option<u64>,
    ) -> Arc<Application> {
        let application = self.get_application(current, copy_position);
        let Some(position) = routing_position else { return application };
        let compile_application = || match withdraw_routings(application.get_schema(), position) {
            Some(schema) => Arc::new(application.replace_schema(schema)),
            None => application,
        };
        self.earlier_applications.entry((copy_position, position)).or_insert_with(compile_application).clone()
    }

    /// `evaluate_results` returns the response.
    pub fn add_request(&mut self, request: PastRequest, application: &Arc<Application>) {
        let PastRequest { fetch, tenant, plan, parameters, as_of, tables } = request;
        let copy_position = match tables {
            PastTables::Replaced => self.find_copy_position(application, plan, as_of.position),
            PastTables::Current | PastTables::WithoutLaterRoutings => None,
        };
        let application = &self.get_application(application, copy_position);
        // All positions between the completions of two routings share their reads.
        let completions = application.get_schema().routings.iter().map(|routing| routing.complete_position);
        let last_completion = completions.filter(|position| *position <= as_of.position).max().unwrap_or(0);
        let routing_position = (tables != PastTables::Current).then_some(last_completion);
        let application = self.select_application(application, copy_position, routing_position);
        let query = application.get_query_by_fingerprint(plan.fingerprint).expect("routings change no fingerprint");
        let key = ReadKey {
            inputs: query.get_inputs(plan.partition),
            timeline: as_of.timeline,
            routing_position,
            copy_position,
        };
        self.enqueue_key(key).push(Request {
            position: as_of.position,
            plan,
            parameters,
            fetch,
            tenant,
            evaluation: None,
            has_base_failed: false,
            fallback_count: 0,
            runs_alone: false,
        });
    }

    /// Returns the waiting requests of `key`, which goes to the end of the queue unless it is queued.
    fn enqueue_key(&mut self, key: ReadKey) -> &mut Vec<Request> {
        if !self.waiting.contains_key(&key) {
            self.queue.push_back(key.clone());
        }
        self.waiting.entry(key).or_default()
    }

    /// Drops cancelled fetches and the reads that only they need, and returns the number of reads started.
    pub fn start_reads(
        &mut self,
        reader: &mut LogReader,
        application: &Arc<Application>,
        bases: Option<&Bases>,
        is_fetch_pending: impl Fn(FetchId) -> bool,
    ) -> usize {
        self.reads.retain(|snapshot, read| {
            while read.requests.pop_if(|request| !is_fetch_pending(request.fetch)).is_some() {}
            if read.requests.is_empty() {
                reader.cancel_snapshot(*snapshot);
            }
            !read.requests.is_empty()
        });
        if self.queue.is_empty() && self.retries.is_empty() {
            if self.reads.is_empty() {
                self.read_count_max = READ_COUNT_MAX;
            }
            return 0;
        }
        let previous_count = self.reads.len();
        let active_snapshots = reader.list_active_snapshots();
        let blocked_count =
            self.reads.iter().filter(|(id, read)| read.is_blocked(active_snapshots.contains(id))).count();
        while self.reads.len() < self.read_count_max + blocked_count
            && let Some((key, mut requests)) = self.take_next_requests()
        {
            requests.retain(|request| is_fetch_pending(request.fetch));
            requests.sort_by_key(|request| Reverse(request.position));
            let Some(oldest) = requests.last() else { continue };
            let version = Version::new(key.timeline, oldest.position);
            let bases = bases.filter(|_| requests.iter().all(|request| !request.has_base_failed));
            let application = self.select_application(application, key.copy_position, key.routing_position);
            let (mut sources, mut base_handles) = (Vec::new(), BTreeMap::new());
            let dataflow = Dataflow::new(application.clone(), self.log_id.0, self.limits);
            let mut later_requests = Vec::new();
            for &input in &key.inputs {
                later_requests.extend(split_off_requests_without_common_base(
                    &mut requests,
                    |plan| dataflow.list_plan_columns(plan, input).collect(),
                    |columns| Some(find_base(bases?, reader, input, columns, version, version)?.1.version),
                ));
            }
            self.add_retries(&key, [later_requests]);
            let through = Version::new(key.timeline, requests[0].position);
            let plans = BTreeSet::from_iter(requests.iter().map(|request| request.plan));
            let mut has_narrow_base = false;
            for &input in &key.inputs {
                let find_base = |columns: &[usize]| find_base(bases?, reader, input, columns, version, through);
                let wide_base = find_base(&dataflow.get_stored_layout(input).list_columns());
                let plan_columns =
                    Vec::from_iter(plans.iter().flat_map(|plan| dataflow.list_plan_columns(*plan, input)));
                // After a rollback, only a retired base may have all columns.
                let narrow_base = find_base(&plan_columns).filter(|(_, rows)| {
                    wide_base.as_ref().is_none_or(|(_, wide_rows)| wide_rows.version < rows.version)
                });
                has_narrow_base |= narrow_base.is_some();
                let base = narrow_base.or(wide_base);
                sources.push((create_source(application.get_schema(), input), base.as_ref().map(|(_, rows)| *rows)));
                base_handles.extend(base.map(|(handle, _)| (input, handle)));
            }
            let snapshot = reader.read_snapshot_from_held_rows(sources, version, Some(through.position));
            let mut read = PastRead::new(key, requests, dataflow, version, base_handles);
            read.is_outdated = has_narrow_base;
            self.reads.insert(snapshot, read);
        }
        if self.reads.len() > 1 {
            self.reads.values_mut().for_each(|read| read.is_concurrent = true);
        }
        self.reads.len() - previous_count
    }

    /// Skips the keys that are being read, so that their requests accumulate and one partition cannot take every read.
    fn take_next_requests(&mut self) -> Option<(ReadKey, Vec<Request>)> {
        let read_keys: BTreeSet<&ReadKey> = self.reads.values().map(|read| &read.key).collect();
        let is_unread = |key: &ReadKey| !read_keys.contains(key);
        if let Some(index) = self.retries.iter().rposition(|(key, _)| is_unread(key)) {
            return Some(self.retries.remove(index));
        }
        let key = self.queue.remove(self.queue.iter().position(is_unread)?)?;
        self.waiting.remove_entry(&key)
    }

    pub fn handle_rows(
        &mut self,
        reader: &mut LogReader,
        bases: Option<&Bases>,
        snapshot: SnapshotId,
        input: InputId,
        rows: &Bytes,
    ) {
        let bytes_max = self.get_bytes_max();
        let Some(read) = self.reads.get_mut(&snapshot) else { return };
        read.add_rows(input, rows);
        if read.loaded_bytes > bytes_max {
            reader.cancel_snapshot(snapshot);
            // Rows replace a base if the changes after the bases of all reads exceed the reader's limit.
            let has_base = read.has_any_base(input);
            if has_base && read.is_concurrent && !read.requests.iter().any(|request| request.runs_alone) {
                read.requests.iter_mut().for_each(|request| request.runs_alone = true);
                self.read_count_max = 1;
                self.repeat_read(snapshot, false);
            } else if has_base && read.can_bisect() && read.requests[0].fallback_count < FALLBACK_COUNT_MAX {
                // Each half needs fewer changes, and the newer may have a later base.
                read.requests.iter_mut().for_each(|request| request.fallback_count += 1);
                self.bisect_read(snapshot);
            } else {
                tracing::warn!(?input, bytes_max, "resetting resumes for which too many rows must be loaded");
                self.refuse_read(reader, bases, snapshot, input);
            }
        }
        self.limit_total_bytes(reader);
    }

    /// Refuses the oldest request of a read for which `input` had too many rows, and those without a newer base of `input`.
    fn refuse_read(&mut self, reader: &LogReader, bases: Option<&Bases>, snapshot: SnapshotId, input: InputId) {
        let mut read = self.reads.remove(&snapshot).expect("the snapshot has a read");
        let requests = std::mem::take(&mut read.requests);
        let find_base_position = |request: &Request| {
            let bases = bases.filter(|_| !request.has_base_failed)?;
            let version = Version::new(read.key.timeline, request.position);
            let columns = read.list_plan_columns(request.plan, input);
            let (base, _) = find_base(bases, reader, input, &columns, version, version)?;
            Some(base.get_version().last_change_position)
        };
        let oldest_base_position = requests.last().and_then(find_base_position);
        let (later_requests, mut refused_requests) =
            requests.into_iter().partition(|request| find_base_position(request) > oldest_base_position);
        self.add_retries(&read.key, [later_requests]);
        self.refused_requests.append(&mut refused_requests);
    }

    pub fn handle_changes(&mut self, reader: &mut LogReader, snapshot: SnapshotId, input: InputId, changes: Bytes) {
        let bytes_max = self.get_bytes_max().min(self.resume_bytes_max);
        let Some(read) = self.reads.get_mut(&snapshot) else { return };
        read.add_changes(input, changes);
        // A read of one position gets only the changes after its bases, which the reader limits.
        if read.change_bytes > bytes_max && read.can_bisect() {
            reader.cancel_snapshot(snapshot);
            self.bisect_read(snapshot);
        }
        self.limit_total_bytes(reader);
    }

    /// Replaces an unfinished read by one for each half of its range of positions. The older half starts first.
    fn bisect_read(&mut self, snapshot: SnapshotId) {
        let PastRead { key, mut requests, version, .. } =
            self.reads.remove(&snapshot).expect("the snapshot has a read");
        let middle_position = version.position.midpoint(requests[0].position);
        let older_half = requests.split_off(requests.partition_point(|request| request.position > middle_position));
        self.add_retries(&key, [requests, older_half]);
    }

    fn add_retries(&mut self, key: &ReadKey, groups: impl IntoIterator<Item = Vec<Request>>) {
        self.retries.extend(groups.into_iter().filter(|group| !group.is_empty()).map(|group| (key.clone(), group)));
    }

    fn get_bytes_max(&self) -> usize {
        match self.memory_pressure {
            MemoryPressure::Normal if !self.has_store => usize::MAX,
            MemoryPressure::Normal | MemoryPressure::High => self.resume_bytes_max,
            MemoryPressure::Exhausted => self.resume_bytes_max / EXHAUSTED_MEMORY_DIVISOR,
        }
    }

    /// Cancels the blocked reads and then the newest ones, until the rest fit. The oldest read that can finish stays.
    fn limit_total_bytes(&mut self, reader: &mut LogReader) {
        let mut total_bytes: usize = self.reads.values().map(PastRead::get_received_bytes).sum();
        if total_bytes <= self.get_bytes_max() || self.reads.len() == 1 {
            return;
        }
        let active_snapshots = reader.list_active_snapshots();
        let mut snapshots = Vec::from_iter(self.reads.keys().copied());
        snapshots.sort_by_key(|snapshot| self.reads[snapshot].is_blocked(active_snapshots.contains(snapshot)));
        while total_bytes > self.get_bytes_max() && snapshots.len() > 1 {
            let snapshot = snapshots.pop().expect("checked above");
            total_bytes -= self.reads[&snapshot].get_received_bytes();
            reader.cancel_snapshot(snapshot);
            if self.reads[&snapshot].is_blocked(active_snapshots.contains(&snapshot)) {
                // Retries precede the queue, so two blocked reads that cancel each other would starve it.
                let PastRead { key, requests, .. } = self.reads.remove(&snapshot).expect("found above");
                self.enqueue_key(key).extend(requests);
            } else {
                self.repeat_read(snapshot, false);
            }
        }
        self.read_count_max = self.read_count_max.min(snapshots.len());
    }

    fn repeat_read(&mut self, snapshot: SnapshotId, has_base_failed: bool) {
        let PastRead { key, mut requests, .. } = self.reads.remove(&snapshot).expect("the snapshot has a read");
        for request in &mut requests {
            request.evaluation = None;
            request.has_base_failed |= has_base_failed;
        }
        self.retries.push((key, requests));
    }

    /// After the last input, the read also takes the requests within its positions that have arrived meanwhile.
    pub fn handle_input_ended(&mut self, snapshot: SnapshotId, input: InputId, outcome: SnapshotOutcome) {
        let Some(read) = self.reads.get_mut(&snapshot) else { return };
        read.finish_input(input, outcome == SnapshotOutcome::CaughtUp);
        read.is_expired |= outcome == SnapshotOutcome::Expired;
        if let (0, Some(waiting)) = (read.remaining_input_count, self.waiting.get_mut(&read.key))
            && !read.is_outdated
        {
            let positions = read.version.position..=read.requests[0].position;
            read.requests.extend(waiting.extract_if(.., |request| positions.contains(&request.position)));
            read.requests.sort_by_key(|request| Reverse(request.position));
        }
    }

    pub fn take_read_requests(&mut self) -> Vec<(BaseHandle, ReadRequest)> {
        self.reads.values_mut().flat_map(PastRead::take_read_requests).collect()
    }

    /// A read whose base fails starts again with rows from the log.
    pub fn handle_base_read(
        &mut self,
        reader: &mut LogReader,
        live_dataflow: &Dataflow,
        base: &BaseHandle,
        request: &ReadRequest,
        result: Result<ReadResponse, StoreError>,
    ) {
        let mut reads = self.reads.iter_mut();
        let Some((&snapshot, read)) = reads.find(|(_, read)| read.has_base(request.input, base)) else { return };
        match result {
            Ok(response) => {
                let added_bytes = read.complete_read(live_dataflow, request, &response);
                let is_exhausted = self.memory_pressure == MemoryPressure::Exhausted;
                read.over_budget_bytes = if is_exhausted { read.over_budget_bytes + added_bytes } else { 0 };
                if read.over_budget_bytes > self.get_bytes_max() {
                    self.cancel_over_budget_read(snapshot);
                }
                self.limit_total_bytes(reader);
            }
            Err(cause) => {
                tracing::error!(input = ?request.input, %cause, "an old base is unusable: resuming from the log");
                self.repeat_read(snapshot, true);
            }
        }
    }

    /// Frees the memory of a read and repeats it. If its first request has used all that memory, that one is refused.
    fn cancel_over_budget_read(&mut self, snapshot: SnapshotId) {
        let read = self.reads.get_mut(&snapshot).expect("the snapshot has a read");
        if !read.has_finished_request {
            tracing::warn!(inputs = ?read.key.inputs, "resetting a resume whose rows exceed the memory budget");
            self.refused_requests.extend(read.requests.pop());
        }
        self.repeat_read(snapshot, false);
    }

    /// Returns whether `evaluate_results` can make progress, once the requests for the store have been taken.
    pub fn has_runnable_read(&self) -> bool {
        !self.refused_requests.is_empty() || self.choose_runnable_read().is_some()
    }

    /// Returns the runnable read whose next tenant has waited longest for a turn, or the oldest while memory is low.
    ///
    /// No limit counts operator state, so a read that has some continues, and reads alternate only between requests.
    /// While memory is low, the others also wait for its disk reads.
    fn choose_runnable_read(&self) -> Option<SnapshotId> {
        if self.memory_pressure != MemoryPressure::Normal
            && let Some((snapshot, read)) = self.reads.iter().find(|(_, read)| read.has_operator_state)
        {
            return read.is_runnable().then_some(*snapshot);
        }
        let find_last_turn = |read: &PastRead| {
            let request = read.requests.last().filter(|_| self.memory_pressure == MemoryPressure::Normal)?;
            self.served_tenants.iter().position(|tenant| *tenant == request.tenant).map(Reverse)
        };
        let runnable_reads = self.reads.iter().filter(|(_, read)| read.is_runnable());
        let running_read = runnable_reads.clone().find(|(_, read)| read.has_operator_state);
        let (snapshot, _) = running_read.or_else(|| runnable_reads.min_by_key(|(_, read)| find_last_turn(read)))?;
        Some(*snapshot)
    }

    /// Does a bounded amount of work on one read, and returns the finished results.
    pub fn evaluate_results(&mut self) -> Vec<PastResponse> {
        if !self.refused_requests.is_empty() {
            return self.refused_requests.drain(..).map(|request| request.into_response(PastResult::Expired)).collect();
        }
        let Some(snapshot) = self.choose_runnable_read() else { return Vec::new() };
        let read = self.reads.get_mut(&snapshot).expect("the snapshot has a read");
        if read.is_expired {
            let PastRead { key, requests, version, .. } = self.reads.remove(&snapshot).expect("found above");
            return self.split_expired_requests(key, requests, version.position);
        }
        if read.has_operator_state && read.requests.last().is_some_and(|request| request.evaluation.is_none()) {
            read.step_dataflow(self.limits.slice_rows_max);
            return Vec::new();
        }
        // An evaluation that takes several polls ends the turn of its read.
        let evaluation_count_max = if read.has_operator_state { 1 } else { EVALUATION_COUNT_MAX };
        let mut responses = Vec::new();
        let mut last_tenant = None;
        while responses.len() < evaluation_count_max
            && let Some(position) = read.requests.last().map(|request| request.position)
            && read.advance_rows(position, self.limits.slice_rows_max)
        {
            let Some(result) = read.evaluate_next_request(self.limits.slice_rows_max) else { break };
            read.has_finished_request = true;
            let request = read.requests.pop().expect("checked above");
            last_tenant = Some(request.tenant.clone());
            responses.push(request.into_response(result));
        }
        if let Some(tenant) = last_tenant {
            self.served_tenants.truncate(READ_COUNT_MAX - 1);
            self.served_tenants.push_front(tenant);
        }
        if read.requests.is_empty() {
            let is_small = read.get_received_bytes() <= self.resume_bytes_max / READ_COUNT_MAX;
            let needs_single_read = self.retries.iter().flat_map(|(_, requests)| requests).any(|it| it.runs_alone);
            self.read_count_max = READ_COUNT_MAX.min(self.read_count_max + usize::from(is_small && !needs_single_read));
            self.reads.remove(&snapshot);
        }
        responses
    }

    /// Only `expired_position` is known to have expired. Returns its fetches, which may all have been cancelled, and bisects
    /// the others.
    fn split_expired_requests(
        &mut self,
        key: ReadKey,
        mut requests: Vec<Request>,
        expired_position: u64,
    ) -> Vec<PastResponse> {
        let expired = requests.split_off(requests.partition_point(|request| request.position > expired_position));
        let older_half = requests.split_off(requests.len() / 2);
        self.add_retries(&key, [older_half, requests]);
        expired.into_iter().map(|request| request.into_response(PastResult::Expired)).collect()
    }
}

/// Removes and returns the requests whose columns of one input would leave the read with an older base than the last, oldest
/// request has by itself, or with none.
///
/// A base has only the columns of the application that wrote it, and one base must serve all plans of a read.
fn split_off_requests_without_common_base(
    requests: &mut Vec<Request>,
    list_columns: impl Fn(PlanId) -> Vec<usize>,
    find_base_version: impl Fn(&[usize]) -> Option<Version>,
) -> Vec<Request> {
    let Some(oldest) = requests.last() else { return Vec::new() };
    let mut common_columns = list_columns(oldest.plan);
    let required_version = find_base_version(&common_columns);
    let mut try_add_plan = |plan| {
        let columns = Vec::from_iter(BTreeSet::from_iter(common_columns.iter().copied().chain(list_columns(plan))));
        let has_base = find_base_version(&columns) >= required_version;
        if has_base {
            common_columns = columns;
        }
        has_base
    };
    let mut is_plan_added = BTreeMap::from([(oldest.plan, true)]);
    let is_excluded =
        |request: &mut Request| !*is_plan_added.entry(request.plan).or_insert_with(|| try_add_plan(request.plan));
    requests.extract_if(.., is_excluded).collect()
}

/// Returns a base of `input` with `columns` from which the changes up to `through` lead to every position from `oldest` on.
fn find_base(
    bases: &Bases,
    reader: &LogReader,
    input: InputId,
    columns: &[usize],
    oldest: Version,
    through: Version,
) -> Option<(BaseHandle, HeldRows)> {
    let timelines = &reader.get_log_state()?.timelines;
    if timelines.is_discarded(through) {
        return None;
    }
    let get_surviving_position =
        |base: &BaseVersion| timelines.get_surviving_position(base.version, timelines.get_current_timeline());
    // A rewind lowers `last_change_position` of a later base that still holds the discarded changes, but that has no proof.
    let is_in_history =
        |base: &BaseVersion| base.proof.is_some() && base.last_change_position <= get_surviving_position(base);
    let handle = bases.find_base(input, oldest, columns, is_in_history)?;
    let base = handle.get_version();
    Some((
        handle,
        HeldRows { version: Version::new(base.version.timeline, get_surviving_position(&base)), proof: base.proof? },
    ))
}

#[cfg(test)]
mod tests {
    use livejoin_data::{Change, append_change, encode_key, encode_row};
    use livejoin_disk::MemoryDisk;
    use livejoin_reader::ReaderConfig;
    use livejoin_sql::ApplicationSource;
    use livejoin_store::{Store, StoreConfig};

    use super::*;

    fn compile_application(column: &str) -> Arc<Application> {
        let source = ApplicationSource {
            schema_sql: "CREATE TABLE items (id int PRIMARY KEY, rank int)".to_owned(),
            queries_sql: format!("-- name: items\nSELECT {column} FROM items;"),
            config_toml: None,
        };
        Arc::new(Application::compile(&source, None).unwrap())
    }

    fn create_reader() -> LogReader {
        let config = ReaderConfig { log_servers: vec!["log".into()], seed: 0, pending_bytes_max: 1 << 20 };
        LogReader::new(config, Default::default())
    }

    const RESUME_BYTES_MAX: usize = 1000;

    /// Runs four reads of `row_count` small rows. Returns how many have a result, and the peak of all their bytes.
    fn run_reads(has_store: bool, memory_pressure: MemoryPressure, row_count: i64) -> (usize, usize) {
        let mut reader = create_reader();
        let mut results = PastResults::new(LogId([0; 16]), Limits::default(), RESUME_BYTES_MAX, has_store);
        results.memory_pressure = memory_pressure;
        let application = compile_application("id");
        let query = &application.list_queries()[0];
        let plan = PlanId { fingerprint: query.fingerprint, partition: query.get_partition(&[]) };
        let input = query.get_inputs(plan.partition)[0];
        for timeline in 1..=4 {
            results.add_request(create_request(timeline.into(), plan, Version::new(timeline, 5)), &application);
        }
        let (mut responses, mut peak_bytes) = (Vec::new(), 0);
        while results.start_reads(&mut reader, &application, None, |_| true) > 0 {
            let snapshots = Vec::from_iter(results.reads.keys().copied());
            for (id, &snapshot) in (0..row_count).flat_map(|id| snapshots.iter().map(move |snapshot| (id, snapshot))) {
                let (key, row) = (encode_key([id.into()]), encode_row([id.into(), i64::from(i32::MAX).into()]));
                let mut rows = Vec::new();
                append_change(&mut rows, Change { position: 0, key: &key, row: Some(&row) });
                results.handle_rows(&mut reader, None, snapshot, input, &rows.into());
                peak_bytes = peak_bytes.max(results.reads.values().map(|read| read.loaded_bytes).sum());
            }
            for snapshot in snapshots {
                results.handle_input_ended(snapshot, input, SnapshotOutcome::Complete { last_change_position: 0 });
            }
            while results.has_runnable_read() {
                responses.append(&mut results.evaluate_results());
            }
        }
        assert_eq!(responses.len(), 4);
        (responses.iter().filter(|response| has_rows(response)).count(), peak_bytes)
    }

    fn has_rows(response: &PastResponse) -> bool {
        matches!(response.result, PastResult::Rows(_))
    }

    /// Returns a request with a tenant of its own.
    fn create_request(id: u64, plan: PlanId, as_of: Version) -> PastRequest {
        let tenant = id.to_string().into();
        PastRequest { fetch: FetchId(id), tenant, plan, parameters: Bytes::new(), as_of, tables: PastTables::Current }
    }

    #[test]
    fn repeat_the_reads_that_exceed_resume_bytes_max_together() {
        let (result_count, peak_bytes) = run_reads(true, MemoryPressure::Normal, 40);
        assert_eq!(result_count, 4);
        assert!(peak_bytes <= RESUME_BYTES_MAX, "{peak_bytes}");
    }

    #[test]
    fn limit_the_reads_of_an_engine_without_a_store_while_memory_is_low() {
        assert_eq!(run_reads(false, MemoryPressure::Normal, 200).0, 4);
        for (pressure, bytes_max) in [(MemoryPressure::High, 1000), (MemoryPressure::Exhausted, 250)] {
            let (result_count, peak_bytes) = run_reads(false, pressure, 200);
            assert!(result_count == 0 && peak_bytes <= bytes_max, "{pressure:?}: {result_count}, {peak_bytes}");
        }
    }

    #[test]
    fn bisect_a_read_whose_changes_exceed_resume_bytes_max() {
        let application = compile_application("id");
        let query = &application.list_queries()[0];
        let plan = PlanId { fingerprint: query.fingerprint, partition: query.get_partition(&[]) };
        let input = query.get_inputs(plan.partition)[0];
        let (key, row) = (encode_key([1_i64.into()]), encode_row([1_i64.into(), 1_i64.into()]));
        for has_store in [true, false] {
            let mut reader = create_reader();
            let mut results = PastResults::new(LogId([0; 16]), Limits::default(), RESUME_BYTES_MAX, has_store);
            let positions = [5, 5, 6, 400, 401, 1000];
            for (request_id, position) in (0..).zip(positions) {
                results.add_request(create_request(request_id, plan, Version::new(1, position)), &application);
            }
            let (mut responses, mut read_count) = (Vec::new(), 0);
            while results.start_reads(&mut reader, &application, None, |_| true) > 0 {
                read_count += 1;
                let (&snapshot, read) = results.reads.first_key_value().unwrap();
                for position in read.version.position + 1..=read.requests[0].position {
                    let mut changes = Vec::new();
                    append_change(&mut changes, Change { position, key: &key, row: Some(&row) });
                    results.handle_changes(&mut reader, snapshot, input, changes.into());
                    let received_bytes: usize = results.reads.values().map(PastRead::get_received_bytes).sum();
                    assert!(received_bytes <= RESUME_BYTES_MAX, "the reads hold {received_bytes} bytes");
                }
                results.handle_input_ended(snapshot, input, SnapshotOutcome::Complete { last_change_position: 0 });
                while results.has_runnable_read() {
                    responses.append(&mut results.evaluate_results());
                }
            }
            assert!(responses.iter().all(has_rows));
            assert_eq!(Vec::from_iter(responses.iter().map(|response| response.position)), positions);
            assert_eq!(read_count, 5);
        }
    }

    /// Resumes of one query on an engine with a store.
    struct StoredResumes {
        application: Arc<Application>,
        input: InputId,
        store: Store,
        live_dataflow: Dataflow,
        reader: LogReader,
        results: PastResults,
        responses: Vec<PastResponse>,
    }

    impl StoredResumes {
        fn new(versions: impl IntoIterator<Item = Version>) -> Self {
            let application = compile_application("id");
            let query = &application.list_queries()[0];
            let plan = PlanId { fingerprint: query.fingerprint, partition: query.get_partition(&[]) };
            let input = query.get_inputs(plan.partition)[0];
            let disk = MemoryDisk::default();
            let mut store = Store::new(Box::new(disk.clone()), StoreConfig::default());
            store.open([0; 16]);
            while disk.get_queued_job_count() > 0 {
                disk.run_job(0);
                store.poll(std::time::Instant::now());
            }
            let dataflow = Dataflow::new(application.clone(), [0; 16], Limits::default());
            store.start_load(input, &dataflow.get_stored_layout(input));
            store.finish_load(input, BaseVersion { version: Version::new(1, 0), last_change_position: 0, proof: None });
            let mut results = PastResults::new(LogId([0; 16]), Limits::default(), RESUME_BYTES_MAX, true);
            for (request_id, version) in (0..).zip(versions) {
                results.add_request(create_request(request_id, plan, version), &application);
            }
            Self {
                application,
                input,
                store,
                live_dataflow: dataflow,
                reader: create_reader(),
                results,
                responses: Vec::new(),
            }
        }

        /// Starts reads, and gives a base to those from `base_position` on. Returns their snapshots.
        fn start_reads(&mut self, base_position: u64) -> Vec<SnapshotId> {
            self.results.start_reads(&mut self.reader, &self.application, None, |_| true);
            for read in self.results.reads.values_mut().filter(|read| read.version.position >= base_position) {
                let bases =
                    [(self.input, self.store.find_base(self.input, read.version, &[], |_| true).unwrap())].into();
                let dataflow = Dataflow::new(self.application.clone(), [0; 16], Limits::default());
                let is_concurrent = read.is_concurrent;
                *read =
                    PastRead::new(read.key.clone(), std::mem::take(&mut read.requests), dataflow, read.version, bases);
                read.is_concurrent = is_concurrent;
            }
            self.results.reads.keys().copied().collect()
        }

        /// Answers each read of a base with `rows`, until no read can continue. Returns the most reads that held rows at once.
        fn evaluate_results(&mut self, rows: &[u8]) -> usize {
            let mut peak_count = 0;
            while self.results.has_runnable_read() {
                let mut requests = Vec::new();
                // Every read sends its request before the first response arrives.
                while self.results.has_runnable_read() {
                    self.responses.append(&mut self.results.evaluate_results());
                    requests.extend(self.results.take_read_requests());
                }
                for (base, request) in requests {
                    let response = ReadResponse { rows: rows.to_vec(), next_position: None };
                    self.results.handle_base_read(&mut self.reader, &self.live_dataflow, &base, &request, Ok(response));
                    peak_count = peak_count.max(self.results.reads.values().filter(|read| read.is_runnable()).count());
                }
            }
            peak_count
        }
    }

    /// Returns rows of just over `size_bytes`.
    fn encode_rows(size_bytes: usize) -> Vec<u8> {
        let (mut rows, mut id) = (Vec::new(), 0_i64);
        while rows.len() <= size_bytes {
            id += 1;
            let (key, row) = (encode_key([id.into()]), encode_row([id.into(), id.into()]));
            append_change(&mut rows, Change { position: 0, key: &key, row: Some(&row) });
        }
        rows
    }

    #[test]
    fn repeat_the_reads_whose_rows_from_bases_exceed_resume_bytes_max_together() {
        let mut resumes = StoredResumes::new((1..=4).map(|timeline| Version::new(timeline, 5)));
        while let snapshots @ [_, ..] = &resumes.start_reads(0)[..] {
            for &snapshot in snapshots {
                resumes.results.handle_input_ended(snapshot, resumes.input, SnapshotOutcome::CaughtUp);
            }
            assert_eq!(resumes.evaluate_results(&encode_rows(RESUME_BYTES_MAX)), 1);
        }
        assert_eq!(Vec::from_iter(resumes.responses.iter().map(has_rows)), [true; 4]);
    }

    /// Resumes at the positions 1 to 64. The log sends too many rows to a read below `base_position`, or of more than
    /// `position_count_max` positions. Returns the numbers of results and of reads.
    fn run_grouped_resumes(base_position: u64, position_count_max: usize) -> (usize, usize) {
        let mut resumes = StoredResumes::new((1..=64).map(|position| Version::new(1, position)));
        let mut read_count = 0;
        while let [snapshot] = resumes.start_reads(base_position)[..] {
            read_count += 1;
            let read = &resumes.results.reads[&snapshot];
            if read.has_any_base(resumes.input) && read.requests.len() <= position_count_max {
                resumes.results.handle_input_ended(snapshot, resumes.input, SnapshotOutcome::CaughtUp);
            } else {
                let rows = encode_rows(RESUME_BYTES_MAX).into();
                resumes.results.handle_rows(&mut resumes.reader, None, snapshot, resumes.input, &rows);
            }
            resumes.evaluate_results(&[]);
        }
        assert_eq!(resumes.responses.len(), 64);
        (resumes.responses.iter().filter(|response| has_rows(response)).count(), read_count)
    }

    #[test]
    fn refuse_only_the_resume_whose_rows_from_bases_exceed_the_memory_budget() {
        for (pressure, expected) in [(MemoryPressure::High, [true, true]), (MemoryPressure::Exhausted, [false, true])] {
            let mut resumes = StoredResumes::new([5, 6].map(|position| Version::new(1, position)));
            resumes.results.memory_pressure = pressure;
            for size_bytes in [4 * RESUME_BYTES_MAX, 0] {
                for snapshot in resumes.start_reads(0) {
                    resumes.results.handle_input_ended(snapshot, resumes.input, SnapshotOutcome::CaughtUp);
                }
                resumes.evaluate_results(&encode_rows(size_bytes));
            }
            assert_eq!(Vec::from_iter(resumes.responses.iter().map(has_rows)), expected, "{pressure:?}");
        }
    }

    /// Requests at the positions from 5 on read `plan_columns`. Returns the positions that stay in the read.
    fn list_positions_with_common_base(plan_columns: &[&[usize]], base_columns: &[&[usize]]) -> Vec<u64> {
        let mut resumes = StoredResumes::new((5..).take(plan_columns.len()).map(|position| Version::new(1, position)));
        let (_, mut requests) = resumes.results.take_next_requests().unwrap();
        (0..).zip(&mut requests).for_each(|(index, request)| request.plan.fingerprint = index);
        requests.reverse();
        let find_base_version = |columns: &[usize]| {
            let index = base_columns.iter().rposition(|base| columns.iter().all(|column| base.contains(column)))?;
            Some(Version::new(1, index as u64))
        };
        let list_columns = |plan: PlanId| plan_columns[plan.fingerprint as usize].to_vec();
        let later_requests = split_off_requests_without_common_base(&mut requests, list_columns, find_base_version);
        assert_eq!(requests.len() + later_requests.len(), plan_columns.len());
        requests.iter().rev().map(|request| request.position).collect()
    }

    #[test]
    fn split_off_the_requests_whose_columns_the_oldest_base_lacks() {
        assert_eq!(list_positions_with_common_base(&[&[0], &[0, 1], &[0], &[0, 1]], &[&[0]]), [5, 7]);
        assert_eq!(list_positions_with_common_base(&[&[0, 1], &[0]], &[&[0]]), [5, 6]);
    }

    #[test]
    fn split_off_the_requests_whose_columns_only_another_base_has() {
        assert_eq!(list_positions_with_common_base(&[&[0], &[2], &[1]], &[&[0, 1], &[0, 2]]), [5, 6]);
    }

    #[test]
    fn repeat_a_read_alone_whose_base_was_dropped_beside_other_reads() {
        let mut resumes = StoredResumes::new((1..=4).map(|timeline| Version::new(timeline, 5)));
        while let snapshots @ [_, ..] = &resumes.start_reads(0)[..] {
            for &snapshot in &snapshots[1..] {
                let rows = encode_rows(RESUME_BYTES_MAX).into();
                resumes.results.handle_rows(&mut resumes.reader, None, snapshot, resumes.input, &rows);
            }
            resumes.results.handle_input_ended(snapshots[0], resumes.input, SnapshotOutcome::CaughtUp);
            resumes.evaluate_results(&[]);
        }
        assert_eq!(Vec::from_iter(resumes.responses.iter().map(has_rows)), [true; 4]);
    }

    /// Returns whether a resume at `version` is answered within two polls, beside 100 earlier ones of another tenant.
    fn is_answered_beside_busy_tenant(version: Version) -> bool {
        let mut resumes = StoredResumes::new([Version::new(1, 5); 100].into_iter().chain([version]));
        for request in resumes.results.waiting.values_mut().flatten().take(100) {
            request.tenant = "busy".to_owned().into();
        }
        for snapshot in resumes.start_reads(u64::MAX) {
            let outcome = SnapshotOutcome::Complete { last_change_position: 0 };
            resumes.results.handle_input_ended(snapshot, resumes.input, outcome);
        }
        (0..2).flat_map(|_| resumes.results.evaluate_results()).any(|response| response.fetch.0 == 100)
    }

    #[test]
    fn finish_a_runnable_read_before_evaluating_the_next() {
        let mut resumes = StoredResumes::new([[Version::new(1, 5); 100], [Version::new(2, 6); 100]].concat());
        for snapshot in resumes.start_reads(u64::MAX) {
            let outcome = SnapshotOutcome::Complete { last_change_position: 0 };
            resumes.results.handle_input_ended(snapshot, resumes.input, outcome);
        }
        resumes.evaluate_results(&[]);
        let read_indexes = Vec::from_iter(resumes.responses.iter().map(|response| response.fetch.0 / 100));
        assert_eq!(read_indexes, [[0; 100], [1; 100]].concat());
    }

    #[test]
    fn start_no_evaluation_beside_one_that_waits_for_the_disk_while_memory_is_low() {
        for (pressure, expected_count) in [(MemoryPressure::Normal, 4), (MemoryPressure::High, 1)] {
            let mut resumes = StoredResumes::new((1..=4).map(|timeline| Version::new(timeline, 5)));
            resumes.results.memory_pressure = pressure;
            for snapshot in resumes.start_reads(0) {
                resumes.results.handle_input_ended(snapshot, resumes.input, SnapshotOutcome::CaughtUp);
            }
            let mut request_count = 0;
            while resumes.results.has_runnable_read() {
                resumes.results.evaluate_results();
                request_count += resumes.results.take_read_requests().len();
            }
            assert_eq!(request_count, expected_count, "{pressure:?}");
        }
    }

    #[test]
    fn alternate_between_the_reads_of_tenants() {
        assert!(is_answered_beside_busy_tenant(Version::new(2, 6)));
    }

    #[test]
    fn alternate_between_reads_only_while_none_has_operator_state() {
        let mut resumes = StoredResumes::new([1, 1, 1, 2, 2, 2].map(|timeline| Version::new(timeline, 5)));
        resumes.results.resume_bytes_max = usize::MAX;
        resumes.results.limits.slice_rows_max = 4;
        for (key, requests) in &mut resumes.results.waiting {
            requests.iter_mut().for_each(|request| request.tenant = key.timeline.to_string().into());
        }
        for snapshot in resumes.start_reads(u64::MAX) {
            let rows = encode_rows(10_000).into();
            resumes.results.handle_rows(&mut resumes.reader, None, snapshot, resumes.input, &rows);
            let outcome = SnapshotOutcome::Complete { last_change_position: 0 };
            resumes.results.handle_input_ended(snapshot, resumes.input, outcome);
        }
        let mut peak_count = 0;
        while resumes.results.has_runnable_read() {
            resumes.responses.append(&mut resumes.results.evaluate_results());
            peak_count = peak_count.max(resumes.results.reads.values().filter(|read| read.has_operator_state).count());
        }
        assert_eq!(peak_count, 1);
        assert_eq!(Vec::from_iter(resumes.responses.iter().map(|response| response.fetch.0 / 3)), [0, 1, 0, 1, 0, 1]);
    }

    #[test]
    fn start_a_waiting_read_before_one_that_was_cancelled_while_blocked() {
        let mut resumes = StoredResumes::new((1..=3).map(|timeline| Version::new(timeline, 5)));
        resumes.results.read_count_max = 2;
        // This reader has no active snapshot, so every read is blocked.
        let mut blocked_reader = create_reader();
        for snapshot in resumes.start_reads(u64::MAX) {
            let rows = encode_rows(RESUME_BYTES_MAX * 2 / 3).into();
            resumes.results.handle_rows(&mut blocked_reader, None, snapshot, resumes.input, &rows);
        }
        let next_reads = std::iter::from_fn(|| resumes.results.take_next_requests());
        assert_eq!(Vec::from_iter(next_reads.map(|(key, requests)| (key.timeline, requests.len()))), [(3, 1), (2, 1)]);
    }

    #[test]
    fn bisect_a_read_whose_base_is_too_old_for_its_newest_position() {
        assert_eq!(run_grouped_resumes(0, 16), (64, 7));
        assert_eq!(run_grouped_resumes(0, 0), (0, 15));
        assert_eq!(run_grouped_resumes(100, 64), (0, 1));
    }

    #[test]
    fn evaluate_a_query_that_was_deployed_during_a_read_of_its_inputs() {
        let mut reader = create_reader();
        let mut results = PastResults::new(LogId([0; 16]), Limits::default(), usize::MAX, false);
        let applications = ["id", "rank"].map(compile_application);
        for (request_id, application) in (0..).zip(&applications) {
            results.handle_deploy();
            let query = &application.list_queries()[0];
            let plan = PlanId { fingerprint: query.fingerprint, partition: query.get_partition(&[]) };
            results.add_request(create_request(request_id, plan, Version::new(1, 5)), application);
            results.start_reads(&mut reader, application, None, |_| true);
        }
        let mut responses = Vec::new();
        while let Some((&snapshot, read)) = results.reads.first_key_value() {
            results.handle_input_ended(
                snapshot,
                read.key.inputs[0],
                SnapshotOutcome::Complete { last_change_position: 0 },
            );
            while results.has_runnable_read() {
                responses.append(&mut results.evaluate_results());
            }
            results.start_reads(&mut reader, &applications[1], None, |_| true);
        }
        assert_eq!(Vec::from_iter(responses.iter().map(has_rows)), [true, true]);
    }
}
