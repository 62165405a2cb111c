//! The commands that discard commits or columns, and how commands and nodes find the cluster.

use livejoin_progress::Version;
use rustix::process::Signal;

use crate::backup::{commit_note, get_version};
use crate::cluster::{Cluster, wait_until};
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

#[test]
fn report_a_refused_query_of_the_directory_only_while_the_log_is_empty() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&[]).await;
        let queries_path = cluster.get_path("queries.sql");
        let write_query =
            |column| std::fs::write(&queries_path, format!("-- name: notes\nSELECT {column} FROM notes")).unwrap();
        let get_status = async |cluster: &Cluster| cluster.get_json("primary-0", "/v1/node").await["status"].take();
        write_query("absent");
        cluster.spawn_node("primary-0");
        let has_error = async || cluster.read_logs().contains("cannot deploy the application directory");
        wait_until("the primary refuses the directory", has_error).await;
        assert!(get_status(&cluster).await["directory_error"].is_string());
        for column in ["id", "absent"] {
            cluster.stop_node("primary-0", Signal::KILL).await;
            write_query(column);
            cluster.start_nodes(&["primary-0"]).await;
            assert!(get_status(&cluster).await["directory_error"].is_null());
        }
    });
}

#[test]
fn acquire_the_epoch_with_a_list_of_log_servers_that_lacks_the_leader() {
    run_test(async {
        let cluster = Cluster::start_cluster(&[]).await;
        for address in cluster.list_log_servers() {
            let log_path = cluster.get_path("primary.log");
            let mut command =
                cluster.create_command(&format!("primary --name=primary --app=. --log-servers={address}"));
            let mut primary = command.stderr(std::fs::File::create(&log_path).unwrap()).spawn().unwrap();
            let has_epoch = async || std::fs::read_to_string(&log_path).unwrap().contains("acquired the writer epoch");
            wait_until(&format!("a primary that knows only {address} has the epoch"), has_epoch).await;
            primary.kill().await.unwrap();
        }
    });
}
