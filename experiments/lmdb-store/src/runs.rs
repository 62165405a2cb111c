//! The engine's store, driven with its real threads.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use livejoin_data::InputId;
use livejoin_dataflow::{ReadRequest, ReadResponse, StoredLayout};
use livejoin_progress::Version;
use livejoin_store::{BaseVersion, Store, StoreConfig, StoreEvent, open_directory};

use crate::{Candidate, evict_directory};

pub const BASE_VERSION: BaseVersion = BaseVersion { version: Version::INITIAL, last_change_position: 0, proof: None };

pub struct RunStore {
    path: PathBuf,
    config: StoreConfig,
    store: Option<Store>,
    completions: mpsc::Receiver<()>,
    layouts: Vec<(InputId, StoredLayout)>,
}

impl RunStore {
    pub fn open(path: &Path, config: StoreConfig) -> Result<Self> {
        let config = StoreConfig { manifest_interval: Duration::from_millis(50), ..config };
        let mut store =
            Self { path: path.into(), config, store: None, completions: mpsc::channel().1, layouts: Vec::new() };
        store.open_store()?;
        Ok(store)
    }

    pub fn get_store(&mut self) -> &mut Store {
        self.store.as_mut().expect("the store is open")
    }

    /// Completes the manifest first, and empties the page cache afterwards.
    pub fn close_store(&mut self) -> Result<()> {
        self.finish_work();
        self.get_store().poll(Instant::now());
        self.finish_work();
        self.store = None;
        evict_directory(&self.path)
    }

    pub fn open_store(&mut self) -> Result<()> {
        let (sender, receiver) = mpsc::channel();
        self.completions = receiver;
        let disk = open_directory(&self.path, move || _ = sender.send(()))?;
        self.store.insert(Store::new(Box::new(disk), self.config.clone())).open([0; 16]);
        self.wait_for_events(1);
        for (input, layout) in self.layouts.clone() {
            self.get_store().set_layout(input, &layout).expect("the base was written");
        }
        Ok(())
    }

    pub fn poll_after_job(&mut self) -> Vec<StoreEvent> {
        _ = self.completions.recv_timeout(Duration::from_millis(50));
        self.get_store().poll(Instant::now())
    }

    pub fn wait_for_events(&mut self, count: usize) -> Vec<StoreEvent> {
        let mut events = self.get_store().poll(Instant::now());
        while events.len() < count {
            events.extend(self.poll_after_job());
        }
        events
    }
}

impl Candidate for RunStore {
    fn load_input(&mut self, input: InputId, layout: &StoredLayout, parts: &[Bytes]) -> Result<()> {
        self.layouts.push((input, layout.clone()));
        let store = self.get_store();
        store.start_load(input, layout);
        parts.iter().for_each(|part| store.add_rows(input, part.clone()));
        store.finish_load(input, BASE_VERSION);
        self.wait_for_events(1);
        Ok(())
    }

    fn merge_changes(&mut self, changes: &[(InputId, Vec<u8>)]) -> Result<()> {
        for (input, changes) in changes {
            // An unchanged position keeps no old base, for which LMDB has no counterpart here.
            let version = BaseVersion { version: Version::INITIAL, last_change_position: 0, proof: None };
            self.get_store().merge(*input, vec![changes.clone().into()], version);
        }
        self.wait_for_events(changes.len());
        Ok(())
    }

    fn read_rows(&mut self, requests: &[ReadRequest]) -> Result<Vec<(ReadRequest, ReadResponse)>> {
        requests.iter().for_each(|request| self.get_store().read(request.clone()));
        let get_answer = |event| match event {
            StoreEvent::Read { request, response } => Ok((request, response)),
            _ => anyhow::bail!("a read failed"),
        };
        self.wait_for_events(requests.len()).into_iter().map(get_answer).collect()
    }

    fn finish_work(&mut self) {
        let metrics = self.config.metrics.clone();
        while metrics.running_compactions.get() > 0 || self.get_store().get_next_deadline().is_some_and(is_soon) {
            self.poll_after_job();
        }
        // The last write of the manifest may still be running.
        _ = self.completions.recv_timeout(Duration::from_millis(100));
    }

    fn drop_caches(&mut self) -> Result<()> {
        self.close_store()?;
        self.open_store()
    }
}

fn is_soon(deadline: Instant) -> bool {
    deadline < Instant::now() + Duration::from_secs(1)
}
