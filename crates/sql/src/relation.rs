//! The logical form of a query, between the binder and the optimizer.
//!
//! A [`Block`] is a set of items and a conjunction of predicates. An item yields rows for each assignment of its free
//! variables, which other items of the block or enclosing blocks define. Every order that defines each variable before
//! its use gives the same rows. That includes outer joins: the `ON` condition is inside the [`Item::Left`], so no
//! predicate of the enclosing block can move below it.

use std::collections::BTreeSet;

use livejoin_data::{DataType, Datum, Schema, Table, TableId};

use crate::plan::{Aggregate, Recursion, Scalar, SortKey, Unnest, Variable, VariableInfo, Window};
use crate::query::has_claim_prefix;
use crate::scalar::{self, ScalarExt};

pub(crate) type VariableSet = BTreeSet<Variable>;

/// All variables of one query. The parameters come first.
#[derive(Default)]
pub(crate) struct Variables {
    pub infos: Vec<VariableInfo>,
    pub parameter_count: usize,
    /// Those that the conditions of policies define.
    pub policy_variables: VariableSet,
}

impl Variables {
    pub fn create_variable(&mut self, name: impl Into<String>, data_type: DataType) -> Variable {
        self.infos.push(VariableInfo { name: name.into(), data_type });
        Variable(self.infos.len() as u32 - 1)
    }

    /// Creates a variable with the name and type of `variable`.
    pub fn copy_variable(&mut self, variable: Variable) -> Variable {
        let VariableInfo { name, data_type } = self.get_info(variable).clone();
        let copy = self.create_variable(name, data_type);
        if self.policy_variables.contains(&variable) {
            self.policy_variables.insert(copy);
        }
        copy
    }

    pub fn get_info(&self, variable: Variable) -> &VariableInfo {
        &self.infos[variable.get_index()]
    }

    pub fn list_parameters(&self) -> VariableSet {
        (0..self.parameter_count as u32).map(Variable).collect()
    }

    /// `name` includes the colon.
    pub fn find_parameter(&self, name: &str) -> Option<Variable> {
        self.infos[..self.parameter_count].iter().position(|info| info.name == name).map(|index| Variable(index as u32))
    }

    pub fn build_reference(&self, variable: Variable) -> Scalar {
        Scalar::new_column(variable, self.get_info(variable).data_type.clone())
    }

    /// Returns whether `expression` has one value per view: it reads only parameters and literals.
    pub fn is_view_constant(&self, expression: &Scalar) -> bool {
        expression.list_variables().iter().all(|variable| variable.get_index() < self.parameter_count)
    }

    pub fn is_claim(&self, variable: Variable) -> bool {
        variable.get_index() < self.parameter_count
            && has_claim_prefix(self.get_info(variable).name.trim_start_matches(':'))
    }
}

