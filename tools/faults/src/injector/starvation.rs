//! Makes a process run for only a tenth of the time.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::process::Signal;
use splitkey_harness::Node;

/// Lasts until [`Self::end_starvation`].
pub(super) struct Starvation {
    stop_signal: mpsc::Sender<()>,
    thread: JoinHandle<()>,
}

impl Starvation {
    /// Stops the current process of `node` for 90% of each `period`.
    pub fn start(node: &Node, period: Duration) -> Self {
        let (process, (stop_signal, receiver)) = (node.get_process(), mpsc::channel());
        let thread = thread::spawn(move || {
            while receiver.recv_timeout(period / 10) == Err(RecvTimeoutError::Timeout) {
                process.send_signal(Signal::STOP);
                thread::sleep(period * 9 / 10);
                process.send_signal(Signal::CONT);
            }
        });
        Self {
            stop_signal,
            thread,
        }
    }

    /// Returns once the process runs again.
    pub fn end_starvation(self) {
        drop(self.stop_signal);
        self.thread.join().expect("sending a signal does not panic");
    }
}
