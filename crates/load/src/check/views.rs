//! The expected results of the subscribed views over time.
//!
//! A view is recomputed once per transaction that may change it, however many subscriptions share it.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use slab::Slab;

use crate::model::{Digest, Model, PageRange, Sequence, Table, View, WriteSet};

/// A transaction that changes more issues of a paged project recomputes every page, without testing their ranges.
const TESTED_ISSUE_COUNT_MAX: usize = 1_000;

pub struct ViewHistory {
    pub team: usize,
    pub view: View,
    pub subscription_count: u32,
    /// The digest from each sequence on. Never empty, and adjacent digests differ.
    pub digests: VecDeque<(Sequence, Digest)>,
}

impl ViewHistory {
    /// Returns the number of entries at or before `sequence`.
    pub fn count_entries_through(&self, sequence: Sequence) -> usize {
        // Nearly every lookup is for one of the newest entries, except while the writer has a backlog.
        match self.digests.iter().rev().take(8).position(|entry| entry.0 <= sequence) {
            Some(newer_count) => self.digests.len() - newer_count,
            None => self.digests.partition_point(|entry| entry.0 <= sequence),
        }
    }

    pub fn get_latest_digest(&self) -> Digest {
        self.digests[self.digests.len() - 1].1
    }
}

pub struct ViewHistories {
    histories: Slab<ViewHistory>,
    /// Indexed by team.
    view_ids: Vec<FxHashMap<View, usize>>,
    /// The present range of each page, by view id. A shard has at most one paged project.
    page_ranges: FxHashMap<usize, PageRange>,
}

impl ViewHistories {
    pub fn new(team_count: usize) -> Self {
        Self {
            histories: Slab::new(),
            view_ids: vec![FxHashMap::default(); team_count],
            page_ranges: FxHashMap::default(),
        }
    }

    pub fn get_view_count(&self) -> usize {
        self.histories.len()
    }

    pub fn get_history(&self, view_id: usize) -> &ViewHistory {
        &self.histories[view_id]
    }

    /// Adds a subscription to `view`, and returns the view's id.
    pub fn acquire_view(&mut self, model: &Model, team: usize, view: View) -> usize {
        let view_id = *self.view_ids[team].entry(view).or_insert_with(|| {
            let digest = evaluate_view(model, team, view, self.histories.vacant_key(), &mut self.page_ranges);
            let digests = VecDeque::from([(model.get_last_change(team), digest)]);
            self.histories.insert(ViewHistory { team, view, subscription_count: 0, digests })
        });
        self.histories[view_id].subscription_count += 1;
        view_id
    }

    pub fn release_view(&mut self, view_id: usize) {
        self.histories[view_id].subscription_count -= 1;
        if self.histories[view_id].subscription_count == 0 {
            let ViewHistory { team, view, .. } = self.histories.remove(view_id);
            self.view_ids[team].remove(&view);
            self.page_ranges.remove(&view_id);
        }
    }

    /// Returns the expected digest at `sequence`.
    pub fn get_expected_digest(&mut self, model: &mut Model, view_id: usize, sequence: Sequence) -> Digest {
        let history = self.extend_history(model, view_id, sequence);
        history.digests[history.count_entries_through(sequence) - 1].1
    }

    /// Returns whether `digest` is expected at `sequence` or later.
    pub fn is_expected_from(&mut self, model: &mut Model, view_id: usize, sequence: Sequence, digest: Digest) -> bool {
        let history = self.extend_history(model, view_id, sequence);
        history.digests.range(history.count_entries_through(sequence) - 1..).any(|entry| entry.1 == digest)
    }

    /// Returns a history that covers `sequence`. A first result may predate the recorded one.
    fn extend_history(&mut self, model: &mut Model, view_id: usize, sequence: Sequence) -> &ViewHistory {
        let history = &mut self.histories[view_id];
        if sequence < history.digests[0].0 {
            history.digests = model.evaluate_history(history.team, history.view, sequence);
        }
        history
    }

    /// Recomputes the views that the model's last transaction may have changed.
    pub fn apply_write_set(&mut self, model: &Model, write_set: &WriteSet, retained_sequence: Sequence) {
        let listed_ids = write_set.views.iter().filter_map(|(team, view)| self.view_ids[*team].get(view));
        let profile_rows = write_set.rows.iter().filter(|(_, table)| *table == Table::Users);
        let page_ids = self.list_affected_pages(write_set);
        let profile_ids = profile_rows.flat_map(|(team, _)| self.view_ids[*team].values());
        for view_id in listed_ids.chain(profile_ids).chain(&page_ids) {
            let history = &mut self.histories[*view_id];
            let digest = evaluate_view(model, history.team, history.view, *view_id, &mut self.page_ranges);
            if digest != history.get_latest_digest() {
                history.digests.push_back((model.get_sequence(), digest));
                while history.digests[1].0 < retained_sequence {
                    history.digests.pop_front();
                }
            }
        }
    }

    fn list_affected_pages(&self, WriteSet { paged_issues, .. }: &WriteSet) -> Vec<usize> {
        let is_affected = |range: &PageRange| {
            paged_issues.len() > TESTED_ISSUE_COUNT_MAX
                || paged_issues.iter().any(|(number, issue)| range.contains_issue(*number, issue))
        };
        let ranges = self.page_ranges.iter().take_while(|_| !paged_issues.is_empty());
        ranges.filter(|(_, range)| is_affected(range)).map(|(view_id, _)| *view_id).collect()
    }
}

/// Returns the present digest of `view`, and stores the range of a page under `view_id`.
fn evaluate_view(
    model: &Model,
    team: usize,
    view: View,
    view_id: usize,
    page_ranges: &mut FxHashMap<usize, PageRange>,
) -> Digest {
    let View::Page(page) = view else { return model.get_team(team).evaluate_view(view) };
    let (digest, range) = model.get_team(team).evaluate_page(page);
    page_ranges.insert(view_id, range);
    digest
}
