//! A TCP proxy that delays, blocks, holds, cuts and corrupts traffic.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::wait_until;

const CHUNK_SIZE: usize = 64 << 10;
/// Chunks in flight per direction while a delay is set. Without one, nothing is queued.
const QUEUE_LENGTH: usize = 1024;
/// Linux's least.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
pub enum Direction {
    ToServer,
    ToClient,
}

#[derive(Default)]
struct ProxyState {
    delay: Mutex<Duration>,
    loss_ratio: Mutex<f64>,
    blocked: [watch::Sender<bool>; 2],
    forwarded_bytes: [AtomicU64; 2],
    is_corrupting: AtomicBool,
    is_discarding: AtomicBool,
    is_record_aligned: AtomicBool,
    /// A connection that reaches its byte limit is closed instead of held.
    is_cutting: AtomicBool,
    next_byte_limit: Mutex<Option<u64>>,
    default_byte_limit: Mutex<Option<u64>>,
    upload_byte_limit: Mutex<Option<u64>>,
    held_count: AtomicU64,
    connection_count: AtomicU64,
    /// Cancels the connections that are open now.
    cancellation: Mutex<CancellationToken>,
    held_cancellation: Mutex<CancellationToken>,
}

/// Runs on its own thread until it is dropped.
pub struct Proxy {
    pub address: SocketAddr,
    shared: Arc<ProxyState>,
    _shutdown: DropGuard,
}

impl Proxy {
    /// Listens on a free loopback port and forwards to `server_address`.
    pub fn start(server_address: SocketAddr) -> Result<Self> {
        Self::start_on(Ipv4Addr::LOCALHOST, server_address)
    }

    pub fn start_on(listen_address: Ipv4Addr, server_address: SocketAddr) -> Result<Self> {
        let listener = std::net::TcpListener::bind((listen_address, 0))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let shared = Arc::<ProxyState>::default();
        let shutdown = CancellationToken::new();
        let task = shutdown
            .clone()
            .run_until_cancelled_owned(accept_connections(
                listener,
                server_address,
                shared.clone(),
            ));
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        std::thread::spawn(move || {
            runtime
                .block_on(task)
                .transpose()
                .expect("proxy cannot accept connections")
        });
        Ok(Self {
            address,
            shared,
            _shutdown: shutdown.drop_guard(),
        })
    }

    /// Delays each direction by `delay`, so the round trip is twice that.
    pub fn set_delay(&self, delay: Duration) {
        *self.shared.delay.lock() = delay;
    }

    /// Delays this fraction of the chunks, and those behind them, as a lost packet would.
    pub fn set_loss_ratio(&self, ratio: f64) {
        *self.shared.loss_ratio.lock() = ratio;
    }

    /// Models a partition: nothing moves in `direction`, and nothing is lost when it heals.
    pub fn set_blocked(&self, direction: Direction, is_blocked: bool) {
        self.shared.blocked[direction as usize].send_replace(is_blocked);
    }

    /// Discards the bytes of both directions, which unlike packet loss are never sent again.
    pub fn set_discarding(&self, is_discarding: bool) {
        self.shared.is_discarding.store(is_discarding, SeqCst);
    }

    /// Flips one bit of each chunk over 4 KiB, which leaves handshakes and requests intact.
    pub fn set_corrupting(&self, is_corrupting: bool) {
        self.shared.is_corrupting.store(is_corrupting, SeqCst);
    }

    /// Makes a byte limit end a connection before the TLS record that contains the limit.
    pub fn set_record_aligned(&self, is_record_aligned: bool) {
        self.shared
            .is_record_aligned
            .store(is_record_aligned, SeqCst);
    }

    /// Closes every open connection. New connections are still accepted.
    pub fn cut_connections(&self) {
        std::mem::take(&mut *self.shared.cancellation.lock()).cancel();
    }

    /// Makes the next connection stop once it has sent `byte_count` bytes to the client.
    pub fn hold_next_connection_after(&self, byte_count: u64) {
        *self.shared.next_byte_limit.lock() = Some(byte_count);
    }

    /// Like [`Self::hold_next_connection_after`], for every later connection.
    pub fn hold_new_connections_after(&self, byte_count: Option<u64>) {
        *self.shared.default_byte_limit.lock() = byte_count;
    }

    /// Closes every later connection once it has sent `byte_count` bytes to the client.
    pub fn cut_new_connections_after(&self, byte_count: Option<u64>) {
        self.shared.is_cutting.store(byte_count.is_some(), SeqCst);
        self.hold_new_connections_after(byte_count);
    }

    /// Makes every later connection stop once it has sent `byte_count` bytes to the server.
    pub fn hold_new_uploads_after(&self, byte_count: Option<u64>) {
        *self.shared.upload_byte_limit.lock() = byte_count;
    }

    pub fn is_holding(&self) -> bool {
        self.shared.held_count.load(SeqCst) > 0
    }

    pub fn wait_until_held(&self) -> Result<()> {
        wait_until("the proxy holds a connection", || self.is_holding())
    }

    /// Closes only the connections that are held.
    pub fn cut_held_connections(&self) {
        self.shared.held_count.store(0, SeqCst);
        std::mem::take(&mut *self.shared.held_cancellation.lock()).cancel();
    }

