//! Reads the owners of the objects of `schema.sql`, and the privileges that a query needs: `SELECT`, `EXECUTE` and `USAGE`.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{BUILTIN_SCHEMA_NAME, DEFAULT_SCHEMA_NAME, truncate_name};
use sqlparser::tokenizer::Token;

use super::objects::{ObjectId, ObjectKind};
use super::roles::{OWNER_ROLE, PUBLIC_ROLE, Roles};
use crate::error::{Result, bail};
use crate::tokens::Cursor;

/// The predefined role that may read every relation of every schema.
const READING_ROLE: &str = "pg_read_all_data";

#[rustfmt::skip]
const OTHER_PRIVILEGES: &[&str] = &[
    "select", "insert", "update", "delete", "truncate", "references", "trigger", "maintain", "rule", "create", "usage",
];

/// No privilege on these affects a result.
#[rustfmt::skip]
const OTHER_OBJECTS: &[&str] = &[
    "sequence", "database", "domain", "foreign", "language", "large object", "parameter", "procedure", "tablespace", "type",
    "all sequences", "all procedures",
];

/// `None` stands for the whole object.
type Columns = BTreeSet<Option<String>>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Right {
    Privilege,
    GrantOption,
}

/// By role.
type Grants = BTreeMap<(String, Right), Columns>;

struct Access {
    owner: String,
    grants: Grants,
}

/// A `GRANT` or `REVOKE` without its objects.
#[derive(Clone)]
struct Change {
    is_grant: bool,
    rights: &'static [Right],
    columns: Columns,
    roles: Vec<String>,
}

/// One `ALTER DEFAULT PRIVILEGES` for one creating role and one schema, or all of them.
struct DefaultChange {
    creator: String,
    schema_name: Option<String>,
    kind: ObjectKind,
    change: Change,
}

#[derive(Default)]
pub(super) struct Privileges {
    objects: BTreeMap<ObjectId, Access>,
    default_changes: Vec<DefaultChange>,
    /// Whether a statement grants or revokes a privilege that a query needs.
    pub has_changes: bool,
    /// Whether a role other than an owner has granted one. Its grantor is not recorded.
    has_delegated_grants: bool,
    /// Only the initial schema `public` is usable by every role.
    is_public_schema_dropped: bool,
}

impl Change {
    /// `cursor` is after `GRANT` or `REVOKE`. Returns the change, the kind of its objects, and the tokens after `ON`.
    fn parse<'a>(
        mut cursor: Cursor<'a>,
        is_grant: bool,
        roles: &Roles,
        find_kind: impl Fn(Cursor<'_>) -> Option<ObjectKind>,
    ) -> Result<Option<(Self, ObjectKind, Cursor<'a>)>> {
        let keeps_privileges = !is_grant && cursor.consume_keywords("grant option for");
        let mut privileges = cursor.read_until(|rest| rest.starts_with_any(&["on"]));
        cursor.expect_keywords("on")?;
        let preposition = if is_grant { "to" } else { "from" };
        let objects = cursor.read_until(|rest| rest.starts_with_any(&[preposition]));
        cursor.expect_keywords(preposition)?;
        let grantees = roles.read_roles(&mut cursor)?;
        let rights: &[Right] = match is_grant && !cursor.consume_keywords("with grant option") {
            true => &[Right::Privilege],
            false if keeps_privileges => &[Right::GrantOption],
            false => &[Right::Privilege, Right::GrantOption],
        };
        let mut change = Self { is_grant, rights, columns: Columns::new(), roles: grantees };
        if cursor.consume_keywords("granted by") {
            roles.read_role(&mut cursor)?;
        }
        cursor.consume_any(if is_grant { &[] } else { &["cascade", "restrict"] });
        cursor.expect_end("\";\"")?;
        let Some(kind) = find_kind(objects) else { return Ok(None) };
        for mut privilege in privileges.read_elements() {
            let is_needed = privilege.consume_any(&["all privileges", "all", kind.get_needed_privilege()]);
            if !is_needed && !privilege.consume_any(OTHER_PRIVILEGES) {
                return Err(privilege.create_syntax_error("a privilege"));
            }
            let mut columns = Columns::from_iter(privilege.is_empty().then_some(None));
            for mut column in if privilege.is_empty() { Vec::new() } else { privilege.read_list()? } {
                columns.insert(Some(truncate_name(&column.read_identifier()?).to_owned()));
                column.expect_end("\",\" or \")\"")?;
            }
            privilege.expect_end("\",\" or ON")?;
            change.columns.extend(columns.into_iter().filter(|_| is_needed));
        }
        Ok(Some((change, kind, objects)))
    }

