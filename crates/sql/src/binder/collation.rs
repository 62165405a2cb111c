//! Collation derivation, by the rules of PostgreSQL's "Collation Support" chapter.
//!
//! While a statement is bound, `COLLATE` is a [`Function::Collate`] call, so the derivation of an expression follows
//! from its tree and its variables. [`remove_markers`] deletes these calls before planning.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{
    AggregateFunction, CaseConversion, CollatedFunction, Collation, CollationDefinition, CollationMarker,
    CollationProvider, Collations, Column, DataType, ExprKind, Function, RegularExpression, SessionSettings, TextCast,
    resolve_function,
};

use super::derivation::{Derivation, ForeignColumn};
use crate::plan::{Scalar, Variable};
use crate::relation::{Block, Item};
use crate::scalar::ScalarExt;

/// The error is the message of a refusal.
type Result<T> = std::result::Result<T, String>;

/// The functions that neither compare nor search text, so that a nondeterministic collation does not affect them.
const NON_COMPARING_FUNCTIONS: &str = "|| concat concat_ws length char_length character_length octet_length ascii \
    left right substr substring btrim ltrim rtrim lpad rpad repeat reverse translate md5 lower upper initcap \
    like_escape [] cardinality array_length array_lower array_upper array_cat array_append array_prepend \
    array_to_string";
/// The functions that only convert their arguments to JSON.
const JSON_CONSTRUCTORS: &str = "to_json to_jsonb json_build_object jsonb_build_object json_build_array \
    jsonb_build_array row_to_json";
/// The functions to which PostgreSQL passes `citext` as `text`.
const CITEXT_FUNCTIONS: &str = "|| concat concat_ws length char_length left right substr substring btrim ltrim rtrim \
    md5 lower upper initcap";
/// The functions that depend on the bytes of a character.
const BYTE_FUNCTIONS: &str = "ascii chr md5 octet_length";
/// The functions that depend on where a character ends.
const CHARACTER_FUNCTIONS: &str = "btrim char_length character_length left length lpad ltrim position reverse right \
    rpad rtrim string_to_array strpos substr substring translate ~~ !~~ ~~* !~~*";
/// The encodings other than UTF-8 whose bytes order as those of the text that the server sends.
const ORDER_PRESERVING_ENCODINGS: &str = "LATIN1 SQL_ASCII";

/// Identifies the refusal of a collation that this machine's library does not reproduce.
pub(crate) const COLLATION_MISMATCH_TEXT: &str = "cannot be reproduced here";

fn contains_word(list: &str, word: &str) -> bool {
    list.split_ascii_whitespace().any(|entry| entry == word)
}

pub(super) struct CollationResolver<'a> {
    collations: &'a Collations,
    /// A variable without an entry has the default collation, or a type without one.
    derivations: BTreeMap<Variable, Derivation>,
    /// The collations that the statement's result depends on, except `C`.
    pub used_collations: BTreeSet<Collation>,
    /// The columns of set-returning functions whose bodies give them another collation than their signatures. PostgreSQL
    /// sorts such a column by the body's collation if its planner inlines the call, and otherwise by the signature's.
    pub unsortable_columns: BTreeSet<Variable>,
}

impl<'a> CollationResolver<'a> {
    pub fn new(collations: &'a Collations) -> Self {
        Self {
            collations,
            derivations: BTreeMap::new(),
            used_collations: BTreeSet::new(),
            unsortable_columns: BTreeSet::new(),
        }
    }

    pub fn get_derivation(&self, variable: Variable) -> Derivation {
        self.derivations.get(&variable).cloned().unwrap_or_default()
    }

    pub fn set_derivation(&mut self, variable: Variable, derivation: Derivation) {
        if derivation != Derivation::Default {
            self.derivations.insert(variable, derivation);
        }
    }

    /// Gives `variable` the collation of `value`, which it holds.
    pub fn define_computed_column(&mut self, variable: Variable, value: &Scalar) {
        self.set_derivation(variable, self.derive_collation(value));
        if value.as_variable().is_some_and(|source| self.unsortable_columns.contains(&source)) {
            self.unsortable_columns.insert(variable);
        }
    }

