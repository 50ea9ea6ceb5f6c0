//! Deletes blobs from one cache disk on a thread of its own, because the caller holds up all other deletions.

use std::{
    io,
    sync::{
        Arc, Weak,
        mpsc::{self, RecvTimeoutError, Sender},
    },
    time::Duration,
};

use parking_lot::Mutex;

use super::disk::CacheDisk;
use crate::{BlobRef, Segment};

/// For one segment.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(2);

type ResultSender = Sender<io::Result<()>>;

struct Request {
    disk: Arc<CacheDisk>,
    blob: BlobRef,
    results: Arc<ResultSender>,
}

pub(super) struct Remover {
    requests: Sender<Request>,
    /// That of the last request that has timed out. The disk gets no other until it has ended.
    stalled_sender: Mutex<Weak<ResultSender>>,
}

impl Remover {
    pub fn start() -> io::Result<Self> {
        let (requests, receiver) = mpsc::channel::<Request>();
        let builder = std::thread::Builder::new().name("cache-remove".into());
        builder.spawn(move || {
            for request in receiver {
                for segment in Segment::list(request.blob) {
                    let _ = request.results.send(request.disk.remove_segment(segment));
                }
            }
        })?;
        Ok(Self {
            requests,
            stalled_sender: Mutex::default(),
        })
    }

    /// `disk` must be the owner of `self`.
    pub fn remove_blob(&self, disk: &Arc<CacheDisk>, blob: BlobRef) -> io::Result<()> {
        if self.stalled_sender.lock().strong_count() == 0 {
            let (results, receiver) = mpsc::channel();
            let request = Request {
                disk: disk.clone(),
                blob,
                results: results.into(),
            };
            let sender = Arc::downgrade(&request.results);
            (self.requests.send(request)).map_err(|_| io::Error::other("the thread has ended"))?;
            let mut result = Ok(());
            loop {
                match receiver.recv_timeout(REMOVAL_TIMEOUT) {
                    Ok(segment_result) => result = result.and(segment_result),
                    Err(RecvTimeoutError::Disconnected) => return result,
                    Err(RecvTimeoutError::Timeout) => break,
                }
            }
            *self.stalled_sender.lock() = sender;
        }
        let message = format!("{} does not answer", disk.config.directory.display());
        Err(io::Error::new(io::ErrorKind::TimedOut, message))
    }
}
