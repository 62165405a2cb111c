//! Loads the histories of inputs into the store, so that they are readable at the positions that resumes wait for.
//!
//! A history starts at the newest base on disk that precedes those positions, and needs only the later changes from the log.
//! Without such a base, the log sends the rows too. An input has one load at a time, which serves all its waiters.
//! A backlog of resumes starts gradually, so the last histories stay for those that follow.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_cluster::{MemoryPool, Priority};
use livejoin_data::InputId;
use livejoin_dataflow::StoredLayout;
use livejoin_disk::MemoryDisk;
use livejoin_progress::Version;
use livejoin_reader::{HeldRows, InputSource, LogReader, SnapshotId, SnapshotOutcome};
use livejoin_store::{
    BaseHandle, BaseVersion, HistoryId, HistoryPart, HistoryStart, Store, StoreConfig, StoreError, StoreEvent,
};

use crate::bases::find_surviving_version;
use crate::fetches::FetchId;

/// The loads that the log serves at a time. One that waits for an unavailable stream does not count.
const ACTIVE_LOAD_COUNT_MAX: usize = 32;
/// A history on disk is kept for this long after its last use.
const HISTORY_RETENTION: Duration = Duration::from_secs(5);
/// The store in memory sorts on the engine's thread, so its chunks are small.
const MEMORY_CHUNK_BYTES: usize = 2 << 20;

/// Where a history is stored.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Medium {
    Disk,
    Memory,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct HistoryKey {
    pub input: InputId,
    pub timeline: u32,
    pub medium: Medium,
}

pub(super) struct Waiter {
    pub position: u64,
    pub source: InputSource,
    pub layout: StoredLayout,
}

pub(super) enum HistoryOutcome {
    /// The input as of the waiter's position.
    Loaded(BaseHandle),
    Expired,
    /// The store could not write it.
    Failed,
}

#[derive(Default)]
struct WaiterGroup {
    waiters: BTreeMap<FetchId, Waiter>,
    /// Whether the last load was below the log's retention. The next one skips the older half of the waiters.
    has_expired: bool,
}

struct Load {
    key: HistoryKey,
    positions: RangeInclusive<u64>,
    layout: StoredLayout,
    base: Option<BaseHandle>,
}

struct RetainedHistory {
    history: BaseHandle,
    positions: RangeInclusive<u64>,
    layout: StoredLayout,
    /// `None` if it has been used since the last poll.
    expires_at: Option<Instant>,
}

pub(crate) struct Histories {
    memory_pool: MemoryPool,
    /// Each key is in `queue` or has a load.
    groups: BTreeMap<HistoryKey, WaiterGroup>,
    queue: VecDeque<HistoryKey>,
    /// Each has the number of its snapshot in the reader.
    loads: BTreeMap<HistoryId, Load>,
    /// The loads that the reader and the store may still work on.
    ended_loads: Vec<(HistoryId, Load)>,
    /// At most `ACTIVE_LOAD_COUNT_MAX`, the most recently loaded last.
    retained_histories: VecDeque<(HistoryKey, RetainedHistory)>,
    outcomes: VecDeque<(FetchId, HistoryKey, HistoryOutcome)>,
    memory_store: Option<Box<(Store, MemoryDisk)>>,
    /// Whether a store has been called since the last poll.
    is_poll_due: bool,
}

impl Histories {
    pub(super) fn new(memory_pool: MemoryPool) -> Self {
        let (groups, queue, loads, ended_loads, retained_histories, outcomes) = Default::default();
        Self {
            memory_pool,
            groups,
            queue,
            loads,
            ended_loads,
            retained_histories,
            outcomes,
            memory_store: None,
            is_poll_due: false,
        }
    }

    pub(super) fn add_waiter(&mut self, key: HistoryKey, fetch: FetchId, waiter: Waiter) {
        let is_covering = |(other_key, retained): &&mut (HistoryKey, RetainedHistory)| {
            *other_key == key
                && retained.positions.contains(&waiter.position)
                && waiter.layout.is_same(&retained.layout)
        };
        if let Some((_, retained)) = self.retained_histories.iter_mut().find(is_covering) {
            retained.expires_at = None;
            let history = retained.history.with_as_of(waiter.position);
            return self.outcomes.push_back((fetch, key, HistoryOutcome::Loaded(history)));
        }
        if !self.groups.contains_key(&key) {
            self.queue.push_back(key);
        }
        self.groups.entry(key).or_default().waiters.insert(fetch, waiter);
    }

