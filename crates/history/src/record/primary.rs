//! Clients of the primary API: writers, and the administrator that requests rewinds and failovers.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::StdRng;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::workload::{TransactionGenerator, build_initial_operations};
use super::{RETRY_INTERVAL, Recorder, draw_duration, send_request};
use crate::event::{Event, Response, Version, parse_version};

/// The number of a writer's newest acknowledged transactions that it may send again.
const REPEATABLE_TRANSACTION_COUNT: usize = 500;
const MEAN_REWIND_DEPTH: Duration = Duration::from_millis(700);

impl Recorder {
    /// Sends a request to the primary that answered last, and selects the next one if the outcome is indeterminate.
    async fn send_primary_request(
        &self,
        method: Method,
        path: &str,
        configure: impl FnOnce(RequestBuilder) -> RequestBuilder,
    ) -> Response {
        let index = self.primary_index.load(Ordering::Relaxed);
        let urls = &self.options.primary_urls;
        let request = self.http_client.request(method, format!("{}{path}", urls[index % urls.len()]));
        let response = send_request(configure(request.bearer_auth(&self.options.admin_token))).await;
        if response.is_indeterminate() {
            self.primary_index.fetch_max(index + 1, Ordering::Relaxed);
        }
        response
    }

    async fn commit_transaction(&self, writer: usize, key: i64, operations: &[Value]) -> Response {
        self.log_event(Event::TransactionSent { writer, key, operations: operations.to_vec() });
        let body = json!({"operations": operations});
        loop {
            let configure = |request: RequestBuilder| request.header("Idempotency-Key", key).json(&body);
            let response = self.send_primary_request(Method::POST, "/v1/transactions", configure).await;
            self.log_event(Event::TransactionAnswered { writer, response: response.clone() });
            if let Some(version) = parse_version(&response.body["version"]) {
                let mut acknowledged_version = self.acknowledged_version.lock().unwrap();
                *acknowledged_version = version.max(*acknowledged_version);
            }
            if !response.is_indeterminate() {
                return response;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    pub(super) async fn insert_initial_rows(&self) -> Result<()> {
        let response = self.commit_transaction(0, 0, &build_initial_operations()).await;
        ensure!(response.status == 200, "inserting the initial rows failed: {response:?}");
        Ok(())
    }

    pub(super) async fn run_writer(&self, writer: usize) {
        let mut rng = self.create_rng(writer);
        let mut generator = TransactionGenerator::new(writer);
        let mut acknowledged: VecDeque<(i64, Vec<Value>)> = VecDeque::new();
        while self.is_load_running() {
            if !acknowledged.is_empty() && rng.random_bool(0.03) {
                let (key, operations) = &acknowledged[rng.random_range(0..acknowledged.len())];
                self.commit_transaction(writer, *key, operations).await;
            } else {
                // Keys increase with time, so that each commit tends to change `recent_receipts`.
                let key = self.start.elapsed().as_micros() as i64 * (self.options.writers as i64 + 1) + writer as i64;
                let operations = generator.generate_transaction(&mut rng, key);
                if self.commit_transaction(writer, key, &operations).await.status == 200 {
                    acknowledged.push_front((key, operations));
                    acknowledged.truncate(REPEATABLE_TRANSACTION_COUNT);
                }
            }
            sleep(draw_duration(&mut rng, self.options.write_interval)).await;
        }
    }

    pub(super) async fn read_head_version(&self) -> Version {
        loop {
            let sent_time = self.get_time();
            let response = self.send_primary_request(Method::GET, "/v1/status", |request| request).await;
            let version = parse_version(&response.body["version"]);
            self.log_event(Event::StatusAnswered { sent_time, response });
            match version {
                Some(version) => return version,
                None => sleep(RETRY_INTERVAL).await,
            }
        }
    }

    /// Requests rewinds and failovers. None of them discards the initial rows, which precede every `target`.
    pub(super) async fn run_forks(&self, mut rng: StdRng) {
        let Some(fork_interval) = self.options.fork_interval else { return };
        let initial_position = self.get_acknowledged_version().1;
        loop {
            let remaining_time = self.options.duration.saturating_sub(self.start.elapsed());
            sleep(draw_duration(&mut rng, fork_interval).min(remaining_time)).await;
            if !self.is_load_running() {
                return;
            }
            let (_, mut position) = self.read_head_version().await;
            sleep(draw_duration(&mut rng, MEAN_REWIND_DEPTH)).await;
            let head = self.read_head_version().await;
            if rng.random_bool(0.15) {
                // A deep rewind, often below an earlier fork.
                position -= position.saturating_sub(initial_position).min(rng.random_range(0..5000)) / 2;
            }
            let (path, body) = if rng.random_bool(0.6) {
                self.log_event(Event::RewindSent { target: (head.0, position) });
                ("/v1/admin/rewind", json!({"timeline": head.0, "position": position}))
            } else {
                let lag = if rng.random_bool(0.3) { 0 } else { head.1.saturating_sub(position) };
                self.log_event(Event::FailoverSent { lag });
                ("/v1/admin/failover", json!({"lag": lag}))
            };
            let key = format!("fork-{}", self.start.elapsed().as_nanos());
            let configure = |request: RequestBuilder| request.header("Idempotency-Key", &key).json(&body);
            let response = self.send_primary_request(Method::POST, path, configure).await;
            self.log_event(Event::ForkAnswered { response });
        }
    }
}
