//! A client that draws random requests, and records each with its response.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use anyhow::Result;
use openssl::ssl::SslContext;
use rand::prelude::*;
use splitkey_checker::history::{
    Body, ClientKind, Condition, ConnectionState, Event, Exchange, Failure, RedirectedRequest,
    Request, Response,
};
use splitkey_harness::{Mode, RunCommand, identify_version};

use super::Workload;
use super::connection::{Connection, classify_error};
use super::multipart::MIN_RANGE_LENGTH;
use super::tree::{
    CONSTANT_PATH, IMAGE_PATH, LISTING_PATH, LONG_FILE_PATH, REDIRECTED_PATH, get_content_name,
    get_minimum_size, list_small_paths,
};

/// Makes an image take a few seconds, so that publishes and faults happen during it.
const SLOW_READ_DELAY: Duration = Duration::from_millis(4);
/// After each record of the long file, which then takes longer than a minute.
const LONG_FILE_READ_DELAY: Duration = Duration::from_millis(15);
/// Makes an image take about a minute.
const SLOWEST_READ_DELAY: Duration = Duration::from_millis(100);

/// What follows a request on its connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Continuation {
    Close,
    KeepAlive,
    /// A request whose response is not read. It keeps the origin from giving the first a final descriptor.
    PipelinedRequest,
}

pub struct Client<'a> {
    workload: &'a Workload<'a>,
    kind: ClientKind,
    random: StdRng,
    /// `None` in digest mode, where `splitkey` makes the TLS connections.
    context: Option<SslContext>,
    connection: Option<Connection>,
    /// The last `ETag` and `Last-Modified` received for each path.
    validators: HashMap<String, (String, u64)>,
}

impl<'a> Client<'a> {
    pub fn new(workload: &'a Workload, kind: ClientKind, seed: u64) -> Result<Self> {
        let mode = match kind {
            ClientKind::SplitSha1 => Some(Mode::Sha1),
            ClientKind::SplitSha256 => Some(Mode::Sha256),
            ClientKind::Passthrough => Some(Mode::Tls13),
            ClientKind::DigestProxy | ClientKind::DigestGet => None,
        };
        let builder =
            mode.map(|mode| mode.create_context_builder(&workload.site.target.ca_certificate));
        Ok(Self {
            workload,
            kind,
            random: StdRng::seed_from_u64(seed),
            context: builder.transpose()?.map(|builder| builder.build()),
            connection: None,
            validators: HashMap::new(),
        })
    }

    /// Sends one request or a pipeline, and waits up to `max_delay` before each request.
    pub fn send_random_requests(&mut self, max_delay: Duration) -> Result<()> {
        if self.kind == ClientKind::DigestGet {
            std::thread::sleep(max_delay);
            return match self.draw_path(0.2) {
                LISTING_PATH => Ok(()),
                path => self.run_get_command(path),
            };
        }
        let request_count = if self.random.random_bool(0.2) {
            self.random.random_range(2..6)
        } else {
            1
        };
        let requests = (0..request_count).map(|_| self.draw_request()).collect();
        let site = self.workload.site;
        let addresses = site.target.addresses.iter().chain(&site.revocable_edge);
        let address = *addresses
            .choose(&mut self.random)
            .expect("a site has an edge");
        let closes_connection = self.random.random_bool(0.1);
        self.exchange_requests(address, requests, max_delay, closes_connection);
        Ok(())
    }

    /// Downloads `path` on a new connection. Returns the body's length unless it was refused or cut.
    pub fn download_path(&mut self, address: SocketAddr, path: &str) -> Option<u64> {
        let request = Request {
            path: path.into(),
            ..Request::default()
        };
        self.exchange_requests(address, vec![request], Duration::ZERO, true)
    }

