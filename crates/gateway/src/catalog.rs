//! The application's queries, and the binding of a client's request to views.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use livejoin_data::PartitionId;
use livejoin_protocol::client::{Column, error_code};
use livejoin_sql::{Application, Query};
use serde_json::{Map, Value};

use crate::ClientError;
use crate::output::append_json;

/// Identifies a view.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ViewSpec {
    pub query_fingerprint: u64,
    pub parameters: Bytes,
    pub partition: PartitionId,
}

/// What a gateway needs of a query to write its results.
pub(crate) struct PreparedQuery {
    pub name: String,
    pub column_names: Vec<String>,
    pub columns_json: Vec<u8>,
    pub is_ordered: bool,
}

pub(crate) struct Binding {
    pub query: Arc<PreparedQuery>,
    pub view: ViewSpec,
    pub guard: Option<ViewSpec>,
}

pub(crate) struct Catalog {
    application: Application,
    prepared_queries: BTreeMap<String, Arc<PreparedQuery>>,
}

impl Catalog {
    pub fn new(application: Application) -> Self {
        let queries = application.list_queries().iter();
        let prepared_queries = queries.map(|query| (query.name.clone(), Arc::new(prepare_query(query)))).collect();
        Self { application, prepared_queries }
    }

    pub fn bind_query(&self, name: &str, params: &Value, claims: &Map<String, Value>) -> Result<Binding, ClientError> {
        let query =
            self.application.get_query(name).map_err(|error| ClientError::new(error_code::UNKNOWN_QUERY, error))?;
        let params = match params {
            Value::Object(params) => params,
            Value::Null => &Map::new(),
            _ => return Err(ClientError::new(error_code::INVALID_PARAMS, "\"params\" must be an object")),
        };
        let convert_error = |error| ClientError::new(error_code::INVALID_PARAMS, error);
        let parameters = query.bind_parameters(params, claims).map_err(convert_error)?;
        let guard_parameters = query.bind_guard_parameters(params, claims).map_err(convert_error)?;
        Ok(Binding {
            query: self.prepared_queries[&query.name].clone(),
            view: create_view_spec(query, parameters),
            guard: query.guard.as_ref().zip(guard_parameters).map(|(guard, row)| create_view_spec(guard, row)),
        })
    }
}

fn create_view_spec(query: &Query, parameters: Vec<u8>) -> ViewSpec {
    let partition = query.get_partition(&parameters);
    ViewSpec { query_fingerprint: query.fingerprint, parameters: parameters.into(), partition }
}

fn prepare_query(query: &Query) -> PreparedQuery {
    let columns = query.columns.iter();
    let columns: Vec<Column> =
        columns.map(|column| Column { name: column.name.clone(), type_name: column.data_type.to_string() }).collect();
    let mut columns_json = Vec::new();
    append_json(&mut columns_json, &columns);
    PreparedQuery {
        name: query.name.clone(),
        column_names: columns.into_iter().map(|column| column.name).collect(),
        columns_json,
        is_ordered: query.is_ordered(),
    }
}
