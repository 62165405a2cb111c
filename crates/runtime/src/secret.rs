//! Secrets from the environment or from files. Every user of a machine can read the arguments of a process.

use std::ffi::OsStr;
use std::fmt;
use std::str::FromStr;

use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use clap::builder::{PathBufValueParser, StringValueParser, TypedValueParser, ValueParserFactory};
use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{Arg, Command};

const SECRET_BYTES_MIN: usize = 16;

/// A string that `Debug` does not print and that is compared in constant time.
#[derive(Clone)]
pub struct Secret {
    text: String,
    hash: blake3::Hash,
}

impl Secret {
    pub fn expose_text(&self) -> &str {
        &self.text
    }

    /// Returns whether `headers` contain `Authorization: Bearer` with this secret.
    pub fn is_bearer_token_in(&self, headers: &HeaderMap) -> bool {
        let credentials = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        credentials.is_some_and(|(scheme, token)| scheme.eq_ignore_ascii_case("bearer") && self.is_equal_to(token))
    }

    pub fn is_equal_to(&self, candidate: &str) -> bool {
        // `blake3::Hash` compares in constant time.
        blake3::hash(candidate.as_bytes()) == self.hash
    }

    /// Returns a key that is independent of the keys for every other `context`.
    pub(crate) fn derive_key(&self, context: &str) -> [u8; 32] {
        blake3::derive_key(context, self.text.as_bytes())
    }
}

impl FromStr for Secret {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.len() < SECRET_BYTES_MIN {
            return Err(format!("a secret needs at least {SECRET_BYTES_MIN} bytes, this one has {}", text.len()));
        }
        Ok(Self { text: text.to_owned(), hash: blake3::hash(text.as_bytes()) })
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

/// Parses an option whose variable holds a secret, and whose argument names a file with it.
#[derive(Clone)]
pub struct SecretParser;

impl ValueParserFactory for Secret {
    type Parser = SecretParser;

    fn value_parser() -> SecretParser {
        SecretParser
    }
}

impl TypedValueParser for SecretParser {
    type Value = Secret;

    fn parse_ref(&self, command: &Command, option: Option<&Arg>, path: &OsStr) -> Result<Secret, clap::Error> {
        let read_secret = |path| {
            let text = std::fs::read_to_string(path).map_err(|error| format!("cannot read the file: {error}"))?;
            text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']).parse::<Secret>()
        };
        PathBufValueParser::new().try_map(read_secret).parse_ref(command, option, path)
    }

    fn parse_ref_(
        &self,
        command: &Command,
        option: Option<&Arg>,
        value: &OsStr,
        source: ValueSource,
    ) -> Result<Secret, clap::Error> {
        let Some(variable) = option.and_then(Arg::get_env).filter(|_| source == ValueSource::EnvVariable) else {
            return self.parse_ref(command, option, value);
        };
        // The error of `try_map` would quote the secret.
        let create_error =
            |cause| clap::Error::raw(ErrorKind::InvalidValue, format!("{}: {cause}\n", variable.display()));
        StringValueParser::new().parse_ref(command, option, value)?.parse().map_err(create_error)
    }
}
