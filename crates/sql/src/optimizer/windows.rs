//! Rewrites window functions so that a view reads the rows that it shows, instead of whole partitions.
//!
//! - A condition such as `row_number <= 3`, or an enclosing `LIMIT` in the window's order, becomes the window's limit.
//! - Below a limit, an aggregate over a whole partition becomes a separate aggregation that all pages share.
//! - A limited window with partitions becomes one window per partition (see [`super::window_partitions`]).
//! - A limit by `row_number` without partitions becomes a `TopK`.
//!
//! What remains is evaluated by the general operator, which stores its whole input.

use livejoin_data::{Comparison, DataType, Function, resolve_cast, resolve_operator};

use super::conditions::derive_view_equalities;
use super::limits::{Window as Page, build_row_count};
use super::lower::is_key_condition;
use super::rewrite::Rewriter;
use crate::block_copy::{copy_block, is_repeatable};
use crate::plan::{Aggregate, RankLimit, Ranking, Scalar, Variable, Window, WindowCall, WindowFunction};
use crate::relation::{Block, Item, Reduce, TopK, VariableSet};
use crate::scalar::{self, ScalarExt};
use crate::window::list_common_partition_columns;

/// Each separate aggregation copies the windows' input. More windows than this stay one pass over it.
const SEPARATED_WINDOW_COUNT_MAX: usize = 5;

/// What the block that contains an [`Item::Windows`] says about that item's rows.
pub(super) struct Enclosure<'a> {
    pub predicates: &'a mut Vec<Scalar>,
    /// The outputs of all items of the block.
    outputs: &'a VariableSet,
    /// The limit directly above the block.
    page: Option<&'a Page>,
    /// Whether another item of the block can drop rows.
    has_inner_join: bool,
}

impl<'a> Enclosure<'a> {
    /// Returns the limit above the block, unless the block drops some of the item's rows.
    fn find_page(&self) -> Option<&'a Page> {
        self.page.filter(|_| !self.has_inner_join && self.predicates.is_empty())
    }
}

