//! Rows and transactions. Every value is an integer or NULL; a name is the text form of an integer.

use std::collections::BTreeMap;
use std::rc::Rc;

use livejoin_data::{Datum, PartitionId, StreamId, TableId, get_partition};
use rand::Rng;
use rand::seq::IteratorRandom;
use serde_json::{Map, Value, json};

use super::Deployment;
use crate::config::choose_value;

/// The users that tabs sign in as.
pub(crate) const USER_COUNT: i64 = 3;

/// The discriminants are the product's table ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    /// Each transaction inserts its id here, which tells the model its position in the log.
    Receipts = 1,
    Priorities,
    Users,
    Members,
    Issues,
    Comments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    Id,
    TeamId,
    Weight,
    Name,
    UserId,
    AssigneeId,
    Priority,
    Estimate,
    IssueId,
    Score,
}

const COLUMN_NAMES: [&str; 10] =
    ["id", "team_id", "weight", "name", "user_id", "assignee_id", "priority", "estimate", "issue_id", "score"];

impl Column {
    pub fn get_name(self) -> &'static str {
        COLUMN_NAMES[self as usize]
    }
}

impl Table {
    /// Above every discriminant.
    pub const COUNT: usize = Self::Comments as usize + 1;
    pub const ALL: [Self; 6] =
        [Self::Receipts, Self::Priorities, Self::Users, Self::Members, Self::Issues, Self::Comments];
    pub const PARTITIONED: [Self; 4] = [Self::Users, Self::Members, Self::Issues, Self::Comments];

    pub fn get_stream(self, team_id: i64, partition_count: u32) -> StreamId {
        let partition = match Self::PARTITIONED.contains(&self) {
            true => get_partition(Datum::Integer(team_id), partition_count),
            false => PartitionId(0),
        };
        StreamId { table: TableId(self as u32), partition }
    }

    pub fn get_name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    pub fn list_all_columns(self) -> Vec<Column> {
        let estimate = (self == Self::Issues).then_some(Column::Estimate);
        [Column::Id].into_iter().chain(self.list_columns().iter().copied()).chain(estimate).collect()
    }

    /// Omits `Id` and `Estimate`.
    fn list_columns(self) -> &'static [Column] {
        match self {
            Self::Receipts => &[],
            Self::Priorities => &[Column::Weight],
            Self::Users => &[Column::TeamId, Column::Name],
            Self::Members => &[Column::TeamId, Column::UserId],
            Self::Issues => &[Column::TeamId, Column::AssigneeId, Column::Priority],
            Self::Comments => &[Column::TeamId, Column::IssueId, Column::Score],
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Row {
    values: [Option<i64>; COLUMN_NAMES.len()],
    /// The `Deployment::estimate_generation` in which the estimate was set.
    estimate_generation: u32,
}

impl Row {
    pub fn get_value(&self, column: Column) -> Option<i64> {
        self.values[column as usize]
    }

    /// Returns PostgreSQL's text form of a value.
    pub fn format_value(&self, column: Column) -> Option<String> {
        self.get_value(column).map(|value| if column == Column::Name { format_name(value) } else { value.to_string() })
    }

    pub fn get_estimate(&self, deployment: Deployment) -> Option<i64> {
        self.get_value(Column::Estimate).filter(|_| self.estimate_generation == deployment.estimate_generation)
    }
}

#[derive(Clone, Copy)]
pub struct RowChange {
    pub table: Table,
    pub old_row: Option<Row>,
    pub new_row: Option<Row>,
}

pub fn format_name(value: i64) -> String {
    format!("user {value}")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Insert,
    Update,
    Delete,
}

#[derive(Clone, Debug)]
pub struct Operation {
    action: Action,
    table: Table,
    id: i64,
    assignments: Vec<(Column, Option<i64>)>,
}

impl Operation {
    pub fn create_insert(table: Table, id: i64, values: &[(Column, i64)]) -> Self {
        let assignments = values.iter().map(|&(column, value)| (column, Some(value))).collect();
        Self { action: Action::Insert, table, id, assignments }
    }

    pub fn create_delete(table: Table, id: i64) -> Self {
        Self { action: Action::Delete, table, id, assignments: Vec::new() }
    }

    pub fn encode_json(&self) -> Value {
        let encode_assignment = |&(column, value): &(Column, Option<i64>)| {
            let value = if column == Column::Name { json!(value.map(format_name)) } else { json!(value) };
            (COLUMN_NAMES[column as usize].to_owned(), value)
        };
        let mut values: Map<_, _> = self.assignments.iter().map(encode_assignment).collect();
        let table = self.table.get_name();
        match self.action {
            Action::Insert => {
                values.insert("id".to_owned(), json!(self.id));
                json!({"op": "insert", "table": table, "row": values})
            }
            Action::Update => json!({"op": "update", "table": table, "key": {"id": self.id}, "set": values}),
            Action::Delete => json!({"op": "delete", "table": table, "key": {"id": self.id}}),
        }
    }
}

/// A clone shares every table until it is changed.
#[derive(Clone, Default)]
pub struct Database {
    tables: [Rc<BTreeMap<i64, Row>>; Table::COUNT],
    /// The value of `now()`.
    pub unix_time_us: Option<i64>,
}

impl Database {
    /// Returns the rows in the order of their ids.
    pub fn list_rows(&self, table: Table) -> impl Iterator<Item = &Row> + Clone {
        self.tables[table as usize].values()
    }

    /// Returns the next state and the table and team of every changed row, or `None` if an operation is invalid.
    pub fn apply_transaction(
        &self,
        operations: &[Operation],
        deployment: Deployment,
    ) -> Option<(Self, Vec<(Table, i64)>)> {
        let (mut database, mut changes) = (self.clone(), Vec::new());
        for operation in operations {
            let RowChange { table, old_row, new_row } = database.apply_operation(operation, deployment)?;
            changes
                .extend(old_row.iter().chain(&new_row).map(|row| (table, row.get_value(Column::TeamId).unwrap_or(0))));
        }
        Some((database, changes))
    }

    /// Returns `None`, and changes nothing, if `operation` is invalid.
    pub fn apply_operation(&mut self, operation: &Operation, deployment: Deployment) -> Option<RowChange> {
        let Operation { action, table, id, assignments } = operation;
        let rows = Rc::make_mut(&mut self.tables[*table as usize]);
        let old_row = rows.get(id).copied();
        if old_row.is_some() == (*action == Action::Insert) {
            return None;
        }
        let mut row = old_row.unwrap_or_default();
        row.values[Column::Id as usize] = Some(*id);
        for &(column, value) in assignments {
            row.values[column as usize] = value;
            if column == Column::Estimate {
                row.estimate_generation =
                    deployment.variant.has_estimates().then_some(deployment.estimate_generation)?;
            }
        }
        let new_id = row.get_value(Column::Id).filter(|new_id| new_id == id || !rows.contains_key(new_id))?;
        let new_row = (*action != Action::Delete).then_some(row);
        rows.remove(id);
        rows.extend(new_row.map(|row| (new_id, row)));
        Some(RowChange { table: *table, old_row, new_row })
    }

    pub fn clear_table(&mut self, table: Table) {
        self.tables[table as usize] = Rc::default();
    }

    pub fn increment_column(&mut self, table: Table, column: Column) {
        for row in Rc::make_mut(&mut self.tables[table as usize]).values_mut() {
            row.values[column as usize] = row.get_value(column).map(|value| value + 1);
        }
    }
}

/// Returns operations that are valid in `database`, unless they conflict with each other. Most concern one team.
pub fn generate_transaction(
    database: &Database,
    deployment: Deployment,
    team_count: i64,
    random: &mut impl Rng,
) -> Vec<Operation> {
    use Table::{Comments, Issues, Members, Priorities, Users};
    // The minimum of two draws makes low teams busy and high ones nearly idle.
    let team_id = random.random_range(0..team_count).min(random.random_range(0..team_count));
    let mut generator = Generator { database, deployment, team_count, team_id, random };
    let operation_count = choose_value(generator.random, &[1, 1, 2, 3, 5]);
    let tables = [Issues, Issues, Issues, Issues, Comments, Comments, Comments, Users, Users, Members, Priorities];
    let generate_operation = |_| {
        let table = choose_value(generator.random, &tables);
        generator.generate_operation(table)
    };
    (0..operation_count).map(generate_operation).collect()
}

struct Generator<'a, Random> {
    database: &'a Database,
    deployment: Deployment,
    team_count: i64,
    team_id: i64,
    random: &'a mut Random,
}

impl<Random: Rng> Generator<'_, Random> {
    const PRIORITY_COUNT: i64 = 4;
    /// The typical number of rows per table and team.
    const ROW_COUNT: usize = 8;

