//! Rows with the text and the proportions of the benchmark's boards, and the reads that the dataflow requests for them.

#[path = "../../../crates/load/src/workload/text.rs"]
mod text;

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use livejoin_data::{Change, Datum, InputId, StreamId, append_change, encode_key, encode_row};
use livejoin_dataflow::{Dataflow, Limits, PlanId, ReadRequest};
use livejoin_progress::{Frontier, Version};
use livejoin_sql::{Application, ApplicationSource};
use rand::prelude::*;
use rand::rngs::SmallRng;
use text::{TextKind, generate_text};

use crate::Candidate;

/// One team stands for the four of a partition.
pub const PROJECT_COUNT: i64 = 20;
const USER_COUNT: i64 = 100;
const ISSUES_PER_PROJECT: i64 = 200;
const CLOSED_ISSUES_PER_PROJECT: i64 = 120;
const ID_STRIDE: i64 = 40_002;
const PART_BYTES: usize = 1 << 20;
const TABLE_NAMES: [&str; 3] = ["users", "issues", "comments"];
const PAGE_QUERY: &str = "-- name: page
SELECT id, title, status, priority FROM issues
WHERE team_id = :jwt_team_id AND project_id = :project_id AND id < :id ORDER BY id DESC LIMIT 50;";

pub struct LoadedInput {
    pub input: InputId,
    pub parts: Vec<Bytes>,
    pub row_count: usize,
}

/// The requests of one first result. Those of each round depend on the answers to the previous one.
pub type Rounds = Vec<Vec<ReadRequest>>;

pub struct Workload {
    application: Arc<Application>,
    pub random: SmallRng,
    next_comment_number: i64,
}

impl Workload {
    /// The paged application has only the query of a page of 50 issues.
    pub fn new(is_paged: bool) -> Result<Self> {
        let source = ApplicationSource {
            schema_sql: include_str!("../../../examples/boards/schema.sql").into(),
            queries_sql: if is_paged { PAGE_QUERY } else { include_str!("../../../examples/boards/queries.sql") }
                .into(),
            config_toml: Some("[partitioning]\ncolumn = \"team_id\"\ncount = 10000".into()),
        };
        let application = Arc::new(Application::compile(&source, None)?);
        Ok(Self { application, random: SmallRng::seed_from_u64(1), next_comment_number: 0 })
    }

    pub fn create_dataflow(&self) -> Dataflow {
        Dataflow::new(self.application.clone(), [1; 16], Limits::default())
    }

    /// Returns teams of different partitions.
    pub fn list_teams(&self, count: usize) -> Vec<i64> {
        let mut inputs = std::collections::BTreeSet::new();
        (1..).filter(|&team| inputs.insert(self.get_input("issues", team))).take(count).collect()
    }

    pub fn get_input(&self, table_name: &str, team: i64) -> InputId {
        let schema = self.application.get_schema();
        let table = schema.find_table(table_name).expect("the schema has the table");
        let row = encode_row([Datum::Null, team.into()]);
        let stream: StreamId = schema.get_stream(table, livejoin_data::Row::new(&row));
        InputId::Stream(stream)
    }

    pub fn generate_team(&mut self, team: i64) -> Vec<LoadedInput> {
        let mut rows = [Vec::new(), Vec::new(), Vec::new()];
        for user in 0..USER_COUNT {
            let [name, url] = [TextKind::DisplayName, TextKind::AvatarUrl].map(|kind| self.generate_text(kind));
            append_row(&mut rows[0], &[get_id(team, user), team.into(), Datum::Text(&name), Datum::Text(&url)]);
        }
        for issue in 0..PROJECT_COUNT * ISSUES_PER_PROJECT {
            self.append_issue(&mut rows[1], team, issue / ISSUES_PER_PROJECT, issue);
            while self.random.random_bool(0.75) {
                self.append_comment(&mut rows[2], team, issue);
            }
        }
        let create_input = |(name, rows): (&str, Vec<u8>)| LoadedInput {
            input: self.get_input(name, team),
            row_count: livejoin_data::ChangeReader::new(&rows).count(),
            parts: vec![rows.into()],
        };
        TABLE_NAMES.into_iter().zip(rows).map(create_input).collect()
    }