    /// Downloads the long file slowly until `is_unthrottled` is set. Sets `has_started` at its first bytes.
    pub fn download_long_file(
        &mut self,
        continuation: Continuation,
        has_started: &AtomicBool,
        is_unthrottled: &AtomicBool,
    ) -> Box<Exchange> {
        let request = Request {
            path: LONG_FILE_PATH.into(),
            ..Request::default()
        };
        let exchange = self.exchange_request(&mut None, request, continuation, |status| {
            has_started.store(status == 200, SeqCst);
            LONG_FILE_READ_DELAY * u32::from(!is_unthrottled.load(SeqCst))
        });
        (self.workload.recorder).record_event(Event::Exchange(exchange.clone()));
        exchange
    }

    /// Like [`Self::download_long_file`] for the image. Then requests a small file on that connection.
    pub fn download_image_and_file(
        &mut self,
        has_started: &AtomicBool,
        is_unthrottled: &AtomicBool,
    ) {
        let mut connection = None;
        for (path, continuation) in [
            (IMAGE_PATH, Continuation::KeepAlive),
            (CONSTANT_PATH, Continuation::Close),
        ] {
            let request = Request {
                path: path.into(),
                ..Request::default()
            };
            let exchange =
                self.exchange_request(&mut connection, request, continuation, |status| {
                    has_started.fetch_or(status == 200, SeqCst);
                    SLOWEST_READ_DELAY * u32::from(!is_unthrottled.load(SeqCst))
                });
            let has_failed = exchange.failure.is_some() || exchange.is_refused();
            (self.workload.recorder).record_event(Event::Exchange(exchange));
            if has_failed {
                return;
            }
        }
    }

    /// Downloads the redirected path. After up to `max_delay`, resumes or revalidates that copy.
    pub fn reuse_redirected_copy(&mut self, max_delay: Duration) {
        let request = Request {
            path: REDIRECTED_PATH.into(),
            ..Request::default()
        };
        let copy_time = self.workload.recorder.get_time();
        let validators = self.follow_redirect(request.clone(), None);
        std::thread::sleep(max_delay.mul_f64(self.random.random()));
        let Some((etag, date)) = validators else {
            return;
        };
        let (has_range, condition) = match self.random.random_range(0..5) {
            0 => (false, Some(Condition::IfNoneMatch(etag.clone()))),
            1 => (false, Some(Condition::IfModifiedSince(date))),
            2 => (true, Some(Condition::IfRangeTag(etag.clone()))),
            3 => (true, Some(Condition::IfRangeDate(date))),
            _ => (true, None),
        };
        let size = get_minimum_size(REDIRECTED_PATH);
        let ranges = Vec::from_iter(has_range.then_some(size / 2..size));
        self.follow_redirect(
            Request {
                ranges,
                condition,
                ..request
            },
            Some((etag, copy_time)),
        );
    }

    /// Returns the target's `ETag` and `Last-Modified`.
    fn follow_redirect(
        &mut self,
        request: Request,
        copy: Option<(String, u64)>,
    ) -> Option<(String, u64)> {
        let redirect = *self.exchange_on_new_connection(request.clone(), |_| Duration::ZERO);
        let location = (redirect.response.as_ref()).and_then(|response| response.location.as_ref());
        let target = location.map(|location| {
            let path = location.trim_start_matches('/').into();
            *self.exchange_on_new_connection(Request { path, ..request }, |_| Duration::ZERO)
        });
        let response = target.as_ref().and_then(|target| target.response.clone());
        let request = RedirectedRequest {
            copy,
            redirect,
            target,
        };
        (self.workload.recorder).record_event(Event::RedirectedRequest(request.into()));
        response.and_then(|response| response.etag.zip(response.last_modified))
    }

    fn exchange_on_new_connection(
        &mut self,
        request: Request,
        get_read_delay: impl Fn(u16) -> Duration,
    ) -> Box<Exchange> {
        self.exchange_request(&mut None, request, Continuation::Close, get_read_delay)
    }

