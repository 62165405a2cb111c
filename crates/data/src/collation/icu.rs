//! An ICU locale: PostgreSQL's `icu` provider.

use std::cmp::Ordering;
use std::ffi::{CStr, CString, c_char, c_void};
use std::ops::RangeInclusive;

use libloading::Library;
use smallvec::SmallVec;

use super::{CaseConversion, find_function};
use crate::datum::decode_utf8;

/// ICU's major version is part of the names of its files and functions, so several versions can be installed.
const MAJOR_VERSIONS: RangeInclusive<u32> = 55..=120;
/// A positive status is an error, and a negative one a warning.
const U_BUFFER_OVERFLOW_ERROR: i32 = 15;
/// `UCOL_FRENCH_COLLATION = UCOL_ON` and `UCOL_ALTERNATE_HANDLING = UCOL_SHIFTED`. The comparison skips a common
/// prefix, which under these affects the rest of the string. PostgreSQL uses both it and sort keys, so has no one order.
const INCONSISTENT_ATTRIBUTES: [(i32, i32, &str); 2] =
    [(0, 17, "compares accents backward"), (1, 20, "ignores punctuation")];
/// The first byte of U+0300 in UTF-8.
const FIRST_COMBINING_MARK_LEAD_BYTE: u8 = 0xcc;

type UCollator = *mut c_void;
type ConvertCase = unsafe extern "C" fn(*mut u16, i32, *const u16, i32, *const c_char, *mut i32) -> i32;

pub(super) struct IcuLocale {
    /// The collator's version, which covers the algorithm and the locale's data.
    pub version: String,
    locale: CString,
    /// Never closed.
    collator: UCollator,
    strcoll_utf8: unsafe extern "C" fn(UCollator, *const u8, i32, *const u8, i32, *mut i32) -> i32,
    get_sort_key: unsafe extern "C" fn(UCollator, *const u16, i32, *mut u8, i32) -> i32,
    str_to_lower: ConvertCase,
    str_to_upper: ConvertCase,
    str_to_title: unsafe extern "C" fn(*mut u16, i32, *const u16, i32, *mut c_void, *const c_char, *mut i32) -> i32,
    _library: Library,
}

// SAFETY: ICU's comparison and sort key functions take a constant collator, and are thread-safe.
unsafe impl Send for IcuLocale {}
// SAFETY: as for `Send`.
unsafe impl Sync for IcuLocale {}

impl IcuLocale {
    /// Uses the newest installed ICU whose collator has `expected_version`.
    pub fn load(locale: &str, expected_version: Option<&str>) -> Result<Self, String> {
        let mut installed_versions = Vec::new();
        for major_version in MAJOR_VERSIONS.rev() {
            // SAFETY: ICU's initializers have no preconditions.
            let Ok(library) = (unsafe { Library::new(format!("libicui18n.so.{major_version}")) }) else { continue };
            let candidate = Self::open_collator(library, major_version, locale)?;
            if expected_version.is_none_or(|expected| expected == candidate.version) {
                return Ok(candidate);
            }
            installed_versions.push(format!("{} (ICU {major_version})", candidate.version));
        }
        Err(match expected_version {
            Some(expected) if !installed_versions.is_empty() => format!(
                "it needs ICU's collator version {expected}, and this machine has {}; install the database's version \
                 of libicu, or add its directory to LD_LIBRARY_PATH",
                installed_versions.join(", ")
            ),
            _ => "ICU is not installed on this machine; install the database's version of libicu".to_owned(),
        })
    }