    pub(super) fn remove_waiter(&mut self, key: HistoryKey, fetch: FetchId) {
        let Some(group) = self.groups.get_mut(&key) else { return };
        group.waiters.remove(&fetch);
        if group.waiters.is_empty()
            && let Some((&id, _)) = self.loads.iter().find(|(_, load)| load.key == key)
        {
            self.end_load(id, |_| HistoryOutcome::Failed);
        }
    }

    pub(super) fn pop_outcome(&mut self) -> Option<(FetchId, HistoryKey, HistoryOutcome)> {
        self.outcomes.pop_front()
    }

    pub(super) fn has_work(&self) -> bool {
        let has_jobs = self.memory_store.as_ref().is_some_and(|store| store.1.get_queued_job_count() > 0);
        self.is_poll_due || has_jobs || !self.outcomes.is_empty() || !self.ended_loads.is_empty()
    }

    pub(super) fn select_store<'a>(&'a mut self, medium: Medium, disk_store: Option<&'a mut Store>) -> &'a mut Store {
        self.is_poll_due = true;
        match medium {
            Medium::Disk => disk_store.expect("only an engine with a store uses the disk"),
            Medium::Memory => &mut self.memory_store.as_mut().expect("the first poll has opened it").0,
        }
    }

    /// Frees the retained histories that have expired, and all of them if memory is short.
    pub(super) fn expire_histories(&mut self, now: Instant) {
        self.retained_histories.retain_mut(|(_, retained)| {
            now < *retained.expires_at.get_or_insert(now + HISTORY_RETENTION)
                && self.memory_pool.has_room(Priority::Cache)
        });
    }

    /// Must precede `start_loads`.
    pub(super) fn poll_memory_store(&mut self, now: Instant) -> Vec<StoreEvent> {
        self.is_poll_due = false;
        let (store, disk) = &mut **self.memory_store.get_or_insert_with(|| Box::new(open_memory_store(now)));
        (0..disk.get_queued_job_count()).for_each(|_| disk.run_job(0));
        store.poll(now)
    }

    /// Returns the number of loads started.
    pub(super) fn start_loads(&mut self, reader: &mut LogReader, mut disk_store: Option<&mut Store>) -> u64 {
        for (id, load) in std::mem::take(&mut self.ended_loads) {
            reader.cancel_snapshot(SnapshotId(id.0));
            self.select_store(load.key.medium, disk_store.as_deref_mut()).cancel_history(id);
        }
        let previous_count = self.loads.len();
        while let Some(key) = self.queue.pop_front_if(|_| reader.list_active_snapshots().len() < ACTIVE_LOAD_COUNT_MAX)
        {
            let group = &self.groups[&key];
            let Some(Waiter { source, layout, .. }) = group.waiters.values().next() else {
                self.groups.remove(&key);
                continue;
            };
            let (source, layout) = (*source, layout.clone());
            let waiters =
                group.waiters.values().filter(|waiter| waiter.source == source && waiter.layout.is_same(&layout));
            let mut positions = Vec::from_iter(waiters.map(|waiter| waiter.position));
            positions.sort_unstable();
            let oldest = Version::new(key.timeline, positions[if group.has_expired { positions.len() / 2 } else { 0 }]);
            let newest = Version::new(key.timeline, positions[positions.len() - 1]);
            let store = self.select_store(key.medium, disk_store.as_deref_mut());
            let (base, held_rows) = find_base(store, reader, source, &layout, oldest..=newest).unzip();
            let snapshot = reader.read_snapshot_from_held_rows([(source, held_rows)], oldest, Some(newest.position));
            let id = HistoryId(snapshot.0);
            store.start_history(id, key.input, &layout);
            self.loads.insert(id, Load { key, positions: oldest.position..=newest.position, layout, base });
        }
        (self.loads.len() - previous_count) as u64
    }

    fn find_load(&self, snapshot: SnapshotId) -> Option<(HistoryId, &Load)> {
        self.loads.get_key_value(&HistoryId(snapshot.0)).map(|(id, load)| (*id, load))
    }

    pub fn add_part(&mut self, disk_store: Option<&mut Store>, snapshot: SnapshotId, kind: HistoryPart, part: Bytes) {
        let Some((id, &Load { key, .. })) = self.find_load(snapshot) else { return };
        if key.medium == Medium::Memory && !self.memory_pool.has_room(Priority::Update) {
            tracing::warn!(input = ?key.input, "resetting resumes whose rows fit neither on disk nor in memory");
            return self.end_load(id, |_| HistoryOutcome::Expired);
        }
        self.select_store(key.medium, disk_store).add_history_part(id, kind, part);
    }

