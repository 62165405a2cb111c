//! Type names in column definitions and casts.

use std::collections::BTreeMap;

use livejoin_data::{DEFAULT_SCHEMA_NAME, DataType, ObjectName, Schema, truncate_name};
use sqlparser::tokenizer::Token;

use crate::error::{Result, SqlError};
use crate::tokens::{Cursor, tokenize_without_whitespace};

/// Enums and domains, under each name that refers to them.
pub(crate) type UserTypes = BTreeMap<String, DataType>;

/// Returns the enums that columns of `schema` use.
pub(crate) fn collect_enum_types(schema: &Schema) -> UserTypes {
    let columns = schema.tables.iter().flat_map(|table| table.list_columns());
    let types = columns.map(|(_, column)| column.data_type.get_element_type().unwrap_or(&column.data_type));
    let enums = types.filter(|data_type| matches!(data_type, DataType::Enum(_)));
    let mut types_by_key: BTreeMap<_, _> = enums.map(|data_type| (data_type.to_string(), data_type.clone())).collect();
    if let Some(names) = &schema.names {
        return index_user_types(&names.types, &types_by_key);
    }
    let qualified_types = types_by_key.clone().into_iter();
    types_by_key.extend(qualified_types.map(|(key, data_type)| (format!("{DEFAULT_SCHEMA_NAME}.{key}"), data_type)));
    types_by_key
}

pub(crate) fn index_user_types(names: &[ObjectName], types_by_key: &BTreeMap<String, DataType>) -> UserTypes {
    let mut user_types = UserTypes::new();
    for object in names {
        let Some(data_type) = types_by_key.get(&object.key) else { continue };
        user_types.insert(format!("{}.{}", object.get_schema_name(), object.name), data_type.clone());
        user_types.extend(object.is_visible.then(|| (object.name.clone(), data_type.clone())));
    }
    user_types
}

pub(crate) fn parse_type_name(text: &str, user_types: &UserTypes) -> Result<DataType> {
    let tokens = tokenize_without_whitespace(text)?;
    let mut cursor = Cursor::new(&tokens);
    let data_type = read_type_name(&mut cursor, user_types)?;
    cursor.expect_end("the end of the type name").map(|()| data_type)
}

pub(crate) fn read_type_name(cursor: &mut Cursor<'_>, user_types: &UserTypes) -> Result<DataType> {
    let location = cursor.get_location();
    let parts = cursor.read_name_parts()?;
    let mut name = parts.join(".");
    let truncated_name = Vec::from_iter(parts.iter().map(|part| truncate_name(part))).join(".");
    let is_truncated = truncated_name != name;
    let mut modifiers = Vec::new();
    for suffix in ["precision", "varying", "with time zone", "without time zone"] {
        if cursor.consume_keywords(suffix) {
            name = format!("{name} {suffix}");
        }
        if suffix == "varying" && cursor.peek_token() == &Token::LParen {
            modifiers = cursor.read_list()?.into_iter().filter_map(parse_modifier).collect();
        }
    }
    let mut data_type = match user_types.get(&name).or(user_types.get(&truncated_name).filter(|_| is_truncated)) {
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
