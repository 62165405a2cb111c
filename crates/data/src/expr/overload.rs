//! Selection among the overloads of a function or operator, by the rules of PostgreSQL's "Type Conversion" chapter.

use super::coercion::{Category, classify_type, find_common_type, is_implicit_cast};
use crate::DataType;
use crate::functions::Builtin;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Parameter {
    Exact(DataType),
    /// The element type that all `AnyElement` and `AnyArray` arguments of a call are converted to.
    AnyElement,
    AnyArray,
    AnyNonArray,
    Any,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Signature {
    pub name: String,
    pub parameters: Vec<Parameter>,
    /// The last parameter takes any number of arguments, including none.
    pub is_variadic: bool,
    pub result: Parameter,
}

impl Parameter {
    fn parse(text: &str) -> Self {
        match text {
            "anyelement" => Self::AnyElement,
            "anyarray" => Self::AnyArray,
            "anynonarray" => Self::AnyNonArray,
            "any" => Self::Any,
            _ => {
                let data_type = DataType::from_name(text.trim_end_matches("[]"), &[]);
                let data_type = data_type.expect("signatures name built-in types");
                Self::Exact(if text.ends_with("[]") { data_type.into_array() } else { data_type })
            }
        }
    }

    fn is_exactly(&self, data_type: &DataType) -> bool {
        matches!(self, Self::Exact(parameter_type) if parameter_type == data_type)
    }

    fn get_category(&self) -> Category {
        if let Self::Exact(data_type) = self { classify_type(data_type).0 } else { Category::Other }
    }

    fn is_preferred(&self) -> bool {
        matches!(self, Self::Exact(DataType::Double | DataType::Text | DataType::TimestampTz(_)))
    }

    /// Returns the type that an argument of `argument_type` is converted to.
    fn substitute_type(&self, element_type: &DataType, argument_type: &DataType) -> DataType {
        match self {
            Self::Exact(data_type) => data_type.clone(),
            Self::AnyElement => element_type.clone(),
            Self::AnyArray => element_type.clone().into_array(),
            Self::AnyNonArray | Self::Any if *argument_type == DataType::Unknown => DataType::Text,
            Self::AnyNonArray | Self::Any => argument_type.clone(),
        }
    }
}

/// The concrete types of one call.
pub(super) struct Instance {
    pub parameter_types: Vec<DataType>,
    pub result_type: DataType,
}

impl Signature {
    /// Parses `name(parameter, parameter...) -> result`.
    pub fn parse(text: &str) -> Self {
        let (name, rest) = text.split_once('(').expect("a signature has parameters");
        let (parameters, result) = rest.split_once(") -> ").expect("a signature has a result");
        Self {
            name: name.to_owned(),
            parameters: parameters.trim_end_matches("...").split_terminator(", ").map(Parameter::parse).collect(),
            is_variadic: parameters.ends_with("..."),
            result: Parameter::parse(result),
        }
    }

    pub fn is_polymorphic_parameter(&self, index: usize) -> bool {
        !matches!(self.get_parameter(index), Parameter::Exact(_))
    }

    fn get_parameter(&self, index: usize) -> &Parameter {
        &self.parameters[index.min(self.parameters.len() - 1)]
    }

    /// Returns `None` if the arguments cannot be converted implicitly.
    pub(super) fn instantiate(&self, argument_types: &[DataType]) -> Option<Instance> {
        let required_count = self.parameters.len() - usize::from(self.is_variadic);
        if argument_types.len() < required_count || (!self.is_variadic && argument_types.len() > required_count) {
            return None;
        }
        let pairs = || argument_types.iter().enumerate().map(|(index, argument)| (self.get_parameter(index), argument));
        let mut element_types = Vec::new();
        for (parameter, argument) in pairs().filter(|(_, argument)| **argument != DataType::Unknown) {
            match (parameter, argument) {
                (Parameter::Exact(target), _) if !is_implicit_cast(argument, target) => return None,
                (Parameter::AnyElement | Parameter::AnyNonArray, DataType::Array(_)) => return None,
                (Parameter::AnyElement, _) => element_types.push(argument),
                (Parameter::AnyArray, _) => element_types.push(argument.get_element_type()?),
                _ => {}
            }
        }
        let element_type = find_common_type("argument", element_types).ok()?.strip_modifiers();
        Some(Instance {
            parameter_types: pairs()
                .map(|(parameter, argument)| parameter.substitute_type(&element_type, argument))
                .collect(),
            result_type: self.result.substitute_type(&element_type, &DataType::Unknown),
        })
    }

    fn count_matches(&self, types: &[DataType], is_match: impl Fn(&Parameter, &DataType) -> bool) -> usize {
        types.iter().enumerate().filter(|(index, data_type)| is_match(self.get_parameter(*index), data_type)).count()
    }
}

/// Returns the best overloads for `argument_types`: none, one, or several if the call is ambiguous.
pub(super) fn select_overloads(
    overloads: &'static [Builtin],
    argument_types: &[DataType],
    is_operator: bool,
) -> Vec<&'static Builtin> {
    let mut candidates: Vec<_> =
        overloads.iter().filter(|overload| overload.signature.instantiate(argument_types).is_some()).collect();
    let normalize =
        |data_type: &DataType| if data_type.is_string() { DataType::Text } else { data_type.strip_modifiers() };
    let types: Vec<DataType> = argument_types.iter().map(normalize).collect();
    let assumed_types = assume_unknown_types(&types);
    if is_operator && let Some(assumed_types) = &assumed_types {
        retain_best(&mut candidates, |signature| {
            signature.count_matches(assumed_types, Parameter::is_exactly) == types.len()
        });
    }
    retain_best(&mut candidates, |signature| signature.count_matches(&types, Parameter::is_exactly));
    retain_best(&mut candidates, |signature| {
        signature.count_matches(&types, |parameter, argument| {
            parameter.is_exactly(argument)
                || (parameter.is_preferred() && parameter.get_category() == classify_type(argument).0)
        })
    });
    for index in (0..types.len()).filter(|&index| types[index] == DataType::Unknown) {
        retain_best(&mut candidates, |signature| signature.get_parameter(index).get_category() == Category::String);
        let get_category = |candidate: &Builtin| candidate.signature.get_parameter(index).get_category();
        if candidates.windows(2).all(|pair| get_category(pair[0]) == get_category(pair[1])) {
            retain_best(&mut candidates, |signature| signature.get_parameter(index).is_preferred());
        }
    }
    if let Some(assumed_types) = &assumed_types {
        retain_best(&mut candidates, |signature| signature.instantiate(assumed_types).is_some());
    }
    candidates
}

/// If all typed arguments have one type, returns that type for every argument.
fn assume_unknown_types(types: &[DataType]) -> Option<Vec<DataType>> {
    let mut known_types = types.iter().filter(|data_type| **data_type != DataType::Unknown);
    let first = known_types.next()?;
    known_types.all(|data_type| data_type == first).then(|| vec![first.clone(); types.len()])
}

fn retain_best<S: Ord>(candidates: &mut Vec<&Builtin>, get_score: impl Fn(&Signature) -> S) {
    let best_score = candidates.iter().map(|candidate| get_score(&candidate.signature)).max();
    candidates.retain(|candidate| Some(get_score(&candidate.signature)) == best_score);
}
