//! Runs real runtimes against each other on loopback.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use clap::Parser;
use livejoin_cluster::{Environment, Keepalive, LinkId, Member, MemberState, Node, PACED_QUEUE_BYTES_MIN, Role};
use livejoin_protocol::Message;
use livejoin_protocol::reader::{ReaderResponse, SnapshotChunk};
use livejoin_runtime::{LINK_QUEUE_BYTES_MAX, LocalHandle, NodeOptions, NodeRuntime, ReservedPort, block_on_local};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;

const CLUSTER_SECRET: &str = "cluster secret of the tests";
const ADMIN_TOKEN: &str = "admin-token-of-the-tests";

#[derive(Default)]
struct TestNode {
    should_echo: bool,
    is_ready: bool,
    received: Vec<Message>,
    closed_links: Vec<LinkId>,
    members: Vec<Member>,
    blocking_drop: Option<BlockingDrop>,
    /// Each poll sends one of them, and notes the queue that it has left.
    paced_messages: Vec<(LinkId, Message)>,
    queue_sizes: Vec<usize>,
}

/// Dropping it blocks until the channel's sender is dropped.
struct BlockingDrop(std::sync::mpsc::Receiver<()>);

impl Drop for BlockingDrop {
    fn drop(&mut self) {
        _ = self.0.recv();
    }
}

impl Node for TestNode {
    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        if self.should_echo {
            environment.send_message(link, message.clone());
        }
        self.received.push(message);
    }

    fn handle_link_closed(&mut self, _: &mut dyn Environment, link: LinkId) {
        self.closed_links.push(link);
    }

    fn handle_members(&mut self, _: &mut dyn Environment, members: &[Member]) {
        self.members = members.to_vec();
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        if let Some((link, message)) = self.paced_messages.pop() {
            environment.send_message(link, message);
            self.queue_sizes.push(environment.get_queued_bytes(link));
        }
        environment.get_time() + Duration::from_secs(3600)
    }

    fn is_ready(&self) -> bool {
        self.is_ready
    }

    fn get_status(&self, _: &dyn Environment) -> serde_json::Value {
        serde_json::json!({"received_count": self.received.len()})
    }
}

#[derive(Parser)]
#[command(args_override_self = true)]
struct Arguments {
    #[command(flatten)]
    node: NodeOptions,
}

/// Dropping it shuts the node down.
struct RunningNode {
    handle: LocalHandle<TestNode>,
    link_address: String,
    http_address: SocketAddr,
    _shutdown: oneshot::Sender<()>,
}

impl RunningNode {
    /// A node without `seed` is a log server, and is its own seed.
    fn start(name: &str, seed: Option<&RunningNode>, extra_argument: Option<&str>) -> Self {
        Self::start_with_link_threads(name, seed, extra_argument, None)
    }

    fn start_with_link_threads(
        name: &str,
        seed: Option<&RunningNode>,
        extra_argument: Option<&str>,
        link_threads: Option<NonZeroUsize>,
    ) -> Self {
        let (link_port, http_port) = (ReservedPort::reserve(0).unwrap(), ReservedPort::reserve(0).unwrap());
        let (link_address, http_address) = (link_port.get_address().to_string(), http_port.get_address());
        let seed_address = seed.map_or(&link_address, |seed| &seed.link_address);
        let directory = tempfile::tempdir().unwrap();
        let directory_name = directory.path().to_str().unwrap();
        for (name, secret) in [("cluster", CLUSTER_SECRET), ("admin", ADMIN_TOKEN)] {
            std::fs::write(directory.path().join(name), secret).unwrap();
        }
        let arguments = Arguments::parse_from(
            [
                "test".to_owned(),
                format!("--name={name}"),
                format!("--listen={link_address}"),
                format!("--http-listen={http_address}"),
                format!("--log-servers={seed_address}"),
                format!("--cluster-secret-file={directory_name}/cluster"),
                format!("--admin-token-file={directory_name}/admin"),
            ]
            .into_iter()
            .chain(extra_argument.map(|argument| argument.replace("DIRECTORY", directory_name))),
        );
        let role = if seed.is_some() { Role::Engine } else { Role::Log };
        let node = TestNode { should_echo: seed.is_none(), ..TestNode::default() };
        let mut runtime = NodeRuntime::new(&arguments.node, role, node, Default::default()).unwrap();
        if let Some(thread_count) = link_threads {
            runtime.start_link_threads(thread_count).unwrap();
        }
        let (handle, (shutdown, receiver)) = (runtime.get_local_handle(), oneshot::channel());
        tokio::task::spawn_local(runtime.run_until(async { _ = receiver.await }));
        Self { handle, link_address, http_address, _shutdown: shutdown }
    }

