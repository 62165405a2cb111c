//! Binds resolved expressions to the database's settings.
//!
//! Resolution knows no settings. It leaves a call that depends on them unfolded, and such a call evaluates as in UTC.
//! [`SettingsBinder`] then attaches the settings to the call, or refuses it. In UTC most calls stay as they are.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use bumpalo::Bump;
use xxhash_rust::xxh3::xxh3_64;

use super::{Expr, ExprKind, Function};
use crate::error::Result;
use crate::functions::{Builtin, Call, SERIES_COLUMN};
use crate::settings::{get_text_type, is_jsonb_scalar_type};
use crate::{AggregateFunction, DataType, Datum, ForeignType, Interval, SessionSettings, Setting, TypeError};

/// A strict function together with the settings that it reads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConfiguredFunction {
    operation: Operation,
    settings: Arc<SessionSettings>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Operation {
    Cast,
    /// Converts a `timestamp with time zone`, or an array of them, to the text that represents it in JSON.
    FormatJson,
    /// Converts the stored text form of ranges of `timestamp with time zone` to that of the session.
    FormatRanges,
    Builtin(&'static Builtin),
}

/// All functions of one query have the same settings, so they are left out.
impl Hash for ConfiguredFunction {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.operation.hash(state);
    }
}

impl<C> Expr<C> {
    /// Hashes what [`Hash`] leaves out: the settings that the expression reads.
    pub fn hash_settings(&self, state: &mut impl Hasher) {
        let ExprKind::Call(function, arguments) = &self.kind else { return };
        let function =
            if let Function::Any(predicate) | Function::All(predicate) = function { predicate } else { function };
        if let Function::Configured(function) = function {
            function.settings.hash(state);
        }
        arguments.iter().for_each(|argument| argument.hash_settings(state));
    }
}

impl ConfiguredFunction {
    pub fn get_name(&self) -> &str {
        match self.operation {
            Operation::Cast => "CAST",
            Operation::FormatJson => "format_json",
            Operation::FormatRanges => "format_ranges",
            Operation::Builtin(builtin) => builtin.get_name(),
        }
    }

    /// Returns whether the result is another text form of the argument, which has a [`ForeignType`].
    pub fn keeps_foreign_type(&self) -> bool {
        self.operation == Operation::FormatRanges
    }

    pub(super) fn is_cast(&self) -> bool {
        self.operation == Operation::Cast
    }

    pub(super) fn apply_function<'a>(&self, call: &Call<'a, '_>) -> Result<Datum<'a>> {
        match self.operation {
            _ if call.arguments.iter().any(|argument| argument.is_null()) => Ok(Datum::Null),
            Operation::Cast => self.settings.cast_datum(call.arguments[0], call.result_type, call.arena),
            Operation::FormatJson => self.settings.format_json_instants(call.arguments[0], call.arena),
            Operation::FormatRanges => self.settings.format_ranges(call.arguments[0], call.arena),
            Operation::Builtin(builtin) => (builtin.implementation)(&Call { settings: &self.settings, ..*call }),
        }
    }
}

/// How a call depends on the settings.
#[derive(Clone, Copy, PartialEq)]
enum Dependency {
    /// A cast from or to `timestamp with time zone`, other than to text.
    TimeZoneCast,
    /// A cast of text to a type whose input can depend on a setting, or whose input forms are a subset of PostgreSQL's.
    TextInput,
    TextCast,
    /// A cast of jsonb to a number or a boolean.
    JsonbCast,
    /// A function of the text forms of its arguments.
    TextOutput,
    JsonOutput,
    /// A date and time function. It may read `TimeZone` or a named zone, and take a unit or a template.
    TimeFunction(&'static Builtin),
}

fn get_scalar_type(data_type: &DataType) -> &DataType {
    data_type.get_element_type().unwrap_or(data_type)
}

fn has_time_zone(data_type: &DataType) -> bool {
    matches!(get_scalar_type(data_type), DataType::TimestampTz(_))
}

/// Returns the setting that selects the text form of `data_type`.
fn find_output_setting(data_type: &DataType) -> Option<Setting> {
    match get_scalar_type(data_type) {
        DataType::Date | DataType::Timestamp(_) | DataType::TimestampTz(_) => Some(Setting::DateStyle),
        DataType::Interval => Some(Setting::IntervalStyle),
        DataType::Real | DataType::Double => Some(Setting::ExtraFloatDigits),
        _ => None,
    }
}

impl<C> Expr<C> {
    pub(super) fn depends_on_settings(&self) -> bool {
        self.find_dependency().is_some()
    }

