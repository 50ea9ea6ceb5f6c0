//! The access log, the outcome log and the statistics of responses. Workers format lines, and one
//! thread per file writes them.

use std::{
    borrow::Cow,
    fs::File,
    io::Write,
    net::IpAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::Context;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitkey_admin_api::{evidence::Outcome, heavy_hitters::Usage};
use splitkey_logging::LogWriter;

use crate::{
    metrics::METRICS,
    traffic::{Field, ResponseRecord, Statistics, StatisticsRecorder},
};

/// A worker hands its lines to the writer when they reach this size, and on each timer tick.
const BATCH_LENGTH: usize = 64 * 1024;

/// The shortest time between two warnings about a file's write errors.
const WARNING_INTERVAL: Duration = Duration::from_mins(1);

/// The `[access_log]` table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AccessLogConfig {
    /// The file to append to, reopened on SIGHUP. Without it there is no access log.
    pub path: Option<PathBuf>,
    pub format: AccessLogFormat,
    /// A second file, which gets one JSON object when each response ends.
    pub outcome_path: Option<PathBuf>,
    /// Whether responses are counted for `splitkey stats` and `splitkey top`. That costs up to 4% of a
    /// small request's CPU time, so by default only an origin that writes a log does it. Turn it on
    /// unless the origin is short of CPU time (journal/traffic-statistics.md).
    pub statistics: Option<bool>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AccessLogFormat {
    /// nginx's and Apache's fields, when a response starts.
    #[default]
    Combined,
    /// One object per line, when a response starts.
    Json,
    /// The fields of `Combined` and then all others, when a response ends.
    Finished,
}

struct Destination {
    path: PathBuf,
    writer: LogWriter,
}

impl Destination {
    fn open(path: &Path) -> anyhow::Result<Arc<Self>> {
        let next_warning_time = Mutex::new(Instant::now());
        let report_drop = move |lines: &[u8], error| {
            METRICS.dropped_log_bytes.inc_by(lines.len() as u64);
            if let Some(error) = error
                && Instant::now() >= *next_warning_time.lock()
            {
                *next_warning_time.lock() = Instant::now() + WARNING_INTERVAL;
                tracing::warn!(%error, "cannot write the access log");
            }
        };
        Ok(Arc::new(Self {
            path: path.to_owned(),
            writer: LogWriter::start("access-log", open_file(path)?, Arc::new(report_drop))?,
        }))
    }
}

/// The default value is a disabled log.
#[derive(Clone, Default)]
pub struct AccessLog {
    format: AccessLogFormat,
    accesses: Option<Arc<Destination>>,
    outcomes: Option<Arc<Destination>>,
    pub(crate) statistics: Statistics,
}

impl AccessLog {
    pub fn open(config: &AccessLogConfig) -> anyhow::Result<Self> {
        let open = |path: &Option<PathBuf>| path.as_deref().map(Destination::open).transpose();
        anyhow::ensure!(
            config.path.is_none() || config.path != config.outcome_path,
            "key `access_log.outcome_path`: expected another file than access_log.path"
        );
        let has_log = config.path.is_some() || config.outcome_path.is_some();
        Ok(Self {
            format: config.format,
            accesses: open(&config.path).context("key `access_log.path`")?,
            outcomes: open(&config.outcome_path).context("key `access_log.outcome_path`")?,
            statistics: match config.statistics.unwrap_or(has_log) {
                true => Statistics::new(Instant::now(), SystemTime::now()),
                false => Statistics::default(),
            },
        })
    }

    /// Opens the paths again, after log rotation. A failure of one does not affect the other.
    pub fn reopen(&self) -> anyhow::Result<()> {
        let reopen = |destination: &Option<Arc<Destination>>| {
            if let Some(destination) = destination {
                destination
                    .writer
                    .replace_file(open_file(&destination.path)?);
            }
            anyhow::Ok(())
        };
        (reopen(&self.accesses).context("key `access_log.path`"))
            .and(reopen(&self.outcomes).context("key `access_log.outcome_path`"))
    }

    /// Blocks until the batches that workers have handed over are written.
    pub(crate) fn wait_until_written(&self) {
        for destination in self.accesses.iter().chain(&self.outcomes) {
            destination.writer.wait_until_written(Duration::MAX);
        }
    }
}

fn open_file(path: &Path) -> anyhow::Result<File> {
    let file = File::options().create(true).append(true).open(path);
    file.with_context(|| format!("cannot open {path:?}"))
}

/// The end of a response, or of the part of it that this origin served.
pub(crate) struct End {
    pub duration: Duration,
    /// Of the body, like `claimed_sent_bytes`.
    pub released_bytes: u64,
    pub claimed_sent_bytes: u64,
    /// The best estimate of the content that went to the client. Those of a response's parts add up.
    pub sent_bytes: u64,
    /// `None` if the response was handed over to another origin.
    pub outcome: Option<Outcome>,
}

impl End {
    fn format_outcome(&self) -> &'static str {
        self.outcome.map_or("handed_over", Outcome::as_str)
    }

    fn format_duration(&self) -> impl std::fmt::Display {
        let (seconds, milliseconds) = (self.duration.as_secs(), self.duration.subsec_millis());
        std::fmt::from_fn(move |formatter| write!(formatter, "{seconds}.{milliseconds:03}"))
    }
}