    pub fn define_table_column(&mut self, variable: Variable, column: &Column, settings: &SessionSettings) {
        self.set_derivation(variable, Derivation::from_column(column, settings));
    }

    /// Gives `variable`, which is an element of `array`, the array's collation.
    pub fn define_element(&mut self, variable: Variable, array: &Scalar) -> Result<()> {
        match self.derive_collation(array) {
            Derivation::Foreign(column) => return Err(column.describe_refusal("unnest")),
            derivation => self.set_derivation(variable, derivation.into_implicit()),
        }
        Ok(())
    }

    /// `COLLATE` in a subquery is implicit for the query that reads its column `variable`.
    pub fn make_implicit(&mut self, variable: Variable) {
        self.set_derivation(variable, self.get_derivation(variable).into_implicit());
    }

    /// Returns the derivation of an expression that [`Self::assign_collations`] has accepted.
    pub fn derive_collation(&self, expression: &Scalar) -> Derivation {
        match &expression.kind {
            ExprKind::Column(variable) => self.get_derivation(*variable),
            ExprKind::Call(function, arguments) if expression.data_type.is_collatable() => {
                let input = Derivation::merge_all(arguments.iter().map(|argument| self.derive_collation(argument)));
                input.derive_result(function, &expression.data_type)
            }
            _ => Derivation::Default,
        }
    }

    /// Binds `value COLLATE name`. `value` is not untyped.
    pub fn bind_collate(&self, value: Scalar, name: &str) -> Result<Scalar> {
        if !value.data_type.is_collatable() {
            return Err(format!("collations are not supported by type {}", value.data_type));
        }
        self.find_definition(name)?;
        Ok(build_marker(value, CollationMarker::Explicit(name.into())))
    }

    /// Returns `value`, which has no foreign type, with `derivation` instead of its own.
    pub fn replace_derivation(&self, value: Scalar, derivation: &Derivation) -> Scalar {
        if !value.data_type.is_collatable() || self.derive_collation(&value) == *derivation {
            return value;
        }
        build_marker(value, derivation.build_marker())
    }

    /// Prepares `value` for an explicit cast to `target`. PostgreSQL casts a foreign type by that type's own rules.
    pub fn prepare_cast(&self, value: Scalar, target: &DataType) -> Result<Scalar> {
        let Derivation::Foreign(column) = self.derive_collation(&value) else { return Ok(value) };
        column.check_text_form()?;
        match column.foreign_type.text_cast {
            _ if !value.data_type.is_string() || !target.is_string() => Err(column.describe_refusal("a cast")),
            TextCast::Unchanged => Ok(build_marker(value, CollationMarker::Text)),
            TextCast::WithoutTrailingSpaces => {
                resolve_function("rtrim", vec![build_marker(value, CollationMarker::Text)])
                    .map_err(|error| error.to_string())
            }
            TextCast::Other => Err(column.describe_refusal("a cast")),
        }
    }

    /// Gives each call in `expression` its collation, and folds the constant ones. It can be applied repeatedly.
    pub fn assign_collations(&mut self, expression: &mut Scalar) -> Result<Derivation> {
        let ExprKind::Call(function, arguments) = &mut expression.kind else {
            return Ok(self.derive_collation(expression));
        };
        let derivations: Vec<Derivation> =
            arguments.iter_mut().map(|argument| self.assign_collations(argument)).collect::<Result<_>>()?;
        for derivation in &derivations {
            if let Derivation::Foreign(column) = derivation {
                check_foreign_argument(column, function, arguments, &derivations)?;
            }
        }
        let input = Derivation::merge_all(derivations);
        input.check_explicit_conflict()?;
        self.check_encoding(function)?;
        self.check_regex(function, arguments, &input)?;
        let argument_type = arguments.first().map_or(&DataType::Unknown, |argument| &argument.data_type);
        if let Some(collated) = CollatedFunction::from_function(function, argument_type) {
            let collation = self.resolve_function_collation(collated, &input, argument_type)?;
            function.set_collation(collated, collation);
            let result = input.derive_result(function, &expression.data_type);
            _ = expression.fold_constant();
            return Ok(result);
        }
        if compares_text(function) && !matches!(input, Derivation::Foreign(_)) {
            self.check_equality(&input, &describe_function(function))?;
        }
        let result = input.derive_result(function, &expression.data_type);
        if arguments.iter().all(|argument| argument.as_literal().is_some()) {
            *expression = Scalar::new_call(function.clone(), std::mem::take(arguments), expression.data_type.clone());
        }
        Ok(result)
    }

