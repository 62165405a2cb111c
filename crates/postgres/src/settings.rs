//! Reads the settings that query results depend on, and the rules of the time zones, from the database itself.
//!
//! PostgreSQL does not expose its tzdata, so the rules are measured: see `zone_transitions.sql`. The library's
//! transitions only say where to look. They save the bisection, and find a period that is shorter than the sampling step.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use livejoin_data::{SessionSettings, Setting, Transition, ZoneRules, list_library_transitions};
use livejoin_sql::{ApplicationSource, ZoneReferences};
use serde::{Deserialize, Serialize};

use crate::catalog::Catalog;
use crate::connection::{Connection, PostgresUrl, quote_literal};
use crate::error::{Result, SourceError};

const SECONDS_PER_DAY: i64 = 86_400;
/// For the session's zone and for those that a query names. No period of tzdata is shorter.
const FINE_STEP_SECONDS: i64 = 3 * SECONDS_PER_DAY;
/// For the other zones, which are read only if a query computes a name.
const COARSE_STEP_SECONDS: i64 = 90 * SECONDS_PER_DAY;
/// A change of a setting is noticed by `Target`. An update of the server's tzdata is noticed within twice this time.
const RULES_CHECK_INTERVAL: Duration = Duration::from_secs(600);

const PREFETCH_TIMEOUT: Duration = Duration::from_secs(15);

/// Enough for the deployed application and the pending ones.
const CACHED_SETTINGS_COUNT_MAX: usize = 4;

/// An SQL expression for a JSON object of the values that a new session starts with. The source's own `SET` commands do
/// not affect them.
pub(crate) fn build_defaults_sql() -> String {
    let names = Setting::ALL.map(|setting| quote_literal(setting.get_name())).join(", ");
    format!(
        "(SELECT json_object_agg(name, reset_val) FROM pg_settings \
          WHERE name IN ('TimeZone', 'timezone_abbreviations', {names}))"
    )
}

/// The settings, and the references for which their named zones were read.
#[derive(Clone, Debug, Default)]
pub(crate) struct UpstreamSettings {
    pub settings: Arc<SessionSettings>,
    references: ZoneReferences,
}

/// Measuring every zone takes seconds, and the catalog is read after each schema change and reconnect.
static LATEST_MEASUREMENT: Mutex<Option<Measurement>> = Mutex::new(None);

#[derive(Clone)]
struct Measurement {
    inputs: MeasurementInputs,
    /// Of the oldest result.
    time: Instant,
    /// The oldest first.
    settings: VecDeque<UpstreamSettings>,
    /// By the name of the zone and `ZoneRequest::step`.
    zone_offsets: BTreeMap<(String, i64), Arc<ZoneOffsets>>,
}

impl Measurement {
    fn new(inputs: MeasurementInputs) -> Self {
        Self { inputs, time: Instant::now(), settings: VecDeque::new(), zone_offsets: BTreeMap::new() }
    }
}

/// Everything that the measured settings depend on, except the references and the server's tzdata.
#[derive(Clone, PartialEq, Eq)]
struct MeasurementInputs {
    server_start_time: String,
    defaults: BTreeMap<String, String>,
}

impl MeasurementInputs {
    async fn read(connection: &mut Connection) -> Result<Self> {
        let sql = format!("SELECT json_build_array(pg_postmaster_start_time(), {})", build_defaults_sql());
        let (server_start_time, defaults) = connection.query_json(&sql).await?;
        Ok(Self { server_start_time, defaults })
    }
}

#[derive(Serialize)]
struct ZoneRequest {
    index: usize,
    /// `None` for the session's zone.
    name: Option<String>,
    step: i64,
    hints: Vec<i64>,
}

#[derive(Deserialize)]
struct ZoneOffsets {
    initial_offset_seconds: i32,
    transitions: Vec<Transition>,
}

/// Returns the settings, with the zones that the queries of `source` and the generated columns of `catalog` need.
pub(crate) async fn read_settings(
    connection: &mut Connection,
    catalog: &Catalog,
    source: &ApplicationSource,
) -> Result<UpstreamSettings> {
    read_cached_settings(connection, list_zone_references(catalog, source)).await
}

