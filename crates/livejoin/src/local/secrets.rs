//! The secrets of a local cluster: from the environment where set, and otherwise from a file in the data directory.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, anyhow};
use livejoin_runtime::Secret;

pub const JWT_SECRET_VARIABLE: &str = "LIVEJOIN_JWT_SECRET";
pub const ADMIN_TOKEN_VARIABLE: &str = "LIVEJOIN_ADMIN_TOKEN";
const CLUSTER_SECRET_VARIABLE: &str = "LIVEJOIN_CLUSTER_SECRET";

/// A shell can source it.
pub const SECRETS_FILE_NAME: &str = "secrets.env";
const FILE_HEADER: &str = "# livejoin secrets, format version 1\n";

pub fn read_secret(data_directory: &Path, variable: &str) -> anyhow::Result<String> {
    let path = data_directory.join(SECRETS_FILE_NAME);
    find_secret(&read_file(&path)?, variable)?.with_context(|| {
        format!("{variable} is neither set nor in {} (is --data-dir that of `livejoin up`?)", path.display())
    })
}

/// Returns every secret as an environment variable. Generated ones are saved, so that they survive a restart.
pub(super) fn load_or_generate_secrets(data_directory: &Path) -> anyhow::Result<Vec<(&'static str, String)>> {
    let path = data_directory.join(SECRETS_FILE_NAME);
    let mut contents = read_file(&path)?;
    let previous_length = contents.len();
    let mut secrets = Vec::new();
    for variable in [JWT_SECRET_VARIABLE, ADMIN_TOKEN_VARIABLE, CLUSTER_SECRET_VARIABLE] {
        let secret = find_secret(&contents, variable)?.unwrap_or_else(|| {
            let secret = format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>());
            contents += &format!("export {variable}={secret}\n");
            secret
        });
        secret.parse::<Secret>().map_err(|message| anyhow!("{variable}: {message}"))?;
        secrets.push((variable, secret));
    }
    if contents.len() > previous_length {
        write_file(&path, &contents).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(secrets)
}

/// Reads `contents` with a shell's quoting, and without its expansions. The last assignment applies.
fn find_secret(contents: &str, variable: &str) -> anyhow::Result<Option<String>> {
    if let Some(secret) = std::env::var(variable).ok().filter(|secret| !secret.is_empty()) {
        return Ok(Some(secret));
    }
    let words = shlex::split(&contents.replace('\r', ""))
        .with_context(|| format!("{SECRETS_FILE_NAME} has an unterminated quotation"))?;
    Ok(words.iter().rev().find_map(|word| word.strip_prefix(variable)?.strip_prefix('=')).map(str::to_owned))
}

/// Returns newline-terminated contents.
fn read_file(path: &Path) -> anyhow::Result<String> {
    match fs::read_to_string(path) {
        Ok(contents) => Ok(format!("{}\n", contents.trim_end())),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(FILE_HEADER.to_owned()),
        Err(error) => Err(error).context(format!("cannot read {}", path.display())),
    }
}

fn write_file(path: &Path, contents: &str) -> anyhow::Result<()> {
    let directory = path.parent().expect("the path has a file name");
    // A temporary file is created with mode 0600.
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(contents.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(fs::File::open(directory)?.sync_all()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_a_secret_as_a_shell_does() {
        for contents in [
            "export TEST_SECRET=abc\r\n",
            "export TEST_SECRET=\"abc\"\n",
            "  export  TEST_SECRET='abc' # rotated\n",
            "TEST_SECRET=abc\n",
            "export TEST_SECRET=old\nexport TEST_SECRET=abc\n# export TEST_SECRET=other\n",
        ] {
            assert_eq!(find_secret(contents, "TEST_SECRET").unwrap().as_deref(), Some("abc"), "{contents}");
        }
        assert!(find_secret("export TEST_SECRET='abc\n", "TEST_SECRET").is_err());
    }
}
