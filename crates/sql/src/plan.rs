//! The executable form of a query: a tree of correlated operators.
//!
//! A node denotes a set of rows for each assignment of values to its [`Node::bindings`]. The query's parameters are
//! the outermost bindings, and a [`Operator::Join`] binds the columns of each left row for its right side. Join
//! conditions, `LATERAL` and all subqueries use this one mechanism. An executor instantiates a node once per distinct
//! binding, and only on demand: a node whose left side has no row is never evaluated.
//!
//! No operator raises an error. A failed expression yields an error value, and a row whose condition fails is kept as
//! *undecided*. A view fails if its result has either. So every order of the conditions excludes the same rows.
//!
//! The executor derives each row's identity from the plan's structure (primary keys, group keys, branch numbers), and
//! breaks ties in every order by it.

use livejoin_data::{AggregateFunction, Collation, DataType, Expr, InputId, PartitionId, Route, StreamId, TableId};

pub use crate::recursion::{Recursion, RecursionColumn};
pub use crate::window::{Frame, RankLimit, Ranking, Window, WindowCall, WindowFunction};
use crate::{TimeBound, TimeComparison};

/// A parameter, or a column of an intermediate result. Each variable of a plan is defined exactly once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Variable(pub u32);

impl Variable {
    pub fn get_index(self) -> usize {
        self.0 as usize
    }
}

/// A scalar expression over the columns of a node's input and the node's bindings.
pub type Scalar = Expr<Variable>;