    pub fn handle_snapshot_ended(
        &mut self,
        disk_store: Option<&mut Store>,
        snapshot: SnapshotId,
        outcome: SnapshotOutcome,
    ) {
        let Some((id, load)) = self.find_load(snapshot) else { return };
        let (key, position) = (load.key, *load.positions.start());
        let start = match outcome {
            SnapshotOutcome::Complete { .. } => Some(HistoryStart::Rows { position }),
            SnapshotOutcome::CaughtUp => load.base.clone().map(HistoryStart::Base),
            SnapshotOutcome::Expired => None,
        };
        self.groups.get_mut(&key).expect("a load has a group").has_expired = start.is_none();
        match start {
            Some(start) => self.select_store(key.medium, disk_store).finish_history(id, start),
            None => {
                self.loads.get_mut(&id).expect("found above").positions = 0..=position;
                self.end_load(id, |_| HistoryOutcome::Expired);
            }
        }
    }

    pub(super) fn finish_load(&mut self, id: HistoryId, result: Result<BaseHandle, StoreError>) {
        match result {
            Ok(history) => {
                self.retain_history(id, history.clone());
                self.end_load(id, |position| HistoryOutcome::Loaded(history.with_as_of(position)));
            }
            Err(cause) => {
                tracing::warn!(%cause, "cannot write past rows to disk: resuming in memory");
                self.end_load(id, |_| HistoryOutcome::Failed);
            }
        }
    }

    fn retain_history(&mut self, id: HistoryId, history: BaseHandle) {
        let Some(Load { key, positions, layout, .. }) = self.loads.get(&id).filter(|it| it.key.medium == Medium::Disk)
        else {
            return;
        };
        if self.retained_histories.len() == ACTIVE_LOAD_COUNT_MAX {
            self.retained_histories.pop_front();
        }
        let retained =
            RetainedHistory { history, positions: positions.clone(), layout: layout.clone(), expires_at: None };
        self.retained_histories.push_back((*key, retained));
    }

    /// Gives each waiter that the load covers the outcome for its position. The others get the next load.
    fn end_load(&mut self, id: HistoryId, create_outcome: impl Fn(u64) -> HistoryOutcome) {
        let Some(load) = self.loads.remove(&id) else { return };
        let waiters = &mut self.groups.get_mut(&load.key).expect("a load has a group").waiters;
        let is_covered = |_: &FetchId, waiter: &mut Waiter| {
            load.positions.contains(&waiter.position) && waiter.layout.is_same(&load.layout)
        };
        for (fetch, waiter) in waiters.extract_if(.., is_covered) {
            self.outcomes.push_back((fetch, load.key, create_outcome(waiter.position)));
        }
        self.queue.push_back(load.key);
        self.ended_loads.push((id, load));
    }
}

fn open_memory_store(now: Instant) -> (Store, MemoryDisk) {
    let disk = MemoryDisk::default();
    let config =
        StoreConfig { cache_bytes: MEMORY_CHUNK_BYTES, sorted_bytes_max: MEMORY_CHUNK_BYTES, ..StoreConfig::default() };
    let mut store = Store::new(Box::new(disk.clone()), config);
    store.open([0; 16]);
    while disk.get_queued_job_count() > 0 {
        disk.run_job(0);
        store.poll(now);
    }
    (store, disk)
}

/// Returns a base of `source` with the columns of `layout`, from which the changes of the log lead to all `versions`.
fn find_base(
    store: &Store,
    reader: &LogReader,
    source: InputSource,
    layout: &StoredLayout,
    versions: RangeInclusive<Version>,
) -> Option<(BaseHandle, HeldRows)> {
    if reader.get_log_state()?.timelines.is_discarded(*versions.end()) {
        return None;
    }
    let find_version = |base: &BaseVersion| find_surviving_version(reader, source, base);
    let is_in_history = |base: &BaseVersion| find_version(base).is_some();
    let (handle, base) = store.find_base(source.input, *versions.start(), &layout.list_columns(), is_in_history)?;
    let BaseVersion { version, proof, .. } = find_version(&base)?;
    Some((handle, HeldRows { version, proof: proof? }))
}
