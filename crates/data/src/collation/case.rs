//! `lower`, `upper` and `initcap` under each provider.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::glibc::GlibcLocale;
use super::icu::IcuLocale;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CaseConversion {
    Lower,
    Upper,
    InitCap,
}

pub(super) enum CaseMapping {
    Ascii,
    Glibc(Arc<GlibcLocale>),
    Icu(Arc<IcuLocale>),
    /// Does not define `initcap`.
    Tables {
        lowercase: CaseTable,
        uppercase: CaseTable,
    },
}

pub(super) struct CaseTable(BTreeMap<char, char>);

impl CaseTable {
    pub fn parse(pairs: &str) -> Self {
        Self(pairs.chars().step_by(2).zip(pairs.chars().skip(1).step_by(2)).collect())
    }

    fn map_text(&self, text: &str) -> String {
        text.chars().map(|character| self.0.get(&character).copied().unwrap_or(character)).collect()
    }
}

impl CaseMapping {
    pub fn convert_case(&self, conversion: CaseConversion, text: &str) -> String {
        use CaseConversion::*;
        match (self, conversion) {
            (Self::Ascii, Lower) => text.to_ascii_lowercase(),
            (Self::Ascii, Upper) => text.to_ascii_uppercase(),
            (Self::Ascii, InitCap) => capitalize_words(
                text,
                |it| it.to_ascii_lowercase(),
                |it| it.to_ascii_uppercase(),
                |it| it.is_ascii_alphanumeric(),
            ),
            (Self::Glibc(locale), Lower) => text.chars().map(|it| locale.convert_to_lowercase(it)).collect(),
            (Self::Glibc(locale), Upper) => text.chars().map(|it| locale.convert_to_uppercase(it)).collect(),
            (Self::Glibc(locale), InitCap) => capitalize_words(
                text,
                |it| locale.convert_to_lowercase(it),
                |it| locale.convert_to_uppercase(it),
                |it| locale.is_alphanumeric(it),
            ),
            (Self::Icu(locale), _) => locale.convert_case(conversion, text),
            (Self::Tables { lowercase, .. }, Lower) => lowercase.map_text(text),
            (Self::Tables { uppercase, .. }, Upper) => uppercase.map_text(text),
            (Self::Tables { .. }, InitCap) => panic!("initcap is not defined by case tables"),
        }
    }
}

fn capitalize_words(
    text: &str,
    convert_to_lowercase: impl Fn(char) -> char,
    convert_to_uppercase: impl Fn(char) -> char,
    is_alphanumeric: impl Fn(char) -> bool,
) -> String {
    let mut is_inside_word = false;
    let convert_character = |character| {
        let result = if is_inside_word { convert_to_lowercase(character) } else { convert_to_uppercase(character) };
        is_inside_word = is_alphanumeric(result);
        result
    };
    text.chars().map(convert_character).collect()
}