    fn apply_to(&self, grants: &mut Grants) {
        for key in self.roles.iter().flat_map(|role| self.rights.iter().map(|right| (role.clone(), *right))) {
            let granted = grants.entry(key).or_default();
            match self.is_grant {
                true => granted.extend(self.columns.iter().cloned()),
                false => granted.retain(|column| !self.columns.contains(column) && !self.columns.contains(&None)),
            }
        }
    }
}

impl Privileges {
    /// Gives the new `object` its default privileges. An existing one keeps its own, as with `OR REPLACE`.
    pub fn create_object(&mut self, object: ObjectId, owner: &str, roles: &Roles) {
        let is_public = object.kind == ObjectKind::Function
            || object == ObjectId::new_schema(DEFAULT_SCHEMA_NAME) && !self.is_public_schema_dropped;
        let initial_roles = [owner].into_iter().chain(is_public.then_some(PUBLIC_ROLE));
        let mut grants =
            Grants::from_iter(initial_roles.map(|role| ((role.to_owned(), Right::Privilege), [None].into())));
        // The defaults of a schema only add to those of the database.
        let mut schema_grants = Grants::new();
        for DefaultChange { creator, schema_name, kind, change } in &self.default_changes {
            let is_creator = creator == owner || roles.is_file_owner(creator) && roles.is_file_owner(owner);
            match schema_name {
                _ if !is_creator || *kind != object.kind => {}
                None => change.apply_to(&mut grants),
                Some(name) if *name == object.schema_name => change.apply_to(&mut schema_grants),
                Some(_) => {}
            }
        }
        schema_grants.into_iter().for_each(|(role, columns)| grants.entry(role).or_default().extend(columns));
        self.objects.entry(object).or_insert(Access { owner: owner.to_owned(), grants });
    }

    pub fn drop_object(&mut self, object: &ObjectId) {
        self.objects.remove(object);
        if object.kind == ObjectKind::Schema {
            self.is_public_schema_dropped |= object.name == DEFAULT_SCHEMA_NAME;
            self.default_changes.retain(|change| change.schema_name.as_ref() != Some(&object.name));
        }
    }

    pub fn list_objects(&self) -> impl Iterator<Item = &ObjectId> {
        self.objects.keys()
    }

    /// The new owner gets the privileges of the previous one.
    pub fn set_owner(&mut self, object: &ObjectId, owner: String) {
        let Some(access) = self.objects.get_mut(object) else { return };
        let columns = access.grants.remove(&(access.owner.clone(), Right::Privilege)).unwrap_or_default();
        access.grants.entry((owner.clone(), Right::Privilege)).or_default().extend(columns);
        access.owner = owner;
    }

    pub fn get_owner(&self, object: &ObjectId) -> &str {
        self.objects.get(object).map_or(OWNER_ROLE, |access| &access.owner)
    }

    /// Returns the columns of `object` for which one of `groups` has the privilege, or `None` if it has it for the whole
    /// object. A schema that no statement creates or mentions is usable.
    pub fn find_permitted_columns(&self, object: &ObjectId, groups: &BTreeSet<String>) -> Option<Vec<String>> {
        let is_unlimited = object.kind != ObjectKind::Function && groups.contains(READING_ROLE);
        let grants = &self.objects.get(object).filter(|_| !is_unlimited)?.grants;
        groups.iter().filter_map(|group| grants.get(&(group.clone(), Right::Privilege))).flatten().cloned().collect()
    }

