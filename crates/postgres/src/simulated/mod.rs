//! The source for the whole-cluster simulation: the real state machine, with a session that does no I/O.
//!
//! That session makes the same calls of `Ingest`, in the same order, as the one in `crate::session`. It takes one step
//! at a time, so that every fault can occur between two calls. The simulation provides the server.

mod copies;
mod session;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_cluster::{Environment, LinkId, Node};
use livejoin_disk::Disk;
use livejoin_progress::Version;
use livejoin_protocol::{Address, Message};
use livejoin_sql::ApplicationSource;
use livejoin_writer::{ApprovalConfig, FanOutLimits, RowFile, RowFileConfig};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::session::Session;
pub use crate::decoder::Commit;
use crate::metrics::SourceMetrics;
use crate::source::{Source, SourceConfig};

const STANDBY_STEP_INTERVAL: Duration = Duration::from_millis(25);
const STEP_DELAY_MAX: Duration = Duration::from_millis(20);

pub struct ServerState {
    /// Identifies the server's run.
    pub server_start_us: i64,
    pub timeline: u32,
    /// Where the server's history leaves each earlier timeline.
    pub switch_lsns: BTreeMap<u32, u64>,
    pub flush_lsn: u64,
    pub unix_time_us: i64,
    /// `None` if there is no slot.
    pub slot_lsn: Option<u64>,
    /// The text form of `pg_current_snapshot()`.
    pub snapshot_text: String,
    /// Changes whenever the result of `read_catalog` does, apart from its LSN.
    pub catalog_revision: String,
}

/// Tells the simulation which of the server's states the following records have to show.
#[derive(Clone, Copy, Debug)]
pub enum SessionEvent {
    Activated,
    /// The records after `head` change nothing visible.
    ReloadStarted {
        head: Version,
    },
    SnapshotDeployed {
        version: Version,
        lsn: u64,
    },
    /// The position of each record after `head` is an LSN plus `lsn_offset`.
    StreamStarted {
        head: Version,
        lsn_offset: u64,
    },
}

/// The connections of one source to a modeled server. The methods after `is_open` require that it holds.
pub trait ServerConnection {
    fn report_event(&mut self, event: SessionEvent);
    fn open_connection(&mut self);
    fn close_connection(&mut self);
    fn is_open(&self) -> bool;

    fn get_server_state(&self) -> ServerState;
    fn has_commit(&self, commit: Commit) -> bool;
    /// Returns what `catalog.sql` does.
    fn read_catalog(&self) -> serde_json::Value;
    /// Returns the visible rows of a table, with the text of each column in order.
    fn read_rows(&self, table_name: &str) -> Vec<Vec<Option<String>>>;
    /// Returns whether a transaction that has written is still open, or has committed without being visible.
    fn has_open_writers(&self) -> bool;
    fn commit_marker(&mut self);

    fn terminate_slot_holder(&mut self);
    /// Returns false if the slot is missing or in use.
    fn drop_slot(&mut self) -> bool;
    /// Returns the slot's LSN, or `None` if it exists already. Requires that no writer is open.
    fn create_slot(&mut self) -> Option<u64>;
    /// Returns false if the slot is missing or in use.
    fn start_replication(&mut self, start_lsn: u64) -> bool;
    fn receive_messages(&mut self) -> Vec<Bytes>;
    fn confirm_lsn(&mut self, lsn: u64);
}

pub struct SimulatedSourceConfig {
    pub name: String,
    pub log_servers: Vec<Address>,
    pub seed: u64,
    pub directory: ApplicationSource,
    pub transaction_bytes_max: usize,
    pub disk: Box<dyn Disk>,
}

pub struct SimulatedSource {
    source: Source,
    /// With the generation of its activation.
    session: Option<(u64, Session)>,
    next_step_at: Option<Instant>,
    random: StdRng,
    /// If set, the caller of `request_deploy` must call `approve_deploy`.
    pub approval_config: Option<ApprovalConfig>,
}

