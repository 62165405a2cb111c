//! A model engine, which serves the view protocol from the model log.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use livejoin_progress::{Frontier, Version};
use livejoin_protocol::attestation::PendingProbes;
use livejoin_protocol::timing::VIEW_HEARTBEAT_INTERVAL;
use livejoin_protocol::view::{
    EndCause, Fetch, FetchKind, FrontierException, LogContext, Promotion, ResetReason, ViewBatch, ViewEvent, ViewId,
    ViewRequest, ViewResponse,
};
use livejoin_sql::Query;

use super::log::{LIST_COUNT, Log, Record, Row, encode_parameters};

#[derive(Default)]
pub struct Engine {
    /// The index of the newest record that the engine has read.
    pub record_index: usize,
    /// The number of the newest records that the engine does not read.
    pub record_lag: usize,
    /// The engine neither reads nor sends.
    pub is_paused: bool,
    /// The engine serves, and reads no records.
    pub is_cut_off: bool,
    /// The engine follows the log, and answers no fetch.
    pub is_cold: bool,
    /// The engine answers only the fetches without a resume point.
    pub ignores_resumes: bool,
    /// The engine reports that fetches saturate it.
    pub lacks_idle_time: bool,
    /// The engine refuses links.
    pub is_down: bool,
    /// The engine ends the views that a fork changes, as if its history were too short.
    pub reloads_at_fork: bool,
    /// The lists whose input stops at a record index.
    pub stalled_lists: BTreeMap<i64, usize>,
    /// The time that each fetch of a list takes.
    pub fetch_durations: BTreeMap<i64, Duration>,
    /// The error code with which a fetch of a list fails, at the version at which the engine has started it.
    pub failure_codes: BTreeMap<i64, &'static str>,
}

struct View {
    query: Arc<Query>,
    list_id: i64,
    record_index: usize,
    /// All its deltas and `Emptied` events, for promotions.
    history: Vec<(Version, ViewEvent)>,
    is_standby: bool,
}

impl View {
    fn add_event(&mut self, version: Version, event: ViewEvent, sent_events: &mut Vec<ViewEvent>) {
        sent_events.extend((!self.is_standby).then(|| event.clone()));
        self.history.push((version, event));
    }
}

#[derive(Default)]
pub struct MockLink {
    pub engine_index: usize,
    pub opened_at: Duration,
    pub requests: Vec<ViewRequest>,
    pub fetches: Vec<Fetch>,
    /// When each fetch of `Engine::fetch_durations` is complete, by request id.
    fetch_deadlines: BTreeMap<u64, Instant>,
    /// The outcome of each started fetch, by request id.
    fetch_failures: BTreeMap<u64, Option<EndCause>>,
    /// Events to send in the next batch, before the others.
    pub events: Vec<ViewEvent>,
    views: BTreeMap<ViewId, View>,
    promotions: Vec<Promotion>,
    awaited_versions: BTreeSet<Version>,
    is_streaming: bool,
    probes: PendingProbes<Instant>,
    context_index: Option<usize>,
    frontier: Option<Frontier>,
    exceptions: Vec<FrontierException>,
    sent_at: Option<Instant>,
}

impl Engine {
    fn get_complete_index(&self, list_id: i64) -> usize {
        self.stalled_lists.get(&list_id).map_or(self.record_index, |&index| index.min(self.record_index))
    }

    fn list_exceptions(&self, log: &Log) -> Vec<FrontierException> {
        let queries = log.records[self.record_index].application.list_queries().iter();
        let pairs = queries.flat_map(|query| self.stalled_lists.keys().map(move |&list_id| (query, list_id)));
        let create_exception = |(query, list_id): (&Arc<Query>, i64)| FrontierException {
            lane: None,
            query_fingerprint: query.fingerprint,
            partition: Some(query.get_partition(&encode_parameters(query, list_id))),
            frontier: Frontier::after(log.records[self.get_complete_index(list_id)].version),
        };
        pairs.map(create_exception).collect()
    }
}

impl MockLink {
    pub fn new(engine_index: usize, opened_at: Duration) -> Self {
        Self { engine_index, opened_at, ..Self::default() }
    }

