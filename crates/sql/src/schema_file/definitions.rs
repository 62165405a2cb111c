//! Reads the views, functions, policies and privileges of `schema.sql`. Their bodies are parsed only where a query uses them.
//!
//! One role owns every object, and bypasses the policies of a table unless that forces them.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{
    Definitions, FunctionDefinition, FunctionParameter, ObjectName, Policy, Restriction, Subscriber, ViewDefinition,
};
use sqlparser::tokenizer::Token;

use super::names::DeclaredNames;
use crate::error::{Result, bail};
use crate::tokens::{Cursor, format_tokens, get_string_value};

const OWNER_ROLE: &str = "the owner";
const PUBLIC_ROLE: &str = "public";

#[rustfmt::skip]
const FUNCTION_OPTIONS: &[&str] = &[
    "language", "as", "return", "begin atomic", "set", "strict", "returns null", "called", "security", "external",
    "immutable", "stable", "volatile", "leakproof", "not", "parallel", "cost", "rows", "support", "transform", "window",
];

/// The second words of type names, which distinguish `double precision` from a parameter `double`.
const TYPE_CONTINUATIONS: &[&str] = &["precision", "varying", "with", "without", "array"];

/// `None` stands for all columns.
type ReadableColumns = BTreeSet<Option<String>>;

struct DeclaredPolicy {
    table_key: String,
    is_for_select: bool,
    roles: Vec<String>,
    policy: Policy,
}

#[derive(Default)]
pub(super) struct DeclaredDefinitions {
    views: Vec<ViewDefinition>,
    functions: Vec<FunctionDefinition>,
    policies: Vec<DeclaredPolicy>,
    /// The tables whose policies apply to their owner too.
    pub forced_table_keys: BTreeSet<String>,
    /// By role and relation key. Unset until a statement grants or revokes `SELECT`.
    privileges: Option<BTreeMap<(String, String), ReadableColumns>>,
    /// Pairs of a member and its group.
    memberships: BTreeSet<(String, String)>,
}

fn read_names(mut cursor: Cursor<'_>) -> Result<Vec<String>> {
    cursor.read_elements().iter_mut().map(Cursor::read_identifier).collect()
}

impl DeclaredPolicy {
    fn read_clauses(&mut self, mut cursor: Cursor<'_>) -> Result<()> {
        if cursor.consume_keywords("rename to") {
            self.policy.name = cursor.read_identifier()?;
        }
        if cursor.consume_keywords("to") {
            self.roles = read_names(cursor.read_until(|rest| rest.starts_with_any(&["using", "with check"])))?;
        }
        if cursor.consume_keywords("using") {
            self.policy.condition = format_tokens(cursor.read_until(|it| it.starts_with_any(&["with check"])).tokens);
        }
        if cursor.consume_keywords("with check") { Ok(()) } else { cursor.expect_end("USING or WITH CHECK") }
    }
}

