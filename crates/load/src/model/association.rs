//! The many-to-many tables of the normalized schema: the labels and the watchers of a team's issues.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use super::digest::ValueHash;
use super::team::Table;

pub const LABEL_COUNT: u8 = 6;
const LABEL_PREFIXES: [&str; LABEL_COUNT as usize] = ["bug", "feature", "design", "docs", "security", "urgent"];

/// Returns the name of a team's label. It is unique, so that a join with another team's label is detected.
pub fn format_label_name(team_id: u64, label: u8) -> String {
    format!("{}-{team_id}", LABEL_PREFIXES[usize::from(label)])
}

/// A row of `issue_labels` or `watchers`, without its issue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Association {
    Label { label: u8 },
    Watcher { user: u16 },
}

impl Association {
    pub fn get_table(self) -> Table {
        match self {
            Self::Label { .. } => Table::IssueLabels,
            Self::Watcher { .. } => Table::Watchers,
        }
    }

    pub fn get_watcher(self) -> Option<u16> {
        match self {
            Self::Label { .. } => None,
            Self::Watcher { user } => Some(user),
        }
    }
}

pub(super) struct Associations {
    /// Each list is sorted and not empty.
    by_issue: FxHashMap<u32, Vec<Association>>,
    /// Indexed by user.
    issues_by_watcher: Vec<BTreeSet<u32>>,
    /// The board's `label_names` column, indexed by a bit set of labels.
    label_name_hashes: Vec<ValueHash>,
}

impl Associations {
    pub fn new(team_id: u64, user_count: usize) -> Self {
        let hash_label_names = |label_bits: usize| {
            let labels = (0..LABEL_COUNT).filter(|label| label_bits & (1 << label) != 0);
            let names: Vec<_> = labels.map(|label| format_label_name(team_id, label)).collect();
            if names.is_empty() { ValueHash::NULL } else { ValueHash::from_text(&names.join(",")) }
        };
        Self {
            by_issue: FxHashMap::default(),
            issues_by_watcher: vec![BTreeSet::new(); user_count],
            label_name_hashes: (0..1 << LABEL_COUNT).map(hash_label_names).collect(),
        }
    }

    pub fn list_for_issue(&self, issue_number: u32) -> &[Association] {
        self.by_issue.get(&issue_number).map_or(&[], Vec::as_slice)
    }

    pub fn get_watched_issues(&self, user: u16) -> &BTreeSet<u32> {
        &self.issues_by_watcher[usize::from(user)]
    }

    pub fn hash_label_names(&self, issue_number: u32) -> ValueHash {
        let get_label_bit = |association: &Association| match association {
            Association::Label { label } => 1 << label,
            Association::Watcher { .. } => 0,
        };
        self.label_name_hashes[self.list_for_issue(issue_number).iter().map(get_label_bit).sum::<usize>()]
    }

    pub fn insert_association(&mut self, issue_number: u32, association: Association) {
        let associations = self.by_issue.entry(issue_number).or_default();
        let index = associations.binary_search(&association).expect_err("an inserted association is new");
        associations.insert(index, association);
        if let Association::Watcher { user } = association {
            self.issues_by_watcher[usize::from(user)].insert(issue_number);
        }
    }

    pub fn delete_association(&mut self, issue_number: u32, association: Association) {
        let associations = self.by_issue.get_mut(&issue_number).expect("a deleted association exists");
        associations.retain(|other| *other != association);
        if associations.is_empty() {
            self.by_issue.remove(&issue_number);
        }
        if let Association::Watcher { user } = association {
            self.issues_by_watcher[usize::from(user)].remove(&issue_number);
        }
    }
}
