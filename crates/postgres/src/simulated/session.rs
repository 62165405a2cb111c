//! The steps of the simulated session.

use std::cmp::Reverse;
use std::sync::Arc;

use livejoin_data::Schema;
use livejoin_sql::ApplicationSource;
use livejoin_writer::LoadRouter;
use rand::Rng;
use rand::rngs::StdRng;

use super::copies::{Backfills, TableCopy};
use super::{ServerConnection, ServerState, SessionEvent};
use crate::catalog::Catalog;
use crate::decoder::{Event, Proof};
use crate::error::{Reload, Result, SourceError};
use crate::event_reader::EventReader;
use crate::mapping::Mapping;
use crate::session::TableStates;
use crate::session::continuity::{UpstreamObservation, check_continuity};
use crate::setup::SlotName;
use crate::source::{CompiledSources, Ingest, Observation, ServerIdentity, Sources, StagedRows, WalProof};
use crate::tables::{CatalogCheck, CatalogEvidence};

#[derive(Default)]
enum Phase {
    #[default]
    Connecting,
    /// `server_state` was read when the connection was opened.
    Confirming {
        confirmation_id: u64,
        server_state: ServerState,
    },
    /// Each step starts once the log has committed everything.
    PreparingReload {
        step: ReloadStep,
        sources: Sources,
        has_slot: bool,
    },
    Staging(Staging),
    Streaming(Stream),
}

enum ReloadStep {
    Fork(Reload, WalProof),
    ClaimSlot,
    DropSlot,
    CreateSlot,
}

struct Staging {
    router: Arc<LoadRouter>,
    mapping: Arc<Mapping>,
    lsn: u64,
    catalog_revision: String,
    copies: Vec<TableCopy>,
}

struct Stream {
    /// `None` once new files have to be compiled.
    catalog_revision: Option<String>,
    /// Received in one step, and applied in the next.
    reader: EventReader,
    batch: Vec<Result<Event>>,
    backfills: Backfills,
}

/// The sessions of one activation.
#[derive(Default)]
pub(super) struct Session {
    phase: Phase,
    /// A reload that the stream asked for and that has not started.
    pending_reload: Option<Reload>,
}

/// What one step works with.
struct Step<'a, 'b> {
    ingest: &'a mut Ingest<'b>,
    connection: &'a mut dyn ServerConnection,
    random: &'a mut StdRng,
    pending_reload: &'a mut Option<Reload>,
}

fn create_error(message: &str) -> SourceError {
    SourceError::Response(message.to_owned())
}

/// The modeled catalog has no definitions and no locks.
fn create_compiled_sources(current: Arc<Mapping>) -> CompiledSources {
    CompiledSources { current, target: None, evidence: CatalogEvidence::default(), has_met_lock: false }
}

fn get_slot_name() -> SlotName {
    SlotName::DEFAULT.parse().expect("the default is valid")
}

impl Session {
    pub fn run_step(&mut self, ingest: &mut Ingest<'_>, connection: &mut dyn ServerConnection, random: &mut StdRng) {
        let mut step = Step { ingest, connection, random, pending_reload: &mut self.pending_reload };
        match step.advance_phase(std::mem::take(&mut self.phase)) {
            Ok(phase) => self.phase = phase,
            Err(error) => {
                tracing::info!("the session has ended: {error}");
                connection.close_connection();
                ingest.end_session(error.to_string());
                if let SourceError::Reload(reload) = error {
                    self.pending_reload = Some(reload);
                }
            }
        }
    }
}

impl Step<'_, '_> {
    fn advance_phase(&mut self, phase: Phase) -> Result<Phase> {
        if let Phase::Connecting = phase {
            self.ingest.check_log()?;
            self.connection.open_connection();
        }
        if !self.connection.is_open() {
            return Err(create_error("the connection is closed"));
        }
        match phase {
            Phase::Connecting => {
                let server_state = self.connection.get_server_state();
                self.ingest.mark_connected(server_state.server_start_us, None);
                Ok(Phase::Confirming { confirmation_id: self.ingest.request_confirmation(), server_state })
            }
            Phase::Confirming { confirmation_id, server_state } if self.ingest.is_confirmed(confirmation_id) => {
                self.resume_or_reload(server_state.slot_lsn)
            }
            Phase::PreparingReload { step, sources, has_slot } if self.ingest.is_flushed() => {
                self.prepare_reload(step, sources, has_slot)
            }
            Phase::Confirming { .. } | Phase::PreparingReload { .. } => Ok(phase),
            Phase::Staging(_) | Phase::Streaming(_) if !self.ingest.has_capacity() => Ok(phase),
            Phase::Staging(staging) => self.stage_snapshot(staging),
            Phase::Streaming(mut stream) => self.follow_stream(&mut stream).map(|()| Phase::Streaming(stream)),
        }
    }

