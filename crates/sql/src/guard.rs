//! Refuses guards that a client could satisfy with other values than the guarded query reads.

use livejoin_data::DataType;
use sqlparser::tokenizer::Location;

use crate::array_effects::can_element_remove_rows;
use crate::claim_restrictions::ClaimRestrictions;
use crate::error::{Result, bail, format_suggestion};
use crate::guard_rows::{always_has_row, find_untested_parameter, may_return_false};
use crate::parameter_uses::{is_empty_for_null, is_list, is_optional, reads_all_elements};
use crate::plan::{JoinKind, Node, Operator, Variable};
use crate::query::{Parameter, Query};
use crate::relation::VariableSet;
use crate::sentinels::find_common_sentinel;

/// `declared_names` are the parameters after `with` in the annotation of `guarded`, which is at `location`.
pub(crate) fn check_guard(guarded: &Query, guard: &Query, declared_names: &[String], location: Location) -> Result<()> {
    let guard_name = &guard.name;
    if always_has_row(&guard.plan) {
        bail!(
            location,
            "guard query \"{guard_name}\" always returns a row, so it would allow everyone; put its condition in WHERE"
        );
    }
    if may_return_false(&guard.plan) {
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
    // The guard need not test the elements that another condition of the query excludes.
    let claims = list_claims(guard);
    let restrictions = match may_be_confined(guarded, guard, name) {
        true => ClaimRestrictions::default(),
        false => ClaimRestrictions::new(&guard.plan, parameter, &claims),
    };
    !can_element_remove_rows(&guard.plan, parameter, &claims, restrictions)
}

/// Returns whether `guarded` has a claim, or a parameter other than `name` that `guard` tests.
fn may_be_confined(guarded: &Query, guard: &Query, name: &str) -> bool {
    let is_tested = |parameter: &Parameter| guard.parameters.iter().any(|other| other.name == parameter.name);
    guarded.parameters.iter().any(|it| it.claim.is_some() || it.name != name && is_tested(it))
}

fn list_claims(query: &Query) -> VariableSet {
    let parameters = query.parameters.iter().zip(&query.plan.parameters);
    parameters.filter(|(parameter, _)| parameter.claim.is_some()).map(|(_, variable)| *variable).collect()
}

/// Returns a value of the parameter `name`, as SQL, for which `guarded` reads all keys and one key satisfies `guard`.
fn find_shared_sentinel(guarded: &Query, guard: &Query, name: &str) -> Option<String> {
    let has_other_parameter = guard.parameters.iter().any(|it| it.claim.is_none() && it.name != name);
    if has_other_parameter || may_be_confined(guarded, guard, name) {
        return None;
    }
    let [guarded, guard] = [guarded, guard].map(|query| (&query.plan, get_parameter_variable(query, name)));
    Some(find_common_sentinel(guarded, guard)?.map_columns(&mut |_| name).to_string())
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
