//! The interface for the engine's thread, and the scheduling of all writes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use bytes::Bytes;
use livejoin_data::InputId;
use livejoin_dataflow::{ReadRequest, ReadResponse, StoredLayout};
use livejoin_disk::Disk;
use livejoin_progress::{Version, VersionProof};

use crate::catalog::{Base, Catalog};
use crate::file::SharedState;
use crate::history::{HistoryId, HistoryLoads, HistoryPart, HistoryStart};
use crate::index_builds::IndexBuilds;
use crate::jobs::{Completion, Jobs};
use crate::journal::{Journal, JournalInterval, JournalRecord};
use crate::layer::Layers;
use crate::layout::{Layout, LayoutCache};
use crate::load::Loads;
use crate::manifest::{ManifestWriter, Recovery};
use crate::merge::find_compaction_start;
use crate::merge_queue::MergeQueue;
use crate::read::{CompletedRead, RESPONSE_BYTES_TARGET, Read, ReadQueue, ReadRound};
use crate::{BaseHandle, BaseVersion, StoreConfig, StoreError};

pub enum StoreEvent {
    /// Lists the bases that an earlier process has left. [`Store::set_layout`] adopts one.
    Opened {
        bases: Vec<(InputId, BaseVersion)>,
        /// Changes from its journal that may continue them, oldest first.
        intervals: Vec<JournalInterval>,
    },
    /// The rows of a load are on disk.
    Loaded {
        input: InputId,
    },
    Read {
        request: ReadRequest,
        response: ReadResponse,
    },
    /// Ends the load of a history. Its writes are not retried.
    HistoryLoaded {
        id: HistoryId,
        result: Result<BaseHandle, StoreError>,
    },
    /// Answers [`Store::read_base`]. After an error, the input has no old bases.
    BaseRead {
        base: BaseHandle,
        request: ReadRequest,
        result: Result<ReadResponse, StoreError>,
    },
    /// The oldest unanswered merge of `input` has ended. All later reads see its changes.
    Merged {
        input: InputId,
    },
    /// The base is corrupt or unreadable. The store has removed `input`, which must be loaded again.
    Failed {
        input: InputId,
        cause: StoreError,
    },
}

/// A base that is on disk, but not in use yet. Dropping it deletes its files.
pub struct ReplacementBase {
    load_id: u64,
    layout: Arc<Layout>,
    base: Base,
}

/// No method blocks. Call [`Store::poll`] after any other method, after each job of the disk, and at
/// [`Store::get_next_deadline`].
///
/// A write that fails is retried until it succeeds. Meanwhile loads and merges wait, and existing bases stay readable.
pub struct Store {
    catalog: Catalog,
    histories: HistoryLoads,
    journal: Journal,
    layouts: LayoutCache,
    loads: Loads,
    merges: MergeQueue,
    index_builds: IndexBuilds,
    reads: ReadQueue,
    /// `None` before `open`.
    manifest: Option<ManifestWriter>,
    unused_file_receiver: Option<mpsc::Receiver<u64>>,
    is_open: bool,
    /// The time of the last poll, if it has left reads that can start.
    reads_due_at: Option<Instant>,
    /// The inputs whose writes and waiting reads the next poll looks at.
    runnable_inputs: BTreeSet<InputId>,
    writes_paused_until: Option<Instant>,
    /// Whether the last pause of the writes has freed replaced bases.
    has_freed_replaced_bases: bool,
    adoption_deadline: Option<Instant>,
    /// The bytes that all jobs have read and written, and the time of the first poll that saw this count.
    transferred_bytes: u64,
    transferred_at: Option<Instant>,
    has_last_index_build_failed: bool,
    /// The inputs for which the next poll returns `Loaded`.
    loaded_inputs: BTreeSet<InputId>,
    events: Vec<StoreEvent>,
    jobs: Jobs,
}