    fn list_team_ids(&self, table: Table) -> Vec<i64> {
        let rows = self.database.list_rows(table);
        let rows = rows.filter(|row| row.get_value(Column::TeamId).is_none_or(|team_id| team_id == self.team_id));
        rows.filter_map(|row| row.get_value(Column::Id)).collect()
    }

    fn choose_id(&mut self, table: Table) -> Option<i64> {
        self.list_team_ids(table).into_iter().choose(self.random)
    }

    fn generate_operation(&mut self, table: Table) -> Operation {
        let ids = self.list_team_ids(table);
        let new_id =
            self.random.random_range(0..if table == Table::Priorities { Self::PRIORITY_COUNT } else { 1 << 30 });
        if ids.len() <= self.random.random_range(0..Self::ROW_COUNT) && !ids.contains(&new_id) {
            let assignments =
                table.list_columns().iter().map(|&column| (column, self.generate_value(column))).collect();
            return Operation { action: Action::Insert, table, id: new_id, assignments };
        }
        let (id, column) = (choose_value(self.random, &ids), choose_value(self.random, table.list_columns()));
        let has_estimates = table == Table::Issues && self.deployment.variant.has_estimates();
        let assignment = match self.random.random_range(0..20) {
            0..3 => return Operation::create_delete(table, id),
            3 => (Column::Id, Some(new_id)),
            4..10 if has_estimates => (Column::Estimate, self.generate_value(Column::Estimate)),
            _ if column == Column::TeamId => (column, Some(self.random.random_range(0..self.team_count))),
            _ => (column, self.generate_value(column)),
        };
        Operation { action: Action::Update, table, id, assignments: vec![assignment] }
    }

    fn generate_value(&mut self, column: Column) -> Option<i64> {
        match column {
            Column::TeamId => Some(self.team_id),
            Column::AssigneeId => self.choose_id(Table::Users),
            Column::IssueId => self.choose_id(Table::Issues).or(Some(0)),
            Column::UserId => Some(self.random.random_range(0..USER_COUNT)),
            Column::Priority => Some(self.random.random_range(0..Self::PRIORITY_COUNT)),
            _ => Some(self.random.random_range(0..40)),
        }
    }
}
