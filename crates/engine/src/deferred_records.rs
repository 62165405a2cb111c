//! The records of the partitions in which the engine has only standbys.
//!
//! Such a record costs no more than its queueing until the standbys are due and the engine has time for them. A partition's
//! records are then applied together, just before its plans read them. Meanwhile the frontier of each input stays below its
//! first deferred record. No served view reads such an input, so that frontier is never published.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use livejoin_data::{InputId, PartitionId, StreamId, TableId};
use livejoin_progress::{Frontier, Version};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::backlog::VersionRange;

pub(crate) struct DeferredRecord {
    pub range: VersionRange,
    /// `None` for a rewind.
    pub changes: Option<Bytes>,
}

impl DeferredRecord {
    pub fn get_bytes(&self) -> usize {
        size_of::<Self>() + self.changes.as_ref().map_or(0, Bytes::len)
    }
}

/// The records of one stream, oldest first.
pub(crate) struct DeferredStream {
    pub table: TableId,
    /// Below all `records`. It advances only once the due records of the whole partition are applied, so that its plans
    /// apply them as one.
    frontier: Option<Frontier>,
    pub records: VecDeque<DeferredRecord>,
}

struct DeferredPartition {
    /// Its key in `DeferredRecords::order`. Usually the version of its oldest record.
    version: Version,
    /// The records through this version are due with its next turn.
    expedited_version: Version,
    streams: SmallVec<[DeferredStream; 4]>,
}

#[derive(Default)]
pub(crate) struct DeferredRecords {
    partitions: FxHashMap<PartitionId, DeferredPartition>,
    /// The partitions, the one that has waited longest first.
    order: BTreeSet<(Version, PartitionId)>,
    byte_count: usize,
}

impl DeferredRecords {
    pub fn get_bytes(&self) -> usize {
        self.byte_count
    }

    pub fn has_partition(&self, partition: PartitionId) -> bool {
        self.partitions.contains_key(&partition)
    }

    /// Returns a frontier below the deferred records of `input`, if it has any.
    #[inline]
    pub fn find_frontier(&self, input: InputId) -> Option<Frontier> {
        self.find_stream(input)?.frontier
    }

    pub fn has_record_below(&self, input: InputId, version: Version) -> bool {
        self.find_stream(input).and_then(|it| it.records.front()).is_some_and(|record| record.range.version < version)
    }

    #[inline]
    fn find_stream(&self, input: InputId) -> Option<&DeferredStream> {
        let InputId::Stream(StreamId { table, partition }) = input else { return None };
        self.partitions.get(&partition)?.streams.iter().find(|stream| stream.table == table)
    }

    /// A partition without deferred records waits from `version` on.
    #[inline]
    pub fn add_record(&mut self, StreamId { table, partition }: StreamId, record: DeferredRecord, version: Version) {
        self.byte_count += record.get_bytes();
        let DeferredPartition { streams, .. } = self.partitions.entry(partition).or_insert_with(|| {
            self.order.insert((version, partition));
            DeferredPartition { version, expedited_version: Version::INITIAL, streams: SmallVec::new() }
        });
        let frontier = Frontier::after(record.range.previous);
        match streams.iter_mut().find(|stream| stream.table == table) {
            Some(stream) => {
                stream.frontier.get_or_insert(frontier);
                stream.records.push_back(record);
            }
            None => streams.push(DeferredStream { table, frontier: Some(frontier), records: [record].into() }),
        }
    }

    /// Makes the records of `partition` through `record_version` due as soon as those through `due_version` are.
    pub fn expedite_records(&mut self, partition: PartitionId, record_version: Version, due_version: Version) {
        let Some(state) = self.partitions.get_mut(&partition) else { return };
        state.expedited_version = state.expedited_version.max(record_version);
        if due_version < state.version {
            self.order.remove(&(std::mem::replace(&mut state.version, due_version), partition));
            self.order.insert((due_version, partition));
        }
    }

    /// Yields the partitions that have waited since before `version`, the longest wait first.
    pub fn iter_partitions_below(&self, version: Version) -> impl Iterator<Item = PartitionId> {
        self.order.iter().take_while(move |entry| entry.0 < version).map(|entry| entry.1)
    }

    /// Returns the partition that has waited longest, if that is since `version` or earlier.
    pub fn find_due_partition(&self, version: Version) -> Option<PartitionId> {
        self.order.first().filter(|entry| entry.0 <= version).map(|entry| entry.1)
    }

    /// Returns the next record that is expedited, or at or below `version`. It takes all those of a stream and of a partition before the next one.
    pub fn pop_record_through(&mut self, version: Version) -> Option<(InputId, DeferredRecord)> {
        loop {
            let partition = self.find_due_partition(version)?;
            let state = self.partitions.get_mut(&partition).expect("a partition in `order` exists");
            let due_version = version.max(state.expedited_version);
            for DeferredStream { table, records, .. } in &mut state.streams {
                if let Some(record) = records.pop_front_if(|record| record.range.version <= due_version) {
                    self.byte_count -= record.get_bytes();
                    return Some((InputId::Stream(StreamId { table: *table, partition }), record));
                }
            }
            self.order.pop_first();
            for stream in &mut state.streams {
                stream.frontier = stream.records.front().map(|record| Frontier::after(record.range.previous));
            }
            match state.streams.iter().filter_map(|stream| Some(stream.records.front()?.range.version)).min() {
                Some(oldest_version) => {
                    state.version = oldest_version;
                    self.order.insert((oldest_version, partition));
                }
                None => _ = self.partitions.remove(&partition),
            }
        }
    }

    pub fn take_partition(&mut self, partition: PartitionId) -> SmallVec<[DeferredStream; 4]> {
        let Some(DeferredPartition { version, streams, .. }) = self.partitions.remove(&partition) else {
            return SmallVec::new();
        };
        self.order.remove(&(version, partition));
        self.byte_count -= streams.iter().flat_map(|it| &it.records).map(DeferredRecord::get_bytes).sum::<usize>();
        streams
    }

    pub fn remove_input(&mut self, input: InputId) {
        let InputId::Stream(StreamId { table, partition }) = input else { return };
        let streams = self.partitions.get_mut(&partition).into_iter().flat_map(|state| &mut state.streams);
        for stream in streams.filter(|stream| stream.table == table) {
            stream.frontier = None;
            self.byte_count -= stream.records.drain(..).map(|record| record.get_bytes()).sum::<usize>();
        }
    }
}
