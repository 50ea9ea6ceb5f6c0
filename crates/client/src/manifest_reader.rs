//! Assembles a response body from a manifest's parts and the edge's verified streams.

use std::{collections::VecDeque, ops::Range};

use bytes::{Buf, Bytes};
use futures::TryStreamExt;
use splitkey_link::digest::{Manifest, Part};
use splitkey_store::{BlobRef, GROUP_SIZE, stream::Decoder};
use tokio::time::Instant;

use crate::{
    Error,
    session::{ByteStream, Session},
};

pub(crate) struct ManifestReader {
    /// Its `parts` were moved to `remaining_parts`.
    manifest: Manifest,
    remaining_parts: VecDeque<Part>,
    /// The rest of a text that was partly skipped. It precedes `remaining_parts`.
    partial_text: Bytes,
    transfer: Option<Transfer>,
}

/// One blob read, which can cover several parts.
struct Transfer {
    request_time: Instant,
    decoder: Decoder,
    stream: ByteStream,
    encoded: Bytes,
    verified: Bytes,
    /// What was not consumed yet, starting with `verified`.
    range: Range<u64>,
}

impl ManifestReader {
    /// Also returns the body's length.
    pub fn parse(json: &[u8]) -> Result<(Self, u64), Error> {
        let create_error = |cause: &str| Error::Tampering(format!("invalid manifest: {cause}"));
        let mut manifest: Manifest =
            serde_json::from_slice(json).map_err(|error| create_error(&error.to_string()))?;
        let length = manifest
            .parts
            .iter()
            .try_fold(0u64, |total, part| match *part {
                Part::Text { ref text } => total.checked_add(text.len() as u64),
                Part::Range { offset, length } => total.checked_add(length).filter(|_| {
                    offset
                        .checked_add(length)
                        .is_some_and(|end| end <= manifest.size)
                }),
            });
        let length = length.ok_or_else(|| create_error("a range ends after the blob"))?;
        let remaining_parts = std::mem::take(&mut manifest.parts).into();
        Ok((
            Self {
                manifest,
                remaining_parts,
                partial_text: Bytes::new(),
                transfer: None,
            },
            length,
        ))
    }

    /// Drops the first `skip_length` bytes of the body without reading them.
    pub fn skip_bytes(&mut self, mut skip_length: u64) {
        self.remaining_parts.retain_mut(|part| {
            let (skipped_length, remaining_length) = match part {
                Part::Text { text } => {
                    let length = skip_length.min(text.len() as u64);
                    if length > 0 {
                        self.partial_text =
                            Bytes::from(std::mem::take(text)).slice(length as usize..);
                    }
                    (length, text.len() as u64)
                }
                Part::Range { offset, length } => {
                    let skipped_length = skip_length.min(*length);
                    *offset += skipped_length;
                    *length -= skipped_length;
                    (skipped_length, *length)
                }
            };
            skip_length -= skipped_length;
            remaining_length > 0
        });
    }

    /// Returns when the current blob read was requested, and its unread length, if another must follow.
    pub fn get_transfer_before_gap(&self) -> Option<(Instant, u64)> {
        let Transfer {
            request_time,
            range,
            ..
        } = self.transfer.as_ref()?;
        (self.remaining_parts.iter())
            .any(|part| matches!(part, Part::Range { offset, .. } if !range.contains(offset)))
            .then_some((*request_time, range.end - range.start))
    }

    pub fn is_finished(&self) -> bool {
        self.partial_text.is_empty() && self.remaining_parts.is_empty()
    }

    pub async fn read_chunk(&mut self, session: &mut Session) -> Result<Bytes, Error> {
        if !self.partial_text.is_empty() {
            return Ok(std::mem::take(&mut self.partial_text));
        }
        let (offset, length) = match self.remaining_parts.front_mut() {
            Some(&mut Part::Range { offset, length }) if length > 0 => (offset, length),
            _ => {
                return Ok(match self.remaining_parts.pop_front() {
                    Some(Part::Text { text }) => text.into(),
                    _ => Bytes::new(),
                });
            }
        };
        let mut transfer = match self
            .transfer
            .take()
            .filter(|transfer| transfer.range.contains(&offset))
        {
            Some(transfer) => transfer,
            None => {
                let range = offset..self.find_transfer_end(offset);
                let blob = BlobRef {
                    hash: self.manifest.hash,
                    size: self.manifest.size,
                };
                Transfer {
                    request_time: Instant::now(),
                    stream: session.read_blob(&self.manifest, &range).await?,
                    decoder: Decoder::new(blob, range.clone()),
                    encoded: Bytes::new(),
                    verified: Bytes::new(),
                    range,
                }
            }
        };
        let chunk = transfer.read_at(offset, length).await?;
        self.transfer = Some(transfer);
        self.remaining_parts.pop_front();
        let chunk_length = chunk.len() as u64;
        if chunk_length < length {
            self.remaining_parts.push_front(Part::Range {
                offset: offset + chunk_length,
                length: length - chunk_length,
            });
        }
        Ok(chunk)
    }

    /// Joins ascending ranges whose gaps the stream's alignment would mostly transfer anyway.
    fn find_transfer_end(&self, start: u64) -> u64 {
        let mut end = start;
        for part in &self.remaining_parts {
            match *part {
                Part::Range { offset, length }
                    if offset >= end && offset - end <= GROUP_SIZE && length > 0 =>
                {
                    end = offset + length
                }
                Part::Range { .. } => break,
                Part::Text { .. } => {}
            }
        }
        end
    }
}

impl Transfer {
    async fn read_at(&mut self, offset: u64, max_length: u64) -> Result<Bytes, Error> {
        while self.range.start + self.verified.len() as u64 <= offset {
            self.range.start += self.verified.len() as u64;
            self.verified = self.decode_chunk().await?;
        }
        self.verified.advance((offset - self.range.start) as usize);
        let chunk = self
            .verified
            .split_to(max_length.min(self.verified.len() as u64) as usize);
        self.range.start = offset + chunk.len() as u64;
        Ok(chunk)
    }

    async fn decode_chunk(&mut self) -> Result<Bytes, Error> {
        loop {
            if let Some(chunk) = self
                .decoder
                .decode(&mut self.encoded)
                .map_err(|error| Error::Tampering(error.to_string()))?
            {
                return Ok(chunk);
            }
            self.encoded = self
                .stream
                .try_next()
                .await?
                .ok_or_else(|| Error::Network("the edge's stream ended early".into()))?;
        }
    }
}