async fn read_cached_settings(connection: &mut Connection, references: ZoneReferences) -> Result<UpstreamSettings> {
    let inputs = MeasurementInputs::read(connection).await?;
    let latest = LATEST_MEASUREMENT.lock().expect("no holder panics").clone();
    let latest = latest.filter(|it| it.inputs == inputs && it.time.elapsed() < RULES_CHECK_INTERVAL);
    let measurement = latest.unwrap_or_else(|| Measurement::new(inputs));
    let settings = match measurement.settings.iter().find(|it| it.references == references) {
        Some(cached) => cached.settings.clone(),
        None => measure_settings(connection, measurement, &references).await?,
    };
    Ok(UpstreamSettings { settings, references })
}

/// Measures all zones on a new connection if `queries_sql` needs them, so that the stream does not wait for that later. After
/// a failure, `read_settings` measures them.
pub(crate) async fn prefetch_zones(url: PostgresUrl, queries_sql: String) {
    let mut references = ZoneReferences::default();
    references.add_sql(&queries_sql);
    if !references.has_computed_name {
        return;
    }
    let prefetch = async {
        let mut connection = Connection::open_for_queries(&url, "livejoin-probe").await?;
        read_cached_settings(&mut connection, references).await
    };
    if let Ok(Err(error)) = tokio::time::timeout(PREFETCH_TIMEOUT, prefetch).await {
        tracing::debug!("cannot measure the time zones before the deploy: {error}");
    }
}

fn list_zone_references(catalog: &Catalog, source: &ApplicationSource) -> ZoneReferences {
    let mut references = ZoneReferences::default();
    references.add_sql(&source.queries_sql);
    let columns = catalog.tables.iter().flat_map(|table| &table.columns);
    columns.filter_map(|column| column.generation.as_ref()).for_each(|it| references.add_sql(it.get_expression()));
    references
}

/// Fails once the database has other rules than `upstream`. A failed check proves nothing.
pub(crate) async fn watch_zone_rules(url: &PostgresUrl, upstream: &UpstreamSettings) -> Result<Infallible> {
    let UpstreamSettings { settings, references } = upstream;
    loop {
        tokio::time::sleep(RULES_CHECK_INTERVAL).await;
        // A backend keeps the zones that it has loaded, so only a new one sees an update.
        let check = async {
            let mut connection = Connection::open_for_queries(url, "livejoin-probe").await?;
            let inputs = MeasurementInputs::read(&mut connection).await?;
            measure_settings(&mut connection, Measurement::new(inputs), references).await
        };
        match tokio::time::timeout(RULES_CHECK_INTERVAL, check).await {
            Ok(Ok(current)) if current != *settings => {
                return Err(SourceError::TargetChanged("other time zone rules".to_owned()));
            }
            Ok(Ok(_)) => {}
            Ok(Err(error)) => tracing::warn!("cannot check the database's time zone rules: {error}"),
            Err(_) => {
                tracing::warn!("checking the database's time zone rules timed out after {RULES_CHECK_INTERVAL:?}")
            }
        }
    }
}

/// Adds the settings for `references` to `measurement`, which becomes the latest one.
async fn measure_settings(
    connection: &mut Connection,
    mut measurement: Measurement,
    references: &ZoneReferences,
) -> Result<Arc<SessionSettings>> {
    let mut defaults = measurement.inputs.defaults.clone();
    let has_version_18_rules = connection.query_json::<i32>("SHOW server_version_num").await? >= 180_000;
    let mut settings = SessionSettings { is_from_database: true, has_version_18_rules, ..SessionSettings::default() };
    for setting in Setting::ALL {
        let value = defaults.remove(setting.get_name()).filter(|value| !setting.is_supported(value));
        settings.unsupported_values.extend(value.map(|value| (setting, value)));
    }
    // From PostgreSQL 18 on, the session's zone also decides what an abbreviation means.
    connection.execute("SET TimeZone TO DEFAULT").await?;
    let session_zone_name = defaults.remove("TimeZone").unwrap_or_default();
    let request = ZoneRequest { index: 0, name: None, step: FINE_STEP_SECONDS, hints: list_hints(&session_zone_name) };
    let session_zone = read_offsets(connection, &[request]).await?;
    settings.time_zone = session_zone.last().map_or(ZoneRules::UTC, ZoneOffsets::build_rules);
    read_named_zones(connection, references, &mut measurement, &mut settings).await?;
    connection.execute("SET TimeZone = UTC").await?;
    let settings = Arc::new(settings);
    if measurement.settings.len() == CACHED_SETTINGS_COUNT_MAX {
        measurement.settings.pop_front();
    }
    measurement.settings.push_back(UpstreamSettings { settings: settings.clone(), references: references.clone() });
    *LATEST_MEASUREMENT.lock().expect("no holder panics") = Some(measurement);
    Ok(settings)
}

