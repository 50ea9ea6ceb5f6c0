//! The frames of a fill connection's responses. Does no I/O.
//!
//! A frame is encrypted as a whole, under a key that is exported from the connection's TLS session.
//! So a chunk is opened in the buffer that the receiver keeps, where TLS records cost three copies.
//! AEGIS-128L is several times as fast as AES-GCM without AVX-512 (journal/fill-transport.md).

use std::io;

use aegis::aegis128l::{Aegis128L, Key};

use super::CHUNK_SIZE;

/// A chunk, and the longest proof.
pub(super) const MAX_PAYLOAD_LENGTH: usize = CHUNK_SIZE as usize + 4096;
pub(super) const HEADER_LENGTH: usize = 8;
pub(super) const TAG_LENGTH: usize = 32;
const EXPORTER_LABEL: &[u8] = b"EXPORTER-splitkey-fill-responses";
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
    key: Key,
    frame_count: u128,
}

impl FrameCipher {
    pub fn from_session<Side>(session: &rustls::ConnectionCommon<Side>) -> io::Result<Self> {
        let key = session.export_keying_material(Key::default(), EXPORTER_LABEL, None);
        Ok(Self::from_key(key.map_err(io::Error::other)?))
    }

    fn from_key(key: Key) -> Self {
        Self {
            key,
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
        let (header, payload_start) = (header.encode(), output.len() + HEADER_LENGTH);
        output.reserve(HEADER_LENGTH + payload.len() + TAG_LENGTH);
        output.extend_from_slice(&header);
        output.extend_from_slice(payload);
        let tag = (self.start_frame()).encrypt_in_place(&mut output[payload_start..], &header);
        output.extend_from_slice(&tag);
    }

    /// Decrypts `payload` in place.
    pub fn open_frame(
        &mut self,
        header: Header,
        payload: &mut [u8],
        tag: &[u8; TAG_LENGTH],
    ) -> io::Result<()> {
        (self
            .start_frame()
            .decrypt_in_place(payload, tag, &header.encode()))
        .map_err(|_| io::Error::other("a fill frame fails authentication"))
    }

    /// The nonce is the frame's number.
    fn start_frame(&mut self) -> Aegis128L<TAG_LENGTH> {
        self.frame_count += 1;
        Aegis128L::new(&self.key, &(self.frame_count - 1).to_be_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KIND: FrameKind = FrameKind::Data {
        first_chunk_index: 3,
    };

    fn seal_frames(count: u64) -> Vec<Vec<u8>> {
        let mut cipher = FrameCipher::from_key([1; 16]);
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

    /// The expected frames were computed from docs/protocol.md with libsodium.
    #[test]
    fn frames_match_the_specification() {
        let frames = seal_frames(2);
        assert_eq!(
            hex::encode(&frames[0]),
            "0000000703000007acafdca1ad9932bd3fe62f8b49c56fe460b235e80c27e02101abe292f077659968d482abea2a76"
        );
        assert_eq!(
            hex::encode(&frames[1]),
            "000000070300000737d5d8ef2ce68dcecfc148517403e53276f5d53b9928190284603dadb9358a335f5bc26b5bf44d"
        );
        let mut cipher = FrameCipher::from_key([1; 16]);
        for frame in frames {
            let (header, payload) = open_frame(&mut cipher, &frame).unwrap();
            assert_eq!((header.request_id, header.kind), (7, KIND));
            assert_eq!(payload, b"content");
        }
    }

    #[test]
    fn altered_reordered_and_replayed_frames_are_refused() {
        let (frames, create_cipher) = (seal_frames(2), || FrameCipher::from_key([1; 16]));
        for bit_index in 0..8 * frames[0].len() {
            let mut frame = frames[0].clone();
            frame[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(open_frame(&mut create_cipher(), &frame).is_err());
        }
        assert!(open_frame(&mut create_cipher(), &frames[1]).is_err());
        assert!(open_frame(&mut FrameCipher::from_key([2; 16]), &frames[0]).is_err());
        let mut cipher = create_cipher();
        assert!(open_frame(&mut cipher, &frames[0]).is_ok());
        assert!(open_frame(&mut cipher, &frames[0]).is_err());
    }
}
