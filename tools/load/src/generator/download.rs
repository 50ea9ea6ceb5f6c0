//! One download: its connections, pacing, retries and measurements.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use splitkey_harness::tls::{Mode, create_session};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::batch_reader::BatchReader;
use super::connection::Connection;
use super::exchange::Exchange;
use super::traffic::{DownloadPlan, create_rng};
use super::worker::Worker;
use crate::history::{HistoryEntry, Outcome, get_unix_microseconds};

/// A paced client sleeps once it is this far ahead, and catches up at most this much after a stall.
pub const PACING_SLACK: Duration = Duration::from_millis(100);
/// Bounds the delay that one large download adds to the others on its thread.
pub const RECORDS_PER_YIELD: u64 = 16;

#[derive(Default)]
pub struct Client {
    /// Bytes per second, if the client is paced.
    pub read_rate: Option<f64>,
    pub connection: Option<(Connection, SocketAddr, Mode)>,
}

impl Client {
    pub async fn close_connection(&mut self) {
        if let Some((mut connection, ..)) = self.connection.take() {
            let _ = connection.stream.shutdown().await;
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("wrong response for {0}")]
pub struct WrongResponse(pub String);

struct Download<'a> {
    worker: &'a Worker,
    client: &'a mut Client,
    plan: &'a DownloadPlan,
    rng: SmallRng,
    address: SocketAddr,
    mode: Mode,
    scheduled_time: Instant,
    has_first_byte: bool,
    waiting_since: Instant,
    longest_stall: Duration,
    first_failure_time: Option<Instant>,
    request_time: Option<u64>,
    head_time: Option<u64>,
    body_time: Option<u64>,
    stall: Option<(u64, u64)>,
}

/// Downloads `plan.file`, and records the result in `worker`.
pub async fn run_download(
    worker: &Worker,
    client: &mut Client,
    plan: &DownloadPlan,
    scheduled_time: Instant,
) {
    if plan.needs_new_connection
        || matches!(&client.connection, Some((connection, ..)) if connection.is_closed_by_server())
    {
        client.close_connection().await;
    }
    let mut rng = create_rng(plan.id, "download", 0);
    let (address, mode) = match client.connection {
        Some((_, address, mode)) => (address, mode),
        None => (worker.choose_address(&mut rng, None), plan.mode),
    };
    let mut download = Download {
        worker,
        client,
        plan,
        rng,
        address,
        mode,
        scheduled_time,
        has_first_byte: false,
        waiting_since: scheduled_time,
        longest_stall: Duration::ZERO,
        first_failure_time: None,
        request_time: None,
        head_time: None,
        body_time: None,
        stall: None,
    };
    let outcome = download.send_with_retries().await;
    let longest_stall = download.longest_stall.max(download.waiting_since.elapsed());
    let mut recorder = worker.recorder.borrow_mut();
    recorder.report.longest_stall.record(longest_stall);
    *recorder.report.downloads.entry(outcome).or_default() += 1;
    if outcome == Outcome::Complete {
        worker.run.progress.complete_downloads.fetch_add(1, Relaxed);
        if client.read_rate.is_none() {
            recorder.record_download_time(plan.file.kind, scheduled_time);
        }
    }
}

impl Download<'_> {
    async fn send_with_retries(&mut self) -> Outcome {
        let (worker, plan) = (self.worker, self.plan);
        let etag = plan
            .is_conditional
            .then(|| worker.recorder.borrow().etags.get(&plan.file.path).cloned());
        let mut exchange = Exchange::new(&plan.file, plan.offset, etag.flatten());
        let (mut attempt, mut retry_count) = (0, 0);
        loop {
            let outcome = self.send_and_record(&mut exchange, attempt).await;
            if exchange.verified_bytes > 0 && exchange.get_next_offset() > exchange.offset {
                retry_count = 0;
            }
            if !matches!(outcome, Outcome::Failed | Outcome::Refused)
                || retry_count == worker.run.options.retries
            {
                return outcome;
            }
            self.first_failure_time.get_or_insert_with(Instant::now);
            let backoff =
                Duration::from_millis(100 << retry_count.min(5)).mul_f64(self.rng.random());
            let delay = exchange
                .get_retry_after_seconds()
                .map_or(backoff, Duration::from_secs);
            if worker
                .drain_end
                .run_until_cancelled(sleep(delay))
                .await
                .is_none()
            {
                return Outcome::Unfinished;
            }
            (attempt, retry_count) = (attempt + 1, retry_count + 1);
            self.address = worker.choose_address(&mut self.rng, Some(self.address));
            exchange = exchange.into_retry();
        }
    }

