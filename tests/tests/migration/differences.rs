//! Every difference from nginx in status, header fields or body is listed in docs/migration.md.

use std::collections::BTreeSet;

use anyhow::Result;
use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use splitkey_harness::{Client, Mode, Response};

use crate::Mirror;

const GUIDE: &str = include_str!("../../../docs/migration.md");
const ESCAPES: &AsciiSet = &CONTROLS.add(b' ').add(b'%');
const FILE: &str = "/images/current/live.iso";
const REPLACED_FILE: &str = "/images/12.6/SHA256SUMS";
const FILE_DATE: &str = "Mon, 06 May 2024 07:08:09 GMT";
const LATER_DATE: &str = "Tue, 07 May 2024 07:08:09 GMT";

#[derive(Debug)]
struct Case {
    method: &'static str,
    target: String,
    fields: Vec<(&'static str, &'static str)>,
    /// The guide's entry for a different status, and splitkey's status.
    status_difference: Option<(&'static str, u16)>,
}

impl Case {
    fn new(method: &'static str, target: &str, fields: &[(&'static str, &'static str)]) -> Self {
        Self {
            method,
            target: target.into(),
            fields: fields.into(),
            status_difference: None,
        }
    }

    fn with_difference(self, entry: &'static str, status: u16) -> Self {
        Self {
            status_difference: Some((entry, status)),
            ..self
        }
    }

