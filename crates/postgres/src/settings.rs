//! Reads the settings that query results depend on, and the rules of the time zones, from the database itself.
//!
//! PostgreSQL does not expose its tzdata, so the rules are measured: see `zone_transitions.sql`. The library's
//! transitions only say where to look. They save the bisection, and find a period that is shorter than the sampling step.
//!
//! A query that computes a name can use any zone, and measuring them all completely takes too long for a reconnect. So a
//! zone keeps its deployed rules if coarse samples agree with them, until `watch_zone_rules` has measured it again.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use livejoin_data::{NamedZones, SessionSettings, Setting, Transition, ZoneRules, list_library_transitions};
use livejoin_sql::{ApplicationSource, ZoneReferences};
use serde::{Deserialize, Serialize};

use crate::catalog::Catalog;
use crate::connection::{Connection, PostgresUrl, quote_literal};
use crate::error::{Result, SourceError};

const SECONDS_PER_DAY: i64 = 86_400;
/// For the session's zone and for those that a query names.
const DAILY_STEP_SECONDS: i64 = SECONDS_PER_DAY;
/// For the other zones. PostgreSQL's `DetermineTimeZoneOffset` itself requires that no period is shorter.
const COMPLETE_STEP_SECONDS: i64 = 2 * SECONDS_PER_DAY;
const COARSE_STEP_SECONDS: i64 = 90 * SECONDS_PER_DAY;
/// A change of a setting is noticed by `Target`. An update of the server's tzdata is noticed within twice this time.
const RULES_CHECK_INTERVAL: Duration = Duration::from_secs(600);

const PREFETCH_TIMEOUT: Duration = Duration::from_secs(120);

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
    /// Whether a zone may have only coarse samples, so that the settings must not be deployed.
    is_coarse: bool,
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
    /// The result with the shortest step, by the name of the zone.
    zone_offsets: BTreeMap<String, Arc<ZoneOffsets>>,
}

impl Measurement {
    fn new(inputs: MeasurementInputs) -> Self {
        Self { inputs, time: Instant::now(), settings: VecDeque::new(), zone_offsets: BTreeMap::new() }
    }

