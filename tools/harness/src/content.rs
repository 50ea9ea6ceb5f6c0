//! Seeded file content that any machine can regenerate at any offset.
//!
//! Content is a sequence of little-endian 64-bit words: a function of the path and the word's
//! index, XORed with a mask that encodes the version. So any eight consecutive bytes reveal the
//! version, and bytes of another path, offset or version do not match.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

const WORD_STEP: u64 = 0x9e37_79b9_7f4a_7c15;
/// Spreads a version over all eight bytes, so that consecutive versions differ in every byte.
const VERSION_MULTIPLIER: u64 = 0xbf58_476d_1ce4_e5b9;
const VERSION_MULTIPLIER_INVERSE: u64 = 0x96de_1b17_3f11_9089;

/// The unbounded byte sequence of one version of one path. A file is a prefix of it.
#[derive(Clone, Copy, Debug)]
pub struct Content {
    path_key: u64,
    version_mask: u64,
}

impl Content {
    /// The leading slash of `path` is optional.
    pub fn new(path: &str, version: u32) -> Self {
        let hash = blake3::hash(path.trim_start_matches('/').as_bytes());
        Self {
            path_key: u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]),
            version_mask: u64::from(version).wrapping_mul(VERSION_MULTIPLIER),
        }
    }

    /// XORs `buffer` with the content at `offset`.
    fn xor_into(&self, offset: u64, buffer: &mut [u8]) {
        let mut counter = self
            .path_key
            .wrapping_add((offset / 8).wrapping_mul(WORD_STEP));
        let mut generate_word = || {
            counter = counter.wrapping_add(WORD_STEP);
            counter ^ (counter >> 29) ^ self.version_mask
        };
        let xor_partial_word = |bytes: &mut [u8], word: u64| {
            bytes
                .iter_mut()
                .zip(word.to_le_bytes())
                .for_each(|(byte, mask)| *byte ^= mask);
        };
        let head_length = buffer.len().min((offset.wrapping_neg() % 8) as usize);
        let (head, aligned) = buffer.split_at_mut(head_length);
        if !head.is_empty() {
            xor_partial_word(head, generate_word() >> (offset % 8 * 8));
        }
        let (words, tail) = aligned.as_chunks_mut();
        for word in words {
            *word = (u64::from_le_bytes(*word) ^ generate_word()).to_le_bytes();
        }
        xor_partial_word(tail, generate_word());
    }

    pub fn generate_bytes(&self, offset: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.xor_into(offset, &mut bytes);
        bytes
    }
}

/// Writes `size` bytes of the content of (`path`, `version`) to `path` under `root`.
pub fn write_file(root: &Path, path: &str, version: u32, size: u64) -> io::Result<()> {
    const CHUNK_SIZE: u64 = 1 << 20;
    let file_path = root.join(path.trim_start_matches('/'));
    fs::create_dir_all(file_path.parent().unwrap_or(root))?;
    let mut file = File::create(file_path)?;
    let content = Content::new(path, version);
    (0..size)
        .step_by(CHUNK_SIZE as usize)
        .try_for_each(|offset| {
            file.write_all(&content.generate_bytes(offset, CHUNK_SIZE.min(size - offset) as usize))
        })
}

/// Creates `count` paths under `root` quickly, a thousand to a directory. Each holds its
/// directory's name, which is a number from 0.
pub fn write_hard_links(root: &Path, count: usize) -> io::Result<()> {
    const DIRECTORY_LENGTH: usize = 1000;
    for index in 0..count {
        let name = (index / DIRECTORY_LENGTH).to_string();
        let directory = root.join(&name);
        match index % DIRECTORY_LENGTH {
            0 => fs::create_dir(&directory).and_then(|()| fs::write(directory.join("0"), name))?,
            link_index => {
                fs::hard_link(directory.join("0"), directory.join(link_index.to_string()))?
            }
        }
    }
    Ok(())
}

/// Received bytes that belong to no single version of the requested path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("wrong content at offset {offset}")]
pub struct Mismatch {
    pub offset: u64,
}

