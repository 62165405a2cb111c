//! Collations as a schema stores them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Collation;
use crate::Setting;

/// The collations of one database that its columns and queries name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collations {
    pub default: CollationDefinition,
    /// Omits `default` and the names for which [`Collations::is_c_name`] holds.
    pub named: BTreeMap<String, CollationDefinition>,
    /// The database's encoding, or `None` for UTF-8.
    pub encoding: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CollationDefinition {
    pub provider: CollationProvider,
    /// Whether strings with different bytes can be equal.
    pub is_nondeterministic: bool,
    /// The library's version of the collation, as `pg_collation_actual_version` reports it. `None` accepts any.
    pub version: Option<String>,
    /// The expected [`ProbeResult::compute_checksum`](super::ProbeResult::compute_checksum). `None` accepts any.
    pub probe_checksum: Option<u64>,
    /// Of a libc collation that orders by bytes: the database's case tables, for a process whose glibc has others.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fallback_provider: Option<CollationProvider>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CollationProvider {
    /// Orders by bytes, and changes the case of ASCII letters only.
    #[default]
    C,
    /// The glibc locales of `LC_COLLATE` and `LC_CTYPE`.
    Libc {
        collate: String,
        ctype: String,
    },
    Icu {
        locale: String,
    },
    /// PostgreSQL's builtin `C.UTF-8`: orders by bytes, and maps case with the tables of the server's Unicode version.
    /// Each string is a sequence of pairs: a character and its mapping.
    Builtin {
        lowercase_pairs: String,
        uppercase_pairs: String,
    },
    /// Orders by bytes, and has a case mapping that is not implemented.
    BytesOnly {
        cause: String,
    },
    /// Has an order and a case mapping that are not implemented.
    Unsupported {
        cause: String,
    },
}

/// The upstream type of a column that is stored in its text form. The operators of text do not apply to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForeignType {
    pub name: String,
    pub text_cast: TextCast,
    /// Whether `to_json` gives the text form as a string.
    pub is_json_string: bool,
}

impl ForeignType {
    fn get_element_name(&self) -> &str {
        let qualified_name = self.name.trim_end_matches("[]");
        qualified_name.rsplit_once('.').map_or(qualified_name, |(_, name)| name)
    }

    /// Returns whether the text form has values of `timestamp with time zone`. They are stored in UTC.
    pub fn has_time_zone(&self) -> bool {
        matches!(self.get_element_name(), "tstzrange" | "tstzmultirange")
    }

    /// Returns the setting that selects the text form. The stored form is that of the setting's supported values.
    pub fn find_output_setting(&self) -> Option<Setting> {
        match self.get_element_name() {
            _ if self.has_time_zone() => Some(Setting::DateStyle),
            "daterange" | "datemultirange" | "tsrange" | "tsmultirange" => Some(Setting::DateStyle),
            "point" | "line" | "lseg" | "box" | "path" | "polygon" | "circle" | "cube" => {
                Some(Setting::ExtraFloatDigits)
            }
            _ => None,
        }
    }
}

/// The result of a cast to `text`, relative to the text form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TextCast {
    Unchanged,
    WithoutTrailingSpaces,
    Other,
}

impl Collations {
    pub const DEFAULT_NAME: &str = "default";

    /// Returns whether `name` is a collation that equals `C` in every database.
    pub fn is_c_name(name: &str) -> bool {
        matches!(name, "C" | "POSIX" | "ucs_basic")
    }

    pub fn find_definition(&self, name: &str) -> Option<&CollationDefinition> {
        static C: CollationDefinition = CollationDefinition::new(CollationProvider::C);
        match name {
            Self::DEFAULT_NAME => Some(&self.default),
            _ if Self::is_c_name(name) => Some(&C),
            _ => self.named.get(name),
        }
    }
}

impl CollationDefinition {
    /// Creates a deterministic collation that accepts any library.
    pub const fn new(provider: CollationProvider) -> Self {
        Self { provider, is_nondeterministic: false, version: None, probe_checksum: None, fallback_provider: None }
    }

    /// Defines the collation that `initdb` would import as `name` on this machine, such as `en_US` or `de-x-icu`, and
    /// records this machine's results as the expected ones. Returns `None` if `initdb` creates no name of that form.
    pub fn from_system_name(name: &str) -> Option<Self> {
        let provider = if let Some(locale) = name.strip_suffix("-x-icu").or((name == "unicode").then_some("und")) {
            CollationProvider::Icu { locale: locale.to_owned() }
        } else {
            let (locale, codeset) = name.split_once('.').unwrap_or((name, "utf8"));
            let has_territory = locale.split_once('_').is_some_and(|(language, territory)| {
                (2..=3).contains(&language.len()) && territory.bytes().all(|byte| byte.is_ascii_uppercase())
            });
            let locale = (has_territory || locale == "C").then(|| format!("{locale}.{codeset}"))?;
            CollationProvider::Libc { collate: locale.clone(), ctype: locale }
        };
        let definition = Self::new(provider);
        Some(Collation::load(&definition).pin_definition(definition))
    }
}

impl CollationProvider {
    pub fn from_libc_locales(collate: String, ctype: String) -> Self {
        if is_c_locale(&collate) && is_c_locale(&ctype) { Self::C } else { Self::Libc { collate, ctype } }
    }
}

pub(super) fn is_c_locale(name: &str) -> bool {
    matches!(name, "C" | "POSIX")
}
