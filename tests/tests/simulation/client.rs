//! An OpenSSL client on an in-memory socket, which checks everything that it receives.

use std::{
    cell::{RefCell, RefMut},
    collections::VecDeque,
    io::{self, ErrorKind, Read, Write},
    ops::Range,
    rc::Rc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use openssl::ssl::{ErrorCode, SslStream};
use splitkey_edge::relay::ClientSocket;
use splitkey_harness::Mode;
use splitkey_harness::{
    http::{ResponseHead, format_request},
    tls::create_session,
};

use crate::site::{FILE_SIZES, Site};

/// A TCP connection with edge-triggered readiness events.
#[derive(Default)]
pub struct Pipe {
    to_edge: VecDeque<u8>,
    /// The part of `to_edge` that has arrived.
    arrived_length: usize,
    to_client: VecDeque<u8>,
    capacity: usize,
    /// A write was short, so free space raises an event.
    needs_writable_event: bool,
    is_closed_by_client: bool,
    has_raised_hang_up: bool,
    is_shut_down_by_edge: bool,
    pub is_dropped_by_edge: bool,
    pub written_length: usize,
}

impl Pipe {
    /// Delivers up to `length` bytes to the edge. Returns `is_hung_up` if that raises an event.
    pub fn take_readable_event(&mut self, length: usize) -> Option<bool> {
        let length = length.min(self.to_edge.len() - self.arrived_length);
        self.arrived_length += length;
        let is_hung_up = self.is_closed_by_client && self.arrived_length == self.to_edge.len();
        let is_new = std::mem::replace(&mut self.has_raised_hang_up, is_hung_up) != is_hung_up;
        (!self.is_dropped_by_edge && (length > 0 || is_new)).then_some(is_hung_up)
    }

    pub fn take_writable_event(&mut self) -> bool {
        let is_writable = self.to_client.len() <= self.capacity / 2 || self.is_closed_by_client;
        is_writable && std::mem::take(&mut self.needs_writable_event)
    }
}

pub struct EdgeEnd(Rc<RefCell<Pipe>>);

impl ClientSocket for EdgeEnd {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut pipe = self.0.borrow_mut();
        let length = buffer.len().min(pipe.arrived_length);
        if length == 0 && !pipe.has_raised_hang_up {
            return Err(ErrorKind::WouldBlock.into());
        }
        pipe.arrived_length -= length;
        pipe.to_edge.read_exact(&mut buffer[..length])?;
        Ok(length)
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut pipe = self.0.borrow_mut();
        assert!(!pipe.is_shut_down_by_edge, "write after shutdown");
        let length = bytes.len().min(pipe.capacity - pipe.to_client.len());
        pipe.needs_writable_event |= length < bytes.len();
        pipe.written_length += length;
        match length {
            _ if pipe.is_closed_by_client => Err(ErrorKind::BrokenPipe.into()),
            0 => Err(ErrorKind::WouldBlock.into()),
            _ => pipe.to_client.write(&bytes[..length]),
        }
    }

    /// Overestimates, so that partial writes occur too.
    fn poll_capacity(&mut self) -> io::Result<usize> {
        let mut pipe = self.0.borrow_mut();
        pipe.needs_writable_event = true;
        Ok(usize::from(pipe.take_writable_event()) * pipe.capacity)
    }

    fn set_unsent_limit(&mut self, _: u32) {}

    fn get_unacknowledged_length(&self) -> u32 {
        self.0.borrow().to_client.len() as u32
    }

    fn shut_down_output(&mut self) {
        self.0.borrow_mut().is_shut_down_by_edge = true;
    }

    fn reset(self) {
        self.0.borrow_mut().to_client.clear();
    }

    fn hand_off(self, _: Bytes) {
        panic!("no simulated client offers the ALPN identifier of digest mode");
    }
}

impl Drop for EdgeEnd {
    fn drop(&mut self) {
        self.shut_down_output();
        self.0.borrow_mut().is_dropped_by_edge = true;
    }
}

struct ClientEnd(Rc<RefCell<Pipe>>);

impl Read for ClientEnd {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut pipe = self.0.borrow_mut();
        match pipe.to_client.read(buffer)? {
            0 if pipe.is_shut_down_by_edge => Err(ErrorKind::ConnectionReset.into()),
            0 => Err(ErrorKind::WouldBlock.into()),
            length => Ok(length),
        }
    }
}

impl Write for ClientEnd {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.borrow_mut().to_edge.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Clone, Debug)]
pub struct Request {
    pub file_index: usize,
    pub range: Range<usize>,
    /// Length of an extra header value, with which pipelines exceed the input window.
    pub padding_length: usize,
}

impl Request {
    pub fn for_file(file_index: usize) -> Self {
        Self {
            file_index,
            range: 0..FILE_SIZES[file_index],
            padding_length: 0,
        }
    }

    fn format(&self) -> String {
        let (padding, Range { start, end }) = ("x".repeat(self.padding_length), self.range.clone());
        let range = format!("bytes={start}-{}", end.saturating_sub(1));
        // zsync is exempt from the resume guard.
        let mut headers = vec![("User-Agent", "zsync"), ("Padding", &padding)];
        headers.extend((end - start < FILE_SIZES[self.file_index]).then_some(("Range", &*range)));
        format_request(
            "GET",
            &format!("/{}", self.file_index),
            "localhost",
            &headers,
        )
    }
}

