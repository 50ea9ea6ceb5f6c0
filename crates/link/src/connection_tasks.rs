//! Bounds the sockets of a port whose clients are not authenticated.

use std::{cmp::Reverse, collections::HashMap, net::IpAddr};

use tokio::task::JoinHandle;

/// One task for each connection. Dropping it closes them all.
pub struct ConnectionTasks {
    max_count: usize,
    /// Oldest first, each with its client's address.
    tasks: Vec<(IpAddr, JoinHandle<()>)>,
}

impl ConnectionTasks {
    pub fn new(max_count: usize) -> Self {
        let tasks = Vec::new();
        Self { max_count, tasks }
    }

    /// At the limit, `connection` replaces the oldest one of the address that has the most, so idle
    /// connections cannot lock another client out.
    pub async fn spawn_connection(
        &mut self,
        address: IpAddr,
        connection: impl Future + Send + 'static,
    ) {
        self.tasks.retain(|(_, task)| !task.is_finished());
        if self.tasks.len() == self.max_count {
            let mut counts = HashMap::<IpAddr, usize>::new();
            for (address, _) in &self.tasks {
                *counts.entry(*address).or_default() += 1;
            }
            let get_rank = |index: &usize| Reverse(counts[&self.tasks[*index].0]);
            let index = (0..self.tasks.len()).min_by_key(get_rank).unwrap_or(0);
            let (_, task) = self.tasks.remove(index);
            task.abort();
            // Its socket is closed when this returns.
            let _ = task.await;
        }
        let task = tokio::spawn(async move {
            connection.await;
        });
        self.tasks.push((address, task));
    }
}

impl Drop for ConnectionTasks {
    fn drop(&mut self) {
        self.tasks.iter().for_each(|(_, task)| task.abort());
    }
}
