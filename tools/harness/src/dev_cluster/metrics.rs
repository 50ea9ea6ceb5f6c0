//! Reads a node's operations port.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::http::ResponseHead;

/// Sends a plain HTTP GET, and returns the status and the body.
pub fn fetch_plain_http(address: SocketAddr, path: &str) -> Result<(u16, String)> {
    const TIMEOUT: Duration = Duration::from_secs(30);
    let mut stream = TcpStream::connect_timeout(&address, TIMEOUT)
        .with_context(|| format!("cannot connect to {address}"))?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\nHost: {address}\r\n\r\n").as_bytes())?;
    let mut response = String::new();
    stream.read_to_string(&mut response)?;
    let (head, length) =
        ResponseHead::parse(response.as_bytes())?.context("truncated response head")?;
    Ok((head.status, response.split_off(length)))
}

/// Prometheus samples of one or more nodes: each series as it is written, and its value.
#[derive(Clone, Debug, Default)]
pub struct Metrics(pub Vec<(String, f64)>);

impl Metrics {
    pub fn fetch(addresses: impl IntoIterator<Item = SocketAddr>) -> Result<Self> {
        let mut samples = Vec::new();
        for address in addresses {
            let (status, body) = fetch_plain_http(address, "/metrics")?;
            ensure!(
                status == 200,
                "http://{address}/metrics returned status {status}"
            );
            let lines = body.lines().filter(|line| !line.starts_with('#'));
            for (series, value) in lines.filter_map(|line| line.rsplit_once(' ')) {
                samples.push((series.to_owned(), value.parse()?));
            }
        }
        Ok(Self(samples))
    }

    /// Lists the values of `label`, which must be the only label of metric `name`.
    pub fn list_label_values(&self, name: &str, label: &str) -> BTreeSet<&str> {
        let prefix = format!("{name}{{{label}=\"");
        (self.0.iter())
            .filter_map(|(series, _)| series.strip_prefix(&prefix)?.strip_suffix("\"}"))
            .collect()
    }

    /// Sums the series that match `selector`: `name` or `name{label="value"}`. No match gives 0.
    pub fn sum(&self, selector: &str) -> f64 {
        fn split_series(series: &str) -> (&str, &str) {
            series
                .trim_end_matches('}')
                .split_once('{')
                .unwrap_or((series, ""))
        }
        let (expected_name, expected_label) = split_series(selector);
        let matches = self.0.iter().filter(|(series, _)| {
            let (name, labels) = split_series(series);
            name == expected_name && labels.contains(expected_label)
        });
        matches.fold(0.0, |sum, (_, value)| sum + value)
    }
}