    fn open_collator(library: Library, major_version: u32, locale_name: &str) -> Result<Self, String> {
        let locale = CString::new(locale_name).map_err(|error| format!("the ICU locale is invalid: {error}"))?;
        let get_name = |name: &str| format!("{name}_{major_version}");
        // SAFETY: each function has the type of its declaration in `ucol.h`, `ustring.h` or `uversion.h`. A version
        // has 4 bytes, and its string at most 20.
        unsafe {
            let open: unsafe extern "C" fn(*const c_char, *mut i32) -> UCollator =
                find_function(&library, &get_name("ucol_open"))?;
            let get_version: unsafe extern "C" fn(UCollator, *mut u8) =
                find_function(&library, &get_name("ucol_getVersion"))?;
            let format_version: unsafe extern "C" fn(*const u8, *mut c_char) =
                find_function(&library, &get_name("u_versionToString"))?;
            let mut status = 0;
            let collator = open(locale.as_ptr(), &mut status);
            if status > 0 {
                return Err(format!("ICU {major_version} cannot open locale \"{locale_name}\": error {status}"));
            }
            let get_attribute: unsafe extern "C" fn(UCollator, i32, *mut i32) -> i32 =
                find_function(&library, &get_name("ucol_getAttribute"))?;
            for (attribute, value, behavior) in INCONSISTENT_ATTRIBUTES {
                if get_attribute(collator, attribute, &mut status) == value {
                    return Err(format!(
                        "locale \"{locale_name}\" {behavior}, where ICU's comparison and its sort keys disagree; \
                         use a locale such as \"und-x-icu\""
                    ));
                }
            }
            let (mut version, mut version_text) = ([0; 4], [0; 20]);
            get_version(collator, version.as_mut_ptr());
            format_version(version.as_ptr(), version_text.as_mut_ptr());
            Ok(Self {
                version: CStr::from_ptr(version_text.as_ptr()).to_string_lossy().into_owned(),
                locale,
                collator,
                strcoll_utf8: find_function(&library, &get_name("ucol_strcollUTF8"))?,
                get_sort_key: find_function(&library, &get_name("ucol_getSortKey"))?,
                str_to_lower: find_function(&library, &get_name("u_strToLower"))?,
                str_to_upper: find_function(&library, &get_name("u_strToUpper"))?,
                str_to_title: find_function(&library, &get_name("u_strToTitle"))?,
                _library: library,
            })
        }
    }

    /// Agrees with [`Self::append_key`], because a range index and its filter must select the same rows.
    ///
    /// ICU's comparison skips a common prefix, and for some rare combining marks splits a contraction by doing so. It
    /// is therefore used only for text without such marks.
    pub fn compare_text(&self, left: &[u8], right: &[u8]) -> Ordering {
        if left.iter().chain(right).any(|&byte| byte >= FIRST_COMBINING_MARK_LEAD_BYTE) {
            let (mut left_key, mut right_key) = (Vec::new(), Vec::new());
            self.append_key(&mut left_key, decode_utf8(left));
            self.append_key(&mut right_key, decode_utf8(right));
            return left_key.cmp(&right_key);
        }
        let (left_length, right_length, mut status) = (get_length(left), get_length(right), 0);
        // SAFETY: each pointer is passed with its length.
        let result = unsafe {
            (self.strcoll_utf8)(self.collator, left.as_ptr(), left_length, right.as_ptr(), right_length, &mut status)
        };
        assert!(status <= 0, "ucol_strcollUTF8 failed with error {status}");
        result.cmp(&0)
    }

    /// Appends ICU's sort key, whose only zero byte is its last.
    pub fn append_key(&self, output: &mut Vec<u8>, text: &str) {
        let source: SmallVec<[u16; 128]> = text.encode_utf16().collect();
        let start = output.len();
        let mut capacity = 2 * source.len() + 16;
        loop {
            output.resize(start + capacity, 0);
            let key = &mut output[start..];
            // SAFETY: each pointer is passed with its length.
            let length = unsafe {
                (self.get_sort_key)(
                    self.collator,
                    source.as_ptr(),
                    get_length(&source),
                    key.as_mut_ptr(),
                    get_length(key),
                )
            };
            assert!(length > 0, "ucol_getSortKey failed for a string of {} bytes", text.len());
            if length as usize <= capacity {
                return output.truncate(start + length as usize);
            }
            capacity = length as usize;
        }
    }

    pub fn convert_case(&self, conversion: CaseConversion, text: &str) -> String {
        let source: Vec<u16> = text.encode_utf16().collect();
        let mut result = vec![0; source.len() + 1];
        loop {
            let (target, capacity, mut status) = (result.as_mut_ptr(), get_length(&result), 0);
            let (text, length, locale) = (source.as_ptr(), get_length(&source), self.locale.as_ptr());
            // SAFETY: each pointer is passed with its length. A null iterator selects the locale's word boundaries.
            let result_length = unsafe {
                match conversion {
                    CaseConversion::Lower => (self.str_to_lower)(target, capacity, text, length, locale, &mut status),
                    CaseConversion::Upper => (self.str_to_upper)(target, capacity, text, length, locale, &mut status),
                    CaseConversion::InitCap => {
                        (self.str_to_title)(target, capacity, text, length, std::ptr::null_mut(), locale, &mut status)
                    }
                }
            };
            result.resize(result_length as usize, 0);
            if status != U_BUFFER_OVERFLOW_ERROR {
                assert!(status <= 0, "ICU's {conversion:?} conversion failed with error {status}");
                return String::from_utf16_lossy(&result);
            }
        }
    }
}

fn get_length<T>(buffer: &[T]) -> i32 {
    buffer.len().try_into().expect("values are limited to VALUE_BYTES_MAX")
}
