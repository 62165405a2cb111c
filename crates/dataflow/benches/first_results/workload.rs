//! Rows and tabs with about the sizes and proportions of `livejoin bench`.

use std::collections::BTreeMap;

use livejoin_data::{Change, Datum, InputId, Row, Schema, append_change, encode_key, encode_row};
use rand::prelude::*;

const USERS_PER_PROJECT: i64 = 5;
const OPEN_STATUSES: [&str; 5] = ["backlog", "todo", "in_progress", "in_review", "blocked"];
const TEXT: [u8; 256] = [b'x'; 256];

pub struct Tab {
    team_id: i64,
    user_id: i64,
    project_id: i64,
    issue_id: i64,
}

impl Tab {
    pub fn get_argument(&self, parameter_name: &str) -> i64 {
        match parameter_name {
            "jwt_team_id" => self.team_id,
            "jwt_sub" => self.user_id,
            "project_id" => self.project_id,
            _ => self.issue_id,
        }
    }
}

#[derive(Default)]
pub struct Workload {
    /// The encoded puts of each input, with NULL for the column that no query reads.
    pub rows: BTreeMap<InputId, Vec<u8>>,
    pub tabs: Vec<Tab>,
}

impl Workload {
    /// `history_scale` multiplies the closed issues.
    pub fn generate(schema: &Schema, team_count: i64, history_scale: i64) -> Self {
        let (rng, mut workload) = (&mut StdRng::seed_from_u64(1), Self::default());
        let mut ids = 1 << 24..;
        for team_id in 0..team_count {
            // The sum of three uniform numbers is about normal.
            let exponent: f64 = (0..3).map(|_| rng.random_range(-1.3..1.3)).sum();
            let user_ids = Vec::from_iter(ids.by_ref().take((11.0 * exponent.exp()).ceil() as usize));
            for &id in &user_ids {
                let [name, url] = [10..20, 40..60].map(|lengths| Datum::Text(&TEXT[..rng.random_range(lengths)]));
                workload.append_row(schema, "users", &[id.into(), team_id.into(), name, url]);
            }
            let mut viewed_issues = Vec::new();
            for project_number in 0..user_ids.len() as i64 / USERS_PER_PROJECT + 1 {
                let (project_id, open_count) = (ids.next().unwrap(), rng.random_range(20..140));
                for issue_number in 0..open_count + history_scale * rng.random_range(0..200) {
                    let id = ids.next().unwrap();
                    let status = if issue_number < open_count { OPEN_STATUSES.choose(rng).unwrap() } else { "done" };
                    let keys = [id, team_id, project_id, *user_ids.choose(rng).unwrap()].map(Datum::from);
                    let title = Datum::Text(&TEXT[..rng.random_range(20..70)]);
                    let values =
                        [title, Datum::Null, Datum::Text(status.as_bytes()), rng.random_range(0..5_i64).into()];
                    workload.append_row(schema, "issues", &[keys, values].concat());
                    for _ in 0..rng.random_range(0..=6) {
                        let keys = [rng.random_range(0..1 << 46), team_id, id, *user_ids.choose(rng).unwrap()];
                        let body = Datum::Text(&TEXT[..rng.random_range(20..220)]);
                        workload.append_row(schema, "comments", &[&keys.map(Datum::from)[..], &[body]].concat());
                    }
                    if project_number % 2 == 0 && issue_number < open_count {
                        viewed_issues.push((project_id, id));
                    }
                }
            }
            for _ in 0..(user_ids.len() * 3).div_ceil(8) {
                let user_id = *user_ids[..(user_ids.len() * 3).div_ceil(8)].choose(rng).unwrap();
                let (project_id, issue_id) = *viewed_issues.choose(rng).unwrap();
                workload.tabs.push(Tab { team_id, user_id, project_id, issue_id });
            }
        }
        workload.tabs.shuffle(rng);
        workload
    }

    fn append_row(&mut self, schema: &Schema, table: &str, values: &[Datum<'_>]) {
        let (table, row) = (schema.find_table(table).unwrap(), encode_row(values.iter().copied()));
        let input = InputId::Stream(schema.get_stream(table, Row::new(&row)));
        let change = Change { position: 0, key: &encode_key([values[0]]), row: Some(&row) };
        append_change(self.rows.entry(input).or_default(), change);
    }
}
