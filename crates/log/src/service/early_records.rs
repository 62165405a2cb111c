//! The records that a leader holds until the replicas of their parts report a write quorum to it directly.
//!
//! That saves one hop over waiting for the writer's `Append`, which still follows, so anything here may be dropped. A
//! report names its parts by a digest of their content, and counts only while the link that carried it is open: a
//! server that loses its disk replaces that link before it is ready again.

use std::collections::BTreeMap;

use livejoin_cluster::LinkId;
use livejoin_data::StreamId;
use livejoin_protocol::record::{LogTopology, PartEntry, Record, RecordBody, RecordPoint};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Records and reports that are further above the end of the leader's log are ignored.
const RECORD_COUNT_MAX: u64 = 64;

/// Returns a digest of a set of parts that does not depend on their order.
pub fn add_to_digest(digest: u64, stream: StreamId, checksum: u64) -> u64 {
    let stream = u64::from(stream.table.0) << 32 | u64::from(stream.partition.0);
    digest.wrapping_add(xxh3_64_with_seed(&checksum.to_le_bytes(), stream))
}

/// A server's statement that some parts of one record are durable on it.
#[derive(Clone, Copy)]
pub struct PartReport {
    pub server_index: usize,
    /// `None` for the leader's own report.
    pub link: Option<LinkId>,
    pub record_index: u64,
    pub digest: u64,
}

struct EarlyRecord {
    record: Record,
    shards: Vec<u32>,
    /// The digest of each server's share of the parts.
    expected_digests: Vec<u64>,
}

#[derive(Default)]
pub struct EarlyRecords {
    records: BTreeMap<u64, EarlyRecord>,
    /// By record index and server index.
    reports: BTreeMap<(u64, usize), PartReport>,
}

fn is_within_window(record_index: u64, tail_index: u64) -> bool {
    record_index > tail_index && record_index - tail_index <= RECORD_COUNT_MAX
}

impl EarlyRecords {
    pub fn add_record(&mut self, record: Record, topology: &LogTopology, tail_index: u64) {
        let record_index = record.previous.index.saturating_add(1);
        let RecordBody::Commits(entries) = &record.body else { return };
        if !is_within_window(record_index, tail_index) {
            return;
        }
        let mut shard_digests = vec![None; topology.shard_count as usize];
        for &PartEntry { stream, checksum } in entries {
            let digest = shard_digests[topology.get_shard(stream) as usize].get_or_insert(0);
            *digest = add_to_digest(*digest, stream, checksum);
        }
        let (mut shards, mut expected_digests) = (Vec::new(), vec![0_u64; topology.servers.len()]);
        for (shard, digest) in (0..).zip(shard_digests).filter_map(|(shard, digest)| Some((shard, digest?))) {
            shards.push(shard);
            for server_index in topology.get_replicas(shard) {
                expected_digests[server_index] = expected_digests[server_index].wrapping_add(digest);
            }
        }
        self.records.insert(record_index, EarlyRecord { record, shards, expected_digests });
    }

    pub fn add_report(&mut self, report: PartReport, tail_index: u64) {
        if is_within_window(report.record_index, tail_index) {
            self.reports.insert((report.record_index, report.server_index), report);
        }
    }

    pub fn handle_link_closed(&mut self, link: LinkId) {
        self.reports.retain(|_, report| report.link != Some(link));
    }

    /// Returns the record that follows `tail`, if every shard that it touches has a write quorum.
    pub fn take_stored_record(&mut self, topology: &LogTopology, tail: RecordPoint) -> Option<Record> {
        while self.records.first_entry().filter(|entry| *entry.key() <= tail.index).map(|it| it.remove()).is_some() {}
        while self.reports.first_entry().filter(|entry| entry.key().0 <= tail.index).map(|it| it.remove()).is_some() {}
        let record_index = tail.index + 1;
        let EarlyRecord { record, shards, expected_digests } = self.records.get(&record_index)?;
        let is_stored = |server_index: &usize| {
            let report = self.reports.get(&(record_index, *server_index));
            report.is_some_and(|report| report.digest == expected_digests[*server_index])
        };
        let has_quorum =
            |shard: &u32| topology.get_replicas(*shard).filter(is_stored).count() >= topology.get_write_quorum();
        let is_due = record.previous == tail && shards.iter().all(has_quorum);
        is_due.then(|| self.records.remove(&record_index).expect("the record was just found").record)
    }
}

#[cfg(test)]
mod tests {
    use livejoin_data::{PartitionId, TableId};
    use livejoin_progress::Version;

    use super::*;

    /// Returns whether a record with one part on servers 0 to 2 and one on servers 2 to 4 is released after `reports`,
    /// which are a server and the indexes of its parts, and after the links of `restarted_servers` have closed.
    fn is_released(reports: &[(usize, &[usize])], restarted_servers: &[u64]) -> bool {
        let topology = LogTopology { servers: (0..5).map(|index| index.to_string()).collect(), shard_count: 5 };
        let entries = [(0, 7), (2, 7), (0, 8)].map(|(partition, checksum)| PartEntry {
            stream: StreamId { table: TableId(0), partition: PartitionId(partition) },
            checksum,
        });
        let (previous, body) = (RecordPoint::ORIGIN, RecordBody::Commits(entries[..2].to_vec()));
        let mut early_records = EarlyRecords::default();
        for &(server_index, parts) in reports {
            let digest = parts.iter().fold(0, |sum, &it| add_to_digest(sum, entries[it].stream, entries[it].checksum));
            let link = Some(LinkId(server_index as u64));
            early_records.add_report(PartReport { server_index, link, record_index: 1, digest }, 0);
        }
        let record = Record { writer_epoch: 1, previous, version: Version::new(1, 1), unix_time_us: 0, body };
        early_records.add_record(record, &topology, 0);
        restarted_servers.iter().for_each(|&index| early_records.handle_link_closed(LinkId(index)));
        early_records.take_stored_record(&topology, previous).is_some()
    }

    #[test]
    fn release_a_record_only_with_two_current_copies_of_every_part() {
        assert!(is_released(&[(0, &[0]), (2, &[1, 0]), (4, &[1])], &[1]));
        assert!(!is_released(&[(0, &[0]), (1, &[0]), (4, &[1])], &[]), "one shard has one copy");
        assert!(!is_released(&[(0, &[0]), (2, &[0]), (4, &[1])], &[]), "server 2 has half of its share");
        assert!(!is_released(&[(0, &[2]), (2, &[0, 1]), (4, &[1])], &[]), "server 0 has another writer's part");
        assert!(!is_released(&[(0, &[0]), (2, &[0, 1]), (4, &[1])], &[4]), "server 4 may have lost its disk");
    }
}