    /// Without a `connection`, opens one to a random edge. `get_read_delay` takes the response's status.
    fn exchange_request(
        &mut self,
        connection: &mut Option<Connection>,
        request: Request,
        continuation: Continuation,
        get_read_delay: impl Fn(u16) -> Duration,
    ) -> Box<Exchange> {
        let is_last = continuation == Continuation::Close;
        let site = self.workload.site;
        let address = *site
            .target
            .addresses
            .choose(&mut self.random)
            .expect("a site has an edge");
        let mut exchange = self.start_exchange(request, ConnectionState::New);
        exchange.edge = Some(address);
        let connection = match connection {
            Some(connection) => {
                (exchange.connection, exchange.edge) = (ConnectionState::Open, connection.edge);
                Ok(connection)
            }
            None => (self.open_connection(address)).map(|opened| connection.insert(opened)),
        };
        let result = connection.map_err(classify_error).and_then(|connection| {
            (connection.send_request(site, &exchange.request, is_last)).map_err(classify_error)?;
            if continuation == Continuation::PipelinedRequest {
                let request = Request {
                    path: CONSTANT_PATH.into(),
                    ..Request::default()
                };
                (connection.send_request(site, &request, true)).map_err(classify_error)?;
            }
            let response = exchange
                .response
                .insert(connection.read_head(self.workload.recorder)?);
            let status = response.status;
            connection.read_body(&exchange.request, response, || get_read_delay(status))?;
            if is_last {
                connection.read_end()
            } else {
                Ok(())
            }
        });
        exchange.failure = result.err();
        exchange
    }