    /// Checks the `argument` of an aggregate. Returns the collation of `min` or `max`, and `C` for other functions.
    pub fn resolve_aggregate_collation(
        &mut self,
        function: &AggregateFunction,
        argument: &Scalar,
        is_distinct: bool,
    ) -> Result<Collation> {
        use AggregateFunction::*;
        let derivation = self.derive_collation(argument);
        if is_distinct {
            self.check_equality(&derivation, "DISTINCT")?;
        }
        match (function, &derivation) {
            (Min | Max, _) => self.resolve_order(&derivation, &argument.data_type, function.get_name()),
            (Count, _) => Ok(Collation::C),
            (ArrayAgg | JsonAgg { .. } | JsonbAgg, Derivation::Foreign(it)) if it.foreign_type.is_json_string => {
                it.check_text_form().map(|()| Collation::C)
            }
            (_, Derivation::Foreign(column)) => Err(column.describe_refusal(function.get_name())),
            _ => Ok(Collation::C),
        }
    }

    /// Returns the derivation of the column of a `UNION` or `VALUES` whose branches have `values`.
    pub fn merge_branches(&self, construct: &str, values: &[Scalar]) -> Result<Derivation> {
        let derivations: Vec<Derivation> = values.iter().map(|value| self.derive_collation(value)).collect();
        let merged = Derivation::merge_all(derivations.iter().cloned());
        merged.check_explicit_conflict()?;
        match &merged {
            Derivation::Foreign(column) if !column.is_type_of_all(values, &derivations) => {
                Err(column.describe_refusal(construct))
            }
            _ => Ok(merged),
        }
    }

    /// Checks that values with `derivation` are equal only if their bytes are.
    pub fn check_equality(&self, derivation: &Derivation, operation: &str) -> Result<()> {
        let name = derivation.get_name(operation)?;
        if self.find_definition(name)?.is_nondeterministic {
            return Err(format!(
                "{operation} is not supported under the nondeterministic collation \"{name}\"; to ignore case, use \
                 lower(value) COLLATE \"default\", and to compare exactly, use value COLLATE \"default\""
            ));
        }
        Ok(())
    }

    /// Returns the collation that orders values of `data_type`, which is `C` if that gives the same order.
    pub fn resolve_order(
        &mut self,
        derivation: &Derivation,
        data_type: &DataType,
        operation: &str,
    ) -> Result<Collation> {
        if !data_type.has_collated_order() {
            return Ok(Collation::C);
        }
        self.check_equality(derivation, operation)?;
        if let Some(encoding) = &self.collations.encoding
            && !contains_word(ORDER_PRESERVING_ENCODINGS, encoding)
        {
            return Err(describe_encoding_refusal(&format!("{operation} on text"), encoding));
        }
        let name = derivation.get_name(operation)?;
        let collation = match self.find_definition(name)?.provider {
            CollationProvider::BytesOnly { .. } => Collation::C,
            _ => self.load_collation(name)?.simplify_for_order(),
        };
        self.used_collations.extend(Some(collation).filter(|it| !it.is_c()));
        Ok(collation)
    }

