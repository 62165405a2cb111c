//! The names that `schema.sql` declares, under the search path that it sets.

use livejoin_data::{DEFAULT_SCHEMA_NAME, DataType, Names, ObjectName, Schema};
use sqlparser::tokenizer::Token;

use crate::error::{Result, bail};
use crate::tokens::{Cursor, join_name};

#[derive(Default)]
pub(super) struct DeclaredNames {
    pub names: Names,
    /// Empty until `SET search_path`. `public` is searched last, since `pg_dump` omits it.
    search_path: Vec<String>,
    /// The stored tables that the file declares. Each keeps its key, wherever its declaration is.
    stored_tables: Vec<ObjectName>,
}

impl DeclaredNames {
    /// Returns the names with which the file must be read again, if a table of `previous` did not get its stored key.
    pub fn reserve_stored_keys(&self, previous: &Schema) -> Option<Self> {
        let mut stored_tables = Vec::new();
        let mut has_changed_key = false;
        for table in &previous.tables {
            let stored_name = previous.names.iter().flat_map(|names| &names.tables).find(|it| it.key == table.name);
            let (schema_name, name) = match stored_name {
                Some(object) => (object.get_schema_name(), object.name.as_str()),
                None => table.name.split_once('.').unwrap_or((DEFAULT_SCHEMA_NAME, &table.name)),
            };
            if let Some(declared) = self.names.find_table(&[schema_name.to_owned(), name.to_owned()]) {
                has_changed_key |= declared.key != table.name;
                stored_tables.push(ObjectName { key: table.name.clone(), ..declared.clone() });
            }
        }
        has_changed_key.then(|| Self { stored_tables, ..Self::default() })
    }

    /// Applies the list of schemas that follows `SET search_path TO`, and returns the previous one.
    pub fn set_search_path(&mut self, mut cursor: Cursor<'_>) -> Result<Vec<String>> {
        let mut search_path = Vec::new();
        for mut element in cursor.read_elements() {
            match element.peek_token() {
                Token::SingleQuotedString(name) => search_path.push(name.clone()),
                _ if element.consume_keywords("default") => {}
                _ => search_path.push(element.read_identifier()?),
            }
        }
        search_path.retain(|name| !["", "$user", "pg_catalog", "pg_temp"].contains(&name.as_str()));
        Ok(self.replace_search_path(search_path))
    }

    pub fn replace_search_path(&mut self, search_path: Vec<String>) -> Vec<String> {
        let previous_path = std::mem::replace(&mut self.search_path, search_path);
        self.update_visibility(|_| true);
        previous_path
    }

    /// Reads the name of a new table, which has its key. A repeated declaration returns the same key.
    pub fn declare_table(&mut self, cursor: &mut Cursor<'_>) -> Result<ObjectName> {
        let table = declare_object(&mut self.names.tables, &self.stored_tables, &self.search_path, cursor)?;
        self.update_visibility(|name| name == table.name);
        Ok(table)
    }

    /// Reads the name of a new enum or domain, and returns its key.
    pub fn declare_type(&mut self, cursor: &mut Cursor<'_>) -> Result<String> {
        let data_type = declare_object(&mut self.names.types, &[], &self.search_path, cursor)?;
        self.update_visibility(|name| name == data_type.name);
        Ok(data_type.key)
    }

    /// Reads the name of a new view or function.
    pub fn read_new_name(&self, cursor: &mut Cursor<'_>) -> Result<ObjectName> {
        let name = declare_object(&mut Vec::new(), &[], &self.search_path, cursor)?;
        let is_visible = self.list_searched_schemas().contains(&name.get_schema_name());
        Ok(ObjectName { is_visible, schema: Some(name.get_schema_name().to_owned()), ..name })
    }

    pub fn list_searched_schemas(&self) -> Vec<&str> {
        self.search_path.iter().map(String::as_str).chain([DEFAULT_SCHEMA_NAME]).collect()
    }

    /// Returns the key of the table that `parts` refers to, or else `parts` as text.
    pub fn resolve_table(&self, parts: &[String]) -> String {
        self.names.find_table(parts).map_or_else(|| parts.join("."), |table| table.key.clone())
    }

    fn update_visibility(&mut self, is_affected: impl Fn(&str) -> bool) {
        let schema_names = Vec::from_iter(self.search_path.iter().map(String::as_str).chain([DEFAULT_SCHEMA_NAME]));
        for objects in [&mut self.names.tables, &mut self.names.types] {
            for index in 0..objects.len() {
                if is_affected(&objects[index].name) {
                    objects[index].is_visible =
                        find_visible_index(objects, &objects[index].name, &schema_names) == Some(index);
                }
            }
        }
        // `pg_catalog` is searched first. A serial type is only a shorthand in column definitions.
        for data_type in self.names.types.iter_mut().filter(|data_type| is_affected(&data_type.name)) {
            data_type.is_visible &=
                data_type.name.contains("serial") || DataType::from_name(&data_type.name, &[]).is_err();
        }
    }
}

fn find_visible_index(objects: &[ObjectName], name: &str, schema_names: &[&str]) -> Option<usize> {
    schema_names.iter().find_map(|schema_name| {
        objects.iter().position(|object| object.name == name && object.get_schema_name() == *schema_name)
    })
}

/// Stored rows are matched to tables by key. A new key is the name as it is written, without `public`, unless it is taken.
fn declare_object(
    objects: &mut Vec<ObjectName>,
    stored_objects: &[ObjectName],
    search_path: &[String],
    cursor: &mut Cursor<'_>,
) -> Result<ObjectName> {
    let location = cursor.get_location();
    let parts = cursor.read_name_parts()?;
    let (schema, name) = match parts.as_slice() {
        [name] => (search_path.first(), name),
        [schema, name] | [_, schema, name] => (Some(schema), name),
        _ => bail!(location, "a name has at most 3 parts, not {}", parts.len()),
    };
    let mut object =
        ObjectName { schema: schema.cloned(), name: name.clone(), is_visible: false, key: join_name(&parts) };
    let qualified_parts = [object.get_schema_name().to_owned(), name.clone()];
    if let Some(declared) = objects.iter().find(|other| other.is_named(&qualified_parts)) {
        return Ok(declared.clone());
    }
    if let Some(stored) = stored_objects.iter().find(|stored| stored.is_named(&qualified_parts)) {
        object.key.clone_from(&stored.key);
    } else if objects.iter().chain(stored_objects).any(|other| other.key == object.key) {
        object.key = format!("{:?}.{name:?}", object.get_schema_name());
    }
    objects.push(object.clone());
    Ok(object)
}
