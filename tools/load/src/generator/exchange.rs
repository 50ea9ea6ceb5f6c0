//! One request and the checks on its response, without I/O.

use anyhow::{Result, bail, ensure};
use splitkey_harness::{
    content::Verifier,
    corpus::CorpusFile,
    http::{ResponseHead, format_request},
};

/// A start at a random offset has no validator yet. Origins exempt this agent from the resume guard.
const RANGE_USER_AGENT: &str = "zsync/splitkey-load";

pub struct Exchange<'a> {
    file: &'a CorpusFile,
    pub is_head: bool,
    pub offset: u64,
    pub if_range: Option<String>,
    pub if_none_match: Option<String>,
    /// The version of the bytes before `offset`, if this request resumes a download.
    resumed_version: Option<u32>,
    partial_head: Vec<u8>,
    pub head: Option<ResponseHead>,
    /// `Some` once a 200 or 206 has begun.
    verifier: Option<Verifier>,
    remaining_bytes: u64,
    pub verified_bytes: u64,
}

impl<'a> Exchange<'a> {
    pub fn new(file: &'a CorpusFile, offset: u64, if_none_match: Option<String>) -> Self {
        Self {
            file,
            is_head: false,
            offset,
            if_range: None,
            if_none_match,
            resumed_version: None,
            partial_head: Vec::new(),
            head: None,
            verifier: None,
            remaining_bytes: 0,
            verified_bytes: 0,
        }
    }

    /// Returns the request that continues the download after this one failed.
    pub fn into_retry(self) -> Self {
        match (self.get_version(), self.get_etag()) {
            (Some(version), Some(etag)) => Self {
                if_range: Some(etag.into()),
                resumed_version: Some(version),
                ..Self::new(self.file, self.get_next_offset(), None)
            },
            _ => Self {
                if_range: self.if_range,
                resumed_version: self.resumed_version,
                ..Self::new(self.file, self.offset, self.if_none_match)
            },
        }
    }

    pub fn format_request(&self, hostname: &str) -> String {
        let range = (self.offset > 0).then(|| format!("bytes={}-", self.offset));
        let user_agent = if range.is_some() && self.if_range.is_none() {
            RANGE_USER_AGENT
        } else {
            "splitkey-load"
        };
        let mut headers = vec![("User-Agent", user_agent)];
        for (name, value) in [
            ("Range", &range),
            ("If-Range", &self.if_range),
            ("If-None-Match", &self.if_none_match),
        ] {
            headers.extend(value.as_deref().map(|value| (name, value)));
        }
        let method = if self.is_head { "HEAD" } else { "GET" };
        format_request(method, &self.file.path, hostname, &headers)
    }

    /// Checks the response's next `bytes`, overwriting them. An error means a wrong response.
    pub fn consume(&mut self, bytes: &mut [u8]) -> Result<()> {
        let rest = self.consume_prefix(bytes)?;
        ensure!(rest.is_empty(), "bytes after the end of the body");
        Ok(())
    }

