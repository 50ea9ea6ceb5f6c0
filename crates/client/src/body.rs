//! A response body that resumes the same version on a fresh session after a failure.

use std::ops::Range;

use bytes::{Buf, Bytes};
use futures::{Stream, TryStreamExt};
use http::{HeaderValue, Method, Response, StatusCode, header, response::Parts};
use splitkey_link::digest::BODY_HEADER;

use crate::{
    Client, Error,
    manifest_reader::ManifestReader,
    retry::RetryState,
    session::{ByteStream, KEY_MISMATCH, Session, SiteRequest},
};

const MAX_MANIFEST_LENGTH: usize = 4 << 20;
/// An edge that has just got a new key still relays some requests on links of the old one.
const MAX_KEY_RETRY_COUNT: u8 = 3;

/// The verified bytes of one version of a response.
pub struct Body {
    client: Client,
    request: SiteRequest,
    retry: RetryState,
    key_retry_count: u8,
    /// `None` after a failure, and after the end of the body.
    session: Option<Session>,
    source: Source,
}

impl Body {
    pub(crate) fn new(
        client: Client,
        request: SiteRequest,
        retry: RetryState,
        session: Session,
        source: Source,
    ) -> Self {
        let mut body = Self {
            client,
            request,
            retry,
            key_retry_count: 0,
            session: None,
            source,
        };
        body.keep_or_release_session(session);
        body
    }

    /// Returns the next verified bytes, or `None` after the last one.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, Error> {
        while !self.source.is_finished() {
            let mut session = match self.session.take() {
                Some(session) => session,
                None => self.resume().await?,
            };
            match self.source.read_chunk(&mut session).await {
                Ok(chunk) => {
                    self.keep_or_release_session(session);
                    if !chunk.is_empty() {
                        self.retry.record_progress();
                        return Ok(Some(chunk));
                    }
                }
                Err(error) => {
                    let error = match error {
                        Error::Tampering(message)
                            if message == KEY_MISMATCH
                                && self.key_retry_count < MAX_KEY_RETRY_COUNT =>
                        {
                            self.key_retry_count += 1;
                            Error::Network(message)
                        }
                        error => error,
                    };
                    self.client
                        .record_failure(&mut self.retry, session.address, error)?
                }
            }
        }
        Ok(None)
    }

    pub fn into_stream(self) -> impl Stream<Item = Result<Bytes, Error>> + Send {
        futures::stream::try_unfold(self, |mut body| async {
            Ok(body.read_chunk().await?.map(|chunk| (chunk, body)))
        })
    }

    fn keep_or_release_session(&mut self, session: Session) {
        if self.source.is_finished() {
            self.client.release_session(&self.request.url, session);
        } else {
            self.session = Some(session);
        }
    }

    async fn resume(&mut self) -> Result<Session, Error> {
        let mut request = self.request.clone();
        if let Source::Plain(plain) = &self.source {
            let (Some(range), Some(etag)) = (&plain.remaining, &plain.etag) else {
                return Err(Error::VersionChanged);
            };
            let range = format!("bytes={}-{}", range.start, range.end - 1);
            request.headers.insert(
                header::RANGE,
                range.try_into().expect("digits are a valid header value"),
            );
            request.headers.insert(header::IF_RANGE, etag.clone());
        }
        let (session, response) = self.client.open_response(&request, &mut self.retry).await?;
        match (&mut self.source, response.into_body()) {
            (Source::Manifest(reader), Source::Manifest(later)) => reader.resume(*later)?,
            (Source::Plain(plain), Source::Plain(later)) => plain.resume(later)?,
            _ => return Err(Error::VersionChanged),
        }
        Ok(session)
    }
}

pub(crate) enum Source {
    Manifest(Box<ManifestReader>),
    /// Bytes that TLS to the site authenticates.
    Plain(PlainBody),
}

pub(crate) struct PlainBody {
    stream: ByteStream,
    /// File offsets still to be read, if the length is known.
    remaining: Option<Range<u64>>,
    /// Bytes at the start of `stream` that an earlier response has provided.
    skip_length: u64,
    /// A strong validator, if the body is one range of the file.
    etag: Option<HeaderValue>,
}

