//! A blocking relay link that enforces no protocol rule.

use std::{
    io::{self, Read, Write},
    net::TcpStream,
    time::Duration,
};

use rustls::{ClientConnection, StreamOwned};
use splitkey_link::{
    Credentials, Endpoint, Protocol, Role,
    frame::{ConnectionId, EdgeFrame, HEADER_LENGTH, OriginFrame},
};

pub struct RawLink {
    /// Write to it to send bytes that are not frames.
    pub stream: StreamOwned<ClientConnection, TcpStream>,
    frame: Vec<u8>,
}

impl RawLink {
    /// `timeout` applies to each later read and write.
    pub fn connect(
        credentials: &Credentials,
        origin: &Endpoint,
        timeout: Duration,
    ) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let stream =
            runtime.block_on(credentials.connect(origin, Role::Origin, Protocol::Relay))?;
        let (socket, session) = stream.into_inner();
        let socket = socket.into_std()?;
        socket.set_nonblocking(false)?;
        socket.set_read_timeout(Some(timeout))?;
        socket.set_write_timeout(Some(timeout))?;
        Ok(Self {
            stream: StreamOwned::new(session, socket),
            frame: Vec::new(),
        })
    }

    pub fn send_frame(&mut self, id: ConnectionId, frame: EdgeFrame) -> io::Result<()> {
        let mut bytes = Vec::new();
        frame.encode(id, &mut bytes);
        self.stream.write_all(&bytes)
    }

    pub fn receive_frame(&mut self) -> io::Result<(ConnectionId, OriginFrame<'_>)> {
        self.frame.resize(HEADER_LENGTH, 0);
        self.stream.read_exact(&mut self.frame)?;
        let length = u32::from_be_bytes([0, self.frame[1], self.frame[2], self.frame[3]]);
        self.frame.resize(HEADER_LENGTH + length as usize, 0);
        self.stream.read_exact(&mut self.frame[HEADER_LENGTH..])?;
        let frame = OriginFrame::decode(&mut &self.frame[..]).map_err(io::Error::other)?;
        Ok(frame.expect("the frame is complete"))
    }
}
