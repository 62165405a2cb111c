//! Applies the database's settings to a whole statement.

use livejoin_data::{SessionSettings, Setting, SettingsBinder, TypeError};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::attach_location;
use crate::error::Result;
use crate::relation::{Block, Item};
use crate::tokens::{fold_identifier, get_string_value};

/// Binds the implicit casts that were added to expressions after those were bound, as by `UNION`, `USING` and `IN`.
pub(super) fn bind_block_settings(block: &mut Block, binder: &mut SettingsBinder) -> Result<(), TypeError> {
    block.predicates.iter_mut().try_for_each(|predicate| binder.bind_expression(predicate))?;
    for item in &mut block.items {
        if let Item::Map(_, expression) | Item::Left { gate: Some(expression), .. } = item {
            binder.bind_expression(expression)?;
        }
        if let Item::Reduce(reduce) = item {
            let mut filters = reduce.aggregates.iter_mut().flat_map(|aggregate| &mut aggregate.filter);
            filters.try_for_each(|filter| binder.bind_expression(filter))?;
        }
        item.list_inputs_mut().into_iter().try_for_each(|input| bind_block_settings(input, binder))?;
    }
    Ok(())
}

/// Refuses the syntax whose meaning a compatibility setting changes.
pub(super) fn check_syntax_settings(tokens: &[TokenWithSpan], settings: &SessionSettings) -> Result<()> {
    for (index, TokenWithSpan { token, span }) in tokens.iter().enumerate() {
        let check =
            |setting, construct| settings.check_setting(setting, construct).map_err(attach_location(span.start));
        let text = get_string_value(token).unwrap_or_default();
        if text.trim_start().starts_with('{') && text.to_ascii_lowercase().contains("null") {
            check(Setting::ArrayNulls, "NULL in an array literal")?;
        }
        match token {
            Token::SingleQuotedString(text) if text.contains('\\') => {
                check(Setting::StandardConformingStrings, "a backslash in a string literal")?;
            }
            Token::Eq
                if starts_with_null(tokens[index + 1..].iter()) || starts_with_null(tokens[..index].iter().rev()) =>
            {
                check(Setting::TransformNullEquals, "= NULL")?;
            }
            _ => {}
        }
    }
    Ok(())
}

fn starts_with_null<'a>(tokens: impl Iterator<Item = &'a TokenWithSpan>) -> bool {
    let first = tokens.map(|token| &token.token).find(|token| !matches!(token, Token::LParen | Token::RParen));
    matches!(first, Some(Token::Word(word)) if fold_identifier(&word.value, word.quote_style) == "null")
}
