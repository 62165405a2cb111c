//! Mutates the entries in record files and in `Event::SkippedEntries`, with valid checksums so that they are decoded.
//!
//! Such a directory is outside the fault model, so it is a copy that never joins the cluster. It only has to open.

use livejoin_log::{FileSystem, LogConfig, LogMetrics, LogServer, MemoryDisk};
use livejoin_protocol::replication::ServerLayout;
use rand::prelude::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::mutation::{BINARY_TOKENS, mutate_bytes};

const INPUT_COUNT: usize = 2000;
const HEADER_BYTES: usize = 32;
/// The encoding of a list with one `Event::SkippedEntries`, whose content has the type of a record file's payload.
const SKIPPED_ENTRIES_PREFIX: &[u8] = &[1, 9];

pub fn fuzz_log_entries(random: &mut StdRng) -> usize {
    let mut simulation = crate::start_simulation(random);
    simulation.run_for(std::time::Duration::from_secs(5));
    simulation.cluster.crash_process(0, false);
    let config = LogConfig::new(simulation.cluster.get_topology(), 0);
    open_mutated_copies(random, &simulation.cluster.hosts[0].disk, &config).expect("the directory is intact");
    INPUT_COUNT
}

fn open_mutated_copies(random: &mut StdRng, disk: &MemoryDisk, config: &LogConfig) -> std::io::Result<()> {
    let checkpoint = disk.read_file("checkpoint", 0, u64::MAX)?;
    let (_, journal_number, salt): (ServerLayout, u64, u64) =
        postcard::from_bytes(&checkpoint[HEADER_BYTES..]).expect("a checkpoint starts with these fields");
    let names: Vec<_> = disk.list_files()?.into_iter().filter(|name| name.starts_with("records-")).collect();
    let read_payload = |name: &String| Ok(disk.read_file(name, 0, u64::MAX)?.split_off(HEADER_BYTES));
    let payloads = names.iter().map(read_payload).collect::<std::io::Result<Vec<_>>>()?;
    for name in disk.list_files()?.iter().filter(|name| name.starts_with("journal-")) {
        disk.remove_file(name)?;
    }
    disk.write_file("watermark", &[&encode_frame(&checkpoint, &[0, 0], salt)])?;
    // The checkpoint may list data files whose removal only the journal recorded.
    let expected_count = count_corruptions(random, disk.copy_files(), config);
    for input_index in 0..INPUT_COUNT {
        let (index, is_mutated) = (random.random_range(0..names.len()), input_index >= 2);
        let mut payload = payloads[index].clone();
        if is_mutated {
            payload = mutate_bytes(random, &payload, &payloads, BINARY_TOKENS);
        }
        let (name, prefix, seed) = if input_index % 2 == 0 {
            (names[index].clone(), &[][..], salt)
        } else {
            (format!("journal-{journal_number:010}"), SKIPPED_ENTRIES_PREFIX, salt.wrapping_add(journal_number))
        };
        // Without the original file, the mutated entries are the next ones to be restored.
        let copy = disk.copy_files();
        copy.remove_file(&names[index])?;
        let frame = encode_frame(&checkpoint, &[prefix, &payload].concat(), seed);
        // A second frame makes a rejected journal event count as corrupt instead of torn.
        copy.write_file(&name, &[&frame, &encode_frame(&checkpoint, &[0], seed)])?;
        let corruption_count = count_corruptions(random, copy, config);
        assert!(is_mutated || corruption_count == expected_count, "the unmodified entries in {name} were rejected");
    }
    Ok(())
}

fn count_corruptions(random: &mut StdRng, disk: MemoryDisk, config: &LogConfig) -> u64 {
    let metrics = LogMetrics::default();
    LogServer::open(config.clone(), disk, metrics.clone(), random).expect("a server with peers starts");
    metrics.corruptions.get()
}

/// Takes the magic and the format version from `template`.
fn encode_frame(template: &[u8], payload: &[u8], seed: u64) -> Vec<u8> {
    let header = [&template[..8], &(payload.len() as u64).to_le_bytes(), &xxh3_64(payload).to_le_bytes()].concat();
    [&header[..], &xxh3_64_with_seed(&header, seed).to_le_bytes(), payload].concat()
}
