//! Accepts a guard only in a form in which it tests the values that the guarded query reads.
//!
//! Three rules make that hold for every condition that an author can write:
//!
//! 1. A guard selects only constants ([`columns`]), so its only outcome is whether it has a row.
//! 2. The query uses a guarded parameter as a key ([`key_uses`]), so a value selects only the rows that are equal to it.
//!    The guard compares it in the same form ([`key_forms`]). Each other table is joined to those rows or to a claim ([`joins`]),
//!    in whichever way the guard holds ([`proofs`]).
//! 3. The guard must also pass for each element of a guarded array ([`elements`]), so an array reads only the keys that
//!    the client could read one at a time.
//!
//! `with :name` exempts a parameter from rules 2 and 3.
//!
//! An omitted parameter has the query's default in the guard too. A claim is optional only in a statement that declares so
//! itself, and that passes [`optional_claims`].

mod columns;
mod definitions;
mod dependencies;
mod elements;
mod joins;
mod key_forms;
mod key_uses;
mod legacy;
mod normal_form;
mod optional_claims;
mod proofs;
mod rows;

use livejoin_data::DataType;
use sqlparser::tokenizer::Location;

pub(crate) use self::joins::list_unrestricted_tables;
use self::key_forms::KeyComparisons;
use self::normal_form::Normalizer;
pub(crate) use self::optional_claims::check_optional_claim;
use crate::LEGACY_CLUSTER_VERSION;
use crate::binder::BoundStatement;
use crate::error::{Result, bail, format_suggestion};
use crate::plan::Variable;
use crate::query::{Parameter, Query};
use crate::relation::VariableSet;

/// The first cluster version that proves each key, and follows one through aggregates and recursions.
const PROOF_VERSION: u8 = 13;

/// Fails unless `guard`, which is defined at `location`, has the form of a guard.
pub(crate) fn check_guard_form(guard: &Query, location: Location) -> Result<()> {
    let guard_name = &guard.name;
    if !columns::selects_only_constants(&guard.plan) {
        bail!(
            location,
            "guard query \"{guard_name}\" selects more than constants, but any row allows access, whatever its values; \
             put its condition in WHERE, and select 1"
        );
    }
    if rows::always_has_row(&guard.plan) {
        bail!(
            location,
            "guard query \"{guard_name}\" always returns a row, so it would allow everyone; put its condition in WHERE"
        );
    }
    if let Some(index) = rows::find_untested_parameter(&guard.plan) {
        bail!(
            location,
            "in guard query \"{guard_name}\", parameter \"{}\" removes no row, but any row allows access; put its \
             condition in WHERE",
            guard.parameters[index].name
        );
    }
    Ok(())
}

/// Returns `guarded` with `guard`, which has passed [`check_guard_form`]. `statement` and `guard_statement` are theirs.
/// `declared_names` are the parameters after `with` in its annotation, which is at `location`.
pub(crate) fn apply_guard(
    mut guarded: Query,
    statement: &BoundStatement,
    mut guard: Query,
    guard_statement: &BoundStatement,
    declared_names: &[String],
    location: Location,
) -> Result<Query> {
    let (block, parameters) = (&statement.block, Vec::from_iter(statement.variables.list_parameters()));
    let (query_name, guard_name) = (&guarded.name, &guard.name);
    let client_parameters = guard.parameters.iter().enumerate().filter(|(_, parameter)| parameter.claim.is_none());
    let client_names = client_parameters.clone().map(|(_, parameter)| parameter.name.as_str());
    if let Some(name) = declared_names.iter().find(|name| client_names.clone().all(|other| other != *name)) {
        let suggestion = format_suggestion(name, client_names);
        bail!(location, "guard query \"{guard_name}\" has no parameter \"{name}\" that a client sets{suggestion}");
    }
    for (guard_index, Parameter { name, data_type, .. }) in client_parameters {
        let own_index = guarded.parameters.iter().position(|own| own.name == *name);
        if let Some(own_type) = own_index.map(|index| &guarded.parameters[index].data_type)
            && !is_parsed_alike(own_type, data_type)
        {
            bail!(location, "parameter \"{name}\" has type {own_type} here, but {data_type} in the guard");
        }
        if declared_names.contains(name) {
            continue;
        }
        let declaration = format!("\"-- allow: {guard_name} with :{name}\"");
        let Some(own_index) = own_index else {
            bail!(
                location,
                "guard query \"{guard_name}\" has parameter \"{name}\", which query \"{query_name}\" lacks, so a client \
                 could pass the guard with one value and read with another; use the same parameters in both, or write \
                 {declaration} if the value is itself a credential, such as the secret of a share link"
            );
        };
        if !key_uses::is_used_as_key(block, &parameters, parameters[own_index]) {
            bail!(
                location,
                "guard query \"{guard_name}\" tests \"{name}\", but query \"{query_name}\" does not use it only as a \
                 key, so one permitted value may read the rows of others; restrict the rows by \"column = :{name}\" or \
                 \"column = ANY(:{name})\" in WHERE, or write {declaration} if the guard permits all that a value reads"
            );
        }
        let key = KeyComparisons::new(statement, parameters[own_index]);
        let guard_key = KeyComparisons::new(guard_statement, Variable(guard_index as u32));
        let forms = &key.list_stored_forms() | &guard_key.list_stored_forms();
        let unequal_folding = forms.iter().flatten().next().filter(|_| forms.len() > 1);
        if let Some(folding) = guard_key.find_parameter_folding().or(unequal_folding.cloned()) {
            bail!(
                location,
                "guard query \"{guard_name}\" and query \"{query_name}\" do not compare \"{name}\" alike, and with \
                 {folding} the permission for one key may apply to others; write \"value = :{name}\" with the same \
                 functions of the value in both, or write {declaration} if the guard permits all that a value reads"
            );
        }
        if data_type.get_element_type().is_some() {
            guarded.guard_array_indexes.push(guard_index);
        }
    }
    let mut keys = guard_statement.variables.list_parameters();
    let find_guard_parameter = |variable: &Variable| guard.parameters.get(variable.get_index());
    keys.retain(|it| {
        find_guard_parameter(it).is_some_and(|it| it.claim.is_none() && !declared_names.contains(&it.name))
    });
    if !keys.is_empty() {
        let normalizer = Normalizer::new(guard_statement, keys.clone(), VariableSet::new());
        let ways = match statement.cluster_version >= PROOF_VERSION {
            true => proofs::list_ways(&normalizer, &normalizer.convert_statement(), false),
            false => proofs::Ways::new(),
        };
        for tested_keys in [&keys].into_iter().chain(ways.iter().filter(|tested_keys| !keys.is_subset(tested_keys))) {
            let untested_names = (&keys - tested_keys).into_iter().map(|key| &*guard.parameters[key.get_index()].name);
            check_joins(&guarded, statement, &guard, &Vec::from_iter(untested_names), location)?;
        }
    }
    share_defaults(&guarded, &mut guard, location)?;
    Ok(guarded.attach_guard(guard))
}

