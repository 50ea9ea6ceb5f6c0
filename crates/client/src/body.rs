//! A response body that resumes the same version on a fresh session after a failure.

use bytes::{Buf, Bytes};
use futures::{Stream, TryStreamExt};
use http::{Method, Response, StatusCode, header};
use splitkey_link::digest::BODY_HEADER;

use crate::{
    Client, Error,
    manifest_reader::ManifestReader,
    resumption::BodyExtent,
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
    is_digest: bool,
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
            is_digest: session.is_digest,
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
                Ok(_) if self.source.has_wrong_length() => {
                    let message = "the body's length contradicts Content-Range or Content-Length";
                    return Err(Error::Network(message.into()));
                }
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

    pub(crate) fn has_several_ranges(&self) -> bool {
        self.source.extent.is_multipart()
    }

    /// See [`ManifestReader::get_transfer_before_gap`].
    pub(crate) fn get_transfer_before_gap(&self) -> Option<(tokio::time::Instant, u64)> {
        match &self.source.reader {
            BodyReader::Manifest(reader) => reader.get_transfer_before_gap(),
            BodyReader::Plain(_) => None,
        }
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
        (self.source.extent).request_rest(&mut request.headers, self.is_digest)?;
        let (session, response) = self.client.open_response(&request, &mut self.retry).await?;
        let mut later = response.into_body();
        let skip_length = self.source.extent.continue_with(&later.extent)?;
        match &mut later.reader {
            BodyReader::Manifest(reader) => reader.skip_bytes(skip_length),
            BodyReader::Plain(plain) => plain.skip_length = skip_length,
        }
        self.source.reader = later.reader;
        Ok(session)
    }
}

pub(crate) struct Source {
    extent: BodyExtent,
    reader: BodyReader,
}

enum BodyReader {
    Manifest(Box<ManifestReader>),
    /// Bytes that TLS to the site authenticates.
    Plain(PlainBody),
}

struct PlainBody {
    stream: ByteStream,
    /// Bytes still to be read from `stream`, if that is known.
    remaining_length: Option<u64>,
    /// Bytes at the start of `stream` that an earlier response has provided.
    skip_length: u64,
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
        let (reader, length) = if has_body && is_manifest && session.is_digest {
            let mut json = Vec::new();
            while let Some(chunk) = stream.try_next().await?
                && json.len() <= MAX_MANIFEST_LENGTH
            {
                json.extend_from_slice(&chunk);
            }
            let (reader, length) = ManifestReader::parse(&json)?;
            head.headers.insert(header::CONTENT_LENGTH, length.into());
            (BodyReader::Manifest(Box::new(reader)), Some(length))
        } else {
            let length = match has_body {
                true => (head.headers.get(header::CONTENT_LENGTH))
                    .filter(|_| !head.headers.contains_key(header::TRANSFER_ENCODING))
                    .and_then(|value| value.to_str().ok()?.parse().ok()),
                false => Some(0),
            };
            let plain = PlainBody {
                stream,
                remaining_length: length,
                skip_length: 0,
            };
            (BodyReader::Plain(plain), length)
        };
        let extent = BodyExtent::new(&head, length);
        Ok(Response::from_parts(head, Self { extent, reader }))
    }

    fn is_finished(&self) -> bool {
        match &self.reader {
            BodyReader::Manifest(reader) => reader.is_finished(),
            BodyReader::Plain(plain) => plain.remaining_length == Some(0),
        }
    }

    /// The result can be empty.
    async fn read_chunk(&mut self, session: &mut Session) -> Result<Bytes, Error> {
        let chunk = match &mut self.reader {
            BodyReader::Manifest(reader) => reader.read_chunk(session).await?,
            BodyReader::Plain(plain) => plain.read_chunk().await?,
        };
        self.extent.offset = self.extent.offset.saturating_add(chunk.len() as u64);
        Ok(chunk)
    }

    /// Whether the responses' bodies have contradicted the lengths in their heads.
    fn has_wrong_length(&self) -> bool {
        let BodyExtent { offset, end, .. } = self.extent;
        let is_skipping = matches!(&self.reader, BodyReader::Plain(plain) if plain.skip_length > 0);
        end.is_some_and(|end| offset > end)
            || (self.is_finished() && (is_skipping || end.is_some_and(|end| offset < end)))
    }
}

impl PlainBody {
    async fn read_chunk(&mut self) -> Result<Bytes, Error> {
        let Some(mut chunk) = self.stream.try_next().await? else {
            self.remaining_length = Some(0);
            return Ok(Bytes::new());
        };
        if let Some(length) = &mut self.remaining_length {
            *length -= chunk.len() as u64;
        }
        let length = self.skip_length.min(chunk.len() as u64);
        chunk.advance(length as usize);
        self.skip_length -= length;
        Ok(chunk)
    }
}