    /// Returns whether this or a subexpression converts a floating-point number to text or JSON.
    pub fn has_float_output(&self) -> bool {
        let Some((_, arguments)) = self.as_call() else { return false };
        let is_output = matches!(
            self.find_dependency(),
            Some(Dependency::TextCast | Dependency::TextOutput | Dependency::JsonOutput)
        );
        let is_float = |argument: &Self| find_output_setting(&argument.data_type) == Some(Setting::ExtraFloatDigits);
        arguments.iter().any(|argument| is_output && is_float(argument) || argument.has_float_output())
    }

    fn find_dependency(&self) -> Option<Dependency> {
        let (function, arguments) = self.as_call()?;
        let has_styled_argument = arguments.iter().any(|argument| find_output_setting(&argument.data_type).is_some());
        match (function, arguments) {
            (Function::Cast, [source]) => {
                let source_type = get_scalar_type(&source.data_type);
                match get_scalar_type(&self.data_type) {
                    _ if source.data_type.is_string() && self.data_type.get_element_type().is_some() => {
                        Some(Dependency::TextInput)
                    }
                    target if target.is_string() => has_styled_argument.then_some(Dependency::TextCast),
                    DataType::Date | DataType::Timestamp(_) | DataType::TimestampTz(_) | DataType::Interval
                        if source_type.is_string() =>
                    {
                        Some(Dependency::TextInput)
                    }
                    DataType::Json | DataType::Jsonb if source_type.is_string() => Some(Dependency::TextInput),
                    target if *source_type == DataType::Jsonb && is_jsonb_scalar_type(target) => {
                        Some(Dependency::JsonbCast)
                    }
                    target => (has_time_zone(source_type) != has_time_zone(target)).then_some(Dependency::TimeZoneCast),
                }
            }
            (Function::Builtin(builtin), _) if has_styled_argument => match builtin.get_name() {
                "||" | "concat" | "concat_ws" | "array_to_string" if self.data_type.is_string() => {
                    Some(Dependency::TextOutput)
                }
                "to_json" | "to_jsonb" | "array_to_json" | "json_build_object" | "jsonb_build_object"
                | "json_build_array" | "jsonb_build_array" | "row_to_json" => Some(Dependency::JsonOutput),
                "+" | "-" | SERIES_COLUMN if has_time_zone(&self.data_type) => Some(Dependency::TimeFunction(builtin)),
                "date_bin" | "date_part" | "date_trunc" | "extract" | "timezone" | "to_char" => {
                    Some(Dependency::TimeFunction(builtin))
                }
                _ => None,
            },
            _ => None,
        }
    }
}

/// Binds the expressions of one query, and records which zones they read.
#[derive(Clone, Debug)]
pub struct SettingsBinder {
    settings: Arc<SessionSettings>,
    reads_time_zone: bool,
    reads_version: bool,
    /// `None` stands for every named zone.
    zone_names: BTreeSet<Option<String>>,
}

impl SettingsBinder {
    pub fn new(settings: Arc<SessionSettings>) -> Self {
        Self { settings, reads_time_zone: false, reads_version: false, zone_names: BTreeSet::new() }
    }

    /// Returns a hash of the rules that the bound expressions read, or `None` if they would be the same in any schema.
    pub fn compute_checksum(&self) -> Option<u64> {
        let SessionSettings { time_zone, named_zones, .. } = &*self.settings;
        let time_zone = self.reads_time_zone.then_some(time_zone);
        let all_zones = self.zone_names.contains(&None).then_some(named_zones);
        let zones = Vec::from_iter(self.zone_names.iter().flatten().map(|name| named_zones.find_zone(name).ok()));
        let text =
            serde_json::to_vec(&(time_zone, all_zones, zones, self.reads_version)).expect("every map key is a string");
        (self.reads_time_zone || self.reads_version || !self.zone_names.is_empty()).then(|| xxh3_64(&text))
    }