    fn resolve_function_collation(
        &mut self,
        function: CollatedFunction,
        input: &Derivation,
        argument_type: &DataType,
    ) -> Result<Collation> {
        let operation = describe_name(function.get_name());
        if function.uses_order() {
            return self.resolve_order(input, argument_type, &operation);
        }
        let input = input.clone().convert_to_text();
        if matches!(function, CollatedFunction::ILike { .. }) {
            self.check_equality(&input, &operation)?;
        }
        let name = input.get_name(&operation)?;
        if function == CollatedFunction::ConvertCase(CaseConversion::InitCap)
            && matches!(self.find_definition(name)?.provider, CollationProvider::Builtin { .. })
        {
            return Err(format!(
                "initcap is not supported under collation \"{name}\" of the builtin provider; add COLLATE \"unicode\""
            ));
        }
        let collation = self.load_collation(name)?;
        if function == CollatedFunction::ConvertCase(CaseConversion::InitCap) && !collation.supports_initcap() {
            return Err(format!(
                "initcap under collation \"{name}\" {COLLATION_MISMATCH_TEXT}: it needs the database's version of \
                 glibc; or add COLLATE \"C\""
            ));
        }
        self.used_collations.extend(Some(collation).filter(|it| !it.is_c()));
        Ok(collation)
    }

    /// If `function` matches a regular expression, checks that its pattern has PostgreSQL's meaning under `input`.
    fn check_regex(&self, function: &Function, arguments: &[Scalar], input: &Derivation) -> Result<()> {
        let predicate = if let Function::Any(inner) | Function::All(inner) = function { inner } else { function };
        if !matches!(predicate, Function::Builtin(builtin) if builtin.is_regex_operator()) {
            return Ok(());
        }
        let operation = describe_function(function);
        let Some(pattern) = strip_markers(&arguments[1]).as_literal().filter(|_| predicate == function) else {
            return Err(format!("the pattern of {operation} must be one constant; for a client's text, use ILIKE"));
        };
        let regex =
            RegularExpression::compile(pattern.as_str().unwrap_or_default(), function.get_name().ends_with('*'))?;
        let name = input.get_name(&operation)?;
        if regex.depends_on_collation && !self.load_collation(name)?.is_c() {
            return Err(format!(
                "a regular expression that ignores case or has a class such as \\w is not supported under collation \
                 \"{name}\"; list the characters, as in [0-9], or add COLLATE \"C\" to classify only ASCII"
            ));
        }
        Ok(())
    }

    fn check_encoding(&self, function: &Function) -> Result<()> {
        match (&self.collations.encoding, function) {
            (Some(_), Function::Any(predicate) | Function::All(predicate)) => self.check_encoding(predicate),
            (Some(encoding), Function::Builtin(builtin))
                if contains_word(BYTE_FUNCTIONS, builtin.get_name())
                    || builtin.is_regex_operator()
                    || encoding == "SQL_ASCII" && contains_word(CHARACTER_FUNCTIONS, builtin.get_name()) =>
            {
                Err(describe_encoding_refusal(&describe_function(function), encoding))
            }
            _ => Ok(()),
        }
    }

    fn find_definition(&self, name: &str) -> Result<&'a CollationDefinition> {
        self.collations.find_definition(name).ok_or_else(|| {
            format!(
                "collation \"{name}\" does not exist or is not supported; use one such as \"C\", \"en_US\" or \
                 \"en-US-x-icu\""
            )
        })
    }

    fn load_collation(&self, name: &str) -> Result<Collation> {
        let collation = Collation::load(self.find_definition(name)?);
        match collation.get_problem() {
            Some(problem) => {
                Err(format!("collation \"{name}\" {COLLATION_MISMATCH_TEXT}: {problem}; or add COLLATE \"C\""))
            }
            None => Ok(collation),
        }
    }
}