/// An item precedes the items that read its columns. A block without items has one row.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Block {
    pub items: Vec<Item>,
    pub predicates: Vec<Scalar>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Item {
    Table(TableReference),
    /// One row with one computed column.
    Map(Variable, Scalar),
    /// Each array is the column of a `Map`.
    Unnest(Unnest),
    /// The rows of `input`, or one row of NULLs. `input` is evaluated only if `gate` is absent or true.
    Left {
        input: Block,
        gate: Option<Scalar>,
    },
    /// One row without columns if the block has a row. The rewrite pass replaces it.
    Semi(Block),
    Reduce(Reduce),
    TopK(TopK),
    UnionAll {
        branches: Vec<(Block, Vec<Variable>)>,
        outputs: Vec<Variable>,
    },
    MaxOneRow(Block),
    /// The rows of `input` with the results of window functions. Only the last window can have a limit.
    Windows {
        input: Block,
        windows: Vec<Window>,
    },
    Recursion(Box<Recursion<Block>>),
    /// The rows that a recursive term continues from. It is an item of that term's own block.
    PreviousRows(Vec<Variable>),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct TableReference {
    pub table: TableId,
    pub alias: String,
    /// Column indexes and their variables.
    pub columns: Vec<(usize, Variable)>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Reduce {
    pub input: Block,
    /// Outputs of `input`. If empty, the result has exactly one row.
    pub group_key: Vec<Variable>,
    pub aggregates: Vec<Aggregate>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct TopK {
    pub input: Block,
    pub order: Vec<SortKey>,
    pub limit: Option<Scalar>,
    pub offset: Option<Scalar>,
}

impl TableReference {
    pub fn get_table<'a>(&self, schema: &'a Schema) -> &'a Table {
        schema.get_table(self.table).expect("the binder resolved the table in this schema")
    }

    pub fn list_outputs(&self) -> VariableSet {
        self.columns.iter().map(|(_, variable)| *variable).collect()
    }

    pub fn list_primary_key(&self, schema: &Schema) -> VariableSet {
        let primary_key = &self.get_table(schema).primary_key;
        self.columns.iter().filter(|(index, _)| primary_key.contains(index)).map(|(_, variable)| *variable).collect()
    }

    pub fn get_column_index(&self, variable: Variable) -> usize {
        self.columns.iter().find(|(_, other)| *other == variable).expect("the variable is a column of this table").0
    }
}

impl From<Item> for Block {
    fn from(item: Item) -> Self {
        Self { items: vec![item], predicates: Vec::new() }
    }
}

impl Aggregate {
    pub(crate) fn list_scalars(&self) -> impl Iterator<Item = &Scalar> {
        self.argument.iter().chain(&self.filter)
    }

    /// Replaces each variable that the aggregate reads by a variable of the same type.
    pub(crate) fn rename_operands(&mut self, rename: &impl Fn(Variable) -> Variable) {
        for scalar in self.argument.iter_mut().chain(&mut self.filter) {
            *scalar = scalar.map_columns(&mut |variable| rename(*variable));
        }
        self.order.iter_mut().for_each(|key| key.column = rename(key.column));
    }
}

impl Block {
    /// Forms the inner join with `other`.
    pub fn append(&mut self, other: Self) {
        self.items.extend(other.items);
        self.predicates.extend(other.predicates);
    }

    /// Returns a block with any one row of this one.
    pub fn take_one_row(self) -> Self {
        self.take_first_row(Vec::new())
    }

    pub fn take_first_row(self, order: Vec<SortKey>) -> Self {
        let limit = Some(Scalar::new_literal(Datum::Integer(1), DataType::BigInt));
        Item::TopK(TopK { input: self, order, limit, offset: None }).into()
    }

    pub fn add_predicate(&mut self, predicate: Scalar) {
        self.predicates.extend(scalar::split_conjunction(predicate));
    }

    pub fn list_outputs(&self) -> VariableSet {
        self.items.iter().flat_map(Item::list_outputs).collect()
    }

    pub fn list_free_variables(&self) -> VariableSet {
        let item_variables = self.items.iter().flat_map(Item::list_free_variables);
        let variables: VariableSet =
            item_variables.chain(self.predicates.iter().flat_map(Scalar::list_variables)).collect();
        &variables - &self.list_outputs()
    }
}

impl Item {
    pub fn list_outputs(&self) -> VariableSet {
        match self {
            Self::Table(reference) => reference.list_outputs(),
            Self::Map(variable, _) => [*variable].into(),
            Self::Left { input, .. } | Self::TopK(TopK { input, .. }) | Self::MaxOneRow(input) => input.list_outputs(),
            Self::Unnest(unnest) => unnest.list_outputs().into_iter().collect(),
            Self::Semi(_) => VariableSet::new(),
            Self::Reduce(Reduce { group_key, aggregates, .. }) => {
                group_key.iter().copied().chain(aggregates.iter().map(|aggregate| aggregate.output)).collect()
            }
            Self::UnionAll { outputs, .. } | Self::PreviousRows(outputs) => outputs.iter().copied().collect(),
            Self::Windows { input, windows } => {
                input.list_outputs().into_iter().chain(windows.iter().flat_map(Window::list_outputs)).collect()
            }
            Self::Recursion(recursion) => {
                recursion.columns.iter().map(|column| column.output).chain([recursion.depth]).collect()
            }
        }
    }

    pub fn list_free_variables(&self) -> VariableSet {
        let mut variables: VariableSet = self.list_scalars().into_iter().flat_map(Scalar::list_variables).collect();
        for input in self.list_inputs() {
            if !variables.is_empty() {
                variables = &variables - &input.list_outputs();
            }
            variables.extend(input.list_free_variables());
        }
        variables
    }

    /// Returns whether `is_match` holds for an expression of the item, or of its inputs at any depth.
    pub fn has_scalar(&self, is_match: &impl Fn(&Scalar) -> bool) -> bool {
        self.list_scalars().into_iter().any(is_match)
            || self.list_inputs().into_iter().any(|input| {
                input.predicates.iter().any(is_match) || input.items.iter().any(|item| item.has_scalar(is_match))
            })
    }

    /// Returns whether the item has a row for every assignment of its free variables.
    pub fn is_never_empty(&self) -> bool {
        match self {
            Self::Map(..) | Self::Left { .. } => true,
            Self::Reduce(reduce) => reduce.group_key.is_empty(),
            _ => false,
        }
    }

    /// Replaces the outermost subexpressions for which `find_replacement` has a result, in the conditions and
    /// computed columns at any depth.
    pub fn replace_subexpressions(&mut self, find_replacement: &impl Fn(&Scalar) -> Option<Scalar>) {
        let replace_in_scalar = |scalar: &mut Scalar| scalar.replace_subexpressions(find_replacement);
        match self {
            Self::Map(_, expression) | Self::Left { gate: Some(expression), .. } => replace_in_scalar(expression),
            Self::Reduce(reduce) => {
                reduce.aggregates.iter_mut().flat_map(|aggregate| &mut aggregate.filter).for_each(replace_in_scalar);
            }
            _ => {}
        }
        for input in self.list_inputs_mut() {
            input.predicates.iter_mut().for_each(replace_in_scalar);
            input.items.iter_mut().for_each(|item| item.replace_subexpressions(find_replacement));
        }
    }

    pub fn list_scalars(&self) -> Vec<&Scalar> {
        match self {
            Self::Map(_, expression) => vec![expression],
            Self::Unnest(unnest) => unnest.list_arrays(),
            Self::Left { gate, .. } => gate.iter().collect(),
            Self::Reduce(reduce) => reduce.aggregates.iter().flat_map(Aggregate::list_scalars).collect(),
            Self::TopK(TopK { limit, offset, .. }) => limit.iter().chain(offset).collect(),
            Self::Windows { windows, .. } => windows.iter().flat_map(|it| &it.limit).map(|it| &it.count).collect(),
            Self::Table(_)
            | Self::Semi(_)
            | Self::UnionAll { .. }
            | Self::MaxOneRow(_)
            | Self::Recursion(_)
            | Self::PreviousRows(_) => Vec::new(),
        }
    }

    pub fn list_inputs(&self) -> Vec<&Block> {
        match self {
            Self::Table(_) | Self::Map(..) | Self::Unnest(_) | Self::PreviousRows(_) => Vec::new(),
            Self::Recursion(recursion) => vec![&recursion.base, &recursion.step],
            Self::Windows { input, .. }
            | Self::Left { input, .. }
            | Self::Semi(input)
            | Self::Reduce(Reduce { input, .. })
            | Self::TopK(TopK { input, .. })
            | Self::MaxOneRow(input) => vec![input],
            Self::UnionAll { branches, .. } => branches.iter().map(|(branch, _)| branch).collect(),
        }
    }

    pub fn list_inputs_mut(&mut self) -> Vec<&mut Block> {
        match self {
            Self::Table(_) | Self::Map(..) | Self::Unnest(_) | Self::PreviousRows(_) => Vec::new(),
            Self::Recursion(recursion) => vec![&mut recursion.base, &mut recursion.step],
            Self::Windows { input, .. }
            | Self::Left { input, .. }
            | Self::Semi(input)
            | Self::Reduce(Reduce { input, .. })
            | Self::TopK(TopK { input, .. })
            | Self::MaxOneRow(input) => vec![input],
            Self::UnionAll { branches, .. } => branches.iter_mut().map(|(branch, _)| branch).collect(),
        }
    }
}
