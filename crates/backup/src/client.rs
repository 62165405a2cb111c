//! Runs a job that is a client of the log, until it finishes, fails or stops making progress.

use std::time::{Duration, Instant};

use anyhow::{anyhow, bail};
use livejoin_cluster::{Environment, LinkId, Node};
use livejoin_protocol::Message;
use livejoin_protocol::record::LogState;
use livejoin_reader::{LogReader, ReaderConfig};
use livejoin_runtime::{ClientOptions, run_client, wait_for_termination};

const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) enum Step<Output> {
    /// `progress` is any number that changes whenever the job advances.
    Pending {
        progress: u64,
        deadline: Instant,
    },
    Finished(Output),
}

pub(crate) trait Job {
    type Output;

    /// Says what the job waits for, as in "timed out waiting for ...".
    const AWAITED_EVENT: &str;

    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message);
    fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId);
    fn poll(&mut self, environment: &mut dyn Environment) -> anyhow::Result<Step<Self::Output>>;
}

struct JobNode<J: Job> {
    job: J,
    progress: u64,
    progressed_at: Instant,
    outcome: Option<anyhow::Result<J::Output>>,
}

impl<J: Job> Node for JobNode<J> {
    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        self.job.handle_message(environment, link, message);
    }

    fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId) {
        self.job.handle_link_closed(environment, link);
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        let now = environment.get_time();
        self.outcome = Some(match self.job.poll(environment) {
            Ok(Step::Pending { progress, deadline }) => {
                if std::mem::replace(&mut self.progress, progress) != progress {
                    self.progressed_at = now;
                }
                if now < self.progressed_at + PROGRESS_TIMEOUT {
                    return deadline;
                }
                Err(anyhow!("timed out after {PROGRESS_TIMEOUT:?} waiting for {}", J::AWAITED_EVENT))
            }
            Ok(Step::Finished(output)) => Ok(output),
            Err(error) => Err(error),
        });
        now
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn get_status(&self, _environment: &dyn Environment) -> serde_json::Value {
        serde_json::Value::Null
    }
}

/// A signal ends the job with an error instead of ending the process, so that temporary files are removed.
pub(crate) async fn run_job<J: Job + 'static>(options: &ClientOptions, job: J) -> anyhow::Result<J::Output> {
    let node = JobNode { job, progress: 0, progressed_at: Instant::now(), outcome: None };
    tokio::select! {
        handle = run_client(options, node, |node| node.outcome.is_some()) => {
            handle.call(|node, _| node.outcome.take()).expect("the job has an outcome")
        }
        () = wait_for_termination()? => bail!("interrupted by a signal"),
    }
}

pub(crate) fn create_reader(options: &ClientOptions) -> LogReader {
    // The reader follows no input, so it never holds parts.
    let config = ReaderConfig { log_servers: options.log_servers.clone(), seed: rand::random(), pending_bytes_max: 0 };
    LogReader::new(config, Default::default())
}

/// Reads the log's state, without competing for the writer epoch.
pub(crate) struct StateJob(pub LogReader);

impl Job for StateJob {
    type Output = LogState;

    const AWAITED_EVENT: &str = "a quorum of --log-servers";

    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        if let Message::ReaderResponse(response) = message {
            self.0.handle_response(environment, link, response);
        }
    }

    fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId) {
        self.0.handle_link_closed(environment, link);
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> anyhow::Result<Step<LogState>> {
        let Some(state) = self.0.get_log_state().cloned() else {
            return Ok(Step::Pending { progress: 0, deadline: self.0.poll(environment) });
        };
        self.0.close_links(environment);
        Ok(Step::Finished(state))
    }
}