    fn get_server(&self) -> ServerIdentity {
        ServerIdentity { system_id: 1, timeline: self.connection.get_server_state().timeline }
    }

    fn build_mapping(&self, source: &ApplicationSource, previous: &Schema) -> Arc<Mapping> {
        let mut catalog: Catalog =
            serde_json::from_value(self.connection.read_catalog()).expect("the modeled catalog is valid");
        Arc::make_mut(&mut catalog.settings.settings).is_from_database = true;
        Arc::new(Mapping::build(catalog, source, previous).expect("the simulated application compiles"))
    }

    fn compile_sources(&self, sources: &Sources) -> CompiledSources {
        let schema = self.ingest.get_deployed_schema();
        let target = sources.target.as_ref().map(|(id, source)| (*id, Ok(self.build_mapping(source, &schema))));
        CompiledSources { target, ..create_compiled_sources(self.build_mapping(&sources.current, &schema)) }
    }

    fn resume_or_reload(&mut self, slot_lsn: Option<u64>) -> Result<Phase> {
        self.connection.terminate_slot_holder();
        if slot_lsn.is_some() && !self.ingest.owns_slot(&get_slot_name()) {
            // A restore of the log has lost its claim. The operator does what the real session's error says.
            self.connection.drop_slot();
            return Err(create_error("the slot was not created for this log"));
        }
        let (mut sources, state) = (self.ingest.take_sources(), self.connection.get_server_state());
        let (compiled, resume_point) = (self.compile_sources(&sources), self.ingest.get_resume_point());
        let followed_server = self.ingest.get_followed_server();
        let switch_lsn = followed_server.and_then(|it| state.switch_lsns.get(&it.identity.timeline).copied());
        let upstream = UpstreamObservation {
            is_slot_synchronized: true,
            server: self.get_server(),
            flush_lsn: state.flush_lsn,
            slot_lsn,
            switch_lsn,
            mapping: Some(&compiled.current),
        };
        let proof = check_continuity(&upstream, followed_server, resume_point);
        match proof.and_then(|proof| self.pending_reload.clone().map_or(Ok(proof), Err)) {
            Ok(proof) => self.start_stream(compiled, Some(proof)),
            Err(reload) => {
                if let (Some((id, Ok(target))), Some((_, source))) = (&compiled.target, sources.target.take())
                    && self.ingest.adopt_deploy(*id, &target.application)
                {
                    sources.current = source;
                }
                let proof =
                    followed_server.map(|_| self.read_wal_proof(&reload, WalProof::new(switch_lsn, state.flush_lsn)));
                let step = ReloadStep::Fork(reload, proof.unwrap_or_default());
                Ok(Phase::PreparingReload { step, sources, has_slot: slot_lsn.is_some() })
            }
        }
    }

    fn read_wal_proof(&self, reload: &Reload, mut proof: WalProof) -> WalProof {
        for anchor in self.ingest.list_anchors_to_prove(Some(reload)) {
            if proof.is_undecided(&anchor) {
                proof.add_result(&anchor, self.connection.has_commit(anchor.commit));
            }
        }
        proof
    }

    fn prepare_reload(&mut self, step: ReloadStep, sources: Sources, has_slot: bool) -> Result<Phase> {
        let step = match step {
            ReloadStep::Fork(reload, proof) => {
                self.connection.report_event(SessionEvent::ReloadStarted { head: self.ingest.get_version() });
                self.ingest.start_reload(&reload, self.get_server(), proof);
                ReloadStep::ClaimSlot
            }
            ReloadStep::ClaimSlot => {
                self.ingest.claim_slot(&get_slot_name());
                ReloadStep::DropSlot
            }
            ReloadStep::DropSlot => {
                *self.pending_reload = None;
                if has_slot && !self.connection.drop_slot() {
                    return Err(create_error("the slot is missing or in use"));
                }
                ReloadStep::CreateSlot
            }
            ReloadStep::CreateSlot if self.connection.has_open_writers() => ReloadStep::CreateSlot,
            ReloadStep::CreateSlot => return self.start_staging(&sources),
        };
        Ok(Phase::PreparingReload { step, sources, has_slot })
    }

    fn start_staging(&mut self, sources: &Sources) -> Result<Phase> {
        let lsn = self.connection.create_slot().ok_or_else(|| create_error("the slot exists"))?;
        let unused_ids = self.ingest.get_deployed_schema().create_empty_successor();
        let mapping = self.build_mapping(&sources.current, &unused_ids);
        let router = self.ingest.start_staging(&mapping);
        let mut copies: Vec<_> =
            mapping.tables.iter().map(|it| TableCopy::read_table(self.connection, it)).collect::<Result<_>>()?;
        copies.sort_by_key(|copy| Reverse(router.get_table_rank(copy.mapping.table.id)));
        let catalog_revision = self.connection.get_server_state().catalog_revision;
        Ok(Phase::Staging(Staging { mapping, router, lsn, catalog_revision, copies }))
    }

