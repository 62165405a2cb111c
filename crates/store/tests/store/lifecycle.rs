//! Which bases a store keeps, finds again and discards.

use std::time::{Duration, Instant};

use livejoin_data::ChangeReader;
use livejoin_disk::FileSystem;
use livejoin_progress::{Version, VersionProof};
use livejoin_store::{BaseVersion, Store, StoreConfig, StoreEvent, open_directory};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::driver::*;

const SECOND: Duration = Duration::from_secs(1);

/// Returns a store whose manifest lists 100 rows.
fn start_loaded_store() -> Driver {
    let mut driver = Driver::new(StoreConfig::default());
    assert!(matches!(
        driver.load_rows(&create_layout(&[BY_LIST]), encode_items(0..100, "a"))[..],
        [StoreEvent::Loaded { .. }]
    ));
    driver.run_for(2 * SECOND);
    driver
}

#[test]
fn read_a_base_after_a_restart_without_writing_it_again() {
    let mut driver = start_loaded_store();
    driver.merge_changes(encode_items([5], "b"), 9);
    driver.run_for(2 * SECOND);
    let written_bytes = driver.config.metrics.written_bytes.get();
    assert_eq!(driver.restart(IDENTITY), [(driver.input, create_version(9))]);
    let layout = create_layout(&[BY_LIST]);
    assert_eq!(driver.store.set_layout(driver.input, &layout), Some(create_version(9)));
    let rows = driver.read_rows(driver.create_request(&layout.list_indexes()[0], 5, 100));
    assert_eq!(ChangeReader::new(&rows).count(), 10);
    assert_eq!(driver.config.metrics.written_bytes.get(), written_bytes);
    let old_base = driver.store.find_base(driver.input, Version::new(1, 8), &[], |_| true).unwrap();
    assert_eq!(old_base.1, create_version(1));
}

#[test]
fn continue_from_the_newest_base_with_a_proof() {
    let mut driver = start_loaded_store();
    let proof = Some(VersionProof { epoch_id: 0, record_index_min: 0 });
    let proven_version = BaseVersion { proof, ..create_version(5) };
    driver.store.merge(driver.input, vec![encode_items([5], "b").into()], proven_version);
    driver.run_for(45 * SECOND);
    driver.merge_changes(encode_items([5], "c"), 9);
    driver.run_for(2 * SECOND);
    assert_eq!(driver.restart(IDENTITY), [(driver.input, proven_version)]);
}

#[test]
fn delete_the_files_of_another_log() {
    let mut driver = start_loaded_store();
    assert_eq!(driver.restart([8; 16]), []);
    driver.run_for(2 * SECOND);
    assert_eq!(driver.list_run_files(), [""; 0]);
}

#[test]
fn remove_all_inputs_when_the_log_changes() {
    let mut driver = start_loaded_store();
    driver.store.open([8; 16]);
    assert!(matches!(&driver.run_for(2 * SECOND)[..], [StoreEvent::Opened { bases, .. }] if bases.is_empty()));
    assert_eq!(driver.list_run_files(), [""; 0]);
    driver.load_rows(&create_layout(&[BY_LIST]), encode_items(0..3, "b"));
    driver.run_for(2 * SECOND);
    assert_eq!(driver.restart([8; 16]).len(), 1);
}

#[test]
fn delete_the_files_of_another_format_version() {
    let mut driver = start_loaded_store();
    driver.disk.write_range("manifest", 4, &1u32.to_le_bytes()).unwrap();
    assert_eq!(driver.restart(IDENTITY), []);
    driver.run_for(2 * SECOND);
    assert_eq!(driver.list_run_files(), [""; 0]);
}

#[test]
fn adopt_the_files_of_format_version_2() {
    let mut driver = start_loaded_store();
    // The header has 24 bytes, and seeds the checksum of the only frame.
    let mut manifest = driver.disk.read_file("manifest", 0, u64::MAX).unwrap();
    manifest[4..8].copy_from_slice(&2u32.to_le_bytes());
    let checksum = xxh3_64_with_seed(&manifest[40..], xxh3_64(&manifest[..24]));
    manifest[32..40].copy_from_slice(&checksum.to_le_bytes());
    driver.disk.write_file("manifest", &[&manifest]).unwrap();
    assert_eq!(driver.restart(IDENTITY), [(driver.input, create_version(1))]);
}

