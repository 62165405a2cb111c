//! A glibc locale: PostgreSQL's `libc` provider.

use std::cmp::Ordering;
use std::ffi::{CStr, CString, c_char, c_int, c_void};

use libloading::Library;
use smallvec::SmallVec;

use super::definition::is_c_locale;
use super::find_function;
use super::glibc_sort_key::WeightTables;

// From glibc's `bits/locale.h` and `langinfo.h`.
const LC_CTYPE: c_int = 0;
const LC_COLLATE: c_int = 3;
const CODESET: c_int = 14;
const COLLATE_CODESET_INDEX: c_int = 18;

type Locale = *mut c_void;
type MapCharacter = unsafe extern "C" fn(u32, Locale) -> u32;

pub(super) struct GlibcLocale {
    pub version: String,
    /// Never freed.
    locale: Locale,
    /// `None` if the locale orders by bytes.
    weights: Option<WeightTables>,
    strcoll_l: unsafe extern "C" fn(*const u8, *const u8, Locale) -> c_int,
    towlower_l: MapCharacter,
    towupper_l: MapCharacter,
    iswalnum_l: unsafe extern "C" fn(u32, Locale) -> c_int,
    _library: Library,
}

// SAFETY: a locale object is immutable, and glibc's `_l` functions are thread-safe.
unsafe impl Send for GlibcLocale {}
// SAFETY: as for `Send`.
unsafe impl Sync for GlibcLocale {}

impl GlibcLocale {
    pub fn load(collate: &str, ctype: &str) -> Result<Self, String> {
        // SAFETY: glibc is already initialized if it exists. Each function has the type of its declaration in glibc's
        // headers, and receives NUL-terminated strings and a locale that `newlocale` returned.
        unsafe {
            let library = Library::new("libc.so.6").map_err(|error| format!("it needs glibc: {error}"))?;
            let get_version: unsafe extern "C" fn() -> *const c_char = find_function(&library, "gnu_get_libc_version")?;
            let version = CStr::from_ptr(get_version()).to_string_lossy().into_owned();
            let newlocale: unsafe extern "C" fn(c_int, *const c_char, Locale) -> Locale =
                find_function(&library, "newlocale")?;
            let nl_langinfo_l: unsafe extern "C" fn(c_int, Locale) -> *const c_char =
                find_function(&library, "nl_langinfo_l")?;
            let mut locale = std::ptr::null_mut();
            let categories =
                [(LC_COLLATE, collate, LC_COLLATE << 16 | COLLATE_CODESET_INDEX), (LC_CTYPE, ctype, CODESET)];
            for (category, name, codeset_item) in categories {
                let c_name = CString::new(name).map_err(|error| format!("locale \"{name}\" is invalid: {error}"))?;
                locale = newlocale(1 << category, c_name.as_ptr(), locale);
                if locale.is_null() {
                    let source = name.split('.').next().unwrap_or(name);
                    return Err(format!(
                        "locale \"{name}\" is not installed on this machine; run localedef -i {source} -f UTF-8 {name}"
                    ));
                }
                if !is_c_locale(name) && CStr::from_ptr(nl_langinfo_l(codeset_item, locale)) != c"UTF-8" {
                    return Err(format!("the encoding of locale \"{name}\" is not UTF-8"));
                }
            }
            Ok(Self {
                version,
                locale,
                weights: WeightTables::read(|index| nl_langinfo_l(LC_COLLATE << 16 | index, locale).cast()),
                strcoll_l: find_function(&library, "strcoll_l")?,
                towlower_l: find_function(&library, "towlower_l")?,
                towupper_l: find_function(&library, "towupper_l")?,
                iswalnum_l: find_function(&library, "iswalnum_l")?,
                _library: library,
            })
        }
    }

    pub fn has_weights(&self) -> bool {
        self.weights.is_some()
    }

    pub fn compare_text(&self, left: &[u8], right: &[u8]) -> Ordering {
        let mut buffer = SmallVec::<[u8; 256]>::new();
        for text in [left, right] {
            buffer.extend_from_slice(text);
            buffer.push(0);
        }
        // SAFETY: both strings are NUL-terminated.
        unsafe { (self.strcoll_l)(buffer.as_ptr(), buffer[left.len() + 1..].as_ptr(), self.locale) }.cmp(&0)
    }

    pub fn append_key(&self, output: &mut Vec<u8>, text: &[u8]) {
        self.weights.iter().for_each(|weights| weights.append_key(output, text));
    }

    pub fn convert_to_lowercase(&self, character: char) -> char {
        self.map_character(self.towlower_l, character)
    }

    pub fn convert_to_uppercase(&self, character: char) -> char {
        self.map_character(self.towupper_l, character)
    }

    pub fn is_alphanumeric(&self, character: char) -> bool {
        // SAFETY: the function accepts any code point.
        unsafe { (self.iswalnum_l)(character.into(), self.locale) != 0 }
    }

    fn map_character(&self, function: MapCharacter, character: char) -> char {
        // SAFETY: both functions accept any code point.
        char::from_u32(unsafe { function(character.into(), self.locale) }).unwrap_or(character)
    }
}
