//! Reads the statements of `schema.sql` that change the session. Only the settings that are listed as harmless are skipped.

use sqlparser::tokenizer::Token;

use super::names::DeclaredNames;
use crate::error::{Result, SqlError};
use crate::tokens::{Cursor, format_tokens};

/// No value of these changes what a later statement declares.
#[rustfmt::skip]
const HARMLESS_SETTINGS: &[&str] = &[
    "application_name", "check_function_bodies", "client_min_messages", "constraints", "default_table_access_method",
    "default_tablespace", "default_toast_compression", "default_transaction_isolation", "default_with_oids",
    "effective_cache_size", "escape_string_warning", "extra_float_digits", "jit", "password_encryption", "row_security",
    "session_replication_role", "synchronous_commit", "temp_buffers", "transaction", "characteristics", "xmloption",
    "client_encoding",
];
const HARMLESS_PREFIXES: &[&str] = &["enable_", "log_", "max_parallel_"];
const HARMLESS_SUFFIXES: &[&str] = &["_timeout", "work_mem", "_cost"];

/// The values under which the file's literals are read.
const ASSUMED_VALUES: &[(&str, &[&str])] = &[
    ("default_transaction_read_only", &["off", "false"]),
    ("standard_conforming_strings", &["on", "true"]),
    ("timezone", &["utc", "etc/utc", "gmt"]),
];

/// The statements of `SET` and `RESET` whose setting has a syntax of its own.
const SETTING_ALIASES: &[(&str, &str)] =
    &[("schema", "search_path"), ("time zone", "timezone"), ("names", "client_encoding")];

#[derive(Default)]
pub(super) struct Session {
    is_in_transaction: bool,
    /// The search path to restore at the end of the transaction, after `SET LOCAL`.
    outer_search_path: Option<Vec<String>>,
    /// Whether the search path provably lacks `"$user"`, which the default one has.
    pub omits_user_schema: bool,
}

impl Session {
    /// Returns whether the statement sets a parameter or delimits a transaction. Appends an error to `access_errors` if
    /// it is neither applied nor harmless.
    pub fn apply_statement(
        &mut self,
        mut cursor: Cursor<'_>,
        names: &mut DeclaredNames,
        access_errors: &mut Vec<SqlError>,
    ) -> Result<bool> {
        if cursor.consume_any(&["begin", "start"]) {
            self.is_in_transaction = true;
        } else if cursor.consume_any(&["commit", "end"]) {
            self.is_in_transaction = cursor.has_keywords("and chain");
            self.omits_user_schema &= self.outer_search_path.is_none();
            self.outer_search_path.take().into_iter().for_each(|path| _ = names.replace_search_path(path));
        } else if cursor.consume_any(&["set", "reset"]) {
            let location = cursor.get_location();
            access_errors.extend(self.apply_setting(cursor, names)?.map(|message| SqlError::new(location, message)));
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// `cursor` is after `SET` or `RESET`. Returns why the statement could change access, if it is not applied.
    fn apply_setting(&mut self, mut cursor: Cursor<'_>, names: &mut DeclaredNames) -> Result<Option<String>> {
        let is_local = cursor.consume_keywords("local");
        cursor.consume_keywords("session");
        let name = match SETTING_ALIASES.iter().find(|(keywords, _)| cursor.consume_keywords(keywords)) {
            Some((_, name)) => (*name).to_owned(),
            None => cursor.read_name_parts()?.join(".").to_lowercase(),
        };
        _ = cursor.consume_keywords("to") || cursor.consume_token(&Token::Eq);
        if name == "search_path" || name == "all" {
            self.omits_user_schema = !cursor.is_empty()
                && !cursor.has_keywords("default")
                && !format_tokens(cursor.tokens).contains("$user");
            let previous_path = names.set_search_path(cursor)?;
            let outer_path = self.outer_search_path.take().unwrap_or(previous_path);
            self.outer_search_path = (is_local && self.is_in_transaction).then_some(outer_path);
            let message =
                "the effect of SET LOCAL search_path without BEGIN depends on how the file is run; omit LOCAL";
            return Ok((is_local && !self.is_in_transaction).then(|| message.to_owned()));
        }
        let value = format_tokens(cursor.tokens).trim_matches(['\'', '"']).to_lowercase();
        let is_assumed = |values: &[&str]| ["", "default"].iter().chain(values).any(|it| *it == value);
        let is_harmless = name.contains('.')
            || HARMLESS_SETTINGS.contains(&name.as_str())
            || HARMLESS_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
            || HARMLESS_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
            || ASSUMED_VALUES.iter().any(|(setting, values)| *setting == name && is_assumed(values));
        Ok((!is_harmless)
            .then(|| format!("setting {name} is not applied, and could change later statements; remove it")))
    }
}
