//! Refuses guards that a client could satisfy with other values than the guarded query reads.

use livejoin_data::DataType;
use sqlparser::tokenizer::Location;

use crate::array_effects::{analyze_sentinel, can_element_remove_rows};
use crate::claim_restrictions::ClaimRestrictions;
use crate::element_effect::Effect;
use crate::error::{Result, bail, format_suggestion};
use crate::guard_rows::{always_has_row, find_untested_parameter, list_lookup_constants, may_return_false};
use crate::parameter_uses::{is_empty_for_null, is_list, is_optional, reads_all_elements};
use crate::plan::{JoinKind, Node, Operator, Scalar, Variable};
use crate::query::{Parameter, Query};
use crate::relation::VariableSet;
use crate::sentinels::list_sentinel_candidates;

/// `declared_names` are the parameters after `with` in the annotation of `guarded`, which is at `location`.
/// `has_wildcard` tells that the select list of `guard` may contain `*`.
pub(crate) fn check_guard(
    guarded: &Query,
    guard: &Query,
    has_wildcard: bool,
    declared_names: &[String],
    location: Location,
) -> Result<()> {
    let guard_name = &guard.name;
    if always_has_row(&guard.plan) {
        bail!(
            location,
            "guard query \"{guard_name}\" always returns a row, so it would allow everyone; put its condition in WHERE"
        );
    }
    if may_return_false(&guard.plan, &list_identity_columns(guard, has_wildcard)) {
        bail!(
            location,
            "guard query \"{guard_name}\" selects a boolean, but any row allows access, also one that is false; put its \
             condition in WHERE, and select 1"
        );
    }
    if let Some(index) = find_untested_parameter(&guard.plan) {
        bail!(
            location,
            "in guard query \"{guard_name}\", parameter \"{}\" removes no row, but any row allows access, also one that \
             is 0 or NULL; put its condition in WHERE, and select 1",
            guard.parameters[index].name
        );
    }
    let guard_parameters = guard.parameters.iter().filter(|parameter| parameter.claim.is_none());
    let is_unknown = |name: &&String| guard_parameters.clone().all(|parameter| parameter.name != **name);
    if let Some(name) = declared_names.iter().find(is_unknown) {
        let suggestion = format_suggestion(name, guard_parameters.map(|parameter| parameter.name.as_str()));
        bail!(location, "guard query \"{guard_name}\" has no parameter \"{name}\" that a client sets{suggestion}");
    }
    for Parameter { name, data_type, .. } in guard_parameters {
        let is_declared = declared_names.contains(name);
        let declaration = format!("\"-- allow: {guard_name} with :{name}\"");
        match guarded.parameters.iter().find(|own| own.name == *name) {
            None if !is_declared => bail!(
                location,
                "guard query \"{guard_name}\" has parameter \"{name}\", which query \"{}\" lacks, so a client could \
                 pass the guard with one value and read with another; use the same parameters in both, or write \
                 {declaration} if the value is itself a credential, such as the secret of a share link",
                guarded.name
            ),
            Some(Parameter { data_type: own_type, .. }) if !is_parsed_alike(own_type, data_type) => {
                bail!(location, "parameter \"{name}\" has type {own_type} here, but {data_type} in the guard")
            }
            Some(_) if !is_declared && is_one_element_sufficient(guarded, guard, name) => bail!(
                location,
                "guard query \"{guard_name}\" may pass if one element of \"{name}\" matches, but query \"{}\" reads all \
                 of them; require every element, as with \"HAVING count(DISTINCT ...) = cardinality(:{name})\", or \
                 write {declaration} if one is enough",
                guarded.name
            ),
            Some(_) if !is_declared && tests_for_null(guarded, name) && may_pass_for_null(guard, name) => {
                bail!(
                    location,
                    "guard query \"{guard_name}\" may pass if \"{name}\" is NULL, and query \"{}\" then omits its \
                     condition on it; write a separate query and guard for that case, or write {declaration} if the \
                     guard covers it",
                    guarded.name
                )
            }
            Some(_) if !is_declared && let Some(value) = find_shared_sentinel(guarded, guard, name) => bail!(
                location,
                "guard query \"{guard_name}\" and query \"{}\" both omit their condition on \"{name}\" if it is {value}, \
                 so one permitted row grants access to all; write a separate query and guard for that case, or write \
                 {declaration} if that is intended",
                guarded.name
            ),
            _ => {}
        }
    }
    Ok(())
}