/// Checks a stream of bytes, and takes the version from its first eight.
pub struct Verifier {
    content: Content,
    offset: u64,
    first_word: [u8; 8],
    first_word_length: usize,
    version: Option<u32>,
}

impl Verifier {
    pub fn new(path: &str, offset: u64) -> Self {
        let content = Content::new(path, 0);
        Self {
            content,
            offset,
            first_word: [0; 8],
            first_word_length: 0,
            version: None,
        }
    }

    /// Checks the next `bytes` of the stream, overwriting them.
    pub fn verify_next(&mut self, mut bytes: &mut [u8]) -> Result<(), Mismatch> {
        while self.version.is_none() && !bytes.is_empty() {
            let byte;
            (byte, bytes) = bytes.split_at_mut(1);
            self.content.xor_into(self.offset, byte);
            self.first_word[(self.offset % 8) as usize] = byte[0];
            self.first_word_length += 1;
            self.offset += 1;
            if self.first_word_length >= 8 {
                let mask = u64::from_le_bytes(self.first_word);
                let version = u32::try_from(mask.wrapping_mul(VERSION_MULTIPLIER_INVERSE));
                self.version = Some(version.map_err(|_| Mismatch {
                    offset: self.offset - 8,
                })?);
                self.content.version_mask = mask;
            }
        }
        self.content.xor_into(self.offset, bytes);
        // The fold vectorizes; a search with an early exit does not.
        if bytes.iter().fold(0, |difference, byte| difference | byte) != 0 {
            let index = bytes.iter().take_while(|byte| **byte == 0).count();
            return Err(Mismatch {
                offset: self.offset + index as u64,
            });
        }
        self.offset += bytes.len() as u64;
        Ok(())
    }

    /// The file offset of the next byte.
    pub fn get_offset(&self) -> u64 {
        self.offset
    }

    /// `None` until eight bytes have arrived: fewer cannot be checked.
    pub fn get_version(&self) -> Option<u32> {
        self.version
    }
}

/// Returns the version of `path` that has `bytes` (at least eight) at `offset`.
pub fn identify_version(path: &str, offset: u64, bytes: &[u8]) -> Result<u32, Mismatch> {
    let mut verifier = Verifier::new(path, offset);
    bytes
        .chunks(1 << 16)
        .try_for_each(|chunk| verifier.verify_next(&mut chunk.to_vec()))?;
    verifier.version.ok_or(Mismatch { offset })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_range_matches_the_whole_and_reveals_the_version() {
        let content = Content::new("/a", 7);
        let whole = content.generate_bytes(0, 64);
        for start in 0..32 {
            for length in 0..32 {
                let bytes = content.generate_bytes(start as u64, length);
                assert_eq!(bytes, whole[start..start + length]);
                let version = identify_version("a", start as u64, &bytes).ok();
                assert_eq!(version, (length >= 8).then_some(7));
            }
        }
    }

    #[test]
    fn every_flipped_bit_is_detected_with_any_chunk_size() {
        for bit_index in 0..40 * 8 {
            let mut bytes = Content::new("a", 1).generate_bytes(3, 40);
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            let mut verifier = Verifier::new("a", 3);
            let mut chunks = bytes.chunks_mut(1 + bit_index % 19);
            assert!(chunks.any(|chunk| verifier.verify_next(chunk).is_err()));
        }
    }

    #[test]
    fn other_paths_offsets_and_mixed_versions_are_detected() {
        let mut bytes = Content::new("a", 1).generate_bytes(0, 100);
        assert!(identify_version("b", 0, &bytes).is_err());
        assert!(identify_version("a", 1 << 14, &bytes).is_err());
        assert!(identify_version("a", 1 << 32, &bytes).is_err());
        bytes.extend(Content::new("a", 2).generate_bytes(100, 1));
        assert_eq!(
            identify_version("a", 0, &bytes),
            Err(Mismatch { offset: 100 })
        );
    }
}
