//! What the logs and the statistics keep of a response from its start to its end.

use std::{borrow::Cow, net::IpAddr};

use serde::{Deserialize, Serialize};
use splitkey_admin_api::traffic::TrafficKeys;
use splitkey_catalog::state::CatalogState;
use splitkey_http::{Request, Response};
use splitkey_tls::Mode;

use super::Allowance;

#[derive(Clone, Copy)]
pub(crate) enum Field {
    Archive,
    Path,
    UserAgent,
    Host,
    Method,
    Target,
    Protocol,
    Referer,
}

const FIELD_COUNT: usize = Field::Referer as usize + 1;

/// What the selection of a response has found out about its content.
#[derive(Default)]
pub(crate) struct RequestedContent {
    /// The catalog path. It is empty if the request named none.
    pub path: Vec<u8>,
    /// The length of the prefix of `path` that names its archive, or 0.
    pub archive_length: usize,
    /// The length of the content that a manifest stands for.
    pub granted_length: Option<u64>,
    /// One for each rule that limits the client.
    pub allowances: Box<[Allowance]>,
}

impl RequestedContent {
    /// Takes the path out of `response`.
    #[inline]
    pub fn new(response: &mut Response) -> Self {
        Self {
            path: std::mem::take(&mut response.catalog_path),
            ..Self::default()
        }
    }

    pub fn find_archive(&mut self, state: &CatalogState) {
        if let Some(path) = self.path.strip_prefix(b"/") {
            let archive = state.find_archive(path.strip_suffix(b"/").unwrap_or(path));
            self.archive_length = 1 + archive.as_bytes().len();
        }
    }

    /// Whether the body must be sent in slices, at the client's rate.
    pub fn is_paced(&self) -> bool {
        self.allowances.iter().any(Allowance::is_paced)
    }
}

pub(crate) struct ResponseRecord {
    pub id: u64,
    /// As reported by the edge, which is not trusted.
    pub client_address: IpAddr,
    pub mode: Mode,
    pub status: u16,
    pub body_length: u64,
    pub text: RecordText,
}

/// Every [`Field`] in one allocation.
pub(crate) struct RecordText {
    bytes: Box<[u8]>,
    offsets: [u32; FIELD_COUNT + 1],
}

impl RecordText {
    #[inline]
    pub fn new(request: &Request, content: &RequestedContent) -> Self {
        Self::from_fields([
            &content.path[..content.archive_length],
            &content.path,
            request.user_agent.unwrap_or_default(),
            request.get_host().as_bytes(),
            request.method.as_bytes(),
            request.target.as_bytes(),
            request.get_protocol().as_bytes(),
            request.referer.unwrap_or_default(),
        ])
    }

    /// `fields` are in the order of [`Field`].
    #[inline]
    fn from_fields(fields: [&[u8]; FIELD_COUNT]) -> Self {
        let mut offsets = [0; FIELD_COUNT + 1];
        for (index, field) in fields.iter().enumerate() {
            offsets[index + 1] = offsets[index] + field.len() as u32;
        }
        Self {
            bytes: fields.concat().into(),
            offsets,
        }
    }
}

/// The members of an outcome's JSON object that are known at the start. Descriptors carry them between
/// origins, and those of release 0.4.0 lack the ones that have a default.
#[derive(Serialize, Deserialize)]
struct OutcomePrefix<'a> {
    #[serde(default)]
    id: String,
    host: Cow<'a, str>,
    edge: Cow<'a, str>,
    claimed_client_address: IpAddr,
    mode: Cow<'a, str>,
    method: Cow<'a, str>,
    target: Cow<'a, str>,
    #[serde(default)]
    protocol: Cow<'a, str>,
    status: u16,
    body_length: u64,
    referer: Option<Cow<'a, str>>,
    user_agent: Option<Cow<'a, str>>,
    path: Option<Cow<'a, str>>,
    archive: Option<Cow<'a, str>>,
    /// The bytes that chunked framing adds to the body. Only a descriptor has it.
    #[serde(default, skip_serializing)]
    framing_length: u64,
}

impl ResponseRecord {
    /// An absent field is empty.
    #[inline]
    pub fn get_bytes(&self, field: Field) -> &[u8] {
        let offsets = &self.text.offsets[field as usize..];
        &self.text.bytes[offsets[0] as usize..offsets[1] as usize]
    }

