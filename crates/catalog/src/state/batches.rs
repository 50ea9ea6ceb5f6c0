//! The framing of snapshots in formats 1 to 6: postcard values in length-prefixed batches. No value spans two batches.

use std::io::{self, Read, Write};

use serde::{Deserialize, Serialize};

const BATCH_SIZE: usize = 256 * 1024;

pub(super) fn describe_invalid_data(cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("catalog snapshot: {cause}"),
    )
}

pub(super) fn read_integer(input: &mut impl Read) -> io::Result<u64> {
    let mut bytes = [0; 8];
    input.read_exact(&mut bytes)?;
    Ok(u64::from_le_bytes(bytes))
}

pub(super) struct BatchWriter<W> {
    output: W,
    batch: Vec<u8>,
}

impl<W: Write> BatchWriter<W> {
    pub fn new(output: W) -> Self {
        Self {
            output,
            batch: Vec::new(),
        }
    }

    pub fn write_value(&mut self, value: &impl Serialize) -> io::Result<()> {
        if self.batch.len() >= BATCH_SIZE {
            self.write_batch()?;
        }
        postcard::to_extend(value, &mut self.batch).map_err(describe_invalid_data)?;
        Ok(())
    }

    fn write_batch(&mut self) -> io::Result<()> {
        (self.output).write_all(&(self.batch.len() as u64).to_le_bytes())?;
        self.output.write_all(&self.batch)?;
        self.batch.clear();
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.write_batch()?;
        self.output.flush()
    }
}

/// Reads nothing after the batch of the last requested value.
pub(super) struct BatchReader<R> {
    input: R,
    batch: Vec<u8>,
    offset: usize,
}

impl<R: Read> BatchReader<R> {
    pub fn new(input: R) -> Self {
        Self {
            input,
            batch: Vec::new(),
            offset: 0,
        }
    }

    pub fn read_value<'a, T: Deserialize<'a>>(&'a mut self) -> io::Result<T> {
        while self.offset == self.batch.len() {
            let size = read_integer(&mut self.input)?;
            self.batch.clear();
            self.offset = 0;
            (self.input.by_ref().take(size)).read_to_end(&mut self.batch)?;
        }
        let (value, remaining) =
            postcard::take_from_bytes(&self.batch[self.offset..]).map_err(describe_invalid_data)?;
        self.offset = self.batch.len() - remaining.len();
        Ok(value)
    }
}