impl Store {
    pub fn new(disk: Box<dyn Disk>, config: StoreConfig) -> Self {
        let (unused_file_sender, unused_file_receiver) = mpsc::channel();
        Self {
            catalog: Catalog::default(),
            histories: HistoryLoads::default(),
            journal: Journal::default(),
            layouts: LayoutCache::default(),
            loads: Loads::default(),
            merges: MergeQueue::default(),
            index_builds: IndexBuilds::default(),
            reads: ReadQueue::default(),
            manifest: None,
            unused_file_receiver: Some(unused_file_receiver),
            is_open: false,
            reads_due_at: None,
            runnable_inputs: BTreeSet::new(),
            writes_paused_until: None,
            has_freed_replaced_bases: false,
            adoption_deadline: None,
            transferred_bytes: 0,
            transferred_at: None,
            has_last_index_build_failed: false,
            loaded_inputs: BTreeSet::new(),
            events: Vec::new(),
            jobs: Jobs::new(disk, SharedState::new(config, unused_file_sender)),
        }
    }

    /// Looks for the bases of the log with `identity`, and deletes all others. Until [`StoreEvent::Opened`], the store may
    /// only be polled. A second call removes every input.
    pub fn open(&mut self, identity: [u8; 16]) {
        self.journal.set_identity(identity);
        let Some(manifest) = &mut self.manifest else {
            let receiver = self.unused_file_receiver.take().expect("only the manifest takes the receiver");
            self.manifest = Some(ManifestWriter::new(identity, receiver, &self.jobs));
            return;
        };
        manifest.replace_identity(identity);
        self.histories.remove_all_loads();
        for input in self.loads.iter_inputs().chain(self.catalog.iter_inputs()).collect::<Vec<_>>() {
            self.remove(input);
        }
        if self.is_open {
            self.events.push(StoreEvent::Opened { bases: Vec::new(), intervals: Vec::new() });
        }
    }

    /// Declares the columns and indexes that `input` needs from now on, and adopts its base if an earlier process has left
    /// it. Returns the version of the base, or of a load that has all its rows. If columns are missing, changes nothing.
    ///
    /// A new index is built in the background, or at its first read if that comes earlier.
    pub fn set_layout(&mut self, input: InputId, layout: &StoredLayout) -> Option<BaseVersion> {
        let layout = self.layouts.get_layout(input, layout);
        let load = self.loads.find_load(input).filter(|load| !load.is_replacement);
        if let Some(load) = load.filter(|load| load.layout.format.is_superset(&layout.format)) {
            load.layout = layout;
            return load.version;
        }
        let version = self.catalog.set_layout(input, layout)?;
        self.index_builds.schedule_input(input, &self.catalog);
        Some(version)
    }

    /// Removes `input`, and starts to collect its rows.
    pub fn start_load(&mut self, input: InputId, layout: &StoredLayout) {
        assert!(self.is_open, "input {input:?} is loaded before the store is open");
        self.remove(input);
        self.loads.start_load(input, self.layouts.get_layout(input, layout), false);
    }

    /// Starts a load of `input` during which its current base is still read and merged. `add_rows` and `finish_load`
    /// continue it, and no event ends it. Returns false, and changes nothing, while `input` has another load.
    pub fn start_replacement(&mut self, input: InputId, layout: &StoredLayout) -> bool {
        let can_start = self.loads.find_load(input).is_none();
        if can_start {
            self.loads.start_load(input, self.layouts.get_layout(input, layout), true);
        }
        can_start
    }

    pub fn cancel_replacement(&mut self, input: InputId) {
        if self.loads.find_load(input).is_some_and(|load| load.is_replacement) {
            self.loads.remove_load(input);
        }
    }

    /// Ends the replacement of `input` if all its rows are on disk.
    pub fn take_replacement(&mut self, input: InputId) -> Option<ReplacementBase> {
        let layers = self.loads.find_load(input)?.replacement_layers.take()?;
        let load = self.loads.remove_load(input)?;
        Some(ReplacementBase { load_id: load.id, layout: load.layout, base: Base { version: load.version?, layers } })
    }

