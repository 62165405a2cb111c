//! Seeded data and commits for the board query. All values are integers.

use std::collections::VecDeque;

use rand::prelude::*;

pub const PROJECTS_PER_TEAM: i64 = 5;
const USERS_PER_TEAM: i64 = 25;
const ISSUES_PER_PROJECT: i64 = 200;
const COMMENTS_PER_ISSUE: i64 = 3;
pub const STATUS_DONE: i64 = 0;

#[derive(Clone, Copy)]
pub enum TableRow {
    User { id: i64, team: i64, name: i64 },
    Issue { id: i64, team: i64, project: i64, assignee: Option<i64>, title: i64, status: i64, priority: i64 },
    Comment { id: i64, team: i64, issue: i64 },
}

/// The old and the new row.
pub type Write = (Option<TableRow>, Option<TableRow>);

pub struct Workload {
    rng: StdRng,
    users: Vec<TableRow>,
    issues: Vec<TableRow>,
    /// By project, oldest first.
    comments: Vec<VecDeque<TableRow>>,
    comment_count: i64,
}

impl Workload {
    pub fn new(project_count: i64, seed: u64) -> Self {
        let rng = StdRng::seed_from_u64(seed);
        let user_ids = 0..project_count / PROJECTS_PER_TEAM * USERS_PER_TEAM;
        let users = user_ids.map(|id| TableRow::User { id, team: id / USERS_PER_TEAM, name: id }).collect();
        let mut workload = Self { rng, users, issues: Vec::new(), comments: Vec::new(), comment_count: 0 };
        workload.issues = (0..project_count * ISSUES_PER_PROJECT).map(|id| workload.generate_issue(id)).collect();
        for project in 0..project_count {
            let comments = (0..ISSUES_PER_PROJECT * COMMENTS_PER_ISSUE).map(|_| workload.generate_comment(project));
            let comments = comments.collect();
            workload.comments.push(comments);
        }
        workload
    }

    pub fn list_rows(&self) -> Vec<Write> {
        let rows = self.users.iter().chain(&self.issues).chain(self.comments.iter().flatten());
        rows.map(|&row| (None, Some(row))).collect()
    }

    /// Inserts a comment, deletes one, and rewrites an issue (or, once in 100, renames a user) of one project.
    /// The busiest 10% of the projects get about 32% of the commits.
    pub fn generate_commit(&mut self) -> [Write; 3] {
        let project = (self.rng.random::<f64>().powi(2) * self.comments.len() as f64) as i64;
        let comment = self.generate_comment(project);
        self.comments[project as usize].push_back(comment);
        let (slot, row) = if self.rng.random_ratio(1, 100) {
            let (id, name) = (self.choose_user(project), self.rng.random_range(0..1 << 20));
            (&mut self.users[id as usize], TableRow::User { id, team: id / USERS_PER_TEAM, name })
        } else {
            let id = self.choose_issue(project);
            let issue = self.generate_issue(id);
            (&mut self.issues[id as usize], issue)
        };
        let update = (Some(std::mem::replace(slot, row)), Some(row));
        [(None, Some(comment)), (self.comments[project as usize].pop_front(), None), update]
    }

    fn choose_user(&mut self, project: i64) -> i64 {
        project / PROJECTS_PER_TEAM * USERS_PER_TEAM + self.rng.random_range(0..USERS_PER_TEAM)
    }

    fn choose_issue(&mut self, project: i64) -> i64 {
        project * ISSUES_PER_PROJECT + self.rng.random_range(0..ISSUES_PER_PROJECT)
    }

    /// 40% of the issues are open, so a board has about 80 rows.
    fn generate_issue(&mut self, id: i64) -> TableRow {
        let project = id / ISSUES_PER_PROJECT;
        let assignee = Some(self.choose_user(project)).filter(|_| self.rng.random_bool(0.75));
        let status = if self.rng.random_bool(0.4) { self.rng.random_range(1..4) } else { STATUS_DONE };
        let (title, priority) = (self.rng.random_range(0..1 << 20), self.rng.random_range(0..5));
        TableRow::Issue { id, team: project / PROJECTS_PER_TEAM, project, assignee, title, status, priority }
    }

    fn generate_comment(&mut self, project: i64) -> TableRow {
        self.comment_count += 1;
        TableRow::Comment {
            id: self.comment_count,
            team: project / PROJECTS_PER_TEAM,
            issue: self.choose_issue(project),
        }
    }
}