async fn read_named_zones(
    connection: &mut Connection,
    references: &ZoneReferences,
    measurement: &mut Measurement,
    settings: &mut SessionSettings,
) -> Result<()> {
    if *references == ZoneReferences::default() {
        return Ok(());
    }
    let sql = "SELECT json_object_agg(name, is_abbreviation) FROM (
        SELECT lower(name COLLATE \"C\") AS name, bool_or(is_abbreviation) AS is_abbreviation FROM (
            SELECT name, false FROM pg_timezone_names UNION ALL SELECT abbrev, true FROM pg_timezone_abbrevs
        ) names (name, is_abbreviation) GROUP BY 1) distinct_names";
    let mut is_abbreviation: BTreeMap<String, bool> = connection.query_json(sql).await?;
    // Some systems list every zone a second time, with this prefix.
    is_abbreviation.retain(|name, _| {
        references.names.contains(name) || references.has_computed_name && !name.starts_with("posix/")
    });
    let get_key = |name: &String| {
        (name.clone(), if references.names.contains(name) { FINE_STEP_SECONDS } else { COARSE_STEP_SECONDS })
    };
    let keys = is_abbreviation.keys().map(get_key);
    let missing_keys = Vec::from_iter(keys.filter(|key| !measurement.zone_offsets.contains_key(key)));
    let requests = missing_keys.iter().enumerate().map(|(index, (name, step))| ZoneRequest {
        index,
        name: Some(name.clone()),
        step: *step,
        hints: list_hints(name),
    });
    if !missing_keys.is_empty() {
        let offsets = read_offsets(connection, &Vec::from_iter(requests)).await?;
        measurement.zone_offsets.extend(missing_keys.into_iter().zip(offsets.into_iter().map(Arc::new)));
    }
    for (name, is_abbreviation) in &is_abbreviation {
        let Some(offsets) = measurement.zone_offsets.get(&get_key(name)) else { continue };
        // PostgreSQL converts a local time with such an abbreviation by the rules of a zone that it does not name.
        let is_varying_abbreviation = *is_abbreviation && !offsets.transitions.is_empty();
        if !is_varying_abbreviation {
            settings.named_zones.add_zone(name, offsets.build_rules());
        }
    }
    settings.named_zones.is_complete = references.has_computed_name;
    Ok(())
}

fn list_hints(zone_name: &str) -> Vec<i64> {
    let (_, transitions) = list_library_transitions(zone_name).unwrap_or_default();
    transitions.iter().map(|transition| transition.epoch_seconds).collect()
}

/// Returns one element per request.
async fn read_offsets(connection: &mut Connection, requests: &[ZoneRequest]) -> Result<Vec<ZoneOffsets>> {
    let range = ZoneRules::get_listed_range();
    let mut sql = include_str!("zone_transitions.sql").to_owned();
    for instant in [":start", "instant", "middle"] {
        let offset = format!(
            "(CASE WHEN zone.name IS NULL THEN date_part('timezone', to_timestamp({instant})) \
              ELSE date_part('epoch', to_timestamp({instant}) AT TIME ZONE zone.name) - {instant} END)::bigint"
        );
        sql = sql.replace(&format!(":offset({instant})"), &offset);
    }
    let zones = serde_json::to_string(requests).expect("a request has no map");
    let sql = sql
        .replace(":start", &format!("({})::bigint", range.start))
        .replace(":end", &format!("({})::bigint", range.end - 1))
        .replace("(:zones)", &format!("({})", quote_literal(&zones)));
    connection.query_json(&sql).await
}

impl ZoneOffsets {
    fn build_rules(&self) -> ZoneRules {
        ZoneRules::from_transitions(self.initial_offset_seconds, self.transitions.clone())
    }
}
