//! Reads the views, functions and policies of `schema.sql`. Their bodies are parsed only where a query uses them.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{
    BUILTIN_SCHEMA_NAME, ColumnAddition, Definitions, FunctionDefinition, ObjectName, Policy, RelationProblem,
    Restriction, Subscriber, ViewDefinition, is_builtin_function, truncate_name,
};
use sqlparser::tokenizer::{Location, Token};

use super::bindings::{Binding, Changes, accepts_argument_count};
use super::functions::{apply_options, read_function};
use super::objects::{NameScope, ObjectId, ObjectKind};
use super::privileges::Privileges;
use super::roles::{OWNER_ROLE, PUBLIC_ROLE, Roles, read_switch};
use super::skipped::Effect;
use super::text::DefinitionText;
use crate::error::{Result, SqlError, bail};
use crate::tokens::{Cursor, format_tokens, is_parsed_body, tokenize_without_whitespace};

/// Supabase creates these with default privileges, so a file that mentions no privilege relies on those.
const SUPABASE_ROLES: &[&str] = &["anon", "authenticated", "service_role"];
/// The schemas whose relations those default privileges cover.
const SUPABASE_RELATION_SCHEMAS: &[&str] = &["public", "storage"];
/// The schemas on which Supabase grants `USAGE` to those roles.
const SUPABASE_USABLE_SCHEMAS: &[&str] = &["public", "storage", "auth", "extensions"];

struct Declared<T> {
    definition: T,
    binding: Binding,
}

struct DeclaredPolicy {
    table: ObjectId,
    is_for_select: bool,
    roles: Vec<String>,
    policy: Policy,
}

#[derive(Default)]
pub(super) struct DeclaredDefinitions {
    /// Any `owner` of a view or function stands for the one that it has at the end of the file.
    views: BTreeMap<ObjectId, Declared<ViewDefinition>>,
    functions: BTreeMap<ObjectId, Declared<FunctionDefinition>>,
    policies: Vec<Declared<DeclaredPolicy>>,
    /// Those of the replaced views, by their index in the column additions.
    replaced_bindings: BTreeMap<usize, Binding>,
    /// The tables with row level security, and those whose policies apply to their owner too.
    secured_tables: BTreeSet<ObjectId>,
    forced_tables: BTreeSet<ObjectId>,
    pub changes: Changes,
    pub roles: Roles,
    pub privileges: Privileges,
    /// The statements that may restrict a role and were not applied. They matter only with a subscriber role.
    pub access_errors: Vec<SqlError>,
}

/// Returns the words of `text`, each with whether a schema or a table precedes it.
fn list_words(text: &str) -> BTreeSet<(String, bool)> {
    let tokens = tokenize_without_whitespace(text).unwrap_or_default();
    let read_word = |index: usize| {
        let is_qualified = index > 0 && tokens[index - 1].token == Token::Period;
        Some((truncate_name(&Cursor::new(&tokens[index..]).read_identifier().ok()?).to_owned(), is_qualified))
    };
    (0..tokens.len()).filter_map(read_word).collect()
}

/// Reads the options of a view, and returns the value of `security_invoker`. In `RESET`, an option has `is_default_set` false.
fn read_invoker_option(cursor: &mut Cursor<'_>, is_default_set: bool) -> Result<Option<bool>> {
    let mut is_invoker = None;
    for mut option in cursor.read_list()? {
        let location = option.get_location();
        if option.read_identifier()? != "security_invoker" {
            continue;
        }
        option.consume_token(&Token::Eq);
        let value = format_tokens(option.tokens).to_lowercase();
        is_invoker = Some(match value.trim_matches(['\'', '"']) {
            "" => is_default_set,
            text if ["on", "1"].contains(&text) || "true".starts_with(text) || "yes".starts_with(text) => true,
            text if ["of", "off", "0"].contains(&text) || "false".starts_with(text) || "no".starts_with(text) => false,
            _ => bail!(location, "option security_invoker needs a boolean value, not {value}"),
        });
    }
    Ok(is_invoker)
}

