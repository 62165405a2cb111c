//! Prepares the arguments and environment variables of this process for the parser.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

/// Followed by an argument's index, it names the variable that holds the argument.
const HIDDEN_ARGUMENT_PREFIX: &str = "LIVEJOIN_HIDDEN_ARGUMENT_";
const HIDDEN_ARGUMENT_PLACEHOLDER: &str = "(hidden)";
/// The only options whose argument can hold a secret: the password in a URL, and a client's JWT.
const SECRET_OPTION_NAMES: [&str; 2] = ["postgres", "token"];

/// Removes the carriage return that an environment file with CRLF line endings leaves on each value.
///
/// # Safety
///
/// No other thread may be running.
pub unsafe fn trim_environment_variables() {
    for (name, value) in std::env::vars_os() {
        let is_read = ["LIVEJOIN_", "PG"].iter().any(|prefix| name.as_bytes().starts_with(prefix.as_bytes()));
        if let Some(value) = value.as_bytes().strip_suffix(b"\r").filter(|_| is_read) {
            // SAFETY: no other thread accesses the environment.
            unsafe { std::env::set_var(name, OsStr::from_bytes(value)) };
        }
    }
}

/// Returns the original arguments, once the process list shows none that is a secret.
///
/// Every user can read the arguments of a process, but not its environment. So a process with a secret argument
/// replaces itself by one that has the argument in a variable.
///
/// # Safety
///
/// No other thread may be running.
pub unsafe fn hide_secret_arguments() -> io::Result<Vec<OsString>> {
    let mut arguments: Vec<OsString> = std::env::args_os().collect();
    let mut has_hidden_argument = false;
    for (index, argument) in arguments.iter_mut().enumerate() {
        let name = format!("{HIDDEN_ARGUMENT_PREFIX}{index}");
        if let Some(value) = std::env::var_os(&name) {
            *argument = value;
            has_hidden_argument = true;
            // SAFETY: no other thread accesses the environment.
            unsafe { std::env::remove_var(name) };
        }
    }
    let secret_indexes = list_secret_indexes(&arguments);
    if has_hidden_argument || secret_indexes.is_empty() {
        return Ok(arguments);
    }
    let mut command = Command::new(std::env::current_exe()?);
    for index in secret_indexes {
        let value = std::mem::replace(&mut arguments[index], HIDDEN_ARGUMENT_PLACEHOLDER.into());
        command.env(format!("{HIDDEN_ARGUMENT_PREFIX}{index}"), value);
    }
    Err(command.arg0(&arguments[0]).args(&arguments[1..]).exec())
}

/// Also finds an option where `--primary-arg` or the like passes it on.
fn list_secret_indexes(arguments: &[OsString]) -> Vec<usize> {
    let mut indexes = Vec::new();
    // The option that passes the current argument on, or `None` for an argument of this process.
    let mut recipient = None;
    let mut recipients_awaiting_secret = BTreeSet::new();
    for (index, argument) in arguments.iter().enumerate() {
        let argument = argument.to_string_lossy();
        for part in argument.split('=') {
            match part.strip_prefix("--") {
                Some(name) if name.ends_with("-arg") => recipient = Some(name.to_owned()),
                _ if recipients_awaiting_secret.remove(&recipient) => {
                    indexes.push(index);
                    break;
                }
                Some(name) if SECRET_OPTION_NAMES.contains(&name) => {
                    recipients_awaiting_secret.insert(recipient.clone());
                }
                _ => break,
            }
        }
        if !(argument.starts_with("--") && argument.ends_with("-arg")) {
            recipient = None;
        }
    }
    indexes
}