    fn draw_path(&mut self, image_probability: f64) -> &'static str {
        let paths = list_small_paths();
        if self.random.random_bool(image_probability) {
            IMAGE_PATH
        } else {
            paths[self.random.random_range(..paths.len())]
        }
    }

    fn draw_ranges(&mut self, minimum_size: u64) -> Vec<Range<u64>> {
        let (range_count, offset) = match self.random.random_range(0..10) {
            0 => (1, 2 * minimum_size),
            1..3 => (self.random.random_range(2..=8), 0),
            _ => (1, 0),
        };
        let mut draw_range = || {
            let length = self
                .random
                .random_range(MIN_RANGE_LENGTH..minimum_size / range_count);
            let start = offset + self.random.random_range(0..minimum_size - length);
            start..start + length
        };
        (0..range_count).map(|_| draw_range()).collect()
    }

    fn draw_request(&mut self) -> Request {
        let path = self.draw_path(if self.kind == ClientKind::Passthrough {
            0.005
        } else {
            0.02
        });
        let is_head = self.random.random_bool(0.15);
        let has_range = !is_head && path != LISTING_PATH && self.random.random_bool(0.3);
        let ranges = has_range.then(|| self.draw_ranges(get_minimum_size(path)));
        let condition = self.validators.get(path).cloned().and_then(|(etag, date)| {
            match (self.random.random_range(0..6), has_range) {
                (0, false) => Some(Condition::IfNoneMatch(etag)),
                (1, false) => Some(Condition::IfModifiedSince(date)),
                (0, true) => Some(Condition::IfRangeTag(etag)),
                (1, true) => Some(Condition::IfRangeDate(date)),
                (2, true) => Some(Condition::IfMatch(etag)),
                (3, true) => Some(Condition::VersionQuery(etag)),
                _ => None,
            }
        });
        Request {
            path: path.into(),
            is_head,
            ranges: ranges.unwrap_or_default(),
            condition,
        }
    }

    fn open_connection(&self, address: SocketAddr) -> Result<Connection> {
        let Some(context) = &self.context else {
            return Connection::open_plain(self.workload.proxy_address);
        };
        let (connection, session) = Connection::open_tls(
            address,
            &self.workload.site.target.hostname,
            self.kind,
            context,
        )?;
        self.workload.recorder.record_event(Event::Session(session));
        Ok(connection)
    }

    fn start_exchange(&self, request: Request, connection: ConnectionState) -> Box<Exchange> {
        let request_time = self.workload.recorder.get_time();
        Box::new(Exchange {
            client: self.kind,
            edge: None,
            connection,
            request_time,
            request,
            response: None,
            failure: None,
        })
    }

    /// Uses the open connection, or a new one to `address`. Returns the last body's length unless
    /// it was refused or cut.
    fn exchange_requests(
        &mut self,
        address: SocketAddr,
        requests: Vec<Request>,
        max_delay: Duration,
        closes_connection: bool,
    ) -> Option<u64> {
        let recorder = self.workload.recorder;
        let mut connection = match self
            .connection
            .take()
            .map_or_else(|| self.open_connection(address), Ok)
        {
            Ok(connection) => connection,
            Err(error) => {
                let mut exchange = self.start_exchange(requests[0].clone(), ConnectionState::New);
                exchange.edge = self.context.is_some().then_some(address);
                exchange.failure = Some(classify_error(error));
                recorder.record_event(Event::Exchange(exchange));
                std::thread::sleep(max_delay);
                return None;
            }
        };

        let closing_index = closes_connection.then_some(requests.len() - 1);
        let mut exchanges = Vec::new();
        for (index, request) in requests.into_iter().enumerate() {
            std::thread::sleep(max_delay.mul_f64(self.random.random()));
            let state = match (index, connection.request_count) {
                (0, 0) => ConnectionState::New,
                (0, _) => ConnectionState::Open,
                _ => ConnectionState::Pipelined,
            };
            let mut exchange = self.start_exchange(request, state);
            exchange.edge = connection.edge;
            // After a failed write the read fails too, and that failure is recorded.
            let _ = connection.send_request(
                self.workload.site,
                &exchange.request,
                closing_index == Some(index),
            );
            exchanges.push(exchange);
        }

        let mut body_length = None;
        for (index, mut exchange) in exchanges.into_iter().enumerate() {
            let is_slow = exchange.request.path == IMAGE_PATH
                && !max_delay.is_zero()
                && self.random.random_bool(0.2);
            let read_delay = if is_slow {
                SLOW_READ_DELAY
            } else {
                Duration::ZERO
            };
            let result = connection.read_head(recorder).and_then(|response| {
                let response = exchange.response.insert(response);
                if let Some(validators) = response.etag.clone().zip(response.last_modified) {
                    self.validators
                        .insert(exchange.request.path.clone(), validators);
                }
                connection.read_body(&exchange.request, response, || read_delay)?;
                if closing_index == Some(index) {
                    connection.read_end()?;
                }
                Ok(response.received_bytes)
            });
            exchange.failure = result.clone().err();
            let is_refused = exchange.is_refused();
            recorder.record_event(Event::Exchange(exchange));
            body_length = Some(result.ok()?).filter(|_| !is_refused);
        }
        self.connection = (!closes_connection).then_some(connection);
        body_length
    }

    fn run_get_command(&self, path: &str) -> Result<()> {
        let directory = self.workload.create_directory()?;
        let output_path = directory.path().join("output");
        let mut exchange = self.start_exchange(
            Request {
                path: path.into(),
                ..Request::default()
            },
            ConnectionState::New,
        );
        let output = self
            .workload
            .create_digest_command("get", &self.workload.site.resolve_path(path))
            .arg("--output")
            .arg(&output_path)
            .run_unchecked()?;
        let create_response = |status, length: usize, body| Response {
            head_time: self.workload.recorder.get_time(),
            status,
            content_length: Some(length as u64),
            received_bytes: length as u64,
            body,
            ..Response::default()
        };
        match output.status.code() {
            Some(0) => {
                let bytes = std::fs::read(&output_path)?;
                let body = identify_version(get_content_name(path), 0, &bytes)
                    .map_or_else(|mismatch| Body::Mismatch(mismatch.offset), Body::Version);
                exchange.response = Some(create_response(200, bytes.len(), body));
            }
            _ if output_path.exists() => exchange.failure = Some(Failure::PartialOutput),
            Some(3) => exchange.failure = Some(Failure::Verification(output.stderr)),
            Some(4..=6) => exchange.failure = Some(Failure::Network(output.stderr)),
            Some(7) if output.stderr.contains("404") => {
                exchange.response = Some(create_response(404, 0, Body::Unidentified))
            }
            _ => anyhow::bail!("`splitkey get` of {path} failed unexpectedly: {output:?}"),
        }
        self.workload
            .recorder
            .record_event(Event::Exchange(exchange));
        Ok(())
    }
}