impl Source {
    /// Sends `request`. A manifest's headers are rewritten to those of the body that it describes.
    pub async fn open(
        session: &mut Session,
        request: &SiteRequest,
    ) -> Result<Response<Self>, Error> {
        let (mut head, mut stream) = session.send_request(request).await?.into_parts();
        let has_body = request.method != Method::HEAD && head.status != StatusCode::NOT_MODIFIED;
        let is_manifest = head
            .headers
            .remove(BODY_HEADER)
            .is_some_and(|value| value == "manifest");
        let source = if has_body && is_manifest && session.is_digest {
            let mut json = Vec::new();
            while let Some(chunk) = stream.try_next().await?
                && json.len() <= MAX_MANIFEST_LENGTH
            {
                json.extend_from_slice(&chunk);
            }
            let (reader, length) = ManifestReader::parse(&json)?;
            head.headers.insert(header::CONTENT_LENGTH, length.into());
            Self::Manifest(Box::new(reader))
        } else {
            Self::Plain(PlainBody::new(&head, has_body, stream))
        };
        Ok(Response::from_parts(head, source))
    }

    fn is_finished(&self) -> bool {
        match self {
            Self::Manifest(reader) => reader.is_finished(),
            Self::Plain(plain) => plain.remaining.as_ref().is_some_and(Range::is_empty),
        }
    }

    /// The result can be empty.
    async fn read_chunk(&mut self, session: &mut Session) -> Result<Bytes, Error> {
        match self {
            Self::Manifest(reader) => reader.read_chunk(session).await,
            Self::Plain(plain) => {
                let mut chunk = plain.stream.try_next().await?;
                if let Some(chunk) = &mut chunk {
                    let length = plain.skip_length.min(chunk.len() as u64);
                    chunk.advance(length as usize);
                    plain.skip_length -= length;
                }
                match (&chunk, &mut plain.remaining) {
                    (Some(chunk), Some(range)) => range.start += chunk.len() as u64,
                    (Some(_), None) => {}
                    (None, remaining) => *remaining = Some(0..0),
                }
                Ok(chunk.unwrap_or_default())
            }
        }
    }
}

impl PlainBody {
    fn new(head: &Parts, has_body: bool, stream: ByteStream) -> Self {
        let get_header = |name| head.headers.get(name)?.to_str().ok();
        let length: Option<u64> = if has_body {
            get_header(header::CONTENT_LENGTH)
                .filter(|_| !head.headers.contains_key(header::TRANSFER_ENCODING))
                .and_then(|value| value.parse().ok())
        } else {
            Some(0)
        };
        let start: Option<u64> = match head.status {
            StatusCode::OK => Some(0),
            StatusCode::PARTIAL_CONTENT => get_header(header::CONTENT_RANGE).and_then(|value| {
                value
                    .strip_prefix("bytes ")?
                    .split_once('-')?
                    .0
                    .parse()
                    .ok()
            }),
            _ => None,
        };
        let etag = head
            .headers
            .get(header::ETAG)
            .filter(|etag| start.is_some() && etag.as_bytes().starts_with(b"\""));
        let start = start.unwrap_or_default();
        Self {
            stream,
            remaining: length.and_then(|length| Some(start..start.checked_add(length)?)),
            skip_length: 0,
            etag: etag.cloned(),
        }
    }

    /// Continues with `later`, if that has the rest of the same version. A server may ignore the
    /// range, as the site does for listings.
    fn resume(&mut self, later: Self) -> Result<(), Error> {
        self.skip_length = (self.remaining.as_ref().zip(later.remaining))
            .filter(|(rest, offered)| later.etag == self.etag && offered.end == rest.end)
            .and_then(|(rest, offered)| rest.start.checked_sub(offered.start))
            .ok_or(Error::VersionChanged)?;
        self.stream = later.stream;
        Ok(())
    }
}