/// One response's line in any of the formats.
struct Line<'a> {
    record: &'a ResponseRecord,
    edge: &'a str,
    time: SystemTime,
}

impl Line<'_> {
    /// Writes no newline.
    fn write_combined_fields(&self, length: u64, output: &mut Vec<u8>) -> std::io::Result<()> {
        // An HTTP date has the fixed layout "Sun, 06 Nov 1994 08:49:37 GMT".
        let date = httpdate::fmt_http_date(self.time);
        let (day, month, year, clock) = (&date[5..7], &date[8..11], &date[12..16], &date[17..25]);
        write!(
            output,
            "{} - - [{day}/{month}/{year}:{clock} +0000] ",
            self.record.client_address
        )?;
        for (separator, field) in [
            (b'"', Field::Method),
            (b' ', Field::Target),
            (b' ', Field::Protocol),
        ] {
            output.push(separator);
            write_escaped(self.record.get_bytes(field), output)?;
        }
        write!(output, "\" {} {length}", self.record.status)?;
        self.write_quoted_fields(&[Field::Referer, Field::UserAgent], output)
    }

    fn write_quoted_fields(&self, fields: &[Field], output: &mut Vec<u8>) -> std::io::Result<()> {
        for &field in fields {
            output.write_all(b" \"")?;
            match self.record.get_bytes(field) {
                [] => output.push(b'-'),
                text => write_escaped(text, output)?,
            }
            output.push(b'"');
        }
        Ok(())
    }

    fn write_combined(&self, output: &mut Vec<u8>) -> std::io::Result<()> {
        self.write_combined_fields(self.record.body_length, output)?;
        output.write_all(b"\n")
    }

    fn write_finished(&self, end: &End, output: &mut Vec<u8>) -> std::io::Result<()> {
        self.write_combined_fields(end.sent_bytes, output)?;
        self.write_quoted_fields(&[Field::Host], output)?;
        let record = self.record;
        write!(
            output,
            " {} {} {} {} {} {} {:016x}",
            end.format_duration(),
            end.format_outcome(),
            record.mode.as_str(),
            self.edge,
            record.body_length,
            end.released_bytes,
            record.id,
        )?;
        self.write_quoted_fields(&[Field::Archive], output)?;
        output.write_all(b"\n")
    }

    fn write_json(&self, output: &mut Vec<u8>) -> std::io::Result<()> {
        #[derive(Serialize)]
        struct Object<'a> {
            time: String,
            client_address: IpAddr,
            edge: &'a str,
            mode: &'a str,
            method: Cow<'a, str>,
            target: Cow<'a, str>,
            protocol: Cow<'a, str>,
            status: u16,
            body_length: u64,
            referer: Option<Cow<'a, str>>,
            user_agent: Option<Cow<'a, str>>,
            id: String,
        }
        let record = self.record;
        let object = Object {
            time: humantime::format_rfc3339_millis(self.time).to_string(),
            client_address: record.client_address,
            edge: self.edge,
            mode: record.mode.as_str(),
            method: record.get_text(Field::Method),
            target: record.get_text(Field::Target),
            protocol: record.get_text(Field::Protocol),
            status: record.status,
            body_length: record.body_length,
            referer: record.get_optional_text(Field::Referer),
            user_agent: record.get_optional_text(Field::UserAgent),
            id: record.format_id(),
        };
        serde_json::to_writer(&mut *output, &object)?;
        output.write_all(b"\n")
    }

    fn write_outcome(&self, end: &End, output: &mut Vec<u8>) -> std::io::Result<()> {
        self.record.write_outcome_prefix(self.edge, output);
        writeln!(
            output,
            r#","released_bytes":{},"claimed_sent_bytes":{},"sent_bytes":{},"outcome":"{}","duration_seconds":{},"time":"{}"}}"#,
            end.released_bytes,
            end.claimed_sent_bytes,
            end.sent_bytes,
            end.format_outcome(),
            end.format_duration(),
            humantime::format_rfc3339_millis(self.time),
        )
    }
}

/// Escapes as nginx does: quotes, backslashes and all but printable ASCII become `\xNN`.
fn write_escaped(text: &[u8], output: &mut Vec<u8>) -> std::io::Result<()> {
    text.iter().try_for_each(|&byte| match byte {
        b'"' | b'\\' | ..b' ' | 0x7f.. => write!(output, "\\x{byte:02X}"),
        _ => output.write_all(&[byte]),
    })
}

/// One worker's unwritten lines of both logs, and its part of the statistics.
pub(crate) struct LogBuffer {
    format: AccessLogFormat,
    accesses: Option<LineBuffer>,
    outcomes: Option<LineBuffer>,
    statistics: Option<StatisticsRecorder>,
    /// It starts at a random value, so that IDs are unique across workers, origins and restarts.
    last_id: u64,
}

