//! Compares what two builds must agree on with the files in `versions/`, for every supported protocol version.
//!
//! The files of a released version are frozen. `scripts/update-goldens` writes those of the unreleased version.

mod layout;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

pub use layout::{create_tracer, list_layout_lines};
use livejoin_progress::{ProtocolRange, ProtocolVersion};

/// The protocol version of the newest release. The commit of a release raises it.
const RELEASED_VERSION: ProtocolVersion = 12;

/// Panics unless `list_lines` returns the lines of the golden file `name` for each supported version.
///
/// Below the newest version, further lines are accepted: they are the variants and test cases that were added since.
pub fn check_golden_file(name: &str, list_lines: impl Fn(ProtocolVersion) -> Vec<String>) {
    let range = ProtocolRange::get_supported();
    assert!(range.max <= RELEASED_VERSION + 1, "protocol {range} has more than one version above {RELEASED_VERSION}");
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("versions");
    assert!(
        range.contains_version(RELEASED_VERSION) || !directory.join(RELEASED_VERSION.to_string()).exists(),
        "protocol {range} lacks the released version {RELEASED_VERSION}"
    );
    for version in range.min..=range.max {
        let (path, actual_lines) = (directory.join(format!("{version}/{name}.txt")), list_lines(version));
        let is_frozen = version <= RELEASED_VERSION;
        if !is_frozen && std::env::var_os("LIVEJOIN_UPDATE_GOLDENS").is_some() {
            fs::create_dir_all(directory.join(version.to_string())).unwrap();
            fs::write(&path, actual_lines.join("\n") + "\n").unwrap();
        }
        let expected_text = fs::read_to_string(&path).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
        let expected = BTreeSet::from_iter(expected_text.lines());
        let actual = BTreeSet::from_iter(actual_lines.iter().map(String::as_str));
        if actual == expected || version < range.max && actual.is_superset(&expected) {
            continue;
        }
        let removed_lines = expected.difference(&actual).map(|line| format!("- {line}\n"));
        let added_lines = actual.difference(&expected).map(|line| format!("+ {line}\n"));
        let remedy = match is_frozen {
            true => "is released, so the change needs a new version; see docs/internals/compatibility.md",
            false => "is not released; run scripts/update-goldens",
        };
        let difference = String::from_iter(removed_lines.chain(added_lines));
        panic!("{} differs:\n{difference}Protocol {version} {remedy}", path.display());
    }
}

pub fn format_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
