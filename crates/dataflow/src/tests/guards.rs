//! A guard reports every commit after which it has no row, also inside a record.

use rand::prelude::*;

use super::fixture::{Fixture, Residence, compile_application};
use crate::{Limits, ViewId};

const GUARDS: [&str; 6] = [
    "FROM users WHERE team_id = :id AND manager_id = 1",
    "FROM users u JOIN issues i ON i.assignee_id = u.id WHERE u.manager_id = :id",
    "FROM users u WHERE id = :id AND NOT EXISTS (SELECT FROM issues WHERE assignee_id = u.manager_id)",
    "FROM issues WHERE project_id = :id HAVING count(*) = 1",
    "FROM (SELECT project_id FROM issues WHERE team_id = :id ORDER BY assignee_id, id LIMIT 1) i WHERE project_id = 1",
    "FROM issues WHERE project_id = :id AND priority > extract(epoch FROM now())::integer",
];

fn create_fixture(guard: &str, residence: Residence) -> (Fixture, [ViewId; 2]) {
    let queries = format!(
        "-- name: guard\nSELECT 1 AS found {guard};\n-- name: guarded\n-- allow: guard with :id\nSELECT id FROM labels;"
    );
    let mut fixture = Fixture::new(compile_application(&queries), Limits::default());
    fixture.residence = residence;
    fixture.database.has_commit_per_statement = true;
    fixture.commit("tick 0");
    let views = [0, 1].map(|id| fixture.subscribe("guard", &format!("id={id}")));
    (fixture, views)
}

fn generate_statement(random: &mut StdRng, time_s: &mut u32) -> String {
    let [id, team_id, project_id, user_id] = [3, 2, 2, 3].map(|count| random.random_range(0..count));
    match random.random_range(0..7) {
        0 | 1 => format!("put users {id} {team_id} NULL {user_id}"),
        2 | 3 => format!("put issues {id} {team_id} {project_id} {user_id} open {}", *time_s + user_id),
        4 => format!("delete users {id}"),
        5 => format!("delete issues {id}"),
        _ => {
            *time_s += 1;
            format!("tick {time_s}")
        }
    }
}

/// The expected outcome is that of a second dataflow, which gets one record per commit.
#[test]
fn report_exactly_the_guards_that_lose_their_rows_within_a_record() {
    for guard in GUARDS {
        let mut restored_count = 0;
        for (seed, residence) in [(0, Residence::Memory), (1, Residence::Stored)] {
            let (mut random, mut time_s) = (StdRng::seed_from_u64(seed), 0);
            let (mut grouped, views) = create_fixture(guard, residence);
            let (mut single, single_views) = create_fixture(guard, Residence::Memory);
            for _ in 0..200 {
                let statements = Vec::from_iter(
                    (0..random.random_range(2..9)).map(|_| generate_statement(&mut random, &mut time_s)),
                );
                let had_rows = views.map(|view| !grouped.format_result(view).is_empty());
                let mut was_empty = [false; 2];
                for statement in &statements {
                    single.commit(statement);
                    (0..2).for_each(|index| was_empty[index] |= single.format_result(single_views[index]).is_empty());
                }
                grouped.emptied_views.clear();
                grouped.commit(&statements.join(";"));
                for index in (0..2).filter(|&index| had_rows[index]) {
                    let is_empty = grouped.format_result(views[index]).is_empty();
                    let is_reported = grouped.emptied_views.contains(&views[index]);
                    assert_eq!(is_empty || is_reported, was_empty[index], "{guard}: {statements:?}");
                    restored_count += usize::from(is_reported && !is_empty);
                }
            }
        }
        assert!(restored_count > 0, "{guard}");
    }
}
