//! Connections to PostgreSQL, with the session settings that fix the text form of values.

use std::fmt;
use std::str::FromStr;

use pg_walstream::{PgReplicationConnection, PgResult, parse_lsn};
use serde::de::DeserializeOwned;

use crate::error::{Result, SourceError};

/// A dead peer is noticed within about 15 s. The URL's own parameters follow these, and so override them.
const DEFAULT_PARAMETERS: &str =
    "connect_timeout=10&keepalives_idle=5&keepalives_interval=2&keepalives_count=5&tcp_user_timeout=15000";

/// `transaction_timeout` exists from PostgreSQL 17 on. A setting that is set to its own value keeps it when the server
/// reloads its configuration.
const SESSION_SETTINGS: &str = "SET DateStyle = ISO; SET IntervalStyle = postgres; SET TimeZone = UTC;
    SET extra_float_digits = 3; SET standard_conforming_strings = on; SET row_security = off; SET jit = off;
    SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0;
    SET default_transaction_isolation = 'read committed'; SET synchronous_commit = local;
    SELECT set_config(name, current_setting(name), false) FROM unnest('{bytea_output,lc_monetary}'::text[]) name;
    SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('idle_session_timeout', 'transaction_timeout')";

/// A connection URL. It may hold a password, so it is never formatted.
#[derive(Clone)]
pub struct PostgresUrl(String);

impl PostgresUrl {
    pub fn expose_text(&self) -> &str {
        &self.0
    }

    fn build_connection_string(&self, replication_mode: &str) -> Result<String> {
        let url = &self.0;
        let Some(rest) = url.strip_prefix("postgresql://").or(url.strip_prefix("postgres://")) else {
            return Err(SourceError::Setup("the PostgreSQL URL must start with postgresql://".to_owned()));
        };
        // As in libpq, a `?` before the `@` belongs to the password.
        let credentials_end = rest.find(['@', '/']).filter(|&index| rest[index..].starts_with('@'));
        let host_start = url.len() - rest.len() + credentials_end.unwrap_or(0);
        let query_start = url[host_start..].find('?').map_or(url.len(), |index| host_start + index);
        let (base, query) = url.split_at(query_start);
        let replication = format!("replication={replication_mode}");
        let parameters = [DEFAULT_PARAMETERS, query.trim_start_matches('?'), &replication];
        Ok(format!("{base}?{}", parameters.into_iter().filter(|text| !text.is_empty()).collect::<Vec<_>>().join("&")))
    }
}

/// Accepts any text, because an argument parser would print a rejected value with its password.
impl FromStr for PostgresUrl {
    type Err = std::convert::Infallible;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(Self(text.to_owned()))
    }
}

impl fmt::Debug for PostgresUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PostgresUrl(..)")
    }
}

pub(crate) struct Connection {
    pub client: PgReplicationConnection,
}

impl Connection {
    pub async fn open_for_queries(url: &PostgresUrl, application_name: &str) -> Result<Self> {
        Self::open(&url.build_connection_string("false")?, application_name).await
    }

    /// Opens a connection that accepts replication commands as well as SQL.
    pub async fn open_for_replication(url: &PostgresUrl, application_name: &str) -> Result<Self> {
        Self::open(&url.build_connection_string("database")?, application_name).await.map_err(|error| {
            SourceError::Setup(format!(
                "cannot open a replication connection: {error}\n\
                 It needs a role with the REPLICATION attribute (ALTER ROLE ... REPLICATION), a free slot under \
                 max_wal_senders, and no connection pooler in between."
            ))
        })
    }

    async fn open(connection_string: &str, application_name: &str) -> Result<Self> {
        let mut connection = Self { client: PgReplicationConnection::connect_async(connection_string).await? };
        connection
            .execute(&format!("{SESSION_SETTINGS}; SET application_name = {}", quote_literal(application_name)))
            .await?;
        Ok(connection)
    }

    pub async fn execute(&mut self, sql: &str) -> Result<PgResult> {
        Ok(self.client.exec_async(sql).await?)
    }

    /// Returns the first value of the last row.
    pub async fn query_text(&mut self, sql: &str) -> Result<String> {
        let result = self.execute(sql).await?;
        get_text(&result, result.ntuples() - 1, 0)
    }

    pub async fn query_json<T: DeserializeOwned>(&mut self, sql: &str) -> Result<T> {
        serde_json::from_str(&self.query_text(sql).await?).map_err(|error| SourceError::Response(error.to_string()))
    }
}

pub(crate) fn get_text(result: &PgResult, row: i32, column: i32) -> Result<String> {
    result.get_value(row, column).ok_or_else(|| SourceError::Response(format!("row {row} has no column {column}")))
}

pub(crate) fn get_lsn(result: &PgResult, column: i32) -> Result<u64> {
    Ok(parse_lsn(&get_text(result, 0, column)?)?)
}

pub(crate) fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub(crate) fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

pub(crate) fn format_id_array(ids: impl Iterator<Item = u32>) -> String {
    format!("'{{{}}}'::oid[]", ids.map(|id| id.to_string()).collect::<Vec<_>>().join(","))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn insert_defaults_before_the_parameters_of_the_url() {
        for (url, expected_base, expected_parameters) in [
            ("postgresql://host/db", "postgresql://host/db", ""),
            ("postgres://user:p?ss@host/db?sslmode=require", "postgres://user:p?ss@host/db", "&sslmode=require"),
            ("postgres://host/db?user=a@b", "postgres://host/db", "&user=a@b"),
        ] {
            assert_eq!(
                PostgresUrl(url.to_owned()).build_connection_string("database").unwrap(),
                format!("{expected_base}?{DEFAULT_PARAMETERS}{expected_parameters}&replication=database")
            );
        }
    }

    #[test]
    fn omit_a_rejected_url_from_the_error() {
        let error = PostgresUrl("host=db password=hidden".to_owned()).build_connection_string("false").unwrap_err();
        assert_eq!(error.to_string(), "the PostgreSQL URL must start with postgresql://");
    }
}
