//! The second candidate: one LMDB tree with a clustered entry per row and index.
//!
//! It runs on the calling thread, without syncs or checksums, and keeps no old base. All of that favors it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use bytes::Bytes;
use heed::{CommitOrAbort, Database, Env, EnvFlags, EnvOpenOptions, PutFlags, RwTxn};
use livejoin_data::{Change, ChangeReader, InputId, Row, append_change};
use livejoin_dataflow::{IndexEntry, ReadRequest, ReadResponse, StoredIndex, StoredLayout};

use crate::{Candidate, evict_directory};

const MAP_BYTES: usize = 256 << 30;
/// In this pseudo-index, a primary key maps to the keys of the row's entries, which a change must delete.
const ENTRY_KEYS_INDEX: u8 = u8::MAX;

type Tree<'a> = Database<'a, heed::types::Bytes, heed::types::Bytes>;

struct Input {
    number: u16,
    layout: StoredLayout,
    indexes: Vec<StoredIndex>,
}

impl Input {
    fn encode_prefix(&self, index_number: u8, key: &[u8]) -> Vec<u8> {
        let mut prefix = [&self.number.to_be_bytes()[..], &[index_number, key.len() as u8]].concat();
        // The keys of the workload are integers, which become big-endian as in the other candidate.
        for value in Row::new(key).iter_encoded() {
            prefix.push(value.as_bytes()[0]);
            prefix.extend(value.as_bytes()[1..].iter().rev());
        }
        prefix
    }

    /// Calls `put_entry` with the key and the value of each entry of a row.
    fn encode_entries(&self, key: &[u8], row: &[u8], mut put_entry: impl FnMut(Vec<u8>, &[u8])) {
        let mut buffer = Vec::new();
        let row = self.layout.select_columns(row, &mut buffer);
        let mut value = Vec::new();
        append_change(&mut value, Change { position: 0, key, row: Some(row) });
        let mut entry = IndexEntry::default();
        let mut entry_keys = Vec::new();
        for (index_number, index) in self.indexes.iter().enumerate() {
            if index.compute_entry(key, row, &mut entry) {
                let mut entry_key = self.encode_prefix(index_number as u8, &entry.key);
                entry_key.extend_from_slice(&entry.position);
                append_change(&mut entry_keys, Change { position: 0, key: &entry_key, row: None });
                put_entry(entry_key, &value);
            }
        }
        put_entry(self.encode_prefix(ENTRY_KEYS_INDEX, key), &entry_keys);
    }

    fn apply_change(
        &self,
        Change { key, row, .. }: Change<'_>,
        tree: Tree<'_>,
        transaction: &mut RwTxn<'_>,
    ) -> Result<()> {
        let mut entries = Vec::new();
        row.inspect(|row| self.encode_entries(key, row, |key, value| entries.push((key, value.to_vec()))));
        let primary_key = self.encode_prefix(ENTRY_KEYS_INDEX, key);
        let old_keys = tree.get(transaction, &primary_key)?.unwrap_or_default().to_vec();
        for old_key in ChangeReader::new(&old_keys).map(|change| change.key).chain([&primary_key[..]]) {
            if entries.iter().all(|(key, _)| key != old_key) {
                tree.delete(transaction, old_key)?;
            }
        }
        entries.iter().try_for_each(|(key, value)| Ok(tree.put(transaction, key, value)?))
    }
}

pub struct LmdbStore {
    path: PathBuf,
    environment: Option<Env>,
    inputs: BTreeMap<InputId, Input>,
}

impl LmdbStore {
    pub fn open(path: &Path) -> Result<Self> {
        let mut store = Self { path: path.into(), environment: None, inputs: BTreeMap::new() };
        store.drop_caches()?;
        Ok(store)
    }

    fn open_tree(&self) -> Result<(&Env, Tree<'_>)> {
        let environment = self.environment.as_ref().expect("the store is open");
        let tree = environment.open_databases_and_commit(environment.read_txn()?, |opener, transaction| {
            opener.open_database(transaction, None).map(CommitOrAbort::<_, ()>::Commit)
        })?;
        Ok((environment, tree.unwrap_commit().expect("the unnamed database always exists")))
    }
}

impl Candidate for LmdbStore {
    fn load_input(&mut self, input: InputId, layout: &StoredLayout, parts: &[Bytes]) -> Result<()> {
        let state = Input { number: self.inputs.len() as u16, layout: layout.clone(), indexes: layout.list_indexes() };
        let mut entries = Vec::new();
        for Change { key, row, .. } in parts.iter().flat_map(|part| ChangeReader::new(part)) {
            state.encode_entries(key, row.expect("a load has puts"), |key, value| entries.push((key, value.to_vec())));
        }
        entries.sort_unstable();
        self.inputs.insert(input, state);
        let (environment, tree) = self.open_tree()?;
        let mut transaction = environment.write_txn()?;
        for (key, value) in entries {
            tree.put_with_flags(&mut transaction, PutFlags::APPEND, &key, &value)?;
        }
        Ok(transaction.commit()?)
    }

    fn merge_changes(&mut self, changes: &[(InputId, Vec<u8>)]) -> Result<()> {
        let (environment, tree) = self.open_tree()?;
        for (input, changes) in changes {
            let mut transaction = environment.write_txn()?;
            for change in ChangeReader::new(changes) {
                self.inputs[input].apply_change(change, tree, &mut transaction)?;
            }
            transaction.commit()?;
        }
        Ok(())
    }

    fn read_rows(&mut self, requests: &[ReadRequest]) -> Result<Vec<(ReadRequest, ReadResponse)>> {
        let (environment, tree) = self.open_tree()?;
        let transaction = environment.read_txn()?;
        let read_key = |request: &ReadRequest| {
            let input = &self.inputs[&request.input];
            let is_requested = |index: &StoredIndex| index.get_fingerprint() == request.index.get_fingerprint();
            let index_number = input.indexes.iter().position(is_requested).expect("the layout has the index");
            let prefix = input.encode_prefix(index_number as u8, &request.starts[0].key);
            let start = [&prefix[..], &request.starts[0].position].concat();
            let mut response = ReadResponse::default();
            let mut next_position = None;
            let range = (std::ops::Bound::Included(&start[..]), std::ops::Bound::Unbounded);
            for (row_count, entry) in tree.range(&transaction, &range)?.enumerate() {
                let (key, value) = entry?;
                let Some(position) = key.strip_prefix(&prefix[..]) else { break };
                if row_count == request.row_count {
                    next_position = Some(position.to_vec());
                    break;
                }
                response.rows.extend_from_slice(value);
            }
            response.finish_range(0, next_position);
            Ok((request.clone(), response))
        };
        requests.iter().map(read_key).collect()
    }

    fn finish_work(&mut self) {}

    fn drop_caches(&mut self) -> Result<()> {
        if let Some(environment) = self.environment.take() {
            environment.prepare_for_closing().wait();
        }
        evict_directory(&self.path)?;
        let mut options = EnvOpenOptions::new();
        // SAFETY: Only this process uses the directory, and nothing reads it after a crash.
        let environment =
            unsafe { options.map_size(MAP_BYTES).flags(EnvFlags::NO_SYNC | EnvFlags::NO_READ_AHEAD).open(&self.path)? };
        self.environment = Some(environment);
        Ok(())
    }
}