impl SimulatedSource {
    pub fn new(config: SimulatedSourceConfig) -> Self {
        let SimulatedSourceConfig { name, log_servers, seed, directory, transaction_bytes_max, disk } = config;
        // The small cache and blocks make a few rows reach the disk, and split the leaves of the indexes.
        let (cache_bytes, block_bytes) = ([4000, 30_000][seed as usize / 3 % 2], [64, 512][seed as usize / 6 % 2]);
        let file_config = RowFileConfig { cache_bytes, block_bytes, ..RowFileConfig::default() };
        let config = SourceConfig {
            directory_error: None,
            name,
            log_servers,
            seed,
            standby_delay: Duration::ZERO,
            transaction_bytes_max,
            // The simulated clock stands still within a step, so this suspends a batch at every opportunity or at none.
            step_duration: Duration::from_millis(seed / 12 % 2),
            row_file: Some(RowFile::create(disk, file_config).expect("the simulated disk has power")),
            directory,
        };
        let mut source = Source::new(config, SourceMetrics::default());
        source.set_standby_check(Ok(()));
        Self { source, session: None, next_step_at: None, random: StdRng::seed_from_u64(seed), approval_config: None }
    }

    pub fn set_fan_out_limits(&mut self, limits: FanOutLimits) {
        self.source.set_fan_out_limits(limits);
    }

    /// Takes the session's next step, if it is due. Call it before each `Node::poll`.
    pub fn run_session(&mut self, environment: &dyn Environment, connection: &mut dyn ServerConnection) {
        let now = environment.get_time();
        if self.next_step_at.is_some_and(|time| now < time) {
            return;
        }
        let generation = self.source.get_generation();
        if self.session.take_if(|(session_generation, _)| Some(*session_generation) != generation).is_some() {
            connection.close_connection();
        }
        let Some(generation) = generation else {
            self.next_step_at = Some(now + STANDBY_STEP_INTERVAL);
            return;
        };
        let (_, session) = self.session.get_or_insert_with(|| {
            connection.report_event(SessionEvent::Activated);
            (generation, Session::default())
        });
        let mut ingest = self.source.get_ingest(environment, generation).expect("the generation is current");
        session.run_step(&mut ingest, connection, &mut self.random);
        self.next_step_at = Some(now + self.random.random_range(Duration::ZERO..STEP_DELAY_MAX));
    }

    /// Does nothing on a standby.
    pub fn request_deploy(&mut self, environment: &dyn Environment, files: ApplicationSource) {
        let generation = self.source.get_generation();
        if let Some(mut ingest) = generation.and_then(|generation| self.source.get_ingest(environment, generation)) {
            ingest.request_deploy(files, true);
            self.approval_config.into_iter().for_each(|config| ingest.require_approval(config, false));
        }
    }

    /// Grants the approval for which the pending deploy waits, if any.
    pub fn approve_deploy(&mut self, environment: &dyn Environment) {
        if let Some(mut ingest) = self.source.get_generation().and_then(|it| self.source.get_ingest(environment, it))
            && let Some(id) = ingest.get_pending_deploy_id()
            && let Some(deploy) = ingest.take_prepared_deploy(id)
        {
            ingest.answer_prepared_deploy(id, deploy.version, Ok(()));
        }
    }
}

impl Node for SimulatedSource {
    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        self.source.handle_message(environment, link, message);
    }

    fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId) {
        self.source.handle_link_closed(environment, link);
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        self.next_step_at.into_iter().fold(self.source.poll(environment), Instant::min)
    }

    fn is_ready(&self) -> bool {
        self.source.is_ready()
    }

    fn start_draining(&mut self, environment: &mut dyn Environment) {
        self.source.start_draining(environment);
    }

    fn is_drained(&self) -> bool {
        self.source.is_drained()
    }

    fn get_status(&self, environment: &dyn Environment) -> serde_json::Value {
        self.source.get_status(environment)
    }
}
