//! Divides a download's time among the parts of its path. Does no I/O.

use std::{net::SocketAddr, time::Duration};

use bytesize::ByteSize;
use serde::Serialize;
use splitkey_admin_api::format::format_rate;
use splitkey_client::Url;

use super::download::Download;
use crate::table::format_table;

/// Who vouches for a duration.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum Basis {
    Client,
    Origin,
    /// The origin's clock, but the edge's replies or its reports of what it has sent.
    OriginAndEdge,
    Inferred,
}

impl Basis {
    fn get_description(self) -> &'static str {
        match self {
            Self::Client => "measured here",
            Self::Origin => "measured by the origin",
            Self::OriginAndEdge => "measured by the origin; relies on the edge, unverified",
            Self::Inferred => "inferred",
        }
    }
}

#[derive(Serialize)]
struct Part {
    name: &'static str,
    seconds: f64,
    basis: Basis,
}

/// Takes each part from a measured interval, so that the parts never exceed it.
struct Interval {
    remaining_seconds: f64,
}

impl Interval {
    fn new(duration: Duration) -> Self {
        Self {
            remaining_seconds: duration.as_secs_f64(),
        }
    }

    fn take_seconds(&mut self, seconds: f64) -> f64 {
        let seconds = seconds.min(self.remaining_seconds);
        self.remaining_seconds -= seconds;
        seconds
    }
}

/// The output of `splitkey trace --json`.
#[derive(Serialize)]
pub(super) struct Report {
    url: String,
    address: SocketAddr,
    status: u16,
    location: Option<String>,
    message: Option<String>,
    protocol: &'static str,
    cipher_suite: &'static str,
    mode: String,
    /// `None` if the origin sends no `Server-Timing`, like the next four.
    origin: Option<String>,
    edge: Option<String>,
    edge_origin_round_trip_seconds: Option<f64>,
    origin_source: Option<String>,
    fill: Option<String>,
    name_lookup_seconds: f64,
    connect_seconds: f64,
    handshake_seconds: f64,
    head_seconds: f64,
    first_byte_seconds: f64,
    body_seconds: f64,
    total_seconds: f64,
    body_bytes: u64,
    bytes_per_second: Option<f64>,
    repeat_bytes_per_second: Option<f64>,
    /// Their sum is `total_seconds`.
    parts: Vec<Part>,
    slowest_part: &'static str,
}

/// Returns `None` for a body that is too short to have a rate.
fn compute_rate(download: &Download) -> Option<f64> {
    (download.body_length >= 64 << 10)
        .then(|| download.body_length as f64 / download.body.as_secs_f64())
}

fn list_parts(name_lookup: Duration, first: &Download, repeat: Option<&Download>) -> Vec<Part> {
    let mut parts = Vec::new();
    let mut add_part = |name, seconds, basis| {
        parts.push(Part {
            name,
            seconds,
            basis,
        })
    };
    add_part("name_lookup", name_lookup.as_secs_f64(), Basis::Client);

    // The handshake and the request each cross both links.
    let round_trip_count = if first.protocol == "TLSv1.3" { 2. } else { 3. };
    let mut head = Interval::new(first.handshake + first.head);
    let origin_waits = [
        ("read_barrier", "barrier"),
        ("origin_lookup", "lookup"),
        ("admission", "admission"),
    ]
    .map(|(name, metric)| Some((name, head.take_seconds(first.timing.get_seconds(metric)?))));
    // A lost SYN, or the first use of a route, says nothing about the later round trips.
    let round_trip = repeat.map_or(first.connect, |repeat| repeat.connect.min(first.connect));
    let client_seconds = head.take_seconds(round_trip_count * round_trip.as_secs_f64());
    let client_seconds = first.connect.as_secs_f64() + client_seconds;
    add_part("client_link", client_seconds, Basis::Client);
    let link_seconds = first.timing.get_seconds("link");
    if let Some(seconds) = link_seconds {
        let seconds = head.take_seconds(round_trip_count * seconds);
        add_part("edge_origin_link", seconds, Basis::OriginAndEdge);
    }
    if let Some(duration) = first.edge_handshake {
        let delay = duration.saturating_sub(round_trip).as_secs_f64();
        add_part(
            "edge",
            head.take_seconds(round_trip_count * delay),
            Basis::Inferred,
        );
    }
    let remainder_name = match link_seconds.and(first.edge_handshake) {
        Some(_) => "origin_queue",
        None => "unattributed",
    };
    add_part(remainder_name, head.remaining_seconds, Basis::Inferred);
    for (name, seconds) in origin_waits.into_iter().flatten() {
        add_part(name, seconds, Basis::Origin);
    }

    let mut body = Interval::new(first.body);
    let get_release = |download: &Download| download.next_timing.get_seconds("previous-release");
    // In `passthrough` mode, the edge caches nothing.
    let repeat = repeat.filter(|repeat| get_mode(first) == "split" && repeat.is_complete_success());
    // The origin reads ahead, so only the time beyond that of the transfer delays the client.
    let transfer_seconds = repeat.map(|repeat| {
        let seconds = repeat.body.as_secs_f64() - get_release(repeat).unwrap_or(0.0);
        body.take_seconds(seconds.max(0.0))
    });
    if let Some(seconds) = get_release(first) {
        add_part(
            "origin_read",
            body.take_seconds(seconds),
            Basis::OriginAndEdge,
        );
    }
    if transfer_seconds.is_some() {
        add_part("cache_fill", body.remaining_seconds, Basis::Inferred);
    }
    let transfer_seconds = transfer_seconds.unwrap_or(body.remaining_seconds);
    add_part("transfer", transfer_seconds, Basis::Client);
    parts
}