impl DeclaredDefinitions {
    /// Returns whether the statement concerns a definition. `cursor` is at its start.
    pub fn apply_statement(&mut self, mut cursor: Cursor<'_>, names: &DeclaredNames) -> Result<bool> {
        if cursor.consume_any(&["create or replace view", "create view"]) {
            self.create_view(cursor, names)?;
        } else if cursor.consume_any(&["create or replace function", "create function"]) {
            let function = read_function(cursor, names)?;
            let list_types =
                |it: &FunctionDefinition| Vec::from_iter(it.parameters.iter().map(|it| it.type_name.clone()));
            self.functions.retain(|other| other.name != function.name || list_types(other) != list_types(&function));
            self.functions.push(function);
        } else if cursor.consume_keywords("create policy") {
            self.create_policy(cursor, names)?;
        } else if cursor.consume_any(&["drop policy if exists", "drop policy"]) {
            let name = cursor.read_identifier()?;
            cursor.consume_keywords("on");
            let table_key = names.resolve_table(&cursor.read_name_parts()?);
            self.policies.retain(|it| it.table_key != table_key || it.policy.name != name);
        } else if cursor.consume_any(&["drop view if exists", "drop view"]) {
            let names: Vec<_> =
                cursor.read_elements().iter_mut().map(Cursor::read_name_parts).collect::<Result<_>>()?;
            self.views.retain(|view| !names.iter().any(|parts| view.name.is_named(parts)));
        } else if cursor.starts_with_any(&["grant", "revoke"]) {
            self.apply_grant(cursor, names)?;
        } else if cursor.consume_keywords("alter policy") {
            self.alter_policy(cursor, names)?;
        } else if cursor.consume_any(&["alter view if exists", "alter view", "alter function", "alter routine"]) {
            let parts = cursor.read_name_parts()?;
            cursor.skip_list()?;
            if !cursor.starts_with_any(&["owner to", "alter"]) {
                self.views.retain(|view| !view.name.is_named(&parts));
                for function in self.functions.iter_mut().filter(|function| function.name.is_named(&parts)) {
                    function.problem = Some("schema.sql alters it; edit its definition instead".to_owned());
                }
            }
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn create_view(&mut self, mut cursor: Cursor<'_>, names: &DeclaredNames) -> Result<()> {
        let name = names.read_new_name(&mut cursor)?;
        let mut columns = if cursor.peek_token() == &Token::LParen { cursor.read_list()? } else { Vec::new() };
        let column_names = columns.iter_mut().map(Cursor::read_identifier).collect::<Result<_>>()?;
        let options = if cursor.consume_keywords("with") { cursor.read_list()? } else { Vec::new() };
        let is_invoker = options.into_iter().any(|mut option| {
            let is_named = option.consume_keywords("security_invoker");
            let value = format_tokens(option.tokens).to_lowercase();
            is_named && !["false", "off", "no", "0"].contains(&value.trim_matches(['=', ' ', '\'']))
        });
        cursor.consume_keywords("as");
        let query = cursor.read_until(|rest| rest.starts_with_any(&["with check", "with local", "with cascaded"]));
        let owner = (!is_invoker).then(|| OWNER_ROLE.to_owned());
        self.views.retain(|view| view.name != name);
        self.views.push(ViewDefinition { name, column_names, query: format_tokens(query.tokens), owner });
        Ok(())
    }

    fn create_policy(&mut self, mut cursor: Cursor<'_>, names: &DeclaredNames) -> Result<()> {
        let name = cursor.read_identifier()?;
        cursor.consume_keywords("on");
        let table_key = names.resolve_table(&cursor.read_name_parts()?);
        let is_restrictive = cursor.consume_keywords("as restrictive");
        cursor.consume_any(&["as permissive"]);
        let is_for_select = !cursor.consume_any(&["for insert", "for update", "for delete"]);
        cursor.consume_any(&["for select", "for all"]);
        let policy = Policy { name, is_restrictive, condition: String::new() };
        let mut declared = DeclaredPolicy { table_key, is_for_select, roles: vec![PUBLIC_ROLE.to_owned()], policy };
        declared.read_clauses(cursor)?;
        self.policies.push(declared);
        Ok(())
    }

    fn alter_policy(&mut self, mut cursor: Cursor<'_>, names: &DeclaredNames) -> Result<()> {
        let (location, name) = (cursor.get_location(), cursor.read_identifier()?);
        cursor.consume_keywords("on");
        let table_key = names.resolve_table(&cursor.read_name_parts()?);
        match self.policies.iter_mut().find(|it| it.table_key == table_key && it.policy.name == name) {
            Some(declared) => declared.read_clauses(cursor),
            None => bail!(location, "policy \"{name}\" does not exist"),
        }
    }

    fn apply_grant(&mut self, mut cursor: Cursor<'_>, names: &DeclaredNames) -> Result<()> {
        let is_grant = cursor.consume_keywords("grant");
        if cursor.consume_keywords("revoke") && cursor.starts_with_any(&["grant option", "admin option"]) {
            return Ok(());
        }
        let mut granted = cursor.read_until(|rest| rest.starts_with_any(&["on", "to", "from"]));
        let mut objects = cursor.read_until(|rest| rest.starts_with_any(&["to", "from"]));
        cursor.read_token();
        let roles = read_names(cursor)?;
        if !objects.consume_keywords("on") {
            for (role, group) in read_names(granted)?.iter().flat_map(|group| roles.iter().map(move |it| (it, group))) {
                let pair = (role.clone(), group.clone());
                _ = if is_grant { self.memberships.insert(pair) } else { self.memberships.remove(&pair) };
            }
            return Ok(());
        }
        let mut columns = BTreeSet::new();
        for mut privilege in granted.read_elements() {
            if !privilege.consume_any(&["select", "all privileges", "all"]) {
                continue;
            }
            columns.extend(privilege.is_empty().then_some(None));
            for mut column in if privilege.is_empty() { Vec::new() } else { privilege.read_list()? } {
                columns.insert(Some(column.read_identifier()?));
            }
        }
        let relations = self.list_relations(names);
        let selected: Vec<&ObjectName> = if objects.consume_keywords("all tables in schema") {
            let schema_names = read_names(objects)?;
            relations.iter().filter(|it| schema_names.iter().any(|name| name == it.get_schema_name())).collect()
        } else {
            objects.consume_keywords("table");
            // Another kind of object starts with a keyword, which leaves tokens after the first name.
            let read_name = |mut element: Cursor<'_>| element.read_name_parts().ok().filter(|_| element.is_empty());
            let listed = Vec::from_iter(objects.read_elements().into_iter().map_while(read_name));
            relations.iter().filter(|relation| listed.iter().any(|parts| relation.is_named(parts))).collect()
        };
        for (role, relation) in
            selected.iter().filter(|_| !columns.is_empty()).flat_map(|it| roles.iter().map(move |role| (role, it)))
        {
            let readable =
                self.privileges.get_or_insert_default().entry((role.clone(), relation.key.clone())).or_default();
            match is_grant {
                true => readable.extend(columns.clone()),
                false => readable.retain(|column| !columns.contains(column) && !columns.contains(&None)),
            }
        }
        Ok(())
    }

    fn list_relations(&self, names: &DeclaredNames) -> Vec<ObjectName> {
        names.names.tables.iter().chain(self.views.iter().map(|view| &view.name)).cloned().collect()
    }

    /// Returns `role`, `public`, and the roles that it is a member of.
    fn list_groups(&self, role: &str) -> BTreeSet<String> {
        let (mut groups, mut stack) = (BTreeSet::new(), vec![role.to_owned(), PUBLIC_ROLE.to_owned()]);
        while let Some(role) = stack.pop() {
            if groups.insert(role.clone()) {
                stack.extend(self.memberships.iter().filter(|(it, _)| *it == role).map(|(_, group)| group.clone()));
            }
        }
        groups
    }

    /// `has_row_security` tells by a table's key whether its policies apply.
    pub fn build_definitions(
        &self,
        names: &DeclaredNames,
        subscriber: Option<Subscriber>,
        has_row_security: impl Fn(&str) -> bool,
    ) -> Definitions {
        let mut restrictions = Vec::new();
        for role in subscriber.iter().flat_map(|subscriber| [subscriber.role.as_str(), OWNER_ROLE]) {
            let groups = self.list_groups(role);
            for relation in self.list_relations(names) {
                let key = &relation.key;
                let is_applied = has_row_security(key) && (role != OWNER_ROLE || self.forced_table_keys.contains(key));
                let policies = self.policies.iter().filter(|it| {
                    it.table_key == *key
                        && it.is_for_select
                        && !it.policy.condition.is_empty()
                        && it.roles.iter().any(|role| groups.contains(role))
                });
                let policies = is_applied.then(|| policies.map(|it| it.policy.clone()).collect());
                let readable_columns = self.privileges.as_ref().filter(|_| role != OWNER_ROLE).and_then(|privileges| {
                    let sets = groups.iter().filter_map(|group| privileges.get(&(group.clone(), key.clone())));
                    sets.flatten().cloned().collect()
                });
                if policies.is_some() || readable_columns.is_some() {
                    restrictions.push(Restriction {
                        role: role.to_owned(),
                        relation,
                        readable_columns,
                        policies,
                        lacks_schema_usage: false,
                    });
                }
            }
        }
        Definitions {
            views: self.views.clone(),
            functions: self.functions.clone(),
            subscriber,
            restrictions,
            ..Definitions::default()
        }
    }
}

/// Reads `[name] type [DEFAULT expression]`.
fn read_parameter(mut cursor: Cursor<'_>) -> Result<FunctionParameter> {
    let mut declaration =
        cursor.read_until(|rest| rest.peek_token() == &Token::Eq || rest.starts_with_any(&["default"]));
    let mut after_name = declaration;
    after_name.read_token();
    let has_name = matches!(after_name.peek_token(), Token::Word(_)) && !after_name.starts_with_any(TYPE_CONTINUATIONS);
    let name = if has_name { declaration.read_identifier()? } else { String::new() };
    let default = cursor.tokens.get(1..).map(format_tokens);
    Ok(FunctionParameter { name, type_name: format_tokens(declaration.tokens), default })
}

fn read_function(mut cursor: Cursor<'_>, names: &DeclaredNames) -> Result<FunctionDefinition> {
    let mut function = FunctionDefinition { name: names.read_new_name(&mut cursor)?, ..FunctionDefinition::default() };
    for mut element in cursor.read_list()? {
        if element.starts_with_any(&["variadic", "inout"]) {
            function.problem = Some("it has a VARIADIC or INOUT parameter".to_owned());
        }
        function.is_variadic |= element.starts_with_any(&["variadic"]);
        let is_output = element.consume_keywords("out");
        element.consume_any(&["in", "variadic", "inout"]);
        if is_output { &mut function.columns } else { &mut function.parameters }.push(read_parameter(element)?);
    }
    let read_value = |cursor: &mut Cursor<'_>| {
        format_tokens(cursor.read_expression_until(|rest| rest.starts_with_any(FUNCTION_OPTIONS)).tokens)
    };
    while !cursor.is_empty() {
        if cursor.consume_any(&["strict", "returns null on null input"]) {
            function.is_strict = true;
        } else if cursor.consume_keywords("returns table") {
            function.returns_set = true;
            function.columns = cursor.read_list()?.into_iter().map(read_parameter).collect::<Result<_>>()?;
        } else if cursor.consume_keywords("returns") {
            function.returns_set = cursor.consume_keywords("setof");
            function.return_type = read_value(&mut cursor);
        } else if cursor.consume_keywords("security definer") {
            function.owner = Some(OWNER_ROLE.to_owned());
        } else if cursor.consume_any(&["set search_path"]) {
            cursor.read_token();
            function.search_path = Some(read_value(&mut cursor));
        } else if cursor.consume_keywords("set") {
            function.problem = Some(format!("it sets {}", cursor.read_token()));
        } else if cursor.consume_keywords("language") {
            let language = cursor.read_token().to_string().trim_matches(['"', '\'']).to_lowercase();
            if language != "sql" {
                function.problem = Some(format!("its language is {language}, not sql"));
            }
        } else if cursor.consume_keywords("as") {
            function.body = get_string_value(cursor.read_token()).unwrap_or_default().to_owned();
        } else if cursor.starts_with_any(&["return", "begin atomic"]) {
            function.body = format_tokens(std::mem::take(&mut cursor.tokens));
        } else {
            cursor.read_token();
        }
    }
    if let [column] = &function.columns[..] {
        function.return_type.clone_from(&column.type_name);
    }
    Ok(function)
}
