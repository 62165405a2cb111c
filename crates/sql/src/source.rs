//! The files of an application directory.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use livejoin_data::{Definitions, Subscriber};
use serde::Deserialize;
use sqlparser::tokenizer::Location;
use toml::Spanned;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::error::{CompileError, Result, SqlError, bail};
use crate::names::list_identifier_pairs;
use crate::query_directory::read_queries;

pub(crate) const SCHEMA_FILE_NAME: &str = "schema.sql";
pub(crate) const QUERIES_FILE_NAME: &str = "queries.sql";
pub(crate) const CONFIG_FILE_NAME: &str = "livejoin.toml";

const PARTITION_COUNT_MAX: u32 = 1_000_000;

/// Enough to balance a few dozen engines. An idle partition costs nothing per commit.
const DEFAULT_PARTITION_COUNT: u32 = 1024;

/// The contents of an application directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, Deserialize)]
pub struct ApplicationSource {
    pub schema_sql: String,
    pub queries_sql: String,
    pub config_toml: Option<String>,
}

/// What a log knows about the files of its application.
#[derive(Clone, Copy, Debug, serde::Serialize, Deserialize)]
pub struct FileChecksums {
    /// Of the files that a writer of `0a24ba4` has last deployed from its `--app`.
    pub(crate) directory: Option<u64>,
    pub(crate) queries: u64,
}

impl ApplicationSource {
    /// Returns whether these files are the ones of `checksums`. Without a checksum of the directory, only the queries count.
    pub fn matches_checksums(&self, checksums: FileChecksums) -> bool {
        let Some(directory_checksum) = checksums.directory else {
            return xxh3_64(strip_byte_order_mark(&self.queries_sql).as_bytes()) == checksums.queries;
        };
        let mut hasher = Xxh3::new();
        for text in [&self.schema_sql, &self.queries_sql, self.config_toml.as_deref().unwrap_or_default()] {
            hasher.update(&(text.len() as u64).to_le_bytes());
            hasher.update(text.as_bytes());
        }
        hasher.digest() == directory_checksum
    }

    /// Reads `schema.sql`, `queries.sql` or `queries/**/*.sql`, and the optional `livejoin.toml`. An error names the file's path.
    pub fn read_directory(directory: &Path) -> io::Result<Self> {
        Ok(Self { schema_sql: read_file(directory, SCHEMA_FILE_NAME)?, ..Self::read_with_optional_schema(directory)? })
    }

    /// As [`Self::read_directory`], except that `schema_sql` is empty if `schema.sql` does not exist.
    pub fn read_with_optional_schema(directory: &Path) -> io::Result<Self> {
        Ok(Self {
            schema_sql: read_optional_file(directory, SCHEMA_FILE_NAME)?.unwrap_or_default(),
            queries_sql: read_queries(directory)?,
            config_toml: read_optional_file(directory, CONFIG_FILE_NAME)?,
        })
    }

    /// Returns the partition column of `livejoin.toml`, if it has one, and the partition count.
    pub fn parse_partitioning(&self) -> Result<(Option<String>, u32), CompileError> {
        let text = strip_byte_order_mark(self.config_toml.as_deref().unwrap_or_default());
        let partitioning = parse_config(text).map_err(|error| error.attach_source(CONFIG_FILE_NAME, text))?;
        Ok((partitioning.column, partitioning.count))
    }

    /// Returns the SQL names of the tables whose row level security the application's queries and guards replace.
    pub(crate) fn list_row_security_replacements(&self) -> Result<Vec<String>, CompileError> {
        let text = strip_byte_order_mark(self.config_toml.as_deref().unwrap_or_default());
        let config = parse_config_file(text).map_err(|error| error.attach_source(CONFIG_FILE_NAME, text))?;
        Ok(config.row_level_security.replaced_by_queries)
    }

    /// Returns the role of `[row_level_security]` with its settings, if it has one.
    pub fn parse_subscriber(&self) -> Result<Option<Subscriber>, CompileError> {
        let text = strip_byte_order_mark(self.config_toml.as_deref().unwrap_or_default());
        let attach_config = |error: SqlError| error.attach_source(CONFIG_FILE_NAME, text);
        let RowSecurityTable { role, settings, .. } =
            parse_config_file(text).map_err(attach_config)?.row_level_security;
        if let (None, Some(settings)) = (&role, &settings) {
            let location = locate_offset(text, settings.span().start);
            return Err(attach_config(SqlError::new(location, "settings need a role, as in role = \"authenticated\"")));
        }
        Ok(role.map(|role| Subscriber { role, setting_claims: settings.map(Spanned::into_inner).unwrap_or_default() }))
    }

    /// Returns these files with the SQL of `definitions` after the queries, for a search for the names that they use.
    pub fn include_definitions(&self, definitions: &Definitions) -> Self {
        Self { queries_sql: definitions.append_texts(&self.queries_sql), ..self.clone() }
    }

    /// Returns pairs of a schema name and a table name, among which are all qualified table names of `schema.sql`.
    pub fn list_qualified_names(&self) -> BTreeSet<[String; 2]> {
        list_identifier_pairs(&self.schema_sql)
    }
}

pub(crate) fn read_file(directory: &Path, file_name: &str) -> io::Result<String> {
    let path = directory.join(file_name);
    std::fs::read_to_string(&path)
        .map_err(|error| io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display())))
}

pub(crate) fn read_optional_file(directory: &Path, file_name: &str) -> io::Result<Option<String>> {
    match read_file(directory, file_name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn strip_byte_order_mark(text: &str) -> &str {
    text.strip_prefix('\u{feff}').unwrap_or(text)
}

/// The `[partitioning]` table of `livejoin.toml`, with its defaults.
pub(crate) struct Partitioning {
    pub column: Option<String>,
    pub count: u32,
    /// The location of `column`.
    pub location: Location,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConfigFile {
    #[serde(default)]
    partitioning: PartitioningTable,
    #[serde(default)]
    row_level_security: RowSecurityTable,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct RowSecurityTable {
    #[serde(default)]
    replaced_by_queries: Vec<String>,
    role: Option<String>,
    settings: Option<Spanned<BTreeMap<String, String>>>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct PartitioningTable {
    column: Option<Spanned<String>>,
    count: Option<Spanned<u32>>,
}

fn parse_config_file(text: &str) -> Result<ConfigFile> {
    toml::from_str(text)
        .map_err(|error| SqlError::new(locate_offset(text, error.span().map_or(0, |span| span.start)), error.message()))
}

pub(crate) fn parse_config(text: &str) -> Result<Partitioning> {
    let PartitioningTable { column, count } = parse_config_file(text)?.partitioning;
    if let Some(count) = count.as_ref().filter(|count| !(1..=PARTITION_COUNT_MAX).contains(count.get_ref())) {
        let location = locate_offset(text, count.span().start);
        bail!(location, "count is {}, and must be between 1 and {PARTITION_COUNT_MAX}", count.get_ref());
    }
    Ok(Partitioning {
        location: locate_offset(text, column.as_ref().map_or(0, |column| column.span().start)),
        column: column.map(Spanned::into_inner),
        count: count.map_or(DEFAULT_PARTITION_COUNT, Spanned::into_inner),
    })
}

fn locate_offset(text: &str, byte_offset: usize) -> Location {
    let prefix = text.get(..byte_offset).unwrap_or_default();
    let column = prefix.chars().rev().take_while(|character| *character != '\n').count();
    Location::new(prefix.matches('\n').count() as u64 + 1, column as u64 + 1)
}