    async fn send_and_record(&mut self, exchange: &mut Exchange<'_>, attempt: u32) -> Outcome {
        let worker = self.worker;
        let start_time = get_unix_microseconds();
        (self.request_time, self.head_time, self.body_time) = (None, None, None);
        let (outcome, error) = match worker
            .drain_end
            .run_until_cancelled(self.send_request(exchange))
            .await
        {
            None => (Outcome::Unfinished, None),
            Some(Ok(outcome)) => (outcome, None),
            Some(Err(error)) => {
                let outcome = if error.is::<WrongResponse>() {
                    Outcome::Wrong
                } else {
                    Outcome::Failed
                };
                (outcome, Some(format!("{error}: {}", error.root_cause())))
            }
        };
        if outcome != Outcome::Complete {
            self.record_wait(Instant::now());
        }
        let mut recorder = worker.recorder.borrow_mut();
        if exchange.verified_bytes > 0 {
            worker.run.progress.active_responses.fetch_sub(1, Relaxed);
        }
        recorder.record_response(&self.plan.file, exchange, outcome, error.as_deref());
        let connection = self
            .client
            .connection
            .as_mut()
            .map(|(connection, ..)| connection);
        recorder.write_history(|| HistoryEntry {
            download_id: self.plan.id,
            attempt,
            address: self.address,
            mode: self.mode,
            session: connection.as_deref().map(Connection::describe_session),
            request_index: connection
                .as_ref()
                .map_or(0, |connection| connection.request_count),
            path: self.plan.file.path.clone(),
            offset: exchange.offset,
            if_range: exchange.if_range.clone(),
            if_none_match: exchange.if_none_match.clone(),
            status: exchange.get_status(),
            etag: exchange.get_etag().map(String::from),
            content_length: exchange
                .get_header("content-length")
                .and_then(|text| text.parse().ok()),
            content_range: exchange.get_header("content-range").map(String::from),
            version: exchange.get_version(),
            verified_bytes: exchange.verified_bytes,
            outcome,
            error,
            start_time,
            request_time: self.request_time,
            head_time: self.head_time,
            body_time: self.body_time,
            end_time: get_unix_microseconds(),
            stall: self.stall.take(),
        });
        let is_reusable =
            outcome == Outcome::Complete && exchange.get_header("connection") != Some("close");
        match connection {
            Some(connection) if is_reusable => connection.request_count += 1,
            _ => self.client.connection = None,
        }
        outcome
    }

    async fn open_connection(&mut self) -> Result<()> {
        let run = &self.worker.run;
        let session = create_session(
            &self.worker.contexts[self.mode as usize],
            &run.target.hostname,
        )?;
        let source_address = run.options.source_addresses.choose(&mut self.rng).copied();
        let connection =
            Connection::open(self.address, source_address, session, self.client.read_rate);
        let mut connection = timeout(run.options.timeout, connection)
            .await
            .context("connect")??;
        if run.options.batch_records {
            connection.batch_reader =
                BatchReader::from_session(connection.stream.ssl()).map(Box::new);
        }
        self.worker
            .recorder
            .borrow_mut()
            .record_handshake(connection.describe_session().cipher);
        self.client.connection = Some((connection, self.address, self.mode));
        Ok(())
    }

    fn get_connection(&mut self) -> Result<&mut Connection> {
        Ok(&mut self.client.connection.as_mut().context("not connected")?.0)
    }

