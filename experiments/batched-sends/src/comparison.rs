use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::ensure;
use io_uring::{IoUring, opcode, types};
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

/// Both ends are in this process, which may have 20,000 descriptors.
const CONNECTION_COUNT: usize = 9000;
const RECORD_INTERVAL: Duration = Duration::from_millis(3);
const RECORD_COUNT: usize = 1000;
/// One engine's batch, one record of all engines, and a popular view.
const BATCH_LENGTHS: [usize; 3] = [4, 40, 256];
const RUN_COUNT: usize = 3;
static MESSAGE: [u8; 450] = [b'x'; 450];

pub fn print_comparison() -> anyhow::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (mut senders, mut receivers) = (Vec::new(), Vec::new());
    for _ in 0..CONNECTION_COUNT {
        receivers.push(TcpStream::connect(listener.local_addr()?)?);
        let (sender, _) = listener.accept()?;
        sender.set_nodelay(true)?;
        senders.push(sender);
    }
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| receive_messages(&receivers, &is_finished).expect("the receiver failed"));
        let outcome = print_rows(&senders);
        is_finished.store(true, Ordering::Relaxed);
        outcome
    })
}

fn print_rows(senders: &[TcpStream]) -> anyhow::Result<()> {
    let mut ring: IoUring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(256)?;
    ring.submitter().register_files(&senders.iter().map(AsRawFd::as_raw_fd).collect::<Vec<RawFd>>())?;
    println!("| Messages per batch | `send`, µs per message | io_uring with registered files |\n| ---: | --- | --- |");
    for batch_length in BATCH_LENGTHS {
        let (mut plain_costs, mut ring_costs) = (Vec::new(), Vec::new());
        for _ in 0..RUN_COUNT {
            plain_costs.push(measure_cost_us(batch_length, |indexes| {
                Ok(indexes.iter().try_for_each(|&index| (&senders[index]).write_all(&MESSAGE))?)
            })?);
            ring_costs.push(measure_cost_us(batch_length, |indexes| submit_batch(&mut ring, indexes))?);
        }
        println!("| {batch_length} | {plain_costs:.2?} | {ring_costs:.2?} |");
    }
    Ok(())
}

fn submit_batch(ring: &mut IoUring, indexes: &[usize]) -> anyhow::Result<()> {
    for &index in indexes {
        let entry = opcode::Send::new(types::Fixed(index as u32), MESSAGE.as_ptr(), MESSAGE.len() as u32).build();
        // SAFETY: the buffer is static, and the ring holds a reference to the registered socket.
        unsafe { ring.submission().push(&entry)? };
    }
    ring.submit_and_wait(indexes.len())?;
    for completion in ring.completion() {
        ensure!(completion.result() == MESSAGE.len() as i32, "a send returned {}", completion.result());
    }
    Ok(())
}

/// Returns this thread's CPU time per message, without that of the sleeps between the batches.
fn measure_cost_us(
    batch_length: usize,
    mut send_batch: impl FnMut(&[usize]) -> anyhow::Result<()>,
) -> anyhow::Result<f64> {
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
    let mut cpu_time = Duration::ZERO;
    for _ in 0..RECORD_COUNT {
        let indexes = rand::seq::index::sample(&mut rand::rng(), CONNECTION_COUNT, batch_length).into_vec();
        let start = read_cpu_time()?;
        send_batch(&indexes)?;
        cpu_time += read_cpu_time()? - start;
        std::thread::sleep(RECORD_INTERVAL);
    }
    Ok(cpu_time.as_secs_f64() * 1e6 / (RECORD_COUNT * batch_length) as f64)
}

/// Reads once per millisecond, as the benchmark's generator does, so that no send wakes this thread.
fn receive_messages(receivers: &[TcpStream], is_finished: &AtomicBool) -> anyhow::Result<()> {
    let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
    for (receiver, index) in receivers.iter().zip(0..) {
        epoll::add(&poller, receiver, epoll::EventData::new_u64(index), epoll::EventFlags::IN)?;
    }
    let (mut events, mut buffer) = (Vec::with_capacity(1024), [0; 4096]);
    while !is_finished.load(Ordering::Relaxed) {
        epoll::wait(&poller, spare_capacity(&mut events), Some(&Timespec::default()))?;
        for event in events.drain(..) {
            ensure!((&receivers[event.data.u64() as usize]).read(&mut buffer)? > 0, "a connection closed");
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}
