//! The linearizable read barrier. All callers share one [`Driver`], whose *owner* waits for its
//! replies and timers. That is the consensus thread, unless one [`BarrierPort`] is the only caller.

mod driver;
mod peer;
mod port;
mod reply_watcher;
mod rule;
mod timer;

use std::{
    io,
    os::fd::{AsFd, OwnedFd},
    sync::Arc,
    time::Instant,
};

use futures::{
    FutureExt,
    future::{Either, ready},
};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, mpsc, oneshot};

use self::{driver::Driver, port::Ownership};
pub use self::{
    port::{BarrierPort, BarrierSchedule},
    reply_watcher::ReplyWatcher,
    rule::{Position, is_fresh},
    timer::Timer,
};
use super::{Unavailable, node::Node, storage::Applied};

pub type SharedPosition = Arc<Mutex<Position>>;
type BarrierResult = Result<Arc<Applied>, Unavailable>;
type Waiter = oneshot::Sender<BarrierResult>;

pub struct Barrier {
    state: Mutex<State>,
    /// The driver's epoll instance, which is readable while a reply is unread.
    reply_descriptor: OwnedFd,
    /// A copy of the driver's value. The lock of `state` is held during system calls.
    next_round_time: Mutex<Option<Instant>>,
    consensus_wakeup: Notify,
}

struct State {
    driver: Driver,
    ownership: Ownership,
}

impl Barrier {
    pub fn create() -> io::Result<Self> {
        let poll = mio::Poll::new()?;
        Ok(Self {
            reply_descriptor: poll.registry().as_fd().try_clone_to_owned()?,
            state: Mutex::new(State {
                driver: Driver::new(poll),
                ownership: Ownership::default(),
            }),
            next_round_time: Mutex::default(),
            consensus_wakeup: Notify::new(),
        })
    }
}

/// Returns a state with every entry that any origin had applied before this call.
pub fn wait_for_barrier(node: &Node) -> impl Future<Output = BarrierResult> + Send + Unpin + use<> {
    start_barrier(node, None, 1)
}

fn start_barrier(
    node: &Node,
    caller: Option<&Arc<port::Caller>>,
    request_count: usize,
) -> impl Future<Output = BarrierResult> + Send + Unpin + use<> {
    // The only voter needs no other position.
    let applied = node.storage.state.get_applied();
    if is_state_fresh(&applied, &[node.get_position()]) {
        return Either::Left(ready(Ok(applied)));
    }
    let (waiter, receiver) = oneshot::channel();
    let needs_consensus_thread = {
        let State { driver, ownership } = &mut *node.barrier.state.lock();
        let (was_port_owner, is_batching) = (ownership.is_port_owner(), driver.is_batching());
        driver.add_waiter(waiter, request_count);
        ownership.record_call(caller, driver.get_waiter_count(), is_batching);
        !ownership.is_port_owner() && (was_port_owner || !is_batching)
    };
    if needs_consensus_thread {
        node.barrier.consensus_wakeup.notify_one();
    }
    Either::Right(
        receiver.map(|result| {
            result.unwrap_or_else(|_| Err(Unavailable("the origin is stopping".into())))
        }),
    )
}

fn is_state_fresh(applied: &Applied, positions: &[Position]) -> bool {
    let progress = &applied.progress;
    is_fresh(progress.log_id, progress.membership.membership(), positions)
}

/// Runs the driver, and returns when it must run again unless a reply or a caller arrives.
fn run_driver(node: &Node, mut state: MutexGuard<State>) -> Option<Instant> {
    let finished_rounds = state.driver.run(node);
    *node.barrier.next_round_time.lock() = state.driver.get_next_round_time();
    let wake_time = state.driver.get_wake_time();
    drop(state);
    for (waiters, result) in finished_rounds {
        for waiter in waiters {
            let _ = waiter.send(result.clone());
        }
    }
    wake_time
}

/// The consensus thread's part: new entries, new connections, and the rounds that no port owns.
pub async fn run_barrier(node: Arc<Node>, mut timer: Timer, mut replies: ReplyWatcher) {
    let barrier = &node.barrier;
    let (connection_sender, mut connections) = mpsc::unbounded_channel();
    let mut applied = node.storage.state.subscribe_applied();
    applied.mark_changed();
    let mut wake_time = None;
    loop {
        tokio::select! {
            biased;
            _ = applied.changed() => {
                barrier.state.lock().driver.update_peers(&node, &connection_sender)
            }
            Some(connection) = connections.recv() => {
                barrier.state.lock().driver.add_connection(connection)
            }
            () = replies.wait_for_reply() => {}
            () = barrier.consensus_wakeup.notified() => {}
            () = timer.wait_until(wake_time) => {}
        }
        let state = barrier.state.lock();
        let owner_waker = state.ownership.get_port_waker();
        wake_time = run_driver(&node, state);
        replies = replies.set_enabled(owner_waker.is_none());
        if let Some(waker) = owner_waker {
            wake_time = None;
            // The run may have moved the owner's wake time.
            waker.wake();
        } else {
            // Callers do not wake this thread while the driver is batching.
            wake_time = (wake_time.into_iter().chain(*barrier.next_round_time.lock())).min();
        }
    }
}
