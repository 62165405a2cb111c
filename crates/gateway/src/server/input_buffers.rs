//! Bounds the memory of sockets for which no subject pays: handshakes, HTTP requests, incomplete messages, and closes.
//!
//! At the limit, the socket that has gone longest without completing a request is evicted. Small and large charges have separate
//! limits, so that a few stalled uploads evict no handshake, and idle HTTP connections no upload.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

use livejoin_cluster::MemoryPool;

/// Exceeds a TLS connection with an ordinary request.
const SMALL_CHARGE_BYTES_MAX: usize = 96 << 10;

pub(super) struct InputBuffers {
    pool: MemoryPool,
    /// The small and the large charges.
    classes: RefCell<[ChargeClass; 2]>,
    next_sequence_number: Cell<u64>,
}

#[derive(Default)]
struct ChargeClass {
    /// The size and the task of each charge that is not evicted, by sequence number.
    charges: BTreeMap<u64, (usize, Waker)>,
    charged_bytes: usize,
    /// Of the evicted charges, until their tasks have run and dropped them.
    evicted_bytes: usize,
}

impl InputBuffers {
    pub fn new(pool: MemoryPool) -> Rc<Self> {
        Rc::new(Self { pool, classes: RefCell::default(), next_sequence_number: Cell::new(0) })
    }

    /// Returns an empty charge of the calling task.
    pub async fn create_charge(self: &Rc<Self>) -> InputCharge {
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        InputCharge { buffers: self.clone(), waker, sequence_number: Cell::new(0), byte_count: Cell::new(0) }
    }
}

/// Its task is woken when it is evicted, and must then free its buffers.
pub(super) struct InputCharge {
    buffers: Rc<InputBuffers>,
    waker: Waker,
    sequence_number: Cell<u64>,
    byte_count: Cell<usize>,
}

fn get_class_index(byte_count: usize) -> usize {
    usize::from(byte_count > SMALL_CHARGE_BYTES_MAX)
}

impl InputCharge {
    /// Evicts older charges to make room. A charge that rises from 0 becomes the newest. Has no effect after an eviction.
    pub fn set_byte_count(&self, byte_count: usize) {
        if byte_count == self.byte_count.get() || self.is_evicted() {
            return;
        }
        if self.byte_count.get() == 0 {
            self.sequence_number.set(self.buffers.next_sequence_number.get());
            self.buffers.next_sequence_number.update(|number| number + 1);
        }
        self.release_bytes();
        if byte_count == 0 {
            return;
        }
        self.byte_count.set(byte_count);
        let limit = self.buffers.pool.limit_buffer_bytes(usize::MAX);
        let class = &mut self.buffers.classes.borrow_mut()[get_class_index(byte_count)];
        // In a burst, the evicted tasks run only after all those that were ready before them.
        if class.evicted_bytes > limit {
            class.evicted_bytes += byte_count;
            return self.waker.wake_by_ref();
        }
        while class.charged_bytes + byte_count > limit
            && let Some((_, (evicted_bytes, waker))) = class.charges.pop_first()
        {
            class.charged_bytes -= evicted_bytes;
            class.evicted_bytes += evicted_bytes;
            waker.wake();
        }
        class.charged_bytes += byte_count;
        class.charges.insert(self.sequence_number.get(), (byte_count, self.waker.clone()));
    }

    pub fn is_evicted(&self) -> bool {
        let class = &self.buffers.classes.borrow()[get_class_index(self.byte_count.get())];
        self.byte_count.get() > 0 && !class.charges.contains_key(&self.sequence_number.get())
    }

    /// Runs `future` until it completes or the charge is evicted.
    pub async fn run_until_evicted(&self, future: impl Future<Output = ()>) {
        let eviction = poll_fn(|_| if self.is_evicted() { Poll::Ready(()) } else { Poll::Pending });
        tokio::select! {
            biased;
            () = future => {}
            () = eviction => tracing::debug!("dropping a client's socket at the limit of input buffers"),
        }
    }

    /// Also ends an eviction.
    pub fn release_bytes(&self) {
        let byte_count = self.byte_count.take();
        let class = &mut self.buffers.classes.borrow_mut()[get_class_index(byte_count)];
        match (byte_count > 0).then(|| class.charges.remove(&self.sequence_number.get())).flatten() {
            Some(_) => class.charged_bytes -= byte_count,
            None => class.evicted_bytes -= byte_count,
        }
    }
}

impl Drop for InputCharge {
    fn drop(&mut self) {
        self.release_bytes();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn evict_the_oldest_charge_of_a_class_and_bound_the_evicted_ones() {
        let pool = MemoryPool::new(9_000_000, || 0);
        let large_bytes = pool.limit_buffer_bytes(usize::MAX) / 2;
        let buffers = InputBuffers::new(pool);
        let charges = [(); 8].map(|()| buffers.create_charge().now_or_never().unwrap());
        let list_evicted = || Vec::from_iter((0..8).filter(|&index| charges[index].is_evicted()));
        charges[0].set_byte_count(1000);
        charges[1..3].iter().for_each(|charge| charge.set_byte_count(large_bytes));
        assert_eq!(list_evicted(), [0; 0]);
        // A completed request makes it the newest.
        [0, large_bytes].into_iter().for_each(|byte_count| charges[1].set_byte_count(byte_count));
        charges[3].set_byte_count(large_bytes);
        assert_eq!(list_evicted(), [2]);
        charges[4..].iter().for_each(|charge| charge.set_byte_count(large_bytes));
        assert_eq!(list_evicted(), [1, 2, 3, 6, 7]);
        drop(charges);
        assert!(buffers.classes.borrow().iter().all(|class| class.charged_bytes + class.evicted_bytes == 0));
    }
}
