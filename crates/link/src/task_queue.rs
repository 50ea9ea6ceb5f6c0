//! Runs tasks on one thread of a tokio runtime, and on more only while that thread is saturated.
//!
//! tokio wakes a second thread whenever two tasks are ready, or one arrives from outside. A fill passes
//! through several short tasks, so those wake-ups cost more than its work (journal/fill-threads.md).
//! To tokio, a queue is one task: its *runner*. That starts *helpers* when it falls behind.

use std::{
    cell::RefCell,
    collections::VecDeque,
    future::poll_fn,
    io,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use async_task::{Runnable, Task};
use parking_lot::Mutex;
use tokio::{
    io::unix::AsyncFd,
    runtime::Handle,
    task::{coop::has_budget_remaining, yield_now},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{WakeBatch, WakeEvent, spawn_supervised};

/// A thread that has not emptied the queue in this time starts a helper, and polls for I/O events.
const TIME_SLICE: Duration = Duration::from_millis(1);

thread_local! {
    static CURRENT_QUEUE: RefCell<Option<TaskQueue>> = const { RefCell::new(None) };
}

/// Its tasks must not block, because the others then wait too. Tasks run in the order of their wake-ups.
#[derive(Clone)]
pub struct TaskQueue(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    wake_event: WakeEvent,
    runtime: Handle,
}

struct State {
    runnables: VecDeque<Runnable>,
    /// Present while the runner is idle.
    runner_waker: Option<Waker>,
    /// `wake_event` has been signaled since the runner became idle.
    is_signaled: bool,
    spare_thread_count: usize,
}

/// Dropping it cancels the task.
pub(crate) enum TaskHandle {
    Queued(Task<()>),
    Tokio(AbortOnDropHandle<()>),
}

impl TaskHandle {
    pub fn detach(self) {
        match self {
            Self::Queued(task) => task.detach(),
            Self::Tokio(task) => drop(task.detach()),
        }
    }
}

/// Spawns `future` in the queue of the calling task, or on the current runtime if it has none.
pub(crate) fn spawn_task(future: impl Future<Output = ()> + Send + 'static) -> TaskHandle {
    match CURRENT_QUEUE.with_borrow(Option::clone) {
        Some(queue) => TaskHandle::Queued(queue.spawn(future)),
        None => TaskHandle::Tokio(AbortOnDropHandle::new(tokio::spawn(future))),
    }
}

impl TaskQueue {
    /// Starts a queue on the current runtime, with which it ends.
    pub fn start() -> io::Result<Self> {
        let (runtime, wake_event) = (Handle::current(), WakeEvent::create()?);
        let registration = wake_event.register_with_runtime()?;
        let queue = Self(Arc::new(Shared {
            state: Mutex::new(State {
                runnables: VecDeque::new(),
                runner_waker: None,
                is_signaled: false,
                spare_thread_count: runtime.metrics().num_workers() - 1,
            }),
            wake_event,
            runtime,
        }));
        let runner_queue = queue.clone();
        spawn_supervised(async move {
            while (poll_fn(|context| runner_queue.poll_tasks(context, &registration)).await).is_ok()
            {
                runner_queue.run_until_empty().await;
            }
        });
        Ok(queue)
    }

    /// Can be called from any thread. A panic of `future` is resumed in the task that awaits the
    /// result. The connections and responses that `future` starts in this crate join the queue.
    pub fn spawn<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let queue = self.clone();
        let (runnable, task) = (async_task::Builder::new().propagate_panic(true))
            .spawn(|()| future, move |runnable| queue.push_runnable(runnable));
        runnable.schedule();
        task
    }

    fn push_runnable(&self, runnable: Runnable) {
        let mut state = self.0.state.lock();
        state.runnables.push_back(runnable);
        if state.runner_waker.is_none() {
            return;
        }
        // From outside, an I/O event wakes only the thread that polls the runtime's sockets.
        if Handle::try_current().is_ok_and(|runtime| runtime.id() == self.0.runtime.id()) {
            let waker = state.runner_waker.take();
            drop(state);
            waker.into_iter().for_each(Waker::wake);
        } else if !std::mem::replace(&mut state.is_signaled, true) {
            drop(state);
            self.0.wake_event.signal();
        }
    }

    /// Is ready when a task is. Fails when the runtime shuts down.
    fn poll_tasks(
        &self,
        context: &mut Context<'_>,
        registration: &AsyncFd<WakeEvent>,
    ) -> Poll<io::Result<()>> {
        while let Poll::Ready(mut readiness) = registration.poll_read_ready(context)? {
            readiness.clear_ready();
        }
        let mut state = self.0.state.lock();
        state.is_signaled = false;
        state.runner_waker = (state.runnables.is_empty()).then(|| context.waker().clone());
        match state.runner_waker {
            Some(_) => Poll::Pending,
            None => Poll::Ready(Ok(())),
        }
    }

    async fn run_until_empty(&self) {
        let mut slice_end = Instant::now() + TIME_SLICE;
        while self.run_slice(slice_end) {
            let is_behind = Instant::now() >= slice_end;
            if is_behind && self.try_start_helper() {
                yield_to_another_thread().await;
            } else {
                yield_now().await;
            }
            if is_behind {
                slice_end = Instant::now() + TIME_SLICE;
            }
        }
    }

    /// Runs tasks until `slice_end`, or until they have used the budget that tokio gives one task.
    /// Returns whether any is left.
    fn run_slice(&self, slice_end: Instant) -> bool {
        let _wake_batch = WakeBatch::start();
        CURRENT_QUEUE.set(Some(self.clone()));
        let pop_runnable = || self.0.state.lock().runnables.pop_front();
        while let Some(runnable) = pop_runnable() {
            runnable.run();
            if !has_budget_remaining() || Instant::now() >= slice_end {
                break;
            }
        }
        CURRENT_QUEUE.set(None);
        !self.0.state.lock().runnables.is_empty()
    }

    fn try_start_helper(&self) -> bool {
        let mut state = self.0.state.lock();
        if state.spare_thread_count == 0 {
            return false;
        }
        state.spare_thread_count -= 1;
        drop(state);
        let queue = self.clone();
        spawn_supervised(async move {
            queue.run_until_empty().await;
            queue.0.state.lock().spare_thread_count += 1;
        });
        true
    }
}

/// tokio keeps a new task on the thread that spawned it, but offers one that wakes itself to idle threads.
async fn yield_to_another_thread() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

#[cfg(test)]
mod tests {
    use std::{
        panic::AssertUnwindSafe,
        sync::atomic::{AtomicUsize, Ordering::SeqCst},
    };

    use futures::{FutureExt, executor::block_on, future::join_all};
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 3)]
    async fn no_wake_up_from_another_thread_is_lost() {
        let queue = TaskQueue::start().unwrap();
        let threads = [(); 4].map(|()| {
            let queue = queue.clone();
            std::thread::spawn(move || {
                for index in 0..500 {
                    let (sender, receiver) = oneshot::channel();
                    let wake_batch = (index % 2 == 0).then(WakeBatch::start);
                    let task = queue.spawn(receiver);
                    drop(wake_batch);
                    sender.send(index).unwrap();
                    assert_eq!(block_on(task), Ok(index));
                }
            })
        });
        (threads.into_iter()).for_each(|thread| thread.join().unwrap());
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 3)]
    async fn saturated_queue_uses_every_thread() {
        let queue = TaskQueue::start().unwrap();
        let running_count = Arc::new(AtomicUsize::new(0));
        let peak_count = Arc::new(AtomicUsize::new(0));
        let tasks = (0..16).map(|_| {
            let (running_count, peak_count) = (running_count.clone(), peak_count.clone());
            queue.spawn(async move {
                while peak_count.load(SeqCst) < 3 {
                    peak_count.fetch_max(running_count.fetch_add(1, SeqCst) + 1, SeqCst);
                    std::thread::sleep(TIME_SLICE);
                    running_count.fetch_sub(1, SeqCst);
                    yield_to_another_thread().await;
                }
            })
        });
        join_all(tasks).await;
    }

    #[tokio::test]
    async fn task_that_is_always_ready_starves_neither_timers_nor_other_tasks() {
        let queue = TaskQueue::start().unwrap();
        let _busy_task = queue.spawn(poll_fn(|context| {
            context.waker().wake_by_ref();
            Poll::<()>::Pending
        }));
        queue.spawn(tokio::time::sleep(5 * TIME_SLICE)).await;
    }

    #[tokio::test]
    async fn panic_ends_only_its_task() {
        let queue = TaskQueue::start().unwrap();
        queue.spawn(async { panic!("detached") }).detach();
        let awaited = queue.spawn(async { panic!("awaited") });
        assert!(AssertUnwindSafe(awaited).catch_unwind().await.is_err());
        assert_eq!(queue.spawn(async { 7 }).await, 7);
    }

    #[tokio::test]
    async fn child_joins_the_queue_of_its_parent_and_is_cancelled_with_its_handle() {
        let (sender, receiver) = oneshot::channel::<()>();
        let child = async move {
            let _sender = sender;
            std::future::pending().await
        };
        assert!(matches!(spawn_task(async {}), TaskHandle::Tokio(_)));
        let parent = async { matches!(spawn_task(child), TaskHandle::Queued(_)) };
        assert!(TaskQueue::start().unwrap().spawn(parent).await);
        assert!(receiver.await.is_err());
    }
}
