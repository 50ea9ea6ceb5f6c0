//! Where plaintext comes from.

use std::{fs::File, os::unix::fs::FileExt, path::Path};

use memmap2::{Advice, Mmap, MmapMut};
use splitkey_record::{
    ContentType, EncryptionKey, PlainRecord, RecordEncryptor, encrypt_records, get_wire_length,
};

const RECORD_LENGTH: usize = 16 << 10;
pub const WRITE_LENGTH: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Source {
    /// Anonymous memory in 4 KiB pages.
    Memory,
    /// Anonymous memory in transparent huge pages.
    HugePages,
    Mmap,
    Pread,
}

pub struct Content {
    file: File,
    map: Mmap,
    source: Source,
    encryptor: RecordEncryptor,
    response_length: usize,
    pub wire_length: usize,
}

#[derive(Clone, Copy, Default)]
pub struct Response {
    offset: usize,
    pub unsent_length: usize,
}

impl Content {
    pub fn open(path: &Path, source: Source, response_length: usize) -> Self {
        let file = File::open(path).unwrap();
        // SAFETY: nothing modifies the file during a run.
        let mut map = unsafe { Mmap::map(&file) }.unwrap();
        if matches!(source, Source::Memory | Source::HugePages) {
            let mut copy = MmapMut::map_anon(map.len()).unwrap();
            copy.advise(if source == Source::Memory {
                Advice::NoHugePage
            } else {
                Advice::HugePage
            })
            .unwrap();
            copy.copy_from_slice(&map);
            map = copy.make_read_only().unwrap();
        }
        let record_length = response_length.min(RECORD_LENGTH);
        let wire_length = response_length / record_length * get_wire_length(record_length, 20);
        let encryptor = RecordEncryptor::new(EncryptionKey::from_bytes(rand::random()));
        Self {
            file,
            map,
            source,
            encryptor,
            response_length,
            wire_length,
        }
    }

    pub fn start_response(&self) -> Response {
        let offset =
            rand::random_range(0..self.map.len() / self.response_length) * self.response_length;
        Response {
            offset,
            unsent_length: self.wire_length,
        }
    }

    /// Returns the length of the response's next write.
    pub fn get_write_length(&self, response: Response) -> usize {
        response
            .unsent_length
            .min(WRITE_LENGTH / RECORD_LENGTH * get_wire_length(RECORD_LENGTH, 20))
    }

    /// Encrypts the next write of each response into `wire`.
    pub fn encrypt(&self, responses: &[Response], scratch: &mut [u8], wire: &mut [u8]) {
        let mut scratch = scratch;
        let records = responses.iter().flat_map(|response| {
            let sent_length = (self.wire_length - response.unsent_length)
                / get_wire_length(RECORD_LENGTH, 20)
                * RECORD_LENGTH;
            let length = WRITE_LENGTH.min(self.response_length - sent_length);
            let offset = response.offset + sent_length;
            if self.source != Source::Pread {
                return self.map[offset..][..length].chunks(RECORD_LENGTH);
            }
            let buffer = scratch.split_off_mut(..length).unwrap();
            self.file.read_exact_at(buffer, offset as u64).unwrap();
            buffer.chunks(RECORD_LENGTH)
        });
        let records = records.map(|plaintext| PlainRecord {
            encryptor: &self.encryptor,
            content_type: ContentType::ApplicationData,
            plaintext,
            tag: &[0; 20],
        });
        encrypt_records(records, wire);
    }
}
