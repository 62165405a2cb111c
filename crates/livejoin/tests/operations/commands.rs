//! The commands that discard commits.

use livejoin_progress::Version;

use crate::backup::{commit_note, get_version};
use crate::cluster::Cluster;
use crate::run_test;

#[test]
fn prefer_an_explicit_data_directory_to_the_urls_of_the_environment() {
    run_test(async {
        let cluster = Cluster::start_cluster(&["primary-0"]).await;
        for command in ["rewind --position=0", "failover", "deploy --app=.", "status"] {
            let error = cluster.run_command(&format!("{command} --data-dir=local")).await.unwrap_err();
            assert!(error.contains("local/cluster.json"), "{error}");
        }
        assert_eq!(get_version(&cluster).await, Version::INITIAL);
        let url = cluster.get_http_url("primary-0");
        let output = cluster.run_command(&format!("rewind --position=0 --data-dir=local --url={url}")).await.unwrap();
        assert!(output.contains(&url), "{output}");
    });
}

#[test]
fn discard_nothing_more_when_a_command_is_repeated() {
    run_test(async {
        let cluster = Cluster::start_cluster(&["primary-0"]).await;
        commit_note(&cluster, 1).await;
        cluster.run_command("rewind --position=1").await.unwrap();
        let version = commit_note(&cluster, 2).await;
        let error = cluster.run_command("rewind --position=1").await.unwrap_err();
        assert!(error.contains("--timeline 2"), "{error}");
        assert_eq!(get_version(&cluster).await, version);
        cluster.run_command("rewind --position=1 --timeline=2").await.unwrap();

        commit_note(&cluster, 2).await;
        for _ in 0..2 {
            let output = cluster.run_command("failover --lag=1 --idempotency-key=a").await.unwrap();
            assert!(output.contains("[4, 1]"), "{output}");
        }
    });
}
