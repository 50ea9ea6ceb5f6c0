//! Downloads to a file or to standard output.

use std::{
    fs::{File, Permissions},
    io::{self, Seek, Write},
    os::{
        fd::AsRawFd,
        unix::fs::{MetadataExt, PermissionsExt, fchown},
    },
    path::{Path, PathBuf},
};

use bytes::Bytes;
use http::header::CONTENT_LENGTH;
use splitkey_link::duplicate_descriptor;
use tokio::{
    sync::mpsc,
    task::{JoinHandle, spawn_blocking},
};
use url::Url;

use crate::{
    Client, Error,
    pending_file::{PendingFile, close_file, sync_directory},
};

/// A file that is replaced more often than this during one download fails it.
const MAX_RESTARTS: usize = 5;
const WRITE_QUEUE_LENGTH: usize = 16;
/// Linux follows no more in one path.
const MAX_SYMLINK_COUNT: usize = 40;

#[derive(Clone, Copy, Debug)]
pub enum Output<'a> {
    /// A regular file is replaced only after the final byte is verified. A device, a pipe or a
    /// descriptor such as `/dev/stdout` is written like [`Output::Stdout`].
    File(&'a Path),
    /// Verified bytes are written as they arrive, so a download cannot restart after the first one.
    Stdout,
}

/// What an output needs after its final byte.
enum Completion {
    None,
    /// The file's earlier content may be longer.
    Truncation,
    Rename(PendingFile),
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
        let (mut unwritten_output, mut last_error) = (None, Error::VersionChanged);
        for _ in 0..=MAX_RESTARTS {
            let (mut file, completion) = match unwritten_output.take() {
                Some(output) => output,
                None => open_output(output).await.map_err(Error::Output)?,
            };
            let (sender, mut receiver) = mpsc::channel::<Bytes>(WRITE_QUEUE_LENGTH);
            let writer = spawn_blocking(move || {
                std::iter::from_fn(|| receiver.blocking_recv())
                    .try_for_each(|chunk| file.write_all(&chunk))
                    .map(|()| file)
            });
            let (mut received, mut has_response) = (0, false);
            let result = async {
                let (head, mut body) = self.get(url).await?.into_parts();
                has_response = true;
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
            let file = join_output_task(writer).await?;
            match result {
                // A redirect's target that refuses a resumption may have expired, unlike `url`.
                Err(error @ (Error::VersionChanged | Error::Status(_)))
                    if has_response
                        && (received == 0 || matches!(completion, Completion::Rename(_))) =>
                {
                    // Closing a FIFO would end its reader.
                    unwritten_output = (received == 0).then_some((file, completion));
                    last_error = error;
                    continue;
                }
                result => result?,
            }
            let needs_truncation = matches!(completion, Completion::Truncation);
            join_output_task(spawn_blocking(move || {
                if needs_truncation {
                    truncate_at_offset(&file)?;
                }
                close_file(file)
            }))
            .await?;
            if let Completion::Rename(pending_file) = completion {
                // A blocking task would still rename the file after this future is dropped.
                let directory = pending_file.rename_file().map_err(Error::Output)?;
                join_output_task(spawn_blocking(move || sync_directory(&directory))).await?;
            }
            return Ok(received);
        }
        Err(last_error)
    }
}

async fn join_output_task<T>(task: JoinHandle<io::Result<T>>) -> Result<T, Error> {
    let result = task.await.map_err(io::Error::other);
    result.flatten().map_err(Error::Output)
}

/// Returns the `/proc/PID/fd/N` that `path` leads to. It names an open file, which a rename would
/// only unlink.
fn find_descriptor_link(path: &Path) -> Option<PathBuf> {
    let follow_symlink = |path: &PathBuf| Some(path.parent()?.join(path.read_link().ok()?));
    std::iter::successors(std::path::absolute(path).ok(), follow_symlink)
        .take(MAX_SYMLINK_COUNT)
        .find_map(|path| {
            let (directory, name) = (path.parent()?.canonicalize().ok()?, path.file_name()?);
            (directory.starts_with("/proc") && directory.ends_with("fd"))
                .then(|| directory.join(name))
        })
}

fn truncate_at_offset(mut file: &File) -> io::Result<()> {
    // In this order, writes of other processes that share the offset cause no truncation.
    let (length, offset) = (file.metadata()?.len(), file.stream_position()?);
    if offset < length {
        file.set_len(offset)?;
    }
    Ok(())
}

/// `link` leads to a regular file. Another process's offset cannot be shared, so its file is written
/// from the start unless the descriptor appends.
fn open_descriptor_link(link: &Path) -> io::Result<(File, Completion)> {
    let name = link.file_name().unwrap_or_default();
    let status = std::fs::read_to_string(link.with_file_name("../fdinfo").join(name))?;
    let flags = (status.lines())
        .find_map(|line| i32::from_str_radix(line.strip_prefix("flags:")?.trim(), 8).ok());
    let appends = flags.ok_or(io::ErrorKind::InvalidData)? & nix::libc::O_APPEND != 0;
    let file = match name.to_str().and_then(|name| name.parse().ok()) {
        Some(number) if link.starts_with(Path::new("/proc/self").canonicalize()?) => {
            duplicate_descriptor(number)?
        }
        _ => File::options().write(true).append(appends).open(link)?,
    };
    Ok(match appends {
        true => (file, Completion::None),
        false => (file, Completion::Truncation),
    })
}

async fn open_output(output: Output<'_>) -> io::Result<(File, Completion)> {
    let path = match output {
        Output::Stdout => {
            return Ok((
                duplicate_descriptor(io::stdout().as_raw_fd())?,
                Completion::None,
            ));
        }
        Output::File(path) => path,
    };
    if let Some(link) = find_descriptor_link(path).filter(|link| link.is_file()) {
        return spawn_blocking(move || open_descriptor_link(&link)).await?;
    }
    let (path, replaced) = match path.metadata() {
        Ok(metadata) if metadata.is_file() => (path.canonicalize()?, Some(metadata)),
        // Opening a FIFO blocks until it has a reader.
        Ok(_) => {
            let path = path.to_owned();
            let file = spawn_blocking(|| File::options().write(true).open(path)).await??;
            return Ok((file, Completion::None));
        }
        Err(_) => (path.into(), None),
    };
    let mode = (replaced.as_ref()).map_or(0o666, |metadata| metadata.mode() & 0o777);
    let (file, pending_file) = PendingFile::create(&path, Permissions::from_mode(mode))?;
    if let Some(replaced) = replaced {
        // Only root may give a file away, and some file systems have neither owners nor modes. The
        // file then belongs to the caller, and has at most the permissions of `mode`.
        let _ = fchown(&file, Some(replaced.uid()), Some(replaced.gid()));
        let _ = file.set_permissions(Permissions::from_mode(mode));
    }
    Ok((file, Completion::Rename(pending_file)))
}
