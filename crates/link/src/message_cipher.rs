//! Authenticated encryption of short messages that bypass a TLS session's records. Does no I/O.
//!
//! After a sleep, a record costs rustls about 10 µs of cache misses (journal/wake-ups.md).

use std::io;

use aegis::aegis128l::{Aegis128L, Key};
use rustls::Side;

pub const MESSAGE_TAG_LENGTH: usize = 16;

/// One side of a connection. Like TLS, it opens only the other side's messages, each once and in order.
pub struct MessageCipher {
    key: Key,
    /// The nonces of the next messages. The client's are even and the server's odd.
    seal_nonce: u128,
    open_nonce: u128,
}

impl MessageCipher {
    /// No other cipher of this `side` may seal with `key`.
    pub fn new(key: Key, side: Side) -> Self {
        let seal_nonce = u128::from(side == Side::Server);
        Self {
            key,
            seal_nonce,
            open_nonce: 1 - seal_nonce,
        }
    }

    /// Encrypts `message` in place, and overwrites its last [`MESSAGE_TAG_LENGTH`] bytes with the tag.
    pub fn seal_message(&mut self, message: &mut [u8]) {
        let (payload, tag) = split_tag(message);
        *tag = start_message(&self.key, &mut self.seal_nonce).encrypt_in_place(payload, &[]);
    }

    /// Decrypts `message` in place, and returns it without its tag. An error must end the connection.
    pub fn open_message<'a>(&mut self, message: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let (payload, tag) = split_tag(message);
        (start_message(&self.key, &mut self.open_nonce).decrypt_in_place(payload, tag, &[]))
            .map_err(|_| io::Error::other("a message fails authentication"))?;
        Ok(payload)
    }
}

fn split_tag(message: &mut [u8]) -> (&mut [u8], &mut [u8; MESSAGE_TAG_LENGTH]) {
    (message.split_last_chunk_mut()).expect("a message has at least MESSAGE_TAG_LENGTH bytes")
}

fn start_message(key: &Key, nonce: &mut u128) -> Aegis128L<MESSAGE_TAG_LENGTH> {
    *nonce += 2;
    Aegis128L::new(key, &(*nonce - 2).to_be_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: Key = [7; 16];

    #[test]
    fn only_the_next_unaltered_message_of_the_other_side_opens() {
        let mut client = MessageCipher::new(KEY, Side::Client);
        let [first, second] = [[1; 20], [2; 20]].map(|mut message| {
            client.seal_message(&mut message);
            message
        });
        let mut server = MessageCipher::new(KEY, Side::Server);
        assert_eq!(server.open_message(&mut { first }).unwrap(), [1; 4]);
        assert_eq!(server.open_message(&mut { second }).unwrap(), [2; 4]);
        assert!(server.open_message(&mut { second }).is_err(), "replay");
        assert!(client.open_message(&mut { first }).is_err(), "reflection");

        let is_opened = |key, mut message: [u8; 20]| {
            (MessageCipher::new(key, Side::Server).open_message(&mut message)).is_ok()
        };
        assert!(!is_opened(KEY, second), "omission");
        assert!(!is_opened([8; 16], first), "another connection");
        for index in 0..first.len() {
            let mut altered = first;
            altered[index] ^= 1;
            assert!(!is_opened(KEY, altered), "byte {index}");
        }
    }
}