    pub fn get_view_count(&self) -> usize {
        self.views.len() - self.get_standby_count()
    }

    pub fn get_standby_count(&self) -> usize {
        self.views.values().filter(|view| view.is_standby).count()
    }

    pub fn has_list(&self, list_id: i64) -> bool {
        self.views.values().any(|view| view.list_id == list_id && !view.is_standby)
    }

    pub fn end_views(&mut self, query_name: &str, list_id: i64, cause: &EndCause) {
        let ended = self.views.extract_if(.., |_, view| view.query.name == query_name && view.list_id == list_id);
        for (view, _) in ended {
            self.fetches.retain(|fetch| fetch.view != view);
            self.events.push(ViewEvent::Ended { view, cause: cause.clone() });
        }
    }

    /// Answers every unanswered fetch with a run-time error at `version`.
    pub fn fail_fetches(&mut self, version: Version) {
        let cause = EndCause::Failed { version, code: "query_failed".into(), message: String::new() };
        self.events
            .extend(self.fetches.drain(..).map(|fetch| ViewEvent::Ended { view: fetch.view, cause: cause.clone() }));
    }

    /// Withholds each view, and calls `send_first_chunks`.
    pub fn start_transfers(&mut self, body_bytes: u32) {
        self.events.extend(self.views.keys().map(|&view| ViewEvent::Withheld { view }));
        self.send_first_chunks(body_bytes);
    }

    /// Sends the first 1,000 bytes of a large event for each view, and never the rest.
    pub fn send_first_chunks(&mut self, body_bytes: u32) {
        for &view in self.views.keys() {
            self.events.push(ViewEvent::Chunk { view, offset: 0, body_bytes, bytes: vec![0; 1000].into() });
        }
    }

    pub fn report_empty_result(&mut self, query_name: &str, version: Version) {
        for (&id, view) in self.views.iter_mut().filter(|(_, view)| view.query.name == query_name) {
            view.add_event(version, ViewEvent::Emptied { view: id, version }, &mut self.events);
        }
    }

    pub fn serve_requests(
        &mut self,
        engine: &Engine,
        log: &mut Log,
        upstream: super::UpstreamScenario,
        now: Instant,
    ) -> Vec<ViewResponse> {
        self.read_requests(log, now);
        let (record, mut responses) = (&log.records[engine.record_index], Vec::new());
        if self.context_index.replace(record.context_index) != Some(record.context_index) {
            let (timelines, application) = (record.timelines.clone(), record.application.encode().into());
            let pairs = log.records[..=engine.record_index].windows(2);
            let mut deploys = pairs.filter(|pair| !Rc::ptr_eq(&pair[0].application, &pair[1].application));
            let context = LogContext {
                log_tag: log.tag,
                version: record.version,
                timelines,
                application,
                previous_deploy_version: deploys.nth_back(1).map_or(log.records[0].version, |pair| pair[1].version),
                is_following_log: !engine.is_cut_off,
                has_writer: upstream.get_writer_status().is_some(),
            };
            responses.push(ViewResponse::Context(context));
        }
        if let Some((version, age)) = upstream.get_observation(log).filter(|_| !engine.is_cut_off) {
            // The round trip to the writer ends within this call.
            let observed_at = now + Duration::from_nanos(1) - age;
            responses.extend(self.probes.take_attestation(version, observed_at).map(ViewResponse::Attestation));
        }
        self.advance_views(engine, log);
        self.answer_promotions(log);
        self.answer_fetches(engine, log, now);
        let exceptions = engine.list_exceptions(log);
        let reached_count = self.awaited_versions.extract_if(..=record.version, |_| true).count();
        let is_heartbeat_due = self.sent_at.is_none_or(|sent_at| now >= sent_at + VIEW_HEARTBEAT_INTERVAL);
        let frontier = Frontier::after(record.version);
        let is_awaited = reached_count > 0 || (self.is_streaming && self.frontier != Some(frontier));
        if !self.events.is_empty() || is_awaited || exceptions != self.exceptions || is_heartbeat_due {
            // Streams for one advance after each request, so that tests pass through both states.
            self.is_streaming = reached_count > 0;
            (self.sent_at, self.exceptions) = (Some(now), exceptions.clone());
            responses.push(ViewResponse::Batch(ViewBatch {
                part_count: 0,
                previous: self.frontier.replace(frontier),
                events: std::mem::take(&mut self.events),
                frontier,
                exceptions,
                is_streaming: self.is_streaming,
                lacks_idle_time: engine.lacks_idle_time,
                is_following_log: !engine.is_cut_off,
                writer_status: upstream.get_writer_status().filter(|_| !engine.is_cut_off),
            }));
        }
        responses
    }

