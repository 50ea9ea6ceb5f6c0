//! Sends one session's requests, pipelined, and checks every response.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::path::Path;
use std::sync::atomic::Ordering::Acquire;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use openssl::ssl::SslContext;
use rand::RngExt;
use rand::seq::IndexedRandom;
use splitkey_harness::{
    corpus::FileKind,
    tls::{Mode, create_session},
};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::behavior::{MacOffer, Request, Session};
use super::{LatestTime, SessionLoad, SessionReport, get_unix_time};
use crate::generator::batch_reader::BatchReader;
use crate::generator::download::{PACING_SLACK, RECORDS_PER_YIELD, WrongResponse};
use crate::generator::{connection::Connection, exchange::Exchange, traffic::create_rng};
use crate::report::Merge;

const ATTEMPT_COUNT: u32 = 9;
const TIMEOUT: Duration = Duration::from_secs(30);

/// OpenSSL's CBC decryption would saturate the client before the servers. It still reads short
/// sessions and an eighth of the others, as an independent check of the tags.
fn uses_batch_reader(session: &Session) -> bool {
    !session.id.is_multiple_of(8)
        && session.list_downloads().map(|file| file.size).sum::<u64>() > 256 << 10
}

fn create_context(mac_offer: MacOffer, ca_certificate: &Path) -> Result<SslContext> {
    let mode = match mac_offer {
        MacOffer::Sha1 => Mode::Sha1,
        MacOffer::Sha256 | MacOffer::Both => Mode::Sha256,
    };
    let mut builder = mode.create_context_builder(ca_certificate)?;
    if mac_offer == MacOffer::Both {
        builder.set_cipher_list(
            "ECDHE-ECDSA-AES128-SHA256:ECDHE-RSA-AES128-SHA256:\
             ECDHE-ECDSA-AES128-SHA:ECDHE-RSA-AES128-SHA",
        )?;
    }
    Ok(builder.build())
}

struct CachedIndex {
    etag: String,
    version: u32,
}

struct PendingResponse<'a> {
    exchange: Exchange<'a>,
    request: &'a Request,
    /// The version that a 304 confirms.
    cached_version: Option<u32>,
    minimum_version: u32,
    request_time: LatestTime,
}

/// The state that the sessions of one thread share.
pub(super) struct SessionClient<'a> {
    load: &'a SessionLoad<'a>,
    /// Indexed by `MacOffer`.
    contexts: Vec<SslContext>,
    cached_indexes: RefCell<HashMap<&'a str, CachedIndex>>,
    report: RefCell<SessionReport>,
}

impl<'a> SessionClient<'a> {
    pub fn new(load: &'a SessionLoad) -> Result<Self> {
        let contexts = (MacOffer::value_variants().iter())
            .map(|mac_offer| create_context(*mac_offer, &load.target.ca_certificate));
        Ok(Self {
            load,
            contexts: contexts.collect::<Result<_>>()?,
            cached_indexes: RefCell::default(),
            report: RefCell::default(),
        })
    }

    pub fn take_report(&self) -> SessionReport {
        self.report.take()
    }

    /// A paced session reads at full speed after `pacing_end`, which bounds the length of a run.
    pub async fn run_session(
        &self,
        session: &'a Session,
        scheduled_time: Instant,
        pacing_end: Instant,
    ) {
        let mut rng = create_rng(session.id, "session", 0);
        let mut remaining = &session.requests[..];
        for attempt in 0..ATTEMPT_COUNT {
            let attempt_result = async {
                let address = self.load.target.addresses.choose(&mut rng);
                let address = *address.context("no address")?;
                while !remaining.is_empty() {
                    let context = &self.contexts[session.mac_offer as usize];
                    let ssl = create_session(context, &self.load.target.hostname)?;
                    let connect_time = Instant::now();
                    let connection = Connection::open(address, None, ssl, session.read_rate);
                    let connection = timeout(TIMEOUT, connection);
                    let mut connection = connection.await.context("connect")??;
                    (self.report.borrow_mut().handshake_time).record(connect_time.elapsed());
                    if uses_batch_reader(session) {
                        connection.batch_reader =
                            BatchReader::from_session(connection.stream.ssl()).map(Box::new);
                    }
                    (self.send_requests(connection, session, &mut remaining, pacing_end)).await?;
                }
                anyhow::Ok(())
            };
            let Err(error) = attempt_result.await else {
                let mut report = self.report.borrow_mut();
                report.complete_sessions += 1;
                if session.read_rate.is_none() {
                    let session_time = scheduled_time.elapsed();
                    report.session_time.record(session_time);
                    let start_second = get_unix_time().saturating_sub(session_time).as_secs();
                    let timeline = &mut report.session_time_timeline;
                    (timeline.entry(start_second).or_default()).record(session_time);
                }
                return;
            };
            {
                let mut report = self.report.borrow_mut();
                report.wrong_responses += u64::from(error.is::<WrongResponse>());
                *report.errors.entry(format!("{error:#}")).or_default() += 1;
            }
            sleep(Duration::from_millis(100 << attempt.min(5)).mul_f64(rng.random())).await;
        }
        self.report.borrow_mut().failed_sessions += 1;
    }