    /// Like `consume`, but returns the `bytes` that follow the response.
    pub fn consume_prefix<'b>(&mut self, mut bytes: &'b mut [u8]) -> Result<&'b mut [u8]> {
        if self.head.is_none() {
            let buffered_length = self.partial_head.len();
            self.partial_head.extend_from_slice(bytes);
            let Some((head, head_length)) = ResponseHead::parse(&self.partial_head)? else {
                return Ok(&mut []);
            };
            self.partial_head = Vec::new();
            bytes = &mut bytes[head_length - buffered_length..];
            let result = self.check_head(&head);
            self.head = Some(head);
            result?;
        }
        let length = self.remaining_bytes.min(bytes.len() as u64);
        let (bytes, rest) = bytes.split_at_mut(length as usize);
        self.remaining_bytes -= bytes.len() as u64;
        if let Some(verifier) = &mut self.verifier {
            verifier.verify_next(bytes)?;
            if let Some((version, expected)) = verifier.get_version().zip(self.resumed_version) {
                ensure!(
                    version == expected,
                    "206 continues version {expected} with version {version}"
                );
            }
            self.verified_bytes += bytes.len() as u64;
        }
        Ok(rest)
    }

    fn check_head(&mut self, head: &ResponseHead) -> Result<()> {
        let size = self.file.size;
        let length = head.get_body_length()?;
        self.remaining_bytes = if self.is_head { 0 } else { length };
        let body_offset = match head.status {
            200 => {
                self.resumed_version = None;
                0
            }
            206 if self.offset > 0 => {
                let expected = format!("bytes {}-{}/{size}", self.offset, size - 1);
                let range = head.get_header("content-range");
                ensure!(
                    range == Some(&expected),
                    "Content-Range is {range:?}, expected {expected}"
                );
                self.offset
            }
            304 if self.if_none_match.is_some() => {
                ensure!(
                    head.get_header("etag") == self.if_none_match.as_deref(),
                    "304 with another ETag"
                );
                return Ok(());
            }
            429 | 503 => return Ok(()),
            status => bail!("unexpected status {status}"),
        };
        let expected = size - body_offset;
        ensure!(
            length == expected,
            "Content-Length is {length}, expected {expected}"
        );
        self.verifier = Some(Verifier::new(&self.file.path, body_offset));
        Ok(())
    }

    pub fn is_finished(&self) -> bool {
        self.head.is_some() && self.remaining_bytes == 0
    }

    pub fn get_status(&self) -> Option<u16> {
        Some(self.head.as_ref()?.status)
    }

    pub fn is_accepted(&self) -> bool {
        matches!(self.get_status(), Some(200 | 206 | 304))
    }

    pub fn get_header(&self, name: &str) -> Option<&str> {
        self.head.as_ref()?.get_header(name)
    }

    pub fn get_etag(&self) -> Option<&str> {
        self.get_header("etag")
    }

    pub fn get_retry_after_seconds(&self) -> Option<u64> {
        self.get_header("retry-after")?.parse().ok()
    }

    pub fn get_version(&self) -> Option<u32> {
        self.verifier.as_ref()?.get_version()
    }

    pub fn get_next_offset(&self) -> u64 {
        self.verifier
            .as_ref()
            .map_or(self.offset, Verifier::get_offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitkey_harness::content::Content;
    use splitkey_harness::corpus::FileKind;

    const WHOLE: &str = "200 OK\r\nContent-Length: 100\r\nETag: \"one\"";
    const REST: &str =
        "206 Partial Content\r\nContent-Length: 60\r\nContent-Range: bytes 40-99/100";

    fn send_response(
        exchange: &mut Exchange,
        head: &str,
        version: u32,
        offset: u64,
        length: usize,
    ) -> Result<()> {
        let mut bytes = format!("HTTP/1.1 {head}\r\n\r\n").into_bytes();
        bytes.extend(Content::new("/a", version).generate_bytes(offset, length));
        bytes
            .chunks_mut(7)
            .try_for_each(|chunk| exchange.consume(chunk))
    }

    #[test]
    fn a_resumed_download_accepts_only_its_own_version_or_a_whole_file() {
        let file = CorpusFile {
            kind: FileKind::Package,
            path: "/a".into(),
            size: 100,
        };
        for (head, version, offset, length, is_correct) in [
            (REST, 1, 40, 60, true),
            (WHOLE, 2, 0, 100, true),
            (REST, 2, 40, 60, false),
            (REST, 1, 0, 60, false),
            (REST, 1, 40, 61, false),
            (&REST.replace("/100", "/101"), 1, 40, 60, false),
            ("200 OK\r\nContent-Length: 99", 1, 0, 99, false),
            ("304 Not Modified", 1, 0, 0, false),
            ("404 Not Found\r\nContent-Length: 0", 1, 0, 0, false),
        ] {
            let mut exchange = Exchange::new(&file, 0, None);
            send_response(&mut exchange, WHOLE, 1, 0, 40).unwrap();
            assert!(!exchange.is_finished());
            let mut retry = exchange.into_retry().into_retry();
            assert!(
                retry
                    .format_request("host")
                    .ends_with("Range: bytes=40-\r\nIf-Range: \"one\"\r\n\r\n")
            );
            let result = send_response(&mut retry, head, version, offset, length);
            assert_eq!(result.is_ok(), is_correct, "{head}: {result:?}");
            assert!(!is_correct || retry.is_finished());
        }
    }
}