impl Rewriter<'_> {
    /// Rewrites the windows at any depth of `block`, which is the input of `page`, if any.
    pub(super) fn rewrite_windows(&mut self, block: &mut Block, page: Option<&Page>) {
        for item in &mut block.items {
            let page = match item {
                Item::TopK(TopK { order, limit: Some(limit), offset, .. }) => {
                    Some(Page { order: order.clone(), limit: limit.clone(), offset: offset.clone(), is_implied: false })
                }
                _ => None,
            };
            item.list_inputs_mut().into_iter().for_each(|input| self.rewrite_windows(input, page.as_ref()));
        }
        if !block.items.iter().any(|item| matches!(item, Item::Windows { .. })) {
            return;
        }
        derive_view_equalities(block, self.variables);
        let outputs = block.list_outputs();
        let has_inner_join = block.items.iter().filter(|item| !item.is_never_empty()).count() > 1;
        for item in std::mem::take(&mut block.items) {
            let Item::Windows { input, windows } = item else {
                block.items.push(item);
                continue;
            };
            let mut enclosure =
                Enclosure { predicates: &mut block.predicates, outputs: &outputs, page, has_inner_join };
            let replacement = self.rewrite_windows_item(input, windows, &mut enclosure);
            // Only a condition on the partitions can enter these items, so they come first, and win a tie with a table.
            let is_lateral = !replacement.list_free_variables().is_disjoint(&outputs);
            let index = if is_lateral { block.items.len() } else { 0 };
            block.items.splice(index..index, replacement.items);
            block.predicates.extend(replacement.predicates);
        }
    }

    fn rewrite_windows_item(
        &mut self,
        mut input: Block,
        mut windows: Vec<Window>,
        enclosure: &mut Enclosure<'_>,
    ) -> Block {
        self.push_partition_conditions(&mut input, &mut windows, enclosure);
        // This reveals the table behind a grouping by its primary key, and the joins behind `EXISTS`.
        let mut input = self.rewrite_block(input);
        let complete_rows = limit_input_to_page(&mut input, &windows, enclosure);
        self.assign_limit(&mut windows, enclosure);
        let operands = windows.iter().flat_map(Window::list_operands).collect();
        let mut later_items = self.take_extending_items(&mut input, operands);
        let is_limited = |window: &Window| window.limit.is_some();
        let is_separable = |window: &Window| is_limited(window) || self.can_separate_aggregates(&input, window);
        let has_limit = enclosure.page.is_some() || windows.iter().any(is_limited);
        if has_limit && windows.len() <= SEPARATED_WINDOW_COUNT_MAX && windows.iter().all(is_separable) {
            let aggregations = windows.extract_if(.., |window| !is_limited(window));
            later_items.splice(..0, aggregations.map(|window| self.build_aggregation(&input, window)));
        }
        let mut result = match &mut windows[..] {
            [] => input,
            [window] if is_limited(window) => {
                let mut result = self.split_partitions(&mut input, window, enclosure).unwrap_or_default();
                let is_top_k =
                    |limit: &mut RankLimit| limit.ranking == Ranking::RowNumber && window.partition.is_empty();
                if let Some(limit) = window.limit.take_if(is_top_k) {
                    input = apply_page(
                        input,
                        Page { order: window.order.clone(), limit: limit.count, offset: None, is_implied: false },
                    );
                }
                result.items.push(Item::Windows { input, windows });
                result
            }
            _ => Item::Windows { input, windows }.into(),
        };
        if let Some(page) = complete_rows {
            result = apply_page(result, page);
        }
        result.items.extend(later_items);
        result
    }

    /// Applies the conditions that select whole partitions below the windows, and removes the partition columns that
    /// are then constant.
    fn push_partition_conditions(&self, input: &mut Block, windows: &mut [Window], enclosure: &mut Enclosure<'_>) {
        let columns = list_common_partition_columns(windows);
        enclosure.predicates.retain(|predicate| {
            let is_pushed = !predicate.list_variables().is_disjoint(&columns)
                && is_key_condition(predicate, enclosure.outputs, &columns, self.variables);
            input.predicates.extend(is_pushed.then(|| predicate.clone()));
            // An equality may also give a joined table its key.
            !is_pushed || enclosure.has_inner_join
        });
        derive_view_equalities(input, self.variables);
        let outputs = input.list_outputs();
        for (column, _) in input.predicates.iter().filter_map(|predicate| predicate.as_lookup(&outputs)) {
            windows.iter_mut().for_each(|window| window.partition.retain(|other| *other != column));
        }
    }

    /// Gives at most one window a limit, and moves that window last, since the others need all rows.
    fn assign_limit(&self, windows: &mut [Window], enclosure: &mut Enclosure<'_>) {
        for index in 0..windows.len() {
            let window = &mut windows[index];
            window.limit =
                self.take_limit_condition(window, enclosure).or_else(|| derive_page_limit(window, enclosure));
            if window.limit.is_some() {
                return windows[index..].rotate_left(1);
            }
        }
    }

    /// Returns the limit that a condition on a ranking of `window` implies. Removes the condition if it says no more.
    fn take_limit_condition(&self, window: &Window, enclosure: &mut Enclosure<'_>) -> Option<RankLimit> {
        let match_limit = |(index, predicate): (usize, &Scalar)| {
            let (column, comparison, bound) = match_upper_bound(predicate, enclosure.outputs)?;
            let call = window.calls.iter().find(|call| call.output == column)?;
            let WindowFunction::Ranking(ranking) = call.function else { return None };
            let is_valid =
                permits_limit(window, ranking) && (!bound.can_fail() || self.variables.is_view_constant(bound));
            let is_exact = comparison != Comparison::Equal || bound.as_integer_literal() == Some(1);
            let count = is_valid.then(|| build_count(comparison, bound))?;
            Some((is_exact.then_some(index), RankLimit { ranking, count }))
        };
        let (exact_index, limit) = enclosure.predicates.iter().enumerate().find_map(match_limit)?;
        if let Some(index) = exact_index {
            enclosure.predicates.remove(index);
        }
        Some(limit)
    }

    fn can_separate_aggregates(&self, input: &Block, window: &Window) -> bool {
        window.reads_whole_partition()
            && is_repeatable(input)
            && (window.partition.is_empty() || self.find_partitioned_table(input, &window.partition).is_some())
    }

    /// Returns an item with one row that has the results of `window` for the partition of the current row of `input`.
    fn build_aggregation(&mut self, input: &Block, window: Window) -> Item {
        let (mut copy, renaming) = copy_block(input, self.variables);
        for &column in &window.partition {
            let is_nullable = self.is_nullable(input, column);
            copy.predicates.insert(0, self.build_partition_match(renaming.get_copy(column), column, is_nullable));
        }
        let aggregates = window.calls.into_iter().map(|call| {
            let WindowFunction::Aggregate(mut aggregate, _) = call.function else {
                unreachable!("only an aggregate reads a whole partition")
            };
            aggregate.rename_operands(&|variable| renaming.get_copy(variable));
            Aggregate { output: call.output, ..aggregate }
        });
        Item::Reduce(Reduce { input: copy, group_key: Vec::new(), aggregates: aggregates.collect() })
    }
}

