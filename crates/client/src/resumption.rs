//! Sans-I/O rules for continuing a body with a later response, whether either has a manifest or not.

use http::{HeaderMap, HeaderValue, StatusCode, header, response::Parts};

use crate::Error;

/// The bytes that a response's body holds. Offsets are the file's, or the body's if it is multipart.
#[derive(Debug)]
pub(crate) struct BodyExtent {
    status: StatusCode,
    /// A strong validator, if the body is a part of the file.
    etag: Option<HeaderValue>,
    /// The `Content-Type` of a multipart body, which has its boundary.
    multipart_type: Option<HeaderValue>,
    /// The offset of the next byte to deliver.
    pub offset: u64,
    pub end: Option<u64>,
    complete_length: Option<u64>,
}

/// Returns the start, the exclusive end and the complete length.
fn parse_content_range(value: &HeaderValue) -> Option<(u64, Option<u64>, Option<u64>)> {
    let (range, complete_length) =
        (value.to_str().ok()?.strip_prefix("bytes "))?.split_once('/')?;
    let (first, last) = range.split_once('-')?;
    let end = last.parse::<u64>().ok()?.checked_add(1)?;
    Some((first.parse().ok()?, Some(end), complete_length.parse().ok()))
}

impl BodyExtent {
    pub fn new(head: &Parts, body_length: Option<u64>) -> Self {
        let is_partial = head.status == StatusCode::PARTIAL_CONTENT;
        let content_range = (head.headers.get(header::CONTENT_RANGE)).filter(|_| is_partial);
        let multipart_type = (head.headers.get(header::CONTENT_TYPE)).filter(|value| {
            is_partial
                && content_range.is_none()
                && value.as_bytes().starts_with(b"multipart/byteranges")
        });
        let range = (content_range.and_then(parse_content_range)).filter(|&(start, end, _)| {
            body_length.is_none_or(|length| start.checked_add(length) == end)
        });
        let is_content =
            head.status == StatusCode::OK || range.is_some() || multipart_type.is_some();
        let etag = (head.headers.get(header::ETAG))
            .filter(|etag| is_content && etag.as_bytes().starts_with(b"\""));
        let (offset, end, complete_length) = range.unwrap_or((0, body_length, body_length));
        Self {
            status: head.status,
            etag: etag.cloned(),
            multipart_type: multipart_type.cloned(),
            offset,
            end,
            complete_length,
        }
    }

    pub fn is_multipart(&self) -> bool {
        self.multipart_type.is_some()
    }

    /// Turns the first request's `headers` into those of a request for the rest. `is_digest` tells
    /// whether the server is a splitkey site.
    pub fn request_rest(&self, headers: &mut HeaderMap, is_digest: bool) -> Result<(), Error> {
        let etag = self.etag.clone().ok_or(Error::VersionChanged)?;
        // They held for this version, and could now give a 304 or move the tag to a trailer.
        let conditions = [
            header::IF_MATCH,
            header::IF_MODIFIED_SINCE,
            header::IF_NONE_MATCH,
            header::IF_UNMODIFIED_SINCE,
        ];
        *headers = (headers.iter())
            .filter(|(name, _)| !conditions.contains(name))
            .map(|(name, value)| (name.clone(), value.clone()))
            .collect();
        if self.multipart_type.is_none() {
            // A chunked body can be cut after its last byte, and an empty range would get 416.
            let range = match self.end.map(|end| end.saturating_sub(1)) {
                Some(last) => format!("bytes={}-{last}", self.offset.min(last)),
                None => format!("bytes={}-", self.offset.saturating_sub(1)),
            };
            let range = range.try_into().expect("digits are a valid header value");
            headers.insert(header::RANGE, range);
        }
        if is_digest {
            // The site would charge the whole of another version to the client's quota.
            headers.insert(header::IF_MATCH, etag.clone());
        }
        headers.insert(header::IF_RANGE, etag);
        Ok(())
    }