#[test]
fn adopt_no_base_that_lacks_a_column_or_has_other_row_ids() {
    let mut driver = Driver::new(StoreConfig::default());
    let narrow_query = "SELECT id, rank FROM items WHERE team_id = :team AND list_id = :list";
    driver.load_rows(&create_layout(&[narrow_query]), encode_items(0..100, "a"));
    driver.run_for(2 * SECOND);
    driver.restart(IDENTITY);
    assert_eq!(driver.store.set_layout(driver.input, &create_layout(&[BY_LIST])), None);
    assert_eq!(driver.store.set_layout(driver.input, &create_layout_with_secret(&[narrow_query], [2; 16])), None);
    assert_eq!(driver.store.set_layout(driver.input, &create_layout(&[narrow_query])), Some(create_version(1)));
}

#[test]
fn forget_a_column_that_a_layout_has_dropped() {
    let mut driver = start_loaded_store();
    let narrow_layout = create_layout(&["SELECT id FROM items WHERE team_id = :team AND list_id = :list"]);
    assert!(driver.store.set_layout(driver.input, &narrow_layout).is_some());
    driver.merge_changes(encode_items([5], "b"), 2);
    driver.run_for(2 * SECOND);
    driver.restart(IDENTITY);
    assert_eq!(driver.store.set_layout(driver.input, &create_layout(&[BY_LIST])), None);
}

#[test]
fn give_each_order_its_own_fingerprint() {
    let get_fingerprint = |clauses: &str| {
        let layout = create_layout(&[&format!("SELECT * FROM items WHERE team_id = :team {clauses} LIMIT 5")]);
        layout.list_indexes()[0].get_fingerprint()
    };
    let clauses = [
        "ORDER BY title",
        "ORDER BY title DESC",
        "ORDER BY title COLLATE \"en_US\"",
        "ORDER BY rank",
        "AND rank > 3 ORDER BY rank",
        "AND rank > 4 ORDER BY rank",
        "AND list_id = :list ORDER BY rank",
    ];
    let fingerprints = clauses.map(get_fingerprint);
    assert_eq!(fingerprints, clauses.map(get_fingerprint));
    assert_eq!(std::collections::BTreeSet::from(fingerprints).len(), clauses.len());
}

#[test]
fn delete_a_base_that_is_not_adopted() {
    let mut driver = start_loaded_store();
    driver.restart(IDENTITY);
    driver.run_for(driver.config.adoption_timeout - SECOND);
    assert_eq!(driver.list_run_files().len(), 1);
    driver.run_for(3 * SECOND);
    assert_eq!(driver.list_run_files(), [""; 0]);
}

#[test]
fn keep_a_base_for_every_version_in_the_retention_and_one_per_interval() {
    let mut driver = start_loaded_store();
    let StoreConfig { retention, old_base_interval, .. } = driver.config;
    // The position is the time in seconds.
    for position in (10..1500).step_by(10) {
        driver.merge_changes(encode_items([5], &position.to_string()), position);
        let oldest_position = position.saturating_sub(retention.as_secs()).max(1);
        let base = driver.store.find_base(driver.input, Version::new(1, oldest_position), &[], |_| true).unwrap();
        assert!(base.1.version.position + old_base_interval.as_secs() >= oldest_position);
        driver.run_for(10 * SECOND);
        assert!(driver.list_run_files().len() as u64 <= retention.as_secs() / old_base_interval.as_secs() + 2);
    }
    driver.run_for(retention);
    assert_eq!(driver.list_run_files().len(), 1);
}

#[test]
fn bound_the_old_bases_of_a_store_that_restarts_within_each_retention() {
    let mut driver = start_loaded_store();
    let StoreConfig { retention, old_base_interval, .. } = driver.config;
    for position in (20..2000).step_by(20) {
        driver.merge_changes(encode_items([5], &position.to_string()), position);
        driver.run_for(20 * SECOND);
        if position % 100 == 0 {
            driver.restart(IDENTITY);
            driver.store.set_layout(driver.input, &create_layout(&[BY_LIST]));
        }
        let oldest_version = Version::new(1, position.saturating_sub(retention.as_secs()).max(1));
        assert!(driver.store.find_base(driver.input, oldest_version, &[], |_| true).is_some());
    }
    let file_count = driver.list_run_files().len() as u64;
    assert!(file_count <= (retention.as_secs() + 100) / old_base_interval.as_secs() + 2, "{file_count} files");
}

