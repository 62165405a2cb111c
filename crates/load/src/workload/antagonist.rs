//! Tenants that each strain the service in one way.

use rand::Rng;
use rand::rngs::SmallRng;

use super::screens::draw_page;
use crate::model::{PAGED_PROJECT, Page, SEARCH_TERM_COUNT, Team};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Antagonist {
    /// Opens 512 pages of a project of 100,000 issues
    ManyPages,
    /// Searches 5M issues for a term that none has
    SlowSearch,
    /// Searches ten titles of 200 kB with a pattern of 50 kB
    LongPattern,
    /// Opens 256 searches of 100,000 issues at once
    SearchBurst,
    /// Keeps 1,000 searches open, and commits 2,000 times per second
    SearchWrites,
    /// Reconnects with 32 pages of 300,000 issues
    Reconnect,
    /// Subscribes 256 times to a result of 50,000 rows, and does not read
    StalledReader,
    /// Opens 20 results of 10 MB, and changes all their rows at once
    LargeResults,
    /// Opens 16,384 connections to one gateway with one token
    ConnectionFlood,
    /// Commits 400,000 rows and 100 MB in one transaction
    LargeTransaction,
}

/// What an antagonist's tabs do at the start of the measured window, and then periodically.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TabAction {
    /// Nothing: they keep the subscriptions that they opened before the window.
    Watch,
    /// They resume the subscriptions that they opened before the window on a new connection.
    Resume,
    /// They replace their subscriptions, on a new connection so that the old ones do not count toward its limit.
    Resubscribe,
    /// They subscribe on a new connection, and never read it.
    SubscribeWithoutReading,
    /// Those that have no connection open one to the first gateway.
    Connect,
}

#[derive(Clone, Copy)]
pub struct AntagonistPlan {
    kind: Antagonist,
    pub issue_count: u32,
    pub title_padding_bytes: usize,
    pub commit_rate: f64,
    pub imported_row_count: usize,
    /// Whether a periodic transaction replaces every title.
    pub rewrites_titles: bool,
    pub tab_count: u32,
    pub views_per_tab: usize,
    pub action: TabAction,
}

impl AntagonistPlan {
    /// `scale` multiplies the counts of issues, commits, imported rows, tabs and views.
    pub fn new(kind: Antagonist, scale: f64) -> Self {
        let plan = Self::create_unscaled(kind);
        let scale_count = |count: f64| (count * scale).ceil();
        Self {
            // A project needs an open and a closed issue.
            issue_count: scale_count(plan.issue_count.into()).max(2.0) as u32,
            commit_rate: scale_count(plan.commit_rate),
            imported_row_count: scale_count(plan.imported_row_count as f64) as usize,
            tab_count: scale_count(plan.tab_count.into()) as u32,
            views_per_tab: scale_count(plan.views_per_tab as f64) as usize,
            ..plan
        }
    }

    fn create_unscaled(kind: Antagonist) -> Self {
        let base = Self {
            kind,
            issue_count: 100_000,
            title_padding_bytes: 0,
            commit_rate: 5.0,
            imported_row_count: 0,
            rewrites_titles: false,
            tab_count: 1,
            views_per_tab: 1,
            action: TabAction::Resubscribe,
        };
        let wide_rows = Self { title_padding_bytes: 200_000, commit_rate: 1.0, ..base };
        match kind {
            Antagonist::ManyPages => Self { tab_count: 16, views_per_tab: 32, ..base },
            Antagonist::SlowSearch => Self { issue_count: 5_000_000, ..base },
            Antagonist::LongPattern => Self { issue_count: 10, ..wide_rows },
            Antagonist::SearchBurst => Self { views_per_tab: 256, ..base },
            Antagonist::SearchWrites => Self {
                issue_count: 10_000,
                commit_rate: 2_000.0,
                tab_count: 100,
                views_per_tab: 10,
                action: TabAction::Watch,
                ..base
            },
            Antagonist::Reconnect => {
                Self { issue_count: 300_000, views_per_tab: 32, action: TabAction::Resume, ..base }
            }
            Antagonist::StalledReader => {
                Self { issue_count: 50_000, views_per_tab: 256, action: TabAction::SubscribeWithoutReading, ..base }
            }
            Antagonist::LargeResults => Self {
                issue_count: 10,
                title_padding_bytes: 1_000_000,
                rewrites_titles: true,
                views_per_tab: 20,
                ..wide_rows
            },
            Antagonist::ConnectionFlood => {
                Self { issue_count: 2, commit_rate: 0.0, tab_count: 16_384, action: TabAction::Connect, ..base }
            }
            Antagonist::LargeTransaction => Self {
                issue_count: 100,
                commit_rate: 0.0,
                imported_row_count: 400_000,
                action: TabAction::Watch,
                ..base
            },
        }
    }

    /// Returns whether the tabs subscribe before the measured window.
    pub fn has_initial_subscriptions(&self) -> bool {
        matches!(self.action, TabAction::Watch | TabAction::Resume)
    }

    /// Draws the page of the tenant's `view_index`th subscription.
    pub fn draw_page(&self, team: &Team, view_index: usize, random: &mut SmallRng) -> Page {
        let absent_term = random.random_range(SEARCH_TERM_COUNT..10 * SEARCH_TERM_COUNT);
        match self.kind {
            Antagonist::ManyPages | Antagonist::Reconnect => draw_page(team, random),
            Antagonist::SlowSearch => Page::Search { term: absent_term },
            Antagonist::LongPattern => Page::LongSearch { term: absent_term },
            Antagonist::SearchBurst => Page::Search { term: random.random_range(..2 * SEARCH_TERM_COUNT) },
            Antagonist::SearchWrites => Page::Search { term: view_index as u16 },
            Antagonist::StalledReader => Page::Export,
            // Each cursor is above every issue, so each page lists all of them and is a view of its own.
            Antagonist::LargeResults => {
                let newest_number = team.list_open_issues(PAGED_PROJECT).last().copied().unwrap_or(0);
                Page::Newest { number: random.random_range(newest_number + 1..u32::MAX), status_filter: None }
            }
            Antagonist::ConnectionFlood | Antagonist::LargeTransaction => {
                Page::Newest { number: u32::MAX, status_filter: None }
            }
        }
    }
}