pub struct Client {
    stream: SslStream<ClientEnd>,
    unsent_requests: VecDeque<Request>,
    /// Each with the version that was confirmed when it was sent.
    sent_requests: VecDeque<(Request, usize)>,
    pub pipeline_depth: usize,
    input: Vec<u8>,
    expected_body: Option<Bytes>,
    /// Reads nothing after the handshake.
    pub is_stalled: bool,
    /// Stays connected after the last response.
    pub is_persistent: bool,
    /// Bytes per second that it reads at most.
    pub max_rate: f64,
    next_read_time: Option<Instant>,
    pub received_length: usize,
    /// The longest wait for a further byte.
    pub longest_stall: Duration,
    /// When the first byte of an incomplete response arrived.
    pub response_start_time: Option<Instant>,
}

impl Client {
    pub fn connect(
        site: &Site,
        mode: Mode,
        requests: Vec<Request>,
        socket_capacity: usize,
    ) -> Result<(Self, EdgeEnd)> {
        let pipe = Rc::new(RefCell::new(Pipe {
            capacity: socket_capacity,
            ..Pipe::default()
        }));
        let mut session = create_session(&site.client_contexts[mode as usize], "localhost")?;
        session.set_connect_state();
        let client = Self {
            stream: SslStream::new(session, ClientEnd(pipe.clone()))?,
            unsent_requests: requests.into(),
            sent_requests: VecDeque::new(),
            pipeline_depth: 1,
            input: Vec::new(),
            expected_body: None,
            is_stalled: false,
            is_persistent: false,
            max_rate: f64::INFINITY,
            next_read_time: None,
            received_length: 0,
            longest_stall: Duration::ZERO,
            response_start_time: None,
        };
        Ok((client, EdgeEnd(pipe)))
    }

    pub fn get_pipe(&self) -> RefMut<'_, Pipe> {
        self.stream.get_ref().0.borrow_mut()
    }

    pub fn add_request(&mut self, request: Request) {
        self.unsent_requests.push_back(request);
    }

    pub fn close(&self) {
        self.get_pipe().is_closed_by_client = true;
    }

    pub fn is_closed(&self) -> bool {
        self.get_pipe().is_closed_by_client
    }

    pub fn is_complete(&self) -> bool {
        self.count_unanswered_requests() == 0
    }

    pub fn count_unanswered_requests(&self) -> usize {
        self.unsent_requests.len() + self.sent_requests.len()
    }

    /// Reads up to `record_count` records and sends the requests that fit in the pipeline.
    pub fn advance(
        &mut self,
        site: &Site,
        version: usize,
        record_count: usize,
        now: Instant,
    ) -> Result<()> {
        let mut buffer = [0; 16 << 10];
        for _ in 0..record_count {
            let is_waiting = self.is_stalled || self.next_read_time > Some(now);
            if self.is_closed() || (is_waiting && self.stream.ssl().is_init_finished()) {
                break;
            }
            match self.stream.ssl_read(&mut buffer) {
                Ok(length) => {
                    self.input.extend_from_slice(&buffer[..length]);
                    self.received_length += length;
                    self.response_start_time.get_or_insert(now);
                    self.longest_stall =
                        (now - self.next_read_time.unwrap_or(now)).max(self.longest_stall);
                    self.next_read_time =
                        Some(now + Duration::from_secs_f64(length as f64 / self.max_rate));
                }
                Err(error) if error.code() == ErrorCode::WANT_READ => break,
                Err(error) if error.code() == ErrorCode::SSL => bail!("TLS error: {error}"),
                Err(_) => self.close(),
            }
            self.check_input(site, version)?;
        }
        while self.stream.ssl().is_init_finished()
            && !self.is_closed()
            && self.sent_requests.len() < self.pipeline_depth
            && let Some(request) = self.unsent_requests.pop_front()
        {
            self.stream.write_all(request.format().as_bytes())?;
            self.sent_requests.push_back((request, version));
        }
        if self.is_complete() && !self.is_persistent {
            self.close();
        }
        Ok(())
    }

    fn check_input(&mut self, site: &Site, version: usize) -> Result<()> {
        while let Some((request, oldest_version)) = self.sent_requests.front() {
            if let Some(body) = &mut self.expected_body {
                let expected = body.split_to(body.len().min(self.input.len()));
                ensure!(
                    self.input.drain(..expected.len()).as_slice() == expected,
                    "wrong byte in {request:?}"
                );
                if !body.is_empty() {
                    return Ok(());
                }
                (self.expected_body, self.response_start_time) = (None, None);
                self.sent_requests.pop_front();
            } else if let Some((head, length)) = ResponseHead::parse(&self.input)? {
                self.input.drain(..length);
                let etag = head.get_header("etag").unwrap_or_default();
                let blob = (*oldest_version..=version)
                    .map(|version| site.blobs[version][request.file_index])
                    .find(|blob| etag.contains(&blob.hash.to_string()))
                    .with_context(|| format!("{head:?} is not a fresh answer to {request:?}"))?;
                ensure!(head.get_body_length()? == request.range.len() as u64);
                self.expected_body = Some(site.contents[&blob].slice(request.range.clone()));
            } else {
                return Ok(());
            }
        }
        ensure!(self.input.is_empty(), "bytes without a request");
        Ok(())
    }
}
