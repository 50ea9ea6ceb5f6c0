//! The `packed` field of `PackedLiteral`: a record's plaintext in terms of the link's earlier ones.
//!
//! Heads and part headers are nearly equal to the previous ones, and a listing repeats exactly. An edge
//! sees all of this plaintext, so compressing it across connections discloses nothing to the edge.

use lz4_flex::block;
use splitkey_store::{BlobHash, BlobRef};

use super::FrameError;

/// The longest plaintext of a record.
pub const MAX_LITERAL_LENGTH: usize = 16 << 10;
/// A longer literal takes a slot, and others join the history of this length.
const HISTORY_LENGTH: usize = 1 << 10;
/// An edge holds at most 1 MiB for each link.
const SLOT_COUNT: usize = 64;

const RECENT: u8 = 0;
const STORED: u8 = 1;
const REPEATED: u8 = 2;

fn extend_history(history: &mut Vec<u8>, plaintext: &[u8]) {
    history.extend_from_slice(plaintext);
    history.drain(..history.len().saturating_sub(HISTORY_LENGTH));
}

#[derive(Default)]
pub struct LiteralEncoder {
    history: Vec<u8>,
    slot_hashes: Vec<BlobHash>,
    stored_count: usize,
}

impl LiteralEncoder {
    /// The results must be sent in the order of the calls.
    pub fn encode_literal(&mut self, plaintext: &[u8]) -> Vec<u8> {
        if plaintext.len() <= HISTORY_LENGTH {
            let block = block::compress_with_dict(plaintext, &self.history);
            extend_history(&mut self.history, plaintext);
            return [&[RECENT], &block[..]].concat();
        }
        let hash = BlobRef::from_content(plaintext).hash;
        if let Some(slot) = self.slot_hashes.iter().position(|other| *other == hash) {
            return vec![REPEATED, slot as u8];
        }
        let slot = self.stored_count % SLOT_COUNT;
        self.stored_count += 1;
        self.slot_hashes
            .resize(self.stored_count.min(SLOT_COUNT), hash);
        self.slot_hashes[slot] = hash;
        [&[STORED, slot as u8], &block::compress(plaintext)[..]].concat()
    }
}

pub struct LiteralDecoder {
    history: Vec<u8>,
    slots: [Box<[u8]>; SLOT_COUNT],
}

impl Default for LiteralDecoder {
    fn default() -> Self {
        Self {
            history: Vec::new(),
            slots: std::array::from_fn(|_| Box::default()),
        }
    }
}

impl LiteralDecoder {
    /// Must get every `packed` field of the link, also those of closed connections.
    pub fn decode_literal<'a>(
        &mut self,
        packed: &[u8],
        output: &'a mut [u8; MAX_LITERAL_LENGTH],
    ) -> Result<&'a [u8], FrameError> {
        let length = match *packed {
            [RECENT, ref block @ ..] => {
                let output = &mut output[..HISTORY_LENGTH];
                let length = block::decompress_into_with_dict(block, output, &self.history)
                    .map_err(|_| FrameError::Malformed)?;
                extend_history(&mut self.history, &output[..length]);
                length
            }
            [STORED, slot, ref block @ ..] if usize::from(slot) < SLOT_COUNT => {
                let length =
                    block::decompress_into(block, output).map_err(|_| FrameError::Malformed)?;
                self.slots[usize::from(slot)] = output[..length].into();
                length
            }
            [REPEATED, slot] if usize::from(slot) < SLOT_COUNT => {
                let plaintext = &self.slots[usize::from(slot)];
                output[..plaintext.len()].copy_from_slice(plaintext);
                plaintext.len()
            }
            _ => 0,
        };
        (length > 0)
            .then(|| &output[..length])
            .ok_or(FrameError::Malformed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn literals_survive_in_order_and_recent_ones_shrink() {
        let (mut encoder, mut decoder) = (LiteralEncoder::default(), LiteralDecoder::default());
        let output = &mut [0; MAX_LITERAL_LENGTH];
        // The second round finds the slots of the first one overwritten.
        for index in (0..4 * SLOT_COUNT).chain(0..SLOT_COUNT) {
            let length = [
                1,
                300,
                HISTORY_LENGTH,
                HISTORY_LENGTH + 1,
                9000,
                MAX_LITERAL_LENGTH,
            ][index % 6];
            let hashes =
                (0..).map(|part| BlobRef::from_content(format!("{index} {part}").as_bytes()));
            let plaintext = Vec::from_iter(hashes.flat_map(|blob| blob.hash.0).take(length));
            for max_length in [2 * length + 8, 32] {
                let packed = encoder.encode_literal(&plaintext);
                assert!(packed.len() <= max_length, "{} of {length}", packed.len());
                assert_eq!(decoder.decode_literal(&packed, output), Ok(&plaintext[..]));
            }
        }
    }

    #[test]
    fn unknown_references_and_oversized_blocks_are_malformed() {
        let oversized = [
            &[STORED, 0],
            &block::compress(&[0; MAX_LITERAL_LENGTH + 1])[..],
        ]
        .concat();
        let cases: [&[u8]; 6] = [
            &[],
            &[3],
            &[REPEATED, 0],
            &[REPEATED, 64],
            &[RECENT, 0, 1, 0, 0],
            &oversized,
        ];
        for packed in cases {
            let output = &mut [0; MAX_LITERAL_LENGTH];
            let result = LiteralDecoder::default().decode_literal(packed, output);
            assert_eq!(result, Err(FrameError::Malformed), "{packed:?}");
        }
    }
}
