//! A page as it is stored and sent: the hashes of its children, then its items. Collection and
//! transfers follow the hashes without knowing the items' types.

use std::{fmt, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) fn describe_invalid_data(cause: impl fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}

/// BLAKE3 of a record. Its last bit instead tells whether the page has children, so that a traversal of
/// the hashes reads no other page.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageHash(pub(crate) [u8; 32]);

impl PageHash {
    pub(crate) fn from_record(record: &[u8]) -> Self {
        let mut hash = <[u8; 32]>::from(blake3::hash(record));
        // A record begins with the count of its children.
        hash[31] = hash[31] & !1 | u8::from(record.first() != Some(&0));
        Self(hash)
    }

    pub(crate) fn has_children(&self) -> bool {
        self.0[31] & 1 == 1
    }

    /// Halves the memory of a set of all pages.
    pub(crate) fn get_prefix(&self) -> u128 {
        u128::from_le_bytes(*self.0.first_chunk().expect("a hash has 32 bytes"))
    }
}

impl fmt::Debug for PageHash {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..8]))
    }
}

pub(crate) fn encode_record(children: &[PageHash], payload: &[u8]) -> Bytes {
    let mut record = Vec::with_capacity(4 + size_of_val(children) + payload.len());
    postcard::to_extend(children, &mut record).expect("hashes are serializable");
    record.extend_from_slice(payload);
    record.into()
}

/// Returns the children and the payload.
pub(crate) fn split_record(record: &[u8]) -> io::Result<(Vec<PageHash>, &[u8])> {
    postcard::take_from_bytes(record).map_err(describe_invalid_data)
}
