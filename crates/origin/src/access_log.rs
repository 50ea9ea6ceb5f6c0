//! The access log and the outcome log. Workers format lines, and one thread per file writes them.

use std::{
    fs::File,
    io::Write,
    net::IpAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::Context;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, Serializer};
use splitkey_admin_api::evidence::Outcome;
use splitkey_logging::LogWriter;

use crate::metrics::METRICS;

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
    /// `combined` (as nginx and Apache write it) or `json` (one object per line).
    pub format: AccessLogFormat,
    /// A second file, which gets one JSON object when each response ends.
    pub outcome_path: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AccessLogFormat {
    #[default]
    Combined,
    Json,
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
    starts: Option<Arc<Destination>>,
    outcomes: Option<Arc<Destination>>,
}

impl AccessLog {
    pub fn open(config: &AccessLogConfig) -> anyhow::Result<Self> {
        let open = |path: &Option<PathBuf>| path.as_deref().map(Destination::open).transpose();
        anyhow::ensure!(
            config.path.is_none() || config.path != config.outcome_path,
            "key `access_log.outcome_path`: expected another file than access_log.path"
        );
        Ok(Self {
            format: config.format,
            starts: open(&config.path).context("key `access_log.path`")?,
            outcomes: open(&config.outcome_path).context("key `access_log.outcome_path`")?,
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
        (reopen(&self.starts).context("key `access_log.path`"))
            .and(reopen(&self.outcomes).context("key `access_log.outcome_path`"))
    }

    /// Blocks until the batches that workers have handed over are written.
    pub(crate) fn wait_until_written(&self) {
        for destination in self.starts.iter().chain(&self.outcomes) {
            destination.writer.wait_until_written(Duration::MAX);
        }
    }
}

fn open_file(path: &Path) -> anyhow::Result<File> {
    let file = File::options().create(true).append(true).open(path);
    file.with_context(|| format!("cannot open {path:?}"))
}

/// A response at the time that it starts. An origin cannot know how much of it the client receives.
#[derive(Serialize)]
pub(crate) struct Entry<'a> {
    /// As reported by the edge, which is not trusted.
    pub client_address: IpAddr,
    pub edge: &'a str,
    pub mode: &'static str,
    pub method: &'a str,
    pub target: &'a str,
    pub protocol: &'static str,
    pub status: u16,
    pub body_length: u64,
    #[serde(serialize_with = "serialize_header")]
    pub referer: Option<&'a [u8]>,
    #[serde(serialize_with = "serialize_header")]
    pub user_agent: Option<&'a [u8]>,
}

fn serialize_header<S: Serializer>(
    value: &Option<&[u8]>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    value.map(String::from_utf8_lossy).serialize(serializer)
}

impl Entry<'_> {
    fn write_combined(&self, time: SystemTime, output: &mut Vec<u8>) -> std::io::Result<()> {
        // An HTTP date has the fixed layout "Sun, 06 Nov 1994 08:49:37 GMT".
        let date = httpdate::fmt_http_date(time);
        let (day, month, year, clock) = (&date[5..7], &date[8..11], &date[12..16], &date[17..25]);
        write!(
            output,
            "{} - - [{day}/{month}/{year}:{clock} +0000] \"",
            self.client_address
        )?;
        for field in [self.method, " ", self.target, " ", self.protocol] {
            write_escaped(field.as_bytes(), output)?;
        }
        write!(output, "\" {} {} \"", self.status, self.body_length)?;
        write_escaped(self.referer.unwrap_or(b"-"), output)?;
        output.write_all(b"\" \"")?;
        write_escaped(self.user_agent.unwrap_or(b"-"), output)?;
        output.write_all(b"\"\n")
    }

    fn write_json(&self, time: SystemTime, output: &mut Vec<u8>) -> std::io::Result<()> {
        #[derive(Serialize)]
        struct Line<'a> {
            time: String,
            #[serde(flatten)]
            entry: &'a Entry<'a>,
        }
        let time = humantime::format_rfc3339_millis(time).to_string();
        serde_json::to_writer(&mut *output, &Line { time, entry: self })?;
        output.write_all(b"\n")
    }

    /// Returns the members of an outcome's object that are known at the start, without the closing brace.
    fn format_outcome_prefix(&self, host: &str) -> Box<[u8]> {
        #[derive(Serialize)]
        struct Prefix<'a> {
            host: &'a str,
            edge: &'a str,
            claimed_client_address: IpAddr,
            mode: &'a str,
            method: &'a str,
            target: &'a str,
            status: u16,
            body_length: u64,
        }
        let prefix = Prefix {
            host,
            edge: self.edge,
            claimed_client_address: self.client_address,
            mode: self.mode,
            method: self.method,
            target: self.target,
            status: self.status,
            body_length: self.body_length,
        };
        let mut output = Vec::with_capacity(256 + self.target.len());
        serde_json::to_writer(&mut output, &prefix).expect("writing to a Vec cannot fail");
        output[..output.len() - 1].into()
    }
}