    /// Removes `input`, and gives it the base of `replacement`.
    pub fn apply_replacement(&mut self, input: InputId, replacement: ReplacementBase, now: Instant) {
        let ReplacementBase { load_id, layout, base } = replacement;
        let expires_at = now + self.jobs.shared.config.retention;
        let replaced = self.catalog.copy_bases(input, base.version.last_change_position, expires_at);
        self.remove(input);
        replaced.into_iter().for_each(|replaced| self.catalog.replaced_bases.add_input(input, replaced));
        self.catalog.add_loaded_input(input, load_id, layout, base);
        self.merges.schedule_input(input, &self.catalog);
    }

    /// Returns whether writes wait for a retry, as on a full disk.
    pub fn are_writes_paused(&self) -> bool {
        self.writes_paused_until.is_some()
    }

    /// Returns whether a write has failed, and no replaced base was left to make room for its retry.
    pub fn lacks_room_for_replacements(&self) -> bool {
        self.are_writes_paused() && !self.has_freed_replaced_bases
    }

    /// Takes puts encoded by `livejoin_data::append_change`, in any order. The last row of a primary key counts.
    pub fn add_rows(&mut self, input: InputId, rows: Bytes) {
        self.runnable_inputs.extend(self.loads.add_rows(input, rows, self.jobs.shared.config.sorted_bytes_max));
    }

    /// Answered by [`StoreEvent::Loaded`]. Reads and merges may follow at once.
    pub fn finish_load(&mut self, input: InputId, version: BaseVersion) {
        match self.loads.finish_load(input, version) {
            Some(layers) => self.add_loaded_input(input, layers),
            None => _ = self.runnable_inputs.insert(input),
        }
    }

    /// Returns the bytes of loaded rows that wait for the disk. They fall to zero without a further `add_rows`.
    pub fn get_queued_bytes(&self) -> usize {
        self.loads.get_queued_bytes() + self.histories.queued_bytes
    }

    /// Returns the memory of cached blocks and of the ids of replaced rows.
    pub fn get_memory_bytes(&self) -> usize {
        self.jobs.shared.get_memory_bytes() as usize
    }

    /// Reads the current base. Answered by [`StoreEvent::Read`], unless the input is removed first.
    pub fn read(&mut self, request: ReadRequest) {
        self.reads.push_read(Read {
            load_id: self.find_load_id(request.input),
            request,
            base: None,
            has_missed: false,
        });
    }

    /// Returns `request` with its answer if that needs no waiting, and otherwise acts as `read`.
    pub fn try_read_cached(&mut self, request: ReadRequest) -> Option<(ReadRequest, ReadResponse)> {
        let (input, load_id) = (request.input, self.find_load_id(request.input));
        let Some(layers) = self.catalog.find_layers(input).cloned() else {
            self.read(request);
            return None;
        };
        if layers.is_empty() {
            let response = ReadResponse::create_empty(&request);
            return Some((request, response));
        }
        let CompletedRead { read, layers, result } =
            self.reads.try_read_cached(Read { load_id, request, base: None, has_missed: false }, layers, &self.jobs)?;
        if find_compaction_start(&layers).is_some() {
            self.runnable_inputs.insert(input);
        }
        Some((read.request, result.expect("a failed read is queued")))
    }

    /// Starts only as many reads at a time as have responses of about `bytes_max`, but at least one, and every urgent one.
    pub fn limit_response_bytes(&mut self, bytes_max: usize) {
        self.reads.running_read_count_max = Some((bytes_max / RESPONSE_BYTES_TARGET).max(1));
    }

    /// Returns the size of the newest base of `input`, with its indexes.
    pub fn get_disk_bytes(&self, input: InputId) -> u64 {
        let layers = self.catalog.find_layers(input).into_iter().flat_map(|layers| layers.iter());
        layers.map(|layer| layer.get_total_file_bytes()).sum()
    }