/// Returns the selected columns that only repeat a claim, if `guard` merely looks up the client's own row by its claims.
/// A boolean that is named beside them is then the guard's only test.
fn list_identity_columns(guard: &Query, has_wildcard: bool) -> VariableSet {
    let claims = list_claims(guard);
    if has_wildcard || claims.len() < guard.parameters.len() {
        return VariableSet::new();
    }
    list_lookup_constants(&guard.plan.root, &claims)
}

/// Returns whether a JSON value that is valid for both types has the same value in both.
fn is_parsed_alike(left: &DataType, right: &DataType) -> bool {
    // A `varchar(n)` drops trailing spaces beyond its length.
    let is_unbounded_string = |data_type: &DataType| matches!(data_type, DataType::Text | DataType::Varchar(None));
    left == right || left.is_integer() && right.is_integer() || is_unbounded_string(left) && is_unbounded_string(right)
}

/// Returns whether the parameter `name` is a list in both queries, and one more element fails no condition of `guard`.
fn is_one_element_sufficient(guarded: &Query, guard: &Query, name: &str) -> bool {
    let parameter = get_parameter_variable(guard, name);
    let guarded_parameter = get_parameter_variable(guarded, name);
    let is_encoded_list =
        is_list(&guard.plan.root, parameter) && reads_all_elements(&guarded.plan.root, guarded_parameter);
    if !matches!(guard.plan.get_type(parameter), DataType::Array(_)) && !is_encoded_list {
        return false;
    }
    // If a claim restricts the query too, the guard need not test the elements that a claim excludes.
    let claims = list_claims(guard);
    let restrictions = match is_restricted_by_claim(guarded, name) {
        true => ClaimRestrictions::default(),
        false => ClaimRestrictions::new(&guard.plan, parameter, &claims),
    };
    !can_element_remove_rows(&guard.plan, parameter, &claims, restrictions)
}

fn is_restricted_by_claim(query: &Query, name: &str) -> bool {
    ClaimRestrictions::new(&query.plan, get_parameter_variable(query, name), &list_claims(query))
        .is_node_restricted(&query.plan.root)
}

fn list_claims(query: &Query) -> VariableSet {
    let parameters = query.parameters.iter().zip(&query.plan.parameters);
    parameters.filter(|(parameter, _)| parameter.claim.is_some()).map(|(_, variable)| *variable).collect()
}

/// Returns a value of the parameter `name`, as SQL, for which `guarded` reads all keys and one key satisfies `guard`.
fn find_shared_sentinel(guarded: &Query, guard: &Query, name: &str) -> Option<String> {
    let [guarded_parameter, guard_parameter] = [guarded, guard].map(|query| get_parameter_variable(query, name));
    let reads_all_keys = |effect: &Effect| effect.reads_elements && !effect.is_partial;
    let is_shared_sentinel = |value: &Scalar| {
        let guard_rows = analyze_sentinel(&guard.plan, guard_parameter, value).rows;
        guard_rows.can_increase && !guard_rows.can_decrease && {
            let effects = analyze_sentinel(&guarded.plan, guarded_parameter, value);
            !effects.rows.is_partial && effects.columns.iter().chain([&effects.rows]).any(reads_all_keys)
        }
    };
    let value = list_sentinel_candidates(&guarded.plan, guarded_parameter).into_iter().find(is_shared_sentinel)?;
    (!is_restricted_by_claim(guarded, name)).then(|| value.map_columns(&mut |_| name).to_string())
}

fn get_parameter_variable(query: &Query, name: &str) -> Variable {
    let index = query.parameters.iter().position(|parameter| parameter.name == name).expect("the parameter exists");
    query.plan.parameters[index]
}

fn may_pass_for_null(guard: &Query, name: &str) -> bool {
    (tests_for_null(guard, name) || can_test_absence(&guard.plan.root))
        && !is_empty_for_null(&guard.plan.root, get_parameter_variable(guard, name))
}

fn can_test_absence(node: &Node) -> bool {
    matches!(
        node.operator,
        Operator::Reduce { .. } | Operator::Window { .. } | Operator::Join { kind: JoinKind::Left, .. }
    ) || node.list_inputs().into_iter().any(can_test_absence)
}

fn tests_for_null(query: &Query, name: &str) -> bool {
    is_optional(&query.plan, get_parameter_variable(query, name))
}
