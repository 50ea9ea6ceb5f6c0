//! Writes a log on a thread of its own, so that a stalled destination blocks no other thread.

use std::{
    fs::File,
    io::{self, Seek, SeekFrom, Write},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

/// Bytes that may wait for the destination. Further lines are dropped.
const MAX_QUEUED_LENGTH: usize = 64 << 20;

enum Message {
    Lines(Vec<u8>),
    Replace(File),
    Flush(mpsc::Sender<()>),
}

/// Gets the lines that are dropped, with the write error unless the queue was full.
type DropHandler = Arc<dyn Fn(&[u8], Option<io::Error>) + Send + Sync>;

#[derive(Clone)]
pub struct LogWriter {
    sender: mpsc::Sender<Message>,
    queued_length: Arc<AtomicUsize>,
    report_drop: DropHandler,
}

impl LogWriter {
    pub fn start(thread_name: &str, mut file: File, report_drop: DropHandler) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let writer = Self {
            sender,
            queued_length: Arc::default(),
            report_drop: report_drop.clone(),
        };
        let queued_length = writer.queued_length.clone();
        let write_messages = move || {
            for message in receiver {
                match message {
                    Message::Lines(lines) => {
                        if let Err((length, error)) = append_lines(&mut file, &lines) {
                            report_drop(&lines[length..], Some(error));
                        }
                        queued_length.fetch_sub(lines.len(), Relaxed);
                    }
                    Message::Replace(replacement) => file = replacement,
                    Message::Flush(sender) => drop(sender),
                }
            }
        };
        (std::thread::Builder::new().name(thread_name.into())).spawn(write_messages)?;
        Ok(writer)
    }

    /// `lines` must end with a newline.
    pub fn queue_lines(&self, mut lines: Vec<u8>) {
        let add_length =
            |length| Some(length + lines.len()).filter(|sum| *sum <= MAX_QUEUED_LENGTH);
        if (self
            .queued_length
            .fetch_update(Relaxed, Relaxed, add_length))
        .is_err()
        {
            return (self.report_drop)(&lines, None);
        }
        lines.shrink_to_fit();
        drop(self.sender.send(Message::Lines(lines)));
    }

    /// Later lines go to `file`.
    pub fn replace_file(&self, file: File) {
        drop(self.sender.send(Message::Replace(file)));
    }

    /// Blocks until the queued lines are written, for at most `timeout`.
    pub fn wait_until_written(&self, timeout: Duration) {
        let (sender, receiver) = mpsc::channel();
        drop(self.sender.send(Message::Flush(sender)));
        let _ = receiver.recv_timeout(timeout);
    }
}

/// The error comes with the length of the whole lines that were written.
fn append_lines(file: &mut File, lines: &[u8]) -> Result<(), (usize, io::Error)> {
    let mut length = 0;
    while length < lines.len() {
        let error = match file.write(&lines[length..]) {
            Ok(0) => io::ErrorKind::WriteZero.into(),
            Ok(count) => {
                length += count;
                continue;
            }
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            Err(error) => error,
        };
        let last_newline = lines[..length].iter().rposition(|&byte| byte == b'\n');
        let whole_length = last_newline.map_or(0, |index| index + 1);
        if whole_length < length {
            // It fails for a pipe, whose reader has gone.
            let _ = remove_partial_line(file, length - whole_length);
        }
        return Err((whole_length, error));
    }
    Ok(())
}

/// Removes the last `length` bytes that `file` wrote, unless another process has appended since.
fn remove_partial_line(file: &mut File, length: usize) -> io::Result<()> {
    if file.stream_position()? == file.metadata()?.len() {
        let start = file.seek(SeekFrom::Current(-(length as i64)))?;
        file.set_len(start)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{io::Read, os::fd::OwnedFd};

    use super::*;

    #[test]
    fn stalled_destination_loses_only_the_bytes_beyond_the_limit() -> io::Result<()> {
        let (mut reader, pipe) = io::pipe()?;
        let (drop_sender, drops) = mpsc::channel();
        let report_drop = move |lines: &[u8], _| drop_sender.send(lines.len()).unwrap();
        let writer = LogWriter::start("log", OwnedFd::from(pipe).into(), Arc::new(report_drop))?;
        // The first batch exceeds the pipe's buffer, so none completes.
        writer.queue_lines(vec![b'\n'; MAX_QUEUED_LENGTH / 2]);
        (0..MAX_QUEUED_LENGTH / 2 / 1024).for_each(|_| writer.queue_lines(vec![b'\n'; 1024]));
        writer.queue_lines(vec![b'\n'; 7]);
        drop(writer);
        assert_eq!(reader.read_to_end(&mut Vec::new())?, MAX_QUEUED_LENGTH);
        assert_eq!(Vec::from_iter(drops), [7]);
        Ok(())
    }
}
