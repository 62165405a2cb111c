//! The fault `deploy`.

use std::path::Path;

use super::manifest::ClusterAccess;
use super::options::BenchOptions;
use crate::workload::{CONFIGURATION_FILE_NAME, replace_partition_count};

/// Runs `livejoin deploy` on `directory`, with the cluster's partition count in place of the default one.
pub async fn deploy_directory(directory: &Path, options: &BenchOptions, access: &ClusterAccess) -> anyhow::Result<()> {
    let scaled_directory = tempfile::tempdir()?;
    for entry in directory.canonicalize()?.read_dir()? {
        let entry = entry?;
        let path = scaled_directory.path().join(entry.file_name());
        if entry.file_name() == CONFIGURATION_FILE_NAME {
            let configuration = std::fs::read_to_string(entry.path())?;
            std::fs::write(path, replace_partition_count(&configuration, options.get_partition_count()))?;
        } else {
            std::os::unix::fs::symlink(entry.path(), path)?;
        }
    }
    let arguments = ["deploy".as_ref(), "--app".as_ref(), scaled_directory.path().as_os_str()];
    access.run_admin_command(options.binary.as_deref(), &arguments).await?;
    Ok(())
}

/// Returns the names of the queries of `old_text` that differ in `new_text`, other than in white space.
pub fn list_changed_queries(old_text: &str, new_text: &str) -> Vec<String> {
    fn split_queries(text: &str) -> Vec<Vec<&str>> {
        text.split("-- name:").skip(1).map(|query| query.split_whitespace().collect()).collect()
    }
    let new_queries = split_queries(new_text);
    let changed_queries = split_queries(old_text).into_iter().filter(|query| !new_queries.contains(query));
    changed_queries.filter_map(|query| query.first().map(|&name| name.to_owned())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_edited_and_removed_queries() {
        let old_text = "-- name: a\nSELECT 1;\n-- name: b\nSELECT 2;\n-- name: c\nSELECT 3;\n";
        let new_text = "\u{feff}-- name: a\r\nSELECT 1;\r\n\r\n-- name: b\r\nSELECT 4;\r\n-- name: d\r\nSELECT 3;";
        assert_eq!(list_changed_queries(old_text, new_text), ["b", "c"]);
    }
}
