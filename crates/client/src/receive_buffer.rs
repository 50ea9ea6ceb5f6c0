//! Keeps a connection's receive window from staying closed while its body is read slowly or waits
//! for its turn. A server ends such a connection, and a replaced version cannot be resumed.

use std::{
    collections::VecDeque,
    io,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::io::ioctl_fionread;
use tokio::{
    io::{AsyncRead, ReadBuf},
    net::tcp::OwnedReadHalf,
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep},
};

/// An edge waits 120 s for a blob's reader, and 60 s for that of a relayed body.
const MAX_CLOSED_WINDOW_DURATION: Duration = Duration::from_secs(45);
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A sender restarts its timeout only if the window fits a whole offloaded packet of 64 KiB.
const MIN_DRAIN_LENGTH: u64 = 256 << 10;
/// Linux reopens a window once a sixteenth of the socket's buffer is free.
const DRAIN_DIVISOR: u64 = 8;

pub(crate) const MEMORY_BUDGET_SIZE: usize = 256 << 20;
/// One permit for each byte that the process's connections may hold.
pub(crate) static MEMORY_BUDGET: Semaphore = Semaphore::const_new(MEMORY_BUDGET_SIZE);

/// A socket's input. If none has arrived for [`MAX_CLOSED_WINDOW_DURATION`], a part of what the
/// kernel holds is moved to memory.
pub(crate) struct ReceiveBuffer(Arc<Mutex<BufferState>>);

struct BufferState {
    socket: OwnedReadHalf,
    /// Bytes read from `socket`, including those of `chunks`.
    read_length: u64,
    /// They precede the bytes that are still in `socket`.
    chunks: VecDeque<(Bytes, SemaphorePermit<'static>)>,
}

impl ReceiveBuffer {
    pub fn new(socket: OwnedReadHalf) -> Self {
        let state = Arc::new(Mutex::new(BufferState {
            socket,
            read_length: 0,
            chunks: VecDeque::new(),
        }));
        tokio::spawn(keep_window_open(Arc::downgrade(&state)));
        Self(state)
    }
}

async fn keep_window_open(state: Weak<Mutex<BufferState>>) {
    let (mut received_length, mut arrival_time) = (0, Instant::now());
    loop {
        sleep(CHECK_INTERVAL).await;
        let Some(state) = state.upgrade() else { return };
        let mut state = state.lock();
        let length = state.read_length + state.get_queued_length();
        if length != received_length {
            (received_length, arrival_time) = (length, Instant::now());
        } else if arrival_time.elapsed() >= MAX_CLOSED_WINDOW_DURATION {
            state.drain_socket(&MEMORY_BUDGET);
        }
    }
}

impl BufferState {
    fn get_queued_length(&self) -> u64 {
        ioctl_fionread(self.socket.as_ref()).unwrap_or_default()
    }

    /// Reads only queued bytes, so an error or the end of the stream stays in the socket.
    fn drain_socket(&mut self, budget: &'static Semaphore) {
        let queued_length = self.get_queued_length();
        let length = queued_length.min(MIN_DRAIN_LENGTH.max(queued_length / DRAIN_DIVISOR));
        let held_length: usize = self.chunks.iter().map(|(chunk, _)| chunk.len()).sum();
        // A connection that is never read leaves about half of the rest to the others.
        if length > 0
            && held_length < budget.available_permits()
            && let Ok(permit) = budget.try_acquire_many(length as u32)
        {
            let mut chunk = vec![0; length as usize];
            if let Ok(length @ 1..) = self.socket.try_read(&mut chunk) {
                chunk.truncate(length);
                self.read_length += length as u64;
                self.chunks.push_back((chunk.into(), permit));
            }
        }
    }
}

impl AsyncRead for ReceiveBuffer {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        let capacity = buffer.remaining();
        if let Some((chunk, _)) = state.chunks.front_mut() {
            buffer.put_slice(&chunk.split_to(chunk.len().min(capacity)));
            if chunk.is_empty() {
                state.chunks.pop_front();
            }
        } else {
            ready!(Pin::new(&mut state.socket).poll_read(context, buffer))?;
            state.read_length += (capacity - buffer.remaining()) as u64;
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpStream},
    };

    use super::*;

    #[tokio::test]
    async fn drained_bytes_keep_their_order_and_stay_within_the_budget() -> io::Result<()> {
        const BUDGET_SIZE: usize = 2 << 20;
        static BUDGET: Semaphore = Semaphore::const_new(BUDGET_SIZE);
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let socket = TcpStream::connect(listener.local_addr()?).await?;
        let (mut server, _) = listener.accept().await?;
        let expected = Bytes::from_iter((0..1u32 << 20).flat_map(u32::to_be_bytes));
        let content = expected.clone();
        tokio::spawn(async move { server.write_all(&content).await });

        let mut buffer = ReceiveBuffer::new(socket.into_split().0);
        while BUDGET.available_permits() > BUDGET_SIZE / 2 {
            sleep(Duration::from_millis(1)).await;
            buffer.0.lock().drain_socket(&BUDGET);
        }
        let available_length = BUDGET.available_permits();
        sleep(Duration::from_millis(50)).await;
        buffer.0.lock().drain_socket(&BUDGET);
        assert_eq!(BUDGET.available_permits(), available_length);

        let mut received = Vec::new();
        buffer.read_to_end(&mut received).await?;
        assert!(received == expected);
        assert_eq!(BUDGET.available_permits(), BUDGET_SIZE);
        Ok(())
    }
}