#[test]
fn expire_the_old_bases_of_a_rarely_merged_input_across_restarts() {
    const MERGE_INTERVAL_S: u64 = 100;
    const RESTART_INTERVAL_S: u64 = 3 * MERGE_INTERVAL_S;
    let mut driver = start_loaded_store();
    for position in (MERGE_INTERVAL_S..=1800).step_by(MERGE_INTERVAL_S as usize) {
        driver.merge_changes(encode_items([5], &position.to_string()), position);
        driver.run_for(MERGE_INTERVAL_S as u32 * SECOND);
        if position % RESTART_INTERVAL_S == 0 {
            driver.restart(IDENTITY);
            driver.store.set_layout(driver.input, &create_layout(&[BY_LIST]));
        }
    }
    let file_count = driver.list_run_files().len() as u64;
    let file_count_max = (driver.config.retention.as_secs() + RESTART_INTERVAL_S) / MERGE_INTERVAL_S + 3;
    assert!(
        file_count <= file_count_max,
        "U44: a restart renews the retention of the newest old bases: {file_count} files"
    );
}

#[test]
fn keep_the_empty_base_of_an_input_that_gets_its_first_row() {
    let mut driver = Driver::new(StoreConfig::default());
    driver.load_rows(&create_layout(&[BY_LIST]), Vec::new());
    driver.run_for(2 * SECOND);
    assert_eq!(driver.restart(IDENTITY), [(driver.input, create_version(1))]);
    driver.store.set_layout(driver.input, &create_layout(&[BY_LIST]));
    driver.merge_changes(encode_items([5], "a"), 9);
    driver.run_for(2 * SECOND);
    assert_eq!(driver.restart(IDENTITY), [(driver.input, create_version(9))]);
    driver.store.set_layout(driver.input, &create_layout(&[BY_LIST]));
    assert_eq!(driver.store.find_base(driver.input, Version::new(1, 8), &[], |_| true).unwrap().1, create_version(1));
}

#[test]
fn read_a_pinned_base_of_a_removed_input() {
    let mut driver = start_loaded_store();
    let base = driver.store.find_base(driver.input, Version::new(1, 1), &[], |_| true).unwrap();
    driver.store.remove(driver.input);
    driver.run_for(2 * driver.config.retention);
    driver.store.read_base(&base.0, driver.create_request(&create_layout(&[BY_LIST]).get_primary_index(), 5, 1));
    let Some(StoreEvent::BaseRead { result, .. }) = driver.run_jobs().pop() else { panic!("no answer") };
    assert_eq!(result.unwrap().rows, encode_items([5], "a"));
}

#[test]
fn answer_reads_while_the_disk_is_full_and_merge_afterwards() {
    let mut driver = start_loaded_store();
    let request = driver.create_request(&create_layout(&[BY_LIST]).list_indexes()[0], 100, 10);
    driver.disk.set_full(true);
    driver.store.merge(driver.input, vec![encode_items([100], "b").into()], create_version(2));
    assert!(driver.run_for(10 * SECOND).is_empty());
    assert_eq!(driver.read_rows(request.clone()), [0u8; 0]);
    driver.disk.set_full(false);
    assert!(matches!(driver.run_for(2 * SECOND)[..], [StoreEvent::Merged { .. }]));
    assert_eq!(driver.read_rows(request), encode_items([100], "b"));
}

