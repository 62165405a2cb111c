//! Counts the buffers that a subject holds.
//!
//! A buffer can have many holders. It counts once toward each subject that holds it, and once toward the total.

use std::collections::hash_map::Entry;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use rustc_hash::FxHashMap;

/// The size of a set of buffers. It has a lock only because `Bytes` requires a thread-safe owner.
#[derive(Debug, Default)]
pub(crate) struct BufferCounter(Mutex<CountedBuffers>);

#[derive(Debug, Default)]
struct CountedBuffers {
    /// By start address, which no other buffer can have while a `Charge` keeps this one allocated.
    buffers: FxHashMap<usize, CountedBuffer>,
    byte_count: usize,
}

#[derive(Debug)]
struct CountedBuffer {
    byte_count: usize,
    charge_count: usize,
}

impl BufferCounter {
    pub fn get_byte_count(&self) -> usize {
        self.lock_buffers().byte_count
    }

    fn add_charge(&self, bytes: &[u8]) {
        let CountedBuffers { buffers, byte_count } = &mut *self.lock_buffers();
        let buffer = buffers.entry(bytes.as_ptr().addr()).or_insert_with(|| {
            *byte_count += bytes.len();
            CountedBuffer { byte_count: bytes.len(), charge_count: 0 }
        });
        buffer.charge_count += 1;
    }

    fn remove_charge(&self, bytes: &[u8]) {
        let CountedBuffers { buffers, byte_count } = &mut *self.lock_buffers();
        let Entry::Occupied(mut buffer) = buffers.entry(bytes.as_ptr().addr()) else {
            unreachable!("the buffer of a charge is counted")
        };
        buffer.get_mut().charge_count -= 1;
        if buffer.get().charge_count == 0 {
            *byte_count -= buffer.remove().byte_count;
        }
        if buffers.is_empty() {
            buffers.shrink_to_fit();
        }
    }

    fn lock_buffers(&self) -> MutexGuard<'_, CountedBuffers> {
        self.0.lock().expect("no thread panics with this lock")
    }
}

/// What one subject, or the cache of results, holds.
#[derive(Debug, Default)]
pub(crate) struct Account {
    pub subject: Arc<str>,
    pub connection_count: AtomicUsize,
    /// The sum of its `RequestCharge`s.
    pub request_bytes: AtomicUsize,
    buffers: BufferCounter,
    /// Of all accounts.
    all_buffers: Arc<BufferCounter>,
}

impl Account {
    pub fn new(subject: Arc<str>, all_buffers: Arc<BufferCounter>) -> Self {
        let (connection_count, request_bytes, buffers) = Default::default();
        Self { subject, connection_count, request_bytes, buffers, all_buffers }
    }

    pub fn get_held_bytes(&self) -> usize {
        self.buffers.get_byte_count()
    }

    pub fn create_charge(self: &Arc<Self>, bytes: Bytes) -> Charge {
        self.buffers.add_charge(&bytes);
        self.all_buffers.add_charge(&bytes);
        Charge { bytes, account: self.clone() }
    }

    /// Returns `bytes`, which count toward the account until their last clone is dropped.
    pub fn charge_bytes(self: &Arc<Self>, bytes: Bytes) -> Bytes {
        if bytes.is_empty() { bytes } else { Bytes::from_owner(self.create_charge(bytes)) }
    }
}

/// Counts a buffer toward an account until it is dropped.
pub(crate) struct Charge {
    bytes: Bytes,
    account: Arc<Account>,
}

impl AsRef<[u8]> for Charge {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.buffers.remove_charge(&self.bytes);
        self.account.all_buffers.remove_charge(&self.bytes);
    }
}
