//! The thread that makes the changes of the log durable, in their order.

use std::{io, sync::Arc};

use openraft::storage::IOFlushed;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::{
    directory::{Directory, LOG_FILE, SNAPSHOT_FILE, WRITE_RETRY_INTERVAL},
    log_file::{LogFile, Record},
};
use crate::consensus::types::{LogId, Types};

pub enum WriteRequest {
    Append(Vec<Record>),
    Replace(Vec<Record>),
    /// A `Replace` that only saves space. If it fails, the current file stays in use.
    Compact(Vec<Record>),
    /// Writes the snapshot file that later requests depend on.
    SaveSnapshot(Box<dyn Fn() -> io::Result<()> + Send>),
    /// Replies whether the file has space for this many more bytes.
    Reserve(u64, oneshot::Sender<bool>),
    /// Completes when all earlier requests are durable. The log then ends with this ID.
    Notify(IOFlushed<Types>, Option<LogId>),
}

pub struct LogWriter {
    pub directory: Arc<Directory>,
    /// Without it, the first request must be a `Replace`.
    pub file: Option<LogFile>,
    pub requests: mpsc::UnboundedReceiver<WriteRequest>,
    pub durable_log_id: Arc<Mutex<Option<LogId>>>,
}

impl LogWriter {
    /// Writes all requests that are queued as one batch. Returns `None` if the queue was closed
    /// while a write kept failing.
    pub fn run(mut self) -> Option<()> {
        let mut batch = Vec::new();
        while self.requests.blocking_recv_many(&mut batch, 1024) > 0 {
            let (mut records, mut callbacks) = (Vec::new(), Vec::new());
            for request in batch.drain(..) {
                match request {
                    WriteRequest::Append(appended) => records.extend(appended),
                    WriteRequest::Replace(replacement) => {
                        (self.file, records) = (None, replacement)
                    }
                    WriteRequest::Compact(replacement) => {
                        match LogFile::create(&self.directory, &replacement) {
                            Ok(file) => (self.file, records) = (Some(file), Vec::new()),
                            Err(error) => self.directory.report_write_error(LOG_FILE, &error),
                        }
                    }
                    WriteRequest::SaveSnapshot(save_snapshot) => {
                        self.write_records(&std::mem::take(&mut records))?;
                        self.retry_write(SNAPSHOT_FILE, |_| save_snapshot())?
                    }
                    WriteRequest::Reserve(length, reply) => {
                        self.write_records(&std::mem::take(&mut records))?;
                        let _ = reply.send(self.file.as_mut()?.reserve_space(length));
                    }
                    WriteRequest::Notify(callback, log_id) => callbacks.push((callback, log_id)),
                }
            }
            self.write_records(&records)?;
            for (callback, log_id) in callbacks {
                *self.durable_log_id.lock() = log_id;
                callback.io_completed(Ok(()));
            }
        }
        Some(())
    }

    fn write_records(&mut self, mut records: &[Record]) -> Option<()> {
        self.retry_write(
            LOG_FILE,
            |Self {
                 directory, file, ..
             }| {
                let file = match file {
                    Some(file) => file,
                    None => {
                        let created = LogFile::create(directory, records)?;
                        records = &[];
                        file.insert(created)
                    }
                };
                file.append(directory, records)
            },
        )
    }

    fn retry_write(
        &mut self,
        name: &str,
        mut write: impl FnMut(&mut Self) -> io::Result<()>,
    ) -> Option<()> {
        while let Err(error) = write(self) {
            self.directory.report_write_error(name, &error);
            if self.requests.is_closed() {
                return None;
            }
            std::thread::sleep(WRITE_RETRY_INTERVAL);
        }
        Some(())
    }
}