impl DeclaredPolicy {
    fn read_clauses(&mut self, mut cursor: Cursor<'_>, roles: &Roles) -> Result<()> {
        if cursor.consume_keywords("rename to") {
            self.policy.name = truncate_name(&cursor.read_identifier()?).to_owned();
        }
        if cursor.consume_keywords("to") {
            self.roles = roles.read_roles(&mut cursor)?;
        }
        if cursor.consume_keywords("using") {
            self.policy.condition = format_tokens(cursor.read_until(|it| it.starts_with_any(&["with check"])).tokens);
        }
        if cursor.consume_keywords("with check") {
            cursor.read_list()?;
        }
        cursor.expect_end("USING, WITH CHECK or \";\"")
    }
}

impl DeclaredDefinitions {
    /// Returns whether the statement concerns a definition, a role or a privilege. `cursor` is at its start.
    pub fn apply_statement(&mut self, mut cursor: Cursor<'_>, scope: NameScope<'_>) -> Result<bool> {
        let location = cursor.get_location();
        if cursor.consume_any(&["create or replace view", "create view"]) {
            self.create_view(cursor, scope)?;
        } else if cursor.consume_any(&["create or replace function", "create function"]) {
            let function = read_function(cursor, scope.names)?;
            let id = ObjectId::new_function(&function, scope.user_types);
            let binding = self.create_binding(location, &function.body, is_parsed_body(&function.body), scope);
            self.create_object(id.clone());
            self.functions.insert(id, Declared { definition: function, binding });
        } else if cursor.consume_keywords("create policy") {
            self.create_policy(cursor, scope)?;
        } else if cursor.consume_keywords("alter policy") {
            self.alter_policy(cursor, scope)?;
        } else if cursor.consume_any(&["drop policy if exists", "drop policy"]) {
            let index = self.read_policy(&mut cursor, scope)?;
            index.into_iter().for_each(|index| _ = self.policies.remove(index));
        } else {
            let result = self.apply_access_statement(cursor, scope);
            return Ok(result.map_err(|error| self.access_errors.push(error)).unwrap_or(true));
        }
        Ok(true)
    }