    /// Removes each request from the front of `remaining` when its response is complete. Returns
    /// early after a response with `Connection: close`. An abort empties `remaining`.
    async fn send_requests(
        &self,
        mut connection: Connection,
        session: &Session,
        remaining: &mut &'a [Request],
        pacing_end: Instant,
    ) -> Result<()> {
        let mut pending = VecDeque::new();
        let handshake_end_time = Instant::now();
        let mut next_read_time = handshake_end_time;
        let (mut record_count, mut is_closed) = (0, false);
        while !remaining.is_empty() && !is_closed {
            let mut output = String::new();
            for request in &remaining[pending.len()..remaining.len().min(session.pipeline_depth)] {
                let response = self.prepare_request(request);
                output += &response.exchange.format_request(&self.load.target.hostname);
                pending.push_back(response);
            }
            (connection.stream.write_all(output.as_bytes()).await).context("write")?;

            let read = connection.read_record(|bytes| {
                is_closed = self.consume_record(bytes, &mut pending, remaining)?;
                anyhow::Ok(bytes.len())
            });
            let byte_count = (timeout(TIMEOUT, read).await.context("read")?).context("read")??;
            if record_count == 0 {
                (self.report.borrow_mut().first_byte_time).record(handshake_end_time.elapsed());
            }
            record_count += 1;
            if let Some((length, response)) = session.abort_length.zip(pending.front())
                && response.exchange.verified_bytes >= length
            {
                self.check_version(response)?;
                let mut report = self.report.borrow_mut();
                report.verified_bytes += response.exchange.verified_bytes;
                report.aborted_responses += 1;
                *remaining = &[];
                return Ok(());
            }
            if let Some(read_rate) = session.read_rate {
                let now = Instant::now();
                next_read_time = next_read_time.max(now - PACING_SLACK)
                    + Duration::from_secs_f64(byte_count as f64 / read_rate);
                if next_read_time > now + PACING_SLACK / 10 && now < pacing_end {
                    sleep_until(next_read_time).await;
                }
            }
            if record_count % RECORDS_PER_YIELD == 0 {
                tokio::task::yield_now().await;
            }
        }
        // The server may close first.
        let _ = connection.stream.shutdown().await;
        Ok(())
    }

    fn prepare_request(&self, request: &'a Request) -> PendingResponse<'a> {
        let cached_indexes = self.cached_indexes.borrow();
        let cached = (cached_indexes.get(&*request.file.path)).filter(|_| request.is_conditional);
        let etag = cached.map(|cached| cached.etag.clone());
        let mut exchange = Exchange::new(&request.file, 0, etag);
        exchange.is_head = request.is_head;
        PendingResponse {
            exchange,
            request,
            cached_version: cached.map(|cached| cached.version),
            minimum_version: self.load.confirmed_version.load(Acquire),
            request_time: LatestTime(get_unix_time().as_micros() as u64),
        }
    }

    /// Returns whether `bytes` end the connection's last response.
    fn consume_record(
        &self,
        mut bytes: &mut [u8],
        pending: &mut VecDeque<PendingResponse<'a>>,
        remaining: &mut &[Request],
    ) -> Result<bool> {
        while !bytes.is_empty() {
            let response = (pending.front_mut())
                .with_context(|| WrongResponse("a request that was not sent".into()))?;
            let path = &response.request.file.path;
            bytes = (response.exchange.consume_prefix(bytes))
                .with_context(|| WrongResponse(path.clone()))?;
            if let Some(response) = pending.pop_front_if(|front| front.exchange.is_finished()) {
                self.record_response(&response)?;
                *remaining = &remaining[1..];
                if response.exchange.get_header("connection") == Some("close") {
                    ensure!(
                        bytes.is_empty(),
                        WrongResponse("bytes after `Connection: close`".into())
                    );
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn check_version(&self, response: &PendingResponse) -> Result<()> {
        let file = &response.request.file;
        let expected = match file.kind {
            FileKind::Index => response.minimum_version..=u32::MAX,
            _ => self.load.pool_version..=self.load.pool_version,
        };
        if let Some(version) = (response.exchange.get_version()).or(response.cached_version) {
            let path = &file.path;
            ensure!(
                expected.contains(&version),
                WrongResponse(format!("{path}: version {version}, expected {expected:?}"))
            );
        }
        Ok(())
    }

    fn record_response(&self, response: &PendingResponse<'a>) -> Result<()> {
        let (exchange, file) = (&response.exchange, &response.request.file);
        ensure!(exchange.is_accepted(), "request refused");
        self.check_version(response)?;
        if file.kind == FileKind::Index
            && let Some((version, etag)) = exchange.get_version().zip(exchange.get_etag())
        {
            let etag = etag.into();
            (self.cached_indexes.borrow_mut()).insert(&file.path, CachedIndex { etag, version });
        }
        let mut report = self.report.borrow_mut();
        report.verified_bytes += exchange.verified_bytes;
        report.complete_responses += 1;
        if file.kind == FileKind::Index
            && let Some(version) = exchange.get_version().or(response.cached_version)
        {
            (report.last_request_times.entry(version).or_default()).merge(response.request_time);
        }
        Ok(())
    }
}
