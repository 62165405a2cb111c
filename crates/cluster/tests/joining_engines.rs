//! What engines load while many join at once.

use livejoin_cluster::{LoadedPartitions, Member, MemberState, Placement};

const ENGINE_COUNT: usize = 12;
const OLD_ENGINE_COUNT: usize = 2;
const PARTITION_COUNT: u32 = 1000;

fn create_placement(engine_count: usize, ready_count: usize) -> Placement {
    let build_member = |index| Member {
        name: format!("engine-{index}"),
        zone: String::new(),
        machine: format!("machine-{index}"),
        address: format!("127.0.0.1:{index}"),
        state: if index < ready_count { MemberState::Ready } else { MemberState::Joining },
    };
    Placement::new(&Vec::from_iter((0..engine_count).map(build_member)))
}

#[test]
fn load_only_the_final_share_and_keep_two_ready_replicas_while_many_engines_join() {
    let final_placement = create_placement(ENGINE_COUNT, ENGINE_COUNT);
    let mut engines: [LoadedPartitions; ENGINE_COUNT] = Default::default();
    let arrivals = (OLD_ENGINE_COUNT..ENGINE_COUNT).map(|engine_count| (engine_count, OLD_ENGINE_COUNT));
    let completions = (OLD_ENGINE_COUNT..=ENGINE_COUNT).map(|ready_count| (ENGINE_COUNT, ready_count));
    for (engine_count, ready_count) in arrivals.chain(completions) {
        let placement = create_placement(engine_count, ready_count);
        let mut replica_counts = [0; PARTITION_COUNT as usize];
        for (index, Member { name, .. }) in placement.get_members().iter().enumerate() {
            let partitions = engines[index].update_partitions(&placement, name, PARTITION_COUNT);
            if engine_count == ENGINE_COUNT && (index >= OLD_ENGINE_COUNT || ready_count == ENGINE_COUNT) {
                let final_count = final_placement.compute_loaded_partitions(name, PARTITION_COUNT).len();
                assert_eq!(partitions.len(), final_count, "{name} with {ready_count} ready engines");
            }
            for partition in partitions.iter().filter(|_| index < ready_count) {
                replica_counts[partition.0 as usize] += 1;
            }
        }
        assert!(replica_counts.iter().all(|&count| count >= 2), "{ready_count} of {engine_count} engines are ready");
    }
}
