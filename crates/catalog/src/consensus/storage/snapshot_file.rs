//! A snapshot on a disk or a connection: a frame with the progress, then a stream of frames. Before catalog
//! format 7 that stream is the whole state, and from then on only its manifest.

use std::{
    io::{self, BufWriter, Read, Write},
    sync::Arc,
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use splitkey_pages::SavedManifest;

use super::{
    frames::{FrameReader, FrameWriter},
    state_machine::Progress,
};
use crate::{
    consensus::encoding::{decode_message, encode_message},
    state::CatalogState,
};

/// Takes the place of a whole state's format version.
const MANIFEST_TAG: [u8; 8] = *b"manifest";

/// A connection has only a manifest in its place.
#[derive(Serialize, Deserialize)]
pub(super) struct SavedPages {
    pub store_number: u64,
    pub manifest: SavedManifest,
}

pub enum SnapshotContent<Pages> {
    Whole(Arc<CatalogState>),
    Paged(Pages),
}

struct WriterFlavor<W>(W);

impl<W: Write> postcard::ser_flavors::Flavor for WriterFlavor<W> {
    type Output = ();
    type PushError = io::Error;
    type FinalizeError = io::Error;

    fn try_extend(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all(bytes)
    }

    fn try_push(&mut self, byte: u8) -> io::Result<()> {
        self.0.write_all(&[byte])
    }

    fn finalize(self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the number of bytes written.
pub fn write_snapshot(
    progress: &Progress,
    content: &SnapshotContent<impl Serialize>,
    output: impl Write,
) -> io::Result<u64> {
    let mut frames = FrameWriter { output, offset: 0 };
    frames.write_frame(&encode_message(progress))?;
    let mut buffered = BufWriter::with_capacity(256 << 10, &mut frames);
    match content {
        SnapshotContent::Whole(catalog) => catalog.write_snapshot(&mut buffered)?,
        SnapshotContent::Paged(paged) => {
            buffered.write_all(&MANIFEST_TAG)?;
            // A manifest has the changes of all open publications, so it is not copied.
            postcard::serialize_with_flavor(paged, WriterFlavor(&mut buffered)).map_err(
                |error| match error {
                    postcard::SerializerError::PushError(error) => error,
                    error => io::Error::other(error),
                },
            )?;
        }
    }
    buffered.into_inner()?.write_frame(&[])?;
    frames.flush()?;
    Ok(frames.offset)
}

/// Reads nothing after the snapshot.
pub fn read_snapshot<Pages: DeserializeOwned>(
    input: impl Read,
) -> io::Result<(Progress, SnapshotContent<Pages>)> {
    let (mut frames, mut tag) = (FrameReader::new(input), [0; 8]);
    let progress = decode_message(&frames.read_frame()?)?;
    frames.read_exact(&mut tag)?;
    if tag == MANIFEST_TAG {
        let mut bytes = Vec::new();
        frames.read_to_end(&mut bytes)?;
        return Ok((progress, SnapshotContent::Paged(decode_message(&bytes)?)));
    }
    let catalog = CatalogState::read_snapshot(tag.chain(&mut frames))?;
    io::copy(&mut frames, &mut io::sink())?;
    Ok((progress, SnapshotContent::Whole(Arc::new(catalog))))
}
