//! The expected results of the subscribed views over time.
//!
//! A view is recomputed once per transaction that may change it, however many subscriptions share it.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use slab::Slab;

use crate::model::{Digest, Model, Sequence, Table, View, WriteSet};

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
}

impl ViewHistories {
    pub fn new(team_count: usize) -> Self {
        Self { histories: Slab::new(), view_ids: vec![FxHashMap::default(); team_count] }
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
            let digests = VecDeque::from([(model.get_last_change(team), model.get_team(team).evaluate_view(view))]);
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
        }
    }

    /// Returns the expected digest at `sequence`. A first result may predate the history, which is then extended.
    pub fn get_expected_digest(&mut self, model: &mut Model, view_id: usize, sequence: Sequence) -> Digest {
        let history = &mut self.histories[view_id];
        if sequence < history.digests[0].0 {
            history.digests = model.evaluate_history(history.team, history.view, sequence);
        }
        history.digests[history.count_entries_through(sequence) - 1].1
    }

    /// Recomputes the views that the model's last transaction may have changed.
    pub fn apply_write_set(&mut self, model: &Model, write_set: &WriteSet, retained_sequence: Sequence) {
        let listed_ids = write_set.views.iter().filter_map(|(team, view)| self.view_ids[*team].get(view));
        let profile_rows = write_set.rows.iter().filter(|(_, table)| *table == Table::Users);
        for view_id in listed_ids.chain(profile_rows.flat_map(|(team, _)| self.view_ids[*team].values())) {
            let history = &mut self.histories[*view_id];
            let digest = model.get_team(history.team).evaluate_view(history.view);
            if digest != history.get_latest_digest() {
                history.digests.push_back((model.get_sequence(), digest));
                while history.digests[1].0 < retained_sequence {
                    history.digests.pop_front();
                }
            }
        }
    }
}
