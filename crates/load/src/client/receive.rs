//! Socket reads with kernel receive timestamps, which separate a message's arrival from the reader's own queue.
//!
//! A read has the timestamp of its last TCP segment. Messages that queue up in one socket therefore get an upper bound
//! of their arrival time. Without a timestamp, the bound is the time of the read.

use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant, SystemTime};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeValLike;
use tokio::io::Interest;
use tokio::net::TcpStream;

/// Holds one `SCM_TIMESTAMP` control message.
#[repr(align(8))]
struct ControlBuffer([u8; 64]);

pub fn enable_timestamps(stream: &TcpStream) -> io::Result<()> {
    Ok(setsockopt(stream, sockopt::ReceiveTimestamp, &true)?)
}

/// Reads once into `buffer`, and returns the byte count and the time at which the last byte arrived.
pub fn poll_receive(
    stream: &TcpStream,
    context: &mut Context<'_>,
    buffer: &mut [u8],
) -> Poll<io::Result<(usize, Instant)>> {
    loop {
        ready!(stream.poll_read_ready(context))?;
        let mut received = None;
        let outcome = stream.try_io(Interest::READABLE, || {
            let (byte_count, _) = *received.insert(receive_with_timestamp(stream, buffer)?);
            // A short read has emptied the socket. `WouldBlock` clears its readiness without another system call.
            if (1..buffer.len()).contains(&byte_count) { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        match (received, outcome) {
            (Some(received), _) => return Poll::Ready(Ok(received)),
            (None, Err(error)) if error.kind() != io::ErrorKind::WouldBlock => return Poll::Ready(Err(error)),
            (None, _) => {}
        }
    }
}

fn receive_with_timestamp(stream: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Instant)> {
    let (mut buffers, mut control) = ([IoSliceMut::new(buffer)], ControlBuffer([0; _]));
    let message = recvmsg::<()>(stream.as_raw_fd(), &mut buffers, Some(&mut control.0), MsgFlags::empty())?;
    // The timestamp is on the wall clock. That is read first, so a preemption here can only make the arrival later.
    let (unix_now, now) = (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now());
    let queue_time = message.cmsgs()?.find_map(|control_message| match control_message {
        ControlMessageOwned::ScmTimestamp(time) => {
            unix_now.checked_sub(Duration::from_micros(time.num_microseconds().try_into().ok()?))
        }
        _ => None,
    });
    Ok((message.bytes, queue_time.and_then(|queue_time| now.checked_sub(queue_time)).unwrap_or(now)))
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn date_a_delayed_read_between_the_write_and_the_delay() {
        const READ_DELAY: Duration = Duration::from_millis(100);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut peer = listener.accept().await.unwrap().0;
        enable_timestamps(&stream).unwrap();
        let mut buffer = [0; 16];
        // Linux turns timestamps on asynchronously, so the first segments may have none.
        for _ in 0..100 {
            let write_time = Instant::now();
            peer.write_all(b"update").await.unwrap();
            tokio::time::sleep(READ_DELAY).await;
            let (byte_count, arrival_time) =
                poll_fn(|context| poll_receive(&stream, context, &mut buffer)).await.unwrap();
            assert_eq!(&buffer[..byte_count], b"update");
            assert!(arrival_time + Duration::from_millis(1) >= write_time, "{arrival_time:?} < {write_time:?}");
            if arrival_time.elapsed() >= READ_DELAY / 2 {
                return;
            }
        }
        panic!("no read had a kernel timestamp");
    }
}