fn permits_limit(window: &Window, ranking: Ranking) -> bool {
    window.calls.iter().all(|call| call.function.permits_limit(ranking))
}

/// Repeats the enclosing page below a sole window, if the page's rows and a fixed number of later ones determine the
/// results. The ranks of the first rows in any refinement of the window's order need no further peers.
///
/// Returns the limit that drops those later rows above the window, if any. Their own results are wrong, and the enclosing
/// page could prefer them in a tie.
fn limit_input_to_page(input: &mut Block, windows: &[Window], enclosure: &mut Enclosure<'_>) -> Option<Page> {
    let ([window], Some(page)) = (windows, enclosure.find_page()) else { return None };
    let ignores_ties =
        |it: &WindowCall| matches!(it.function, WindowFunction::Ranking(Ranking::Rank | Ranking::DenseRank));
    let later_row_count =
        window.calls.iter().try_fold(0, |count, it| Some(it.function.count_later_rows()?.max(count)))?;
    if !window.partition.is_empty() {
        return None;
    }
    let outputs = input.list_outputs();
    let is_refinement =
        page.order.starts_with(&window.order) && page.order.iter().all(|it| outputs.contains(&it.column));
    let order = if is_refinement && window.calls.iter().all(ignores_ties) {
        page.order.clone()
    } else if window.order.starts_with(&page.order) {
        window.order.clone()
    } else {
        return None;
    };
    let shown_rows = page.include_offset(order.clone());
    let offset = (later_row_count > 0).then(|| build_row_count(later_row_count as i64));
    *input = apply_page(std::mem::take(input), Page { offset, ..shown_rows.clone() }.include_offset(order));
    enclosure.page = None;
    (later_row_count > 0).then_some(shown_rows)
}

fn apply_page(input: Block, Page { order, limit, offset, .. }: Page) -> Block {
    Item::TopK(TopK { input, order, limit: Some(limit), offset }).into()
}

/// Returns the limit that keeps all rows of the enclosing page, if that page is in the order of `window`.
fn derive_page_limit(window: &Window, enclosure: &Enclosure<'_>) -> Option<RankLimit> {
    let page = enclosure.find_page()?;
    let first_key = page.order.first()?;
    if !window.partition.is_empty() || window.order.is_empty() {
        return None;
    }
    let first_call = window.calls.iter().find(|call| call.output == first_key.column && !first_key.is_descending);
    let ranking = match first_call.map(|call| &call.function) {
        Some(WindowFunction::Ranking(Ranking::RowNumber)) => Ranking::RowNumber,
        _ if window.order.starts_with(&page.order) && permits_limit(window, Ranking::RowNumber) => Ranking::RowNumber,
        // Any order among peers has its first `n` rows within rank `n`.
        Some(WindowFunction::Ranking(_)) => Ranking::Rank,
        _ if page.order.starts_with(&window.order) => Ranking::Rank,
        _ => return None,
    };
    permits_limit(window, ranking).then(|| RankLimit { ranking, count: page.include_offset(Vec::new()).limit })
}

/// Matches `column < bound`, `column <= bound` or `column = bound`, where `bound` is an integer that reads none of
/// `outputs`.
fn match_upper_bound<'a>(predicate: &'a Scalar, outputs: &VariableSet) -> Option<(Variable, Comparison, &'a Scalar)> {
    let (Function::Compare(comparison), [left, right]) = predicate.as_call()? else { return None };
    let is_bound = |value: &Scalar| value.data_type.is_integer() && value.list_variables().is_disjoint(outputs);
    let (column, comparison, bound) = match comparison {
        Comparison::Less | Comparison::LessOrEqual | Comparison::Equal if is_bound(right) => (left, *comparison, right),
        Comparison::Equal => (right, Comparison::Equal, left),
        Comparison::Greater => (right, Comparison::Less, left),
        Comparison::GreaterOrEqual => (right, Comparison::LessOrEqual, left),
        _ => return None,
    };
    let column = scalar::strip_widening(column).as_variable()?;
    is_bound(bound).then_some((column, comparison, bound))
}

/// Returns the greatest ranking that satisfies `comparison` with `bound`, and 0 if none does. `greatest` ignores NULL.
fn build_count(comparison: Comparison, bound: &Scalar) -> Scalar {
    let bound = resolve_cast(bound.clone(), &DataType::BigInt).expect("the bound is an integer");
    let raise_to =
        |minimum| Scalar::new_call(Function::Greatest, vec![bound, build_row_count(minimum)], DataType::BigInt);
    match comparison {
        Comparison::Less => resolve_operator("-", vec![raise_to(1), build_row_count(1)]).expect("both are bigint"),
        _ => raise_to(0),
    }
}
