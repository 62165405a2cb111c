//! The work and the memory of first results on stored inputs.

use super::fixture::{Fixture, Residence, compile_application};
use super::stored_inputs::merge_and_evict;
use crate::Limits;

const ISSUE_COUNT: usize = 200;
const COMMENTS_PER_ISSUE: usize = 3;

const COUNTS: &str = "SELECT i.id, (SELECT count(*) FROM comments c WHERE c.issue_id = i.id)
    FROM issues i WHERE i.assignee_id = :user";
const INBOX: &str = "SELECT c.id, c.body FROM issues i JOIN comments c ON c.issue_id = i.id
    WHERE i.assignee_id = :user AND c.author_id <> :excluded ORDER BY c.id DESC LIMIT 4";

/// The first of `queries` is named `query_0`. User 7 has all issues, and the author of a comment is its id divided by 100.
fn create_fixture(queries: &[&str]) -> Fixture {
    let queries = queries.iter().enumerate().map(|(index, sql)| format!("-- name: query_{index}\n{sql};\n"));
    let limits = Limits { slice_rows_max: 1024, merged_row_percent: 150, ..Limits::default() };
    let mut fixture = Fixture::new(compile_application(&queries.collect::<String>()), limits);
    fixture.residence = Residence::Stored;
    let issues = (0..ISSUE_COUNT).map(|id| format!("put issues {id} 1 {id} 7 open {id};"));
    let comments = (0..ISSUE_COUNT * COMMENTS_PER_ISSUE)
        .map(|id| format!("put comments {id} 1 {} {} a;", id % ISSUE_COUNT, id / 100));
    fixture.database.commit(&issues.chain(comments).collect::<String>());
    fixture
}

#[test]
fn test_few_keys_per_response_while_a_join_waits() {
    for sql in [COUNTS, INBOX] {
        let mut fixture = create_fixture(&[sql]);
        fixture.store.answers_all_starts = true;
        let view = fixture.create_view("query_0", |_| "7".to_owned());
        while fixture.dataflow.is_view_busy(view) {
            fixture.step(usize::MAX);
            fixture.store.accept_requests(&mut fixture.dataflow);
            if !fixture.store.responses.is_empty() {
                let (request, response) = fixture.store.responses.remove(0);
                fixture.dataflow.complete_read(&request, &response);
            }
        }
        let demand_count = fixture.dataflow.get_demand_count();
        assert!(demand_count <= 5 * ISSUE_COUNT, "{demand_count} demands for {sql}");
    }
}

#[test]
fn add_a_filled_row_only_to_the_index_that_was_read() {
    let read_query = "SELECT id, project_id, priority FROM issues WHERE assignee_id = :user";
    let other_queries = ["SELECT id FROM issues WHERE project_id = :id", "SELECT id FROM issues WHERE priority = :id"];
    let [bytes, bytes_with_other_indexes] =
        [&[read_query][..], &[read_query, other_queries[0], other_queries[1]]].map(|queries| {
            let mut fixture = create_fixture(queries);
            fixture.subscribe("query_0", "user=7");
            fixture.dataflow.get_statistics().arrangement_bytes
        });
    assert_eq!(bytes, bytes_with_other_indexes);
}

/// The narrow row lacks the title, so the update appears to keep its entry in the deployed index.
#[test]
fn index_the_update_of_a_narrow_row_that_a_later_index_lacks() {
    let count = "SELECT (SELECT count(*) FROM issues i WHERE i.assignee_id = u.id) FROM users u WHERE u.id = :user";
    let queries = format!("-- name: count\n{count};\n-- name: titles\nSELECT title FROM issues WHERE id = :id;\n");
    let mut fixture = Fixture::new(compile_application(&queries), Limits::default());
    fixture.residence = Residence::Stored;
    let issues: String = (1..4).map(|id| format!("put issues {id} 1 1 7 open 0 title_{id};")).collect();
    fixture.database.commit(&(issues + "put users 7 1"));
    fixture.subscribe("count", "user=8");
    let page = "-- name: page\nSELECT title FROM issues WHERE assignee_id = :user ORDER BY title DESC LIMIT 1;";
    fixture.application = compile_application(&(queries + page));
    fixture.dataflow.set_application(fixture.application.clone());
    fixture.subscribe("page", "user=8");
    fixture.subscribe("count", "user=7");

    fixture.commit("put issues 1 1 1 7 open 0 NULL");
    let view = fixture.subscribe("page", "user=7");
    assert_eq!(fixture.format_result(view), "NULL");
}

#[test]
fn keep_the_first_rows_of_a_merge_and_read_the_others_when_they_are_needed() {
    let mut fixture = create_fixture(&[&INBOX.replace("LIMIT 4", "LIMIT 20")]);
    fixture.store.answers_all_starts = true;
    // User 8 has three issues with 20 comments each.
    let issues = (1000..1003).map(|id| format!("put issues {id} 1 1 8 open 0;"));
    let comments = (1000..1060).map(|id| format!("put comments {id} 1 {} 1 a;", 1000 + id % 3));
    fixture.database.commit(&issues.chain(comments).collect::<String>());
    let view = fixture.subscribe("query_0", "user=8 excluded=0");
    assert!(fixture.format_result(view).starts_with("1059 a; 1058 a;"));
    assert_eq!((merge_and_evict(&mut fixture), fixture.store.read_row_count), (3 + 46, 3 + 60));

    fixture.commit(&(1002..1060).map(|id| format!("delete comments {id};")).collect::<String>());
    assert_eq!(fixture.format_result(view), "1001 a; 1000 a");
}

#[test]
fn finish_a_view_in_one_step_if_its_reads_need_no_waiting() {
    let mut fixture = create_fixture(&[COUNTS]);
    fixture.store.immediate_answer_count = usize::MAX;
    let view = fixture.create_view("query_0", |_| "7".to_owned());
    fixture.step(usize::MAX);
    assert!(!fixture.dataflow.is_view_busy(view) && fixture.dataflow.take_read_requests().is_empty());
}

#[test]
fn leave_the_reads_beyond_the_fuel_of_a_step_to_the_caller() {
    let mut fixture = create_fixture(&[COUNTS]);
    fixture.store.immediate_answer_count = usize::MAX;
    let view = fixture.create_view("query_0", |_| "7".to_owned());
    let fuel = 20;
    while fixture.dataflow.is_view_busy(view) {
        let previous_count = fixture.store.read_row_count;
        fixture.step(fuel);
        // The request that exceeds the fuel is answered wholly, and the largest has all issues.
        assert!(fixture.store.read_row_count - previous_count <= fuel + ISSUE_COUNT);
        fixture.store.answer_requests(&mut fixture.dataflow);
    }
}
