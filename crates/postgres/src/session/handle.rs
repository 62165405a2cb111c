//! Calls from the session's thread into one activation of the state machine.

use std::sync::Arc;
use std::time::Duration;

use livejoin_runtime::{Monitor, RemoteHandle};

use crate::error::{Result, SourceError};
use crate::source::{Ingest, Source};

const CONDITION_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct SourceHandle {
    pub remote: RemoteHandle<Source>,
    pub generation: u64,
    pub monitor: Arc<Monitor>,
}

impl SourceHandle {
    pub async fn call<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Ingest<'_>) -> T + Send + 'static,
    ) -> Result<T> {
        let generation = self.generation;
        let call = self.remote.call(move |source, environment| {
            source.get_ingest(environment, generation).map(|mut ingest| function(&mut ingest))
        });
        call.await.ok().flatten().ok_or(SourceError::Deactivated)
    }

    /// Queues `function` without waiting for it. The next `call` runs after it, and fails if it was refused.
    pub async fn send(&self, function: impl FnOnce(&mut Ingest<'_>) + Send + 'static) -> Result<()> {
        let generation = self.generation;
        let sent = self.remote.send(move |source, environment| {
            if let Some(mut ingest) = source.get_ingest(environment, generation) {
                function(&mut ingest);
            }
        });
        sent.await.map_err(|_| SourceError::Deactivated)
    }

    pub async fn wait_until(&self, condition: impl Fn(&mut Ingest<'_>) -> bool + Copy + Send + 'static) -> Result<()> {
        while !self.call(condition).await? {
            tokio::time::sleep(CONDITION_POLL_INTERVAL).await;
        }
        Ok(())
    }

    pub async fn wait_for_deactivation(&self, poll_interval: Duration) {
        while self.call(|_| ()).await.is_ok() {
            tokio::time::sleep(poll_interval).await;
        }
    }
}
