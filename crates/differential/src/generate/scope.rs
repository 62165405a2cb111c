//! The state of the generation of one query, and the values that an expression may refer to.

use livejoin_data::{DataType, Schema};
use livejoin_sql::Parameter;

use super::Random;

/// A set of types whose values can be compared with each other and mixed in `CASE` and `UNION`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    Boolean,
    Integer,
    Numeric,
    Float,
    Text,
    Uuid,
    Date,
    Timestamp,
    Interval,
    Jsonb,
    Enum,
    IntegerArray,
    TextArray,
}

impl Family {
    pub fn from_type(data_type: &DataType) -> Self {
        match data_type {
            DataType::Boolean => Self::Boolean,
            DataType::SmallInt | DataType::Integer | DataType::BigInt => Self::Integer,
            DataType::Numeric(_) => Self::Numeric,
            DataType::Real | DataType::Double => Self::Float,
            DataType::Text | DataType::Varchar(_) | DataType::Bytea | DataType::Unknown => Self::Text,
            DataType::Uuid => Self::Uuid,
            DataType::Date => Self::Date,
            DataType::Timestamp(_) | DataType::TimestampTz(_) => Self::Timestamp,
            DataType::Interval => Self::Interval,
            DataType::Json | DataType::Jsonb => Self::Jsonb,
            DataType::Enum(_) => Self::Enum,
            DataType::Array(element_type) if element_type.is_integer() => Self::IntegerArray,
            DataType::Array(_) => Self::TextArray,
        }
    }

    /// Returns the type of the family's literals and parameters.
    pub fn get_type(self, schema: &Schema) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::Integer => DataType::Integer,
            Self::Numeric => DataType::Numeric(None),
            Self::Float => DataType::Double,
            Self::Text => DataType::Text,
            Self::Uuid => DataType::Uuid,
            Self::Date => DataType::Date,
            Self::Timestamp => DataType::TimestampTz(None),
            Self::Interval => DataType::Interval,
            Self::Jsonb => DataType::Jsonb,
            Self::Enum => schema.tables[0].find_column("level").expect("the column exists").1.data_type.clone(),
            Self::IntegerArray => DataType::Integer.into_array(),
            Self::TextArray => DataType::Text.into_array(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    KeyColumn,
    TenantColumn,
    TableColumn,
    DerivedColumn,
    /// A grouped expression or an aggregate, which a subquery cannot refer to.
    Grouping,
}

#[derive(Clone, Debug)]
pub struct Operand {
    pub sql: String,
    pub family: Family,
    pub origin: Origin,
}

#[derive(Clone, Debug, Default)]
pub struct Scope {
    pub local: Vec<Operand>,
    pub outer: Vec<Operand>,
}

impl Scope {
    /// Returns the scope of a subquery before its `FROM`.
    pub fn create_child(&self) -> Self {
        let local = self.local.iter().filter(|operand| operand.origin != Origin::Grouping);
        Self { local: Vec::new(), outer: self.outer.iter().chain(local).cloned().collect() }
    }
}

pub struct Generator<'a> {
    pub random: &'a mut Random,
    pub schema: &'a Schema,
    pub parameters: Vec<Parameter>,
    /// The name and column families of each `WITH` query.
    pub common_tables: Vec<(String, Vec<Family>)>,
    /// The number of further subqueries that the query may have.
    pub subquery_budget: usize,
    /// Whether expressions that can fail may appear anywhere.
    pub allows_errors: bool,
    pub name_count: usize,
}

impl Generator<'_> {
    pub fn create_name(&mut self, prefix: &str) -> String {
        self.name_count += 1;
        format!("{prefix}{}", self.name_count)
    }

    /// Returns a new parameter without a cast.
    pub fn create_parameter(&mut self, data_type: DataType) -> String {
        let name = self.create_name("p");
        self.parameters.push(Parameter { name: name.clone(), data_type, claim: None });
        format!(":{name}")
    }

    pub fn take_subquery(&mut self, percent: usize) -> bool {
        let is_taken = self.subquery_budget > 0 && self.random.draw_percent(percent);
        self.subquery_budget -= usize::from(is_taken);
        is_taken
    }

    pub fn choose_operand(&mut self, operands: &[Operand], accept: impl Fn(&Operand) -> bool) -> Option<Operand> {
        let candidates: Vec<_> = operands.iter().filter(|operand| accept(operand)).collect();
        (!candidates.is_empty()).then(|| (*self.random.choose_item(&candidates)).clone())
    }

    pub fn choose_family(&mut self, scope: &Scope) -> Family {
        match self.choose_operand(&scope.local, |_| true) {
            Some(operand) if self.random.draw_percent(85) => operand.family,
            _ => *self.random.choose_item(&[Family::Integer, Family::Integer, Family::Text, Family::Boolean]),
        }
    }

    pub fn choose_text(&mut self, texts: &[&'static str]) -> &'static str {
        texts[self.random.draw_index(texts.len())]
    }
}