    async fn send_request(&mut self, exchange: &mut Exchange<'_>) -> Result<Outcome> {
        let (worker, path) = (self.worker, &self.plan.file.path);
        if self.client.connection.is_none() {
            self.open_connection().await?;
        }
        let mut minimum_version = Some(worker.recorder.borrow().get_highest_version(path));
        let request = exchange.format_request(&worker.run.target.hostname);
        self.request_time = Some(get_unix_microseconds());
        self.get_connection()?
            .stream
            .write_all(request.as_bytes())
            .await
            .context("write")?;

        let hold = self
            .client
            .read_rate
            .map_or(Duration::ZERO, |_| worker.run.options.hold);
        let mut next_read_time = Instant::now().max(worker.run.start_time + hold);
        let mut record_count = 0;
        loop {
            let previous_bytes = exchange.verified_bytes;
            let read = self
                .get_connection()?
                .read_record(|bytes| exchange.consume(bytes));
            let verdict = timeout(worker.run.options.timeout, read)
                .await
                .context("read")?
                .context("read")?;
            let (now, byte_count) = (Instant::now(), exchange.verified_bytes - previous_bytes);
            self.record_progress(exchange, now, byte_count);
            verdict.with_context(|| WrongResponse(path.clone()))?;
            if let Some(version) = exchange.get_version()
                && let Some(minimum_version) = minimum_version.take()
            {
                worker
                    .recorder
                    .borrow_mut()
                    .record_version(path, version, minimum_version);
            }

            if exchange.is_finished() {
                return Ok(if exchange.is_accepted() {
                    Outcome::Complete
                } else {
                    Outcome::Refused
                });
            }
            if self
                .plan
                .abort_offset
                .is_some_and(|offset| exchange.get_next_offset() >= offset)
            {
                return Ok(Outcome::Aborted);
            }
            if let Some(read_rate) = self.client.read_rate {
                next_read_time = next_read_time.max(now - PACING_SLACK)
                    + Duration::from_secs_f64(byte_count as f64 / read_rate);
            }
            record_count += 1;
            if byte_count > 0 && next_read_time > now + PACING_SLACK && !worker.stop.is_cancelled()
            {
                self.waiting_since = next_read_time;
                worker
                    .stop
                    .run_until_cancelled(sleep_until(next_read_time))
                    .await;
                self.waiting_since = Instant::now();
            } else if record_count % RECORDS_PER_YIELD == 0 {
                tokio::task::yield_now().await;
            }
        }
    }

    fn record_wait(&mut self, now: Instant) {
        let wait = now - self.waiting_since;
        self.longest_stall = self.longest_stall.max(wait);
        if wait.as_micros() as u64 > self.stall.map_or(1_000_000, |(start, end)| end - start) {
            let end_time = get_unix_microseconds();
            self.stall = Some((end_time - wait.as_micros() as u64, end_time));
        }
    }

    fn record_progress(&mut self, exchange: &Exchange, now: Instant, byte_count: u64) {
        let is_new_head = exchange.head.is_some() && self.head_time.is_none();
        if is_new_head {
            self.head_time = Some(get_unix_microseconds());
        }
        if !exchange.is_accepted() {
            return;
        }
        let mut recorder = self.worker.recorder.borrow_mut();
        recorder.update_totals(now, |totals| totals.verified_bytes += byte_count);
        self.record_wait(now);
        self.waiting_since = now;
        if byte_count > 0 && byte_count == exchange.verified_bytes {
            self.body_time = Some(get_unix_microseconds());
            self.worker
                .run
                .progress
                .active_responses
                .fetch_add(1, Relaxed);
        }
        if is_new_head {
            if let Some(failure_time) = self.first_failure_time.take() {
                recorder.report.resume_time.record(now - failure_time);
            }
            if !std::mem::replace(&mut self.has_first_byte, true) {
                recorder.record_first_byte_time(self.plan.file.kind, self.scheduled_time);
            }
        }
    }
}
