//! Values, rows, schemas, streams and scalar expressions. No I/O.
//!
//! Semantics are those of PostgreSQL 15. Collations load glibc's locales and ICU on their first use.

mod aggregate;
mod array_text;
mod bytea;
mod change;
mod clock;
mod collation;
mod data_type;
mod datetime;
mod datum;
mod definitions;
mod dependency;
mod error;
mod expr;
mod float_text;
mod functions;
mod interval;
mod json;
mod jsonb;
mod key;
mod mutations;
mod name_lookups;
mod names;
mod numeric;
mod prefetch;
mod reserved_json_key;
mod routing;
mod row;
mod schema;
mod settings;
mod sort_key;
mod stream;
mod text;
mod time_zone;

pub use aggregate::{Accumulator, AggregateCall, AggregateFunction, is_aggregate, resolve_aggregate};
pub use bumpalo::Bump;
pub use change::{Change, ChangeReader, MalformedChanges, append_change, merge_changes};
pub use clock::{
    CLOCK_INPUT, CLOCK_KEY, CLOCK_STREAM, CLOCK_TABLE, decode_clock_row, encode_clock_row, get_clock_table,
};
pub use collation::{
    CaseConversion, Collation, CollationDefinition, CollationProvider, Collations, ForeignType, Probe, ProbeResult,
    TextCast,
};
pub use data_type::{DataType, EnumType};
pub use datum::{Datum, Interval, Value};
pub use definitions::{
    ColumnAddition, Definitions, FunctionDefinition, FunctionParameter, Policy, RelationProblem, Restriction,
    Subscriber, ViewDefinition,
};
pub use dependency::Dependency;
pub use error::{EvaluationError, TypeError, redact_operands};
pub use expr::{
    CollatedFunction, CollationMarker, Comparison, Expr, ExprKind, Function, SettingsBinder, coerce_implicitly,
    find_common_type, is_builtin_function, resolve_array, resolve_assignment, resolve_case, resolve_cast,
    resolve_condition, resolve_default, resolve_function, resolve_in_list, resolve_operator, resolve_quantified,
};
pub use functions::{Builtin, RegularExpression, SetColumn, resolve_percentile, resolve_set_function};
pub use json::{append_json, append_json_row, append_json_string, parse_json};
pub use jsonb::JSON_DEPTH_MAX;
pub use key::{append_key, encode_key};
pub use mutations::{ClientMutation, MUTATION_TABLE, get_mutation_table};
pub use name_lookups::{BUILTIN_SCHEMA_NAME, NameLookups, NamedObjects, ObjectKind, expand_search_path};
pub use names::{DEFAULT_SCHEMA_NAME, Names, ObjectName, truncate_name};
pub use numeric::NUMERIC_DIGITS_MAX;
pub use prefetch::{prefetch_address, prefetch_value};
pub use reserved_json_key::{escape_reserved_keys, unescape_reserved_keys};
pub use routing::{FanOut, ReplicatedRoute, Route, RouteHop, Routing};
pub use row::{
    EncodedValue, EncodedValues, MalformedRow, Row, append_datum, build_array, build_unreadable, encode_row,
};
pub use schema::{
    Column, ProvenLoss, Schema, Table, TableCopy, UnsupportedObject, UpcomingInput, WaitingStreams, get_partition,
};
pub use settings::{SessionSettings, Setting};
pub use sort_key::{SortOrder, append_sort_key};
pub use stream::{InputId, PartitionId, StreamId, TableId};
pub use text::{VALUE_BYTES_MAX, append_text, parse_large_output, parse_text};
pub use time_zone::{NamedZones, Transition, ZoneRules, list_library_transitions, list_library_zone_names};
