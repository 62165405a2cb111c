//! Collations: the order and the case mapping of text.
//!
//! glibc and ICU, the libraries that PostgreSQL uses, are loaded at run time. Loading compares the library's version
//! and its results on a fixed probe with those in the definition. A collation that differs, and that has no
//! [`CollationDefinition::fallback_provider`], has a [problem](Collation::get_problem), and must not be evaluated.
//!
//! As in PostgreSQL's deterministic collations, strings that the library considers equal are ordered by their bytes.
//! Equality, hashing and partitioning therefore never depend on a collation.

mod case;
mod definition;
mod glibc;
mod glibc_sort_key;
mod icu;
mod probe;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Mutex};

pub use case::CaseConversion;
use case::{CaseMapping, CaseTable};
use definition::is_c_locale;
pub use definition::{CollationDefinition, CollationProvider, Collations, ForeignType, TextCast};
use glibc::GlibcLocale;
use icu::IcuLocale;
pub use probe::{Probe, ProbeResult};
use xxhash_rust::xxh3::xxh3_64;

use crate::datum::decode_utf8;

const PROBE_MISMATCH_MESSAGE: &str = "this machine's library orders or case-maps the probe strings differently from \
    the database; install the same library and locale data as on the database server";

/// A handle to a loaded collation. Handles with equal definitions are equal, and the default is [`Collation::C`].
#[derive(Clone, Copy, Default)]
pub struct Collation(Option<&'static LoadedCollation>);

struct LoadedCollation {
    label: String,
    fingerprint: u64,
    /// The error names the cause and the remedy.
    collator: Result<Collator, String>,
}

struct Collator {
    order: TextOrder,
    case_mapping: CaseMapping,
    /// Whether `lower` and `upper` treat ASCII text as collation `C` does. False for Turkish.
    has_c_ascii_case: bool,
    version: Option<String>,
    probe_checksum: u64,
}

enum TextOrder {
    Bytes,
    Glibc(Arc<GlibcLocale>),
    Icu(Arc<IcuLocale>),
}

impl Collation {
    pub const C: Self = Self(None);

    /// Loads and verifies the collation on its first use. It stays loaded until the process ends.
    pub fn load(definition: &CollationDefinition) -> Self {
        static LOADED: Mutex<BTreeMap<CollationDefinition, Collation>> = Mutex::new(BTreeMap::new());
        if definition.provider == CollationProvider::C {
            return Self::C;
        }
        let mut loaded = LOADED.lock().expect("loading does not panic");
        if let Some(collation) = loaded.get(definition) {
            return *collation;
        }
        let collation = Self(Some(Box::leak(Box::new(LoadedCollation {
            label: match &definition.provider {
                CollationProvider::Libc { collate, ctype } if collate == ctype => collate.clone(),
                CollationProvider::Libc { collate, ctype } => format!("{collate}, ctype {ctype}"),
                CollationProvider::Icu { locale } => format!("{locale}-x-icu"),
                CollationProvider::Builtin { .. } => "pg_c_utf8".to_owned(),
                _ => "unsupported".to_owned(),
            },
            fingerprint: xxh3_64(&serde_json::to_vec(definition).expect("a definition has no map")),
            collator: Collator::load(definition),
        }))));
        loaded.insert(definition.clone(), collation);
        collation
    }

    /// Returns why this process cannot reproduce the collation, with the remedy.
    pub fn get_problem(self) -> Option<&'static str> {
        self.0?.collator.as_ref().err().map(String::as_str)
    }

    /// Returns a hash of the definition, or 0 for `C`. Stored sort keys are valid only under an equal fingerprint.
    pub fn get_fingerprint(self) -> u64 {
        self.0.map_or(0, |loaded| loaded.fingerprint)
    }

    #[inline]
    pub fn is_c(self) -> bool {
        self.0.is_none()
    }

    /// Returns `C` if this collation orders by bytes, and itself otherwise.
    pub fn simplify_for_order(self) -> Self {
        match self.0.map(|loaded| &loaded.collator) {
            Some(Ok(Collator { order: TextOrder::Bytes, .. })) => Self::C,
            _ => self,
        }
    }

    /// Compares two UTF-8 strings without NUL. Only identical strings are equal.
    pub fn compare_text(self, left: &[u8], right: &[u8]) -> Ordering {
        self.get_collator().map_or_else(|| left.cmp(right), |collator| collator.order.compare_text(left, right))
    }

    /// Appends bytes that order as [`Self::compare_text`] does. No key is a prefix of another.
    #[inline]
    pub fn append_text_key(self, output: &mut Vec<u8>, text: &[u8]) {
        self.get_collator().map_or(&TextOrder::Bytes, |collator| &collator.order).append_key(output, text);
    }

    /// Returns false if the case mapping comes from the database's tables, which do not define the boundaries of words.
    pub fn supports_initcap(self) -> bool {
        self.get_collator().is_none_or(|collator| !matches!(collator.case_mapping, CaseMapping::Tables { .. }))
    }

    /// `InitCap` requires [`Self::supports_initcap`].
    pub fn convert_case(self, conversion: CaseConversion, text: &str) -> String {
        let mapping = match self.get_collator() {
            Some(collator) if conversion == CaseConversion::InitCap || !self.has_c_case(text.as_bytes()) => {
                &collator.case_mapping
            }
            _ => &CaseMapping::Ascii,
        };
        mapping.convert_case(conversion, text)
    }

    /// Returns true only if `lower` and `upper` of `text` equal those of collation `C`.
    pub fn has_c_case(self, text: &[u8]) -> bool {
        self.get_collator().is_none_or(|collator| collator.has_c_ascii_case && text.is_ascii())
    }

    /// Adds this process's version and probe checksum to `definition`, so that other processes must match them.
    fn pin_definition(self, definition: CollationDefinition) -> CollationDefinition {
        match self.0.map(|loaded| &loaded.collator) {
            None => definition,
            Some(Ok(collator)) => CollationDefinition {
                version: collator.version.clone(),
                probe_checksum: Some(collator.probe_checksum),
                ..definition
            },
            Some(Err(cause)) => CollationDefinition::new(CollationProvider::Unsupported { cause: cause.clone() }),
        }
    }

    #[inline]
    fn get_collator(self) -> Option<&'static Collator> {
        Some(self.0?.collator.as_ref().expect("a collation with a problem is not evaluated"))
    }
}