    /// Records that a parameter of `data_type` is parsed under the settings.
    pub fn bind_parameter(&mut self, data_type: &DataType) {
        self.reads_time_zone |= self.settings.affects_input(data_type);
    }

    /// Returns the session's text form of `column`, which is a stored column of `foreign_type`.
    pub fn bind_foreign_column<C>(&mut self, column: Expr<C>, foreign_type: &ForeignType) -> Expr<C> {
        if !foreign_type.has_time_zone() || self.settings.time_zone.is_utc() {
            return column;
        }
        self.reads_time_zone = true;
        Expr::new_call(self.configure_operation(Operation::FormatRanges), vec![column], DataType::Text)
    }

    /// Attaches the settings to every call that depends on them, and folds the constants that resolution left.
    /// Binding an expression again changes nothing.
    pub fn bind_expression<C>(&mut self, expression: &mut Expr<C>) -> Result<(), TypeError> {
        self.bind_subexpression(expression).map(drop)
    }

    pub fn bind_aggregate_argument<C>(
        &mut self,
        function: &AggregateFunction,
        argument: &mut Expr<C>,
    ) -> Result<(), TypeError> {
        if matches!(function, AggregateFunction::JsonAgg { .. } | AggregateFunction::JsonbAgg) {
            self.bind_json_output(argument)?;
        }
        Ok(())
    }

    /// Returns whether `expression` became a literal.
    fn bind_subexpression<C>(&mut self, expression: &mut Expr<C>) -> Result<bool, TypeError> {
        let dependency = expression.find_dependency();
        let Expr { kind: ExprKind::Call(function, arguments), data_type } = expression else { return Ok(false) };
        let mut has_new_literal = false;
        for argument in arguments.iter_mut() {
            has_new_literal |= self.bind_subexpression(argument)?;
        }
        let operation = match dependency {
            Some(dependency) => self.bind_call(dependency, arguments, data_type)?,
            None if has_new_literal => None,
            None => return Ok(false),
        };
        if let Some(operation) = operation {
            *function = self.configure_operation(operation);
        }
        match expression.fold_constant() {
            // PostgreSQL accepts more input forms, so this error would be livejoin's alone, at every row.
            Err(error) if dependency == Some(Dependency::TextInput) => {
                Err(TypeError::from_literal(error, &expression.data_type))
            }
            result => Ok(result.unwrap_or(false)),
        }
    }

    /// Returns the operation that must replace the call's function, if any.
    fn bind_call<C>(
        &mut self,
        dependency: Dependency,
        arguments: &mut [Expr<C>],
        result_type: &DataType,
    ) -> Result<Option<Operation>, TypeError> {
        let is_affected_cast = match dependency {
            Dependency::TimeZoneCast => !self.settings.time_zone.is_utc(),
            Dependency::TextInput => self.settings.affects_input(result_type),
            Dependency::JsonbCast => {
                self.reads_version |= self.settings.has_version_18_rules;
                return Ok(self.settings.has_version_18_rules.then_some(Operation::Cast));
            }
            Dependency::TextCast => {
                self.check_text_form(&arguments[0].data_type)?;
                self.is_local(&arguments[0].data_type)
            }
            Dependency::TextOutput => {
                arguments.iter_mut().try_for_each(|argument| self.bind_text_output(argument))?;
                false
            }
            Dependency::JsonOutput => {
                arguments.iter_mut().try_for_each(|argument| self.bind_json_output(argument))?;
                false
            }
            Dependency::TimeFunction(builtin) => return self.bind_time_function(builtin, arguments, result_type),
        };
        self.reads_time_zone |= is_affected_cast;
        Ok(is_affected_cast.then_some(Operation::Cast))
    }

    fn configure_operation(&self, operation: Operation) -> Function {
        Function::Configured(Box::new(ConfiguredFunction { operation, settings: self.settings.clone() }))
    }

    /// Returns whether values of `data_type` are shown in a zone other than UTC.
    fn is_local(&self, data_type: &DataType) -> bool {
        has_time_zone(data_type) && !self.settings.time_zone.is_utc()
    }

