//! Reads the roles of `schema.sql` and their memberships. A role that the file does not create has no attribute.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::truncate_name;
use sqlparser::tokenizer::Token;

use crate::error::{Result, bail};
use crate::tokens::{Cursor, get_string_value};

/// The role that runs the file. It has every privilege, and bypasses the policies of a table unless that forces them.
pub(super) const OWNER_ROLE: &str = "the owner";
pub(super) const PUBLIC_ROLE: &str = "public";
/// The name under which dumps and migrations refer to [`OWNER_ROLE`].
const BOOTSTRAP_ROLE: &str = "postgres";

#[rustfmt::skip]
const SKIPPED_OPTIONS: &[&str] = &[
    "with", "login", "nologin", "createdb", "nocreatedb", "createrole", "nocreaterole", "replication", "noreplication",
];
const SKIPPED_VALUE_OPTIONS: &[&str] = &["password", "encrypted password", "connection limit", "valid until", "sysid"];

#[derive(Clone, Copy, Default)]
pub(super) struct Attributes {
    pub is_created: bool,
    pub is_superuser: bool,
    pub bypasses_policies: bool,
    is_noinherit: bool,
}

#[derive(Default)]
pub(super) struct Roles {
    attributes: BTreeMap<String, Attributes>,
    /// By member and group: whether the member inherits the group's privileges and policies.
    memberships: BTreeMap<(String, String), bool>,
    /// That of `SET ROLE`, and that of `SET SESSION AUTHORIZATION`.
    set_role: Option<String>,
    session_role: Option<String>,
}

impl Roles {
    /// Returns the role that owns the objects which the next statement creates.
    pub fn get_current_role(&self) -> &str {
        self.set_role.as_deref().or(self.session_role.as_deref()).unwrap_or(OWNER_ROLE)
    }

    pub fn get_attributes(&self, role: &str) -> Attributes {
        let get_declared = |role: &str| self.attributes.get(role).copied();
        let alias = get_declared(BOOTSTRAP_ROLE).filter(|it| role == OWNER_ROLE && !it.is_created);
        get_declared(role).or(alias).unwrap_or_default()
    }

    pub fn is_file_owner(&self, role: &str) -> bool {
        role == OWNER_ROLE || role == BOOTSTRAP_ROLE && !self.get_attributes(role).is_created
    }

    /// Returns `role`, `public`, and the roles whose privileges it inherits.
    pub fn list_groups(&self, role: &str) -> BTreeSet<String> {
        let (mut groups, mut stack) = (BTreeSet::new(), vec![truncate_name(role), PUBLIC_ROLE]);
        stack.extend([OWNER_ROLE, BOOTSTRAP_ROLE].into_iter().filter(|_| role == OWNER_ROLE));
        while let Some(role) = stack.pop() {
            if groups.insert(role.to_owned()) {
                let inherited = self.memberships.iter().filter(|((member, _), inherits)| member == role && **inherits);
                stack.extend(inherited.map(|((_, group), _)| group.as_str()));
            }
        }
        groups
    }

    pub fn read_role(&self, cursor: &mut Cursor<'_>) -> Result<String> {
        if cursor.consume_any(&["current_user", "current_role"]) {
            return Ok(self.get_current_role().to_owned());
        } else if cursor.consume_keywords("session_user") {
            return Ok(self.session_role.as_deref().unwrap_or(OWNER_ROLE).to_owned());
        }
        cursor.consume_keywords("group");
        Ok(truncate_name(&cursor.read_identifier()?).to_owned())
    }

    /// Reads a comma-separated list, and leaves `cursor` after it.
    pub fn read_roles(&self, cursor: &mut Cursor<'_>) -> Result<Vec<String>> {
        let mut roles = vec![self.read_role(cursor)?];
        while cursor.consume_token(&Token::Comma) {
            roles.push(self.read_role(cursor)?);
        }
        Ok(roles)
    }

    /// Returns whether the statement at `cursor` is one about roles, other than `GRANT` and `REVOKE`.
    pub fn apply_statement(&mut self, mut cursor: Cursor<'_>) -> Result<bool> {
        let location = cursor.get_location();
        if cursor.starts_with_any(&["create user mapping", "alter user mapping", "drop user mapping"]) {
            return Ok(false);
        } else if cursor.consume_any(&["create role", "create user", "create group"]) {
            let role = self.read_role(&mut cursor)?;
            self.attributes.insert(role.clone(), Attributes { is_created: true, ..Attributes::default() });
            self.apply_options(&role, &mut cursor)?;
        } else if cursor.consume_any(&["alter role", "alter user", "alter group"]) {
            let role = self.read_role(&mut cursor)?;
            // Such a setting applies at a login, and not to `SET ROLE`.
            if cursor.starts_with_any(&["set", "reset", "in database"]) {
                return Ok(true);
            }
            let was_noinherit = self.get_attributes(&role).is_noinherit;
            let has_groups = self.memberships.keys().any(|(member, _)| *member == role);
            self.apply_options(&role, &mut cursor)?;
            if has_groups && self.get_attributes(&role).is_noinherit != was_noinherit {
                bail!(
                    location,
                    "the effect of INHERIT and NOINHERIT on the existing memberships of role \"{role}\" depends on \
                     PostgreSQL's version; state it in CREATE ROLE"
                );
            }
        } else if cursor.consume_any(&["drop role", "drop user", "drop group"]) {
            cursor.consume_keywords("if exists");
            for role in self.read_roles(&mut cursor)? {
                self.attributes.remove(&role);
                self.memberships.retain(|(member, group), _| *member != role && *group != role);
            }
        } else if cursor.consume_any(&["set role", "set session role", "reset role"]) {
            self.set_role = read_set_role(&mut cursor)?;
        } else if cursor.consume_any(&["set session authorization", "reset session authorization"]) {
            (self.session_role, self.set_role) = (read_set_role(&mut cursor)?, None);
        } else if cursor.starts_with_any(&["set local role", "set local session", "set session_authorization"]) {
            bail!(location, "this way to set the role is not supported; write SET ROLE and RESET ROLE");
        } else {
            return Ok(false);
        }
        cursor.expect_end("\";\"").map(|()| true)
    }

