//! What the cluster should show: the committed history, the rows after every commit, and the result of every query.
//!
//! Nothing here uses the product's SQL evaluation, operators or row store.

mod application;
mod database;
mod history;
mod queries;
mod ticks;

pub use application::{Deployment, Variant};
pub use database::{Column, Database, Operation, Row, RowChange, Table, generate_transaction};
pub use history::{ExpectedRecord, History, RecordId};
pub use queries::{Query, ResultRow, View};
