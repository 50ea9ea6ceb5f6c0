//! What a faulty edge can do to the bytes that it sends.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use splitkey_store::BlobRef;

/// Shorter records hold handshake messages, response heads or proofs, and are left intact.
const MIN_TARGET_LENGTH: usize = 8 << 10;

/// A record is a TLS record of a relayed connection, or 16 KiB of a verified stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Flips one bit of the record as it is sent.
    FlipBit,
    /// Flips one bit of the content, which is then encrypted correctly.
    AlterContent,
    /// Sends this blob's content for every blob that is longer than the intact length.
    SubstituteBlob(BlobRef),
    DropRecord,
    /// Swaps the record with the next one.
    ReorderRecords,
    /// Sends the record again instead of the next one.
    ReplayRecord,
    TruncateBetweenRecords,
    TruncateInsideRecord,
}

impl Fault {
    pub fn list_all(substitute: BlobRef) -> [Self; 8] {
        [
            Self::FlipBit,
            Self::AlterContent,
            Self::SubstituteBlob(substitute),
            Self::DropRecord,
            Self::ReorderRecords,
            Self::ReplayRecord,
            Self::TruncateBetweenRecords,
            Self::TruncateInsideRecord,
        ]
    }
}

/// A fault and its progress. Once it has begun it affects every connection, so that a client which
/// resumes meets it again.
#[derive(Default)]
pub struct Injection {
    fault: Option<Fault>,
    /// Bytes that are sent intact first.
    intact_length: u64,
    seen_length: AtomicU64,
    count: AtomicU64,
}

impl Injection {
    pub(crate) fn new(fault: Fault, intact_length: u64) -> Self {
        Self {
            fault: Some(fault),
            intact_length,
            ..Self::default()
        }
    }

    /// Returns how many times the fault has been applied.
    pub fn get_count(&self) -> u64 {
        self.count.load(Relaxed)
    }

    pub(crate) fn substitute_blob(&self, blob: BlobRef) -> BlobRef {
        match self.fault {
            Some(Fault::SubstituteBlob(substitute)) if blob.size > self.intact_length => {
                self.count.fetch_add(1, Relaxed);
                substitute
            }
            _ => blob,
        }
    }

    pub(crate) fn alter_content(&self, content: Bytes) -> Bytes {
        if self.fault == Some(Fault::AlterContent) && self.select_target(&content) {
            flip_bit(content)
        } else {
            content
        }
    }

    /// Applies the fault to the first eligible record.
    pub(crate) fn tamper_with_records(
        self: Arc<Self>,
        records: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
    ) -> impl Stream<Item = io::Result<Bytes>> + Send {
        let fault = self
            .fault
            .filter(|fault| !matches!(fault, Fault::AlterContent | Fault::SubstituteBlob(_)));
        let state = (self, records.boxed(), fault);
        stream::try_unfold(state, |(injection, mut records, mut fault)| async move {
            let Some(record) = records.try_next().await? else {
                return io::Result::Ok(None);
            };
            let output = match fault.take_if(|_| injection.select_target(&record)) {
                None | Some(Fault::AlterContent | Fault::SubstituteBlob(_)) => vec![record],
                Some(Fault::FlipBit) => vec![flip_bit(record)],
                Some(Fault::DropRecord) => vec![],
                Some(Fault::ReorderRecords) => {
                    vec![records.try_next().await?.unwrap_or_default(), record]
                }
                Some(Fault::ReplayRecord) => {
                    records.try_next().await?;
                    vec![record.clone(), record]
                }
                Some(Fault::TruncateBetweenRecords) => return Ok(None),
                Some(Fault::TruncateInsideRecord) => {
                    records = stream::empty().boxed();
                    vec![record.slice(..record.len() / 2)]
                }
            };
            Ok(Some((
                stream::iter(output).map(Ok),
                (injection, records, fault),
            )))
        })
        .try_flatten()
    }

    fn select_target(&self, bytes: &[u8]) -> bool {
        let is_target = bytes.len() >= MIN_TARGET_LENGTH
            && self.seen_length.fetch_add(bytes.len() as u64, Relaxed) >= self.intact_length;
        self.count.fetch_add(is_target.into(), Relaxed);
        is_target
    }
}

fn flip_bit(bytes: Bytes) -> Bytes {
    let index = bytes.len() / 2;
    let mut bytes = BytesMut::from(bytes);
    bytes[index] ^= 1;
    bytes.freeze()
}
