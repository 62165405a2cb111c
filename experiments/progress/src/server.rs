//! A log server: sends every engine its share of each record, on schedule.

use std::io::Write;
use std::net::TcpStream;
use std::time::Instant;

use crate::Options;
use crate::protocol::{Message, Protocol};
use crate::workload::{SHARD_COUNT, Stream, TABLE_COUNT, get_engine, get_server, get_shard};

/// The shard that `Options::slow_shard_delay_records` delays.
const SLOW_SHARD: u32 = 0;

/// `sockets` is indexed by engine.
pub fn run_server(
    options: &Options,
    server_index: usize,
    records: &[Vec<Stream>],
    mut sockets: Vec<TcpStream>,
    start: Instant,
) -> anyhow::Result<()> {
    let delay = options.slow_shard_delay_records;
    let is_slow = |shard| delay > 0 && shard == SLOW_SHARD;
    let is_stored = |shard| get_server(shard, options) == server_index;
    let prompt_shards = ShardGroup::new(options, |shard| is_stored(shard) && !is_slow(shard));
    let slow_shards = ShardGroup::new(options, |shard| is_stored(shard) && is_slow(shard));
    for tick in 0..records.len() + delay {
        std::thread::sleep(options.get_record_time(start, tick).saturating_duration_since(Instant::now()));
        let mut frames = vec![Vec::new(); options.engines];
        if let Some(streams) = records.get(tick) {
            let mut messages = prompt_shards.create_messages(options, tick, streams);
            if options.protocol == Protocol::CommitRecords {
                messages
                    .iter_mut()
                    .skip(server_index)
                    .step_by(options.servers)
                    .for_each(|feed| feed.progress = Some(Vec::new()));
                for &stream in streams {
                    messages[get_engine(stream, options)].progress.iter_mut().for_each(|entries| entries.push(stream));
                }
            }
            append_frames(&mut frames, &messages)?;
        }
        if let Some(index) = tick.checked_sub(delay) {
            append_frames(&mut frames, &slow_shards.create_messages(options, index, &records[index]))?;
        }
        for (socket, bytes) in sockets.iter_mut().zip(&frames) {
            socket.write_all(bytes)?;
        }
    }
    Ok(())
}

/// Shards that report at the same time.
struct ShardGroup {
    is_member: Vec<bool>,
    /// The progress entries that each engine gets with every record.
    entries: Vec<Vec<u32>>,
}

impl ShardGroup {
    fn new(options: &Options, is_member: impl Fn(u32) -> bool) -> Self {
        let mut entries = vec![Vec::new(); options.engines];
        for stream in (0..options.partitions * TABLE_COUNT).filter(|stream| is_member(get_shard(*stream))) {
            let engine_entries = &mut entries[get_engine(stream, options)];
            match options.protocol {
                Protocol::ShardFrontiers if !engine_entries.contains(&get_shard(stream)) => {
                    engine_entries.push(get_shard(stream))
                }
                Protocol::StreamHeartbeats => engine_entries.push(stream),
                _ => {}
            }
        }
        Self { is_member: (0..SHARD_COUNT).map(is_member).collect(), entries }
    }

    fn create_messages(&self, options: &Options, record_index: usize, streams: &[Stream]) -> Vec<Message> {
        let create_message = |entries: &Vec<u32>| Message {
            position: record_index as u64 + 1,
            parts: Vec::new(),
            progress: (!entries.is_empty()).then(|| entries.clone()),
        };
        let mut messages: Vec<_> = self.entries.iter().map(create_message).collect();
        for &stream in streams.iter().filter(|stream| self.is_member[get_shard(**stream) as usize]) {
            messages[get_engine(stream, options)].parts.push(stream);
        }
        messages
    }
}

fn append_frames(frames: &mut [Vec<u8>], messages: &[Message]) -> anyhow::Result<()> {
    for (bytes, message) in frames.iter_mut().zip(messages) {
        if !message.parts.is_empty() || message.progress.is_some() {
            let payload = postcard::to_vec(message)?;
            bytes.extend((payload.len() as u32).to_be_bytes());
            bytes.extend(payload);
        }
    }
    Ok(())
}