/// Without the origin's word, the suite decides: only those with CBC can be split.
fn get_mode(download: &Download) -> String {
    download.timing.get_description("mode").unwrap_or_else(|| {
        let is_aead = ["GCM", "POLY1305"].map(|name| download.cipher_suite.contains(name));
        match is_aead.contains(&true) {
            true => "passthrough".into(),
            false => "split".into(),
        }
    })
}

fn format_seconds(seconds: f64) -> String {
    format!("{:9.1} ms", seconds * 1e3)
}

impl Report {
    pub fn new(
        url: &Url,
        address: SocketAddr,
        name_lookup: Duration,
        first: &Download,
        repeat: Option<&Download>,
    ) -> Self {
        let parts = list_parts(name_lookup, first, repeat);
        let slowest = (parts.iter()).max_by(|left, right| left.seconds.total_cmp(&right.seconds));
        Self {
            url: url.to_string(),
            address,
            status: first.status.as_u16(),
            location: first.location.clone(),
            message: first.message.clone(),
            protocol: first.protocol,
            cipher_suite: first.cipher_suite,
            mode: get_mode(first),
            origin: first.timing.get_description("origin"),
            edge: first.timing.get_description("edge"),
            edge_origin_round_trip_seconds: first.timing.get_seconds("link"),
            origin_source: first.timing.get_description("source"),
            fill: first.timing.get_description("fill"),
            name_lookup_seconds: name_lookup.as_secs_f64(),
            connect_seconds: first.connect.as_secs_f64(),
            handshake_seconds: first.handshake.as_secs_f64(),
            head_seconds: first.head.as_secs_f64(),
            first_byte_seconds: first.first_byte.as_secs_f64(),
            body_seconds: first.body.as_secs_f64(),
            total_seconds: parts.iter().map(|part| part.seconds).sum(),
            body_bytes: first.body_length,
            bytes_per_second: compute_rate(first),
            repeat_bytes_per_second: repeat.and_then(compute_rate),
            slowest_part: slowest.map_or("", |part| part.name),
            parts,
        }
    }

    fn list_facts(&self) -> Vec<[String; 2]> {
        let detail = self.location.as_ref().or(self.message.as_ref());
        let edge = match &self.edge {
            Some(name) => format!("{name} at {}", self.address),
            None => self.address.to_string(),
        };
        let origin = match (&self.origin, self.edge_origin_round_trip_seconds) {
            (None, _) => "unknown: it sent no Server-Timing".into(),
            (Some(name), None) => name.clone(),
            (Some(name), Some(seconds)) => {
                format!("{name}, {:.1} ms from the edge and back", seconds * 1e3)
            }
        };
        let content = self.origin_source.as_ref().map(|source| {
            let fill = match self.fill.as_deref() {
                Some("first") => "; no edge had it, so this one had to fill",
                Some(_) => "; some edge had it, so a hit unless cache_fill is long",
                None => "",
            };
            format!("from the origin's {source}{fill}")
        });
        let rate = self.bytes_per_second.map(|rate| {
            let repeat_rate = self.repeat_bytes_per_second.map(format_rate);
            format_rate(rate)
                + &repeat_rate.map_or(String::new(), |text| format!("; {text} when repeated"))
        });
        let response = format!("{}, {}", self.status, ByteSize(self.body_bytes))
            + &detail.map_or(String::new(), |text| format!(": {text}"));
        let mode = format!("{} ({}, {})", self.mode, self.protocol, self.cipher_suite);
        let facts = [
            ("Response", Some(response)),
            ("Edge", Some(edge)),
            ("Origin", Some(origin)),
            ("Mode", Some(mode)),
            ("Content", content),
            ("Rate", rate),
        ];
        (facts.into_iter())
            .filter_map(|(label, text)| Some([label.into(), text?]))
            .collect()
    }

    pub fn format_text(&self) -> String {
        let steps = [
            ("Name lookup", self.name_lookup_seconds),
            ("Connect", self.connect_seconds),
            ("Handshake", self.handshake_seconds),
            ("Request to head", self.head_seconds),
            ("Head to first byte", self.first_byte_seconds),
            (
                "First to last byte",
                self.body_seconds - self.first_byte_seconds,
            ),
            ("Total", self.total_seconds),
        ]
        .map(|(label, seconds)| [label.into(), format_seconds(seconds)]);
        let parts = Vec::from_iter(self.parts.iter().map(|part| {
            [
                part.name.into(),
                format_seconds(part.seconds),
                format!("{:3.0}%", 100.0 * part.seconds / self.total_seconds),
                part.basis.get_description().into(),
            ]
        }));
        [
            format_table(&self.list_facts()),
            format_table(&steps),
            format_table(&parts),
            format!("Slowest part: {}\n", self.slowest_part),
        ]
        .join("\n")
    }
}
