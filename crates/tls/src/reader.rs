//! The client direction of a `split` session: record framing and alerts around an [`OpeningKey`].

use std::mem;

use splitkey_crypto::OpeningKey;
use splitkey_record::{ContentType, MAX_PLAINTEXT_LENGTH};

/// RFC 5246, section 6.2.3.
const MAX_FRAGMENT_LENGTH: usize = MAX_PLAINTEXT_LENGTH + 2048;
/// The most consecutive empty records and warnings.
const MAX_IGNORED_RECORD_COUNT: u8 = 32;

const ALERT: u8 = ContentType::Alert as u8;
const APPLICATION_DATA: u8 = ContentType::ApplicationData as u8;
const WARNING: u8 = 1;
const FATAL: u8 = 2;
const CLOSE_NOTIFY: u8 = 0;
const BAD_RECORD_MAC: u8 = 20;

/// Why no more client records can be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadError {
    CloseNotify,
    /// The client reported that one of the server's records failed verification.
    ReportedMacFailure,
    /// One of the client's records failed verification.
    BadRecordMac,
    /// Any other alert, a malformed record or an attempt to renegotiate.
    UnexpectedMessage,
}

/// Reads the records that follow the client's Finished message.
pub struct RecordReader {
    key: OpeningKey,
    sequence_number: u64,
    /// Unallocated between records.
    unread_input: Vec<u8>,
    ignored_record_count: u8,
    /// The first error is final, so an edge gets one forgery attempt per key.
    status: Result<(), ReadError>,
}

impl RecordReader {
    /// The first call of [`Self::read`] begins with `unread_input`, whose first record has
    /// `sequence_number`.
    pub(super) fn new(key: OpeningKey, sequence_number: u64, unread_input: Vec<u8>) -> Self {
        Self {
            key,
            sequence_number,
            unread_input,
            ignored_record_count: 0,
            status: Ok(()),
        }
    }

    /// Returns what the reader holds for an incomplete record.
    pub fn estimate_memory(&self) -> usize {
        self.unread_input.capacity()
    }

    /// Consumes client bytes and appends the contents of the complete records to `plaintext`.
    pub fn read(&mut self, ciphertext: &[u8], plaintext: &mut Vec<u8>) -> Result<(), ReadError> {
        self.status = (self.status).and_then(|()| self.read_records(ciphertext, plaintext));
        self.status
    }

    fn read_records(&mut self, input: &[u8], plaintext: &mut Vec<u8>) -> Result<(), ReadError> {
        let mut buffer = mem::take(&mut self.unread_input);
        let mut input = if buffer.is_empty() {
            input
        } else {
            buffer.extend_from_slice(input);
            &buffer
        };
        while let Some((&[content_type, major, minor, high, low], rest)) = input.split_first_chunk()
        {
            let length = usize::from(u16::from_be_bytes([high, low]));
            if [major, minor] != [3, 3] || length > MAX_FRAGMENT_LENGTH {
                return Err(ReadError::UnexpectedMessage);
            }
            let Some((fragment, rest)) = rest.split_at_checked(length) else {
                break;
            };
            self.read_record(content_type, fragment, plaintext)?;
            input = rest;
        }
        // A record that arrives byte by byte is not copied again for each byte.
        self.unread_input = if input.len() == buffer.len() {
            buffer
        } else {
            input.to_vec()
        };
        Ok(())
    }

    fn read_record(
        &mut self,
        content_type: u8,
        fragment: &[u8],
        plaintext: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        let start = plaintext.len();
        (self.key)
            .open_record(self.sequence_number, content_type, fragment, plaintext)
            .map_err(|_| ReadError::BadRecordMac)?;
        self.sequence_number += 1;
        let content = &plaintext[start..];
        let result = match (content_type, content) {
            (APPLICATION_DATA, [_, ..]) if content.len() <= MAX_PLAINTEXT_LENGTH => {
                self.ignored_record_count = 0;
                return Ok(());
            }
            (ALERT, [WARNING, CLOSE_NOTIFY]) => Err(ReadError::CloseNotify),
            (ALERT, [FATAL, BAD_RECORD_MAC]) => Err(ReadError::ReportedMacFailure),
            (APPLICATION_DATA, []) | (ALERT, [WARNING, _])
                if self.ignored_record_count < MAX_IGNORED_RECORD_COUNT =>
            {
                self.ignored_record_count += 1;
                Ok(())
            }
            _ => Err(ReadError::UnexpectedMessage),
        };
        plaintext.truncate(start);
        result
    }
}

#[cfg(test)]
pub(super) mod tests {
    use openssl::{
        hash::MessageDigest,
        pkey::PKey,
        sign::Signer,
        symm::{Cipher, encrypt},
    };
    use splitkey_record::MacAlgorithm;

    use super::*;

    const ALGORITHMS: [MacAlgorithm; 2] = [MacAlgorithm::Sha1, MacAlgorithm::Sha256];
    const ENCRYPTION_KEY: [u8; 16] = [1; 16];
    const MAC_KEY: [u8; 32] = [2; 32];
    const HANDSHAKE: u8 = 22;

    fn create_reader(algorithm: MacAlgorithm) -> RecordReader {
        let mac_key = &MAC_KEY[..algorithm.tag_length()];
        let key = OpeningKey::new(algorithm, mac_key, &ENCRYPTION_KEY);
        RecordReader::new(key, 1, Vec::new())
    }

    fn seal_records(algorithm: MacAlgorithm, records: &[(u8, &[u8])]) -> Vec<Vec<u8>> {
        let mac_key = &MAC_KEY[..algorithm.tag_length()];
        seal_records_with_keys(algorithm, mac_key, &ENCRYPTION_KEY, 1, records)
    }