#[derive(Clone, Debug, PartialEq)]
pub struct VariableInfo {
    /// For display only, and not unique.
    pub name: String,
    pub data_type: DataType,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    /// Its `bindings` are a subset of `parameters`.
    pub root: Node,
    /// These have no decided row. An undecided one means that a policy fails for the view's claims, and fails the view.
    pub policy_checks: Vec<Node>,
    /// Indexed by [`Variable::get_index`].
    pub variables: Vec<VariableInfo>,
    /// One per value of the encoded parameter row, in order.
    pub parameters: Vec<Variable>,
    /// The selected columns in order. A subset of `root.columns`, possibly with repetitions.
    pub output: Vec<Variable>,
    /// `Some` for a query with `ORDER BY`: the order of the result, over `root.columns`.
    pub order: Option<Vec<SortKey>>,
    /// Whether a page may read an index in `order`. Otherwise it sorts all its rows.
    pub is_order_indexed: bool,
    /// The same for each implied `TopK`, whose order has other variables if it is below a union.
    pub are_implied_orders_indexed: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Node {
    pub operator: Operator,
    /// The columns that the parent needs, ascending and disjoint from `bindings`. Every operator projects its rows
    /// onto these.
    pub columns: Vec<Variable>,
    /// True if no instance can have more than one row.
    pub has_at_most_one_row: bool,
    /// The variables that this subtree reads and does not define, ascending.
    pub bindings: Vec<Variable>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Operator {
    Scan(Scan),
    /// One row without columns.
    SingleRow,
    /// One row per distinct non-NULL element of `array`, an expression over bindings. No row if it is NULL.
    Elements {
        array: Scalar,
        output: Variable,
    },
    Unnest(Unnest),
    /// The input rows for which `predicate` is true.
    Filter {
        input: Box<Node>,
        predicate: Scalar,
    },
    /// Adds computed columns. An expression does not reference other columns of the same `Map`.
    Map {
        input: Box<Node>,
        columns: Vec<(Variable, Scalar)>,
    },
    /// Extends each left row by each row of `right`, whose bindings come from that left row and this node's bindings.
    Join {
        kind: JoinKind,
        left: Box<Node>,
        right: Box<Node>,
    },
    /// One row per group. With an empty `group_key`, always exactly one row. `DISTINCT` has no aggregates.
    /// `group_key` is a subset of `input.columns`.
    Reduce {
        input: Box<Node>,
        group_key: Vec<Variable>,
        aggregates: Vec<Aggregate>,
    },
    /// A window of the input in `order` over `input.columns`. `limit` and `offset` are `bigint` expressions
    /// over bindings. NULL is the same as `None`, and a negative value is a run-time error.
    TopK {
        input: Box<Node>,
        order: Vec<SortKey>,
        limit: Option<Scalar>,
        offset: Option<Scalar>,
        /// True if it drops only rows that a `TopK` above it would drop too.
        is_implied: bool,
    },
    /// The rows of all branches. Each branch lists one of its `columns` per element of `outputs`.
    UnionAll {
        branches: Vec<(Node, Vec<Variable>)>,
        outputs: Vec<Variable>,
    },
    /// One row that defines the window of each bound. It is the left side of the root, in a plan that reads the time.
    TimeWindow {
        bounds: Vec<TimeBound>,
    },
    /// Adds the outcome of a comparison with the time.
    CompareTime {
        input: Box<Node>,
        comparison: Box<TimeComparison>,
    },
    /// The input's only row, if any. An instance with several input rows has one row of error values.
    MaxOneRow {
        input: Box<Node>,
    },
    /// Adds the results of window functions to each input row.
    Window {
        input: Box<Node>,
        window: Window,
    },
    Recursion(Box<Recursion>),
    /// The rows that the step of the enclosing recursion continues from.
    PreviousRows {
        columns: Vec<Variable>,
    },
}

/// One row per index of the longest array. A shorter array yields NULL, and a NULL array is empty.
#[derive(Clone, Debug, PartialEq)]
pub struct Unnest {
    /// Each output with its array, which is an expression over bindings.
    pub columns: Vec<(Variable, Scalar)>,
    /// The row's number, from 1.
    pub ordinal: Variable,
}

impl Unnest {
    pub fn list_outputs(&self) -> Vec<Variable> {
        self.columns.iter().map(|(output, _)| *output).chain([self.ordinal]).collect()
    }

    pub fn list_arrays(&self) -> Vec<&Scalar> {
        self.columns.iter().map(|(_, array)| array).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    /// A left row whose right side is empty yields one row in which all of `right.columns` are NULL.
    Left,
}

/// A hash index lookup in a shared arrangement.
#[derive(Clone, Debug, PartialEq)]
pub struct Scan {
    /// The table, or its routing by `route` if that is complete.
    pub table: TableId,
    /// The name of this reference in the SQL, for display.
    pub alias: String,
    /// True if the view's partition of `table` holds every matching row that can affect the result. False for a
    /// replicated or unpartitioned table.
    pub is_confined: bool,
    /// Set if a routing can confine the scan, and the table's own partitioning cannot.
    pub route: Option<Route>,
    /// Selects the rows in which each column equals an expression over bindings. No row matches if a value is NULL.
    /// Ascending by column index. Exactly the primary key's columns if they are all bound; empty for a full scan. An
    /// expression has the column's type, except that integer types may differ in width.
    pub key: Vec<(usize, Scalar)>,
    /// The indexes of the table columns that `filter` and the node's `columns` need.
    pub columns: Vec<(usize, Variable)>,
    /// Over `columns` and bindings. Evaluated only on rows that match `key`.
    pub filter: Option<Scalar>,
}

impl Scan {
    /// Returns the table that the SQL names, also if the scan reads a routing.
    pub fn get_source_table(&self) -> TableId {
        self.route.as_ref().map_or(self.table, |route| route.table)
    }

    /// Returns the route unless it has a fan-out, whose routing a writer builds only where that pays.
    pub fn get_single_route(&self) -> Option<&Route> {
        self.route.as_ref().filter(|route| !route.has_fan_out())
    }

    /// Returns whether the scan reads all rows of its table on every engine, even once all routings are complete.
    pub fn is_replicated(&self) -> bool {
        !self.is_confined && self.route.is_none()
    }

    /// Returns the indexes of the columns that the scan reads or looks up, possibly with repetitions.
    pub fn list_used_columns(&self) -> impl Iterator<Item = usize> {
        self.key.iter().map(|(index, _)| *index).chain(self.columns.iter().map(|(index, _)| *index))
    }

    /// Returns the input that this scan reads for a view of `partition`.
    pub fn get_input(&self, partition: PartitionId) -> InputId {
        if self.is_confined {
            InputId::Stream(StreamId { table: self.table, partition })
        } else {
            InputId::Table(self.table)
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Aggregate {
    pub output: Variable,
    pub function: AggregateFunction,
    /// `None` for `COUNT(*)`. Evaluated only on rows that pass `filter`.
    pub argument: Option<Scalar>,
    pub is_distinct: bool,
    pub filter: Option<Scalar>,
    /// Orders the argument of `min` and `max`. `C` for other functions.
    pub collation: Collation,
    /// Empty unless the function depends on input order. Over `input.columns`. With `is_distinct`, it has at most one
    /// key, whose value equals the argument.
    pub order: Vec<SortKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SortKey {
    pub column: Variable,
    pub is_descending: bool,
    /// Independent of `is_descending`; PostgreSQL's default is already applied.
    pub is_nulls_first: bool,
    /// `C` for every collation that orders by bytes, and for a type without strings.
    pub collation: Collation,
}

impl SortKey {
    pub(crate) fn new_ascending(column: Variable) -> Self {
        Self { column, is_descending: false, is_nulls_first: false, collation: Collation::C }
    }
}

impl Plan {
    pub(crate) fn build_reference(&self, variable: Variable) -> Scalar {
        Scalar::new_column(variable, self.get_type(variable).clone())
    }

    pub fn get_type(&self, variable: Variable) -> &DataType {
        &self.variables[variable.get_index()].data_type
    }

    /// Returns all scans, left to right.
    pub fn list_scans(&self) -> Vec<&Scan> {
        self.iter_roots().flat_map(Node::list_scans).collect()
    }

    /// Returns `root`, and then `policy_checks`.
    pub fn iter_roots(&self) -> impl Iterator<Item = &Node> {
        [&self.root].into_iter().chain(&self.policy_checks)
    }

    pub(crate) fn iter_roots_mut(&mut self) -> impl Iterator<Item = &mut Node> {
        [&mut self.root].into_iter().chain(&mut self.policy_checks)
    }
}

impl Node {
    /// Returns the scans of this subtree, left to right.
    pub fn list_scans(&self) -> Vec<&Scan> {
        let mut scans = Vec::new();
        let mut stack = vec![self];
        while let Some(node) = stack.pop() {
            if let Operator::Scan(scan) = &node.operator {
                scans.push(scan);
            }
            stack.extend(node.list_inputs().into_iter().rev());
        }
        scans
    }

    /// Returns true only if every instance has a row.
    pub fn is_never_empty(&self) -> bool {
        match &self.operator {
            Operator::SingleRow | Operator::TimeWindow { .. } => true,
            Operator::Reduce { group_key, .. } => group_key.is_empty(),
            Operator::Window { input, window } => window.limit.is_none() && input.is_never_empty(),
            Operator::Recursion(recursion) => recursion.base.is_never_empty(),
            Operator::Map { input, .. } | Operator::CompareTime { input, .. } => input.is_never_empty(),
            Operator::Join { kind, left, right } => {
                left.is_never_empty() && (*kind == JoinKind::Left || right.is_never_empty())
            }
            _ => false,
        }
    }

    pub(crate) fn list_inputs_mut(&mut self) -> Vec<&mut Node> {
        match &mut self.operator {
            Operator::Scan(_)
            | Operator::SingleRow
            | Operator::Elements { .. }
            | Operator::Unnest(_)
            | Operator::PreviousRows { .. }
            | Operator::TimeWindow { .. } => Vec::new(),
            Operator::Recursion(recursion) => vec![&mut recursion.base, &mut recursion.step],
            Operator::Window { input, .. }
            | Operator::Filter { input, .. }
            | Operator::CompareTime { input, .. }
            | Operator::Map { input, .. }
            | Operator::Reduce { input, .. }
            | Operator::TopK { input, .. }
            | Operator::MaxOneRow { input } => vec![input],
            Operator::Join { left, right, .. } => vec![left, right],
            Operator::UnionAll { branches, .. } => branches.iter_mut().map(|(branch, _)| branch).collect(),
        }
    }

    /// Returns the child nodes, left to right.
    pub fn list_inputs(&self) -> Vec<&Node> {
        match &self.operator {
            Operator::Scan(_)
            | Operator::SingleRow
            | Operator::Elements { .. }
            | Operator::Unnest(_)
            | Operator::PreviousRows { .. }
            | Operator::TimeWindow { .. } => Vec::new(),
            Operator::Recursion(recursion) => vec![&recursion.base, &recursion.step],
            Operator::Window { input, .. }
            | Operator::Filter { input, .. }
            | Operator::CompareTime { input, .. }
            | Operator::Map { input, .. }
            | Operator::Reduce { input, .. }
            | Operator::TopK { input, .. }
            | Operator::MaxOneRow { input } => vec![input],
            Operator::Join { left, right, .. } => vec![left, right],
            Operator::UnionAll { branches, .. } => branches.iter().map(|(branch, _)| branch).collect(),
        }
    }
}
