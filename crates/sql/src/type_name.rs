//! Type names in column definitions and casts.

use std::collections::BTreeMap;

use livejoin_data::{DataType, Schema};
use sqlparser::tokenizer::Token;

use crate::error::{Result, SqlError};
use crate::tokens::Cursor;

/// Enums and domains by name.
pub(crate) type UserTypes = BTreeMap<String, DataType>;

/// Returns the enums that columns of `schema` use.
pub(crate) fn collect_enum_types(schema: &Schema) -> UserTypes {
    let columns = schema.tables.iter().flat_map(|table| table.list_columns());
    let types = columns.map(|(_, column)| column.data_type.get_element_type().unwrap_or(&column.data_type));
    let enums = types.filter(|data_type| matches!(data_type, DataType::Enum(_)));
    enums.map(|data_type| (data_type.to_string(), data_type.clone())).collect()
}

pub(crate) fn read_type_name(cursor: &mut Cursor<'_>, user_types: &UserTypes) -> Result<DataType> {
    let location = cursor.get_location();
    let mut name = cursor.read_qualified_name()?;
    let mut modifiers = Vec::new();
    for suffix in ["precision", "varying", "with time zone", "without time zone"] {
        if cursor.consume_keywords(suffix) {
            name = format!("{name} {suffix}");
        }
        if suffix == "varying" && cursor.peek_token() == &Token::LParen {
            modifiers = cursor.read_list()?.into_iter().filter_map(parse_modifier).collect();
        }
    }
    let mut data_type = match user_types.get(&name) {
        Some(data_type) => data_type.clone(),
        None => DataType::from_name(&name, &modifiers).map_err(|error| SqlError::new(location, error))?,
    };
    if cursor.consume_keywords("array") {
        data_type = data_type.into_array();
    }
    while cursor.consume_token(&Token::LBracket) {
        cursor.read_until(|cursor| cursor.peek_token() == &Token::RBracket);
        cursor.read_token();
        data_type = data_type.into_array();
    }
    Ok(data_type)
}

/// Maps a modifier that is not an integer to a value that no type accepts.
fn parse_modifier(element: Cursor<'_>) -> Option<i64> {
    let text: String = element.tokens.iter().map(|token| token.token.to_string()).collect();
    (!text.is_empty()).then(|| text.parse().unwrap_or(i64::MIN))
}
