//! The frames of a fill connection's responses. Does no I/O.
//!
//! A frame is encrypted as a whole, under a key that is exported from the connection's TLS session.
//! So a chunk is sealed straight from the cache, and opened in the buffer that the receiver keeps.
//! TLS records would cost four more copies (journal/fill-transport.md).

use std::io;

use aws_lc_rs::{
    aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce},
    hkdf::{HKDF_SHA256, Prk},
};

use super::CHUNK_SIZE;

/// A chunk, and the longest proof.
pub(super) const MAX_PAYLOAD_LENGTH: usize = CHUNK_SIZE as usize + 4096;
pub(super) const HEADER_LENGTH: usize = 8;
pub(super) const TAG_LENGTH: usize = 16;
const EXPORTER_LABEL: &[u8] = b"EXPORTER-splitkey-fill-responses";
/// At most 17 GiB, where RFC 8446 section 5.5 allows a key 360 GiB.
const FRAMES_PER_KEY: u64 = 1 << 16;
const END_KIND: u8 = 0xff;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum FrameKind {
    /// The payload is the next piece of a response, whose layout has this index.
    Data { first_chunk_index: u8 },
    /// Ends a response that is empty or incomplete. The payload is a status and a message.
    End,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Header {
    pub request_id: u32,
    pub kind: FrameKind,
    pub payload_length: usize,
}

impl Header {
    fn encode(&self) -> [u8; HEADER_LENGTH] {
        let kind = match self.kind {
            FrameKind::Data { first_chunk_index } => first_chunk_index,
            FrameKind::End => END_KIND,
        };
        (u64::from(self.request_id) << 32 | u64::from(kind) << 24 | self.payload_length as u64)
            .to_be_bytes()
    }

    pub fn decode(bytes: [u8; HEADER_LENGTH]) -> io::Result<Self> {
        let bits = u64::from_be_bytes(bytes);
        let payload_length = bits as usize & 0xff_ffff;
        if !(1..=MAX_PAYLOAD_LENGTH).contains(&payload_length) {
            return Err(io::Error::other(format!(
                "a fill frame has {payload_length} bytes; expected 1 to {MAX_PAYLOAD_LENGTH}"
            )));
        }
        Ok(Self {
            request_id: (bits >> 32) as u32,
            kind: match (bits >> 24) as u8 {
                END_KIND => FrameKind::End,
                first_chunk_index => FrameKind::Data { first_chunk_index },
            },
            payload_length,
        })
    }
}

/// The server seals with it, and the client opens. Each creates one per connection.
pub(super) struct FrameCipher {
    secret: Prk,
    key: LessSafeKey,
    frame_count: u64,
}

impl FrameCipher {
    pub fn from_session<Side>(session: &rustls::ConnectionCommon<Side>) -> io::Result<Self> {
        let secret = session.export_keying_material([0; 32], EXPORTER_LABEL, None);
        Ok(Self::from_secret(&secret.map_err(io::Error::other)?))
    }

    fn from_secret(secret: &[u8; 32]) -> Self {
        let secret = Prk::new_less_safe(HKDF_SHA256, secret);
        Self {
            key: derive_key(&secret, 0),
            secret,
            frame_count: 0,
        }
    }

    /// Appends a frame to `output`. `payload` has 1 to [`MAX_PAYLOAD_LENGTH`] bytes.
    pub fn seal_frame(
        &mut self,
        request_id: u32,
        kind: FrameKind,
        payload: &[u8],
        output: &mut Vec<u8>,
    ) {
        let header = Header {
            request_id,
            kind,
            payload_length: payload.len(),
        };
        let (header, nonce) = (header.encode(), self.take_nonce());
        output.reserve(HEADER_LENGTH + payload.len() + TAG_LENGTH);
        output.extend_from_slice(&header);
        (self.key)
            .seal_out_of_place_append(nonce, Aad::from(header), payload, &[], output)
            .expect("the payload is within the limit of AES-GCM");
    }

    /// Decrypts `payload` in place.
    pub fn open_frame(
        &mut self,
        header: Header,
        payload: &mut [u8],
        tag: &[u8; TAG_LENGTH],
    ) -> io::Result<()> {
        let nonce = self.take_nonce();
        (self.key)
            .open_in_place_separate_tag(nonce, Aad::from(header.encode()), tag, payload)
            .map(drop)
            .map_err(|_| io::Error::other("a fill frame fails authentication"))
    }

    /// Also selects the key for that nonce.
    fn take_nonce(&mut self) -> Nonce {
        if self.frame_count > 0 && self.frame_count.is_multiple_of(FRAMES_PER_KEY) {
            self.key = derive_key(&self.secret, self.frame_count / FRAMES_PER_KEY);
        }
        let mut nonce = [0; NONCE_LEN];
        nonce[4..].copy_from_slice(&self.frame_count.to_be_bytes());
        self.frame_count += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

fn derive_key(secret: &Prk, key_index: u64) -> LessSafeKey {
    let info: [&[u8]; 1] = [&key_index.to_be_bytes()];
    let material = secret.expand(&info, &AES_128_GCM);
    LessSafeKey::new(material.expect("HKDF can produce 16 bytes").into())
}

#[cfg(test)]
mod tests {
    use super::*;

    const KIND: FrameKind = FrameKind::Data {
        first_chunk_index: 3,
    };

    fn seal_frames(count: u64) -> Vec<Vec<u8>> {
        let mut cipher = FrameCipher::from_secret(&[1; 32]);
        Vec::from_iter((0..count).map(|_| {
            let mut frame = Vec::new();
            cipher.seal_frame(7, KIND, b"content", &mut frame);
            frame
        }))
    }

    fn open_frame(cipher: &mut FrameCipher, frame: &[u8]) -> io::Result<(Header, Vec<u8>)> {
        let (header, rest) = frame.split_first_chunk().unwrap();
        let (payload, tag) = rest.split_last_chunk().unwrap();
        let (header, mut payload) = (Header::decode(*header)?, payload.to_vec());
        cipher.open_frame(header, &mut payload, tag)?;
        Ok((header, payload))
    }

    /// The expected frames were computed from docs/protocol.md with Python's `cryptography`.
    #[test]
    fn frames_match_the_specification_across_a_change_of_key() {
        let frames = seal_frames(FRAMES_PER_KEY + 1);
        assert_eq!(
            hex::encode(&frames[0]),
            "00000007030000076157ec0674ac26afc09a91de2a6c421b4774dc71e315b0"
        );
        assert_eq!(
            hex::encode(frames.last().unwrap()),
            "000000070300000725e58cd5d2e4321cfbeb7302450c38047b346586d18b0f"
        );
        let mut cipher = FrameCipher::from_secret(&[1; 32]);
        for frame in frames {
            let (header, payload) = open_frame(&mut cipher, &frame).unwrap();
            assert_eq!((header.request_id, header.kind), (7, KIND));
            assert_eq!(payload, b"content");
        }
    }

    #[test]
    fn altered_reordered_and_replayed_frames_are_refused() {
        let (frames, create_cipher) = (seal_frames(2), || FrameCipher::from_secret(&[1; 32]));
        for bit_index in 0..8 * frames[0].len() {
            let mut frame = frames[0].clone();
            frame[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(open_frame(&mut create_cipher(), &frame).is_err());
        }
        assert!(open_frame(&mut create_cipher(), &frames[1]).is_err());
        assert!(open_frame(&mut FrameCipher::from_secret(&[2; 32]), &frames[0]).is_err());
        let mut cipher = create_cipher();
        assert!(open_frame(&mut cipher, &frames[0]).is_ok());
        assert!(open_frame(&mut cipher, &frames[0]).is_err());
    }
}
