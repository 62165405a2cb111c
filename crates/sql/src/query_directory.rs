//! Joins the files of `queries/**/*.sql` into the one text that is deployed, and maps its lines back to them.

use std::io;
use std::path::Path;

use crate::source::{QUERIES_FILE_NAME, read_file, read_optional_file, strip_byte_order_mark};

const DIRECTORY_NAME: &str = "queries";

/// A comment line with this text and a relative path precedes each file of the directory.
const FILE_MARKER: &str = " livejoin-file: ";

/// Returns `queries.sql`, which is optional if the directory has a file, and then those files in the order of their paths.
pub(crate) fn read_queries(directory: &Path) -> io::Result<String> {
    let paths = list_query_files(directory)?;
    if paths.is_empty() {
        return read_file(directory, QUERIES_FILE_NAME);
    }
    let mut text = read_optional_file(directory, QUERIES_FILE_NAME)?.unwrap_or_default();
    for path in paths {
        text += &format!("\n--{FILE_MARKER}{path}\n{}", strip_byte_order_mark(&read_file(directory, &path)?));
    }
    Ok(text)
}

/// Returns relative paths. Hidden entries, such as an editor's lock files, are skipped.
fn list_query_files(directory: &Path) -> io::Result<Vec<String>> {
    let root = directory.join(DIRECTORY_NAME);
    if !root.is_dir() {
        return Ok(Vec::new());
    }
    let entries = walkdir::WalkDir::new(root).follow_links(true).sort_by_file_name().into_iter();
    let is_hidden = |path: &Path| path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."));
    let mut paths = Vec::new();
    for entry in entries.filter_entry(|entry| !is_hidden(entry.path())) {
        let entry = match entry {
            // The link is followed before `filter_entry` sees it, and that of a lock file has no target.
            Err(error) if error.path().is_some_and(is_hidden) => continue,
            result => result?,
        };
        if entry.file_type().is_file() && entry.path().extension().is_some_and(|it| it.eq_ignore_ascii_case("sql")) {
            let path = entry.path().strip_prefix(directory).expect("the walk starts in the directory");
            let text = path.to_str().filter(|text| !text.contains(char::is_control));
            let describe_error = || io::Error::other(format!("the name of {:?} is not printable UTF-8", entry.path()));
            paths.push(text.ok_or_else(describe_error)?.to_owned());
        }
    }
    Ok(paths)
}

/// `comment` is the text after `--`.
pub(crate) fn is_file_marker(comment: &str) -> bool {
    comment.starts_with(FILE_MARKER)
}

/// Returns the file that `line` of `text` is from, and its line there. Lines start at 1, and `text` in `first_file_name`.
pub(crate) fn locate_line<'a>(first_file_name: &'a str, text: &'a str, line: usize) -> (&'a str, usize) {
    let earlier_lines = text.lines().take(line - 1).enumerate();
    let markers =
        earlier_lines.filter_map(|(index, it)| Some((index, it.strip_prefix("--")?.strip_prefix(FILE_MARKER)?)));
    markers.last().map_or((first_file_name, line), |(index, path)| (path, line - 1 - index))
}

#[cfg(test)]
mod tests {
    use crate::{Application, ApplicationSource};

    /// Returns the names of the queries, or the first line of the error.
    fn compile_files(files: &[(&str, &str)]) -> String {
        let directory = tempfile::tempdir().unwrap();
        for (name, text) in files.iter().chain(&[("schema.sql", "")]) {
            let path = directory.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        std::os::unix::fs::symlink("missing", directory.path().join("queries/.#a.sql")).unwrap();
        match Application::compile(&ApplicationSource::read_directory(directory.path()).unwrap(), None) {
            Ok(application) => Vec::from_iter(application.list_queries().iter().map(|it| &*it.name)).join(" "),
            Err(error) => error.to_string().lines().next().unwrap().to_owned(),
        }
    }

    #[test]
    fn read_all_files_in_the_order_of_their_paths() {
        let files = [
            ("queries/b.sql", "\u{feff}-- name: b\r\n-- allow: member\r\nSELECT 2 AS id -- no semicolon"),
            ("queries/auth/member.sql", "-- name: member\nSELECT 1 AS found WHERE :jwt_sub = 'a';"),
            ("queries/notes.txt", "not SQL"),
            ("queries.sql", "-- name: first\nSELECT 1 AS id"),
        ];
        assert_eq!(compile_files(&files), "first member b");
    }

    #[test]
    fn locate_an_error_in_its_file() {
        let compile =
            |text| compile_files(&[("queries/a.sql", "\n-- name: a\nSELECT 1 AS id"), ("queries/b.sql", text)]);
        assert_eq!(compile("-- name: b\nSELECT missing;"), r#"queries/b.sql:2:8: column "missing" does not exist"#);
        assert_eq!(compile("LIMIT 1"), r#"queries/b.sql:1:1: a query must follow a line "-- name: NAME""#);
        assert_eq!(
            compile("-- name: a"),
            r#"queries/b.sql:1:1: query "a" is already defined at line 2 of queries/a.sql"#
        );
    }
}
