//! `livejoin completions`.

use std::io::Write;

use clap::CommandFactory;

#[derive(Debug, clap::Args)]
pub struct CompletionsOptions {
    /// Shell for which to print the script
    shell: clap_complete::Shell,
}

pub fn print_completions(options: &CompletionsOptions) -> anyhow::Result<()> {
    // `generate` panics on a write error, so it writes to memory.
    let mut script = Vec::new();
    clap_complete::generate(options.shell, &mut crate::Arguments::command(), "livejoin", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}