    fn apply_options(&mut self, role: &str, cursor: &mut Cursor<'_>) -> Result<()> {
        let mut groups = Vec::new();
        while !cursor.is_empty() {
            let attributes = self.attributes.entry(role.to_owned()).or_default();
            if let Some(is_set) = read_switch(cursor, "superuser", "nosuperuser") {
                attributes.is_superuser = is_set;
            } else if let Some(is_set) = read_switch(cursor, "bypassrls", "nobypassrls") {
                attributes.bypasses_policies = is_set;
            } else if let Some(is_set) = read_switch(cursor, "noinherit", "inherit") {
                attributes.is_noinherit = is_set;
            } else if cursor.consume_any(&["in role", "in group"]) {
                groups.extend(self.read_roles(cursor)?);
            } else if cursor.consume_any(&["role", "admin", "user", "add user"]) {
                self.read_roles(cursor)?.iter().for_each(|member| self.add_membership(member, role, None));
            } else if cursor.consume_keywords("drop user") {
                self.read_roles(cursor)?.into_iter().for_each(|it| _ = self.memberships.remove(&(it, role.to_owned())));
            } else if cursor.consume_any(SKIPPED_VALUE_OPTIONS) {
                cursor.consume_token(&Token::Minus);
                cursor.read_token();
            } else if !cursor.consume_any(SKIPPED_OPTIONS) {
                return Err(cursor.create_syntax_error("a supported option of a role"));
            }
        }
        groups.iter().for_each(|group| self.add_membership(role, group, None));
        Ok(())
    }

    fn add_membership(&mut self, member: &str, group: &str, inherits: Option<bool>) {
        let default = !self.get_attributes(member).is_noinherit;
        let membership = self.memberships.entry((member.to_owned(), group.to_owned())).or_insert(default);
        *membership = inherits.unwrap_or(*membership);
    }

    /// `cursor` is after `GRANT`.
    pub fn grant_memberships(&mut self, mut cursor: Cursor<'_>) -> Result<()> {
        let groups = self.read_roles(&mut cursor)?;
        cursor.expect_keywords("to")?;
        let (members, mut inherits) = (self.read_roles(&mut cursor)?, None);
        let has_options = cursor.consume_keywords("with");
        let mut options = cursor.read_until(|rest| !has_options || rest.starts_with_any(&["granted by"]));
        for mut option in options.read_elements() {
            let is_inherit = option.consume_keywords("inherit");
            let has_name = is_inherit || option.consume_any(&["admin", "set"]);
            let is_set = option.consume_any(&["option", "true"]);
            if !has_name || !is_set && !option.consume_keywords("false") || !option.is_empty() {
                return Err(option.create_syntax_error("ADMIN, INHERIT or SET, and then OPTION, TRUE or FALSE"));
            }
            inherits = is_inherit.then_some(is_set).or(inherits);
        }
        if cursor.consume_keywords("granted by") {
            self.read_role(&mut cursor)?;
        }
        for (member, group) in members.iter().flat_map(|member| groups.iter().map(move |group| (member, group))) {
            self.add_membership(member, group, inherits);
        }
        cursor.expect_end("\";\"")
    }

    /// `cursor` is after `REVOKE`.
    pub fn revoke_memberships(&mut self, mut cursor: Cursor<'_>) -> Result<()> {
        let keeps_inheritance = cursor.consume_any(&["admin option for", "set option for"]);
        let keeps_membership = keeps_inheritance || cursor.consume_keywords("inherit option for");
        let groups = self.read_roles(&mut cursor)?;
        cursor.expect_keywords("from")?;
        let members = self.read_roles(&mut cursor)?;
        self.memberships.retain(|(member, group), inherits| {
            let is_listed = members.contains(member) && groups.contains(group);
            *inherits &= !is_listed || keeps_inheritance;
            !is_listed || keeps_membership
        });
        cursor.consume_any(&["cascade", "restrict"]);
        cursor.expect_end("\";\"")
    }
}

/// Returns true after the keyword `on`, and false after `off`.
pub(super) fn read_switch(cursor: &mut Cursor<'_>, on: &str, off: &str) -> Option<bool> {
    if cursor.consume_keywords(on) { Some(true) } else { cursor.consume_keywords(off).then_some(false) }
}

/// Returns `None` for a reset.
fn read_set_role(cursor: &mut Cursor<'_>) -> Result<Option<String>> {
    _ = cursor.consume_keywords("to") || cursor.consume_token(&Token::Eq);
    if cursor.is_empty() || cursor.consume_any(&["none", "default"]) {
        return Ok(None);
    }
    let name = match get_string_value(cursor.peek_token()) {
        Some(name) => {
            cursor.read_token();
            name.to_owned()
        }
        None => cursor.read_identifier()?,
    };
    Ok(Some(truncate_name(&name).to_owned()))
}