    /// Measures each zone in `steps` that has no result with at most its step.
    async fn measure_zones(&mut self, connection: &mut Connection, mut steps: BTreeMap<String, i64>) -> Result<()> {
        steps.retain(|name, step| self.zone_offsets.get(name).is_none_or(|offsets| offsets.step > *step));
        let requests = Vec::from_iter(steps.iter().enumerate().map(|(index, (name, &step))| ZoneRequest {
            index,
            name: Some(name.clone()),
            step,
            hints: list_hints(name),
        }));
        if !requests.is_empty() {
            let offsets = read_offsets(connection, &requests).await?;
            self.zone_offsets.extend(steps.into_keys().zip(offsets.into_iter().map(Arc::new)));
        }
        Ok(())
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
    step: i64,
    initial_offset_seconds: i32,
    transitions: Vec<Transition>,
}

/// Returns the settings, with the zones that the queries of `source` and the generated columns of `catalog` need.
///
/// Without `deployed_zones`, the result only shows whether the queries compile.
pub(crate) async fn read_settings(
    connection: &mut Connection,
    catalog: &Catalog,
    source: &ApplicationSource,
    deployed_zones: Option<&NamedZones>,
) -> Result<UpstreamSettings> {
    read_cached_settings(connection, list_zone_references(catalog, source), deployed_zones).await
}

async fn read_cached_settings(
    connection: &mut Connection,
    references: ZoneReferences,
    deployed_zones: Option<&NamedZones>,
) -> Result<UpstreamSettings> {
    let inputs = MeasurementInputs::read(connection).await?;
    let latest = LATEST_MEASUREMENT.lock().expect("no holder panics").clone();
    let latest = latest.filter(|it| it.inputs == inputs && it.time.elapsed() < RULES_CHECK_INTERVAL);
    let measurement = latest.unwrap_or_else(|| Measurement::new(inputs));
    let is_usable = |it: &&UpstreamSettings| it.references == references && !(it.is_coarse && deployed_zones.is_some());
    match measurement.settings.iter().find(is_usable) {
        Some(cached) => Ok(cached.clone()),
        None => measure_settings(connection, measurement, &references, deployed_zones).await,
    }
}

/// Measures all zones on a new connection if `queries_sql` needs them, so that the stream does not wait for that later. After
/// a failure, `read_settings` measures them.
pub(crate) async fn prefetch_zones(url: PostgresUrl, queries_sql: String, deployed: Arc<SessionSettings>) {
    let mut references = ZoneReferences::default();
    references.add_sql(&queries_sql);
    if !references.has_computed_name {
        return;
    }
    let prefetch = async {
        let mut connection = Connection::open_for_queries(&url, "livejoin-probe").await?;
        read_cached_settings(&mut connection, references, Some(&deployed.named_zones)).await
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
    let UpstreamSettings { settings, references, .. } = upstream;
    loop {
        tokio::time::sleep(RULES_CHECK_INTERVAL).await;
        // A backend keeps the zones that it has loaded, so only a new one sees an update.
        let check = async {
            let mut connection = Connection::open_for_queries(url, "livejoin-probe").await?;
            let inputs = MeasurementInputs::read(&mut connection).await?;
            measure_settings(&mut connection, Measurement::new(inputs), references, Some(&NamedZones::default())).await
        };
        match tokio::time::timeout(RULES_CHECK_INTERVAL, check).await {
            Ok(Ok(current)) if current.settings != *settings => {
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
    deployed_zones: Option<&NamedZones>,
) -> Result<UpstreamSettings> {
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
    let request = ZoneRequest { index: 0, name: None, step: DAILY_STEP_SECONDS, hints: list_hints(&session_zone_name) };
    let session_zone = read_offsets(connection, &[request]).await?;
    settings.time_zone = session_zone.last().map_or(ZoneRules::UTC, ZoneOffsets::build_rules);
    read_named_zones(connection, references, deployed_zones, &mut measurement, &mut settings).await?;
    connection.execute("SET TimeZone = UTC").await?;
    let is_coarse = references.has_computed_name && deployed_zones.is_none();
    let settings = UpstreamSettings { settings: Arc::new(settings), references: references.clone(), is_coarse };
    if measurement.settings.len() == CACHED_SETTINGS_COUNT_MAX {
        measurement.settings.pop_front();
    }
    measurement.settings.push_back(settings.clone());
    *LATEST_MEASUREMENT.lock().expect("no holder panics") = Some(measurement);
    Ok(settings)
}

async fn read_named_zones(
    connection: &mut Connection,
    references: &ZoneReferences,
    deployed_zones: Option<&NamedZones>,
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
    let get_step = |name| if references.names.contains(name) { DAILY_STEP_SECONDS } else { COARSE_STEP_SECONDS };
    let steps = is_abbreviation.keys().map(|name| (name.clone(), get_step(name))).collect();
    measurement.measure_zones(connection, steps).await?;
    // PostgreSQL converts a local time with a varying abbreviation by the rules of a zone that it does not name.
    let is_supported = |measurement: &Measurement, name: &String| {
        !is_abbreviation[name] || measurement.zone_offsets[name].transitions.is_empty()
    };
    if let Some(deployed_zones) = deployed_zones {
        let is_deployed = |name: &String| {
            deployed_zones.find_zone(name).is_ok_and(|rules| *rules == measurement.zone_offsets[name].build_rules())
        };
        let new_names = is_abbreviation.keys().filter(|name| is_supported(measurement, name) && !is_deployed(name));
        let steps = new_names.map(|name| (name.clone(), COMPLETE_STEP_SECONDS)).collect();
        measurement.measure_zones(connection, steps).await?;
    }
    for name in is_abbreviation.keys().filter(|name| is_supported(measurement, name)) {
        settings.named_zones.add_zone(name, measurement.zone_offsets[name].build_rules());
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

#[cfg(test)]
mod tests {
    use livejoin_test_postgres::TestPostgres;

    use super::*;

    #[test]
    fn measure_completely_only_the_zones_that_differ_from_the_deployed_ones() {
        let server = TestPostgres::start();
        let mut references = ZoneReferences::default();
        references.add_sql("SELECT created_at AT TIME ZONE zone_name FROM items");
        let measure_zones = async {
            let connection = &mut Connection::open_for_queries(&server.get_url().parse()?, "test").await?;
            let mut measurement = Measurement::new(MeasurementInputs::read(connection).await?);
            read_named_zones(connection, &references, None, &mut measurement, &mut SessionSettings::default()).await?;
            let mut deployed_zones = NamedZones::default();
            for (name, offsets) in measurement.zone_offsets.iter().filter(|(name, _)| *name != "asia/gaza") {
                deployed_zones
                    .add_zone(name, if name == "europe/rome" { ZoneRules::UTC } else { offsets.build_rules() });
            }
            let mut settings = SessionSettings::default();
            read_named_zones(connection, &references, Some(&deployed_zones), &mut measurement, &mut settings).await?;
            Ok(measurement.zone_offsets)
        };
        let mut zone_offsets = livejoin_runtime::block_on_local(measure_zones).unwrap();
        zone_offsets.retain(|_, offsets| offsets.step == COMPLETE_STEP_SECONDS);
        assert_eq!(Vec::from_iter(zone_offsets.keys()), ["asia/gaza", "europe/rome"]);
    }
}
