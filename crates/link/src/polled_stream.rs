//! TLS streams whose input wakes no thread. Their sockets are in an epoll set on which nothing waits, and
//! one task reads that set at each tick.

use std::{
    io::{self, ErrorKind::WouldBlock, Read, Write},
    net::TcpStream,
    os::fd::AsRawFd,
    sync::Arc,
    time::{Duration, Instant},
};

use mio::{Events, Interest, Poll, Token, unix::SourceFd};
use parking_lot::Mutex;
use rustls::ServerConnection;
use slab::Slab;
use tokio::sync::Notify;

use crate::{ServerStream, TaskQueue, tcp_option::get_tcp_info, wait_for_tick};

const EVENTS_PER_POLL: usize = 1024;

pub(crate) struct StreamPoller {
    interval: Duration,
    poll: Mutex<Poll>,
    /// Indexed by token.
    input_signals: Mutex<Slab<Arc<Notify>>>,
    new_stream_signal: Notify,
}

impl StreamPoller {
    /// Streams whose tasks are in `queue` are served without waking another thread.
    pub fn start(queue: &TaskQueue, interval: Duration) -> io::Result<Arc<Self>> {
        let poller = Arc::new(Self {
            interval,
            poll: Poll::new()?.into(),
            input_signals: Mutex::default(),
            new_stream_signal: Notify::new(),
        });
        crate::spawn_supervised(queue.spawn(poller.clone().poll_periodically()));
        Ok(poller)
    }

    async fn poll_periodically(self: Arc<Self>) {
        let mut events = Events::with_capacity(EVENTS_PER_POLL);
        loop {
            if self.input_signals.lock().is_empty() {
                self.new_stream_signal.notified().await;
            }
            wait_for_tick(self.interval).await;
            // After an error, the events remain for the next tick.
            while (self.poll.lock().poll(&mut events, Some(Duration::ZERO))).is_ok() {
                let signals = self.input_signals.lock();
                (events
                    .iter()
                    .filter_map(|event| signals.get(event.token().0)))
                .for_each(|signal| signal.notify_one());
                if events.iter().count() < EVENTS_PER_POLL {
                    break;
                }
            }
        }
    }

    pub fn add_stream(self: &Arc<Self>, stream: ServerStream) -> io::Result<PolledStream> {
        let (socket, mut session) = stream.into_inner();
        session.set_buffer_limit(None);
        let (socket, input_signal) = (socket.into_std()?, Arc::new(Notify::new()));
        let index = self.input_signals.lock().insert(input_signal.clone());
        let stream = PolledStream {
            socket,
            session,
            input_signal,
            index,
            poller: self.clone(),
        };
        let mut source = SourceFd(&stream.socket.as_raw_fd());
        (self.poll.lock().registry()).register(&mut source, Token(index), Interest::READABLE)?;
        self.new_stream_signal.notify_one();
        Ok(stream)
    }
}

pub(crate) struct PolledStream {
    socket: TcpStream,
    session: ServerConnection,
    input_signal: Arc<Notify>,
    index: usize,
    poller: Arc<StreamPoller>,
}

impl PolledStream {
    /// Returns at the first tick before which input has arrived that no earlier call has seen.
    pub async fn wait_for_input(&self) {
        self.input_signal.notified().await
    }

    /// Returns when the socket last received data.
    pub fn get_input_time(&self) -> io::Result<Instant> {
        let milliseconds = get_tcp_info(&self.socket)?.tcpi_last_data_recv;
        Ok(Instant::now() - Duration::from_millis(milliseconds.into()))
    }

    pub async fn read_u32(&mut self) -> io::Result<u32> {
        let mut bytes = [0; 4];
        self.read_exact(&mut bytes).await?;
        Ok(u32::from_be_bytes(bytes))
    }

    pub async fn read_bytes(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.read_exact(&mut bytes).await?;
        Ok(bytes)
    }

    async fn read_exact(&mut self, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            match self.session.reader().read(buffer) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(length) => buffer = &mut buffer[length..],
                Err(error) if error.kind() == WouldBlock => self.receive_records().await?,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    async fn receive_records(&mut self) -> io::Result<()> {
        match self.session.read_tls(&mut self.socket) {
            Ok(_) => {
                (self.session.process_new_packets()).map_err(io::Error::other)?;
            }
            Err(error) if error.kind() == WouldBlock => self.wait_for_input().await,
            Err(error) => return Err(error),
        }
        // Records without data must not keep the thread from other tasks.
        tokio::task::coop::consume_budget().await;
        Ok(())
    }

    /// While the socket's buffer is full, this tries again at each tick.
    pub async fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.session.writer().write_all(bytes)?;
        while self.session.wants_write() {
            match self.session.write_tls(&mut self.socket) {
                Ok(_) => {}
                Err(error) if error.kind() == WouldBlock => {
                    wait_for_tick(self.poller.interval).await
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

impl Drop for PolledStream {
    /// Closing the socket removes it from the epoll set.
    fn drop(&mut self) {
        self.poller.input_signals.lock().remove(self.index);
    }
}