    pub fn get_forwarded_bytes(&self, direction: Direction) -> u64 {
        self.shared.forwarded_bytes[direction as usize].load(SeqCst)
    }

    /// The number of connections accepted so far.
    pub fn get_connection_count(&self) -> u64 {
        self.shared.connection_count.load(SeqCst)
    }
}

async fn accept_connections(
    listener: std::net::TcpListener,
    server_address: SocketAddr,
    shared: Arc<ProxyState>,
) -> io::Result<()> {
    let listener = TcpListener::from_std(listener)?;
    loop {
        let (client, _) = listener.accept().await?;
        shared.connection_count.fetch_add(1, SeqCst);
        let byte_limit = shared.next_byte_limit.lock().take();
        let byte_limit = byte_limit
            .or(*shared.default_byte_limit.lock())
            .unwrap_or(u64::MAX);
        let connection = relay_connection(client, server_address, byte_limit, shared.clone());
        tokio::spawn(
            shared
                .cancellation
                .lock()
                .clone()
                .run_until_cancelled_owned(connection),
        );
    }
}

async fn relay_connection(
    mut client: TcpStream,
    server_address: SocketAddr,
    byte_limit: u64,
    shared: Arc<ProxyState>,
) -> io::Result<()> {
    let upload_byte_limit = shared.upload_byte_limit.lock().unwrap_or(u64::MAX);
    let mut server = TcpStream::connect(server_address).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (client_reader, client_writer) = client.split();
    let (server_reader, server_writer) = server.split();
    tokio::try_join!(
        forward_bytes(
            client_reader,
            server_writer,
            Direction::ToServer,
            upload_byte_limit,
            &shared
        ),
        forward_bytes(
            server_reader,
            client_writer,
            Direction::ToClient,
            byte_limit,
            &shared
        ),
    )?;
    Ok(())
}

/// tokio's timers fire up to 2 ms late, so a thread sleeps for the last part.
async fn sleep_precisely_until(deadline: Instant) -> io::Result<()> {
    let timer_deadline = deadline - Duration::from_millis(2);
    if timer_deadline > Instant::now() {
        tokio::time::sleep_until(timer_deadline).await;
    }
    if deadline > Instant::now() {
        tokio::task::spawn_blocking(move || std::thread::sleep(deadline - Instant::now())).await?;
    }
    Ok(())
}

async fn read_record(reader: &mut (impl AsyncReadExt + Unpin)) -> io::Result<Vec<u8>> {
    let mut record = vec![0; 5];
    reader.read_exact(&mut record).await?;
    record.resize(
        5 + usize::from(u16::from_be_bytes([record[3], record[4]])),
        0,
    );
    reader.read_exact(&mut record[5..]).await?;
    Ok(record)
}

async fn forward_bytes(
    reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    direction: Direction,
    byte_limit: u64,
    shared: &ProxyState,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(QUEUE_LENGTH);
    let mut reader = reader.take(byte_limit);
    let read_chunks = async {
        let sender = sender;
        loop {
            let free_slot_count = if shared.delay.lock().is_zero() {
                QUEUE_LENGTH
            } else {
                1
            };
            drop(sender.reserve_many(free_slot_count).await);
            let mut chunk = Vec::with_capacity(CHUNK_SIZE);
            // A reset is forwarded as an end of stream (an empty chunk), after the bytes before it.
            let length = if !shared.is_record_aligned.load(SeqCst) {
                reader.read_buf(&mut chunk).await.unwrap_or(0)
            } else {
                chunk = read_record(&mut reader).await.unwrap_or_default();
                chunk.len()
            };
            if length > 0 && shared.is_discarding.load(SeqCst) {
                continue;
            }
            if length > 4096 && shared.is_corrupting.load(SeqCst) {
                chunk[length / 2] ^= 1;
            }
            let is_lost = rand::random_bool(*shared.loss_ratio.lock());
            let delivery_time =
                Instant::now() + *shared.delay.lock() + RETRANSMISSION_TIMEOUT * is_lost.into();
            if sender.send((delivery_time, chunk)).await.is_err() || length == 0 {
                return Ok(());
            }
        }
    };
    let write_chunks = async {
        let mut blocked = shared.blocked[direction as usize].subscribe();
        while let Some((delivery_time, chunk)) = receiver.recv().await {
            sleep_precisely_until(delivery_time).await?;
            blocked
                .wait_for(|is_blocked| !is_blocked)
                .await
                .map_err(io::Error::other)?;
            writer.write_all(&chunk).await?;
            shared.forwarded_bytes[direction as usize].fetch_add(chunk.len() as u64, SeqCst);
        }
        io::Result::Ok(())
    };
    tokio::try_join!(read_chunks, write_chunks)?;
    if reader.limit() == 0 {
        if !shared.is_cutting.load(SeqCst) {
            let cancellation = shared.held_cancellation.lock().clone();
            shared.held_count.fetch_add(1, SeqCst);
            cancellation.cancelled().await;
        }
        return Err(io::ErrorKind::ConnectionAborted.into());
    }
    writer.shutdown().await
}
