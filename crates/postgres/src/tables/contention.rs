//! Finds the open transactions that may have written the same key.
//!
//! A transaction locks the rows that it updates or deletes. But PostgreSQL logs a new key *before* it waits in the unique
//! index, so a streamed insert can precede the changes and the commit of the transaction that removes that key. Buffers are
//! applied in the order of their commits, and are unaffected. A stage has one row per key, in the order of the stream.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Default)]
pub(super) struct KeyContention {
    pub contending_xids: BTreeSet<u32>,
    /// The hashes of the keys that each open transaction has added while a backfill may have lacked their previous rows.
    unverified_keys: BTreeMap<u32, FxHashSet<u64>>,
}

impl KeyContention {
    pub fn add_unverified_key(&mut self, xid: u32, key: &[u8]) {
        self.unverified_keys.entry(xid).or_default().insert(xxh3_64(key));
    }

    pub fn record_write(&mut self, xid: u32, key: &[u8]) {
        let owners =
            self.unverified_keys.iter().filter(|(owner, hashes)| **owner != xid && hashes.contains(&xxh3_64(key)));
        self.contending_xids.extend(owners.map(|(owner, _)| owner));
    }

    pub fn end_transaction(&mut self, xid: u32) {
        self.contending_xids.remove(&xid);
        self.unverified_keys.remove(&xid);
    }
}
