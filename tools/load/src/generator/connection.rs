//! A TLS connection that holds no plaintext buffer between reads.

use std::io;
use std::mem::MaybeUninit;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::task::{Poll, ready};

use anyhow::{Context, Result};
use openssl::ssl::Ssl;
use tokio::io::{AsyncRead, BufReader, ReadBuf};
use tokio::net::{TcpSocket, TcpStream};
use tokio_openssl::SslStream;

use super::batch_reader::BatchReader;
use crate::history::Session;

pub const RECORD_HEADER_SIZE: usize = 5;
const MAX_RECORD_SIZE: usize = 1 << 14;
/// OpenSSL reads each record with two system calls; a buffer makes that one per eight records.
const UNPACED_READ_SIZE: usize = 128 << 10;

pub struct Connection {
    pub stream: SslStream<BufReader<TcpStream>>,
    pub request_count: u64,
    /// Replaces OpenSSL in the server-to-client direction.
    pub batch_reader: Option<Box<BatchReader>>,
}

impl Connection {
    pub async fn open(
        address: SocketAddr,
        source_address: Option<IpAddr>,
        session: Ssl,
        read_rate: Option<f64>,
    ) -> Result<Self> {
        let socket = if address.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        }?;
        socket.set_nodelay(true)?;
        if let Some(source_address) = source_address {
            socket.bind((source_address, 0).into()).context("bind")?;
        }
        if let Some(read_rate) = read_rate {
            // An autotuned buffer would take megabytes at once and hide stalls. Linux doubles this
            // value, so the sender is at most about half a second ahead.
            socket.set_recv_buffer_size((read_rate / 4.0).max(MAX_RECORD_SIZE as f64) as u32)?;
        }
        let socket = socket.connect(address).await.context("connect")?;
        let buffer_size = if read_rate.is_some() {
            RECORD_HEADER_SIZE
        } else {
            UNPACED_READ_SIZE
        };
        let mut stream = SslStream::new(session, BufReader::with_capacity(buffer_size, socket))?;
        Pin::new(&mut stream).connect().await.context("handshake")?;
        Ok(Self {
            stream,
            request_count: 0,
            batch_reader: None,
        })
    }

    /// Passes the plaintext of the next record to `consume`.
    pub async fn read_record<T>(
        &mut self,
        mut consume: impl FnMut(&mut [u8]) -> T,
    ) -> io::Result<T> {
        if let Some(reader) = &mut self.batch_reader {
            return reader.read_record(self.stream.get_mut()).await.map(consume);
        }
        std::future::poll_fn(|context| {
            let mut storage = [MaybeUninit::uninit(); MAX_RECORD_SIZE];
            let mut buffer = ReadBuf::uninit(&mut storage);
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer))?;
            Poll::Ready(match buffer.filled_mut() {
                [] => Err(io::ErrorKind::UnexpectedEof.into()),
                plaintext => Ok(consume(plaintext)),
            })
        })
        .await
    }

    /// Between responses, the only input that a server sends is the end of the connection.
    pub fn is_closed_by_server(&self) -> bool {
        let reader = self.stream.get_ref();
        let peeked = socket2::SockRef::from(reader.get_ref()).peek(&mut [MaybeUninit::uninit()]);
        !reader.buffer().is_empty()
            || !peeked.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }

    pub fn describe_session(&self) -> Session {
        let ssl = self.stream.ssl();
        let cipher = ssl
            .current_cipher()
            .map_or("", |cipher| cipher.name())
            .into();
        let mut session = Session {
            cipher,
            client_random: [0; 32],
            server_random: [0; 32],
        };
        ssl.client_random(&mut session.client_random);
        ssl.server_random(&mut session.server_random);
        session
    }
}
