//! Compares reads with an `as_of` with a model of the rows at each position.

use livejoin_data::{Change, ChangeReader, append_change};
use livejoin_progress::Version;
use livejoin_store::{HistoryId, HistoryPart, HistoryStart, StoreConfig, StoreEvent};
use rand::prelude::*;

use crate::driver::{
    BY_LIST, BY_RANK, BY_TITLE, Driver, Item, Rows, append_delete, apply_changes, compute_response, create_layout,
    encode_items, list_ranges,
};

/// Returns random changes of eight rows at `position`. Each put follows a delete, as if the row moved between streams.
fn create_changes(random: &mut SmallRng, position: u64) -> Vec<u8> {
    let mut changes = Vec::new();
    for first_id in (0..40).step_by(5) {
        let id = first_id + random.random_range(0..5);
        append_delete(&mut changes, id);
        if let list_id @ 0..3 = random.random_range(0..4) {
            Item { id, list_id, rank: random.random_range(0..9), title: "b" }.append_put(&mut changes);
        }
    }
    let mut part = Vec::new();
    ChangeReader::new(&changes).for_each(|change| append_change(&mut part, Change { position, ..change }));
    part
}

#[test]
fn read_every_position_of_a_history_whose_load_was_retried() {
    for seed in 0..12 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let sorted_bytes_max = [100, 1000, 1 << 20][seed as usize % 3];
        let mut driver = Driver::new(StoreConfig { sorted_bytes_max, block_bytes: 256, ..StoreConfig::default() });
        let layout = create_layout(&[BY_LIST, BY_RANK, BY_TITLE]);
        let mut parts = vec![encode_items(0..30, "a")];
        parts.extend((1..20).map(|position| create_changes(random, position)));
        driver.load_rows(&layout, parts[0].clone());
        let file_count = driver.list_run_files().len();
        let mut rows = Rows::new();
        let versions = Vec::from_iter(parts.iter().map(|part| {
            apply_changes(&mut rows, part);
            rows.clone()
        }));

        let id = HistoryId(1);
        driver.store.start_history(id, driver.input, &layout);
        // The first attempt ends after position 3. The second continues from the base, or from the rows at position 5.
        let start_position = if seed % 2 == 0 { 0 } else { 5 };
        for part in parts[1..=3].iter().chain(&parts[start_position + 1..]) {
            let mut changes = Vec::from_iter(ChangeReader::new(part));
            changes.shuffle(random);
            for change in changes {
                let mut part = Vec::new();
                append_change(&mut part, change);
                driver.store.add_history_part(id, HistoryPart::Changes, part.into());
            }
        }
        let start = if start_position == 0 {
            HistoryStart::Base(driver.store.find_base(driver.input, Version::new(1, 1), &[], |_| true).unwrap().0)
        } else {
            for (key, row) in versions[5].iter().take(9).chain(&versions[5]) {
                let mut part = Vec::new();
                append_change(&mut part, Change { position: 0, key, row: Some(row) });
                driver.store.add_history_part(id, HistoryPart::Rows, part.into());
            }
            HistoryStart::Rows { position: 5 }
        };
        driver.store.finish_history(id, start);
        let Some(StoreEvent::HistoryLoaded { result: Ok(history), .. }) = driver.run_jobs().pop() else {
            panic!("no history")
        };

        for (position, rows) in versions.iter().enumerate().skip(start_position) {
            for index in layout.list_indexes() {
                let mut request = driver.create_request(&index, random.random_range(4..30), random.random_range(1..30));
                request.starts.extend(driver.create_request(&index, random.random_range(4..30), 1).starts);
                driver.store.read_base(&history.with_as_of(position as u64), request.clone());
                let Some(StoreEvent::BaseRead { result: Ok(response), .. }) = driver.run_jobs().pop() else {
                    panic!("no response")
                };
                let expected = compute_response(rows, &request);
                assert_eq!(list_ranges(&response), list_ranges(&expected), "seed {seed}, position {position}");
            }
        }
        drop(history);
        driver.run_for(2 * driver.config.manifest_interval);
        assert_eq!(driver.list_run_files().len(), file_count);
    }
}
