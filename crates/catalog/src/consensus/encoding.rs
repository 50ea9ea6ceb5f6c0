//! The postcard encoding of messages, log records and commands.

use std::io;

use serde::{Serialize, de::DeserializeOwned};

pub const MAX_COMMAND_LENGTH: usize = 32 << 20;

pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(message).expect("consensus messages have a postcard encoding")
}

pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes_exact(bytes)
        .map_err(|error| io::Error::other(format!("malformed message: {error:?}")))
}
