//! Resolves the addresses of peers, so that a node reconnects to them during a DNS outage.
//!
//! An outdated address is safe: the handshake proves the cluster, and a link to a log server names the intended server.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// How long a connection waits for a lookup if an earlier result exists. A slower lookup serves the next connection.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub(super) struct Resolver {
    /// The last result for each host name. Only the node's options have host names, which bounds the size.
    results: Arc<Mutex<HashMap<String, Vec<SocketAddr>>>>,
}

impl Resolver {
    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(socket_address) = address.parse() {
            return Ok(vec![socket_address]);
        }
        let host_and_port = address.to_owned();
        self.run_lookup(address, async { Ok(tokio::net::lookup_host(host_and_port).await?.collect()) }).await
    }

    /// Returns the result of `lookup`, or the last result for `address` if `lookup` fails or exceeds its timeout.
    async fn run_lookup(
        &self,
        address: &str,
        lookup: impl Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let last_result = self.results.lock().expect("no holder of the lock panics").get(address).cloned();
        let (results, address) = (self.results.clone(), address.to_owned());
        let task = tokio::spawn(async move {
            let result = lookup.await?;
            results.lock().expect("no holder of the lock panics").insert(address, result.clone());
            Ok(result)
        });
        let Some(last_result) = last_result else { return task.await? };
        match tokio::time::timeout(LOOKUP_TIMEOUT, task).await {
            Ok(Ok(Ok(result))) => Ok(result),
            _ => Ok(last_result),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use tokio::sync::oneshot;

    use super::*;

    const ADDRESS: &str = "log-0:7000";

    fn build_result(last_octet: u8) -> Vec<SocketAddr> {
        vec![([127, 0, 0, last_octet], 7000).into()]
    }

    async fn fail_lookup() -> io::Result<Vec<SocketAddr>> {
        Err(io::Error::other("temporary failure in name resolution"))
    }

    #[tokio::test(start_paused = true)]
    async fn use_the_last_address_during_a_dns_outage() {
        let resolver = Resolver::default();
        assert!(resolver.run_lookup(ADDRESS, fail_lookup()).await.is_err());
        for expected in [1, 2].map(build_result) {
            assert_eq!(resolver.run_lookup(ADDRESS, ready(Ok(expected.clone()))).await.unwrap(), expected);
            assert_eq!(resolver.run_lookup(ADDRESS, fail_lookup()).await.unwrap(), expected);
            assert_eq!(resolver.run_lookup(ADDRESS, pending()).await.unwrap(), expected);
        }
        assert!(resolver.run_lookup("log-1:7000", fail_lookup()).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn use_the_result_of_a_slow_lookup_for_the_next_connection() {
        let resolver = Resolver::default();
        resolver.run_lookup(ADDRESS, ready(Ok(build_result(1)))).await.unwrap();
        let (sender, receiver) = oneshot::channel();
        let result = resolver.run_lookup(ADDRESS, async { Ok(receiver.await.unwrap()) }).await;
        assert_eq!(result.unwrap(), build_result(1));
        sender.send(build_result(2)).unwrap();
        // With the clock paused, a sleep ends only when all other tasks are idle.
        tokio::time::sleep(LOOKUP_TIMEOUT).await;
        assert_eq!(resolver.run_lookup(ADDRESS, pending()).await.unwrap(), build_result(2));
    }
}