impl Collator {
    fn load(definition: &CollationDefinition) -> Result<Self, String> {
        let expected_version = definition.version.as_deref();
        let (order, case_mapping, version) = match &definition.provider {
            CollationProvider::C => (TextOrder::Bytes, CaseMapping::Ascii, None),
            CollationProvider::Libc { collate, ctype } => {
                let locale = Arc::new(GlibcLocale::load(collate, ctype)?);
                if let Some(expected) = expected_version.filter(|expected| *expected != locale.version) {
                    return Err(format!(
                        "it needs glibc {expected}, and this machine has {}; run livejoin in a container with that \
                         version, or add COLLATE \"C\" or an ICU collation such as COLLATE \"en-US-x-icu\"",
                        locale.version
                    ));
                }
                let version = locale.has_weights().then(|| locale.version.clone());
                let order = if locale.has_weights() { TextOrder::Glibc(locale.clone()) } else { TextOrder::Bytes };
                (order, if is_c_locale(ctype) { CaseMapping::Ascii } else { CaseMapping::Glibc(locale) }, version)
            }
            CollationProvider::Icu { locale } => {
                let locale = Arc::new(IcuLocale::load(locale, expected_version)?);
                let version = Some(locale.version.clone());
                (TextOrder::Icu(locale.clone()), CaseMapping::Icu(locale), version)
            }
            CollationProvider::Builtin { lowercase_pairs, uppercase_pairs } => {
                let (lowercase, uppercase) = (CaseTable::parse(lowercase_pairs), CaseTable::parse(uppercase_pairs));
                (TextOrder::Bytes, CaseMapping::Tables { lowercase, uppercase }, None)
            }
            CollationProvider::BytesOnly { cause } | CollationProvider::Unsupported { cause } => {
                return Err(cause.clone());
            }
        };
        let probe_checksum = Probe::get().run_locally(&order, &case_mapping)?.compute_checksum();
        if definition.probe_checksum.is_some_and(|expected| expected != probe_checksum) {
            let provider = definition.fallback_provider.clone().ok_or(PROBE_MISMATCH_MESSAGE)?;
            return Self::load(&CollationDefinition::new(provider));
        }
        Ok(Self::new(order, case_mapping, version, probe_checksum))
    }

    fn new(order: TextOrder, case_mapping: CaseMapping, version: Option<String>, probe_checksum: u64) -> Self {
        let ascii: String = ('\u{1}'..='\u{7f}').collect();
        let has_c_ascii_case = [CaseConversion::Lower, CaseConversion::Upper].into_iter().all(|conversion| {
            case_mapping.convert_case(conversion, &ascii) == CaseMapping::Ascii.convert_case(conversion, &ascii)
        });
        Self { order, case_mapping, has_c_ascii_case, version, probe_checksum }
    }
}

impl TextOrder {
    fn compare_text(&self, left: &[u8], right: &[u8]) -> Ordering {
        let ordering = match self {
            Self::Bytes => Ordering::Equal,
            Self::Glibc(locale) => locale.compare_text(left, right),
            Self::Icu(locale) => locale.compare_text(left, right),
        };
        ordering.then_with(|| left.cmp(right))
    }

    #[inline]
    fn append_key(&self, output: &mut Vec<u8>, text: &[u8]) {
        match self {
            Self::Bytes => {}
            Self::Glibc(locale) => locale.append_key(output, text),
            Self::Icu(locale) => locale.append_key(output, decode_utf8(text)),
        }
        output.extend_from_slice(text);
        output.push(0);
    }
}

impl PartialEq for Collation {
    fn eq(&self, other: &Self) -> bool {
        self.get_fingerprint() == other.get_fingerprint()
    }
}

impl Eq for Collation {}

impl PartialOrd for Collation {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// An arbitrary order that is the same in every process. `C` is the least.
impl Ord for Collation {
    fn cmp(&self, other: &Self) -> Ordering {
        self.get_fingerprint().cmp(&other.get_fingerprint())
    }
}

impl Hash for Collation {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.get_fingerprint().hash(state);
    }
}

/// Formats the locale in double quotes.
impl fmt::Display for Collation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\"{}\"", self.0.map_or("C", |loaded| &loaded.label))
    }
}

impl fmt::Debug for Collation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Returns a copy of the address of the function `name` in `library`.
///
/// # Safety
///
/// `F` is the function's type, and the caller keeps `library` loaded while it uses the result.
unsafe fn find_function<F: Copy>(library: &libloading::Library, name: &str) -> Result<F, String> {
    // SAFETY: the caller guarantees the type.
    let symbol = unsafe { library.get::<F>(name.as_bytes()) };
    symbol.map(|symbol| *symbol).map_err(|error| format!("cannot load function {name}: {error}"))
}
