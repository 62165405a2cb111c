//! Open bugs of the gateway. Each test asserts the correct behavior, and is expected to fail.

use crate::harness::{Cluster, Table};

#[test]
#[should_panic(expected = "O17: a resume misses a revocation that was undone while the client was offline")]
fn end_a_subscription_whose_access_was_revoked_and_granted_while_offline() {
    let mut cluster = Cluster::start();
    cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]);
    let client = cluster.add_client(&[("private_items", 0)]);
    cluster.assert_current(client);
    cluster.disconnect_client(client);
    cluster.commit_rows(Table::Members, 0, &[]);
    cluster.commit_rows(Table::Members, 0, &[(1, [0, 0])]);
    cluster.connect_client(client);
    cluster.run_for_ms(1000);
    assert_eq!(
        cluster.clients[client].errors,
        [(Some(1), "forbidden".to_owned())],
        "O17: a resume misses a revocation that was undone while the client was offline"
    );
}
