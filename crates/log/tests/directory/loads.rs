//! Loads that take many disk jobs.

use livejoin_data::{Change, append_change};
use livejoin_log::LogMetrics;
use livejoin_protocol::reader::ReaderRequest;
use livejoin_protocol::record::RecordPoint;

use crate::driver::CLIENT_LINK;
use crate::{STREAM, start_driver};

#[test]
fn stop_a_load_that_is_cancelled_while_its_job_runs() {
    const ROW_COUNT: u8 = 20;
    let directory = tempfile::tempdir().unwrap();
    let mut driver = start_driver(directory.path(), LogMetrics::default()).unwrap();
    for key in 0..ROW_COUNT {
        let (position, mut changes) = (driver.head.version.position + 1, Vec::new());
        append_change(&mut changes, Change { position, key: &[key], row: Some(&vec![key; 100_000]) });
        driver.commit_changes([(STREAM, changes)]);
    }
    let RecordPoint { index: record_index, version: as_of, .. } = driver.head;
    let (request_id, streams) = (2, vec![STREAM]);
    let request = ReaderRequest::LoadStreams { request_id, streams, as_of, changes_through: None, record_index };
    driver.send_request(CLIENT_LINK, request);
    // This submits the first job. Only the next poll takes its result.
    driver.poll_server();
    driver.send_request(CLIENT_LINK, ReaderRequest::CancelLoad { request_id });

    let mut received_row_count = 0;
    driver.load_streams(vec![STREAM], |_, _| received_row_count += 1);
    assert_eq!(received_row_count, ROW_COUNT);
}
