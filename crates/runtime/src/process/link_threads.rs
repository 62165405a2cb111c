//! Threads that encode, encrypt, write, read and decode for the links that a node opens, so that its own thread only
//! exchanges messages with them. A message takes one more wakeup in each direction.

use std::future::poll_fn;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use livejoin_cluster::LinkId;
use livejoin_protocol::{Address, Message};
use tokio::sync::mpsc;
use tokio::task::spawn_local;

use super::block_on_local;
use super::driver::READ_BUFFER_BYTES;
use crate::metrics::RuntimeMetrics;
use crate::transport::{Authenticator, Link, LinkError, Purpose, ReceiveProgress};

/// A link is not read while the messages of this many reads wait for the node.
const QUEUED_READ_COUNT_MAX: usize = 4;

/// The messages of one read, or the error that ended the link.
pub(super) type LinkInput = Result<Vec<Message>, LinkError>;

/// The threads end when this is dropped.
pub(super) struct LinkThreads {
    task_senders: Vec<mpsc::UnboundedSender<LinkTask>>,
}

/// The node's end of a link's output.
pub(super) struct Outbox {
    pub messages: Vec<Message>,
    /// Unbounded, because the link's thread empties it into the link's queue, which has the bound.
    sender: mpsc::UnboundedSender<Vec<Message>>,
}

impl Outbox {
    pub fn flush_messages(&mut self) {
        // A link that has failed reports that through its input.
        _ = self.sender.send(std::mem::take(&mut self.messages));
    }
}

impl LinkThreads {
    pub fn start(
        thread_count: NonZeroUsize,
        authenticator: &Authenticator,
        metrics: &RuntimeMetrics,
    ) -> std::io::Result<Self> {
        let start_thread = |_| {
            let (sender, mut receiver) = mpsc::unbounded_channel::<LinkTask>();
            let (authenticator, metrics) = (authenticator.clone(), metrics.clone());
            let run_tasks = async move {
                while let Some(task) = receiver.recv().await {
                    spawn_local(task.run(authenticator.clone(), metrics.clone()));
                }
                Ok(())
            };
            let run_thread = || block_on_local(run_tasks).expect("a link thread can create its runtime");
            std::thread::Builder::new().name("links".to_owned()).spawn(run_thread).map(|_| sender)
        };
        Ok(Self { task_senders: (0..thread_count.get()).map(start_thread).collect::<Result<_, _>>()? })
    }

    /// Starts to connect, and reports the acceptance and partial reads in `node_link`. Dropping the receiver closes the link.
    pub fn open_link(
        &self,
        link_id: LinkId,
        address: &Address,
        node_link: &Link,
    ) -> (Outbox, mpsc::Receiver<LinkInput>) {
        let ((sender, output), (input, receiver)) = (mpsc::unbounded_channel(), mpsc::channel(QUEUED_READ_COUNT_MAX));
        let task_sender = &self.task_senders[link_id.0 as usize % self.task_senders.len()];
        let (receive_progress, is_accepted) = (node_link.receive_progress.clone(), node_link.is_accepted.clone());
        _ = task_sender.send(LinkTask { address: address.clone(), output, input, receive_progress, is_accepted });
        (Outbox { messages: Vec::new(), sender }, receiver)
    }
}

struct LinkTask {
    address: Address,
    output: mpsc::UnboundedReceiver<Vec<Message>>,
    input: mpsc::Sender<LinkInput>,
    receive_progress: ReceiveProgress,
    is_accepted: Arc<AtomicBool>,
}

impl LinkTask {
    async fn run(self, authenticator: Authenticator, metrics: RuntimeMetrics) {
        let Self { address, mut output, input, receive_progress, is_accepted } = self;
        let mut link = Link::default();
        link.receive_progress = receive_progress;
        let link = std::cell::RefCell::new(link);
        let write_messages = poll_fn(|context| poll_output(context, &mut output, &mut link.borrow_mut(), &metrics));
        let read_messages = async {
            let handle_accept = || is_accepted.store(true, Ordering::Relaxed);
            let session = authenticator.connect_with_callback(&address, Purpose::Link, handle_accept).await?;
            let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
            // The next poll of this task writes what was queued during the handshake.
            waker.wake_by_ref();
            link.borrow_mut().attach_session(session, waker)?;
            let (mut read_buffer, mut messages) = (vec![0; READ_BUFFER_BYTES], Vec::new());
            loop {
                let outcome =
                    poll_fn(|_| link.borrow_mut().poll_receive(&mut read_buffer, &mut messages, &metrics)).await;
                if !messages.is_empty() {
                    _ = input.send(Ok(std::mem::take(&mut messages))).await;
                }
                outcome?;
            }
        };
        let error = tokio::select! {
            biased;
            () = input.closed() => return,
            error = write_messages => error,
            Err::<std::convert::Infallible, _>(error) = read_messages => error,
        };
        // The socket closes at once, also while the node has not taken the earlier input.
        drop(link);
        _ = input.send(Err(error)).await;
    }
}

/// Queues and writes the node's messages. Completes only with an error.
fn poll_output(
    context: &mut Context<'_>,
    output: &mut mpsc::UnboundedReceiver<Vec<Message>>,
    link: &mut Link,
    metrics: &RuntimeMetrics,
) -> Poll<LinkError> {
    // The messages are freed after the write, which they would delay.
    let mut batches = Vec::new();
    while let Poll::Ready(Some(messages)) = output.poll_recv(context) {
        if let Err(error) = messages.iter().try_for_each(|message| link.queue_message(message)) {
            return Poll::Ready(error);
        }
        batches.push(messages);
    }
    match link.poll_flush(metrics) {
        Poll::Ready(Err(error)) => Poll::Ready(error),
        _ => Poll::Pending,
    }
}