    fn send(&self, mut client: Client) -> Result<Response> {
        let fields = [&self.fields[..], &[("Connection", "close")]].concat();
        client.send_request(self.method, &self.target, &fields)?;
        let head = client.read_head()?;
        let mut body = Vec::new();
        std::io::Read::read_to_end(&mut client.stream, &mut body)?;
        Ok(Response { head, body })
    }
}

fn list_cases(mirror: &Mirror) -> Result<Vec<Case>> {
    let mut targets = Vec::new();
    for (file_type, suffix) in [("f", ""), ("f", "/"), ("d", ""), ("d", "/")] {
        let paths = mirror.list_paths(file_type)?.into_iter();
        targets
            .extend(paths.map(|path| format!("/{}{suffix}", utf8_percent_encode(&path, ESCAPES))));
    }
    targets.extend(
        [
            "/absent",
            "/pypi/absent/",
            "/debian-cd",
            "/debian-cd/current/live.iso",
            "/debian-cds",
            "/help",
            "//debian/./pool/../dists//stable/Release?query",
            "/debian/pool/tiny_1%2bb%7Erc1_all.deb",
            "/debian/pool/tiny_1%20b~rc1_all.deb",
            "/../index.html",
            "/%00",
            "/images?C=N",
            "/images/?C=N",
        ]
        .map(String::from),
    );
    let mut cases = Vec::from_iter(
        targets
            .iter()
            .flat_map(|target| ["GET", "HEAD"].map(|method| Case::new(method, target, &[]))),
    );
    cases.extend(["POST", "PUT", "PROPFIND"].map(|method| Case::new(method, FILE, &[])));
    for fields in [
        &[("Range", "bytes=100-199")][..],
        &[("Range", "bytes=-100")],
        &[("Range", "bytes=2999999-")],
        &[("Range", "bytes=3000000-")],
        &[("Range", "bytes=0-9,500-509")],
        &[("Range", "lines=1-2")],
        &[("Range", "bytes=100-"), ("If-Range", FILE_DATE)],
        &[("Range", "bytes=100-"), ("If-Range", LATER_DATE)],
        &[("If-Modified-Since", FILE_DATE)],
        &[("If-Modified-Since", LATER_DATE)],
        &[("If-Unmodified-Since", FILE_DATE)],
        &[("If-None-Match", "*")],
        &[("If-Match", "\"other\"")],
        &[
            ("User-Agent", "curl/8"),
            ("Accept", "*/*"),
            ("Accept-Encoding", "gzip"),
        ],
        &[("User-Agent", "aria2/1.37.0")],
    ] {
        cases.push(Case::new("GET", FILE, fields));
    }
    let lftp_segment = [("Range", "bytes=100-199"), ("User-Agent", "lftp/4.9.2")];
    cases.extend([
        Case::new("GET", FILE, &[("If-Unmodified-Since", LATER_DATE)])
            .with_difference("Date conditions", 412),
        Case::new("GET", "/", &[("If-Modified-Since", FILE_DATE)])
            .with_difference("Date conditions", 200),
        Case::new("GET", FILE, &[("Range", "bytes=9-1")]).with_difference("Ignored ranges", 200),
        Case::new("HEAD", FILE, &[("Range", "bytes=0-9")]).with_difference("Ignored ranges", 200),
        Case::new("OPTIONS", FILE, &[]).with_difference("`OPTIONS`", 204),
        Case::new("GET", FILE, &lftp_segment).with_difference("Resume guard", 412),
        Case::new("GET", &format!("{FILE}?version=1"), &[])
            .with_difference("`version` parameter", 412),
    ]);
    Ok(cases)
}

/// Returns the decoded link, the date of a file and the size of each entry.
fn parse_listing(body: &[u8]) -> BTreeSet<(String, String)> {
    let parse_entry = |line: &str| {
        let (link, rest) = line.strip_prefix("<a href=\"")?.split_once('"')?;
        let columns = Vec::from_iter(rest.split_once("</a>")?.1.split_whitespace());
        let columns = if link.ends_with('/') {
            &columns[2..]
        } else {
            &columns
        };
        Some((
            percent_decode_str(link).decode_utf8_lossy().into(),
            columns.join(" "),
        ))
    };
    String::from_utf8_lossy(body)
        .lines()
        .filter_map(parse_entry)
        .collect()
}

fn parse_parts(response: &Response) -> Option<Vec<Vec<u8>>> {
    let (_, boundary) = response
        .get_header("content-type")?
        .split_once("boundary=")?;
    let text = response.body.escape_ascii().to_string();
    let parts = text
        .split(boundary)
        .filter_map(|part| part.split_once("Content-Range"));
    Some(parts.map(|(_, part)| part.into()).collect())
}

/// Returns the guide's entry for each difference, or a description of one that has no entry.
fn classify_differences(case: &Case, expected: &Response, actual: &Response) -> Vec<String> {
    if expected.status != actual.status {
        return vec![match case.status_difference {
            Some((entry, status)) if status == actual.status => entry.into(),
            _ => format!(
                "{case:?}: status {} instead of {}",
                actual.status, expected.status
            ),
        }];
    }
    let is_message = expected.status >= 300 && expected.status != 304;
    let is_listing = expected.status == 200 && expected.get_header("etag").is_none();
    let is_multipart = parse_parts(expected).is_some();
    let names = expected
        .headers
        .iter()
        .chain(&actual.headers)
        .map(|(name, _)| name.to_lowercase());
    let mut entries = Vec::new();
    for name in BTreeSet::from_iter(names) {
        let values = [expected, actual].map(|response| response.get_header(&name));
        entries.push(match (&*name, values) {
            (_, [expected, actual]) if expected == actual => continue,
            ("date", [Some(_), Some(_)]) => continue,
            ("server", [_, None]) => "`Server`",
            ("cache-control", [None, Some("no-cache, max-age=0, must-revalidate")]) => {
                "`Cache-Control`"
            }
            ("cache-control", [_, Some("no-store")]) if actual.get_header("location").is_some() => {
                "`Cache-Control`"
            }
            ("etag", [Some(_), Some(_)]) => "`ETag`",
            ("last-modified", [Some(_), Some(_)]) if case.target.ends_with('/') => {
                "Date conditions"
            }
            ("content-type", [Some("text/plain"), Some("text/plain; charset=utf-8")]) => {
                "`Content-Type`"
            }
            ("digest", [None, _]) => "`Digest`",
            ("accept-ranges" | "allow", [None, _]) => "`Accept-Ranges`, `Allow`",
            ("location", [Some(expected), actual])
                if expected.split_once('?').map(|url| url.0) == actual =>
            {
                "Redirects"
            }
            ("content-type" | "content-length", _) if is_message => "Errors",
            ("content-type" | "content-length", _) if is_multipart => "Multipart boundary",
            (
                "content-type" | "content-length" | "transfer-encoding" | "etag" | "last-modified",
                _,
            ) if is_listing => "Listings",
            (
                "content-type",
                [
                    Some("application/octet-stream" | "application/x-redhat-package-manager"),
                    _,
                ],
            ) => "`Content-Type`",
            _ => {
                return vec![format!(
                    "{case:?}: {name} is {:?} instead of {:?}",
                    values[1], values[0]
                )];
            }
        });
    }
    if expected.body != actual.body {
        let visible_entries = || {
            let mut entries = parse_listing(&actual.body);
            entries.retain(|(name, _)| !name.starts_with('.'));
            entries
        };
        entries.push(match () {
            () if is_message => "Errors",
            () if is_multipart && parse_parts(expected) == parse_parts(actual) => {
                "Multipart boundary"
            }
            () if is_listing && parse_listing(&expected.body) == visible_entries() => "Listings",
            () => {
                return vec![format!(
                    "{case:?}: body {} instead of {}",
                    actual.get_text(),
                    expected.get_text()
                )];
            }
        });
    }
    entries.into_iter().map(String::from).collect()
}

#[test]
fn guide_lists_every_difference_from_nginx() -> Result<()> {
    let mirror = Mirror::start()?;
    let cluster = &mirror.cluster;
    let context = Mode::Sha256
        .create_context_builder(&cluster.ca_certificate)?
        .build();
    let mut observed_entries = BTreeSet::new();
    let mut compare_responses = |case: &Case| -> Result<()> {
        let [expected, actual] = [mirror.nginx_address, cluster.addresses[0]]
            .map(|address| case.send(Client::connect(address, &cluster.hostname, &context)?));
        observed_entries.extend(classify_differences(case, &expected?, &actual?));
        Ok(())
    };
    list_cases(&mirror)?
        .iter()
        .try_for_each(&mut compare_responses)?;
    std::fs::write(mirror.tree.join(&REPLACED_FILE[1..]), "later content")?;
    cluster.publish_directory(&mirror.tree)?;
    let resumption = Case::new("GET", REPLACED_FILE, &[("Range", "bytes=5-")]);
    compare_responses(&resumption.with_difference("Resume guard", 412))?;

    let table = GUIDE
        .split("\n## ")
        .find(|section| section.starts_with("Differences"))
        .unwrap();
    let rows = table
        .lines()
        .filter_map(|line| Some(line.strip_prefix("| ")?.split_once(" |")?.0));
    let listed_entries = BTreeSet::from_iter(rows.skip(1).map(String::from));
    let mismatches = Vec::from_iter(observed_entries.symmetric_difference(&listed_entries));
    assert!(
        mismatches.is_empty(),
        "not both observed and listed: {mismatches:#?}"
    );
    Ok(())
}