    fn read_requests(&mut self, log: &mut Log, now: Instant) {
        for request in std::mem::take(&mut self.requests) {
            match request {
                ViewRequest::Hello | ViewRequest::Pong | ViewRequest::AnnounceTimeline { .. } => {}
                ViewRequest::Promote(promotions) => self.promotions.extend(promotions),
                ViewRequest::Demote(views) => {
                    self.views.iter_mut().for_each(|(id, view)| view.is_standby |= views.contains(id));
                    self.fetches.retain(|fetch| !views.contains(&fetch.view));
                    self.promotions.retain(|promotion| !views.contains(&promotion.view));
                }
                ViewRequest::Probe(probe) => self.probes.add_probe(probe, now),
                ViewRequest::Fetch(fetches) => self.fetches.extend(fetches),
                ViewRequest::Cancel(ids) => self.fetches.retain(|it| !ids.contains(&(it.view, it.request_id))),
                ViewRequest::Close(views) => {
                    self.views.retain(|view, _| !views.contains(view));
                    self.fetches.retain(|fetch| !views.contains(&fetch.view));
                }
                ViewRequest::AwaitFrontier(version) => drop(self.awaited_versions.insert(version)),
                ViewRequest::AdvanceLog(version) if log.get_head().version <= version => _ = log.append_record(|_| {}),
                ViewRequest::AdvanceLog(_) | ViewRequest::LeasePartition(_) | ViewRequest::VerifyVersion { .. } => {}
            }
        }
    }

    fn advance_views(&mut self, engine: &Engine, log: &Log) {
        self.views.retain(|&id, view| {
            let head = &log.records[engine.record_index];
            let mut cause = head
                .application
                .get_query_by_fingerprint(view.query.fingerprint)
                .is_none()
                .then_some(EndCause::QueryChanged);
            while cause.is_none() && view.record_index < engine.get_complete_index(view.list_id) {
                let [old, new] = [0, 1].map(|offset| &log.records[view.record_index + offset]);
                let [old_rows, new_rows] = [old, new].map(|record| record.get_rows(&view.query.name, view.list_id));
                view.record_index += 1;
                if old_rows != new_rows && old.version.timeline != new.version.timeline && engine.reloads_at_fork {
                    cause = Some(EndCause::Invalidated);
                } else if old_rows != new_rows {
                    let delta = ViewEvent::Delta {
                        commit_unix_time_us: 0,
                        view: id,
                        version: new.version,
                        previous_checksum: log.compute_handle(&view.query, view.list_id, old_rows).checksum,
                        change: log.encode_change(&view.query, view.list_id, old_rows, new_rows),
                    };
                    view.add_event(new.version, delta, &mut self.events);
                }
            }
            let Some(cause) = cause else { return true };
            self.fetches.retain(|fetch| fetch.view != id);
            self.events.push(ViewEvent::Ended { view: id, cause });
            false
        });
    }

    fn answer_promotions(&mut self, log: &Log) {
        self.promotions.retain(|&Promotion { request_id, view: id, version, checksum }| {
            let Some(view) = self.views.get_mut(&id) else { return false };
            if log.records[view.record_index].version < version {
                return true;
            }
            let rows = log.find_record(version).get_rows(&view.query.name, view.list_id);
            if log.compute_handle(&view.query, view.list_id, rows).checksum == checksum {
                view.is_standby = false;
                self.events.push(ViewEvent::Promoted { view: id, request_id });
                self.events.extend(view.history.iter().filter(|entry| entry.0 > version).map(|entry| entry.1.clone()));
            } else {
                self.views.remove(&id);
                self.events.push(ViewEvent::Ended { view: id, cause: EndCause::Invalidated });
            }
            false
        });
    }