    /// Returns when the disk last read or wrote, if a read of `input` waits for the build of an index. Returns `None` from a
    /// failed build until a successful one, since its retries transfer bytes too.
    pub fn get_index_progress_time(&self, input: InputId) -> Option<Instant> {
        self.transferred_at.filter(|_| self.reads.indexing_inputs.contains(&input) && !self.has_last_index_build_failed)
    }

    /// Returns the newest base with `columns` whose `last_change_position` is at or below that of `version`, and for which
    /// `is_in_history` holds. That must check that no fork has discarded a change of the base.
    pub fn find_base(
        &self,
        input: InputId,
        version: Version,
        columns: &[usize],
        is_in_history: impl Fn(&BaseVersion) -> bool,
    ) -> Option<(BaseHandle, BaseVersion)> {
        let is_usable = |base: &BaseVersion| base.last_change_position <= version.position && is_in_history(base);
        let base = self.catalog.find_base(input, columns, is_usable);
        let base = base.or_else(|| self.catalog.replaced_bases.find_base(input, columns, is_usable))?;
        Some((BaseHandle::new(base.layers), base.version))
    }

    /// Returns the layout that `input` had before its last replacement, if only the bases from then can precede `position`.
    pub fn find_replaced_layout(&self, input: InputId, position: u64) -> Option<&StoredLayout> {
        self.catalog.replaced_bases.find_layout(input, position).map(|layout| &layout.source)
    }

    /// Returns `input` to the newest of its bases for which `find_version` has a result, and returns that. Like `remove`, it then
    /// cancels the reads and merges of `input`. Without such a base, it changes nothing.
    pub fn revert_base(
        &mut self,
        input: InputId,
        find_version: impl Fn(&BaseVersion) -> Option<BaseVersion>,
    ) -> Option<BaseVersion> {
        let version = self.catalog.revert_base(input, self.loads.create_load_id(), find_version)?;
        self.merges.remove_input(input);
        self.reads.resume_reads(input);
        self.index_builds.schedule_input(input, &self.catalog);
        Some(version)
    }

    /// Starts to collect a history of `input`, which can be read by the indexes of `layout`. It affects no base.
    pub fn start_history(&mut self, id: HistoryId, input: InputId, layout: &StoredLayout) {
        self.histories.start_load(id, self.layouts.get_layout(input, layout));
    }

    pub fn add_history_part(&mut self, id: HistoryId, kind: HistoryPart, part: Bytes) {
        self.histories.add_part(id, kind, part, &self.jobs);
    }

    /// Answered by [`StoreEvent::HistoryLoaded`], unless that has already reported an error.
    pub fn finish_history(&mut self, id: HistoryId, start: HistoryStart) {
        self.histories.finish_load(id, start, &self.jobs);
    }

    pub fn cancel_history(&mut self, id: HistoryId) {
        self.histories.remove_load(id);
    }

    /// Always answered by [`StoreEvent::BaseRead`].
    pub fn read_base(&mut self, base: &BaseHandle, request: ReadRequest) {
        self.reads.push_read(Read { request, base: Some(base.clone()), load_id: None, has_missed: false });
    }

    /// Brings the base to `version` with `parts`: changes encoded by `livejoin_data::append_change`, in order. Answered
    /// by [`StoreEvent::Merged`], unless the input is removed first.
    pub fn merge(&mut self, input: InputId, parts: Vec<Bytes>, version: BaseVersion) {
        if self.loads.find_load(input).is_some() || self.catalog.find_layout(input).is_some() {
            self.merges.push_changes(input, parts, version);
            self.runnable_inputs.insert(input);
        }
    }

    /// Keeps `record` for a later process, unless the journal is behind. `write_journal` must follow.
    #[inline]
    pub fn add_journal_record(&mut self, record: JournalRecord, now: Instant) {
        self.journal.add_record(record, &self.jobs.shared.config, now);
    }

