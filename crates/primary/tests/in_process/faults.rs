use std::collections::BTreeMap;
use std::time::Duration;

use livejoin_log::MemoryDisk;
use livejoin_primary::{ApiError, Precondition, Request};
use livejoin_progress::Version;
use rand::prelude::*;
use serde_json::{Value, json};

use crate::cluster::{
    Cluster, PRIMARY_COUNT, SERVER_COUNT, create_commit, create_delete, create_insert, create_update, get_outcome,
};

fn create_request(operations: &[Value]) -> Request {
    create_commit(&json!({"operations": operations}), Precondition::default())
}

#[test]
fn answer_nothing_from_a_deposed_primary() {
    let mut cluster = Cluster::start(1);
    cluster.commit_with_key(&[create_insert(1, 1)], "key").unwrap();
    let deposed_index = cluster.wait_for_active();
    cluster.is_primary_paused[deposed_index] = true;
    assert!(cluster.wait_until(|cluster| cluster.find_active().is_some()) < Duration::from_millis(1500));
    cluster.commit_operations(&[create_delete(1)]).unwrap();

    let replay = create_commit(&json!({"operations": [], "idempotency_key": "key"}), Precondition::default());
    let [duplicate, insert] = [1, 2].map(|id| create_request(&[create_insert(id, 1)]));
    let request_ids =
        [Request::GetStatus, replay, duplicate, insert].map(|it| cluster.submit_request(deposed_index, it));
    cluster.is_primary_paused[deposed_index] = false;
    for request_id in request_ids {
        assert_eq!(cluster.wait_for_response(request_id).unwrap_err().get_status(), 503);
    }
    assert_eq!(cluster.read_rows("issues"), json!([]));
}

#[test]
fn answer_nothing_from_uncommitted_state() {
    let mut cluster = Cluster::start(2);
    let primary_index = cluster.wait_for_active();
    let generation = cluster.primaries[primary_index].get_generation().ok();
    cluster.is_server_paused = [true; SERVER_COUNT];
    let requests = [create_request(&[create_insert(1, 1)]), create_request(&[create_insert(1, 1)]), Request::GetStatus];
    for request_id in requests.map(|request| cluster.submit_request(primary_index, request)) {
        assert_eq!(cluster.wait_for_response(request_id).unwrap_err().get_status(), 503);
    }
    cluster.is_server_paused = [false; SERVER_COUNT];
    cluster.wait_until_ready();
    let pipelined = create_commit(&json!({"operations": []}), Precondition { timeline: None, generation });
    let request_id = cluster.submit_request(primary_index, pipelined);
    assert_eq!(cluster.wait_for_response(request_id).unwrap_err().get_status(), 503);
}

/// A log server with a full disk exits, and a paused one answers as little.
#[test]
fn name_the_log_as_the_cause_while_no_log_server_answers() {
    let mut cluster = Cluster::start(2);
    let list_causes = |cluster: &Cluster| -> Vec<&str> {
        cluster.primaries.iter().filter_map(|primary| primary.get_generation().err()).collect()
    };
    cluster.wait_until(|cluster| list_causes(cluster) == ["this primary is a standby"]);
    let blames_log = |cluster: &Cluster| {
        list_causes(cluster).iter().filter(|cause| cause.contains("disks are not full")).count() == PRIMARY_COUNT
    };
    let primary_index = cluster.wait_for_active();
    cluster.is_server_paused = [true; SERVER_COUNT];
    cluster.submit_request(primary_index, create_request(&[create_insert(1, 1)]));
    cluster.wait_until(blames_log);
    (0..PRIMARY_COUNT).for_each(|index| cluster.restart_primary(index));
    cluster.run_for(Duration::from_secs(1));
    assert!(blames_log(&cluster), "{:?}", list_causes(&cluster));
}

#[test]
fn commit_at_full_speed_while_any_one_log_server_is_paused() {
    for server_index in 0..SERVER_COUNT {
        let mut cluster = Cluster::start(3);
        cluster.is_server_paused[server_index] = true;
        cluster.run_for(Duration::from_secs(3));
        // 40 MB is more than the paused server's window.
        for id in 0..200 {
            let start = cluster.network.now;
            let update = create_update(id, json!({"title": "x".repeat(200_000)}));
            cluster.commit_operations(&[create_insert(id, id), update]).unwrap();
            let latency = cluster.network.now - start;
            assert!(latency < Duration::from_millis(20), "commit {id} took {latency:?}");
        }
    }
}

