//! Counts the work of loads, merges and reads.

use std::time::Duration;

use bytes::Bytes;
use livejoin_data::{ChangeReader, InputId, PartitionId, StreamId};
use livejoin_store::{StoreConfig, StoreEvent};
use rand::prelude::*;

use crate::driver::*;

const ROW_COUNT: i64 = 100_000;

fn start_large_store(query: &str) -> Driver {
    let mut driver = Driver::new(StoreConfig::default());
    driver.load_rows(&create_layout(&[query]), encode_items(0..ROW_COUNT, "title"));
    driver
}

#[test]
fn write_no_file_for_an_empty_input() {
    let mut driver = Driver::new(StoreConfig::default());
    let layout = create_layout(&[BY_LIST]);
    driver.disk.set_full(true);
    assert!(matches!(driver.load_rows(&layout, Vec::new())[..], [StoreEvent::Loaded { .. }]));
    assert_eq!(driver.read_rows(driver.create_request(&layout.get_primary_index(), 5, 1)), [0u8; 0]);
    assert_eq!(driver.list_run_files(), [""; 0]);
}

#[test]
fn merge_a_change_without_reading_or_writing_the_base() {
    let mut driver = start_large_store(BY_LIST);
    let metrics = driver.config.metrics.clone();
    let written_bytes = metrics.written_bytes.get();
    driver.merge_changes(encode_items([5], "new"), 2);
    assert!(metrics.written_bytes.get() - written_bytes < 100);
    assert_eq!(metrics.read_bytes.get(), 0);
}

#[test]
fn rewrite_each_change_a_bounded_number_of_times() {
    let mut driver = start_large_store(BY_LIST);
    let loaded_bytes = driver.config.metrics.written_bytes.get();
    for start in (0..ROW_COUNT).step_by(200) {
        driver.merge_changes(encode_items((start..start + 200).map(|id| id * 7919 % ROW_COUNT), "other"), 2);
    }
    let ratio = driver.config.metrics.written_bytes.get() / loaded_bytes;
    assert!(ratio <= 25, "changing every row once wrote the base {ratio} times");
}

#[test]
fn read_few_bytes_for_neighboring_keys_in_separate_requests() {
    let mut driver = start_large_store(BY_LIST);
    let index = &create_layout(&[BY_LIST]).list_indexes()[0];
    (5000..5080).for_each(|list_id| driver.store.read(driver.create_request(index, list_id * 10, 100)));
    assert_eq!(driver.run_jobs().len(), 80);
    let read_bytes = driver.config.metrics.read_bytes.get();
    assert!(read_bytes <= 128 << 10, "{read_bytes} bytes");
}

#[test]
fn read_neighboring_keys_with_one_system_call() {
    let mut driver = start_large_store(BY_LIST);
    let index = &create_layout(&[BY_LIST]).list_indexes()[0];
    let mut request = driver.create_request(index, 50_000, 100);
    request.starts.extend((5001..5080).flat_map(|list_id| driver.create_request(index, list_id * 10, 100).starts));
    assert_eq!(ChangeReader::new(&driver.read_rows(request.clone())).count(), 800);
    let inner_read_count = driver.config.metrics.block_reads.get();
    assert!(inner_read_count <= 6, "{inner_read_count} reads with a cold cache");
    driver.read_rows(request);
    assert!(driver.config.metrics.block_reads.get() - inner_read_count <= 2);
}

/// Returns the bytes that reads of `list_ids` fetch, one request each, once the inner blocks are cached.
fn count_read_bytes(driver: &mut Driver, list_ids: impl Iterator<Item = i64> + Clone) -> u64 {
    let index = &create_layout(&[BY_LIST]).list_indexes()[0];
    let [previous_bytes, bytes] = [(); 2].map(|()| {
        list_ids.clone().for_each(|list_id| _ = driver.read_rows(driver.create_request(index, list_id * 10, 100)));
        driver.config.metrics.read_bytes.get()
    });
    bytes - previous_bytes
}

#[test]
fn read_one_small_leaf_for_a_small_key() {
    let mut driver = start_large_store(BY_LIST);
    let bytes = count_read_bytes(&mut driver, (0..100).map(|step| step * 97));
    assert!((100 * 300..100 * 2048).contains(&bytes), "{bytes} bytes for 100 keys");
}

