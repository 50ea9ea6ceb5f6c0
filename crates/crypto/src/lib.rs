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
pub use hmac::{
    HEADER_LENGTH, HmacJob, HmacKey, MacAlgorithm, Tag, WINDOW_LENGTH, WINDOW_RECORD_COUNT,
    WindowSigner, build_header, sign_batch, sign_window,
};
pub use opening::{BadRecord, OpeningKey};
pub use prf::MasterSecret;
