//! Downloads to a file or to standard output.

use std::{
    fs::{File, Permissions},
    io::{self, Write},
    os::{fd::AsFd, unix::fs::PermissionsExt},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use http::header::CONTENT_LENGTH;
use tempfile::TempPath;
use tokio::sync::mpsc;
use url::Url;

use crate::{Client, Error};

/// A file that is replaced more often than this during one download fails it.
const MAX_RESTARTS: usize = 5;
const WRITE_QUEUE_LENGTH: usize = 16;

#[derive(Clone, Copy, Debug)]
pub enum Output<'a> {
    /// A regular file is replaced only after the final byte is verified. A device or pipe is
    /// written like [`Output::Stdout`].
    File(&'a Path),
    /// Verified bytes are written as they arrive, so a download cannot restart after the first one.
    Stdout,
}

impl Client {
    /// Downloads `url` and returns its length. If an interrupted version is no longer offered, the
    /// download restarts with the new one. `report_progress` gets the bytes received and the total.
    pub async fn download(
        &self,
        url: &Url,
        output: Output<'_>,
        mut report_progress: impl FnMut(u64, Option<u64>),
    ) -> Result<u64, Error> {
        for _ in 0..=MAX_RESTARTS {
            let (mut file, rename) = open_output(output).map_err(Error::Output)?;
            let (sender, mut receiver) = mpsc::channel::<Bytes>(WRITE_QUEUE_LENGTH);
            let writer = tokio::task::spawn_blocking(move || {
                std::iter::from_fn(|| receiver.blocking_recv())
                    .try_for_each(|chunk| file.write_all(&chunk))
            });
            let mut received = 0;
            let result = async {
                let (head, mut body) = self.get(url).await?.into_parts();
                let total = head
                    .headers
                    .get(CONTENT_LENGTH)
                    .and_then(|value| value.to_str().ok()?.parse().ok());
                report_progress(0, total);
                while let Some(chunk) = body.read_chunk().await? {
                    received += chunk.len() as u64;
                    if sender.send(chunk).await.is_err() {
                        break;
                    }
                    report_progress(received, total);
                }
                Ok(())
            }
            .await;
            drop(sender);
            writer
                .await
                .map_err(io::Error::other)
                .flatten()
                .map_err(Error::Output)?;
            match result {
                Err(Error::VersionChanged) if rename.is_some() || received == 0 => continue,
                result => result?,
            }
            if let Some((temporary_path, path)) = rename {
                temporary_path
                    .persist(path)
                    .map_err(|error| Error::Output(error.into()))?;
            }
            return Ok(received);
        }
        Err(Error::VersionChanged)
    }
}

/// Returns the file to write and, if it is temporary, its path and the path to rename it to.
fn open_output(output: Output<'_>) -> io::Result<(File, Option<(TempPath, PathBuf)>)> {
    let path = match output {
        Output::Stdout => return Ok((io::stdout().as_fd().try_clone_to_owned()?.into(), None)),
        Output::File(path) => path,
    };
    let (path, permissions) = match path.metadata() {
        Ok(metadata) if metadata.is_file() => (path.canonicalize()?, metadata.permissions()),
        Ok(_) => return Ok((File::options().write(true).open(path)?, None)),
        Err(_) => (std::path::absolute(path)?, Permissions::from_mode(0o666)),
    };
    let directory = path.parent().unwrap_or(&path);
    let (file, temporary_path) = tempfile::Builder::new()
        .prefix(".splitkey-")
        .permissions(permissions)
        .tempfile_in(directory)?
        .into_parts();
    Ok((file, Some((temporary_path, path))))
}