#[test]
fn skip_the_leaves_that_lack_a_key() {
    let mut driver = Driver::new(StoreConfig::default());
    driver.load_rows(&create_layout(&[BY_LIST]), encode_items((0..ROW_COUNT).filter(|id| id / 10 % 2 == 0), "title"));
    let bytes = count_read_bytes(&mut driver, (0..100).map(|step| step * 98 + 1));
    assert!(bytes < 10 * 2048, "{bytes} bytes for 100 absent keys");
}

#[test]
fn store_rows_once_for_indexes_with_the_same_small_keys() {
    let count_bytes = |queries: &[&str], list_row_count: i64| {
        let mut rows = Vec::new();
        (0..10_000)
            .for_each(|id| Item { id, list_id: id / list_row_count, rank: id, title: "a" }.append_put(&mut rows));
        let mut driver = Driver::new(StoreConfig::default());
        driver.load_rows(&create_layout(queries), rows);
        driver.config.metrics.disk_bytes.get()
    };
    assert_eq!(count_bytes(&[BY_LIST, BY_TITLE], 10), count_bytes(&[BY_LIST], 10));
    assert!(count_bytes(&[BY_LIST, BY_TITLE], 5000) > count_bytes(&[BY_LIST], 5000) * 3 / 2);
}

#[test]
fn charge_an_input_each_of_its_files_once() {
    let mut rows = Vec::new();
    (0..1000).for_each(|id| Item { id, list_id: id / 10, rank: id, title: "a" }.append_put(&mut rows));
    let mut driver = Driver::new(StoreConfig::default());
    driver.load_rows(&create_layout(&[BY_LIST, BY_TITLE, BY_RANK]), rows);
    assert_eq!(driver.store.get_disk_bytes(driver.input), driver.config.metrics.disk_bytes.get() as u64);
}

#[test]
fn compact_deleted_rows_that_reads_keep_skipping() {
    let mut driver = start_large_store(BY_RANK);
    let mut deletes = Vec::new();
    (ROW_COUNT * 9 / 10..ROW_COUNT).for_each(|id| append_delete(&mut deletes, id));
    driver.merge_changes(deletes, 2);
    assert_eq!(driver.config.metrics.compactions.get(), 0);
    let request = driver.create_request(&create_layout(&[BY_RANK]).list_indexes()[0], 0, 1);
    for _ in 0..200 {
        assert_eq!(driver.read_rows(request.clone()), encode_items([ROW_COUNT * 9 / 10 - 1], "title"));
    }
    assert_eq!(driver.config.metrics.compactions.get(), 1);
}

#[test]
fn write_the_rows_of_many_unfinished_loads() {
    let mut driver = Driver::new(StoreConfig { sorted_bytes_max: 10_000, ..StoreConfig::default() });
    let layout = create_layout(&[BY_LIST]);
    let rows = Bytes::from(encode_items(0..100, "title"));
    for partition in 0..100 {
        let input = InputId::Stream(StreamId { table: driver.input.get_table(), partition: PartitionId(partition) });
        driver.store.start_load(input, &layout);
        driver.store.add_rows(input, rows.clone());
    }
    assert!(driver.store.get_queued_bytes() >= 100 * rows.len() - 20_000);
    driver.run_jobs();
    assert_eq!(driver.store.get_queued_bytes(), 0);
}

#[test]
fn answer_a_read_of_cached_blocks_without_a_job() {
    let mut driver = start_large_store(BY_LIST);
    let request = driver.create_request(&create_layout(&[BY_LIST]).list_indexes()[0], 5, 10);
    driver.store.read(request.clone());
    assert!(driver.store.poll(driver.now).is_empty());
    let Some(StoreEvent::Read { response: expected, .. }) = driver.run_jobs().pop() else { panic!("no answer") };

    driver.disk.set_files_cached(true);
    driver.store.read(request);
    let Some(StoreEvent::Read { response, .. }) = driver.store.poll(driver.now).pop() else { panic!("no answer") };
    assert_eq!((response.rows, driver.disk.get_queued_job_count()), (expected.rows, 0));
}