    /// Returns whether nothing else needs to read the statement. Its error matters only with a subscriber role.
    fn apply_access_statement(&mut self, mut cursor: Cursor<'_>, scope: NameScope<'_>) -> Result<bool> {
        let location = cursor.get_location();
        if cursor.starts_with_any(&["grant", "revoke"]) {
            let is_revocation = cursor.starts_with_any(&["revoke"]);
            let find_object = |privileges: &Privileges, kind, cursor: &mut Cursor<'_>| {
                let parts = { *cursor }.read_name_parts().unwrap_or_default();
                let object = scope.read_object(privileges.list_objects(), kind, cursor)?;
                let is_builtin = match &parts[..] {
                    [name] => is_builtin_function(name),
                    [.., schema_name, name] => schema_name == BUILTIN_SCHEMA_NAME && is_builtin_function(name),
                    [] => false,
                };
                if is_revocation && kind == ObjectKind::Function && object.is_none() && is_builtin {
                    bail!(location, "REVOKE on the built-in function {} is not supported", parts.join("."));
                }
                Ok(object)
            };
            self.privileges.apply_grant(cursor, &mut self.roles, find_object)?;
        } else if cursor.consume_keywords("alter default privileges") {
            self.privileges.alter_defaults(cursor, &self.roles)?;
        } else if cursor.consume_keywords("create schema") {
            self.create_schema(cursor)?;
        } else if cursor.consume_keywords("alter schema") {
            let schema = ObjectId::new_schema(&cursor.read_identifier()?);
            cursor.expect_keywords("owner to")?;
            self.set_owner(&schema, cursor)?;
        } else if cursor.consume_any(&["alter view if exists", "alter view"]) {
            if let Some(view) = self.read_object(ObjectKind::Relation, &mut cursor, scope)? {
                cursor.read_elements().into_iter().try_for_each(|action| self.alter_view(&view, action))?;
            }
        } else if cursor.consume_any(&["alter function", "alter routine"]) {
            self.alter_function(cursor, scope)?;
        } else if cursor.consume_keywords("drop view") {
            self.drop_objects(ObjectKind::Relation, cursor, scope)?;
        } else if cursor.consume_any(&["drop function", "drop routine"]) {
            self.drop_objects(ObjectKind::Function, cursor, scope)?;
        } else if cursor.consume_keywords("drop schema") {
            self.drop_objects(ObjectKind::Schema, cursor, scope)?;
        } else if cursor.starts_with_any(&["drop owned", "reassign owned", "create or replace recursive view"]) {
            bail!(location, "this statement is not supported; edit the definitions that it changes");
        } else if cursor.starts_with_any(&["create rule", "create or replace rule"]) && cursor.has_keywords("on select")
        {
            bail!(location, "a rule for SELECT is not supported; write CREATE OR REPLACE VIEW");
        } else if cursor.starts_with_any(&["select"]) {
            return self.check_selection(cursor).map(|()| false);
        } else {
            return self.roles.apply_statement(cursor);
        }
        Ok(true)
    }

    pub fn create_object(&mut self, object: ObjectId) {
        self.privileges.create_object(object, self.roles.get_current_role(), &self.roles);
    }

    pub fn read_object(
        &self,
        kind: ObjectKind,
        cursor: &mut Cursor<'_>,
        scope: NameScope<'_>,
    ) -> Result<Option<ObjectId>> {
        scope.read_object(self.privileges.list_objects(), kind, cursor)
    }

    fn create_binding(&self, location: Location, text: &str, is_parsed: bool, scope: NameScope<'_>) -> Binding {
        let text = DefinitionText::new(text);
        let (mut objects, mut types, mut overloads) = (Vec::new(), Vec::new(), BTreeSet::new());
        for name in text.list_unqualified_names().into_iter().filter(|_| is_parsed) {
            let kinds = [ObjectKind::Relation, ObjectKind::Function];
            objects.extend(kinds.into_iter().filter_map(|kind| self.find_visible(kind, &name, scope).cloned()));
            types.extend(scope.user_types.get(&name).map(|data_type| (name, data_type.clone())));
        }
        for (parts, argument_count) in text.list_calls().into_iter().filter(|_| is_parsed) {
            let named = scope.list_named(self.functions.keys(), ObjectKind::Function, &parts).into_iter();
            let candidates = named.filter(|id| accepts_argument_count(&self.functions[*id].definition, argument_count));
            overloads.extend(candidates.map(|id| (parts.clone(), argument_count, id.clone())));
        }
        Binding {
            location,
            text,
            is_parsed,
            addition_count: self.changes.column_additions.len(),
            objects,
            types,
            overloads,
        }
    }

    fn find_visible(&self, kind: ObjectKind, name: &str, scope: NameScope<'_>) -> Option<&ObjectId> {
        scope.list_named(self.privileges.list_objects(), kind, &[name.to_owned()]).first().copied()
    }

    /// `cursor` is after `OWNER TO`.
    fn set_owner(&mut self, object: &ObjectId, mut cursor: Cursor<'_>) -> Result<()> {
        self.privileges.set_owner(object, self.roles.read_role(&mut cursor)?);
        cursor.expect_end("\";\"")
    }

    fn create_schema(&mut self, mut cursor: Cursor<'_>) -> Result<()> {
        cursor.consume_keywords("if not exists");
        let name = if cursor.starts_with_any(&["authorization"]) { None } else { Some(cursor.read_identifier()?) };
        let owner = match cursor.consume_keywords("authorization") {
            true => self.roles.read_role(&mut cursor)?,
            false => self.roles.get_current_role().to_owned(),
        };
        self.privileges.create_object(ObjectId::new_schema(name.as_ref().unwrap_or(&owner)), &owner, &self.roles);
        cursor.expect_end("\";\"")
    }

    /// A skipped `SELECT` must not run a function that can change the schema or the session.
    fn check_selection(&self, cursor: Cursor<'_>) -> Result<()> {
        let text = format_tokens(cursor.tokens);
        let has_effect = |(word, _): &(String, bool)| match word.as_str() {
            // `pg_dump` empties the search path, and qualifies every name.
            "set_config" => text.matches("'search_path', '',").count() != text.to_lowercase().matches(word).count(),
            _ => self.functions.keys().any(|function| function.name == *word),
        };
        match list_words(&text).into_iter().find(has_effect) {
            Some((name, _)) => {
                bail!(cursor.get_location(), "function {name} is not run; write its effect as statements")
            }
            None => Ok(()),
        }
    }

    fn create_view(&mut self, mut cursor: Cursor<'_>, scope: NameScope<'_>) -> Result<()> {
        let (location, name) = (cursor.get_location(), scope.names.read_new_name(&mut cursor)?);
        let mut columns = if cursor.peek_token() == &Token::LParen { cursor.read_list()? } else { Vec::new() };
        let column_names = columns.iter_mut().map(Cursor::read_identifier).collect::<Result<_>>()?;
        let is_invoker = cursor.consume_keywords("with") && read_invoker_option(&mut cursor, true)? == Some(true);
        cursor.consume_keywords("as");
        let check_options = ["with check option", "with local check option", "with cascaded check option"];
        let query = format_tokens(cursor.read_until(|rest| rest.starts_with_any(&check_options)).tokens);
        cursor.consume_any(&check_options);
        self.access_errors.extend(cursor.expect_end("\";\"").err());
        let (id, binding) = (ObjectId::new_relation(&name), self.create_binding(location, &query, true, scope));
        let definition = ViewDefinition {
            name,
            column_names,
            query,
            owner: (!is_invoker).then(|| OWNER_ROLE.to_owned()),
            later_addition_count: 0,
        };
        self.create_object(id.clone());
        if let Some(previous) = self.views.insert(id, Declared { definition, binding }) {
            self.replaced_bindings.insert(self.changes.column_additions.len(), previous.binding);
            self.changes.column_additions.push(ColumnAddition::View(previous.definition));
        }
        Ok(())
    }

    /// Applies one action of `ALTER VIEW`. After one that is not understood, the view does not exist.
    fn alter_view(&mut self, view: &ObjectId, mut action: Cursor<'_>) -> Result<()> {
        if action.consume_keywords("owner to") {
            return self.set_owner(view, action);
        }
        let Some(Declared { definition, .. }) = self.views.get_mut(view) else { return Ok(()) };
        if !action.starts_with_any(&["set schema"])
            && let Some(is_set) = read_switch(&mut action, "set", "reset")
        {
            let is_invoker = read_invoker_option(&mut action, is_set)?.unwrap_or(definition.owner.is_none());
            definition.owner = (!is_invoker).then(|| OWNER_ROLE.to_owned());
            return action.expect_end("\",\" or \";\"");
        } else if !action.starts_with_any(&["alter"]) {
            self.views.remove(view);
            bail!(action.get_location(), "this change of view \"{}\" is not supported; edit its definition", view.name);
        }
        Ok(())
    }

    /// Applies what `action` of `ALTER TABLE` changes for the readers of `relation`, which may be a view.
    pub fn alter_relation(&mut self, relation: &ObjectId, mut action: Cursor<'_>) {
        let update_set = |set: &mut BTreeSet<ObjectId>, is_member: bool| {
            _ = if is_member { set.insert(relation.clone()) } else { set.remove(relation) }
        };
        if self.views.contains_key(relation) || action.starts_with_any(&["owner to"]) {
            let result = self.alter_view(relation, action);
            self.access_errors.extend(result.err());
        } else if let Some(is_set) = read_switch(&mut action, "enable row level security", "disable row level security")
        {
            update_set(&mut self.secured_tables, is_set);
            self.access_errors.extend(action.expect_end("\",\" or \";\"").err());
        } else if let Some(is_set) = read_switch(&mut action, "force row level security", "no force row level security")
        {
            update_set(&mut self.forced_tables, is_set);
            self.access_errors.extend(action.expect_end("\",\" or \";\"").err());
        }
    }

    /// Reads the name of a table that a statement restricts. It may be missing only if the file has nothing of its schema.
    pub fn read_restricted_table(&mut self, cursor: &mut Cursor<'_>, scope: NameScope<'_>) -> Result<Option<ObjectId>> {
        let (location, parts) = (cursor.get_location(), { *cursor }.read_name_parts()?);
        let table = self.read_object(ObjectKind::Relation, cursor, scope)?;
        let is_in_schema =
            |it: &ObjectId| it.kind == ObjectKind::Relation && parts.iter().rev().nth(1) == Some(&it.schema_name);
        if table.is_none() && (parts.len() == 1 || self.privileges.list_objects().any(is_in_schema)) {
            self.access_errors.push(SqlError::new(location, format!("table \"{}\" does not exist", parts.join("."))));
        }
        Ok(table)
    }

    fn alter_function(&mut self, mut cursor: Cursor<'_>, scope: NameScope<'_>) -> Result<()> {
        let Some(id) = self.read_object(ObjectKind::Function, &mut cursor, scope)? else { return Ok(()) };
        if cursor.consume_keywords("owner to") {
            return self.set_owner(&id, cursor);
        }
        let function = &mut self.functions.get_mut(&id).expect("it has privileges").definition;
        if cursor.starts_with_any(&["rename to", "set schema"]) {
            function.problem = Some("schema.sql alters it; edit its definition instead".to_owned());
            bail!(
                cursor.get_location(),
                "moving or renaming function {} is not supported; edit its definition",
                id.name
            );
        }
        apply_options(cursor, function, scope.names)
    }

    /// `cursor` is after `DROP` and the kind.
    fn drop_objects(&mut self, kind: ObjectKind, mut cursor: Cursor<'_>, scope: NameScope<'_>) -> Result<()> {
        cursor.consume_keywords("if exists");
        let (location, mut objects) = (cursor.get_location(), Vec::new());
        objects.extend(self.read_object(kind, &mut cursor, scope)?);
        while cursor.consume_token(&Token::Comma) {
            objects.extend(self.read_object(kind, &mut cursor, scope)?);
        }
        for object in &objects {
            self.views.remove(object);
            self.functions.remove(object);
            self.privileges.drop_object(object);
        }
        if read_switch(&mut cursor, "cascade", "restrict") == Some(true)
            && let Some(object) = objects.iter().find(|object| self.may_have_dependents(object))
        {
            bail!(
                location,
                "DROP with CASCADE is not supported while a definition uses \"{}\"; drop that first",
                object.name
            );
        }
        cursor.expect_end("\";\"")
    }

    fn may_have_dependents(&self, object: &ObjectId) -> bool {
        if object.kind == ObjectKind::Schema {
            return self.privileges.list_objects().any(|other| other.schema_name == object.name);
        }
        let views = self.views.values().map(|it| &it.definition.query);
        let policies = self.policies.iter().map(|it| &it.definition.policy.condition);
        let mut texts = views.chain(policies).chain(self.functions.values().map(|it| &it.definition.body));
        texts.any(|text| list_words(text).iter().any(|(word, _)| *word == object.name))
    }

    fn create_policy(&mut self, mut cursor: Cursor<'_>, scope: NameScope<'_>) -> Result<()> {
        let (location, name) = (cursor.get_location(), truncate_name(&cursor.read_identifier()?).to_owned());
        cursor.consume_keywords("on");
        let Some(table) = self.read_restricted_table(&mut cursor, scope)? else { return Ok(()) };
        let is_restrictive = read_switch(&mut cursor, "as restrictive", "as permissive") == Some(true);
        let is_for_select = !cursor.consume_any(&["for insert", "for update", "for delete"]);
        cursor.consume_any(&["for select", "for all"]);
        let policy = Policy { name, is_restrictive, condition: String::new(), later_addition_count: 0 };
        let mut definition = DeclaredPolicy { table, is_for_select, roles: vec![PUBLIC_ROLE.to_owned()], policy };
        definition.read_clauses(cursor, &self.roles)?;
        let binding = self.create_binding(location, &definition.policy.condition, true, scope);
        self.policies.push(Declared { definition, binding });
        Ok(())
    }

    /// Reads `name ON table`, and returns the index of that policy.
    fn read_policy(&self, cursor: &mut Cursor<'_>, scope: NameScope<'_>) -> Result<Option<usize>> {
        let name = cursor.read_identifier()?;
        cursor.consume_keywords("on");
        let table = self.read_object(ObjectKind::Relation, cursor, scope)?;
        let is_named =
            |it: &DeclaredPolicy| Some(&it.table) == table.as_ref() && it.policy.name == truncate_name(&name);
        Ok(self.policies.iter().position(|it| is_named(&it.definition)))
    }

    fn alter_policy(&mut self, mut cursor: Cursor<'_>, scope: NameScope<'_>) -> Result<()> {
        let (location, name) = (cursor.get_location(), { cursor }.read_identifier()?);
        let Some(index) = self.read_policy(&mut cursor, scope)? else {
            bail!(location, "policy \"{name}\" does not exist");
        };
        self.policies[index].definition.read_clauses(cursor, &self.roles)?;
        if cursor.has_keywords("using") {
            let condition = &self.policies[index].definition.policy.condition;
            self.policies[index].binding = self.create_binding(location, condition, true, scope);
        }
        Ok(())
    }

    /// Fails if a statement that is skipped, or that follows a definition, could change what that means.
    fn check_bindings(&self, definitions: &Definitions, scope: NameScope<'_>) -> Result<()> {
        let has_owner_policy =
            self.policies.iter().any(|it| it.definition.roles.iter().any(|role| role == "pg_database_owner"));
        for statement in &self.changes.skipped_statements {
            let cause = match statement.effect {
                Effect::Unknown => "this statement is not applied, and could change access",
                Effect::DatabaseOwner if has_owner_policy => {
                    "the owner of a database is not applied, and a policy is for pg_database_owner; name the role there"
                }
                _ => continue,
            };
            bail!(statement.location, "{cause}");
        }
        let views = self.views.values().map(|it| &it.binding);
        // The binder reads neither a function with a problem nor a policy for writes.
        let bodies = self.functions.values().filter(|it| it.definition.problem.is_none()).map(|it| &it.binding);
        let policies = self.policies.iter().filter(|it| it.definition.is_for_select).map(|it| &it.binding);
        views.chain(bodies).chain(policies).try_for_each(|binding| self.check_binding(binding, definitions, scope))
    }

    /// Without a subscriber role, what fails [`Self::check_binding`] refuses only the queries that use it.
    fn add_binding_problems(&self, definitions: &mut Definitions, scope: NameScope<'_>) {
        let find_problem = |binding| {
            let error = self.check_binding(binding, definitions, scope).err()?;
            Some(format!("at line {} of schema.sql, {}", error.location.line, error.message))
        };
        let view_problems = self.views.values().zip(&definitions.views).filter_map(|(declared, view)| {
            let problem = find_problem(&declared.binding)?;
            Some(RelationProblem { relation: view.name.clone(), policy_name: None, problem })
        });
        let view_problems = Vec::from_iter(view_problems);
        let function_problems = Vec::from_iter(self.functions.values().map(|it| find_problem(&it.binding)));
        definitions.relation_problems = view_problems;
        for (function, problem) in definitions.functions.iter_mut().zip(function_problems) {
            function.problem = function.problem.take().or(problem);
        }
    }

    fn check_binding(&self, binding: &Binding, definitions: &Definitions, scope: NameScope<'_>) -> Result<()> {
        let functions = self.functions.iter().zip(&definitions.functions);
        let functions = Vec::from_iter(functions.map(|((id, it), function)| (id, function, it.binding.location)));
        let is_declared =
            |name: &str| self.privileges.list_objects().any(|it| it.kind != ObjectKind::Schema && it.name == name);
        self.changes.check_skipped_statements(binding, is_declared)?;
        binding.check_calls(&functions, &self.changes)?;
        binding.check_types(scope)?;
        for ObjectId { kind, schema_name, name, .. } in &binding.objects {
            if let Some(other) = self.find_visible(*kind, name, scope).filter(|it| it.schema_name != *schema_name) {
                bail!(
                    binding.location,
                    "here \"{name}\" is in schema \"{schema_name}\", but at the end of the file in \"{}\"; qualify it",
                    other.schema_name
                );
            }
        }
        Ok(())
    }

    /// Returns `name` as the last search path sees `object`. It keeps its visibility if that path has nothing of its name.
    fn update_visibility(&self, object: &ObjectId, name: &ObjectName, scope: NameScope<'_>) -> ObjectName {
        let mut visible =
            scope.list_named(self.privileges.list_objects(), object.kind, std::slice::from_ref(&object.name));
        visible.truncate(if object.kind == ObjectKind::Function { usize::MAX } else { 1 });
        ObjectName { is_visible: visible.contains(&object) || visible.is_empty() && name.is_visible, ..name.clone() }
    }

    /// Returns the role as which `object` reads.
    fn get_reading_owner(&self, object: &ObjectId, subscriber: Option<&Subscriber>) -> String {
        let owner = self.privileges.get_owner(object);
        match subscriber {
            Some(subscriber) if truncate_name(&subscriber.role) == owner => subscriber.role.clone(),
            Some(_) if !self.roles.is_file_owner(owner) => owner.to_owned(),
            _ => OWNER_ROLE.to_owned(),
        }
    }

    pub fn build_definitions(&self, scope: NameScope<'_>, subscriber: Option<Subscriber>) -> Result<Definitions> {
        let mut definitions = Definitions::default();
        for (index, mut addition) in self.changes.column_additions.iter().cloned().enumerate() {
            if let ColumnAddition::View(view) = &mut addition {
                view.later_addition_count = self.changes.count_later_additions(&self.replaced_bindings[&index]);
            }
            definitions.column_additions.push(addition);
        }
        for (id, Declared { definition: view, binding }) in &self.views {
            let owner = view.owner.as_ref().map(|_| self.get_reading_owner(id, subscriber.as_ref()));
            definitions.views.push(ViewDefinition {
                name: self.update_visibility(id, &view.name, scope),
                owner,
                later_addition_count: self.changes.count_later_additions(binding),
                ..view.clone()
            });
        }
        for (id, Declared { definition: function, binding }) in &self.functions {
            let owner = function.owner.as_ref().map(|_| self.get_reading_owner(id, subscriber.as_ref()));
            let name = self.update_visibility(id, &function.name, scope);
            let later_addition_count = self.changes.count_later_additions(binding);
            definitions.functions.push(FunctionDefinition { name, owner, later_addition_count, ..function.clone() });
        }
        let Some(subscriber) = subscriber else {
            self.add_binding_problems(&mut definitions, scope);
            return Ok(definitions);
        };
        self.access_errors.first().cloned().map_or_else(|| self.check_bindings(&definitions, scope), Err)?;
        let has_privileges = !SUPABASE_ROLES.contains(&subscriber.role.as_str())
            || self.privileges.has_changes
            || self.roles.get_attributes(truncate_name(&subscriber.role)).is_created;
        let owners =
            definitions.views.iter().map(|it| &it.owner).chain(definitions.functions.iter().map(|it| &it.owner));
        for role in BTreeSet::from_iter(owners.flatten().chain([&subscriber.role]).cloned()) {
            self.add_restrictions(&mut definitions, &role, has_privileges, scope);
        }
        Ok(Definitions { subscriber: Some(subscriber), ..definitions })
    }

    fn build_policy(&self, Declared { definition, binding }: &Declared<DeclaredPolicy>) -> Policy {
        Policy { later_addition_count: self.changes.count_later_additions(binding), ..definition.policy.clone() }
    }

    pub fn has_definitions(&self) -> bool {
        !(self.views.is_empty() && self.functions.is_empty() && self.policies.is_empty())
    }

    /// Returns whether a file that relies on Supabase's default privileges may use `object`. A table needs row level security,
    /// so that its policies state which rows a role reads.
    fn has_assumed_privilege(&self, object: &ObjectId) -> bool {
        match object.kind {
            ObjectKind::Schema => SUPABASE_USABLE_SCHEMAS.contains(&&*object.name),
            ObjectKind::Function => true,
            ObjectKind::Relation => {
                SUPABASE_RELATION_SCHEMAS.contains(&&*object.schema_name)
                    && (self.secured_tables.contains(object) || self.views.contains_key(object))
            }
        }
    }

    fn add_restrictions(&self, definitions: &mut Definitions, role: &str, has_privileges: bool, scope: NameScope<'_>) {
        let (groups, attributes) = (self.roles.list_groups(role), self.roles.get_attributes(truncate_name(role)));
        let is_limited = |object: &ObjectId| {
            let is_granted = !has_privileges && self.has_assumed_privilege(object);
            !is_granted && role != OWNER_ROLE && !attributes.is_superuser
        };
        let find_columns =
            |object: &ObjectId| self.privileges.find_permitted_columns(object, &groups).filter(|_| is_limited(object));
        let lacks_usage = |object: &ObjectId| find_columns(&ObjectId::new_schema(&object.schema_name)).is_some();
        for (id, function) in self.functions.keys().zip(&mut definitions.functions) {
            function.denied_roles.extend(find_columns(id).map(|_| role.to_owned()));
            function.roles_without_usage.extend(lacks_usage(id).then(|| role.to_owned()));
        }
        for relation in scope.names.names.tables.iter().chain(definitions.views.iter().map(|view| &view.name)) {
            let id = ObjectId::new_relation(relation);
            let is_owner = role == OWNER_ROLE || groups.contains(self.privileges.get_owner(&id));
            let is_exempt = attributes.is_superuser
                || attributes.bypasses_policies
                || is_owner && !self.forced_tables.contains(&id);
            let policies = self.policies.iter().filter(|Declared { definition: it, .. }| {
                it.table == id
                    && it.is_for_select
                    && !it.policy.condition.is_empty()
                    && it.roles.iter().any(|role| groups.contains(role))
            });
            let restriction = Restriction {
                role: role.to_owned(),
                relation: relation.clone(),
                lacks_schema_usage: lacks_usage(&id),
                readable_columns: find_columns(&id),
                replaced_policies: None,
                policies: (self.secured_tables.contains(&id) && !is_exempt)
                    .then(|| policies.map(|it| self.build_policy(it)).collect()),
            };
            if restriction.policies.is_some()
                || restriction.readable_columns.is_some()
                || restriction.lacks_schema_usage
            {
                definitions.restrictions.push(restriction);
            }
        }
    }
}