    /// Returns how many bytes of `later` precede the rest, if it has the rest of the same version. A
    /// server may ignore the range, as the site does for listings, or send only a part of it.
    pub fn continue_with(&mut self, later: &Self) -> Result<u64, Error> {
        if later.status == StatusCode::FORBIDDEN || later.status.is_server_error() {
            return Err(Error::Status(later.status));
        }
        let is_consistent = |left: Option<u64>, right| left.zip(right).is_none_or(|(a, b)| a == b);
        let is_same_version = self.etag.is_some()
            && later.etag == self.etag
            && later.multipart_type == self.multipart_type
            && is_consistent(self.complete_length, later.complete_length);
        // If the first response had no length, only `Content-Range` shows where the file ends. Without
        // equal lengths, a 200 may hold just the range, and a multipart body other heads.
        let has_content_range =
            later.status == StatusCode::PARTIAL_CONTENT && !later.is_multipart();
        let end = (self.end).or(later.complete_length.filter(|_| has_content_range));
        let has_rest = later.end == end && end.is_some_and(|end| self.offset <= end);
        let skip_length = (self.offset.checked_sub(later.offset))
            .filter(|_| is_same_version && has_rest)
            .ok_or(Error::VersionChanged)?;
        self.end = end;
        self.complete_length = self.complete_length.or(later.complete_length);
        Ok(skip_length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TAG: (&str, &str) = ("etag", "\"a\"");
    const MULTIPART: (&str, &str) = ("content-type", "multipart/byteranges; boundary=a");

    fn create_extent(status: u16, fields: &[(&str, &str)], length: Option<u64>) -> BodyExtent {
        let builder = http::Response::builder().status(status);
        let builder =
            (fields.iter()).fold(builder, |builder, field| builder.header(field.0, field.1));
        BodyExtent::new(&builder.body(()).unwrap().into_parts().0, length)
    }

    #[test]
    fn only_the_rest_of_the_same_version_continues_a_body() {
        let range = |value| ("content-range", value);
        for (status, fields, length, expected) in [
            (206, vec![TAG, range("bytes 40-99/100")], Some(60), Some(0)),
            (206, vec![TAG, range("bytes 39-99/100")], None, Some(1)),
            (200, vec![TAG], Some(100), Some(40)),
            (200, vec![TAG], Some(101), None),
            (200, vec![("etag", "\"b\"")], Some(100), None),
            (200, vec![("etag", "W/\"a\"")], Some(100), None),
            (206, vec![range("bytes 40-99/100")], Some(60), None),
            (206, vec![TAG, range("bytes 41-99/100")], Some(59), None),
            (206, vec![TAG, range("bytes 40-98/100")], Some(59), None),
            (206, vec![TAG, range("bytes 40-99/101")], Some(60), None),
            (206, vec![TAG, MULTIPART], Some(100), None),
            (404, vec![TAG], Some(100), None),
            (200, vec![TAG], None, None),
            (206, vec![TAG, range("bytes 40-99/100")], Some(100), None),
        ] {
            let mut extent = create_extent(200, &[TAG], Some(100));
            extent.offset = 40;
            let later = create_extent(status, &fields, length);
            assert_eq!(extent.continue_with(&later).ok(), expected, "{later:?}");
        }
    }

    #[test]
    fn body_of_unknown_length_continues_only_with_a_range_to_the_end_of_the_file() {
        let range = |value| ("content-range", value);
        for (status, fields, length, expected) in [
            (206, vec![TAG, range("bytes 39-99/100")], Some(61), Some(1)),
            (206, vec![TAG, range("bytes 39-49/100")], Some(11), None),
            (206, vec![TAG, range("bytes 39-49/*")], Some(11), None),
            (200, vec![TAG], Some(61), None),
            (200, vec![TAG], None, None),
        ] {
            let mut extent = create_extent(200, &[TAG], None);
            extent.offset = 40;
            let later = create_extent(status, &fields, length);
            assert_eq!(extent.continue_with(&later).ok(), expected, "{later:?}");
        }
    }

    #[test]
    fn multipart_body_continues_only_with_the_same_boundary_and_length() {
        let other_type = ("content-type", "multipart/byteranges; boundary=b");
        for (content_type, length, expected) in [
            (MULTIPART, 100, Some(40)),
            (MULTIPART, 99, None),
            (other_type, 100, None),
        ] {
            let mut extent = create_extent(206, &[TAG, MULTIPART], Some(100));
            extent.offset = 40;
            let later = create_extent(206, &[TAG, content_type], Some(length));
            assert_eq!(extent.continue_with(&later).ok(), expected, "{later:?}");
        }
    }

    #[test]
    fn body_of_unknown_length_is_requested_from_its_last_delivered_byte() {
        let mut extent = create_extent(200, &[TAG], None);
        extent.offset = 40;
        let mut headers = HeaderMap::new();
        extent.request_rest(&mut headers, true).unwrap();
        assert_eq!(headers[header::RANGE], "bytes=39-");
    }
}
