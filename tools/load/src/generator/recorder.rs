//! One thread's report, history and knowledge of versions.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use splitkey_harness::corpus::{CorpusFile, FileKind};
use tokio::time::Instant;

use super::Run;
use super::exchange::Exchange;
use crate::history::{HistoryEntry, Outcome};
use crate::report::{Report, Totals};

pub struct Recorder {
    pub report: Report,
    /// The last ETag of each index.
    pub etags: HashMap<String, String>,
    highest_versions: HashMap<String, u32>,
    /// The writer, or its first error.
    history: Option<io::Result<BufWriter<File>>>,
    measured_interval: Range<Instant>,
    start_time: Instant,
    start_unix_time: Duration,
}

impl Recorder {
    pub fn new(run: &Run) -> Result<Self> {
        let history = run.options.history.as_ref().map(|path| {
            let file = File::options().create(true).append(true).open(path);
            file.with_context(|| format!("cannot open history {}", path.display()))
        });
        Ok(Self {
            report: Report::default(),
            etags: HashMap::new(),
            highest_versions: HashMap::new(),
            history: history.transpose()?.map(|file| Ok(BufWriter::new(file))),
            measured_interval: run.start_time + run.options.warmup..run.get_stop_time(),
            start_time: run.start_time,
            start_unix_time: run.start_unix_time,
        })
    }

    fn get_unix_second(&self, time: Instant) -> u64 {
        (self.start_unix_time + (time - self.start_time)).as_secs()
    }

    pub fn update_totals(&mut self, now: Instant, update: impl Fn(&mut Totals)) {
        let second = self.get_unix_second(now);
        update(self.report.timeline.entry(second).or_default());
        if self.measured_interval.contains(&now) {
            update(&mut self.report.measured);
        }
    }

    pub fn record_handshake(&mut self, cipher: String) {
        *self.report.ciphers.entry(cipher).or_default() += 1;
        self.update_totals(Instant::now(), |totals| totals.handshakes += 1);
    }

    pub fn record_first_byte_time(&mut self, kind: FileKind, scheduled_time: Instant) {
        if self.measured_interval.contains(&scheduled_time) {
            self.report
                .first_byte_time
                .entry(kind)
                .or_default()
                .record(scheduled_time.elapsed());
        }
    }

    pub fn record_download_time(&mut self, kind: FileKind, scheduled_time: Instant) {
        let (second, elapsed) = (
            self.get_unix_second(scheduled_time),
            scheduled_time.elapsed(),
        );
        if self.measured_interval.contains(&scheduled_time) {
            self.report
                .download_time
                .entry(kind)
                .or_default()
                .record(elapsed);
        }
        if kind == FileKind::Package {
            self.report
                .package_time_timeline
                .entry(second)
                .or_default()
                .record(elapsed);
        }
    }

    pub fn get_highest_version(&self, path: &str) -> u32 {
        self.highest_versions.get(path).copied().unwrap_or(0)
    }

    /// `minimum_version` is the highest version that had been seen when the request was sent.
    pub fn record_version(&mut self, path: &str, version: u32, minimum_version: u32) {
        self.report.stale_responses += u64::from(version < minimum_version);
        if version > minimum_version && version > self.get_highest_version(path) {
            self.highest_versions.insert(path.into(), version);
        }
    }

    pub fn record_response(
        &mut self,
        file: &CorpusFile,
        exchange: &Exchange,
        outcome: Outcome,
        error: Option<&str>,
    ) {
        if let Some(status) = exchange.get_status() {
            *self.report.statuses.entry(status).or_default() += 1;
            if let (200, FileKind::Index, Some(etag)) = (status, file.kind, exchange.get_etag()) {
                self.etags.insert(file.path.clone(), etag.into());
            }
        }
        self.report.unfinished_responses +=
            u64::from(outcome == Outcome::Unfinished && exchange.verified_bytes > 0);
        if let Some(error) = error {
            *self.report.errors.entry(error.into()).or_default() += 1;
            self.report.interrupted_responses += u64::from(exchange.is_accepted());
        }
        self.update_totals(Instant::now(), |totals| match outcome {
            Outcome::Complete => totals.complete_responses += 1,
            Outcome::Refused | Outcome::Failed | Outcome::Wrong => totals.failed_requests += 1,
            Outcome::Aborted | Outcome::Unfinished => {}
        });
    }

    pub fn write_history(&mut self, create_entry: impl FnOnce() -> HistoryEntry) {
        if let Some(Ok(writer)) = &mut self.history {
            // Each write is whole lines, so that threads and processes can append to one file.
            let line = serde_json::to_string(&create_entry()).map_err(io::Error::from);
            if let Err(error) = line.and_then(|line| writer.write_all((line + "\n").as_bytes())) {
                self.history = Some(Err(error));
            }
        }
    }

    pub fn take_report(&mut self) -> Result<Report> {
        if let Some(writer) = self.history.take() {
            writer
                .and_then(|mut writer| writer.flush())
                .context("cannot write the history")?;
        }
        Ok(std::mem::take(&mut self.report))
    }
}
