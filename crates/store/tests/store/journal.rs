//! Which changes a store returns to a later process.

use std::time::Duration;

use livejoin_data::ChangeReader;
use livejoin_disk::FileSystem;
use livejoin_progress::{Version, VersionProof};
use livejoin_store::{JournalRecord, Store, StoreConfig, StoreEvent};

use crate::driver::*;

const SECOND: Duration = Duration::from_secs(1);
const WITHOUT_TITLE: &str = "SELECT id FROM items WHERE team_id = :team AND list_id = :list";

/// Loads `row_count` rows at position 1.
fn start_store(config: StoreConfig, query: &str, row_count: i64) -> Driver {
    let mut driver = Driver::new(config);
    driver.load_rows(&create_layout(&[query]), encode_items(0..row_count, "a"));
    driver.run_for(2 * SECOND);
    driver
}

/// Writes one file. Each record has one change, and is given as the positions of `previous` and `version`.
fn write_records(driver: &mut Driver, records: &[(u64, u64)]) {
    for &(previous, position) in records {
        let [previous, version] = [previous, position].map(|position| Version::new(1, position));
        let record = JournalRecord { input: driver.input, previous, version, changes: encode_items([1], "b").into() };
        driver.store.add_journal_record(record, driver.now);
    }
    let proof = VersionProof { epoch_id: 0, record_index_min: 0 };
    driver.store.write_journal(driver.now + SECOND, |_| Some((Version::new(1, 100), proof)));
    driver.run_jobs();
}

/// Returns the positions and the number of changes of each interval that a new store finds.
fn list_intervals(driver: &mut Driver, identity: [u8; 16]) -> Vec<(u64, u64, usize)> {
    driver.disk = driver.disk.copy_files();
    driver.store = Store::new(Box::new(driver.disk.clone()), driver.config.clone());
    driver.store.open(identity);
    let Some(StoreEvent::Opened { intervals, .. }) = driver.run_jobs().pop() else { panic!("the store did not open") };
    let intervals = intervals.iter().map(|it| (it.interval, ChangeReader::new(&it.changes).count()));
    intervals.map(|(interval, count)| (interval.previous.position, interval.version.position, count)).collect()
}

fn list_journal_files(driver: &Driver) -> Vec<String> {
    driver.disk.list_files().unwrap().into_iter().filter(|name| name.starts_with("changes-")).collect()
}

#[test]
fn return_the_intact_intervals_above_the_base() {
    let mut driver = start_store(StoreConfig::default(), BY_LIST, 10);
    write_records(&mut driver, &[(1, 2)]);
    write_records(&mut driver, &[(2, 3), (3, 4), (5, 6)]);
    write_records(&mut driver, &[(6, 7)]);
    driver.merge_changes(encode_items([1], "b"), 3);
    driver.run_for(2 * SECOND);
    assert_eq!(list_intervals(&mut driver, IDENTITY), [(2, 4, 2), (5, 6, 1), (6, 7, 1)]);
    driver.disk.write_range("changes-1", 20, &[0xAA; 4]).unwrap();
    assert_eq!(list_intervals(&mut driver, IDENTITY), [(6, 7, 1)]);
    assert_eq!(list_intervals(&mut driver, [8; 16]), []);
}

#[test]
fn omit_the_intervals_that_lack_a_column_of_the_base() {
    let mut driver = start_store(StoreConfig::default(), BY_LIST, 10);
    write_records(&mut driver, &[(1, 2)]);
    // The process ends before the manifest has the narrower layout.
    driver.store.set_layout(driver.input, &create_layout(&[WITHOUT_TITLE])).unwrap();
    write_records(&mut driver, &[(2, 3)]);
    assert_eq!(list_intervals(&mut driver, IDENTITY), [(1, 2, 1)]);
}

#[test]
fn adopt_an_empty_base_only_with_the_columns_of_its_intervals() {
    let mut driver = start_store(StoreConfig::default(), WITHOUT_TITLE, 0);
    write_records(&mut driver, &[(1, 2)]);
    assert_eq!(list_intervals(&mut driver, IDENTITY), [(1, 2, 1)]);
    assert_eq!(driver.store.set_layout(driver.input, &create_layout(&[BY_LIST])), None);
    assert_eq!(driver.store.set_layout(driver.input, &create_layout(&[WITHOUT_TITLE])), Some(create_version(1)));
}

#[test]
fn delete_the_files_beyond_the_size_and_the_retention_of_the_journal() {
    let config = StoreConfig { journal_bytes_max: 8000, ..StoreConfig::default() };
    let mut driver = start_store(config.clone(), BY_LIST, 10);
    (1..1000).for_each(|position| write_records(&mut driver, &[(position, position + 1)]));
    let file_bytes: u64 = list_journal_files(&driver).iter().map(|it| driver.disk.get_file_bytes(it).unwrap()).sum();
    assert!((7000..=8000).contains(&file_bytes), "{file_bytes}");
    assert_eq!(list_intervals(&mut driver, IDENTITY).last(), Some(&(999, 1000, 1)));
    driver.run_for(config.journal_retention + SECOND);
    assert_eq!(list_journal_files(&driver), [""; 0]);
}