    fn stage_snapshot(&mut self, mut staging: Staging) -> Result<Phase> {
        if let Some(copy) = staging.copies.last_mut() {
            match copy.fetch_rows(self.random) {
                Some(rows) => {
                    let codec = self.ingest.get_row_codec();
                    self.ingest.stage_rows(&StagedRows::build(copy.mapping.clone(), rows, &staging.router, &codec));
                }
                None => {
                    staging.router.finish_table(copy.mapping.table.id);
                    staging.copies.pop();
                }
            }
            return Ok(Phase::Staging(staging));
        }
        let Staging { mapping, router, lsn, catalog_revision, .. } = staging;
        if self.connection.get_server_state().catalog_revision != catalog_revision {
            return Err(SourceError::CatalogChanged);
        }
        self.ingest.omit_incomplete_routings(&router);
        self.ingest.stage_time(&mapping, self.connection.get_server_state().unix_time_us);
        self.ingest.finish_reload(&mapping, self.get_server(), lsn, TableStates::new());
        self.connection.report_event(SessionEvent::SnapshotDeployed { version: self.ingest.get_version(), lsn });
        self.start_stream(create_compiled_sources(mapping), None)
    }

    fn start_stream(&mut self, sources: CompiledSources, proof: Option<Proof>) -> Result<Phase> {
        let head = self.ingest.get_version();
        let is_new_slot = proof.is_none();
        let start_lsn = proof.as_ref().map_or_else(|| self.ingest.get_snapshot_lsn(), |proof| proof.anchor.start_lsn);
        if let Some(point) = self.ingest.get_resume_point() {
            self.connection.report_event(SessionEvent::StreamStarted { head, lsn_offset: point.snapshot.lsn_offset });
        }
        self.ingest.start_stream(sources, self.get_server(), proof);
        if !self.connection.start_replication(start_lsn) {
            return Err(create_error("the slot is missing or in use"));
        }
        if is_new_slot && self.connection.get_server_state().slot_lsn != Some(start_lsn) {
            return Err(Reload::new("the replication slot was replaced or advanced during the snapshot").into());
        }
        self.connection.commit_marker();
        let catalog_revision = Some(self.connection.get_server_state().catalog_revision);
        Ok(Phase::Streaming(Stream {
            catalog_revision,
            reader: self.ingest.create_event_reader(),
            batch: Vec::new(),
            backfills: Backfills::default(),
        }))
    }

    fn follow_stream(&mut self, stream: &mut Stream) -> Result<()> {
        if !stream.batch.is_empty() || stream.catalog_revision.is_none() {
            self.apply_batch(stream)?;
        }
        stream.batch = Vec::from_iter(
            self.connection.receive_messages().into_iter().filter_map(|it| stream.reader.read_event(it)),
        );
        if self.random.random_ratio(1, 2) {
            stream.backfills.run_step(self.ingest, self.connection, self.random)?;
        }
        if self.random.random_ratio(1, 10) {
            self.exchange_feedback(stream);
        }
        Ok(())
    }

    fn apply_batch(&mut self, stream: &mut Stream) -> Result<()> {
        let ServerState { catalog_revision, snapshot_text, .. } = self.connection.get_server_state();
        if stream.catalog_revision.as_ref() != Some(&catalog_revision) {
            let sources = self.ingest.take_sources();
            self.ingest.set_sources(self.compile_sources(&sources), false)?;
            stream.catalog_revision = Some(catalog_revision);
        }
        let check = CatalogCheck { snapshot: snapshot_text.parse()?, ..CatalogCheck::default() };
        // As in a real session, the next batch is converted with what preceded this one.
        stream.reader.converters = self.ingest.list_converters();
        self.ingest.apply_events(std::mem::take(&mut stream.batch), check)?;
        while self.ingest.has_suspended_batch() && !self.ingest.has_router_overflowed() {
            self.ingest.continue_batch()?;
        }
        // A stream that is behind has commits of its own.
        if self.ingest.needs_commit() && self.random.random_ratio(1, 3) {
            self.connection.commit_marker();
        }
        Ok(())
    }

    fn exchange_feedback(&mut self, stream: &mut Stream) {
        let feedback = self.ingest.take_feedback();
        self.connection.confirm_lsn(feedback.confirmed_lsn.unwrap_or(0));
        stream.catalog_revision.take_if(|_| feedback.has_new_sources);
        if feedback.needs_marker {
            self.connection.commit_marker();
        }
        if let Some(time) = feedback.observation_time {
            self.ingest.add_observation(Observation { flush_lsn: self.connection.get_server_state().flush_lsn, time });
        }
    }
}
