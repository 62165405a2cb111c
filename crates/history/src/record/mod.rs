//! The recorder. It judges nothing: it drives clients and logs their traffic with times from one monotonic clock.

mod client_timeouts;
mod primary;
mod tab;
mod workload;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

pub(crate) use self::workload::TEAM_IDS;
use crate::FINAL_QUERY;
use crate::event::{Claims, Entry, Event, FORMAT_VERSION, Response, Version};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The time that the cluster gets to become available before the run, and again after it.
const AVAILABILITY_TIMEOUT: Duration = Duration::from_secs(60);
/// The time without commits and churn at the end of a run. It exceeds the delivery limit.
const FINAL_IDLE_TIME: Duration = Duration::from_secs(3);

#[derive(clap::Parser)]
pub struct RecordOptions {
    /// The history file to write.
    #[arg(long)]
    pub output: PathBuf,
    #[arg(long, required = true, value_delimiter = ',')]
    pub primary_urls: Vec<String>,
    #[arg(long, required = true, value_delimiter = ',')]
    pub gateway_urls: Vec<String>,
    /// A file with the URLs of gateways that are gone for good, one per line. It may appear and grow during the run.
    #[arg(long)]
    pub removed_gateways: Option<PathBuf>,
    /// Give the tabs the timeouts and the backoff of the TypeScript client. They then ignore --removed-gateways.
    #[arg(long)]
    pub client_timeouts: bool,
    #[arg(long, env = "LIVEJOIN_ADMIN_TOKEN", hide_env_values = true)]
    pub admin_token: String,
    #[arg(long, env = "LIVEJOIN_JWT_SECRET", hide_env_values = true)]
    pub jwt_secret: String,
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Concurrent writers. Each has one transaction in flight.
    #[arg(long, default_value_t = 16)]
    pub writers: usize,
    /// The mean pause of a writer between two transactions.
    #[arg(long, default_value = "20ms", value_parser = humantime::parse_duration)]
    pub write_interval: Duration,
    #[arg(long, default_value_t = 100)]
    pub tabs: usize,
    /// The mean time between rewinds or failovers. Without this option there are none.
    #[arg(long, value_parser = humantime::parse_duration)]
    pub fork_interval: Option<Duration>,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// The state that all clients of a run share.
struct Recorder {
    options: RecordOptions,
    start: Instant,
    /// The first write error replaces the writer.
    output: Mutex<std::io::Result<BufWriter<File>>>,
    http_client: reqwest::Client,
    primary_index: AtomicUsize,
    acknowledged_version: Mutex<Version>,
}

impl Recorder {
    fn get_time(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    fn is_load_running(&self) -> bool {
        self.start.elapsed() < self.options.duration
    }

    fn get_acknowledged_version(&self) -> Version {
        *self.acknowledged_version.lock().unwrap()
    }

    fn create_rng(&self, client_index: usize) -> StdRng {
        StdRng::seed_from_u64(self.options.seed << 32 | client_index as u64)
    }

    fn log_event(&self, event: Event) {
        let mut output = self.output.lock().unwrap();
        let line = serde_json::to_string(&Entry { time: self.get_time(), event }).expect("entries are valid JSON");
        if let Ok(writer) = output.as_mut()
            && let Err(error) = writeln!(writer, "{line}")
        {
            *output = Err(error);
        }
    }

    fn sign_token(&self, claims: Claims) -> String {
        let expiry = get_unix_time() as u64 + 86_400;
        let payload = json!({"team_id": claims.team_id, "sub": claims.user_id.to_string(), "exp": expiry});
        let key = jsonwebtoken::EncodingKey::from_secret(self.options.jwt_secret.as_bytes());
        key.and_then(|key| jsonwebtoken::encode(&Default::default(), &payload, &key))
            .expect("HS256 accepts `jwt_secret`")
    }

    fn choose_gateway_url(&self, rng: &mut StdRng) -> &str {
        let path = self.options.removed_gateways.as_ref();
        let removed_urls = path.and_then(|path| std::fs::read_to_string(path).ok()).unwrap_or_default();
        let is_listed = |url: &&String| removed_urls.lines().all(|removed_url| removed_url != *url);
        let urls: Vec<&String> = self.options.gateway_urls.iter().filter(is_listed).collect();
        urls.choose(rng).expect("`removed_gateways` must leave one of `gateway_urls`")
    }

    async fn send_query(&self, rng: &mut StdRng, claims: Claims, request: Value) -> Response {
        let sent_time = self.get_time();
        let url = format!("{}/v1/query", self.choose_gateway_url(rng));
        let response =
            send_request(self.http_client.post(&url).bearer_auth(self.sign_token(claims)).json(&request)).await;
        self.log_event(Event::QueryAnswered { url, sent_time, claims, request, response: response.clone() });
        response
    }

    async fn run_queries(&self, mut rng: StdRng) {
        while self.is_load_running() {
            let mut request = workload::choose_query(&mut rng);
            if rng.random_bool(0.5) {
                request["minimum_version"] = json!(self.get_acknowledged_version());
            }
            let claims = workload::choose_claims(&mut rng);
            self.send_query(&mut rng, claims, request).await;
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Reads the newest version, and at that version the receipts of all teams.
    async fn read_final_state(&self, mut rng: StdRng) {
        let request = json!({"query": FINAL_QUERY, "params": {}, "minimum_version": self.read_head_version().await});
        for team_id in workload::TEAM_IDS {
            let claims = Claims { team_id, user_id: 0 };
            while self.send_query(&mut rng, claims, request.clone()).await.is_indeterminate() {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    async fn run_load(&self) {
        let writers = join_all((1..=self.options.writers).map(|writer| self.run_writer(writer)));
        let queries = join_all((0..4).map(|index| self.run_queries(self.create_rng(1 << 21 | index))));
        tokio::join!(writers, queries, self.run_forks(self.create_rng(1 << 22)));
        sleep(FINAL_IDLE_TIME).await;
        self.read_final_state(self.create_rng(1 << 23)).await;
    }
}

/// Runs the workload against a cluster whose tables of the application are empty, and writes the history.
pub async fn record_history(options: RecordOptions) -> Result<()> {
    let file = File::create(&options.output).with_context(|| format!("cannot create {}", options.output.display()))?;
    let recorder = Recorder {
        start: Instant::now(),
        output: Mutex::new(Ok(BufWriter::new(file))),
        http_client: reqwest::Client::builder().tls_certs_only([]).no_proxy().timeout(REQUEST_TIMEOUT).build()?,
        primary_index: AtomicUsize::new(0),
        acknowledged_version: Mutex::new((1, 0)),
        options,
    };
    recorder.log_event(Event::Started { format_version: FORMAT_VERSION, unix_time: get_unix_time() });
    timeout(AVAILABILITY_TIMEOUT, recorder.insert_initial_rows()).await.context("no primary became available")??;
    let tab_count = recorder.options.tabs;
    tokio::select! {
        _ = join_all((0..tab_count).map(|tab| tab::run_tab(&recorder, tab))), if tab_count > 0 => {}
        // After a timeout the history lacks answers, which the checker reports.
        _ = timeout(recorder.options.duration + AVAILABILITY_TIMEOUT, recorder.run_load()) => {}
    }
    recorder.log_event(Event::Finished { tab_count });
    recorder.output.into_inner().unwrap().and_then(|mut writer| writer.flush()).context("cannot write the history")
}

async fn send_request(request: reqwest::RequestBuilder) -> Response {
    let exchange = async {
        let response = request.send().await?;
        let status = response.status().as_u16();
        let text = response.text().await?;
        Ok(Response { status, body: serde_json::from_str(&text).unwrap_or(Value::String(text)) })
    };
    exchange.await.unwrap_or_else(|error: reqwest::Error| Response { status: 0, body: json!(error.to_string()) })
}

/// Returns a uniformly distributed duration between 0 and twice `mean`.
fn draw_duration(rng: &mut StdRng, mean: Duration) -> Duration {
    mean.mul_f64(rng.random_range(0.0..2.0))
}

pub fn get_unix_time() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}
