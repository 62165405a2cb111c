//! The subcommands. A role's options and entry point live in its own crate; each tool has a file here.

mod completions;

#[derive(Debug, clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "one value exists per process")]
pub enum Command {
    /// Print a shell completion script
    Completions(completions::CompletionsOptions),
}

/// Runs on a single-threaded runtime. A command that needs more threads starts them itself.
pub async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Completions(options) => completions::print_completions(&options),
    }
}