    /// Writes the records of the journal if they are due. `create_proof` gets their lowest version, and returns the `head` and
    /// the `proof` of their [`VersionInterval`](livejoin_progress::VersionInterval).
    pub fn write_journal(
        &mut self,
        now: Instant,
        create_proof: impl FnOnce(Version) -> Option<(Version, VersionProof)>,
    ) {
        if !self.journal.is_write_due(now) {
            return;
        }
        let records = self.journal.take_records();
        let proof = records.iter().map(|record| record.version).min().and_then(create_proof);
        let Some(proof) = proof.filter(|_| !self.are_writes_paused()) else { return };
        let inputs = BTreeSet::from_iter(records.iter().map(|record| record.input));
        let layouts = inputs.into_iter().filter_map(|input| {
            let layout = self.catalog.find_layout(input).or_else(|| Some(&self.loads.find_load(input)?.layout));
            Some((input, layout?.clone()))
        });
        let layouts = BTreeMap::from_iter(layouts);
        self.journal.submit_write(records, layouts, proof, &self.jobs);
    }

    /// Discards the bases, the load and the merges of `input`. Handles stay readable.
    pub fn remove(&mut self, input: InputId) {
        self.catalog.remove_input(input);
        self.loads.remove_load(input);
        self.merges.remove_input(input);
        self.reads.resume_reads(input);
        self.loaded_inputs.remove(&input);
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        let manifest_deadline = self.manifest.as_ref().and_then(ManifestWriter::get_next_deadline);
        let write_deadline = self.writes_paused_until.or(self.index_builds.get_retry_time());
        let deadlines = [manifest_deadline, self.catalog.get_next_expiration(), write_deadline, self.adoption_deadline];
        deadlines.into_iter().flatten().chain(self.reads_due_at).chain(self.journal.get_next_deadline()).min()
    }