/// `untested_names` are the parameters that `guard` does not test in one of the ways in which it can hold.
fn check_joins(
    guarded: &Query,
    statement: &BoundStatement,
    guard: &Query,
    untested_names: &[&str],
    location: Location,
) -> Result<()> {
    let mut tested = statement.variables.list_parameters();
    tested.retain(|variable| {
        // The others are the values of a filter.
        let Some(Parameter { name, claim, .. }) = guarded.parameters.get(variable.get_index()) else { return false };
        claim.is_some()
            || guard.parameters.iter().any(|parameter| parameter.name == *name) && !untested_names.contains(&&**name)
    });
    let Some(table) = joins::list_unjoined_tables(statement, tested.clone()).first().copied() else {
        let untested = &statement.variables.list_parameters() - &tested;
        if statement.cluster_version <= LEGACY_CLUSTER_VERSION
            && let Some(table) = legacy::find_unjoined_table(&statement.block, tested, untested)
        {
            let (alias, name) = (&table.alias, &guard.name);
            bail!(
                location,
                "the previous release requires a join of \"{alias}\" to the rows that guard query \"{name}\" permits"
            );
        }
        return Ok(());
    };
    if let Some(name) = untested_names.first() {
        bail!(
            location,
            "guard query \"{}\" can have a row without testing \"{name}\" by itself, so a client may read other rows of \
             \"{}\"; on each side of an OR, equate each parameter with a claim or with a column of a row that is joined to one, \
             or write \"with :{name}\" if the guard permits all that a value reads",
            guard.name,
            table.alias
        );
    }
    bail!(
        location,
        "query \"{}\" does not join \"{}\" to the rows that guard query \"{}\" permits, so a client may read its \
         other rows; join it by a condition without unguarded parameters, also in its subqueries, before any window function reads it, or \
         read it in a separate query",
        guarded.name,
        table.alias,
        guard.name
    );
}

/// Gives the parameters that `guard` has in common with `guarded` the defaults of `guarded`.
fn share_defaults(guarded: &Query, guard: &mut Query, location: Location) -> Result<()> {
    for Parameter { name, claim, .. } in &guarded.parameters {
        match guarded.get_default(name) {
            _ if guard.parameters.iter().all(|parameter| parameter.name != *name) => {}
            None => _ = guard.defaults.remove(name),
            Some(_) if claim.is_some() && guard.get_default(name).is_none() => bail!(
                location,
                "claim \":{name}\" has a default here, but guard query \"{}\" requires it; declare the default in \
                 both queries or in neither",
                guard.name
            ),
            Some(json) => guard.set_default(name, json, location)?,
        }
    }
    Ok(())
}

/// Returns whether a JSON value that is valid for both types has the same value in both.
fn is_parsed_alike(left: &DataType, right: &DataType) -> bool {
    // A `varchar(n)` drops trailing spaces beyond its length.
    let is_unbounded_string = |data_type: &DataType| matches!(data_type, DataType::Text | DataType::Varchar(None));
    left == right || left.is_integer() && right.is_integer() || is_unbounded_string(left) && is_unbounded_string(right)
}
