//! The `livejoin` binary: the four roles, the local supervisor and the developer tools.

mod commands;
mod invocation;
mod local;
mod logging;
mod terminal;

use std::process::ExitCode;
use std::time::Duration;

use clap::{CommandFactory, FromArgMatches, Parser};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Keeps joined SQL results live in browser tabs.
#[derive(Debug, Parser)]
#[command(name = "livejoin", version)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::LoggingOptions,
}

/// A log server reuses its buffers throughout a bulk write, and needs a fifth of them afterwards (journal/engine-memory.md).
const LOG_PURGE_DELAY: Duration = Duration::from_secs(10);

#[global_allocator]
static ALLOCATOR: livejoin_allocator::Allocator = livejoin_allocator::Allocator;

fn main() -> ExitCode {
    // SAFETY: no other thread has been started.
    unsafe { invocation::trim_environment_variables() };
    // This reads the variables.
    let parser = Arguments::command();
    // SAFETY: no other thread has been started.
    let command_line = unsafe { invocation::hide_secret_arguments() };
    let matches = match command_line {
        Ok(command_line) => parser.get_matches_from(command_line),
        Err(error) => {
            eprintln!("error: cannot remove secret arguments from the process list: {error}");
            return ExitCode::FAILURE;
        }
    };
    let arguments = Arguments::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let is_small_engine =
        matches!(&arguments.command, commands::Command::Engine(options) if options.has_small_budget());
    match arguments.command {
        commands::Command::Primary(_) => livejoin_allocator::retain_freed_memory(None),
        commands::Command::Log(_) => {
            livejoin_allocator::retain_freed_memory(Some(LOG_PURGE_DELAY));
            livejoin_allocator::retain_huge_pages();
        }
        commands::Command::Engine(_) if is_small_engine => livejoin_allocator::minimize_resident_memory(),
        commands::Command::Engine(_) => livejoin_allocator::retain_huge_pages(),
        _ => {}
    }
    // Only roles have `NodeOptions::name`.
    let node_name = matches.subcommand().and_then(|(_, options)| options.try_get_one::<String>("name").ok()?);
    let result = arguments.logging.install_subscriber(node_name.map(String::as_str)).and_then(|()| {
        raise_descriptor_limit();
        #[cfg(target_os = "linux")]
        if node_name.is_some() && !is_small_engine {
            livejoin_allocator::start_prefault_thread()?;
        }
        livejoin_runtime::block_on_local(commands::run_command(arguments.command, &arguments.logging))
    });
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Raises the soft limit, which is often 1,024, to the hard limit.
fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, ?maximum, "cannot raise the descriptor limit");
    }
}