#[test]
fn store_a_record_that_is_larger_than_a_server_window_on_a_quorum() {
    let mut cluster = Cluster::start(4);
    let title = "x".repeat(500_000);
    let operations: Vec<Value> =
        (0..50).flat_map(|id| [create_insert(id, id), create_update(id, json!({"title": title}))]).collect();
    let primary_index = cluster.wait_for_active();
    let request_id = cluster.submit_request(primary_index, create_request(&operations));
    cluster.run_for(Duration::from_millis(2));
    cluster.restart_server(0);
    assert_eq!(get_outcome(cluster.wait_for_response(request_id)), Ok(Version::new(1, 1)));
    cluster.wait_until(|cluster| cluster.is_server_ready(0));
    cluster.is_server_paused[1] = true;
    cluster.restart_primaries();
    assert_eq!(cluster.read_rows("issues").as_array().unwrap().len(), 50);
}

const KEY_COUNT: u64 = 9;

/// Retries transactions with their idempotency keys until each has an outcome.
#[derive(Default)]
struct Workload {
    transaction_count: u64,
    /// The transaction, its primary and its request id.
    pending: Vec<(Value, usize, u64)>,
    retries: Vec<Value>,
    commits: BTreeMap<Version, Value>,
}

impl Workload {
    fn generate_transaction(&mut self, random: &mut StdRng) {
        self.transaction_count += 1;
        let mut generate_operation = || {
            let [id, other_id, team_id] = [(); 3].map(|()| random.random_range(0..KEY_COUNT));
            match random.random_range(0..5) {
                0 | 1 => create_insert(id, team_id),
                2 => create_delete(id),
                3 => create_update(id, json!({"id": other_id})),
                _ => create_update(id, json!({"team_id": team_id, "priority": self.transaction_count})),
            }
        };
        let (operations, key) = ([generate_operation(), generate_operation()], self.transaction_count.to_string());
        self.retries.push(json!({"operations": operations, "idempotency_key": key}));
    }

    fn exchange_requests(&mut self, cluster: &mut Cluster) {
        for (transaction, primary_index, request_id) in std::mem::take(&mut self.pending) {
            match cluster.responses.remove(&request_id).map(get_outcome) {
                None => self.pending.push((transaction, primary_index, request_id)),
                Some(Ok(version)) => assert!(self.commits.insert(version, transaction).is_none(), "{version} twice"),
                Some(Err(ApiError::Unavailable(_))) => self.retries.push(transaction),
                Some(Err(error)) => assert_eq!(error.get_status(), 409, "{error}"),
            }
        }
        let primary_index = cluster.random.random_range(0..2);
        for transaction in self.retries.drain(..) {
            let request_id =
                cluster.submit_request(primary_index, create_commit(&transaction, Precondition::default()));
            self.pending.push((transaction, primary_index, request_id));
        }
    }

    fn run_traffic(&mut self, cluster: &mut Cluster, step_count: u32) {
        for _ in 0..step_count {
            if self.pending.len() + self.retries.len() < 8 {
                self.generate_transaction(&mut cluster.random);
            }
            self.exchange_requests(cluster);
            cluster.run_step(Duration::from_millis(2));
        }
    }

    fn finish_traffic(&mut self, cluster: &mut Cluster) {
        let deadline = cluster.network.now + Duration::from_secs(30);
        while self.pending.len() + self.retries.len() > 0 {
            assert!(cluster.network.now < deadline, "{} transactions have no outcome", self.pending.len());
            self.exchange_requests(cluster);
            cluster.run_step(Duration::from_millis(2));
        }
    }

    fn inject_fault(&mut self, cluster: &mut Cluster) {
        let (server_index, primary_index) = (cluster.random.random_range(0..3), cluster.random.random_range(0..2));
        match cluster.random.random_range(0..5) {
            0 => cluster.is_server_paused[server_index] = true,
            1 => cluster.is_primary_paused[primary_index] = true,
            2 => cluster.restart_server(server_index),
            3 if (0..SERVER_COUNT).all(|index| cluster.is_server_ready(index)) => {
                cluster.disks[server_index] = MemoryDisk::default();
                cluster.restart_server(server_index);
            }
            _ => {
                self.exchange_requests(cluster);
                cluster.restart_primary(primary_index);
                self.retries.extend(self.pending.extract_if(.., |it| it.1 == primary_index).map(|it| it.0));
            }
        }
    }