    pub fn poll(&mut self, now: Instant) -> Vec<StoreEvent> {
        while let Some(completion) = self.jobs.take_completion() {
            self.handle_completion(completion, now);
        }
        let metrics = &self.jobs.shared.config.metrics;
        let transferred_bytes = metrics.read_bytes.get() + metrics.written_bytes.get();
        if std::mem::replace(&mut self.transferred_bytes, transferred_bytes) != transferred_bytes {
            self.transferred_at = Some(now);
        }
        self.transferred_at.get_or_insert(now);
        self.catalog.expire_old_bases(now);
        self.journal.expire_files(now, &self.jobs);
        let histories = self.histories.finished_loads.drain(..);
        self.events.extend(histories.map(|(id, result)| StoreEvent::HistoryLoaded { id, result }));
        if self.adoption_deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.catalog.remove_unadopted_inputs();
        }
        self.writes_paused_until.take_if(|end| *end <= now);
        self.submit_writes(now);
        self.submit_reads(now);
        self.reads_due_at = self.reads.has_startable_reads().then_some(now);
        if let Some(manifest) = &mut self.manifest {
            manifest.poll(now, &mut self.catalog, &self.jobs);
        }
        let loads = std::mem::take(&mut self.loaded_inputs).into_iter().map(|input| StoreEvent::Loaded { input });
        loads.chain(self.events.drain(..)).collect()
    }

    fn submit_writes(&mut self, now: Instant) {
        if self.writes_paused_until.is_some() {
            return;
        }
        while let Some(input) = self.runnable_inputs.pop_first() {
            let has_base = self.loads.find_load_id(input).is_none();
            if let Some(load) = self.loads.find_load(input).filter(|load| load.replacement_layers.is_none()) {
                match load.find_finished_layers() {
                    Some(layers) => self.add_loaded_input(input, layers),
                    None => load.submit_jobs(input, &self.jobs),
                }
            }
            if has_base {
                self.reads.resume_reads(input);
                self.merges.schedule_input(input, &self.catalog);
            }
            self.index_builds.schedule_input(input, &self.catalog);
        }
        self.index_builds.submit_job(now, &self.catalog, &self.jobs);
        let merged_inputs = self.merges.submit_jobs(now, &mut self.catalog, &self.jobs);
        self.events.extend(merged_inputs.into_iter().map(|input| StoreEvent::Merged { input }));
    }

    fn submit_reads(&mut self, now: Instant) {
        let mut round = ReadRound::default();
        while let Some(read) = self.reads.pop_startable_read(&mut round) {
            if self.is_cancelled(&read) {
                continue;
            }
            let input = read.request.input;
            let has_changes = read.base.as_ref().is_some_and(|base| !base.0.changes.is_empty());
            match read.base.as_ref().map(|base| &base.0.layers).or_else(|| self.catalog.find_layers(input)).cloned() {
                Some(layers) if layers.is_empty() && !has_changes => {
                    let response = ReadResponse::create_empty(&read.request);
                    self.push_read_event(read, response);
                }
                Some(layers) => {
                    if let Some(read) = self.reads.start_read(read, layers, &mut round, &self.jobs) {
                        self.handle_read(read, now);
                    }
                }
                None => self.reads.suspend_read(read),
            }
        }
        self.reads.finish_round(round, &self.jobs);
    }

    fn handle_completion(&mut self, completion: Completion, now: Instant) {
        let (input, result) = match completion {
            Completion::Manifest(completion) => {
                let manifest = self.manifest.as_mut().expect("only the manifest submits its jobs");
                if let Some(recovery) = manifest.handle_completion(completion, &mut self.catalog, &self.jobs) {
                    self.add_found_inputs(recovery, now);
                }
                return self.update_memory_metric();
            }
            Completion::JournalWritten(file, buffers) => {
                return self.journal.finish_write(file, buffers, &self.jobs.shared.config, now);
            }
            Completion::JournalExpired => return,
            Completion::Reads(reads) => {
                self.reads.finish_job(reads.len());
                reads.into_iter().for_each(|read| self.handle_read(read, now));
                return self.update_memory_metric();
            }
            Completion::Index(read) => {
                let input = read.read.request.input;
                self.reads.indexing_inputs.remove(&input);
                self.has_last_index_build_failed = matches!(read.result, Err(StoreError::Write { .. }));
                self.catalog.record_input(input);
                self.handle_read(read, now);
                (input, Ok(()))
            }
            Completion::IndexBuild { input, result } => {
                return self.index_builds.complete_job(input, result, now, &mut self.catalog);
            }
            Completion::History { id, chunk_bytes, result } => {
                return self.histories.complete_job(id, chunk_bytes, result, &self.jobs);
            }
            Completion::Chunk { input, load_id, chunk, result } => {
                (input, self.loads.complete_chunk(input, load_id, chunk, result))
            }
            Completion::Load { input, load_id, result } => {
                let Some(load) = self.loads.find_load(input).filter(|load| load.id == load_id) else { return };
                load.is_finishing = false;
                (input, result.map(|layers| self.add_loaded_input(input, layers)))
            }
            Completion::Merge { input, job_id, result } => {
                let config = &self.jobs.shared.config;
                let Some(result) = self.merges.complete_merge(input, job_id, result, now, &mut self.catalog, config)
                else {
                    return;
                };
                (input, result.map(|()| self.events.push(StoreEvent::Merged { input })))
            }
            Completion::Compaction { input, job_id, result } => {
                let config = &self.jobs.shared.config;
                (input, self.merges.complete_compaction(input, job_id, result, &mut self.catalog, config))
            }
        };
        self.runnable_inputs.insert(input);
        if let Err(cause) = result {
            self.handle_error(input, cause, now);
        }
    }

    fn handle_read(&mut self, CompletedRead { read, layers, result }: CompletedRead, now: Instant) {
        let input = read.request.input;
        match (result, &read.base) {
            _ if self.is_cancelled(&read) => {}
            (Ok(response), _) => {
                if find_compaction_start(&layers).is_some() {
                    self.runnable_inputs.insert(input);
                }
                self.push_read_event(read, response);
            }
            (Err(_), None) if !self.catalog.find_layers(input).is_some_and(|it| Arc::ptr_eq(it, &layers)) => {
                // The base has been replaced since, perhaps by an intact one.
                self.reads.push_read(read);
            }
            (Err(cause @ StoreError::Write { .. }), _) => {
                self.reads.suspend_read(read);
                self.handle_error(input, cause, now);
            }
            (Err(cause), Some(base)) => {
                self.jobs.shared.config.metrics.read_errors.inc();
                self.catalog.drop_old_bases(input);
                let base = base.clone();
                self.events.push(StoreEvent::BaseRead { base, request: read.request, result: Err(cause) });
            }
            (Err(cause), None) => self.handle_error(input, cause, now),
        }
    }

    fn handle_error(&mut self, input: InputId, cause: StoreError, now: Instant) {
        let config = &self.jobs.shared.config;
        let StoreError::Write { source, .. } = &cause else {
            config.metrics.read_errors.inc();
            self.remove(input);
            return self.events.push(StoreEvent::Failed { input, cause });
        };
        config.metrics.write_errors.inc();
        if self.writes_paused_until.is_some() {
            return;
        }
        tracing::warn!(%cause, "the store pauses its writes");
        self.writes_paused_until = Some(now + config.retry_delay);
        let is_disk_full = matches!(source.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        self.has_freed_replaced_bases = is_disk_full && !self.catalog.replaced_bases.is_empty();
        if is_disk_full {
            // These files only save time, and current bases need their space.
            self.journal.expire_files(now + config.journal_retention, &self.jobs);
            self.catalog.expire_old_bases(now + config.retention);
            if self.adoption_deadline.take().is_some() {
                self.catalog.remove_unadopted_inputs();
            }
        }
    }

    fn add_found_inputs(&mut self, recovery: Recovery, now: Instant) {
        let Recovery { inputs, empty_inputs, journal_files, intervals, records } = recovery;
        let config = &self.jobs.shared.config;
        self.is_open = true;
        self.catalog.records = records;
        self.journal.add_files(journal_files, config, now);
        let mut bases = Vec::from_iter(empty_inputs);
        self.catalog.add_found_empty_inputs(bases.iter().copied());
        bases.extend(inputs.values().map(|found| (found.input, found.base.version)));
        self.adoption_deadline = (!bases.is_empty()).then(|| now + config.adoption_timeout);
        inputs.into_values().for_each(|found| self.catalog.add_found_input(found, now, config));
        self.events.push(StoreEvent::Opened { bases, intervals });
    }

    fn add_loaded_input(&mut self, input: InputId, layers: Layers) {
        if let Some(load) = self.loads.find_load(input).filter(|load| load.is_replacement) {
            load.replacement_layers = Some(layers);
            return;
        }
        let load = self.loads.remove_load(input).expect("only an existing load ends");
        let base = Base { version: load.version.expect("a load ends after finish_load"), layers };
        self.catalog.add_loaded_input(input, load.id, load.layout, base);
        self.reads.resume_reads(input);
        self.merges.schedule_input(input, &self.catalog);
        self.loaded_inputs.insert(input);
    }

    fn push_read_event(&mut self, Read { request, base, .. }: Read, response: ReadResponse) {
        self.events.push(match base {
            Some(base) => StoreEvent::BaseRead { base, request, result: Ok(response) },
            None => StoreEvent::Read { request, response },
        });
    }

    fn find_load_id(&self, input: InputId) -> Option<u64> {
        self.loads.find_load_id(input).or_else(|| self.catalog.find_load_id(input))
    }

    /// Returns whether the input of `read` has been removed since. A later load of it may belong to another log.
    fn is_cancelled(&self, read: &Read) -> bool {
        read.base.is_none() && (read.load_id.is_none() || read.load_id != self.find_load_id(read.request.input))
    }

    fn update_memory_metric(&self) {
        self.jobs.shared.config.metrics.memory_bytes.set(self.jobs.shared.get_memory_bytes() as i64);
    }
}