    pub fn get_text(&self, field: Field) -> Cow<'_, str> {
        String::from_utf8_lossy(self.get_bytes(field))
    }

    pub fn get_optional_text(&self, field: Field) -> Option<Cow<'_, str>> {
        Some(self.get_text(field)).filter(|text| !text.is_empty())
    }

    pub fn format_id(&self) -> String {
        format!("{:016x}", self.id)
    }

    /// Returns the memory that the client's text occupies.
    pub fn get_text_length(&self) -> u64 {
        self.text.bytes.len() as u64
    }

    #[inline]
    pub fn get_keys(&self) -> TrafficKeys<'_> {
        TrafficKeys {
            archive: self.get_bytes(Field::Archive),
            path: self.get_bytes(Field::Path),
            client_address: self.client_address,
            agent: self.get_bytes(Field::UserAgent),
            mode: self.mode.as_str(),
        }
    }

    /// Appends the start of the response's line in the outcome log: an object without its closing brace.
    pub fn write_outcome_prefix(&self, edge: &str, output: &mut Vec<u8>) {
        let prefix = OutcomePrefix {
            id: self.format_id(),
            host: self.get_text(Field::Host),
            edge: edge.into(),
            claimed_client_address: self.client_address,
            mode: self.mode.as_str().into(),
            method: self.get_text(Field::Method),
            target: self.get_text(Field::Target),
            protocol: self.get_text(Field::Protocol),
            status: self.status,
            body_length: self.body_length,
            referer: self.get_optional_text(Field::Referer),
            user_agent: self.get_optional_text(Field::UserAgent),
            path: self.get_optional_text(Field::Path),
            archive: self.get_optional_text(Field::Archive),
            framing_length: 0,
        };
        serde_json::to_writer(&mut *output, &prefix).expect("writing to a Vec cannot fail");
        output.pop();
    }

    /// Appends a descriptor's `log_prefix`.
    pub fn write_descriptor_prefix(&self, edge: &str, framing_length: u64, output: &mut Vec<u8>) {
        self.write_outcome_prefix(edge, output);
        if framing_length > 0 {
            output.extend(format!(",\"framing_length\":{framing_length}").bytes());
        }
    }

    /// Returns the record and the framing length in a descriptor's `log_prefix`, or `None` if its home kept no record.
    pub fn from_descriptor_prefix(prefix: &[u8]) -> Option<(Self, u64)> {
        let prefix: OutcomePrefix = serde_json::from_slice(&[prefix, b"}"].concat()).ok()?;
        let fields = [
            prefix.archive.unwrap_or_default(),
            prefix.path.unwrap_or_default(),
            prefix.user_agent.unwrap_or_default(),
            prefix.host,
            prefix.method,
            prefix.target,
            prefix.protocol,
            prefix.referer.unwrap_or_default(),
        ];
        let record = Self {
            id: u64::from_str_radix(&prefix.id, 16).unwrap_or_default(),
            client_address: prefix.claimed_client_address,
            // No other mode has descriptors.
            mode: Mode::Split,
            status: prefix.status,
            body_length: prefix.body_length,
            text: RecordText::from_fields(fields.each_ref().map(|field| field.as_bytes())),
        };
        Some((record, prefix.framing_length))
    }

    #[cfg(test)]
    pub fn create_example() -> Self {
        let agent = b"x\" \"\n\x1b\xff";
        Self {
            id: 0xab,
            client_address: [192, 0, 2, 7].into(),
            mode: Mode::Split,
            status: 200,
            body_length: 12,
            text: RecordText::from_fields([
                b"/a",
                b"/a/b",
                agent,
                b"host",
                b"GET",
                b"/a\"b",
                b"HTTP/1.1",
                b"",
            ]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_prefix(record: &ResponseRecord) -> Vec<u8> {
        let mut prefix = Vec::new();
        record.write_descriptor_prefix("edge-0", 7, &mut prefix);
        prefix
    }

    #[test]
    fn descriptor_carries_every_field() {
        let prefix = format_prefix(&ResponseRecord::create_example());
        let (record, framing_length) = ResponseRecord::from_descriptor_prefix(&prefix).unwrap();
        assert_eq!(framing_length, 7);
        assert_eq!(format_prefix(&record), prefix);
        assert!(ResponseRecord::from_descriptor_prefix(b"").is_none());
    }

    #[test]
    fn prefix_of_release_0_4_0_is_read() {
        let prefix = br#"{"host":"h","edge":"e","claimed_client_address":"::1","mode":"split","method":"GET","target":"/a","status":206,"body_length":9"#;
        let (record, _) = ResponseRecord::from_descriptor_prefix(prefix).unwrap();
        assert_eq!((record.status, record.body_length), (206, 9));
        assert_eq!(record.get_text(Field::Target), "/a");
    }
}
