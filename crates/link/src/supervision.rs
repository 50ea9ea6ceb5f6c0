//! The panic policy for the tasks that a node cannot work without.

use std::{convert::Infallible, panic::AssertUnwindSafe, sync::mpsc, time::Duration};

use futures::FutureExt;
use tokio::{runtime::Handle, task::JoinHandle};

/// Below the 10 s after which tokio ends an idle blocking thread.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(3);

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

/// Keeps `runtime` working while the process cannot create threads. `spawn_blocking` then panics
/// if the runtime has no blocking thread, and otherwise queues its task for those that exist.
pub fn retain_blocking_threads(runtime: &Handle) {
    // This thread cannot time out, even while the process is paused. It ends with the runtime.
    let (sender, receiver) = mpsc::channel::<Infallible>();
    runtime.spawn_blocking(move || receiver.recv());
    runtime.spawn(async move {
        let _sender = sender;
        // Keeps another thread to run the queued tasks.
        loop {
            tokio::task::spawn_blocking(|| ());
            crate::wait_for_tick(KEEP_ALIVE_INTERVAL).await;
        }
    });
}
