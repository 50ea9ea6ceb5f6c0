//! The HTTP/1.1 framing that the load generator and the test client share.

use anyhow::{Context, Result};

/// Formats a request without a body. `target` is sent as it is, without escaping.
pub fn format_request(method: &str, target: &str, host: &str, headers: &[(&str, &str)]) -> String {
    let mut request = format!("{method} {target} HTTP/1.1\r\nHost: {host}\r\n");
    request.extend(
        headers
            .iter()
            .flat_map(|(name, value)| [name, ": ", value, "\r\n"]),
    );
    request + "\r\n"
}

#[derive(Clone, Debug)]
pub struct ResponseHead {
    pub status: u16,
    pub headers: Vec<(String, String)>,
}

impl ResponseHead {
    /// Returns the head and its length in `bytes`, or `None` if it is incomplete.
    pub fn parse(bytes: &[u8]) -> Result<Option<(Self, usize)>> {
        let mut headers = [httparse::EMPTY_HEADER; 32];
        let mut response = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(length) = response.parse(bytes)? else {
            return Ok(None);
        };
        let headers = response
            .headers
            .iter()
            .map(|header| {
                (
                    header.name.into(),
                    String::from_utf8_lossy(header.value).into(),
                )
            })
            .collect();
        Ok(Some((
            Self {
                status: response.code.context("no status code")?,
                headers,
            },
            length,
        )))
    }

    pub fn get_header(&self, name: &str) -> Option<&str> {
        let header = self
            .headers
            .iter()
            .find(|header| header.0.eq_ignore_ascii_case(name));
        header.map(|header| header.1.as_str())
    }

    /// The length of the body that follows, unless the request's method was HEAD.
    pub fn get_body_length(&self) -> Result<u64> {
        if matches!(self.status, 100..200 | 204 | 304) {
            return Ok(0);
        }
        let length = self
            .get_header("content-length")
            .and_then(|value| value.parse().ok());
        length.with_context(|| format!("no valid Content-Length in {self:?}"))
    }
}
