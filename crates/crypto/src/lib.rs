//! HMAC and AES-CBC for batches of TLS records, and the primitives of the most common handshake.
//!
//! Records are independent of each other, so every operation on them takes a batch.

mod backend;
mod cbc;
mod curves;
mod hmac;
mod opening;
mod prf;
mod sha256;
#[cfg(target_arch = "x86_64")]
mod transpose;

pub use backend::Backend;
pub use cbc::{AES_BLOCK_LENGTH, CbcJob, CbcKey, MAX_TAIL_LENGTH, encrypt_batch};
pub use curves::{EphemeralKey, P256SigningKey, SharedSecret, get_agreement_batch_size};
use hmac::HEADER_LENGTH;
pub use hmac::{
    CHUNK_LENGTH, CHUNK_RECORD_COUNT, ChunkSigner, HmacJob, HmacKey, MacAlgorithm, Tag,
    build_header, sign_batch, sign_chunk,
};
pub use opening::{BadRecord, OpeningKey};
pub use prf::{MasterSecret, expand_secret};
pub use sha256::Sha256;
