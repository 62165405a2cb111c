//! The PostgreSQL connection, and the comparison of outcomes.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use livejoin_data::{
    DataType, Datum, EvaluationError, Row, SessionSettings, TypeError, ZoneRules, encode_row, list_library_zone_names,
};
use livejoin_test_postgres::postgres::Client;
use livejoin_test_postgres::{TestPostgres, query_text_rows};
use rand::SeedableRng;
use rand::rngs::StdRng;

static SERVER: LazyLock<TestPostgres> = LazyLock::new(|| {
    let server = TestPostgres::start_with_settings(&[("log_min_messages", "fatal")]);
    server.connect().batch_execute("CREATE TYPE priority AS ENUM ('low', 'medium', 'high')").unwrap();
    server
});

/// Their transitions skip or repeat an hour, half an hour, midnight and a whole day.
pub const TIME_ZONES: [&str; 4] = ["America/Los_Angeles", "Australia/Lord_Howe", "America/Sao_Paulo", "Pacific/Apia"];

/// UTC, with every named zone.
static SETTINGS: LazyLock<Arc<SessionSettings>> = LazyLock::new(|| {
    let mut settings = SessionSettings::default();
    let version_rows = query_text_rows(&mut SERVER.connect(), "SHOW server_version_num").unwrap();
    settings.has_version_18_rules = version_rows[0][0].as_ref().unwrap().parse::<u32>().unwrap() >= 180_000;
    settings.named_zones.is_complete = true;
    for name in list_library_zone_names() {
        ZoneRules::from_library_name(&name).into_iter().for_each(|rules| settings.named_zones.add_zone(&name, rules));
    }
    Arc::new(settings)
});

#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    Value { type_name: String, text: Option<String> },
    TypeError,
    EvaluationError,
}

impl Outcome {
    /// Also checks that the value is valid when it is stored in a row.
    pub fn from_result(result: Result<Datum<'_>, EvaluationError>, data_type: &DataType) -> Self {
        let Ok(datum) = result else { return Self::EvaluationError };
        assert!(Row::validate(&encode_row([datum])).is_ok(), "{datum:?} is not a valid value");
        let text = (!datum.is_null()).then(|| datum.to_string());
        Self::Value { type_name: data_type.strip_modifiers().to_string(), text }
    }
}

impl From<TypeError> for Outcome {
    fn from(error: TypeError) -> Self {
        if matches!(error, TypeError::InvalidLiteral(_)) { Self::EvaluationError } else { Self::TypeError }
    }
}

pub struct Oracle {
    client: Client,
    pub random: StdRng,
    pub scale: usize,
    pub settings: Arc<SessionSettings>,
    time_zone: &'static str,
    comparison_count: usize,
    /// The differences by the construct that was tested.
    differences: BTreeMap<String, Vec<String>>,
}

fn read_setting(name: &str) -> u64 {
    std::env::var(name).map_or(1, |value| value.parse().expect("the setting is an integer"))
}

impl Oracle {
    pub fn connect() -> Self {
        Self {
            client: SERVER.connect(),
            random: StdRng::seed_from_u64(read_setting("LIVEJOIN_TEST_SEED")),
            scale: read_setting("LIVEJOIN_TEST_SCALE") as usize,
            settings: SETTINGS.clone(),
            time_zone: "UTC",
            comparison_count: 0,
            differences: BTreeMap::new(),
        }
    }

    /// Applies to the expressions that are evaluated. Results are still shown in UTC.
    pub fn set_time_zone(&mut self, name: &'static str) {
        Arc::make_mut(&mut self.settings).time_zone = ZoneRules::from_library_zone(name).unwrap();
        self.time_zone = name;
        self.client.batch_execute(&format!("SET TimeZone = '{name}'")).unwrap();
    }

    pub fn query_column(&mut self, sql: &str) -> Vec<String> {
        let rows = query_text_rows(&mut self.client, sql).unwrap_or_else(|error| panic!("{sql}: {error:?}"));
        rows.into_iter().map(|mut row| row.remove(0).unwrap_or("null".into())).collect()
    }

    /// Evaluates `SELECT expression from_clause`.
    pub fn evaluate_expression(&mut self, expression: &str, from_clause: &str) -> Outcome {
        let sql = format!("SELECT v, pg_typeof(v) FROM (SELECT {expression} AS v {from_clause}) s");
        match query_text_rows(&mut self.client, &sql) {
            Ok(rows) => {
                let type_name = rows[0][1].clone().unwrap();
                let text = rows[0][0].clone().map(|text| self.format_in_utc(text, &type_name));
                Outcome::Value { type_name, text }
            }
            Err(error) => match error.code().unwrap_or_else(|| panic!("{sql}: {error}")).code() {
                "42601" => panic!("{sql}: {error:?}"),
                code if code.starts_with("42") => Outcome::TypeError,
                _ => Outcome::EvaluationError,
            },
        }
    }

    fn format_in_utc(&mut self, text: String, type_name: &str) -> String {
        if self.time_zone == "UTC" || !type_name.starts_with("timestamp with time zone") {
            return text;
        }
        self.client.batch_execute("BEGIN; SET LOCAL TimeZone = UTC").unwrap();
        let text = self.query_column(&format!("SELECT '{text}'::{type_name}")).remove(0);
        self.client.batch_execute("COMMIT").unwrap();
        text
    }

    pub fn compare_results<T: PartialEq + std::fmt::Debug>(
        &mut self,
        construct: &str,
        sql: &str,
        actual: T,
        expected: T,
    ) {
        self.comparison_count += 1;
        if actual != expected {
            let difference =
                format!("{sql} in {}\n    actual:   {actual:?}\n    expected: {expected:?}", self.time_zone);
            self.differences.entry(construct.to_owned()).or_default().push(difference.chars().take(600).collect());
        }
    }

    /// Fails with the first differences of each construct, if there are any.
    pub fn assert_no_differences(self) {
        println!("{} comparisons", self.comparison_count);
        for (construct, differences) in &self.differences {
            println!("{construct}: {} differences", differences.len());
            differences.iter().take(3).for_each(|difference| println!("  {difference}"));
        }
        assert!(self.comparison_count > 0 && self.differences.is_empty());
    }
}