    /// `cursor` is at `GRANT` or `REVOKE`. `find_object` reads one element of its list of objects.
    pub fn apply_grant(
        &mut self,
        mut cursor: Cursor<'_>,
        roles: &mut Roles,
        find_object: impl Fn(&Self, ObjectKind, &mut Cursor<'_>) -> Result<Option<ObjectId>>,
    ) -> Result<()> {
        let (location, is_grant) = (cursor.get_location(), cursor.starts_with_any(&["grant"]));
        cursor.read_token();
        if !cursor.has_keywords("on") {
            return if is_grant { roles.grant_memberships(cursor) } else { roles.revoke_memberships(cursor) };
        }
        let Some((change, kind, mut list)) = Change::parse(cursor, is_grant, roles, find_object_kind)? else {
            return Ok(());
        };
        if self.has_delegated_grants && !is_grant && cursor.has_keywords("cascade") {
            bail!(location, "REVOKE with CASCADE is not supported after a GRANT under SET ROLE; remove that GRANT");
        }
        let mut objects = Vec::new();
        if list.consume_any(&["all tables in schema", "all functions in schema", "all routines in schema"]) {
            let names = list.read_names()?;
            if !is_grant && kind == ObjectKind::Function && names.iter().any(|name| name == BUILTIN_SCHEMA_NAME) {
                bail!(location, "REVOKE on the built-in functions of {BUILTIN_SCHEMA_NAME} is not supported");
            }
            objects
                .extend(self.list_objects().filter(|it| it.kind == kind && names.contains(&it.schema_name)).cloned());
        } else {
            if is_followed_by_name(list) {
                list.consume_any(&["table", "function", "routine", "schema"]);
            }
            for mut element in list.read_elements() {
                objects.extend(find_object(self, kind, &mut element)?);
                element.expect_end("\",\", TO or FROM")?;
            }
        }
        for object in objects.into_iter().filter(|_| !change.columns.is_empty()) {
            if kind == ObjectKind::Schema {
                self.create_object(object.clone(), OWNER_ROLE, roles);
            }
            let (access, grantor) = (self.objects.get_mut(&object).expect("it was found"), roles.get_current_role());
            let groups = roles.list_groups(grantor);
            if !roles.is_file_owner(grantor)
                && !roles.get_attributes(grantor).is_superuser
                && !groups.contains(&access.owner)
            {
                let options = groups.into_iter().filter_map(|group| access.grants.get(&(group, Right::GrantOption)));
                let options = Columns::from_iter(options.flatten().cloned());
                if !is_grant || !options.contains(&None) && !options.is_superset(&change.columns) {
                    bail!(
                        location,
                        "role \"{grantor}\" does not own \"{}\", so it can only GRANT, and needs the grant option; \
                         write RESET ROLE first",
                        object.name
                    );
                }
                self.has_delegated_grants = true;
            }
            self.has_changes |= change.rights.contains(&Right::Privilege);
            change.apply_to(&mut access.grants);
        }
        Ok(())
    }

    /// `cursor` is after `ALTER DEFAULT PRIVILEGES`.
    pub fn alter_defaults(&mut self, mut cursor: Cursor<'_>, roles: &Roles) -> Result<()> {
        let (mut creators, mut schema_names) = (vec![roles.get_current_role().to_owned()], vec![None]);
        while !cursor.starts_with_any(&["grant", "revoke"]) {
            if cursor.consume_any(&["for role", "for user"]) {
                creators = roles.read_roles(&mut cursor)?;
            } else {
                cursor.expect_keywords("in schema")?;
                let mut names = cursor.read_until(|rest| rest.starts_with_any(&["for", "grant", "revoke"]));
                schema_names = names.read_names()?.into_iter().map(Some).collect();
            }
        }
        let is_grant = cursor.starts_with_any(&["grant"]);
        cursor.read_token();
        let Some((change, kind, _)) = Change::parse(cursor, is_grant, roles, find_default_kind)? else { return Ok(()) };
        self.has_changes |= !change.columns.is_empty() && change.rights.contains(&Right::Privilege);
        for (creator, schema_name) in creators.iter().flat_map(|it| schema_names.iter().map(move |name| (it, name))) {
            let (creator, schema_name) = (creator.clone(), schema_name.clone());
            self.default_changes.push(DefaultChange { creator, schema_name, kind, change: change.clone() });
        }
        Ok(())
    }
}

/// Returns whether a word follows the first token, which then is a keyword instead of a table's name.
fn is_followed_by_name(cursor: Cursor<'_>) -> bool {
    cursor.tokens.get(1).is_some_and(|token| matches!(token.token, Token::Word(_) | Token::Number(..)))
}

/// `objects` are the tokens after `ON`.
fn find_object_kind(objects: Cursor<'_>) -> Option<ObjectKind> {
    let starts_with_any = |keywords| is_followed_by_name(objects) && objects.starts_with_any(keywords);
    if starts_with_any(&["function", "routine", "all functions", "all routines"]) {
        Some(ObjectKind::Function)
    } else if starts_with_any(&["schema"]) {
        Some(ObjectKind::Schema)
    } else {
        (!starts_with_any(OTHER_OBJECTS)).then_some(ObjectKind::Relation)
    }
}

fn find_default_kind(objects: Cursor<'_>) -> Option<ObjectKind> {
    let kinds = [
        (&["tables"][..], ObjectKind::Relation),
        (&["functions", "routines"], ObjectKind::Function),
        (&["schemas"], ObjectKind::Schema),
    ];
    kinds.into_iter().find(|(keywords, _)| objects.starts_with_any(keywords)).map(|(_, kind)| kind)
}
