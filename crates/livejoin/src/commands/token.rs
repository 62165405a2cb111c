//! `livejoin token`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use livejoin_data::escape_reserved_keys;
use serde_json::value::{RawValue, to_raw_value};

use crate::local::{DEFAULT_DATA_DIRECTORY, JWT_SECRET_VARIABLE, read_secret};

/// A name and its JSON value, which is unparsed so that a number keeps every digit.
pub type Assignment = (String, Box<RawValue>);

#[derive(Debug, clap::Args)]
pub struct TokenOptions {
    /// Claims such as team_id=7; a query reads them as :jwt_team_id
    #[arg(value_name = "NAME=VALUE", value_parser = parse_assignment)]
    claims: Vec<Assignment>,

    /// Time until the token expires
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = humantime::parse_duration)]
    lifetime: Duration,

    /// Data directory of `livejoin up`, which holds the secret unless LIVEJOIN_JWT_SECRET is set
    #[arg(long = "data-dir", env = "LIVEJOIN_DATA_DIR", value_name = "DIR", default_value = DEFAULT_DATA_DIRECTORY)]
    data_directory: PathBuf,
}

pub fn print_token(options: TokenOptions) -> anyhow::Result<()> {
    println!("{}", sign_development_token(&options.data_directory, options.claims, options.lifetime)?);
    Ok(())
}

pub fn sign_development_token(
    data_directory: &Path,
    claims: Vec<Assignment>,
    lifetime: Duration,
) -> anyhow::Result<String> {
    livejoin_load::client::sign_unparsed_claims(
        &read_secret(data_directory, JWT_SECRET_VARIABLE)?,
        claims.into_iter().collect(),
        lifetime,
    )
}

/// Parses `NAME=VALUE`. The value is JSON if it parses as JSON, and otherwise a string.
pub fn parse_assignment(text: &str) -> Result<Assignment, String> {
    let (name, value) = text.split_once('=').filter(|(name, _)| !name.is_empty()).ok_or("expected NAME=VALUE")?;
    let json = serde_json::from_str(&escape_reserved_keys(value))
        .or_else(|_| to_raw_value(value))
        .map_err(|error| error.to_string())?;
    Ok((name.to_owned(), json))
}
