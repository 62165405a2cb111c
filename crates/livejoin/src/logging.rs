//! Logs go to standard error, as text or as one JSON object per line.

use std::io::{self, IsTerminal, Write, stderr};
use std::sync::Arc;

use anyhow::Context;
use tracing_subscriber::EnvFilter;

/// This crate logs every replication message at level `debug`.
const DEPENDENCY_FILTER: &str = "pg_walstream=warn";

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
    /// Every line carries `node_name`, if given, because the nodes of a local cluster share one standard error.
    pub fn install_subscriber(&self, node_name: Option<&str>) -> anyhow::Result<()> {
        let filter = EnvFilter::try_new(format!("{DEPENDENCY_FILTER},{}", self.log_filter))
            .with_context(|| format!("invalid log filter {:?}", self.log_filter))?;
        let (prefix, replaced_bytes) = match (node_name, self.log_format) {
            (None, _) => (String::new(), 0),
            (Some(name), LogFormat::Text) => (format!("{name:<10} "), 0),
            (Some(name), LogFormat::Json) => (format!("{{\"node\":{},", serde_json::Value::from(name)), "{".len()),
        };
        let writer = Arc::new(PrefixedStandardError { prefix, replaced_bytes });
        let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer).log_internal_errors(false);
        match self.log_format {
            LogFormat::Text => builder.with_ansi(stderr().is_terminal()).with_target(false).init(),
            LogFormat::Json => builder.json().flatten_event(true).init(),
        }
        Ok(())
    }

    /// Returns the variables that give a child process these options.
    pub fn list_environment_variables(&self) -> [(&'static str, String); 2] {
        let format = if self.log_format == LogFormat::Json { "json" } else { "text" };
        [("LIVEJOIN_LOG", self.log_filter.clone()), ("LIVEJOIN_LOG_FORMAT", format.to_owned())]
    }
}

/// Replaces the first `replaced_bytes` of each event with `prefix`. The subscriber writes an event in one call.
struct PrefixedStandardError {
    prefix: String,
    replaced_bytes: usize,
}

impl Write for &PrefixedStandardError {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        stderr().write_all(&[self.prefix.as_bytes(), event.get(self.replaced_bytes..).unwrap_or_default()].concat())?;
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
