//! A blocking HTTPS client that sends exactly what a test gives it.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};

use crate::http::{ResponseHead, format_request};
use crate::tls::create_session;
use anyhow::{Context, Result, ensure};
use openssl::ssl::{SslContext, SslRef, SslStream};
use socket2::{Domain, Socket, Type};

use crate::TIMEOUT;

/// Dereferences to its head, which has `status` and `get_header`.
pub struct Response {
    pub head: ResponseHead,
    pub body: Vec<u8>,
}

impl Response {
    pub fn get_text(&self) -> String {
        String::from_utf8_lossy(&self.body).into()
    }
}

impl std::ops::Deref for Response {
    type Target = ResponseHead;

    fn deref(&self) -> &ResponseHead {
        &self.head
    }
}

impl std::fmt::Debug for Response {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let prefix = self.body[..self.body.len().min(200)].escape_ascii();
        write!(
            formatter,
            "{:?} with {} body bytes: {prefix}",
            self.head,
            self.body.len()
        )
    }
}

pub struct Client {
    /// Read from this after `read_head` to take a body in parts.
    pub stream: BufReader<SslStream<TcpStream>>,
    hostname: String,
}

impl Client {
    /// `context` usually comes from [`crate::Mode::create_context_builder`].
    pub fn connect(address: SocketAddr, hostname: &str, context: &SslContext) -> Result<Self> {
        let socket =
            TcpStream::connect(address).with_context(|| format!("cannot connect to {address}"))?;
        Self::start_session(socket, hostname, context)
    }

    /// Like [`Self::connect`], from a chosen local address such as 127.1.0.1.
    pub fn connect_from(
        source: IpAddr,
        address: SocketAddr,
        hostname: &str,
        context: &SslContext,
    ) -> Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.bind(&SocketAddr::new(source, 0).into())?;
        socket
            .connect(&address.into())
            .with_context(|| format!("cannot connect to {address}"))?;
        Self::start_session(socket.into(), hostname, context)
    }

    fn start_session(socket: TcpStream, hostname: &str, context: &SslContext) -> Result<Self> {
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        socket.set_write_timeout(Some(TIMEOUT))?;
        let stream = create_session(context, hostname)?.connect(socket)?;
        Ok(Self {
            stream: BufReader::new(stream),
            hostname: hostname.into(),
        })
    }

    pub fn get_session(&self) -> &SslRef {
        self.stream.get_ref().ssl()
    }

    pub fn get_socket(&self) -> &TcpStream {
        self.stream.get_ref().get_ref()
    }

    pub fn send_bytes(&mut self, bytes: impl AsRef<[u8]>) -> Result<()> {
        Ok(self.stream.get_mut().write_all(bytes.as_ref())?)
    }

    /// Adds only the Host header.
    pub fn send_request(
        &mut self,
        method: &str,
        target: &str,
        headers: &[(&str, &str)],
    ) -> Result<()> {
        self.send_bytes(format_request(method, target, &self.hostname, headers))
    }

    pub fn read_head(&mut self) -> Result<ResponseHead> {
        read_head(&mut self.stream)
    }

    pub fn read_bytes(&mut self, length: u64) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length.try_into()?];
        self.stream
            .read_exact(&mut bytes)
            .with_context(|| format!("cannot read {length} body bytes"))?;
        Ok(bytes)
    }

    pub fn read_response(&mut self) -> Result<Response> {
        let head = self.read_head()?;
        Ok(Response {
            body: self.read_bytes(head.get_body_length()?)?,
            head,
        })
    }

    pub fn get(&mut self, target: &str, headers: &[(&str, &str)]) -> Result<Response> {
        self.send_request("GET", target, headers)?;
        self.read_response()
    }

    pub fn head(&mut self, target: &str, headers: &[(&str, &str)]) -> Result<ResponseHead> {
        self.send_request("HEAD", target, headers)?;
        self.read_head()
    }
}

pub fn read_head(stream: &mut impl BufRead) -> Result<ResponseHead> {
    let mut bytes = Vec::new();
    loop {
        let length = stream.read_until(b'\n', &mut bytes)?;
        ensure!(
            length > 0,
            "connection closed after {} bytes of a response head",
            bytes.len()
        );
        if let Some((head, _)) = ResponseHead::parse(&bytes)? {
            return Ok(head);
        }
    }
}