    /// Applies the acknowledged commits in version order, each of which must be valid there.
    fn compute_expected_rows(&self) -> Value {
        let mut rows: BTreeMap<u64, Value> = BTreeMap::new();
        for operation in self.commits.values().flat_map(|commit| commit["operations"].as_array().unwrap()) {
            let mut row = match operation["key"]["id"].as_u64() {
                Some(id) => rows.remove(&id).expect("an acknowledged commit used a missing key"),
                None => json!({"priority": 2}),
            };
            if let Some(assignments) = operation["row"].as_object().or(operation["set"].as_object()) {
                row.as_object_mut().unwrap().extend(assignments.clone());
                let duplicate = rows.insert(row["id"].as_u64().unwrap(), row);
                assert_eq!(duplicate, None, "an acknowledged commit duplicated a key");
            }
        }
        rows.values().map(|row| json!([row["id"], row["team_id"], null, row["priority"]])).collect()
    }
}

#[test]
fn commit_exactly_the_acknowledged_transactions_under_random_faults() {
    let seed_count = std::env::var("PRIMARY_SEED_COUNT").map_or(12, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut cluster = Cluster::start_with(seed, |config| config.undo_bytes_max = (seed as usize % 2) << 20);
        let mut workload = Workload::default();
        for _ in 0..3 {
            for _ in 0..4 {
                workload.inject_fault(&mut cluster);
                let step_counts = [cluster.random.random_range(0..1000), cluster.random.random_range(0..200)];
                workload.run_traffic(&mut cluster, step_counts[0]);
                (cluster.is_server_paused, cluster.is_primary_paused) = Default::default();
                workload.run_traffic(&mut cluster, step_counts[1]);
            }
            workload.finish_traffic(&mut cluster);
            assert_eq!(cluster.read_rows("issues"), workload.compute_expected_rows());

            let version = cluster.execute_request(Request::GetStatus).unwrap();
            let position = version.position.saturating_sub(cluster.random.random_range(0..100));
            cluster.rewind_log(version.timeline, position).unwrap();
            workload.commits.retain(|version, _| version.position <= position);
        }
        assert_eq!(cluster.read_rows("issues"), workload.compute_expected_rows());
        assert!(workload.commits.len() > 20, "only {} commits", workload.commits.len());
    }
}

#[test]
fn apply_a_large_transaction_in_slices_and_atomically() {
    const ROW_COUNT: usize = 40_000;
    let operations: Vec<Value> = (0..ROW_COUNT as u64).map(|id| create_insert(id, id % 7)).collect();
    for is_interrupted in [false, true] {
        let mut cluster = Cluster::start(5);
        let active_index = cluster.wait_for_active();
        let table = cluster.primaries[active_index].get_schema().unwrap().find_table("issues").unwrap().id;
        let count_rows =
            |cluster: &Cluster, index: usize| cluster.primaries[index].get_replica().get_store().get_row_count(table);
        let request_ids = [&[], &operations[..], &[create_delete(0)]]
            .map(|it| cluster.submit_request(active_index, create_request(it)));
        cluster.wait_until(|cluster| count_rows(cluster, active_index) > 2 * ROW_COUNT / 3);
        assert!(count_rows(&cluster, active_index) < ROW_COUNT - 1, "one poll applied the whole transaction");
        assert!(cluster.responses.contains_key(&request_ids[0]), "an earlier commit waits for the transaction");
        cluster.is_primary_paused[active_index] = is_interrupted;
        cluster.run_for(Duration::from_secs(2));
        cluster.is_primary_paused[active_index] = false;
        let outcomes = request_ids.map(|id| get_outcome(cluster.wait_for_response(id)).map(|it| it.position).ok());
        assert_eq!(outcomes, if is_interrupted { [Some(1), None, None] } else { [Some(1), Some(2), Some(3)] });
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(
            [0, 1].map(|index| count_rows(&cluster, index)),
            [if is_interrupted { 0 } else { ROW_COUNT - 1 }; 2]
        );
    }
}
