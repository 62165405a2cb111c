//! What an engine loads while many others join with it.

use livejoin_cluster::{Member, MemberState, Placement};

const ENGINE_COUNT: usize = 12;
const PARTITION_COUNT: u32 = 1000;

/// Returns how many partitions the last engine loads while only the first `ready_count` engines are ready.
fn count_loaded_partitions(ready_count: usize) -> usize {
    let build_member = |index| Member {
        name: format!("engine-{index}"),
        machine: format!("machine-{index}"),
        address: format!("127.0.0.1:{index}"),
        state: if index < ready_count { MemberState::Ready } else { MemberState::Joining },
    };
    let members = Vec::from_iter((0..ENGINE_COUNT).map(build_member));
    Placement::new(&members).compute_loaded_partitions(&members[ENGINE_COUNT - 1].name, PARTITION_COUNT).len()
}

#[test]
#[should_panic(expected = "K16: a joining engine loads over twice its final share")]
fn load_at_most_twice_the_final_share_while_many_engines_join() {
    let [joining_count, final_count] = [2, ENGINE_COUNT].map(count_loaded_partitions);
    assert!(
        joining_count <= 2 * final_count,
        "K16: a joining engine loads over twice its final share: {joining_count} partitions for {final_count}"
    );
}