#[test]
fn answer_a_burst_of_cached_reads_in_bounded_polls_without_a_job() {
    let mut driver = start_large_store(BY_LIST);
    driver.disk.set_files_cached(true);
    let index = &create_layout(&[BY_LIST]).list_indexes()[0];
    (0..1000).for_each(|step| driver.store.read(driver.create_request(index, step * ROW_COUNT / 1000, 10)));
    let mut row_counts = Vec::new();
    while row_counts.len() < 1000 {
        let previous_bytes = driver.config.metrics.read_bytes.get();
        let events = driver.store.poll(driver.now);
        let read_bytes = driver.config.metrics.read_bytes.get() - previous_bytes;
        assert!(read_bytes <= 256 << 10, "{read_bytes} bytes in one poll");
        assert!((1..150).contains(&events.len()), "{} answers in one poll", events.len());
        row_counts.extend(events.into_iter().map(|event| match event {
            StoreEvent::Read { response, .. } => ChangeReader::new(&response.rows).count(),
            _ => panic!("expected only answers"),
        }));
        assert_eq!(driver.store.get_next_deadline() == Some(driver.now), row_counts.len() < 1000);
    }
    assert_eq!((row_counts, driver.disk.get_queued_job_count()), (vec![10; 1000], 0));
}

#[test]
fn leave_a_read_that_skips_many_rows_to_a_job() {
    let mut driver = start_large_store(BY_RANK);
    let mut deletes = Vec::new();
    (ROW_COUNT * 9 / 10..ROW_COUNT).for_each(|id| append_delete(&mut deletes, id));
    driver.merge_changes(deletes, 2);
    driver.disk.set_files_cached(true);
    let request = driver.create_request(&create_layout(&[BY_RANK]).list_indexes()[0], 0, 1);
    driver.read_rows(request.clone());
    driver.store.read(request);
    assert!(driver.store.poll(driver.now).is_empty());
    assert!(matches!(driver.run_jobs()[..], [StoreEvent::Read { .. }]));
}

#[test]
fn keep_no_ids_in_memory_for_the_new_rows_of_a_large_merge() {
    let mut driver = Driver::new(StoreConfig { cache_bytes: 1, sorted_bytes_max: 100_000, ..StoreConfig::default() });
    let layout = create_layout(&[BY_LIST]);
    driver.load_rows(&layout, encode_items(0..ROW_COUNT, "title"));
    driver.merge_changes(encode_items(ROW_COUNT - 10..ROW_COUNT + 20_000, "new"), 2);
    driver.read_rows(driver.create_request(&layout.list_indexes()[0], 5, 1));
    let memory_bytes = driver.store.get_memory_bytes();
    assert!((10 * size_of::<u64>()..1000).contains(&memory_bytes), "{memory_bytes}");
}

#[test]
fn start_an_urgent_read_ahead_of_a_backlog() {
    let mut driver = start_large_store(BY_LIST);
    let index = &create_layout(&[BY_LIST]).list_indexes()[0];
    (0..20_000).for_each(|id| driver.store.read(driver.create_request(index, id, 1)));
    let mut urgent_request = driver.create_request(index, ROW_COUNT - 1, 1);
    urgent_request.is_urgent = true;
    driver.store.read(urgent_request);
    driver.store.poll(driver.now);
    driver.disk.run_job(0);
    let events = driver.store.poll(driver.now);
    assert!(matches!(&events[0], StoreEvent::Read { request, .. } if request.is_urgent));
    assert_eq!(events.len() + driver.run_for(Duration::from_secs(1)).len(), 20_001);
}

#[test]
fn start_an_urgent_read_ahead_of_submitted_jobs() {
    let mut driver = start_large_store(BY_LIST);
    let index = &create_layout(&[BY_LIST]).list_indexes()[0];
    (0..500).for_each(|id| driver.store.read(driver.create_request(index, id, 1)));
    driver.store.poll(driver.now);
    let mut urgent_request = driver.create_request(index, ROW_COUNT - 1, 1);
    urgent_request.is_urgent = true;
    driver.store.read(urgent_request);
    driver.store.poll(driver.now);
    driver.disk.run_job(0);
    assert!(matches!(&driver.store.poll(driver.now)[..], [StoreEvent::Read { request, .. }] if request.is_urgent));
}

