//! Tables and overloads that are created under the names that a deployed query uses.

use crate::cluster::{Cluster, SMALL_CLUSTER, create_command};
use crate::database::{Database, query_rows};
use crate::recorder::Recorder;
use crate::script::Script;

#[test]
fn keep_the_schema_of_a_table_name_until_the_next_deploy() {
    let database = Database::start("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint)");
    let query_sql = "SELECT id FROM items ORDER BY id";
    let cluster = Cluster::start(&database.server.get_url(), query_sql, SMALL_CLUSTER);
    let mut script = Script::attach(database, cluster, "SELECT id FROM public.items ORDER BY id");
    // The default search path is `"$user", public`.
    script.check_followed(
        "CREATE SCHEMA postgres CREATE TABLE items (LIKE public.items INCLUDING ALL);
        INSERT INTO postgres.items VALUES (100, 1); INSERT INTO public.items VALUES (1, 1)",
    );
    // A migration, a restart and a reload each compile the query again.
    script.check_followed("ALTER TABLE public.items ADD note text; INSERT INTO public.items VALUES (2, 1)");
    script.cluster.kill_source(|| {});
    script.check_followed("INSERT INTO public.items VALUES (3, 1)");
    script.check_reloaded_after(|script| {
        script.commit_transaction("DROP PUBLICATION livejoin; INSERT INTO public.items VALUES (4, 1)")
    });
    let (database, cluster) = script.check_results();

    let recorder = Recorder::start(&cluster);
    let output = create_command(&cluster.get_path("")).args(["deploy", "--app=."]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    database.execute("INSERT INTO postgres.items VALUES (101, 1)");
    recorder.wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), query_sql));
    assert_eq!(recorder.get_reset_count(), 1);
}