#[test]
fn free_the_replaced_bases_before_a_replacement_lacks_room() {
    let mut driver = start_loaded_store();
    let write_replacement = |driver: &mut Driver, position| {
        assert!(driver.store.start_replacement(driver.input, &create_layout(&[BY_LIST])));
        driver.store.add_rows(driver.input, encode_items(0..100, "b").into());
        driver.store.finish_load(driver.input, create_version(position));
        driver.run_jobs();
    };
    write_replacement(&mut driver, 2);
    let replacement = driver.store.take_replacement(driver.input).unwrap();
    driver.store.apply_replacement(driver.input, replacement, driver.now);
    driver.run_for(2 * SECOND);
    assert!(driver.store.find_replaced_layout(driver.input, 1).is_some());

    driver.disk.set_full(true);
    write_replacement(&mut driver, 3);
    assert!(driver.store.are_writes_paused() && !driver.store.lacks_room_for_replacements());
    assert!(driver.store.find_replaced_layout(driver.input, 1).is_none());
    driver.run_for(driver.config.retry_delay);
    assert!(driver.store.lacks_room_for_replacements());
}

#[test]
fn report_a_corrupt_block() {
    let mut driver = start_loaded_store();
    driver.disk.write_range("runs-0", 20, b"corrupt").unwrap();
    driver.store.read(driver.create_request(&create_layout(&[BY_LIST]).list_indexes()[0], 5, 10));
    let Some(StoreEvent::Failed { cause, .. }) = driver.run_jobs().pop() else { panic!("no failure") };
    assert_eq!(cause.to_string(), "the block at offset 8 of runs-0 is corrupt");
}

#[test]
fn keep_the_manifest_small_and_rewrite_a_corrupt_one() {
    let mut driver = start_loaded_store();
    driver.disk.write_range("manifest", 30, b"corrupt").unwrap();
    for position in 2..3000 {
        driver.merge_changes(Vec::new(), position);
        driver.run_for(2 * SECOND);
        assert!(driver.disk.get_file_bytes("manifest").unwrap() < 70 << 10);
    }
    assert_eq!(driver.restart(IDENTITY), [(driver.input, create_version(2999))]);
}

#[test]
fn refuse_a_directory_that_is_in_use() {
    let directory = tempfile::tempdir().unwrap();
    let _disk = open_directory(directory.path(), || {}).unwrap();
    let error = open_directory(directory.path(), || {}).err().unwrap();
    assert_eq!(error.to_string(), "another engine uses this directory");
}

#[test]
fn report_the_progress_of_an_index_build_until_it_fails() {
    let mut driver = Driver::new(StoreConfig::default());
    let input = driver.input;
    driver.load_rows(&create_layout(&[BY_LIST]), encode_items(0..5000, "title"));
    let loaded_at = driver.now;
    let layout = create_layout(&[BY_LIST, BY_RANK]);
    driver.store.set_layout(input, &layout).unwrap();
    assert_eq!(driver.store.get_index_progress_time(input), None);

    driver.store.read(driver.create_request(&create_layout(&[BY_RANK]).list_indexes()[0], 0, 1));
    driver.now += Duration::from_secs(1);
    driver.store.poll(driver.now);
    assert_eq!(driver.store.get_index_progress_time(input), Some(loaded_at));
    // A simulated job is atomic, so this replaces a transfer of the running build.
    driver.config.metrics.read_bytes.inc();
    driver.store.poll(driver.now);
    assert_eq!(driver.store.get_index_progress_time(input), Some(driver.now));

    driver.disk.set_full(true);
    driver.run_jobs();
    driver.now += driver.config.retry_delay;
    driver.store.poll(driver.now);
    assert!(driver.disk.get_queued_job_count() > 0);
    assert_eq!(driver.store.get_index_progress_time(input), None);
}

#[test]
fn skip_a_base_that_is_not_in_the_history() {
    let mut driver = start_loaded_store();
    driver.merge_changes(encode_items([5], "b"), 9);
    let base = driver.store.find_base(driver.input, Version::new(2, 20), &[], |base| base.version.position != 9);
    assert_eq!(base.unwrap().1, create_version(1));
}

/// Reads each index of `queries`, and returns the number of runs that these reads have built.
fn count_builds_during_reads(driver: &mut Driver, queries: &[&str]) -> u64 {
    let previous_count = driver.config.metrics.index_builds.get();
    for index in &create_layout(queries).list_indexes() {
        driver.read_rows(driver.create_request(index, 5, 1));
    }
    driver.config.metrics.index_builds.get() - previous_count
}

