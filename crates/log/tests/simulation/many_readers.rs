//! A server with more feeds than its pacer serves per record.

use std::collections::BTreeMap;

use livejoin_cluster::{Environment, LinkId};
use livejoin_progress::Version;
use livejoin_protocol::Message;
use livejoin_protocol::reader::{ReaderRequest, ReaderResponse};
use livejoin_protocol::record::RecordPoint;

use crate::cluster::Cluster;
use crate::model::get_stream;
use crate::reader::Reader;

const READER_COUNT: usize = 800;
/// The node of the cluster's own reader, which is paused so that the test can use its links.
const READER_NODE: usize = 1;

struct Feed {
    reader: Reader,
    /// The batches that have advanced the feed.
    progress_count: u64,
    is_paced: bool,
}

struct Fixture {
    cluster: Cluster,
    feeds: BTreeMap<LinkId, Feed>,
}

impl Fixture {
    /// Opens the feeds, which follow no stream.
    fn start() -> Self {
        let mut cluster = Cluster::start(1, 1);
        cluster.paused_nodes.insert(READER_NODE);
        cluster.writers.iter_mut().for_each(|writer| writer.is_forking = false);
        cluster.wait_for_commits(10);
        let topology = cluster.hosts[0].config.topology.clone();
        let mut endpoint = cluster.network.get_endpoint(READER_NODE);
        let open_feed = |_| {
            let mut reader = Reader::new(0, topology.clone());
            (reader.open_empty_feed(&mut endpoint), Feed { reader, progress_count: 0, is_paced: false })
        };
        let feeds = (0..READER_COUNT).map(open_feed).collect();
        let mut fixture = Self { cluster, feeds };
        fixture.run_for(1000);
        fixture.feeds.values_mut().for_each(|feed| feed.progress_count = 0);
        fixture
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.cluster.run_for(1);
            while let Some((link, message)) = self.cluster.network.receive_message(READER_NODE) {
                let feed = self.feeds.get_mut(&link).unwrap();
                feed.is_paced |= message == Some(Message::from(ReaderResponse::ProgressPaced));
                let previous = feed.reader.resume;
                feed.reader.handle_message(&mut self.cluster.model, message);
                feed.progress_count += u64::from(feed.reader.resume != previous);
            }
        }
    }

    fn list_heads(&self) -> Vec<RecordPoint> {
        self.feeds.values().map(|feed| feed.reader.resume.unwrap().1).collect()
    }
}

#[test]
fn pace_idle_feeds_evenly_but_not_one_that_awaits_a_version() {
    let mut fixture = Fixture::start();
    let awaiting_link = *fixture.feeds.keys().next().unwrap();
    let request = ReaderRequest::AwaitVersion { version: Version::new(1, u64::MAX) };
    fixture.cluster.network.get_endpoint(READER_NODE).send_message(awaiting_link, request.into());
    let applied_records = fixture.cluster.hosts[0].metrics.applied_records.clone();
    let mut round_count = 0;
    for _ in 0..2000 {
        let record_count = applied_records.get();
        fixture.run_for(1);
        round_count += u64::from(applied_records.get() > record_count);
    }
    assert!(round_count > 45, "{round_count} rounds");
    for (link, feed) in &fixture.feeds {
        // The budget gives each feed 25 batches in this time, and the polls of one per millisecond give it 20.
        let expected = if *link == awaiting_link { round_count - 5..=round_count + 5 } else { 15..=28 };
        assert!(expected.contains(&feed.progress_count), "{} batches, expected {expected:?}", feed.progress_count);
        assert!(feed.is_paced);
    }

    fixture.cluster.writers.iter_mut().for_each(|writer| writer.is_generating = false);
    fixture.run_for(500);
    assert_eq!(fixture.list_heads(), vec![fixture.cluster.model.get_head(); READER_COUNT]);
}

/// `Reader` checks every batch against the filter that was acknowledged before it.
#[test]
fn send_paced_progress_before_a_stream_is_added_to_the_filter() {
    let mut fixture = Fixture::start();
    let links: Vec<LinkId> = fixture.feeds.keys().copied().take(50).collect();
    for link in &links {
        let reader = &mut fixture.feeds.get_mut(link).unwrap().reader;
        reader.follow_stream(&mut fixture.cluster.network.get_endpoint(READER_NODE), get_stream(0));
        fixture.run_for(10);
    }
    fixture.run_for(500);
    assert!(links.iter().all(|link| fixture.feeds[link].reader.is_idle()));
}
