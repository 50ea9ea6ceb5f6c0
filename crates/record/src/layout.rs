//! Record types, sizes and boundaries, on which origins and edges must agree.

use std::ops::Range;

use splitkey_crypto::AES_BLOCK_LENGTH;

/// The largest plaintext of one record.
pub const MAX_PLAINTEXT_LENGTH: usize = 16_384;

/// Length of a record's wire header: type, version and length.
pub(crate) const WIRE_HEADER_LENGTH: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum ContentType {
    Alert = 21,
    ApplicationData = 23,
}

impl ContentType {
    pub fn from_byte(byte: u8) -> Option<Self> {
        [Self::Alert, Self::ApplicationData]
            .into_iter()
            .find(|content_type| *content_type as u8 == byte)
    }

    pub(crate) fn encode_header(self, length: usize) -> [u8; WIRE_HEADER_LENGTH] {
        let length = u16::try_from(length).expect("a record length fits in 16 bits");
        let [high, low] = length.to_be_bytes();
        [self as u8, 3, 3, high, low]
    }
}

/// Divides a range of blob offsets into records, at the multiples of [`MAX_PLAINTEXT_LENGTH`].
/// Connections that read the same blob thus have the same records wherever their ranges begin.
pub fn split_into_records(mut range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let boundary = (range.start | (MAX_PLAINTEXT_LENGTH as u64 - 1)).saturating_add(1);
        let record = range.start..boundary.min(range.end);
        range.start = record.end;
        (!record.is_empty()).then_some(record)
    })
}

/// Returns the number of records that [`split_into_records`] yields.
pub fn count_records(range: Range<u64>) -> u64 {
    if range.is_empty() {
        return 0;
    }
    range.end.div_ceil(MAX_PLAINTEXT_LENGTH as u64) - range.start / MAX_PLAINTEXT_LENGTH as u64
}

/// Returns the length of an encrypted record: header, IV, plaintext, tag and minimal padding.
pub const fn get_wire_length(plaintext_length: usize, tag_length: usize) -> usize {
    let ciphertext_length = (plaintext_length + tag_length + 1).next_multiple_of(AES_BLOCK_LENGTH);
    WIRE_HEADER_LENGTH + AES_BLOCK_LENGTH + ciphertext_length
}