    fn send_messages(&self, peer: &RunningNode, messages: &[Message]) -> LinkId {
        self.handle.call(|_, environment| {
            let link = environment.open_link(&peer.link_address);
            messages.iter().for_each(|message| environment.send_message(link, message.clone()));
            link
        })
    }

    async fn wait_until(&self, condition: impl Fn(&TestNode) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !self.handle.inspect_node(&condition) {
            assert!(Instant::now() < deadline, "condition did not hold within 60 s");
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    async fn fetch_path(&self, path: &str, token: &str) -> String {
        let mut stream = tokio::net::TcpStream::connect(self.http_address).await.unwrap();
        let request =
            format!("GET {path} HTTP/1.1\r\nhost: test\r\nauthorization: Bearer {token}\r\nconnection: close\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        response
    }
}

fn run_test(test: impl AsyncFnOnce(RunningNode)) {
    block_on_local(async {
        test(RunningNode::start("log", None, None)).await;
        Ok(())
    })
    .unwrap();
}

/// Runs `test` with a server and a client, once without link threads in the client and once with them.
fn run_link_test(client_argument: Option<&str>, test: impl AsyncFn(RunningNode, RunningNode)) {
    for link_threads in [None, NonZeroUsize::new(2)] {
        run_test(async |server| {
            let client = RunningNode::start_with_link_threads("engine", Some(&server), client_argument, link_threads);
            test(server, client).await;
        });
    }
}

fn build_message(request_id: u64, payload_bytes: usize) -> Message {
    let stream = livejoin_data::StreamId { table: livejoin_data::TableId(1), partition: livejoin_data::PartitionId(0) };
    let chunk = SnapshotChunk { stream, last_change_position: 0, rows: vec![request_id as u8; payload_bytes].into() };
    ReaderResponse::Snapshots { request_id, chunks: vec![chunk] }.into()
}

#[test]
fn deliver_messages_in_order_without_tls() {
    check_message_delivery("--link-encryption=never");
}

#[test]
fn deliver_messages_in_order_with_tls() {
    check_message_delivery("--link-encryption=always");
}

#[test]
fn send_the_keepalive_while_a_call_occupies_the_node() {
    let (address_sender, address_receiver) = std::sync::mpsc::channel();
    let server_thread = std::thread::spawn(move || {
        run_test(async |server| {
            address_sender.send(server.link_address.clone()).unwrap();
            server.wait_until(|node| node.received.len() >= 3).await;
        });
    });
    let keepalive = Keepalive { addresses: vec![address_receiver.recv().unwrap()], message: build_message(1, 0) };
    run_test(async |client| {
        client.handle.call(|_, environment| {
            environment.set_keepalive(Some(keepalive));
            while !server_thread.is_finished() {
                std::hint::spin_loop();
            }
        });
    });
    server_thread.join().unwrap();
}

#[test]
fn poll_again_after_a_write_only_if_its_queue_was_long() {
    run_test(async |server| {
        server.handle.call(|node, _| node.should_echo = false);
        let client = RunningNode::start("engine", Some(&server), None);
        let link = client.send_messages(&server, &[build_message(0, 0)]);
        server.wait_until(|node| node.received.len() == 1).await;
        let queue_messages = |payload_bytes| {
            client.handle.call(|node, _| node.paced_messages = vec![(link, build_message(1, payload_bytes)); 200]);
        };
        queue_messages(PACED_QUEUE_BYTES_MIN);
        server.wait_until(|node| node.received.len() == 201).await;
        assert!(client.handle.inspect_node(|node| node.queue_sizes.iter().all(|&size| size >= PACED_QUEUE_BYTES_MIN)));

        queue_messages(100);
        server.wait_until(|node| node.received.len() > 201).await;
        // Only a change of the members causes a further poll.
        assert!(client.handle.inspect_node(|node| node.paced_messages.len() > 190));
    });
}

fn check_message_delivery(encryption_argument: &str) {
    run_link_test(Some(encryption_argument), async |server, client| {
        let get_size = |index| if index == 5000 { 40 << 20 } else { index as usize % 700 };
        let messages: Vec<_> = (0..10_000).map(|index| build_message(index, get_size(index))).collect();
        client.send_messages(&server, &messages);
        client.wait_until(|node| node.received.len() == messages.len()).await;
        assert!(client.handle.inspect_node(|node| node.received == messages));
    });
}

#[test]
fn report_closed_link_only_to_peer() {
    run_link_test(None, async |server, client| {
        let link = client.send_messages(&server, &[build_message(1, 1)]);
        client.wait_until(|node| node.received.len() == 1).await;
        client.handle.call(|_, environment| environment.close_link(link));
        server.wait_until(|node| node.closed_links.len() == 1).await;
        assert_eq!(client.handle.inspect_node(|node| node.closed_links.len()), 0);
    });
}

#[test]
fn close_link_at_queue_limit() {
    run_link_test(None, async |server, client| {
        let link = client.send_messages(&server, &vec![build_message(1, LINK_QUEUE_BYTES_MAX / 16); 16]);
        client.wait_until(|node| node.closed_links == [link]).await;
        assert!(client.fetch_path("/metrics", "").await.contains("livejoin_link_queue_overflows_total 1\n"));
    });
}

#[test]
fn refuse_node_with_different_secret() {
    run_link_test(Some("--cluster-secret-file=DIRECTORY/admin"), async |server, client| {
        let link = client.send_messages(&server, &[build_message(1, 1)]);
        client.wait_until(|node| node.closed_links == [link]).await;
        assert_eq!(server.handle.inspect_node(|node| node.received.len()), 0);
        assert!(!server.fetch_path("/v1/members", ADMIN_TOKEN).await.contains("engine"));
        assert!(client.fetch_path("/metrics", "").await.contains("livejoin_link_refused_handshakes_total 1\n"));
    });
}

#[test]
fn announce_engine_lifecycle() {
    run_test(async |server| {
        let has_states = |expected: &'static [MemberState]| {
            move |node: &TestNode| node.members.iter().map(|member| &member.state).eq(expected)
        };
        let first = RunningNode::start("engine-0", Some(&server), None);
        first.wait_until(has_states(&[MemberState::Joining])).await;
        first.handle.call(|node, _| node.is_ready = true);
        server.wait_until(has_states(&[MemberState::Ready])).await;

        let second = RunningNode::start("engine-1", Some(&server), None);
        first.wait_until(has_states(&[MemberState::Ready, MemberState::Joining])).await;
        assert_eq!(first.handle.inspect_node(|node| node.members[1].address.clone()), second.link_address);
        drop(second);
        first.wait_until(has_states(&[MemberState::Ready])).await;
    });
}

#[test]
fn serve_common_endpoints() {
    run_test(async |server| {
        assert!(server.fetch_path("/healthz", "").await.starts_with("HTTP/1.1 200"));
        assert!(server.fetch_path("/readyz", "").await.starts_with("HTTP/1.1 503"));
        server.handle.call(|node, _| node.is_ready = true);
        assert!(server.fetch_path("/readyz", "").await.starts_with("HTTP/1.1 200"));
        assert!(server.fetch_path("/v1/node", "wrong").await.starts_with("HTTP/1.1 401"));
        assert!(server.fetch_path("/v1/node", ADMIN_TOKEN).await.contains(r#""received_count":0"#));
        let metrics = server.fetch_path("/metrics", "").await;
        assert!(
            metrics.contains("\nprocess_cpu_seconds_total ") && metrics.contains("\nprocess_resident_memory_bytes ")
        );
    });
}

#[test]
fn close_links_before_dropping_the_node_at_exit() {
    run_test(async |server| {
        let (address, (_sender, receiver)) = (server.link_address.clone(), std::sync::mpsc::channel());
        std::thread::spawn(move || {
            run_test(async move |client| {
                client.handle.call(|node, environment| {
                    (node.should_echo, node.blocking_drop) = (false, Some(BlockingDrop(receiver)));
                    let link = environment.open_link(&address);
                    environment.send_message(link, ReaderResponse::ForkAwaited.into());
                });
                client.wait_until(|node| !node.received.is_empty()).await;
            });
        });
        server.wait_until(|node| !node.closed_links.is_empty()).await;
    });
}

#[test]
fn report_the_time_of_a_read_within_a_message() {
    run_link_test(None, async |server, client| {
        let start_time = Instant::now();
        // One read takes at most 256 KiB.
        let link = client.send_messages(&server, &[build_message(1, 1 << 20)]);
        let get_time = || client.handle.call(|_, environment| environment.get_partial_receive_time(link));
        assert_eq!(get_time(), None);
        client.wait_until(|node| !node.received.is_empty()).await;
        assert!(get_time() >= Some(start_time));
        assert!(client.handle.call(|_, environment| environment.get_received_bytes(link)) > 1 << 20);
    });
}

#[test]
fn report_a_link_as_accepted_before_its_handshake_ends() {
    run_test(async |server| {
        for link_threads in [None, NonZeroUsize::new(1)] {
            let node = RunningNode::start_with_link_threads("engine", Some(&server), None, link_threads);
            let silent_listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = silent_listener.local_addr().unwrap().to_string();
            let link = node.handle.call(|_, environment| environment.open_link(&address));
            let is_accepted = || node.handle.call(|_, environment| environment.is_link_accepted(link));
            // A link thread connects concurrently.
            assert!(link_threads.is_some() || !is_accepted());
            let (mut stream, _) = silent_listener.accept().await.unwrap();
            stream.read_u8().await.unwrap();
            assert!(is_accepted());
        }
    });
}
