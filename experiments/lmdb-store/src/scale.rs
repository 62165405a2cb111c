//! The memory and the restart time of the engine's store with one very large input, and with very many.

use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use livejoin_data::{InputId, PartitionId, StreamId};
use livejoin_store::StoreConfig;

use crate::runs::{BASE_VERSION, RunStore};
use crate::workload::Workload;
use crate::{Candidate, measure_cost};

const PART_ROW_COUNT: usize = 4000;
const QUEUED_BYTES_MAX: usize = 128 << 20;

/// Prints the peak since the previous call. Needs Linux.
fn print_peak_memory(name: &str) -> Result<()> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let get_field = |field| status.lines().find_map(|line| line.strip_prefix(field)).map(str::trim).context(field);
    println!("{name}: resident {}, peak {}", get_field("VmRSS:")?, get_field("VmHWM:")?);
    Ok(std::fs::write("/proc/self/clear_refs", "5")?)
}

pub fn measure_large_load(row_count: usize) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut runs = RunStore::open(directory.path(), StoreConfig::default())?;
    let mut workload = Workload::new(false)?;
    let input = workload.get_input("issues", 1);
    runs.get_store().start_load(input, &workload.create_dataflow().get_stored_layout(input));
    measure_cost("generating and loading, per row", row_count, || {
        for start in (0..row_count).step_by(PART_ROW_COUNT) {
            let mut rows = Vec::new();
            (start..start + PART_ROW_COUNT)
                .for_each(|it| workload.append_issue(&mut rows, 1, it as i64 % 9973, it as i64));
            runs.get_store().add_rows(input, rows.into());
            runs.get_store().poll(Instant::now());
            while runs.get_store().get_queued_bytes() > QUEUED_BYTES_MAX {
                runs.poll_after_job();
            }
        }
        Ok(())
    })?;
    runs.get_store().finish_load(input, BASE_VERSION);
    measure_cost("from the last row to the first read", 1, || {
        runs.wait_for_events(1);
        Ok(())
    })?;
    measure_cost("compaction, per row", row_count, || {
        runs.finish_work();
        Ok(())
    })?;
    print_peak_memory("large load")
}

/// The first `non_empty_count` inputs have ten rows each.
pub fn measure_many_inputs(input_count: usize, non_empty_count: usize) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut runs = RunStore::open(directory.path(), StoreConfig::default())?;
    let mut workload = Workload::new(false)?;
    let first_input = workload.get_input("issues", 1);
    let layout = workload.create_dataflow().get_stored_layout(first_input);
    let mut rows = Vec::new();
    (0..10).for_each(|issue| workload.append_issue(&mut rows, 1, 0, issue));
    let rows = Bytes::from(rows);
    print_peak_memory("no input")?;
    measure_cost("load, per input", input_count, || {
        for index in 0..input_count {
            let input =
                InputId::Stream(StreamId { table: first_input.get_table(), partition: PartitionId(index as u32) });
            runs.get_store().start_load(input, &layout);
            if index < non_empty_count {
                runs.get_store().add_rows(input, rows.clone());
            }
            runs.get_store().finish_load(input, BASE_VERSION);
            runs.wait_for_events(1);
        }
        runs.finish_work();
        Ok(())
    })?;
    print_peak_memory("loaded")?;
    runs.close_store()?;
    measure_cost("opening with a cold page cache", 1, || runs.open_store())?;
    print_peak_memory("opened")
}
