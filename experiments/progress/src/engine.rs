//! An engine: releases a partition's record once the frontiers of all three of its streams have passed it.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncReadExt, BufReader};

use crate::Options;
use crate::protocol::{Message, Tracker};
use crate::workload::{get_partition, list_streams};

#[derive(Default)]
pub struct Measurements {
    pub message_count: usize,
    pub byte_count: usize,
    /// From the record's scheduled time to its release, per record and touched partition.
    pub latencies: Vec<Duration>,
}

struct Engine {
    tracker: Tracker,
    pending_positions: FxHashMap<u32, BTreeSet<u64>>,
    measurements: Measurements,
}

impl Engine {
    fn handle_frame(&mut self, options: &Options, start: Instant, frame: &[u8]) -> anyhow::Result<()> {
        let message: Message = postcard::from_bytes(frame)?;
        self.measurements.message_count += 1;
        self.measurements.byte_count += frame.len();
        self.tracker.apply_message(&message)?;
        for &stream in &message.parts {
            self.pending_positions.entry(get_partition(stream)).or_default().insert(message.position);
        }
        let now = Instant::now();
        self.pending_positions.retain(|partition, positions| {
            let complete_position =
                list_streams(*partition).map(|stream| self.tracker.get_complete_position(stream)).min();
            while let Some(&position) = positions.first().filter(|position| Some(**position) <= complete_position) {
                positions.pop_first();
                self.measurements.latencies.push(now - options.get_record_time(start, position as usize - 1));
            }
            !positions.is_empty()
        });
        Ok(())
    }
}

/// Reads until every server has closed its socket.
pub fn run_engine(options: &Options, sockets: Vec<TcpStream>, start: Instant) -> anyhow::Result<Measurements> {
    let tracker = Tracker::new(options.protocol);
    let engine = RefCell::new(Engine {
        tracker,
        pending_positions: FxHashMap::default(),
        measurements: Measurements::default(),
    });
    let read_frames = async |socket: TcpStream| {
        socket.set_nonblocking(true)?;
        let (mut reader, mut frame) =
            (BufReader::with_capacity(1 << 16, tokio::net::TcpStream::from_std(socket)?), Vec::new());
        loop {
            match reader.read_u32().await {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return anyhow::Ok(()),
                length => frame.resize(length? as usize, 0),
            }
            reader.read_exact(&mut frame).await?;
            engine.borrow_mut().handle_frame(options, start, &frame)?;
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    runtime.block_on(try_join_all(sockets.into_iter().map(read_frames)))?;
    Ok(engine.into_inner().measurements)
}
