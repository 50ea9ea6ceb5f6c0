//! Runs a runtime's periodic tasks as one tokio task.
//!
//! tokio wakes other threads whenever two tasks are ready, so a tick that several tasks share would cost
//! a wake-up of every thread (journal/quiet-origins.md).

use futures::{FutureExt, StreamExt, channel::mpsc, future::BoxFuture};
use parking_lot::Mutex;
use tokio::runtime::{Handle, Id};

use crate::spawn_supervised;

type TaskSender = mpsc::UnboundedSender<BoxFuture<'static, ()>>;

static SENDERS: Mutex<Vec<(Id, TaskSender)>> = Mutex::new(Vec::new());

/// Like [`spawn_supervised`], for a loop around [`wait_for_tick`](crate::wait_for_tick). `task` must
/// neither block nor compute for long, because the runtime's other periodic tasks then wait too.
pub fn spawn_periodic(task: impl Future<Output = ()> + Send + 'static) {
    let (runtime_id, mut senders) = (Handle::current().id(), SENDERS.lock());
    senders.retain(|(_, sender)| !sender.is_closed());
    let index = senders.iter().position(|(id, _)| *id == runtime_id);
    let index = index.unwrap_or_else(|| {
        let (sender, tasks) = mpsc::unbounded();
        spawn_supervised(tasks.for_each_concurrent(None, |task| task));
        senders.push((runtime_id, sender));
        senders.len() - 1
    });
    let sender = senders[index].1.clone();
    drop(senders);
    // It fails only while the runtime shuts down.
    let _ = sender.unbounded_send(task.boxed());
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use tokio::{runtime::Runtime, task};

    use super::*;

    #[test]
    fn tasks_of_a_runtime_share_one_task_and_end_with_it() {
        let (resource, (sender, task_ids)) = (Arc::new(()), mpsc::channel());
        let runtimes = [(); 2].map(|()| Runtime::new().unwrap());
        let ids = [0, 1, 0].map(|index| {
            let (_context, resource, sender) =
                (runtimes[index].enter(), resource.clone(), sender.clone());
            spawn_periodic(async move {
                let _resource = resource;
                sender.send(task::id()).unwrap();
                std::future::pending().await
            });
            task_ids.recv().unwrap()
        });
        assert!(ids[0] == ids[2] && ids[0] != ids[1]);
        drop(runtimes);
        assert_eq!(Arc::strong_count(&resource), 1);
    }
}
