//! Evaluates window functions for the reference, row by row from their definitions.

use livejoin_data::{Datum, Value};
use livejoin_sql::plan::{Frame, Node, Ranking, Variable, Window, WindowFunction};

use super::reference::{
    Assignment, Evaluator, check_keys, create_undecided_row, evaluate_bound, is_not_distinct, spread_errors,
};

fn are_equal(columns: impl IntoIterator<Item = Variable>, left: &Assignment, right: &Assignment) -> bool {
    columns.into_iter().all(|column| is_not_distinct(&left[&column], &right[&column]))
}

/// One row of a sorted partition.
struct CurrentRow<'a> {
    window: &'a Window,
    partition: &'a [Assignment],
    index: usize,
}

impl CurrentRow<'_> {
    fn are_peers(&self, left: &Assignment, right: &Assignment) -> bool {
        are_equal(self.window.order.iter().map(|key| key.column), left, right)
    }

    fn list_peer_indexes(&self) -> impl Iterator<Item = usize> {
        (0..self.partition.len()).filter(|&index| self.are_peers(&self.partition[index], &self.partition[self.index]))
    }

    fn compute_ranking(&self, ranking: Ranking) -> i64 {
        let number = match ranking {
            Ranking::RowNumber => self.index + 1,
            Ranking::Rank => self.list_peer_indexes().min().unwrap() + 1,
            Ranking::DenseRank => self.partition[..=self.index].chunk_by(|a, b| self.are_peers(a, b)).count(),
        };
        number as i64
    }

    fn evaluate_function(&self, function: &WindowFunction, evaluator: &Evaluator<'_>) -> Value {
        match function {
            WindowFunction::Ranking(ranking) => Value::new(self.compute_ranking(*ranking)),
            WindowFunction::Neighbor { argument, offset, default } => {
                match (self.index.checked_add_signed(*offset).and_then(|index| self.partition.get(index)), default) {
                    (Some(row), _) => row[argument].clone(),
                    (None, Some(default)) => self.partition[self.index][default].clone(),
                    (None, None) => Value::new(Datum::Null),
                }
            }
            WindowFunction::FirstValue(argument) => self.partition[0][argument].clone(),
            WindowFunction::Aggregate(aggregate, frame) => {
                let is_in_frame = |index: &usize| match *frame {
                    Frame::CurrentRow => *index <= self.index,
                    Frame::LastPeer => self.list_peer_indexes().any(|peer| *index <= peer),
                    Frame::Partition => true,
                    Frame::Moving { first, last } => (first..=last).contains(&(*index as isize - self.index as isize)),
                };
                let indexes = (0..self.partition.len()).filter(is_in_frame);
                evaluator.evaluate_aggregate(aggregate, &Vec::from_iter(indexes.map(|it| self.partition[it].clone())))
            }
        }
    }
}

impl Evaluator<'_> {
    pub fn evaluate_window(
        &self,
        mut rows: Vec<Assignment>,
        node: &Node,
        window: &Window,
        bindings: &Assignment,
    ) -> Vec<Assignment> {
        let Some(count) = evaluate_bound(window.limit.as_ref().map(|limit| &limit.count), usize::MAX, bindings) else {
            return vec![create_undecided_row(bindings, &node.columns)];
        };
        check_keys(&mut rows, window.partition.iter().copied().chain(window.order.iter().map(|key| key.column)));
        self.sort_rows(&mut rows, &window.order);
        let mut output = Vec::new();
        while let Some(first) = rows.first().cloned() {
            let partition: Vec<_> =
                rows.extract_if(.., |row| are_equal(window.partition.clone(), row, &first)).collect();
            for (index, row) in partition.iter().enumerate() {
                let current = CurrentRow { window, partition: &partition, index };
                if window.limit.as_ref().is_none_or(|limit| current.compute_ranking(limit.ranking) as usize <= count) {
                    let row = output.push_mut(row.clone());
                    for call in &window.calls {
                        row.insert(call.output, current.evaluate_function(&call.function, self));
                    }
                }
            }
        }
        spread_errors(&mut output, node, &window.partition);
        output
    }
}