#[test]
fn build_a_deployed_index_without_a_read() {
    let (mut driver, queries) = (start_loaded_store(), [BY_LIST, BY_RANK, BY_TITLE]);
    driver.store.set_layout(driver.input, &create_layout(&queries)).unwrap();
    driver.run_for(2 * SECOND);
    assert_eq!(count_builds_during_reads(&mut driver, &queries), 0);

    let build_count = driver.config.metrics.index_builds.get();
    driver.restart(IDENTITY);
    driver.store.set_layout(driver.input, &create_layout(&queries)).unwrap();
    driver.run_for(2 * SECOND);
    assert_eq!(driver.config.metrics.index_builds.get(), build_count);
}

#[test]
fn build_an_index_that_was_deployed_during_a_merge() {
    let (mut driver, queries) = (start_loaded_store(), [BY_LIST, BY_RANK]);
    driver.store.merge(driver.input, vec![encode_items([5], "b").into()], create_version(9));
    driver.store.poll(driver.now);
    driver.store.set_layout(driver.input, &create_layout(&queries)).unwrap();
    driver.run_for(2 * SECOND);
    assert_eq!(count_builds_during_reads(&mut driver, &queries), 0);
}

#[test]
fn retry_the_build_of_a_deployed_index_without_pausing_other_writes() {
    let (mut driver, queries) = (start_loaded_store(), [BY_LIST, BY_RANK]);
    driver.disk.set_full(true);
    driver.store.set_layout(driver.input, &create_layout(&queries)).unwrap();
    driver.run_jobs();
    assert!(!driver.store.are_writes_paused());
    driver.disk.set_full(false);
    driver.run_for(61 * SECOND);
    assert_eq!(count_builds_during_reads(&mut driver, &queries), 0);
}

#[test]
fn build_the_index_of_a_small_input_beside_one_without_disk_space() {
    let (mut driver, queries) = (Driver::new(StoreConfig::default()), [BY_LIST, BY_RANK]);
    let mut inputs = crate::driver::list_inputs();
    inputs.sort();
    for (input, row_count) in [(inputs[0], 20_000), (inputs[1], 100)] {
        driver.input = input;
        driver.load_rows(&create_layout(&[BY_LIST]), encode_items(0..row_count, "a"));
    }
    driver.run_for(2 * SECOND);
    driver.disk.set_capacity(Some(2 * driver.disk.get_used_bytes()));
    for input in [inputs[0], inputs[1]] {
        driver.store.set_layout(input, &create_layout(&queries)).unwrap();
    }
    driver.run_for(200 * SECOND);
    let build_count = count_builds_during_reads(&mut driver, &queries);
    assert_eq!(build_count, 0, "N1002: an index without disk space blocks the build for a smaller input");
}

#[test]
#[cfg(target_os = "linux")]
fn close_the_files_of_a_removed_input() {
    let (directory, (sender, completions)) = (tempfile::tempdir().unwrap(), std::sync::mpsc::channel());
    let disk = open_directory(directory.path(), move || _ = sender.send(())).unwrap();
    let mut store = Store::new(Box::new(disk), StoreConfig::default());
    let wait_for_event = |store: &mut Store| {
        while store.poll(Instant::now()).is_empty() {
            completions.recv().unwrap();
        }
    };
    let count_open_run_files = || {
        let paths = std::fs::read_dir("/proc/self/fd").unwrap().filter_map(|it| it.ok()?.path().read_link().ok());
        let prefix = directory.path().canonicalize().unwrap().join("runs-");
        paths.filter(|path| path.to_string_lossy().starts_with(&*prefix.to_string_lossy())).count()
    };
    let (driver, layout) = (Driver::new(StoreConfig::default()), create_layout(&[BY_LIST]));
    store.open(IDENTITY);
    wait_for_event(&mut store);
    store.start_load(driver.input, &layout);
    store.add_rows(driver.input, encode_items(0..100, "a").into());
    store.finish_load(driver.input, create_version(1));
    wait_for_event(&mut store);
    store.read(driver.create_request(&layout.list_indexes()[0], 5, 10));
    wait_for_event(&mut store);
    assert_eq!(count_open_run_files(), 1);
    store.remove(driver.input);
    assert_eq!(count_open_run_files(), 0);
}