    fn answer_fetches(&mut self, engine: &Engine, log: &Log, now: Instant) {
        let head = &log.records[engine.record_index];
        self.fetches.retain(|fetch| {
            if engine.is_cold
                || (engine.ignores_resumes && fetch.resume.is_some())
                || head.version < fetch.minimum_version
            {
                return true;
            }
            let Some(query) = head.application.get_query_by_fingerprint(fetch.query_fingerprint) else {
                self.events.push(ViewEvent::Ended { view: fetch.view, cause: EndCause::QueryChanged });
                return false;
            };
            let list_id = (0..LIST_COUNT).find(|&id| encode_parameters(query, id) == fetch.parameters).unwrap();
            let create_failure =
                |&code: &&str| EndCause::Failed { version: head.version, code: code.into(), message: String::new() };
            let failure = self.fetch_failures.entry(fetch.request_id);
            let failure = failure.or_insert_with(|| engine.failure_codes.get(&list_id).map(create_failure));
            if let Some(&duration) = engine.fetch_durations.get(&list_id)
                && now < *self.fetch_deadlines.entry(fetch.request_id).or_insert(now + duration)
            {
                return true;
            }
            if let Some(cause) = failure.take() {
                self.events.push(ViewEvent::Ended { view: fetch.view, cause });
                return false;
            }
            let create_view = || View {
                query: query.clone(),
                list_id,
                record_index: engine.get_complete_index(list_id),
                history: Vec::new(),
                is_standby: fetch.is_standby,
            };
            let record_index = self.views.get(&fetch.view).map_or(create_view().record_index, |view| view.record_index);
            let record = &log.records[record_index];
            let (kind, old_rows) = judge_resume(log, record_index, query, list_id, fetch);
            let is_foreign = kind == FetchKind::Reset(ResetReason::UnknownHistory);
            let resume_version = fetch.resume.map(|(_, version)| version).filter(|_| !is_foreign);
            if Some(record.version) < resume_version.max(Some(fetch.minimum_version)) {
                return true;
            }
            self.views.entry(fetch.view).or_insert_with(create_view);
            if fetch.is_standby {
                self.events.push(ViewEvent::StandbyOpened { view: fetch.view, lane: 0, version: record.version });
                return false;
            }
            let change = log.encode_change(query, list_id, old_rows, record.get_rows(&query.name, list_id));
            let (view, request_id) = (fetch.view, fetch.request_id);
            self.events.push(ViewEvent::Fetched { lane: 0, view, request_id, version: record.version, kind, change });
            false
        });
    }
}

/// Returns the kind of the answer at `record_index`, and the rows that it starts from.
fn judge_resume<'a>(
    log: &'a Log,
    record_index: usize,
    query: &Query,
    list_id: i64,
    fetch: &Fetch,
) -> (FetchKind, &'a [Row]) {
    let Some((handle, version)) = fetch.resume else { return (FetchKind::Initial, &[]) };
    let old_rows = log.find_record(version).get_rows(&query.name, list_id);
    let expected_handle = log.compute_handle(query, list_id, old_rows);
    let timelines = &log.records[record_index].timelines;
    let surviving_version = Version::new(version.timeline, timelines.get_surviving_position(version, u32::MAX));
    let is_surviving = |record: &&Record| timelines.is_visible(record.version, surviving_version);
    let reason = if handle.log_tag != log.tag {
        ResetReason::UnknownHistory
    } else if handle.query_tag != expected_handle.query_tag {
        ResetReason::QueryChanged
    } else if handle != expected_handle {
        ResetReason::Expired
    } else if log.records.iter().rfind(is_surviving).unwrap().get_rows(&query.name, list_id) != old_rows {
        ResetReason::Rewind
    } else {
        return (FetchKind::Resumed, old_rows);
    };
    (FetchKind::Reset(reason), &[])
}
