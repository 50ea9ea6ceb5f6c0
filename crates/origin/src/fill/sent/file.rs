//! Saves the set, so that it outlives a restart of all origins at once.
//!
//! The file is a series of reports, each with its hash: the whole set, and then this origin's additions.
//! It is not synced, because a lost entry costs only one more copy.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use splitkey_store::{BlobHash, BlobRef};
use tokio::{io::AsyncWriteExt, task::spawn_blocking, time::sleep};

use super::{MAX_REPORT_LENGTH, Report, SentBlobs, take_additions};

const FILE_NAME: &str = "sent-blobs-1";
const RETRY_DELAY: Duration = Duration::from_secs(60);

impl SentBlobs {
    /// Restores the set from `data_directory`, and keeps saving it there.
    pub(crate) fn open(data_directory: &Path) -> Self {
        let (blobs, path) = (Self::default(), data_directory.join(FILE_NAME));
        match fs::read(&path) {
            Ok(content) => decode_records(&content).for_each(|report| blobs.apply_report(report)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!("cannot read {}: {error}", path.display()),
        }
        let saved_blobs = blobs.clone();
        splitkey_link::spawn_supervised(async move {
            while !*saved_blobs.0.is_file_closed.lock().await {
                if let Err(error) = saved_blobs.write_file(path.clone()).await {
                    tracing::warn!("cannot write {}: {error:#}", path.display());
                    sleep(RETRY_DELAY).await;
                }
            }
        });
        blobs
    }

    /// Waits for a replacement of the file in progress and prevents later ones, which would discard a
    /// successor's file.
    pub(crate) async fn close_file(&self) {
        *self.0.is_file_closed.lock().await = true;
    }

    /// Replaces the file and appends to it. Returns when it has doubled, and may be mostly expired.
    async fn write_file(&self, path: PathBuf) -> anyhow::Result<()> {
        let (mut additions, blobs) = (self.0.additions.subscribe(), self.clone());
        let is_closed = self.0.is_file_closed.lock().await;
        if *is_closed {
            return Ok(());
        }
        let (file, entry_count) = spawn_blocking(move || blobs.write_whole_set(&path)).await??;
        drop(is_closed);
        let (mut file, mut added_count) = (tokio::fs::File::from_std(file), 0);
        while added_count < entry_count.max(MAX_REPORT_LENGTH) {
            let mut entries = vec![additions.recv().await?];
            let wait = self.0.interval.start_wait();
            take_additions(&mut additions, &mut entries)?;
            added_count += entries.len();
            (file.write_all(&encode_record(&self.encode_report(entries.into_iter())))).await?;
            wait.await;
        }
        Ok(())
    }

    /// Returns the new file and its number of entries.
    fn write_whole_set(&self, path: &Path) -> io::Result<(File, usize)> {
        let temporary_path = path.with_extension("new");
        scopeguard::defer! { drop(fs::remove_file(&temporary_path)); }
        let (mut file, mut entry_count) = (File::create(&temporary_path)?, 0);
        for shard in &self.0.shards {
            let entries = shard.lock().clone();
            entry_count += entries.len();
            file.write_all(&encode_record(&self.encode_report(entries.into_iter())))?;
        }
        fs::rename(&temporary_path, path)?;
        Ok((file, entry_count))
    }
}

fn encode_record(report: &Report) -> Vec<u8> {
    let payload = postcard::to_vec(report).expect("a report has a postcard encoding");
    postcard::to_vec(&(BlobRef::from_content(&payload).hash, payload))
        .expect("bytes have a postcard encoding")
}

/// Ends at the first incomplete or damaged record.
fn decode_records(mut content: &[u8]) -> impl Iterator<Item = Report> {
    std::iter::from_fn(move || {
        let ((hash, payload), rest) =
            postcard::take_from_bytes::<(BlobHash, &[u8])>(content).ok()?;
        content = rest;
        (BlobRef::from_content(payload).hash == hash)
            .then(|| postcard::from_bytes_exact(payload).ok())?
    })
}

#[cfg(test)]
mod tests {
    use super::{super::Key, *};

    #[test]
    fn truncation_or_damage_keeps_exactly_the_earlier_records() {
        let key = Key::from_blob(BlobRef::from_content(b"content"));
        let report = vec![("edge-1".to_owned(), vec![key])];
        let record = encode_record(&report);
        let content = record.repeat(3);
        assert_eq!(decode_records(&content).count(), 3);
        for offset in 0..content.len() {
            let mut damaged = content.clone();
            damaged[offset] ^= 1;
            for input in [&content[..offset], &damaged] {
                let expected = std::iter::repeat_n(report.clone(), offset / record.len());
                assert!(decode_records(input).eq(expected), "offset {offset}");
            }
        }
    }
}