#[test]
fn read_by_primary_key_without_building_an_index() {
    for row_count in [1000, ROW_COUNT] {
        let mut driver = Driver::new(StoreConfig::default());
        let layout = create_layout(&[BY_LIST]);
        driver.load_rows(&layout, encode_items(0..row_count, "title"));
        driver.merge_changes(encode_items([7], "new"), 2);
        let metrics = driver.config.metrics.clone();
        let (read_bytes, written_bytes) = (metrics.read_bytes.get(), metrics.written_bytes.get());
        let index = layout.get_primary_index();
        assert_eq!(driver.read_rows(driver.create_request(&index, 777, 1)), encode_items([777], "title"));
        assert!(metrics.read_bytes.get() - read_bytes < 64 << 10);
        assert_eq!(driver.read_rows(driver.create_request(&index, 7, 1)), encode_items([7], "new"));
        assert_eq!(driver.read_rows(driver.create_request(&index, ROW_COUNT, 1)), [0u8; 0]);
        assert_eq!((metrics.index_builds.get(), metrics.written_bytes.get()), (0, written_bytes));
    }
}

#[test]
fn compress_text_and_never_enlarge_rows() {
    let random = &mut StdRng::seed_from_u64(1);
    let words = ["login ", "fails ", "after ", "the ", "upgrade ", "of ", "browser "];
    let texts = Vec::from_iter((0..5000).map(|_| String::from_iter((0..40).map(|_| *words.choose(random).unwrap()))));
    // The symbol table, which is computed from the first rows, has no symbol for the characters of the later ones.
    let mixed_texts =
        [&texts[..1000], &texts[1000..].iter().map(|text| text.to_uppercase()).collect::<Vec<_>>()].concat();
    for (titles, ratio_max) in [(texts, 0.5), (mixed_texts, 1.0)] {
        let mut rows = Vec::new();
        (0..).zip(&titles).for_each(|(id, title)| Item { id, list_id: id, rank: id, title }.append_put(&mut rows));
        let [compressed_bytes, plain_bytes] = [2048, u64::MAX].map(|compressed_row_count_min| {
            let mut driver = Driver::new(StoreConfig { compressed_row_count_min, ..StoreConfig::default() });
            let layout = create_layout(&[BY_LIST]);
            driver.load_rows(&layout, rows.clone());
            let index = &layout.list_indexes()[0];
            let read_rows = (0..5000).flat_map(|id| driver.read_rows(driver.create_request(index, id * 10, 1)));
            assert!(Vec::from_iter(read_rows) == rows);
            driver.config.metrics.disk_bytes.get() as f64
        });
        assert!(compressed_bytes <= plain_bytes * ratio_max, "{compressed_bytes} of {plain_bytes} bytes");
    }
}

#[test]
#[should_panic(expected = "T1202: JSON documents take more disk space than in blocks compressed with LZ4")]
fn store_json_documents_as_compactly_as_lz4_blocks() {
    let random = &mut StdRng::seed_from_u64(1);
    let prose = "Login fails after the upgrade of the browser, because the session cookie is no longer sent with a \
        redirect. To reproduce it, open a private window, enter any valid password, and wait for the dashboard. The \
        expected page has a list of projects; instead, the form appears again without an error message.";
    let mut create_paragraph = |_| {
        let text = &prose[random.random_range(0..prose.len() - 25)..][..25];
        let attributes = r#""type":"paragraph","attrs":{"textAlign":"left","indent":0}"#;
        format!(r#"{{{attributes},"content":[{{"type":"text","marks":[],"text":"{text}"}}]}}"#)
    };
    let mut rows = Vec::new();
    for id in 0..5000 {
        let paragraphs = Vec::from_iter((0..4).map(&mut create_paragraph)).join(",");
        let title = &format!(r#"{{"type":"doc","content":[{paragraphs}]}}"#);
        Item { id, list_id: id, rank: id, title }.append_put(&mut rows);
    }
    // `540a432` compressed blocks of this size.
    let expected_bytes: usize = rows.chunks(16 << 10).map(|block| lz4_flex::block::compress(block).len()).sum();
    let [primary_index_bytes, total_bytes] = [create_layout(&[]), create_layout(&[BY_LIST])].map(|layout| {
        let mut driver = Driver::new(StoreConfig::default());
        driver.load_rows(&layout, rows.clone());
        driver.config.metrics.disk_bytes.get() as usize
    });
    // The primary index has no titles.
    let byte_count = total_bytes - primary_index_bytes;
    assert!(
        byte_count <= expected_bytes * 5 / 4,
        "T1202: JSON documents take more disk space than in blocks compressed with LZ4: {byte_count} bytes, \
         against {expected_bytes}"
    );
}
