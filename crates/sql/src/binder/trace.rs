//! Records what each name of a statement has resolved to, in the order of binding.
//!
//! The statement's text and the preceding entries determine the reference that an entry belongs to. So two bindings of one
//! text with equal traces have read the same tables under the same policies, which a set of the entries would not prove.

use livejoin_data::{DataType, Table, TableId};
use serde::Serialize;

use super::Binder;

/// Its JSON form is a part of fingerprints.
#[derive(Serialize)]
pub(crate) enum Resolution {
    /// The original id. The policies that apply to this reference follow, if there are any.
    Table(TableId),
    /// The JSON form of a view, a function, the policies of a table, or a value of the session.
    Definition(String),
    Type(DataType),
}

impl Resolution {
    pub fn as_definition(&self) -> Option<&str> {
        match self {
            Self::Definition(json) => Some(json),
            Self::Table(_) | Self::Type(_) => None,
        }
    }
}

impl Binder<'_> {
    pub(super) fn record_table(&mut self, table: &Table) {
        self.trace.push(Resolution::Table(table.original_id.unwrap_or(table.id)));
    }

    pub(super) fn record_definition(&mut self, definition: impl Serialize) {
        self.trace.push(Resolution::Definition(serde_json::to_string(&definition).expect("a definition has no map")));
    }

    /// Returns `data_type`, which a type name has resolved to.
    pub(super) fn record_type(&mut self, data_type: DataType) -> DataType {
        self.trace.push(Resolution::Type(data_type.clone()));
        data_type
    }
}
