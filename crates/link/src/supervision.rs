//! The panic policy for the tasks that a node cannot work without.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use tokio::task::JoinHandle;

/// Like `tokio::spawn`, but a panic in `task` aborts the process, so that the service manager
/// restarts the node. Otherwise the node would lose the task and still report itself ready.
/// A task that serves one request or connection uses `tokio::spawn`.
pub fn spawn_supervised(task: impl Future<Output = ()> + Send + 'static) -> JoinHandle<()> {
    tokio::spawn(async {
        // The panic hook has printed the message and its location.
        if AssertUnwindSafe(task).catch_unwind().await.is_err() {
            std::process::abort();
        }
    })
}
