//! Fetches of parts that are on disk.

use std::collections::BTreeSet;

use livejoin_data::{Change, append_change};
use livejoin_log::{LogConfig, LogMetrics};
use livejoin_protocol::Message;
use livejoin_protocol::reader::{ReaderRequest, ReaderResponse};
use livejoin_protocol::record::{LogTopology, Part};

use crate::STREAM;
use crate::driver::{CLIENT_LINK, Driver};

#[test]
fn bound_each_answer_by_the_actual_size_of_its_parts() {
    let directory = tempfile::tempdir().unwrap();
    let topology = LogTopology { servers: vec!["127.0.0.1:1".to_owned()], shard_count: 4 };
    let config = LogConfig { flush_bytes: 1 << 20, ..LogConfig::new(topology, 0) };
    let mut driver = Driver::start(directory.path(), config, LogMetrics::default()).unwrap();
    let mut expected_ids = BTreeSet::new();
    for key in 0..30 {
        let (position, mut changes) = (driver.head.version.position + 1, Vec::new());
        append_change(&mut changes, Change { position, key: &[key], row: Some(&vec![key; 900_000]) });
        driver.commit_changes([(STREAM, changes.clone())]);
        let part = Part { record_index: driver.head.index, stream: STREAM, changes: changes.into() };
        expected_ids.insert(part.compute_id());
    }
    driver.send_request(CLIENT_LINK, ReaderRequest::FetchParts { ids: expected_ids.iter().copied().collect() });
    while !expected_ids.is_empty() {
        let Message::ReaderResponse(ReaderResponse::FetchedParts { parts, unavailable, expired }) =
            driver.receive_response()
        else {
            panic!("expected FetchedParts");
        };
        assert_eq!((unavailable, expired), (vec![], vec![]));
        let byte_count: usize = parts.iter().map(|part| part.changes.len()).sum();
        assert!(byte_count <= 2 << 20, "one answer has {byte_count} bytes");
        assert!(parts.iter().all(|part| expected_ids.remove(&part.compute_id())));
    }
}