/// The end of a response. The byte counts are those of its body.
pub(crate) struct End {
    pub duration: Duration,
    pub released_bytes: u64,
    pub claimed_sent_bytes: u64,
    /// `None` if the response was handed over to another origin.
    pub outcome: Option<Outcome>,
}

impl End {
    fn write_json(
        &self,
        prefix: &[u8],
        time: SystemTime,
        output: &mut Vec<u8>,
    ) -> std::io::Result<()> {
        output.write_all(prefix)?;
        writeln!(
            output,
            r#","released_bytes":{},"claimed_sent_bytes":{},"outcome":"{}","duration_seconds":{}.{:03},"time":"{}"}}"#,
            self.released_bytes,
            self.claimed_sent_bytes,
            self.outcome.map_or("handed_over", Outcome::as_str),
            self.duration.as_secs(),
            self.duration.subsec_millis(),
            humantime::format_rfc3339_millis(time),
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

/// One worker's unwritten lines of both logs.
pub(crate) struct LogBuffer {
    format: AccessLogFormat,
    starts: Option<LineBuffer>,
    outcomes: Option<LineBuffer>,
}

impl LogBuffer {
    pub fn new(log: &AccessLog) -> Self {
        let create_buffer = |destination| LineBuffer {
            destination,
            lines: Vec::new(),
        };
        Self {
            format: log.format,
            starts: log.starts.clone().map(create_buffer),
            outcomes: log.outcomes.clone().map(create_buffer),
        }
    }

    /// Returns the `prefix` for [`Self::append_end`].
    pub fn append_start(&mut self, host: &str, entry: &Entry) -> Box<[u8]> {
        if let Some(buffer) = &mut self.starts {
            buffer.append(|lines| match self.format {
                AccessLogFormat::Combined => entry.write_combined(SystemTime::now(), lines),
                AccessLogFormat::Json => entry.write_json(SystemTime::now(), lines),
            });
        }
        (self.outcomes.as_ref()).map_or_else(Box::default, |_| entry.format_outcome_prefix(host))
    }

    /// `prefix` is empty if the response started on an origin without an outcome log.
    pub fn append_end(&mut self, prefix: &[u8], end: &End) {
        if let Some(buffer) = &mut self.outcomes
            && !prefix.is_empty()
        {
            buffer.append(|lines| end.write_json(prefix, SystemTime::now(), lines));
        }
    }

    pub fn flush(&mut self) {
        (self.starts.iter_mut().chain(&mut self.outcomes)).for_each(LineBuffer::flush);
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

    const ENTRY: Entry = Entry {
        client_address: IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 7)),
        edge: "edge-0",
        mode: "split",
        method: "GET",
        target: "/a\"b",
        protocol: "HTTP/1.1",
        status: 200,
        body_length: 12,
        referer: None,
        user_agent: Some(b"x\" \"\n\x1b\xff"),
    };

    #[test]
    fn combined_format_escapes_client_text() {
        let mut line = Vec::new();
        ENTRY
            .write_combined(SystemTime::UNIX_EPOCH, &mut line)
            .unwrap();
        let expected = r#"192.0.2.7 - - [01/Jan/1970:00:00:00 +0000] "GET /a\x22b HTTP/1.1" 200 12 "-" "x\x22 \x22\x0A\x1B\xFF""#;
        assert_eq!(String::from_utf8(line).unwrap(), format!("{expected}\n"));
    }

    #[test]
    fn json_format_is_one_line_that_keeps_client_text() {
        let mut line = Vec::new();
        ENTRY.write_json(SystemTime::UNIX_EPOCH, &mut line).unwrap();
        assert_eq!(
            line.iter().position(|&byte| byte == b'\n'),
            Some(line.len() - 1)
        );
        let object: serde_json::Value = serde_json::from_slice(&line).unwrap();
        assert_eq!(object["time"], "1970-01-01T00:00:00.000Z");
        assert_eq!(object["client_address"], "192.0.2.7");
        assert_eq!(object["user_agent"], "x\" \"\n\x1b\u{fffd}");
    }
}
