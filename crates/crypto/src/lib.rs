//! HMAC and AES-CBC for batches of TLS records.
//!
//! Records are independent of each other, so every operation takes a batch.

mod backend;
mod cbc;
mod hmac;
mod opening;
mod prf;
#[cfg(target_arch = "x86_64")]
mod transpose;

pub use backend::Backend;
pub use cbc::{AES_BLOCK_LENGTH, CbcJob, CbcKey, MAX_TAIL_LENGTH, encrypt_batch};
use hmac::HEADER_LENGTH;
pub use hmac::{
    CHUNK_LENGTH, CHUNK_RECORD_COUNT, ChunkSigner, HmacJob, HmacKey, MacAlgorithm, Tag,
    build_header, sign_batch, sign_chunk,
};
pub use opening::{BadRecord, OpeningKey};
pub use prf::MasterSecret;