    /// Returns the issues of one project, in random order.
    pub fn generate_paged_project(&mut self, team: i64, row_count: usize) -> LoadedInput {
        let mut issues: Vec<i64> = (0..row_count as i64).collect();
        issues.shuffle(&mut self.random);
        let mut parts = vec![Vec::new()];
        for issue in issues {
            if parts[parts.len() - 1].len() >= PART_BYTES {
                parts.push(Vec::new());
            }
            self.append_issue(parts.last_mut().expect("there is a part"), team, 0, issue);
        }
        LoadedInput {
            input: self.get_input("issues", team),
            parts: parts.into_iter().map(Bytes::from).collect(),
            row_count,
        }
    }

    /// Returns `count` updates of open issues, and as many new comments.
    pub fn generate_changes(&mut self, team: i64, count: usize) -> [(InputId, Vec<u8>); 2] {
        let (mut issues, mut comments) = (Vec::new(), Vec::new());
        for _ in 0..count {
            let project = self.random.random_range(0..PROJECT_COUNT);
            let issue =
                project * ISSUES_PER_PROJECT + self.random.random_range(CLOSED_ISSUES_PER_PROJECT..ISSUES_PER_PROJECT);
            self.append_issue(&mut issues, team, project, issue);
            self.append_comment(&mut comments, team, issue);
        }
        [(self.get_input("issues", team), issues), (self.get_input("comments", team), comments)]
    }

    pub fn append_issue(&mut self, rows: &mut Vec<u8>, team: i64, project: i64, issue: i64) {
        let assignee = get_id(team, self.random.random_range(0..USER_COUNT / 4));
        let assignee = if self.random.random_bool(0.7) { assignee } else { Datum::Null };
        let [title, description] = [TextKind::Title, TextKind::Description].map(|kind| self.generate_text(kind));
        let is_closed = issue % ISSUES_PER_PROJECT < CLOSED_ISSUES_PER_PROJECT;
        let status = if is_closed { "done" } else { ["todo", "in_progress", "review"][self.random.random_range(0..3)] };
        let texts = [&title[..], &description, status.as_bytes()].map(Datum::Text);
        let ids = [get_id(team, issue), team.into(), get_id(team, project), assignee];
        append_row(rows, &[&ids[..], &texts, &[self.random.random_range(0..5i64).into()]].concat());
    }

    /// Hydrates one view in an empty dataflow, with `candidate` as its store. `numbers` are ids within the team.
    pub fn record_rounds(&self, team: i64, numbers: &[i64], candidate: &mut dyn Candidate) -> Result<Rounds> {
        let mut dataflow = self.create_dataflow();
        for input in TABLE_NAMES.map(|name| self.get_input(name, team)) {
            dataflow.finish_load(input, Version::INITIAL, 0);
            dataflow.attach_base(input, false);
        }
        let queries = self.application.list_queries();
        let query = queries.iter().find(|query| ["board", "page"].contains(&&*query.name)).expect("the query exists");
        let parameters =
            encode_row([team.into()].into_iter().chain(numbers.iter().map(|&number| get_id(team, number))));
        let plan = PlanId { fingerprint: query.fingerprint, partition: query.get_partition(&parameters) };
        let view = dataflow.create_view(plan, &parameters, &"".into())?;
        let mut rounds = Vec::new();
        loop {
            while dataflow.step(&|_| Frontier::after(Version::INITIAL), usize::MAX, &mut |_, _| {}) {}
            let requests = dataflow.take_read_requests();
            if requests.is_empty() {
                anyhow::ensure!(dataflow.get_checksum(view) != 0, "the result is empty");
                return Ok(rounds);
            }
            candidate
                .read_rows(&requests)?
                .iter()
                .for_each(|(request, response)| dataflow.complete_read(request, response));
            rounds.push(requests);
        }
    }

    fn append_comment(&mut self, rows: &mut Vec<u8>, team: i64, issue: i64) {
        self.next_comment_number += 1;
        let author = get_id(team, self.random.random_range(0..USER_COUNT / 4));
        let body = self.generate_text(TextKind::CommentBody);
        let id = get_id(team, self.next_comment_number);
        append_row(rows, &[id, team.into(), get_id(team, issue), author, Datum::Text(&body)]);
    }

    fn generate_text(&mut self, kind: TextKind) -> Vec<u8> {
        let mut text = String::new();
        generate_text(kind, &mut self.random, &mut text);
        text.into_bytes()
    }
}

fn get_id(team: i64, number: i64) -> Datum<'static> {
    (number * ID_STRIDE + team).into()
}

fn append_row(rows: &mut Vec<u8>, values: &[Datum<'_>]) {
    let row = encode_row(values.iter().copied());
    append_change(rows, Change { position: 0, key: &encode_key([values[0]]), row: Some(&row) });
}