/// Accepts only the calls whose result is the same for the foreign type as for its text form.
fn check_foreign_argument(
    column: &ForeignColumn,
    function: &Function,
    arguments: &[Scalar],
    derivations: &[Derivation],
) -> Result<()> {
    let is_accepted = match function {
        Function::IsNull | Function::Collate(CollationMarker::Text) => true,
        Function::Configured(function) => function.keeps_foreign_type(),
        // It was checked before it got its collation.
        Function::Collated(..) => true,
        Function::Case | Function::Coalesce => column.is_type_of_all(arguments, derivations),
        Function::Builtin(builtin) if contains_word(JSON_CONSTRUCTORS, builtin.get_name()) => {
            column.check_text_form()?;
            column.foreign_type.is_json_string
        }
        Function::Builtin(builtin) => {
            column.is_citext()
                && contains_word(CITEXT_FUNCTIONS, builtin.get_name())
                && arguments.iter().all(|argument| argument.data_type.get_element_type().is_none())
        }
        _ => false,
    };
    if is_accepted { Ok(()) } else { Err(column.describe_refusal(&describe_function(function))) }
}

/// Returns false only if `function` never tests its arguments, or parts of them, for equality.
fn compares_text(function: &Function) -> bool {
    match function {
        Function::IsNull | Function::Case | Function::Coalesce | Function::Array | Function::Cast => false,
        Function::Collate(_) | Function::Configured(_) => false,
        Function::Builtin(builtin) => {
            [NON_COMPARING_FUNCTIONS, JSON_CONSTRUCTORS].iter().all(|list| !contains_word(list, builtin.get_name()))
        }
        _ => true,
    }
}

fn describe_function(function: &Function) -> String {
    match function {
        Function::Any(predicate) | Function::All(predicate) => describe_function(predicate),
        _ => describe_name(function.get_name()),
    }
}

fn describe_name(name: &str) -> String {
    match name {
        "~~" | "!~~" => "LIKE".to_owned(),
        "~~*" | "!~~*" => "ILIKE".to_owned(),
        _ if name.starts_with(char::is_alphabetic) => name.to_owned(),
        _ => format!("operator {name}"),
    }
}

fn describe_encoding_refusal(operation: &str, encoding: &str) -> String {
    format!("{operation} depends on the encoding, which is {encoding} instead of UTF8; convert the database to UTF8")
}

fn build_marker(value: Scalar, marker: CollationMarker) -> Scalar {
    let data_type = value.data_type.clone();
    Scalar { kind: ExprKind::Call(Function::Collate(marker), vec![value]), data_type }
}

/// Returns `expression` without the markers at its root.
fn strip_markers(expression: &Scalar) -> &Scalar {
    match expression.as_call() {
        Some((Function::Collate(_), [operand])) => strip_markers(operand),
        _ => expression,
    }
}

fn find_unmarked(expression: &Scalar) -> Option<Scalar> {
    let operand = strip_markers(expression);
    (!std::ptr::eq(operand, expression)).then(|| {
        let mut operand = operand.clone();
        operand.replace_subexpressions(&find_unmarked);
        operand
    })
}

/// Returns the column of `block` that `variable` copies with only a `COLLATE` added, or else `variable`.
pub(super) fn find_uncollated_column(block: &Block, variable: Variable) -> Variable {
    let source = block.items.iter().find_map(|item| match item {
        Item::Map(output, value) if *output == variable => strip_markers(value).as_variable(),
        _ => None,
    });
    source.filter(|source| block.list_outputs().contains(source)).unwrap_or(variable)
}

/// Removes every [`Function::Collate`] call from `block`.
pub(super) fn remove_markers(block: &mut Block) {
    let remove_from_scalar = |scalar: &mut Scalar| scalar.replace_subexpressions(&find_unmarked);
    block.predicates.iter_mut().for_each(remove_from_scalar);
    for item in &mut block.items {
        match item {
            Item::Map(_, value) | Item::Left { gate: Some(value), .. } => remove_from_scalar(value),
            Item::Reduce(reduce) => (reduce.aggregates.iter_mut())
                .flat_map(|aggregate| aggregate.argument.iter_mut().chain(&mut aggregate.filter))
                .for_each(remove_from_scalar),
            Item::TopK(top) => top.limit.iter_mut().chain(&mut top.offset).for_each(remove_from_scalar),
            _ => {}
        }
        item.list_inputs_mut().into_iter().for_each(remove_markers);
    }
}
