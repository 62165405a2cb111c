//! The golden encodings of link messages and log records, and the golden placement.

use livejoin_cluster::{Member, MemberState, Placement};
use livejoin_data::{PartitionId, StreamId, TableId};
use livejoin_protocol::attestation::UpstreamState;
use livejoin_protocol::change::{self, ChangeWriter};
use livejoin_protocol::frame::{FrameEncoder, append_value};
use livejoin_protocol::record::{LogId, LogTopology, Part, PartEntry, Record, RecordBody, RecordPoint};
use livejoin_protocol::versioning::{ProtocolVersion, run_with_version};
use livejoin_protocol::{Message, reader, replication, view, writer};
use livejoin_test_goldens::{check_golden_file, format_hex, trace_layouts};

const STREAM: StreamId = StreamId { table: TableId(3), partition: PartitionId(300) };

fn check_golden_layouts(name: &str, list_layouts: fn() -> Vec<String>) {
    check_golden_file(name, |version| run_with_version(version, list_layouts));
}

/// Each module has a file of its own, because type names repeat across modules.
#[test]
fn match_the_golden_message_layouts() {
    check_golden_layouts("reader_messages", || {
        use reader::*;
        trace_layouts![ReaderRequest, ReaderResponse, FeedStart, LoadOutcome, RecordBody, UpstreamState]
    });
    check_golden_layouts("replication_messages", || {
        use replication::*;
        trace_layouts![ReplicationMessage, CatchUp, CopyOutcome, RecordBody, UpstreamState]
    });
    check_golden_layouts("view_messages", || {
        use view::*;
        trace_layouts![
            ViewRequest,
            ViewResponse,
            Availability,
            EndCause,
            FetchKind,
            ResetReason,
            UpstreamState,
            ViewEvent
        ]
    });
    check_golden_layouts("writer_messages", || {
        use writer::*;
        trace_layouts![WriterRequest, WriterResponse, RecordBody, RefusalCause, UpstreamState]
    });
}

/// Returns the name of the variant of `Message` at `index`, by decoding a payload of zeros.
fn find_message_variant(index: u8, version: ProtocolVersion) -> Option<String> {
    let payload = [&[index][..], &[0; 256]].concat();
    let (message, _) = run_with_version(version, || postcard::take_from_bytes::<Message>(&payload)).ok()?;
    Some(format!("Message {index} {}", format!("{message:?}").split_once('(')?.0))
}

fn format_value(value: &impl serde::Serialize, version: ProtocolVersion) -> String {
    let mut bytes = Vec::new();
    run_with_version(version, || append_value(value, &mut bytes));
    format_hex(&bytes)
}

fn format_frames(version: ProtocolVersion) -> String {
    let (mut encoder, mut frames) = (FrameEncoder::default(), Vec::new());
    encoder.append_frame(&reader::ReaderRequest::ConfirmHead { request_id: u64::MAX }.into(), &mut frames).unwrap();
    encoder.set_version(version, &mut frames).unwrap();
    encoder.append_frame(&view::ViewRequest::Close(vec![view::ViewId(300)]).into(), &mut frames).unwrap();
    format_hex(&frames)
}

fn format_result_change(version: ProtocolVersion) -> String {
    let mut writer = ChangeWriter::default();
    let values =
        [change::Value::Integer(1), change::Value::Null, change::Value::String(b"a"), change::Value::String(b"a")];
    writer.append_insert(&[1; 12], 200, values.len(), values.into_iter());
    writer.append_update(&[2; 12], 3, [(1, change::Value::Json(b"true"))].into_iter());
    writer.append_delete(&[3; 12], 4);
    writer.append_move(&[2; 12], 3, 0);
    format_value(&writer.finish_body(), version)
}

/// Covers what a layout does not show: framing, hashes, and the contents of byte strings.
#[test]
fn match_the_golden_encodings() {
    let part = Part { record_index: 1, stream: STREAM, changes: "changes".into() };
    let entry = PartEntry { stream: STREAM, checksum: part.compute_id().checksum };
    let bodies = [RecordBody::Commits(vec![entry]), RecordBody::Fork, RecordBody::Deploy("application".into())];
    let records = bodies.map(|body| Record {
        writer_epoch: 1 << 40,
        previous: RecordPoint::ORIGIN,
        version: (2, 1000).into(),
        unix_time_us: 1 << 50,
        body,
    });
    check_golden_file("encodings", |version| {
        let format_record =
            |record| format!("record {} hash {:x}", format_value(record, version), Record::compute_point(record).hash);
        let mut lines = Vec::from_iter(records.iter().map(format_record));
        lines.extend((0..0x80).filter_map(|index| find_message_variant(index, version)));
        lines.push(format!("frames {}", format_frames(version)));
        lines.push(format!("result change {}", format_result_change(version)));
        lines.push(format!("log tag {:x}", LogId([7; 16]).compute_tag()));
        lines
    });
}

#[test]
fn match_the_golden_placement() {
    let create_member = |index: usize| Member {
        name: format!("engine-{index}"),
        machine: format!("machine-{}", index % 4),
        zone: format!("zone-{}", index % 2),
        address: String::new(),
        state: MemberState::Ready,
    };
    let placement = Placement::new(&Vec::from_iter((0..7).map(create_member)));
    let topology = LogTopology { servers: vec![String::new(); 5], shard_count: 16 };
    let format_partition = |partition: PartitionId| {
        let engines = Vec::from_iter(placement.get_replicas(partition).map(|member| member.name.as_str())).join(" ");
        let log_servers = Vec::from_iter(topology.get_replicas(topology.get_shard(StreamId { partition, ..STREAM })));
        format!("partition {}: {engines}, log servers {log_servers:?}", partition.0)
    };
    check_golden_file("placement", |_| (0..16).map(PartitionId).map(format_partition).collect());
}
