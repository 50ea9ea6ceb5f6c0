//! Checksummed frames: a 4-byte length, 8 bytes of BLAKE3 over the frame's offset and payload, and
//! the payload. Nothing is decoded before its checksum is verified.

use std::io::{self, Cursor, Read, Write};

pub const HEADER_LENGTH: u64 = 12;
const STREAM_FRAME_LENGTH: usize = 256 << 10;

fn compute_checksum(offset: u64, payload: &[u8]) -> [u8; 8] {
    let mut key = [0; 32];
    key[..8].copy_from_slice(&offset.to_le_bytes());
    let hash = blake3::keyed_hash(&key, payload);
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// As a [`Write`], it splits a byte stream into frames. An empty frame ends such a stream.
pub struct FrameWriter<W> {
    pub output: W,
    pub offset: u64,
}

impl<W: Write> FrameWriter<W> {
    pub fn write_frame(&mut self, payload: &[u8]) -> io::Result<()> {
        let length = u32::try_from(payload.len()).map_err(io::Error::other)?;
        let checksum = compute_checksum(self.offset, payload);
        self.output
            .write_all(&[&length.to_le_bytes()[..], &checksum].concat())?;
        self.output.write_all(payload)?;
        self.offset += HEADER_LENGTH + u64::from(length);
        Ok(())
    }
}

impl<W: Write> Write for FrameWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut payloads = bytes.chunks(STREAM_FRAME_LENGTH);
        payloads.try_for_each(|payload| self.write_frame(payload))?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

/// As a [`Read`], it joins frames up to the first empty one.
pub struct FrameReader<R> {
    input: R,
    /// The end of the last valid frame.
    pub offset: u64,
    unread: Cursor<Vec<u8>>,
    has_ended: bool,
}

impl<R: Read> FrameReader<R> {
    pub fn new(input: R) -> Self {
        Self {
            input,
            offset: 0,
            unread: Cursor::default(),
            has_ended: false,
        }
    }

    pub fn read_frame(&mut self) -> io::Result<Vec<u8>> {
        let (mut length, mut checksum) = ([0; 4], [0; 8]);
        self.input.read_exact(&mut length)?;
        self.input.read_exact(&mut checksum)?;
        let length = u32::from_le_bytes(length) as usize;
        let mut payload = Vec::with_capacity(length.min(STREAM_FRAME_LENGTH));
        self.input
            .by_ref()
            .take(length as u64)
            .read_to_end(&mut payload)?;
        if payload.len() != length || checksum != compute_checksum(self.offset, &payload) {
            let message = format!("wrong checksum at offset {}", self.offset);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        self.offset += HEADER_LENGTH + length as u64;
        Ok(payload)
    }
}

impl<R: Read> Read for FrameReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.position() == self.unread.get_ref().len() as u64 && !self.has_ended {
            self.unread = Cursor::new(self.read_frame()?);
            self.has_ended = self.unread.get_ref().is_empty();
        }
        self.unread.read(buffer)
    }
}
