//! Sans-I/O server-direction TLS 1.2 record layer with split keys.
//!
//! An origin calls [`derive_server_keys`], keeps the [`RecordTagger`] and sends the
//! [`EncryptionKey`] to the edge, which calls [`encrypt_records`].
//!
//! This crate exports no MAC key type. The only way to obtain a tagger is from a
//! `splitkey_crypto::MasterSecret`, a type that the edge cannot name because it does not depend on
//! that crate, or from the secret of another origin's [`SealedTagger`].

#![forbid(unsafe_code)]

mod encryptor;
mod keys;
mod layout;
mod tagger;

pub use encryptor::{PlainRecord, RecordEncryptor, encrypt_records};
pub use keys::{EncryptionKey, derive_server_keys};
pub use layout::{
    ContentType, MAX_PLAINTEXT_LENGTH, count_records, get_wire_length, split_into_records,
};
pub use splitkey_crypto::{CHUNK_LENGTH, CHUNK_RECORD_COUNT, MacAlgorithm};
pub use tagger::{RecordTagger, Reservation, SealedTagger, SequenceSlot, TagBatch, tag_chunk};