    fn check_text_form(&self, data_type: &DataType) -> Result<()> {
        let Some(setting) = find_output_setting(data_type) else { return Ok(()) };
        self.settings.check_setting(setting, format_args!("converting {} to text or JSON", data_type.strip_modifiers()))
    }

    fn bind_text_output<C>(&mut self, argument: &mut Expr<C>) -> Result<()> {
        self.check_text_form(&argument.data_type)?;
        self.format_local_argument(argument, Operation::Cast);
        Ok(())
    }

    /// JSON has ISO dates under every `DateStyle`.
    fn bind_json_output<C>(&mut self, argument: &mut Expr<C>) -> Result<()> {
        if find_output_setting(&argument.data_type) != Some(Setting::DateStyle) {
            self.check_text_form(&argument.data_type)?;
        }
        self.format_local_argument(argument, Operation::FormatJson);
        Ok(())
    }

    /// Replaces a `timestamp with time zone` by its text, which the enclosing function then copies.
    fn format_local_argument<C>(&mut self, argument: &mut Expr<C>, operation: Operation) {
        if self.is_local(&argument.data_type) {
            self.reads_time_zone = true;
            let text_type = get_text_type(&argument.data_type);
            let source = std::mem::replace(argument, Expr::new_null());
            *argument = Expr::new_call(self.configure_operation(operation), vec![source], text_type);
        }
    }

    fn bind_time_function<C>(
        &mut self,
        builtin: &'static Builtin,
        arguments: &[Expr<C>],
        result_type: &DataType,
    ) -> Result<Option<Operation>, TypeError> {
        let zone_index = match (builtin.get_name(), arguments.len()) {
            ("timezone", _) => Some(0),
            ("date_trunc", 3) => Some(2),
            _ => None,
        };
        self.check_constant_arguments(builtin, arguments, zone_index, result_type)?;
        let reads_settings = match zone_index.map(|index| &arguments[index]) {
            Some(zone) if zone.data_type.is_string() => {
                let name = zone.as_literal().map(|name| name.as_str().unwrap_or_default().to_owned());
                if name.is_none() && !self.settings.named_zones.is_complete {
                    return Err(TypeError::Mismatch("the time zone must be a string literal here".to_owned()));
                }
                self.zone_names.insert(name);
                true
            }
            Some(_) => false,
            None => {
                let is_local =
                    builtin.get_name() != "date_bin" && arguments.iter().any(|it| self.is_local(&it.data_type));
                self.reads_time_zone |= is_local;
                let reads_version = self.settings.has_version_18_rules
                    && matches!(builtin.get_name(), "extract" | "date_part")
                    && arguments[1].data_type == DataType::Interval;
                self.reads_version |= reads_version;
                is_local || reads_version
            }
        };
        Ok(reads_settings.then_some(Operation::Builtin(builtin)))
    }

    /// Refuses a constant unit, template, zone or stride that fails at every row, by calling the function with it and
    /// with valid values for the other arguments.
    fn check_constant_arguments<C>(
        &self,
        builtin: &'static Builtin,
        arguments: &[Expr<C>],
        zone_index: Option<usize>,
        result_type: &DataType,
    ) -> Result<()> {
        if matches!(builtin.get_name(), "+" | "-" | SERIES_COLUMN) {
            return Ok(());
        }
        let samples =
            arguments.iter().enumerate().map(|(index, argument)| match (&argument.data_type, argument.as_literal()) {
                (DataType::Date, _) => Datum::Date(0),
                (DataType::Timestamp(_), _) => Datum::Timestamp(0),
                (DataType::TimestampTz(_), _) => Datum::TimestampTz(0),
                (_, Some(constant)) if !constant.is_null() => constant,
                (DataType::Interval, _) => Datum::Interval(Interval { microseconds: 1, ..Interval::default() }),
                _ if zone_index == Some(index) => Datum::from("UTC"),
                _ => Datum::from("year"),
            });
        let samples: Vec<Datum<'_>> = samples.collect();
        let arena = Bump::new();
        (builtin.implementation)(&Call { arguments: &samples, result_type, arena: &arena, settings: &self.settings })
            .map(drop)
    }
}
