//! Logs go to standard error, as text or as one JSON object per line.

use std::io::{IsTerminal, stderr};

use anyhow::Context;
use tracing_subscriber::EnvFilter;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Logging options")]
pub struct LoggingOptions {
    /// Log level, or a list of directives such as `info,livejoin_log=debug`
    #[arg(long, global = true, env = "LIVEJOIN_LOG", value_name = "FILTER", default_value = "info")]
    pub log_filter: String,

    /// Format of the log lines on standard error
    #[arg(long, global = true, env = "LIVEJOIN_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

impl LoggingOptions {
    pub fn install_subscriber(&self) -> anyhow::Result<()> {
        let filter = EnvFilter::try_new(&self.log_filter)
            .with_context(|| format!("invalid log filter {:?}", self.log_filter))?;
        let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr);
        match self.log_format {
            LogFormat::Text => builder.with_ansi(stderr().is_terminal()).init(),
            LogFormat::Json => builder.json().flatten_event(true).init(),
        }
        Ok(())
    }
}