impl LogBuffer {
    pub fn new(log: &AccessLog) -> Self {
        let create_buffer = |destination| LineBuffer {
            destination,
            lines: Vec::new(),
        };
        Self {
            format: log.format,
            accesses: log.accesses.clone().map(create_buffer),
            outcomes: log.outcomes.clone().map(create_buffer),
            statistics: log.statistics.create_recorder(),
            last_id: rand::random(),
        }
    }

    /// Whether anything uses the records of responses.
    pub fn is_enabled(&self) -> bool {
        self.statistics.is_some() || self.accesses.is_some() || self.outcomes.is_some()
    }

    /// Returns the ID of a new response, or `None` if nothing would use its record.
    pub fn allocate_id(&mut self) -> Option<u64> {
        self.last_id = self.last_id.wrapping_add(1);
        self.is_enabled().then_some(self.last_id)
    }

    pub fn append_start(&mut self, record: &ResponseRecord, edge: &str) {
        let write_line = match self.format {
            AccessLogFormat::Combined => Line::write_combined,
            AccessLogFormat::Json => Line::write_json,
            AccessLogFormat::Finished => return,
        };
        if let Some(buffer) = &mut self.accesses {
            let time = SystemTime::now();
            buffer.append(|lines| write_line(&Line { record, edge, time }, lines));
        }
    }

    pub fn append_end(&mut self, record: &ResponseRecord, edge: &str, end: &End) {
        let create_line = || Line {
            record,
            edge,
            time: SystemTime::now(),
        };
        if let Some(buffer) = &mut self.accesses
            && self.format == AccessLogFormat::Finished
        {
            buffer.append(|lines| create_line().write_finished(end, lines));
        }
        if let Some(buffer) = &mut self.outcomes {
            buffer.append(|lines| create_line().write_outcome(end, lines));
        }
    }

    #[inline]
    pub fn count_usage(&self, record: &ResponseRecord, usage: Usage, now: Instant) {
        if let Some(statistics) = &self.statistics
            && usage != Usage::default()
        {
            statistics.add_usage(&record.get_keys(), usage, now);
        }
    }

    pub fn flush(&mut self) {
        (self.accesses.iter_mut().chain(&mut self.outcomes)).for_each(LineBuffer::flush);
    }
}

struct LineBuffer {
    destination: Arc<Destination>,
    lines: Vec<u8>,
}

impl LineBuffer {
    fn append(&mut self, write_line: impl FnOnce(&mut Vec<u8>) -> std::io::Result<()>) {
        write_line(&mut self.lines).expect("writing to a Vec cannot fail");
        if self.lines.len() >= BATCH_LENGTH {
            self.flush();
        }
    }

    fn flush(&mut self) {
        if !self.lines.is_empty() {
            (self.destination.writer).queue_lines(std::mem::take(&mut self.lines));
        }
    }
}

impl Drop for LineBuffer {
    fn drop(&mut self) {
        self.flush();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_line(write_line: impl Fn(&Line, &mut Vec<u8>) -> std::io::Result<()>) -> String {
        let line = Line {
            record: &ResponseRecord::create_example(),
            edge: "edge-0",
            time: SystemTime::UNIX_EPOCH,
        };
        let mut output = Vec::new();
        write_line(&line, &mut output).unwrap();
        String::from_utf8(output).unwrap()
    }

    #[test]
    fn combined_format_escapes_client_text() {
        let expected = r#"192.0.2.7 - - [01/Jan/1970:00:00:00 +0000] "GET /a\x22b HTTP/1.1" 200 12 "-" "x\x22 \x22\x0A\x1B\xFF""#;
        let line = format_line(|line, output| line.write_combined(output));
        assert_eq!(line, format!("{expected}\n"));
    }

    #[test]
    fn finished_format_has_the_sent_bytes_and_then_the_other_fields() {
        let end = End {
            duration: Duration::from_millis(1005),
            released_bytes: 8,
            claimed_sent_bytes: 5,
            sent_bytes: 5,
            outcome: Some(Outcome::Cut),
        };
        let expected = r#"192.0.2.7 - - [01/Jan/1970:00:00:00 +0000] "GET /a\x22b HTTP/1.1" 200 5 "-" "x\x22 \x22\x0A\x1B\xFF" "host" 1.005 cut split edge-0 12 8 00000000000000ab "/a""#;
        let line = format_line(|line, output| line.write_finished(&end, output));
        assert_eq!(line, format!("{expected}\n"));
    }

    #[test]
    fn json_format_is_one_line_that_keeps_client_text() {
        let line = format_line(|line, output| line.write_json(output));
        assert_eq!(line.find('\n'), Some(line.len() - 1));
        let object: serde_json::Value = serde_json::from_str(&line).unwrap();
        assert_eq!(object["time"], "1970-01-01T00:00:00.000Z");
        assert_eq!(object["client_address"], "192.0.2.7");
        assert_eq!(object["user_agent"], "x\" \"\n\x1b\u{fffd}");
    }
}