    /// Seals with OpenSSL. Record N has N - 1 more blocks of padding than it needs, modulo 16.
    pub fn seal_records_with_keys(
        algorithm: MacAlgorithm,
        mac_key: &[u8],
        encryption_key: &[u8],
        first_sequence_number: u64,
        records: &[(u8, &[u8])],
    ) -> Vec<Vec<u8>> {
        let mac_key = PKey::hmac(mac_key).unwrap();
        let digest = match algorithm {
            MacAlgorithm::Sha1 => MessageDigest::sha1(),
            MacAlgorithm::Sha256 => MessageDigest::sha256(),
        };
        let seal_record = |(index, &(content_type, content)): (usize, &(u8, &[u8]))| {
            let add_header = |body: &[u8]| {
                let length = (body.len() as u16).to_be_bytes();
                [&[content_type, 3, 3], &length[..], body].concat()
            };
            let mut signer = Signer::new(digest, &mac_key).unwrap();
            signer
                .update(&(index as u64 + first_sequence_number).to_be_bytes())
                .unwrap();
            signer.update(&add_header(content)).unwrap();
            let mut body = [content, &signer.sign_to_vec().unwrap()].concat();
            let padding_length = 16 - body.len() % 16 + index % 16 * 16;
            body.resize(body.len() + padding_length, (padding_length - 1) as u8);
            let iv: [u8; 16] = rand::random();
            let ciphertext = encrypt(Cipher::aes_128_cbc(), encryption_key, Some(&iv), &body);
            add_header(&[&iv, &ciphertext.unwrap()[..body.len()]].concat())
        };
        records.iter().enumerate().map(seal_record).collect()
    }

    #[test]
    fn records_are_read_with_any_padding_and_segmentation() {
        let content = Vec::from_iter((0..MAX_PLAINTEXT_LENGTH).map(|index| index as u8));
        let lengths = (0..70).chain([MAX_PLAINTEXT_LENGTH, 1]);
        let records = Vec::from_iter(lengths.map(|length| (APPLICATION_DATA, &content[..length])));
        let expected = Vec::from_iter(records.iter().flat_map(|(_, content)| content.to_vec()));
        for algorithm in ALGORITHMS {
            let input = seal_records(algorithm, &records).concat();
            for segment_length in [1, 4, 5, 69, 1460, input.len()] {
                let (mut reader, mut plaintext) = (create_reader(algorithm), Vec::new());
                for segment in input.chunks(segment_length) {
                    reader.read(segment, &mut plaintext).unwrap();
                }
                assert_eq!(plaintext, expected);
                assert_eq!(reader.unread_input.capacity(), 0);
            }
        }
    }

    #[test]
    fn modified_record_yields_no_plaintext_and_ends_the_session() {
        for algorithm in ALGORITHMS {
            let records = seal_records(algorithm, &[(APPLICATION_DATA, &b"request"[..]); 2]);
            let flipped_records = (0..8 * records[1].len()).map(|bit_index| {
                let mut record = records[1].clone();
                record[bit_index / 8] ^= 1 << (bit_index % 8);
                // Completes a record whose length field grew.
                [record, vec![0; MAX_FRAGMENT_LENGTH]].concat()
            });
            let truncated_records = (5..records[1].len()).map(|length| {
                let mut record = records[1][..length].to_vec();
                record[4] = length as u8 - 5;
                record
            });
            for record in flipped_records.chain(truncated_records) {
                let (mut reader, mut plaintext) = (create_reader(algorithm), Vec::new());
                reader.read(&records[0], &mut plaintext).unwrap();
                let expected = match record[1..3] == [3, 3] && record[3] < 0x80 {
                    true => Err(ReadError::BadRecordMac),
                    false => Err(ReadError::UnexpectedMessage),
                };
                assert_eq!(reader.read(&record, &mut plaintext), expected);
                assert_eq!(reader.read(&records[1], &mut plaintext), expected);
                assert_eq!(plaintext, b"request");
            }
        }
    }

    #[test]
    fn only_application_data_reaches_the_plaintext() {
        let limit = usize::from(MAX_IGNORED_RECORD_COUNT);
        let unexpected = Err(ReadError::UnexpectedMessage);
        let cases: [(u8, &[u8], _, _); 10] = [
            (ALERT, &[1, 0], 1, Err(ReadError::CloseNotify)),
            (ALERT, &[2, 20], 1, Err(ReadError::ReportedMacFailure)),
            (ALERT, &[2, 80], 1, unexpected),
            (ALERT, &[1], 1, unexpected),
            (ALERT, &[1, 90], limit, Ok(())),
            (ALERT, &[1, 90], limit + 1, unexpected),
            (HANDSHAKE, &[1, 0, 0, 0], 1, unexpected),
            (APPLICATION_DATA, &[], limit, Ok(())),
            (APPLICATION_DATA, &[], limit + 1, unexpected),
            (APPLICATION_DATA, &[0; 16_385], 1, unexpected),
        ];
        for (content_type, content, count, expected) in cases {
            let mut records = vec![(content_type, content); count];
            records.push((APPLICATION_DATA, b"x"));
            let input = seal_records(MacAlgorithm::Sha1, &records).concat();
            let mut plaintext = Vec::new();
            let result = create_reader(MacAlgorithm::Sha1).read(&input, &mut plaintext);
            assert_eq!(result, expected, "{count} of type {content_type}");
            assert_eq!(plaintext, b"x".repeat(expected.is_ok().into()));
        }
    }
}
