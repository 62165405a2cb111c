//! Damages the files of an engine's store.

use std::time::{Duration, Instant};

use livejoin_cluster::Role;
use livejoin_log::{FileSystem, MemoryDisk};
use livejoin_store::{Store, StoreConfig, StoreEvent};
use rand::prelude::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::log_files::damage_files;
use crate::mutation::{BINARY_TOKENS, mutate_bytes};

const RESTART_COUNT: usize = 4;
const MANIFEST_COUNT: usize = 300;
const HEADER_BYTES: usize = 24;
/// A frame starts with its length and its checksum.
const FRAME_HEADER_BYTES: usize = 16;

/// The engine must recover, and every result must stay exact. Copies of its manifest with mutated records and valid
/// checksums are outside the fault model, so they only have to open.
pub fn fuzz_store_files(random: &mut StdRng) -> usize {
    let mut simulation = crate::start_simulation(random);
    let node = simulation.cluster.choose_node(Role::Engine);
    let mut input_count = RESTART_COUNT;
    for _ in 0..RESTART_COUNT {
        simulation.run_for(Duration::from_millis(random.random_range(1000..4000)));
        let cluster = &mut simulation.cluster;
        cluster.crash_process(node, random.random());
        input_count += open_mutated_manifests(random, &cluster.hosts[node].disk);
        damage_files(random, &cluster.hosts[node].disk).expect("a memory disk with space does not fail");
        cluster.start_process(node).expect("an engine starts on damaged files");
        simulation.wait_until_ready();
    }
    simulation.verify_convergence();
    input_count
}

/// Returns the number of manifests that it has opened.
fn open_mutated_manifests(random: &mut StdRng, disk: &MemoryDisk) -> usize {
    let manifest = disk.read_file("manifest", 0, u64::MAX).unwrap_or_default();
    let Some((header, frames)) = manifest.split_first_chunk::<HEADER_BYTES>() else { return 0 };
    let Some(length) = frames.first_chunk().map(|length| u64::from_le_bytes(*length) as usize) else { return 0 };
    let Some(records) = frames.get(FRAME_HEADER_BYTES..).and_then(|bytes| bytes.get(..length)) else { return 0 };
    for _ in 0..MANIFEST_COUNT {
        let records = mutate_bytes(random, records, &[records.to_vec()], BINARY_TOKENS);
        let checksum = xxh3_64_with_seed(&records, xxh3_64(header));
        let disk = disk.copy_files();
        let slices = [header, &(records.len() as u64).to_le_bytes()[..], &checksum.to_le_bytes(), &records];
        disk.write_file("manifest", &slices).expect("a memory disk with space does not fail");
        let mut store = Store::new(Box::new(disk.clone()), StoreConfig::default());
        store.open(*header.last_chunk().expect("the header ends with the identity"));
        disk.run_job(0);
        assert!(matches!(store.poll(Instant::now())[..], [StoreEvent::Opened { .. }]));
    }
    MANIFEST_COUNT
}
