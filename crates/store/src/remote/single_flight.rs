//! Lets concurrent callers with one key share one operation.

use std::{hash::Hash, sync::Arc};

use futures::{
    FutureExt,
    future::{RemoteHandle, Shared, WeakShared},
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;

type Flights<K, V> = Arc<Mutex<FxHashMap<K, WeakShared<RemoteHandle<V>>>>>;

pub(super) struct SingleFlight<K, V: 'static> {
    flights: Flights<K, V>,
    runtime: Handle,
}

/// Removes its key however the operation ends, so that a later caller starts another one.
struct FlightGuard<K: Hash + Eq, V: 'static> {
    flights: Flights<K, V>,
    key: K,
}

impl<K: Hash + Eq, V: 'static> Drop for FlightGuard<K, V> {
    fn drop(&mut self) {
        self.flights.lock().remove(&self.key);
    }
}

impl<K: Hash + Eq + Clone + Send + 'static, V: Clone + Send + Sync + 'static> SingleFlight<K, V> {
    pub fn new(runtime: Handle) -> Self {
        Self {
            flights: Arc::default(),
            runtime,
        }
    }

    /// Runs `operation` unless one for `key` is in progress. It is a task of its own, so a caller that
    /// is not polled delays no other. It is cancelled once every caller has dropped the result.
    pub fn join(
        &self,
        key: K,
        operation: impl Future<Output = V> + Send + 'static,
    ) -> Shared<RemoteHandle<V>> {
        let mut flights = self.flights.lock();
        if let Some(flight) = flights.get(&key).and_then(WeakShared::upgrade) {
            return flight;
        }
        let guard = FlightGuard {
            flights: self.flights.clone(),
            key: key.clone(),
        };
        let (task, result) = async move {
            let _guard = guard;
            operation.await
        }
        .remote_handle();
        let flight = result.shared();
        flights.extend(flight.downgrade().map(|flight| (key, flight)));
        drop(flights);
        self.runtime.spawn(task);
        flight
    }
}
